//! The parts that have locks, and the keys that several of them share.
//!
//! Nearly every key is used by one part alone. Then nothing is kept about it: the part says how it is
//! used and what is written there. So a vote allocates nothing for such keys, and a commit does not
//! look at them at all.

use std::sync::Arc;

use ledgerline_protocol::{Access, Item, Key, KeyRange, Part, Stamp, Write};
use slab::Slab;
use smallvec::SmallVec;

use super::unsealed::Unsealed;
use super::warm::warm;
use super::written::Written;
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
    undecided: SmallVec<[(Stamp, Lock); 1]>,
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
            Lock::Queued | Lock::Prepared => {
                let place = undecided.iter().position(|(other, _)| *other == stamp);
                undecided.remove(place.expect("it has a lock here"));
            }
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
    written: Written,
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

    pub fn key_at(&self, place: Place) -> &Key {
        match self.at(place) {
            OnKey::Alone(_, item) => &item.key,
            OnKey::Shared(shared) => &shared.key,
        }
    }

    /// The keys in a range that are locked for a write, in order, and how many runs have to be asked for them.
    pub fn written_in<'a>(&'a self, range: &'a KeyRange) -> (impl Iterator<Item = &'a Key>, usize) {
        let key_of = |(holder, item)| self.key_at(Place::Alone { holder, item });
        (self.written.within(range).map(key_of), self.written.runs())
    }

    pub fn touch(&self, place: Place) -> usize {
        match place {
            Place::Alone { holder, .. } => self.holders[holder as usize].lock as usize,
            Place::Shared(number) => {
                let SharedKey { key, users, locks, writes } = &self.shared[number as usize];
                let kind = |it: &OfOneKind| it.undecided.len() + it.newest_committed.iter().len();
                let ends =
                    key.as_str().len() + *users as usize + writes.newest_first().take(1).count();
                locks.iter().map(kind).sum::<usize>() + ends
            }
        }
    }

    /// See [`warm`].
    pub fn warm<'a>(&self, handles: impl Iterator<Item = &'a Handle> + Clone) {
        let holders = handles.filter_map(|handle| self.holders.get(handle.0 as usize));
        warm(holders.clone().map(|it| it.shares.len() ^ it.lock as usize ^ it.stamp.ts.0 as usize));
        warm(holders.flat_map(|Holder { part, shares, .. }| {
            shares.iter().map(|&(item, number)| {
                part.items[usize::from(item)].access() as usize ^ self.touch(Place::Shared(number))
            })
        }));
    }

    /// Takes in a part that has no lock. Each of its items must then be [locked](Self::lock).
    pub fn add(&mut self, stamp: Stamp, part: &Arc<Part>, lock: Lock) -> Handle {
        let new = Holder { stamp, lock, part: part.clone(), shares: SmallVec::new() };
        let holder = small(self.holders.insert(new));
        self.written.add(holder, part);
        Handle(holder)
    }

    /// Adds an item's lock to the `others` on its key, and says where they all are now.
    pub fn lock(&mut self, &Handle(holder): &Handle, item: u16, others: Option<Place>) -> Place {
        let Some(others) = others else { return Place::Alone { holder, item } };
        let number = self.share(others);
        self.join(number, holder, item);
        Place::Shared(number)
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
        let Holder { stamp, lock, part, shares, .. } = &mut self.holders[holder as usize];
        shares.push((item, number));
        let item = &part.items[usize::from(item)];
        self.shared[number as usize].change(*stamp, item, Lock::None, *lock);
    }

    /// Changes a part's lock to a different one. If that is none, it must then be [removed](Self::remove).
    pub fn change(&mut self, &Handle(holder): &Handle, after: Lock) {
        let Holder { stamp, lock, part, shares, .. } = &mut self.holders[holder as usize];
        let before = std::mem::replace(lock, after);
        for &(item, number) in shares.iter() {
            let item = &part.items[usize::from(item)];
            self.shared[number as usize].change(*stamp, item, before, after);
        }
    }

    /// Names the place of each of its items' locks, and says whether that has become void.
    pub fn remove(&mut self, &Handle(holder): &Handle, mut left: impl FnMut(u16, Place, bool)) {
        let Holder { part, mut shares, .. } = self.holders.remove(holder as usize);
        self.written.remove(holder);
        shares.sort_unstable();
        let mut shares = shares.into_iter().peekable();
        for item in 0..part.items.len() as u16 {
            let Some((_, number)) = shares.next_if(|(shared, _)| *shared == item) else {
                left(item, Place::Alone { holder, item }, true);
                continue;
            };
            let is_void = self.shared.get(number as usize).is_none_or(|shared| shared.users == 0);
            if is_void {
                self.shared.try_remove(number as usize);
            }
            left(item, Place::Shared(number), is_void);
        }
    }
}
