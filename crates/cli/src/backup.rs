//! `ledgerline backup`: taking, checking and restoring copies of a replica's store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use ledgerline_protocol::{Charter, Report, Verifier};
use ledgerline_replica::{Checked, Compared, SealedCopy};
use ledgerline_storage::{Backup, RocksStore, Transfer};
use ledgerline_transport::read_charter;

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
    },
    /// Read a backup through, and check it against the seals.
    Check {
        /// One backup, or a folder of them for its newest.
        backup: PathBuf,
        /// The consortium's charter.
        #[arg(long, value_name = "FILE")]
        charter: PathBuf,
        /// Another member's backup of the same shard, to vouch for the values.
        #[arg(long, value_name = "DIR")]
        against: Option<PathBuf>,
    },
    /// Make a data folder from a backup. A replica started on it catches up from its peers.
    Restore {
        /// One backup, or a folder of them for its newest.
        backup: PathBuf,
        /// The data folder to make.
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments {
        Arguments::Take { data, to } => {
            let (backup, Transfer { copied_bytes, shared_bytes }) = Backup::take(&data, &to)?;
            let Report { shard, epoch, .. } = backup.contents()?.report();
            println!(
                "Backed up shard {} at epoch {epoch} to {}.",
                shard.0,
                backup.path().display()
            );
            println!(
                "Copied {copied_bytes} bytes, and shared {shared_bytes} with the last backup."
            );
        }
        Arguments::Check { backup, charter, against } => {
            let charter = Arc::new(read_charter(charter)?);
            let copy = check(&backup, &charter)?;
            let Some(other) = against else {
                println!("Seals do not cover values. To check those, use --against.");
                return Ok(());
            };
            let Compared { same, changed } = copy.compare(&check(&other, &charter)?, &charter)?;
            println!("The two agree on {same} keys, and {changed} have changed between them.");
        }
        Arguments::Restore { backup, data } => {
            let backup = Backup::open(&backup)?;
            backup.restore(&data)?;
            println!("Restored {} to {}.", backup.path().display(), data.display());
        }
    }
    Ok(())
}

fn check(path: &Path, charter: &Arc<Charter>) -> anyhow::Result<SealedCopy<RocksStore>> {
    let backup = Backup::open(path)?;
    let name = backup.path().display();
    let failed = || format!("{name} fails its check");
    let copy = backup.contents().with_context(failed)?;
    let Checked { seals, transactions, keys, keys_under_seals } =
        copy.check(&mut Verifier::new(charter.clone(), rand::random())).with_context(failed)?;
    let Report { shard, epoch, .. } = copy.report();
    let end = UNIX_EPOCH + Duration::from_micros(charter.end_of(epoch).0);
    let end = humantime::format_rfc3339_seconds(end);
    println!("{name} is shard {} at epoch {epoch}, which ended at {end}.", shard.0);
    println!("  {seals} seals form a chain, and cover its {transactions} headers.");
    println!("  {keys_under_seals} of its {keys} keys were last written under those seals.");
    Ok(copy)
}
