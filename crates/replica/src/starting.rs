//! Finding out, on every start, whether the disk is current. Section 7 of the protocol.

use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, VOUCH};
use ledgerline_protocol::{Peer, Position, ReplicaId, Seal, Tag, Timestamp, Welcome};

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
    pub log_is_damaged: bool,
}

struct Answer {
    clock: Timestamp,
    stale: bool,
    seal: Option<Seal>,
}

impl Starting {
    pub fn new(nonce: Tag) -> Starting {
        let (next_hello, answers, proven, log_is_damaged) = Default::default();
        Starting { nonce, next_hello, answers, proven, log_is_damaged }
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn on_hello(&mut self, peer: ReplicaId, nonce: Tag) {
        let welcome = Welcome {
            nonce,
            clock: self.now,
            position: self.standing().witnessed[peer.seat].clone(),
            stale: self.is_known_stale(),
            seal: self.newest_seal().cloned(),
        };
        self.effects.tell(peer, Peer::Welcome(welcome));
    }

    fn is_known_stale(&self) -> bool {
        let found_now = |it: &Starting| it.log_is_damaged || it.proven > self.standing().position;
        // A key that is new to its seat takes over another's votes, as if it had lost them itself.
        self.standing().stale
            || self.standing().fence < self.amending.seated_at()
            || matches!(&self.stage, Stage::Starting(starting) if found_now(starting))
    }

    pub(crate) fn on_welcome(&mut self, peer: ReplicaId, welcome: Welcome) {
        let Welcome { nonce, clock, position, stale, seal } = welcome;
        let Stage::Starting(starting) = &mut self.stage else { return };
        if nonce != starting.nonce {
            return;
        }
        if let Some(Ok(signed)) = position.map(|signed| self.verifier.verify(self.me, signed)) {
            starting.proven = starting.proven.max(position_in(&signed).unwrap_or_default());
        }
        starting.answers[peer.seat] = Some(Answer { clock, stale, seal });
        self.peers.hear_clock(peer.seat, clock, self.now);
        self.read_clock();
    }

    pub(crate) fn start_up(&mut self) {
        let stale = self.is_known_stale();
        let Stage::Starting(starting) = &mut self.stage else { return };
        // A stale peer's clock is as good as any, but it cannot clear our disk.
        let counts = |answer: &Answer| stale || !answer.stale;
        if starting.answers.present().filter(|answer| counts(answer)).count() < CONSULTED {
            if self.now >= starting.next_hello {
                starting.next_hello = self.now + HELLO_EVERY;
                for peer in self
                    .me
                    .peers()
                    .filter(|it| !starting.answers[it.seat].as_ref().is_some_and(counts))
                {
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
            self.become_stale(fence.max(self.amending.seated_at()));
        } else {
            self.stage = Stage::Running;
            self.resume_unsettled();
        }
        let after_the_last =
            proven.max(self.standing().position).started + Duration::from_micros(1);
        // A liar may hold back a position from a lost disk. It started no later than the fence.
        let started = self.clock.max(after_the_last).max(self.standing().fence);
        self.standing_mut().position = Position { started, sequence: 0 };
        for seal in answers.0.into_iter().filter_map(|answer| answer?.seal) {
            self.offer_seal(seal);
        }
        self.forget_retired_positions();
        self.resume_at = self.standing().sealed;
        self.lease.next_beat = self.now;
        self.wake_by(self.now);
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
