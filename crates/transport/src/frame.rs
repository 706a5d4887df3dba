//! Frames: a length of four bytes, little-endian, and then that many bytes of a [`Frame`].

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::limits::FRAME_BYTES;
use ledgerline_protocol::{Message, decode_counting};

use crate::Rejection;
use crate::bounds::FREE_FIELDS;

const PREFIX_BYTES: usize = size_of::<u32>();

/// Enough for a deferred message and the one that it rides with, so that it is allocated once.
const FIRST_OUTBOX_BYTES: usize = 4_096;

/// `M` is `&Message` for sending, which encodes the same.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Frame<M = Message> {
    Message(M),
    /// The listener's first frame. In TLS 1.3 the dialler's handshake ends before its key has been
    /// looked at, so only this tells it that the connection is good.
    Welcome,
    Goodbye(Rejection),
}

impl Frame<&Message> {
    /// Leaves out a frame that is over the limit, since it would cost the connection.
    pub(crate) fn append_to(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.extend_from_slice(&[0; PREFIX_BYTES]);
        self.serialize(bytes).expect("encoding into memory cannot fail");
        let length = bytes.len() - start - PREFIX_BYTES;
        if length > FRAME_BYTES {
            tracing::warn!(length, "dropped a message that is larger than a frame");
            bytes.truncate(start);
            return;
        }
        bytes[start..][..PREFIX_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    }
}

/// Cuts a stream of bytes into frames. It holds only bytes that have really arrived, whatever a
/// length claims, and nothing at all between frames.
#[derive(Default)]
pub struct Inbox {
    unfinished: Vec<u8>,
    /// The fields that have been decoded beyond the free ones, until someone pays for them.
    pub(crate) extra_fields: usize,
}

impl Inbox {
    /// Adds the frames that `bytes` complete to `frames`. After an error the stream is useless.
    pub fn feed(&mut self, bytes: &[u8], frames: &mut Vec<Frame>) -> Result<(), Rejection> {
        if self.unfinished.is_empty() {
            self.unfinished = decode_whole_frames(bytes, frames, &mut self.extra_fields)?.to_vec();
            return Ok(());
        }
        self.unfinished.extend_from_slice(bytes);
        let rest = decode_whole_frames(&self.unfinished, frames, &mut self.extra_fields)?;
        if rest.len() < self.unfinished.len() {
            self.unfinished = rest.to_vec();
        }
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.unfinished.len()
    }
}

/// Returns what follows the last whole frame.
fn decode_whole_frames<'a>(
    mut bytes: &'a [u8],
    frames: &mut Vec<Frame>,
    extra_fields: &mut usize,
) -> Result<&'a [u8], Rejection> {
    while let Some((prefix, rest)) = bytes.split_first_chunk() {
        let length = u32::from_le_bytes(*prefix) as usize;
        if length > FRAME_BYTES {
            return Err(Rejection::Oversized);
        }
        let Some((body, rest)) = rest.split_at_checked(length) else { break };
        let (frame, fields) = decode_counting(body).map_err(|_| Rejection::Malformed)?;
        frames.push(frame);
        *extra_fields += fields.saturating_sub(FREE_FIELDS);
        bytes = rest;
    }
    Ok(bytes)
}

/// Encoded frames on their way out. It holds no memory while it is empty.
#[derive(Default)]
pub(crate) struct Outbox {
    bytes: Vec<u8>,
    taken: usize,
}

impl Outbox {
    pub fn push(&mut self, frame: &Frame<&Message>) {
        if self.bytes.is_empty() {
            self.bytes.reserve(FIRST_OUTBOX_BYTES);
        }
        frame.append_to(&mut self.bytes);
    }

    pub fn append(&mut self, frames: &[u8]) {
        self.bytes.extend_from_slice(frames);
    }

    pub fn waiting(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    /// Removes the first `count` waiting bytes.
    pub fn consume(&mut self, count: usize) {
        self.taken += count;
        // Copying only once most is gone keeps the cost linear.
        if self.taken >= self.waiting().len() {
            *self = Outbox { bytes: self.waiting().to_vec(), taken: 0 };
        }
    }
}
