//! Bytes that are copied end to end, over the oldest. Nothing is allocated, freed or evicted for one row.

use std::collections::VecDeque;

use super::slots::Position;

/// Most rows are used again within a few seconds, if at all. So a ring grows, as far as it may, until it
/// lasts for so many epochs.
const LIFE_EPOCHS: u64 = 5;

/// What decides whether a ring grows.
#[derive(Clone, Copy)]
pub(super) struct Growth {
    pub age_epochs: u64,
    pub most_bytes: usize,
}

/// It is allocated an arc at a time, so that it can use what the heap has free.
#[derive(Default)]
pub(super) struct Ring<const ARC_BYTES: usize, const LEAST_ARCS: usize> {
    /// Each with the age of the ring when it was begun.
    arcs: VecDeque<(Vec<u8>, u64)>,
    /// How many arcs have been written over.
    gone: u32,
}

impl<const ARC_BYTES: usize, const LEAST_ARCS: usize> Ring<ARC_BYTES, LEAST_ARCS> {
    pub fn holds(&self, position: Position) -> bool {
        position.buffer > self.gone
    }

    /// The rest of its arc.
    pub fn from(&self, Position { buffer, offset }: Position) -> Option<&[u8]> {
        Some(&self.arcs.get(buffer.checked_sub(self.gone + 1)? as usize)?.0[offset as usize..])
    }

    /// What is longer than an arc gets a void position.
    pub fn push(&mut self, pieces: &[&[u8]], growth: Growth) -> Position {
        let bytes = pieces.iter().map(|piece| piece.len()).sum::<usize>();
        if bytes > ARC_BYTES {
            return Position::default();
        }
        if self.arcs.back().is_none_or(|(arc, _)| arc.len() + bytes > ARC_BYTES) {
            self.begin_arc(growth);
        }
        let buffer = self.gone + self.arcs.len() as u32;
        let (arc, _) = self.arcs.back_mut().expect("one has room");
        let position = Position { buffer, offset: arc.len() as u32 };
        pieces.iter().for_each(|piece| arc.extend_from_slice(piece));
        position
    }

    fn begin_arc(&mut self, Growth { age_epochs, most_bytes }: Growth) {
        let is_full = self.arcs.len() >= LEAST_ARCS
            && (self.arcs.len() >= most_bytes / ARC_BYTES
                || self.arcs[1].1 + LIFE_EPOCHS <= age_epochs);
        let (mut arc, _) = self.arcs.pop_front_if(|_| is_full).unwrap_or_default();
        self.gone += u32::from(is_full);
        arc.clear();
        arc.reserve_exact(ARC_BYTES);
        self.arcs.push_back((arc, age_epochs));
    }

    pub fn clear(&mut self) {
        self.gone += self.arcs.drain(..).len() as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_rows_make_way_when_others_come_and_the_ring_grows_only_if_they_are_young() {
        for (epochs_between, kept) in [(1, 2 * 8), (0, 2 * 24)] {
            let mut ring = Ring::<100, 8>::default();
            let growth =
                |rows: u64| Growth { age_epochs: rows * epochs_between, most_bytes: 2_400 };
            let positions =
                Vec::from_iter((0..60).map(|it| ring.push(&[&[it as u8; 40]], growth(it))));
            for (number, position) in positions.into_iter().enumerate() {
                let expected = (number >= 60 - kept).then_some([number as u8; 40]);
                assert_eq!(ring.holds(position), expected.is_some());
                assert_eq!(ring.from(position).and_then(<[u8]>::first_chunk), expected.as_ref());
            }
            let too_long = ring.push(&[&[1; 101]], growth(60));
            assert!(!ring.holds(too_long) && ring.from(too_long).is_none());
        }
    }
}
