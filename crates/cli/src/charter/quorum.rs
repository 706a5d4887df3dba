//! Whether a change would take a working replica from a shard that has none to spare.

use ledgerline_client::{Charter, ClusterStatus, ReplicaStatus};
use ledgerline_protocol::Terms;

pub fn changes_a_seat(charter: &Charter, terms: &Terms) -> bool {
    charter.terms().shards != terms.shards
}

/// A new replica starts as a stale disk, which is its shard's one fault until it has caught up.
pub fn warnings(charter: &Charter, terms: &Terms, status: &ClusterStatus) -> Vec<String> {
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

fn describe(status: &ReplicaStatus) -> String {
    let fault = match status {
        ReplicaStatus { evidence: Some(_), .. } => "has lied",
        ReplicaStatus { health: None, .. } => "is silent",
        _ => "is not serving",
    };
    format!("{} {fault}", status.replica)
}
