//! Agreement in the log shard: acks and confirmations, and a leader for one transaction if its acks are
//! split. The rules are in `safety/view_change.rs`, and here are the timers and messages.
//!
//! Usually each replica sends one ack, and confirms to whoever asked. Only for a transaction that is
//! slow do they *talk*: each then tells its peers all that it has said, again and again.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, VOUCH};
use ledgerline_protocol::{
    Address, Contradiction, Decision, Header, Party, Peer, ReplicaId, Signed, Stamp, Statement,
    Tally, Timestamp, View,
};

use crate::admit::Work;
use crate::context::Context;
use crate::io::{BySeat, Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::txn_state::Fact;
use crate::safety::view_change::{Heard, Proposal, ViewState};
use crate::txn::Transactions;
use crate::txn::agree::equivocation;

/// How long view 0 is given once it is known to be slow. Each later view gets twice as long, up to a
/// limit: views climb throughout an outage, and two leaders in a row may be silent after it.
const FIRST_VIEW_TIMEOUT: Duration = Duration::from_millis(50);
const LONGEST_VIEW_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a replica repeats its view state while it knows no outcome.
const REPEAT_EVERY: Duration = Duration::from_millis(300);

/// How long a replica waits before it talks: for the acks that it needs to confirm, or after one peer
/// has begun to. By then most are decided, so a liar cannot start the talk about all of them.
const DOUBT_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Fallback {
    heard: Heard,
    /// Our own proposal in the last view that we led.
    proposed: Option<(View, Decision, Vec<Signed>)>,
    /// When we last answered each peer's view state with ours.
    helped_at: BySeat<Timestamp>,
    talkers: Tally<()>,
    talks: bool,
}

impl Fallback {
    pub fn is_quiet(&self) -> bool {
        !self.talks && self.talkers.is_empty()
    }

    /// Whether to ack a transaction that is decided. A peer that cannot learn the outcome needs that, but
    /// a liar could ask it of every transaction, so one that is alone in talking pays.
    fn is_owed_an_ack(&self, cx: &mut Context) -> bool {
        let shard = cx.me.shard;
        let mut talkers = self.talkers.iter().map(|(seat, _)| shard.replica(seat));
        self.talks
            || talkers.any(|it| cx.policy.spend_one(Party::Replica(it), Work::Hearsay, cx.now))
    }

    /// How long `view` is given. The transaction holds its keys meanwhile, and its author chooses the
    /// leaders, so what is stretched for slow peers is not doubled as well.
    fn timeout(&self, cx: &Context, stamp: Stamp, ours: ViewState) -> Duration {
        let least = LONGEST_VIEW_TIMEOUT.min(FIRST_VIEW_TIMEOUT * (1 << ours.view().min(16)));
        match ours.view() {
            0 if self.heard.vouched().count() > 1 => Duration::ZERO,
            1 => cx.policy.step_of_first_view(least, ours.ack(stamp).is_some()),
            _ => cx.policy.paced(least),
        }
    }
}

impl Transactions {
    /// Starts to talk if the transaction is still undecided in a while.
    pub(crate) fn doubt(&mut self, cx: &mut Context, stamp: Stamp) {
        if !self.fallbacks.entry(stamp).or_default().talks {
            cx.timers.set(stamp, Timer::Fallback, cx.now + cx.policy.paced(DOUBT_FOR));
        }
    }

    /// Someone asks about a transaction that we have acked. It may have been decided with the liar's
    /// help, and its votes may justify no `Log` without that, so only our acks lead to the outcome.
    pub(crate) fn revive_agreement(&mut self, cx: &mut Context, asker: Address, header: &Header) {
        let stamp = header.stamp();
        let state = &self.table[&stamp].state;
        // Within the grace, a liar could start the talk about every transaction.
        if state.view().is_none() || !cx.is_past_grace(header) {
            return;
        }
        match (state.outcome(), asker) {
            (None, _) => self.doubt(cx, stamp),
            // We no longer talk, and the one other honest replica that acked is not believed alone.
            (Some(_), Address::Replica(peer))
                if peer.shard == cx.me.shard && cx.epoch_of(stamp) <= cx.closed() =>
            {
                self.fallbacks.entry(stamp).or_default();
                self.help_to_decide(cx, peer, stamp);
            }
            _ => {}
        }
    }

    /// Forgets the acks of a transaction whose outcome we have learned, unless they are in dispute.
    pub(crate) fn end_agreement(&mut self, cx: &mut Context, stamp: Stamp) {
        if self.fallbacks.get(&stamp).is_some_and(|fallback| fallback.is_quiet()) {
            self.fallbacks.remove(&stamp);
            cx.timers.cancel(stamp, Timer::Fallback);
        }
    }

    /// Acks our first decision.
    pub(crate) fn ack(&mut self, cx: &mut Context, header: &Header, decision: Decision) {
        let (stamp, ours) = (header.stamp(), ViewState::first(decision));
        self.record(cx, header, Fact::view(ours));
        self.doubt(cx, stamp);
        if self.fallbacks[&stamp].talks {
            self.announce_view(cx, stamp);
        } else if let Some(ack) = ours.ack(stamp) {
            let (all, header) = (cx.me.shard.replicas(), header.clone());
            cx.effects.tell_signed(all, ack, |signed| Peer::Ack { header, signed });
        }
    }

    fn confirm(&mut self, cx: &mut Context, header: &Header, ours: ViewState) {
        let stamp = header.stamp();
        self.record(cx, header, Fact::view(ours));
        for asker in &self.table[&stamp].pending.confirmation_askers {
            cx.send_statement(*asker, header, ours.confirmation(stamp));
        }
        // Whoever needs the outcome can now collect it, and a peer that cannot confirm will say so.
        if self.fallbacks[&stamp].is_quiet() {
            cx.timers.cancel(stamp, Timer::Fallback);
        }
        self.announce_view(cx, stamp);
    }

    /// That alone moves no one to another view.
    fn start_talking(&mut self, cx: &mut Context, stamp: Stamp) {
        if !std::mem::replace(&mut self.fallbacks.entry(stamp).or_default().talks, true) {
            self.announce_view(cx, stamp);
        }
    }

    /// Broadcasts our view state, to ourselves as well, if we are talking.
    fn announce_view(&mut self, cx: &mut Context, stamp: Stamp) {
        if self.fallbacks[&stamp].talks && self.table[&stamp].state.view().is_some() {
            let all = cx.me.shard.replicas().collect();
            self.send_view(cx, stamp, all);
            cx.timers.set(stamp, Timer::Fallback, cx.now + cx.policy.paced(REPEAT_EVERY));
        }
    }

    pub(crate) fn repeat_view(&mut self, cx: &mut Context, stamp: Stamp) {
        let undecided = self.table.get(&stamp).is_some_and(|known| known.state.outcome().is_none());
        if undecided && cx.epoch_of(stamp) > cx.sealed() {
            self.fallbacks.entry(stamp).or_default().talks = true;
            self.announce_view(cx, stamp);
            // If it is prepared nowhere, nothing else would end the talk while seals are held up.
            if cx.epoch_of(stamp) <= cx.closed() && !self.unsettled.contains(&stamp) {
                self.line_up(cx, stamp);
            }
        }
    }

    fn send_view(&mut self, cx: &mut Context, stamp: Stamp, to: Vec<ReplicaId>) {
        let transaction = &self.table[&stamp];
        let Some(ours) = transaction.state.view() else { return };
        let said = [ours.view_change(stamp), ours.ack(stamp), ours.confirmation(stamp)];
        for statement in said.into_iter().flatten() {
            let header = transaction.header.clone();
            cx.effects
                .tell_signed(to.clone(), statement, |signed| Peer::Fallback { header, signed });
        }
        if let Some((view, decision, ref view_changes)) = self.fallbacks[&stamp].proposed
            && view == ours.view()
        {
            for peer in to {
                let (header, view_changes) = (transaction.header.clone(), view_changes.clone());
                cx.effects.tell(peer, Peer::Propose { header, view, decision, view_changes });
            }
        }
    }

    /// Whether we take part in the agreement on this transaction, on the word of `peer`.
    fn joins(&mut self, cx: &mut Context, peer: ReplicaId, header: &Header) -> bool {
        let joins = cx.may_hear_of(header)
            && header.log_shard() == cx.me.shard
            && header.ts() <= cx.clock + cx.charter.timing().horizon()
            && (self.load(cx, header.stamp()).is_some()
                || cx.policy.spend_one(Party::Replica(peer), Work::Unknown, cx.now));
        if joins {
            self.load_or_add(cx, header);
            self.fallbacks.entry(header.stamp()).or_default();
        }
        joins
    }

    /// Keeps what `peer` has said. We must have joined.
    fn hear(&mut self, cx: &mut Context, peer: ReplicaId, stamp: Stamp, signed: Signed) {
        let ours = self.table[&stamp].state.view().map_or(0, ViewState::view);
        let heard = &mut self.fallbacks.get_mut(&stamp).expect("we have joined").heard;
        let replaced = match signed.statement {
            Statement::ViewChange { .. } => {
                let verified = cx.verifier.verify(peer, signed);
                verified.ok().and_then(|it| heard.hear_view_change(it, ours))
            }
            _ => heard.hear(peer.seat, signed, ours),
        };
        if let Some(contradiction) =
            replaced.and_then(|[old, new]| Contradiction::between(peer.shard, &old, &new))
        {
            equivocation::keep(cx, contradiction);
        }
    }

    pub fn on_ack(&mut self, cx: &mut Context, peer: ReplicaId, header: &Header, signed: Signed) {
        let stamp = header.stamp();
        let is_ack = matches!(signed.statement, Statement::Ack { stamp: of, .. } if of == stamp);
        let is_decided =
            self.table.get(&stamp).is_some_and(|known| known.state.outcome().is_some());
        if is_ack && !is_decided && self.joins(cx, peer, header) {
            self.hear(cx, peer, stamp, signed);
            self.advance_when_able(cx, header);
        }
    }

    pub fn on_fallback(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        header: &Header,
        signed: Signed,
    ) {
        let stamp = header.stamp();
        if signed.statement.stamp() != Some(stamp) || !self.joins(cx, peer, header) {
            return;
        }
        self.hear(cx, peer, stamp, signed);
        let talkers = &mut self.fallbacks.get_mut(&stamp).expect("we have joined").talkers;
        talkers.insert(peer.seat, ());
        if talkers.len() >= VOUCH {
            self.start_talking(cx, stamp);
        }
        self.doubt(cx, stamp);
        let known = &self.table[&stamp];
        if known.state.outcome().is_some() && peer != cx.me && !known.known_to[peer.seat] {
            self.help_to_decide(cx, peer, stamp);
        }
        self.advance_when_able(cx, header);
    }

    /// We know the outcome and a peer may not. If no other replica knows it, our word is not enough,
    /// and the peer needs our view state, which we no longer repeat unasked. The outcome goes first,
    /// so that a peer that knows it too does not answer in turn.
    fn help_to_decide(&mut self, cx: &mut Context, peer: ReplicaId, stamp: Stamp) {
        let fallback = self.fallbacks.get_mut(&stamp).expect("we have joined");
        if cx.now.since(fallback.helped_at[peer.seat]) >= REPEAT_EVERY / 2 {
            fallback.helped_at[peer.seat] = cx.now;
            cx.events.note(Event::PeerHelped);
            let hearers = if fallback.talks { vec![peer, cx.me] } else { vec![peer] };
            self.on_fetch(cx, peer, stamp, false);
            self.send_view(cx, stamp, hearers);
        }
    }

    fn advance_when_able(&mut self, cx: &mut Context, header: &Header) {
        if cx.may_speak_on(header) && header.ts() <= cx.clock {
            self.advance_agreement(cx, header);
        } else {
            self.due.insert(header.stamp());
        }
    }

    /// Takes whatever step the messages heard so far call for. The clock has reached `ts`.
    pub(crate) fn advance_agreement(&mut self, cx: &mut Context, header: &Header) {
        let stamp = header.stamp();
        let Some(fallback) = self.fallbacks.get(&stamp) else { return };
        let state = &self.table[&stamp].state;
        let Some(ours) = state.view() else {
            let adopted = (state.outcome().filter(|_| fallback.is_owed_an_ack(cx)))
                .or_else(|| fallback.heard.vouched().next());
            if let Some(decision) = adopted {
                cx.events.note(Event::DecisionAdopted);
                self.ack(cx, header, decision);
            }
            return;
        };
        if let Some(confirmed) = ours.confirm(&fallback.heard) {
            self.confirm(cx, header, confirmed);
        } else if fallback.talks {
            self.advance_views(cx, header, ours);
        } else if fallback.heard.vouched().count() > 1 {
            self.start_talking(cx, stamp);
            self.advance_views(cx, header, ours);
        }
    }

    fn advance_views(&mut self, cx: &mut Context, header: &Header, ours: ViewState) {
        let stamp = header.stamp();
        let heard = &self.fallbacks[&stamp].heard;
        let views = heard.views();
        if let Some(outcome) = Decided::by_confirmations(stamp, heard) {
            self.learn(cx, header, outcome);
        }
        if let Some(ahead) = views.reached_by(VOUCH).filter(|view| *view > ours.view()) {
            return self.enter_view(cx, header, ours.enter(ahead));
        }
        let undecided = self.table[&stamp].state.outcome().is_none();
        if undecided && views.reached_by(OVERLAP) >= Some(ours.view()) {
            let timeout = self.fallbacks[&stamp].timeout(cx, stamp, ours);
            cx.timers.set(stamp, Timer::NextView, cx.now + timeout);
        }
        self.propose_if_leader(cx, header, ours.view());
    }

    pub(crate) fn leave_view(&mut self, cx: &mut Context, stamp: Stamp) {
        let Some(known) = self.table.get(&stamp).filter(|it| it.state.outcome().is_none()) else {
            return;
        };
        if let (header, Some(ours)) = (known.header.clone(), known.state.view())
            && cx.may_speak_on(&header)
            && let Some(next) = ours.view().checked_add(1)
        {
            self.enter_view(cx, &header, ours.enter(next));
        }
    }

    fn enter_view(&mut self, cx: &mut Context, header: &Header, next: ViewState) {
        cx.events.note(if next.view() == 1 { Event::FallbackView1 } else { Event::FallbackView2 });
        cx.timers.cancel(header.stamp(), Timer::NextView);
        self.take_view(cx, header, next);
    }

    fn take_view(&mut self, cx: &mut Context, header: &Header, next: ViewState) {
        self.record(cx, header, Fact::view(next));
        self.fallbacks.entry(header.stamp()).or_default().talks = true;
        self.announce_view(cx, header.stamp());
    }

    fn propose_if_leader(&mut self, cx: &mut Context, header: &Header, view: View) {
        let fallback = self.fallbacks.get_mut(&header.stamp()).expect("we have joined");
        let proposed = fallback.proposed.as_ref().is_some_and(|(led, ..)| *led == view);
        if proposed || view == 0 || header.id().leader(view) != cx.me.seat {
            return;
        }
        if let Some((decision, view_changes)) = fallback.heard.proposal_for(view) {
            fallback.proposed = Some((view, decision, view_changes));
            self.announce_view(cx, header.stamp());
        }
    }

    pub fn on_proposal(
        &mut self,
        cx: &mut Context,
        leader: ReplicaId,
        header: &Header,
        (view, decision): (View, Decision),
        view_changes: Vec<Signed>,
    ) {
        let stamp = header.stamp();
        let is_in_order = leader.seat == header.id().leader(view)
            && cx.may_speak_on(header)
            && header.ts() <= cx.clock;
        if !is_in_order || !self.joins(cx, leader, header) {
            return;
        }
        let ours = self.table[&stamp].state.view();
        if !ViewState::may_ack(ours, view) {
            return;
        }
        let is_genuine = |signed: Signed| {
            cx.verifier.verify(leader.shard.replica(signed.signature.seat), signed).is_ok()
        };
        let proposal = Proposal::check(stamp, (view, decision), view_changes, is_genuine);
        let Some(proposal) = proposal else { return };
        cx.events.note(Event::ProposalAcked);
        let next = ViewState::accept(ours, proposal);
        if ours.is_some_and(|ours| ours.view() == view) {
            if view == 1 {
                cx.timers.cancel(stamp, Timer::NextView);
            }
            self.take_view(cx, header, next);
        } else {
            self.enter_view(cx, header, next);
        }
    }
}
