//! **Invariant: a replica reports on an epoch only when it will never vote commit in it again, and
//! knows the outcome of everything there that it did vote commit on.**
//!
//! Every commit has 4 voters, who share an honest replica with the 4 reporters of a seal. That
//! replica knew the outcome when it reported. So a seal is exactly what committed, with no consensus.
//!
//! A report ends its signer's late votes in that epoch. So that it does not end one that is needed, a
//! replica reports only once 4 have nothing undecided there: never while 3 honest ones hold anything.

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Charter, Epoch, Report, Seal, SealedIds, Signed, Statement, Tally, Verified,
};

use super::sign_gate::Gate;

/// The most empty epochs that are reported on at once.
pub(crate) const RUN_EPOCHS: u64 = 64;

/// Whether we can vouch for all of `epoch`. `first_unsettled` is the earliest epoch in which something
/// is prepared here and undecided, or has committed and lacks its part.
pub(crate) fn may_report(
    gate: &Gate,
    charter: &Charter,
    epoch: Epoch,
    first_unsettled: Option<Epoch>,
) -> bool {
    epoch > gate.hard_state().sealed
        && epoch <= gate.hard_state().closed
        && !gate.is_fenced(charter.end_of(epoch - 1))
        && first_unsettled.is_none_or(|first| first > epoch)
}

/// The last epoch that we have closed, and through which we hold nothing unsettled.
pub(crate) fn settled(gate: &Gate, first_unsettled: Option<Epoch>) -> Epoch {
    let closed = gate.hard_state().closed;
    first_unsettled.map_or(closed, |first| closed.min(first - 1))
}

/// The last epoch in which no late vote can be needed any more, by what each replica has `settled`.
pub(crate) fn needs_no_late_vote(settled: &Tally<Epoch>) -> Epoch {
    settled.reached_by(OVERLAP).unwrap_or_default()
}

/// The last epoch that a run of empty reports from `first` may reach, if they are all settled.
pub(crate) fn run_limit(gate: &Gate, charter: &Charter, first: Epoch) -> Epoch {
    // From a gap behind our fence, a longer run would vouch by its chain for fenced epochs.
    let is_fenced = gate.is_fenced(charter.end_of(first - 1));
    let last = if is_fenced { gate.hard_state().sealed } else { gate.hard_state().closed };
    let last = last.min(first + (RUN_EPOCHS - 1));
    let alone = (first.0..=last.0).map(Epoch).find(|it| may_end_a_keys_time(gate, charter, *it));
    alone.map_or(last, |alone| first.max(alone - 1))
}

/// Such an epoch is in no run. A run can be sealed out of order, and an old key is let go on any seal of
/// this epoch or a later one. So whoever signs one must have every seal that needs that key.
fn may_end_a_keys_time(gate: &Gate, charter: &Charter, epoch: Epoch) -> bool {
    ends_a_keys_time(charter, epoch) || gate.tenure.is_in_doubt(charter.end_of(epoch))
}

pub(crate) fn ends_a_keys_time(charter: &Charter, epoch: Epoch) -> bool {
    let end = charter.end_of(epoch);
    charter.at(end).rekeyed_at() == end
}

/// `first`, and then the reports that would follow it if nothing ever committed again.
pub(crate) fn empty_after(first: Report) -> impl Iterator<Item = Report> {
    let next = |last: &Report| SealedIds::new([]).report_after(last);
    std::iter::successors(Some(first), move |last| Some(next(last))).take(RUN_EPOCHS as usize)
}

/// Whether a chain of empty reports leads from `report` to one that is `sealed`, and so proves it.
pub(crate) fn is_proved_by(report: Report, sealed: Report) -> bool {
    (report.epoch + 1..report.epoch + RUN_EPOCHS).contains(&sealed.epoch)
        && empty_after(report).any(|next| next == sealed)
}

/// The seal on `report`, if enough replicas have signed it.
pub(crate) fn seal(report: Report, reports: &Tally<&Verified<Signed>>) -> Option<Seal> {
    let matching = reports.by(|it| (it.statement == Statement::Report(report)).then_some(*it));
    let signatures = matching.words().take(OVERLAP).map(|signed| signed.signature.clone());
    (matching.len() >= OVERLAP).then(|| Seal { report, signatures: signatures.collect() })
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Digest, Seat, ShardId};
    use ledgerline_samples::{charter, payment, replica, signed, verifier};

    use super::*;

    fn empty(epoch: u64) -> Report {
        SealedIds::new([]).report(ShardId(0), Epoch(epoch), Digest::default())
    }

    #[test]
    fn an_epoch_is_reported_only_if_it_is_closed_settled_and_past_the_fence() {
        let mut gate = Gate::new(charter(), &charter().replica(replica(0, 0)).key);
        gate.close_through(Epoch(5));
        gate.become_stale(charter().end_of(Epoch(2)));
        for (epoch, first_unsettled, may) in [
            (4, None, true),
            (5, Some(6), true),
            (5, Some(5), false),
            (5, Some(4), false),
            (6, None, false),
            (3, None, false),
        ] {
            let first_unsettled = first_unsettled.map(Epoch);
            assert_eq!(may_report(&gate, charter(), Epoch(epoch), first_unsettled), may, "{epoch}");
        }
    }

    #[test]
    fn late_votes_may_be_needed_while_three_replicas_are_unsettled() {
        for (settled, expected) in
            [(&[9, 9, 9, 4, 4, 4][..], 4), (&[9, 9, 9], 0), (&[9, 8, 9, 9], 8)]
        {
            let settled = Seat::all().zip(settled.iter().map(|epoch| Epoch(*epoch))).collect();
            assert_eq!(needs_no_late_vote(&settled), Epoch(expected));
        }
    }

    #[test]
    fn a_seal_proves_only_the_empty_reports_that_lead_to_it() {
        let sealed = empty_after(empty(1)).nth(3).unwrap();
        let other =
            SealedIds::new([payment().header.id()]).report(ShardId(0), Epoch(1), Digest::default());
        for (report, proved) in
            [(empty(1), true), (other, false), (empty(2), false), (sealed, false)]
        {
            assert_eq!(is_proved_by(report, sealed), proved, "{report:?}");
        }
    }

    #[test]
    fn a_seal_takes_four_reports_that_match() {
        for (epochs, is_sealed) in [([1, 1, 1, 2, 2, 2], false), ([2, 1, 1, 1, 2, 1], true)] {
            let reports = Vec::from_iter(ShardId(0).replicas().zip(epochs).map(|(by, epoch)| {
                verifier().verify(by, signed(by, Statement::Report(empty(epoch)))).unwrap()
            }));
            let seal = seal(empty(1), &Seat::all().zip(&reports).collect());
            assert_eq!(seal.is_some_and(|seal| seal.verify(&mut verifier()).is_ok()), is_sealed);
        }
    }
}
