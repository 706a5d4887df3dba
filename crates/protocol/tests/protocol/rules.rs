//! Voting rule 1: limits, grants, and money that balances.

use ledgerline_protocol::Violation::{self, *};
use ledgerline_protocol::Write::{Add, Delete};
use ledgerline_protocol::{
    Contents, Digest, Draft, Header, Invalid, Item, KeyRange, MemberId, Net, Part, Scan, ShardId,
    Shared, Stamp, TableId, Timestamp, Version, Write, limits,
};
use ledgerline_samples::{HOSPITAL, INSURER, TS, build, charter, payment, terms};
use proptest::prelude::*;

const ABSENT: Option<Version> = Some(Version::Absent);

fn put(value: &str) -> Option<Write> {
    Some(Write::Put(value.into()))
}

fn written() -> Option<Version> {
    Some(Version::Written(Stamp::default()))
}

#[track_caller]
fn check(
    author: MemberId,
    key: &str,
    read: Option<Version>,
    write: Option<Write>,
    expected: Result<(), Violation>,
) {
    let mut draft = Draft::default();
    draft.reads.extend(read.map(|read| (key.into(), read)));
    draft.writes.extend(write.map(|write| (key.into(), write)));
    assert_eq!(build(author, &draft).check(charter()), expected);
}

/// The insurer writes blindly.
fn verdict(writes: impl IntoIterator<Item = (impl AsRef<str>, Write)>) -> Result<(), Violation> {
    let writes = writes.into_iter().map(|(key, write)| (key.as_ref().into(), write)).collect();
    build(INSURER, &Draft { writes, ..Draft::default() }).check(charter())
}

fn scan(prefix: &str) -> Scan {
    Scan { range: KeyRange::prefix(prefix), version: Digest::default() }
}

/// A part that no honest client would build, with these adds and these shards' nets of cash.
fn forged(adds: &[(&str, i64)], nets: &[(u16, i64)]) -> Part {
    let add = |&(key, amount): &(&str, _)| Item::new(key, None, Some(Add(amount)));
    let table = cash();
    let entries = nets.iter().map(|&(shard, amount)| Net { table, shard: ShardId(shard), amount });
    let shared = Shared { nets: entries.collect(), ..Shared::default() };
    Part::new(Contents { items: adds.iter().map(add).collect(), shared, ..Contents::default() })
}

fn cash() -> TableId {
    charter().locate(&"cash/r0/m0".into()).unwrap().table_id
}

/// The header takes the nets of the first part.
fn header_of(parts: &[(u16, &Part)]) -> Header {
    let digests = parts.iter().map(|(shard, part)| (ShardId(*shard), part.digest())).collect();
    Header::new(charter().name_at(TS), INSURER, TS, digests, parts[0].1.shared.digest())
}

/// What each shard says of its part.
fn verdicts<const N: usize>(parts: [(u16, &Part); N]) -> [Result<(), Violation>; N] {
    let header = header_of(&parts);
    parts.map(|(shard, part)| part.check(charter(), &header, ShardId(shard)))
}

#[test]
fn grants_go_by_name_by_role_or_by_both() {
    check(INSURER, "note/r0/m0/1", written(), put("x"), Ok(()));
    check(HOSPITAL, "note/r0/m0/1", ABSENT, None, Err(MayNotRead));
    check(HOSPITAL, "note/r0/m0/1", None, put("x"), Err(MayNotWrite));
    check(HOSPITAL, "note/r0/m0/1", ABSENT, put("x"), Err(MayNotWrite));
    check(HOSPITAL, "note/r0/m0/1", None, Some(Delete), Err(MayNotWrite));
    check(INSURER, "note/r0/m00/1", None, put("x"), Err(MayNotWrite));

    check(HOSPITAL, "rate/1", written(), None, Ok(()));
    check(HOSPITAL, "rate/1", None, put("x"), Err(MayNotWrite));
    check(INSURER, "rate/1", None, put("x"), Ok(()));

    check(INSURER, "case/r0/m0/m2/1", None, put("x"), Ok(()));
    check(INSURER, "case/r0/m1/m2/1", None, put("x"), Err(MayNotWrite));
    check(HOSPITAL, "case/r0/m2/m2/1", None, put("x"), Err(MayNotWrite));

    check(HOSPITAL, "request/m2/1", ABSENT, put(""), Ok(()));
    check(HOSPITAL, "request/m0/1", ABSENT, put(""), Err(MayNotWrite));
}

