//! A relay on loopback that carries every connection, and can cut the network between sites.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Every party is at one site. Each shard has 1, 2 and 3 replicas at them, in this order.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Site {
    Victim,
    Minor,
    Major,
}

impl Site {
    pub const ALL: [Site; 3] = [Site::Victim, Site::Minor, Site::Major];
}

pub struct Network {
    /// The sites up to this one are cut off from the rest.
    cut: watch::Sender<Option<Site>>,
}

impl Network {
    pub fn new() -> Network {
        Network { cut: watch::Sender::new(None) }
    }

    pub fn cut_after(&self, site: Site) {
        self.cut.send_replace(Some(site));
    }

    pub fn heal(&self) {
        self.cut.send_replace(None);
    }

    /// Opens the address by which parties at `from` reach a replica at `to`.
    pub async fn route(&self, from: Site, to: Site, replica: SocketAddr) -> Result<SocketAddr> {
        let listener = TcpListener::bind((replica.ip(), 0)).await?;
        let address = listener.local_addr()?;
        let cut = self.cut.subscribe();
        tokio::spawn(async move {
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(relay(caller, replica, [from, to], cut.clone()));
                }
            }
        });
        Ok(address)
    }
}

/// A loopback address of this process's own, so that no one takes the port of a killed replica.
pub fn own_host() -> Ipv4Addr {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high + 1, middle, low)
}

/// A cut is silent: both ends stay open and hear nothing, and are closed only when it heals.
async fn relay(
    mut caller: TcpStream,
    replica: SocketAddr,
    [from, to]: [Site; 2],
    mut cut: watch::Receiver<Option<Site>>,
) -> Result<()> {
    let severed = |cut: &Option<Site>| cut.is_some_and(|last| (from <= last) != (to <= last));
    let mut callee = TcpStream::connect(replica).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    tokio::select! {
        biased;
        _ = cut.wait_for(severed) => {}
        _ = tokio::io::copy_bidirectional(&mut caller, &mut callee) => return Ok(()),
    }
    cut.wait_for(|cut| !severed(cut)).await?;
    Ok(())
}
