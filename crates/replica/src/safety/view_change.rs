//! **Invariant: once 4 replicas of the log shard have confirmed a decision in one view, no honest
//! replica acks the other in a later one.**
//!
//! This is PBFT for one bit, in the form that needs no certificates (Castro and Liskov, 2002). A
//! replica acks once in a view, confirms what 4 have acked there, and says nothing in a view that it
//! has left. Two sets of 4 acks share an honest replica, so one view confirms one decision.
//!
//! A later view acks a decision only if, for some view *v*, 2 replicas acked it in *v* or later, and 4
//! have not confirmed the opposite in *v* or later. If the opposite was decided in view *u*, those 4
//! include an honest confirmer, so *v* is after *u*. Then one of the 2 is an honest replica that acked
//! it after *u*, and by induction there is none.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{Decision, Past, Seat, Signed, Stamp, Statement, Tally, Verified, View};

/// Where a replica of the log shard stands on one transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ViewState {
    view: View,
    past: Past,
    acked: Option<Decision>,
    confirmed: Option<Decision>,
}

impl ViewState {
    /// View 0 has no leader. A replica acks the first justified decision that it learns of.
    pub fn first(justified: Decision) -> ViewState {
        ViewState { acked: Some(justified), ..ViewState::default() }
    }

    /// Moves to a later view.
    pub fn enter(self, view: View) -> ViewState {
        ViewState { view, past: self.all_said(), acked: None, confirmed: None }
    }

    fn all_said(self) -> Past {
        let ViewState { view, past: Past { acked, confirmed }, .. } = self;
        Past {
            acked: self.acked.map_or(acked, |decision| acked.with(view, decision)),
            confirmed: self.confirmed.map_or(confirmed, |decision| confirmed.with(view, decision)),
        }
    }

    /// Whether a replica that stands at `ours` may still ack in `view`.
    pub fn may_ack(ours: Option<ViewState>, view: View) -> bool {
        ours.is_none_or(|it| it.view < view || (it.view == view && it.acked.is_none()))
    }

    /// Acks a proposal, entering its view if need be.
    pub fn accept(ours: Option<ViewState>, Proposal { view, decision }: Proposal) -> ViewState {
        let ours = ours.unwrap_or_default();
        let entered = if ours.view == view { ours } else { ours.enter(view) };
        ViewState { acked: Some(decision), ..entered }
    }

    /// Confirms what a quorum has acked in our view, if that is news.
    pub fn confirm(self, heard: &Heard) -> Option<ViewState> {
        let acks = heard.acks.by(|ack| ack.decision.filter(|_| ack.view == self.view));
        let decision = *acks.agreed_by(OVERLAP).filter(|_| self.confirmed.is_none())?;
        Some(ViewState { confirmed: Some(decision), ..self })
    }

    /// Whether going from here to `next` takes nothing back.
    pub fn may_become(self, next: ViewState) -> bool {
        let keeps = |said: Option<Decision>, still| said.is_none() || said == still;
        let keeps_its_word = next.past == self.past
            && keeps(self.acked, next.acked)
            && keeps(self.confirmed, next.confirmed);
        (next.view > self.view && next.past == self.all_said())
            || (next.view == self.view && keeps_its_word)
    }

    pub fn view(self) -> View {
        self.view
    }

    pub fn ack(self, stamp: Stamp) -> Option<Statement> {
        self.acked.map(|decision| Statement::Ack { stamp, view: self.view, decision })
    }

    /// Our latest, in whichever view.
    pub fn confirmation(self, stamp: Stamp) -> Option<Statement> {
        let (view, decision) = self.all_said().confirmed.latest()?;
        Some(Statement::Confirm { stamp, view, decision })
    }

    pub fn view_change(self, stamp: Stamp) -> Option<Statement> {
        let ViewState { view, past, .. } = self;
        (view > 0).then_some(Statement::ViewChange { stamp, view, past })
    }
}

/// Whether view changes with these pasts let a leader propose `decision`.
fn allow(pasts: &Tally<Past>, decision: Decision) -> bool {
    // The later the view that 2 have acked it since, the fewer have confirmed the opposite since.
    let since = pasts.by(|past| past.acked.of(decision)).reached_by(VOUCH);
    since.is_some() && pasts.count(|past| past.confirmed.of(decision.opposite()) < since) >= OVERLAP
}

/// A decision that a view's leader may propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Proposal {
    view: View,
    decision: Decision,
}

