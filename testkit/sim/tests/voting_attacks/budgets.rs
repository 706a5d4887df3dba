//! Abusing the budgets: to hold up others without paying, or to have the innocent pay.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Decision, Draft, KeyRange, MemberId, Refusal, Reply, Request, Scan, ShardId, Submission, Write,
    scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Packet, Setup, World, ms, raw};

use crate::script::*;

/// In shard 1. [`X`] is the hot key, in shard 0.
const FAR: &str = "rec/r1/g/far";

/// Several times what a transaction takes when nothing is in its way.
const PROMPTLY: Duration = ms(50);

/// The bound on the slowest 1% under attack.
const PROMISED: Duration = ms(250);

fn two_shards() -> World {
    World::new(Setup { shards: 2, ..Setup::default() })
}

/// Sends one shard its part from the author's bare connection, and does not wait.
fn send_part(world: &mut World, submission: &Submission, shard: u16) {
    let header = &submission.header;
    let (_, part) = submission.parts.iter().find(|(of, _)| *of == ShardId(shard)).unwrap();
    for replica in seats(shard) {
        let request = Request::Prepare { header: header.clone(), part: part.clone() };
        world.send(raw(header.author()), replica, request);
    }
}

/// Builds a transaction, and sends only `shard` its part.
fn plant(world: &mut World, author: MemberId, draft: &Draft, shard: u16) -> Submission {
    let submission = world.build(author, draft);
    send_part(world, &submission, shard);
    submission
}

#[track_caller]
fn assert_no_one_is_charged_in_shard_0(world: &World) {
    assert_eq!(seats(0).map(|replica| world.count(replica, Event::Stalled)), [0; 6]);
}

#[test]
fn attack_27_forged_headers_are_charged_to_their_supposed_author() {
    let (mut world, all) = one_shard();
    world.run_for(ms(500));
    let past_grace = world.now() - ms(300);
    let forge = |world: &mut World| world.build_at(HONEST, &draft([], [(X, put(""))]), past_grace);
    for _ in 0..1_100 {
        let header = forge(&mut world).header;
        all.into_iter().for_each(|replica| world.send(raw(ATTACKER), replica, inquire(&header)));
    }
    // The member can still have a transaction of its own that went astray aborted, and commit.
    let astray = forge(&mut world).header;
    assert_eq!(refusal(&world.ask(raw(HONEST), all[0], inquire(&astray))), None);
    // A part that is named late gets one wait to arrive.
    world.run_for(ms(10));
    assert_eq!(world.vote(all[0], &astray), Some(Decision::Abort));
    let throttled =
        |reply: &Reply| matches!(reply, Reply::Refused { refusal: Refusal::Throttled, .. });
    assert!(world.inbox(raw(ATTACKER)).iter().filter_map(Packet::reply).any(throttled));
    world.run(HONEST, draft([], [(X, put("genuine"))]));
    world.settle();
}

#[test]
fn attack_27_waiters_are_planted_behind_a_prompt_member() {
    let (mut world, _) = one_shard();
    for _ in 0..200 {
        commit_ahead_of_a_waiter(&mut world, "planted");
        world.run_for(ms(5));
    }
    assert_no_one_is_charged_in_shard_0(&world);
    world.settle();
}

#[test]
fn attack_27_a_member_is_held_up_in_one_shard_with_a_waiter_planted_in_another() {
    let mut world = two_shards();
    for _ in 0..200 {
        // Each of these is finished too soon to be charged, but together they take long.
        for accomplice in (2..8).cycle().take(18).map(MemberId) {
            plant(&mut world, accomplice, &draft([], [(FAR, put("in the way"))]), 1);
        }
        world.run_for(ms(1));
        let genuine = world.build(HONEST, &draft([], [(X, put("genuine")), (FAR, put("genuine"))]));
        let ticket = world.start_commit(&genuine);
        world.run_for(ms(1));
        plant(&mut world, ATTACKER, &draft([], [(X, put("waiting"))]), 0);
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
        world.run_for(ms(200));
    }
    world.settle();
}

#[test]
fn attack_27_a_member_is_held_up_by_accomplices_who_announce_late() {
    let mut world = two_shards();
    for _ in 0..200 {
        let stall = |by| plant(&mut world, MemberId(by), &draft([], [(FAR, put("in the way"))]), 1);
        let stalls = Vec::from_iter((2..8).cycle().take(18).map(stall));
        world.run_for(ms(1));
        let genuine = world.build(HONEST, &draft([], [(X, put("genuine")), (FAR, put("genuine"))]));
        let ticket = world.start_commit(&genuine);
        world.run_for(ms(1));
        let waiter = world.put(ATTACKER, X, "waiting");
        world.start_commit(&waiter);
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
        for stall in &stalls {
            world.start_commit(stall);
        }
        world.run_for(ms(200));
    }
    assert_no_one_is_charged_in_shard_0(&world);
    world.settle();
}

