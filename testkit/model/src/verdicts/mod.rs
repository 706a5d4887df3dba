//! One shard's verdict on one part: its rounds, a rival, seals and clearances, bad disks, twins and a new key.
//!
//! The liar has signed everything, under every viewpoint, so a quorum exists once 3 honest statements are in
//! step. A statement may arrive at any later time or never, and a timer may end at any moment. So there are no
//! messages here, only what has been signed, and which of that has had a quorum.

mod bounds;
pub mod promises;
mod quorums;
mod replica;
pub mod revival;
mod savings;
mod starting;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_replica::Claim;

pub use self::bounds::{Comeback, Flaw, Shard};
use self::bounds::{FRAGILE, REKEYED};
use self::quorums::{Quorums, STATEMENTS, Signed, Statement, Viewpoint, are_in_step};
use self::replica::Replica;
use self::starting::History;
use crate::Model;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    replica: Replica,
    /// What any process of this seat has signed, until that has a quorum. No fault takes it back.
    signed: [Signed; STATEMENTS],
    /// Its hand-over to each fragile seat that is starting now.
    handed: [Signed; FRAGILE],
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; REPLICAS],
    histories: [History; FRAGILE],
    quorums: Quorums,
    /// Whether anyone has closed or marked the part's time. Any fence that is set from now on is past it.
    is_past: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Process {
    Seat(usize),
    /// The twin, or the old key's replica, of that seat.
    Former(usize),
}

#[derive(Clone, Copy, Debug)]
pub enum Act {
    VoteYes,
    VoteForRival,
    Omit,
    Ack {
        round: u32,
    },
    GiveUp {
        cert: Option<u32>,
    },
    /// It restarts on its own disk, in one step. It keeps its number, which only lets more quorums form.
    Restart,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Act(Process, Act),
    Copy { seat: usize },
    Stop { seat: usize, disk: Comeback, number: u8 },
    Succeed,
    HandOver { peer: Process, asker: usize },
    Start { seat: usize },
}

impl Process {
    fn seat(self) -> usize {
        let (Process::Seat(seat) | Process::Former(seat)) = self;
        seat
    }
}

impl State {
    fn replica(&self, process: Process) -> Replica {
        match process {
            Process::Seat(seat) => self.seats[seat].replica,
            Process::Former(seat) => self.histories[seat].former.expect("it was listed"),
        }
    }

    fn replica_mut(&mut self, process: Process) -> &mut Replica {
        match process {
            Process::Seat(seat) => &mut self.seats[seat].replica,
            Process::Former(seat) => self.histories[seat].former.as_mut().expect("it was listed"),
        }
    }
}

impl Shard {
    fn processes(&self, state: &State) -> impl Iterator<Item = Process> {
        let former = (0..FRAGILE).filter(|seat| state.histories[*seat].former.is_some());
        (0..self.honest()).map(Process::Seat).chain(former.map(Process::Former))
    }

    /// Whether a process speaks of the part.
    fn serves(&self, state: &State, process: Process) -> bool {
        match process {
            Process::Seat(seat) if self.awaits_successor(state, seat) => {
                self.has(Flaw::SucceedsBeforeTheLastSeal)
            }
            Process::Seat(seat) => state.histories.get(seat).is_none_or(|it| it.starting.is_none()),
            Process::Former(seat) => seat != REKEYED,
        }
    }

    fn acts(&self, quorums: Quorums) -> Vec<Act> {
        let is_certified = |round: &u32| quorums.has(Statement::Part(Claim::Vote(*round)));
        let mut acts = vec![Act::VoteYes];
        acts.extend(self.has_rival.then_some(Act::VoteForRival));
        acts.extend(self.has_seals.then_some(Act::Omit));
        acts.extend((0..self.rounds).filter(is_certified).map(|round| Act::Ack { round }));
        if self.rounds > 1 {
            let may_cite =
                |it: &u32| is_certified(it) || self.has(Flaw::GivesUpWithoutACertificate);
            let certs = (0..self.rounds - 2).filter(may_cite).map(Some).chain([None]);
            acts.extend(certs.map(|cert| Act::GiveUp { cert }).chain([Act::Restart]));
        }
        acts
    }

    /// The state after a process acts, if its rules let it.
    fn act(&self, state: &State, process: Process, act: Act) -> Option<State> {
        let mut replica = state.replica(process);
        let statement = replica.act(act, state.quorums, self)?;
        let before = state.replica(process).rounds;
        assert!(before.may_become(replica.rounds), "{act:?} takes back some of {before:?}");
        let mut next = state.clone();
        *next.replica_mut(process) = replica;
        next.is_past |= statement == Statement::Omits;
        self.sign(&mut next, process, statement);
        Some(next)
    }

    fn sign(&self, state: &mut State, process: Process, statement: Statement) {
        let (is_unchecked, round) = match statement {
            Statement::Part(Claim::Vote(round)) => (self.has(Flaw::VotesOutOfStep), round),
            Statement::Part(Claim::Ack(round)) => (self.has(Flaw::AcksOutOfStep), round),
            Statement::Rival => (self.has(Flaw::VotesOutOfStep), 0),
            Statement::Omits => (self.has(Flaw::ReportsOutOfStep), 0),
        };
        if round >= self.rounds.max(1) || state.quorums.has(statement) {
            return;
        }
        let index = statement.index();
        let viewpoint = match is_unchecked {
            true => Viewpoint::default(),
            false => self.least_viewpoint(state, process, index),
        };
        state.seats[process.seat()].signed[index].add(viewpoint);
        if are_in_step(state.seats.iter().map(|seat| seat.signed[index]), self.quorum()) {
            state.quorums.add(statement);
            state.seats.iter_mut().for_each(|seat| seat.signed[index] = Signed::default());
        }
    }
}

impl Model for Shard {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let mut faults = Vec::new();
        for seat in 0..FRAGILE {
            self.faults(state, seat, &mut faults);
            if state.histories[seat].starting.is_some() {
                self.starting_steps(state, seat, &mut faults);
            }
        }
        let after = |step| {
            let mut next = state.clone();
            match step {
                Step::Copy { seat } => next.copy(seat),
                Step::Stop { seat, disk, number } => self.stop(&mut next, seat, disk, number),
                Step::Succeed => self.succeed(&mut next),
                Step::HandOver { peer, asker } => self.hand_over(&mut next, peer, asker),
                Step::Start { seat } => self.finish_starting(&mut next, seat),
                Step::Act(..) => unreachable!("no fault is an act"),
            }
            (step, next)
        };
        let mut steps: Vec<_> = faults.into_iter().map(after).collect();
        let acts = self.acts(state.quorums);
        for process in self.processes(state).filter(|process| self.serves(state, *process)) {
            let take =
                |act: &Act| Some((Step::Act(process, *act), self.act(state, process, *act)?));
            steps.extend(acts.iter().filter_map(take));
        }
        steps.iter_mut().for_each(|(_, next)| self.forget(next));
        steps
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        self.broken_promise(state)
    }

    fn representative(&self, mut state: State) -> State {
        state.seats[self.first_plain_seat()..self.honest()].sort_unstable();
        state
    }
}
