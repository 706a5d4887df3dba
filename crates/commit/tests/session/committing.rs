//! An author's way to a proof.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Evidence, Garbled, Reason, Reply, Request, ShardProof, Statement, Write,
};
use ledgerline_samples::{INSURER, build, mac_keys, replica, reply, verifier};

use crate::script::*;

/// Takes the transaction through the slow path, with two seats of shard 0 silent.
fn commit_without_two(script: &mut Script) {
    script.commits(0, &FOUR);
    script.commits(1, &ALL);
    script.run(30);
    script.confirms(&FIVE, 0, Commit);
    script.step();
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
fn six_votes_of_every_shard_commit_on_the_fast_path() {
    let mut script = Script::author();
    script.commits(0, &ALL);
    script.commits(1, &FIVE);
    script.step();
    assert_eq!(script.verifier.verifications(), 0, "nothing is verified before it is needed");
    script.commits(1, &[5]);
    script.step();

    assert!(script.saved().1);
    assert_eq!(script.announced(), Some((Commit, Path::Fast)));
    assert_eq!(script.logged(), None);
    assert_eq!(script.verifier.verifications(), 12);
}

#[test]
fn the_slow_path_verifies_and_sends_no_more_than_it_needs() {
    let mut script = Script::author();
    commit_without_two(&mut script);

    let (proof, fast) = script.saved();
    assert!(!fast);
    let log = usize::from(script.log_shard());
    assert_eq!(proof.shards[log], ShardProof::Confirmed);
    assert!(matches!(&proof.shards[1 - log], ShardProof::Votes(votes) if votes.first.0.len() == 4));
    assert!(
        matches!(&proof.finality, Some(Evidence::Slow { confirmations: it, .. }) if it.0.len() == 4)
    );
    assert_eq!(script.announced(), Some((Commit, Path::Slow)));
    assert_eq!(script.verifier.verifications(), 4 + 4);
}

#[test]
fn a_sixth_vote_is_waited_for_until_it_has_lapsed_twice_and_again_once_it_has_come() {
    let waits = |script: &mut Script| {
        script.run(60);
        script.commit_another();
        script.commits(0, &FIVE);
        script.commits(1, &ALL);
        script.step();
        script.logged().is_none()
    };
    let mut script = Script::author();
    commit_without_two(&mut script);
    assert!(waits(&mut script));
    commit_without_two(&mut script);
    assert!(!waits(&mut script));
    script.commits(0, &[5]);
    script.step();
    assert!(script.saved().1, "a sixth vote still opens the fast path");
    assert!(waits(&mut script));
}

#[test]
fn lapses_in_one_hiccup_count_once() {
    let mut script = Script::author();
    for _ in 0..10 {
        script.commits(0, &FIVE);
        script.commits(1, &FIVE);
        script.step();
        assert_eq!(script.logged(), None, "the sixth is still waited for");
        script.confirms(&FIVE, 0, Commit);
        script.step();
        script.saved();
        script.commit_another();
    }
}

#[test]
fn a_replica_that_keeps_lapsing_is_still_sent_its_part() {
    let mut script = Script::author();
    for _ in 0..10 {
        assert_eq!(script.asked(0, is_prepare), ALL);
        script.commits(0, &FIVE);
        script.commits(1, &ALL);
        script.confirms(&FIVE, 0, Commit);
        script.run(60);
        script.saved();
        script.commit_another();
    }
}

#[test]
fn the_slow_path_starts_as_soon_as_six_votes_cannot_be_had() {
    let mut script = Script::author();
    script.commits(0, &FOUR);
    script.commits(1, &FOUR);
    script.step();
    assert_eq!(script.logged(), None);
    script.aborts(0, &[5], Reason::StaleRead);
    script.step();
    assert_eq!(script.logged(), Some(Commit));
}

#[test]
fn confirmations_decide_only_if_four_of_the_log_shard_match_in_one_view() {
    let mut script = Script::author();
    script.commits(0, &FOUR);
    script.commits(1, &FOUR);
    script.confirms(&[0, 1, 2], 0, Commit);
    script.confirms(&[4], 1, Commit);
    script.confirms(&[5], 0, Abort);
    let (stamp, view, decision) = (script.header.stamp(), 0, Commit);
    script.sign(1 - script.log_shard(), &ALL, Statement::Confirm { stamp, view, decision });
    script.sign(script.log_shard(), &ALL, Statement::Ack { stamp, view, decision });
    script.run(50);
    assert_eq!((script.announced(), &script.done), (None, &vec![]));

    script.confirms(&[0, 1, 5], 1, Commit);
    script.step();
    assert!(matches!(script.saved().0.finality, Some(Evidence::Slow { view: 1, .. })));
}

#[test]
fn the_log_shard_is_asked_again_until_it_has_decided() {
    let mut script = Script::author();
    script.commits(0, &FOUR);
    script.commits(1, &FOUR);
    script.run(30);
    script.clear();
    script.run(150);
    assert_eq!(script.asked(script.log_shard(), is_log), ALL);

    script.outcomes(script.log_shard(), &[0, 4], Abort);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: None, refusal: None }]);
}

