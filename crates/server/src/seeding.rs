//! Watching for the seed that a split shard's child starts from.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use ledgerline_protocol::{Epoch, ReplicaId, RowKey, Terms, Timestamp};
use ledgerline_replica::Replica;
use ledgerline_storage::{DataFolder, Owner, RocksStore, Seed};

use crate::{Config, ServerError};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The same once it has its data, or has found that it cannot take a seed.
const LOOK_LATER: Duration = Duration::from_secs(10);

/// How long a child waits for the folder of a parent that is being started along with it.
const PARENT_PATIENCE: Duration = Duration::from_secs(5);

fn parent_of(terms: &Terms, me: ReplicaId) -> Option<Owner> {
    let replica = terms.parent_of(me.shard)?.replica(me.seat);
    Some(Owner { consortium: terms.consortium, replica })
}

/// Makes sure that a child will be able to take its seed from `path`, before any member counts on that.
pub(crate) fn link_parent(
    config: &Config,
    terms: &Terms,
    me: ReplicaId,
    path: Option<&Path>,
) -> Result<(), ServerError> {
    let (parent, path) = match (parent_of(terms, me), path) {
        (None, None) => return Ok(()),
        (Some(parent), Some(path)) => (parent, path),
        _ => return Err(ServerError::Parent),
    };
    let folder = DataFolder::lock(&config.data_dir, Owner { replica: me, ..parent })?;
    folder.check_parent(path, parent, &config.key.row_key())?;
    Ok(folder.link_parent(path)?)
}

pub(crate) struct SeedWatch {
    me: ReplicaId,
    parent: Owner,
    row_key: RowKey,
    /// The parent's last epoch before the split.
    inherited: Epoch,
    /// The last seed that this process has taken. It may be damaged, or too old, so it is not taken again.
    taken: Option<Epoch>,
    look_at: Instant,
}

impl SeedWatch {
    /// `None` unless it is one of a child's founders, and has a way to its parent. Until the split it must have one,
    /// or it would look as sound as its peers, and yet be no source for them.
    pub fn new(
        folder: &DataFolder,
        config: &Config,
        me: ReplicaId,
    ) -> Result<Option<SeedWatch>, ServerError> {
        let (charter, row_key) = (&config.charter, config.key.row_key());
        let born_at = charter.born_at(me.shard);
        let is_founder = charter.admitted(&config.key.public()) == Some(born_at);
        let Some(parent) = parent_of(charter.terms(), me).filter(|_| is_founder) else {
            return Ok(None);
        };
        let began = Instant::now();
        while !folder.has_parent() {
            match folder.parent_beside(parent, &row_key) {
                Some(path) => folder.link_parent(&path)?,
                None if Timestamp::from(SystemTime::now()) >= born_at => return Ok(None),
                None if began.elapsed() > PARENT_PATIENCE => return Err(ServerError::Parent),
                None => std::thread::sleep(LOOK_EVERY),
            }
        }
        let inherited = charter.first_epoch(me.shard) - 1;
        Ok(Some(SeedWatch { me, parent, row_key, inherited, taken: None, look_at: began }))
    }

    pub fn is_waiting(&self, applied: Epoch) -> bool {
        applied < self.inherited
    }

    /// Whether a store that has `applied` an epoch could take a seed, if it needs one. Else it must copy from its peers.
    pub fn can_take(&self, folder: &DataFolder, applied: Epoch) -> bool {
        let warn = |error: &_| tracing::error!("it cannot take its seed: {error}");
        let check = |path: PathBuf| folder.check_parent(&path, self.parent, &self.row_key);
        self.is_waiting(applied) && folder.parent().and_then(check).inspect_err(warn).is_ok()
    }

    /// A seed that is ahead of what we have applied. Any others are deleted, once the child can spare them.
    pub fn look(&mut self, folder: &DataFolder, replica: &Replica<RocksStore>) -> Option<Seed> {
        let (now, applied) = (Instant::now(), replica.applied());
        if now < self.look_at {
            return None;
        }
        let (spent, mut ahead): (Vec<_>, Vec<_>) = folder
            .seeds(self.me.shard)
            .into_iter()
            .partition(|seed| Some(seed.applied) <= self.taken.max(Some(applied)));
        let is_waiting = self.is_waiting(applied) && ahead.is_empty();
        self.look_at = now + if is_waiting { LOOK_EVERY } else { LOOK_LATER };
        // Before it takes a seed, or after a release that left no such word has taken one.
        if !is_waiting && let Err(error) = folder.note_beginning(self.me.shard) {
            tracing::warn!(%error, "cannot tell its parent's folder that it has begun");
        }
        let spent = spent.iter().filter(|_| replica.can_spare_seed());
        for error in spent.filter_map(|seed| RocksStore::destroy(&seed.path).err()) {
            tracing::warn!(%error, "cannot delete a seed that is of no more use");
            self.look_at = now + LOOK_LATER;
        }
        ahead
            .pop()
            .filter(|_| self.can_take(folder, applied))
            .inspect(|seed| self.taken = Some(seed.applied))
    }
}
