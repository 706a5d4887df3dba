//! `ledgerline mirror`: a member's claims in a SQL database.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::Context;
use ledgerline_client::Error::Expired;
use ledgerline_client::Expiry;
use ledgerline_commands::output::{count, progress_bar, say, say_json};
use ledgerline_commands::patience::may_pass;
use ledgerline_commands::shell::member::Member;
use ledgerline_mirror::{Database, Error, Mirror, Progress};
use serde_json::json;

/// How often a mirror that keeps running repeats that it is loading, or that it cannot go on.
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// A SQLite file, or a URL such as postgres://user@host/claims?sslrootcert=ca.pem.
    #[arg(default_value = "ledgerline.db", env = "LEDGERLINE_DATABASE", hide_env_values = true)]
    database: String,

    /// Stop once it has all that was saved before this command.
    #[arg(long)]
    once: bool,

    /// The most claims to load in one step. It takes fewer while a step would outlast its snapshot.
    #[arg(long, value_name = "CLAIMS", default_value = "2000")]
    batch: NonZeroUsize,
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    // Not left to clap, whose error would repeat the password.
    let database: Database = arguments.database.parse()?;
    let mut missed = 0;
    let mirroring = async {
        let mut mirror = open(member, &database, &arguments).await?;
        if arguments.once {
            catch_up(member, &mut mirror, &mut missed).await
        } else {
            Err(follow(member, &mut mirror).await)
        }
    };
    // The exit code follows from the ledger's own error.
    let result = mirroring.await.map_err(|error| match error {
        Error::Ledger(error) => anyhow::Error::from(error),
        error => error.into(),
    });
    warn_of_missed(missed);
    let progress = result.with_context(|| format!("cannot mirror into {database}"))?;
    let (as_of, records) = (progress.time(), progress.records as u64);
    if member.json {
        return Ok(say_json(
            &json!({ "as_of": as_of, "records": records, "missed_receipts": missed }),
        )?);
    }
    Ok(say(format!(
        "{database} is complete as of {as_of}, with {} written.",
        count(records, "record")
    ))?)
}

/// Waits for a database that is away. With `--once`, it waits only for another mirror to unlock a file.
async fn open(
    member: &Member,
    database: &Database,
    arguments: &Arguments,
) -> Result<Mirror, Error> {
    let waits = !arguments.once || matches!(database, Database::Sqlite(_));
    let mut reported: Option<Instant> = None;
    loop {
        match Mirror::open(member.client.clone(), database.clone(), arguments.batch).await {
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
async fn catch_up(
    member: &Member,
    mirror: &mut Mirror,
    missed: &mut usize,
) -> Result<Progress, Error> {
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
        match with_receipts(mirror, step, missed).await {
            Ok(_)
                if let Some(reached) = mirror.reached()
                    && reached.complete
                    && reached.as_of >= wanted =>
            {
                return Ok(Progress { records, ..reached });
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
async fn follow(member: &Member, mirror: &mut Mirror) -> Error {
    // When it last said that it was behind, unless it has since said that it is not.
    let mut reported: Option<Instant> = None;
    let (mut is_following, mut missed) = (false, 0);
    loop {
        let is_due = reported.is_none_or(|at| at.elapsed() >= REPORT_EVERY);
        let step = mirror.step().await;
        match with_receipts(mirror, step, &mut missed).await {
            Ok(Some(progress)) if progress.complete => {
                warn_of_missed(std::mem::take(&mut missed));
                if !is_following {
                    tracing::info!("complete as of {}; following", progress.time());
                }
                (is_following, reported) = (true, None);
                pause(member).await;
            }
            Ok(Some(_)) if is_due => {
                tracing::info!("loading");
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

async fn with_receipts(
    mirror: &mut Mirror,
    step: Result<Option<Progress>, Error>,
    missed: &mut usize,
) -> Result<Option<Progress>, Error> {
    let progress = step?;
    mirror.keep_receipts(missed).await.map(|()| progress)
}

fn warn_of_missed(missed: usize) {
    if missed > 0 {
        let receipts = count(missed as u64, "receipt");
        tracing::warn!(
            "missed {receipts}, which replicas no longer keep: see the view missed_receipts"
        );
    }
}

/// A replica that restarts loses its snapshots, and the next step takes a new one.
fn is_outage(error: &Error) -> bool {
    matches!(error, Error::Ledger(it) if may_pass(it) || *it == Expired(Expiry::Snapshot))
}

async fn pause(member: &Member) {
    tokio::time::sleep(member.charter().timing().epoch() / 2).await;
}
