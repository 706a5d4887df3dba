//! One connection: bytes in to frames, and frames out to bytes.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Instant;

use ledgerline_protocol::{Party, ReplicaId};

use crate::bounds::MESSAGE_CHARGE_BYTES;
use crate::fault::Fault;
use crate::frame::{Frame, Inbox};
use crate::outbox::Outbox;
use crate::stream::Stream;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// We dialled, and have not been welcomed yet.
    Dialling(ReplicaId),
    /// It dialled, and has not proved who it is yet.
    Accepting,
    /// It has shown the [couriers'](crate::courier) key, and has yet to bring its revocation.
    Courier,
    /// A courier that waits for its answer.
    Delivered,
    Open(Party),
}

impl Stage {
    pub fn party(self) -> Option<Party> {
        if let Stage::Open(party) = self { Some(party) } else { None }
    }
}

pub(crate) struct Connection {
    pub stream: Stream,
    pub remote: SocketAddr,
    pub stage: Stage,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// Whether it is in the endpoint's list of connections to read.
    pub readable: bool,
    /// What it has in the endpoint's staging, which comes after what is in its outbox.
    pub staged_bytes: usize,
    /// When it must be written to even if nothing more is sent.
    pub deferred_until: Option<Instant>,
    /// When something was read that no write has followed in time.
    pub unanswered_since: Option<Instant>,
    /// The socket is full or still connecting, and will say when it has room.
    pub congested: bool,
    /// The stream has an end, which no further event will announce.
    pub hung_up: bool,
    /// Reported once all has been read, since the other end may have said why it went.
    write_error: Option<io::Error>,
}

impl Connection {
    pub fn new(stream: Stream, remote: SocketAddr, stage: Stage) -> Connection {
        Connection {
            stream,
            remote,
            stage,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            readable: false,
            staged_bytes: 0,
            deferred_until: None,
            unanswered_since: None,
            congested: matches!(stage, Stage::Dialling(_)),
            hung_up: false,
            write_error: None,
        }
    }

    /// Reads once, and returns how many bytes came. What that was worth of a party's share is
    /// added to `charge`.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        frames: &mut Vec<Frame>,
        charge: &mut usize,
    ) -> Result<usize, Fault> {
        let before = frames.len();
        let take = |data: &[u8]| self.inbox.feed(data, frames).map_err(Fault::Rejecting);
        let read = match self.stage {
            Stage::Courier | Stage::Delivered => self.stream.read_as_handshake(scratch, take),
            _ => self.stream.read(scratch, take),
        };
        *charge += (frames.len() - before + self.stream.take_record_count()) * MESSAGE_CHARGE_BYTES;
        // The kernel reports an error only once, so after a write has had it a read finds a plain end.
        let is_over = matches!(read, Ok(None) | Err(Fault::Closed));
        if let Some(error) = self.write_error.take_if(|_| is_over) {
            return Err(error.into());
        }
        let count = read?.unwrap_or(0);
        *charge += count;
        Ok(count)
    }

    pub fn output_bytes(&self) -> usize {
        self.outbox.len() + self.staged_bytes
    }

    /// Writes as much as the socket takes of the outbox and then of `staged`, and keeps the rest. A
    /// failure shows as `hung_up`, and in the next reads.
    pub fn write(&mut self, mut staged: &[u8]) {
        self.staged_bytes -= staged.len();
        if self.congested || self.write_error.is_some() {
            return self.outbox.append(staged);
        }
        let written;
        if self.outbox.is_empty() {
            written = self.stream.write(&mut staged);
            self.outbox.append(staged);
        } else {
            self.outbox.append(staged);
            written = self.outbox.drain(|piece| self.stream.write(piece));
        }
        match written {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.congested = true,
            Err(error) => (self.hung_up, self.write_error) = (true, Some(error)),
        }
    }

    /// Tells the other end why it is being closed, if that is its doing and the socket has room.
    pub fn say_goodbye(&mut self, fault: &Fault) {
        match fault {
            Fault::Rejecting(rejection) if !self.stream.is_handshaking() => {
                self.outbox.push(&Frame::Goodbye(*rejection));
            }
            // rustls has queued an alert, which says it instead and must be the last word.
            Fault::Rejecting(_) | Fault::Impostor | Fault::Tls(_) => {
                self.outbox = Outbox::default()
            }
            _ => return,
        }
        self.write(&[]);
    }
}
