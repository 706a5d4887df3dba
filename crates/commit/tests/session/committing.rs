//! An author's way to a proof.

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Query, Reason, Reply, Request, ShardProof, Statement, Target, Write,
};
use ledgerline_samples::{
    INSURER, build, replica, signed, signed_from, verifier, viewpoint, viewpoint_after_restart,
};

use crate::script::*;

/// The seats whose acks prove the yes of shard 0.
fn signers(script: &Script) -> Vec<usize> {
    let ShardProof::Verdict(verdict) = &script.saved().0.shards[0] else { panic!("no verdict") };
    verdict.acks.signatures().map(|signature| signature.seat.index()).collect()
}

#[test]
fn each_shard_is_sent_its_own_part_and_no_other() {
    let script = Script::author();
    assert_eq!(script.sent.len(), 12);
    for (to, request) in &script.sent {
        let Request::Prepare { header, part } = request else { panic!("{request:?}") };
        assert!(header.names(to.shard, part));
    }
}

#[test]
fn four_acks_of_every_shard_commit_with_nothing_more_to_ask() {
    let mut script = Script::author();
    script.clear();
    script.commits(0, &ALL);
    script.commits(1, &[5, 3, 1]);
    script.step();
    assert_eq!(script.verifier.verifications(), 0, "nothing is verified before it is needed");
    script.commits(1, &[0]);
    script.step();

    assert!(script.saved().1);
    assert_eq!([0, 1].map(|shard| script.announced(shard)), [Some((Commit, Way::Macs)); 2]);
    assert_eq!((script.sent.len(), script.verifier.verifications()), (12, 4 + 4));
}

#[test]
fn a_shard_needs_no_announcement_of_its_own_verdict() {
    let writes = [("note/r0/m0/1".into(), Write::Delete)].into();
    let mut script = Script::idle();
    script.commit(build(INSURER, &Draft { writes, ..Draft::default() }));
    script.clear();
    script.commits(0, &FOUR);
    script.step();
    assert!(script.saved().1 && script.sent.is_empty());
}

#[test]
fn acks_decide_only_if_four_are_of_one_round() {
    let mut script = Script::author();
    script.commits(1, &FOUR);
    script.commits(0, &[0, 1, 2]);
    script.acks(0, &[4], 2);
    script.acks(0, &[5], 1);
    script.run(50);
    assert_eq!((script.announced(1), &script.done), (None, &vec![]));

    script.acks(0, &[0, 1, 5], 2);
    script.commits(0, &[0]);
    script.step();
    assert_eq!((signers(&script), script.saved().1), (vec![0, 1, 4, 5], false));
}

#[test]
fn votes_are_no_verdict_however_many_there_are() {
    for round in [0, 1] {
        let mut script = Script::author();
        let vote = Statement::Vote { stamp: script.header.stamp(), round };
        for shard in [0, 1] {
            script.acks_with(shard, &ALL, round, |ack| {
                let seat = ack.signed.signature.seat.index() as u64;
                ack.signed = signed(replica(shard, seat), vote);
            });
        }
        script.run(TIMEOUT_MS);
        assert_eq!(script.done, [Done::Unknown { header: script.header.clone() }]);
    }
}

#[test]
fn acks_that_are_out_of_step_are_kept_for_those_that_may_fit_them_and_no_one_is_blamed() {
    for (fifth, expected) in
        [(viewpoint(), [0, 1, 2, 4]), (viewpoint_after_restart(0), [1, 2, 3, 4])]
    {
        let mut script = Script::author();
        script.commits(1, &FOUR);
        script.commits(0, &[0, 1, 2]);
        script.acks_from(0, &[3], viewpoint_after_restart(0));
        script.clear();
        script.run(150);
        assert_eq!((&script.done, script.verifier.verifications()), (&vec![], 0));
        assert_eq!(script.asked(0, is_inquire), FOUR, "they may have the verdict by now");

        script.acks_from(0, &[4], fifth);
        script.step();
        assert_eq!(signers(&script), expected);
        assert_eq!(script.announced(1), Some((Commit, Way::Macs)));
    }
}

