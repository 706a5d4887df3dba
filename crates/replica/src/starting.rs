//! Finding out, on every start, whether the disk is current. Section 7 of the protocol.

use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, VOUCH};
use ledgerline_protocol::{Epoch, Peer, Position, ReplicaId, Seal, Tag, Timestamp, Welcome};

use crate::peers::{BySeat, reached_by};
use crate::replica::Stage;
use crate::witnessing::position_in;
use crate::{Event, Replica, Store};

const HELLO_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Starting {
    /// Shows that an answer was given after this start.
    nonce: Tag,
    next_hello: Timestamp,
    answers: BySeat<Option<Answer>>,
    /// The newest position of ours that a peer has shown.
    proven: Position,
    /// A seal that a peer has shown, if the seats depend on it.
    pub sealed: Epoch,
    pub log_is_damaged: bool,
}

struct Answer {
    clock: Timestamp,
    stale: bool,
    charter: u32,
    seal: Option<Seal>,
}

impl Starting {
    pub fn new(nonce: Tag) -> Starting {
        let (next_hello, answers, proven, sealed, log_is_damaged) = Default::default();
        Starting { nonce, next_hello, answers, proven, sealed, log_is_damaged }
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn on_hello(&mut self, peer: ReplicaId, nonce: Tag) {
        let welcome = Welcome {
            nonce,
            clock: self.now,
            position: self.standing().witnessed[peer.seat].clone(),
            stale: self.is_stale() || self.is_retired(),
            charter: self.charter.version(),
            seal: self.newest_seal().cloned(),
        };
        self.effects.tell(peer, Peer::Welcome(welcome));
    }

    /// Whether we need a hand-over before we may serve.
    fn is_stale(&self) -> bool {
        // A key that is new to its seat takes over another's votes, as if it had lost them itself.
        self.standing().stale
            || self.standing().fence < self.amending.seated_at()
            || self.has_found_a_loss()
    }

    /// Whether this very start has shown that the disk lost something.
    fn has_found_a_loss(&self) -> bool {
        let found = |it: &Starting| it.log_is_damaged || it.proven > self.standing().position;
        matches!(&self.stage, Stage::Starting(starting) if found(starting))
    }

    /// Whether this key, and not just its predecessor, may have signed what it no longer knows of.
    fn may_have_forgotten(&self) -> bool {
        let seated_at = self.amending.seated_at();
        let is_newcomer = seated_at > Timestamp::default() && self.standing().fence <= seated_at;
        self.has_found_a_loss() || (self.standing().stale && !is_newcomer)
    }

    pub(crate) fn on_welcome(&mut self, peer: ReplicaId, welcome: Welcome) {
        let Welcome { nonce, clock, position, stale, charter, seal } = welcome;
        seal.iter().for_each(|seal| self.see_seal_while_starting(seal));
        let Stage::Starting(starting) = &mut self.stage else { return };
        if nonce != starting.nonce {
            return;
        }
        if let Some(Ok(signed)) = position.map(|signed| self.verifier.verify(self.me, signed)) {
            let ours = position_in(&signed).filter(|it| it.started >= self.amending.seated_at());
            starting.proven = starting.proven.max(ours.unwrap_or_default());
        }
        starting.answers[peer.seat] = Some(Answer { clock, stale, charter, seal });
        self.peers.hear_clock(peer.seat, clock, self.now);
        self.read_clock();
    }

    pub(crate) fn start_up(&mut self) {
        let (stale, forgot) = (self.is_stale(), self.may_have_forgotten());
        let Stage::Starting(starting) = &mut self.stage else { return };
        // A stale peer's clock is as good as any, but it cannot clear our disk.
        let counts = |answer: &Answer| forgot || !answer.stale;
        if starting.answers.present().filter(|answer| counts(answer)).count() < CONSULTED {
            if self.now >= starting.next_hello {
                starting.next_hello = self.now + HELLO_EVERY;
                // Even one that has answered may since have seen a seal that changes the seats.
                for peer in self.me.peers() {
                    self.effects.tell(peer, Peer::Hello { nonce: starting.nonce });
                }
            }
            let next_hello = starting.next_hello;
            return self.wake_by(next_hello);
        }

        let (answers, proven) = (std::mem::take(&mut starting.answers), starting.proven);
        if stale {
            // Of the two latest clocks one is honest. All that we signed before was about a time no
            // later than our own clock then, which was within the skew of the median, and so of it.
            let clocks = answers.present().map(|answer| answer.clock).chain([self.now]);
            let latest = reached_by(VOUCH, clocks).expect("enough peers have answered");
            let fence = latest + 2 * self.charter.timing().skew();
            // A newcomer that has signed nothing must speak for all of its time: no one else can.
            let fence = if forgot { fence } else { Timestamp::default() };
            self.become_stale(fence.max(self.amending.seated_at()));
        } else {
            self.stage = Stage::Running;
            self.resume_unsettled();
        }
        self.begin_positions(proven, &answers);
        for seal in answers.0.into_iter().filter_map(|answer| answer?.seal) {
            self.offer_seal(seal);
        }
        self.forget_retired_positions();
        self.resume_at = self.standing().sealed;
        self.next_beat = self.now;
        self.wake_by(self.now);
    }

    fn begin_positions(&mut self, proven: Position, answers: &BySeat<Option<Answer>>) {
        let after_the_last =
            proven.max(self.standing().position).started + Duration::from_micros(1);
        // A position counts only if it started in its key's time, which may be over unknown to us.
        self.review_doubt();
        let theirs = reached_by(VOUCH, answers.present().map(|answer| answer.charter));
        let is_seated =
            self.amending.speaks_for(self.clock) && theirs <= Some(self.charter.version());
        let clock = if is_seated { self.clock } else { after_the_last };
        // A liar may hold back a position from a lost disk. It started no later than the fence.
        let started = clock.max(after_the_last).max(self.standing().fence);
        self.standing_mut().position = Position { started, sequence: 0 };
    }

    /// Forgets all that a stale log said, so that the log and memory agree again.
    fn become_stale(&mut self, fence: Timestamp) {
        self.events.note(Event::FoundStale);
        self.effects.clear_log();
        while let Some(stamp) = self.transactions.first() {
            self.evict(stamp);
        }
        self.ledger.clear_spill();
        self.sealing = Default::default();
        // What was applied from that log now depends on the store alone.
        self.rely_on_store();
        let standing = self.standing_mut();
        (standing.stale, standing.fence) = (true, standing.fence.max(fence));
        self.stage = Stage::Rejoining(Box::default());
    }

    fn resume_unsettled(&mut self) {
        for stamp in self.unsettled.clone() {
            if self.transactions[&stamp].lacks_committed_part() {
                self.fetch(stamp);
            } else {
                self.watch(stamp);
            }
        }
    }
}
