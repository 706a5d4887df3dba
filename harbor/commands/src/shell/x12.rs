//! `ledgerline x12`: 837 files in, and 999 and 835 files out.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use ledgerline_client::Error::Conflict;
use ledgerline_client::parse_time;
use ledgerline_commands::failure::Failure;
use ledgerline_commands::output::{count, printable, progress_bar, say, say_json, write_through};
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::x12::{self, Remit, Remitted, Unmapped, Written};
use ledgerline_harbor::{
    Bill, Billed, Bills, ClaimId, ContractId, Coverage, Directory, Effect, Error, Obstacles, Record,
};
use ledgerline_x12::{Found, Interchange, Posted, acknowledge};
use serde_json::json;

use super::claim::{in_doubt, with_doubts};
use super::filing::{self, Outcomes};
use super::operations::advised;
use crate::money::dollars;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// As a hospital: bill, correct or void each claim in an 837 file, exactly once. Run it again to resume.
    Submit(Submitting),
    /// As either: write the 835 of what was paid, denied and voided since the last one.
    Remit(Remitting),
}

#[derive(clap::Args)]
struct Submitting {
    /// Professional or institutional claims, of version 5010.
    file: PathBuf,
    /// What your identifiers mean on the exchange. See harbor/docs/x12.md.
    #[arg(long, value_name = "FILE")]
    directory: PathBuf,
    /// Where to write the 999. By default it is beside the file, with `.999` added to its name.
    #[arg(long, value_name = "FILE")]
    ack: Option<PathBuf>,
    /// Bill even a file that is marked as test data.
    #[arg(long)]
    bill_test_data: bool,
}

#[derive(clap::Args)]
struct Remitting {
    /// Where to write it.
    file: PathBuf,
    /// When the period begins: 2030-01-31, in UTC, or 2030-01-31T09:30:00Z. By default, where the one before ended.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
    /// When it ends. By default, now. Give an earlier file's end to write its 835 again.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<SystemTime>,
    /// Only the claims between you and this member.
    #[arg(long, value_name = "MEMBER")]
    with: Option<String>,
    /// Lists the members' NPIs and payer ids. The 835 has none that is not listed there.
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
    /// After a lost shard: all the 835s that have ever been posted. This one then has only what differs from them.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "since")]
    posted: Vec<PathBuf>,
}

pub async fn run(member: &Member, Arguments { command }: Arguments) -> anyhow::Result<()> {
    match command {
        Command::Submit(arguments) => submit(member, arguments).await,
        Command::Remit(arguments) => remit(member, arguments).await,
    }
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    fs::canonicalize(one).is_ok_and(|one| fs::canonicalize(other).is_ok_and(|other| one == other))
}

/// A claim on its way, or the reason why it is rejected.
type Fate<T> = Result<T, String>;

async fn submit(member: &Member, arguments: Submitting) -> anyhow::Result<()> {
    let Submitting { file, directory, ack, bill_test_data } = arguments;
    let directory = ledgerline_commands::files::read(&directory, Directory::from_json)?;
    let read = || anyhow::Ok(ledgerline_x12::read(&fs::read(&file)?)?);
    let interchanges = read().with_context(|| format!("cannot use {}", file.display()))?;
    if !bill_test_data && interchanges.iter().any(Interchange::is_test) {
        let failure = Failure::other("nothing was billed: ISA15 marks the file as test data");
        return Err(failure.advise("To bill it anyway, add --bill-test-data.").into());
    }
    let ack = ack.unwrap_or_else(|| file.with_added_extension("999"));
    ensure!(
        !is_same_file(&ack, &file),
        "nothing was billed: the 999 would overwrite {}",
        file.display()
    );
    write_through(&ack, acknowledge(&interchanges, member.client.now().date()))?;

    let tally = bill(member, &x12::File::new(&interchanges), &directory).await?;
    conclude(member, &interchanges, &tally, &ack)
}

/// Tells the result of each claim, and counts them. A claim that an outage has stopped has none.
async fn bill(
    member: &Member,
    file: &x12::File<'_>,
    directory: &Directory,
) -> anyhow::Result<BTreeMap<&'static str, u64>> {
    let noted = filing::prepare(member, file.delivery()).await;
    noted.map_err(|error| stopped(advised(error), "nothing was billed".into()))?;
    let mut all = Vec::new();
    let mut enter = |bill| all.push(Bills(vec![bill]));
    let claims = Vec::from_iter(
        file.bills(directory).map(|(found, bill)| (found, own(member, bill).map(&mut enter))),
    );
    filing::file(member, all, |all, outcomes| tell_all(member, claims, all, outcomes))
}

