//! What all requests have in common, and how much of it one subject may take.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_client::{Client, ClusterStatus, Error, Key};
use ledgerline_protocol::{PartsKey, SecretKey};

use crate::metrics::Metrics;
use crate::pool::Pool;
use crate::survey::Survey;
use crate::{Access, AccessLog, Meter, Problem};

/// For how long what was found of the cluster serves later callers too.
const FINDINGS_LAST: Duration = Duration::from_millis(500);

// What one subject may have. Each [`Pool`] is twice that.

const REQUESTS_IN_FLIGHT: usize = 1_024;
const OPEN_FEEDS: usize = 64;

/// More than its requests, so that a caller who has one too many can be told so.
pub(crate) const CONNECTIONS: usize = 2_048;

/// The room for the bodies of requests under way, and as much for the answers to reads that have yet
/// to be taken: 256 MiB, counted in whole units, so that a small one needs none.
pub(crate) const UNIT_BYTES: usize = 64 << 10;
pub(crate) const UNITS: usize = 4_096;

/// Turns a key or a prefix that a caller has given into the one that the ledger has.
pub type StoredKey = for<'a> fn(&'a Client, &'a str) -> BoxFuture<'a, Result<Key, Problem>>;

/// What every handler can reach.
pub(crate) struct Shared {
    pub client: Client,
    pub stored_key: Option<StoredKey>,
    pub parts_key: Arc<PartsKey>,
    pub access: Access,
    pub access_log: Option<AccessLog>,
    pub connections: Pool,
    pub requests: Pool,
    pub bodies: Pool,
    pub answers: Pool,
    pub feeds: Pool,
    pub status: Survey<Arc<ClusterStatus>>,
    pub readiness: Survey<Result<(), Error>>,
    pub meter: Meter,
    pub metrics: Metrics,
}

pub(crate) type State = axum::extract::State<Arc<Shared>>;

impl Shared {
    pub fn new(client: Client, key: &SecretKey, access: Access) -> Shared {
        Shared {
            client,
            stored_key: None,
            parts_key: Arc::new(key.parts_key()),
            access,
            access_log: None,
            connections: Pool::allowing(CONNECTIONS),
            requests: Pool::allowing(REQUESTS_IN_FLIGHT),
            bodies: Pool::allowing(UNITS),
            answers: Pool::allowing(UNITS),
            feeds: Pool::allowing(OPEN_FEEDS),
            status: Survey::new(FINDINGS_LAST),
            readiness: Survey::new(FINDINGS_LAST),
            meter: Meter::default(),
            metrics: Metrics::new(),
        }
    }

    /// Puts each of a caller's keys as the ledger has it.
    pub async fn as_stored(&self, keys: Vec<&mut String>) -> Result<(), Problem> {
        let Some(stored_key) = self.stored_key else { return Ok(()) };
        for key in keys {
            *key = stored_key(&self.client, key).await?.to_string();
        }
        Ok(())
    }
}
