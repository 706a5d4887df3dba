//! **Invariant: once 5 replicas of the log shard have acked a decision in one view, no later view
//! acks the other.**
//!
//! A replica acks once in a view, and never in one that it has left. A later view acks only the
//! majority of 5 view changes. Of those, 3 are from honest replicas among the 5 that acked, and they
//! hold that decision still.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::{RESPONSIVE, VOUCH};
use ledgerline_protocol::{Decision, Seat, Signed, Stamp, Statement, Tally, Verified, View};

/// Where a replica of the log shard stands on one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ViewState {
    view: View,
    /// The decision that it held on entering the view.
    entered_with: Decision,
    acked: Option<Decision>,
}

impl ViewState {
    /// View 0 has no leader. A replica acks the first justified decision that it learns of.
    pub fn first(justified: Decision) -> ViewState {
        ViewState { view: 0, entered_with: justified, acked: Some(justified) }
    }

    /// Moves to a later view, with the decision that we hold.
    pub fn enter(self, view: View) -> ViewState {
        ViewState { view, entered_with: self.decision(), acked: None }
    }

    /// Whether a replica that stands at `ours` may still ack in `view`.
    pub fn may_ack(ours: Option<ViewState>, view: View) -> bool {
        ours.is_none_or(|it| it.view < view || (it.view == view && it.acked.is_none()))
    }

    /// Acks a proposal, entering its view if need be.
    pub fn accept(ours: Option<ViewState>, Proposal { view, decision }: Proposal) -> ViewState {
        let entered_with = match ours {
            Some(ours) if ours.view == view => ours.entered_with,
            ours => ours.map_or(decision, ViewState::decision),
        };
        ViewState { view, entered_with, acked: Some(decision) }
    }

    /// Whether going from here to `next` takes nothing back.
    pub fn may_become(self, next: ViewState) -> bool {
        let keeps_its_word = next.entered_with == self.entered_with
            && self.acked.is_none_or(|acked| next.acked == Some(acked));
        next.view > self.view || (next.view == self.view && keeps_its_word)
    }

    pub fn view(self) -> View {
        self.view
    }

    fn decision(self) -> Decision {
        self.acked.unwrap_or(self.entered_with)
    }

    pub fn ack(self, stamp: Stamp) -> Option<Statement> {
        self.acked.map(|decision| Statement::Ack { stamp, view: self.view, decision })
    }

    pub fn view_change(self, stamp: Stamp) -> Option<Statement> {
        let ViewState { view, entered_with: decision, .. } = self;
        (view > 0).then_some(Statement::ViewChange { stamp, view, decision })
    }
}

/// The decision that a view's leader may propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Proposal {
    view: View,
    decision: Decision,
}

impl Proposal {
    /// The majority of the view changes, if they are a full set for `view`.
    pub fn check(
        stamp: Stamp,
        view: View,
        view_changes: Vec<Signed>,
        mut is_genuine: impl FnMut(Signed) -> bool,
    ) -> Option<Proposal> {
        let distinct = view_changes.is_sorted_by(|a, b| a.signature.seat < b.signature.seat);
        if view_changes.len() != RESPONSIVE || !distinct {
            return None;
        }
        let held = view_changes.into_iter().map(|signed| {
            let (seat, (_, decision)) = (signed.signature.seat, signed.statement.about()?);
            let is_on_topic = signed.statement == Statement::ViewChange { stamp, view, decision };
            (is_on_topic && is_genuine(signed)).then_some((seat, decision))
        });
        let held: Tally<Decision> = held.collect::<Option<_>>()?;
        held.agreed_by(RESPONSIVE / 2 + 1).map(|decision| Proposal { view, decision: *decision })
    }
}

pub(crate) fn view_and_decision(signed: &Signed) -> Option<(View, Decision)> {
    match signed.statement {
        Statement::Ack { view, decision, .. } | Statement::ViewChange { view, decision, .. } => {
            Some((view, decision))
        }
        _ => None,
    }
}

/// The newest ack and view change of each replica on one transaction, our own included.
#[derive(Default)]
pub(crate) struct Heard {
    acks: Tally<Verified<Signed>>,
    view_changes: Tally<Verified<Signed>>,
}

impl Heard {
    /// Keeps an ack or a view change if it is news. Returns the one of its kind that we had.
    pub fn hear(
        &mut self,
        signed: &Verified<Signed>,
        ours: Option<ViewState>,
    ) -> Option<Verified<Signed>> {
        let is_ack = matches!(signed.statement, Statement::Ack { .. });
        let tally = if is_ack { &mut self.acks } else { &mut self.view_changes };
        let (view, _) = view_and_decision(signed)?;
        let old = tally.get(signed.signature.seat).cloned();
        let is_news = old.as_deref().and_then(view_and_decision).is_none_or(|old| old.0 < view);
        // A peer that once claimed a far view must still be able to count in ours.
        if is_news || ours.is_some_and(|ours| ours.view == view) {
            tally.insert(signed.signature.seat, signed.clone());
        }
        old
    }

