//! The member's commands, as a script would run them.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use ledgerline_cluster::Plan;
use serde_json::Value;
use tempfile::TempDir;

use super::tools::succeed;
use super::{BINARY, PATIENCE, TestCluster};

type Run<'a> = &'a dyn Fn(&str) -> Output;

/// A cluster, and a folder from which commands find it with no flags.
pub struct Desk {
    pub cluster: TestCluster,
    pub folder: TempDir,
    /// Splits a command into its arguments.
    pub split: fn(&str) -> Vec<String>,
    /// Runs a command to its end by the function that it is given.
    pub attend: fn(&str, Run) -> Output,
}

impl Desk {
    pub fn new(plan: &Plan) -> Desk {
        let (cluster, folder) = (TestCluster::start(plan), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(cluster.dir(), folder.path().join("cluster")).unwrap();
        let split = |words: &str| words.split(' ').map(String::from).collect();
        Desk { cluster, folder, split, attend: |words, run| run(words) }
    }

    pub fn with_liars() -> Desk {
        Desk::new(&Plan::new(2, 8).with_liars(|_| "forge".into()))
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.file(name), contents).unwrap();
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args((self.split)(words)).current_dir(&self.folder).env_clear();
        command.env("LEDGERLINE_TIMEOUT", format!("{}s", PATIENCE.as_secs()));
        command
    }

    pub fn run(&self, words: &str) -> Output {
        (self.attend)(words, &|words| self.command(words).output().unwrap())
    }

    /// The exit code, when whoever was to read the output has already gone.
    pub fn unread(&self, words: &str) -> i32 {
        let (_, pipe) = std::io::pipe().unwrap();
        self.command(words).stdout(pipe).status().unwrap().code().unwrap()
    }

    pub fn start(&self, words: &str) -> Running {
        Running(self.command(words).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// What it prints, when it must succeed.
    #[track_caller]
    pub fn said(&self, words: &str) -> String {
        let output = self.run(words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn json(&self, words: &str) -> Value {
        serde_json::from_str(&self.said(&format!("{words} --json"))).unwrap()
    }

    /// Returns all that it said on standard error.
    #[track_caller]
    pub fn fails(&self, words: &str, code: i32, why: &str) -> String {
        let output = self.run(words);
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(code), "{words}: {said}");
        assert!(said.contains(why), "expected \"{why}\" in: {said}");
        said
    }
}

/// Dropping it is `kill -9`.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub const GATEWAY: &str = "gateway --charter cluster/charter.toml --key cluster/keys/m0.key --listen 127.0.0.1:0 --access-log";

pub fn compile_disk(desk: &Desk, source: &str) {
    desk.write("unsynced.c", source);
    let flags = ["-shared", "-fPIC", "-o", "unsynced.so", "unsynced.c"];
    succeed(Command::new("cc").args(flags).current_dir(&desk.folder));
}
