//! What replicas sign, and which signatures are in step.

use ledgerline_replica::Claim;

use super::bounds::FRAGILE;

const MOST_ROUNDS: usize = 8;
pub const STATEMENTS: usize = 2 + 2 * MOST_ROUNDS;

/// A seat's start numbers are below this. All begin at 0.
pub const NUMBERS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    /// A vote or an ack on the part.
    Part(Claim),
    /// A yes vote on its rival.
    Rival,
    /// A report that leaves the part out, or the clearance of a reader that has missed it.
    Omits,
}

impl Statement {
    pub fn index(self) -> usize {
        match self {
            Statement::Rival => 0,
            Statement::Omits => 1,
            Statement::Part(Claim::Vote(round)) => 2 + 2 * round as usize,
            Statement::Part(Claim::Ack(round)) => 3 + 2 * round as usize,
        }
    }
}

/// The statements that have had a quorum. Anyone may be shown any of them, at any later time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Quorums(u32);

impl Quorums {
    pub fn has(self, statement: Statement) -> bool {
        self.0 & 1 << statement.index() != 0
    }

    pub fn add(&mut self, statement: Statement) {
        self.0 |= 1 << statement.index();
    }
}

/// The newest start number of each fragile seat that a replica knows.
pub type Viewpoint = [u8; FRAGILE];

fn every_viewpoint() -> impl Iterator<Item = Viewpoint> {
    (0..NUMBERS * NUMBERS).map(|bit| [bit / NUMBERS, bit % NUMBERS])
}

/// The viewpoints under which one seat has signed one thing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signed(u16);

impl Signed {
    pub fn add(&mut self, [first, second]: Viewpoint) {
        self.0 |= 1 << (first * NUMBERS + second);
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn viewpoints(self) -> impl Iterator<Item = Viewpoint> {
        let bits = every_viewpoint().enumerate().take_while(move |(bit, _)| self.0 >> bit != 0);
        bits.filter(move |(bit, _)| self.0 & 1 << bit != 0).map(|(_, viewpoint)| viewpoint)
    }
}

/// Whether `count` seats have signed in step: each fragile one under the newest start of it that any knows.
pub fn are_in_step(seats: impl Iterator<Item = Signed> + Clone, count: usize) -> bool {
    let fits = |seat: usize, known: Viewpoint, newest: Viewpoint| {
        let is_own = |other| other == seat;
        (0..FRAGILE).all(|it| known[it] == newest[it] || known[it] < newest[it] && !is_own(it))
    };
    seats.clone().filter(|signed| !signed.is_empty()).count() >= count
        && every_viewpoint().any(|newest| {
            let in_step = |(seat, signed): &(usize, Signed)| {
                signed.viewpoints().any(|known| fits(*seat, known, newest))
            };
            seats.clone().enumerate().filter(in_step).count() >= count
        })
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
    use ledgerline_protocol::{Seat, StartNumber, Tally, Timestamp};

    use super::*;

    /// Every way in which each seat can be silent, or sign once knowing of up to 3 starts of each fragile one.
    #[test]
    fn it_finds_a_quorum_just_when_the_rule_that_ships_does() {
        let shipped = |known: Viewpoint| {
            let number = |seat: usize| u64::from(known.get(seat).copied().unwrap_or_default());
            let starts =
                std::array::from_fn(|seat| StartNumber::new(1, Timestamp(number(seat)), 0));
            ledgerline_protocol::Viewpoint { chain: 1, starts }
        };
        for digits in 0..10u32.pow(REPLICAS as u32) {
            let known: [_; REPLICAS] = std::array::from_fn(|seat| {
                let digit = (digits / 10u32.pow(seat as u32) % 10) as u8;
                (digit < 9).then_some([digit / 3, digit % 3])
            });
            let signed = known.map(|known| {
                let mut signed = Signed::default();
                known.into_iter().for_each(|known| signed.add(known));
                signed
            });
            let spoke = Seat::all().zip(known).filter_map(|(seat, it)| Some((seat, shipped(it?))));
            let is_quorum = Tally::from_iter(spoke).quorum(Some).is_some();
            assert_eq!(are_in_step(signed.into_iter(), OVERLAP), is_quorum, "{known:?}");
        }
    }
}
