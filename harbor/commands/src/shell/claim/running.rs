//! `ledgerline claim run`: rules on, or pays, all waiting claims.

use std::io;
use std::time::SystemTime;

use ledgerline_client::parse_time;
use ledgerline_commands::failure::Failure;
use ledgerline_commands::output::{ascii_json, count, printable, progress_bar, say, say_json};
use ledgerline_commands::patience::may_pass;
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::Error;
use ledgerline_harbor::run::{Handled, Run, Step, Sum, Task, Total, Verdict};

use crate::money::dollars;

#[derive(clap::Args)]
pub struct Arguments {
    /// adjudicate or pay.
    #[arg(value_parser = |word: &str| Task::try_from(word.to_owned()))]
    task: Task,
    /// Have the ledger's total cover earlier runs too, from this time in UTC: 2030-01-31 or 2030-01-31T09:30:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
}

pub async fn run(member: &Member, Arguments { task, since }: Arguments) -> anyhow::Result<()> {
    let (bar, mut told, mut reached) = (progress_bar(Some(1)), Ok(()), 0);
    let tell = |Step { claims, done, listed, .. }| {
        reached = done as u64;
        bar.set_length(listed as u64);
        bar.set_position(reached);
        bar.set_message(count(reached, "claim"));
        let lines = Vec::from_iter(claims.iter().filter_map(|claim| line(member, claim)));
        if told.is_ok() && !lines.is_empty() {
            told = bar.suspend(|| say(lines.join("\n")));
        }
        told.is_ok()
    };
    let total = Run { since, ..Run::new(task) }.save(&member.client, member.options(), tell).await;
    drop(bar);
    told.map_err(Failure::while_saving)?;
    let total = total.map_err(|error| match error {
        Error::Ledger(error) if may_pass(&error) => {
            let context = format!("stopped after {}", count(reached, "claim"));
            let failure = Failure::of(&anyhow::Error::new(error).context(context)).unadvised();
            failure
                .advise("Run the same command again: it resumes, and saves nothing twice.")
                .into()
        }
        Error::Ledger(error) => error.into(),
        error => anyhow::Error::new(error),
    })?;
    conclude(member, task, &total).map_err(Failure::while_saving)?;
    if !total.agrees {
        let failure = Failure::other("the ledger does not have what this run has saved");
        return Err(failure.advise("Run `ledgerline audit`, and tell the operators.").into());
    }
    let failure = Failure::other(format!("{} skipped", count(total.skipped, "claim")));
    let failure = failure.advise("Each is still waiting, and the next run takes it again.");
    if total.skipped == 0 { Ok(()) } else { Err(failure.into()) }
}

fn line(member: &Member, handled: &Handled) -> Option<String> {
    match &handled.verdict {
        _ if member.json => Some(ascii_json(handled)),
        Verdict::Skipped { reason } => {
            Some(printable(format!("{}  skipped  {reason}", handled.claim)))
        }
        _ => None,
    }
}

fn conclude(member: &Member, task: Task, total: &Total) -> io::Result<()> {
    if member.json {
        return say_json(&serde_json::json!({ "total": total }));
    }
    let sum = |it: Sum, noun| format!("{} for {}", count(it.claims, noun), dollars(it.cents));
    let Total { saved, denied, ledger, others, since, .. } = total;
    let noun = if task == Task::Pay { "payment" } else { "ruling" };
    let denials =
        if *denied > 0 { format!(", with {}", count(*denied, "denial")) } else { "".into() };
    say(format!("Saved {}{denials}.", sum(*saved, noun)))?;
    let verb = if total.agrees { "agrees" } else { "does not agree" };
    say(format!("The ledger {verb}: since {since} it has {}.", sum(*ledger, noun)))?;
    if others.claims > 0 {
        say(format!("That includes {} that this run did not make.", sum(*others, noun)))?;
    }
    Ok(())
}
