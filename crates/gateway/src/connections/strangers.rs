//! Connections that have had no request let in. Only their addresses tell them apart, so it is addresses
//! that share the room and the turns.
//!
//! - There are two rooms. One is only for addresses (or IPv6 /64s) from which a request has been let in.
//! - In a full room, the address with the most connections loses its oldest.
//! - With TLS, a connection keeps its place for a second, unless over 1,024 have come to its room in
//!   the last second. Even then it gives way only to an address that has fewer.
//!
//! So a faster flood can close some new connections from its own address and, if it has hundreds of
//! addresses, from unknown ones. Without TLS they are delayed instead. Only a firewall can stop that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};

use super::peer::Peer;
use crate::pool::Subject;

/// How many of a room's strangers may be waiting for a processor. The rest wait for one of these turns.
pub(super) const TURNS: usize = 4;

/// With more familiar sources than this, all are forgotten.
const MOST_FAMILIAR: usize = 65_536;

/// Far fewer than a room has places, since they stay familiar when the subject's tokens have expired.
const FAMILIAR_PER_SUBJECT: usize = 64;

/// An IPv4 address, or the network of an IPv6 one, which has far too many to count them apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Source(IpAddr);

impl Source {
    fn of(address: SocketAddr) -> Source {
        Source(match address.ip().to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// A source is *familiar* once a request from it has been let in. Those have a room to themselves, so a
/// flood from however many others takes nothing from them.
pub(super) struct Strangers {
    familiar: Arc<Mutex<Familiar>>,
    /// The second is theirs.
    rooms: [Arc<Room>; 2],
}

#[derive(Default)]
struct Familiar {
    sources: HashSet<Source>,
    /// The same, by the subject that was first let in from each. The oldest comes first.
    introduced: HashMap<Subject, VecDeque<Source>>,
}

struct Room {
    places: usize,
    /// For so long a connection gives way only to a source that has fewer.
    respite: Duration,
    turns: Semaphore,
    roll: Mutex<Roll>,
}

#[derive(Default)]
struct Roll {
    groups: HashMap<Source, Group>,
    /// The same, by [`Group::rank`].
    ranks: BTreeMap<Rank, Source>,
    /// When each connection came.
    order: BTreeMap<Arrival, Instant>,
    arrivals: Arrival,
}

/// The strangers of one source.
struct Group {
    open: BTreeMap<Arrival, Stranger>,
    /// One of these comes before one of the room's, so no source has more than a few in that line.
    turns: Arc<Semaphore>,
}

struct Stranger {
    /// It has none while that is being spawned.
    task: Option<(Peer, AbortHandle)>,
}

/// Connections are numbered as they come.
type Arrival = u64;
type Rank = (Reverse<usize>, Arrival);

impl Group {
    /// The largest comes first, and of equals the one with the oldest connection. An empty one has none.
    fn rank(&self) -> Option<Rank> {
        Some((Reverse(self.open.len()), *self.open.keys().next()?))
    }
}

/// A stranger's entry in a roll, which it gives up by dropping this.
pub(super) struct Place {
    room: Arc<Room>,
    familiar: Arc<Mutex<Familiar>>,
    source: Source,
    arrival: Arrival,
    turns: Arc<Semaphore>,
}

impl Strangers {
    pub fn new(places: usize, respite: Duration) -> Strangers {
        let room = |()| {
            Arc::new(Room { places, respite, turns: Semaphore::new(TURNS), roll: Mutex::default() })
        };
        Strangers { familiar: Arc::default(), rooms: [(); 2].map(room) }
    }

    /// In a full room, a newcomer takes the place of the oldest connection of the source that has the most.
    /// If that one still has its respite, and half the room has had theirs, the sources that have fewer are asked in turn.
    /// Failing that, the newcomer is to be closed unless its source has fewer. That takes far less than
    /// it took to open, so a flood does not fill the kernel's queue, which is everyone's.
    pub fn receive(&self, address: SocketAddr, now: Instant) -> Option<Place> {
        let (source, familiar) = (Source::of(address), self.familiar.clone());
        let room = self.rooms[usize::from(familiar.lock().sources.contains(&source))].clone();
        let mut roll = room.roll.lock();
        let displaced = match roll.order.len() < room.places {
            true => None,
            false => roll.make_way_for(source, room.respite, now)?.task,
        };
        let (arrival, turns) = roll.add(source, now);
        drop(roll);
        if let Some((_, task)) = displaced.filter(|(peer, _)| peer.is_stranger()) {
            task.abort();
        }
        Some(Place { room, familiar, source, arrival, turns })
    }
}

impl Roll {
    fn add(&mut self, source: Source, since: Instant) -> (Arrival, Arc<Semaphore>) {
        self.arrivals += 1;
        self.order.insert(self.arrivals, since);
        let new = || Group { open: BTreeMap::new(), turns: Arc::new(Semaphore::new(TURNS)) };
        let group = self.groups.entry(source).or_insert_with(new);
        group.rank().map(|rank| self.ranks.remove(&rank));
        let arrival = self.arrivals;
        group.open.insert(arrival, Stranger { task: None });
        self.ranks.extend(group.rank().zip(Some(source)));
        (arrival, group.turns.clone())
    }

    fn remove(&mut self, source: Source, arrival: Arrival) -> Option<Stranger> {
        let group = self.groups.get_mut(&source)?;
        let (rank, stranger) = (group.rank()?, group.open.remove(&arrival)?);
        self.order.remove(&arrival);
        self.ranks.remove(&rank);
        self.ranks.extend(group.rank().zip(Some(source)));
        if group.open.is_empty() {
            self.groups.remove(&source);
        }
        Some(stranger)
    }

    fn make_way_for(
        &mut self,
        source: Source,
        respite: Duration,
        now: Instant,
    ) -> Option<Stranger> {
        let (&(Reverse(most), oldest), &largest) = self.ranks.first_key_value()?;
        let would_have = 1 + self.groups.get(&source).map_or(0, |group| group.open.len());
        let has_had_time = |arrival: &Arrival| now - self.order[arrival] >= respite;
        let middle = self.arrivals - self.order.len() as Arrival / 2;
        let half_have =
            self.order.range(..=middle).next_back().is_some_and(|it| has_had_time(it.0));
        let mut asked = self.ranks.iter().take(if half_have { usize::MAX } else { 1 });
        if let Some((&(_, oldest), &source)) = asked.find(|((_, oldest), _)| has_had_time(oldest)) {
            return self.remove(source, oldest);
        }
        (would_have < most).then(|| self.remove(largest, oldest))?
    }
}

impl Place {
    /// Waits until those that came before it from its source have had their first turns.
    pub async fn queue(&self) {
        drop(self.turns.acquire().await);
    }

    pub fn spawn(
        self,
        tasks: &mut JoinSet<()>,
        peer: Peer,
        visit: impl Future<Output = ()> + Send + 'static,
    ) {
        let (room, source, arrival) = (self.room.clone(), self.source, self.arrival);
        let task = tasks.spawn(self.run(Box::pin(visit), peer.clone()));
        let mut roll = room.roll.lock();
        let group = roll.groups.get_mut(&source);
        if let Some(stranger) = group.and_then(|group| group.open.get_mut(&arrival)) {
            stranger.task = Some((peer, task));
        }
    }

    /// Runs a connection. While its caller is a stranger, each step takes a turn, so however many
    /// strangers there are and whatever they ask, other work waits behind only a few of them.
    async fn run(self, mut visit: impl Future<Output = ()> + Unpin, peer: Peer) {
        let mut has_ended = false;
        while peer.is_stranger() && !has_ended {
            let turn = (self.turns.acquire().await, self.room.turns.acquire().await);
            tokio::task::yield_now().await;
            has_ended = futures::poll!(&mut visit).is_ready();
            drop(turn);
            if peer.is_stranger() && !has_ended {
                futures::pending!();
            }
        }
        if !peer.is_stranger() {
            self.note_familiar(peer.subject());
        }
        drop(self);
        if !has_ended {
            visit.await
        }
    }

    fn note_familiar(&self, subject: Subject) {
        let mut familiar = self.familiar.lock();
        if familiar.sources.len() == MOST_FAMILIAR {
            *familiar = Familiar::default();
        }
        let Familiar { sources, introduced } = &mut *familiar;
        if sources.insert(self.source) {
            let own = introduced.entry(subject).or_default();
            own.push_back(self.source);
            if own.len() > FAMILIAR_PER_SUBJECT {
                sources.remove(&own.pop_front().expect("it has many"));
            }
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.room.roll.lock().remove(self.source, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const RESPITE: Duration = Duration::from_secs(1);

    fn from(strangers: &Strangers, host: &str, now: Instant) -> Option<Place> {
        strangers.receive(SocketAddr::new(host.parse().unwrap(), 1), now)
    }

    /// One connection from each of many networks.
    fn flood(strangers: &Strangers, now: Instant) -> Vec<Place> {
        (1..100).filter_map(|it| from(strangers, &format!("fd00:{it}::1"), now)).collect()
    }

    fn is_kept(place: &Place) -> bool {
        let roll = place.room.roll.lock();
        roll.groups.get(&place.source).is_some_and(|it| it.open.contains_key(&place.arrival))
    }

    #[test]
    fn a_network_that_fills_the_room_gives_way_to_others_and_not_to_itself() {
        let (strangers, now) = (Strangers::new(8, RESPITE), Instant::now());
        let own = (1..100).filter_map(|it| from(&strangers, &format!("fd00::{it}"), now));
        let own = Vec::from_iter(own);
        assert_eq!(own.len(), 8);
        let callers = [(); 3].map(|()| from(&strangers, "10.0.0.1", now).unwrap());
        let _later = [(); 9].map(|()| from(&strangers, "fd00::1", now + RESPITE));
        assert!(callers.iter().all(is_kept) && !own.iter().any(is_kept));
    }

    #[test]
    fn a_new_caller_has_its_respite_beside_a_flood_from_many_addresses() {
        let (strangers, now) = (Strangers::new(8, RESPITE), Instant::now());
        let _sitting = flood(&strangers, now);
        let caller = from(&strangers, "10.0.0.1", now + RESPITE).unwrap();
        let _flood = flood(&strangers, now + RESPITE * 3 / 2);
        assert!(is_kept(&caller));
    }

    #[test]
    fn and_so_has_each_of_its_connections_beside_many_that_sit_still() {
        let (strangers, now) = (Strangers::new(16, RESPITE), Instant::now());
        let _sitting = flood(&strangers, now);
        let callers = [(); 6].map(|()| from(&strangers, "10.0.0.1", now + RESPITE));
        let _one_more = from(&strangers, "fd01::1", now + RESPITE);
        assert!(callers.iter().all(|it| it.as_ref().is_some_and(is_kept)));
    }

    #[test]
    fn a_quick_flood_from_one_address_pushes_out_no_slow_caller_from_another() {
        let (strangers, now) = (Strangers::new(16, RESPITE), Instant::now());
        let caller = from(&strangers, "10.0.0.1", now).unwrap();
        let _flood = [(); 99].map(|()| from(&strangers, "fd00::1", now + RESPITE));
        assert!(is_kept(&caller));
    }

    #[test]
    fn nor_does_one_from_two_addresses_that_take_turns() {
        let (strangers, now) = (Strangers::new(2_048, RESPITE), Instant::now());
        let caller = from(&strangers, "10.0.0.1", now).unwrap();
        let _sitting = [(); 1_023].map(|()| from(&strangers, "fd00::1", now));
        let _flood = [(); 1_025].map(|()| from(&strangers, "fd01::1", now + RESPITE));
        assert!(is_kept(&caller));
    }

    proptest! {
        /// A room of 16 cannot be half full of 7 addresses that have one place each.
        #[test]
        fn a_flood_from_few_addresses_takes_no_lone_callers_place_and_no_slow_one_any_young_place(
            bursts in vec((0..7, 1..12, 0..700_u64, 0..3_usize), 1..40),
        ) {
            let (strangers, mut now) = (Strangers::new(16, RESPITE), Instant::now());
            let caller = from(&strangers, "10.0.0.1", now).unwrap();
            let mut placed = Vec::<(Instant, Option<Place>)>::new();
            for (host, count, pause_ms, hang_ups) in bursts {
                now += Duration::from_millis(pause_ms);
                placed.iter_mut().rev().take(hang_ups).for_each(|(_, place)| *place = None);
                for _ in 0..count {
                    let young = placed.iter().filter(|(since, _)| now - *since < RESPITE);
                    let young = Vec::from_iter(young.map(|(_, place)| place.as_ref()));
                    let kept = || young.iter().flatten().filter(|it| is_kept(it)).count();
                    let before = kept();
                    let place = from(&strangers, &format!("fd00:{host}::1"), now);
                    prop_assert!(young.len() > 8 || (place.is_some() && kept() == before));
                    prop_assert!(is_kept(&caller));
                    placed.extend(place.map(|place| (now, Some(place))));
                }
            }
        }
    }

    #[test]
    #[should_panic(expected = "bug 69:")]
    fn a_caller_gets_a_place_beside_a_flood_that_looks_just_like_it() {
        let is_refused = |host: fn(usize) -> String| {
            let (strangers, now) = (Strangers::new(2_048, RESPITE), Instant::now());
            let _flood = Vec::from_iter((0..2_048).map(|it| from(&strangers, &host(it), now)));
            from(&strangers, "10.0.0.1", now + RESPITE / 2).is_none()
        };
        let refused =
            [is_refused(|_| "10.0.0.1".into()), is_refused(|it| format!("fd00:{it:x}::1"))];
        assert_eq!(refused, [false; 2], "bug 69: a flood has kept a caller out");
    }

    #[test]
    fn a_flood_from_many_addresses_takes_nothing_from_a_familiar_one() {
        let (strangers, now) = (Strangers::new(8, RESPITE), Instant::now());
        from(&strangers, "10.0.0.1", now).unwrap().note_familiar(None);
        let _sitting = flood(&strangers, now);
        let callers = [(); 8].map(|()| from(&strangers, "10.0.0.1", now).unwrap());
        let _flood = flood(&strangers, now + 9 * RESPITE);
        assert!(callers.iter().all(is_kept));
    }

    #[test]
    fn nor_does_one_from_addresses_at_which_a_token_was_once_shown() {
        let (strangers, now) = (Strangers::new(2_048, RESPITE), Instant::now());
        from(&strangers, "10.0.0.1", now).unwrap().note_familiar(None);
        let networks = |count: usize| {
            let network = |it: usize| format!("fd00:{:x}:{:x}::1", it >> 16, it & 0xffff);
            (0..count).map(network).filter_map(|it| from(&strangers, &it, now))
        };
        for count in [4_096, MOST_FAMILIAR + 1] {
            networks(count).for_each(|place| place.note_familiar(Some("dismissed".into())));
            let _flood = Vec::from_iter(networks(count));
            assert!(from(&strangers, "10.0.0.1", now).is_some(), "{count}");
        }
    }
}
