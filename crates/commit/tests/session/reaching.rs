//! Telling whether a shard has its quorum, and aiming a timestamp.

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Epoch, FeedQuery, Health, Phase, Place, Query, Refusal, Reply, Request, ShardId, Subject,
    Target, Timestamp,
};
use ledgerline_samples::{TS, charter, replica};

use crate::script::*;

fn is_probe(request: &Request) -> bool {
    matches!(request, Request::Health { .. })
}

fn reachable(script: &mut Script) -> bool {
    script.session.reachable(ShardId(0), script.now)
}

fn answer_probes(script: &mut Script, seats: &[u64], phase: Phase) {
    let (closed, applied, transactions, undecided, verifications, events, contradictions) =
        Default::default();
    let health = Box::new(Health {
        levels: ledgerline_protocol::Levels::BUILT,
        ready: phase == Phase::Serving,
        fence: Default::default(),
        charter: 1,
        phase,
        clock: TS,
        closed,
        applied,
        transactions,
        undecided,
        stranded: Vec::new(),
        verifications,
        peer_starts: [0; 6],
        events,
        contradictions,
    });
    script.say(0, seats, |_| Reply::Health { tag: 0, health: health.clone() });
}

#[test]
fn a_shard_with_three_replicas_down_is_unreachable_until_one_is_serving() {
    let mut script = Script::idle();
    [3, 4].into_iter().for_each(|seat| script.session.connected(replica(0, seat), false));
    assert!(reachable(&mut script));
    script.session.connected(replica(0, 5), false);
    assert!(!reachable(&mut script));

    script.run(1);
    assert_eq!(script.asked(0, is_probe), [3, 4, 5]);
    answer_probes(&mut script, &[4], Phase::Starting);
    assert!(!reachable(&mut script));
    answer_probes(&mut script, &[4], Phase::Serving);
    assert!(reachable(&mut script));
}

#[test]
fn an_outage_is_remembered_for_the_requests_that_sat_it_out_and_no_others() {
    let mut script = Script::idle();
    let has_lacked = |script: &Script, since| script.session.has_lacked_quorum(ShardId(0), since);
    let before = script.now;
    script.step();
    answer_probes(&mut script, &[0, 1], Phase::Isolated);
    assert!(!has_lacked(&script, before));
    answer_probes(&mut script, &[2], Phase::Isolated);
    assert!(has_lacked(&script, before));
    script.run(100);
    answer_probes(&mut script, &[0, 1, 2], Phase::Serving);
    script.run(1);
    assert!(has_lacked(&script, before) && !has_lacked(&script, script.now));
}

#[test]
fn any_number_can_wait_for_a_quorum_on_one_round_of_probes() {
    let mut script = Script::idle();
    [3, 4, 5].into_iter().for_each(|seat| script.session.connected(replica(0, seat), false));
    script.session.await_quorum(ShardId(0), script.now + ms(100));
    for _ in 0..100 {
        script.session.await_quorum(ShardId(0), script.deadline());
    }
    script.run(200);
    assert_eq!((script.sent.len(), &script.done[..]), (3, &[Done::Quorum(false)][..]));

    script.run(3_000);
    script.clear();
    script.run(250);
    assert_eq!(script.asked(0, is_probe), [3, 4, 5]);
    answer_probes(&mut script, &[4], Phase::Serving);
    script.run(25);
    assert_eq!(script.done, vec![Done::Quorum(true); 100]);
}

#[test]
fn silent_replicas_count_as_gone_only_if_they_ignore_probes_too() {
    for answers_probes in [true, false] {
        let mut script = Script::author();
        script.commits(0, &[0, 1, 2]);
        for _ in 0..20 {
            script.run(100);
            if answers_probes {
                answer_probes(&mut script, &[3, 4, 5], Phase::Serving);
            }
        }
        assert_eq!(reachable(&mut script), answers_probes);
    }
}

#[test]
fn probing_stops_when_no_one_needs_the_shard() {
    let mut script = Script::author();
    script.run(2 * TIMEOUT_MS);
    assert!(!script.asked(0, is_probe).is_empty());
    assert_eq!(script.session.next_wake(), Timestamp::NEVER);
}

#[test]
fn the_lead_starts_at_nothing_and_grows_but_stays_within_the_horizon() {
    let session = Script::idle().session;
    let leads = [0, 1, 2, 3, u32::MAX].map(|attempt| session.aim(TS, attempt).since(TS));
    assert!(leads[0].is_zero() && leads.is_sorted_by(|a, b| a < b));
    assert!(leads[4] < charter().timing().horizon() / 2);
}

#[test]
fn a_timestamp_goes_back_to_the_reads_but_leaves_half_of_the_grace() {
    let (session, grace) = (Script::idle().session, charter().timing().grace());
    let aims = [TS + grace, TS - grace / 4, TS - grace].map(|at| session.aim_back(TS, at));
    assert_eq!(aims, [TS, TS - grace / 4, TS - grace / 2]);
}

#[test]
fn a_replica_that_has_yet_to_reach_a_seal_is_not_taken_to_be_out_of_service() {
    let is_reachable_after_refusing = |query: &Query, has_ended: bool| {
        let mut script = Script::idle();
        [3, 5].into_iter().for_each(|seat| script.session.connected(replica(0, seat), false));
        let tag = script.session.read(query.clone(), Breadth::Wide, script.deadline());
        script.step();
        if has_ended {
            script.session.cancel(tag);
        }
        let (subject, refusal) = (Subject::Tag(tag), Refusal::NotReady);
        script.say(0, &[4], |_| Reply::Refused { subject, refusal });
        reachable(&mut script)
    };
    let present = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    let snapshot = Query { at: Some(Epoch(9)), ..present.clone() };
    let (prefix, from) = ("note/r0".into(), Place { epoch: Epoch(9), after: None });
    let changes = FeedQuery { shard: ShardId(0), prefix, from, through: Epoch(9) };
    let feed = Query { target: Target::Changes(Box::new(changes)), at: None };

    assert!(!is_reachable_after_refusing(&present, false));
    for query in [snapshot, feed] {
        assert!(is_reachable_after_refusing(&query, false));
        assert!(is_reachable_after_refusing(&query, true));
    }
}

#[test]
fn replicas_that_are_late_with_one_ack_are_not_taken_for_absent_while_they_answer_others() {
    for answers_others in [false, true] {
        let mut script = Script::author();
        script.run(60);
        script.step();
        if answers_others {
            script.say(0, &ALL, |_| Reply::Parked { tag: 1 });
        }
        script.run(60);
        let probed = script.asked(0, |it| matches!(it, Request::Health { .. }));
        assert_eq!(probed.is_empty(), answers_others);
    }
}
