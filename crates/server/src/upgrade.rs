//! `upgrade`, a command of both `ledgerline-replica` and `ledgerline`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, anyhow, bail};
use ledgerline_protocol::{Party, SecretKey, SignedExport, decode_stored, encode};
use ledgerline_replica::{DISK_FORMAT, NewLog, Store, StoreError, Unfit, Upgrade};
use ledgerline_storage::{Condition, Owner, Progress, Upgrading};
use ledgerline_transport::{read_charter, read_key};

use crate::ServerError;
use crate::disk::{links_of, longest_chain};

/// The most open transactions that are listed.
const LISTED: usize = 20;

#[derive(clap::Args)]
#[group(id = "upgrade")]
#[command(after_help = "It cannot be undone. docs/operate/upgrading.md has the steps.")]
pub struct UpgradeArguments {
    /// What `--check --export` wrote for the replicas of every shard.
    #[arg(value_name = "EXPORT")]
    exports: Vec<PathBuf>,

    /// The consortium's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,

    /// The replica's secret key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,

    /// The stopped replica's data folder.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// Change nothing. Say whether the folder is drained and, given exports, whether it can be converted.
    #[arg(long)]
    check: bool,

    /// Write the folder's chain, newest seal and readiness here, for the other operators. It holds no secret.
    #[arg(long, value_name = "FILE", requires = "check")]
    export: Option<PathBuf>,

    /// Drop the transactions that no seal covers. The replica then starts as one that has lost its disk.
    /// Use it only if no export drains the folder, and its shard cannot start without it.
    #[arg(long)]
    drop_open: bool,
}

fn read_export(path: &Path) -> anyhow::Result<SignedExport> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode_stored(&bytes)
        .map_err(|_| anyhow!("{} is not an export of this build's `upgrade --check`. Check that folder, or its backup, again", path.display()))
}

impl UpgradeArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let (key, data) = (read_key(&self.key)?, self.data.display());
        let (charter, kept_links) =
            longest_chain(&self.data, Arc::new(read_charter(&self.charter)?))?;
        let Some(Party::Replica(me)) = charter.holder(&key.public()) else {
            return Err(ServerError::NotAReplica.into());
        };
        let owner = Owner { consortium: charter.consortium(), replica: me };
        let mut folder = Upgrading::lock(&self.data, owner, owner.mark(&key))?;
        let mut seats = charter.terms_of(me);
        let seat = seats.find(|seat| seat.key == key.public()).expect("it holds the seat");
        folder.folder().check_marks(|mark| mark.is_by(&seat.operator, me, &charter))?;

        let mut exports: Vec<_> =
            self.exports.iter().map(|it| read_export(it)).collect::<Result<_, _>>()?;
        if self.export.is_some() {
            exports.retain(|it| it.export.replica != me);
        }
        let mut upgrade =
            Upgrade::new(charter.clone(), (me, key.public()), &exports, rand::random())?;
        if !self.check && folder.progress() != Progress::Done {
            folder
                .become_its_user()
                .with_context(|| format!("run this as root, or as {data}'s user"))?;
        }
        match folder.progress() {
            Progress::Interrupted if self.check => {
                bail!("the upgrade of {data} was interrupted. Run it again without --check")
            }
            Progress::Interrupted => {
                NewLog::finish(&mut folder).context("cannot write the new log")?
            }
            Progress::Done => {
                read_folder(&folder, &mut upgrade, Upgrade::replay_converted)?;
                println!(
                    "{data} needs no upgrade. It is sealed through epoch {}.",
                    upgrade.sealed()
                );
                return self.write_export(&upgrade, &key);
            }
            Progress::NotBegun => {
                read_folder(&folder, &mut upgrade, Upgrade::replay)?;
                println!("{data} is {me}'s, and is sealed through epoch {}.", upgrade.sealed());
                describe(&upgrade);
                if self.check {
                    self.write_export(&upgrade, &key)?;
                    return Ok(self.check(&upgrade)?);
                }
                let log = upgrade.convert(self.drop_open)?;
                if links_of(upgrade.charter()) > kept_links {
                    folder.folder().keep_charter(&upgrade.charter().to_toml())?;
                }
                log.write(&mut folder).context("cannot write the new log. Run this again")?;
            }
        }
        println!("Converted {data} to disk format {DISK_FORMAT}.");
        Ok(())
    }

    fn check(&self, upgrade: &Upgrade) -> Result<(), Unfit> {
        if self.exports.is_empty() {
            return upgrade.check_drained();
        }
        upgrade
            .convert(self.drop_open)
            .map(|_| println!("Every shard is ready, and it can be converted."))
    }

    fn write_export(&self, upgrade: &Upgrade, key: &SecretKey) -> anyhow::Result<()> {
        let Some(path) = &self.export else { return Ok(()) };
        fs::write(path, encode(&upgrade.export(SystemTime::now().into()).sign(key)))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn read_folder(
    folder: &Upgrading,
    upgrade: &mut Upgrade,
    replay: fn(&mut Upgrade, &[u8]),
) -> Result<(), ServerError> {
    read_store(folder, upgrade)?;
    let replayed = folder.read_log(|record| replay(upgrade, record));
    if replayed.map_err(ServerError::Log)? == Condition::Damaged {
        upgrade.log_is_damaged();
    }
    Ok(())
}

fn read_store(folder: &Upgrading, upgrade: &mut Upgrade) -> Result<(), ServerError> {
    let Some(store) = folder.store().map_err(ServerError::Store)? else { return Ok(()) };
    upgrade.read_store(&store);
    match store.check() {
        Ok(()) | Err(StoreError::Damaged(_)) => Ok(()),
        Err(failure) => Err(ServerError::Store(failure)),
    }
}

fn describe(upgrade: &Upgrade) {
    for logged in upgrade.open().take(LISTED) {
        let (header, charter) = (&logged.header, upgrade.charter());
        let author =
            charter.has_member(header.author()).then(|| &charter.member(header.author()).name);
        println!(
            "  Transaction {}, by {} in epoch {}, is {} and not sealed.",
            header.id(),
            author.map_or("a member that this charter lacks", String::as_str),
            charter.epoch_of(header.ts()),
            if logged.is_committed { "committed" } else { "prepared" },
        );
    }
    match (upgrade.check_drained(), upgrade.is_sound()) {
        (Ok(()), true) => println!("It is drained, and ready."),
        (Ok(()), false) => {
            println!("It is drained, but not ready: its log is empty, damaged or stale.")
        }
        (Err(_), _) => {}
    }
}
