//! `ledgerline mirror`: a member's tables, or what its application makes of them, in a SQL database.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use ledgerline_client::Error::Expired;
use ledgerline_client::Expiry;
use ledgerline_sql::{Contents, Database, Error, Mirror, Progress, Tables};
use serde_json::json;

use super::member::Member;
use crate::output::{count, progress_bar, say, say_json};
use crate::patience::may_pass;

/// How often a mirror that keeps running repeats that it is loading, or that it cannot go on.
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// A SQLite file, or a URL such as postgres://user@host/reports?sslrootcert=ca.pem.
    #[arg(default_value = "ledgerline.db", env = "LEDGERLINE_DATABASE", hide_env_values = true)]
    database: String,

    /// Keep this table, with a column for each segment and field. Repeat it for several, of one moment.
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,

    /// Stop once it has all that was saved before this command.
    #[arg(long)]
    once: bool,

    /// The most to load in one step [default: 20000 with --table, and else 2000]. It takes fewer while a step would
    /// outlast its snapshot.
    #[arg(long, value_name = "RECORDS")]
    batch: Option<NonZeroUsize>,
}

/// With no table named, it keeps the application's contents, `Usual`.
pub async fn run<Usual: Contents + Default>(
    member: &Member,
    arguments: Arguments,
) -> anyhow::Result<()> {
    // Not left to clap, whose error would repeat the password.
    let database: Database = arguments.database.parse()?;
    match &arguments.tables[..] {
        [] => keep(member, &database, &arguments, Usual::default).await,
        names => keep(member, &database, &arguments, || Tables::new(names)).await,
    }
}

/// The exit code follows from the ledger's own error.
fn unwrapped(error: Error) -> anyhow::Error {
    match error {
        Error::Ledger(error) => error.into(),
        error => error.into(),
    }
}

async fn keep<C: Contents>(
    member: &Member,
    database: &Database,
    arguments: &Arguments,
    contents: impl Fn() -> C,
) -> anyhow::Result<()> {
    // The charter's file may be out of date. If it is not, no outage keeps a mirror from starting.
    if contents().check(&member.client).is_err() {
        member.client.learn_charter(member.timeout).await?;
        let (checked, names) = (contents().check(&member.client), arguments.tables.iter());
        checked.map_err(|error| member.explain(unwrapped(error), names.map(String::as_str)))?;
    }
    let failure = |error| unwrapped(error).context(format!("cannot mirror into {database}"));
    let mut mirror = open(member, database, arguments, contents).await.map_err(failure)?;
    let result = match arguments.once {
        true => catch_up(member, &mut mirror).await,
        false => Err(follow(member, &mut mirror).await),
    };
    let amiss = mirror.contents.report();
    let progress = result.map_err(failure)?;
    let (as_of, records) = (progress.time(), progress.records as u64);
    if member.json {
        let mut told = json!({ "as_of": as_of, "records": records });
        amiss.into_iter().for_each(|(name, count)| told[name] = count.into());
        return Ok(say_json(&told)?);
    }
    Ok(say(format!(
        "{database} is complete as of {as_of}, with {} written.",
        count(records, "record")
    ))?)
}

/// Waits for a database that is away. With `--once`, it waits only for another mirror to unlock a file.
async fn open<C: Contents>(
    member: &Member,
    database: &Database,
    arguments: &Arguments,
    contents: impl Fn() -> C,
) -> Result<Mirror<C>, Error> {
    let batch = arguments.batch.unwrap_or(C::BATCH);
    let waits = !arguments.once || matches!(database, Database::Sqlite(_));
    let mut reported: Option<Instant> = None;
    loop {
        match Mirror::open(member.client.clone(), database.clone(), batch, contents()).await {
            Err(error) if waits && database.is_away(&error) => {
                if reported.is_none_or(|at| at.elapsed() >= REPORT_EVERY) {
                    tracing::warn!("{error}; still trying");
                    reported = Some(Instant::now());
                }
                pause(member).await;
            }
            result => return result,
        }
    }
}

/// Returns the last step's progress, with the records of all.
async fn catch_up(member: &Member, mirror: &mut Mirror<impl Contents>) -> Result<Progress, Error> {
    let bar = progress_bar(None);
    bar.set_message("waiting for a seal");
    let shards = Vec::from_iter(member.charter().shards());
    let wanted = member.charter().end_of(member.sealed(&shards).await?);
    let (mut records, mut advanced) = (0, Instant::now());
    loop {
        let step = mirror.step().await;
        if let Ok(Some(progress)) = &step {
            records += progress.records;
        }
        match followed_up(mirror, step).await {
            Ok(_)
                if let Some(reached) = mirror.reached()
                    && reached.complete
                    && reached.as_of >= wanted =>
            {
                return Ok(Progress { records, ..reached });
            }
            Ok(_)
                if mirror.reached().is_some_and(|it| it.as_of >= wanted)
                    && let Some(obstacle) = mirror.contents.obstacle() =>
            {
                return Err(obstacle);
            }
            Ok(Some(_)) => {
                advanced = Instant::now();
                bar.set_message(count(records as u64, "record"));
            }
            Ok(None) => pause(member).await,
            Err(error) if is_outage(&error) && advanced.elapsed() < member.timeout => {
                pause(member).await
            }
            Err(error) => return Err(error),
        }
    }
}

/// Ends only with an error that will not pass. An outage of either side loses nothing, so it is only reported.
/// No signal is caught, since any moment is as good as another to be killed at.
async fn follow(member: &Member, mirror: &mut Mirror<impl Contents>) -> Error {
    // When it last said that it was behind, unless it has since said that it is not.
    let mut reported: Option<Instant> = None;
    let mut is_following = false;
    loop {
        let is_due = reported.is_none_or(|at| at.elapsed() >= REPORT_EVERY);
        let step = mirror.step().await;
        match followed_up(mirror, step).await {
            Ok(Some(progress)) if progress.complete => {
                mirror.contents.report();
                if !is_following {
                    tracing::info!("complete as of {}; following", progress.time());
                }
                (is_following, reported) = (true, None);
                pause(member).await;
            }
            Ok(Some(_)) if is_due => {
                match mirror.contents.obstacle() {
                    Some(obstacle) => tracing::warn!("{obstacle}"),
                    None => tracing::info!("loading"),
                }
                (is_following, reported) = (false, Some(Instant::now()));
            }
            Ok(Some(_)) => {}
            Ok(None) => pause(member).await,
            Err(error) if is_outage(&error) || matches!(error, Error::Database(_)) => {
                if is_due {
                    tracing::warn!("{error}; still trying");
                    (is_following, reported) = (false, Some(Instant::now()));
                }
                pause(member).await;
            }
            Err(error) => return error,
        }
    }
}

async fn followed_up(
    mirror: &mut Mirror<impl Contents>,
    step: Result<Option<Progress>, Error>,
) -> Result<Option<Progress>, Error> {
    let progress = step?;
    mirror.follow_up().await.map(|()| progress)
}

/// A replica that restarts loses its snapshots, and the next step takes a new one.
fn is_outage(error: &Error) -> bool {
    matches!(error, Error::Ledger(it) if may_pass(it) || *it == Expired(Expiry::Snapshot))
}

async fn pause(member: &Member) {
    tokio::time::sleep(member.charter().timing().epoch() / 2).await;
}
