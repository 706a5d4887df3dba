//! The liar that says true things under false viewpoints.
//!
//! It keeps announcing later starts of its own, which put what it has said out of step after its peers have
//! counted on it. It also claims to know of later starts of its peers, of a longer chain, or of another key.

use ledgerline_protocol::{
    Address, Batch, Entries, HandOver, Message, Peer, Position, Reply, StartNumber, Statement,
    Timestamp, Viewpoint,
};
use rand::RngExt;

use super::Tactic;
use super::fakes::YEAR;
use super::wire::{Wire, own_word};

/// One batch in so many is followed by a new start.
const RESTART_ONE_IN: u32 = 32;

#[derive(Clone, Copy)]
pub struct OutOfStep {
    /// Whether it announces starts that it has not made.
    pub restarts: bool,
}

impl Tactic for OutOfStep {
    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        let viewpoint = false_viewpoint(wire);
        let start = viewpoint.start_of(wire.me.seat);
        if let Some(signed) = own_word(&mut message) {
            *signed = wire.sign_under(viewpoint, signed.statement);
        }
        match &mut message {
            Message::Reply(Reply::Answer { quiet: Some(quiet), .. }) => quiet.viewpoint = viewpoint,
            Message::Reply(Reply::Checked { viewpoint: own, .. }) => *own = viewpoint,
            Message::Peer(peer) => match &mut **peer {
                Peer::HandOver(HandOver { heading, .. })
                | Peer::Entries(Entries { heading, .. }) => {
                    (heading.sender, heading.chain) = (start, viewpoint.chain);
                }
                Peer::Beacon(beacon) => beacon.start = start,
                Peer::Batch(batch) => {
                    let position = Position { start, ..batch.position };
                    wire.send_batch(to, Batch { viewpoint, position, ..Batch::clone(batch) });
                    if self.restarts && wire.one_in(RESTART_ONE_IN) {
                        restart(wire);
                    }
                    return;
                }
                _ => {}
            },
            _ => {}
        }
        wire.send(to, message);
    }
}

/// Half of the time it is as good as any, so that it gets into quorums.
fn false_viewpoint(wire: &mut Wire) -> Viewpoint {
    let (mut viewpoint, me) = (wire.viewpoint, wire.me.seat.index());
    let seated = viewpoint.starts[me].seated();
    let later = StartNumber::new(seated, wire.now + YEAR, 0);
    match wire.dice.random_range(0..10) {
        0 => {
            viewpoint.starts =
                std::array::from_fn(|it| if it == me { viewpoint.starts[me] } else { later })
        }
        1 => viewpoint.starts[(me + 1) % viewpoint.starts.len()] = later,
        2 => viewpoint.starts[me] = StartNumber::new(seated, Timestamp::default(), 0),
        3 => viewpoint.starts[me] = StartNumber::new(seated.saturating_add(1), wire.now, 0),
        4 => viewpoint.chain += 1,
        _ => {}
    }
    viewpoint
}

/// Tells some of its peers of a start that it has not made.
fn restart(wire: &mut Wire) {
    let own = &mut wire.viewpoint.starts[wire.me.seat.index()];
    *own =
        StartNumber::new(own.seated(), Timestamp(own.time().0.saturating_add(1)).max(wire.now), 0);
    let hello = Statement::Hello(*own);
    let hello = wire.sign_under(wire.viewpoint, hello);
    for peer in wire.peers() {
        if wire.one_in(2) {
            wire.peer(peer, Peer::Hello(hello.clone()));
        }
    }
}
