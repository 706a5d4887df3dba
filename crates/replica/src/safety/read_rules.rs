//! **Invariant: a replica that has cleared a reader at some time holds no write that the reader
//! missed, and votes yes on no write that is stamped at or before that time.**
//!
//! A reader needs 4 clearances in each shard, and a write 4 yes votes, so they share an honest replica.
//! If that voted first, the reader has met the write. If not, the write is stamped after the reader.
//!
//! A reader whose time is sealed leaves no mark, since nothing can commit before it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use ledgerline_protocol::{Check, Epoch, Finding, Part, Stamp, Timestamp, Version};

use super::vote_rules::Lock;

/// Past so many marks in one epoch, a reader's time is applied to all keys.
const MARKS_PER_EPOCH: usize = 1 << 18;

/// What a reader says that it saw of a key.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sight {
    /// The record that this transaction wrote.
    Record(Stamp),
    /// All that has committed: an absence, a whole counter, or a key in a range.
    Everything,
    /// Nothing yet: it wants all that has committed to a counter, and will wait for earlier adds.
    Open,
}

/// What one write of a key means for a reader `at` some time. That the committed ones add up to
/// what it saw is for [`compare`] to say.
pub(crate) fn weigh(sight: Sight, at: Timestamp, write: Stamp, lock: Lock) -> Finding {
    let is_after = write.ts > at;
    match (sight, lock) {
        (Sight::Record(seen), _) if write <= seen => Finding::Clear,
        (Sight::Everything | Sight::Open, Lock::Committed) if !is_after => Finding::Clear,
        (Sight::Open, _) if !is_after => Finding::Pending,
        // It has no vote of ours. A later one that has may have been saved before the reader began.
        (_, Lock::Queued) if is_after => Finding::Clear,
        _ => Finding::Stale,
    }
}

/// Whether the version that was `seen` will do, given `ours`.
///
/// A replica need not have caught up with a record. But if it holds none, that may be because of a
/// later delete, unless the record is stamped after `unsealed_from`: then [`weigh`] has met any such.
pub(crate) fn compare(seen: Version, ours: Version, unsealed_from: Timestamp) -> Finding {
    match (seen, ours) {
        _ if seen == ours => Finding::Clear,
        (Version::Written(seen), Version::Written(ours)) if ours < seen => Finding::Clear,
        (Version::Written(seen), Version::Absent) if seen.ts >= unsealed_from => Finding::Clear,
        _ => Finding::Stale,
    }
}

/// The latest time at which a reader was cleared on each key, and on each prefix that was scanned.
///
/// No mark is ahead of the shard's clock. So whatever readers do, they can refuse only a write that
/// arrives after its own timestamp, and its author's next attempt aims further ahead.
pub(crate) struct Marks {
    /// It stands for a mark on every key.
    floor: Timestamp,
    /// By the hash of the key. A collision can only refuse a write that is late anyway.
    by_epoch: BTreeMap<Epoch, HashMap<u64, Timestamp>>,
    newest: Timestamp,
    hasher: FixedState,
}

impl Marks {
    pub fn new(seed: u64) -> Marks {
        let (floor, by_epoch, newest) = Default::default();
        Marks { floor, by_epoch, newest, hasher: FixedState::with_seed(seed) }
    }

    pub fn mark_all(&mut self, at: Timestamp) {
        (self.floor, self.newest) = (self.floor.max(at), self.newest.max(at));
    }

    /// Marks all that `check` names. Its time is in `epoch`.
    pub fn mark(&mut self, check: &Check, epoch: Epoch) {
        let marks = self.by_epoch.entry(epoch).or_default();
        if marks.len() >= MARKS_PER_EPOCH {
            return self.mark_all(check.at);
        }
        for name in check.keys().chain(check.scans.iter().map(|scan| &scan.range.prefix)) {
            let mark = marks.entry(self.hasher.hash_one(name.as_str())).or_default();
            *mark = check.at.max(*mark);
        }
        self.newest = self.newest.max(check.at);
    }

