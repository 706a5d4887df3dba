//! What becomes of a member that leaves transactions to the replicas, or only seems to.

use ledgerline_adversary::Misbehaviour;
use ledgerline_commit::Done;
use ledgerline_protocol::{Address, MemberId, Reply, Request, Submission};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, World, ms, raw};

use crate::script::*;

fn total(world: &World, event: Event) -> u64 {
    seats(0).into_iter().map(|replica| world.count(replica, event)).sum()
}

fn fresh(world: &mut World, member: MemberId, number: u32) -> Submission {
    world.put(member, &format!("rec/r0/g/{number}"), "in no one's way")
}

/// A shard decides its own part unasked. So only a transaction of two can be left to a finisher.
fn fresh_in_two_shards(world: &mut World, member: MemberId, number: u32) -> Submission {
    let [near, far] = [0, 1].map(|shard| format!("rec/r{shard}/g/{number}"));
    world.build(member, &draft([], [(&near, put("near")), (&far, put("far"))]))
}

fn two_shards() -> World {
    World::new(Setup { shards: 2, ..Setup::default() })
}

#[test]
fn a_member_that_keeps_deserting_is_held_to_its_quota_and_comes_back() {
    for how in [Misbehaviour::StallEarly, Misbehaviour::StallLate, Misbehaviour::Equivocate] {
        let (mut world, all) = (two_shards(), seats(0));
        for number in 0..2_500 {
            let stall = fresh_in_two_shards(&mut world, ATTACKER, number);
            world.misbehave(&stall, how);
            if number % 25 == 0 {
                world.run_for(ms(4));
                // A commit whose part is being fetched counts too.
                assert!(all.iter().all(|it| world.health(*it).undecided <= 1_025 + 25), "{how}");
            }
        }
        world.run(HONEST, draft([], [(X, put("unaffected"))]));
        world.run_for(ms(2_000));
        world.run(ATTACKER, draft([], [(X, put("reformed"))]));
        world.settle();
    }
}

/// Finishers commit them all. If that earned quota, each round could be larger than the last.
#[test]
fn a_member_earns_no_quota_by_the_commits_that_it_leaves_to_finishers() {
    let mut world = World::new(Setup { shards: 2, members: 20, ..Setup::default() });
    let ([witness, ..], mut number) = (seats(0), 0);
    let mut desert = |world: &mut World, member, count| {
        // Refusals do not count, since they are of parts that have waited since the last round.
        let kept_out = |world: &World| world.count(witness, Event::PartQueued);
        let before = kept_out(world);
        for _ in 0..count {
            number += 1;
            let Submission { header, parts } = fresh_in_two_shards(world, member, number);
            for (shard, part) in parts {
                let prepare = Request::Prepare { header: header.clone(), part };
                shard.replicas().for_each(|to| world.send(raw(member), to, prepare.clone()));
            }
        }
        world.run_for(ms(5));
        count - (kept_out(world) - before)
    };
    let admitted = [(); 3].map(|()| {
        // Accomplices take what is shared.
        (0..10).for_each(|it| _ = desert(&mut world, MemberId(10 + it), 1_024 >> it));
        let admitted = desert(&mut world, ATTACKER, 50);
        world.run_for(ms(900));
        admitted
    });
    assert_eq!(admitted, [5; 3]);
    world.settle();
}

/// Each is past its grace, and so is aborted within one wait. All six replicas have to vote on it.
#[test]
fn a_member_that_keeps_abandoning_is_refused_without_state_and_comes_back() {
    let (mut world, [only, ..]) = one_shard();
    world.run_for(ms(500));
    for number in 0..20_000 {
        let write = draft([], [(&format!("rec/r0/g/{number}"), put(""))]);
        let abandoned = world.build_at(ATTACKER, &write, world.now() - ms(250));
        world.send(raw(ATTACKER), only, prepare(&abandoned));
        if number % 200 == 199 {
            world.run_for(ms(10));
        }
    }
    // That is its quota, once in every half second.
    let admitted = world.count(only, Event::VotedCommit);
    assert!(admitted <= 2 * 2_049, "{admitted}");
    assert_eq!(world.health(only).transactions, admitted);
    // No more are waiting than fit in 1 MiB, and in the end each of those is admitted or refused too.
    let waiting = 20_000 - admitted - world.count(only, Event::PartRefused);
    assert!(waiting <= 512, "{waiting}");
    world.run_for(ms(2_000));
    assert_eq!(
        world.count(only, Event::PartRefused),
        20_000 - world.count(only, Event::VotedCommit)
    );
    world.run(ATTACKER, draft([], [(X, put("reformed"))]));
    world.settle();
}

