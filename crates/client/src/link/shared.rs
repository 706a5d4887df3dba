//! What all of one client's ways to the replicas share.

use std::sync::atomic::AtomicU16;
use std::sync::{Arc, OnceLock};

use ledgerline_protocol::{
    Charter, Level, Levels, MemberId, Party, PublicKey, SecretKey, Timestamp,
};

use super::chain::{Currency, SharedChain};
use super::clock::Clock;
use super::handle::Handle;
use super::lanes::Lanes;
use super::meter::Meter;
use super::rounds::Rounds;
use crate::error::Error;

pub(crate) struct Link {
    pub member: MemberId,
    pub key: PublicKey,
    pub chain: Arc<SharedChain>,
    pub currency: Currency,
    pub clock: Arc<Clock>,
    pub(super) rounds: Rounds<Option<Timestamp>>,
    /// The shard that last told the present.
    pub(super) teller: AtomicU16,
    pub lanes: Lanes,
    pub meter: OnceLock<Meter>,
}

/// The versions of the charter on which a client's own judgement rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Basis {
    pub newest: u32,
    pub governing: u32,
}

impl Link {
    pub fn new(levels: Levels, charter: Arc<Charter>, key: &SecretKey) -> Result<Arc<Link>, Error> {
        match charter.holder(&key.public()) {
            Some(Party::Member(member)) => Link::of(member, levels, charter, key),
            _ => Err(Error::Stranger),
        }
    }

    pub(super) fn of(
        member: MemberId,
        levels: Levels,
        charter: Arc<Charter>,
        key: &SecretKey,
    ) -> Result<Arc<Link>, Error> {
        let (chain, clock) = (Arc::new(SharedChain::new(charter).speaking(levels)), Arc::default());
        let (lanes, key) = (Lanes::spawn(&chain, &clock, key)?, key.public());
        let (currency, rounds, teller, meter) = Default::default();
        Ok(Arc::new(Link { member, key, chain, currency, clock, rounds, teller, lanes, meter }))
    }

    pub fn charter(&self) -> &Arc<Charter> {
        self.chain.newest()
    }

    pub fn name(&self) -> &str {
        &self.charter().member(self.member).name
    }

    /// An estimate of the time by the replicas' clocks. It may choose a timestamp or time a wait. An answer that
    /// depends on the time needs a [`Present`](crate::Present).
    pub fn now(&self) -> Timestamp {
        self.clock.estimate().max(self.charter().proven_time())
    }

    /// A time that has come, whatever the machine's clocks say.
    pub fn past(&self) -> Timestamp {
        self.clock.told().max(self.charter().proven_time())
    }

    pub fn basis(&self) -> Basis {
        Basis { newest: self.charter().version(), governing: self.governing_version() }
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
