use std::sync::Arc;

use ledgerline_protocol::{Contents, Epoch, Item, Timestamp};

use super::*;
use crate::state::map_store::Map;
use crate::state::schema::{self, DATA, Stored};
use crate::state::{Bill, Handle, LastWrite};

const KEY: &str = "t/g/key";

fn at(ts: u64) -> Stamp {
    Stamp { ts: Timestamp(ts), ..Stamp::default() }
}

fn part(item: Item) -> Arc<Part> {
    Arc::new(Part::new(Contents { items: vec![item], ..Contents::default() }))
}

fn put(value: &str) -> Option<Write> {
    Some(Write::Put(value.into()))
}

fn ledger_with(locks: &[(u64, Option<Write>, Lock)]) -> Ledger<Map> {
    let mut ledger = Ledger::open(Map::default(), 0);
    for (ts, write, lock) in locks {
        let part = part(Item::new(KEY, None, write.clone()));
        ledger.keys.change(at(*ts), (&part, None), &mut Handle::default(), Lock::None, *lock);
    }
    ledger
}

/// For a part at 5, of which a reader has just given its word: its locks, and whether its claim is believed.
fn survey(ledger: &Ledger<Map>, item: Item) -> (Quick, bool) {
    let part = part(item);
    let word = ledger.sealed_rows().look(part.claims(), &Bill::new(0, None)).ok();
    let Survey { locks, believed } = ledger.survey((at(5), &part, &Descriptor::of(&part)), word);
    (locks, believed.rest(part.claims()).next().is_none())
}

fn reads(version: Version) -> Item {
    Item::new(KEY, Some(version), None)
}

#[test]
fn a_survey_passes_only_locks_that_do_not_conflict_and_commits_that_came_before() {
    let (add, follows) = (Some(Write::Add(1)), Quick::Yes { follows_commits: true });
    for (theirs, lock, expected) in [
        ((4, put("")), Lock::Committed, follows),
        ((6, put("")), Lock::Committed, Quick::AskExactly),
        ((4, None), Lock::Prepared, Quick::AskExactly),
        ((6, None), Lock::Queued, Quick::AskExactly),
        ((6, add.clone()), Lock::Prepared, Quick::UNUSED),
    ] {
        // A key with one user is kept in another way than one with two.
        let locks = [(theirs.0, theirs.1, lock), (1, add.clone(), Lock::Committed)];
        for users in 1..=2 {
            let (found, _) =
                survey(&ledger_with(&locks[..users]), Item::new(KEY, None, add.clone()));
            assert_eq!(found, expected, "{locks:?}");
        }
    }
}

#[test]
fn a_survey_believes_only_a_true_quote_of_the_newest_unsealed_write() {
    let ledger = ledger_with(&[(3, put("a=3"), Lock::Committed), (2, put("a=2"), Lock::Committed)]);
    let quotes =
        |ts, quote: &str| Item { quote: Some(quote.into()), ..reads(Version::Written(at(ts))) };
    let items = [quotes(3, "a=3"), quotes(3, "a=2"), quotes(2, "a=3"), reads(Version::Absent)];
    assert_eq!(items.map(|item| survey(&ledger, item).1), [true, false, false, false]);

    let ledger =
        ledger_with(&[(2, put(""), Lock::Committed), (3, Some(Write::Delete), Lock::Committed)]);
    let items = [Version::Absent, Version::Written(at(2)), Version::Written(at(3))].map(reads);
    assert_eq!(items.map(|item| survey(&ledger, item).1), [true, false, false]);

    let ledger = ledger_with(&[(3, Some(Write::Add(1)), Lock::Committed)]);
    assert!(!survey(&ledger, reads(Version::Absent)).1);
}

#[test]
fn a_survey_believes_no_unsealed_write_that_the_spill_the_store_or_the_history_may_have_overtaken()
{
    let is_believed_after = |change: &dyn Fn(&mut Ledger<Map>)| {
        let mut ledger = ledger_with(&[(3, put(""), Lock::Committed)]);
        change(&mut ledger);
        survey(&ledger, reads(Version::Written(at(3)))).1
    };
    let sealed = |ts| [(Key::from(KEY), LastWrite::of(Epoch(1), &[at(ts)], 0, &Write::Delete))];
    assert!(is_believed_after(&|it| it.note_written(sealed(2))));
    assert!(!is_believed_after(&|it| it.note_written(sealed(4))));
    assert!(!is_believed_after(&|it| it.note_spilled_write(&KEY.into())));
    assert!(!is_believed_after(&|it| it.write_copied(
        ledgerline_samples::charter(),
        Epoch(2),
        Vec::new()
    )));
}

#[test]
fn a_survey_believes_no_add_to_a_counter_that_has_lost_a_sealed_one() {
    let (mut ledger, add) = (ledger_with(&[]), Write::Add(1));
    let row = Stored::after(None, at(2), &add).unwrap();
    ledger.write(vec![schema::put(schema::keyed(DATA, KEY), &row)]);
    let believed = [2, 3].map(|ts| {
        ledger.note_written([(Key::from(KEY), LastWrite::of(Epoch(1), &[at(ts)], 0, &add))]);
        survey(&ledger, Item::new(KEY, None, Some(add.clone()))).1
    });
    assert_eq!(believed, [true, false]);
}
