//! A record of the idempotency table is placed by its hash, so a lost shard can take it and leave the writes that it
//! stands for. Its **twins** lie beside those writes, where an export finds them.

use std::collections::BTreeSet;

use ledgerline_protocol::{Charter, Hasher, IDEMPOTENCY_TABLE, Key, ShardId};

/// Which of a member's requests may have been forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// Those that may have deleted, since a delete has no twin.
    Deletes,
    All,
}

impl Doubt {
    /// The record by which an export says so.
    pub fn flag(self, member: &str) -> Key {
        let name = match self {
            Doubt::Deletes => "deletes",
            Doubt::All => "all",
        };
        format!("{IDEMPOTENCY_TABLE}/{member}/{name}-torn").into()
    }
}

/// The shards that can hold such a record. Those of a region that opened later cannot.
pub fn request_shards(charter: &Charter) -> Vec<ShardId> {
    charter.scope(IDEMPOTENCY_TABLE).expect("every charter has it").shards
}

/// A new key `RECORD.NUMBER` in each other shard that is `written`. If none of those can hold one, any other does: the
/// record chooses which, and each further `attempt` takes the next, in case that one is down.
///
/// Callers leave deletes out, since a full shard must still take those.
pub fn twins<'a>(
    charter: &Charter,
    record: &Key,
    written: impl IntoIterator<Item = &'a Key>,
    attempt: u32,
) -> Vec<Key> {
    let shard_of = |key: &Key| Some(charter.locate(key).ok()?.shard);
    let Some(home) = shard_of(record) else { return Vec::new() };
    let mut shards = BTreeSet::new();
    for place in written.into_iter().filter_map(|key| charter.locate(key).ok()) {
        shards.extend(charter.shards().filter(|it| *it != home && place.is_in(*it)));
    }
    if shards.is_empty() {
        return Vec::new();
    }
    let others = request_shards(charter).into_iter().filter(|it| *it != home);
    let mut wanted = Vec::from_iter(others.clone().filter(|it| shards.contains(it)));
    if wanted.is_empty() {
        let lot = Hasher::new("twin").with(record).finish().0[0];
        wanted.extend(others.cycle().nth(usize::from(lot) + attempt as usize));
    }
    // They are drawn, so that a repeat conflicts only on the record itself. One that is too long for a key lies in no
    // shard. It is kept, and has the transaction denied.
    let draws =
        || std::iter::repeat_with(|| format!("{record}.{:016x}", rand::random::<u64>()).into());
    let twin_in = |shard| draws().find(|twin| shard_of(twin).is_none_or(|it| it == shard));
    wanted.into_iter().filter_map(twin_in).collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Contents, Epoch, Item, ShardTerms};
    use ledgerline_samples::{amendment, charter, key, proposal, replica};

    use super::*;
    use crate::attempt::idempotency::idempotency_record;

    /// What the idempotency key `number` adds to a transaction's part in shard 0.
    fn added_to_shard_0(charter: &Charter, number: u8, written: &[Key]) -> Vec<Key> {
        let record = idempotency_record("m0", &[number]);
        let mut added = twins(charter, &record, written, 1);
        added.push(record);
        added.retain(|it| charter.locate(it).unwrap().shard == ShardId(0));
        added
    }

    #[test]
    fn a_full_part_has_room_for_an_idempotency_key() {
        // These stand for 1,000 records with two rows of indexes each.
        let written = Vec::from_iter((0..3_000).map(|it| Key::from(format!("note/r0/m0/{it}"))));
        let fits_with = |added: &[Key]| {
            let items = written.iter().chain(added).map(|it| Item::new(it.clone(), None, None));
            Contents { items: items.collect(), ..Contents::default() }.has_short_lists()
        };
        assert!(fits_with(&[]));
        let fitting = (0..12).filter(|it| fits_with(&added_to_shard_0(charter(), *it, &written)));
        assert_eq!(fitting.count(), 12, "bug 372: the key takes it over the limit");
    }

    #[test]
    fn a_twin_that_is_too_long_for_a_key_is_denied_and_not_drawn_for_ever() {
        let record = idempotency_record(&"h".repeat(178), b"invoice");
        let written = ["note/r0/m0/1", "note/r1/m0/1"].map(Key::from);
        let twins = twins(charter(), &record, &written, 1);
        assert!(!twins.is_empty() && twins.iter().all(|it| charter().locate(it).is_err()));
    }

    #[test]
    fn some_keyed_writes_in_a_later_region_do_without_shard_0() {
        let mut terms = charter().successor(Epoch(7));
        let mut shard = ShardTerms { region: "r3".into(), ..terms.shards[0].clone() };
        for (seat, it) in (0..).zip(&mut shard.replicas) {
            it.rekey(&key(&replica(3, seat).to_string()));
        }
        terms.add_shard(shard);
        let grown = charter().amended(amendment(proposal(terms))).unwrap();
        let written = [Key::from("note/r3/m0/1")];
        assert_eq!(grown.locate(&written[0]).unwrap().shard, ShardId(3));
        let is_spared = (0..18).any(|it| added_to_shard_0(&grown, it, &written).is_empty());
        assert!(is_spared, "bug 373: every one needs it");
        let record = idempotency_record("m0", b"invoice");
        let shard_at =
            |attempt| grown.locate(&twins(&grown, &record, &written, attempt)[0]).unwrap().shard;
        assert_ne!(shard_at(1), shard_at(2));
    }
}
