//! What a lost shard has done to the records that keep a request from being saved twice.
//!
//! An idempotency key's record is restored from its twin. But the lines of an import and its
//! [marks] can no longer be trusted to match, so an export adds a record that keeps it from being resumed. Where
//! neither need have left a trace, it puts the author in [`Doubt`].

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::{Doubt, request_shards};
use ledgerline_protocol::{Charter, Epoch, Key, ShardId, Timestamp};

use crate::shell::import::marks;

#[derive(Default)]
pub struct LostRequests {
    /// Nothing is lost of what was saved before this.
    since: Option<Timestamp>,
    /// Each lost shard, with the last epoch that it has kept.
    lost: BTreeMap<ShardId, Epoch>,
    /// Which requests may have written in this shard, and have no record or twin left.
    doubt: Option<Doubt>,
    /// The records that are yet to be written.
    pub flags: BTreeSet<Key>,
}

impl LostRequests {
    /// For an export of `shard`.
    pub fn new(charter: &Charter, shard: ShardId, lost: &BTreeMap<ShardId, Epoch>) -> LostRequests {
        let Some(&whole) = lost.values().min() else { return LostRequests::default() };
        let holders = request_shards(charter.placing_in(whole));
        let lost_holders = request_shards(charter).into_iter().filter(|it| lost.contains_key(it));
        let had_no_twins = charter.level_at(charter.end_of(whole)).is_first();
        let has_lost_both = !holders.contains(&charter.ancestor_of(shard))
            && lost_holders.count() >= holders.len().min(2);
        let was_split_from_them = lost
            .keys()
            .any(|it| *it != shard && charter.sealer(*it, whole) == charter.sealer(shard, whole));

        let is_blind = had_no_twins || has_lost_both || was_split_from_them;
        LostRequests {
            since: Some(charter.end_of(whole)),
            lost: lost.clone(),
            doubt: Some(if is_blind { Doubt::All } else { Doubt::Deletes }),
            flags: BTreeSet::new(),
        }
    }

    /// For a member that may have written both here and in a lost shard, since that one's backup.
    pub fn suspect(&mut self, member: &str) {
        self.flags.extend(self.doubt.map(|it| it.flag(member)));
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
