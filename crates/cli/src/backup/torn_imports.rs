//! Which imports a lost shard may have torn. Their lines and their [marks](crate::shell::import::marks) can no longer be
//! trusted to match, so an export adds a record that keeps each from being resumed.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Charter, Epoch, Key, ShardId, Timestamp};

use crate::shell::import::marks;

#[derive(Default)]
pub struct TornImports {
    /// Nothing is lost of what was saved before this.
    since: Option<Timestamp>,
    /// The records that are yet to be written.
    pub flags: BTreeSet<Key>,
}

impl TornImports {
    /// For an export of `shard`, whose history goes back to the epoch `oldest`.
    pub fn new(
        charter: &Charter,
        shard: ShardId,
        oldest: Epoch,
        lost: &BTreeMap<ShardId, Epoch>,
    ) -> TornImports {
        let Some(&whole) = lost.values().min() else { return TornImports::default() };
        let holders = marks::holders(charter.placing_in(whole));
        let lost_holders = marks::holders(charter).into_iter().filter(|it| lost.contains_key(it));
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
        TornImports { since: Some(charter.end_of(whole)), flags }
    }

    pub fn note(&mut self, key: &Key, written: Timestamp) {
        if self.since.is_some_and(|since| written >= since) {
            self.flags.extend(marks::torn(key.as_str()));
        }
    }
}