#[test]
fn an_ack_counts_only_from_its_own_signer_and_about_this_transaction() {
    let mut script = Script::author();
    let (header, mut other) = (script.header.clone(), script.header.stamp());
    other.ts = other.ts + ms(1);
    let of = |signer| Reply::Ack(Box::new(ack(signer, &header, 0, viewpoint())));
    script.commits(1, &ALL);
    script.commits(0, &[0, 1, 2, 2, 2]);
    script.say(0, &[3], |_| of(replica(0, 4)));
    script.say(0, &[4], |_| of(replica(1, 4)));
    script.acks_with(0, &[5], 0, |ack| {
        ack.signed = signed(replica(0, 5), Statement::Ack { stamp: other, round: 0 });
    });
    script.say(2, &ALL, |from| of(replica(0, from.seat.index() as u64)));
    script.run(TIMEOUT_MS);
    assert_eq!(script.done, [Done::Unknown { header: script.header.clone() }]);
    assert_eq!(script.announced(1), None);
}

#[test]
fn attack_29_a_bad_signature_is_dropped_and_spoils_no_later_batch() {
    let mut script = Script::author();
    for round in 0..3 {
        let before = script.verifier.verifications();
        script.forge(0, 0);
        script.commits(0, &[1, 2, 3]);
        script.commits(1, &ALL);
        script.step();
        assert_eq!(script.done, []);
        script.commits(0, &[5]);
        script.step();
        assert_eq!(signers(&script), [1, 2, 3, 5]);
        if round > 0 {
            assert_eq!(script.verifier.verifications() - before, 4 + 4);
        }
        script.commit_another();
    }
}

#[test]
fn a_verdict_that_two_show_is_taken_at_once_and_one_that_one_shows_after_a_wait_for_acks() {
    for (showers, wait_ms) in [(&[4, 5][..], 0), (&[5], 20)] {
        let mut script = Script::author();
        script.commits(1, &FOUR);
        script.shows(0, showers, 0, 4);
        script.step();
        assert_eq!(script.done.is_empty(), wait_ms > 0);
        script.run(wait_ms);
        assert!(script.saved().1);
        let announced = [0, 1].map(|shard| script.announced(shard).unwrap());
        assert_eq!(announced, [(Commit, Way::Macs), (Commit, Way::Verdicts)]);
    }
}

/// Or a liar could have the other shards verify signatures for every transaction.
#[test]
fn a_verdict_that_a_liar_shows_early_does_not_displace_the_macs() {
    let mut script = Script::author();
    script.commits(1, &FOUR);
    script.shows(0, &[5], 0, 4);
    script.run(5);
    script.commits(0, &FOUR);
    script.step();
    assert_eq!(script.announced(1), Some((Commit, Way::Macs)));
}

#[test]
fn a_verdict_of_three_acks_decides_nothing_and_hides_no_true_one() {
    let mut script = Script::author();
    script.commits(1, &FOUR);
    script.shows(0, &[0], 1, 3);
    script.run(50);
    assert_eq!(script.done, []);
    script.shows(0, &[0], 1, 3);
    script.shows(0, &[3], 2, 4);
    script.step();
    assert!(!script.saved().1);
}

#[test]
fn a_replica_that_signs_both_outcomes_is_accused_once() {
    let mut script = Script::author();
    script.clear();
    script.outcomes(0, &[2], Commit);
    script.outcomes(0, &[2, 2], Abort);
    script.step();
    assert_eq!(script.sent.len(), 5);
    for (_, request) in &script.sent {
        let Request::Accuse(contradiction) = request else { panic!("{request:?}") };
        assert_eq!(contradiction.verify(&mut verifier()), Ok(replica(0, 2)));
    }
}

#[test]
fn only_what_is_missing_is_sent_again_and_ever_less_often() {
    let mut script = Script::author();
    let id = script.header.id();
    script.commits(1, &FOUR);
    script.commits(0, &[0, 1, 2]);
    script.say(0, &[3], |_| Reply::Blocked { id });
    script.clear();
    script.run(150);
    assert_eq!(script.asked(0, is_prepare), [], "it may be on its way");
    assert_eq!(script.asked(0, is_inquire), FOUR, "they have the part already");
    assert!(script.asked(1, |_| true).is_empty());
    script.clear();
    script.run(200);
    assert_eq!(script.asked(0, is_inquire), ALL);
    script.say(0, &ALL, |_| Reply::Lacks { id });
    script.step();
    assert_eq!(script.asked(0, is_prepare), [4, 5]);

    script.run(TIMEOUT_MS);
    let repeats = script.asked(0, is_inquire).len() / ALL.len();
    assert!((5..10).contains(&repeats), "{repeats}");
    assert_eq!(script.asked(0, is_prepare), [4, 5]);
    assert_eq!(script.asked(1, is_prepare), []);
}

