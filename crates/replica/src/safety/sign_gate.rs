//! **Invariant: a replica signs nothing about a time for which it may have forgotten what it said.**
//!
//! Every statement passes [`Gate::may_sign`] on its way out, whatever produced it. A replica that finds
//! its disk stale sets a *fence* past all that it can have signed, and stays silent about that time
//! for good. To the other replicas it has then merely been slow. The hard state only moves forward.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Charter, Epoch, Phase, Position, PublicKey, Report, Seat, Signed, Statement, Tally, Timestamp,
    Verified,
};

use super::lease::Lease;
use super::seal_rules;
use super::tenure::Tenure;

/// A replica that is catching up goes on serving while it is no more than this many epochs behind.
pub(crate) const TOLERATED_LAG_EPOCHS: u64 = 4;

/// A lease mostly lapses because ticks are long. For this long afterwards a replica goes on taking
/// in parts and outcomes, since having to fetch or copy them all would only add to its load.
const BRIEF_LAPSE: Duration = Duration::from_secs(2);

/// The bound on readers' marks is raised by this much at a time. So it is seldom logged, and a
/// replica that restarts at once refuses writes for no longer than this.
const MARKS_COVERED_AHEAD: Duration = Duration::from_millis(100);

/// All that a replica must remember apart from transactions. It is logged whole whenever any of it
/// changes, so that pruning can drop every earlier copy.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HardState {
    pub position: Position,
    /// It will never again cast a first vote to commit in this epoch, or before.
    pub closed: Epoch,
    /// It has reported on this epoch, and so will cast no late vote there either.
    pub reported: Epoch,
    /// It has seen this epoch's seal, and so may have pruned its votes up to here.
    pub sealed: Epoch,
    /// It signs nothing about this time, or before.
    pub fence: Timestamp,
    /// It has cleared no reader at a later time. After a restart this stands in for its marks.
    pub marked_through: Timestamp,
    /// It has found its disk stale or empty, and has not rejoined yet.
    pub stale: bool,
    /// Its lease rests on no key whose seat ended at this time, or before.
    pub seats_from: Timestamp,
    /// Each peer's newest position.
    pub witnessed: Tally<Signed>,
    /// The latest fence for which it has given each peer a hand-over.
    pub handed_over: Tally<Timestamp>,
    /// Peers have witnessed this very log, so some of them know of it.
    pub has_had_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It does not know yet whether its disk is current, and must not write to its log.
    Starting,
    /// Its disk was stale, and it awaits a hand-over.
    Rejoining,
    Running,
}

/// The clocks, and the newest seal, at the moment of signing.
pub(crate) struct Moment {
    pub now: Timestamp,
    pub shard_clock: Timestamp,
    pub sealed: Option<Report>,
}

pub(crate) struct Gate {
    pub lease: Lease,
    pub tenure: Tenure,
    stage: Stage,
    hard: HardState,
    is_unlogged: bool,
    /// It may not serve until the store has reached this epoch.
    resume_at: Epoch,
    is_catching_up: bool,
}

/// Whether `time` is behind the `fence` of a key that was `seated_at` some time. A fence at the start of
/// its tenure is only for its predecessor's votes, and that moment is the first that is its own.
pub(super) fn is_behind(fence: Timestamp, seated_at: Timestamp, time: Timestamp) -> bool {
    time < fence || (time == fence && fence != seated_at)
}

impl Gate {
    pub fn new(charter: &Charter, key: &PublicKey) -> Gate {
        Gate {
            lease: Lease::default(),
            tenure: Tenure::new(charter, key),
            stage: Stage::Starting,
            // Only a log can say otherwise, so an empty one is a lost one.
            hard: HardState { stale: true, ..HardState::default() },
            is_unlogged: false,
            resume_at: Epoch(0),
            is_catching_up: false,
        }
    }

    pub fn may_sign(&self, statement: &Statement, charter: &Charter, moment: &Moment) -> bool {
        let earliest_time = statement.time(charter);
        match (statement, moment.sealed) {
            (Statement::Position(_), _) => return true,
            _ if !self.tenure.speaks_for(earliest_time) => return false,
            // It repeats what a seal says, whatever we may have forgotten.
            (Statement::Report(report), Some(sealed))
                if seal_rules::is_proved_by(*report, sealed) =>
            {
                return self.lease.holds(moment.now);
            }
            _ => {}
        }
        self.stage == Stage::Running
            && self.lease.holds(moment.now)
            && !self.is_fenced(earliest_time)
            && earliest_time <= moment.shard_clock.max(charter.end_of(self.hard.closed))
    }

    /// Whether we may have lost votes about `time`.
    pub fn is_fenced(&self, time: Timestamp) -> bool {
        is_behind(self.hard.fence, self.tenure.seated_at(), time)
    }

    /// Only a replica that is [`Phase::Serving`] votes, or answers reads.
    pub fn phase(&self, now: Timestamp, applied: Epoch) -> Phase {
        let far_behind = self.is_catching_up && self.hard.sealed > applied + TOLERATED_LAG_EPOCHS;
        match self.stage {
            Stage::Starting => Phase::Starting,
            Stage::Rejoining => Phase::Rejoining,
            Stage::Running if applied < self.resume_at || far_behind => Phase::CatchingUp,
            Stage::Running if !self.lease.holds(now) => Phase::Isolated,
            Stage::Running => Phase::Serving,
        }
    }

