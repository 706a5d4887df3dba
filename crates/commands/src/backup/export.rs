//! Writing out a backup's shard, to be loaded into a new consortium. `docs/operate/lost-shard.md` is the runbook.

use std::env;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{bail, ensure};
use ledgerline_protocol::{Epoch, Key, Report, ShardId, Terms};
use ledgerline_storage::BackupError;
use ledgerline_transport::read_charter;

use super::chain;
use super::lost_requests::LostRequests;
use super::reconcile::Reconciling;
use super::rows::Rows;
use crate::application::Application;
use crate::charter::time;

#[derive(clap::Args)]
pub struct Exporting {
    /// One backup, or a folder of them for its newest.
    backup: PathBuf,
    /// For a backup from before a split: write only the keys that this half has now.
    #[arg(long, value_name = "SHARD", requires = "charter")]
    half: Option<u16>,
    /// The consortium's newest charter, which shows what has changed since the backup.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    charter: Option<PathBuf>,
    /// Export what can still be read of a backup that fails its inventory. That may be an older state.
    #[arg(long)]
    damaged: bool,
    #[command(flatten)]
    reconciling: Reconciling,
}

pub fn export(
    Exporting { backup, half, charter, damaged, reconciling }: Exporting,
    application: &dyn Application,
) -> anyhow::Result<()> {
    let folder = super::opening::open(&backup)?;
    // One that has lost the end of its manifest would pass for an older one.
    match folder.check_files() {
        Err(BackupError::NoInventory) if folder.is_data_folder() => {}
        Err(damage) if !damaged => bail!(
            "{} is damaged: {damage}. Export another backup. If there is none, --damaged exports what \
             can still be read, which may be an older state",
            folder.path().display()
        ),
        _ => {}
    }
    let (owner, copy) = (folder.owner()?, folder.contents()?);
    let (Report { shard: sealer, epoch, .. }, look_up) =
        (copy.report(), |key: &Key| copy.entry(key));
    ensure!(copy.is_at_seal(), "it holds part of the epoch after {epoch}. Export a backup");
    let shard = half.map_or(owner.replica.shard, ShardId);
    // The environment may name any consortium's, which matters only if a charter is needed.
    let is_needed = half.is_some() || reconciling.is_asked();
    let may_be_foreign = |path: &PathBuf| {
        !is_needed && env::var_os("LEDGERLINE_CHARTER").is_some_and(|it| it == *path)
    };
    let given = match (charter.as_ref().map(read_charter).transpose()?, &charter) {
        (Some(given), Some(path))
            if given.consortium() == owner.consortium || !may_be_foreign(path) =>
        {
            given
        }
        _ => chain::kept_in(&folder)?,
    };
    let charter = chain::of(&folder, Arc::new(given), owner.replica.shard, look_up)?;
    match half {
        Some(_) => ensure!(
            charter.last_split(shard).is_some() && charter.sealer(shard, epoch) == sealer,
            "by this charter, shard {} is no half of what shard {} was at epoch {epoch}",
            shard.0,
            sealer.0
        ),
        None => require_unsplit(charter.terms(), shard, epoch)?,
    }

    let mut requests = LostRequests::default();
    if let Some(mut list) = reconciling.begin(&charter, shard, copy.oldest())? {
        copy.visit_commits_after(list.whole_through(), |commits| list.note_commits(commits))?;
        requests = list.finish()?;
    }
    let revocations = copy.revocations()?;
    let mut rows =
        Rows::new(application, look_up, &charter, (&charter, shard), requests, &revocations);
    rows.write_revocations(revocations)?;
    let owned = charter.owned_by(shard);
    copy.visit_entries(|key, entry| match owned.has(key.as_str()) {
        true => rows.write(&key, entry),
        false => Ok(()),
    })?;
    rows.finish()?;
    eprintln!("Exported shard {} as of epoch {epoch}, to {}.", shard.0, time(copy.as_of()));
    if half.is_some() {
        for other in
            charter.shards().filter(|it| *it != shard && charter.sealer(*it, epoch) == sealer)
        {
            eprintln!(
                "It leaves out the keys of shard {}. If that is lost or had not begun, export it too.",
                other.0
            );
        }
    }
    Ok(())
}

/// Only the operator knows which of the halves are lost.
fn require_unsplit(terms: &Terms, shard: ShardId, since: Epoch) -> anyhow::Result<()> {
    let mut born = terms.births.iter().filter(|it| it.epoch > since).map(|it| it.shard);
    let Some(child) = born.find(|it| terms.parent_of(ShardId(*it)) == Some(shard)) else {
        return Ok(());
    };
    bail!(
        "the backup is from before shard {child} took half of shard {}'s keys. Export each half that is \
         lost, with --half and the newest --charter",
        shard.0
    )
}
