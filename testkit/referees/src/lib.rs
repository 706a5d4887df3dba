//! Puts histories before two checkers of strict serializability that this project did not write.
//!
//! [`porcupine`] searches every serial order of a model of the whole database, so it misses nothing
//! but takes only small histories. [`adya`] looks for cycles as Jepsen's Elle does, so it takes
//! large ones but knows only records.

mod elle;

use std::fs::File;
use std::io;
use std::process::Command;

use ledgerline_history::{History, Trace};

pub use elle::adya;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    /// With whatever the checker says about it.
    Invalid(String),
}

/// Runs the Go program in `testkit/porcupine`. Running out of time is an error, not a verdict.
pub fn porcupine(trace: &Trace, history: &History) -> io::Result<Verdict> {
    let folder = tempfile::tempdir()?;
    let paths = ["trace.jsonl", "history.jsonl"].map(|name| folder.path().join(name));
    trace.write(File::create(&paths[0])?)?;
    history.write(File::create(&paths[1])?)?;
    let output = Command::new("go")
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../porcupine"))
        .args(["run", "."])
        .args(paths)
        .output()
        .map_err(|error| io::Error::other(format!("this check needs Go 1.19 or later: {error}")))?;
    match String::from_utf8_lossy(&output.stdout).trim() {
        "Ok" => Ok(Verdict::Valid),
        "Illegal" => Ok(Verdict::Invalid("no serial order fits".into())),
        other => {
            let errors = String::from_utf8_lossy(&output.stderr);
            Err(io::Error::other(format!("porcupine gave no verdict: {other} {errors}")))
        }
    }
}
