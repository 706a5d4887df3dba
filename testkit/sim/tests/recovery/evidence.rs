//! A replica that signs both sides leaves evidence behind that convinces anyone.

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Contradiction, Peer, ReplicaId, Reply, Request, Stamp, Statement, decode, encode,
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

#[test]
fn two_votes_that_a_client_sees_are_kept_by_every_replica_for_good() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let ticket = world.start_commit(&submission);
    for decision in [Abort, Commit] {
        let vote = Statement::Vote { stamp: submission.header.stamp(), decision };
        let (signed, macs) = (world.sign(l, vote), world.macs(l, &submission.header, vote));
        world.send(l, client(AUTHOR), Reply::Signed { signed, reason: None, macs });
    }
    assert_saved(&world.wait(ticket));

    world.settle();
    honest.into_iter().for_each(|replica| world.restart(replica));
    assert_eq!(honest.map(|replica| convicted_by(&mut world, replica)), [[l]; 5]);
}

#[test]
fn two_votes_in_opposite_justifications_are_kept() {
    let mut world = World::new(Setup::default());
    let [l, _, a, _, c, d] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(&mut world, &submission, [c, d]);
    log(&mut world, &submission.header, Commit, &[a]);
    assert_eq!(convicted_by(&mut world, a), []);
    log(&mut world, &submission.header, Abort, &[a]);
    assert_eq!(convicted_by(&mut world, a), [l]);
}

#[test]
fn two_acks_in_one_view_are_kept_and_two_in_different_views_are_not() {
    let mut world = World::new(Setup::default());
    let [l, _, a, b, ..] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, cast());
    for (to, view, decision) in [(a, 0, Commit), (a, 0, Abort), (b, 0, Commit), (b, 1, Abort)] {
        let header = submission.header.clone();
        let signed = world.sign(l, Statement::Ack { stamp: header.stamp(), view, decision });
        world.send(l, to, Peer::Fallback { header, signed });
    }
    assert_eq!(convicted_by(&mut world, a), [l]);
    assert_eq!(convicted_by(&mut world, b), []);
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
        let [first, second] =
            [Commit, Abort].map(|decision| world.sign(l, Statement::Vote { stamp, decision }));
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
    let vote = |decision| Statement::Vote { stamp, decision };
    let first = world.statements(b).iter().find(|it| it.statement == vote(Commit)).unwrap().clone();
    let mut second = world.sign(l, vote(Abort));
    second.signature.seat = b.seat;

    let frame = Contradiction::between(SHARD, &first, &second).expect("it looks like one");
    world.send(l, a, Request::Accuse(Box::new(frame)));
    assert_eq!(convicted_by(&mut world, a), []);
}

#[test]
fn a_liar_and_a_client_that_equivocate_together_split_the_acks_and_only_the_liar_is_convicted() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.lie(l, LiarKind::Equivocate);
    let mut headers = Vec::new();
    for number in 0..20 {
        let submission = world.put(AUTHOR, &format!("rec/r0/g/{number}"), "either");
        world.misbehave(&submission, Misbehaviour::Equivocate);
        world.run_for(ms(50));
        headers.push(submission.header);
    }
    world.settle();

    let first_acks = |header| honest.map(|it| acks(&world, it, header).first().copied());
    let is_split =
        |header| [Commit, Abort].iter().all(|it| first_acks(header).contains(&Some((0, *it))));
    assert!(headers.iter().any(is_split));
    assert!(headers.iter().any(|header| view(&world, honest[0], header) > 0));
    assert_eq!(honest.map(|replica| convicted_by(&mut world, replica)), [[l]; 5]);
}