    /// Whether we serve, or probably will in a moment.
    pub fn is_listening(&self, now: Timestamp, applied: Epoch) -> bool {
        match self.phase(now, applied) {
            Phase::Isolated => self.lease.holds(now - BRIEF_LAPSE),
            phase => phase == Phase::Serving,
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn hard_state(&self) -> &HardState {
        &self.hard
    }

    pub fn resume_at(&self) -> Epoch {
        self.resume_at
    }

    /// We will not serve until the store has reached the newest seal that we have seen.
    pub fn resume_at_newest_seal(&mut self) {
        self.resume_at = self.hard.sealed;
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.is_catching_up = is_catching_up;
    }

    /// Our peers have shown that our disk is current.
    pub fn resume(&mut self) {
        assert!(self.stage == Stage::Starting && !self.hard.stale, "a stale disk must rejoin");
        self.stage = Stage::Running;
    }

    pub fn become_stale(&mut self, fence: Timestamp) {
        self.stage = Stage::Rejoining;
        let hard = self.change();
        (hard.stale, hard.fence) = (true, hard.fence.max(fence));
        hard.has_had_lease = false;
    }

    /// Our disk is current for later times. What we said up to `fence` is sealed, whatever it was.
    pub fn fence_off(&mut self, fence: Timestamp) {
        self.change().fence = fence.max(self.hard.fence);
    }

    /// These seats have passed to other keys by the time `from`.
    pub fn change_seats(&mut self, from: Timestamp, seats: impl Iterator<Item = Seat>) {
        seats.for_each(|seat| self.lease.forget(seat));
        self.change().seats_from = from;
    }

    /// We have taken over all that we may have voted for behind the fence.
    pub fn rejoin(&mut self) {
        assert_eq!(self.stage, Stage::Rejoining);
        self.stage = Stage::Running;
        self.resume_at_newest_seal();
        self.change().stale = false;
    }

    pub fn close_through(&mut self, epoch: Epoch) {
        assert!(epoch > self.hard.closed, "a closed epoch never opens again");
        self.change().closed = epoch;
    }

    pub fn cover_mark(&mut self, at: Timestamp) {
        if at > self.hard.marked_through {
            self.change().marked_through = at + MARKS_COVERED_AHEAD;
        }
    }

    pub fn note_reported(&mut self, epoch: Epoch) {
        if epoch > self.hard.reported {
            self.change().reported = epoch;
        }
    }

    pub fn note_handed_over(&mut self, peer: Seat, fence: Timestamp) {
        if self.hard.handed_over.get(peer) < Some(&fence) {
            self.change().handed_over.insert(peer, fence);
        }
    }

    pub fn note_sealed(&mut self, epoch: Epoch) {
        if epoch > self.hard.sealed {
            self.change().sealed = epoch;
        }
    }

    pub fn begin_positions(&mut self, started: Timestamp) {
        assert!(started >= self.hard.position.started, "positions never go back");
        self.change().position = Position { started, sequence: 0 };
    }

    pub fn next_position(&mut self, now: Timestamp) -> Position {
        self.change().position.sequence += 1;
        self.lease.note_sent(self.hard.position, now);
        self.hard.position
    }

    pub fn note_lease(&mut self) {
        if !self.hard.has_had_lease {
            self.change().has_had_lease = true;
        }
    }

    pub fn witness(&mut self, position: Verified<Signed>) {
        self.change().witnessed.insert(position.signature.seat, position.into_inner());
    }

    pub fn forget_witnessed(&mut self, seat: Seat) {
        self.change().witnessed.remove(seat);
    }

    /// The store, or a seal earlier in the log, may already have shown us more than was `logged`.
    pub fn replay(&mut self, logged: HardState) {
        let hard = self.change();
        let (closed, sealed) = (hard.closed.max(logged.closed), hard.sealed.max(logged.sealed));
        *hard = HardState { closed, sealed, ..logged };
    }

    /// The hard state, if it has changed. It must be logged before anything of this tick is signed.
    pub fn take_unlogged(&mut self) -> Option<HardState> {
        std::mem::take(&mut self.is_unlogged).then(|| self.hard.clone())
    }

    fn change(&mut self) -> &mut HardState {
        self.is_unlogged = true;
        &mut self.hard
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Decision, Stamp};
    use ledgerline_samples::{TS, charter, replica};

    use super::*;
    use crate::safety::lease::LEASE;

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// One whose position has just been witnessed, at `TS`.
    fn witnessed() -> Gate {
        let mut gate = Gate::new(charter(), &charter().replica(replica(0, 0)).key);
        gate.replay(HardState::default());
        let position = gate.next_position(TS);
        replica(0, 0).peers().for_each(|peer| _ = gate.lease.acknowledge(peer.seat, position));
        gate
    }

    fn may_vote(gate: &Gate, ts: Timestamp, now: Timestamp) -> bool {
        let stamp = Stamp { ts, ..Stamp::default() };
        let vote = Statement::Vote { stamp, decision: Decision::Commit };
        gate.may_sign(&vote, charter(), &Moment { now, shard_clock: now, sealed: None })
    }

    #[test]
    fn it_signs_only_while_running_under_a_lease_and_never_about_the_future() {
        let mut gate = witnessed();
        assert!(!may_vote(&gate, TS, TS));
        gate.resume();
        for (ts, now, may) in
            [(TS, TS, true), (TS + MICROSECOND, TS, false), (TS, TS + LEASE, false)]
        {
            assert_eq!(may_vote(&gate, ts, now), may, "about {ts:?} at {now:?}");
        }
    }

    #[test]
    fn after_a_loss_it_signs_only_past_its_fence_and_only_once_it_has_rejoined() {
        let (mut gate, later) = (witnessed(), TS + MICROSECOND);
        gate.become_stale(TS);
        gate.become_stale(TS - LEASE);
        assert!(!may_vote(&gate, later, later));
        gate.rejoin();
        assert!(may_vote(&gate, later, later) && !may_vote(&gate, TS, later));
    }
}
