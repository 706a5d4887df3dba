//! A replica's own life: starting, helping peers to start, following the charter, and retiring.
//!
//! `startup` takes a start through its steps. It keeps track of start numbers and positions by `numbers`,
//! and takes its hand-overs by `gathering` and `lacking`, which peers answer by `giving`. After the loss of three disks
//! it goes by `revival`, which holds the witnesses against the other shards by `cross_check`.

mod cross_check;
mod freezing;
mod gathering;
mod giving;
mod lacking;
mod numbers;
mod reconfig;
mod retire;
mod revival;
mod startup;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Peer, ReplicaId};

use crate::context::Context;
use crate::epoch::Epochs;
use crate::resolve::Resolver;
use crate::table::Table;
pub(crate) use freezing::Freezer;
pub(crate) use numbers::on_batch;
pub(crate) use reconfig::{on_want_amendment, tell_charter_version};
pub use revival::{Awaited, Concern, Revival};

pub(crate) struct Lifecycle {
    /// Only while the gate's stage is `Starting`.
    startup: Option<Box<startup::Startup>>,
    restarts: startup::Restarts,
    reviver: revival::Reviver,
    /// How often each peer has started again since this process did.
    peer_starts: [u64; REPLICAS],
    hand_overs: giving::Spacing,
    log_is_damaged: bool,
    unproved: Option<reconfig::Unproved>,
}

impl Default for Lifecycle {
    fn default() -> Lifecycle {
        let (restarts, reviver, peer_starts, hand_overs) = Default::default();
        let (startup, log_is_damaged, unproved) = (Some(Box::default()), false, None);
        Lifecycle { startup, restarts, reviver, peer_starts, hand_overs, log_is_damaged, unproved }
    }
}

impl Lifecycle {
    pub fn peer_starts(&self) -> [u64; REPLICAS] {
        self.peer_starts
    }

    /// Takes a beacon, an echo, or any message of a start.
    pub fn on_peer(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        epochs: &mut Epochs,
        peer: ReplicaId,
        message: Peer,
    ) {
        match message {
            Peer::Beacon(beacon) => {
                numbers::show_if_outdated(cx, peer, beacon.start);
                self.note_standing(cx, peer, &beacon);
                epochs.on_beacon(cx, peer, beacon);
            }
            Peer::Echo(nonce) => cx.on_echo(peer.seat, nonce),
            Peer::Probe { nonce } => giving::welcome(cx, epochs, peer, nonce),
            Peer::Welcome(welcome) => self.on_welcome(cx, table, epochs, peer, welcome),
            Peer::Hello(hello) => drop(self.on_hello(cx, peer, hello)),
            Peer::WantHandOver { hello, from, until } => {
                if let Some(start) = self.on_hello(cx, peer, hello).filter(|_| self.has_probed()) {
                    giving::list(cx, table, epochs, peer, start, (from, until));
                }
            }
            Peer::WantEntries { start, lacks }
                if self.has_probed() && self.hand_overs.pay(cx, table, peer, lacks.len()) =>
            {
                giving::hand(cx, table, epochs, peer, start, &lacks);
            }
            Peer::HandOver(page) => self.on_hand_over(cx, table, epochs, peer, page),
            Peer::Entries(entries) => self.on_entries(cx, table, resolver, epochs, peer, entries),
            _ => {}
        }
    }
}
