//! The votes, or the acks, that have been heard on one part.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
use ledgerline_protocol::{Round, Seat, Tally};

use super::{Proof, Proofs};

/// A signed vote or ack.
#[derive(Clone, Copy)]
pub(crate) struct Heard<'a> {
    pub round: Round,
    pub proof: &'a Proof,
}

/// Each replica's newest word. The bits only say when to look: a quorum is always made from the words themselves.
#[derive(Default, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub(crate) struct Words {
    /// A bit for each seat whose word is of round 0, and for each whose word is of another.
    first: u8,
    later: u8,
    rounds: [Round; REPLICAS],
    proofs: Tally<Proof>,
}

impl Words {
    pub fn get(&self, seat: Seat) -> Option<Heard<'_>> {
        let has_spoken = (self.first | self.later) >> seat.index() & 1 == 1;
        let proof = has_spoken.then(|| self.proofs.get(seat))??;
        Some(Heard { round: self.rounds[seat.index()], proof })
    }

    fn all(&self) -> Tally<Heard<'_>> {
        Seat::all().filter_map(|seat| Some((seat, self.get(seat)?))).collect()
    }

    pub fn insert(&mut self, seat: Seat, round: Round, proof: Proof) {
        let bit = 1 << seat.index();
        let (gains, loses) = match round {
            0 => (&mut self.first, &mut self.later),
            _ => (&mut self.later, &mut self.first),
        };
        (*gains, *loses) = (*gains | bit, *loses & !bit);
        self.rounds[seat.index()] = round;
        self.proofs.insert(seat, proof);
    }

    /// Keeps a seat's word without its batch.
    pub fn detach(&mut self, seat: Seat) {
        if let Some(proof) = self.proofs.remove(seat) {
            self.proofs.insert(seat, proof.alone());
        }
    }

    pub fn in_first_round(&self) -> usize {
        self.first.count_ones() as usize
    }

    pub fn in_later_rounds(&self) -> usize {
        self.later.count_ones() as usize
    }

    pub fn in_round(&self, round: Round) -> usize {
        self.all().count(|word| word.round == round)
    }

    /// How many are not of this `round`.
    pub fn outside(&self, round: Option<Round>) -> usize {
        match round {
            Some(0) => self.in_later_rounds(),
            _ => self.all().count(|word| Some(word.round) != round),
        }
    }

    /// A round that is later than `after`, and has enough words for a quorum. Six replicas have no two such rounds.
    pub fn full_round(&self, after: Option<Round>) -> Option<Round> {
        let round = match (self.in_first_round(), self.in_later_rounds()) {
            (OVERLAP.., _) => 0,
            (_, OVERLAP..) => *self.all().by(|it| Some(it.round)).agreed_by(OVERLAP)?,
            _ => return None,
        };
        (Some(round) > after).then_some(round)
    }

    /// A quorum in step, of a round that is later than `after`.
    pub(super) fn quorum(&self, after: Option<Round>) -> Option<(Round, Proofs)> {
        let round = self.full_round(after)?;
        let heard = self.all();
        let quorum = heard.quorum(|it| it.proof.viewpoint().filter(|_| it.round == round))?;
        Some((round, Proofs::new(self.proofs.of(quorum).cloned())))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Batch, Position, SignedBatch, Viewpoint};

    use super::*;
    use crate::table::KeptBatch;

    #[test]
    fn the_bits_agree_with_a_count_of_the_words() {
        let batch = Batch::new(Viewpoint::default(), Position::default());
        let batch = SignedBatch::new(Seat::wrapping(0), batch.into());
        let proof = Proof::InBatch(KeptBatch::new(batch, Default::default()), 0);
        let (mut words, mut rounds) = (Words::default(), Tally::default());
        for step in 1..5_000_u64 {
            let draw = (step * step).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            let (seat, round) = (Seat::wrapping(draw), (draw / 6 % 3) as Round);
            words.insert(seat, round, proof.clone());
            rounds.insert(seat, round);
            for seat in Seat::all() {
                assert_eq!(words.get(seat).map(|it| it.round), rounds.get(seat).copied());
            }
            for after in [None, Some(0), Some(1)] {
                let full = rounds.agreed_by(OVERLAP).copied().filter(|it| Some(*it) > after);
                assert_eq!(words.quorum(after).map(|(round, _)| round), full);
                assert_eq!(words.outside(after), rounds.count(|it| Some(*it) != after));
            }
        }
    }
}
