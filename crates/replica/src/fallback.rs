//! The fallback: a leader for one transaction whose acks are split. Section 5 of the protocol.

use std::time::Duration;

use ledgerline_protocol::quorum::{RESPONSIVE, VOUCH};
use ledgerline_protocol::{
    Contradiction, Decision, Header, Party, Peer, ReplicaId, Seat, Signed, Stamp, Statement,
    Timestamp, Verified, View,
};

use crate::alarms::Alarm;
use crate::peers::{BySeat, reached_by};
use crate::transaction::Stance;
use crate::{Event, Replica, Store};

/// How long view 0 is given once it is known to be slow. Each later view gets twice as long.
const FIRST_VIEW_TIMEOUT: Duration = Duration::from_millis(50);
const LONGEST_VIEW_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a replica repeats its stance while it knows no outcome.
const REPEAT_EVERY: Duration = Duration::from_millis(300);

/// How long one peer's word that a transaction is slow goes unanswered. By then most are decided,
/// so a liar cannot have every replica sign, broadcast and verify stances for all of them.
const DOUBT_FOR: Duration = Duration::from_millis(100);

/// Under load none of these waits is less than so many of the times that a transaction usually
/// takes. A view that ends before it could have succeeded only adds to the load.
const LEAST_WAIT_PACES: u32 = 2;

/// The newest ack and view change of each replica, our own included.
#[derive(Default)]
pub(crate) struct Fallback {
    acks: BySeat<Option<Verified<Signed>>>,
    view_changes: BySeat<Option<Verified<Signed>>>,
    /// Our own proposal in the last view that we led.
    proposed: Option<(View, Vec<Signed>)>,
    /// When we last answered each peer's stance with ours.
    helped_at: BySeat<Timestamp>,
    /// Whether we broadcast our stance. Until then we only listen.
    speaks: bool,
}

fn view_and_decision(signed: &Signed) -> Option<(View, Decision)> {
    match signed.statement {
        Statement::Ack { view, decision, .. } | Statement::ViewChange { view, decision, .. } => {
            Some((view, decision))
        }
        _ => None,
    }
}

impl Fallback {
    /// The view that each replica was last heard in, and the decision that it held.
    fn latest(&self) -> impl Iterator<Item = (View, Decision)> + Clone {
        Seat::all().filter_map(|seat| {
            let heard = self.view_changes[seat].iter().chain(&self.acks[seat]);
            heard.filter_map(|signed| view_and_decision(signed)).max_by_key(|(view, _)| *view)
        })
    }

    /// A decision that an honest replica holds, and so one that was justified.
    fn vouched_decision(&self) -> Option<Decision> {
        let holders = |wanted: &Decision| self.latest().filter(|(_, held)| held == wanted).count();
        [Decision::Commit, Decision::Abort].into_iter().find(|decision| holders(decision) >= VOUCH)
    }

    fn decided(&self) -> Option<Decision> {
        let acks = self.acks.present().filter_map(|ack| view_and_decision(ack));
        let enough = |ack: &(View, Decision)| {
            acks.clone().filter(|other| other == ack).count() >= RESPONSIVE
        };
        acks.clone().find(enough).map(|(_, decision)| decision)
    }

    fn view_changes_for(&self, view: View) -> Vec<Signed> {
        let in_view =
            |signed: &&Verified<Signed>| view_and_decision(signed).is_some_and(|it| it.0 == view);
        let changes = self.view_changes.present().filter(in_view).take(RESPONSIVE);
        changes.map(|signed| signed.clone().into_inner()).collect()
    }
}

impl<S: Store> Replica<S> {
    fn paced(&self, wait: Duration) -> Duration {
        wait.max(self.finishing.usual() * LEAST_WAIT_PACES)
    }

    /// Someone has asked for our ack again. Under load that is mostly because the first was still on
    /// its way, and talk of it would cost every replica more than the transaction did. So we wait
    /// as long as is usual before we tell our peers our stance.
    pub(crate) fn suspect_split(&mut self, stamp: Stamp) {
        if !self.fallbacks.get(&stamp).is_some_and(|fallback| fallback.speaks) {
            self.alarms.set(stamp, Alarm::Fallback, self.now + self.paced(Duration::ZERO));
        }
    }

    /// Starts telling our peers our stance. That alone moves no one to another view.
    fn speak_up(&mut self, stamp: Stamp) {
        if !std::mem::replace(&mut self.fallbacks.entry(stamp).or_default().speaks, true) {
            self.announce_stance(stamp);
        }
    }