impl Proposal {
    /// The proposal, if these are view changes for `view` that allow it.
    pub fn check(
        stamp: Stamp,
        (view, decision): (View, Decision),
        view_changes: Vec<Signed>,
        is_genuine: impl FnMut(Signed) -> bool,
    ) -> Option<Proposal> {
        let pasts = view_changes.iter().filter_map(|signed| {
            let (_, past) = entered(signed)?;
            let is_on_topic = signed.statement == Statement::ViewChange { stamp, view, past };
            is_on_topic.then_some((signed.signature.seat, past))
        });
        let is_allowed =
            view > 0 && view_changes.len() <= REPLICAS && allow(&pasts.collect(), decision);
        (is_allowed && view_changes.into_iter().all(is_genuine))
            .then_some(Proposal { view, decision })
    }
}

fn entered(signed: &Signed) -> Option<(View, Past)> {
    match signed.statement {
        Statement::ViewChange { view, past, .. } => Some((view, past)),
        _ => None,
    }
}

fn view_of(signed: &Signed) -> Option<View> {
    match signed.statement {
        Statement::Ack { view, .. }
        | Statement::Confirm { view, .. }
        | Statement::ViewChange { view, .. } => Some(view),
        _ => None,
    }
}

/// The newest ack, confirmation and view change of each replica on one transaction, ours included.
///
/// Only view changes are ever passed on. For the rest, the connection is proof of who spoke.
#[derive(Default)]
pub(crate) struct Heard {
    acks: Tally<Word>,
    confirmations: Tally<Word>,
    view_changes: Tally<Word>,
}

/// A statement, with what is counted of it at hand.
struct Word {
    view: View,
    decision: Option<Decision>,
    signed: Box<Signed>,
}

/// A statement, and the one that has taken its place.
type Replaced = Option<[Signed; 2]>;

impl Heard {
    /// Keeps an ack or a confirmation that came from `peer` itself.
    pub fn hear(&mut self, peer: Seat, signed: Signed, ours: View) -> Replaced {
        match signed.statement {
            Statement::Ack { .. } => keep(&mut self.acks, peer, signed, ours),
            Statement::Confirm { .. } => keep(&mut self.confirmations, peer, signed, ours),
            _ => None,
        }
    }

    pub fn hear_view_change(&mut self, signed: Verified<Signed>, ours: View) -> Replaced {
        entered(&signed)?;
        keep(&mut self.view_changes, signed.signature.seat, signed.into_inner(), ours)
    }

    /// The view that each replica was last heard in.
    pub fn views(&self) -> Tally<View> {
        let latest = |seat| {
            let heard = self.view_changes.get(seat).into_iter().chain(self.acks.get(seat));
            Some((seat, heard.map(|word| word.view).max()?))
        };
        Seat::all().filter_map(latest).collect()
    }

    /// The decisions that an honest replica has acked, and so were justified.
    pub fn vouched(&self) -> impl Iterator<Item = Decision> {
        let has_acked = |seat, decision| {
            let past = self.view_changes.get(seat).and_then(|it| entered(&it.signed));
            self.acks.get(seat).is_some_and(|ack| ack.decision == Some(decision))
                || past.is_some_and(|(_, past)| past.acked.of(decision).is_some())
        };
        let ackers = move |decision| Seat::all().filter(|seat| has_acked(*seat, decision)).count();
        Decision::BOTH.into_iter().filter(move |decision| ackers(*decision) >= VOUCH)
    }

    pub(super) fn decided(&self) -> Option<Decision> {
        self.confirmations.by(|word| Some(word.signed.statement)).agreed_by(OVERLAP)?.decision()
    }

    /// What the leader of `view` proposes and attaches, once it has heard enough.
    pub fn proposal_for(&self, view: View) -> Option<(Decision, Vec<Signed>)> {
        let pasts =
            self.view_changes.by(|it| entered(&it.signed).filter(|it| it.0 == view).map(|it| it.1));
        let decision = Decision::BOTH.into_iter().find(|decision| allow(&pasts, *decision))?;
        let attached = pasts.iter().filter_map(|(seat, _)| self.view_changes.get(seat));
        Some((decision, attached.map(|word| Signed::clone(&word.signed)).collect()))
    }
}

