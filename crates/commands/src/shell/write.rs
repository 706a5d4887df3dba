//! `ledgerline put` and `ledgerline txn`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Context;
use ledgerline_client::{Entry, Key, Transaction, Value, limits};
use ledgerline_gateway::json::version;

use super::member::Member;
use super::read::say_entries;
use super::saving::Saving;
use crate::failure::{Exit, Failure};

pub const STEPS: &str = "\
Steps:
  get KEY             print what the key held before this transaction
  expect KEY VERSION  save nothing unless the key has this version: from `get --json`, or `absent`
  put KEY VALUE       write a record
  create KEY VALUE    write a record that must not exist yet
  delete KEY          remove a record
  add KEY AMOUNT      add a whole number to a counter

For example: ledgerline txn add acct/m0/main -120 add acct/m7/main 120";

#[derive(clap::Args)]
pub struct PutArguments {
    /// Such as rec/r0/ward-3/bed-1.
    key: String,

    /// The record, as text.
    #[arg(required_unless_present = "file", allow_negative_numbers = true)]
    value: Option<String>,

    /// Take the record's bytes from a file, such as /dev/stdin.
    #[arg(long, value_name = "FILE", conflicts_with = "value")]
    file: Option<PathBuf>,

    /// Fail if the record exists. It is the only way to write a write-once table.
    #[arg(long)]
    create: bool,

    #[command(flatten)]
    saving: Saving,
}

#[derive(clap::Args)]
pub struct TransactionArguments {
    /// One step after another. Put `--` before them if a value begins with a dash.
    #[arg(value_name = "STEP", required = true, allow_negative_numbers = true)]
    words: Vec<String>,

    #[command(flatten)]
    saving: Saving,
}

enum Action {
    Get,
    Expect(String),
    Put(Value),
    Create(Value),
    Delete,
    Add(i64),
}

type Step = (Key, Action);

pub async fn put(member: &Member, arguments: PutArguments) -> anyhow::Result<()> {
    let PutArguments { key, value, file, create, saving } = arguments;
    let value = match file {
        Some(path) => read(&path).with_context(|| format!("cannot read {}", path.display()))?,
        None => value.unwrap_or_default().into(),
    };
    let action = if create { Action::Create(value) } else { Action::Put(value) };
    save(member, &saving, vec![(key.into(), action)]).await
}

/// One byte over the limit is enough to be denied.
fn read(path: &Path) -> std::io::Result<Value> {
    let mut bytes = Vec::new();
    File::open(path)?.take(limits::VALUE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

pub async fn transaction(member: &Member, arguments: TransactionArguments) -> anyhow::Result<()> {
    let steps = parse(&arguments.words).map_err(|why| Failure::new(Exit::Usage, why).advise(STEPS));
    save(member, &arguments.saving, steps?).await
}

fn parse(words: &[String]) -> Result<Vec<Step>, String> {
    let (mut words, mut steps) = (words.iter().map(String::as_str), Vec::new());
    while let Some(verb) = words.next() {
        let place = format!("step {}", steps.len() + 1);
        let key = words.next();
        let mut next = |what| words.next().ok_or_else(|| format!("{place}: {verb} needs {what}"));
        let action = match verb {
            "get" => Action::Get,
            "delete" => Action::Delete,
            "expect" => Action::Expect(next("a key and a version")?.into()),
            "put" => Action::Put(next("a key and a value")?.into()),
            "create" => Action::Create(next("a key and a value")?.into()),
            "add" => {
                let amount = next("a key and an amount")?;
                let wrong = |_| format!("{place}: \"{amount}\" is not a whole number");
                Action::Add(amount.parse().map_err(wrong)?)
            }
            _ => return Err(format!("{place}: there is no step called \"{verb}\"")),
        };
        steps.push((key.ok_or_else(|| format!("{place}: {verb} needs a key"))?.into(), action));
    }
    Ok(steps)
}

async fn save(member: &Member, saving: &Saving, mut steps: Vec<Step>) -> anyhow::Result<()> {
    for (key, _) in &mut steps {
        *key = member.stored(key.as_str()).await?;
    }
    let steps = &steps[..];
    let work = |transaction| perform(transaction, steps);
    let request = member.client.request_to(|it| steps.iter().for_each(|step| write(it, step)));
    let saved = saving.save(member, request, work, |found| say_entries(member, &found)).await;
    saved.map_err(|error| member.explain(error, steps.iter().map(|(key, _)| key.as_str())))
}

async fn perform(transaction: Transaction, steps: &[Step]) -> anyhow::Result<Vec<(Key, Entry)>> {
    let mut found = Vec::new();
    for step @ (key, action) in steps {
        match action {
            Action::Get => found.push((key.clone(), transaction.entry(key.clone()).await?)),
            Action::Expect(expected) => {
                if version(transaction.entry(key.clone()).await?.version()) != *expected {
                    let changed =
                        Failure::new(Exit::Conflict, format!("{key} has changed")).about(key);
                    return Err(changed.advise("Nothing was written. Read it again.").into());
                }
            }
            _ => write(&transaction, step),
        }
    }
    Ok(found)
}

fn write(transaction: &Transaction, (key, action): &Step) {
    match action {
        Action::Get | Action::Expect(_) => {}
        Action::Put(value) => transaction.put(key, value.clone()),
        Action::Create(value) => transaction.create(key, value.clone()),
        Action::Delete => transaction.delete(key),
        Action::Add(amount) => transaction.add(key, *amount),
    }
}
