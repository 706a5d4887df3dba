//! The connections that are not open yet, and which of them to give up on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use foldhash::HashMap;

use crate::bounds::{HANDSHAKE_TIMEOUT, HANDSHAKES};
use crate::slots::ConnectionId;

/// Ids rise with time, so the first is the oldest and has the earliest deadline.
#[derive(Default)]
pub(crate) struct Handshakes(BTreeMap<ConnectionId, Handshake>);

struct Handshake {
    deadline: Instant,
    /// `None` for our own dials, which the charter bounds.
    caller: Option<IpAddr>,
}

impl Handshakes {
    pub fn begin(&mut self, id: ConnectionId, caller: Option<IpAddr>) {
        self.0.insert(id, Handshake { deadline: Instant::now() + HANDSHAKE_TIMEOUT, caller });
    }

    pub fn end(&mut self, id: ConnectionId) {
        self.0.remove(&id);
    }

    pub fn next_deadline(&self) -> Option<(Instant, ConnectionId)> {
        self.0.first_key_value().map(|(id, handshake)| (handshake.deadline, *id))
    }

    pub fn surplus(&self) -> Option<ConnectionId> {
        (self.0.len() > HANDSHAKES).then(|| self.first_to_go())?
    }

    /// The oldest from the host that has the most. A host that floods the port then pushes out only its own.
    pub fn first_to_go(&self) -> Option<ConnectionId> {
        let mut hosts: HashMap<IpAddr, (usize, Reverse<ConnectionId>)> = HashMap::default();
        for (id, handshake) in &self.0 {
            if let Some(caller) = handshake.caller {
                hosts.entry(caller).or_insert((0, Reverse(*id))).0 += 1;
            }
        }
        hosts.into_values().max().map(|(_, Reverse(oldest))| oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_floods_the_port_pushes_out_only_its_own_handshakes() {
        let (honest, flooder) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let mut handshakes = Handshakes::default();
        handshakes.begin(0, None);
        handshakes.begin(1, Some(honest));
        let mut pushed_out = Vec::new();
        for id in 2..HANDSHAKES as u64 + 3 {
            handshakes.begin(id, Some(flooder));
            pushed_out.extend(handshakes.surplus().inspect(|surplus| handshakes.end(*surplus)));
        }
        assert_eq!(pushed_out, [2, 3, 4]);
    }
}
