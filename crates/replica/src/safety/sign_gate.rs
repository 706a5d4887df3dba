//! **Invariant: a replica signs nothing that could contradict an earlier start of its own in any quorum.**
//!
//! Every statement passes [`Gate::may_sign`] on its way out, whatever produced it. Until a start has its
//! hand-overs, it signs only its `Hello`, and outcomes, which are true whoever remembers them. It then has a
//! *fence*, past all that an earlier start can have had a quorum for. Up to there it neither votes yes nor acks
//! round 0, since it may have closed that epoch, cleared a reader or voted no. The hard state only moves forward.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Charter, Epoch, Footing, Position, PublicKey, Seat, Signed, StartNumber, Statement, Tally,
    Timestamp, Verified, Viewpoint,
};

use super::lease::Lease;
use super::revival::RevivalMark;
use super::tenure::Tenure;

/// A replica that is catching up goes on serving while it is no more than this many epochs behind.
pub(crate) const TOLERATED_LAG_EPOCHS: u64 = 4;

/// The bound on readers' marks is raised by this much at a time, so that it is seldom logged.
const MARKS_COVERED_AHEAD: Duration = Duration::from_millis(100);

/// All that a replica must remember apart from transactions. It is logged whole whenever any of it
/// changes, so that pruning can drop every earlier copy. The default is that of an empty log.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HardState {
    /// The newest number that it has taken.
    pub start: StartNumber,
    pub position: Position,
    /// It will never again vote yes in this epoch, or before.
    pub closed: Epoch,
    /// It has seen this epoch's seal, and so may have pruned its entries up to here.
    pub sealed: Epoch,
    /// It neither votes yes nor acks round 0 on this time, or before.
    pub fence: Timestamp,
    /// It has cleared no reader at a later time. After a restart this stands in for its marks.
    pub marked_through: Timestamp,
    /// The log records a founding, or a finished start.
    pub has_past: bool,
    /// It has found its log stale, and has not finished a start since.
    pub stale: bool,
    /// It has gone by the charter that begins at this time.
    pub seats_from: Timestamp,
    /// Each seat's newest `Hello`. Its own is that of `start`, once that has been signed.
    pub hellos: Tally<Signed>,
    /// Each peer's newest position.
    pub positions: Tally<Signed>,
    /// Three peers have logged a position of this very log, so some of them know of it.
    pub has_been_echoed: bool,
}

impl HardState {
    /// That of a log which lacks nothing that its replica has signed in this format.
    pub fn founded() -> HardState {
        HardState { has_past: true, ..HardState::default() }
    }

    /// The newest start of a seat that it has a `Hello` of.
    pub fn hello_of(&self, seat: Seat) -> StartNumber {
        self.hellos.get(seat).and_then(start_in).unwrap_or_default()
    }

    pub fn position_of(&self, seat: Seat) -> Position {
        self.positions.get(seat).and_then(position_in).unwrap_or_default()
    }
}

pub(crate) fn start_in(hello: &Signed) -> Option<StartNumber> {
    match hello.statement {
        Statement::Hello(start) => Some(start),
        _ => None,
    }
}

