//! `ledgerline dev`: a whole cluster on this machine.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ledgerline_adversary::LiarKind;
use ledgerline_cluster::{Cluster, ClusterError, Plan, Topology};
use ledgerline_commands::application::Application;
use ledgerline_commands::charter::with_line;
use ledgerline_commands::rehearsal::{amend_tables, check_grants, check_tables};
use ledgerline_gateway::Token;
use ledgerline_harbor_commands::Harbor;
use ledgerline_harbor_commands::exchange::Exchange;
use ledgerline_protocol::{MemberId, TableTerms};
use tokio::signal::unix::{SignalKind, signal};

use crate::playground::{self, Playground};

/// One for each region.
const DEFAULT_SHARDS: u16 = 4;
const DEFAULT_MEMBERS: u16 = 340;

const WATCH_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many shards, each of 6 replica processes [default: 4]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,

    /// How many members [default: 340]
    #[arg(long, value_name = "N")]
    members: Option<u16>,

    /// In a new cluster, make one replica of each shard lie in this way, such as `forge`.
    #[arg(long, value_name = "KIND", conflicts_with = "topology")]
    liars: Option<LiarKind>,

    /// In a new cluster, have the `[[tables]]` of this file in place of Harbor's. An existing cluster is amended to
    /// them, even while it runs. See docs/build/rules.md.
    #[arg(long, value_name = "FILE", conflicts_with = "topology")]
    tables: Option<PathBuf>,

    /// With those tables: the roles to deal out to the members, in turn. Grants may name no other [default: Harbor's]
    #[arg(long, value_name = "ROLE,..", value_delimiter = ',', requires = "tables")]
    roles: Vec<String>,

    /// The folder for the charter, keys, data and logs. A cluster already in it is started again.
    #[arg(long, default_value = "cluster")]
    dir: PathBuf,

    /// Where to serve the console and the first member's gateway. Port 0 is any free one.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,

    /// Start nothing: only make a charter, and everyone's keys, for the hosts that this file lists.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["shards", "members"])]
    topology: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(path) = &arguments.topology {
        let mut topology = Topology::read(path)?;
        if topology.tables.is_empty() {
            topology.tables = Plan::default().with_application(ledgerline_harbor::tables()).tables;
        }
        return prepare_hosts(&arguments.dir, &topology);
    }
    let began = Instant::now();
    let tables = arguments.tables.as_deref().map(read_tables).transpose()?;
    let mut cluster = create_or_open(&arguments, tables.clone())?;
    let change = tables.as_deref().zip(arguments.tables.as_deref());
    let change = change.filter(|(tables, _)| *tables != cluster.charter().terms().tables);
    if let Some(change) = change {
        check_tables(cluster.charter(), change)?;
        if cluster.is_running() {
            return amend(&mut cluster, change);
        }
    }
    cluster.start(std::env::current_exe()?)?;
    let charter = cluster.charter();
    println!(
        "Starting {} replicas (shards: {}, regions: {}, members: {}) in {}",
        charter.replicas().count(),
        charter.shards().len(),
        charter.regions().len(),
        charter.terms().members.len(),
        cluster.dir().display(),
    );
    playground::wait_ready(&cluster)?;
    change.into_iter().try_for_each(|change| amend(&mut cluster, change))?;

    playground::runtime()?.block_on(watch_until_stopped(&mut cluster, arguments.listen, began))?;
    drop(cluster);
    println!("Stopped. The data is kept for the next start.");
    Ok(())
}

fn amend(cluster: &mut Cluster, tables: (&[TableTerms], &Path)) -> anyhow::Result<()> {
    let charter = (cluster.charter().clone(), &*cluster.charter_path());
    let chain = amend_tables(charter, tables, |member| cluster.member_key(member))?;
    cluster.follow(chain);
    Ok(())
}

fn prepare_hosts(dir: &Path, topology: &Topology) -> anyhow::Result<()> {
    let cluster = Cluster::create_across(dir, topology)?;
    let mut output = io::stdout();
    writeln!(output, "Made {}. It is for trials only: it holds every key.", dir.display())?;
    writeln!(output, "Copy it to the hosts, and on each run:")?;
    for replica in cluster.replicas() {
        let address = &cluster.charter().replica(replica).address;
        let flags =
            format!("--charter charter.toml --key keys/{replica}.key --data data/{replica}");
        writeln!(output, "  {address}  ledgerline replica {flags}")?;
    }
    Ok(())
}

fn read_tables(path: &Path) -> anyhow::Result<Vec<TableTerms>> {
    let read = || anyhow::Ok(TableTerms::from_toml(&ledgerline_input::read_text(path)?)?);
    read().with_context(|| path.display().to_string())
}

fn create_or_open(arguments: &Arguments, file: Option<Vec<TableTerms>>) -> anyhow::Result<Cluster> {
    let Arguments { shards, members, liars, tables, roles, dir, .. } = arguments;
    if !Cluster::exists(dir) {
        let mut plan =
            Plan::new(shards.unwrap_or(DEFAULT_SHARDS), members.unwrap_or(DEFAULT_MEMBERS))
                .with_application(ledgerline_harbor::tables());
        if let Some(kind) = liars {
            plan = plan.with_liars(|_| kind.to_string());
        }
        let Some((file, path)) = file.zip(tables.as_ref()) else {
            return Ok(Cluster::create(dir, &plan)?);
        };
        let known = if roles.is_empty() { &Harbor.roles() } else { roles };
        check_grants((&file, path), known, |name| plan.has_member(name))?;
        return match Cluster::create(dir, &Plan { tables: file, roles: roles.clone(), ..plan }) {
            Err(ClusterError::Charter(error)) => Err(with_line(error, path)),
            created => Ok(created?),
        };
    }
    ensure!(liars.is_none(), "--liars is for a new cluster, and {} has one", dir.display());
    let cluster = Cluster::open(dir)?;
    let terms = cluster.charter().terms();
    for (flag, wanted, found) in
        [("--shards", shards, terms.shards.len()), ("--members", members, terms.members.len())]
    {
        ensure!(
            wanted.is_none_or(|wanted| usize::from(wanted) == found),
            "the cluster in {} was made with {flag} {found}: delete it, or choose another --dir",
            dir.display(),
        );
    }
    Ok(cluster)
}

/// A replica that dies is reported and left dead, since killing one is how people try Ledgerline.
async fn watch_until_stopped(
    cluster: &mut Cluster,
    listen: SocketAddr,
    began: Instant,
) -> anyhow::Result<()> {
    let token = Token::read_or_create(&cluster.dir().join("gateway.token"))?;
    let exchange = Exchange::connect(cluster).await?;
    let mut playground = Playground::open(cluster, &exchange, listen, token).await?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    println!("The cluster is ready, after {:.1} s.", began.elapsed().as_secs_f64());
    println!("  charter       {}", cluster.charter_path().display());
    println!("  member keys   {} and so on", cluster.member_key_path(MemberId(0)).display());
    println!("  console       {}", playground.address);
    println!("From another terminal, try `ledgerline status`, and then docs/start/first-claim.md.");
    println!("Press Ctrl-C to stop it.");

    let mut reported = Vec::new();
    loop {
        tokio::select! {
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            () = playground.obey(cluster) => {}
            () = tokio::time::sleep(WATCH_EVERY) => {}
        }
        let dead = cluster.dead();
        for replica in dead.iter().filter(|replica| !reported.contains(*replica)) {
            println!("Replica {replica} has stopped: {}", cluster.last_words(*replica));
        }
        reported = dead;
    }
}
