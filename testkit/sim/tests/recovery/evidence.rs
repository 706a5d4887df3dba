//! A replica that signs both sides leaves evidence behind that convinces anyone.

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Contradiction, MemberId, ReplicaId, Reply, Request, Stamp, Statement, decode, encode,
};
use ledgerline_sim::{Setup, World, client, ms, raw};

use crate::script::*;

/// Whom the evidence that `keeper` shows convicts, in the eyes of a stranger with the charter.
fn convicted_by(world: &mut World, keeper: ReplicaId) -> Vec<ReplicaId> {
    let replies = world.ask(raw(OTHER), keeper, Request::Health { tag: 1 });
    let [Reply::Health { health, .. }] = &replies[..] else { panic!("{replies:?}") };
    let copied: Vec<Contradiction> = decode(&encode(&health.contradictions)).unwrap();
    copied.iter().map(|evidence| evidence.verify(&mut world.verifier()).unwrap()).collect()
}

/// An ack of round 0, and the vote that gives that round up.
fn both_sides(stamp: Stamp) -> [Statement; 2] {
    [Statement::Ack { stamp, round: 0 }, Statement::Vote { stamp, round: 1 }]
}

#[test]
fn two_outcomes_that_a_client_sees_are_kept_by_every_replica_for_good() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let ticket = world.start_commit(&submission);
    for decision in [Abort, Commit] {
        let outcome = Statement::Outcome { stamp: submission.header.stamp(), decision };
        world.send(l, client(AUTHOR), Reply::Outcome(Box::new(world.sign(l, outcome))));
    }
    assert_saved(&world.wait(ticket));

    world.settle();
    honest.into_iter().for_each(|replica| world.restart(replica));
    assert_eq!(honest.map(|replica| convicted_by(&mut world, replica)), [[l]; 5]);
}

#[test]
fn an_ack_of_a_round_that_was_given_up_is_kept_and_one_of_another_round_is_not() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, ..] = cast();
    world.take_over(l);
    let stamp = world.put(AUTHOR, KEY, "").header.stamp();
    let [ack, vote] = both_sides(stamp);
    for (to, statements) in
        [(r, [ack, vote]), (a, [vote, ack]), (b, [ack, Statement::Vote { stamp, round: 2 }])]
    {
        for statement in statements {
            world.speak(l, [to], [statement]);
            world.run_for(ms(5));
        }
    }
    assert_eq!([r, a, b].map(|it| convicted_by(&mut world, it)), [vec![l], vec![l], vec![]]);
}

/// It would take the liar's one row, and be void as soon as a successor was named for that time.
#[test]
fn a_contradiction_about_next_year_does_not_keep_out_one_about_today() {
    let mut world = World::new(Setup::default());
    let [l, _, a, ..] = cast();
    world.take_over(l);
    let today = world.put(AUTHOR, KEY, "").header.stamp();
    let next_year = Stamp { ts: today.ts + ms(365 * 86_400_000), ..today };
    for (stamp, convicted) in [(next_year, &[][..]), (today, &[l])] {
        let [first, second] = both_sides(stamp).map(|statement| world.sign(l, statement));
        let lie = Contradiction::between(SHARD, &first, &second).unwrap();
        world.send(l, a, Request::Accuse(Box::new(lie)));
        assert_eq!(convicted_by(&mut world, a), convicted);
    }
}

#[test]
fn an_honest_replica_cannot_be_framed() {
    let mut world = World::new(Setup::default());
    let [l, _, a, b, ..] = cast();
    world.corrupt(l);
    let stamp = save(&mut world, KEY, "saved").stamp();
    let [ack, vote] = both_sides(stamp);
    let first = world.statements(b).iter().find(|it| it.statement == ack).unwrap().clone();
    let viewpoint = *first.signature.viewpoint().unwrap();
    let mut second = world.signer(l, stamp.ts).sign_one(viewpoint, vote);
    second.signature.seat = b.seat;

    let frame = Contradiction::between(SHARD, &first, &second).expect("it looks like one");
    world.send(l, a, Request::Accuse(Box::new(frame)));
    assert_eq!(convicted_by(&mut world, a), []);
}

#[test]
fn a_liar_and_a_client_that_equivocate_together_split_the_acks_and_only_the_liar_is_convicted() {
    // An author that withholds parts is soon throttled, so each does it once.
    let mut world = World::new(Setup { members: 20, ..Setup::default() });
    let [l, honest @ ..] = cast();
    world.lie(l, LiarKind::Equivocate);
    world.run_for(ms(500));
    let mut headers = Vec::new();
    for number in 0..20 {
        let submission = world.put(MemberId(number), &format!("rec/r0/g/{number}"), "either");
        world.misbehave(&submission, Misbehaviour::Equivocate);
        world.run_for(ms(50));
        headers.push(submission.header);
    }
    world.settle();

    let first_acks = |header| honest.map(|it| world.acks_of(it, header).first().copied());
    let is_split = |header| [0, 1].iter().all(|it| first_acks(header).contains(&Some(*it)));
    assert!(headers.iter().any(is_split));
    assert!(headers.iter().any(|header| world.highest_round(header, SHARD) > 1));
    // The odd seats are told both sides of one round. The others may hear them by chance.
    let convicted = honest.map(|replica| convicted_by(&mut world, replica));
    assert!(convicted.iter().flatten().all(|it| *it == l), "{convicted:?}");
    assert!(convicted.iter().step_by(2).all(|it| *it == [l]), "{convicted:?}");
}
