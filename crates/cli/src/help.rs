//! `ledgerline --help`, with the commands in groups, and `ledgerline completions`.

use std::io::{self, Write};

use clap::Command;
use clap_complete::Shell;
use ledgerline_commands::failure::EXIT_CODES;

/// Any command that is not named here is listed last.
const GROUPS: [(&str, &[&str]); 4] = [
    ("Try it", &["demo", "dev"]),
    ("Read and write", &["get", "scan", "list", "put", "txn", "watch", "import", "export"]),
    ("Bill", &["claim", "fhir", "x12", "mirror", "keys"]),
    ("Check", &["outcome", "receipt", "receipts", "verify", "status", "audit"]),
];
const LAST_GROUP: &str = "Run, measure and set up";

const FIRST_STEPS: &str = "\
Start with `ledgerline dev`. Then, from the same folder in another terminal:
  ledgerline put rec/r0/ward-3/bed-1 occupied
  ledgerline get rec/r0/ward-3/bed-1
`ledgerline COMMAND --help` says more, and docs/README.md is the manual.";

#[derive(clap::Args)]
pub struct Arguments {
    /// In bash, for example: source <(ledgerline completions bash)
    shell: Shell,
}

pub fn completions(Arguments { shell }: Arguments, mut command: Command) -> anyhow::Result<()> {
    // The generator panics if it cannot write.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "ledgerline", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

pub fn grouped(command: Command) -> Command {
    let heading = *command.get_styles().get_header();
    let visible = || command.get_subcommands().filter(|one| !one.is_hide_set());
    let group_of = |one: &Command| {
        let group = GROUPS.iter().find(|(_, names)| names.contains(&one.get_name()));
        group.map_or(LAST_GROUP, |(title, _)| title)
    };
    let width = visible().map(|one| one.get_name().len()).max().unwrap_or(0);

    let mut template = String::from("{about}\n\n{usage-heading} {usage}\n");
    for title in GROUPS.iter().map(|(title, _)| *title).chain([LAST_GROUP]) {
        template += &format!("\n{heading}{title}:{heading:#}\n");
        for one in visible().filter(|one| group_of(one) == title) {
            let about = one.get_about().cloned().unwrap_or_default();
            template += &format!("  {:width$}  {about}\n", one.get_name());
        }
    }
    template += &format!("\n{heading}Options:{heading:#}\n{{options}}{{after-help}}");
    command.help_template(template).after_help(format!("{FIRST_STEPS}\n\n{EXIT_CODES}"))
}
