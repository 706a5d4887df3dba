//! How connections begin, open and end.

use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Party, ReplicaId};
use mio::net::TcpStream;
use mio::{Interest, Token};
use rustix::process::{Resource, getrlimit};

use super::{Endpoint, Event, Timer};
use crate::bounds::{
    MEMBER_CONNECTIONS, MEMBER_PROBE_AFTER, PROBE_AFTER, REPLICA_CONNECTIONS,
    SELDOM_PROBED_CONNECTIONS,
};
use crate::connection::{Connection, Stage};
use crate::fault::Fault;
use crate::frame::Frame;
use crate::slots::ConnectionId;
use crate::stream::Stream;
use crate::{Rejection, socket};

const ACCEPTS_PER_POLL: usize = 64;

/// The share of the descriptors that callers may have. A store keeps up to a quarter open, and opens more to merge.
const CALLERS_EIGHTHS: u64 = 5;

/// How soon to look again at what no event announces: a name lookup, or free descriptors.
const RECHECK_AFTER: Duration = Duration::from_millis(10);

impl Endpoint {
    pub(super) fn run_timers(&mut self) {
        let now = Instant::now();
        while let Some((_, id)) = self.handshakes.next_deadline().filter(|(due, _)| *due <= now) {
            self.close(id, Fault::TimedOut);
        }
        let due: Vec<_> = self.timers.iter().copied().take_while(|(due, _)| *due <= now).collect();
        for entry in due {
            self.timers.remove(&entry);
            match entry.1 {
                Timer::Accept => self.accept(),
                Timer::Dial(replica) => {
                    self.dials.add(replica, !self.links[&replica].outbox.is_empty());
                }
            }
        }
    }

    pub(super) fn run_dials(&mut self) {
        let now = Instant::now();
        while let Some(replica) = self.dials.take(now) {
            self.dial(replica);
            if self.is_client() {
                return;
            }
        }
    }

    fn schedule(&mut self, delay: Duration, timer: Timer) {
        self.timers.insert((Instant::now() + delay, timer));
    }

    fn accept(&mut self) {
        for _ in 0..ACCEPTS_PER_POLL {
            let Some(listener) = &self.listener else { return };
            let begun = match listener.accept() {
                Ok((socket, remote)) => self
                    .find_descriptor(socket)
                    .and_then(|socket| self.begin(socket, remote, Stage::Accepting)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.accept_scheduled = false;
                    return;
                }
                Err(error) => Err(error.into()),
            };
            if let Err(fault) = begun {
                if self.warnings.allow() {
                    tracing::warn!(%fault, "cannot accept a connection");
                }
                return self.schedule(RECHECK_AFTER, Timer::Accept);
            }
            if let Some(surplus) = self.handshakes.surplus() {
                self.close(surplus, Fault::Displaced);
            }
        }
        self.schedule(Duration::ZERO, Timer::Accept);
    }

