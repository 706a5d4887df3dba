//! Listening where others dial us, which a change to the charter can move.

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
    /// When we last failed to move to the address that is due.
    failed_at: Option<Timestamp>,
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
        Ok(Some(Listening { me, key, address: address?.to_owned(), failed_at: None }))
    }

    /// A replica that cannot move goes on, since it still dials its peers and they may need it.
    pub fn follow(&mut self, endpoint: &mut Endpoint, chain: &Charter, now: Timestamp) {
        let due = address_at(chain, self.me, &self.key, now);
        if due == self.address {
            self.failed_at = None;
        } else if self.failed_at.is_none_or(|then| !(then..then + RETRY_AFTER).contains(&now)) {
            match listen(endpoint, self.me, due) {
                Ok(()) => (self.address, self.failed_at) = (due.to_owned(), None),
                Err(error) => {
                    if self.failed_at.replace(now).is_none() {
                        tracing::error!(%error, "no member can reach it at the charter's address");
                    }
                }
            }
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.failed_at.is_none()
    }
}

/// A key that is yet to be seated has its first address, and a retired one its last.
fn address_at<'a>(chain: &'a Charter, me: ReplicaId, key: &PublicKey, now: Timestamp) -> &'a str {
    let ours = || chain.chain_of(me.shard).filter(|version| version.replica(me).key == *key);
    let version = ours().find(|version| version.begins() <= now).or_else(|| ours().last());
    &version.expect("the key is this replica's").replica(me).address
}