    /// The view that each replica was last heard in, and the decision that it held.
    fn latest(&self) -> Tally<(View, Decision)> {
        let latest = |seat| {
            let heard = self.view_changes.get(seat).into_iter().chain(self.acks.get(seat));
            heard.filter_map(|signed| view_and_decision(signed)).max_by_key(|(view, _)| *view)
        };
        Seat::all().filter_map(|seat| Some((seat, latest(seat)?))).collect()
    }

    pub fn views(&self) -> Tally<View> {
        self.latest().by(|(view, _)| Some(*view))
    }

    /// A decision that an honest replica holds, and so one that was justified.
    pub fn vouched(&self) -> Option<Decision> {
        let holders = |wanted: &Decision| self.latest().count(|(_, held)| held == wanted);
        [Decision::Commit, Decision::Abort].into_iter().find(|decision| holders(decision) >= VOUCH)
    }

    pub(super) fn decided(&self) -> Option<Decision> {
        let acks = self.acks.by(|ack| view_and_decision(ack));
        acks.agreed_by(RESPONSIVE).map(|(_, decision)| *decision)
    }

    /// What the leader of `view` attaches to its proposal, once it has enough.
    pub fn view_changes_for(&self, view: View) -> Option<Vec<Signed>> {
        let in_view = |it: &&Verified<Signed>| view_and_decision(it).is_some_and(|it| it.0 == view);
        let changes = self.view_changes.words().filter(in_view).take(RESPONSIVE);
        let changes = Vec::from_iter(changes.map(|signed| signed.clone().into_inner()));
        (changes.len() == RESPONSIVE).then_some(changes)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Decision::{Abort, Commit};
    use ledgerline_samples::{payment, replica, signed, verifier};

    use super::*;

    #[test]
    fn a_replica_acks_once_in_a_view_and_never_goes_back() {
        let (first, abort_in) =
            (ViewState::first(Commit), |view| Proposal { view, decision: Abort });
        let (entered, acked) = (first.enter(2), ViewState::accept(Some(first), abort_in(2)));
        for (ours, view, may) in
            [(first, 1, true), (entered, 1, false), (entered, 2, true), (acked, 2, false)]
        {
            assert_eq!(ViewState::may_ack(Some(ours), view), may, "{ours:?} in view {view}");
        }
        assert!(entered.may_become(acked) && !acked.may_become(entered));
        assert!(!entered.may_become(first));
        assert_eq!((entered.decision(), acked.enter(3).decision()), (Commit, Abort));
    }

    #[test]
    fn a_proposal_is_the_majority_of_five_view_changes_for_its_view() {
        let stamp = payment().header.stamp();
        for (changes, expected) in [
            (
                &[(0, 1, Commit), (1, 1, Abort), (2, 1, Commit), (3, 1, Abort), (5, 1, Abort)][..],
                Some(Abort),
            ),
            (
                &[(0, 1, Commit), (1, 1, Abort), (2, 1, Commit), (3, 1, Commit), (5, 1, Abort)],
                Some(Commit),
            ),
            (&[(0, 1, Abort), (1, 1, Abort), (2, 1, Abort), (3, 1, Abort)], None),
            (&[(0, 1, Abort), (0, 1, Abort), (0, 1, Abort), (3, 1, Abort), (5, 1, Abort)], None),
            (&[(0, 2, Abort), (1, 1, Abort), (2, 1, Abort), (3, 1, Abort), (5, 1, Abort)], None),
        ] {
            let signed = Vec::from_iter(changes.iter().map(|&(seat, view, decision)| {
                signed(replica(0, seat), Statement::ViewChange { stamp, view, decision })
            }));
            let proposal = Proposal::check(stamp, 1, signed.clone(), |_| true);
            assert_eq!(proposal.map(|it| it.decision), expected, "{changes:?}");
            assert_eq!(Proposal::check(stamp, 1, signed, |_| false), None);
        }
    }

    #[test]
    fn five_acks_decide_only_if_they_are_of_one_view() {
        let (stamp, mut heard) = (payment().header.stamp(), Heard::default());
        for (seat, view, decided) in [
            (0, 1, None),
            (1, 1, None),
            (2, 1, None),
            (3, 1, None),
            (4, 0, None),
            (4, 1, Some(Commit)),
        ] {
            let ack = signed(replica(0, seat), Statement::Ack { stamp, view, decision: Commit });
            heard.hear(&verifier().verify(replica(0, seat), ack).unwrap(), None);
            assert_eq!(heard.decided(), decided, "after seat {seat} in view {view}");
        }
    }
}
