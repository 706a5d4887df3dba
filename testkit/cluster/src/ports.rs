//! Choosing ports that stay free while a replica is down.
//!
//! They are below the range that the kernel hands to outgoing connections. Against other clusters,
//! each TCP port is reserved by binding the UDP port of the same number: a lock that needs no
//! shared file, and that goes when its process does.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use ledgerline_protocol::Charter;

use crate::error::{ClusterError, Result};

const CANDIDATES: Range<u16> = 10_000..32_768;

pub struct Ports {
    pub numbers: Vec<u16>,
    _reservations: Vec<UdpSocket>,
}

impl Ports {
    pub fn choose(count: usize) -> Result<Ports> {
        // A random start keeps clear, most likely, of clusters that are stopped for now.
        let start = rand::random_range(CANDIDATES);
        let candidates = (start..CANDIDATES.end).chain(CANDIDATES.start..start);
        let is_free = |(port, _): &_| TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
        let ports = Ports::from(candidates.filter_map(reserve).filter(is_free).take(count));
        if ports.numbers.len() == count { Ok(ports) } else { Err(ClusterError::NoPorts) }
    }

    /// Reserves those of a charter's ports that no other process has reserved already.
    pub fn reclaim(charter: &Charter) -> Ports {
        let port = |replica| charter.replica(replica).address.rsplit(':').next()?.parse().ok();
        Ports::from(charter.replicas().filter_map(port).filter_map(reserve))
    }

    fn from(reserved: impl Iterator<Item = (u16, UdpSocket)>) -> Ports {
        let (numbers, _reservations) = reserved.unzip();
        Ports { numbers, _reservations }
    }
}

fn reserve(port: u16) -> Option<(u16, UdpSocket)> {
    Some((port, UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chosen_port_cannot_be_chosen_again_though_nothing_listens_on_it() {
        let ports = Ports::choose(12).unwrap();
        assert_eq!(ports.numbers.len(), 12);
        assert!(ports.numbers.iter().all(|port| reserve(*port).is_none()));
    }
}