    /// Callers never get the descriptors that are kept for files and dials, since a store that cannot open a file stops
    /// its replica. Once the others are used up, a caller can only take the place of one that has yet to prove itself.
    fn find_descriptor(&mut self, socket: TcpStream) -> Result<TcpStream, Fault> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let is_for_callers = |it: &TcpStream| (it.as_raw_fd() as u64) < limit / 8 * CALLERS_EIGHTHS;
        if is_for_callers(&socket) {
            return Ok(socket);
        }
        let none_left = || io::Error::other(format!("the limit of {limit} open files is too low"));
        let displaced = self.handshakes.first_to_go().ok_or_else(none_left)?;
        self.close(displaced, Fault::Displaced);
        // A copy gets the lowest descriptor that is free.
        let moved = TcpStream::from_std(std::net::TcpStream::from(socket).try_clone()?);
        Ok(Some(moved).filter(is_for_callers).ok_or_else(none_left)?)
    }

    fn dial(&mut self, replica: ReplicaId) {
        let link = self.links.entry(replica).or_default();
        link.dialling = link.up_since.is_none();
        if !link.dialling {
            return;
        }
        let terms = self.credentials.roll.replica(replica).expect("a link is to a known shard");
        let begun = match link.locate(&terms.address) {
            Ok(None) => return self.schedule(RECHECK_AFTER, Timer::Dial(replica)),
            Ok(Some(remote)) => TcpStream::connect(remote)
                .map_err(Fault::from)
                .and_then(|socket| self.begin(socket, remote, Stage::Dialling(replica))),
            Err(error) => Err(error.into()),
        };
        if let Err(fault) = begun {
            if self.warnings.allow() {
                tracing::warn!(%replica, %fault, "cannot dial");
            }
            self.lost(replica, Stage::Dialling(replica));
        }
    }

    fn begin(
        &mut self,
        mut socket: TcpStream,
        remote: SocketAddr,
        stage: Stage,
    ) -> Result<(), Fault> {
        // A host that is near has refused already, and then there is no need to make keys.
        socket.take_error()?.map_or(Ok(()), Err)?;
        let tls = match stage {
            Stage::Dialling(replica) => self.credentials.dial(replica)?.into(),
            _ => self.credentials.answer()?.into(),
        };
        socket::tune(&socket)?;
        let id = self.connections.next_id();
        self.watch(id, &mut socket)?;
        self.connections.insert(Connection::new(Stream::new(socket, tls), remote, stage));
        self.handshakes.begin(id, (stage == Stage::Accepting).then(|| remote.ip()));
        Ok(())
    }

    pub(super) fn watch(&self, id: ConnectionId, socket: &mut TcpStream) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(socket, Token(id as usize), interest)
    }

    /// Admits the party that has completed a handshake, and returns the connection's new stage.
    pub(super) fn open(&mut self, id: ConnectionId) -> Result<Stage, Fault> {
        let connection = self.connections.get_mut(id).expect("it has just been read");
        let party = self.credentials.identify(connection.stream.peer())?;
        let held_bytes = connection.inbox.held_bytes();
        let account = self.accounts.of(Some(party));
        if matches!(party, Party::Member(_)) && account.connections.len() >= MEMBER_CONNECTIONS {
            return Err(Fault::Rejecting(Rejection::TooManyConnections));
        }

        let dialled = mem::replace(&mut connection.stage, Stage::Open(party)) != Stage::Accepting;
        if !dialled {
            connection.outbox.push(&Frame::Welcome);
        }
        let mut displaced = None;
        if let Party::Replica(replica) = party {
            let link = self.links.entry(replica).or_default();
            link.dialling &= !dialled;
            connection.outbox.take_over(mem::take(&mut link.outbox));
            if link.up_since.is_none() {
                (link.up_since, link.reported_down) = (Some(Instant::now()), false);
                self.events.push(Event::Up(replica));
            }
            displaced = account.connections.iter().rev().nth(REPLICA_CONNECTIONS - 1).copied();
        }
        account.connections.push(id);
        account.input_bytes += held_bytes;
        account.output_bytes += connection.outbox.len();
        self.accounts.of(None).input_bytes -= held_bytes;
        self.handshakes.end(id);

        if let Party::Member(_) = party {
            self.space_probes(party)?;
        }
        self.give_notice(id);
        self.write(id);
        if let Some(oldest) = displaced {
            self.close(oldest, Fault::Displaced);
        }
        Ok(Stage::Open(party))
    }

    /// Follows the opening of a `member`'s connection.
    fn space_probes(&mut self, member: Party) -> io::Result<()> {
        let open = &self.accounts.of(Some(member)).connections;
        let (changed, silence) = match open.len() > SELDOM_PROBED_CONNECTIONS {
            true => (&open[..], PROBE_AFTER),
            false => (&open[open.len() - 1..], MEMBER_PROBE_AFTER),
        };
        changed
            .iter()
            .try_for_each(|id| socket::probe_after(&self.connections[*id].stream.socket, silence))
    }

    pub(super) fn close(&mut self, id: ConnectionId, fault: Fault) {
        self.handshakes.end(id);
        let Some(mut connection) = self.connections.remove(id) else { return };
        let (stage, remote) = (connection.stage, connection.remote);
        let account = self.accounts.of(stage.party());
        let was_newest = account.connections.last() == Some(&id);
        account.connections.retain(|other| *other != id);
        account.input_bytes -= connection.inbox.held_bytes();
        account.output_bytes -= connection.output_bytes();

        if fault.is_notable() && self.warnings.allow() {
            tracing::warn!(%remote, ?stage, %fault, "closed a connection");
        } else {
            tracing::debug!(%remote, ?stage, %fault, "closed a connection");
        }
        connection.say_goodbye(&fault);
        if let Stage::Dialling(replica) | Stage::Open(Party::Replica(replica)) = stage {
            if let Fault::Rejected(rejection) = fault {
                self.events.push(Event::Rejected(replica, rejection));
            }
            self.lost(replica, stage);
            // The older ones most likely died with it, and each would take as long again to show that.
            if was_newest && fault.is_silence() {
                for older in self.accounts.of(stage.party()).connections.clone() {
                    self.close(older, Fault::Displaced);
                }
            }
        }
    }

    /// Follows the end of a connection with `replica`, or of a dial, at `stage`.
    fn lost(&mut self, replica: ReplicaId, stage: Stage) {
        let link = self.links.entry(replica).or_default();
        link.dialling &= stage != Stage::Dialling(replica);
        if !self.accounts.of(Some(Party::Replica(replica))).connections.is_empty() {
            return;
        }
        if !mem::replace(&mut link.reported_down, true) {
            self.events.push(Event::Down(replica));
        }
        let back_off = link.fail();
        if !mem::replace(&mut link.dialling, true) {
            self.schedule(back_off, Timer::Dial(replica));
        }
    }
}
