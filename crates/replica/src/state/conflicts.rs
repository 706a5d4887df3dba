//! Who has a lock on which keys, for voting rules 4 and 5, and what the committed ones wrote there.

use std::cell::Cell;
use std::collections::BTreeMap;

use ledgerline_protocol::{Access, Key, KeyRange, Part, Stamp, Write};
use smallvec::SmallVec;

use super::key_map::{Handle, KeyMap};
use super::unsealed::Unsealed;
use crate::safety::vote_rules::{Lock, Obstacle, obstacle};

/// What it costs to pass one lock in a range, or on a range, in bytes of reading.
const LOCK_WORK_BYTES: usize = 16;

const ACCESSES: [Access; 3] = [Access::Read, Access::Add, Access::Write];

/// The locks of one kind on one key. Keeping the kinds apart is what lets thousands of adds, or
/// of reads, share a key without ever looking at each other.
#[derive(Default)]
struct Holders {
    newest_committed: Option<Stamp>,
    undecided: Vec<(Stamp, Lock)>,
}

impl Holders {
    fn all(&self) -> impl Iterator<Item = (Stamp, Lock)> {
        let committed = self.newest_committed.map(|stamp| (stamp, Lock::Committed));
        self.undecided.iter().copied().chain(committed)
    }

    fn change(&mut self, stamp: Stamp, before: Lock, after: Lock) {
        match before {
            Lock::None => {}
            Lock::Queued | Lock::Prepared => self.undecided.retain(|(other, _)| *other != stamp),
            Lock::Committed => drop(self.newest_committed.take_if(|newest| *newest == stamp)),
        }
        match after {
            Lock::None => {}
            Lock::Queued | Lock::Prepared => self.undecided.push((stamp, after)),
            Lock::Committed => self.newest_committed = self.newest_committed.max(Some(stamp)),
        }
    }
}

/// All the locks on one key. Nearly every key has just one.
#[derive(Default)]
enum OnKey {
    #[default]
    None,
    One(Stamp, Access, Lock),
    Many(Box<[Holders; 3]>),
}

impl OnKey {
    fn change(&mut self, stamp: Stamp, access: Access, before: Lock, after: Lock) {
        match *self {
            OnKey::One(other, theirs, lock) if other != stamp => {
                let mut many = Box::<[Holders; 3]>::default();
                many[theirs as usize].change(other, Lock::None, lock);
                *self = OnKey::Many(many);
                self.change(stamp, access, before, after);
            }
            OnKey::None | OnKey::One(..) => *self = OnKey::One(stamp, access, after),
            OnKey::Many(ref mut many) => many[access as usize].change(stamp, before, after),
        }
    }

    fn conflicts(&self, mine: Access, visit: &mut impl FnMut(Stamp, Access, Lock)) {
        match self {
            OnKey::One(other, theirs, lock) if mine.conflicts_with(*theirs) => {
                visit(*other, *theirs, *lock);
            }
            OnKey::Many(many) => {
                for theirs in ACCESSES.into_iter().filter(|theirs| mine.conflicts_with(*theirs)) {
                    many[theirs as usize]
                        .all()
                        .for_each(|(other, lock)| visit(other, theirs, lock));
                }
            }
            _ => {}
        }
    }
}

#[derive(Default)]
struct InUse {
    locks: OnKey,
    writes: Unsealed,
}

/// Where a part's keys are among the [`Locks`], in its order, while it has a lock on them.
#[derive(Default)]
pub(crate) struct Handles(SmallVec<[Handle; 4]>);

/// A committed lock may be given up once its epoch is closed, because rule 2 then refuses
/// everything that it would have.
#[derive(Default)]
pub(crate) struct Locks {
    keys: KeyMap<InUse>,
    /// By their prefix.
    ranges: BTreeMap<Key, Vec<(KeyRange, Stamp, Lock)>>,
    work_bytes: Cell<usize>,
}

impl Locks {
    /// Changes a part's lock to a different one.
    pub fn change(
        &mut self,
        stamp: Stamp,
        part: &Part,
        handles: &mut Handles,
        before: Lock,
        after: Lock,
    ) {
        if before == Lock::None {
            handles.0.extend(part.items.iter().map(|item| self.keys.enter(&item.key)));
        }
        for (item, handle) in part.items.iter().zip(&handles.0) {
            let InUse { locks, writes } = self.keys.at(handle);
            locks.change(stamp, item.access(), before, after);
            match (&item.write, before, after) {
                (Some(_), Lock::Committed, _) => writes.remove(stamp),
                (Some(write), _, Lock::Committed) => writes.insert(stamp, write.clone()),
                _ => {}
            }
        }
        if after == Lock::None {
            handles.0.drain(..).for_each(|handle| self.keys.leave(handle));
        }
        for scan in &part.scans {
            let locks = self.ranges.entry(scan.range.prefix.clone()).or_default();
            locks.retain(|(range, other, _)| (range, *other) != (&scan.range, stamp));
            if after != Lock::None {
                locks.push((scan.range.clone(), stamp, after));
            } else if locks.is_empty() {
                self.ranges.remove(&scan.range.prefix);
            }
        }
    }

