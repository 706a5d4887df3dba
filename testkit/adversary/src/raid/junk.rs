//! Parts that take a replica as much memory as possible, for as long as possible.
//!
//! Most are long rows of empty keys, which break the rules, and are small only on the wire. A member
//! that is refused tries half as much, so that many members fill the room to its last corner.
//! One that gets in waits for about as long as a part is kept.

use std::time::Duration;

use ledgerline_protocol::{Item, Reply, Subject, Timestamp, TransactionId, Write, limits};
use rand::RngExt;

use super::Tactic;
use super::kit::Kit;

/// In one strike, which is cut into the largest parts that a replica will decode.
const MOST_ITEMS: usize = 100_000;

/// How long it waits to hear that a part was refused.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

/// One strike in so many is instead a value of the largest legal size, which gets yes votes.
const LEGAL: u32 = 4;

#[derive(Default)]
pub struct Junk {
    /// How many times in a row it has been refused.
    refusals: u32,
    awaited: Option<TransactionId>,
    next_at: Timestamp,
    /// When the last part, if it was taken, is likely to be let go.
    sealed_at: Timestamp,
}

impl Tactic for Junk {
    fn strike(&mut self, kit: &mut Kit) {
        if kit.now < self.next_at {
            return;
        }
        let (gates, timing) = (kit.gates(), *kit.charter.timing());
        let ts = kit.now + timing.skew();
        let other = kit.charter.shards().find(|shard| *shard != kit.besieged);
        // A finisher may hand the part on. Only a second shard makes sure that it cannot commit.
        let header = if other.is_some() && kit.dice.random_ratio(1, LEGAL) {
            let write = Some(Write::Put(vec![0; limits::VALUE_BYTES].into()));
            let part = kit.part(vec![Item::new(kit.decoy(kit.besieged), None, write)]);
            kit.attack(&gates, &part, other, ts)
        } else {
            let empty = vec![Item::new("", None, None); MOST_ITEMS >> self.refusals];
            let parts =
                Vec::from_iter(empty.chunks(limits::PART_ITEMS).map(|it| kit.part(it.into())));
            let headers = Vec::from_iter(parts.iter().map(|it| kit.attack(&gates, it, None, ts)));
            headers.last().expect("there are items").clone()
        };
        self.awaited = Some(header.id());
        self.next_at = kit.now + timing.skew() + ANSWER_WITHIN;
        self.sealed_at = kit.charter.end_of(kit.charter.epoch_of(ts)) + timing.close_after();
    }

    fn hear(&mut self, reply: &Reply) {
        if self.awaited.is_none() || reply.subject() != self.awaited.map(Subject::Transaction) {
            return;
        }
        self.awaited = None;
        let is_smallest = MOST_ITEMS >> (self.refusals + 1) <= limits::PART_KEYS;
        match reply {
            Reply::Refused { .. } if !is_smallest => {
                (self.refusals, self.next_at) = (self.refusals + 1, Timestamp::default());
            }
            _ => (self.refusals, self.next_at) = (0, self.sealed_at),
        }
    }
}
