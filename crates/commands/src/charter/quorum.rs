//! Whether a change would take a working replica from a shard that has none to spare, or add one that cannot start.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_client::{Charter, ClusterStatus, ReplicaStatus};
use ledgerline_protocol::{SecretKey, ShardId, Terms};
use ledgerline_transport::{Endpoint, Event};

pub fn is_at_stake(charter: &Charter, terms: &Terms) -> bool {
    charter.terms().shards != terms.shards || charter.level() != terms.level
}

pub fn warnings(charter: &Charter, terms: &Terms, status: &ClusterStatus) -> Vec<String> {
    if charter.level() == terms.level {
        return [of_replacing(charter, terms, status), of_splitting(terms, status)].concat();
    }
    let unready = |it: &ReplicaStatus| match &it.health {
        Some(health) if health.levels.contains(terms.level) => None,
        Some(health) => Some(format!("{} speaks only {}", it.replica, health.levels)),
        None => Some(format!("{} is silent, and may not speak {}", it.replica, terms.level)),
    };
    status.replicas().filter_map(unready).collect()
}

/// A new replica starts as a stale disk, which is its shard's one fault until it has caught up.
fn of_replacing(charter: &Charter, terms: &Terms, status: &ClusterStatus) -> Vec<String> {
    let mut warnings = Vec::new();
    for (shard, new) in status.shards.iter().zip(&terms.shards) {
        let is_replaced = |status: &&ReplicaStatus| {
            *charter.replica(status.replica) != new.replicas[status.replica.seat.index()]
        };
        let (replaced, kept): (Vec<_>, Vec<_>) = shard.replicas.iter().partition(is_replaced);
        let faulty: Vec<_> = kept.into_iter().filter(|it| it.is_faulty()).map(describe).collect();
        if let ([replaced], [_, ..]) = (&replaced[..], &faulty[..]) {
            warnings.push(format!(
                "replacing {} would cost shard {} its quorum, because {}",
                replaced.replica,
                shard.shard.0,
                faulty.join(" and "),
            ));
        }
    }
    warnings
}

/// The seat of a parent's faulty replica is faulty in the child too, which has to start again when it takes its seeds.
fn of_splitting(terms: &Terms, status: &ClusterStatus) -> Vec<String> {
    let parents = Vec::from_iter(terms.newborn().filter_map(|child| terms.parent_of(child)));
    let faulty =
        status.replicas().filter(|it| it.is_faulty() && parents.contains(&it.replica.shard));
    faulty.map(|it| format!("{}, and may leave its child no seed", describe(it))).collect()
}

/// A shard that never starts can be neither mended nor removed. Its first start takes five replicas that are
/// honest, so all six must prove their keys at their addresses.
pub fn of_adding(
    terms: &Terms,
    key: &SecretKey,
    patience: Duration,
) -> anyhow::Result<Vec<String>> {
    let mut silent = BTreeSet::from_iter(terms.newborn().flat_map(ShardId::replicas));
    let directory = Arc::new(Charter::new(Terms {
        succeeds: None,
        births: Vec::new(),
        splits: Vec::new(),
        ..terms.clone()
    })?);
    let mut endpoint = Endpoint::new(directory.clone(), key)?;
    silent.iter().for_each(|replica| endpoint.connect(*replica));
    let (deadline, mut events) = (Instant::now() + patience, Vec::new());
    while !silent.is_empty() && Instant::now() < deadline {
        endpoint.poll(Some(deadline - Instant::now()), &mut events)?;
        for event in events.drain(..) {
            if let Event::Up(replica) = event {
                silent.remove(&replica);
            }
        }
    }
    let warn = |replica| {
        let address = directory.replica(replica).address.escape_default();
        format!("the new replica {replica} is not waiting at {address}, with --found --proposal")
    };
    Ok(silent.into_iter().map(warn).collect())
}

fn describe(status: &ReplicaStatus) -> String {
    let fault = match status {
        ReplicaStatus { evidence: Some(_), .. } => "has lied",
        ReplicaStatus { health: None, .. } => "is silent",
        _ => "is not serving",
    };
    format!("{} {fault}", status.replica)
}
