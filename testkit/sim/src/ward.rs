//! A table whose index is listed across all shards, for the worlds that split them.

use ledgerline_protocol::{Charter, KeyRange, Scan, TableTerms, Timestamp};

const INDEX: &str = "bed.by_ward/";

pub fn ward_tables() -> Vec<TableTerms> {
    let tables = r#"
        [[tables]]
        pattern = "bed/{region}/{group}/{ward}"
        kind = "record"
        region = "region"
        group = ["group"]
        read = ["anyone"]
        write = ["anyone"]
        indexes = { by_ward = "{ward}" }
        "#;
    TableTerms::from_toml(tables).expect("they are well-formed")
}

/// What a client scans to list every bed.
pub fn listing(placing: &Charter) -> impl Iterator<Item = KeyRange> {
    placing.shards().map(|shard| KeyRange::prefix(format!("{INDEX}{}/", shard.0)))
}

pub fn is_of_listing(range: &KeyRange) -> bool {
    range.prefix.as_str().starts_with(INDEX)
}

/// Whether a client with this `chain` would start again, since it has not listed the shards that exist at `ts`.
pub fn is_partial(scans: &[Scan], chain: &Charter, ts: Timestamp) -> bool {
    let listed = scans.iter().filter(|scan| is_of_listing(&scan.range)).count();
    listed > 0 && listed != chain.placing_at(ts).shards().len()
}

/// A key, less the shard's number if it is a row of the index. A listing is checked with no regard to where rows are.
pub fn unplaced(key: &str) -> String {
    let row = key.strip_prefix(INDEX).and_then(|rest| rest.split_once('/'));
    row.map_or(key.into(), |(_, rest)| format!("{INDEX}{rest}"))
}
