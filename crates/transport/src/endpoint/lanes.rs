//! Dividing a replica's connections among several endpoints, so that each can have a thread.
//!
//! The endpoint that listens is the **front**, or lane 0. It makes every handshake, and keeps the connections of
//! replicas and couriers. Each member belongs to one of the other **lanes**, which gets all of its connections. So a
//! party's account is in one place, and only the bounds on all parties together need figures from other lanes.

use std::collections::VecDeque;
use std::mem;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ledgerline_protocol::{Address, Party};
use mio::Interest;
use mio::unix::SourceFd;

use super::{Endpoint, LANES};
use crate::TransportError;
use crate::bounds::{HANDSHAKE_CHARGE_BYTES, HANDSHAKES, SHARE_BYTES};
use crate::connection::Connection;
use crate::fault::Fault;
use crate::frame::Frame;
use crate::slots::{self, ConnectionId};

/// The lane that has the connection with `address`.
pub fn lane_of(address: Address) -> usize {
    match address {
        Address::Member { connection, .. } => slots::lane_of(connection),
        Address::Replica(_) => 0,
    }
}

/// A member's connection on its way from the front, with what the read that ended its handshake brought.
struct Arrival {
    connection: Connection,
    frames: Vec<Frame>,
    member: Party,
    cost: Cost,
}

/// Of a read: what it takes of this poll's share, and of later ones.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    pub charge: usize,
    pub debt: usize,
}

/// A figure that each lane keeps, and that is bounded for all together.
#[derive(Clone, Copy)]
pub(super) enum Gauge {
    Held,
    Spent,
}

/// What other lanes can reach of one.
#[derive(Default)]
struct Shared {
    arrivals: Mutex<VecDeque<Arrival>>,
    gauges: [AtomicUsize; 2],
}

/// One endpoint's place among the lanes. An endpoint that has not been divided is the only one.
pub(super) struct Lanes {
    pub own: usize,
    all: Arc<[Shared]>,
}

impl Lanes {
    pub fn new(count: usize) -> Lanes {
        Lanes { own: 0, all: (0..count).map(|_| Shared::default()).collect() }
    }

    pub fn show(&self, gauge: Gauge, bytes: usize) {
        self.all[self.own].gauges[gauge as usize].store(bytes, Relaxed);
    }

    pub fn shown(&self, gauge: Gauge) -> usize {
        self.all[self.own].gauges[gauge as usize].load(Relaxed)
    }

    /// A lane's equal part of a `bound`.
    pub fn portion(&self, bound: usize) -> usize {
        bound / self.all.len()
    }

    /// Shows our `bytes`, and says whether we must give way: all together are beyond the `bound`, and we are beyond
    /// our portion. So a lane may use what the others leave, and they cannot take its own.
    pub fn exceeds(&self, gauge: Gauge, bytes: usize, bound: usize) -> bool {
        self.show(gauge, bytes);
        let total = self.all.iter().map(|lane| lane.gauges[gauge as usize].load(Relaxed));
        bytes > self.portion(bound) && total.sum::<usize>() > bound
    }

    /// The lane that `party` belongs to, if that is not this one.
    pub fn elsewhere(&self, party: Party) -> Option<usize> {
        let Party::Member(member) = party else { return None };
        let lane = 1 + usize::from(member.0).checked_rem(self.all.len() - 1)?;
        (lane != self.own).then_some(lane)
    }

    pub fn has_arrivals(&self) -> bool {
        self.own > 0 && !self.arrivals(self.own).is_empty()
    }

    fn arrivals(&self, lane: usize) -> MutexGuard<'_, VecDeque<Arrival>> {
        self.all[lane].arrivals.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Endpoint {
    /// Makes this the front, before its first poll, and returns lanes 1 to `count`. Each must be polled and
    /// [governed](Self::govern) as this one is, and given what is sent to [its connections](lane_of).
    ///
    /// A poll of the front also ends when a lane has something to read, so one thread can serve them all.
    pub fn divide(&mut self, count: usize) -> Result<Vec<Endpoint>, TransportError> {
        assert!(self.round == 0 && count < slots::MOST_LANES, "it is too late, or too many");
        self.lanes = Lanes::new(1 + count);
        let lane = |own| {
            let credentials = self.credentials.under(self.credentials.roll.clone())?;
            let lane =
                Endpoint::with(credentials, self.seat, Lanes { own, all: self.lanes.all.clone() })?;
            let registry = self.poll.registry();
            registry.register(&mut SourceFd(&lane.as_raw_fd()), LANES, Interest::READABLE)?;
            Ok(lane)
        };
        (1..=count).map(lane).collect()
    }

    /// Passes a connection whose handshake has just ended to its member's `lane`, with the frames that were read.
    pub(super) fn hand_over(&mut self, id: ConnectionId, lane: usize, member: Party, cost: Cost) {
        let frames = mem::take(&mut self.frames);
        let mut connection = self.connections.remove(id).expect("it has just been read");
        self.handshakes.end(id);
        self.accounts.of(None).input_bytes -= connection.inbox.held_bytes();
        let is_free = self.poll.registry().deregister(&mut connection.stream.socket).is_ok();
        let mut arrivals = self.lanes.arrivals(lane);
        // Otherwise it ends here, and its client dials again.
        if is_free && arrivals.len() < self.lanes.portion(HANDSHAKES) {
            arrivals.push_back(Arrival { connection, frames, member, cost });
        }
    }

    /// Opens what the front has handed over, within the share that handshakes have of a poll.
    pub(super) fn take_arrivals(&mut self) {
        while self.lanes.has_arrivals() && self.accounts.of(None).may_read(self.round, SHARE_BYTES)
        {
            let arrival = self.lanes.arrivals(self.lanes.own).pop_front();
            let Arrival { connection, frames, member, cost } = arrival.expect("only we take them");
            self.accounts.of(None).charge(self.round, HANDSHAKE_CHARGE_BYTES + cost.charge);
            self.charge_for_greeting(member, cost);
            let id = self.connections.next_id();
            if let Err(fault) = self.adopt(id, connection, frames) {
                self.close(id, fault);
            }
        }
    }

    /// The key is looked up again as the connection opens, since the charter may have changed on the way.
    fn adopt(
        &mut self,
        id: ConnectionId,
        mut connection: Connection,
        frames: Vec<Frame>,
    ) -> Result<(), Fault> {
        self.watch(id, &mut connection.stream.socket)?;
        self.accounts.of(None).input_bytes += connection.inbox.held_bytes();
        (connection.readable, connection.unanswered_since) = (true, None);
        self.connections.insert(connection);
        self.readable.push(id);
        self.frames = frames;
        self.take_frames(id)
    }
}
