use ledgerline_protocol::{KeyRange, Stamp, Timestamp, scan_version};

use super::*;
use crate::state::Watermarks;
use crate::state::map_store::Map;
use crate::state::schema::{self, DATA};

const KEY: &str = "t/g/key";

/// Whether each word, on an absence and on an empty range, is believed after a `change`.
fn are_believed_after(change: impl FnOnce(&mut Ledger<Map>)) -> [bool; 2] {
    let (mut ledger, bill) = (Ledger::open(Map::default(), 0), Bill::new(0, None));
    let scans = vec![Scan { range: KeyRange::prefix("t/g/"), version: scan_version(&[]) }];
    let check = Check::new(Timestamp(0), [(KEY.into(), Version::Absent)].into(), scans);
    let word = ledger.sealed_rows().look(check.claims(), &bill).unwrap();
    let reads = ledger.range_reads(&check.scans, Owned::ALL).unwrap();
    let ranges = reads.run(&check.scans, Owned::ALL, &bill).unwrap();
    change(&mut ledger);
    let keys = ledger.believe_keys(word, check.claims());
    let believed = ledger.believe_ranges(keys, &ranges, (&check.scans, Owned::ALL));
    [believed.rest(check.claims()).next().is_none(), believed.has_ranges()]
}

#[test]
fn a_word_covers_any_number_of_claims_and_never_a_false_one() {
    let (ledger, bill) = (Ledger::open(Map::default(), 0), Bill::new(0, None));
    let version = |it| if it == 70 { Version::Written(Stamp::default()) } else { Version::Absent };
    let reads = (0..100).map(|it| (format!("t/{it:02}").into(), version(it)));
    let check = Check::new(Timestamp(0), reads.collect(), Vec::new());
    let word = ledger.sealed_rows().look(check.claims(), &bill).unwrap();
    let rest = ledger.believe_keys(word, check.claims()).rest(check.claims());
    assert_eq!(Vec::from_iter(rest.map(|it| it.key.as_str())), ["t/06", "t/38", "t/70"]);
}

#[test]
fn words_are_believed_until_rows_are_copied_or_writes_leave_memory() {
    assert_eq!(are_believed_after(|_| ()), [true; 2]);
    let row = Stored::Record { stamp: Stamp::default(), value: "copied".into() };
    let copied = vec![schema::put(schema::keyed(DATA, KEY), &row)];
    assert_eq!(
        are_believed_after(|it| it.write_copied(ledgerline_samples::charter(), Epoch(0), copied)),
        [false; 2]
    );
    assert_eq!(are_believed_after(|it| it.empty_for_copy(Epoch(0))), [false; 2]);

    let mut watermarks = Watermarks::default();
    watermarks.in_memory.epoch = Epoch(1);
    assert_eq!(are_believed_after(|it| it.advance_watermarks(watermarks)), [false, true]);
    let spill = |ledger: &mut Ledger<Map>| {
        ledger.note_spilled_write(&KEY.into());
        ledger.write_spilled(Epoch(1), &Default::default());
    };
    assert_eq!(are_believed_after(spill), [false; 2]);
}
