//! The fallback: a leader for one transaction whose acks are split. Its rules are in
//! `safety/view_change.rs`, and here are its timers and messages.

use std::time::Duration;

use ledgerline_protocol::quorum::{RESPONSIVE, VOUCH};
use ledgerline_protocol::{
    Contradiction, Header, Party, Peer, ReplicaId, Signed, Stamp, Timestamp, View,
};

use super::{Transactions, equivocation};
use crate::context::Context;
use crate::io::{BySeat, Event, Timer};
use crate::policy::Work;
use crate::safety::finality::Decided;
use crate::safety::view_change::{Heard, Proposal, ViewState, view_and_decision};

/// How long view 0 is given once it is known to be slow. Each later view gets twice as long.
const FIRST_VIEW_TIMEOUT: Duration = Duration::from_millis(50);
const LONGEST_VIEW_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a replica repeats its view state while it knows no outcome.
const REPEAT_EVERY: Duration = Duration::from_millis(300);

/// How long one peer's word that a transaction is slow goes unanswered. By then most are decided,
/// so a liar cannot have every replica sign, broadcast and verify view states for all of them.
const DOUBT_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Fallback {
    heard: Heard,
    /// Our own proposal in the last view that we led.
    proposed: Option<(View, Vec<Signed>)>,
    /// When we last answered each peer's view state with ours.
    helped_at: BySeat<Timestamp>,
    /// Whether we broadcast our view state. Until then we only listen.
    speaks: bool,
}

impl Transactions {
    /// Someone has asked for our ack again. Under load that is mostly because the first was still on
    /// its way, and talk of it would cost every replica more than the transaction did. So we wait
    /// a little before we tell our peers where we stand.
    pub(super) fn suspect_split(&mut self, cx: &mut Context, stamp: Stamp) {
        if !self.fallbacks.get(&stamp).is_some_and(|fallback| fallback.speaks) {
            cx.timers.set(stamp, Timer::Fallback, cx.now + FIRST_VIEW_TIMEOUT);
        }
    }

    /// Starts telling our peers where we stand. That alone moves no one to another view.
    fn speak_up(&mut self, cx: &mut Context, stamp: Stamp) {
        if !std::mem::replace(&mut self.fallbacks.entry(stamp).or_default().speaks, true) {
            self.announce_view(cx, stamp);
        }
    }

    /// Broadcasts our view state, to ourselves as well, if the transaction is in the fallback.
    pub(super) fn announce_view(&mut self, cx: &mut Context, stamp: Stamp) {
        let speaks = self.fallbacks.get(&stamp).is_some_and(|fallback| fallback.speaks);
        if speaks && self.table[&stamp].state.view().is_some() {
            let everyone = cx.me.shard.replicas().collect();
            self.send_view(cx, stamp, everyone);
            cx.timers.set(stamp, Timer::Fallback, cx.now + REPEAT_EVERY);
        }
    }

