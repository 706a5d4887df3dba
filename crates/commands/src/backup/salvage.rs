//! Writing out a shard that has stopped, with what it saved after its last seal.

use std::fs;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use ledgerline_protocol::{Key, Verifier};
use ledgerline_replica::{Salvage, SealedCopy, Tail, Tails};
use ledgerline_storage::{Backup, RocksStore};
use ledgerline_transport::read_charter;

use super::chain;
use super::lost_requests::LostRequests;
use super::opening::{create_private, open};
use super::reconcile::Reconciling;
use super::rows::Rows;
use crate::application::Application;
use crate::output::count;

#[derive(clap::Args)]
pub struct Salvaging {
    /// The replica's data folder.
    #[arg(requires = "reconcile")]
    data: PathBuf,
    /// What `backup tail` wrote for the shard's replicas: one file from each operator.
    #[arg(value_name = "TAIL")]
    tails: Vec<PathBuf>,
    /// The consortium's charter.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    charter: PathBuf,
    #[command(flatten)]
    reconciling: Reconciling,
}

pub fn salvage(
    Salvaging { data, tails: files, charter, reconciling }: Salvaging,
    application: &dyn Application,
) -> anyhow::Result<()> {
    let (folder, given) = (open(&data)?, read_charter(charter)?);
    let (shard, copy) = (folder.owner()?.replica.shard, folder.contents()?);
    let charter = chain::of(&folder, Arc::new(given), shard, |key: &Key| copy.entry(key))?;

    let (mut tails, mut verifier) =
        (Tails::new(shard), Verifier::new(charter.clone(), rand::random()));
    let own = tails.add(tail_of(&folder, &copy)?, &mut verifier);
    own.map_err(|_| {
        anyhow!("its newest seal is not signed under this charter. Give --charter the newest")
    })?;
    for file in &files {
        let added = read_tail(file).and_then(|tail| Ok(tails.add(tail, &mut verifier)?));
        added.with_context(|| file.display().to_string())?;
    }
    // The logs may have a change that this replica missed.
    let charter = {
        let salvage = Salvage::new(&copy, &charter, &tails)?;
        chain::with_records(charter.clone(), |key: &Key| salvage.entry(key))?
    };
    let salvage = Salvage::new(&copy, &charter, &tails)?;
    let look_up = |key: &Key| salvage.entry(key);
    let unfinished = salvage.accepted().filter(|it| !reconciling.needs_lost_shard(it)).count();
    ensure!(
        unfinished == 0,
        "only the other surviving shards know the outcome of {}, which may have been saved. Start \
             all their replicas and this shard's with no clients, stop them a minute later, and take new tails",
        count(unfinished as u64, "transaction")
    );

    let mut requests = LostRequests::default();
    if let Some(mut list) = reconciling.begin(&charter, shard, copy.oldest())? {
        salvage.visit_commits_after(list.whole_through(), |commits| list.note_commits(commits))?;
        salvage.undecided().try_for_each(|(header, part)| list.note_undecided(header, part))?;
        requests = list.finish()?;
    }
    let mut revocations = copy.revocations()?;
    folder.replay_log(|record| revocations.replay(record))?;
    let mut rows = Rows::new(
        application,
        look_up,
        &charter,
        (salvage.placing(), shard),
        requests,
        &revocations,
    );
    rows.write_revocations(revocations)?;
    salvage.visit_entries(|key, entry| rows.write(&key, entry))?;
    rows.finish()?;
    eprintln!(
        "Salvaged shard {} from the logs of {}.",
        shard.0,
        count(tails.count() as u64, "replica")
    );
    for child in charter.children_of(shard).filter(|it| !salvage.placing().has_shard(*it)) {
        eprintln!("Shard {} had not begun, so this has its keys too.", child.0);
    }
    Ok(())
}

pub fn write_tail(data: &Path, path: &Path) -> anyhow::Result<()> {
    let folder = open(data)?;
    let tail = tail_of(&folder, &folder.contents()?)?;
    let mut out = BufWriter::new(create_private(path)?);
    let written = borsh::to_writer(&mut out, &tail).and_then(|()| out.flush());
    written.with_context(|| format!("cannot write {}", path.display()))
}

fn read_tail(path: &Path) -> anyhow::Result<Tail> {
    borsh::from_slice(&fs::read(path)?)
        .map_err(|_| anyhow!("it is not what `backup tail` writes in this release"))
}

fn tail_of(folder: &Backup, copy: &SealedCopy<RocksStore>) -> anyhow::Result<Tail> {
    let mut tail = Tail::new(folder.owner()?.replica, copy)?;
    folder.replay_log(|record| tail.replay(record))?;
    Ok(tail)
}
