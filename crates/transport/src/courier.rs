//! Couriers, from level 3: connections that bring one revocation, get one answer, and can do nothing else.
//!
//! A courier needs no member's key, and uses nothing of a member's account, which a thief could fill. To a replica it
//! is a handshake that goes on a little longer, within the same bounds and the same deadline.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_protocol::{
    Charter, Freezes, Message, ReplicaId, Reply, Request, Revocation, SecretKey,
};

use crate::bounds::{ADDRESSES_TRIED, HANDSHAKE_BYTES};
use crate::fault::Fault;
use crate::frame::{Frame, Inbox};
use crate::roll::Roll;
use crate::{Credentials, Rejection};

/// TLS wants a key of every caller, so all couriers share this one. It is no secret, and proves nothing.
pub(crate) fn key() -> SecretKey {
    SecretKey::from_seed(*b"ledgerline courier of revocation")
}

/// Why a replica gave a courier no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undelivered {
    #[error("it turned us away: {0}")]
    Rejected(Rejection),
    #[error("{0}")]
    Failed(String),
}

/// Takes a revocation to one replica, and blocks until it answers. Each address gets so much `patience`.
pub fn deliver(
    chain: &Arc<Charter>,
    to: ReplicaId,
    revocation: Revocation,
    patience: Duration,
) -> Result<Freezes, Undelivered> {
    converse(chain, to, revocation, patience).map_err(|fault| match fault {
        Fault::Rejected(rejection) => Undelivered::Rejected(rejection),
        fault => Undelivered::Failed(fault.to_string()),
    })
}

fn converse(
    chain: &Arc<Charter>,
    to: ReplicaId,
    revocation: Revocation,
    patience: Duration,
) -> Result<Freezes, Fault> {
    let present = Roll::of(chain.seats_by(SystemTime::now().into()).clone());
    let (roll, key) = (Roll { chain: chain.clone(), ..present }, key());
    let mut socket = Err(io::ErrorKind::AddrNotAvailable.into());
    let terms = roll.replica(to).ok_or(Fault::Rejecting(Rejection::UnknownKey))?;
    for address in terms.address.to_socket_addrs()?.take(ADDRESSES_TRIED) {
        socket = socket.or_else(|_| TcpStream::connect_timeout(&address, patience));
    }
    let socket = Bounded { socket: socket?, until: Instant::now() + patience, bytes: 0 };
    socket.socket.set_nodelay(true)?;
    let tls = Credentials::claiming(key.public(), roll, &key)?.dial(to)?;
    let mut stream = rustls::StreamOwned::new(tls, socket);

    // The revocation leaves only once the other end has proved to be the replica.
    let mut request = Vec::new();
    Frame::Message(&Message::from(Request::Freeze(Box::new(revocation)))).append_to(&mut request);
    stream.write_all(&request).map_err(fault_of)?;
    let (mut inbox, mut frames, mut bytes) = (Inbox::default(), Vec::new(), [0; 512]);
    while frames.is_empty() {
        match stream.read(&mut bytes).map_err(fault_of)? {
            0 => return Err(Fault::Closed),
            count => inbox.feed(&bytes[..count], &mut frames).map_err(Fault::Rejecting)?,
        }
    }
    match frames.swap_remove(0) {
        Frame::Message(Message::Reply(Reply::Freezes { freezes, .. })) => Ok(*freezes),
        Frame::Goodbye(rejection) => Err(Fault::Rejected(rejection)),
        _ => Err(Fault::Rejecting(Rejection::Malformed)),
    }
}

fn fault_of(error: io::Error) -> Fault {
    error.downcast::<rustls::Error>().map_or_else(Fault::Io, Fault::from)
}

/// A socket that a liar cannot keep us at, by answering slowly or without end.
struct Bounded {
    socket: TcpStream,
    until: Instant,
    bytes: usize,
}

impl Read for Bounded {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let left = self.until.saturating_duration_since(Instant::now());
        if left.is_zero() || self.bytes > 2 * HANDSHAKE_BYTES {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.socket.set_read_timeout(Some(left))?;
        self.socket.read(buffer).inspect(|count| self.bytes += count)
    }
}

/// All that a courier writes fits in the kernel's buffer.
impl Write for Bounded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
