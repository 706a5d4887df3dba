//! **Invariant: a disk passes for current only on the word of a witness that is honest and remembers.**
//!
//! Of 5 peers 3 were witnesses, so 3 answers include one. It may be the liar's, and a fourth answer
//! brings a second witness. If that fourth says that it has lost its disk, then either it lies, and the
//! other 3 are honest, or its disk is the shard's one bad disk, and ours is not. With two bad disks
//! there is no liar.
//!
//! A seat that changes hands answers through whichever key can have been a witness. No newcomer is one
//! before it has rejoined, and a lease that rests on a key ends with that key's time.

use ledgerline_protocol::quorum::{CONSULTED, REMEMBERING, REPLICAS};
use ledgerline_protocol::{Memory, Tally, Timestamp};

/// What a starting replica knows of the past, apart from its peers' memories.
#[derive(Clone, Copy)]
pub(crate) struct Past {
    /// By its own disk, it has since relied on no key whose seat ended at this time, or before.
    pub seats_from: Timestamp,
    /// All that is before this time is sealed.
    pub unsealed: Timestamp,
}

impl Past {
    /// A newcomer cannot say what its predecessor witnessed, which bears only on the predecessor's time.
    fn is_covered_by(self, memory: Memory) -> bool {
        match memory {
            Memory::Whole => true,
            Memory::Lost => false,
            Memory::Since(seated_at) => seated_at <= self.seats_from.max(self.unsealed),
        }
    }

    /// The last moment about which a disk may be old although these `answers` clear it.
    pub fn unvouched_through(self, answers: &Tally<Memory>) -> Option<Timestamp> {
        let sealed_only = |memory: &Memory| match *memory {
            Memory::Since(at) if self.seats_from < at && at <= self.unsealed => Some(at),
            _ => None,
        };
        answers.words().filter_map(sealed_only).max().map(|at| Timestamp(at.0 - 1))
    }

    /// Whether `answers` that show no newer position clear a disk. One that `has_waited` for the last
    /// peer makes do with the least. Waiting adds no safety within the assumptions, and some beyond.
    pub fn is_cleared_by(self, answers: &Tally<Memory>, has_waited: bool) -> bool {
        let remembering = answers.count(|memory| self.is_covered_by(*memory));
        let lost = answers.count(|memory| *memory == Memory::Lost);
        let makes_do = has_waited || answers.len() == REPLICAS - 1;
        let needed = if makes_do { REMEMBERING } else { CONSULTED };
        remembering >= needed && remembering + lost >= CONSULTED
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Memory::{Lost, Since, Whole};
    use ledgerline_protocol::Seat;

    use super::*;

    #[test]
    fn it_takes_four_answers_of_which_three_remember_and_none_is_of_a_newcomer_that_cannot_say() {
        let past = Past { seats_from: Timestamp(10), unsealed: Timestamp(20) };
        let since = |at| Since(Timestamp(at));
        for (memories, clears, unvouched) in [
            (&[Whole, Whole, Whole][..], false, None),
            (&[Whole, Whole, Whole, Lost], true, None),
            (&[Whole, Whole, Lost, Lost, Lost], false, None),
            (&[Whole, Whole, Whole, since(10)], true, None),
            (&[Whole, Whole, Lost, since(20)], true, Some(Timestamp(19))),
            (&[Whole, Whole, Whole, since(21)], false, None),
        ] {
            let answers = Seat::all().zip(memories.iter().copied()).collect();
            assert_eq!(past.is_cleared_by(&answers, true), clears, "{memories:?}");
            assert_eq!(past.unvouched_through(&answers), unvouched, "{memories:?}");
        }
    }
}
