//! The client that leaves a transaction prepared here and unheard of there.

use ledgerline_protocol::ShardId;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::plot::Plot;

/// Reaches at least one replica and never all, and half the time misses a whole shard if it can.
pub fn deliver(plot: &mut Plot, dice: &mut ChaCha8Rng) {
    let mut replicas = plot.replicas();
    let mut shards: Vec<ShardId> = plot.header().shards().collect();
    shards.shuffle(dice);
    if shards.len() > 1 && dice.random() {
        replicas.retain(|replica| replica.shard != shards[0]);
    }
    replicas.shuffle(dice);
    replicas.truncate(dice.random_range(1..replicas.len()));
    plot.prepare(|replica| replicas.contains(&replica));
}
