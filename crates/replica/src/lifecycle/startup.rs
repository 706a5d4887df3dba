//! The steps of a start: probing, taking a number, gathering hand-overs, and setting the fence.

use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, REPLICAS};
use ledgerline_protocol::{
    Footing, Peer, ReplicaId, StartNumber, Statement, Tag, Tally, Timestamp, Welcome,
};

use super::Lifecycle;
use super::gathering::Gathering;
use super::revival::Reviver;
use crate::context::Context;
use crate::epoch::Epochs;
use crate::io::Event;
use crate::resolve::{self, Resolver};
use crate::safety::sign_gate::{Stage, TOLERATED_LAG_EPOCHS};
use crate::safety::start_rules::{self, Starter};
use crate::table::Table;

const CALL_EVERY: Duration = Duration::from_millis(100);

/// How long the last peer is waited for, when it could show that our peers have forgotten us, or a third early clock.
const PATIENCE: Duration = Duration::from_secs(1);

/// Two running copies of one replica would outbid each other for ever. So a replica that has to start
/// again waits this long the second time, and twice as long each time after, up to the longest.
const FIRST_BACK_OFF: Duration = Duration::from_secs(1);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(super) struct Startup {
    step: Step,
    /// When to send the next `Probe` or `Hello`.
    call_at: Timestamp,
    /// The latest start of our key that we have been shown, and how long we have to wait for a number above it.
    shown: StartNumber,
    not_before: Timestamp,
}

enum Step {
    /// To find out what our log is worth.
    Probing(Probe),
    /// We have a number.
    Gathering(Box<Gathering>),
    /// We have a quorum of hand-overs, and read our peers' clocks.
    Fencing(Probe),
}

impl Default for Step {
    fn default() -> Step {
        Step::Probing(Probe::default())
    }
}

#[derive(Default)]
struct Probe {
    /// Shows that an answer was given after this step began.
    nonce: Option<Tag>,
    answers: Tally<Answer>,
    /// Since when the last peer has been waited for.
    heard_at: Option<Timestamp>,
}

struct Answer {
    clock: Timestamp,
    /// Whether it claims a sound log, and has no position of our seat.
    is_stranger: bool,
}

/// How often our key has lately been found to have a later start.
#[derive(Default)]
pub(super) struct Restarts {
    back_off: Duration,
    last_at: Timestamp,
}

impl Probe {
    fn send(&mut self, cx: &mut Context) {
        let nonce = *self.nonce.get_or_insert_with(|| cx.fresh_nonce());
        cx.me.peers().for_each(|peer| cx.effects.tell(peer, Peer::Probe { nonce }));
    }

    /// Of the 3 peers that have echoed a position, only the liar and an old disk can have none. If 4 have none,
    /// they may have been founded again without us. Then ours is the true history, which a copy would
    /// overwrite once they have pruned the seal that contradicts it.
    fn is_over(&mut self, cx: &Context) -> bool {
        let must_be_known = cx.gate.hard_state().has_been_echoed;
        let strangers = self.answers.count(|answer| must_be_known && answer.is_stranger);
        if strangers == REPLICAS - 1 {
            cx.ledger.note_fork();
        }
        if self.answers.len() < CONSULTED {
            return false;
        }
        let has_waited = cx.now >= *self.heard_at.get_or_insert(cx.now) + PATIENCE;
        let awaited = if has_waited { 0 } else { REPLICAS - 1 - self.answers.len() };
        strangers + awaited < CONSULTED
    }
}

/// Whether the key that this version `seated` is no founder's, and no other seat has had a new key since, which
/// would show that it has run. Such a key begins with an empty log, and has nothing to forget: a seal covers all
/// that its predecessor said.
pub(super) fn is_newest_key(cx: &Context, replica: ReplicaId, seated: u32) -> bool {
    cx.charter.beginning_of(seated) > cx.charter.born_at(replica.shard)
        && replica.peers().all(|it| cx.charter.seated(it).version <= seated)
}

/// A stale replica takes the data first. In a gap it has all of that, and the missing seals may need its reports.
fn is_catching_up(cx: &Context, epochs: &Epochs) -> bool {
    let applied = cx.ledger.applied();
    cx.gate.hard_state().stale
        && applied < cx.gate.resume_at()
        && !epochs.is_in_a_gap(cx, applied + 1)
}

