//! Express connections: those that a replica listens to even while it lets messages gather.
//!
//! Updates of one record go strictly one after another, so what a hot record can serve is set by
//! the length of a round trip, and a rest between ticks would be most of that.

use std::io::{self, ErrorKind};
use std::mem;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Token};

use super::{Endpoint, Event};
use crate::slots::ConnectionId;

impl Endpoint {
    /// Asks for every connection that is dialled from now on to be an express one.
    pub fn dial_express(&mut self) {
        self.dials_express = true;
    }

    /// Fails if the connection already is one.
    pub(super) fn make_express(&mut self, id: ConnectionId) -> io::Result<()> {
        let express = self.express.as_ref().ok_or(ErrorKind::Unsupported)?;
        let socket = self.connections[id].stream.socket.as_raw_fd();
        express.registry().register(&mut SourceFd(&socket), Token(id as usize), Interest::READABLE)
    }

    /// Like [`poll`](Self::poll), but only for express connections, which spend what is left of their
    /// parties' shares of the last poll. Everything else stays in its socket.
    pub fn poll_express(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        let express = self.express.as_mut().ok_or(ErrorKind::Unsupported)?;
        match express.poll(&mut self.readiness, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let backlog = mem::take(&mut self.readable);
        self.note_readiness();
        self.reporting_to(events, Endpoint::read_fairly);
        self.readable.splice(..0, backlog);
        Ok(())
    }
}
