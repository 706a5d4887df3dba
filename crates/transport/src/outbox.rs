//! Encoded frames on their way out to one connection.
//!
//! They are kept in pieces of one size. One buffer would double as it grew, and leave its smaller selves behind, so
//! that a party that never read would cost a few times what its bound allows.

use std::collections::VecDeque;
use std::{io, mem};

use ledgerline_protocol::Message;

use crate::frame::Frame;

/// As much as rustls takes at once.
const PIECE_BYTES: usize = 64 << 10;

/// Enough for a deferred message and the one that it rides with, so that it is allocated once.
const FIRST_BYTES: usize = 4_096;

/// It holds no memory while it is empty.
#[derive(Default)]
pub(crate) struct Outbox {
    full: VecDeque<Vec<u8>>,
    last: Vec<u8>,
    /// How much of the first piece has been written.
    taken: usize,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.full.len() * PIECE_BYTES + self.last.len() - self.taken
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    pub fn push(&mut self, frame: &Frame<&Message>) {
        if self.is_empty() {
            self.last.reserve(FIRST_BYTES);
        }
        frame.append_to(&mut self.last);
        if self.last.len() > PIECE_BYTES {
            let too_long = mem::take(&mut self.last);
            self.append(&too_long);
        }
    }

    pub fn append(&mut self, mut frames: &[u8]) {
        while !frames.is_empty() {
            if self.last.len() == PIECE_BYTES {
                self.full.push_back(mem::replace(&mut self.last, Vec::with_capacity(PIECE_BYTES)));
            }
            let (fits, rest) = frames.split_at(frames.len().min(PIECE_BYTES - self.last.len()));
            self.last.extend_from_slice(fits);
            frames = rest;
        }
    }

    /// Appends all of `other`, of which nothing has been written.
    pub fn take_over(&mut self, other: Outbox) {
        assert_eq!(other.taken, 0);
        other.full.into_iter().chain([other.last]).for_each(|piece| self.append(&piece));
    }

    /// Gives `write` one piece after another, until it fails or leaves some. It cuts off what it takes.
    pub fn drain(&mut self, mut write: impl FnMut(&mut &[u8]) -> io::Result<()>) -> io::Result<()> {
        loop {
            let piece = self.full.front().unwrap_or(&self.last);
            let mut rest = &piece[self.taken..];
            let written = write(&mut rest);
            if !rest.is_empty() {
                self.taken = piece.len() - rest.len();
                return written;
            }
            self.taken = 0;
            if self.full.pop_front().is_none() {
                *self = Outbox::default();
                return written;
            }
            written?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use ledgerline_protocol::Request;

    use super::*;

    /// Lets a socket with so much `room` take what it can.
    fn write(outbox: &mut Outbox, mut room: usize, written: &mut Vec<u8>) {
        _ = outbox.drain(|data| {
            let taken = data.split_off(..room.min(data.len())).unwrap();
            written.extend_from_slice(taken);
            room -= taken.len();
            if room == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
    }

    #[test]
    fn all_comes_out_in_order_and_no_more_is_held_than_waits() {
        let sizes = [0, 1, 700, PIECE_BYTES - 1, PIECE_BYTES, PIECE_BYTES + 1, 40 * PIECE_BYTES];
        let (mut outbox, mut given, mut written) = (Outbox::default(), Vec::new(), Vec::new());
        for (size, room) in sizes.into_iter().flat_map(|size| sizes.map(|room| (size, room))) {
            let bytes = Vec::from_iter((0..size).map(|it| ((given.len() + it) % 251) as u8));
            outbox.append(&bytes);
            given.extend(bytes);
            let message = Message::from(Request::Health { tag: room as u64 });
            outbox.push(&Frame::Message(&message));
            Frame::Message(&message).append_to(&mut given);
            write(&mut outbox, room, &mut written);
            assert_eq!(outbox.len(), given.len() - written.len());
            let held: usize = outbox.full.iter().chain([&outbox.last]).map(Vec::capacity).sum();
            assert!(held <= outbox.len() + 4 * PIECE_BYTES, "{held} for {}", outbox.len());
        }
        write(&mut outbox, usize::MAX, &mut written);
        assert!(written == given);
        assert_eq!((outbox.full.capacity(), outbox.last.capacity()), (0, 0));
    }
}
