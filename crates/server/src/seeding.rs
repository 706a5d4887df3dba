//! Watching for the seed that a split shard's child starts from.

use std::time::{Duration, Instant};

use ledgerline_protocol::{Epoch, ReplicaId, RowKey, Terms};
use ledgerline_storage::{DataFolder, Owner, RocksStore, Seed};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The same once it has its data, or has found that it cannot take a seed.
const LOOK_LATER: Duration = Duration::from_secs(10);

pub(crate) fn parent_of(terms: &Terms, me: ReplicaId) -> Option<Owner> {
    let replica = terms.parent_of(me.shard)?.replica(me.seat);
    Some(Owner { consortium: terms.consortium, replica })
}

pub(crate) struct SeedWatch {
    me: ReplicaId,
    parent: Owner,
    row_key: RowKey,
    /// The parent's last epoch before the split.
    inherited: Epoch,
    look_at: Instant,
}

impl SeedWatch {
    /// `None` unless the folder was founded as a child's.
    pub fn new(folder: &DataFolder, config: &crate::Config, me: ReplicaId) -> Option<SeedWatch> {
        let parent = parent_of(config.charter.terms(), me).filter(|_| folder.has_parent())?;
        let (row_key, inherited) = (config.key.row_key(), config.charter.first_epoch(me.shard) - 1);
        Some(SeedWatch { me, parent, row_key, inherited, look_at: Instant::now() })
    }

    pub fn is_waiting(&self, applied: Epoch) -> bool {
        applied < self.inherited
    }

    /// Whether a store that has `applied` an epoch could take a seed, if it needs one. Else it must copy from its peers.
    pub fn can_take(&self, folder: &DataFolder, applied: Epoch) -> bool {
        let warn = |error: &_| tracing::error!("it cannot take its seed: {error}");
        self.is_waiting(applied)
            && folder.check_parent(self.parent, &self.row_key).inspect_err(warn).is_ok()
    }

    /// A seed that is ahead of what we have `applied`. Any others are deleted.
    pub fn look(&mut self, folder: &DataFolder, applied: Epoch) -> Option<Seed> {
        let now = Instant::now();
        if now < self.look_at {
            return None;
        }
        let (spent, mut ahead): (Vec<_>, Vec<_>) =
            folder.seeds(self.me.shard).into_iter().partition(|seed| seed.applied <= applied);
        let is_waiting = self.is_waiting(applied) && ahead.is_empty();
        self.look_at = now + if is_waiting { LOOK_EVERY } else { LOOK_LATER };
        for error in spent.iter().filter_map(|seed| RocksStore::destroy(&seed.path).err()) {
            tracing::warn!(%error, "cannot delete a seed that is of no more use");
            self.look_at = now + LOOK_LATER;
        }
        ahead.pop().filter(|_| self.can_take(folder, applied))
    }
}
