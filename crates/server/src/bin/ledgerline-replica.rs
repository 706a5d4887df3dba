//! `ledgerline-replica`: the program that operators run. Unlike `ledgerline`, it holds nothing but
//! a replica, and nothing can come between that replica and its network.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use ledgerline_server::process::{self, LogFormat, VERSION};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Run one replica of one shard.
#[derive(Parser)]
#[command(name = "ledgerline-replica", version = VERSION.as_str())]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Arguments {
    #[command(flatten)]
    replica: Option<ledgerline_server::Arguments>,

    #[command(subcommand)]
    command: Option<Command>,

    /// How to write the log, which goes to standard error.
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Convert a stopped replica's data folder from the previous disk format.
    Upgrade(ledgerline_server::UpgradeArguments),
}

fn main() -> ExitCode {
    let Arguments { replica, command, log_format } = Arguments::parse();
    process::prepare(log_format, "info");
    let result = match command {
        Some(Command::Upgrade(upgrade)) => upgrade.run(),
        None => replica.expect("its flags are required").run(),
    };
    result.map_or_else(|error| process::fail(log_format, &error), |()| ExitCode::SUCCESS)
}
