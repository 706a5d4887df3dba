//! Honest members at the same records, where every shard has its quorum.

use ledgerline_client::Error;
use ledgerline_protocol::{Draft, MemberId, Version};
use ledgerline_sim::{Ticket, ms, replica};
use rand::RngExt;

use crate::{calls, errors};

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

#[test]
#[should_panic(expected = "bug 166:")]
fn four_members_that_keep_putting_a_record_starve_no_one_who_reads_it() {
    const KEY: &str = "rec/r0/busy/x";
    let (mut calls, mut puts) = (calls(1, 8, 10), [None::<Ticket>; 4]);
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
    assert_eq!(errors(&calls.finish()), [], "bug 166: its read is stale at every vote");
}

#[test]
#[should_panic(expected = "bug 168:")]
fn calls_that_each_update_two_busy_records_are_saved_at_70_ms() {
    let mut calls = calls(1, 40, 70);
    for _ in 0..20_000 {
        if calls.random.random_ratio(100, 1_000) {
            let [member, first, step] = [40, 40, 39].map(|it| calls.random.random_range(0..it));
            let records = [first, (first + 1 + step) % 40];
            calls.start_updating(2, member, records.map(|it| format!("rec/r0/busy/{it}")));
        }
        calls.tick();
    }
    let ended = calls.finish();
    let failed = errors(&ended).len();
    assert!(failed <= ended.len() / 1_000, "bug 168: {failed} of {} failed", ended.len());
}
