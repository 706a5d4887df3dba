//! The demo's console, in a real browser.

use std::fs;
use std::io::Write;
use std::process::Command;

use super::succeed;
use crate::common::BINARY;
use crate::common::gateway::Running;
use crate::common::tools::browser;

#[test]
fn in_the_demo_claims_go_on_settling_when_a_replica_is_killed_and_another_lies() {
    let mut python = browser("harbor/tests/http/console.py");
    let (temporary, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut command = Command::new(BINARY);
    command.args(["demo", "--shards", "2", "--stay", "--out"]).arg(out.path());
    let mut demo = Running::start(command.env("TMPDIR", temporary.path()));
    let address = demo.wait_to_hear("The console is at");
    demo.wait_to_hear("Press Enter");

    succeed(python.arg(address));

    demo.0.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
    demo.wait_to_hear("The cluster is stopped");
    assert!(demo.0.wait().unwrap().success());
    assert_eq!(fs::read_dir(&temporary).unwrap().count(), 0);
}
