//! **Invariant: a replica never votes yes on a transaction while it holds one that conflicts with it,
//! nor on one whose reads or place in the order a commit or a cleared reader has overtaken.**
//!
//! Every commit has 4 yes votes in each shard, so two committed transactions that conflict share an
//! honest voter. By this invariant it voted for the second only once the first was decided, and only
//! if the second had seen the first's writes. So they are serializable, in the order of their stamps.
//! Changes to the charter that have the same terms [do not conflict](super::tenure::Tenure::copies_of).
//!
//! A yes vote takes a [`Ballot`], and only [`rule`] makes one. A no vote is always safe.

use ledgerline_protocol::{
    Charter, Epoch, Header, Part, Reason, ShardId, Stamp, Steps, Timestamp, TransactionId, Version,
    Violation, limits,
};

/// The right to vote yes.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Ballot(());

/// How firmly a transaction holds its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Lock {
    #[default]
    None,
    /// It is waiting its turn. Later ones queue behind it. Earlier ones could safely pass it.
    Queued,
    /// We hold its part, and it has no outcome.
    Prepared,
    /// Nothing that comes before it may commit any more.
    Committed,
}

/// A conflicting transaction that stands in the way. The greatest is the one that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// It must be waited for. Waits run only from later to earlier, so they form no cycle.
    Earlier(Stamp),
    /// It has overtaken.
    Later(Stamp),
}

/// What the `other` transaction's lock on a key means for `mine`, if the two conflict there.
pub(crate) fn obstacle(mine: Stamp, other: Stamp, lock: Lock) -> Option<Obstacle> {
    match lock {
        Lock::Queued | Lock::Prepared if other < mine => Some(Obstacle::Earlier(other)),
        Lock::Prepared | Lock::Committed if other > mine => Some(Obstacle::Later(other)),
        _ => None,
    }
}

/// How a read compares with the newest committed version, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Freshness {
    Current,
    /// It read a record that is newer than ours, and so written by this transaction.
    Ahead(Stamp),
    /// A counter, a range or an absence differs. A transaction that is prepared may yet explain it.
    Different,
    /// It is our version, but we are behind the seals, or our row is. See [`watermark`](super::watermark).
    Doubtful,
    /// It was too much work to find out.
    Unknown,
    Stale,
}

pub(crate) fn freshness(read: Version, ours: Version) -> Freshness {
    match (read, ours) {
        (read, ours) if read == ours => Freshness::Current,
        (Version::Written(read), Version::Written(ours)) if read < ours => Freshness::Stale,
        (Version::Written(read), _) => Freshness::Ahead(read),
        _ => Freshness::Different,
    }
}

/// Rule 1: the part obeys the limits and the tables. The answer depends only on the transaction and
/// the chain of charters, so it can be found on any thread, and kept until the chain grows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Validity {
    about: (TransactionId, ShardId, u32),
    answer: Result<(), Violation>,
    steps: usize,
}

impl Validity {
    /// `part` must be the one that `header` names for `shard`.
    pub fn of(charter: &Charter, shard: ShardId, header: &Header, part: &Part) -> Validity {
        Validity::within(limits::PART_STEPS, charter, shard, header, part).expect("it is the limit")
    }

    /// The same, unless that takes more steps than the part has bytes, which the transport has rationed.
    pub fn if_cheap(
        charter: &Charter,
        shard: ShardId,
        header: &Header,
        part: &Part,
    ) -> Option<Validity> {
        Validity::within(part.bytes(), charter, shard, header, part)
    }

    /// The same, unless that takes over `most` steps. To run out is a violation only at the limit.
    pub fn within(
        most: usize,
        charter: &Charter,
        shard: ShardId,
        header: &Header,
        part: &Part,
    ) -> Option<Validity> {
        let steps = Steps::up_to(most.min(limits::PART_STEPS));
        let answer = part.check_within(charter, header, shard, &steps);
        let about = (header.id(), shard, charter.version());
        let is_whole = !steps.have_run_out() || most >= limits::PART_STEPS;
        is_whole.then_some(Validity { about, answer, steps: steps.taken() })
    }

    pub fn steps(&self) -> usize {
        self.steps
    }

    pub fn is_valid(&self) -> bool {
        self.answer.is_ok()
    }

    pub fn holds_for(&self, charter: &Charter, shard: ShardId, header: &Header) -> bool {
        self.about == (header.id(), shard, charter.version())
    }
}

/// A part that obeys rule 1, in an epoch that is open.
pub(crate) struct Eligible(());

