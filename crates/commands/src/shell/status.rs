//! `ledgerline status`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use ledgerline_client::{Charter, ClusterStatus, Outage, ReplicaStatus, ShardStatus, Stranded};
use ledgerline_gateway::json::Status;
use ledgerline_protocol::quorum::{BLOCKING, RESPONSIVE};
use ledgerline_protocol::{Phase, ReplicaId};

use super::member::Member;
use super::saving::keep;
use crate::charter::{pending_change, time};
use crate::failure::{Exit, Failure, SEALS_STOPPED};
use crate::output::{printable, say, say_json, say_table};

const HEADINGS: [&str; 8] =
    ["SHARD", "REGION", "SERVING", "SEAL LAG", "CAN TAKE", "LOAD", "ROOM", "TROUBLE"];

/// Clocks that are closer than this keep no replica from starting.
const FAR_APART: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep any evidence of lying in this folder, for `verify --contradiction`.
    #[arg(long, value_name = "DIR")]
    evidence: Option<PathBuf>,

    /// Count a replica as down if it takes longer than this to answer.
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let status = member.client.status(arguments.patience).await;
    member.client.check_level()?;
    member.client.check_welcome().await?;
    let charter = member.charter();
    let mut accusations = Vec::new();
    for ReplicaStatus { replica, evidence, .. } in status.replicas() {
        let Some(evidence) = evidence else { continue };
        let next = match &arguments.evidence {
            Some(dir) => {
                fs::create_dir_all(dir)
                    .with_context(|| format!("cannot make {}", dir.display()))?;
                let path = keep(&dir.join(replica.to_string()), "contradiction", evidence)?;
                format!("Anyone can check it: ledgerline verify --contradiction {}", path.display())
            }
            None => "Keep the evidence with --evidence DIR.".into(),
        };
        let operator = evidence.operator(charter);
        accusations.push(format!("\nReplica {replica}, run by {operator}, signed both of these:"));
        accusations
            .extend([&evidence.first, &evidence.second].map(|it| format!("  {}", it.statement)));
        accusations.push(next);
    }

    let warning = member.application.warning(charter);
    if member.json {
        warning.inspect(|it| tracing::warn!("{it}"));
        say_json(&Status::new(&member.client, &status))?;
    } else {
        let rows = status.shards.iter().map(|shard| row(charter, shard));
        say_table(&[HEADINGS.map(String::from)].into_iter().chain(rows).collect::<Vec<_>>())?;
        levels(charter, &status).iter().try_for_each(say)?;
        let pending = pending_change(charter, member.client.now());
        pending.iter().try_for_each(|it| say(format!("{it}.")))?;
        status.frozen.iter().map(|it| crate::freeze::describe(charter, it)).try_for_each(say)?;
        warning.into_iter().try_for_each(say)?;
        accusations.iter().try_for_each(say)?;
        let stranded = status.shards.iter().flat_map(|shard| &shard.stranded);
        let stranded = BTreeMap::from_iter(stranded.map(|it| (it.header.stamp(), it)));
        stranded.values().map(|it| wait(charter, it)).try_for_each(say)?;
    }

    Ok(verdict(&status)?)
}

/// Who speaks what, from the first replica's upgrade until the level has risen.
fn levels(charter: &Charter, status: &ClusterStatus) -> Vec<String> {
    let mut speakers = BTreeMap::<_, Vec<_>>::new();
    for ReplicaStatus { replica, health, .. } in status.replicas() {
        let Some(health) = health else { continue };
        speakers.entry(health.levels).or_default().push(replica.to_string());
    }
    if speakers.keys().all(|levels| levels.newest == charter.level()) {
        return Vec::new();
    }
    let lines =
        speakers.iter().map(|(levels, names)| match names.len() == status.replicas().count() {
            true => format!("Every replica speaks {levels}."),
            false => format!("Speaking {levels}: {}.", names.join(", ")),
        });
    [format!("The charter is at {}.", charter.level())].into_iter().chain(lines).collect()
}