/// Each of the `claims` that is not rejected already has one of `all`, and one of the `outcomes`.
fn tell_all(
    member: &Member,
    claims: Vec<(&Found, Fate<()>)>,
    all: &[Bills],
    outcomes: Outcomes,
) -> anyhow::Result<BTreeMap<&'static str, u64>> {
    let (bar, mut tally) = (progress_bar(Some(claims.len() as u64)), BTreeMap::new());
    let (mut outcomes, mut outage) = (all.iter().map(|bills| &bills.0[0]).zip(outcomes), None);
    let mut first = None;
    for (found, mapped) in claims {
        let saved = mapped.map(|()| outcomes.next().expect("each bill has an outcome"));
        bar.inc(1);
        bar.set_message(count(bar.position(), "claim"));
        let (fate, doubts) = match saved {
            Ok((bill, Ok(mut billed))) => {
                let doubts = [bill.doubts(), billed[0].doubts.clone()].concat();
                (Ok(billed.remove(0)), doubts)
            }
            Ok((_, Err(error))) if Obstacles::is_outage(&error) => {
                first.get_or_insert(found.position);
                filing::keep_gravest(&mut outage, advised(error));
                continue;
            }
            Ok((bill, Err(error))) => (Err(explain(&error, bill.id())), Vec::new()),
            Err(reason) => (Err(reason), Vec::new()),
        };
        *tally.entry(word(&fate)).or_default() += 1;
        bar.suspend(|| tell(member, found, &fate, &doubts)).map_err(Failure::while_saving)?;
    }
    let Some((position, error)) = first.zip(outage) else { return Ok(tally) };
    let left = count(bar.position() - tally.values().sum::<u64>(), "claim");
    Err(stopped(error, format!("no result for {left}, the first at segment {position}")))
}

fn stopped(error: anyhow::Error, context: String) -> anyhow::Error {
    let advice = "Run the same command again: it resumes, and bills nothing twice.";
    Failure::of(&error.context(context)).unadvised().advise(advice).into()
}

fn own(member: &Member, bill: Result<Bill, Unmapped>) -> Fate<Bill> {
    let bill = bill.map_err(|error| error.to_string())?;
    match (&bill.id().provider, member.client.name()) {
        (provider, me) if provider == me => Ok(bill),
        (provider, me) => Err(format!("its billing provider is {provider}, and you are {me}")),
    }
}

/// Harbor's errors name no patient, but whoever mends the file must know what was looked for.
fn explain(error: &Error, ClaimId { region, patient, payer, .. }: &ClaimId) -> String {
    match error {
        Error::Missing(Coverage::NAME) => {
            format!("{error}: {payer} has not enrolled `{patient}` in {region}")
        }
        Error::Ledger(Conflict) => format!("{error}: send it again later, or ask {payer} why"),
        Error::Ledger(_) if patient.contains('/') => {
            format!(
                "{error}: a patient's id cannot have a `/`, so list `{patient}` in the directory"
            )
        }
        Error::NoOriginal | Error::Ambiguous => format!("{error}: give the 835's CLP07 in REF*F8"),
        Error::Superseded | Error::Reverted => {
            format!("{error}: if it is still wanted, export it in a new file")
        }
        Error::Revived => format!("{error}: to bill it anew, use a new CLM01"),
        Error::IdentifierReused => format!("{error}: replace that one, or use a new CLM01"),
        _ => error.to_string(),
    }
}

fn word(fate: &Fate<Billed>) -> &'static str {
    fate.as_ref().map_or("rejected", |billed| billed.effect.word())
}

fn tell(
    member: &Member,
    found: &Found,
    fate: &Fate<Billed>,
    doubts: &[String],
) -> std::io::Result<()> {
    let key = fate.as_ref().map(|billed| billed.claim.claim_key().to_string());
    if member.json {
        let result = json!({
            "segment": found.position, "account": found.account, "result": word(fate),
            "claim": key.as_ref().ok(), "reason": key.as_ref().err(),
        });
        return say_json(&with_doubts(result, doubts));
    }
    let is_repeat = fate.as_ref().is_ok_and(|billed| billed.effect == Effect::Repeated);
    let (word, detail) =
        (if is_repeat { "already saved" } else { word(fate) }, key.unwrap_or_else(Clone::clone));
    say(printable(format!("segment {}  {}  {word}  {detail}", found.position, found.account))
        + &in_doubt(doubts))
}

