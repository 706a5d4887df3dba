//! The parts that have locks, and the keys that several of them share.
//!
//! Nearly every key is used by one part alone. Then nothing is kept about it: the part says how it is
//! used and what is written there. So a vote allocates nothing for such keys, and a commit does not
//! look at them at all.

use std::sync::Arc;

use ledgerline_protocol::{Access, Item, Key, Part, Stamp, Write};
use slab::Slab;
use smallvec::SmallVec;

use super::key_map::{KeyMap, Keys};
use super::unsealed::Unsealed;
use crate::safety::vote_rules::Lock;

const ACCESSES: [Access; 3] = [Access::Read, Access::Add, Access::Write];

/// Where a part is among the [`Holders`], while it has a lock.
#[derive(Default)]
pub(crate) struct Handle(u32);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Alone { holder: u32, item: u16 },
    Shared(u32),
}

pub(super) struct Holder {
    stamp: Stamp,
    lock: Lock,
    part: Arc<Part>,
    /// Those of its items whose keys are shared, and where.
    shares: SmallVec<[(u16, u32); 2]>,
}

/// The locks of one kind on one key. Keeping the kinds apart is what lets thousands of adds, or
/// of reads, share a key without ever looking at each other.
#[derive(Default)]
struct OfOneKind {
    newest_committed: Option<Stamp>,
    undecided: Vec<(Stamp, Lock)>,
}

/// A key that has had two users at once. It stays one until its last user leaves.
pub(super) struct SharedKey {
    key: Key,
    users: u32,
    locks: [OfOneKind; 3],
    writes: Unsealed,
}

impl SharedKey {
    fn change(&mut self, stamp: Stamp, item: &Item, before: Lock, after: Lock) {
        let OfOneKind { newest_committed, undecided } = &mut self.locks[item.access() as usize];
        match before {
            Lock::None => self.users += 1,
            Lock::Queued | Lock::Prepared => undecided.retain(|(other, _)| *other != stamp),
            Lock::Committed => drop(newest_committed.take_if(|newest| *newest == stamp)),
        }
        match after {
            Lock::None => self.users -= 1,
            Lock::Queued | Lock::Prepared => undecided.push((stamp, after)),
            Lock::Committed => *newest_committed = Some(stamp).max(*newest_committed),
        }
        match (&item.write, before, after) {
            (Some(_), Lock::Committed, _) => self.writes.remove(stamp),
            (Some(write), _, Lock::Committed) => self.writes.insert(stamp, write.clone()),
            _ => {}
        }
    }
}

/// All that is known of one key.
#[derive(Clone, Copy)]
pub(super) enum OnKey<'a> {
    Alone(&'a Holder, &'a Item),
    Shared(&'a SharedKey),
}

impl<'a> OnKey<'a> {
    fn alone(self) -> Option<(&'a Holder, &'a Item)> {
        if let OnKey::Alone(holder, item) = self { Some((holder, item)) } else { None }
    }

    fn shared(self) -> Option<&'a SharedKey> {
        if let OnKey::Shared(shared) = self { Some(shared) } else { None }
    }

    /// Visits every undecided lock that conflicts with `mine`, and the newest committed one of each kind.
    pub fn conflicts(self, mine: Access, visit: &mut impl FnMut(Stamp, Access, Lock)) {
        match self {
            OnKey::Alone(holder, item) if mine.conflicts_with(item.access()) => {
                visit(holder.stamp, item.access(), holder.lock);
            }
            OnKey::Alone(..) => {}
            OnKey::Shared(shared) => {
                for theirs in ACCESSES.into_iter().filter(|theirs| mine.conflicts_with(*theirs)) {
                    let OfOneKind { newest_committed, undecided } = &shared.locks[theirs as usize];
                    undecided.iter().for_each(|(other, lock)| visit(*other, theirs, *lock));
                    newest_committed.inspect(|other| visit(*other, theirs, Lock::Committed));
                }
            }
        }
    }

    /// How many undecided locks conflict with `mine`, if the key is shared.
    pub fn count(self, mine: Access) -> usize {
        let kinds = ACCESSES.into_iter().filter(|theirs| mine.conflicts_with(*theirs));
        self.shared()
            .map_or(0, |it| kinds.map(|kind| it.locks[kind as usize].undecided.len()).sum())
    }

    pub fn undecided(self, access: Access) -> impl Iterator<Item = (Stamp, Lock)> {
        let is_one = |(holder, item): &(&Holder, &Item)| {
            holder.lock != Lock::Committed && item.access() == access
        };
        let one = self.alone().filter(is_one).map(|(holder, _)| (holder.stamp, holder.lock));
        let many = self.shared().map_or(&[][..], |shared| &shared.locks[access as usize].undecided);
        one.into_iter().chain(many.iter().copied())
    }

    /// The committed writes, newest first.
    pub fn writes(self) -> impl Iterator<Item = (Stamp, &'a Write)> {
        let committed = self.alone().filter(|(holder, _)| holder.lock == Lock::Committed);
        let one = committed.and_then(|(holder, item)| Some((holder.stamp, item.write.as_ref()?)));
        let many = self.unsealed().into_iter().flat_map(Unsealed::newest_first);
        one.into_iter().chain(many.map(|(stamp, write)| (*stamp, write)))
    }

    /// The committed writes of a key that is shared.
    pub fn unsealed(self) -> Option<&'a Unsealed> {
        self.shared().map(|shared| &shared.writes)
    }
}

