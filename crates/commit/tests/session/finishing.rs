//! Finishing someone else's transaction from its header.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{Digest, Header, Reason, Refusal, Reply, ShardId, ShardProof, Timestamp};
use ledgerline_samples::{INSURER, TS, charter, receipt};

use crate::script::*;

#[test]
fn anyone_may_commit_within_the_grace() {
    let mut script = Script::finisher(Goal::Outcome);
    assert_eq!(
        (script.asked(0, is_inquire), script.asked(1, is_inquire)),
        (ALL.into(), ALL.into())
    );
    script.commits(0, &FOUR);
    script.commits(1, &FIVE);
    script.run(30);
    script.confirms(&FIVE, 0, Commit);
    script.step();
    assert_eq!((script.logged(), script.announced().unwrap().0), (Some(Commit), Commit));
    assert!(matches!(script.done[..], [Done::Committed { proof: None, fast: false, .. }]));
}

#[test]
fn a_finisher_pushes_abort_only_after_the_grace_and_until_it_is_taken() {
    let mut script = Script::finisher(Goal::Outcome);
    script.aborts(0, &[0, 1, 2], Reason::Overtaken);
    script.commits(0, &[3, 4, 5]);
    script.run(199);
    assert_eq!(script.logged(), None);
    script.run(5);
    assert_eq!(script.logged(), Some(Abort));

    script.refuse(script.log_shard(), &ALL, Refusal::WithinGrace);
    script.clear();
    script.run(150);
    assert_eq!(script.asked(script.log_shard(), is_log), ALL);
}

#[test]
fn replicas_without_the_part_are_asked_again_as_the_grace_ends() {
    let mut script = Script::finisher(Goal::Outcome);
    script.commits(0, &ALL);
    script.run(199);
    script.clear();
    script.run(5);
    assert_eq!(script.asked(1, is_inquire), ALL);
}

#[test]
fn outcomes_are_believed_only_from_two_replicas_of_one_shard() {
    let mut script = Script::finisher(Goal::Outcome);
    script.outcomes(0, &[5, 5], Abort);
    script.outcomes(1, &[4], Abort);
    script.outcomes(1, &[0], Commit);
    script.run(1_000);
    assert_eq!(script.done, []);
    script.outcomes(1, &[1], Commit);
    script.step();
    assert_eq!(script.announced(), Some((Commit, Path::Vouched)));
}

#[test]
fn a_forged_receipt_is_ignored_and_a_true_one_believed() {
    let mut script = Script::finisher(Goal::Proof);
    let (id, mut forged) = (script.header.id(), receipt(&script.header, ShardId(0), Commit));
    forged.seal.signatures.0[3].batch.ed25519[0] ^= 1;
    script.say(0, &[5], |_| Reply::Sealed { id, receipt: forged.clone() });
    script.run(10);
    assert_eq!(script.announced(), None);

    script.receipt(0, 0, Abort);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: None, refusal: None }]);
}

#[test]
fn a_goal_of_receipts_waits_for_every_shard_to_seal() {
    let mut script = Script::finisher(Goal::Receipts);
    script.commits(0, &ALL);
    script.commits(1, &ALL);
    script.receipt(0, 0, Commit);
    script.run(3_000);
    assert_eq!(script.done, []);
    script.receipt(1, 0, Commit);
    script.step();
    assert!(script.saved().0.shards.iter().all(|shard| matches!(shard, ShardProof::Receipt(_))));
}

#[test]
fn two_tasks_after_one_transaction_both_hear_the_replies() {
    let mut script = Script::author();
    script.session.finish(script.header.clone(), Goal::Outcome, script.deadline());
    script.commits(0, &ALL);
    script.commits(1, &ALL);
    script.step();
    assert!(matches!(script.done[..], [Done::Committed { .. }, Done::Committed { .. }]));
}

#[test]
fn a_malformed_header_ends_at_once_and_sends_nothing() {
    for shards in [vec![], vec![(ShardId(9), Digest::default())]] {
        let header = Header::new(charter().name_at(TS), INSURER, TS, shards, Digest::default());
        let mut script = Script::idle();
        script.session.finish(header.clone(), Goal::Proof, Timestamp::NEVER);
        script.run(1);
        assert_eq!((script.sent, script.done), (vec![], vec![Done::Unknown { header }]));
    }
}
