//! The frames that the next flush will write, to all connections, end to end in one buffer.
//!
//! A buffer for each connection would be allocated for every write, in memory that is cold.

use std::ops::Range;

use ledgerline_protocol::Message;

use crate::frame::Frame;
use crate::slots::ConnectionId;

/// What the buffers keep of the room that a large round took.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Staging {
    bytes: Vec<u8>,
    frames: Vec<(ConnectionId, Range<usize>)>,
    /// Where one connection's frames are put together.
    joined: Vec<u8>,
}

impl Staging {
    /// Returns how many bytes it took.
    pub fn push(&mut self, id: ConnectionId, frame: &Frame<&Message>) -> usize {
        let start = self.bytes.len();
        frame.append_to(&mut self.bytes);
        self.frames.push((id, start..self.bytes.len()));
        self.bytes.len() - start
    }

    /// Gives `write` all the frames of each connection at once, in the order in which they came.
    pub fn drain(&mut self, mut write: impl FnMut(ConnectionId, &[u8])) {
        self.frames.sort_unstable_by_key(|(id, place)| (*id, place.start));
        for frames in self.frames.chunk_by(|(one, _), (other, _)| one == other) {
            for (_, place) in frames {
                self.joined.extend_from_slice(&self.bytes[place.clone()]);
            }
            write(frames[0].0, &self.joined);
            self.joined.clear();
        }
        self.frames.clear();
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.joined.shrink_to(KEPT_BYTES);
    }
}
