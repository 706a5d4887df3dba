//! What happens when MACs do not convince, or when a liar says so.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{Garbled, Reason, ReplicaId, Reply, Request};
use ledgerline_samples::replica;

use crate::script::*;

fn is_signed_log(request: &Request) -> bool {
    matches!(request, Request::Log { .. })
}

fn is_signed_decide(request: &Request) -> bool {
    matches!(request, Request::Decide { .. })
}

impl Script {
    fn complain(&mut self, shard: u16, seats: &[u64], signer: ReplicaId) {
        let id = self.header.id();
        self.say(shard, seats, |_| Reply::Garbled { id, signers: Garbled(vec![signer]) });
        self.run(0);
    }

    fn commit_fast(&mut self) {
        self.commits(0, &ALL);
        self.commits(1, &ALL);
        self.step();
    }
}

/// Has relayed four commit votes from one shard, and five from the other.
fn logging() -> Script {
    let mut script = Script::author();
    script.commits(0, &FOUR);
    script.commits(1, &FIVE);
    script.run(30);
    script
}

#[test]
fn votes_are_relayed_unverified_and_shown_in_signatures_once_to_whoever_complains() {
    let mut script = logging();
    let log = script.log_shard();
    assert_eq!((script.asked(log, is_log), script.asked(log, is_signed_log)), (ALL.into(), vec![]));
    script.complain(1 - log, &[1], replica(0, 0));
    assert_eq!(script.verifier.verifications(), 0);

    (0..3).for_each(|_| script.complain(log, &[2], replica(0, 0)));
    assert_eq!((script.asked(log, is_signed_log), script.logged()), (vec![2], Some(Commit)));
}

#[test]
fn a_replica_that_has_not_confirmed_is_sent_signatures_even_if_its_complaint_was_lost() {
    let mut script = logging();
    script.confirms(&[0, 1, 2], 0, Commit);
    script.run(150);
    assert_eq!(script.asked(script.log_shard(), is_signed_log), [3, 4, 5]);
    assert_eq!(script.logged(), Some(Commit));
}

#[test]
fn a_bad_signature_among_enough_good_ones_does_not_have_the_votes_relayed_again() {
    let mut script = Script::author();
    script.forge(0, 0, script.vote(Commit));
    script.commits(0, &[1, 2, 3, 4]);
    script.commits(1, &FOUR);
    script.run(30);
    script.clear();
    script.complain(script.log_shard(), &[0], replica(1, 1));
    assert_eq!(script.asked(script.log_shard(), is_log), [0]);
    assert_eq!(script.logged(), Some(Commit));
}

#[test]
fn a_decision_that_rested_on_a_bad_signature_is_chosen_anew() {
    let mut script = Script::author();
    script.forge(0, 0, script.vote(Commit));
    script.commits(0, &[1, 2, 3]);
    script.aborts(0, &[4, 5], Reason::Overtaken);
    script.commits(1, &ALL);
    script.step();
    assert_eq!(script.logged(), Some(Commit));
    script.clear();
    script.complain(script.log_shard(), &ALL, replica(0, 0));
    script.run(30);
    assert_eq!(script.logged(), Some(Abort));
}

#[test]
fn an_outcome_is_shown_in_signatures_once_to_whoever_complains_after_the_task_is_over() {
    let mut script = Script::author();
    script.commit_fast();
    assert_eq!(script.session.in_flight(), 0);
    (0..3).for_each(|_| script.complain(1, &[4], replica(0, 0)));
    script.complain(2, &[4], replica(0, 0));
    let signed = [0, 1, 2].map(|shard| script.asked(shard, is_signed_decide));
    assert_eq!(signed, [vec![], vec![4], vec![]]);
    assert_eq!(script.announced(), Some((Commit, Path::Fast)));
}

#[test]
fn a_signer_is_shunned_on_the_word_of_two_replicas_of_one_shard_and_only_for_a_while() {
    let counts = |script: &mut Script| {
        script.commit_another();
        script.commits(0, &ALL);
        script.commits(1, &ALL);
        script.step();
        !script.done.is_empty()
    };
    let (mut script, signer) = (Script::author(), replica(0, 3));
    script.commit_fast();
    script.complain(0, &[5, 5], signer);
    script.complain(1, &[4], signer);
    assert!(counts(&mut script), "each shard may have one liar");

    script.complain(1, &[2], signer);
    assert!(!counts(&mut script));
    script.run(50);
    assert_eq!(script.logged(), Some(Commit), "the others are enough");
    script.run(61_000);
    assert!(counts(&mut script));
}
