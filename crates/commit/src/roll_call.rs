//! Waiting until all that has been sent to some shards has reached a quorum of each.
//!
//! A connection keeps its order, so a replica that answers has read whatever came before the question.

use std::time::Duration;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{ReplicaId, Request, ShardId, Tag, Tally, Timestamp};

use crate::context::Context;

/// In case a connection was lost with the question.
const REPEATED_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct RollCall {
    tag: Tag,
    /// Those that have yet to give a quorum, and who has answered.
    shards: Vec<(ShardId, Tally<()>)>,
    asks_at: Timestamp,
}

impl RollCall {
    pub fn new(tag: Tag, shards: impl Iterator<Item = ShardId>) -> RollCall {
        let shards = shards.map(|shard| (shard, Tally::default())).collect();
        RollCall { tag, shards, asks_at: Timestamp::default() }
    }

    pub fn next_wake(&self) -> Timestamp {
        self.asks_at
    }

    pub fn receive(&mut self, from: ReplicaId) {
        self.shards.retain_mut(|(shard, answered)| {
            if *shard == from.shard {
                answered.insert(from.seat, ());
            }
            answered.len() < OVERLAP
        });
    }

    /// Says whether it is over.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        if context.now >= self.asks_at {
            self.asks_at = context.now + REPEATED_AFTER;
            for (shard, answered) in &self.shards {
                for replica in shard.replicas().filter(|it| answered.get(it.seat).is_none()) {
                    context.send(replica, Request::Health { tag: self.tag });
                }
            }
        }
        self.shards.is_empty()
    }
}
