//! `ledgerline audit`: the chain of seals, and whether each shard's replicas hold the same.

use anyhow::{bail, ensure};
use futures::future::join_all;
use ledgerline_client::{Charter, ReplicaId, ShardAudit, ShardId, Verdict};
use serde_json::json;

use super::member::Member;
use crate::output::{count, say, say_json};

#[derive(clap::Args)]
pub struct Arguments {
    /// Audit only this shard. It may be repeated.
    #[arg(long = "shard", value_name = "NUMBER")]
    shards: Vec<u16>,
}

pub async fn run(member: &Member, Arguments { shards: named }: Arguments) -> anyhow::Result<()> {
    // A shard that is yet to be born has nothing to compare.
    let charter = member.client.governing_charter().await?;
    if let Some(unknown) = named.iter().find(|shard| !charter.has_shard(ShardId(**shard))) {
        bail!("the charter has no shard {unknown}");
    }
    let shards = charter.shards().filter(|shard| named.is_empty() || named.contains(&shard.0));
    let audits = join_all(shards.clone().map(|shard| member.client.audit(shard))).await;

    let (mut altered, mut unchecked) = (Vec::new(), Vec::new());
    for (shard, audit) in shards.zip(audits) {
        let audit = match audit {
            Ok(audit) => audit,
            Err(error) => {
                unchecked.push(format!("shard {} ({error})", shard.0));
                continue;
            }
        };
        if member.json { show_json(&audit) } else { show(charter, &audit) }?;
        for (replica, verdict) in findings(&audit) {
            let list = if verdict.is_damning() { &mut altered } else { &mut unchecked };
            list.push(name(charter, replica));
        }
    }
    ensure!(altered.is_empty(), "altered, or lying: {}", altered.join(", "));
    ensure!(unchecked.is_empty(), "the audit could not check {}", unchecked.join(", "));
    Ok(())
}

fn findings(audit: &ShardAudit) -> impl Iterator<Item = (ReplicaId, Verdict)> {
    audit.replicas.iter().copied().filter(|(_, verdict)| *verdict != Verdict::Sound)
}

fn name(charter: &Charter, replica: ReplicaId) -> String {
    format!("{replica} (run by {})", charter.replica(replica).operator)
}

fn show(charter: &Charter, audit: &ShardAudit) -> std::io::Result<()> {
    let ShardAudit { shard, oldest, newest, history_pages, data_pages, replicas } = audit;
    say(format!(
        "shard {}: {} of {} replicas agree on seals {oldest} to {newest}, {} of history and \
         {data_pages} of data",
        shard.0,
        replicas.len() - findings(audit).count(),
        replicas.len(),
        count(*history_pages, "page"),
    ))?;
    findings(audit)
        .try_for_each(|(replica, verdict)| say(format!("  {}: {verdict}", name(charter, replica))))
}

fn show_json(audit: &ShardAudit) -> std::io::Result<()> {
    let finding = |(replica, verdict): (ReplicaId, Verdict)| {
        let (replica, message) = (replica.to_string(), verdict.to_string());
        json!({ "replica": replica, "altered": verdict.is_damning(), "message": message })
    };
    say_json(&json!({
        "shard": audit.shard.0,
        "oldest": audit.oldest.0,
        "newest": audit.newest.0,
        "history_pages": audit.history_pages,
        "data_pages": audit.data_pages,
        "findings": Vec::from_iter(findings(audit).map(finding)),
    }))
}
