//! Finding out, on every start, whether the disk is current.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Charter, Epoch, Memory, Peer, Position, PublicKey, ReplicaId, Seal, Seat, Tag, Tally,
    Timestamp, Welcome,
};

use super::Lifecycle;
use super::rejoin::Rejoin;
use super::witness::{self, position_in};
use crate::context::Context;
use crate::epoch::Epochs;
use crate::io::Event;
use crate::safety::clearing::Past;
use crate::safety::lease::LEASE;
use crate::txn::Transactions;

const HELLO_EVERY: Duration = Duration::from_millis(100);

/// How long the last peer is waited for, when it could take the place of one that has lost its disk.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Startup {
    /// Shows that an answer was given after this start.
    nonce: Tag,
    next_hello: Timestamp,
    answers: Tally<Answer>,
    /// The newest position of ours that a peer has shown.
    proven: Position,
    /// The newest seal that a peer has shown, if the seats depend on it.
    pub seal: Option<Seal>,
    /// The seats of the last tick, and so whose keys have sent what arrives in this one.
    senders: Option<Arc<Charter>>,
    /// When enough peers had first answered.
    heard_at: Option<Timestamp>,
    log_is_damaged: bool,
}

struct Answer {
    key: PublicKey,
    clock: Timestamp,
    memory: Memory,
    /// Whether it has witnessed any position in our seat.
    knows_us: bool,
    /// Whether we had all of its chain, and so could tell what its seal means for the seats.
    is_understood: bool,
    seal: Option<Seal>,
}

impl Startup {
    pub fn new(nonce: Tag) -> Startup {
        let (next_hello, answers, proven, seal, senders, heard_at, log_is_damaged) =
            Default::default();
        Startup { nonce, next_hello, answers, proven, seal, senders, heard_at, log_is_damaged }
    }

    /// The memories of the peers that are still the only ones to speak for their seats.
    fn memories(&self, cx: &Context, vouchers: &Charter) -> Tally<Memory> {
        let counts = |peer, answer: &Answer| {
            let is_plausible = match answer.memory {
                Memory::Since(seated_at) => cx.charter.admitted(&answer.key) == Some(seated_at),
                Memory::Whole | Memory::Lost => true,
            };
            let is_voucher = answer.key == vouchers.replica(cx.me.shard.replica(peer)).key;
            is_plausible && is_voucher && answer.is_understood
        };
        let answers = self.answers.iter().filter(|(peer, answer)| counts(*peer, answer));
        let mut memories: Tally<_> = answers.map(|(peer, answer)| (peer, answer.memory)).collect();
        if let Some(seat) = needless(cx, vouchers) {
            memories.insert(seat, Memory::Since(cx.gate.hard_state().seats_from));
        }
        memories
    }

    /// The peers that claim to remember all, and have never heard of us although we have had a lease.
    /// Of its 3 witnesses only the liar and an old disk can say so.
    fn strangers(&self, cx: &Context, memories: &Tally<Memory>) -> usize {
        let (hard, tenure) = (cx.gate.hard_state(), &cx.gate.tenure);
        // A retired key's positions may have been dropped, and a successor may be on that key's disk.
        let is_seated = hard.fence >= tenure.seated_at() && tenure.retired_at() == Timestamp::NEVER;
        let must_be_known = hard.has_had_lease && is_seated;
        let is_stranger = |(peer, answer): &(Seat, &Answer)| {
            must_be_known && !answer.knows_us && memories.get(*peer) == Some(&Memory::Whole)
        };
        self.answers.iter().filter(is_stranger).count()
    }

    /// Whether our peers may have been founded again without us. Then ours is the true history, which a
    /// copy would overwrite once they have pruned the seal that contradicts it.
    fn may_be_among(&self, strangers: usize, has_waited: bool) -> bool {
        let awaited = if has_waited { 0 } else { REPLICAS - 1 - self.answers.len() };
        strangers + awaited >= CONSULTED
    }

    fn has_waited(&mut self, now: Timestamp) -> bool {
        self.answers.len() >= CONSULTED && now >= *self.heard_at.get_or_insert(now) + PATIENCE
    }
}

