//! How a transaction that only reads asks whether what it read still holds, without a vote.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Charter, Key, Scan, ShardId, Timestamp, Version, Violation};

/// What a transaction has read, and the time at which it wants its place in the order of stamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Check {
    pub at: Timestamp,
    pub reads: Vec<CheckedRead>,
    pub scans: Vec<Scan>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckedRead {
    pub key: Key,
    pub version: Version,
    /// It is a counter that was read as of the check's time, and later adds do not matter.
    pub pinned: bool,
}

/// One replica's answer to a [`Check`], from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    /// It knows of no write that the reader has missed. It will cast no first commit vote for a
    /// write of these keys that is stamped at or before the check's time.
    Clear,
    /// It cannot tell yet: its clock is behind, or an add to a pinned counter is undecided.
    Pending,
    /// Something that was read has changed, or may be about to.
    Stale,
}

impl Check {
    /// A check at `at`, or as soon after it as puts the reader behind every record that it read.
    pub fn new(
        at: Timestamp,
        reads: BTreeMap<Key, Version>,
        scans: Vec<Scan>,
        pinned: &BTreeSet<Key>,
    ) -> Check {
        let written_at = |version: &Version| match version {
            Version::Written(stamp) => Some(stamp.ts),
            Version::Absent | Version::Adds(_) => None,
        };
        let at = reads.values().filter_map(written_at).fold(at, Timestamp::max);
        let read = |(key, version)| CheckedRead { pinned: pinned.contains(&key), key, version };
        Check { at, reads: reads.into_iter().map(read).collect(), scans }
    }

    /// Whether it has to pass twice in a row.
    ///
    /// A version never comes back, so one that is the newest when it is checked was so when the
    /// checks began, and all such held together then. But a key can be absent, present, and absent
    /// again. Once one round has shut out earlier writes, a second shows that there were no later.
    pub fn needs_second_round(&self) -> bool {
        let has_absence = self.reads.iter().any(|read| read.version == Version::Absent);
        !self.scans.is_empty() || has_absence && self.reads.len() > 1
    }

    /// What each shard is to be asked.
    pub fn split(self, charter: &Charter) -> Result<BTreeMap<ShardId, Check>, Violation> {
        let mut shares = BTreeMap::new();
        let empty = || Check { at: self.at, ..Check::default() };
        for read in self.reads {
            shares.entry(charter.locate(&read.key)?.shard).or_insert_with(empty).reads.push(read);
        }
        for scan in self.scans {
            let shard = charter.locate_range(&scan.range)?.shard;
            shares.entry(shard).or_insert_with(empty).scans.push(scan);
        }
        Ok(shares)
    }
}