fn keep(tally: &mut Tally<Word>, peer: Seat, new: Signed, ours: View) -> Replaced {
    let (view, decision) = (view_of(&new)?, new.statement.decision());
    // A peer that once claimed a far view must still be able to count in ours.
    let is_wanted = view == ours || tally.get(peer).is_none_or(|old| old.view <= view);
    let old =
        is_wanted.then(|| tally.insert(peer, Word { view, decision, signed: new.into() }))??;
    Some([*old.signed, Signed::clone(&tally.get(peer)?.signed)])
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Decision::{Abort, Commit};
    use ledgerline_protocol::LastViews;
    use ledgerline_samples::{payment, replica, signed};

    use super::*;

    fn heard(said: &[(u64, Statement)]) -> Heard {
        let mut heard = Heard::default();
        for (seat, statement) in said {
            heard.hear(Seat::wrapping(*seat), signed(replica(0, *seat), *statement), 0);
        }
        heard
    }

    #[test]
    fn a_replica_acks_once_in_a_view_and_never_goes_back() {
        let first = ViewState::first(Commit);
        let proposal = Proposal { view: 2, decision: Abort };
        let (entered, acked) = (first.enter(2), ViewState::accept(Some(first), proposal));
        for (ours, view, may) in
            [(first, 1, true), (entered, 1, false), (entered, 2, true), (acked, 2, false)]
        {
            assert_eq!(ViewState::may_ack(Some(ours), view), may, "{ours:?} in view {view}");
        }
        assert!(entered.may_become(acked) && !acked.may_become(entered));
        assert!(!entered.may_become(first) && !first.may_become(ViewState::default().enter(1)));
        assert_eq!(acked.enter(3).past.acked, LastViews::default().with(0, Commit).with(2, Abort));
    }

    #[test]
    fn four_acks_of_its_own_view_are_confirmed_and_four_confirmations_of_one_view_decide() {
        let stamp = payment().header.stamp();
        let ours = ViewState::first(Commit).enter(1);
        for (views, is_quorum) in [([1, 1, 1, 1], true), ([1, 1, 1, 0], false)] {
            let said = |say: fn(Stamp, View) -> Statement| {
                heard(&Vec::from_iter((0..).zip(views.map(|view| say(stamp, view)))))
            };
            let acks = said(|stamp, view| Statement::Ack { stamp, view, decision: Abort });
            let confirmed = ours.confirm(&acks).and_then(|next| next.confirmed);
            assert_eq!(confirmed, is_quorum.then_some(Abort));
            assert_eq!((ours.enter(2).confirm(&acks), acks.decided()), (None, None));
            let all = said(|stamp, view| Statement::Confirm { stamp, view, decision: Abort });
            assert_eq!(all.decided(), is_quorum.then_some(Abort));
        }
    }

    /// One that acked `decision` in `view`, and perhaps confirmed it there.
    fn past(view: View, decision: Decision, confirmed: bool) -> Past {
        let acked = LastViews::default().with(view, decision);
        Past { acked, confirmed: if confirmed { acked } else { LastViews::default() } }
    }

    #[test]
    fn a_proposal_needs_two_acks_since_a_view_and_four_that_have_not_confirmed_the_opposite_since()
    {
        let [commit, abort] = [Commit, Abort].map(|decision| past(0, decision, false));
        let (confirmed, later_abort) = (past(0, Commit, true), past(1, Abort, false));
        for (pasts, allowed) in [
            (&[commit, commit, abort, abort][..], [true, true]),
            (&[commit, commit, commit, abort], [true, false]),
            (&[commit, commit, commit], [false, false]),
            (&[confirmed, commit, abort, abort], [true, false]),
            (&[confirmed, commit, abort, abort, abort], [true, true]),
            (&[confirmed, commit, abort, later_abort], [true, false]),
            (&[confirmed, commit, later_abort, later_abort], [true, true]),
            (&[past(9, Abort, true), commit, commit, commit], [false, false]),
        ] {
            let tally = Seat::all().zip(pasts.iter().copied()).collect();
            assert_eq!(Decision::BOTH.map(|it| allow(&tally, it)), allowed, "{pasts:?}");
        }
    }

    #[test]
    fn a_proposal_counts_only_genuine_view_changes_of_distinct_replicas_for_its_view() {
        let stamp = payment().header.stamp();
        for (changes, is_genuine, passes) in [
            ([(0, 1), (1, 1), (2, 1), (5, 1)], true, true),
            ([(0, 1), (1, 1), (2, 1), (5, 1)], false, false),
            ([(0, 1), (0, 1), (2, 1), (5, 1)], true, false),
            ([(0, 2), (1, 1), (2, 1), (5, 1)], true, false),
        ] {
            let past = past(0, Abort, false);
            let sign = |(seat, view)| {
                signed(replica(0, seat), Statement::ViewChange { stamp, view, past })
            };
            let proposal =
                Proposal::check(stamp, (1, Abort), changes.map(sign).into(), |_| is_genuine);
            assert_eq!(proposal.is_some(), passes, "{changes:?}");
        }
    }
}