/// Fails if any shard has lost its quorum, or has stopped sealing.
fn verdict(status: &ClusterStatus) -> Result<(), Failure> {
    let lost = status.shards.iter().find(|shard| !shard.has_quorum());
    let stopped = status.shards.iter().find_map(|shard| shard.stoppage);
    let advice = match (lost, stopped) {
        (None, None) => return Ok(()),
        (None, Some(Outage::ClosedAhead { .. })) => {
            "It takes no write until then. See docs/operate/runbooks.md."
        }
        (None, Some(_)) => SEALS_STOPPED,
        _ if status.replicas().all(|replica| replica.health.is_none()) => {
            "No replica answered. Is the cluster running, with this charter? `ledgerline dev` starts one."
        }
        (Some(shard), _) if rejoining(shard) >= BLOCKING => {
            "Three of its disks are lost, so it needs a revival: see docs/operate/reviving.md. If that has begun, each replica's log says what it waits for."
        }
        (Some(shard), _) if clocks_differ(shard) => {
            "Its replicas' clocks are far apart, and it may be waiting until they are set. See docs/operate/runbooks.md."
        }
        _ => "A shard needs 4 of its 6 replicas. The charter says who runs each.",
    };
    let lost = lost.map(|shard| format!("shard {} has no quorum", shard.shard.0));
    let troubles: Vec<_> = lost.into_iter().chain(stopped.map(|it| it.to_string())).collect();
    Err(Failure::new(Exit::Unavailable, troubles.join(", and ")).advise(advice))
}

fn rejoining(shard: &ShardStatus) -> usize {
    let phases = shard.replicas.iter().filter_map(|it| Some(it.health.as_ref()?.phase));
    phases.filter(|phase| *phase == Phase::Rejoining).count()
}

fn clocks_differ(shard: &ShardStatus) -> bool {
    let clocks = shard.replicas.iter().filter_map(|it| Some(it.health.as_ref()?.clock));
    let spread = clocks.clone().max().zip(clocks.clone().min()).map(|(max, min)| max.since(min));
    clocks.count() >= RESPONSIVE && spread > Some(FAR_APART)
}

fn row(charter: &Charter, shard: &ShardStatus) -> [String; 8] {
    let load = shard.load();
    let troubles: Vec<String> = shard.replicas.iter().filter_map(trouble).collect();
    [
        shard.shard.0.to_string(),
        printable(&charter.shard(shard.shard).region),
        format!("{} of {}", shard.serving(), shard.replicas.len()),
        shard.seal_lag.map_or("unknown".into(), |lag| format!("{:.1} s", lag.as_secs_f64())),
        match shard.spare_faults() {
            _ if !shard.has_begun => "not yet begun".into(),
            Some(0) => "no more faults".into(),
            Some(spare) => format!("{spare} more fault"),
            None => "over its limit".into(),
        },
        load.map_or("unknown".into(), |it| {
            format!("{}/s, {}% busy", it.parts_per_s, it.busy_percent)
        }),
        load.map_or("unknown".into(), |it| room(it.room_bytes)),
        troubles.join(", "),
    ]
}

fn room(bytes: u64) -> String {
    match bytes {
        0 => "full".into(),
        1..1_000_000_000 => format!("{} MB", bytes.div_ceil(1_000_000)),
        _ => format!("{:.1} GB", bytes as f64 / 1e9),
    }
}

fn wait(charter: &Charter, Stranded { header, awaited }: &Stranded) -> String {
    let awaited = Vec::from_iter(awaited.iter().map(ReplicaId::to_string)).join(" or ");
    format!(
        "Transaction {}, by {} at {}, waits for the vote of {awaited}.",
        header.id(),
        printable(&charter.member(header.author()).name),
        time(header.ts()),
    )
}

fn trouble(status: &ReplicaStatus) -> Option<String> {
    let state = match status.health.as_ref().map(|health| health.phase) {
        _ if status.evidence.is_some() => "has lied",
        None => "is down",
        Some(Phase::Starting) => "is starting",
        Some(Phase::Rejoining) => "is rejoining",
        Some(Phase::CatchingUp) => "is catching up",
        Some(Phase::Isolated) => "is isolated",
        Some(Phase::Serving) if !status.is_serving() => "votes, but is not ready",
        Some(Phase::Serving) => return None,
    };
    Some(format!("{} {state}", status.replica))
}
