//! Members that pay into a counter in order to keep it from being read.

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_commit::{Breadth, Done, Doubt};
use ledgerline_protocol::{MemberId, Peer, Query, Request, ShardId, Target, Write};
use ledgerline_sim::{Setup, Weather, World, client, ms, raw};

use super::busy_counters::{
    balance, longest_pause, next_pause, payment, run_to, start_reading, totals,
};
use super::{one_shard, setup};
use crate::script::*;

#[test]
fn two_replicas_agree_on_a_counter_although_each_is_kept_from_one_add() {
    let (mut world, [_, others @ ..]) = one_shard();
    for _ in 0..10 {
        for hidden in others {
            let hiding = world.drop_if(move |it| it.from == client(RIVAL) && it.is_to(hidden));
            world.run(RIVAL, payment(&world, 0, 1));
            world.lift(hiding);
        }
        world.run_for(ms(500));
        let query = Query { target: Target::Key(balance(&world, 0)), at: None };
        let read = world.read(HONEST, query, Breadth::Wide);
        assert!(matches!(read, Done::Read(Ok(_))), "{read:?}");
    }
    world.settle();
}

/// Or a liar could have its peers send dozens of messages for each stamp that it makes up.
#[test]
fn an_add_is_not_fetched_on_one_peers_word() {
    let (mut world, [told, .., liar]) = one_shard();
    world.corrupt(liar);
    let fetches = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Fetch { .. })));
    let made_up = world.build(RIVAL, &payment(&world, 0, 1)).header;
    (0..3).for_each(|_| world.back(liar, &made_up, 0, [told]));
    world.run_for(ms(500));
    assert_eq!(world.held(fetches), []);
}

/// Each request may be answered with a large part, for which the one that asks is charged.
#[test]
fn a_liar_that_repeats_an_honest_peers_word_has_the_part_asked_for_only_once() {
    let (mut world, [told, witness, .., liar]) = one_shard();
    world.corrupt(liar);
    let fetches = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Fetch { .. })));
    // Only the witness has voted for it, so far.
    let cent = world.build(RIVAL, &payment(&world, 0, 1));
    world.prepare(&cent, [witness]);
    for _ in 0..256 {
        world.back(liar, &cent.header, 0, [told]);
        world.run_for(ms(1) / 4);
    }
    let asked = world.held(fetches).iter().filter(|packet| packet.is_to(witness)).count();
    assert!((1..=2).contains(&asked), "{asked}");
}

#[test]
fn a_counter_is_read_beside_a_liar_while_its_payer_talks_to_only_four_replicas() {
    let (mut world, [.., hidden, also_hidden, liar]) = one_shard();
    world.lie(liar, LiarKind::Stale);
    world
        .drop_if(move |it| it.from == client(RIVAL) && (it.is_to(hidden) || it.is_to(also_hidden)));
    let (at, counters) = (next_pause(&mut world, 250).begins, [balance(&world, 0)]);
    let (mut paid, mut reader) = (0, None);
    while reader.is_none_or(|reader| world.done(reader).is_none()) {
        if reader.is_none() && world.now() + ms(50) >= at {
            reader = Some(start_reading(&mut world, at, &counters));
        }
        let cent = world.build(RIVAL, &payment(&world, 0, 1));
        paid += i128::from(cent.header.ts() <= at);
        world.start_commit(&cent);
        world.run_for(ms(25));
    }
    assert_eq!(totals(world.wait(reader.unwrap())), Ok(vec![paid]));
    world.settle();
}

/// Each add is left for the finishers, so the next has come before it is decided.
#[test]
fn a_stream_of_adds_that_are_stamped_before_the_pause_does_not_outlast_it() {
    let (mut world, all) = one_shard();
    let (pause, counters) = (next_pause(&mut world, 250), [balance(&world, 0)]);
    run_to(&mut world, pause.begins - ms(20));
    let reader = start_reading(&mut world, pause.begins, &counters);
    while world.done(reader).is_none() {
        let backdated = world.build_at(RIVAL, &payment(&world, 0, 1), pause.begins - ms(10));
        all.into_iter().for_each(|to| world.send(raw(RIVAL), to, prepare(&backdated)));
        world.run_for(ms(2));
    }
    let read = totals(world.wait(reader));
    assert!(read.is_ok(), "{read:?}");
    world.settle();
}

