//! A record of the idempotency table is placed by its hash, so a lost shard can take it and leave the writes that it
//! stands for. Its **twins** lie beside those writes, where an export finds them.

use std::collections::BTreeSet;

use ledgerline_protocol::{Charter, IDEMPOTENCY_TABLE, Key, ShardId};

/// The shards that can hold such a record. Those of a region that opened later cannot.
pub fn request_shards(charter: &Charter) -> Vec<ShardId> {
    charter.scope(IDEMPOTENCY_TABLE).expect("every charter has it").shards
}

/// A new key `RECORD.NUMBER` in each other shard that is `written`. If none of those can hold one, any other does.
///
/// Callers leave deletes out, since a full shard must still take those.
pub fn twins<'a>(
    charter: &Charter,
    record: &Key,
    written: impl IntoIterator<Item = &'a Key>,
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
        wanted.extend(others.take(1));
    }
    // They are drawn, so that a repeat conflicts only on the record itself.
    let draws =
        || std::iter::repeat_with(|| format!("{record}.{:x}", rand::random::<u64>()).into());
    wanted.into_iter().filter_map(|it| draws().find(|twin| shard_of(twin) == Some(it))).collect()
}