/// Hand-overs would take what an exhausted disk keeps for its next start. That is worth it only to answer reads for a
/// shard that has stopped sealing.
fn awaits_room(cx: &Context) -> bool {
    let overdue =
        cx.charter.end_of(cx.sealed() + TOLERATED_LAG_EPOCHS) + cx.charter.timing().close_after();
    cx.ledger.room.is_exhausted() && (cx.lags() || cx.clock < overdue)
}

impl Startup {
    pub fn gathering(&self) -> Option<&Gathering> {
        if let Step::Gathering(gathering) = &self.step { Some(gathering) } else { None }
    }

    /// Takes the next step if it can, and returns the fence once that is set.
    fn advance(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        epochs: &Epochs,
        reviver: &mut Reviver,
    ) -> Option<Timestamp> {
        let has_hello = cx.gate.hard_state().start == cx.gate.hard_state().hello_of(cx.me.seat);
        let next = match &mut self.step {
            Step::Probing(probe) => {
                // Peers would not take a successor's `Hello` any sooner.
                let is_let_in = cx.is_due_to_start(cx.gate.tenure.seated().begins);
                (probe.is_over(cx) && is_let_in && cx.now >= self.not_before).then(|| {
                    let random = cx.fresh_nonce();
                    cx.gate.take_number(self.shown, cx.now, random);
                    gather(cx)
                })
            }
            Step::Gathering(gathering) => {
                let may_gather = has_hello && !is_catching_up(cx, epochs) && !awaits_room(cx);
                let has_quorum = may_gather && gathering.step(cx, table, resolver);
                if has_quorum {
                    reviver.forget_checks();
                }
                (has_quorum || may_gather && reviver.step(cx, table, epochs, gathering)).then(
                    || {
                        gathering.keep_positions(cx);
                        Step::Fencing(Probe::default())
                    },
                )
            }
            Step::Fencing(probe) => {
                let clocks = probe.answers.by(|answer| Some(answer.clock));
                let elapsed = cx.now.since(*probe.heard_at.get_or_insert(cx.now));
                let own = Starter {
                    seat: cx.me.seat,
                    clock: cx.now,
                    shards_clock: cx.clock,
                    has_waited: elapsed >= PATIENCE,
                    elapsed,
                    is_stale: cx.gate.hard_state().stale,
                    open_from: cx.open_from(),
                };
                match start_rules::fence(&clocks, own, cx.charter.timing()) {
                    Some(fence) => return Some(fence),
                    None => None,
                }
            }
        };
        if let Some(next) = next {
            (self.step, self.call_at) = (next, cx.now);
        }
        self.call(cx);
        None
    }

    /// Our `Hello` comes back to us signed, like any peer's, and then goes with each request for a page.
    fn call(&mut self, cx: &mut Context) {
        if cx.now >= self.call_at {
            self.call_at = cx.now + CALL_EVERY;
            let start = cx.gate.hard_state().start;
            match &mut self.step {
                Step::Probing(probe) | Step::Fencing(probe) => probe.send(cx),
                Step::Gathering(_) if cx.gate.hard_state().hello_of(cx.me.seat) == start => {}
                Step::Gathering(_) => {
                    cx.effects.tell_signed(
                        cx.me.shard.replicas(),
                        Statement::Hello(start),
                        Peer::Hello,
                    );
                }
            }
        }
        cx.wake_by(self.call_at);
    }
}

fn gather(cx: &mut Context) -> Step {
    if cx.gate.hard_state().stale {
        cx.gate.resume_at_newest_seal();
    }
    Step::Gathering(Box::default())
}

impl Lifecycle {
    pub fn note_damaged_log(&mut self) {
        self.log_is_damaged = true;
    }

    /// The log has been read.
    pub fn begin(&mut self, cx: &mut Context, table: &mut Table, epochs: &mut Epochs) {
        if self.log_is_damaged {
            // All that it said is forgotten, so that the log and memory agree again.
            cx.effects.clear_log();
            table.forget_all(cx);
            epochs.forget_seals();
            cx.ledger.rely_on_store();
            cx.gate.forget_past();
        }
        if cx.gate.hard_state().stale {
            self.find_stale(cx);
        }
        self.judge_empty_log(cx);
        // An outcome can end a doubt, which may be keeping us from a seal.
        resolve::resume(table);
    }

