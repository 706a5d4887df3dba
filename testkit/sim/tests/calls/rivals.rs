//! Honest members at the same records, where every shard has its quorum.

use std::collections::BTreeSet;

use ledgerline_client::Error;
use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Check, Draft, KeyRange, Level, MemberId, Query, Scan, Target, Use, Version,
    scan_version,
};
use ledgerline_sim::{Setup, Ticket, ms, replica};
use rand::RngExt;

use crate::calling::{Calls, Ended};
use crate::{calls, calls_in, errors};

/// Each race is seen by one replica, so no two give a reason for the abort. Bug 601.
#[test]
fn a_call_that_loses_every_race_among_four_replicas_ends_in_a_conflict() {
    const KEY: &str = "rec/r0/busy/x";
    let mut calls = calls(1, 200, 10);
    calls.world.crash(replica(0, 4));
    calls.start(0, [KEY.into()]);
    for time in 0..4_000 {
        if time % 20 == 0 {
            let mut draft = Draft::default();
            draft.reads.insert(KEY.into(), Version::Absent);
            let (rival, ts) = (MemberId(1 + time / 20 % 199), calls.world.now() + ms(100));
            let read = calls.world.build_at(rival, &draft, ts);
            calls.world.stall(&read, [replica(0, 0)]);
        }
        calls.tick();
    }
    assert_eq!(errors(&calls.finish()), [Error::Conflict]);
}

fn failures_beside_four_members_that_keep_putting(level: Level) -> Vec<Error> {
    const KEY: &str = "rec/r0/busy/x";
    let setup = Setup { level, ..Setup::default() };
    let (mut calls, mut puts) = (calls_in(setup, 10), [None::<Ticket>; 4]);
    for time in 0..12_000 {
        for (writer, put) in (0..).map(MemberId).zip(&mut puts) {
            if put.is_none_or(|it| calls.world.done(it).is_some()) {
                let submission = calls.world.put(writer, KEY, "blind");
                *put = Some(calls.world.start_commit(&submission));
            }
        }
        if [1_000, 4_000, 7_000].contains(&time) {
            calls.start(7, [KEY.into()]);
        }
        calls.tick();
    }
    errors(&calls.finish())
}

#[test]
fn four_members_that_keep_putting_a_record_starve_no_one_who_reads_it() {
    assert_eq!(failures_beside_four_members_that_keep_putting(Level::THIRD), []);
}

#[test]
#[should_panic(expected = "bug 166:")]
fn nor_do_they_at_level_2() {
    let failures = failures_beside_four_members_that_keep_putting(Level::SECOND);
    assert_eq!(failures, [], "bug 166: no call has priority below level 3");
}

fn two_shards(round_trip_ms: u64) -> Calls {
    let setup = Setup { shards: 2, members: 40, level: Level::THIRD, ..Setup::default() };
    calls_in(setup, round_trip_ms)
}

/// The updates that one record takes in a second, if some are always waiting and each also writes in another shard.
fn capacity(round_trip_ms: u64) -> f64 {
    let mut calls = two_shards(round_trip_ms);
    for time in 0..300 * round_trip_ms {
        if calls.open() < 4 {
            let member = calls.random.random_range(0..40);
            calls.start(member, ["rec/r0/busy/x".into(), format!("rec/r1/own/{time}")]);
        }
        calls.tick();
    }
    let saved = calls.finish().into_iter().filter(|it| it.result.is_ok());
    let times = BTreeSet::from_iter(saved.map(|it| it.called_at + it.took));
    (times.len() - 1) as f64 / times.last().unwrap().since(*times.first().unwrap()).as_secs_f64()
}

/// About 2,000 calls each update two of 40 records in two shards, in either order. Each record gets so many `per_s`.
fn update_pairs(round_trip_ms: u64, per_s: f64) -> Vec<Ended> {
    let (mut calls, per_ms) = (two_shards(round_trip_ms), per_s * 20.0 / 1_000.0);
    for _ in 0..(2_000.0 / per_ms) as u64 {
        if calls.random.random_bool(per_ms) {
            let [member, first, step] = [40, 40, 39].map(|it| calls.random.random_range(0..it));
            let records = [first, (first + 1 + step) % 40];
            calls.start_updating(2, member, records.map(|it| format!("rec/r{}/busy/{it}", it % 2)));
        }
        calls.tick();
    }
    calls.finish()
}

fn assert_pairs_are_saved_at_a_third_of_capacity(round_trip_ms: u64) {
    let capacity = capacity(round_trip_ms);
    let round_trips = 1_000.0 / round_trip_ms as f64 / capacity;
    let ended = update_pairs(round_trip_ms, capacity / 3.0);
    let failed = errors(&ended).len();
    println!(
        "{capacity:.1} a second, {round_trips:.2} round trips each; {failed} of {} failed",
        ended.len()
    );
    assert!(round_trips <= 3.5, "an update takes {round_trips} round trips");
    assert!(failed <= ended.len() / 1_000, "{failed} of {} failed", ended.len());
}

#[test]
fn calls_that_each_update_two_records_that_are_a_third_busy_are_saved_at_10_ms() {
    assert_pairs_are_saved_at_a_third_of_capacity(10);
}

