//! `ledgerline audit`: the chain of seals, and whether each shard's replicas hold the same.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use ledgerline_client::{Charter, Client, ReplicaId, ShardAudit, ShardId, Verdict};
use ledgerline_transport::{read_charter, read_key};

#[derive(clap::Args)]
pub struct Arguments {
    /// The consortium's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,

    /// Any member's secret key. An audit shows no keys or values, so it takes no right to read.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,

    /// Audit only this shard. It may be repeated.
    #[arg(long, value_name = "NUMBER")]
    shard: Vec<u16>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let charter = Arc::new(read_charter(&arguments.charter)?);
    let client = Client::connect(charter.clone(), &read_key(&arguments.key)?).await?;
    if let Some(unknown) = arguments.shard.iter().find(|it| !charter.has_shard(ShardId(**it))) {
        bail!("the charter has no shard {unknown}");
    }
    let is_wanted =
        |shard: &ShardId| arguments.shard.is_empty() || arguments.shard.contains(&shard.0);
    let shards: Vec<_> = charter.shards().filter(is_wanted).collect();
    let audits = join_all(shards.iter().map(|shard| client.audit(*shard))).await;

    let (mut altered, mut unchecked) = (Vec::new(), Vec::new());
    for (shard, audit) in shards.into_iter().zip(audits) {
        match audit.with_context(|| format!("shard {}", shard.0)) {
            Ok(audit) => {
                show(&charter, &audit);
                for (replica, verdict) in
                    audit.replicas.into_iter().filter(|it| it.1 != Verdict::Sound)
                {
                    let list = if verdict.is_damning() { &mut altered } else { &mut unchecked };
                    list.push(name(&charter, replica));
                }
            }
            Err(error) => unchecked.push(format!("{error:#}")),
        }
    }
    ensure!(altered.is_empty(), "altered, or lying: {}", altered.join(", "));
    ensure!(unchecked.is_empty(), "the audit could not check {}", unchecked.join(", "));
    Ok(())
}

fn name(charter: &Charter, replica: ReplicaId) -> String {
    format!("{replica} (run by {})", charter.replica(replica).operator)
}

fn show(charter: &Charter, audit: &ShardAudit) {
    let ShardAudit { shard, oldest, newest, history_pages, data_pages, replicas } = audit;
    let sound = replicas.iter().filter(|(_, verdict)| *verdict == Verdict::Sound).count();
    println!(
        "shard {}: {sound} of {} replicas agree on seals {oldest} to {newest}, {history_pages} \
         pages of history and {data_pages} of data",
        shard.0,
        replicas.len(),
    );
    for (replica, verdict) in replicas {
        let finding = match verdict {
            Verdict::Sound => continue,
            Verdict::BrokenChain(epoch) => format!("its seal of epoch {epoch} is not the chain's"),
            Verdict::HistoryDiffers { page } => format!("its history differs on page {page}"),
            Verdict::DataDiffers { page } => format!("its data differs on page {page}"),
            Verdict::Unchecked => "it did not answer, or too few others agreed".to_owned(),
        };
        println!("  {}: {finding}", name(charter, *replica));
    }
}
