//! The client that leaves a transaction prepared here and unheard of there.

use ledgerline_protocol::ShardId;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::script::Script;

/// Reaches at least one replica and never all, and half the time misses a whole shard if it can.
pub fn deliver(script: &mut Script, dice: &mut ChaCha8Rng) {
    let mut replicas = script.replicas();
    let mut shards: Vec<ShardId> = script.header().shards().collect();
    shards.shuffle(dice);
    if shards.len() > 1 && dice.random() {
        replicas.retain(|replica| replica.shard != shards[0]);
    }
    replicas.shuffle(dice);
    replicas.truncate(dice.random_range(1..replicas.len()));
    script.prepare(|replica| replicas.contains(&replica));
}
