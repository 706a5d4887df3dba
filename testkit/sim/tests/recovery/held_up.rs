//! Attacks on a shard that shares undecided transactions with a dead one.

use ledgerline_protocol::{Draft, Header, MemberId, Request, Version, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms, raw};

use crate::script::*;

/// Commits transactions that each take a quarter of a megabyte of memory, and waits until they are spilled.
fn with_spilled_commits(count: usize) -> (World, Vec<Header>) {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let reads = (0..1_000).map(|number| (format!("rec/r0/g/{number}").into(), Version::Absent));
    let draft = Draft { reads: reads.collect(), ..Draft::default() };
    let commit = |_| {
        let submission = world.build(AUTHOR, &draft);
        assert_saved(&world.commit(&submission));
        submission.header
    };
    let headers = Vec::from_iter((0..count).map(commit));
    world.run_until(|world| cast().iter().all(|it| world.health(*it).transactions == 1));
    (world, headers)
}

#[test]
fn members_that_ask_about_all_that_is_spilled_do_not_bring_it_all_into_memory() {
    let (mut world, headers) = with_spilled_commits(120);
    let [_, r, ..] = cast();
    for (member, header) in (0..6).map(MemberId).cycle().zip(&headers) {
        world.send(raw(member), r, Request::FindHeader { tag: 1, stamp: header.stamp() });
    }
    world.run_for(ms(20));
    assert_eq!(world.inbox(raw(MemberId(0))).len(), 20, "each is answered");
    assert!(world.health(r).transactions < 70, "{}", world.health(r).transactions);
    world.settle();
}

#[test]
fn a_member_pays_for_what_its_questions_bring_back() {
    let (mut world, headers) = with_spilled_commits(140);
    let [_, r, a, ..] = cast();
    for header in headers.iter().cycle().take(1_000) {
        world.send(raw(OTHER), r, Request::Inquire { header: header.clone() });
    }
    // A made-up version has a replica look for its writer.
    for header in headers.iter().cycle().take(1_000) {
        let reads = [(KEY.into(), Version::Written(header.stamp()))].into();
        let mut submission = world.build(OTHER, &Draft { reads, ..Draft::default() });
        let (header, part) = (submission.header, submission.parts.remove(0).1);
        world.send(raw(OTHER), a, Request::Prepare { header, part, slow: false });
    }
    world.run_for(ms(20));
    for victim in [r, a] {
        let restored = world.count(victim, Event::Restored);
        assert!((1..135).contains(&restored), "{restored} at {victim}");
    }
    world.settle();
}

#[test]
fn transactions_that_wait_for_a_dead_shard_leave_finishers_for_the_rest() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    // They come steadily, so that every finisher that ends has many waiting for its place.
    for number in 0..3_000 {
        let writes = [0, 1].map(|it| (format!("rec/r{it}/g/{number}").into(), Write::Delete));
        let mut stuck = world.build(OTHER, &Draft { writes: writes.into(), ..Draft::default() });
        let (header, part) = (stuck.header, stuck.parts.remove(0).1);
        let request = Request::Prepare { header, part, slow: false };
        cast().into_iter().for_each(|replica| world.send(raw(OTHER), replica, request.clone()));
        if number % 20 == 0 {
            world.run_for(ms(10));
        }
    }
    world.run_for(ms(2_000));
    for staller in (0..4).map(MemberId) {
        let stalled = world.put(staller, KEY, "stalled");
        world.prepare(&stalled, cast());
        let began = world.now();
        save(&mut world, KEY, "saved");
        assert!(world.now().since(began) < ms(200), "{:?}", world.now().since(began));
    }
    world.settle();
}

#[test]
fn large_parts_are_spilled_a_few_at_a_time() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let ([_, r, ..], large) = (cast(), "x".repeat(1 << 20));
    for number in 0..32 {
        save(&mut world, &format!("rec/r0/g/{number}"), &large);
    }
    world.run_until(|world| world.health(r).transactions == 1);
    assert!(world.count(r, Event::Spilled) >= 4, "32 MiB went out in too few batches");
}
