//! Checks what the documents promise, from outside, while replicas fail under load.
//! `docs/promises.md` lists the promises and says how each is judged.

mod audit;
mod calls;
mod check;
mod disk;
mod faults;
mod fleet;
mod load;
mod machine;
mod network;
mod record;
mod workload;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use ledgerline_client::Client;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::watch;

use calls::Made;
use faults::{Fault, LIES, Saboteur};
use fleet::{Fleet, Home};
use network::Site;
use record::{Answer, Purpose, Record, now};
use workload::{DEED, MEMBERS, Plan, Step, Workload};

/// Checks Ledgerline's promises against what clients see while replicas fail under load.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    shards: u16,
    /// For how long to repeat the faults. Each happens at least once, which takes about a minute
    #[arg(long, default_value_t = 0)]
    seconds: u64,
    /// Calls a second
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Fixes the workload, the victims and the order of the faults, but not the timing
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Have one replica of every shard lie throughout, besides the one that the faults strike
    #[arg(long, value_name = "KIND", value_parser = LIES)]
    liar: Option<String>,
    /// Keep the liars lying after a stale disk. That is beyond the threat model, and can stall for good
    #[arg(long, requires = "liar")]
    relentless: bool,
    /// Only these faults [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// The `ledgerline` command [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let folder = tempfile::Builder::new().prefix("ledgerline-promises-").tempdir()?;
    let record = run(&arguments, folder.path()).await?;
    let findings = check::all(&record);
    print!("{}", check::report(&record, &findings));
    if findings.iter().all(|(_, finding)| finding.kept()) {
        return Ok(ExitCode::SUCCESS);
    }
    let folder = folder.keep();
    fs::write(folder.join("record.json"), serde_json::to_vec(&record)?)?;
    println!("The record, the logs and the disks are in {}", folder.display());
    Ok(ExitCode::FAILURE)
}

async fn run(arguments: &Arguments, folder: &Path) -> Result<Record> {
    let mut random = StdRng::seed_from_u64(arguments.seed);
    let beside = std::env::current_exe()?.with_file_name("ledgerline");
    let binary = arguments.binary.clone().unwrap_or(beside);
    let home = Home { binary, folder: folder.join("cluster") };
    let stalls = machine::watch(File::create(folder.join("probe"))?);
    let fleet = Fleet::found(home.clone(), arguments.shards, &mut random).await?;
    let lie = arguments.liar.clone();
    let mut saboteur = Saboteur::start(fleet, lie, StdRng::from_rng(&mut random)).await?;
    saboteur.relentless = arguments.relentless;

    let mut made = load_with_faults(arguments, &mut saboteur, &mut random).await?;

    // A new client, so that nothing is answered from a cache.
    saboteur.inflict(Fault::KillAll).await?;
    println!("{:>7.1?}  Audit", now());
    let auditor = home.client(0, Site::Major).await?;
    audit::ask_again(&auditor, &mut made).await;
    made.extend(audit::read_back(&auditor, &made).await);
    saboteur.fleet.kill(|_| true)?;
    Ok(Record {
        offline_checks: audit::verify_offline(&home, &made, &mut random)?,
        disks: audit::search_disks(&home, auditor.charter())?,
        calls: made.into_iter().map(|made| made.call).collect(),
        outages: saboteur.outages,
        machine_stalls: stalls.try_iter().collect(),
        processor: saboteur.fleet.processor,
        recoveries: saboteur.recoveries,
        crashes: saboteur.fleet.crashes.clone(),
    })
}

async fn load_with_faults(
    arguments: &Arguments,
    saboteur: &mut Saboteur,
    random: &mut StdRng,
) -> Result<Vec<Made>> {
    let home = saboteur.fleet.home.clone();
    let site = |member| if member % 3 == 1 { Site::Minor } else { Site::Major };
    let clients: Vec<Client> =
        try_join_all((0..MEMBERS).map(|member| home.client(member, site(member)))).await?;
    let deed = Plan::new(0, Purpose::Private, vec![Step::Create(DEED.into())]);
    let deed = calls::make(&clients[0], &deed).await;
    ensure!(deed.call.answer == Answer::Saved, "the first write ended as {:?}", deed.call.answer);

    let mut workload = || Workload::new(clients[0].charter(), StdRng::from_rng(random));
    let (for_steady, for_dying) = (workload(), workload());
    let (stop, stopped) = watch::channel(false);
    let steady = tokio::spawn(load::steady(clients, for_steady, arguments.rate, stopped.clone()));
    let dying = tokio::task::spawn_blocking(move || load::dying(&home, for_dying, &stopped));
    let chosen = &arguments.faults;
    let faults = if chosen.is_empty() { Fault::value_variants() } else { chosen };
    let sabotage = saboteur.run(faults.to_vec(), Duration::from_secs(arguments.seconds)).await;
    stop.send_replace(true);
    sabotage?;
    Ok([deed].into_iter().chain(steady.await?).chain(dying.await??).collect())
}
