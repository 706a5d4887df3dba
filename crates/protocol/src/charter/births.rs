//! Shards that are added after the founding: when each begins, and which may be added.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::chain::require;
use super::{Charter, CharterError, ShardTerms, Terms};
use crate::{Epoch, ShardId, Timestamp};

/// How a shard came to be, unless it is a founding one. Every later version repeats it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Birth {
    pub shard: u16,
    /// The first that it seals, which is the first of the version that added it.
    pub epoch: Epoch,
}

impl Terms {
    /// Appends a shard that begins when these terms do.
    pub fn add_shard(&mut self, shard: ShardTerms) {
        let epoch = self.succeeds.map_or(Epoch(1), |it| it.from);
        self.births.push(Birth { shard: self.shards.len() as u16, epoch });
        self.shards.push(shard);
    }

    /// The shards that this very version adds.
    pub fn newborn(&self) -> impl Iterator<Item = ShardId> + Clone {
        let from = self.succeeds.map(|it| it.from);
        self.births.iter().filter(move |it| Some(it.epoch) == from).map(|it| ShardId(it.shard))
    }
}

impl Charter {
    pub(super) fn founding_shards(&self) -> &[ShardId] {
        &self.shards[..self.shards.len() - self.terms.births.len()]
    }

    fn birth(&self, shard: ShardId) -> Option<&Birth> {
        self.terms.births.get(usize::from(shard.0).checked_sub(self.founding_shards().len())?)
    }

    /// The first epoch that `shard` seals.
    pub fn first_epoch(&self, shard: ShardId) -> Epoch {
        self.birth(shard).map_or(Epoch(1), |birth| birth.epoch)
    }

    /// When the version that added `shard` begins.
    pub fn born_at(&self, shard: ShardId) -> Timestamp {
        self.birth(shard).map_or(Timestamp::default(), |birth| self.end_of(birth.epoch - 1))
    }

    /// The newest version that has only the shards which exist at `ts`. It says where keys are then.
    #[inline]
    pub fn placing_at(&self, ts: Timestamp) -> &Charter {
        let is_born = |birth: &Birth| self.end_of(birth.epoch - 1) <= ts;
        let found = self.chain().find(|version| version.terms.births.last().is_none_or(is_born));
        found.expect("the first has no births")
    }

    /// The same for all of an epoch.
    pub fn placing_in(&self, epoch: Epoch) -> &Charter {
        self.placing_at(self.end_of(epoch - 1))
    }

    /// The version that says who has the seats of `shard` at `ts`. Its first replicas start before its birth.
    pub fn seating(&self, shard: ShardId, ts: Timestamp) -> &Charter {
        self.at(ts.max(self.born_at(shard)))
    }

    /// Checks the shards that the `next` version adds.
    pub(super) fn check_births(&self, next: &Terms) -> Result<(), CharterError> {
        let added = next.shards.get(self.shards.len()..).unwrap_or_default();
        let mut due = Terms { succeeds: next.succeeds, ..self.terms.clone() };
        for shard in added {
            match next.parent_of(ShardId(due.shards.len() as u16)) {
                Some(parent) => self
                    .check_child(parent, shard)
                    .map(|()| due.add_child(parent, shard.clone()))?,
                None => self.check_opening(shard).map(|()| due.add_shard(shard.clone()))?,
            }
        }
        require(
            (&next.births, &next.splits) == (&due.births, &due.splits),
            "keep the births and splits, and list those of each new shard",
        )?;
        require(
            added.is_empty() || next.shards == due.shards,
            "change no seat when it adds a shard",
        )
    }

    fn check_opening(&self, shard: &ShardTerms) -> Result<(), CharterError> {
        require(
            self.regions().all(|region| region != shard.region),
            "add a shard only in a new region, or as the child of another",
        )?;
        require(
            self.terms.tables.iter().all(|table| !table.everywhere),
            "open no region while a table is kept everywhere, since its shards would lack that",
        )
    }
}
