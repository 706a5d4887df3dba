//! Harbor's commands, as a script would run them.

mod days;
mod exporting;
mod failures;
mod keeping;
mod older_charter;
mod runs;
mod x12;

use ledgerline_cluster::Plan;

use crate::common::shell::Desk;
use crate::exchange::{consenting, harbor_plan, with_account};

/// Its clerk gives each claim an account, and consents to a ruling that is held only for repeating a service.
fn desk(plan: &Plan) -> Desk {
    Desk { split: with_account, attend: |words, run| consenting(words, run), ..Desk::new(plan) }
}

fn desk_with_liars() -> Desk {
    desk(&harbor_plan(2, 8).with_liars(|_| "forge".into()))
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
