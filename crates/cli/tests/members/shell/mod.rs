//! The member's commands, as a script would run them. The guide's examples cover the plain cases.

mod bulk;
mod days;
mod failures;
mod interruptions;
mod keeping;
mod leaps;
mod older_charter;
mod reading;
mod runs;
mod time;
mod typing;
mod x12;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use ledgerline_cluster::Plan;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::exchange::{consenting, with_account};
use crate::common::{BINARY, PATIENCE, TestCluster};

/// A cluster, and a folder from which commands find it with no flags.
struct Desk {
    cluster: TestCluster,
    folder: TempDir,
}

impl Desk {
    fn new(plan: &Plan) -> Desk {
        let (cluster, folder) = (TestCluster::start(plan), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(cluster.dir(), folder.path().join("cluster")).unwrap();
        Desk { cluster, folder }
    }

    fn with_liars() -> Desk {
        Desk::new(&Plan::new(2, 8).with_liars(|_| "forge".into()))
    }

    fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.file(name), contents).unwrap();
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(with_account(words)).current_dir(&self.folder).env_clear();
        command.env("LEDGERLINE_TIMEOUT", format!("{}s", PATIENCE.as_secs()));
        command
    }

    fn run(&self, words: &str) -> Output {
        consenting(words, |words| self.command(words).output().unwrap())
    }

    fn start(&self, words: &str) -> Running {
        Running(self.command(words).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// What it prints, when it must succeed.
    #[track_caller]
    fn said(&self, words: &str) -> String {
        let output = self.run(words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn json(&self, words: &str) -> Value {
        serde_json::from_str(&self.said(&format!("{words} --json"))).unwrap()
    }

    /// Returns all that it said on standard error.
    #[track_caller]
    fn fails(&self, words: &str, code: i32, why: &str) -> String {
        let output = self.run(words);
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(code), "{words}: {said}");
        assert!(said.contains(why), "expected \"{why}\" in: {said}");
        said
    }
}

/// Dropping it is `kill -9`.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn the_help_lists_every_public_command_and_each_completes() {
    let said = |words: &[&str]| String::from_utf8(crate::common::ledgerline(words).stdout).unwrap();
    let (help, completions) = (said(&["--help"]), said(&["completions", "fish"]));
    for name in "demo dev get scan put txn watch import export claim outcome status".split(' ') {
        assert!(help.contains(&format!("\n  {name} ")), "{name} is not in:\n{help}");
        assert!(completions.contains(&format!("-a \"{name}\"")), "{name}");
        assert!(said(&[name, "--help"]).contains("Usage:"), "{name}");
    }
    assert!(help.contains("\n  replica ") && !help.contains("bench-generator"));
}
