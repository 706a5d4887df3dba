//! The faults of the fragile seats, and the starts that follow them.
//!
//! The liar's hand-over is left out. It could only add a lock, or a certificate that anyone may be shown anyway.

use ledgerline_replica::Claim;

use super::bounds::{Comeback, FRAGILE, Flaw, REKEYED, Shard};
use super::quorums::{NUMBERS, Signed, Statement, are_in_step};
use super::replica::Replica;
use super::{Process, State, Step};

/// What has befallen a fragile seat.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct History {
    stops: u8,
    /// A bit for each start number that it has had, after the first.
    numbers: u8,
    copy: Option<Replica>,
    /// Whether an earlier start had spoken of the part when it stopped.
    has_spoken: bool,
    pub starting: Option<Starting>,
    /// A twin or the old key's replica, which lives on beside the seat's present process.
    pub former: Option<Replica>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Starting {
    has_bad_disk: bool,
    /// The hand-overs so far. They reach its disk only when it has a quorum.
    gathered: Replica,
    /// Whether a fence by the clocks of its first moment would cover the part.
    was_past: bool,
}

impl Shard {
    /// Whether a seat's process is still the old key's replica.
    pub(super) fn awaits_successor(&self, state: &State, seat: usize) -> bool {
        self.is_rekeyed && seat == REKEYED && state.histories[seat].former.is_none()
    }

    /// Whether a seat may yet speak from another memory than its present one.
    pub(super) fn may_forget(&self, state: &State, seat: usize) -> bool {
        let History { stops, starting, .. } = state.histories[seat];
        let is_twinned = self.has_twin && seat == 0;
        stops < self.stops[seat]
            || starting.is_some()
            || is_twinned
            || self.awaits_successor(state, seat)
    }

    pub(super) fn faults(&self, state: &State, seat: usize, steps: &mut Vec<Step>) {
        let history = &state.histories[seat];
        if self.awaits_successor(state, seat) {
            return steps.push(Step::Succeed);
        }
        if history.stops == self.stops[seat] {
            return;
        }
        if self.disks.contains(&Comeback::RolledBack) && history.copy.is_none() {
            steps.push(Step::Copy { seat });
        }
        let is_bad = |other: &usize| {
            let History { starting, former, .. } = state.histories[*other];
            starting.is_some_and(|it| it.has_bad_disk)
                || self.has_twin && *other == 0 && former.is_some()
        };
        let bad = (0..FRAGILE).filter(|other| *other != seat).filter(is_bad).count();
        let is_allowed = |disk: &&Comeback| {
            bad < self.bad_at_once || **disk == Comeback::Intact && !(self.has_twin && seat == 0)
        };
        // Clocks may have gone back, so a number need only be new, and above the one on the disk.
        let is_successor = self.is_rekeyed && seat == REKEYED;
        let highest = (self.stops[seat] + u8::from(is_successor)).min(NUMBERS - 1);
        let is_new = |it: &u8| history.numbers & 1 << it == 0 || self.has(Flaw::ReusesAStartNumber);
        for &disk in self.disks.iter().filter(is_allowed) {
            let Some(found) = state.found(seat, disk) else { continue };
            let numbers = (found.viewpoint[seat] + 1..=highest).filter(is_new);
            steps.extend(numbers.map(|number| Step::Stop { seat, disk, number }));
        }
    }

    /// Any peer may give a hand-over, even one that is starting on a bad disk itself.
    pub(super) fn starting_steps(&self, state: &State, asker: usize, steps: &mut Vec<Step>) {
        let needed = self.quorum() - usize::from(self.has(Flaw::StartsOnThreeHandOvers));
        let given = state.seats.iter().map(|seat| seat.handed[asker]);
        let count = given.clone().filter(|it| !it.is_empty()).count();
        if count == needed {
            return steps.push(Step::Start { seat: asker });
        }
        let number = state.seats[asker].replica.viewpoint[asker];
        for peer in self.processes(state).filter(|peer| peer.seat() != asker) {
            let mut known = state.replica(peer).viewpoint;
            if known[asker] > number || !state.seats[peer.seat()].handed[asker].is_empty() {
                continue;
            }
            known[asker] = number;
            let with_it = given.clone().enumerate().map(|(seat, mut signed)| {
                (seat == peer.seat()).then(|| signed.add(known));
                signed
            });
            if are_in_step(with_it, count + 1) || self.has(Flaw::HandOversOutOfStep) {
                steps.push(Step::HandOver { peer, asker });
            }
        }
    }

