//! Sockets, set up for small messages and for noticing a dead peer.

use std::io;
use std::net::TcpListener as BlockingListener;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use rustix::net::sockopt;

use crate::TransportError;
use crate::bounds::{DEAD_AFTER, PROBE_AFTER};

/// When a replica restarts, every party dials it at once.
const BACKLOG: i32 = 4_096;

const PROBE_EVERY: Duration = Duration::from_secs(1);

pub(crate) fn listen(address: &str) -> Result<TcpListener, TransportError> {
    let bind = || {
        let listener = BlockingListener::bind(address)?;
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG)?;
        Ok(TcpListener::from_std(listener))
    };
    bind().map_err(|error: io::Error| match error.kind() {
        io::ErrorKind::AddrInUse => TransportError::PortInUse(address.to_owned()),
        _ => TransportError::Listen(address.to_owned(), error),
    })
}

pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    // Messages are coalesced before they are written, so the kernel has nothing to wait for.
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    probe_after(socket, PROBE_AFTER)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_EVERY)?;
    sockopt::set_tcp_user_timeout(socket, DEAD_AFTER.as_millis() as u32)?;
    Ok(())
}

/// One that has been silent for that long already is probed at once.
pub(crate) fn probe_after(socket: &TcpStream, silence: Duration) -> io::Result<()> {
    Ok(sockopt::set_tcp_keepidle(socket, silence)?)
}

/// Has the next acknowledgement wait for an answer to ride with. If that fails, it costs only a packet.
pub(crate) fn expect_answers(socket: &TcpStream) {
    #[cfg(target_os = "linux")]
    let _ = sockopt::set_tcp_quickack(socket, false);
}
