//! `ledgerline-replay`: plays a tape several times, each in a process of its own, and prints the medians.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Result, ensure};
use clap::Parser;
use ledgerline_server::process::{self, LogFormat};
use ledgerline_tape::{Folder, Replay, Report, play};
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Play one replica's recorded input to this build, and show what each stage uses.
#[derive(Parser)]
#[command(name = "ledgerline-replay")]
struct Arguments {
    /// The folder that `ledgerline bench --tape` made.
    tape: PathBuf,

    /// How many times to play it.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    times: u16,

    /// Take each batch through all the stages on one thread, as a replica does on a small machine.
    #[arg(long)]
    one_thread: bool,

    /// Print one line of JSON.
    #[arg(long)]
    json: bool,

    /// Play it once, in this process, with the replica's data in this folder.
    #[arg(long, hide = true)]
    scratch: Option<PathBuf>,
}

fn play_in_a_child() -> Result<Replay> {
    let scratch = TempDir::with_prefix("ledgerline-replay-")?;
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("--scratch").arg(scratch.path()).args(std::env::args_os().skip(1));
    let output = command.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "a replay has failed, with {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn run(Arguments { tape, times, one_thread, json, scratch }: Arguments) -> Result<ExitCode> {
    if let Some(scratch) = scratch {
        // Or the other stages would wait for ever for one that has panicked.
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            std::process::abort();
        }));
        serde_json::to_writer(io::stdout(), &play(&Folder(tape), &scratch, !one_thread)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    let report = Report::new(&(0..times).map(|_| play_in_a_child()).collect::<Result<Vec<_>>>()?);
    match json {
        true => writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?,
        false => write!(io::stdout(), "{report}")?,
    }
    Ok(if report.is_faithful { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    process::prepare(LogFormat::Text, "warn");
    run(arguments).unwrap_or_else(|error| process::fail(LogFormat::Text, &error))
}
