//! What all of one client's transactions share.

use std::sync::Arc;

use ledgerline_protocol::{Charter, Levels, SecretKey};

use super::holding::Holding;
use super::read_cache::ReadCache;
use super::tickets::SharedQueues;
use super::twins::Doubt;
use crate::error::Error;
use crate::index::listing::KeptLeftovers;
use crate::link::Link;

pub(crate) struct Member {
    pub link: Arc<Link>,
    pub holding: Holding,
    pub leftovers: KeptLeftovers,
    pub(super) cache: ReadCache,
    pub(super) queues: SharedQueues,
    /// Once that has been read. It never grows.
    pub(super) doubt: parking_lot::Mutex<Option<Option<Doubt>>>,
    /// Its transactions begin credit rounds one at a time, since all but one would conflict.
    pub(super) round_turn: tokio::sync::Mutex<()>,
}

impl Member {
    pub fn new(
        levels: Levels,
        charter: &Arc<Charter>,
        key: &SecretKey,
    ) -> Result<Arc<Member>, Error> {
        let link = Link::new(levels, charter.clone(), key)?;
        let holding = Holding::new(charter, link.member, key);
        let (leftovers, cache, queues, doubt, round_turn) = Default::default();
        Ok(Arc::new(Member { link, holding, leftovers, cache, queues, doubt, round_turn }))
    }
}