#[test]
fn a_large_part_is_not_sent_twice() {
    let writes = [("note/r0/m0/1".into(), Write::Put(vec![0; 1 << 20].into()))].into();
    let mut script = Script::idle();
    script.commit(build(INSURER, &Draft { writes, ..Draft::default() }));
    script.run(TIMEOUT_MS);
    assert_eq!(script.asked(0, is_prepare), ALL);
    assert!(!script.asked(0, is_inquire).is_empty());
}

#[test]
fn attack_31_an_author_that_was_denied_a_fourth_ack_still_gets_its_proof() {
    let mut script = Script::author();
    script.commits(0, &[0, 1, 2]);
    script.aborts(0, &[3], Reason::Overtaken);
    script.commits(1, &FIVE);
    script.outcomes(1, &[0, 1], Commit);
    script.step();
    assert_eq!([0, 1].map(|shard| script.announced(shard)), [Some((Commit, Way::Vouched)); 2]);
    assert_eq!(script.asked(0, is_inquire), ALL);
    script.run(3_000);
    assert_eq!(script.done, [], "committed, but there is no proof to show yet");

    script.receipt(0, 1, Commit);
    script.step();
    let shards = script.saved().0.shards;
    assert!(matches!(shards[..], [ShardProof::Receipt(_), ShardProof::Verdict(_)]));
}

#[test]
fn such_an_author_need_not_wait_for_the_seal_once_four_in_step_have_signed_the_outcome() {
    let mut script = Script::author();
    let outcome = Statement::Outcome { stamp: script.header.stamp(), decision: Commit };
    script.commits(1, &FIVE);
    script.outcomes(0, &[0, 1, 3], Commit);
    script.say(0, &[5], |from| {
        let mut forged = signed(from, outcome);
        forged.signature.batch.ed25519[40] ^= 1;
        Reply::Outcome(Box::new(forged))
    });
    script.step();
    assert_eq!(script.done, [], "three are no quorum");

    let restarted =
        |from| Reply::Outcome(signed_from(viewpoint_after_restart(0), from, outcome).into());
    script.say(0, &[4], restarted);
    script.run(150);
    assert_eq!(script.done, [], "nor are four that are out of step");

    script.say(0, &[0], restarted);
    script.step();
    let shards = script.saved().0.shards;
    assert!(matches!(shards[..], [ShardProof::Outcomes(_), ShardProof::Verdict(_)]));
}

#[test]
fn every_shard_whose_fourth_ack_turns_out_to_be_forged_is_asked_again_at_once() {
    let mut script = Script::author();
    for shard in [0, 1] {
        script.commits(shard, &[0, 1, 2]);
        // A good root is no cause to distrust it before the proof is made.
        script.acks_with(shard, &[5], 0, |ack| ack.signed.signature.path.siblings[0].0[0] ^= 1);
    }
    script.outcomes(1, &[0, 1], Commit);
    script.step();
    assert_eq!([0, 1].map(|shard| script.asked(shard, is_inquire)), [ALL; 2]);
}

#[test]
fn attack_31_an_author_that_paused_until_its_votes_were_pruned_still_gets_its_proof() {
    let mut script = Script::author();
    script.receipt(0, 3, Commit);
    script.run(1_000);
    assert_eq!(script.done, []);
    script.receipt(1, 4, Commit);
    script.step();
    assert!(script.saved().0.shards.iter().all(|it| matches!(it, ShardProof::Receipt(_))));
}

#[test]
fn a_cancelled_task_is_never_heard_of_again() {
    let mut script = Script::idle();
    let tag = script.session.commit(ledgerline_samples::payment(), script.deadline());
    script.step();
    script.commits(0, &ALL);
    script.commits(1, &ALL);
    script.session.cancel(tag);
    script.clear();
    script.run(2 * TIMEOUT_MS);
    assert_eq!((script.sent.len(), script.done.len(), script.session.in_flight()), (0, 0, 0));
}

/// Two acks are never needed, so a replica is judged by whether its own follows soon.
#[test]
fn a_replica_whose_acks_stay_away_is_still_sent_its_parts_but_is_not_asked_to_read() {
    let mut script = Script::author();
    for _ in 0..10 {
        assert_eq!(script.asked(0, is_prepare), ALL);
        (0..2).for_each(|shard| script.commits(shard, &FOUR));
        script.run(5);
        script.commits(0, &[4]);
        script.run(60);
        script.saved();
        script.commit_another();
    }
    for _ in 0..50 {
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
        let tag = script.session.read(query, Breadth::Narrow, script.deadline());
        script.run(1);
        script.session.cancel(tag);
    }
    let readers = script.asked(0, |it| matches!(it, Request::Read { .. }));
    assert_eq!([4, 5].map(|seat| readers.contains(&seat)), [true, false]);
}