    /// Broadcasts our stance, to ourselves as well, if the transaction is in the fallback.
    pub(crate) fn announce_stance(&mut self, stamp: Stamp) {
        let speaks = self.fallbacks.get(&stamp).is_some_and(|fallback| fallback.speaks);
        if speaks && self.transactions[&stamp].stance.is_some() {
            self.send_stance(stamp, self.me.shard.replicas().collect());
            self.alarms.set(stamp, Alarm::Fallback, self.now + self.paced(REPEAT_EVERY));
        }
    }

    pub(crate) fn repeat_stance(&mut self, stamp: Stamp) {
        let undecided = self.transactions.get(&stamp).is_some_and(|known| known.outcome.is_none());
        if undecided && self.epoch_of(stamp) > self.standing().sealed {
            self.fallbacks.entry(stamp).or_default().speaks = true;
            self.announce_stance(stamp);
            // If it is prepared nowhere, nothing else would end the talk while seals are held up.
            if self.epoch_of(stamp) <= self.standing().closed && !self.unsettled.contains(&stamp) {
                self.finish_if_undecided(stamp);
            }
        }
    }

    fn send_stance(&mut self, stamp: Stamp, to: Vec<ReplicaId>) {
        let transaction = &self.transactions[&stamp];
        let Some(stance) = transaction.stance else { return };
        for statement in stance.view_change(stamp).into_iter().chain(stance.ack(stamp)) {
            let header = transaction.header.clone();
            self.effects
                .tell_signed(to.clone(), statement, |signed| Peer::Fallback { header, signed });
        }
        if let Some((view, view_changes)) = &self.fallbacks[&stamp].proposed
            && *view == stance.view
        {
            for peer in to {
                let (header, view_changes) = (transaction.header.clone(), view_changes.clone());
                self.effects.tell(peer, Peer::Propose { header, view: *view, view_changes });
            }
        }
    }

    /// Whether we take part in this transaction's fallback, on the word of `peer`.
    fn joins_fallback(&mut self, peer: ReplicaId, header: &Header) -> bool {
        let joins = self.may_speak_on(header)
            && header.log_shard() == self.me.shard
            && header.ts() <= self.clock
            && (self.find(header.stamp()).is_some()
                || self.budgets.charge_unknown(Party::Replica(peer), self.now));
        if joins {
            self.find_or_add(header);
            if !self.fallbacks.entry(header.stamp()).or_default().speaks {
                self.alarms.set(header.stamp(), Alarm::Fallback, self.now + self.paced(DOUBT_FOR));
            }
        }
        joins
    }

    pub(crate) fn on_fallback(&mut self, peer: ReplicaId, header: &Header, signed: Signed) {
        let stamp = header.stamp();
        let Some((view, _)) = view_and_decision(&signed) else { return };
        let on_topic = signed.statement.about().is_some_and(|(about, _)| about == stamp);
        if !on_topic || !self.joins_fallback(peer, header) {
            return;
        }
        let Ok(signed) = self.verifier.verify(peer, signed) else { return };
        let fallback = self.fallbacks.get_mut(&stamp).expect("we have joined");
        let slot = match signed.statement {
            Statement::Ack { .. } => &mut fallback.acks[peer.seat],
            _ => &mut fallback.view_changes[peer.seat],
        };
        let contradiction =
            slot.as_ref().and_then(|old| Contradiction::between(peer.shard, old, &signed));
        let is_news =
            slot.as_ref().and_then(|old| view_and_decision(old)).is_none_or(|old| old.0 < view);
        // A peer that once claimed a far view must still be able to count in ours.
        if is_news || self.transactions[&stamp].stance.is_some_and(|ours| ours.view == view) {
            *slot = Some(signed);
        }
        if fallback.latest().count() >= VOUCH {
            self.speak_up(stamp);
        }
        if let Some(contradiction) = contradiction {
            self.keep_contradiction(contradiction);
        }
        let known = &self.transactions[&stamp];
        if known.outcome.is_some() && peer != self.me && !known.known_to[peer.seat] {
            self.help_to_decide(peer, stamp);
        }
        self.advance_fallback(header);
    }

    /// We know the outcome and a peer may not. If no other replica knows it, our word is not enough,
    /// and the peer needs our stance, which we no longer repeat unasked. The outcome goes first, so
    /// that a peer that knows it too does not answer in turn.
    fn help_to_decide(&mut self, peer: ReplicaId, stamp: Stamp) {
        let fallback = self.fallbacks.get_mut(&stamp).expect("we have joined");
        if self.now.since(fallback.helped_at[peer.seat]) >= REPEAT_EVERY / 2 {
            fallback.helped_at[peer.seat] = self.now;
            self.events.note(Event::PeerHelped);
            let hearers = if fallback.speaks { vec![peer, self.me] } else { vec![peer] };
            self.on_fetch(peer, stamp, false);
            self.send_stance(stamp, hearers);
        }
    }

