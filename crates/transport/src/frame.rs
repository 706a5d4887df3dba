//! Frames: a length of four bytes, little-endian, and then that many bytes of a [`Frame`].

use std::mem;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::limits::FRAME_BYTES;
use ledgerline_protocol::{Digest, Message, decode_counting};

use crate::Rejection;
use crate::bounds::{BYTES_PER_FREE_FIELD, LEAST_FREE_FIELDS, MOST_FREE_FIELDS};
use crate::tails::KeptTails;

const PREFIX_BYTES: usize = size_of::<u32>();

/// `M` is `&Message` for sending, which encodes the same.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Frame<M = Message> {
    Message(M),
    /// The listener's first frame. In TLS 1.3 the dialler's handshake ends before its key has been
    /// looked at, so only this tells it that the connection is good.
    Welcome,
    Goodbye(Rejection),
    /// The last bytes of a frame, which are kept until its first come. This and the next two are of level 2.
    Tail {
        name: Digest,
        bytes: Vec<u8>,
    },
    Head {
        name: Digest,
        bytes: Vec<u8>,
    },
    /// The tail is not needed any more.
    NoHead {
        name: Digest,
    },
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
    /// When the first byte of the unfinished frame came.
    unfinished_since: Option<Instant>,
    decoder: Decoder,
}

/// The fields that have been decoded beyond the free ones, until someone pays for them.
#[derive(Default)]
pub(crate) struct ExtraFields {
    pub of_a_peer: usize,
    pub of_the_crowd: usize,
}

impl ExtraFields {
    fn add(&mut self, fields: usize, frame_bytes: usize) {
        let free = LEAST_FREE_FIELDS + frame_bytes / BYTES_PER_FREE_FIELD;
        self.of_a_peer += fields.saturating_sub(free);
        self.of_the_crowd += fields.saturating_sub(free.min(MOST_FREE_FIELDS));
    }
}

impl Inbox {
    /// Adds the frames that `bytes` complete to `frames`. After an error the stream is useless.
    pub fn feed(&mut self, bytes: &[u8], frames: &mut Vec<Frame>) -> Result<(), Rejection> {
        if self.unfinished.is_empty() {
            self.unfinished = self.decoder.decode_whole_frames(bytes, frames)?.to_vec();
        } else {
            self.unfinished.extend_from_slice(bytes);
            let rest = self.decoder.decode_whole_frames(&self.unfinished, frames)?;
            if rest.len() == self.unfinished.len() {
                return Ok(());
            }
            self.unfinished = rest.to_vec();
        }
        self.unfinished_since = (!self.unfinished.is_empty()).then(Instant::now);
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.unfinished.len() + self.decoder.tails.bytes()
    }

    pub(crate) fn unfinished_since(&self) -> Option<Instant> {
        self.decoder.tails.since().or(self.unfinished_since)
    }

    pub(crate) fn take_extra_fields(&mut self) -> ExtraFields {
        mem::take(&mut self.decoder.extra_fields)
    }

    /// Returns how many bytes that frees.
    pub(crate) fn drop_tails(&mut self) -> usize {
        mem::take(&mut self.decoder.tails).bytes()
    }
}

#[derive(Default)]
struct Decoder {
    tails: KeptTails,
    extra_fields: ExtraFields,
}

impl Decoder {
    /// Returns what follows the last whole frame.
    fn decode_whole_frames<'a>(
        &mut self,
        mut bytes: &'a [u8],
        frames: &mut Vec<Frame>,
    ) -> Result<&'a [u8], Rejection> {
        while let Some((prefix, rest)) = bytes.split_first_chunk() {
            let length = u32::from_le_bytes(*prefix) as usize;
            if length > FRAME_BYTES {
                return Err(Rejection::Oversized);
            }
            let Some((body, rest)) = rest.split_at_checked(length) else { break };
            match self.decode(body)? {
                Frame::Tail { name, bytes } => self.tails.keep(name, bytes),
                Frame::Head { name, bytes: head } => match self.tails.take(name) {
                    Some(tail) if head.len() + tail.len() > FRAME_BYTES => {
                        return Err(Rejection::Oversized);
                    }
                    Some(tail) => frames.push(self.decode(&[head, tail].concat())?),
                    None => {}
                },
                Frame::NoHead { name } => drop(self.tails.take(name)),
                frame => frames.push(frame),
            }
            bytes = rest;
        }
        Ok(bytes)
    }

    fn decode(&mut self, body: &[u8]) -> Result<Frame, Rejection> {
        let (frame, fields) = decode_counting(body);
        self.extra_fields.add(fields, body.len());
        frame.map_err(|_| Rejection::Malformed)
    }
}
