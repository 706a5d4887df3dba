//! A client hears one replica's earlier start, and others that know of its later one.

use ledgerline_commit::{Breadth, Done, Doubt};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{Check, Query, ReplicaId, Reply, Statement, Target};
use ledgerline_replica::Event;
use ledgerline_sim::{Rule, World, client, ms};

use crate::script::*;

/// Drops all between the honest member and `replicas`.
fn cut_off<const N: usize>(world: &mut World, replicas: [ReplicaId; N]) -> Rule {
    world.drop_if(move |it| it.involves(client(HONEST)) && replicas.iter().any(|r| it.involves(*r)))
}

/// Its peers hear of the later start, and the honest member does not.
fn restart_unseen(world: &mut World, replica: ReplicaId) {
    world.run_for(world.hop());
    cut_off(world, [replica]);
    world.restart(replica);
    world.run_for(2 * world.hop());
}

fn has_cleared(world: &World, replica: ReplicaId) -> bool {
    world.count(replica, Event::ReaderCleared) > 0
}

#[test]
fn a_clearance_of_an_earlier_start_confirms_no_read() {
    let (mut world, [restarted, others @ .., e, f]) = one_shard();
    // So that it soon asks all six.
    world.get(HONEST, X);
    cut_off(&mut world, [e, f]);
    let slow = world.hold_if(move |it| it.is_from(client(HONEST)) && !it.is_to(restarted));
    let check = Check::new(world.now(), draft([(X, Absent)], []).reads, Vec::new());
    let ticket = world.start_check(HONEST, check);
    world.run_until(|world| has_cleared(world, restarted));
    restart_unseen(&mut world, restarted);
    world.lift(slow);
    assert_eq!(world.wait(ticket), Done::Checked(Err(Doubt::TooFew)));
    assert!(others.iter().all(|it| has_cleared(&world, *it)));
    world.settle();
}

#[test]
fn nor_does_a_quiet_answer() {
    let (mut world, [restarted, _, c, d, e, f]) = one_shard();
    let version = written_by(&world.run(RIVAL, draft([], [(X, put("sealed"))])));
    world.run_for(ms(5_000));
    world.get(HONEST, X);
    cut_off(&mut world, [e, f]);

    let (beginning, unread) = (world.beginning(HONEST), cut_off(&mut world, [c, d]));
    world.read(HONEST, Query { target: Target::Key(X.into()), at: None }, Breadth::Narrow);
    world.lift(unread);
    restart_unseen(&mut world, restarted);

    let check = Check::new(world.now(), [(X.into(), version)].into(), Vec::new());
    let ticket = world.start_check_from(HONEST, check, beginning);
    assert_eq!(world.wait(ticket), Done::Checked(Err(Doubt::TooFew)));
    assert!(has_cleared(&world, c) && has_cleared(&world, d));
    world.settle();
}

#[test]
fn an_ack_of_an_earlier_start_makes_no_verdict_and_the_author_goes_on_to_one() {
    let (mut world, [restarted, others @ .., e, f]) = one_shard();
    let write = world.put(HONEST, X, "genuine");
    let slow = world.withhold(move |it, _| it.is_between_replicas() && !it.is_to(restarted));
    let only_four = world.drop_if(move |it| {
        let is_ack = matches!(it.reply(), Some(Reply::Ack(_)));
        it.is_to(client(HONEST)) && (!is_ack || it.is_from(e) || it.is_from(f))
    });
    let ticket = world.start_commit(&write);
    world.run_until(|world| world.acks_of(restarted, &write.header) == [0]);
    world.run_for(world.hop());
    let later_acks = world
        .withhold(move |it, claim| it.is_from(restarted) && matches!(claim, Statement::Ack { .. }));
    world.restart(restarted);
    world.run_for(2 * world.hop());
    world.lift(slow);
    world.run_until(|world| others.iter().all(|it| world.acks_of(*it, &write.header) == [0]));
    world.run_for(ms(50));
    assert_eq!(world.done(ticket), None);

    [only_four, later_acks].into_iter().for_each(|rule| world.lift(rule));
    assert!(matches!(world.wait(ticket), Done::Committed { .. }));
    world.settle();
}
