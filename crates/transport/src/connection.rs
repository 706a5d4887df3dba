//! One TLS connection: bytes in to frames, and frames out to bytes.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Instant;

use ledgerline_protocol::{Party, ReplicaId};
use mio::net::TcpStream;

use crate::fault::Fault;
use crate::frame::{Frame, Inbox, Outbox};

/// Never reused, so a reply cannot reach a later connection than the one that asked.
pub(crate) type ConnectionId = u64;

/// How much is encrypted ahead of the socket: what one vectored write takes, with room to spare.
const WRITE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// We dialled, and have not been welcomed yet.
    Dialling(ReplicaId),
    /// It dialled, and has not proved who it is yet.
    Accepting,
    Open(Party),
}

impl Stage {
    pub fn party(self) -> Option<Party> {
        if let Stage::Open(party) = self { Some(party) } else { None }
    }
}

pub(crate) struct Connection {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub remote: SocketAddr,
    pub stage: Stage,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// Whether it is in the endpoint's list of connections to read.
    pub readable: bool,
    /// Whether it is in the endpoint's list of connections to flush.
    pub unflushed: bool,
    /// When it must be written to even if nothing more is sent.
    pub deferred_until: Option<Instant>,
    /// The socket is full or still connecting, and will say when it has room.
    pub congested: bool,
    /// The stream has an end, which no further event will announce.
    pub hung_up: bool,
    /// Reported once all has been read, since the other end may have said why it went.
    write_error: Option<io::Error>,
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        remote: SocketAddr,
        mut tls: rustls::Connection,
        stage: Stage,
    ) -> Connection {
        // `write` bounds what TLS holds.
        tls.set_buffer_limit(None);
        Connection {
            socket,
            tls,
            remote,
            stage,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            readable: false,
            unflushed: false,
            deferred_until: None,
            congested: matches!(stage, Stage::Dialling(_)),
            hung_up: false,
            write_error: None,
        }
    }

    /// Reads once, and returns how many bytes came.
    pub fn read(&mut self, scratch: &mut [u8], frames: &mut Vec<Frame>) -> Result<usize, Fault> {
        match self.socket.read(scratch) {
            Ok(0) => Err(Fault::Closed),
            Ok(count) => self.decrypt(&scratch[..count], frames).map(|()| count),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.write_error.take().map_or(Ok(0), |error| Err(error.into()))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn decrypt(&mut self, mut bytes: &[u8], frames: &mut Vec<Frame>) -> Result<(), Fault> {
        while !bytes.is_empty() {
            self.tls.read_tls(&mut bytes)?;
            let state = self.tls.process_new_packets()?;
            let mut remaining = state.plaintext_bytes_to_read();
            let mut reader = self.tls.reader();
            while remaining > 0 {
                let plaintext = reader.fill_buf()?;
                let count = plaintext.len();
                self.inbox.feed(plaintext, frames).map_err(Fault::Rejecting)?;
                reader.consume(count);
                remaining -= count;
            }
            if state.peer_has_closed() {
                return Err(Fault::Closed);
            }
        }
        Ok(())
    }

    /// Writes as much as the socket takes. A failure shows as `hung_up`, and in the next reads.
    pub fn write(&mut self) {
        if self.congested || self.write_error.is_some() {
            return;
        }
        match self.write_everything() {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.congested = true,
            Err(error) => (self.hung_up, self.write_error) = (true, Some(error)),
        }
    }

    fn write_everything(&mut self) -> io::Result<()> {
        loop {
            while self.tls.wants_write() {
                self.tls.write_tls(&mut self.socket)?;
            }
            let waiting = self.outbox.waiting();
            if waiting.is_empty() {
                return Ok(());
            }
            let count = waiting.len().min(WRITE_BYTES);
            self.tls.writer().write_all(&waiting[..count])?;
            self.outbox.consume(count);
        }
    }

    /// Tells the other end why it is being closed, if that is its doing and the socket has room.
    pub fn say_goodbye(&mut self, fault: &Fault) {
        match fault {
            Fault::Rejecting(rejection) if !self.tls.is_handshaking() => {
                self.outbox.push(&Frame::Goodbye(*rejection));
            }
            // TLS has queued an alert, which says it instead.
            Fault::Rejecting(_) | Fault::Impostor | Fault::Tls(_) => {}
            _ => return,
        }
        self.write();
    }
}
