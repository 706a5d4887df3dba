//! What happens when MACs do not convince, or when a liar says so.

use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{Garbled, ReplicaId, Reply, Request};
use ledgerline_samples::replica;

use crate::script::*;

fn is_signed_decide(request: &Request) -> bool {
    matches!(request, Request::Decide { .. })
}

impl Script {
    fn complain(&mut self, shard: u16, seats: &[u64], signer: ReplicaId) {
        let id = self.header.id();
        self.say(shard, seats, |_| Reply::Garbled { id, signers: Garbled(vec![signer]) });
        self.run(0);
    }

    fn commit_by_all(&mut self) {
        self.commits(0, &ALL);
        self.commits(1, &ALL);
        self.step();
    }
}

#[test]
fn an_outcome_is_shown_in_signatures_once_to_whoever_complains_after_the_task_is_over() {
    let mut script = Script::author();
    script.commit_by_all();
    assert_eq!(script.session.in_flight(), 0);
    (0..3).for_each(|_| script.complain(1, &[4], replica(0, 0)));
    script.complain(2, &[4], replica(0, 0));
    let signed = [0, 1, 2].map(|shard| script.asked(shard, is_signed_decide));
    assert_eq!(signed, [vec![], vec![4], vec![]]);
    assert_eq!(script.announced(1), Some((Commit, Way::Macs)));
}

#[test]
fn a_signer_is_shunned_on_the_word_of_two_replicas_of_one_shard_and_only_for_a_while() {
    let counts = |script: &mut Script| {
        script.commit_another();
        script.commits(0, &FOUR);
        script.commits(1, &ALL);
        script.step();
        !script.done.is_empty()
    };
    let (mut script, signer) = (Script::author(), replica(0, 3));
    script.commit_by_all();
    script.complain(0, &[5, 5], signer);
    script.complain(1, &[4], signer);
    assert!(counts(&mut script), "each shard may have one liar");

    script.complain(1, &[2], signer);
    assert!(!counts(&mut script));
    script.commits(0, &[4]);
    script.step();
    assert_eq!(script.announced(1), Some((Commit, Way::Macs)), "the others are enough");
    script.run(61_000);
    assert!(counts(&mut script));
}

#[test]
fn a_verdict_that_needs_an_ack_without_macs_is_announced_in_signatures() {
    for is_rest_down in [false, true] {
        let mut script = Script::author();
        [4, 5].into_iter().for_each(|it| script.session.connected(replica(0, it), !is_rest_down));
        script.commits(1, &FOUR);
        script.commits(0, &[0, 1, 2]);
        script.acks_with(0, &[3], 0, |ack| ack.macs.0.clear());
        script.step();
        assert_eq!(script.done.is_empty(), !is_rest_down, "it waits only for one that may come");
        script.run(20);
        script.saved();
        assert_eq!(script.announced(1), Some((Commit, Way::Verdicts)));
    }
}
