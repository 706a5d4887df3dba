//! Three lost disks at once, and starts on the hand-overs of the other three seats, the witnesses.
//!
//! The replicas are those of the rest of this model. No one lies, unless a flaw says so. Each lost seat has its old
//! process, and may get a new one on an empty disk.

use ledgerline_protocol::quorum::{BLOCKING, OVERLAP, REPLICAS};
use ledgerline_replica::Claim;

use super::quorums::{Quorums, STATEMENTS, Statement};
use super::replica::Replica;
use super::{Act, Shard};
use crate::Model;

const WITNESSES: usize = BLOCKING;
const LOST: usize = REPLICAS - WITNESSES;

#[derive(Clone, Copy, Debug)]
pub struct Revival {
    /// Which rounds, rivals and seals there are. Its faults are not used.
    pub shard: Shard,
    /// How many of the lost seats start again.
    pub revived: usize,
    /// Whether the old processes were only cut off, and may go on speaking for ever.
    pub lost_run_on: bool,
    pub flaw: Option<RevivalFlaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevivalFlaw {
    TwoWitnessesSuffice,
    /// A witness does not log the asker's number, so it stays in step with the old process.
    WitnessForgetsTheStart,
    /// One witness lists nothing. No rule can make up for that.
    WitnessLies,
}

/// A bit for each lost seat.
type LostSeats = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Speaker {
    replica: Replica,
    /// The seats that it has given a hand-over to, if it is a witness.
    handed_to: LostSeats,
    /// What it has signed, until that has a quorum, with the seats that it had then handed over to.
    signed: [Option<LostSeats>; STATEMENTS],
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    witnesses: [Speaker; WITNESSES],
    old: [Speaker; LOST],
    new: [Speaker; LOST],
    started: LostSeats,
    quorums: Quorums,
    /// Whether anyone has closed or marked the part's time.
    is_past: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Process {
    Witness(usize),
    Old(usize),
    New(usize),
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Act(Process, Act),
    HandOver { witness: usize, asker: usize },
    Start { seat: usize },
}

impl State {
    fn speaker(&mut self, process: Process) -> &mut Speaker {
        match process {
            Process::Witness(seat) => &mut self.witnesses[seat],
            Process::Old(seat) => &mut self.old[seat],
            Process::New(seat) => &mut self.new[seat],
        }
    }

    /// Tries each choice of the seats that count by their old processes. No witness beside them may know of a new one.
    fn has_quorum(&self, index: usize) -> bool {
        (0..1 << LOST).any(|by_old: LostSeats| {
            let is_in_step = |it: &&Speaker| it.signed[index].is_some_and(|it| it & by_old == 0);
            let lost = (0..LOST).map(|seat| match by_old & 1 << seat {
                0 => &self.new[seat],
                _ => &self.old[seat],
            });
            let lost = lost.filter(|it| it.signed[index].is_some()).count();
            self.witnesses.iter().filter(is_in_step).count() + lost >= OVERLAP
        })
    }
}

impl Revival {
    fn has(&self, flaw: RevivalFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the old processes will never speak again.
    fn are_lost(&self, state: &State) -> bool {
        !self.lost_run_on && state.witnesses.iter().any(|it| it.handed_to != 0)
    }

    /// Drops what can make no more difference, so that there are fewer states.
    fn forget(&self, state: &mut State) {
        if self.are_lost(state) {
            // A fence needs only whether one had spoken. What it has signed may still join a quorum.
            for old in &mut state.old {
                old.replica = Replica { holds: old.replica.has_entry(), ..Replica::default() };
            }
        }
        for speaker in state.witnesses.iter_mut().chain(&mut state.new) {
            self.shard.forget_in(&mut speaker.replica);
        }
    }

    fn speakers(&self, state: &State) -> impl Iterator<Item = Process> {
        let are_lost = self.are_lost(state);
        let old = (0..LOST).filter(move |_| !are_lost).map(Process::Old);
        let new = (0..LOST).filter(|seat| state.started & 1 << seat != 0).map(Process::New);
        (0..WITNESSES).map(Process::Witness).chain(old).chain(new)
    }

    fn sign(&self, state: &mut State, process: Process, statement: Statement) {
        state.is_past |= statement == Statement::Omits;
        let is_beyond = matches!(statement, Statement::Part(Claim::Vote(round) | Claim::Ack(round))
            if round >= self.shard.rounds.max(1));
        if is_beyond || state.quorums.has(statement) {
            return;
        }
        let (index, speaker) = (statement.index(), state.speaker(process));
        let known =
            if self.has(RevivalFlaw::WitnessForgetsTheStart) { 0 } else { speaker.handed_to };
        speaker.signed[index].get_or_insert(known);
        if state.has_quorum(index) {
            state.quorums.add(statement);
            let all = [&mut state.witnesses, &mut state.old, &mut state.new].into_iter().flatten();
            all.for_each(|speaker| speaker.signed[index] = None);
        }
    }

    fn act(&self, state: &State, process: Process, act: Act) -> Option<State> {
        let mut next = state.clone();
        let statement = next.speaker(process).replica.act(act, state.quorums, &self.shard)?;
        // Only the search for a stuck part looks at that.
        next.speaker(process).replica.said = None;
        self.sign(&mut next, process, statement);
        Some(next)
    }

    fn hand_over(&self, state: &State, witness: usize, asker: usize) -> State {
        let mut next = state.clone();
        next.witnesses[witness].handed_to |= 1 << asker;
        if !(self.has(RevivalFlaw::WitnessLies) && witness == 0) {
            next.new[asker].replica.take_over(state.witnesses[witness].replica, &self.shard);
        }
        next
    }

    /// Its fence is set by clocks, and so is past all that has been closed, or that its old process has spoken of.
    fn finish_starting(&self, state: &State, seat: usize) -> State {
        let mut next = state.clone();
        next.started |= 1 << seat;
        let replica = &mut next.new[seat].replica;
        replica.is_barred |= state.is_past;
        replica.is_fenced |= self.shard.rounds > 0 && state.old[seat].replica.has_entry();
        let given_up = replica.resume(&self.shard);
        replica.said = None;
        given_up.into_iter().for_each(|it| self.sign(&mut next, Process::New(seat), it));
        next
    }
}

impl Model for Revival {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let (mut steps, acts) = (Vec::new(), self.shard.acts(state.quorums));
        for process in self.speakers(state) {
            let take =
                |act: &Act| Some((Step::Act(process, *act), self.act(state, process, *act)?));
            steps.extend(acts.iter().filter_map(take));
        }
        let needed = WITNESSES - usize::from(self.has(RevivalFlaw::TwoWitnessesSuffice));
        for seat in (0..self.revived).filter(|seat| state.started & 1 << seat == 0) {
            let is_awaited = |it: &usize| state.witnesses[*it].handed_to & 1 << seat == 0;
            let awaited = Vec::from_iter((0..WITNESSES).filter(is_awaited));
            if WITNESSES - awaited.len() == needed {
                steps.push((Step::Start { seat }, self.finish_starting(state, seat)));
                continue;
            }
            steps.extend(awaited.into_iter().map(|witness| {
                (Step::HandOver { witness, asker: seat }, self.hand_over(state, witness, seat))
            }));
        }
        steps.iter_mut().for_each(|(_, next)| self.forget(next));
        steps
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        self.shard.broken_by(state.quorums)
    }

    fn representative(&self, mut state: State) -> State {
        state.witnesses[usize::from(self.has(RevivalFlaw::WitnessLies))..].sort_unstable();
        state.old[self.revived..].sort_unstable();
        state
    }
}