/// The rules that need no look at a part's keys.
pub(crate) fn eligible(
    charter: &Charter,
    shard: ShardId,
    closed: Epoch,
    header: &Header,
    validity: Validity,
) -> Result<Eligible, Reason> {
    assert!(validity.holds_for(charter, shard, header), "the validity is another's, or outdated");
    validity.answer.map_err(Reason::Denied)?;
    if charter.epoch_of(header.ts()) <= closed {
        return Err(Reason::Closed);
    }
    Ok(Eligible(()))
}

/// Whether a part that arrives `now`, by our own clock, is backdated. Late messages hold the shard's clock back, and
/// its epochs open, for as long as they are late.
pub(crate) fn comes_late(charter: &Charter, header: &Header, now: Timestamp) -> bool {
    now >= charter.end_of(charter.epoch_of(header.ts())) + charter.timing().open_at_most()
}

/// Rule 7: it came in time, or else two peers have voted yes. So some honest replica got it in time by its own clock.
///
/// Our clock may be fast, which looks just like slow links. A no could then stop a shard in which only four work.
pub(crate) fn unless_backdated(ruling: Ruling, came_late: bool, is_vouched: bool) -> Ruling {
    match ruling {
        Ruling::Yes(_) if came_late && !is_vouched => Ruling::Late,
        ruling => ruling,
    }
}