#[test]
fn attack_27_a_dead_shard_fills_a_members_quota_in_a_healthy_one() {
    let mut world = two_shards();
    seats(1).into_iter().for_each(|replica| world.crash(replica));
    let large = "x".repeat(1 << 20);
    let refused = (0..100).find_map(|number| {
        let key = format!("rec/r0/g/{number}");
        let stuck = world.build(HONEST, &draft([], [(&key, put(&large)), (FAR, put(""))]));
        seats(0)[1..].iter().for_each(|to| world.send(raw(HONEST), *to, prepare(&stuck)));
        refusal(&world.ask(raw(HONEST), seats(0)[0], prepare(&stuck)))
    });
    assert_eq!(refused, Some(Refusal::Throttled));

    let local = world.put(HONEST, X, "needs only shard 0");
    assert_eq!(refusal(&world.ask(raw(HONEST), seats(0)[0], prepare(&local))), None);
    world.save(&local);
    world.settle();
}

#[test]
fn a_backlog_for_one_dead_shard_keeps_no_other_part_from_being_saved() {
    let mut world = two_shards();
    seats(1).into_iter().for_each(|replica| world.crash(replica));
    for number in 0..3_000 {
        let key = format!("rec/r0/g/{number}");
        plant(&mut world, HONEST, &draft([], [(&key, put("")), (FAR, Write::Delete)]), 0);
        if number % 1_000 == 0 {
            world.run_for(ms(2));
        }
    }
    let local = world.put(HONEST, X, "needs only shard 0");
    assert_eq!(refusal(&world.ask(raw(HONEST), seats(0)[0], prepare(&local))), None);
    world.save(&local);
    world.settle();
}

#[test]
fn a_backlog_for_a_dead_shard_leaves_a_members_other_parts_room() {
    let mut world = World::new(Setup { shards: 4, ..Setup::default() });
    (1..4).flat_map(seats).for_each(|replica| world.crash(replica));
    // The second wave takes the places of those that were voted on.
    for wave in [0..1_000, 1_000..1_100] {
        for number in wave {
            let key = format!("rec/r0/g/{number}");
            let far = format!("rec/r{}/g/far", 1 + number % 3);
            plant(&mut world, HONEST, &draft([], [(&key, put("")), (&far, Write::Delete)]), 0);
        }
        world.run_for(ms(20));
    }
    let local = world.put(HONEST, X, "needs only shard 0");
    assert_eq!(refusal(&world.ask(raw(HONEST), seats(0)[0], prepare(&local))), None);
    // Several dead shards do fill its quota here, until the finishers have given up.
    world.run_for(ms(3_000));
    world.run(HONEST, draft([], [(Y, put("needs only shard 0"))]));
    world.settle();
}

#[test]
fn it_takes_three_replicas_that_lack_a_part_to_show_that_it_was_withheld() {
    // What finishers hear counts only once the key has been held for 100 ms.
    for (lacking, held_for, is_charged) in [(2, 0, false), (2, 100, false), (3, 0, true)] {
        let (mut world, all) = one_shard();
        let holder = world.put(RIVAL, X, "slow");
        let stamp = holder.header.stamp();
        let slow = world.withhold(move |_, claim| claim.stamp() == Some(stamp));
        world.prepare(&holder, all[lacking..].to_vec());
        world.run_for(ms(held_for));
        let waiter = world.put(HONEST, X, "waiting");
        let ticket = world.start_commit(&waiter);
        world.run_for(ms(150));
        world.lift(slow);
        world.wait(ticket);
        assert_eq!(all.iter().any(|it| world.count(*it, Event::Stalled) > 0), is_charged);
        world.settle();
    }
}