    pub(super) fn stop(&self, state: &mut State, seat: usize, disk: Comeback, number: u8) {
        let found = state.found(seat, disk).expect("the step was offered");
        let history = &mut state.histories[seat];
        if self.has_twin && seat == 0 {
            history.former.get_or_insert(state.seats[seat].replica);
        }
        history.stops += 1;
        history.has_spoken |= self.rounds > 0 && state.seats[seat].replica.has_entry();
        if disk == Comeback::RolledBack || history.stops == self.stops[seat] {
            history.copy = None;
        }
        let was_bad = history.starting.is_some_and(|it| it.has_bad_disk);
        self.say_hello(state, seat, found, number, was_bad || disk != Comeback::Intact);
    }

    /// The successor has the last seal, and says `Hello` on an empty disk, which is not a bad one.
    pub(super) fn succeed(&self, state: &mut State) {
        state.histories[REKEYED].former = Some(state.seats[REKEYED].replica);
        self.say_hello(state, REKEYED, Replica::default(), 1, false);
    }

    fn say_hello(&self, state: &mut State, seat: usize, disk: Replica, number: u8, is_bad: bool) {
        let replica = &mut state.seats[seat].replica;
        *replica = Replica { said: None, ..disk };
        replica.viewpoint[seat] = number;
        let was_past = state.is_past && self.has(Flaw::SetsItsFenceEarly);
        let history = &mut state.histories[seat];
        history.numbers |= 1 << number;
        history.starting = Some(Starting { has_bad_disk: is_bad, was_past, ..Starting::default() });
        state.drop_hand_overs(seat);
    }

    /// The peer syncs the asker's number, and only then says what it has.
    pub(super) fn hand_over(&self, state: &mut State, peer: Process, asker: usize) {
        let number = state.seats[asker].replica.viewpoint[asker];
        state.replica_mut(peer).viewpoint[asker] = number;
        let listed = state.replica(peer);
        state.seats[peer.seat()].handed[asker].add(listed.viewpoint);
        let starting = state.histories[asker].starting.as_mut().expect("the step was offered");
        starting.gathered.take_over(listed, self);
    }

    pub(super) fn finish_starting(&self, state: &mut State, seat: usize) {
        let starting = state.histories[seat].starting.take().expect("the step was offered");
        state.drop_hand_overs(seat);
        let replica = &mut state.seats[seat].replica;
        let repeats = replica.holds && self.has(Flaw::RepeatsAYesVote);
        replica.take_over(starting.gathered, self);
        let is_by_clocks = !self.has(Flaw::FencesOnlyWhatPeersList) && !self.has(Flaw::SetsNoFence);
        let has_spoken = state.histories[seat].has_spoken && is_by_clocks;
        replica.is_fenced |= starting.gathered.is_fenced || has_spoken;
        replica.is_barred |= match self.flaw {
            Some(Flaw::SetsNoFence) => false,
            Some(Flaw::SetsItsFenceEarly) => starting.was_past,
            _ => state.is_past,
        };
        let given_up = replica.resume(self);
        let repeated = repeats.then_some(Statement::Part(Claim::Vote(0)));
        for statement in given_up.into_iter().chain(repeated) {
            self.sign(state, Process::Seat(seat), statement);
        }
    }
}

impl State {
    pub(super) fn copy(&mut self, seat: usize) {
        self.histories[seat].copy = Some(Replica { said: None, ..self.seats[seat].replica });
    }

    fn found(&self, seat: usize, disk: Comeback) -> Option<Replica> {
        match disk {
            Comeback::Intact => Some(self.seats[seat].replica),
            Comeback::Empty => Some(Replica::default()),
            Comeback::RolledBack => self.histories[seat].copy,
        }
    }

    fn drop_hand_overs(&mut self, asker: usize) {
        self.seats.iter_mut().for_each(|seat| seat.handed[asker] = Signed::default());
    }
}
