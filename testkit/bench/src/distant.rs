//! Long round trips on loopback, without privileges: a wrapper that holds back what a replica sends.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use ledgerline_protocol::{Address, Charter, Message, ReplicaId, Timestamp};
use ledgerline_server::Intercept;

/// The round trips within a region, and between two.
#[derive(Clone, Copy, Debug)]
pub struct Distances {
    pub within: Duration,
    pub between: Duration,
}

/// A member's messages arrive at once, so what is sent to one waits for the whole round trip. Other
/// replicas hold back their own, so what is sent to them waits for half.
///
/// Members are dealt to the regions in turn, by their numbers.
pub struct Distant<Inner> {
    me: ReplicaId,
    inner: Inner,
    distances: Distances,
    /// For each region and for each shard, whether it is in this replica's region.
    near_regions: Vec<bool>,
    near_shards: Vec<bool>,
    /// A queue for each delay, of messages with when they are due.
    held: [VecDeque<(Timestamp, Address, Message)>; 4],
}

impl<Inner> Distant<Inner> {
    pub fn new(me: ReplicaId, charter: &Charter, inner: Inner, distances: Distances) -> Self {
        let home = &*charter.shard(me.shard).region;
        Distant {
            me,
            inner,
            distances,
            near_regions: charter.regions().map(|region| region == home).collect(),
            near_shards: charter.shards().map(|it| charter.shard(it).region == home).collect(),
            held: Default::default(),
        }
    }

    /// The queue for what is sent `to` someone, and its delay.
    fn way(&self, to: Address) -> (usize, Duration) {
        let Distances { within, between } = self.distances;
        let queue = match to {
            Address::Replica(replica) => {
                // A shard that has been added since is taken to be far.
                usize::from(self.near_shards.get(usize::from(replica.shard.0)) == Some(&true))
            }
            Address::Member { member, .. } => {
                2 + usize::from(self.near_regions[usize::from(member.0) % self.near_regions.len()])
            }
        };
        (queue, [between / 2, within / 2, between, within][queue])
    }
}

impl<Inner: Intercept> Intercept for Distant<Inner> {
    fn inbound(&mut self, now: Timestamp, from: Address, message: Message) -> Option<Message> {
        self.inner.inbound(now, from, message)
    }

    fn outbound(
        &mut self,
        now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        // Not `now`, when the tick began: the delay would then hide its work and its sync.
        let (sent, mut due) = (Timestamp::from(SystemTime::now()), Vec::new());
        for (to, message) in self.inner.outbound(now, messages) {
            if to == Address::Replica(self.me) {
                due.push((to, message));
            } else {
                let (queue, delay) = self.way(to);
                self.held[queue].push_back((sent + delay, to, message));
            }
        }
        for held in &mut self.held {
            let count = held.partition_point(|(at, ..)| *at <= sent);
            due.extend(held.drain(..count).map(|(_, to, message)| (to, message)));
        }
        due
    }

    fn next_wake(&self) -> Timestamp {
        let first = self.held.iter().filter_map(|held| Some(held.front()?.0));
        first.fold(self.inner.next_wake(), Timestamp::min)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::MemberId;
    use ledgerline_samples::{charter, replica};

    use super::*;

    #[test]
    fn one_member_in_each_turn_of_the_regions_is_near_and_so_are_peers() {
        let [within, between] = [10, 70].map(Duration::from_millis);
        let distant = Distant::new(replica(1, 0), charter(), (), Distances { within, between });
        let delay = |to| distant.way(to).1.as_millis();
        assert_eq!([replica(1, 3), replica(0, 0)].map(|it| delay(it.into())), [5, 35]);
        let regions = charter().regions().len() as u16;
        let member = |number| delay(Address::Member { member: MemberId(number), connection: 0 });
        assert_eq!([0, 1, regions, regions + 1].map(member), [70, 10, 70, 10]);
    }
}
