//! Reading a charter, and placing keys by it.

use std::collections::BTreeSet;

use std::array::from_fn;

use ledgerline_protocol::{
    Charter, CharterError, Epoch, KeyRange, Kind, PublicKey, ShardId, TableTerms, Terms, Timestamp,
    Violation,
};
use ledgerline_samples::{charter, replica, terms};

#[track_caller]
fn check(change: impl FnOnce(&mut Terms), expected: CharterError) {
    let mut terms = terms();
    change(&mut terms);
    assert_eq!(Charter::new(terms).unwrap_err(), expected);
}

#[test]
fn a_charter_survives_being_written_down() {
    assert_eq!(*Charter::from_toml(&charter().to_toml()).unwrap().terms(), terms());
}

#[test]
fn a_broken_file_is_an_error_that_points_at_the_problem() {
    for (good, bad, hint) in [
        ("epoch_ms", "epock_ms", "epock_ms"),
        ("version = 1", "version = -1", "version"),
        ("\"write-once\"", "\"write-twice\"", "`kind`: unknown variant, expected one of `record`"),
        ("c0c0", "c0", "consortium"),
        ("[timing]", "[timing", "line"),
    ] {
        let error = Charter::from_toml(&charter().to_toml().replacen(good, bad, 1)).unwrap_err();
        assert!(matches!(&error, CharterError::Syntax(text) if text.contains(hint)), "{error}");
    }
}

#[test]
fn members_and_shards_must_be_distinct_and_plainly_named() {
    use CharterError::*;
    check(|terms| terms.members.clear(), Count("members"));
    check(|terms| terms.shards.clear(), Count("shards"));
    let too_many = ledgerline_protocol::limits::SHARDS + 1;
    check(|terms| terms.shards = vec![terms.shards[0].clone(); too_many], Count("shards"));
    check(|terms| terms.members[0].name = "a/b".into(), Name("a/b".into()));
    check(|terms| terms.members[0].role.clear(), Name(String::new()));
    check(|terms| terms.shards[0].region = "far east".into(), Name("far east".into()));
    check(|terms| terms.members[1].name = "m0".into(), RepeatedName("m0".into()));
    check(|terms| terms.members[1].key = terms.members[0].key, RepeatedKey("m1".into()));
    check(
        |terms| terms.members[0].key = terms.shards[1].replicas[2].key,
        RepeatedKey("s1-2".into()),
    );
    check(|terms| terms.shards[2].replicas[0].operator = "m5".into(), TwoSeats(2, "m5".into()));
    let unknown = UnknownOperator(replica(0, 4), "m9".into());
    check(|terms| terms.shards[0].replicas[4].operator = "m9".into(), unknown);
}

#[test]
fn a_placeholder_of_zeros_is_not_a_key() {
    let zeros = PublicKey([0; 32]);
    check(|terms| terms.members[3].key = zeros, CharterError::WeakKey("m3".into()));
    check(|terms| terms.shards[0].replicas[1].key = zeros, CharterError::WeakKey("s0-1".into()));
}

#[test]
fn an_exchange_key_is_one_replicas_own_and_has_no_small_order() {
    let weak = || CharterError::WeakExchangeKey(replica(0, 1));
    check(|terms| terms.shards[0].replicas[1].exchange_key.0 = [0; 32], weak());
    check(
        |terms| terms.shards[0].replicas[1].exchange_key.0 = from_fn(|it| (it == 0).into()),
        weak(),
    );
    check(
        |terms| terms.shards[0].replicas[0].exchange_key = terms.shards[1].replicas[2].exchange_key,
        CharterError::RepeatedKey("s1-2".into()),
    );
}

#[test]
fn timing_must_leave_room_to_work() {
    check(|terms| terms.timing.epoch_ms = 0, CharterError::Timing);
    check(|terms| terms.timing.skew_ms = 0, CharterError::Timing);
    check(|terms| terms.timing.retention_epochs = 0, CharterError::Timing);
    check(|terms| terms.timing.grace_ms = terms.timing.close_after_ms, CharterError::Timing);
}

