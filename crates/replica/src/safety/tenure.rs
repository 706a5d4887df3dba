//! **Invariant: a replica speaks about a time only if it knows which charter governs then, and that
//! charter gives its key the seat.**
//!
//! A committed change has 4 voters in every shard, who share an honest replica with the 4 voters of
//! any transaction of its time. That replica was in doubt from its vote until it had the new charter.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_protocol::{Charter, Digest, Part, Proposal, PublicKey, Seated, Stamp, Timestamp};

use super::vote_rules::Lock;

pub(crate) struct Tenure {
    /// Since when our key has its seat, and until when.
    seated: Seated,
    retired_at: Timestamp,
    /// From this time on we cannot tell which charter governs.
    doubt: Timestamp,
    /// Prepared changes: the version that each would make, when that would begin, and the digest of its terms.
    prepared: BTreeMap<Stamp, (u32, Timestamp, Digest)>,
    /// Something has happened that may have changed the doubt.
    needs_review: bool,
}

fn seated(charter: &Charter, key: &PublicKey) -> (Seated, Timestamp) {
    let since_retirement = charter.chain().take_while(|version| version.party(key).is_none());
    let end = since_retirement.last().map_or(Timestamp::NEVER, Charter::begins);
    let first = charter.chain().filter(|version| version.party(key).is_some()).last();
    let never = Seated { version: u32::MAX, begins: end };
    (first.map_or(never, |it| Seated { version: it.version(), begins: it.begins() }), end)
}

impl Tenure {
    pub(super) fn new(charter: &Charter, key: &PublicKey) -> Tenure {
        let ((seated, retired_at), prepared) = (seated(charter, key), BTreeMap::new());
        Tenure { seated, retired_at, doubt: Timestamp::NEVER, prepared, needs_review: true }
    }

    /// The version that gave our key its seat. Before that begins, the seat's votes were another's.
    pub fn seated(&self) -> Seated {
        self.seated
    }

    pub fn retired_at(&self) -> Timestamp {
        self.retired_at
    }

    pub fn is_in_doubt(&self, time: Timestamp) -> bool {
        time >= self.doubt
    }

    pub fn speaks_for(&self, time: Timestamp) -> bool {
        (self.seated.begins..self.retired_at).contains(&time) && !self.is_in_doubt(time)
    }

    /// The chain of charters has grown.
    pub fn follow(&mut self, charter: &Charter, key: &PublicKey) {
        ((self.seated, self.retired_at), self.needs_review) = (seated(charter, key), true);
    }

    pub fn note_lock(&mut self, stamp: Stamp, part: &Part, lock: Lock) {
        let Some(record) = part.charter_record() else { return };
        self.needs_review = true;
        self.prepared.remove(&stamp);
        if lock == Lock::Prepared
            && let Some((_, Proposal { terms, .. })) = Proposal::from_record(record)
        {
            self.prepared.insert(stamp, (terms.version, terms.begins(), terms.digest()));
        }
    }

    /// Tells the prepared changes that have the very terms of `part`. Whichever of them commit, one
    /// charter follows, so they do not conflict with it. Anyone who has the signatures can make them.
    pub fn copies_of(&self, part: &Part) -> impl Fn(Stamp) -> bool {
        let change = part.charter_record().and_then(Proposal::from_record);
        let ours = change.map(|(_, proposal)| proposal.terms.digest());
        move |other| self.prepared.get(&other).is_some_and(|(.., theirs)| Some(*theirs) == ours)
    }

    /// The store may have been given a change that we never saw as a transaction.
    pub fn note_new_data(&mut self) {
        self.needs_review = true;
    }

    pub fn needs_review(&self) -> bool {
        self.needs_review
    }

    /// Works the doubt out again, given our charter's `version`, and when a `committed` change that we
    /// cannot prove yet begins. Returns the times that are no longer in doubt.
    pub fn review(&mut self, version: u32, committed: Option<Timestamp>) -> Range<Timestamp> {
        let rivals = self.prepared.values().filter(|(theirs, ..)| *theirs > version);
        let begins = rivals.map(|(_, begins, _)| *begins).chain(committed);
        let doubt = begins.min().unwrap_or(Timestamp::NEVER);
        self.needs_review = false;
        std::mem::replace(&mut self.doubt, doubt)..doubt
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::{TS, charter, key, replica};

    use super::*;

    #[test]
    fn the_doubt_begins_with_the_earliest_change_that_may_yet_govern() {
        let mut tenure = Tenure::new(charter(), &charter().replica(replica(0, 0)).key);
        let at = |seconds: u64| Timestamp(TS.0 + seconds * 1_000_000);
        tenure.prepared.insert(Stamp::default(), (2, at(5), Digest::default()));
        for (version, committed, doubt) in [
            (1, None, at(5)),
            (1, Some(at(3)), at(3)),
            (1, Some(at(7)), at(5)),
            (2, None, Timestamp::NEVER),
        ] {
            tenure.review(version, committed);
            assert!(tenure.speaks_for(Timestamp(doubt.0 - 1)) && !tenure.speaks_for(doubt));
        }
    }

    #[test]
    fn a_key_that_the_charter_does_not_seat_speaks_for_no_time() {
        assert!(!Tenure::new(charter(), &key("a stranger").public()).speaks_for(TS));
    }
}