#[test]
fn a_vote_counts_only_from_its_own_signer_and_about_this_transaction() {
    let mut script = Script::author();
    let (header, vote) = (script.header.clone(), script.vote(Commit));
    let mut other = script.header.stamp();
    other.ts = other.ts + ms(1);
    script.commits(1, &ALL);
    script.commits(0, &[0, 1, 2, 2, 2]);
    script.say(0, &[3], |_| reply(replica(0, 4), &header, vote, None));
    script.say(0, &[4], |_| reply(replica(1, 4), &header, vote, None));
    script.sign(0, &[5], Statement::Vote { stamp: other, decision: Commit });
    script.commits(2, &ALL);
    script.run(TIMEOUT_MS);
    // Only the log shard can tell that seat 4's vote is not its own.
    assert!(script.sent.iter().any(|(_, request)| is_log(request)));
    for (to, request) in script.sent.iter().filter(|(_, request)| is_log(request)) {
        let Request::LogRelayed { votes, .. } = request else { panic!("{request:?}") };
        assert_eq!(votes.justifies(&header, mac_keys(*to)), Err(Garbled(vec![replica(0, 4)])));
    }
    assert_eq!(script.done, [Done::Unknown { header: script.header.clone() }]);
}

#[test]
fn attack_29_a_bad_signature_is_dropped_and_spoils_no_later_batch() {
    let mut script = Script::author();
    for round in 0..3 {
        let before = script.verifier.verifications();
        script.forge(0, 5, script.vote(Commit));
        script.commits(0, &FOUR);
        script.aborts(0, &[4], Reason::Overtaken);
        script.commits(1, &ALL);
        script.step();
        assert_eq!(script.logged(), Some(Commit));
        script.confirms(&FIVE, 0, Commit);
        script.step();
        assert!(!script.saved().1);
        if round > 0 {
            assert_eq!(script.verifier.verifications() - before, 4 + 4);
        }
        script.commit_another();
    }
}

#[test]
fn a_replica_that_votes_both_ways_is_accused_once() {
    let mut script = Script::author();
    script.clear();
    script.commits(0, &[2]);
    script.aborts(0, &[2, 2], Reason::Overtaken);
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
    let (id, by) = (script.header.id(), script.header.clone());
    script.commits(1, &FIVE);
    script.commits(0, &[0, 1, 2]);
    script.say(0, &[3], |_| Reply::Blocked { id, by: Some(by.clone()) });
    script.clear();
    script.run(150);
    assert_eq!(script.asked(0, is_prepare), [4, 5]);
    assert_eq!(script.asked(0, is_inquire), [3], "it has the part already");
    assert!(script.asked(1, |_| true).is_empty());

    script.run(TIMEOUT_MS);
    let repeats = script.asked(0, is_prepare).len() / 2;
    assert!((5..10).contains(&repeats), "{repeats}");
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
fn attack_31_an_author_that_was_denied_a_fourth_vote_still_gets_its_proof() {
    let mut script = Script::author();
    script.commits(0, &[0, 1, 2]);
    script.aborts(0, &[3], Reason::Overtaken);
    script.commits(1, &FIVE);
    script.outcomes(1, &[0, 1], Commit);
    script.step();
    assert_eq!(script.announced(), Some((Commit, Path::Vouched)));
    assert_eq!(script.asked(0, is_inquire), ALL);
    script.run(3_000);
    assert_eq!(script.done, [], "committed, but there is no proof to show yet");

    script.receipt(0, 1, Commit);
    script.step();
    let shards = script.saved().0.shards;
    assert!(matches!(shards[..], [ShardProof::Receipt(_), ShardProof::Votes(_)]));
}

#[test]
fn such_an_author_need_not_wait_for_the_seal_once_four_have_signed_the_outcome() {
    let mut script = Script::author();
    script.commits(0, &[0, 1, 2]);
    script.aborts(0, &[3, 4], Reason::Overtaken);
    script.commits(1, &FIVE);
    script.outcomes(1, &[0, 1], Commit);
    script.step();
    script.outcomes(0, &[0, 1, 3], Commit);
    script.forge(0, 5, Statement::Outcome { stamp: script.header.stamp(), decision: Commit });
    script.step();
    assert_eq!(script.done, [], "three are no quorum");

    script.outcomes(0, &[4], Commit);
    script.step();
    let shards = script.saved().0.shards;
    assert!(matches!(shards[..], [ShardProof::Outcomes(_), ShardProof::Votes(_)]));
}

#[test]
fn every_shard_whose_fourth_vote_turns_out_to_be_forged_is_asked_again_at_once() {
    let mut script = Script::author();
    for shard in [0, 1] {
        script.commits(shard, &[0, 1, 2]);
        // A good root is no cause to distrust it before the proof is made.
        let (header, vote) = (script.header.clone(), script.vote(Commit));
        script.say(shard, &[5], |liar| {
            let mut forged = reply(liar, &header, vote, None);
            if let Reply::Signed { signed, .. } = &mut forged {
                signed.signature.path.siblings[0].0[0] ^= 1;
            }
            forged
        });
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
    assert_eq!(script.saved().0.finality, None);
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

#[test]
fn busy_replicas_are_not_given_a_second_round_for_a_sixth_vote_that_is_no_later_than_usual() {
    let mut script = Script::author();
    script.run(90);
    (0..2).for_each(|shard| script.commits(shard, &FIVE));
    script.run(90);
    (0..2).for_each(|shard| script.commits(shard, &[5]));
    script.step();
    assert_eq!((script.logged(), script.saved().1), (None, true));
}
