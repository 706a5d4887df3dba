//! Parts that travel ahead of their headers.
//!
//! A part must reach its replicas soon after its timestamp, and may take seconds to send. So an author can send it
//! first, as the **tail** of a frame, and stamp it once it is there. The frame's **head** then has only the header.
//!
//! Only the transport knows of this. A kept tail counts as an unfinished frame, and to drop one loses a message.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Instant;

use ledgerline_protocol::{Digest, Message, Part, Request, encode};

use crate::bounds::TAILS;
use crate::frame::Frame;

/// The tails that have been sent to one replica, with their lengths.
#[derive(Default)]
pub(crate) struct SentTails(Vec<(Digest, Weak<Part>, usize)>);

impl SentTails {
    /// The frame that takes `part` ahead, unless too many have gone.
    pub fn tail(&mut self, part: &Arc<Part>) -> Option<Frame<&'static Message>> {
        (self.0.len() < TAILS).then(|| {
            let (name, bytes) = (part.digest(), encode(part));
            self.0.push((name, Arc::downgrade(part), bytes.len()));
            Frame::Tail { name, bytes }
        })
    }

    /// What is left to send of `message`, if its tail has gone ahead.
    pub fn head(&mut self, message: &Message) -> Option<Frame<&'static Message>> {
        let Message::Request(Request::Prepare { part, .. }) = message else { return None };
        let place = self.0.iter().position(|(name, ..)| *name == part.digest())?;
        let (name, _, tail_bytes) = self.0.remove(place);
        let mut bytes = encode(&Frame::Message(message));
        bytes.truncate(bytes.len() - tail_bytes);
        Some(Frame::Head { name, bytes })
    }

    /// The frame that takes back a part which its author has dropped.
    pub fn recall(&mut self) -> Option<Frame<&'static Message>> {
        let place = self.0.iter().position(|(_, part, _)| part.strong_count() == 0)?;
        Some(Frame::NoHead { name: self.0.remove(place).0 })
    }
}

/// The tails that one connection has brought, oldest first.
#[derive(Default)]
pub(crate) struct KeptTails(VecDeque<(Digest, Instant, Vec<u8>)>);

impl KeptTails {
    pub fn keep(&mut self, name: Digest, bytes: Vec<u8>) {
        if self.0.len() == TAILS {
            self.0.pop_front();
        }
        self.0.push_back((name, Instant::now(), bytes));
    }

    pub fn take(&mut self, name: Digest) -> Option<Vec<u8>> {
        let place = self.0.iter().position(|(kept, ..)| *kept == name)?;
        self.0.remove(place).map(|(.., bytes)| bytes)
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(.., bytes)| bytes.len()).sum()
    }

    pub fn since(&self) -> Option<Instant> {
        self.0.front().map(|(_, since, _)| *since)
    }
}
