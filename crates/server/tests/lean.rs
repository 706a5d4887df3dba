//! `ledgerline-replica` holds a replica and nothing else. The test of the operator's guide runs it.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, ExitCode};

use ledgerline_server::ServerError;
use ledgerline_server::process::{LogFormat, fail};

const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline-replica");

/// All of our crates that an operator has to trust.
const TRUSTED: [&str; 7] =
    ["commit", "files", "protocol", "replica", "server", "storage", "transport"];

/// The names that follow `prefix` in `text`.
fn names_after<'a>(prefix: &str, text: &'a str) -> BTreeSet<&'a str> {
    let name = |rest: &'a str| rest.split(|it: char| !it.is_ascii_lowercase()).next();
    text.split(prefix).skip(1).filter_map(name).collect()
}

#[test]
fn it_depends_on_no_liar_benchmark_demo_or_client() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--locked", "--package", env!("CARGO_PKG_NAME"), "--edges", "no-dev"])
        .args(["--prefix", "none"])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let lines = format!("\n{}", String::from_utf8_lossy(&tree.stdout));
    assert_eq!(names_after("\nledgerline-", &lines), TRUSTED.into());
}

/// A symbol's name holds that of its crate.
#[test]
fn no_other_crate_of_ours_has_a_symbol_in_it() {
    let binary = fs::read(BINARY).unwrap();
    assert_eq!(names_after("ledgerline_", &String::from_utf8_lossy(&binary)), TRUSTED.into());
}

/// What the service unit gives for `name`, for the replica `s0`.
fn setting(name: &str) -> String {
    let unit = include_str!("../../../deploy/ledgerline-replica@.service").replace("\\\n", " ");
    let value = unit.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
    value.unwrap_or_else(|| panic!("the unit has no {name}")).replace("%i", "s0")
}

#[test]
fn the_service_runs_it_with_flags_that_it_has() {
    let command = setting("ExecStart").replace("$FLAGS", "");
    let flags = command.strip_prefix("ledgerline-replica ").unwrap();
    let output = Command::new(BINARY).args(flags.split_whitespace()).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("cannot read /etc/"), "{complaint}");
}

#[test]
fn the_service_can_keep_a_read_log_as_the_guide_says() {
    let guide = include_str!("../../../docs/operate/monitoring.md");
    let path = guide.split("FLAGS=\"--read-log ").nth(1).unwrap().split('"').next().unwrap();
    assert!(setting("ExecStart").ends_with(" $FLAGS"));
    assert!(path.starts_with(&format!("/var/log/{}/", setting("LogsDirectory"))), "{path}");
}

#[test]
fn the_service_restarts_it_unless_its_key_is_retired() {
    let for_good = ExitCode::from(setting("RestartPreventExitStatus").parse::<u8>().unwrap());
    let code = |error: ServerError| fail(LogFormat::Text, &error.into());
    assert_eq!(code(ServerError::Retired(2)), for_good);
    assert_ne!(code(ServerError::Log(std::io::ErrorKind::StorageFull.into())), for_good);
}
