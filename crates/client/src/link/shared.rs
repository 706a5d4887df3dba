//! What all of one client's ways to the replicas share.

use std::sync::{Arc, OnceLock};

use ledgerline_protocol::{Charter, Level, Levels, MemberId, Party, SecretKey, Timestamp};

use super::chain::{Currency, SharedChain};
use super::clock::Clock;
use super::handle::Handle;
use super::lanes::Lanes;
use super::meter::Meter;
use crate::error::Error;
use crate::time::now;

pub(crate) struct Link {
    pub member: MemberId,
    pub chain: Arc<SharedChain>,
    pub currency: Currency,
    pub clock: Arc<Clock>,
    pub lanes: Lanes,
    pub meter: OnceLock<Meter>,
}

impl Link {
    pub fn new(levels: Levels, charter: Arc<Charter>, key: &SecretKey) -> Result<Arc<Link>, Error> {
        let Some(Party::Member(member)) = charter.holder(&key.public()) else {
            return Err(Error::Stranger);
        };
        let (chain, clock) = (Arc::new(SharedChain::new(charter).speaking(levels)), Arc::default());
        let lanes = Lanes::spawn(&chain, &clock, key)?;
        let (currency, meter) = Default::default();
        Ok(Arc::new(Link { member, chain, currency, clock, lanes, meter }))
    }

    pub fn charter(&self) -> &Arc<Charter> {
        self.chain.newest()
    }

    pub fn name(&self) -> &str {
        &self.charter().member(self.member).name
    }

    /// The time by the replicas' clocks.
    pub fn now(&self) -> Timestamp {
        self.clock.offset().to_theirs(now())
    }

    pub fn governing_version(&self) -> u32 {
        self.charter().at(self.now()).version()
    }

    pub fn offers_priority(&self) -> bool {
        self.charter().level_at(self.now()) >= Level::THIRD
    }

    /// The driver for the few questions that are not about data.
    pub fn driver(&self) -> &Handle {
        &self.lanes.all()[0]
    }
}
