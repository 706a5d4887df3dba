//! The member's commands, as a script would run them. The guide's examples cover the plain cases.

mod bulk;
mod failures;
mod interruptions;
mod keeping;
mod leaps;
mod older_charter;
mod reading;
mod time;
mod typing;

use crate::common::shell::{Desk, Running};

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
