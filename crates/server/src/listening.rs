//! Listening where others dial us, which a change to the charter can move.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ledgerline_protocol::{Charter, PublicKey, ReplicaId, Timestamp};
use ledgerline_transport::{Endpoint, TransportError};

use crate::Config;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Keeps an endpoint at the address that the charter gives our key.
pub(crate) struct Listening {
    me: ReplicaId,
    key: PublicKey,
    address: String,
    moving: Option<Move>,
}

/// An attempt to listen at another address. A slow name server must not hold up a tick, so a thread looks it up.
struct Move {
    to: String,
    lookup: JoinHandle<io::Result<Vec<SocketAddr>>>,
    is_first: bool,
}

impl Move {
    fn begin(to: &str, is_first: bool) -> Move {
        let name = to.to_owned();
        let lookup = thread::spawn(move || {
            thread::sleep(if is_first { Duration::ZERO } else { RETRY_AFTER });
            Ok(name.to_socket_addrs()?.collect())
        });
        Move { to: to.to_owned(), lookup, is_first }
    }

    fn end(self, endpoint: &mut Endpoint, me: ReplicaId) -> Result<(), TransportError> {
        let failure = |error| TransportError::Listen(self.to.clone(), error);
        let found = self.lookup.join().expect("a lookup does not panic").map_err(failure)?;
        let mut result = Err(failure(io::ErrorKind::AddrNotAvailable.into()));
        for address in found {
            result = result.or_else(|_| listen(endpoint, me, &address.to_string()));
        }
        result
    }
}

fn listen(endpoint: &mut Endpoint, me: ReplicaId, address: &str) -> Result<(), TransportError> {
    let address = endpoint.listen(address)?;
    tracing::info!(replica = %me, %address, "listening");
    Ok(())
}

impl Listening {
    /// Has the `endpoint` listen. There is nothing to follow if the operator has chosen the address.
    pub fn begin(
        endpoint: &mut Endpoint,
        config: &Config,
        me: ReplicaId,
        now: Timestamp,
    ) -> Result<Option<Listening>, TransportError> {
        if let Some(address) = &config.listen {
            return listen(endpoint, me, address).map(|()| None);
        }
        let (key, newest) = (config.key.public(), config.own_terms(me).address.as_str());
        let due = address_at(&config.charter, me, &key, now);
        let address = match listen(endpoint, me, due) {
            // It may have been started early, on the machine that it is moving to.
            Err(TransportError::Listen(..)) if newest != due => {
                listen(endpoint, me, newest).map(|()| newest)
            }
            result => result.map(|()| due),
        };
        Ok(Some(Listening { me, key, address: address?.to_owned(), moving: None }))
    }

    /// A replica that cannot move goes on, since it still dials its peers and they may need it.
    pub fn follow(&mut self, endpoint: &mut Endpoint, chain: &Charter, now: Timestamp) {
        let due = address_at(chain, self.me, &self.key, now);
        self.moving.take_if(|it| it.to != due);
        if let Some(attempt) = self.moving.take_if(|it| it.lookup.is_finished()) {
            let is_first = attempt.is_first;
            match attempt.end(endpoint, self.me) {
                Ok(()) => self.address = due.to_owned(),
                Err(error) => {
                    if is_first {
                        tracing::error!(%error, "no member can reach it at the charter's address");
                    }
                    self.moving = Some(Move::begin(due, false));
                }
            }
        }
        if due != self.address && self.moving.is_none() {
            self.moving = Some(Move::begin(due, true));
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.moving.is_none()
    }
}

/// A key that is yet to be seated has its first address, and a retired one its last.
fn address_at<'a>(chain: &'a Charter, me: ReplicaId, key: &PublicKey, now: Timestamp) -> &'a str {
    let ours = || chain.chain_of(me.shard).filter(|version| version.replica(me).key == *key);
    let version = ours().find(|version| version.begins() <= now).or_else(|| ours().last());
    &version.expect("the key is this replica's").replica(me).address
}