/// What it waits for is not finished, as if an accomplice had put one stall behind another.
#[test]
fn an_add_that_waits_for_a_key_in_another_shard_does_not_outlast_the_pause() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let (pause, counters) = (next_pause(&mut world, 250), [balance(&world, 0)]);
    run_to(&mut world, pause.begins - ms(20));
    let reader = start_reading(&mut world, pause.begins, &counters);
    let (key, payer) = ("rec/r1/g/x", world.account(ATTACKER, ShardId(0)));
    let blocker = world.build_at(RIVAL, &draft([], [(key, put(""))]), pause.begins - ms(1));
    let slow = blocker.header.stamp();
    let held = world.withhold(move |_, claim| claim.stamp() == Some(slow));
    seats(1).into_iter().for_each(|to| world.send(raw(RIVAL), to, prepare(&blocker)));
    let (debit, credit) = ((payer.as_str(), Write::Add(-1)), (counters[0].as_str(), Write::Add(1)));
    let add = world.build_at(ATTACKER, &draft([], [debit, credit, (key, put(""))]), pause.begins);
    world.prepare(&add, seats(0).into_iter().chain(seats(1)));
    let read = totals(world.wait(reader));
    world.lift(held);
    world.settle();
    assert_ne!(read, Err(Doubt::TooFew));
    assert!(read.is_ok(), "the reader ended in {read:?}");
}

/// Reads at a long pause, before which a payer has sent only one of its add's two parts if it `withholds`.
fn read_at_a_distance(withholds: bool) -> Result<Vec<i128>, Doubt> {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    world.set_weather(Weather { latency: ms(35), ..Weather::default() });
    for _ in 0..20 {
        world.run(HONEST, draft([], [(X, put("learns the distance"))]));
    }
    world.run_for(ms(100));
    let (pause, counters) = (next_pause(&mut world, 250), [balance(&world, 0)]);
    run_to(&mut world, pause.begins - ms(50));
    let reader = start_reading(&mut world, pause.begins, &counters);
    let payer = world.account(ATTACKER, ShardId(1));
    let pay = draft([], [(payer.as_str(), Write::Add(-1)), (counters[0].as_str(), Write::Add(1))]);
    let add = world.build_at(ATTACKER, &pay, pause.begins);
    match withholds {
        true => seats(0).into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&add))),
        false => drop(world.start_commit(&add)),
    }
    totals(world.wait(reader))
}

#[test]
fn an_add_whose_part_is_withheld_does_not_keep_a_distant_counter_from_being_read() {
    assert_eq!(read_at_a_distance(false), Ok(vec![1]));
    let read = read_at_a_distance(true);
    assert!(!matches!(read, Err(Doubt::Stale { .. })), "the add outlasted the pause");
    assert_eq!(read, Ok(vec![0]));
}

/// The only honest replica that holds it is needed, once the liar has stopped answering.
#[test]
fn a_liar_that_clears_a_reader_only_once_does_not_let_later_adds_pass_it() {
    let (mut world, [holder, .., liar]) = one_shard();
    world.corrupt(liar);
    world.drop_if(move |it| {
        it.is_to(liar) && matches!(it.request(), Some(Request::Check { round: 0, .. }))
    });
    let (at, counters) = (next_pause(&mut world, 250).begins, [balance(&world, 0)]);
    run_to(&mut world, at - ms(20));
    let reader = start_reading(&mut world, at, &counters);
    let hidden = world.build_at(RIVAL, &payment(&world, 0, 1), at);
    world.send(raw(RIVAL), holder, prepare(&hidden));
    run_to(&mut world, at + ms(20));
    world.run(RIVAL, payment(&world, 0, 1));
    assert_eq!(totals(world.wait(reader)), Ok(vec![0]));
    world.settle();
}

