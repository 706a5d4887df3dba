//! The frames that the next flush will write, to all connections, end to end in one buffer.
//!
//! A buffer for each connection would be allocated for every write, in memory that is cold.

use std::ops::Range;

use ledgerline_protocol::{Digest, Message, Request, TransactionId};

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
    /// The last `Prepare` that was encoded. An author sends the same one to a whole shard.
    prepare: Option<((TransactionId, Digest), Range<usize>)>,
}

impl Staging {
    /// Returns how many bytes it took.
    pub fn push(&mut self, id: ConnectionId, frame: &Frame<&Message>) -> usize {
        let name = match frame {
            Frame::Message(Message::Request(Request::Prepare { header, part })) => {
                Some((header.id(), part.digest()))
            }
            _ => None,
        };
        let place = match &self.prepare {
            Some((last, place)) if name == Some(*last) => place.clone(),
            _ => {
                let start = self.bytes.len();
                frame.append_to(&mut self.bytes);
                start..self.bytes.len()
            }
        };
        if let Some(name) = name {
            self.prepare = Some((name, place.clone()));
        }
        self.frames.push((id, place.clone()));
        place.len()
    }

    /// Gives `write` all the frames of each connection at once, in the order in which they came.
    pub fn drain(&mut self, mut write: impl FnMut(ConnectionId, &[u8])) {
        self.frames.sort_by_key(|(id, _)| *id);
        for frames in self.frames.chunk_by(|(one, _), (other, _)| one == other) {
            if let [(id, only)] = frames {
                write(*id, &self.bytes[only.clone()]);
                continue;
            }
            for (_, place) in frames {
                self.joined.extend_from_slice(&self.bytes[place.clone()]);
            }
            write(frames[0].0, &self.joined);
            self.joined.clear();
        }
        self.prepare = None;
        self.frames.clear();
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.joined.shrink_to(KEPT_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::payment;

    use super::*;

    #[test]
    fn a_part_is_encoded_once_and_each_connection_gets_its_own_frames_in_order() {
        let (header, parts) = (payment().header, payment().parts);
        let prepare = |place: usize| Request::Prepare {
            header: header.clone(),
            part: parts[place].1.clone(),
        };
        let [first, second, health] =
            [prepare(0), prepare(1), Request::Health { tag: 1 }].map(Message::from);
        let framed = |messages: &[&Message]| {
            let mut bytes = Vec::new();
            messages.iter().for_each(|it| Frame::Message(*it).append_to(&mut bytes));
            bytes
        };
        let mut staging = Staging::default();
        // The second round begins with the part that the first ended with.
        for [one, other] in [[&first, &second], [&second, &first]] {
            for (id, message) in [(1, one), (2, &health), (2, one), (3, other)] {
                assert_eq!(staging.push(id, &Frame::Message(message)), framed(&[message]).len());
            }
            assert_eq!(staging.bytes, framed(&[one, &health, other]));
            let mut written = Vec::new();
            staging.drain(|id, bytes| written.push((id, bytes.to_vec())));
            assert_eq!(
                written,
                [(1, framed(&[one])), (2, framed(&[&health, one])), (3, framed(&[other]))]
            );
        }
    }
}
