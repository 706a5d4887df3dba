//! Getting an honest client to act on a state that never was.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Answer, Entry, Query, Reason, ReplicaId, Reply, Request, Said, ShardId, Step, Target,
    Violation, Write,
};
use ledgerline_sim::{Rule, World, ms, raw};

use crate::script::*;

fn newest(key: &str) -> Query {
    Query { target: Target::Key(key.into()), at: None }
}

#[test]
fn attack_18_a_woken_waiter_does_not_check_its_reads_again() {
    let (mut world, all) = one_shard();
    let original = written_by(&world.run(HONEST, draft([], [(X, put("100"))])));
    hold_finishers(&mut world);
    let first = world.build(HONEST, &draft([(X, original)], [(X, put("100 - 30"))]));
    world.prepare(&first, all);
    let second = world.build(RIVAL, &draft([(X, original)], [(X, put("100 - 50"))]));
    world.prepare(&second, all);
    assert_eq!(world.votes(&second.header), [None; 6], "its read was current, so it waits");

    world.save(&first);
    assert_eq!(world.abort_reason(&second), Reason::StaleRead);
    assert_eq!(world.text(X).unwrap(), "100 - 30");
    world.settle();
}

/// Keeps all news of transactions from `replica`, and leaves it serving.
fn keep_in_the_dark(world: &mut World, replica: ReplicaId) -> Rule {
    world.only_heartbeats(move |packet| packet.is_to(replica))
}

#[test]
fn attack_19_two_replicas_each_lack_a_different_add_of_five() {
    let (mut world, [a, b, ..]) = one_shard();
    let [payer, payee] = [RIVAL, HONEST].map(|member| world.account(member, ShardId(0)));
    let (payer, payee) = (payer.as_str(), payee.as_str());
    for replica in [a, b] {
        let dark = keep_in_the_dark(&mut world, replica);
        world.run(RIVAL, draft([], [(payer, Write::Add(-5)), (payee, Write::Add(5))]));
        world.lift(dark);
    }

    let read = Request::Read { tag: 0, query: newest(payee), full: true };
    let [(digest_at_a, at_a), (digest_at_b, at_b)] =
        [a, b].map(|replica| match &world.ask(raw(HONEST), replica, read.clone())[..] {
            [Reply::Answer { digest, answer: Some(Answer::Entry(entry)), .. }] => {
                (*digest, entry.clone())
            }
            other => panic!("{other:?}"),
        });
    assert!(matches!(
        [&at_a, &at_b],
        [Entry::Counter { total: 5, .. }, Entry::Counter { total: 5, .. }]
    ));
    assert_ne!(digest_at_a, digest_at_b, "together they would vouch for a balance of 5");

    let reader = world.build(HONEST, &draft([(payee, at_a.version())], []));
    world.prepare(&reader, [a, b]);
    assert_eq!(world.vote(a, &reader.header), Some(Commit));
    assert_ne!(world.vote(b, &reader.header), Some(Commit));
    assert!(matches!(world.get(HONEST, payee), Entry::Counter { total: 10, .. }));
    world.settle();
}

#[test]
fn attack_20_a_reader_confirms_two_values_that_never_held_together() {
    let (mut world, _) = one_shard();
    let x = world.get(HONEST, X);
    world.run(RIVAL, draft([], [(X, put("inserted")), (Y, put("x is present"))]));
    let y = world.get(HONEST, Y);
    world.run(RIVAL, draft([], [(X, Write::Delete), (Y, put("x is absent"))]));
    assert_eq!(world.get(HONEST, X), x, "confirming key by key would pass");

    let reader = world.build(HONEST, &draft([(X, x.version()), (Y, y.version())], []));
    assert_eq!(world.abort_reason(&reader), Reason::StaleRead);
    world.settle();
}

#[test]
fn attack_20_a_reader_sees_a_later_transaction_without_an_earlier_one() {
    let (mut world, _) = one_shard();
    let held_back = world.put(ATTACKER, X, "earlier");
    world.run_for(ms(10));
    let later = world.run(RIVAL, draft([], [(Y, put("later"))]));
    world.run(HONEST, draft([(X, Absent), (Y, written_by(&later))], []));

    // A snapshot between the two would show x without y, where the reader saw y without x.
    assert_eq!(world.abort_reason(&held_back), Reason::Overtaken);
    world.settle();
}

/// Every honest ack lists the liar's reason, and only one honest replica has a reason of its own.
#[test]
fn a_liars_denial_is_not_believed_for_being_passed_on_by_its_peers() {
    let (mut world, [honest @ .., down, liar]) = one_shard();
    world.take_over(liar);
    world.crash(down);
    let write = world.put(HONEST, X, "genuine");
    world.run_for(ms(1));
    let rival = world.put(ATTACKER, X, "rival");
    world.stall(&rival, [honest[0]]);
    let (stamp, reason) = (write.header.stamp(), Some(Reason::Denied(Violation::MayNotWrite)));
    let lie = Said { stamp, round: 1, step: Step::Vote, reason, is_held: false, is_repeat: false };
    let batch = world.batch_of(liar, vec![lie]);
    honest.into_iter().for_each(|to| world.send(liar, to, batch.clone()));
    assert_eq!(
        world.commit(&write),
        Done::Aborted { reason: None, refusal: None, is_contested: true }
    );
    world.settle();
}
