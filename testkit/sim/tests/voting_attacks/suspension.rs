//! Who is suspended for leaving transactions to the replicas, and who must never be.

use ledgerline_adversary::Misbehaviour;
use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::{
    Address, MemberId, Reason, Refusal, Reply, Request, Subject, Submission,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, World, ms, raw};

use crate::script::*;

fn total(world: &World, event: Event) -> u64 {
    seats(0).into_iter().map(|replica| world.count(replica, event)).sum()
}

fn fresh(world: &mut World, member: MemberId, number: u32) -> Submission {
    world.put(member, &format!("rec/r0/g/{number}"), "in no one's way")
}

#[test]
fn a_member_that_keeps_deserting_is_refused_without_state_and_comes_back() {
    for how in [Misbehaviour::StallEarly, Misbehaviour::StallLate, Misbehaviour::Equivocate] {
        let (mut world, all) = one_shard();
        for number in 0..200 {
            let stall = fresh(&mut world, ATTACKER, number);
            world.misbehave(&stall, how);
            world.run_for(ms(20));
        }
        let refused = fresh(&mut world, ATTACKER, 200);
        for replica in all {
            let replies = world.ask(raw(ATTACKER), replica, prepare(&refused));
            assert_eq!(refusal(&replies), Some(Refusal::Throttled), "{how}");
        }
        assert_eq!(world.votes(&refused.header), [None; 6]);
        world.run(HONEST, draft([], [(X, put("unaffected"))]));

        world.run_for(ms(4_000));
        world.run(ATTACKER, draft([], [(X, put("reformed"))]));
        world.settle();
    }
}

#[test]
fn a_member_that_goes_on_deserting_gets_in_ever_more_seldom() {
    let (mut world, all) = one_shard();
    for number in 0..1_500 {
        let stall = fresh(&mut world, ATTACKER, number);
        world.misbehave(&stall, Misbehaviour::StallEarly);
        world.run_for(ms(20));
    }
    let admitted = world.count(all[0], Event::VotedCommit);
    assert!(admitted < 150, "{admitted} of 1,500");

    // It has most of a minute left to serve, unless it now behaves.
    let appeal = fresh(&mut world, ATTACKER, 1_500);
    assert_eq!(world.abort_reason(&appeal), Reason::Throttled);
    world.run_for(ms(8_100));
    world.run(ATTACKER, draft([], [(X, put("reformed"))]));
    world.settle();
}

#[test]
fn a_member_that_keeps_withholding_its_part_is_suspended_although_it_announces() {
    let (mut world, all) = one_shard();
    for number in 0..20 {
        // A new key each time, so that none is sore.
        let held = fresh(&mut world, ATTACKER, number);
        world.prepare(&held, all[..3].to_vec());
        let victim = fresh(&mut world, HONEST, number);
        let ticket = world.start_commit(&victim);
        world.run_for(ms(150));
        world.commit(&held);
        world.wait(ticket);
    }
    assert!(all[..3].iter().any(|replica| world.count(*replica, Event::MemberSuspended) > 0));
    world.settle();
}

#[test]
fn a_crash_with_much_in_flight_is_forgiven() {
    let (mut world, _) = one_shard();
    for number in 0..200 {
        let orphan = fresh(&mut world, HONEST, number);
        world.misbehave(&orphan, Misbehaviour::StallEarly);
        world.run_for(ms(5));
    }
    for _ in 0..10 {
        world.run_for(ms(400));
        world.run(HONEST, draft([], [(X, put("restarted"))]));
    }
    assert!(total(&world, Event::FinisherStarted) >= 200);
    assert_eq!(total(&world, Event::MemberSuspended), 0);
    world.settle();
}

/// Leaves `count` transactions to the replicas, too far apart for probation to refuse any.
fn desert(world: &mut World, member: MemberId, count: u32) -> Vec<Submission> {
    let desert_one = |number| {
        let orphan = fresh(world, member, number);
        world.misbehave(&orphan, Misbehaviour::StallEarly);
        world.run_for(ms(600));
        orphan
    };
    (0..count).map(desert_one).collect()
}

/// Has a member that was cut off for too long come back, and be suspended for the first time.
fn suspend(world: &mut World, member: MemberId) {
    desert(world, member, 4);
    world.run_for(ms(2_000));
    let refused = fresh(world, member, 100);
    world.prepare(&refused, seats(0));
    assert_eq!(total(world, Event::MemberSuspended), 6);
}

#[test]
fn outcomes_that_are_announced_only_after_their_seal_take_back_their_strikes() {
    let (mut world, _) = one_shard();
    let orphans = desert(&mut world, HONEST, 4);
    world.settle();
    for orphan in &orphans {
        world.finish(HONEST, &orphan.header, Goal::Outcome);
    }
    world.run_for(ms(10));
    world.run(HONEST, draft([], [(X, put("back"))]));
    assert_eq!(total(&world, Event::MemberSuspended), 0);
}

#[test]
fn a_refused_transaction_is_an_appeal_even_if_its_author_learns_the_outcome_from_the_seal() {
    let (mut world, all) = one_shard();
    desert(&mut world, HONEST, 55);
    let appeal = fresh(&mut world, HONEST, 100);
    world.prepare(&appeal, all);
    world.run_until_sealed(appeal.header.ts());
    world.finish(HONEST, &appeal.header, Goal::Outcome);
    world.run_for(ms(8_100));
    world.run(HONEST, draft([], [(X, put("back"))]));
}

#[test]
fn a_replica_is_no_witness_against_a_part_that_it_refused_as_a_suspension_ended() {
    let (mut world, [witness, finisher, ..]) = one_shard();
    suspend(&mut world, HONEST);
    world.run_for(ms(3_950));
    let refused = fresh(&mut world, HONEST, 101);
    let replies = world.ask(raw(HONEST), witness, prepare(&refused));
    assert_eq!(refusal(&replies), Some(Refusal::Throttled));

    world.take_over(finisher);
    world.run_for(ms(50));
    assert_eq!(refusal(&world.ask(finisher, witness, inquire(&refused.header))), None);
    world.run_for(ms(1_000));
    let replies = world.ask(raw(HONEST), witness, inquire(&refused.header));
    assert!(matches!(replies[0], Reply::Signed { reason: Some(Reason::Throttled), .. }));
}

#[test]
fn attack_27_a_liar_says_that_a_slow_members_parts_never_come() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.take_over(liar);
    // Replicas finish every one of its transactions before it has heard their votes.
    let author = |address: Address| address.party() == raw(HONEST).party();
    world.rule(move |packet| if author(packet.to) { Fate::Delay(ms(700)) } else { Fate::Pass });
    let mut tickets = Vec::new();
    for number in 0..60 {
        let slow = fresh(&mut world, HONEST, number);
        tickets.push(world.start_commit(&slow));
        let waiter = fresh(&mut world, MemberId(2 + number as u16 % 6), number);
        world.run_for(ms(1));
        world.start_commit(&waiter);
        let subject = Subject::Transaction(slow.header.id());
        for _ in 0..20 {
            for replica in honest {
                world.send(liar, replica, Reply::Refused { subject, refusal: Refusal::NotKept });
                world.send(liar, replica, Request::Inquire { header: slow.header.clone() });
            }
            world.run_for(ms(5));
        }
    }
    for ticket in tickets {
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    }
    assert!(total(&world, Event::FinisherStarted) >= 60);
    assert_eq!(total(&world, Event::MemberSuspended), 0);
    world.settle();
}
