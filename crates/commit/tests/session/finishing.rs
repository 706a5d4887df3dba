//! Finishing someone else's transaction from its header.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{Digest, Header, Reply, Request, ShardId, ShardProof, Timestamp};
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
    script.step();
    assert_eq!([0, 1].map(|shard| script.announced(shard)), [Some((Commit, Way::Macs)); 2]);
    assert!(matches!(script.done[..], [Done::Committed { proof: None, fast: true, .. }]));
}

#[test]
fn a_finisher_only_inquires_until_every_shard_has_its_verdict() {
    let mut script = Script::finisher(Goal::Outcome);
    let id = script.header.id();
    script.commits(0, &ALL);
    script.say(1, &ALL, |_| Reply::Lacks { id });
    script.run(TIMEOUT_MS - 1_000);
    let is_harmless = |it: &Request| is_inquire(it) || matches!(it, Request::Health { .. });
    assert!(script.done.is_empty() && script.sent.iter().all(|(_, it)| is_harmless(it)));
    assert!(script.asked(1, is_inquire).len() >= 5 * ALL.len());

    script.acks(1, &FOUR, 3);
    script.step();
    assert_eq!(script.announced(0), Some((Abort, Way::Macs)));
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
    assert_eq!(script.announced(0), Some((Commit, Way::Vouched)));
}

#[test]
fn a_forged_receipt_is_ignored_and_a_true_one_believed() {
    let mut script = Script::finisher(Goal::Proof);
    let (id, mut forged) = (script.header.id(), receipt(&script.header, ShardId(0), Commit));
    forged.seal.signatures.0[3].batch.ed25519[0] ^= 1;
    script.say(0, &[5], |_| Reply::Sealed { id, receipt: forged.clone() });
    script.run(10);
    assert_eq!(script.announced(0), None);

    script.receipt(0, 0, Abort);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: None, refusal: None, is_contested: false }]);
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
