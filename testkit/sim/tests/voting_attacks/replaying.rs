//! Asking again, in the hope of another answer.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{Phase, Refusal, Reply, Submission, Timing};
use ledgerline_sim::{Setup, World, ms, raw};

use crate::script::*;

/// Checked afresh, it would fail: what it read as absent is there now, by its own write.
fn sealed_insert(world: &mut World) -> Submission {
    let insert = world.run(ATTACKER, draft([(X, Absent)], [(X, put("paid"))]));
    world.run_until_sealed(insert.header.ts());
    insert
}

/// All that the replicas say when the transaction is put to them again, in both ways.
fn replay(world: &mut World, submission: &Submission) -> Vec<Reply> {
    let requests = [prepare(submission), inquire(&submission.header)];
    let asks =
        seats(0).into_iter().flat_map(|replica| requests.clone().map(|request| (replica, request)));
    asks.flat_map(|(replica, request)| world.ask(raw(ATTACKER), replica, request)).collect()
}

#[test]
fn attack_13_a_sealed_transaction_is_replayed_after_its_votes_were_pruned() {
    let (mut world, all) = one_shard();
    let insert = sealed_insert(&mut world);
    assert!(all.iter().all(|replica| world.health(*replica).transactions == 0));

    let replies = replay(&mut world, &insert);
    assert_eq!(replies.len(), 12);
    for reply in replies {
        let Reply::Sealed { receipt, .. } = reply else { panic!("{reply:?}") };
        assert_eq!(
            receipt.verify(&insert.header, &mut world.verifier()).unwrap().decision(),
            Commit
        );
    }
    world.settle();
}

#[test]
fn attack_13_a_sealed_transaction_is_replayed_after_its_seal_was_dropped() {
    let timing = Timing { retention_epochs: 10, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    let insert = sealed_insert(&mut world);
    world.run_for(ms(40_000));

    let replies = replay(&mut world, &insert);
    assert_eq!(replies.len(), 12);
    for reply in replies {
        assert_eq!(refusal(&[reply]), Some(Refusal::NotKept));
    }
    world.settle();
}

/// A replica votes no because of a rival that then aborts, and is asked again.
fn ask_again_once_the_way_is_clear(meanwhile: impl FnOnce(&mut World)) {
    let (mut world, [a, others @ ..]) = one_shard();
    hold_finishers(&mut world);
    let earlier = world.put(ATTACKER, X, "earlier");
    world.run_for(ms(1));
    let later = world.put(RIVAL, X, "later");
    world.prepare(&later, [a]);
    world.prepare(&earlier, [a]);
    assert_eq!(world.vote(a, &earlier.header), Some(Abort));

    assert_eq!(world.decide(&later.header), Abort);
    assert!(others.iter().all(|replica| world.vote(*replica, &earlier.header).is_none()));
    meanwhile(&mut world);

    world.prepare(&earlier, [a]);
    let votes = world.votes_of(a, &earlier.header);
    assert!(!votes.is_empty() && votes.iter().all(|round| *round == 1), "{votes:?}");
    world.settle();
}

#[test]
fn attack_14_a_repeated_request_is_checked_afresh() {
    ask_again_once_the_way_is_clear(|_| {});
}

#[test]
fn attack_14_a_request_is_repeated_after_a_restart() {
    ask_again_once_the_way_is_clear(|world| {
        let [a, ..] = seats(0);
        world.restart(a);
        world.run_until(|world| world.phase(a) == Some(Phase::Serving));
    });
}
