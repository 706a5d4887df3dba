//! Who has a claim on which keys, for voting rules 4 and 5, and what the committed ones wrote there.

use std::cell::Cell;
use std::collections::BTreeMap;

use ledgerline_protocol::{Access, Key, KeyRange, Part, Stamp, Write};
use smallvec::SmallVec;

use crate::key_map::{Handle, KeyMap};
use crate::unsealed::Unsealed;

/// How firmly a transaction claims its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Hold {
    #[default]
    None,
    /// It is waiting its turn. Later ones queue behind it, and earlier ones pass it.
    Queued,
    /// We voted commit, and it is undecided.
    Prepared,
    /// Nothing that comes before it may commit any more.
    Committed,
}

/// What stands in a transaction's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// It must wait for this one.
    Earlier(Stamp),
    /// It must be refused.
    Later(Stamp),
}

fn obstacle(mine: Stamp, other: Stamp, hold: Hold) -> Option<Obstacle> {
    match hold {
        Hold::Queued | Hold::Prepared if other < mine => Some(Obstacle::Earlier(other)),
        Hold::Prepared | Hold::Committed if other > mine => Some(Obstacle::Later(other)),
        _ => None,
    }
}

/// What it costs to pass one claim in a range, or on a range, in bytes of reading.
const CLAIM_WORK_BYTES: usize = 16;

const ACCESSES: [Access; 3] = [Access::Read, Access::Add, Access::Write];

/// The claims of one kind on one key. Keeping the kinds apart is what lets thousands of adds, or
/// of reads, share a key without ever looking at each other.
#[derive(Default)]
struct Claimants {
    newest_committed: Option<Stamp>,
    undecided: Vec<(Stamp, Hold)>,
}

impl Claimants {
    fn worst_obstacle(&self, mine: Stamp) -> Option<Obstacle> {
        let committed = self.newest_committed.map(|stamp| (stamp, Hold::Committed));
        let all = self.undecided.iter().copied().chain(committed);
        all.filter_map(|(other, hold)| obstacle(mine, other, hold)).max()
    }

    fn change(&mut self, stamp: Stamp, before: Hold, after: Hold) {
        match before {
            Hold::None => {}
            Hold::Queued | Hold::Prepared => self.undecided.retain(|(other, _)| *other != stamp),
            Hold::Committed => drop(self.newest_committed.take_if(|newest| *newest == stamp)),
        }
        match after {
            Hold::None => {}
            Hold::Queued | Hold::Prepared => self.undecided.push((stamp, after)),
            Hold::Committed => self.newest_committed = self.newest_committed.max(Some(stamp)),
        }
    }
}

/// All the claims on one key. Nearly every key has just one.
#[derive(Default)]
enum OnKey {
    #[default]
    None,
    One(Stamp, Access, Hold),
    Many(Box<[Claimants; 3]>),
}

impl OnKey {
    fn change(&mut self, stamp: Stamp, access: Access, before: Hold, after: Hold) {
        match *self {
            OnKey::One(other, theirs, hold) if other != stamp => {
                let mut many = Box::<[Claimants; 3]>::default();
                many[theirs as usize].change(other, Hold::None, hold);
                *self = OnKey::Many(many);
                self.change(stamp, access, before, after);
            }
            OnKey::None | OnKey::One(..) => *self = OnKey::One(stamp, access, after),
            OnKey::Many(ref mut many) => many[access as usize].change(stamp, before, after),
        }
    }

    fn obstacle(&self, stamp: Stamp, mine: Access) -> Option<Obstacle> {
        match self {
            OnKey::None => None,
            OnKey::One(other, theirs, hold) => {
                obstacle(stamp, *other, *hold).filter(|_| mine.conflicts_with(*theirs))
            }
            OnKey::Many(many) => {
                let rivals = ACCESSES.into_iter().filter(|theirs| mine.conflicts_with(*theirs));
                rivals.filter_map(|theirs| many[theirs as usize].worst_obstacle(stamp)).max()
            }
        }
    }
}

#[derive(Default)]
struct InUse {
    claims: OnKey,
    writes: Unsealed,
}

/// Where a part's keys are among the [`Claims`], in its order, while it has a hold on them.
#[derive(Default)]
pub(crate) struct Handles(SmallVec<[Handle; 4]>);

