//! `ledgerline-replica`: the program that operators run. Unlike `ledgerline`, it holds nothing but
//! a replica, and nothing can come between that replica and its network.

use std::process::ExitCode;

use clap::Parser;
use ledgerline_server::process::{self, LogFormat, VERSION};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Run one replica of one shard.
#[derive(Parser)]
#[command(name = "ledgerline-replica", version = VERSION.as_str())]
struct Arguments {
    #[command(flatten)]
    replica: ledgerline_server::Arguments,

    /// How to write the log, which goes to standard error.
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

fn main() -> ExitCode {
    let Arguments { replica, log_format } = Arguments::parse();
    process::prepare(log_format, "info");
    replica.run().map_or_else(|error| process::fail(log_format, &error), |()| ExitCode::SUCCESS)
}
