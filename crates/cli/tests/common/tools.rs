//! Programs that others wrote, with which tests check ours.

use std::path::{Path, PathBuf};
use std::process::Command;

pub fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// The folder of one of the sets in `test-tools.sh`, which is installed if it has to be.
pub fn install(set: &str) -> PathBuf {
    succeed(Command::new(repository().join("scripts/test-tools.sh")).arg(set));
    repository().join("target").join(set)
}

/// A program from `requirements.txt`.
pub fn tool(name: &str) -> Command {
    Command::new(install("test-tools").join("bin").join(name))
}

/// A script in the repository, which drives the console with `browser.py`.
pub fn browser(script: &str) -> Command {
    let (mut python, common) = (tool("python"), repository().join("crates/cli/tests/common"));
    python.arg(repository().join(script)).env("PYTHONPATH", common);
    python
}

#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [said, complained] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{:?} failed:\n{said}{complained}", command.get_program());
    said.into_owned()
}
