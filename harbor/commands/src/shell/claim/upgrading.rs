//! `ledgerline claim upgrade`: brings a member's stored claims up to this release.

use ledgerline_commands::failure::Failure;
use ledgerline_commands::output::{ascii_json, count, printable, progress_bar, say, say_json};
use ledgerline_commands::patience::may_pass;
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::upgrade::{Finding, Progress, Upgrade};
use serde_json::json;

use crate::shell::operations::advised;

#[derive(clap::Args)]
pub struct Arguments {
    /// Visit every claim again, and not only those that are new since the last run.
    #[arg(long)]
    from_the_start: bool,
    /// Go on past claims whose keys are lost for good. New claims are then not checked against them.
    #[arg(long)]
    skip_locked: bool,
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from_the_start, skip_locked } = arguments;
    let (bar, mut told, mut visited, mut found) = (progress_bar(None), Ok(()), 0, 0);
    let line = |it: &Finding| match member.json {
        true => ascii_json(it),
        false => printable(format!("{}  {}", it.claim, it.finding)),
    };
    let tell = |Progress { pass, claims, findings }| {
        (visited, found) = (claims.max(visited), found + findings.len() as u64);
        bar.set_message(format!("{pass}: {}", count(claims, "claim")));
        if told.is_ok() {
            told = bar.suspend(|| findings.iter().map(line).try_for_each(say));
        }
    };
    let saved =
        Upgrade { from_the_start, skip_locked }.save(&member.client, member.options(), tell).await;
    drop(bar);
    told.map_err(Failure::while_saving)?;
    saved.map_err(|error| match error {
        ledgerline_harbor::Error::Ledger(error) if may_pass(&error) => {
            let failure = Failure::of(&error.into()).unadvised();
            failure.advise("Run the same command again: it resumes.").into()
        }
        error @ ledgerline_harbor::Error::Locked(_) => Failure::other(error.to_string())
            .advise("Restore the keyring and run this again, or give --skip-locked if it is gone for good.")
            .into(),
        error => advised(error),
    })?;
    Ok(match member.json {
        true => say_json(&json!({ "total": { "claims": visited, "findings": found } })),
        false => say(format!(
            "Upgraded: {} visited, with {}.",
            count(visited, "claim"),
            count(found, "finding")
        )),
    }?)
}