/// The add waits for the pause in one shard, and meanwhile holds a key in the other.
#[test]
fn an_add_that_waits_for_a_pause_gives_way_to_the_finishers_of_another_shard() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let (at, counters) = (next_pause(&mut world, 250).begins, [balance(&world, 0)]);
    run_to(&mut world, at - ms(20));
    start_reading(&mut world, at, &counters);
    let awaited = world.build_at(RIVAL, &payment(&world, 0, 1), at);
    let stalled = awaited.header.stamp();
    world.withhold(move |_, claim| claim.stamp() == Some(stalled));
    world.start_commit(&awaited);
    run_to(&mut world, at + ms(10));

    let (key, payer) = ("rec/r1/g/x", world.account(ATTACKER, ShardId(0)));
    let (debit, credit) = ((payer.as_str(), Write::Add(-1)), (counters[0].as_str(), Write::Add(1)));
    let add = world.build(ATTACKER, &draft([], [debit, credit, (key, put("held"))]));
    world.start_commit(&add);
    world.run_for(ms(10));
    let began = world.now();
    world.run(HONEST, draft([], [(key, put("genuine"))]));
    assert!(world.now() < began + ms(50), "it took {:?}", world.now().since(began));
    world.settle();
}

/// The four that have cleared the reader would be enough to commit a later add.
#[test]
fn a_pause_is_kept_open_even_where_the_stalled_add_is_not_held() {
    let (mut world, [holder, other, .., liar]) = one_shard();
    world.take_over(liar);
    let (at, counters) = (next_pause(&mut world, 250).begins, [balance(&world, 0)]);
    run_to(&mut world, at - ms(20));
    let reader = start_reading(&mut world, at, &counters);
    let hidden = world.build_at(RIVAL, &payment(&world, 0, 1), at);
    let stalled = hidden.header.stamp();
    let held = world.withhold(move |_, claim| claim.stamp() == Some(stalled));
    // So that the rest are no quorum.
    [holder, other].into_iter().for_each(|to| world.send(raw(RIVAL), to, prepare(&hidden)));
    let later = world.build_at(RIVAL, &payment(&world, 0, 1), at + ms(20));
    world.start_commit(&later);
    run_to(&mut world, at + ms(300));
    world.back(liar, &later.header, 0, liar.peers());
    run_to(&mut world, at + ms(500));
    world.lift(held);
    assert_eq!(totals(world.wait(reader)), Ok(vec![0]));
    world.settle();
}

/// Every 20 ms another hostile member pays a cent, and misbehaves. Most also write a key in another shard, at
/// which they wait for each other. An honest member pays as often. Returns how many of 3 reads failed.
fn failed_reads_amid_stalls(latency_ms: u64, liar: LiarKind) -> usize {
    let mut world = World::new(Setup { shards: 2, members: 100, ..setup() });
    world.set_weather(Weather { latency: ms(latency_ms), jitter: ms(2), ..Weather::default() });
    [0, 1].into_iter().for_each(|shard| world.lie(seats(shard)[5], liar));
    for _ in 0..10 {
        world.run(HONEST, draft([], [(X, put("learns the distance"))]));
    }
    let (counters, mut number) = ([balance(&world, 0)], 0);
    let mut pay = |world: &mut World| {
        number += 1;
        let member = MemberId(10 + number as u16 % 90);
        let (payer, key) = (world.account(member, ShardId(1)), format!("rec/r1/g/{}", number % 4));
        let (debit, credit) =
            ((payer.as_str(), Write::Add(-1)), (counters[0].as_str(), Write::Add(1)));
        let cent = match number % 4 {
            0 => draft([], [debit, credit]),
            _ => draft([], [debit, credit, (&key, put(""))]),
        };
        let ts = world.now() + ms(latency_ms);
        let cent = world.build_at(member, &cent, ts);
        world.misbehave(&cent, Misbehaviour::ALL[number % Misbehaviour::ALL.len()]);
        let genuine = world.build_at(RIVAL, &payment(world, 0, 1), ts);
        world.start_commit(&genuine);
        world.run_for(ms(20));
    };
    let has_failed = |_: &u32| {
        let at = longest_pause(&world).begins;
        while world.now() + ms(70) < at {
            pay(&mut world);
        }
        let reader = start_reading(&mut world, at, &counters);
        while world.done(reader).is_none() {
            pay(&mut world);
        }
        totals(world.wait(reader)).is_err()
    };
    let failed = (0..3).filter(has_failed).count();
    world.settle();
    failed
}

#[test]
fn a_counter_is_read_beside_a_liar_while_a_crowd_of_payers_stalls_in_every_way() {
    for (latency_ms, liar) in
        [(1, LiarKind::Restless), (35, LiarKind::Silent), (35, LiarKind::Equivocate)]
    {
        assert_eq!(failed_reads_amid_stalls(latency_ms, liar), 0, "{latency_ms} ms, {liar:?}");
    }
}