#[test]
fn a_creator_may_only_begin_a_record() {
    let key = "case/r0/m0/m2/1";
    check(HOSPITAL, key, ABSENT, put("open:x"), Ok(()));
    check(HOSPITAL, key, None, put("open:x"), Err(MayNotWrite));
    check(HOSPITAL, key, written(), put("open:x"), Err(MayNotWrite));
    check(HOSPITAL, key, ABSENT, Some(Delete), Err(MayNotWrite));
}

#[test]
fn anyone_credits_but_only_the_owner_debits_or_looks() {
    assert_eq!(payment().check(charter()), Ok(()));
    assert_eq!(verdict([("cash/r0/m2", Add(-1)), ("cash/r0/m0", Add(1))]), Err(MayNotWrite));
    check(INSURER, "cash/r0/m2", None, Some(Add(0)), Err(MayNotWrite));
    check(INSURER, "cash/r0/m2", ABSENT, Some(Add(1)), Err(MayNotRead));
    check(INSURER, "visits/r0/m2", None, Some(Add(1)), Err(MayNotWrite));
    check(INSURER, "visits/r0/m0", None, Some(Add(1)), Ok(()));
}

#[test]
fn a_write_must_suit_the_kind_of_table() {
    check(INSURER, "note/r0/m0/1", None, Some(Add(1)), Err(WrongKind));
    check(INSURER, "cash/r0/m0", ABSENT, put("1000000"), Err(WrongKind));
    check(INSURER, "cash/r0/m0", None, Some(Delete), Err(WrongKind));
    check(INSURER, "visits/r0/m0", None, put("1"), Err(WrongKind));
}

#[test]
fn a_scan_needs_the_right_to_every_key_under_its_prefix() {
    for (author, prefix, expected) in [
        (INSURER, "case/r0/m0/", Ok(())),
        (HOSPITAL, "case/r0/m0/m2/", Ok(())),
        (HOSPITAL, "case/r0/m0/", Err(MayNotRead)),
        (HOSPITAL, "case/r0/m0/m3/", Err(MayNotRead)),
    ] {
        let draft = Draft { scans: vec![scan(prefix)], ..Draft::default() };
        assert_eq!(build(author, &draft).check(charter()), expected, "{prefix}");
    }
}

#[test]
fn each_limit_is_exact() {
    let values = |count: usize, bytes: usize| {
        verdict(
            (0..count).map(|id| (format!("note/r0/m0/{id}"), Write::Put(vec![0; bytes].into()))),
        )
    };
    let scans = |count| {
        let draft = Draft { scans: vec![scan("note/r0/m0/"); count], ..Draft::default() };
        build(INSURER, &draft).check(charter())
    };
    for (over, expected) in [(0, Ok(())), (1, Err(TooLarge))] {
        assert_eq!(values(1, limits::VALUE_BYTES + over), expected);
        assert_eq!(values(limits::PART_KEYS + over, 0), expected);
        assert_eq!(values(7 + over, limits::VALUE_BYTES), expected);
        assert_eq!(scans(limits::PART_SCANS + over), expected);
    }
}

#[test]
fn a_part_holds_its_own_shards_keys_once_each_and_in_order() {
    let (first, second) = (("visits/r0/m0", 1), ("cash/r0/m0", 0));
    assert_eq!(verdicts([(0, &forged(&[second, first], &[]))]), [Ok(())]);
    assert_eq!(verdicts([(0, &forged(&[first, second], &[]))]), [Err(Malformed)]);
    assert_eq!(verdicts([(0, &forged(&[first, first], &[]))]), [Err(Malformed)]);
    assert_eq!(verdicts([(0, &forged(&[], &[]))]), [Err(Malformed)]);
    assert_eq!(verdicts([(1, &forged(&[first], &[]))]), [Err(WrongShard)]);

    let mut idle = Contents::clone(&forged(&[first], &[]));
    idle.items[0].write = None;
    let idle = Part::new(idle);
    assert_eq!(verdicts([(0, &idle)]), [Err(Malformed)]);
    let elsewhere = Part::new(Contents { scans: vec![scan("note/r1/m0/")], ..Contents::default() });
    assert_eq!(verdicts([(0, &elsewhere)]), [Err(WrongShard)]);
}

#[test]
fn attack_01_a_shard_listed_twice_cannot_hide_a_phantom_debit() {
    let nets = [(0, 100), (0, -100)];
    let (credit, phantom) = (forged(&[("cash/r0/m0", 100)], &nets), forged(&[], &nets));
    let header = header_of(&[(0, &credit), (0, &phantom)]);
    assert_eq!(header.check(charter()), Err(Invalid::Header));
    assert_eq!(verdicts([(0, &credit)]), [Err(Unbalanced)]);
}