    fn on(&self, key: &Key) -> Option<&OnKey> {
        self.keys.get(key).map(|in_use| &in_use.locks)
    }

    /// The committed writes to `key` that are in memory, newest first.
    pub fn writes(&self, key: &Key) -> impl Iterator<Item = &(Stamp, Write)> {
        self.keys.get(key).into_iter().flat_map(|in_use| in_use.writes.newest_first())
    }

    /// The keys in a range that anyone has a lock on, in order.
    pub fn keys_in(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.keys.keys_in(range)
    }

    /// Visits every undecided lock that conflicts with a part, its own included, and the newest
    /// committed one of each kind on each key.
    pub fn conflicts(&self, part: &Part, mut visit: impl FnMut(Stamp, Access, Lock)) {
        for item in &part.items {
            self.on(&item.key).inspect(|on| on.conflicts(item.access(), &mut visit));
        }
        for scan in &part.scans {
            // Adding its lock, and giving it up, passes all the others with its prefix.
            self.pass(self.ranges.get(&scan.range.prefix).map_or(0, Vec::len));
            let within = self.keys.keys_in(&scan.range).inspect(|_| self.pass(1));
            within
                .filter_map(|key| self.on(key))
                .for_each(|on| on.conflicts(Access::Read, &mut visit));
        }
        for (key, _) in part.writes().filter(|_| !self.ranges.is_empty()) {
            let locks = key.prefixes().filter_map(|prefix| self.ranges.get(prefix)).flatten();
            let covering =
                locks.inspect(|_| self.pass(1)).filter(|(range, ..)| range.contains(key.as_str()));
            covering.for_each(|(_, other, lock)| visit(*other, Access::Read, *lock));
        }
    }

    /// The worst of them for the voting rules.
    pub fn obstacle(&self, stamp: Stamp, part: &Part) -> Option<Obstacle> {
        let mut worst = None;
        self.conflicts(part, |other, _, lock| worst = worst.max(obstacle(stamp, other, lock)));
        worst
    }

    fn pass(&self, locks: usize) {
        self.work_bytes.update(|work| work + locks * LOCK_WORK_BYTES);
    }

    /// What looking for obstacles has cost since the last call, so that someone pays for it.
    pub fn take_work_bytes(&self) -> usize {
        self.work_bytes.take()
    }

    /// A prepared transaction that would change `key` in this way.
    pub fn prepared(&self, key: &Key, access: Access) -> Option<Stamp> {
        match self.on(key)? {
            OnKey::One(stamp, theirs, Lock::Prepared) if *theirs == access => Some(*stamp),
            OnKey::Many(many) => {
                let mut undecided = many[access as usize].undecided.iter();
                undecided.find(|(_, lock)| *lock == Lock::Prepared).map(|(stamp, _)| *stamp)
            }
            _ => None,
        }
    }

    /// The undecided transactions that would change `key`, and the newest that has.
    pub fn changes(&self, key: &Key) -> impl Iterator<Item = (Stamp, Lock)> {
        let (one, many) = match self.on(key) {
            Some(OnKey::One(_, Access::Read, _) | OnKey::One(.., Lock::None)) => (None, None),
            Some(OnKey::One(stamp, _, lock)) => (Some((*stamp, *lock)), None),
            Some(OnKey::Many(many)) => (None, Some(many)),
            Some(OnKey::None) | None => (None, None),
        };
        let undecided = many.into_iter().flat_map(|many| {
            [Access::Add, Access::Write].into_iter().flat_map(|it| &many[it as usize].undecided)
        });
        let committed = self.writes(key).next().map(|(stamp, _)| (*stamp, Lock::Committed));
        self.pass(1);
        undecided.copied().chain(one.or(committed)).inspect(|_| self.pass(1))
    }

    pub(super) fn unsealed(&self, key: &Key) -> Option<&Unsealed> {
        self.keys.get(key).map(|in_use| &in_use.writes)
    }

    /// The last in line of the undecided transactions that would write `key`.
    pub fn last_writer(&self, key: &Key) -> Option<Stamp> {
        match self.on(key)? {
            OnKey::One(stamp, Access::Write, Lock::Queued | Lock::Prepared) => Some(*stamp),
            OnKey::Many(many) => {
                many[Access::Write as usize].undecided.iter().map(|(stamp, _)| *stamp).max()
            }
            _ => None,
        }
    }

    /// See [`KeyMap::rest`].
    pub fn rest(&mut self) {
        self.keys.rest();
    }
}