pub(crate) fn position_in(signed: &Signed) -> Option<Position> {
    match signed.statement {
        Statement::Position(position) => Some(position),
        _ => None,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// It lacks its hand-overs, or its fence.
    Starting,
    /// It has yet to apply the newest seal among them, which may hold a change to the charter.
    Started,
    Running,
}

pub(crate) struct Gate {
    pub lease: Lease,
    pub tenure: Tenure,
    stage: Stage,
    hard: HardState,
    is_unlogged: bool,
    /// The start numbers in `hard`, which every clearance and quiet answer needs.
    viewpoint: Viewpoint,
    seat: Seat,
    /// It may not serve until the store has reached this epoch.
    resume_at: Epoch,
    is_catching_up: bool,
    /// Its parent's last epoch, until the store has that.
    awaited: Option<Epoch>,
    /// Only until a start has applied its seal.
    revival_mark: Option<RevivalMark>,
}

impl Gate {
    pub fn new(charter: &Charter, seat: Seat, key: &PublicKey) -> Gate {
        Gate {
            lease: Lease::default(),
            tenure: Tenure::new(charter, key),
            stage: Stage::Starting,
            hard: HardState::default(),
            is_unlogged: false,
            viewpoint: Viewpoint::default(),
            seat,
            resume_at: Epoch(0),
            is_catching_up: false,
            awaited: None,
            revival_mark: None,
        }
    }

    /// The shard's history begins after `origin`, and is its parent's through the epoch `inherited`.
    pub fn begin_after(&mut self, origin: Epoch, inherited: Epoch) {
        (self.hard.closed, self.hard.sealed) = (inherited, origin);
        self.awaited = Some(inherited).filter(|it| *it > origin);
    }

    pub fn note_applied(&mut self, applied: Epoch) {
        self.awaited.take_if(|inherited| applied >= *inherited);
    }

    /// `clock` is the shard's, at the moment of signing.
    pub fn may_sign(&self, statement: &Statement, charter: &Charter, clock: Timestamp) -> bool {
        let time = statement.time(charter);
        let has_come = time <= clock.max(charter.end_of(self.hard.closed));
        let may_speak = self.stage == Stage::Running && self.tenure.speaks_for(time) && has_come;
        match *statement {
            Statement::Hello(start) => start == self.hard.start,
            Statement::Position(_) => self.stage == Stage::Running,
            Statement::Outcome { .. } => self.has_number() && self.tenure.speaks_for(time),
            // In a gap, the seal that it has yet to apply may need its reports.
            Statement::Report(report) => {
                self.stage >= Stage::Started
                    && self.tenure.speaks_for(time)
                    && report.epoch <= self.hard.closed
            }
            Statement::Vote { round: 0, .. } | Statement::Ack { round: 0, .. } => {
                may_speak && !self.is_fenced(time)
            }
            Statement::Vote { .. } | Statement::Ack { .. } => may_speak,
            Statement::Format6(_) => false,
        }
    }

    /// Whether an earlier start may have left round 0 of a part at this `time`, unknown to us. A child that
    /// lacks its parent's data is fenced for all time: it can still say no, so that no one waits for it.
    pub fn is_fenced(&self, time: Timestamp) -> bool {
        time <= self.hard.fence || self.awaited.is_some()
    }

    /// Whether our key has ever taken a number. No root of ours counts without one.
    fn has_number(&self) -> bool {
        self.hard.start.seated() == self.tenure.seated().version
    }

    pub fn viewpoint(&self, charter: &Charter) -> Viewpoint {
        Viewpoint { chain: charter.version(), ..self.viewpoint }
    }

    fn review_viewpoint(&mut self) {
        for seat in Seat::all() {
            self.viewpoint.starts[seat.index()] = self.hard.hello_of(seat);
        }
        self.viewpoint.starts[self.seat.index()] = self.hard.start;
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn footing(&self) -> Footing {
        match self.stage {
            Stage::Started | Stage::Running => Footing::Started,
            Stage::Starting if self.hard.stale => Footing::Stale,
            Stage::Starting if self.hard.has_past => Footing::Starting,
            Stage::Starting => Footing::New,
        }
    }

    /// Whether a store that has `applied` an epoch is too far behind the seals to serve from.
    pub fn is_behind(&self, applied: Epoch) -> bool {
        let is_far = self.is_catching_up && self.hard.sealed > applied + TOLERATED_LAG_EPOCHS;
        (applied < self.resume_at || is_far) && !self.lacks_only_its_parents_seals()
    }

    /// Such a child goes on saying no. It is fenced, and those seals hold no later change than its birth.
    fn lacks_only_its_parents_seals(&self) -> bool {
        self.awaited.is_some_and(|inherited| self.hard.sealed <= inherited)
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

    pub fn become_stale(&mut self) {
        assert_eq!(self.stage, Stage::Starting, "only a start looks at its log");
        let hard = self.change();
        (hard.stale, hard.has_been_echoed) = (true, false);
    }

    /// Takes a number above the one that we have, and above a `known` one of our key.
    pub fn take_number(&mut self, known: StartNumber, now: Timestamp, random: u64) -> StartNumber {
        assert_eq!(self.stage, Stage::Starting, "a number is for one start");
        let time = now.max(known.max(self.hard.start).time() + Duration::from_micros(1));
        self.change().start = StartNumber::new(self.tenure.seated().version, time, random);
        self.review_viewpoint();
        self.hard.start
    }

    /// The mark, while it may still let this start end.
    pub fn revival_mark(&self) -> Option<RevivalMark> {
        self.revival_mark.filter(|_| self.stage == Stage::Starting)
    }

    /// Whether a revival lets us copy from `seat` with one source fewer.
    pub fn trusts(&self, seat: Seat) -> bool {
        self.revival_mark.is_some_and(|mark| mark.trusts(seat))
    }

    pub fn take_revival_mark(&mut self, mark: RevivalMark) {
        self.revival_mark = Some(mark);
    }

    pub fn drop_revival_mark(&mut self) {
        self.revival_mark = None;
    }

    /// We have a quorum of hand-overs, or every witness's, and have read our peers' clocks since.
    pub fn finish_start(&mut self, fence: Timestamp) {
        assert_eq!(self.stage, Stage::Starting);
        self.stage = Stage::Started;
        self.resume_at_newest_seal();
        let hard = self.change();
        (hard.stale, hard.has_past, hard.fence) = (false, true, hard.fence.max(fence));
        hard.position = Position { start: hard.start, sequence: 0 };
    }

    /// Says whether a store that has `applied` an epoch has just let us begin to vote.
    pub fn run_from(&mut self, applied: Epoch) -> bool {
        let begins = self.stage == Stage::Started
            && (applied >= self.resume_at || self.lacks_only_its_parents_seals());
        if begins {
            self.stage = Stage::Running;
            self.drop_revival_mark();
        }
        begins
    }

    /// Our key has a later start than this one.
    pub fn start_again(&mut self) {
        self.revival_mark = self.revival_mark();
        self.stage = Stage::Starting;
    }

    pub fn follow_seats(&mut self, from: Timestamp) {
        if from > self.hard.seats_from {
            self.change().seats_from = from;
        }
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

    pub fn note_sealed(&mut self, epoch: Epoch) {
        if epoch > self.hard.sealed {
            self.change().sealed = epoch;
        }
    }

    pub fn advance_position(&mut self) {
        self.change().position.sequence += 1;
    }

    pub fn note_echoed(&mut self) {
        if !self.hard.has_been_echoed {
            self.change().has_been_echoed = true;
        }
    }

    pub fn keep_hello(&mut self, hello: Verified<Signed>) {
        let seat = hello.signature.seat;
        assert!(start_in(&hello) > Some(self.hard.hello_of(seat)), "numbers never go back");
        self.change().hellos.insert(seat, hello.into_inner());
        self.review_viewpoint();
    }

    pub fn keep_position(&mut self, position: Verified<Signed>) {
        self.change().positions.insert(position.signature.seat, position.into_inner());
    }

    /// The store, or a seal earlier in the log, may already have shown us more than was `logged`.
    pub fn replay(&mut self, logged: HardState) {
        let hard = self.change();
        let (closed, sealed) = (hard.closed.max(logged.closed), hard.sealed.max(logged.sealed));
        *hard = HardState { closed, sealed, ..logged };
        self.review_viewpoint();
    }

    /// The log is being cleared, and says nothing of earlier starts any more.
    pub fn forget_past(&mut self) {
        self.change().has_past = false;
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
    use ledgerline_protocol::Stamp;
    use ledgerline_samples::{TS, charter, replica};

    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);

    fn starting() -> Gate {
        let me = replica(0, 0);
        let mut gate = Gate::new(charter(), me.seat, &charter().replica(me).key);
        gate.take_number(StartNumber::default(), TS, 7);
        gate
    }

    /// Whether it may vote yes, ack round 0, vote no and ack round 1, about `ts`.
    fn may_sign(gate: &Gate, ts: Timestamp, clock: Timestamp) -> [bool; 4] {
        let stamp = Stamp { ts, ..Stamp::default() };
        let [yes, no] =
            [0, 1].map(|round| [Statement::Vote { stamp, round }, Statement::Ack { stamp, round }]);
        [yes[0], yes[1], no[0], no[1]].map(|it| gate.may_sign(&it, charter(), clock))
    }

    #[test]
    fn it_speaks_only_once_it_has_applied_its_starts_seal_and_never_of_the_future() {
        let mut gate = starting();
        assert_eq!(may_sign(&gate, TS, TS), [false; 4]);
        gate.note_sealed(Epoch(1));
        gate.finish_start(TS - MICROSECOND);
        assert!(!gate.run_from(Epoch(0)));
        assert_eq!(may_sign(&gate, TS, TS), [false; 4]);
        assert!(gate.run_from(Epoch(1)));
        assert_eq!(may_sign(&gate, TS, TS), [true; 4]);
        assert_eq!(may_sign(&gate, TS + MICROSECOND, TS), [false; 4]);
        gate.start_again();
        assert_eq!(may_sign(&gate, TS, TS), [false; 4]);
    }

    #[test]
    fn it_has_left_round_0_up_to_its_fence_which_never_falls() {
        let (mut gate, later) = (starting(), TS + MICROSECOND);
        for fence in [TS, TS - MICROSECOND] {
            gate.start_again();
            gate.finish_start(fence);
            gate.run_from(Epoch(0));
            assert_eq!(may_sign(&gate, TS, later), [false, false, true, true]);
            assert_eq!(may_sign(&gate, later, later), [true; 4]);
        }
    }

    #[test]
    fn each_number_is_above_all_that_it_knows_whatever_its_clock_says() {
        let mut gate = starting();
        let first = gate.hard_state().start;
        let second = gate.take_number(StartNumber::default(), Timestamp(0), 0);
        let shown = StartNumber::new(first.seated(), TS + 9 * MICROSECOND, u64::MAX);
        assert!(first < second && shown < gate.take_number(shown, TS, 0));
    }
}
