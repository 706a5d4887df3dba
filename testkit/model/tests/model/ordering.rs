use ledgerline_model::ordering::Op::{self, Add, Delete, Put, Read, Skip};
use ledgerline_model::ordering::{Ordering, Rules};

use crate::{fails, holds};

const BUILT: Rules = Rules::BUILT;

const CONTRADICTS: &str = "a reader contradicts the snapshots";
const STALE: &str = "a reader misses what was saved before it began";
const UNTIMELY: &str = "no serial order fits real time";

const BOTH: [bool; 2] = [true, true];
const FIRST: [bool; 2] = [true, false];
const SECOND: [bool; 2] = [false, true];

const ON_RECORD: &[Op] = &[Skip, Read, Put, Delete];
const ON_COUNTER: &[Op] = &[Skip, Read, Add];

/// Strict serializability is demanded, whatever the clocks say.
fn ordering(rules: Rules, writers: &[[Op; 2]], readers: &[[bool; 2]]) -> Ordering {
    let (writers, readers) = (writers.to_vec(), readers.to_vec());
    Ordering { rules, writers, readers, clocks_agree: false, seals: false }
}

/// Every list of so many writers.
fn every(count: usize, on_first: &[Op], on_second: &[Op]) -> Vec<Vec<[Op; 2]>> {
    let pairs = on_first.iter().flat_map(|x| on_second.iter().map(|y| [*x, *y]));
    let writers: Vec<_> = pairs.filter(|ops| *ops != [Skip, Skip]).collect();
    (0..count).fold(vec![Vec::new()], |lists, _| {
        let longer = |list: Vec<_>| writers.iter().map(move |it| [&list[..], &[*it]].concat());
        lists.into_iter().flat_map(longer).collect()
    })
}

/// The first key comes and goes, and the second is written meanwhile.
const COMES_AND_GOES: [[Op; 2]; 3] = [[Put, Put], [Delete, Skip], [Skip, Put]];

/// A slow add that also writes a record, with a reader of that record before it and an add after.
const SLOW_ADD: [[Op; 2]; 3] = [[Skip, Read], [Add, Put], [Add, Skip]];

const ONE_ADD_EACH: [[Op; 2]; 2] = [[Add, Skip], [Skip, Add]];

#[test]
fn readers_of_records_are_strictly_serializable_whatever_the_clocks() {
    for writers in every(2, ON_RECORD, ON_RECORD) {
        holds(ordering(BUILT, &writers, &[BOTH]));
    }
    holds(ordering(BUILT, &COMES_AND_GOES, &[BOTH]));
    holds(ordering(BUILT, &[[Put, Skip], [Skip, Put]], &[BOTH, BOTH]));
}

#[test]
fn so_are_readers_of_counters() {
    for writers in every(2, ON_COUNTER, ON_RECORD) {
        holds(ordering(BUILT, &writers, &[BOTH]));
    }
    holds(ordering(BUILT, &SLOW_ADD, &[FIRST]));
    holds(ordering(BUILT, &ONE_ADD_EACH, &[BOTH]));
    holds(ordering(BUILT, &SLOW_ADD[1..], &[FIRST, SECOND]));
}

#[test]
#[ignore = "long"]
fn so_they_are_among_any_three_writers() {
    for writers in every(3, ON_RECORD, ON_RECORD) {
        holds(ordering(BUILT, &writers, &[BOTH]));
    }
    for writers in [ON_RECORD, ON_COUNTER].into_iter().flat_map(|it| every(3, ON_COUNTER, it)) {
        holds(ordering(BUILT, &writers, &[BOTH]));
    }
}

#[test]
#[ignore = "long"]
fn so_they_are_beside_a_second_reader() {
    for second in [BOTH, SECOND] {
        for writers in every(2, ON_RECORD, ON_RECORD) {
            holds(ordering(BUILT, &writers, &[BOTH, second]));
        }
        for writers in every(2, ON_COUNTER, ON_RECORD) {
            holds(ordering(BUILT, &writers, &[BOTH, second]));
        }
    }
}

#[test]
fn records_that_were_sealed_before_a_reader_began_need_no_mark_and_no_second_look() {
    let sealing =
        |rules, writers: &[_]| Ordering { seals: true, ..ordering(rules, writers, &[BOTH]) };
    for writers in every(2, ON_RECORD, ON_RECORD) {
        holds(sealing(BUILT, &[&[[Put, Put]], &writers[..]].concat()));
    }
    let whenever = Rules { seals_precede_the_reader: false, ..BUILT };
    fails(sealing(whenever, &[[Put, Put], [Put, Put]]), CONTRADICTS);
}

#[test]
fn a_check_must_heed_locks() {
    fails(ordering(Rules { checks_heed_locks: false, ..BUILT }, &[[Put, Skip]], &[FIRST]), STALE);
}

#[test]
fn a_check_must_leave_a_mark() {
    let traceless = Rules { checks_leave_marks: false, ..BUILT };
    fails(ordering(traceless, &[[Put, Skip], [Skip, Put]], &[BOTH]), CONTRADICTS);
}

#[test]
fn an_absence_among_several_keys_must_be_checked_twice() {
    let once = Rules { absences_are_checked_twice: false, ..BUILT };
    fails(ordering(once, &COMES_AND_GOES, &[BOTH]), UNTIMELY);
}

#[test]
fn a_check_that_reads_a_counter_must_be_repeated_if_it_involves_another_shard() {
    let once = Rules { such_checks_are_repeated: false, ..BUILT };
    fails(ordering(once, &ONE_ADD_EACH, &[BOTH]), UNTIMELY);
    fails(ordering(once, &[[Skip, Put], [Add, Skip], [Skip, Put]], &[BOTH]), UNTIMELY);
}

#[test]
fn records_cannot_be_read_at_a_time_since_stamps_do_not_follow_real_time() {
    let at_a_time = Rules { records_are_read_at_a_time: true, ..BUILT };
    fails(ordering(at_a_time, &[[Put, Skip], [Skip, Put]], &[BOTH]), UNTIMELY);
}

#[test]
fn nor_can_counters_even_if_adds_are_voted_in_order() {
    let at_a_time =
        Rules { counters_are_read_at_a_time: true, checks_read_counters: false, ..BUILT };
    fails(ordering(at_a_time, &[[Add, Skip], [Add, Skip]], &[FIRST]), UNTIMELY);
    let in_order = Rules { adds_are_voted_in_order: true, ..at_a_time };
    holds(ordering(in_order, &[[Add, Skip], [Add, Skip]], &[FIRST]));
    fails(ordering(in_order, &SLOW_ADD, &[FIRST]), UNTIMELY);
}

#[test]
fn basils_read_timestamps_are_strict_only_if_clocks_agree() {
    let basil = Rules { voted_reads_only_mark: true, ..BUILT };
    let writers = [[Skip, Put], [Read, Put], [Put, Skip]];
    holds(ordering(BUILT, &writers, &[]));
    fails(ordering(basil, &writers, &[]), UNTIMELY);
    holds(Ordering { clocks_agree: true, ..ordering(basil, &writers, &[]) });
}
