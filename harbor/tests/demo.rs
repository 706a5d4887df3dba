//! `ledgerline demo` tells its whole story, and leaves only the proof behind.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::common::{BINARY, ledgerline};

/// The processes whose command line names something in `dir`.
fn processes_using(dir: &Path) -> usize {
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let lines =
        processes.filter_map(|process| fs::read_to_string(process.path().join("cmdline")).ok());
    lines.filter(|line| line.contains(dir.to_str().unwrap())).count()
}

#[test]
fn the_demo_runs_to_its_end_and_the_command_that_it_prints_works() {
    let (temporary, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut demo = Command::new(BINARY);
    demo.args(["demo", "--shards", "2", "--out"]).arg(out.path()).env("TMPDIR", temporary.path());
    let output = demo.output().unwrap();
    let story = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{story}{}", String::from_utf8_lossy(&output.stderr));

    assert!(story.contains("The console is at http://127.0.0.1:"), "{story}");
    assert_eq!(story.matches("  rejected: ").count(), 2, "{story}");
    assert_eq!(story.matches("  refused: ").count(), 6, "{story}");
    assert_eq!(story.matches("  refused by the rule ").count(), 3, "{story}");
    // $800 for each of three claims.
    assert!(story.contains(" $2400.00"), "{story}");
    assert_eq!(processes_using(temporary.path()), 0);
    assert_eq!(fs::read_dir(&temporary).unwrap().count(), 0);

    let verify = ledgerline(story.lines().last().unwrap().split_whitespace().skip(1));
    assert!(verify.status.success(), "{}", String::from_utf8_lossy(&verify.stderr));
    assert!(String::from_utf8_lossy(&verify.stdout).contains("payment/r0/~"));
}
