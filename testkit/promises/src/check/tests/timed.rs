use super::feeds::{change, feed};
use super::*;
use crate::check::TIMED;

const THROUGH_A_DOOR: usize = 0;
const DURING_A_CHANGE: usize = 1;
const SNAPSHOT: usize = 2;
const REVISIT: usize = 3;

fn honest() -> Record {
    use {Answer::*, Purpose::*};
    let calls = vec![
        Call { door: Some(Door::Python), ..call(THROUGH_A_DOOR, (Contended, Conflict), &[], &[]) },
        call(DURING_A_CHANGE, (Private, Saved), &[], &[]),
        call(SNAPSHOT, (Snapshot(17 * MICROS), Read), &[], &[]),
        call(REVISIT, (Revisit(MICROS), Read), &[], &[]),
    ];
    let (feeds, second_act) =
        (vec![feed("rec", vec![change("rec/a", 11)])], Duration::from_secs(5));
    let stops = vec![Stop { replica: "s0-0".into(), span: seconds(40, 43), clean: true }];
    Record { calls, feeds, stops, second_act, calendar: calendar(), ..Record::default() }
}

#[test]
fn the_honest_record_keeps_every_promise() {
    keeps_what_an_empty_record_does_not(&honest(), &TIMED);
}

#[test]
fn a_call_late_or_undecided_which_the_untimed_checks_leave_alone() {
    for call in [THROUGH_A_DOOR, DURING_A_CHANGE] {
        let late = |record: &mut Record| record.calls[call].span.end += Duration::from_secs(5);
        catches_in(honest(), the_rest_end_too, late);
        let mut record = honest();
        record.calls[call].answer = Answer::Unknown;
        let checks = [the_rest_end_too, transactions_end, unopposed_are_saved];
        assert_eq!(checks.map(|check| check(&record).violations.len()), [1, 0, 0]);
    }
}

#[test]
fn a_late_http_request_wherever_it_comes_and_a_late_sum_unless_there_are_rivals() {
    let violations = |purpose, cuts: [u64; 2], end| {
        let mut record = honest();
        record.calls[THROUGH_A_DOOR] = Call {
            door: Some(Door::Http),
            span: seconds(0, end),
            further_requests: cuts.map(Duration::from_secs).into(),
            ..call(THROUGH_A_DOOR, (purpose, Answer::Saved), &[], &[])
        };
        the_rest_end_too(&record).violations.len()
    };
    assert_eq!(violations(Purpose::Contended, [3, 4], 8), 0);
    assert_eq!(violations(Purpose::Private, [3, 4], 8), 1);
    for cuts in [[6, 7], [1, 7], [1, 2]] {
        assert_eq!(violations(Purpose::Contended, cuts, 8), 1, "{cuts:?}");
    }
}

#[test]
fn a_snapshot_stale_or_refused() {
    catches_in(honest(), snapshots_are_on_offer, |record| {
        record.calls[SNAPSHOT].purpose = Purpose::Snapshot(9 * MICROS);
    });
    for call in [SNAPSHOT, REVISIT] {
        catches_in(honest(), snapshots_are_on_offer, |record| {
            record.calls[call].answer = Answer::Refused("not kept".into());
        });
    }
}

#[test]
fn a_late_change_unless_an_outage_came_before_it_was_due() {
    let violations = |span| {
        let mut record = honest();
        record.feeds[0].changes[0].arrived = Duration::from_secs(40);
        record.outages.push(Outage { shards: [0].into(), span, dark: None });
        feeds_keep_up(&record).violations.len()
    };
    assert_eq!([seconds(12, 14), seconds(22, 39)].map(violations), [0, 1]);
}

#[test]
fn a_late_change_or_a_stale_snapshot_with_four_replicas() {
    let with_four = || {
        let mut record = honest();
        record.outages.push(Outage { shards: [].into(), span: seconds(0, 60), dark: None });
        record
    };
    catches_in(with_four(), feeds_keep_up, |record| {
        record.feeds[0].changes[0].arrived = Duration::from_secs(40);
    });
    catches_in(with_four(), snapshots_are_on_offer, |record| {
        record.calls[SNAPSHOT].purpose = Purpose::Snapshot(9 * MICROS);
    });
}