    /// Drops the marks of epochs that are closed, in which we vote yes no more.
    pub fn forget_through(&mut self, closed: Epoch) {
        self.by_epoch.retain(|epoch, _| *epoch > closed);
    }

    /// Whether a reader has been cleared past something that `part` would write at `ts`.
    pub fn bar(&self, part: &Part, ts: Timestamp) -> bool {
        let is_marked = |name: &str| {
            let hash = self.hasher.hash_one(name);
            self.by_epoch.values().any(|marks| marks.get(&hash).is_some_and(|mark| ts <= *mark))
        };
        ts <= self.newest
            && part.writes().any(|(key, _)| {
                ts <= self.floor || key.prefixes().chain([key.as_str()]).any(is_marked)
            })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Finding::{Clear, Pending, Stale};
    use ledgerline_protocol::{Digest, KeyRange, Scan};
    use ledgerline_samples::payment;

    use super::*;

    fn at(ts: u64) -> Stamp {
        Stamp { ts: Timestamp(ts), ..Stamp::default() }
    }

    #[test]
    fn a_reader_is_cleared_only_past_writes_that_it_saw_or_may_precede() {
        // The reader is at 5, and the writes at 2, 5 and 6.
        for (sight, lock, expected) in [
            (Sight::Record(at(2)), Lock::Committed, [Clear, Stale, Stale]),
            (Sight::Record(at(2)), Lock::Prepared, [Clear, Stale, Stale]),
            (Sight::Record(at(2)), Lock::Queued, [Clear, Stale, Clear]),
            (Sight::Everything, Lock::Committed, [Clear, Clear, Stale]),
            (Sight::Everything, Lock::Prepared, [Stale, Stale, Stale]),
            (Sight::Everything, Lock::Queued, [Stale, Stale, Clear]),
            (Sight::Open, Lock::Committed, [Clear, Clear, Stale]),
            (Sight::Open, Lock::Prepared, [Pending, Pending, Stale]),
            (Sight::Open, Lock::Queued, [Pending, Pending, Clear]),
        ] {
            let findings = [2, 5, 6].map(|ts| weigh(sight, Timestamp(5), at(ts), lock));
            assert_eq!(findings, expected, "{sight:?} beside {lock:?}");
        }
    }

    #[test]
    fn a_replica_may_lag_behind_a_record_but_not_behind_a_counter() {
        let (written, adds) = (|ts| Version::Written(at(ts)), |n| Version::Adds(Digest([n; 32])));
        for (seen, ours, expected) in [
            (written(2), written(2), Clear),
            (written(2), written(1), Clear),
            (written(2), written(3), Stale),
            (written(2), Version::Absent, Stale),
            (written(5), Version::Absent, Clear),
            (Version::Absent, written(2), Stale),
            (adds(1), adds(2), Stale),
            (adds(1), Version::Absent, Stale),
        ] {
            assert_eq!(compare(seen, ours, Timestamp(5)), expected, "{seen:?} against {ours:?}");
        }
    }

    #[test]
    fn a_mark_bars_earlier_writes_of_its_key_or_under_its_prefix() {
        let part = &payment().parts[0].1;
        let key = part.writes().next().unwrap().0.clone();
        let read = |key| (key, Version::Absent);
        let range = KeyRange::prefix(key.prefixes().next().unwrap());
        for (reads, scans, expected) in [
            (vec![read(key.clone())], vec![], [true, false]),
            (vec![], vec![Scan { range, version: Digest::default() }], [true, false]),
            (vec![read("other".into())], vec![], [false, false]),
        ] {
            let mut marks = Marks::new(7);
            marks.mark(&Check { at: Timestamp(5), reads, scans, ..Check::default() }, Epoch(2));
            marks.forget_through(Epoch(1));
            assert_eq!([5, 6].map(|ts| marks.bar(part, Timestamp(ts))), expected);
        }
    }
}