impl Lifecycle {
    pub fn note_damaged_log(&mut self) {
        self.startup.as_mut().expect("the log is read before the start").log_is_damaged = true;
    }

    pub fn on_hello(&self, cx: &mut Context, epochs: &Epochs, peer: ReplicaId, nonce: Tag) {
        let welcome = Welcome {
            nonce,
            clock: cx.now,
            position: cx.gate.hard_state().witnessed.get(peer.seat).cloned(),
            memory: self.memory(cx),
            charter: cx.charter.version(),
            seal: epochs.newest_seal(cx).cloned(),
        };
        cx.effects.tell(peer, Peer::Welcome(welcome));
    }

    fn memory(&self, cx: &Context) -> Memory {
        match (self.is_stale(cx), self.may_have_forgotten(cx)) {
            (false, _) => Memory::Whole,
            (true, true) => Memory::Lost,
            (true, false) => Memory::Since(cx.gate.tenure.seated_at()),
        }
    }

    /// Whether we need a hand-over before we may serve.
    fn is_stale(&self, cx: &Context) -> bool {
        // A key that is new to its seat takes over another's votes, as if it had lost them itself.
        cx.gate.hard_state().stale
            || cx.gate.hard_state().fence < cx.gate.tenure.seated_at()
            || self.has_found_a_loss(cx)
    }

    /// Whether this very start has shown that the disk lost something.
    fn has_found_a_loss(&self, cx: &Context) -> bool {
        let found = |it: &Startup| it.log_is_damaged || it.proven > cx.gate.hard_state().position;
        self.startup.as_deref().is_some_and(found)
    }

    /// Whether this key, and not just its predecessor, may have signed what it no longer knows of.
    pub(super) fn may_have_forgotten(&self, cx: &Context) -> bool {
        let seated_at = cx.gate.tenure.seated_at();
        let is_newcomer =
            seated_at > Timestamp::default() && cx.gate.hard_state().fence <= seated_at;
        self.has_found_a_loss(cx) || (cx.gate.hard_state().stale && !is_newcomer)
    }

