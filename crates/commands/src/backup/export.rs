//! Writing out a backup's shard, to be loaded into a new consortium. `docs/operate/lost-shard.md` is the runbook.

use std::env;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use ledgerline_protocol::{Epoch, Key, Report, ShardId, Terms};
use ledgerline_storage::BackupError;
use ledgerline_transport::read_charter;

use super::lost_requests::LostRequests;
use super::reconcile::Reconciling;
use super::rows::{Rows, newest_terms, require_every_split};
use crate::application::Application;
use crate::charter::time;

#[derive(clap::Args)]
pub struct Exporting {
    /// One backup, or a folder of them for its newest.
    backup: PathBuf,
    /// For a backup from before a split: write only the keys that this half has now.
    #[arg(long, value_name = "SHARD", requires = "charter")]
    half: Option<u16>,
    /// The consortium's newest charter, which shows whether the shard has been split since the backup.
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
    let charter = match charter {
        Some(path)
            if !is_needed && env::var_os("LEDGERLINE_CHARTER").is_some_and(|it| it == path) =>
        {
            read_charter(path).ok().filter(|it| it.consortium() == owner.consortium)
        }
        path => path.map(read_charter).transpose()?,
    };
    if let Some(charter) = &charter {
        ensure!(
            owner.consortium == charter.consortium(),
            "it is of another consortium than --charter"
        );
        if is_needed {
            require_every_split(charter, look_up)?;
        }
        ensure!(
            half.is_none()
                || charter.last_split(shard).is_some() && charter.sealer(shard, epoch) == sealer,
            "by this charter, shard {} is no half of what shard {} was at epoch {epoch}",
            shard.0,
            sealer.0
        );
    }
    let known =
        newest_terms(look_up)?.into_iter().chain(charter.as_ref().map(|it| it.terms().clone()));
    let terms = known.max_by_key(|terms| terms.version);
    if let (Some(terms), None) = (&terms, half) {
        require_unsplit(terms, shard, epoch)?;
    }
    let owned = terms.map(|terms| terms.owned_by(shard)).transpose()?;

    let mut requests = LostRequests::default();
    if let Some(charter) = &charter
        && let Some(mut list) = reconciling.begin(charter, shard, copy.oldest())?
    {
        copy.visit_commits_after(list.whole_through(), |commits| list.note_commits(commits))?;
        requests = list.finish()?;
    }
    let mut rows = Rows::new(application, look_up, charter.as_ref(), shard, requests);
    rows.write_revocations(copy.revocations()?, copy.as_of())?;
    copy.visit_entries(|key, entry| match owned.as_ref().is_none_or(|has| has(&key)) {
        true => rows.write(&key, entry),
        false => Ok(()),
    })?;
    rows.finish()?;
    eprintln!("Exported shard {} as of epoch {epoch}, to {}.", shard.0, time(copy.as_of()));
    if let Some(charter) = charter.filter(|_| half.is_some()) {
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