#[test]
fn so_they_are_at_30_ms() {
    assert_pairs_are_saved_at_a_third_of_capacity(30);
}

#[test]
fn so_they_are_at_70_ms() {
    assert_pairs_are_saved_at_a_third_of_capacity(70);
}

/// Five updates a second are about all that a record takes at 70 ms.
#[test]
fn past_that_limit_they_end_as_conflicts_and_in_nothing_else() {
    let ended = update_pairs(70, 5.0);
    let errors = errors(&ended);
    println!("{} of {} failed", errors.len(), ended.len());
    assert!(errors.iter().all(|it| *it == Error::Conflict), "{errors:?}");
    assert!(errors.len() < ended.len() * 4 / 5);
}

fn wait_beside(calls: &mut Calls, ticket: Ticket, offer: impl Fn(&mut Calls)) -> Done {
    loop {
        if let Some(done) = calls.world.done(ticket) {
            return done.clone();
        }
        offer(calls);
        calls.tick();
    }
}

/// Reads and checks both `keys` with priority, for as long as a call may. Says whether that was cleared.
fn read_beside(calls: &mut Calls, keys: [&str; 2], offer: impl Fn(&mut Calls)) -> bool {
    let (reader, deadline) = (MemberId(39), calls.world.now() + ms(4_500));
    let wait = |calls: &mut Calls, ticket| wait_beside(calls, ticket, &offer);
    while calls.world.now() < deadline {
        calls.world.ask_for_priority(
            reader,
            u64::MAX,
            keys.map(|it| (it.into(), Use::Read)).into(),
        );
        let query = |key: &str| Query { target: Target::Key(key.into()), at: None };
        let tickets = keys.map(|key| calls.world.start_read(reader, query(key), Breadth::Wide));
        let versions =
            keys.into_iter().zip(tickets).map(|(key, ticket)| match wait(calls, ticket) {
                Done::Read(Ok(Answer::Entry(entry))) => Some((key.into(), entry.version())),
                _ => None,
            });
        let Some(reads) = versions.collect() else { continue };
        let ticket =
            calls.world.start_check(reader, Check::new(calls.world.now(), reads, Vec::new()));
        if let Done::Checked(Ok(_)) = wait(calls, ticket) {
            return true;
        }
    }
    false
}

/// Each of two records is offered so many updates a second, and can take 33.
fn reads_beside_updates(per_s: u32) -> [bool; 4] {
    let (mut calls, keys) = (two_shards(10), ["rec/r0/busy/x", "rec/r1/busy/y"]);
    let offer = |calls: &mut Calls| {
        if calls.random.random_ratio(2 * per_s, 1_000) {
            let (member, key) = (calls.random.random_range(0..39), calls.random.random_range(0..2));
            calls.start(member, [keys[key].into()]);
        }
    };
    for _ in 0..2_000 {
        offer(&mut calls);
        calls.tick();
    }
    [(); 4].map(|()| read_beside(&mut calls, keys, offer))
}

#[test]
fn records_whose_updates_keep_them_mostly_busy_can_be_read_together() {
    assert_eq!(reads_beside_updates(25), [true; 4]);
}

#[test]
#[should_panic(expected = "bug 590:")]
fn so_can_records_that_are_offered_more_updates_than_they_take() {
    assert_eq!(reads_beside_updates(100), [true; 4], "bug 590: their updates are always overdue");
}

/// Whether a scan with priority is cleared, beside a put every 20 ms to one of so many `keys` in its range.
fn scans_beside_puts(keys: u64) -> bool {
    const PREFIX: &str = "rec/r0/busy/";
    let (mut calls, reader) = (two_shards(10), MemberId(39));
    let offer = |calls: &mut Calls| {
        let time = calls.world.now().0 / 1_000;
        if time.is_multiple_of(20) {
            let put = calls.world.put(MemberId(0), &format!("{PREFIX}{}", time / 20 % keys), "");
            calls.world.start_commit(&put);
        }
    };
    for _ in 0..500 {
        offer(&mut calls);
        calls.tick();
    }
    let (range, deadline) = (KeyRange::prefix(PREFIX), calls.world.now() + ms(4_500));
    while calls.world.now() < deadline {
        calls.world.ask_for_priority(reader, u64::MAX, vec![(PREFIX.into(), Use::Scan)]);
        let target = Target::Range { range: range.clone().into(), limit: 1_000 };
        let ticket = calls.world.start_read(reader, Query { target, at: None }, Breadth::Wide);
        let Done::Read(Ok(Answer::Rows { rows, .. })) = wait_beside(&mut calls, ticket, offer)
        else {
            continue;
        };
        let scans = vec![Scan { range: range.clone(), version: scan_version(&rows) }];
        let check = Check::new(calls.world.now(), [].into(), scans);
        let ticket = calls.world.start_check(reader, check);
        if let Done::Checked(Ok(_)) = wait_beside(&mut calls, ticket, offer) {
            return true;
        }
    }
    false
}

#[test]
fn a_range_of_records_that_are_rewritten_all_the_time_can_be_scanned() {
    assert!(scans_beside_puts(10));
}

#[test]
#[should_panic(expected = "bug 680:")]
fn so_can_one_that_gets_new_records_all_the_time() {
    assert!(scans_beside_puts(u64::MAX), "bug 680: priority refuses no insert");
}