#[derive(Default)]
pub(super) struct Holders {
    holders: Slab<Holder>,
    shared: Slab<SharedKey>,
}

impl Keys for Holders {
    type Place = Place;

    fn key_at(&self, place: Place) -> &Key {
        match self.at(place) {
            OnKey::Alone(_, item) => &item.key,
            OnKey::Shared(shared) => &shared.key,
        }
    }

    fn is_written(&self, place: Place) -> bool {
        match self.at(place) {
            OnKey::Alone(_, item) => item.write.is_some(),
            on @ OnKey::Shared(_) => on.count(Access::Read) > 0 || on.writes().next().is_some(),
        }
    }
}

fn small(number: usize) -> u32 {
    u32::try_from(number).expect("quotas bound the parts and their keys")
}

impl Holders {
    pub fn at(&self, place: Place) -> OnKey<'_> {
        match place {
            Place::Alone { holder, item } => {
                let holder = &self.holders[holder as usize];
                OnKey::Alone(holder, &holder.part.items[usize::from(item)])
            }
            Place::Shared(number) => OnKey::Shared(&self.shared[number as usize]),
        }
    }

    /// Gives a part that has no lock this one.
    pub fn enter(
        &mut self,
        keys: &mut KeyMap<Holders>,
        (stamp, part): (Stamp, &Arc<Part>),
        lock: Lock,
    ) -> Handle {
        let new = Holder { stamp, lock, part: part.clone(), shares: SmallVec::new() };
        let holder = small(self.holders.insert(new));
        for (Item { key, .. }, item) in part.items.iter().zip(0..) {
            if let Some(place) = keys.insert(self, key, Place::Alone { holder, item }) {
                let number = self.share(*place);
                *place = Place::Shared(number);
                self.join(number, holder, item);
            }
        }
        Handle(holder)
    }

    /// The number of the shared key at `place`, which becomes one if it was not.
    fn share(&mut self, place: Place) -> u32 {
        match place {
            Place::Shared(number) => number,
            Place::Alone { holder, item } => {
                let (key, (users, locks, writes)) =
                    (self.key_at(place).clone(), Default::default());
                let number = small(self.shared.insert(SharedKey { key, users, locks, writes }));
                self.join(number, holder, item);
                number
            }
        }
    }

    fn join(&mut self, number: u32, holder: u32, item: u16) {
        let Holder { stamp, lock, part, shares } = &mut self.holders[holder as usize];
        shares.push((item, number));
        let item = &part.items[usize::from(item)];
        self.shared[number as usize].change(*stamp, item, Lock::None, *lock);
    }

    /// Changes a part's lock to a different one. If that is none, its handle becomes void.
    pub fn change(&mut self, keys: &mut KeyMap<Holders>, &Handle(holder): &Handle, after: Lock) {
        let Holder { stamp, lock, part, shares } = &mut self.holders[holder as usize];
        let before = std::mem::replace(lock, after);
        for &(item, number) in shares.iter() {
            let shared = &mut self.shared[number as usize];
            shared.change(*stamp, &part.items[usize::from(item)], before, after);
            if shared.users == 0 {
                keys.remove(&self.shared.remove(number as usize).key, Place::Shared(number));
            }
        }
        if after == Lock::None {
            let Holder { part, .. } = self.holders.remove(holder as usize);
            for (Item { key, .. }, item) in part.items.iter().zip(0..) {
                keys.remove(key, Place::Alone { holder, item });
            }
        }
    }
}