#[test]
fn attack_01_a_debit_cannot_be_left_to_a_shard_that_never_sees_it() {
    let credit = forged(&[("cash/r0/m0", 100)], &[(0, 100), (1, -100)]);
    assert_eq!(verdicts([(0, &credit)]), [Err(Unbalanced)]);
    let no_debit = forged(&[("visits/r1/m0", 1)], &[(0, 100), (1, -100)]);
    assert_eq!(verdicts([(0, &credit), (1, &no_debit)]), [Ok(()), Err(Unbalanced)]);
}

#[test]
fn attack_02_a_debit_in_one_table_funds_no_credit_in_another() {
    assert_eq!(verdict([("points/r0/m0", Add(-100)), ("cash/r0/m0", Add(100))]), Err(Unbalanced));
    assert_eq!(verdict([("points/r0/m0", Add(-100)), ("cash/r1/m0", Add(100))]), Err(Unbalanced));
    assert_eq!(verdict([("visits/r0/m0", Add(-100)), ("cash/r1/m0", Add(100))]), Err(Unbalanced));
}

#[test]
fn attack_02_amounts_cannot_wrap_or_overflow_a_counter() {
    let transfer = |amount: i64| {
        verdict([("cash/r0/m0", Add(amount.wrapping_neg())), ("cash/r0/m2", Add(amount))])
    };
    assert_eq!(transfer(limits::AMOUNT), Ok(()));
    for amount in [limits::AMOUNT + 1, i64::MAX, i64::MIN] {
        assert_eq!(transfer(amount), Err(Amount));
    }
    let wrapping = forged(&[("cash/r0/m0", 2)], &[(0, 2), (1, i64::MAX), (2, i64::MAX)]);
    assert_eq!(verdicts([(0, &wrapping), (1, &wrapping), (2, &wrapping)])[0], Err(Unbalanced));
}

#[test]
fn attack_03_a_write_once_record_can_only_be_created() {
    let key = "deed/r0/m0/1";
    check(INSURER, key, ABSENT, put("x"), Ok(()));
    check(INSURER, key, written(), None, Ok(()));
    for read in [None, written(), Some(Version::Adds(Digest::default()))] {
        check(INSURER, key, read, put("x"), Err(WriteOnce));
    }
    for read in [None, ABSENT, written()] {
        check(INSURER, key, read, Some(Delete), Err(WriteOnce));
    }
}

#[test]
fn attack_33_two_parts_cannot_carry_different_nets() {
    let first = forged(&[("cash/r0/m0", 100)], &[(0, 100), (1, -100)]);
    let second = forged(&[("cash/r1/m0", 100)], &[(0, -100), (1, 100)]);
    assert_eq!(verdicts([(0, &first), (1, &second)]), [Ok(()), Err(Unbalanced)]);
    assert_eq!(verdicts([(1, &second), (0, &first)]), [Ok(()), Err(Unbalanced)]);
}

#[test]
fn a_header_must_come_from_this_consortium_and_its_time() {
    let (ours, founded) = (terms().consortium, terms().founded);
    let check = |consortium, author, ts| {
        let parts = vec![(ShardId(0), Digest::default())];
        Header::new((consortium, 1), MemberId(author), ts, parts, Digest::default())
            .check(charter())
    };
    let mut theirs = ours;
    theirs.0[0] ^= 1;
    assert_eq!(check(ours, 5, founded), Ok(()));
    assert_eq!(check(theirs, 5, founded), Err(Invalid::Header));
    assert_eq!(check(ours, 6, founded), Err(Invalid::Header));
    assert_eq!(check(ours, 5, Timestamp(founded.0 - 1)), Err(Invalid::Header));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4_000))]

    /// The amounts are small, so that the nets are often right by chance.
    #[test]
    fn whatever_nets_are_claimed_no_money_is_made(
        adds in [-1..=1i64, -1..=1i64],
        nets in prop::collection::vec((0..3u16, -1..=1i64), 0..4),
    ) {
        let first = forged(&[("cash/r0/m0", adds[0])], &nets);
        let second = forged(&[("cash/r1/m0", adds[1])], &nets);
        let accepted = verdicts([(0, &first), (1, &second)]) == [Ok(()), Ok(())];
        prop_assert!(!accepted || adds[0] + adds[1] == 0);
    }
}
