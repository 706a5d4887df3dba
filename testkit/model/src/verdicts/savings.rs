//! What a state can leave out, so that there are fewer of them. None of this keeps any quorum from forming.

use ledgerline_replica::Claim::{self, Ack, Vote};

use super::bounds::{FRAGILE, Shard};
use super::quorums::{Signed, Statement, Viewpoint};
use super::replica::Replica;
use super::{Process, State};

impl Shard {
    /// Drops signatures that too few can still join, locks that no rival or seal will meet, and a fence
    /// once round 0 is left.
    pub(super) fn forget(&self, state: &mut State) {
        for claim in (0..self.rounds).flat_map(|round| [Vote(round), Ack(round)]) {
            let index = Statement::Part(claim).index();
            let has_signed = |seat: usize| !state.seats[seat].signed[index].is_empty();
            let may_count = |seat: &usize| has_signed(*seat) || self.may_sign(state, *seat, claim);
            if (0..self.honest()).any(has_signed)
                && (0..self.honest()).filter(may_count).count() < self.quorum()
            {
                state.seats.iter_mut().for_each(|seat| seat.signed[index] = Signed::default());
            }
        }
        state.seats.iter_mut().for_each(|seat| self.forget_in(&mut seat.replica));
    }

    pub(super) fn forget_in(&self, replica: &mut Replica) {
        replica.holds &= self.has_rival || self.has_seals || replica.rounds.is_blank();
        replica.is_fenced &= replica.rounds.next() == 0;
    }

    /// Whether a seat would sign, if it were shown the certificate that this takes.
    fn may_sign(&self, state: &State, seat: usize, claim: Claim) -> bool {
        let mut replica = state.seats[seat].replica;
        let statement = match claim {
            Vote(0) => replica.vote_yes(),
            Vote(round) => replica.give_up(round.checked_sub(2), self),
            Ack(round) => replica.ack(round, self),
        };
        statement == Some(Statement::Part(claim)) || seat < FRAGILE && self.may_forget(state, seat)
    }

    /// A signer's viewpoint, lowered as far as it can be while it puts the same signatures out of step.
    /// That saves states, and could only let more quorums form. A twin may yet sign under its old number.
    pub(super) fn least_viewpoint(
        &self,
        state: &State,
        process: Process,
        index: usize,
    ) -> Viewpoint {
        let known = state.replica(process).viewpoint;
        std::array::from_fn(|seat| {
            let numbers = state.seats[seat].signed[index].viewpoints().map(|it| it[seat]);
            let superseded = numbers.filter(|number| *number < known[seat]).max();
            match seat == process.seat() || self.has_twin && seat == 0 {
                true => known[seat],
                false => superseded.map_or(0, |number| number + 1),
            }
        })
    }
}
