//! Counting the work of a table's rules, so that every replica stops at the same point.

use std::cell::Cell;

use crate::Violation;

/// So many bytes make a step if they are passed many at a time, or if each is looked at.
const PASSED_BYTES: usize = 64;
const SEARCHED_BYTES: usize = 16;

/// What it takes to parse an entry of a list, and to sort it among the others.
const ENTRY_STEPS: usize = 6;

/// What it takes to hash nothing, twice over, and to compare the digests.
const DIGEST_STEPS: usize = 100;

/// The work that the rules of one part may take. A step is about one operation on one term.
pub struct Steps {
    taken: Cell<usize>,
    most: usize,
}

impl Steps {
    pub fn up_to(most: usize) -> Steps {
        Steps { taken: Cell::new(0), most }
    }

    pub fn taken(&self) -> usize {
        self.taken.get()
    }

    pub fn have_run_out(&self) -> bool {
        self.taken() > self.most
    }

    pub(crate) fn check(&self) -> Result<(), Violation> {
        if self.have_run_out() { Err(Violation::TooLarge) } else { Ok(()) }
    }

    /// Says whether the work may be done. If not, whatever is made of its absence is void.
    pub(crate) fn take(&self, steps: usize) -> bool {
        self.taken.update(|taken| taken + steps);
        !self.have_run_out()
    }

    pub(crate) fn pass(&self, text: &str) -> bool {
        self.take(1 + text.len() / PASSED_BYTES)
    }

    pub(crate) fn search(&self, text: &str) -> bool {
        self.take(1 + text.len() / SEARCHED_BYTES)
    }

    pub(crate) fn hash(&self, bytes: usize) -> bool {
        self.take(DIGEST_STEPS + bytes / SEARCHED_BYTES)
    }

    /// For going through all the fields of a line, and all the entries of their lists.
    pub(crate) fn parse(&self, text: &str) -> bool {
        let ends = |separator| memchr::memchr_iter(separator, text.as_bytes()).count();
        self.search(text) && self.take(ENTRY_STEPS * (ends(b' ') + ends(b',')))
    }
}
