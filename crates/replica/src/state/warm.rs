//! Bringing a batch's memory into the processor's cache before it is needed.
//!
//! Little of a replica's state stays there from one tick to the next, and a read that misses costs as much as
//! a thousand instructions. But the misses of a short loop overlap. So a stage first reads a word from all that
//! its batch will use, in one loop for each level of pointers. This changes no result. See `journal/key-table.md`.

use smallvec::SmallVec;

const LINE_BYTES: usize = 64;

/// What one loop leaves for the next. A small batch allocates nothing.
pub(crate) type Warming<T> = SmallVec<[T; 128]>;

/// Makes the reads that give these `words`.
pub(crate) fn warm(words: impl IntoIterator<Item = usize>) {
    std::hint::black_box(words.into_iter().fold(0, |all, word| all ^ word));
}

/// A word from each of the first few lines of some `bytes`. The processor fetches the rest by itself.
pub(crate) fn touch(bytes: &[u8]) -> usize {
    let line =
        |number| bytes.get(number * LINE_BYTES).or(bytes.last()).map_or(0, |it| usize::from(*it));
    (0..6).map(line).sum()
}