/// What a replica finds at a part's keys and ranges. [`rule`] asks only for what it needs, cheapest first.
pub(crate) trait Lookup {
    /// Whether a reader has been cleared past one of its writes. See [`read_rules`](super::read_rules).
    fn is_behind_reader(&mut self) -> bool;
    /// The worst among the locks that conflict with it.
    fn obstacle(&mut self) -> Option<Obstacle>;
    /// The worst among its reads.
    fn freshness(&mut self) -> Freshness;
    /// Whether each of its debits is within this replica's share of the account's credit limit.
    fn is_covered(&mut self) -> bool;
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Ruling {
    Yes(Ballot),
    No(Reason),
    /// Vote no, because of a reader's mark.
    BehindReader,
    /// Vote no, because of this later transaction.
    Overtaken(Stamp),
    WaitFor(Stamp),
    /// Abstain: it read this transaction's write, which we do not have.
    Lacking(Stamp),
    /// Abstain: its reads match ours, but ours may be old.
    Doubtful,
    /// Abstain, until two peers have voted yes.
    Late,
}

/// Rule 2: it comes after every cleared reader of what it writes. Rule 3: every read is current.
/// Rule 4: it comes after every committed transaction that it conflicts with. Rule 5: nothing that it
/// conflicts with is undecided. Rule 6: its debits are covered.
pub(crate) fn rule(_: Eligible, lookup: &mut impl Lookup) -> Ruling {
    if lookup.is_behind_reader() {
        return Ruling::BehindReader;
    }
    let earlier = match lookup.obstacle() {
        Some(Obstacle::Later(later)) => return Ruling::Overtaken(later),
        Some(Obstacle::Earlier(earlier)) => Some(earlier),
        None => None,
    };
    match (lookup.freshness(), earlier) {
        (Freshness::Stale, _) | (Freshness::Different, None) => Ruling::No(Reason::StaleRead),
        (Freshness::Unknown, _) => Ruling::No(Reason::Throttled),
        (Freshness::Doubtful, _) => Ruling::Doubtful,
        (_, Some(earlier)) => Ruling::WaitFor(earlier),
        (Freshness::Ahead(writer), None) => Ruling::Lacking(writer),
        (Freshness::Current, None) if !lookup.is_covered() => Ruling::No(Reason::Uncovered),
        (Freshness::Current, None) => Ruling::Yes(Ballot(())),
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Digest;
    use ledgerline_samples::{amendment, charter, next_terms, payment, proposal};

    use super::*;

    fn at(ts: u64) -> Stamp {
        Stamp { ts: Timestamp(ts), ..Stamp::default() }
    }

    #[test]
    fn a_lock_holds_up_later_transactions_and_refuses_earlier_ones() {
        let (earlier, later) = (Some(Obstacle::Earlier(at(1))), Some(Obstacle::Later(at(3))));
        for (lock, from_before, from_after) in [
            (Lock::None, None, None),
            (Lock::Queued, earlier, None),
            (Lock::Prepared, earlier, later),
            (Lock::Committed, None, later),
        ] {
            assert_eq!(obstacle(at(2), at(1), lock), from_before, "{lock:?}");
            assert_eq!(obstacle(at(2), at(3), lock), from_after, "{lock:?}");
            assert_eq!(obstacle(at(2), at(2), lock), None, "{lock:?} is its own");
        }
        assert!(Obstacle::Later(at(0)) > Obstacle::Earlier(at(9)));
    }

    #[test]
    fn only_the_very_version_that_we_hold_is_current() {
        let (written, adds) = (|ts| Version::Written(at(ts)), |n| Version::Adds(Digest([n; 32])));
        for (read, ours, expected) in [
            (written(2), written(2), Freshness::Current),
            (Version::Absent, Version::Absent, Freshness::Current),
            (adds(1), adds(1), Freshness::Current),
            (written(1), written(2), Freshness::Stale),
            (written(3), written(2), Freshness::Ahead(at(3))),
            (written(3), Version::Absent, Freshness::Ahead(at(3))),
            (Version::Absent, written(2), Freshness::Different),
            (adds(1), adds(2), Freshness::Different),
        ] {
            assert_eq!(freshness(read, ours), expected, "{read:?} against {ours:?}");
        }
    }

    #[derive(Clone, Copy, Debug)]
    struct Found {
        is_behind_reader: bool,
        obstacle: Option<Obstacle>,
        reads: Freshness,
        is_covered: bool,
    }

    const CLEAR: Found = Found {
        is_behind_reader: false,
        obstacle: None,
        reads: Freshness::Current,
        is_covered: true,
    };

    impl Lookup for Found {
        fn is_behind_reader(&mut self) -> bool {
            self.is_behind_reader
        }

        fn obstacle(&mut self) -> Option<Obstacle> {
            self.obstacle
        }

        fn freshness(&mut self) -> Freshness {
            self.reads
        }

        fn is_covered(&mut self) -> bool {
            self.is_covered
        }
    }

    #[test]
    fn yes_takes_current_reads_and_no_obstacle() {
        let (earlier, later) = (Some(Obstacle::Earlier(at(1))), Some(Obstacle::Later(at(3))));
        let stale = || Ruling::No(Reason::StaleRead);
        for (obstacle, reads, expected) in [
            (None, Freshness::Current, Ruling::Yes(Ballot(()))),
            (None, Freshness::Ahead(at(1)), Ruling::Lacking(at(1))),
            (None, Freshness::Different, stale()),
            (None, Freshness::Stale, stale()),
            (None, Freshness::Unknown, Ruling::No(Reason::Throttled)),
            (None, Freshness::Doubtful, Ruling::Doubtful),
            (earlier, Freshness::Current, Ruling::WaitFor(at(1))),
            (earlier, Freshness::Different, Ruling::WaitFor(at(1))),
            (earlier, Freshness::Stale, stale()),
            (later, Freshness::Current, Ruling::Overtaken(at(3))),
        ] {
            let mut found = Found { obstacle, reads, ..CLEAR };
            assert_eq!(rule(Eligible(()), &mut found), expected, "{found:?}");
        }
    }

    #[test]
    fn yes_takes_no_mark_and_covered_debits() {
        for (mut found, expected) in [
            (Found { is_behind_reader: true, ..CLEAR }, Ruling::BehindReader),
            (Found { is_covered: false, ..CLEAR }, Ruling::No(Reason::Uncovered)),
        ] {
            assert_eq!(rule(Eligible(()), &mut found), expected, "{found:?}");
        }
    }

    #[test]
    fn a_validity_lapses_when_the_chain_of_charters_grows() {
        let (header, (shard, part)) = (&payment().header, &payment().parts[0]);
        let validity = Validity::of(charter(), *shard, header, part);
        let longer = charter().amended(amendment(proposal(next_terms()))).unwrap();
        assert!(validity.holds_for(charter(), *shard, header));
        assert!(!validity.holds_for(&longer, *shard, header));
    }

    #[test]
    fn nothing_is_eligible_in_a_closed_epoch_or_another_shard() {
        let (header, parts) = (payment().header, payment().parts);
        let epoch = charter().epoch_of(header.ts());
        let validity = |shard| Validity::of(charter(), shard, &header, &parts[0].1);
        let refusal =
            |shard, closed| eligible(charter(), shard, closed, &header, validity(shard)).err();
        assert_eq!(refusal(parts[0].0, epoch - 1), None);
        assert_eq!(refusal(parts[0].0, epoch), Some(Reason::Closed));
        assert!(matches!(refusal(parts[1].0, epoch - 1), Some(Reason::Denied(_))));
    }
}