/// For ten seconds, `attack` is called every 10 ms while two honest members keep writing the hot
/// key. Every write must commit. Lock time comes back, so the attacker gets its way now and then: but
/// in the last five seconds, for under a twentieth of the time, and no write takes [`PROMISED`].
#[track_caller]
fn assert_the_hot_key_stays_usable(world: &mut World, mut attack: impl FnMut(&mut World, u32)) {
    let (mut held_up, mut writing) = (Duration::ZERO, [None; 2]);
    for tick in 0..1_000 {
        attack(world, tick);
        for (member, writing) in [HONEST, RIVAL].into_iter().zip(&mut writing) {
            let (ticket, since) = *writing.get_or_insert_with(|| {
                // A delete, so that what the attacker has read stays current.
                let write = world.build(member, &draft([], [(X, Write::Delete)]));
                (world.start_commit(&write), world.now())
            });
            world.run_for(ms(5));
            if tick >= 500 && world.now().since(since) > PROMPTLY {
                held_up += ms(5);
                assert!(world.now().since(since) < PROMISED, "a write is held up at tick {tick}");
            }
            if let Some(done) = world.done(ticket) {
                assert!(matches!(done, Done::Committed { .. }), "{done:?}");
                *writing = None;
            }
        }
    }
    println!("held up for {held_up:?} of the last 5 s");
    assert!(held_up < ms(250));
}

/// Takes what `holding` names in shard 0, and keeps anyone from finishing by giving shard 1 its
/// part only just inside the grace. Then it does the same again.
fn hold_inside_the_grace(holding: Draft) -> impl FnMut(&mut World, u32) {
    let mut held = None;
    move |world, tick| {
        if tick % 18 == 0
            && let Some(previous) = held.replace(plant(world, ATTACKER, &holding, 0))
        {
            world.start_commit(&previous);
        }
    }
}

fn hot_and_far() -> Draft {
    draft([(FAR, Absent)], [(X, put("held"))])
}

#[test]
fn attack_28_a_hot_key_is_held_by_finishing_just_inside_the_grace() {
    let mut world = two_shards();
    assert_the_hot_key_stays_usable(&mut world, hold_inside_the_grace(hot_and_far()));
    assert!(world.count(seats(0)[0], Event::HeldBack) > 0);
    world.settle();
}

#[test]
fn an_overdrawn_member_is_only_slowed_on_keys_that_others_use_and_its_commits_end_that() {
    let mut world = two_shards();
    for _ in 0..6 {
        let stall = plant(&mut world, HONEST, &hot_and_far(), 0);
        world.run_for(ms(2));
        let waiter = world.put(RIVAL, X, "kept waiting");
        world.start_commit(&waiter);
        world.run_for(ms(150));
        world.commit(&stall);
        world.run_for(ms(20));
    }
    let is_prompt = |world: &mut World, key: &str| {
        let began = world.now();
        world.run(HONEST, draft([], [(key, put("saved"))]));
        world.now().since(began) < PROMPTLY
    };
    assert!(!is_prompt(&mut world, X));
    for number in 0..500 {
        assert!(is_prompt(&mut world, &format!("rec/r0/g/{number}")));
    }
    world.run(RIVAL, draft([], [(X, put("in use"))]));
    assert!(is_prompt(&mut world, X));
    world.settle();
}

#[test]
fn attack_28_a_hot_key_is_held_with_lock_time_that_decoys_have_earned() {
    let mut world = two_shards();
    let mut hold = hold_inside_the_grace(hot_and_far());
    let mut decoys = VecDeque::new();
    assert_the_hot_key_stays_usable(&mut world, |world, tick| {
        hold(world, tick);
        // These are in no one's way, and outnumber the honest transactions.
        for number in 0..3 {
            let key = format!("rec/r0/decoys/{tick}-{number}");
            decoys.push_back(plant(world, ATTACKER, &draft([(FAR, Absent)], [(&key, put(""))]), 0));
        }
        for decoy in decoys.drain(..decoys.len().saturating_sub(3 * 18)) {
            world.start_commit(&decoy);
        }
    });
    world.settle();
}

#[test]
fn attack_28_a_hot_key_is_held_by_queueing_behind_oneself_in_another_shard() {
    let mut world = two_shards();
    assert_the_hot_key_stays_usable(&mut world, |world, tick| {
        if tick % 200 == 0 {
            for _ in 0..300 {
                plant(world, ATTACKER, &draft([], [(FAR, put("in my own way"))]), 1);
            }
        } else if tick % 200 == 1 {
            let holder = world.build(ATTACKER, &draft([], [(X, put("held")), (FAR, put(""))]));
            world.start_commit(&holder);
        }
    });
    world.settle();
}

#[test]
fn attack_28_a_range_is_locked_with_one_scan() {
    let mut world = two_shards();
    let mut holding = draft([(FAR, Absent)], []);
    holding.scans.push(Scan { range: KeyRange::prefix("rec/r0/g/"), version: scan_version(&[]) });
    assert_the_hot_key_stays_usable(&mut world, hold_inside_the_grace(holding));
    world.settle();
}
