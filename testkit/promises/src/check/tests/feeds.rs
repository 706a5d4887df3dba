use super::*;
use crate::check::FEEDS;
use crate::check::feeds::*;

const MINE: &str = "claim/r0/ada/m12/m0/1";
const THEIRS: &str = "claim/r0/ada/m13/m0/1";
const RECORDS: usize = 0;
const CLAIMS: usize = 1;
const LONE_READ: usize = 3;

/// It arrives 3 seconds after its epoch.
pub fn change(key: &str, epoch: u64) -> Change {
    Change { key: key.into(), epoch, arrived: Duration::from_secs(epoch + 3), ..Change::default() }
}

pub fn feed(prefix: &str, changes: Vec<Change>) -> Feed {
    let (prefix, live) = (prefix.into(), seconds(0, 100));
    Feed { door: Door::Rust, member: 12, prefix, live, changes, errors: Vec::new() }
}

fn honest() -> Record {
    use {Answer::*, Purpose::*};
    let create = |key| (key, Write::Create("bill".into()));
    let first = [("rec/a", put("one")), ("rec/b", Write::Delete), create(MINE), create(THEIRS)];
    let calls = vec![
        dated(0, (Contended, Saved), &[], &first),
        dated(1, (Contended, Saved), &[], &[("rec/a", put("two")), ("receipt/a", put("two"))]),
        dated(2, (Abandoned, Unknown), &[], &[("rec/a", put("dropped"))]),
        dated(LONE_READ, (LoneRead, Read), &[("rec/a", text("two"))], &[]),
    ];
    let resumed = Change { resumed: true, ..change("rec/a", 11) };
    let claim = Change { value: Some("bill".into()), writer: Some([0; 32]), ..change(MINE, 1) };
    let records = feed("rec", vec![change("rec/a", 1), change("rec/b", 1), resumed]);
    let feeds = vec![records, feed("claim/r0/", vec![claim])];
    Record { calls, feeds, calendar: calendar(), ..Record::default() }
}

#[track_caller]
fn catches(check: Check, feed: usize, doctor: impl FnOnce(&mut Vec<Change>)) {
    catches_in(honest(), check, |record| doctor(&mut record.feeds[feed].changes));
}

#[test]
fn the_honest_record_keeps_every_promise() {
    keeps_what_an_empty_record_does_not(&honest(), &FEEDS);
}

#[test]
fn a_change_hidden_repeated_misdated_or_of_an_aborted_transaction() {
    catches(feeds_are_exact, RECORDS, |changes| drop(changes.remove(1)));
    catches(feeds_are_exact, RECORDS, |changes| drop(changes.pop()));
    catches(feeds_are_exact, RECORDS, |changes| changes.push(change("rec/a", 11)));
    catches(feeds_are_exact, RECORDS, |changes| changes[2].epoch = 12);
    catches(feeds_are_exact, RECORDS, |changes| changes.push(change("rec/a", 21)));
    catches(feeds_are_exact, RECORDS, |changes| changes.push(change("receipt/a", 11)));
}

#[test]
fn a_value_or_writer_forged_missing_or_out_of_place() {
    catches(feeds_are_exact, CLAIMS, |changes| changes[0].value = Some("forged".into()));
    catches(feeds_are_exact, CLAIMS, |changes| changes[0].value = None);
    catches(feeds_are_exact, CLAIMS, |changes| changes[0].writer = Some([9; 32]));
    catches(feeds_are_exact, RECORDS, |changes| changes[0].value = Some("one".into()));
}

#[test]
fn keys_or_epochs_out_of_order_but_only_within_a_shard() {
    catches(feeds_are_ordered, RECORDS, |changes| changes.swap(0, 1));
    catches(feeds_are_ordered, RECORDS, |changes| changes.swap(1, 2));
    let mut record = honest();
    record.feeds[RECORDS].changes[1].shard = 1;
    record.feeds[RECORDS].changes.swap(1, 2);
    assert!(feeds_are_ordered(&record).kept());
}

#[test]
fn a_cursor_that_is_turned_down() {
    catches_in(honest(), cursors_resume, |record| {
        record.feeds[CLAIMS].errors.push("expired".into())
    });
}

#[test]
fn the_claim_of_another_hospital() {
    catches(feeds_leak_nothing, CLAIMS, |changes| changes.push(change(THEIRS, 1)));
}

#[test]
fn a_read_that_is_behind_the_feed() {
    for held in [text("one"), Held::Nothing] {
        catches_in(honest(), reads_follow_the_feed, |record| {
            record.calls[LONE_READ].attempts[0].reads[0].1 = held;
        });
    }
}
