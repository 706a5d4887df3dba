//! Programs that others wrote, with which tests check ours.

use std::path::Path;
use std::process::Command;

pub fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// A program from `requirements.txt`, which is installed if it has to be.
pub fn tool(name: &str) -> Command {
    succeed(&mut Command::new(repository().join("scripts/test-tools.sh")));
    Command::new(repository().join("target/test-tools/bin").join(name))
}

#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [said, complained] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{:?} failed:\n{said}{complained}", command.get_program());
    said.into_owned()
}
