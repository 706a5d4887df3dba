//! Who has a claim on which keys: voting rules 4 and 5.

use std::cell::Cell;
use std::collections::BTreeMap;

use ledgerline_protocol::{Access, Key, KeyRange, Part, Stamp};

use crate::key_map::KeyMap;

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

    fn is_empty(&self) -> bool {
        self.newest_committed.is_none() && self.undecided.is_empty()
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
    /// Says whether any claim is left.
    fn change(&mut self, stamp: Stamp, access: Access, before: Hold, after: Hold) -> bool {
        match *self {
            OnKey::One(other, theirs, hold) if other != stamp => {
                let mut many = Box::<[Claimants; 3]>::default();
                many[theirs as usize].change(other, Hold::None, hold);
                *self = OnKey::Many(many);
                self.change(stamp, access, before, after)
            }
            OnKey::None | OnKey::One(..) => {
                *self = OnKey::One(stamp, access, after);
                after != Hold::None
            }
            OnKey::Many(ref mut many) => {
                many[access as usize].change(stamp, before, after);
                !many.iter().all(Claimants::is_empty)
            }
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

/// A committed claim may be given up once its epoch is closed, because rule 2 then refuses
/// everything that it would have.
#[derive(Default)]
pub(crate) struct Claims {
    keys: KeyMap<OnKey>,
    /// By their prefix.
    ranges: BTreeMap<Key, Vec<(KeyRange, Stamp, Hold)>>,
    work_bytes: Cell<usize>,
}

impl Claims {
    pub fn change(&mut self, stamp: Stamp, part: &Part, before: Hold, after: Hold) {
        for item in &part.items {
            self.keys
                .update(&item.key, |claims| claims.change(stamp, item.access(), before, after));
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

    /// A later conflicting transaction if there is one, and otherwise the last of the earlier ones.
    pub fn obstacle(&self, stamp: Stamp, part: &Part) -> Option<Obstacle> {
        let on_keys = part
            .items
            .iter()
            .filter_map(|item| self.keys.get(&item.key)?.obstacle(stamp, item.access()));
        let in_my_ranges = part.scans.iter().flat_map(|scan| {
            // Adding its claim, and giving it up, passes all the others with its prefix.
            self.pass(self.ranges.get(&scan.range.prefix).map_or(0, Vec::len));
            let within = self.keys.keys_in(&scan.range).inspect(|_| self.pass(1));
            within.filter_map(|key| self.keys.get(key)?.obstacle(stamp, Access::Read))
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
        match self.keys.get(key)? {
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
        match self.keys.get(key)? {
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