#[test]
fn a_table_must_make_sense() {
    let table = |pattern, group: &[&str]| TableTerms::new(pattern, Kind::Record, group);
    let plain = || table("t/{a}/{b}", &["a"]);
    let deep = format!("t/{{a}}{}", "/{b}".repeat(11));
    for (table, why) in [
        (table("t", &["a"]), "no segments"),
        (table("t/a", &["a"]), "in braces"),
        (table("/{a}", &["a"]), "plain word"),
        (table(&deep, &["a"]), "too many segments"),
        (table("t/{a}", &[]), "names no segment"),
        (table("t/{a}", &["b"]), "exactly one segment {b}"),
        (table("t/{a}/{a}", &["a"]), "exactly one segment {a}"),
        (plain().in_region("c"), "exactly one segment {c}"),
        (plain().read_by(&["{c}"]), "exactly one segment {c}"),
        (plain().written_by(&["{a} {b}"]), "not a grant"),
        (plain().created_by(&["insurer hospital"]), "not a grant"),
        (table("note/{a}", &["a"]), "\"note\" twice"),
        (table("request/{a}", &["a"]), "\"request\" twice"),
    ] {
        let mut terms = terms();
        terms.tables.push(table);
        let error = Charter::new(terms).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
}

#[test]
fn a_key_must_fit_its_table() {
    use Violation::*;
    let long = |bytes: usize| format!("note/r1/m0/{}", "x".repeat(bytes - 11));
    for (key, expected) in [
        ("note/r2/m0/é", Ok(ShardId(2))),
        (&long(256), Ok(ShardId(1))),
        (&long(257), Err(TooLarge)),
        ("nope/r0/m0/1", Err(UnknownTable)),
        ("note/r9/m0/1", Err(UnknownRegion)),
        ("", Err(BadKey)),
        ("note", Err(BadKey)),
        ("note/r0/m0", Err(BadKey)),
        ("note/r0/m0/", Err(BadKey)),
        ("note/r0//1", Err(BadKey)),
        ("note/r0/m0/1/2", Err(BadKey)),
        ("note/r0/m0/1\0", Err(BadKey)),
        (&"x/".repeat(50), Err(BadKey)),
    ] {
        assert_eq!(charter().locate(&key.into()).map(|found| found.shard), expected, "{key}");
    }
}

#[test]
fn a_marked_segment_takes_only_a_pseudonym_in_a_key_a_prefix_a_bound_or_an_index() {
    let mut table = TableTerms::new("stay/{ward}/~{guest}/{id}", Kind::Record, &["ward"]);
    table.indexes.insert("by_guest".into(), "{guest}".into());
    let charter = Charter::new(Terms { tables: vec![table], ..terms() }).unwrap();
    let (hidden, refused) = (format!("~{}", "A".repeat(22)), Some(Violation::RealName));
    for (guest, expected) in
        [(&*hidden, None), ("ada", refused), (&hidden[..22], refused), (&"A".repeat(23), refused)]
    {
        let key = format!("stay/east/{guest}/1");
        let (ward, bound) = (KeyRange::prefix("stay/east/"), Some(key.as_str().into()));
        assert_eq!(charter.locate(&key.as_str().into()).err(), expected);
        assert_eq!(charter.scope(&format!("stay/east/{guest}")).err(), expected);
        for range in [
            KeyRange::prefix(format!("stay/east/{guest}/")),
            KeyRange::prefix(format!("stay.by_guest/0/{guest}/")),
            KeyRange { after: bound.clone(), ..ward.clone() },
            KeyRange { through: bound, ..ward },
        ] {
            assert_eq!(charter.locate_range(&range).err(), expected, "{range:?}");
        }
    }
}

#[test]
fn a_range_must_stay_inside_one_group_of_records() {
    let check = |range: KeyRange, expected| {
        assert_eq!(charter().locate_range(&range).map(|found| found.shard), expected, "{range:?}");
    };
    check(KeyRange::prefix("note/r1/m0/"), Ok(ShardId(1)));
    for prefix in ["note/r1/m0", "note/r1/", "note/", "/", "note/r1/m0/1/", "cash/r1/m0/"] {
        check(KeyRange::prefix(prefix), Err(Violation::BadRange));
    }
    let after = Some("x".repeat(257).into());
    check(KeyRange { after, ..KeyRange::prefix("note/r1/m0/") }, Err(Violation::BadRange));
}

#[test]
fn groups_sit_together_across_tables_and_spread_over_their_region() {
    let mut terms = terms();
    terms.shards[2].region = "r1".into();
    let charter = Charter::new(terms).unwrap();
    let shard = |key: String| charter.locate(&key.into()).unwrap().shard.0;
    let (mut regional, mut global) = (BTreeSet::new(), BTreeSet::new());
    for owner in 0..50 {
        assert_eq!(shard(format!("note/r1/{owner}/1")), shard(format!("deed/r1/{owner}/2")));
        regional.insert(shard(format!("note/r1/{owner}/1")));
        global.insert(shard(format!("rate/{owner}")));
    }
    assert_eq!((regional, global), ([1, 2].into(), [0, 1, 2].into()));
}

#[test]
fn epochs_tile_time_without_overflowing() {
    let charter = charter();
    for epoch in [0, 1, 2, 1 << 40].map(Epoch) {
        let end = charter.end_of(epoch);
        assert_eq!(charter.epoch_of(Timestamp(end.0 - 1)), epoch);
        assert_eq!(charter.epoch_of(end), epoch + 1);
    }
    assert_eq!(charter.end_of(charter.epoch_of(Timestamp::NEVER)), Timestamp::NEVER);
    assert_eq!(charter.end_of(Epoch(u64::MAX)), Timestamp::NEVER);
}

#[test]
fn a_password_in_the_wrong_place_is_not_quoted() {
    let said = Charter::from_toml("threshold = 'hunter2'").unwrap_err().to_string();
    assert!(said.ends_with("column 13, `threshold`: invalid type, expected u16"), "{said}");
    for text in [
        "threshold = 'a, expected hunter2'",
        "threshold = 'hunter2'\namendments = []",
        "members = ['hunter2']",
        "founded = 'hunter2'",
        "[[members]]\nkey = 'hunter2'",
        "[[tables]]\nkind = 'hunter2'",
    ] {
        let said = Charter::from_toml(text).unwrap_err().to_string();
        assert!(!said.contains("hunter2"), "{said}");
    }
}