    pub(super) fn repeat_view(&mut self, cx: &mut Context, stamp: Stamp) {
        let undecided = self.table.get(&stamp).is_some_and(|known| known.state.outcome().is_none());
        if undecided && cx.epoch_of(stamp) > cx.sealed() {
            self.fallbacks.entry(stamp).or_default().speaks = true;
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
        for statement in ours.view_change(stamp).into_iter().chain(ours.ack(stamp)) {
            let header = transaction.header.clone();
            cx.effects
                .tell_signed(to.clone(), statement, |signed| Peer::Fallback { header, signed });
        }
        if let Some((view, view_changes)) = &self.fallbacks[&stamp].proposed
            && *view == ours.view()
        {
            for peer in to {
                let (header, view_changes) = (transaction.header.clone(), view_changes.clone());
                cx.effects.tell(peer, Peer::Propose { header, view: *view, view_changes });
            }
        }
    }

    /// Whether we take part in this transaction's fallback, on the word of `peer`.
    fn joins_fallback(&mut self, cx: &mut Context, peer: ReplicaId, header: &Header) -> bool {
        let joins = cx.may_speak_on(header)
            && header.log_shard() == cx.me.shard
            && header.ts() <= cx.clock
            && (self.load(cx, header.stamp()).is_some()
                || cx.policy.spend_one(Party::Replica(peer), Work::Unknown, cx.now));
        if joins {
            self.load_or_add(cx, header);
            if !self.fallbacks.entry(header.stamp()).or_default().speaks {
                cx.timers.set(header.stamp(), Timer::Fallback, cx.now + DOUBT_FOR);
            }
        }
        joins
    }

    pub fn on_fallback(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        header: &Header,
        signed: Signed,
    ) {
        let stamp = header.stamp();
        let on_topic = view_and_decision(&signed).is_some()
            && signed.statement.about().is_some_and(|(about, _)| about == stamp);
        if !on_topic || !self.joins_fallback(cx, peer, header) {
            return;
        }
        let Ok(signed) = cx.verifier.verify(peer, signed) else { return };
        let heard = &mut self.fallbacks.get_mut(&stamp).expect("we have joined").heard;
        let earlier = heard.hear(&signed, self.table[&stamp].state.view());
        if heard.views().len() >= VOUCH {
            self.speak_up(cx, stamp);
        }
        if let Some(contradiction) =
            earlier.and_then(|it| Contradiction::between(peer.shard, &it, &signed))
        {
            equivocation::keep(cx, contradiction);
        }
        let known = &self.table[&stamp];
        if known.state.outcome().is_some() && peer != cx.me && !known.known_to[peer.seat] {
            self.help_to_decide(cx, peer, stamp);
        }
        self.advance_fallback(cx, header);
    }

    /// We know the outcome and a peer may not. If no other replica knows it, our word is not enough,
    /// and the peer needs our view state, which we no longer repeat unasked. The outcome goes first,
    /// so that a peer that knows it too does not answer in turn.
    fn help_to_decide(&mut self, cx: &mut Context, peer: ReplicaId, stamp: Stamp) {
        let fallback = self.fallbacks.get_mut(&stamp).expect("we have joined");
        if cx.now.since(fallback.helped_at[peer.seat]) >= REPEAT_EVERY / 2 {
            fallback.helped_at[peer.seat] = cx.now;
            cx.events.note(Event::PeerHelped);
            let hearers = if fallback.speaks { vec![peer, cx.me] } else { vec![peer] };
            self.on_fetch(cx, peer, stamp, false);
            self.send_view(cx, stamp, hearers);
        }
    }

    /// Takes whatever step the messages heard so far call for. The clock has reached `ts`.
    pub(super) fn advance_fallback(&mut self, cx: &mut Context, header: &Header) {
        let stamp = header.stamp();
        let Some(Fallback { heard, .. }) = self.fallbacks.get(&stamp).map(Box::as_ref) else {
            return;
        };
        let (views, vouched) = (heard.views(), heard.vouched());
        if let Some(outcome) = Decided::by_acks(stamp, heard) {
            self.learn(cx, header, outcome);
        }
        let state = &self.table[&stamp].state;
        let undecided = state.outcome().is_none();
        let ours = match (state.view(), state.outcome().or(vouched)) {
            (Some(ours), _) => ours,
            (None, None) => return,
            (None, Some(decision)) => {
                cx.events.note(Event::DecisionAdopted);
                self.take_view(cx, header, ViewState::first(decision));
                ViewState::first(decision)
            }
        };
        if let Some(ahead) = views.reached_by(VOUCH).filter(|view| *view > ours.view()) {
            return self.enter_view(cx, header, ours.enter(ahead));
        }
        if undecided && views.reached_by(RESPONSIVE) >= Some(ours.view()) {
            let timeout = FIRST_VIEW_TIMEOUT * (1 << ours.view().min(16));
            cx.timers.set(stamp, Timer::NextView, cx.now + timeout.min(LONGEST_VIEW_TIMEOUT));
        }
        self.propose_if_leader(cx, header, ours.view());
    }

    pub(super) fn leave_view(&mut self, cx: &mut Context, stamp: Stamp) {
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

    fn propose_if_leader(&mut self, cx: &mut Context, header: &Header, view: View) {
        let fallback = self.fallbacks.get_mut(&header.stamp()).expect("we have joined");
        let proposed = fallback.proposed.as_ref().is_some_and(|(led, _)| *led == view);
        if proposed || header.id().leader(view) != cx.me.seat {
            return;
        }
        if let Some(view_changes) = fallback.heard.view_changes_for(view) {
            fallback.proposed = Some((view, view_changes));
            self.announce_view(cx, header.stamp());
        }
    }

    pub fn on_proposal(
        &mut self,
        cx: &mut Context,
        leader: ReplicaId,
        header: &Header,
        view: View,
        view_changes: Vec<Signed>,
    ) {
        let stamp = header.stamp();
        if view == 0
            || leader.seat != header.id().leader(view)
            || !self.joins_fallback(cx, leader, header)
        {
            return;
        }
        let ours = self.table[&stamp].state.view();
        if !ViewState::may_ack(ours, view) {
            return;
        }
        let is_genuine = |signed: Signed| {
            cx.verifier.verify(leader.shard.replica(signed.signature.seat), signed).is_ok()
        };
        let Some(proposal) = Proposal::check(stamp, view, view_changes, is_genuine) else { return };
        cx.events.note(Event::ProposalAcked);
        self.fallbacks.get_mut(&stamp).expect("we have joined").speaks = true;
        let next = ViewState::accept(ours, proposal);
        if ours.is_some_and(|ours| ours.view() == view) {
            self.take_view(cx, header, next);
        } else {
            self.enter_view(cx, header, next);
        }
    }
}
