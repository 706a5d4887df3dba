//! **Invariant: a replica reports on an epoch only when it will never vote yes in it again, and knows the
//! outcome of everything there that it holds.**
//!
//! Every commit has 4 yes votes, which share an honest replica with the 4 reporters of a seal. That replica
//! held the part, and knew the outcome when it reported. If it has started again in between, a hand-over gave
//! it the part, or its report is out of step. So a seal is exactly what committed, with no consensus.

use ledgerline_protocol::{
    Charter, Epoch, Report, Seal, SealedIds, ShardId, Signed, Statement, Tally, Verified,
};

use super::sign_gate::Gate;

/// The most empty epochs that are reported on at once.
pub(crate) const RUN_EPOCHS: u64 = 64;

/// Whether we can vouch for all of `epoch`. `first_unsettled` is the earliest epoch in which something
/// is held here and undecided, or has committed and lacks its part.
pub(crate) fn may_report(gate: &Gate, epoch: Epoch, first_unsettled: Option<Epoch>) -> bool {
    epoch > gate.hard_state().sealed
        && epoch <= gate.hard_state().closed
        && first_unsettled.is_none_or(|first| first > epoch)
}

/// The last epoch that a run of empty reports from `first` may reach, if they are all settled.
///
/// None crosses the end of a key's time. A run can be sealed out of order, and an old key is let go on any
/// seal of a later epoch. So whoever signs one must have applied all of that time. One in doubt signs none.
/// Nor does any cross a split, before which a parent must leave its seed.
pub(crate) fn run_limit(gate: &Gate, charter: &Charter, first: Epoch) -> Epoch {
    let last = gate.hard_state().closed.min(first + (RUN_EPOCHS - 1));
    let last =
        (first.0..=last.0).map(Epoch).find(|it| precedes_a_split(charter, *it)).unwrap_or(last);
    (first.0..=last.0).map(Epoch).find(|it| ends_a_keys_time(charter, *it)).unwrap_or(last)
}

fn ends_a_keys_time(charter: &Charter, epoch: Epoch) -> bool {
    let end = charter.end_of(epoch);
    charter.at(end).rekeyed_at() == end
}

fn precedes_a_split(charter: &Charter, epoch: Epoch) -> bool {
    charter.terms().splits.iter().any(|it| charter.first_epoch(ShardId(it.child)) == epoch + 1)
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

/// The seal on `report`, if a quorum has signed it.
pub(crate) fn seal(report: Report, reports: &Tally<&Verified<Signed>>) -> Option<Seal> {
    let is_matching = |it: &Signed| it.statement == Statement::Report(report);
    let quorum = reports.quorum(|it| it.signature.viewpoint().filter(|_| is_matching(it)))?;
    Some(Seal { report, signatures: reports.of(quorum).map(|it| it.signature.clone()).collect() })
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Digest, Seat};
    use ledgerline_samples::{charter, payment, replica, signed, verifier};

    use super::*;

    fn empty(epoch: u64) -> Report {
        SealedIds::new([]).report(ShardId(0), Epoch(epoch), Digest::default())
    }

    #[test]
    fn an_epoch_is_reported_only_if_it_is_closed_and_settled() {
        let mut gate =
            Gate::new(charter(), Seat::wrapping(0), &charter().replica(replica(0, 0)).key);
        gate.close_through(Epoch(5));
        gate.note_sealed(Epoch(3));
        for (epoch, first_unsettled, may) in [
            (4, None, true),
            (5, Some(6), true),
            (5, Some(5), false),
            (5, Some(4), false),
            (6, None, false),
            (3, None, false),
        ] {
            let first_unsettled = first_unsettled.map(Epoch);
            assert_eq!(may_report(&gate, Epoch(epoch), first_unsettled), may, "{epoch}");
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
