//! `ledgerline demo`: a guided tour on a real cluster. It checks everything that it says.

use std::io::{self, IsTerminal};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use ledgerline_cluster::{Cluster, Plan};
use ledgerline_gateway::Token;
use ledgerline_harbor::Stage;
use ledgerline_harbor_commands::demo::{cheats, proofs};
use ledgerline_harbor_commands::exchange::Exchange;
use ledgerline_harbor_commands::money::dollars;
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{ReplicaId, Seat};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use crate::playground::{self, Playground};

/// A tenth of the real exchange.
const MEMBERS: u16 = 34;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many shards, each of 6 replica processes [default: one for every 2 cores, from 2 to 16]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(2..))]
    shards: Option<u16>,

    /// The folder in which to leave a proof, its parts and the charter.
    #[arg(long, value_name = "DIR", default_value = "demo")]
    out: PathBuf,

    /// Keep the cluster and its console up afterwards, as it does on a terminal.
    #[arg(long)]
    stay: bool,
}

/// In the order in which they must be dropped.
struct Scene {
    playground: Playground,
    cluster: Cluster,
    dir: TempDir,
    verify_command: String,
}

pub fn run(Arguments { shards, out, stay }: Arguments) -> anyhow::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let plan = Plan::new(shards.unwrap_or((cores / 2).clamp(2, 16) as u16), MEMBERS)
        .with_application(ledgerline_harbor::tables());
    std::fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
    let stay = stay || (io::stdin().is_terminal() && io::stdout().is_terminal());
    playground::runtime()?.block_on(async {
        // Catching Ctrl-C, before anything is made, is what gets the cluster's folder removed.
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut scene = tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted; nothing is left running"),
            scene = tour(&plan, &out) => scene?,
        };
        if stay {
            tokio::select! {
                _ = interrupt.recv() => {}
                result = hand_over(&mut scene) => result?,
            }
        } else {
            println!(
                "\nOn a terminal, or with --stay, the cluster and its console would now stay up."
            );
        }
        let Scene { playground, cluster, dir, verify_command } = scene;
        drop((playground, cluster));
        dir.close()?;
        println!("\nThe cluster is stopped and its data deleted. The proof still holds. Try it:\n");
        println!("    {verify_command}");
        Ok(())
    })
}

async fn tour(plan: &Plan, out: &Path) -> anyhow::Result<Scene> {
    println!("Ledgerline is one database for organizations that do not trust each other.");
    println!("Here, insurers and hospitals use it to settle claims. Nothing below is simulated.");

    heading("1. Starting the exchange");
    let dir = tempfile::Builder::new().prefix("ledgerline-demo-").tempdir()?;
    let mut cluster = start(dir.path(), plan)?;
    let exchange = Exchange::connect(&cluster).await?;
    exchange.warm_up().await?;
    exchange.sign_contract().await?;
    let any_port = (Ipv4Addr::LOCALHOST, 0).into();
    let playground = Playground::open(&cluster, &exchange, any_port, Token::random()).await?;
    println!("The console is at {}", playground.address);

    heading("2. Settling a claim");
    let (paid_claim, payment) = exchange.settle_step_by_step().await?;

    heading("3. Checking the proof of payment, with no help from any server");
    let verify_command = proofs::show(cluster.charter(), &payment, out)?;

    heading("4. Cheating");
    cheats::show(&exchange, &paid_claim).await?;

    heading("5. Losing servers");
    lose_servers(&mut cluster, &exchange).await?;
    ensure!(exchange.stage(&paid_claim).await? == Stage::Paid, "the first payment is lost");
    println!("Ada's claim is still paid.");

    heading("6. Closing the books");
    exchange.show_balances().await?;
    Ok(Scene { playground, cluster, dir, verify_command })
}

/// Returns when Enter is pressed.
async fn hand_over(Scene { playground, cluster, .. }: &mut Scene) -> anyhow::Result<()> {
    heading("7. Your turn");
    for replica in cluster.replicas() {
        if cluster.pid(replica).is_none() {
            cluster.restart(replica)?;
        }
    }
    playground.start_traffic();
    println!("The killed replicas are back, and claims keep coming. Open the console, choose a");
    println!("replica, and kill it or make it lie:\n\n    {}\n", playground.address);
    println!("Press Enter or Ctrl-C to stop.");

    // A thread of its own, because the runtime would wait for one of its own to finish reading.
    let (pressed, enter) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        if io::stdin().read_line(&mut String::new()).is_ok_and(|bytes| bytes > 0) {
            let _ = pressed.send(());
        }
    });
    tokio::select! {
        Ok(()) = enter => {}
        () = playground.obey(cluster) => {}
    }
    Ok(())
}

fn heading(text: &str) {
    println!("\n{text}\n{}", "-".repeat(text.len()));
}

fn start(dir: &Path, plan: &Plan) -> anyhow::Result<Cluster> {
    let began = Instant::now();
    let mut cluster = Cluster::create(dir, plan)?;
    let (insurers, regions) = (plan.insurers(), cluster.charter().regions().len());
    let hospitals = usize::from(plan.members) - insurers;
    println!("{insurers} insurers and {hospitals} hospitals each have a key, listed in a charter.");
    println!(
        "Their data is split into {} shards in {regions} regions. Each shard has {REPLICAS} replicas,",
        plan.shards
    );
    println!("run by {REPLICAS} different members, and any one of them may fail or lie.");
    cluster.start(std::env::current_exe()?)?;
    playground::wait_ready(&cluster)?;
    let (replicas, seconds) = (cluster.replicas().len(), began.elapsed().as_secs_f64());
    println!("{replicas} replica processes are up, after {seconds:.1} s.");
    Ok(cluster)
}

async fn lose_servers(cluster: &mut Cluster, exchange: &Exchange) -> anyhow::Result<()> {
    let charter = cluster.charter().clone();
    let victims: Vec<ReplicaId> =
        charter.shards().map(|shard| shard.replica(Seat::wrapping(shard.0.into()))).collect();
    cluster.kill_together(&victims)?;
    println!("kill -9 to {} replicas, one in every shard. There is no leader to", victims.len());
    println!("replace, so the claims just keep coming:");
    for (number, region) in charter.regions().enumerate() {
        let began = Instant::now();
        let paid = dollars(exchange.settle(region, &format!("patient-{number}")).await?.value);
        let ms = began.elapsed().as_millis();
        println!(
            "  in region {region}: enrolled, submitted, adjudicated and paid {paid} in {ms} ms"
        );
    }
    Ok(())
}
