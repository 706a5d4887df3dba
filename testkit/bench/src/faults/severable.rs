//! Partitions on loopback, without privileges: a wrapper that loses or delays an honest replica's traffic.

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_protocol::{Address, Message, ReplicaId, Timestamp};
use ledgerline_server::Intercept;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The setting of the switch that delays all that the replica sends, and by how much.
pub(super) const SLOW: &str = "slow";
const DELAY: Duration = Duration::from_millis(200);

/// Whom a replica is cut off from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cut {
    Replicas,
    Members,
    Everyone,
}

impl Cut {
    pub const ALL: [Cut; 3] = [Cut::Replicas, Cut::Members, Cut::Everyone];

    pub fn name(self) -> &'static str {
        match self {
            Cut::Replicas => "replicas",
            Cut::Members => "members",
            Cut::Everyone => "everyone",
        }
    }
}

/// Drops all messages to and from those that its switch, a file, names. Connections stay open, as
/// they do at first in a real partition, so the other side learns nothing but by waiting.
pub struct Severable {
    me: ReplicaId,
    switch: PathBuf,
    cut: Option<Cut>,
    is_slow: bool,
    delayed: VecDeque<(Timestamp, (Address, Message))>,
    next_look: Timestamp,
}

impl Severable {
    pub fn new(me: ReplicaId, switch: PathBuf) -> Severable {
        let (cut, is_slow, delayed, next_look) = Default::default();
        Severable { me, switch, cut, is_slow, delayed, next_look }
    }

    fn reaches(&mut self, now: Timestamp, other: Address) -> bool {
        if now >= self.next_look {
            let text = fs::read_to_string(&self.switch).unwrap_or_default();
            self.cut = Cut::ALL.into_iter().find(|cut| cut.name() == text);
            self.is_slow = text == SLOW;
            self.next_look = now + LOOK_EVERY;
        }
        match other {
            Address::Replica(replica) if replica == self.me => true,
            Address::Replica(_) => matches!(self.cut, None | Some(Cut::Members)),
            Address::Member { .. } => matches!(self.cut, None | Some(Cut::Replicas)),
        }
    }
}

impl Intercept for Severable {
    fn inbound(&mut self, now: Timestamp, from: Address, message: Message) -> Option<Message> {
        self.reaches(now, from).then_some(message)
    }

    fn outbound(
        &mut self,
        now: Timestamp,
        mut messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        messages.retain(|(to, _)| self.reaches(now, *to));
        if self.is_slow || !self.delayed.is_empty() {
            // Once the delay has ended, nothing overtakes what it still holds.
            let due = if self.is_slow { now + DELAY } else { now };
            let to_others = messages.extract_if(.., |(to, _)| *to != Address::Replica(self.me));
            self.delayed.extend(to_others.map(|message| (due, message)));
            while let Some((_, message)) = self.delayed.pop_front_if(|(due, _)| *due <= now) {
                messages.push(message);
            }
        }
        messages
    }

    fn next_wake(&self) -> Timestamp {
        self.delayed.front().map_or(Timestamp::NEVER, |(due, _)| *due)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{MemberId, Request, Seat, ShardId};

    use super::*;

    #[test]
    fn the_switch_decides_who_is_heard_and_spoken_to() {
        let replica = |seat| ShardId(0).replica(Seat::wrapping(seat));
        let member = Address::Member { member: MemberId(0), connection: 1 };
        let others = [Address::Replica(replica(0)), Address::Replica(replica(1)), member];
        let switch = tempfile::NamedTempFile::new().unwrap();
        let mut severable = Severable::new(replica(0), switch.path().into());
        let (mut now, message) = (Timestamp(1), Message::Request(Request::Health { tag: 0 }));
        for (text, reached) in [
            ("replicas", [true, false, true]),
            ("members", [true, true, false]),
            ("everyone", [true, false, false]),
            ("", [true, true, true]),
        ] {
            fs::write(switch.path(), text).unwrap();
            now = now + LOOK_EVERY;
            let heard = others.map(|from| severable.inbound(now, from, message.clone()).is_some());
            let told =
                others.map(|to| severable.outbound(now, vec![(to, message.clone())]).len() == 1);
            assert_eq!((heard, told), (reached, reached));
        }

        fs::write(switch.path(), SLOW).unwrap();
        now = now + LOOK_EVERY;
        assert_eq!(severable.outbound(now, vec![(member, message.clone())]), []);
        assert_eq!(severable.next_wake(), now + DELAY);
        assert_eq!(severable.outbound(now + DELAY, Vec::new()), [(member, message)]);
    }
}
