//! The flags of `ledgerline-replica`, which `ledgerline replica` has too.

use std::path::PathBuf;
use std::sync::Arc;

use ledgerline_protocol::Levels;
use ledgerline_replica::Witnesses;
use ledgerline_storage::DEFAULT_CACHE_BYTES;
use ledgerline_transport::{read_charter, read_key, read_proposal};

use crate::pace::AlwaysThreaded;
use crate::{Config, Pace, founding, reviving};

#[derive(clap::Args)]
#[group(id = "replica")]
pub struct Arguments {
    /// The consortium's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,

    /// The replica's secret key, which says which of the charter's replicas this is.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,

    /// The folder for its vote log and its store. An empty one is filled from its peers.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// Only make the folder of a replica that has never run, in a new consortium or a new shard, and
    /// exit. Do this once, by hand, and never after a loss.
    #[arg(long)]
    found: bool,

    /// With --found: the proposal that adds its shard. It first waits until that has been submitted,
    /// and answers at its address, so that members can see that it is ready.
    #[arg(long, value_name = "FILE", requires = "found")]
    proposal: Option<PathBuf>,

    /// For the child of a split: the data folder of the same seat of the parent. Give it with --found, and
    /// again if the child's folder is lost before the split, unless the two are side by side.
    #[arg(long, value_name = "DIR")]
    parent: Option<PathBuf>,

    /// After the loss of three disks in its shard: only mark this stopped replica for a revival from the
    /// three sound seats, such as 0,1,2, and exit. The mark is good for one start, within a day. A witness
    /// that lies can hide a commit that both others missed.
    #[arg(long, value_name = "SEATS", conflicts_with = "found")]
    revive_from: Option<Witnesses>,

    /// With --revive-from: go on even if the witnesses lack saved transactions, or cannot be checked.
    /// The replica lists what is missing, which is then lost for good.
    #[arg(long, requires = "revive_from", conflicts_with = "found")]
    force: bool,

    /// Where to listen [default: its address in the charter]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,

    /// Serve /metrics, /healthz and /readyz here. They need no key, so keep the address private.
    #[arg(long, value_name = "HOST:PORT")]
    monitor: Option<String>,

    /// Append to this file who read which keys, and when. It will name patients.
    #[arg(long, value_name = "FILE")]
    read_log: Option<PathBuf>,

    /// The most that the store's cache grows to. It wants 64 MiB, and 2 bytes for each key.
    /// A filter of all keys may take half as much again.
    #[arg(long, value_name = "MIB", default_value_t = (DEFAULT_CACHE_BYTES >> 20) as u32)]
    cache_mib: u32,

    /// The memory that it may count on, which sizes its room for transactions [default: the machine's, or its cgroup's]
    #[arg(long, value_name = "MIB", env = "LEDGERLINE_MEMORY_MIB")]
    memory_mib: Option<u32>,

    /// Use a thread for each stage, however few the messages and the processors.
    #[arg(long, hide = true)]
    test_always_threaded: bool,

    /// No flag sets it.
    #[arg(skip = Levels::BUILT)]
    levels: Levels,
}

impl Arguments {
    /// For tests, in which it plays a build that speaks other levels.
    pub fn speaking(self, levels: Levels) -> Arguments {
        Arguments { levels, ..self }
    }

    pub fn config(self) -> anyhow::Result<Config> {
        Ok(Config {
            charter: Arc::new(read_charter(&self.charter)?),
            key: read_key(&self.key)?,
            data_dir: self.data,
            listen: self.listen,
            monitor: self.monitor,
            read_log: self.read_log,
            cache_bytes: (self.cache_mib as usize) << 20,
            memory_bytes: self.memory_mib.map(|mib| (mib as usize) << 20),
            levels: self.levels,
        })
    }

    /// Runs an honest replica, until it has been told to stop or cannot go on.
    pub fn run(self) -> anyhow::Result<()> {
        let proposal = self.proposal.as_deref().map(read_proposal).transpose()?;
        let (witnesses, force) = (self.revive_from, self.force);
        let pace: Box<dyn Pace> =
            if self.test_always_threaded { Box::new(AlwaysThreaded) } else { Box::new(()) };
        let (found, parent, mut config) = (self.found, self.parent.clone(), self.config()?);
        if !found {
            parent.map_or(Ok(()), |parent| founding::name_parent(&config, &parent))?;
            return match witnesses {
                Some(witnesses) => reviving::mark(&config, witnesses, force),
                None => Ok(crate::run_with(config, (), pace, None)?),
            };
        }
        if let Some(proposal) = proposal {
            config.charter = founding::await_birth(&config, &proposal.terms, parent.as_deref())?;
        }
        Ok(founding::found(&config, parent.as_deref())?)
    }
}
