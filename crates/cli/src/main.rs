//! The `ledgerline` program, which joins the database's commands, Harbor's, and those for trials and measurements.

mod bench;
mod demo;
mod dev;
mod help;
mod liar;
mod playground;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use ledgerline_commands::{
    backup, charter, failure, freeze, gateway, keygen, levels, shell, verify,
};
use ledgerline_harbor_commands::gateway::Billing;
use ledgerline_harbor_commands::{self as harbor, Harbor, receipts};
use ledgerline_protocol::Levels;
use ledgerline_server::process::{self, LogFormat, VERSION};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded transactional database for organizations that do not trust each other.
#[derive(Parser)]
#[command(name = "ledgerline", version = VERSION.as_str())]
struct Arguments {
    #[command(subcommand)]
    command: Command,

    /// How to write the log, which goes to standard error.
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    #[arg(display_order = 100)]
    log_format: LogFormat,

    /// The id of the parent process, which this one must not outlive.
    #[arg(long, global = true, hide = true)]
    die_with: Option<u32>,

    /// Speak the level that exists only for tests. Replicas without this vote against it.
    #[arg(long, global = true, hide = true)]
    test_as_next_build: bool,

    /// Speak only level 1, so that a test can store data at that level.
    #[arg(long, global = true, hide = true)]
    test_as_first_build: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Settle claims on a temporary cluster, check a proof, and try to cheat.
    Demo(demo::Arguments),
    /// Run a whole cluster on this machine, until Ctrl-C.
    Dev(dev::Arguments),
    #[command(flatten)]
    Shell(shell::Command),
    #[command(flatten)]
    Billing(harbor::shell::Command),
    /// Take a claim's receipts out of your mirror, offline.
    Receipts(receipts::Arguments),
    /// Check a commit proof offline, and show who signed it and what was written.
    Verify(verify::Arguments),
    /// Serve a member's own HTTP API, and the console.
    Gateway(gateway::Arguments<harbor::gateway::Options>),
    /// Run one replica. On a server, use `ledgerline-replica`.
    Replica(ledgerline_server::Arguments),
    /// Make a secret key, the public half to share, and a revocation file for the safe.
    Keygen(keygen::Arguments),
    /// Stop a member's stolen key at once, and for good.
    Freeze(freeze::Arguments),
    /// Found a consortium, or change its charter.
    #[command(subcommand)]
    Charter(charter::Arguments),
    /// Back up a running replica, check a backup, or restore one.
    #[command(subcommand)]
    Backup(backup::Arguments),
    /// Convert a stopped replica's data folder from the previous disk format.
    Upgrade(ledgerline_server::UpgradeArguments),
    /// Measure a cluster under load, attack and faults, and audit what it did.
    Bench(bench::Arguments),
    /// Merge and audit the results of a benchmark that several hosts ran with --slice.
    BenchMerge(bench::MergeArguments),
    /// Print a script that completes these commands in a shell.
    Completions(help::Arguments),
    #[command(hide = true)]
    BenchGenerator(bench::GeneratorArguments),
    #[command(hide = true)]
    BenchReplica(bench::ReplicaArguments),
    /// Run one replica that lies.
    #[command(hide = true)]
    Liar(liar::Arguments),
}

fn main() -> ExitCode {
    let matches = help::grouped(Arguments::command()).get_matches();
    let arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let log_format = arguments.log_format;
    run(arguments).unwrap_or_else(|error| {
        let code = process::fail(log_format, &error);
        error.downcast_ref().map_or(code, failure::Failure::exit_code)
    })
}

fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // These explain a refused connection in their own words, and need not report each retry.
    let is_brief = matches!(
        arguments.command,
        Command::Shell(_) | Command::Billing(_) | Command::Charter(_) | Command::Demo(_)
    );
    let level = if is_brief { "info,ledgerline_transport::endpoint=error" } else { "info" };
    process::prepare(arguments.log_format, level);
    if let Some(parent) = arguments.die_with {
        ledgerline_cluster::die_with(parent)?;
    }
    if arguments.test_as_next_build {
        levels::play(Levels::WITH_TRIAL);
    } else if arguments.test_as_first_build {
        levels::play(Levels::ONLY_FIRST);
    }
    let result = match arguments.command {
        Command::Shell(command) => return Ok(shell::run(command, &Harbor)),
        Command::Billing(command) => return Ok(harbor::shell::run(command, &Harbor)),
        Command::Freeze(arguments) => return Ok(freeze::run(arguments)),
        Command::Completions(arguments) => help::completions(arguments, Arguments::command()),
        Command::Demo(arguments) => demo::run(arguments),
        Command::Dev(arguments) => dev::run(arguments),
        Command::Receipts(arguments) => receipts::run(arguments),
        Command::Verify(arguments) => verify::run(arguments, &Harbor),
        Command::Gateway(arguments) => gateway::run(arguments, Billing::new),
        Command::Replica(arguments) => arguments.speaking(levels::spoken()).run(),
        Command::Keygen(arguments) => keygen::run(arguments),
        Command::Charter(arguments) => charter::run(arguments, &Harbor),
        Command::Backup(arguments) => backup::run(arguments, &Harbor),
        Command::Upgrade(arguments) => arguments.run(),
        Command::Bench(arguments) => bench::run(arguments),
        Command::BenchMerge(arguments) => bench::merge(arguments),
        Command::BenchGenerator(arguments) => bench::run_generator(arguments),
        Command::BenchReplica(arguments) => bench::run_replica(arguments),
        Command::Liar(arguments) => liar::run(arguments),
    };
    result.map(|()| ExitCode::SUCCESS)
}