/// A committed claim may be given up once its epoch is closed, because rule 2 then refuses
/// everything that it would have.
#[derive(Default)]
pub(crate) struct Claims {
    keys: KeyMap<InUse>,
    /// By their prefix.
    ranges: BTreeMap<Key, Vec<(KeyRange, Stamp, Hold)>>,
    work_bytes: Cell<usize>,
}

impl Claims {
    /// Changes a part's hold to a different one.
    pub fn change(
        &mut self,
        stamp: Stamp,
        part: &Part,
        handles: &mut Handles,
        before: Hold,
        after: Hold,
    ) {
        if before == Hold::None {
            handles.0.extend(part.items.iter().map(|item| self.keys.enter(&item.key)));
        }
        for (item, handle) in part.items.iter().zip(&handles.0) {
            let InUse { claims, writes } = self.keys.at(handle);
            claims.change(stamp, item.access(), before, after);
            match (&item.write, before, after) {
                (Some(_), Hold::Committed, _) => writes.remove(stamp),
                (Some(write), _, Hold::Committed) => writes.insert(stamp, write.clone()),
                _ => {}
            }
        }
        if after == Hold::None {
            handles.0.drain(..).for_each(|handle| self.keys.leave(handle));
        }
        for scan in &part.scans {
            let claims = self.ranges.entry(scan.range.prefix.clone()).or_default();
            claims.retain(|(range, other, _)| (range, *other) != (&scan.range, stamp));
            if after != Hold::None {
                claims.push((scan.range.clone(), stamp, after));
            } else if claims.is_empty() {
                self.ranges.remove(&scan.range.prefix);
            }
        }
    }

    fn on(&self, key: &Key) -> Option<&OnKey> {
        self.keys.get(key).map(|in_use| &in_use.claims)
    }

    /// The committed writes to `key` that are in memory, newest first.
    pub fn writes(&self, key: &Key) -> impl Iterator<Item = &(Stamp, Write)> {
        self.keys.get(key).into_iter().flat_map(|in_use| in_use.writes.newest_first())
    }

    /// The keys in a range that anyone has a claim on, in order.
    pub fn keys_in(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.keys.keys_in(range)
    }

    /// A later conflicting transaction if there is one, and otherwise the last of the earlier ones.
    pub fn obstacle(&self, stamp: Stamp, part: &Part) -> Option<Obstacle> {
        let on_keys =
            part.items.iter().filter_map(|item| self.on(&item.key)?.obstacle(stamp, item.access()));
        let in_my_ranges = part.scans.iter().flat_map(|scan| {
            // Adding its claim, and giving it up, passes all the others with its prefix.
            self.pass(self.ranges.get(&scan.range.prefix).map_or(0, Vec::len));
            let within = self.keys.keys_in(&scan.range).inspect(|_| self.pass(1));
            within.filter_map(|key| self.on(key)?.obstacle(stamp, Access::Read))
        });
        let in_their_ranges =
            part.writes().filter(|_| !self.ranges.is_empty()).flat_map(|(key, _)| {
                let claims = key.prefixes().filter_map(|prefix| self.ranges.get(prefix)).flatten();
                let covering = claims
                    .inspect(|_| self.pass(1))
                    .filter(|(range, ..)| range.contains(key.as_str()));
                covering.filter_map(|(_, other, hold)| obstacle(stamp, *other, *hold))
            });
        on_keys.chain(in_my_ranges).chain(in_their_ranges).max()
    }

    fn pass(&self, claims: usize) {
        self.work_bytes.update(|work| work + claims * CLAIM_WORK_BYTES);
    }

    /// What looking for obstacles has cost since the last call, so that someone pays for it.
    pub fn take_work_bytes(&self) -> usize {
        self.work_bytes.take()
    }

    /// A prepared transaction that would change `key` in this way.
    pub fn prepared(&self, key: &Key, access: Access) -> Option<Stamp> {
        match self.on(key)? {
            OnKey::One(stamp, theirs, Hold::Prepared) if *theirs == access => Some(*stamp),
            OnKey::Many(many) => {
                let mut undecided = many[access as usize].undecided.iter();
                undecided.find(|(_, hold)| *hold == Hold::Prepared).map(|(stamp, _)| *stamp)
            }
            _ => None,
        }
    }

    /// The last in line of the undecided transactions that would write `key`.
    pub fn last_writer(&self, key: &Key) -> Option<Stamp> {
        match self.on(key)? {
            OnKey::One(stamp, Access::Write, Hold::Queued | Hold::Prepared) => Some(*stamp),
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