    /// Again whenever the chain has grown, which may show a newer key than ours.
    pub(super) fn judge_empty_log(&mut self, cx: &mut Context) {
        if cx.gate.footing() == Footing::New
            && !is_newest_key(cx, cx.me, cx.gate.tenure.seated().version)
        {
            self.find_stale(cx);
        }
    }

    /// Whatever has been gathered is gathered again, since fewer peers count now.
    pub(super) fn find_stale(&mut self, cx: &mut Context) {
        let Some(startup) = &mut self.startup else { return };
        cx.events.note(Event::FoundStale);
        cx.gate.become_stale();
        self.reviver.forget_checks();
        if !matches!(startup.step, Step::Probing(_)) {
            startup.step = gather(cx);
        }
    }

    /// We have been shown a `later` start of our own key. Nothing that we say counts until we are above it.
    pub(super) fn start_above(&mut self, cx: &mut Context, later: StartNumber) {
        if let Some(startup) =
            self.startup.as_mut().filter(|it| matches!(it.step, Step::Probing(_)))
        {
            startup.shown = startup.shown.max(later);
            return;
        }
        let Restarts { back_off, last_at } = &mut self.restarts;
        if cx.now > *last_at + 2 * LONGEST_BACK_OFF {
            *back_off = Duration::ZERO;
        }
        let not_before = cx.now + *back_off;
        (*back_off, *last_at) = ((*back_off * 2).clamp(FIRST_BACK_OFF, LONGEST_BACK_OFF), cx.now);
        cx.events.note(Event::StartedAgain);
        self.reviver.forget_checks();
        cx.gate.start_again();
        self.startup = Some(Box::new(Startup { shown: later, not_before, ..Startup::default() }));
    }

    /// Whether our peers have told us what our log is worth, and that they are of our history. Until then
    /// we neither give a hand-over nor copy their data.
    pub fn has_probed(&self) -> bool {
        self.startup.as_ref().is_none_or(|startup| !matches!(startup.step, Step::Probing(_)))
    }

    pub(super) fn gathering(&mut self) -> Option<&mut Gathering> {
        match &mut self.startup.as_mut()?.step {
            Step::Gathering(gathering) => Some(gathering),
            Step::Probing(_) | Step::Fencing(_) => None,
        }
    }

    pub(super) fn on_welcome(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        epochs: &mut Epochs,
        peer: ReplicaId,
        Welcome { nonce, clock, footing, position, seal }: Welcome,
    ) {
        let Some(startup) = &mut self.startup else { return };
        if let Step::Probing(probe) | Step::Fencing(probe) = &mut startup.step
            && probe.nonce == Some(nonce)
        {
            let remembers = matches!(footing, Footing::Starting | Footing::Started);
            probe
                .answers
                .insert(peer.seat, Answer { clock, is_stranger: remembers && position.is_none() });
            cx.hear_clock(peer, clock);
            self.reviver.note_footing(peer.seat, footing);
        }
        seal.into_iter().for_each(|seal| _ = epochs.offer_seal(cx, table, seal));
        position.into_iter().for_each(|signed| self.take_position(cx, signed));
    }

    /// Takes a start as far as it can go in this tick.
    pub fn step(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        epochs: &Epochs,
    ) {
        self.review_revival(cx, epochs);
        let Lifecycle { startup, reviver, .. } = self;
        let fence =
            startup.as_mut().and_then(|it| it.advance(cx, table, resolver, epochs, reviver));
        if let Some(fence) = fence {
            if cx.gate.hard_state().stale {
                cx.events.note(Event::Rejoined);
            }
            self.startup = None;
            cx.gate.finish_start(fence);
            cx.effects.sync_log();
            self.review_revival(cx, epochs);
        }
        cx.gate.note_applied(cx.ledger.applied());
        // A successor's first position lets another key be replaced, so it must have the data for good.
        if cx.gate.stage() == Stage::Started
            && cx.poll_durable()
            && cx.gate.run_from(cx.ledger.applied())
        {
            table.resume(cx);
        }
        // Peers are to hear at once that we no longer abstain.
        if cx.is_running() && cx.clock <= cx.gate.hard_state().fence {
            let left = cx.gate.hard_state().fence.since(cx.clock);
            cx.wake_by(cx.now + left + Duration::from_millis(1));
        }
    }
}
