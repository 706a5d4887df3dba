//! Hosts whose links have a capacity, which their connections share evenly, and that may stand still.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use ledgerline_protocol::{Party, Timestamp, encode};
use ledgerline_sim::{Fate, Packet, World};

/// What a packet costs besides its message.
const HEADER_BYTES: usize = 100;

/// A host's connections in the order of their turns. Each packet has the bytes that are left to send of it.
type Connections = VecDeque<(Party, VecDeque<(usize, Packet)>)>;

pub struct Links {
    bytes_per_ms: usize,
    sending: Rc<RefCell<BTreeMap<Party, Connections>>>,
    pub stalled_until: BTreeMap<Party, Timestamp>,
}

impl Links {
    pub fn new(world: &mut World, bytes_per_ms: usize) -> Links {
        let sending = Rc::new(RefCell::new(BTreeMap::<Party, Connections>::new()));
        let hosts = sending.clone();
        world.rule(move |packet| {
            if packet.from == packet.to {
                return Fate::Pass;
            }
            let (mut hosts, to) = (hosts.borrow_mut(), packet.to.party());
            let connections = hosts.entry(packet.from.party()).or_default();
            let unsent = (encode(&packet.message).len() + HEADER_BYTES, packet.clone());
            match connections.iter_mut().find(|(it, _)| *it == to) {
                Some((_, queue)) => queue.push_back(unsent),
                None => connections.push_back((to, [unsent].into())),
            }
            Fate::Drop
        });
        Links { bytes_per_ms, sending, stalled_until: BTreeMap::new() }
    }

    /// Sends what a millisecond has room for.
    pub fn tick(&self, world: &mut World) {
        let now = world.now();
        let stall = |host: &Party| self.stalled_until.get(host).unwrap_or(&now).since(now);
        for (host, connections) in self.sending.borrow_mut().iter_mut() {
            let mut room = if stall(host).is_zero() { self.bytes_per_ms } else { 0 };
            while room > 0
                && let Some((to, mut queue)) = connections.pop_front()
            {
                let sent = queue[0].0.min(room).min(HEADER_BYTES);
                (queue[0].0, room) = (queue[0].0 - sent, room - sent);
                if let Some((_, packet)) = queue.pop_front_if(|(left, _)| *left == 0) {
                    world.pass_on(packet, stall(&to));
                }
                connections.extend((!queue.is_empty()).then_some((to, queue)));
            }
        }
    }
}
