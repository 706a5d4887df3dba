//! What a lost shard has done to the records that keep a request from being saved twice.
//!
//! An idempotency key's record is restored from its twin. But the lines of an import and its
//! [marks] can no longer be trusted to match, so an export adds a record that keeps it from being resumed.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::request_shards;
use ledgerline_protocol::{Charter, Epoch, Key, ShardId, Timestamp};

use crate::shell::import::marks;

#[derive(Default)]
pub struct LostRequests {
    /// Nothing is lost of what was saved before this.
    since: Option<Timestamp>,
    /// Each lost shard, with the last epoch that it has kept.
    lost: BTreeMap<ShardId, Epoch>,
    /// The records that are yet to be written.
    pub flags: BTreeSet<Key>,
}

impl LostRequests {
    /// For an export of `shard`, whose history goes back to the epoch `oldest`.
    pub fn new(
        charter: &Charter,
        shard: ShardId,
        oldest: Epoch,
        lost: &BTreeMap<ShardId, Epoch>,
    ) -> LostRequests {
        let Some(&whole) = lost.values().min() else { return LostRequests::default() };
        let holders = request_shards(charter.placing_in(whole));
        let lost_holders = request_shards(charter).into_iter().filter(|it| lost.contains_key(it));
        let has_lost_kin = lost
            .keys()
            .any(|it| *it != shard && charter.sealer(*it, whole) == charter.sealer(shard, whole));
        // The ways in which this shard can have a batch's lines, and no trace be left of its marks.
        let had_no_twins = charter.level_at(charter.end_of(whole)).is_first();
        let has_lost_both = !holders.contains(&charter.ancestor_of(shard))
            && lost_holders.count() >= holders.len().min(2);
        let was_split_from_them = has_lost_kin && oldest > whole + 1;

        let is_blind = had_no_twins || has_lost_both || was_split_from_them;
        let members = charter.terms().members.iter().filter(|_| is_blind);
        let flags = members.map(|it| marks::any_torn(&it.name)).collect();
        LostRequests { since: Some(charter.end_of(whole)), lost: lost.clone(), flags }
    }

    pub fn has_lost(&self, charter: &Charter, record: &Key, written: Timestamp) -> bool {
        let as_of = charter.locate(record).ok().and_then(|at| self.lost.get(&at.shard));
        as_of.is_some_and(|as_of| *as_of < charter.epoch_of(written))
    }

    pub fn note(&mut self, key: &Key, written: Timestamp) {
        if self.since.is_some_and(|since| written >= since) {
            self.flags.extend(marks::torn(key.as_str()));
        }
    }
}
