use super::*;
use crate::check::READS;
use crate::check::reads::*;

const FIRST_ADD: usize = 0;
const SECOND_ADD: usize = 1;
const TALLY: usize = 2;
const LATER_TALLY: usize = 3;
const LATE_ADD: usize = 4;
const OLD_WRITE: usize = 5;
const RECALL: usize = 6;
const TURN: usize = 7;
const LATER_RECALL: usize = 8;

fn honest() -> Record {
    use {Answer::*, Purpose::*};
    let add = |index, bit| dated(index, (Contended, Saved), &[], &[("sum", Write::Add(bit))]);
    let tally = |index| {
        let call = dated(index, (Tally, Read), &[("sum", Held::Total(3))], &[]);
        Call { attempts: vec![call.attempts[0].clone(); 4], ..call }
    };
    let recall = |index, value, writer: usize| Call {
        checked_at: Some(10 * writer as u64 * MICROS),
        ..dated(index, (Recall, Read), &[("x", text(value))], &[])
    };
    let calls = vec![
        add(FIRST_ADD, 1),
        add(SECOND_ADD, 2),
        tally(TALLY),
        tally(LATER_TALLY),
        add(LATE_ADD, 4),
        dated(OLD_WRITE, (Contended, Saved), &[], &[("x", put("old"))]),
        recall(RECALL, "old", OLD_WRITE),
        dated(TURN, (Turn, Saved), &[("x", text("old"))], &[("x", put("new"))]),
        recall(LATER_RECALL, "new", TURN),
    ];
    Record { calls, calendar: calendar(), ..Record::default() }
}

fn reads(record: &mut Record, call: usize, held: Held) {
    record.calls[call].attempts.last_mut().unwrap().reads[0].1 = held;
}

/// The second add lasts through both tallies, so that each may see it or not.
fn with_a_slow_add(first: i128, second: i128) -> Record {
    let mut record = honest();
    record.calls[SECOND_ADD].span = seconds(10, 35);
    reads(&mut record, TALLY, Held::Total(first));
    reads(&mut record, LATER_TALLY, Held::Total(second));
    record
}

#[test]
fn the_honest_record_keeps_every_promise_and_an_empty_one_keeps_none() {
    keeps_what_an_empty_record_does_not(&honest(), &READS);
    assert!(counters_are_strict(&with_a_slow_add(1, 3)).kept());
}

#[test]
fn a_total_that_is_stale_early_or_forged() {
    for total in [0, 1, 7, 11, -3] {
        catches_in(honest(), counters_are_strict, |it| reads(it, LATER_TALLY, Held::total(total)));
    }
}

#[test]
fn a_total_that_goes_back() {
    catches_in(with_a_slow_add(3, 1), counters_are_strict, |_| ());
}

#[test]
fn a_total_with_an_add_but_not_one_that_was_saved_before_it_began() {
    catches_in(honest(), counters_are_strict, |record| {
        record.calls[TALLY].span = seconds(0, 21);
        reads(record, TALLY, Held::Total(2));
    });
}

#[test]
fn two_totals_that_each_lack_an_add_of_the_other() {
    catches_in(with_a_slow_add(1, 2), counters_are_strict, |record| {
        record.calls[..LATE_ADD].iter_mut().for_each(|call| call.span = seconds(0, 35));
    });
}

#[test]
fn a_sealed_record_that_was_overwritten_or_seen_to_be() {
    catches_in(honest(), sealed_reads_are_strict, |it| reads(it, LATER_RECALL, text("old")));
    catches_in(honest(), sealed_reads_are_strict, |it| reads(it, RECALL, Held::Nothing));
    catches_in(honest(), sealed_reads_are_strict, |record| {
        record.calls[TURN].span = seconds(55, 90);
        reads(record, RECALL, text("new"));
        reads(record, LATER_RECALL, text("old"));
    });
}

#[test]
fn a_turn_that_misses_an_update_or_never_comes() {
    catches_in(honest(), turns_lose_no_update, |record| reads(record, TURN, Held::Nothing));
    catches_in(honest(), transactions_end, |record| {
        record.second_act = Duration::MAX;
        record.calls[TURN].span = seconds(70, 76);
    });
}