#[test]
fn a_member_that_keeps_withholding_its_part_is_charged_although_it_announces() {
    let (mut world, all) = (two_shards(), seats(0));
    for number in 0..20 {
        let held = fresh_in_two_shards(&mut world, ATTACKER, number);
        world.prepare(&held, all);
        let victim = fresh(&mut world, HONEST, number);
        let ticket = world.start_commit(&victim);
        world.run_for(ms(150));
        world.commit(&held);
        world.wait(ticket);
    }
    assert!(all.iter().any(|replica| world.count(*replica, Event::Stalled) > 0));
    world.settle();
}

#[test]
fn a_burst_from_a_member_with_no_past_is_saved_at_once() {
    let (mut world, _) = one_shard();
    let burst = Vec::from_iter((0..2_000).map(|number| fresh(&mut world, HONEST, number)));
    for ticket in Vec::from_iter(burst.iter().map(|it| world.start_commit(it))) {
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    }
    assert!(total(&world, Event::PartRefused) == 0 && total(&world, Event::FinisherStarted) == 0);
    assert_eq!(total(&world, Event::PartQueued), 0);
    world.settle();
}

#[test]
fn an_author_can_end_all_that_was_refused_it() {
    let (mut world, [only, ..]) = one_shard();
    let burst = Vec::from_iter((0..5_000).map(|number| fresh(&mut world, HONEST, number)));
    for some in burst.chunks(1_000) {
        some.iter().for_each(|it| world.send(raw(HONEST), only, prepare(it)));
        world.run_for(ms(2));
    }
    // By then none is waiting any more.
    world.run_for(ms(1_000));
    assert!(world.count(only, Event::PartRefused) > 2_000);
    for some in burst.chunks(1_000) {
        some.iter().for_each(|it| world.send(raw(HONEST), only, inquire(&it.header)));
        world.run_for(ms(2));
    }
    world.run_for(ms(20));
    assert_eq!(world.count(only, Event::VotedCommit) + world.count(only, Event::VotedAbort), 5_000);
    world.settle();
}

#[test]
fn a_crash_with_much_in_flight_is_forgiven() {
    let mut world = two_shards();
    for number in 0..200 {
        let orphan = fresh_in_two_shards(&mut world, HONEST, number);
        world.misbehave(&orphan, Misbehaviour::StallEarly);
        world.run_for(ms(5));
    }
    for _ in 0..10 {
        world.run_for(ms(400));
        world.run(HONEST, draft([], [(X, put("restarted"))]));
    }
    // Each was left to a finisher.
    let admitted = world.count(seats(0)[0], Event::VotedCommit) - 10;
    let finishers =
        [0, 1].into_iter().flat_map(seats).map(|it| world.count(it, Event::FinisherStarted));
    assert!(admitted == 200 && finishers.sum::<u64>() >= admitted);
    assert_eq!(total(&world, Event::Stalled), 0);
    world.settle();
}

#[test]
fn attack_27_a_liar_says_that_a_slow_members_parts_never_come() {
    let (mut world, [honest @ .., liar]) = (two_shards(), seats(0));
    world.take_over(liar);
    // Replicas finish every one of its transactions before it has heard their votes.
    let author = |address: Address| address.party() == raw(HONEST).party();
    world.rule(move |packet| if author(packet.to) { Fate::Delay(ms(700)) } else { Fate::Pass });
    let mut tickets = Vec::new();
    for number in 0..60 {
        let slow = fresh_in_two_shards(&mut world, HONEST, number);
        tickets.push(world.start_commit(&slow));
        let write = draft([], [(&format!("rec/r0/g/{number}"), put("waits"))]);
        let waiter =
            world.build_at(MemberId(2 + number as u16 % 6), &write, slow.header.ts() + ms(1));
        world.run_for(ms(1));
        world.start_commit(&waiter);
        let id = slow.header.id();
        for _ in 0..20 {
            for replica in honest {
                world.send(liar, replica, Reply::Lacks { id });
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
    assert_eq!(total(&world, Event::Stalled) + total(&world, Event::Throttled), 0);
    world.settle();
}