    pub fn on_welcome(&mut self, cx: &mut Context, peer: ReplicaId, welcome: Welcome) {
        let Welcome { nonce, clock, position, memory, charter, seal } = welcome;
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.note_memory_of(peer.seat, nonce, memory));
        seal.iter().for_each(|seal| self.see_seal_while_starting(cx, seal));
        let Some(startup) = &mut self.startup else { return };
        let Some(senders) = startup.senders.as_ref().filter(|_| nonce == startup.nonce) else {
            return;
        };
        let (key, is_understood) = (senders.replica(peer).key, charter <= cx.charter.version());
        let knows_us = position.is_some();
        if let Some(Ok(signed)) = position.map(|signed| cx.verifier.verify(cx.me, signed)) {
            let ours = position_in(&signed).filter(|it| it.started >= cx.gate.tenure.seated_at());
            startup.proven = startup.proven.max(ours.unwrap_or_default());
        }
        let answer = Answer { key, clock, memory, knows_us, is_understood, seal };
        let sealed = answer.seal.as_ref().map_or(Epoch(0), |seal| seal.report.epoch);
        startup.answers.insert(peer.seat, answer);
        cx.hear_clock(peer, clock);
        // Our first vote may come before its first beacon.
        if memory == Memory::Whole {
            let as_of = clock.min(cx.clock);
            self.note_standing(cx, peer, sealed, as_of);
        }
    }

    pub fn start_up(&mut self, cx: &mut Context, txns: &mut Transactions, epochs: &mut Epochs) {
        let (stale, forgot) = (self.is_stale(cx), self.may_have_forgotten(cx));
        let (seats, vouchers) = (self.seats(cx).clone(), self.vouchers(cx));
        let past =
            Past { seats_from: cx.gate.hard_state().seats_from, unsealed: self.unsealed(cx) };
        let Some(startup) = &mut self.startup else { return };
        startup.senders = Some(seats);
        let memories = startup.memories(cx, vouchers);
        let (strangers, has_waited) =
            (startup.strangers(cx, &memories), startup.has_waited(cx.now));
        if strangers == REPLICAS - 1 {
            return cx.ledger.note_fork();
        }
        // One that knows of its loss needs only clocks, and any peer's is as good as another's.
        let has_enough = match forgot {
            true => startup.answers.len() >= CONSULTED,
            false => {
                past.is_cleared_by(&memories, has_waited)
                    && !startup.may_be_among(strangers, has_waited)
            }
        };
        if !has_enough {
            if cx.now >= startup.next_hello {
                startup.next_hello = cx.now + HELLO_EVERY;
                // Even one that has answered may since have seen a seal that changes the seats.
                for peer in cx.me.peers() {
                    cx.effects.tell(peer, Peer::Hello { nonce: startup.nonce });
                }
            }
            return cx.wake_by(startup.next_hello);
        }

        let Startup { nonce, answers, proven, seal, .. } =
            *self.startup.take().expect("we are starting");
        if stale {
            // The second latest of our peers' clocks lies between two honest ones. Whatever our own said,
            // we signed about no time more than a lease and the skew past an honest one's reading.
            let clocks = answers.by(|answer| Some(answer.clock));
            let latest = clocks.reached_by(VOUCH).expect("enough peers have answered");
            let fence = latest + LEASE + 2 * cx.charter.timing().skew();
            // A newcomer that has signed nothing must speak for all of its time: no one else can.
            let unvouched = past.unvouched_through(&memories).unwrap_or_default();
            let fence = if forgot { fence } else { unvouched };
            let fence = fence.max(cx.gate.tenure.seated_at());
            become_stale(cx, txns, epochs, fence);
            self.rejoin = Some(Box::new(Rejoin::after(nonce.wrapping_add(1))));
        } else {
            past.unvouched_through(&memories).into_iter().for_each(|it| cx.gate.fence_off(it));
            cx.gate.resume();
            txns.resume(cx);
        }
        self.begin_positions(cx, txns, proven);
        for seal in answers.words().filter_map(|answer| answer.seal.clone()).chain(seal) {
            epochs.offer_seal(cx, txns, seal);
        }
        witness::forget_retired_positions(cx);
        cx.gate.resume_at_newest_seal();
        cx.wake_by(cx.now);
    }

    fn begin_positions(&mut self, cx: &mut Context, txns: &mut Transactions, proven: Position) {
        let after_the_last =
            proven.max(cx.gate.hard_state().position).started + Duration::from_micros(1);
        // A position counts only if it started in its key's time, which may be over unknown to us.
        self.review_doubt(cx, txns);
        let clock = if cx.gate.tenure.speaks_for(cx.clock) { cx.clock } else { after_the_last };
        // A liar may hold back a position from a lost disk. It started no later than the fence.
        let started = clock.max(after_the_last).max(cx.gate.hard_state().fence);
        cx.gate.begin_positions(started);
    }
}

/// The seat whose answer we need not wait for. By our disk we no longer relied on its old key, and while
/// that key is among the `vouchers`, its successor has witnessed nothing.
fn needless(cx: &Context, vouchers: &Charter) -> Option<Seat> {
    let relied_on = cx.charter.at(cx.gate.hard_state().seats_from);
    let mut retired = vouchers.rekeyed_by(relied_on.terms());
    let peer = retired.find(|it| it.shard == cx.me.shard && *it != cx.me)?;
    (vouchers.version() < relied_on.version()).then_some(peer.seat)
}

/// Forgets all that a stale log said, so that the log and memory agree again.
fn become_stale(cx: &mut Context, txns: &mut Transactions, epochs: &mut Epochs, fence: Timestamp) {
    cx.events.note(Event::FoundStale);
    cx.effects.clear_log();
    txns.forget_all(cx);
    epochs.forget_seals();
    // What was applied from that log now depends on the store alone.
    cx.ledger.rely_on_store();
    cx.gate.become_stale(fence);
}
