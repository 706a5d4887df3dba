//! `ledgerline freeze`: stops a member's key, with no one else's signature.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{
    Charter, Client, FreezeError, FreezeOptions, Freezing, FrozenKey, Revocation, ShardFreezing,
    ShardId, freeze, read_charter, read_key, read_revocation,
};
use ledgerline_protocol::Party;
use ledgerline_protocol::quorum::REPLICAS;
use serde_json::json;

use crate::failure::{self, Exit, Failure, REPLACING};
use crate::files::DEVELOPMENT_CHARTER;
use crate::output::{printable, say, say_json};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    subject: Subject,

    /// The consortium's charter. The default is where `ledgerline dev` puts it.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    #[arg(default_value = DEVELOPMENT_CHARTER)]
    charter: PathBuf,

    /// How long to wait for shards that have not confirmed it.
    #[arg(long, value_name = "TIME", env = "LEDGERLINE_TIMEOUT")]
    #[arg(default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,

    /// Print one JSON object a line, errors included.
    #[arg(long)]
    json: bool,
}

/// A freeze cannot be undone, so no default or variable chooses the key.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Subject {
    /// The secret key to stop.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,

    /// Its revocation file, which `keygen` wrote. No key is needed then.
    #[arg(long, value_name = "FILE")]
    revocation: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> ExitCode {
    match stop_key(&arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => failure::report(&error, arguments.json),
    }
}

fn stop_key(arguments: &Arguments) -> anyhow::Result<()> {
    let revocation = match &arguments.subject {
        Subject { key: Some(key), .. } => Revocation::of(&read_key(key)?),
        Subject { revocation, .. } => {
            read_revocation(revocation.as_ref().expect("one is required"))?
        }
    };
    let charter = Arc::new(read_charter(&arguments.charter)?);
    let options = FreezeOptions { timeout: arguments.timeout };
    let freezing = freeze(&charter, revocation, options).map_err(refused)?;
    let member = match charter.holder(&revocation.key) {
        Some(Party::Member(member)) => Some(&charter.member(member).name),
        _ => None,
    };
    let whose = member.map_or("The".into(), |name| format!("{}'s", printable(name)));
    let lacking = Vec::from_iter(freezing.lacking());
    if arguments.json {
        let shards = Vec::from_iter(freezing.shards.iter().map(
            |it| json!({ "shard": it.shard.0, "frozen": it.is_frozen, "holders": it.holders }),
        ));
        say_json(
            &json!({ "member": member, "charter": freezing.charter_version, "shards": shards }),
        )?;
    } else {
        freezing.shards.iter().map(line).try_for_each(say)?;
        if freezing.charter_version > charter.version() {
            say(format!(
                "The charter has reached version {}, and this file only {}. Any shard that was added since learns of \
                 the freeze from the others, which `ledgerline status` shows.",
                freezing.charter_version,
                charter.version()
            ))?;
        }
        if lacking.is_empty() {
            say(format!(
                "{whose} key is frozen for good. An amendment can give the member a new one."
            ))?;
        }
    }
    if lacking.is_empty() { Ok(()) } else { Err(unconfirmed(&freezing, &lacking).into()) }
}

/// Freezes a key that an export says was frozen, unless this consortium has given its member another.
pub async fn carry_over(client: &Client, revocation: Revocation) -> anyhow::Result<()> {
    let (present, charter) = (client.present().await?, client.charter().clone());
    if charter.member_from(present.earliest(), &revocation.key).is_none() {
        return Ok(());
    }
    let deliver = move || freeze(&charter, revocation, FreezeOptions::default());
    let freezing = tokio::task::spawn_blocking(deliver).await?.map_err(refused)?;
    let lacking = Vec::from_iter(freezing.lacking());
    if lacking.is_empty() { Ok(()) } else { Err(unconfirmed(&freezing, &lacking).into()) }
}

fn line(ShardFreezing { shard, holders, is_frozen }: &ShardFreezing) -> String {
    let state = if *is_frozen { "frozen" } else { "not confirmed" };
    format!("shard {}: {state}, {holders} of {REPLICAS} replicas have it", shard.0)
}

fn refused(error: FreezeError) -> Failure {
    let (exit, advice) = match error {
        FreezeError::Stranger => (Exit::Denied, "Check that the key and --charter go together."),
        FreezeError::Level | FreezeError::ReplicaKey => (Exit::Denied, REPLACING),
        FreezeError::Retired => {
            (Exit::Denied, "Nothing was done. A new key has its own revocation file.")
        }
        FreezeError::Forged | FreezeError::Setup(_) => (Exit::Other, ""),
    };
    Failure::new(exit, error.to_string()).advise(advice)
}

fn unconfirmed(freezing: &Freezing, lacking: &[ShardId]) -> Failure {
    let advice = match freezing.shards.iter().any(|it| it.is_frozen) {
        true => {
            "A shard that is down, or has yet to start, learns of it from the others when it runs. Run this again to confirm that."
        }
        false => {
            "The key may still work. Check the network and the charter file, and run this again."
        }
    };
    Failure::new(Exit::Unavailable, format!("the freeze is not confirmed in {}", named(lacking)))
        .advise(advice)
}

fn named(shards: &[ShardId]) -> String {
    let numbers = Vec::from_iter(shards.iter().map(|it| it.0.to_string())).join(", ");
    format!("{} {numbers}", if shards.len() == 1 { "shard" } else { "shards" })
}

/// A line of `status`.
pub fn describe(charter: &Charter, frozen: &FrozenKey) -> String {
    let name = printable(&charter.member(frozen.member).name);
    let lacking = Vec::from_iter(charter.shards().filter(|it| !frozen.shards.contains(it)));
    let place = match lacking.is_empty() {
        true => " in every shard".into(),
        false => format!(", but that is not confirmed in {}", named(&lacking)),
    };
    format!("{name}'s key {} is frozen{place}.", hex::encode(&frozen.key.0[..8]))
}
