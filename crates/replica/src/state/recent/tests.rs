use std::borrow::Cow;
use std::collections::BTreeMap;

use ledgerline_protocol::{KeyRange, Timestamp};

use super::*;
use crate::io::StoreError;
use crate::state::map_store::Map;
use crate::state::ranges::Listed;

const ADDS_IN_AN_EPOCH: u64 = 20_000;
const EPOCHS: u64 = 30;

fn counter(number: u64) -> Key {
    format!("acct/m6/{number:07}").into()
}

fn write(epoch: u64, effect: Effect) -> LastWrite {
    let stamp = Stamp { ts: Timestamp(epoch), ..Stamp::default() };
    LastWrite { epoch: Epoch(epoch), stamp, effect }
}

fn advance(ledger: &mut Ledger<Map>, oldest: u64, in_memory: u64) {
    let mut watermarks = Watermarks::default();
    (watermarks.oldest.epoch, watermarks.in_memory.epoch) = (Epoch(oldest), Epoch(in_memory));
    ledger.advance_watermarks(watermarks);
}

/// Every add is to a new counter. The older watermark stays where the hold-up began.
fn after_a_hold_up(is_restart: bool) -> Ledger<Map> {
    let mut ledger = Ledger::open(Map::default(), 0);
    for epoch in 1..=EPOCHS {
        advance(&mut ledger, 0, if is_restart { EPOCHS } else { epoch } - 1);
        let numbers = (epoch - 1) * ADDS_IN_AN_EPOCH..epoch * ADDS_IN_AN_EPOCH;
        ledger.note_written(numbers.map(|it| (counter(it), write(epoch, Effect::Added))));
    }
    ledger
}

#[test]
fn the_counters_of_a_long_hold_up_do_not_fill_the_memory() {
    for is_restart in [false, true] {
        let Ledger { keys, .. } = after_a_hold_up(is_restart);
        assert_eq!(keys.last_writes_of(..).len(), ADDS_IN_AN_EPOCH as usize);
        assert!(keys.last_write(&counter(EPOCHS * ADDS_IN_AN_EPOCH - 1)).is_some());
    }
}

#[test]
fn yet_each_can_be_held_against_its_last_add() {
    let ledger = after_a_hold_up(false);
    let is_known = |number| ledger.last_add(&counter(number)).is_some();
    assert!((0..EPOCHS * ADDS_IN_AN_EPOCH).all(is_known), "bug 98: an add could hide a loss");
}

#[test]
fn a_last_add_is_not_lost_or_set_back_unseen() {
    for is_set_back in [false, true] {
        let mut ledger = Ledger::open(Map::default(), 0);
        advance(&mut ledger, 0, 2);
        ledger.note_written([(counter(0), write(1, Effect::Added))]);
        let earlier = ledger.store.rows().clone();
        // A copy that begins again repeats its writes.
        for epoch in [2, 1] {
            ledger.note_written([(counter(0), write(epoch, Effect::Added))]);
        }
        assert_eq!(ledger.last_add(&counter(0)).unwrap().epoch, Epoch(2));
        *ledger.store.rows() = if is_set_back { earlier } else { BTreeMap::new() };
        ledger.counter_to_add_to(&counter(0));
        assert_eq!(ledger.check(), Err(StoreError::LostScratch));
    }
}

/// The store has no row at all.
#[test]
fn a_key_or_a_range_is_held_against_the_last_write_wherever_that_lies() {
    let (key, range) = (Key::from("rec/r0/g/x"), KeyRange::prefix("rec/r0/g/"));
    for effects in [[Effect::Put, Effect::Deleted], [Effect::Deleted, Effect::Put]] {
        for (in_memory, watermark) in (0..4).flat_map(|it| (0..=it).map(move |other| (it, other))) {
            let mut ledger = Ledger::open(Map::default(), 0);
            // A copy that begins again repeats its writes.
            for (epoch, effect) in [1, 2].into_iter().zip(effects).cycle().take(4) {
                advance(&mut ledger, 0, in_memory);
                ledger.note_written([(key.clone(), write(epoch, effect))]);
            }
            let shows = |keys: &[Key], ranges: &[Found]| {
                let watermark = Epoch(watermark);
                ledger.shows_writes_after(watermark, keys.iter(), ranges, Reach::USUAL).unwrap()
            };
            let empty = Found {
                owned: ledgerline_protocol::Owned::ALL,
                range: &range,
                listed: Cow::Owned(Listed { records: Vec::new(), more: false, still_holds: true }),
            };
            let expected = effects[1] == Effect::Deleted || watermark >= 2;
            let shown = [shows(std::slice::from_ref(&key), &[]), shows(&[], &[empty])];
            assert_eq!(shown, [expected; 2], "{in_memory}, {watermark}");
            assert_eq!(ledger.check(), Ok(()));
        }
    }
}

#[test]
fn an_old_watermark_reads_little_however_long_the_hold_up_and_its_rows_go_with_it() {
    let mut ledger = after_a_hold_up(false);
    let (keys, little) = ([counter(0)], Reach::within(32 << 10, 1));
    assert!(!ledger.shows_writes_after(Epoch(0), keys.iter(), &[], little).unwrap());
    advance(&mut ledger, EPOCHS, EPOCHS);
    assert!(ledger.store().rows().is_empty());
}

/// No watermark moves, as in a store that is opened long after its last.
#[test]
fn recent_writes_keep_to_their_room_and_each_is_still_held_against_the_store() {
    let mut ledger = Ledger::open(Map::default(), 0);
    ledger.overflow.most_bytes = 1 << 20;
    let record = |epoch: u64, number: u64| Key::from(format!("rec/r0/g/{epoch}-{number}"));
    for epoch in 1..=EPOCHS {
        ledger.note_written((0..2_000).map(|it| (record(epoch, it), write(epoch, Effect::Put))));
        assert!(ledger.keys.last_writes_of(..).len() <= 16_000);
    }
    let shows =
        |key: Key| ledger.shows_writes_after(Epoch(0), [key].iter(), &[], Reach::USUAL).unwrap();
    assert!((1..=EPOCHS).all(|epoch| !shows(record(epoch, 0)) && shows(record(epoch, 2_000))));
    advance(&mut ledger, 1, 1);
    assert!(!ledger.store().rows().is_empty() && !ledger.has_writes_after(Epoch(1)));
    advance(&mut ledger, EPOCHS, EPOCHS);
    assert!(ledger.store().rows().is_empty() && ledger.has_writes_after(Epoch(EPOCHS)));
}
