//! How a transaction that only reads asks whether what it read still holds, without a vote.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::{PART_KEYS, PART_SCANS};
use crate::{Charter, Key, Scan, ShardId, Timestamp, Timing, Version, Violation};

/// What a transaction has read, and the time at which it wants its place in the order of stamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Check {
    pub at: Timestamp,
    #[borsh(deserialize_with = "at_most::<PART_KEYS, _>")]
    pub reads: Vec<(Key, Version)>,
    #[borsh(deserialize_with = "at_most::<PART_SCANS, _>")]
    pub scans: Vec<Scan>,
    /// Busy counters, which the check itself is to read. Its time is then that of a [`Pause`].
    #[borsh(deserialize_with = "at_most::<PART_KEYS, _>")]
    pub counters: Vec<Key>,
    /// The reader knew, before it began, that every shard concerned had sealed its time. No write can
    /// come before it then, so it needs no mark, and a [quorum](Self::quorum) of only four.
    pub is_sealed: bool,
}

/// A time at which a check may have the adds to a counter wait, so that the earlier ones drain.
///
/// Pauses come at fixed times, so any number of readers cost the adds no more than one does. Each **cycle**
/// of 2.5 s has four long ones in its first 900 ms, and later two of 50 ms. That is two fifths of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pause {
    pub begins: Timestamp,
    /// Unless it is long, and its reader is still asking. It usually ends sooner, when the adds that are
    /// in flight have been decided.
    pub ends: Timestamp,
    /// Whatever its readers do, unless replicas are far apart.
    pub usual_limit: Timestamp,
    /// However far apart they are.
    pub limit: Timestamp,
    /// When its cycle began.
    pub cycle: Timestamp,
}

/// The times of a cycle, in quarters of the grace.
const CYCLE: u64 = 50;
const LONG_PAUSES: [u64; 4] = [0, 5, 10, 15];
const SHORT_PAUSES: [u64; 2] = [30, 40];
const LONG_PAUSE: u64 = 5;
const USUAL_LIMIT: u64 = 18;
const LIMIT: u64 = 35;

const _: () = assert!(5 * (USUAL_LIMIT + SHORT_PAUSES.len() as u64) <= 2 * CYCLE);

impl Pause {
    /// The first that begins at or after `time`.
    pub fn next(timing: &Timing, time: Timestamp) -> Pause {
        let unit = (timing.grace().as_micros() as u64 / 4).max(1);
        let earliest = time.0.div_ceil(unit);
        let (cycle, offset) = (earliest / CYCLE, earliest % CYCLE);
        let next = LONG_PAUSES.into_iter().chain(SHORT_PAUSES).find(|it| *it >= offset);
        let (cycle, begins) = next.map_or((cycle + 1, 0), |begins| (cycle, begins));
        let at = |offset| {
            Timestamp(cycle.saturating_mul(CYCLE).saturating_add(offset).saturating_mul(unit))
        };
        let [ends, usual_limit, limit] = match LONG_PAUSES.contains(&begins) {
            true => [USUAL_LIMIT.min(begins + LONG_PAUSE), USUAL_LIMIT, LIMIT].map(at),
            false => [at(begins + 1); 3],
        };
        Pause { begins: at(begins), ends, usual_limit, limit, cycle: at(0) }
    }

    /// Whether its reader can keep it open for an add that is slow to be decided.
    pub fn is_long(&self) -> bool {
        self.ends < self.limit
    }
}

/// One replica's answer to a [`Check`], from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    /// It knows of no write that the reader has missed. It will cast no first commit vote for a
    /// write of these keys that is stamped at or before the check's time.
    Clear,
    /// It cannot tell yet: its clock is behind, or an add to one of the counters is undecided.
    Pending,
    /// Something that was read has changed, or may be about to.
    Stale,
}

impl Check {
    /// A sealed check names no time of its own, so all its clearances in a shard must come within this.
    /// A replica then knows how far behind the others that cleared it can have been.
    pub const SEALED_SPAN: Duration = Duration::from_secs(3);

    /// A check at `at`, or as soon after it as puts the reader behind every record that it read.
    pub fn new(at: Timestamp, reads: BTreeMap<Key, Version>, scans: Vec<Scan>) -> Check {
        let written_at = |version: &Version| match version {
            Version::Written(stamp) => Some(stamp.ts),
            Version::Absent | Version::Adds(_) => None,
        };
        let at = reads.values().filter_map(written_at).fold(at, Timestamp::max);
        Check { at, reads: reads.into_iter().collect(), scans, ..Check::default() }
    }

    /// The same check at the next pause, with `counters` left for it to read.
    pub fn reading(mut self, counters: Vec<Key>, timing: &Timing) -> Check {
        self.reads.retain(|(key, _)| !counters.contains(key));
        Check { at: Pause::next(timing, self.at).begins, counters, ..self }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> + Clone {
        self.reads.iter().map(|(key, _)| key).chain(&self.counters)
    }

    pub fn key_count(&self) -> usize {
        self.reads.len() + self.counters.len()
    }

    /// Whether one shard may be asked all of it.
    pub fn is_small(&self) -> bool {
        self.key_count() <= PART_KEYS && self.scans.len() <= PART_SCANS
    }

    /// Whether it has to pass twice in a row.
    ///
    /// A version never comes back, so one that is the newest when it is checked was so when the
    /// checks began, and all such held together then. But a key can be absent, present, and absent
    /// again. Once one round has shut out earlier writes, a second shows that there were no later.
    ///
    /// A counter that the check reads may have changed since the checks began. One replica sees all
    /// of a shard's keys at one moment, but between `shards` only a second round shows such a moment.
    pub fn needs_second_round(&self, shards: usize) -> bool {
        let has_absence = self.reads.iter().any(|(_, version)| *version == Version::Absent);
        !self.scans.is_empty()
            || has_absence && self.key_count() > 1
            || !self.counters.is_empty() && shards > 1
    }

    /// The long pause at which it reads counters, if it does.
    pub fn long_pause(&self, timing: &Timing) -> Option<Pause> {
        Some(Pause::next(timing, self.at)).filter(|it| it.is_long() && !self.counters.is_empty())
    }

    /// What each shard is to be asked.
    pub fn split(&self, charter: &Charter) -> Result<BTreeMap<ShardId, Check>, Violation> {
        let mut shares = BTreeMap::new();
        let empty = || Check { at: self.at, is_sealed: self.is_sealed, ..Check::default() };
        for read in self.reads.iter().cloned() {
            shares.entry(charter.locate(&read.0)?.shard).or_insert_with(empty).reads.push(read);
        }
        for key in self.counters.iter().cloned() {
            shares.entry(charter.locate(&key)?.shard).or_insert_with(empty).counters.push(key);
        }
        for scan in &self.scans {
            let shard = charter.locate_range(&scan.range)?.shard;
            shares.entry(shard).or_insert_with(empty).scans.push(scan.stored(charter, shard));
        }
        if shares.values().all(Check::is_small) { Ok(shares) } else { Err(Violation::TooLarge) }
    }
}