    /// Takes whatever step the messages heard so far call for. The clock has reached `ts`.
    pub(crate) fn advance_fallback(&mut self, header: &Header) {
        let stamp = header.stamp();
        let Some(fallback) = self.fallbacks.get(&stamp) else { return };
        let views = fallback.latest().map(|(view, _)| view);
        let (ahead, gathered) = (reached_by(VOUCH, views.clone()), reached_by(RESPONSIVE, views));
        let (vouched, decided) = (fallback.vouched_decision(), fallback.decided());
        if let Some(decision) = decided {
            self.learn(header, decision);
        }
        let transaction = &self.transactions[&stamp];
        let undecided = transaction.outcome.is_none();
        let stance = match (transaction.stance, transaction.outcome.or(vouched)) {
            (Some(stance), _) => stance,
            (None, None) => return,
            (None, Some(decision)) => {
                self.events.note(Event::DecisionAdopted);
                let stance = Stance { view: 0, entered_with: decision, acked: Some(decision) };
                self.take_stance(header, stance);
                stance
            }
        };
        if let Some(view) = ahead.filter(|view| *view > stance.view) {
            return self.enter_view(header, view, stance.decision(), None);
        }
        if undecided && gathered >= Some(stance.view) {
            let timeout = self.paced(FIRST_VIEW_TIMEOUT) * (1 << stance.view.min(16));
            self.alarms.set(stamp, Alarm::NextView, self.now + timeout.min(LONGEST_VIEW_TIMEOUT));
        }
        self.propose_if_leader(header, stance.view);
    }

    pub(crate) fn leave_view(&mut self, stamp: Stamp) {
        let Some(known) = self.transactions.get(&stamp).filter(|it| it.outcome.is_none()) else {
            return;
        };
        if let (header, Some(stance)) = (known.header.clone(), known.stance)
            && self.may_speak_on(&header)
        {
            self.enter_view(&header, stance.view.saturating_add(1), stance.decision(), None);
        }
    }

    fn enter_view(
        &mut self,
        header: &Header,
        view: View,
        entered_with: Decision,
        acked: Option<Decision>,
    ) {
        self.events.note(if view == 1 { Event::FallbackView1 } else { Event::FallbackView2 });
        self.alarms.cancel(header.stamp(), Alarm::NextView);
        self.take_stance(header, Stance { view, entered_with, acked });
    }

    fn propose_if_leader(&mut self, header: &Header, view: View) {
        let fallback = self.fallbacks.get_mut(&header.stamp()).expect("we have joined");
        let proposed = fallback.proposed.as_ref().is_some_and(|(led, _)| *led == view);
        if proposed || header.id().leader(view) != self.me.seat {
            return;
        }
        let view_changes = fallback.view_changes_for(view);
        if view_changes.len() == RESPONSIVE {
            fallback.proposed = Some((view, view_changes));
            self.announce_stance(header.stamp());
        }
    }

    pub(crate) fn on_proposal(
        &mut self,
        leader: ReplicaId,
        header: &Header,
        view: View,
        view_changes: Vec<Signed>,
    ) {
        if view == 0
            || leader.seat != header.id().leader(view)
            || !self.joins_fallback(leader, header)
        {
            return;
        }
        let stance = self.transactions[&header.stamp()].stance;
        if stance.is_some_and(|it| it.view > view || (it.view == view && it.acked.is_some())) {
            return;
        }
        let Some(proposal) = self.majority(header.stamp(), view, view_changes) else { return };
        self.events.note(Event::ProposalAcked);
        self.fallbacks.get_mut(&header.stamp()).expect("we have joined").speaks = true;
        match stance {
            Some(stance) if stance.view == view => {
                self.take_stance(header, Stance { acked: Some(proposal), ..stance });
            }
            _ => self.enter_view(
                header,
                view,
                stance.map_or(proposal, Stance::decision),
                Some(proposal),
            ),
        }
    }

    /// The decision that most of the view changes hold, if they are a valid set for `view`.
    fn majority(
        &mut self,
        stamp: Stamp,
        view: View,
        view_changes: Vec<Signed>,
    ) -> Option<Decision> {
        let distinct = view_changes.is_sorted_by(|a, b| a.signature.seat < b.signature.seat);
        if view_changes.len() != RESPONSIVE || !distinct {
            return None;
        }
        let mut commits = 0;
        for signed in view_changes {
            let (_, decision) = signed.statement.about()?;
            if signed.statement != (Statement::ViewChange { stamp, view, decision }) {
                return None;
            }
            self.verifier.verify(self.me.shard.replica(signed.signature.seat), signed).ok()?;
            commits += usize::from(decision == Decision::Commit);
        }
        Some(if 2 * commits > RESPONSIVE { Decision::Commit } else { Decision::Abort })
    }
}