fn conclude(
    member: &Member,
    interchanges: &[Interchange],
    tally: &BTreeMap<&str, u64>,
    ack: &Path,
) -> anyhow::Result<()> {
    let counts = Vec::from_iter(tally.iter().map(|(word, count)| format!("{count} {word}")));
    let (total, counts) = (count(tally.values().sum(), "claim"), counts.join(", "));
    if !member.json && !tally.is_empty() {
        say(format!("{total}: {counts}. The 999 is in {}.", ack.display()))
            .map_err(Failure::while_saving)?;
    }
    let faults = interchanges.iter().flat_map(Interchange::loose_faults).map(ToString::to_string);
    let rejected = tally.get("rejected").map(|rejected| format!("{rejected} of {total} rejected"));
    let nothing = tally.is_empty().then(|| "the file has no claims".to_owned());
    let problems = Vec::from_iter(rejected.into_iter().chain(nothing).chain(faults.take(10)));
    let failure = Failure::other(printable(problems.join("; ")));
    let advice = "Mend the file and send all of it again: nothing is billed twice.";
    if problems.is_empty() { Ok(()) } else { Err(failure.advise(advice).into()) }
}

/// Tells one state of a file from another, if it has anything to lose.
fn contents(found: &Metadata) -> Option<(u64, i64, i64)> {
    (found.is_file() && found.len() > 0).then(|| (found.len(), found.mtime(), found.mtime_nsec()))
}

fn is_taken(file: &Path) -> String {
    format!(
        "{} may hold an 835 that has not been posted, so give the next one another name",
        file.display()
    )
}

/// Keeps other runs from writing the `file` while the result lives, and refuses it if one has since it was `seen`.
fn reserve(file: &Path, seen: Option<&Metadata>) -> anyhow::Result<Option<File>> {
    if seen.is_some_and(|it| !it.is_file()) {
        return Ok(None);
    }
    let opened = File::options().append(true).create(true).mode(0o600).open(file);
    let locked = opened.and_then(|it| it.lock().and_then(|()| Ok((contents(&it.metadata()?), it))));
    let (now, locked) = locked.with_context(|| format!("cannot write {}", file.display()))?;
    ensure!(now.is_none() || now == seen.and_then(contents), is_taken(file));
    Ok(Some(locked))
}

async fn remit(member: &Member, arguments: Remitting) -> anyhow::Result<()> {
    let Remitting { file, since, before, with, directory, posted: paths } = arguments;
    let seen = fs::metadata(&file).ok();
    // The last period is in no later file.
    let is_next = since.is_none() && before.is_none() && paths.is_empty();
    ensure!(!is_next || seen.as_ref().and_then(contents).is_none(), is_taken(&file));
    ensure!(
        !(seen.as_ref().is_some_and(Metadata::is_file)
            && is_same_file(&file, Path::new("/dev/stdout"))),
        "this command's own output would overwrite the 835 in {}",
        file.display()
    );
    let mut posted = Vec::new();
    for path in &paths {
        ensure!(!is_same_file(path, &file), "the 835 would overwrite {}", path.display());
        let read = || anyhow::Ok(Posted::read(&fs::read(path)?)?);
        posted.extend(read().with_context(|| format!("cannot use {}", path.display()))?);
    }
    let directory =
        directory.map(|path| ledgerline_commands::files::read(&path, Directory::from_json));
    let directory = directory.transpose()?.unwrap_or_default();
    if let Some(name) = &with {
        ensure!(
            member.charter().member_named(name).is_some(),
            "the charter has no member called {name}"
        );
    }
    let posted = (!paths.is_empty()).then_some(posted);
    let remit = Remit { since, before, with, directory, posted };
    let keep = |all: &[Remitted]| {
        let _reserved = reserve(&file, seen.as_ref())?;
        write_through(&file, String::from_iter(all.iter().map(|it| it.text.as_str())))
    };
    let written = remit.write(&member.client, member.options(), keep).await;
    let Written { remittances: all, end } =
        written.map_err(|error| error.downcast().map_or_else(|it| it, advised))?;

    let next = humantime::format_rfc3339(end).to_string();
    if member.json {
        let form = |Remitted { between, advices, cents, .. }: &Remitted| json!({ "insurer": between.payer, "hospital": between.provider, "claims": advices, "paid_cents": cents });
        return Ok(say_json(
            &json!({ "remittances": Vec::from_iter(all.iter().map(form)), "next_since": next }),
        )?);
    }
    for Remitted { between: ContractId { payer, provider }, advices, cents, .. } in &all {
        let claims = count(*advices as u64, "claim");
        say(format!("{payer} to {provider}: {claims}, {} paid", dollars(*cents)))?;
    }
    if remit.directory.members.is_empty() && !all.is_empty() {
        say("It has no NPI or payer id. If your billing system needs them, give --directory.")?;
    }
    let (written, file) = (count(all.len() as u64, "remittance"), file.display());
    let posted = if paths.is_empty() { "" } else { "the same --posted and " };
    let with = remit.with.map_or(String::new(), |name| format!("--with {name} "));
    Ok(say(format!(
        "Wrote {written} to {file}. To write the same again, give {posted}{with}--before {next}."
    ))?)
}
