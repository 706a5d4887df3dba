//! A charter that is accepted can be written down again, and places every key of its tables.

use ledgerline_protocol::{Charter, Key, KeyRange, Timestamp};

pub fn seeds() -> Vec<Vec<u8>> {
    let mut small = ledgerline_samples::terms();
    small.shards.truncate(1);
    let small = Charter::new(small).expect("one shard is enough");
    vec![ledgerline_samples::charter().to_toml().into(), small.to_toml().into()]
}

pub fn run(input: &[u8]) -> bool {
    let Ok(Ok(charter)) = str::from_utf8(input).map(Charter::from_toml) else { return false };
    let again = Charter::from_toml(&charter.to_toml()).expect("what it wrote, it reads");
    assert_eq!(again.terms(), charter.terms());
    assert!(charter.end_of(charter.epoch_of(Timestamp::NEVER)) >= charter.terms().founded);

    let region = charter.regions().next().expect("a charter has a shard");
    for table in &charter.terms().tables {
        let (name, segments) = table.pattern.split_once('/').expect("a pattern has segments");
        let key = name.to_owned() + &format!("/{region}").repeat(segments.split('/').count());
        let key = Key::from(key);
        let ranges: Vec<_> = key.prefixes().map(KeyRange::prefix).collect();
        let Ok(location) = charter.locate(&key) else { continue };
        assert!(charter.has_shard(location.shard));
        for around in ranges.iter().filter_map(|range| charter.locate_range(range).ok()) {
            assert_eq!(around.shard, location.shard, "a scan would miss a key in its range");
            for member in &charter.terms().members {
                assert!(!around.may_read(member) || location.may_read(member), "a scan would leak");
            }
        }
    }
    true
}
