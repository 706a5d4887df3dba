//! `ledgerline backup`: taking, checking and restoring copies of a replica's store.

mod chain;
mod export;
mod lost_requests;
mod opening;
mod reconcile;
mod rows;
mod salvage;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use ledgerline_protocol::{Charter, Key, Report, Timestamp, Verifier};
use ledgerline_replica::{Checked, Compared, Flaw, SealedCopy};
use ledgerline_storage::{Backup, BackupError, Rereading, RocksStore, Transfer, Unread};
use ledgerline_transport::read_charter;

use self::opening::{open, require_level};
use crate::application::Application;
use crate::charter::time;
use crate::output::say;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Back up a replica while it runs, copying only what the last backup lacks.
    Take {
        /// The replica's data folder.
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// Where this replica's backups are kept. Each gets a folder in it, named for its epoch.
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
        /// Fail, though the backup is kept, if the replica's newest seal is older than this.
        #[arg(long, value_name = "TIME", default_value = "5m", value_parser = humantime::parse_duration)]
        max_age: Duration,
        /// Read each file that backups share at least this often, to find any that has rotted. `0s` reads all now.
        #[arg(long, value_name = "TIME", default_value_t = Rereading::default().period.into())]
        reread_every: humantime::Duration,
    },
    /// Read a backup through, and check it against the seals.
    Check {
        /// One backup, or a folder of them for its newest.
        backup: PathBuf,
        /// The consortium's charter.
        #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
        charter: PathBuf,
        /// Another member's backup of the same shard, to vouch for the values.
        #[arg(long, value_name = "DIR")]
        against: Option<PathBuf>,
    },
    /// Write every record and counter in a backup as NDJSON, whoever may read it.
    Export(export::Exporting),
    /// Write what a stopped replica has logged since its newest seal, for its peers' `salvage`.
    Tail {
        /// The replica's data folder.
        data: PathBuf,
        /// The file to write. It holds records of the shard.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Export a stopped replica's data folder, with what its shard has saved since its newest seal.
    Salvage(salvage::Salvaging),
    /// Make a data folder from a replica's own backup. Started on it, it catches up from its peers.
    Restore {
        /// One backup, or a folder of them for its newest.
        backup: PathBuf,
        /// The data folder to make.
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
}

pub fn run(arguments: Arguments, application: &dyn Application) -> anyhow::Result<()> {
    match arguments {
        Arguments::Take { data, to, max_age, reread_every } => {
            take(&data, &to, max_age, Rereading { period: *reread_every, ..Rereading::default() })?;
        }
        Arguments::Check { backup: given, charter, against } => {
            let backup = open(&given)?;
            check_rows(&backup, against.as_deref(), Arc::new(read_charter(charter)?))?;
            // Last, since the rows of a backup that fails only this can still be rescued.
            let name = backup.path().display();
            let checked = backup.check_files().and_then(|()| backup.owner());
            checked.with_context(|| format!("no replica would start from {name}"))?;
            Backup::check_series(&given)?;
        }
        Arguments::Export(exporting) => export::export(exporting, application)?,
        Arguments::Tail { data, out } => salvage::write_tail(&data, &out)?,
        Arguments::Salvage(salvaging) => salvage::salvage(salvaging, application)?,
        Arguments::Restore { backup, data } => {
            let backup = open(&backup)?;
            let owner = backup.restore(&data);
            let owner =
                owner.with_context(|| format!("cannot restore {}", backup.path().display()))?;
            say(format!(
                "Restored {} to {}, for {owner}.",
                backup.path().display(),
                data.display()
            ))?;
        }
    }
    Ok(())
}

/// A replica that is down, or whose seals have stopped, would give the same backup day after day.
fn take(data: &Path, series: &Path, max_age: Duration, rereading: Rereading) -> anyhow::Result<()> {
    let began = Timestamp::from(SystemTime::now());
    require_level(data)?;
    let (backup, Transfer { copied_bytes, shared_bytes, read_bytes, unread, found_damage }) =
        Backup::take_with(data, series, rereading)?;
    if found_damage {
        tracing::warn!("the last backup is damaged, and so may those before it be. Check its disk");
    }
    let copy = backup.contents()?;
    let (Report { shard, epoch, .. }, path) = (copy.report(), backup.path().display());
    let age = began.since(copy.as_of());
    ensure!(
        age <= max_age,
        "{path} has nothing since {}, which is {} s ago. Is the replica running, and its shard sealing?",
        time(copy.as_of()),
        age.as_secs()
    );
    say(format!("Backed up shard {} at epoch {epoch} to {path}.", shard.0))?;
    say(format!("It has all that was saved before {}.", time(copy.as_of())))?;
    say(format!("Copied {copied_bytes} bytes, and shared {shared_bytes} with the last backup."))?;
    say(match unread {
        None => format!("Verified all {read_bytes} bytes."),
        Some(Unread { bytes, sound_at }) => format!(
            "Verified {read_bytes} bytes. The other {bytes} were last verified at {} or later.",
            time(sound_at)
        ),
    })?;
    if Timestamp::from(SystemTime::now()).since(copy.as_of()) > max_age {
        tracing::warn!("the copy took so long that it is older than --max-age. Take another now");
    }
    Ok(())
}

fn check_rows(backup: &Backup, against: Option<&Path>, given: Arc<Charter>) -> anyhow::Result<()> {
    let (copy, charter) = check(backup, given)?;
    let Some(other) = against else {
        return Ok(say("Values were not checked. To check them, use --against.")?);
    };
    let other = open(other)?;
    let (others, charter) = check(&other, charter)?;
    let Compared { same, changed } = copy.compare(&others, &charter)?;
    // A child's seat starts on a copy of its parent's.
    let [ours, theirs] = [backup.owner()?, other.owner()?].map(|it| it.replica);
    ensure!(
        ours.seat != theirs.seat,
        "a backup of {theirs} cannot vouch for one of {ours}. Use another seat's"
    );
    Ok(say(format!("The two agree on {same} keys, and {changed} have changed between them."))?)
}

/// A backup's contents, and the chain that they were checked by.
type Sound = (SealedCopy<RocksStore>, Arc<Charter>);

fn check(backup: &Backup, given: Arc<Charter>) -> anyhow::Result<Sound> {
    check_seals(backup, given).inspect_err(|error| {
        if matches!(error.downcast_ref(), Some(Flaw::Store(_)))
            || matches!(error.downcast_ref(), Some(BackupError::Flaw(Flaw::Store(_))))
        {
            backup.suspect();
        }
    })
}

fn check_seals(backup: &Backup, given: Arc<Charter>) -> anyhow::Result<Sound> {
    let name = backup.path().display();
    let failed = || format!("{name} fails its check");
    let copy = backup.contents().with_context(failed)?;
    let charter = chain::of(backup, given, copy.report().shard, |key: &Key| copy.entry(key))
        .with_context(|| format!("{name} cannot be checked"))?;
    let Checked { seals, transactions, keys, keys_under_seals, keys_after_seals } =
        copy.check(&mut Verifier::new(charter.clone(), rand::random())).with_context(failed)?;
    let Report { shard, epoch, .. } = copy.report();
    let end = time(charter.end_of(epoch));
    say(format!("{name} is shard {} at epoch {epoch}, which ended at {end}.", shard.0))?;
    say(format!("  {seals} seals form a chain, and cover its {transactions} headers."))?;
    say(format!(
        "  Of {keys} keys, {keys_under_seals} were last written under them, and {keys_after_seals} since."
    ))?;
    Ok((copy, charter))
}
