//! What the `main` of a program that runs a replica does first and last.

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::LazyLock;

use ledgerline_protocol::{Levels, WIRE_VERSION};
use ledgerline_replica::DISK_FORMAT;
use ledgerline_transport::without_keys;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::ServerError;

/// The exit code of a replica whose key has been retired, or whose build is too old. The service unit does not restart it.
const FOR_GOOD: u8 = 78;

/// Freed memory is kept for good. By default it goes back to the kernel after a second, and the next
/// epoch or the next burst has to wait while it is cleared again, a huge page at a time.
const NEVER_PURGE: std::ffi::c_long = -1;

/// What `--version` prints.
pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    let release = env!("CARGO_PKG_VERSION");
    format!("{release} (wire version {WIRE_VERSION}, disk format {DISK_FORMAT}, {})", Levels::BUILT)
});

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Sets up the allocator, the limits on open files and on cores, and a log of this `level` on standard error.
/// The program must have mimalloc as its global allocator.
pub fn prepare(format: LogFormat, level: &str) {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, NEVER_PURGE);
    start_logging(format, level);
    use_allowed_descriptors();
    forbid_core_dumps();
}

/// Reports the error that ends the program.
pub fn fail(format: LogFormat, error: &anyhow::Error) -> ExitCode {
    let words = on_one_line(&without_keys(&format!("{error:#}")));
    match format {
        LogFormat::Json => tracing::error!("{words}"),
        // Unlike `eprintln!`, this does not panic when the error is that the disk is full.
        LogFormat::Text => _ = writeln!(io::stderr(), "error: {words}"),
    }
    match error.downcast_ref() {
        Some(ServerError::Retired(_) | ServerError::Level(_)) => ExitCode::from(FOR_GOOD),
        _ => ExitCode::FAILURE,
    }
}

/// An error may quote a file from someone else, who must not be able to start a line, or to move
/// the cursor.
fn on_one_line(text: &str) -> String {
    let shown = |character: char| match character {
        '"' | '\'' | '\\' => character.to_string(),
        _ => character.escape_debug().to_string(),
    };
    text.trim_end().chars().map(shown).collect()
}

/// `LEDGERLINE_LOG=debug` shows more.
fn start_logging(format: LogFormat, level: &str) {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG").unwrap_or_else(|_| level.into());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger.init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// The usual soft limit of 1,024 is for programs that use `select`, and is less than a replica's
/// connections and files. If it cannot be lifted to the hard limit, running out is reported later.
fn use_allowed_descriptors() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// A core would hold keys and patients' records. Linux ignores a limit of 0 if cores are piped to a program,
/// but writes none anywhere under a limit of 1. Where that cannot be had, the filter leaves out all memory.
/// An undumpable process would do as well, but may not read its own `/proc/self/io`, as the store does.
fn forbid_core_dumps() {
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(1), maximum: Some(1) });
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
}
