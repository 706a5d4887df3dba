//! `ledgerline fhir`: Claim resources in, and ClaimResponse resources out.

use std::path::{Path, PathBuf};

use anyhow::Context;
use ledgerline_commands::failure::{Failure, report};
use ledgerline_commands::files;
use ledgerline_commands::output::{printable, say, say_json};
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::fhir::{self, Action, Settle};
use ledgerline_harbor::{Billed, Bills, Directory, Effect, Error, Operation};
use serde_json::json;

use super::claim::{Doubts, Named, in_doubt, with_doubts};
use super::filing;
use super::operations::advised;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// As a hospital: bill each Claim in a file, exactly once. Run it again to resume.
    Submit {
        /// Claims or Bundles, as JSON or NDJSON. Nothing of a Bundle is submitted unless all of it can be mapped.
        file: PathBuf,
        /// What your references and codes mean on the exchange. See harbor/docs/fhir.md.
        #[arg(long, value_name = "FILE")]
        directory: PathBuf,
    },
    /// As the insurer: rule on each item, and print the ClaimResponse.
    Adjudicate {
        #[command(flatten)]
        claim: Named,
        #[command(flatten)]
        doubts: Doubts,
    },
    /// As the insurer: pay each approved item, and print the ClaimResponse.
    Pay(Named),
    /// As either: print the ClaimResponse.
    Show(Named),
}

pub async fn run(member: &Member, Arguments { command }: Arguments) -> anyhow::Result<()> {
    let (action, Named { id: claim }) = match command {
        Command::Submit { file, directory } => return submit(member, &file, &directory).await,
        Command::Adjudicate { claim, doubts } if doubts.accept_doubts => {
            (Action::AdjudicateInDoubt, claim)
        }
        Command::Adjudicate { claim, .. } => (Action::Adjudicate, claim),
        Command::Pay(named) => (Action::Pay, named),
        Command::Show(named) => (Action::Inquire, named),
    };
    let settle = &Settle { claim, action };
    let work = |transaction| async move { settle.run(&transaction).await };
    let saved = member.client.transact_with(member.options(), work).await;
    let saved = saved.map_err(|error| member.explain(advised(error), ["claim", "response"]))?;
    say_json(&saved.value.0).map_err(|error| match saved.commit {
        Some(commit) => Failure::after_saving(&error.into(), Some(&commit.proof.header)).into(),
        None => error.into(),
    })
}

/// A Claim that is not saved stops no other. The exit code is that of the last such, unless any outcome is unknown.
async fn submit(member: &Member, path: &Path, directory: &Path) -> anyhow::Result<()> {
    let directory = files::read(directory, Directory::from_json)?;
    let bytes = std::fs::read(path).with_context(|| format!("cannot use {}", path.display()))?;
    let text = as_text(&bytes);
    let file = fhir::File::new(&text);
    filing::prepare(member, file.delivery()).await.map_err(advised)?;
    let mut all = Vec::new();
    let mapped =
        Vec::from_iter(file.each(&directory).into_iter().map(|it| it.map(|bills| all.push(bills))));
    filing::file(member, all, |all, outcomes| {
        let (mut outcomes, mut last) = (all.iter().zip(outcomes), None);
        for mapped in mapped {
            let saved =
                mapped.with_context(|| format!("cannot use {}", path.display())).and_then(|()| {
                    let (bills, outcome) = outcomes.next().expect("each has an outcome");
                    Ok(outcome
                        .map_err(|error| explain(member, bills, error))?
                        .into_iter()
                        .zip(&bills.0))
                });
            match saved {
                Ok(mut all) => all
                    .try_for_each(|(billed, bill)| tell(member, billed, &bill.doubts()))
                    .map_err(Failure::while_saving)?,
                Err(error) => filing::keep_gravest(&mut last, error)
                    .iter()
                    .for_each(|it| _ = report(it, member.json)),
            }
        }
        last.map_or(Ok(()), Err)
    })
}

/// What is not UTF-8 becomes a NUL, which JSON allows nowhere. So only its own resource is refused.
fn as_text(bytes: &[u8]) -> String {
    let chunks = bytes.utf8_chunks();
    chunks.flat_map(|it| [it.valid(), if it.invalid().is_empty() { "" } else { "\0" }]).collect()
}

fn explain(member: &Member, Bills(bills): &Bills, error: Error) -> anyhow::Error {
    let key = printable(bills[0].id().claim_key().as_str());
    let what =
        if bills.len() == 1 { key } else { format!("the transaction that begins with {key}") };
    member.explain(advised(error).context(what), ["claim"])
}

fn tell(
    member: &Member,
    Billed { claim, effect, doubts: of_account }: Billed,
    doubts: &[String],
) -> std::io::Result<()> {
    let (key, doubts) = (claim.claim_key(), &[doubts, &of_account].concat());
    if member.json {
        return say_json(&with_doubts(
            json!({ "claim": key.as_str(), "result": effect.word() }),
            doubts,
        ));
    }
    let words = if effect == Effect::Repeated { "already saved" } else { effect.word() };
    say(format!("{}  {words}{}", printable(key.as_str()), in_doubt(doubts)))
}
