//! Readers of a counter that is being added to. When a world settles, its auditor holds each of them
//! to real time.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Done, Doubt, Idle};
use ledgerline_protocol::{
    Check, Draft, Entry, Finding, Key, Pause, Reason, Refusal, Reply, Request, ShardId, Statement,
    Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, Ticket, World, client, ms, raw};

use super::{one_shard, setup};
use crate::script::*;

pub fn balance(world: &World, shard: u16) -> Key {
    world.account(HONEST, ShardId(shard))
}

pub fn payment(world: &World, shard: u16, amount: i64) -> Draft {
    let (payer, payee) = (world.account(RIVAL, ShardId(shard)), balance(world, shard));
    draft([], [(payer.as_str(), Write::Add(-amount)), (payee.as_str(), Write::Add(amount))])
}

fn pauses_after(world: &World, notice: Duration) -> impl Iterator<Item = Pause> {
    let after = move |time| Pause::next(world.charter().timing(), time + notice);
    std::iter::successors(Some(after(world.now())), move |it| Some(after(it.begins)))
}

/// The next pause that lasts for just so long unless it is kept open, and that there is time to ask for.
/// Of the long ones, it is the first of its cycle.
pub fn next_pause(world: &mut World, length_ms: u64) -> Pause {
    let is_apt = |it: &Pause| {
        it.ends.since(it.begins) == ms(length_ms) && (!it.is_long() || it.begins == it.cycle)
    };
    let pause = pauses_after(world, ms(20)).find(is_apt).unwrap();
    run_to(world, pause.begins - ms(250));
    pause
}

/// The next that can be kept open for the longest.
pub fn longest_pause(world: &World) -> Pause {
    pauses_after(world, ms(100)).find(|it| it.begins == it.cycle).unwrap()
}

pub fn start_reading(world: &mut World, at: Timestamp, counters: &[Key]) -> Ticket {
    world.start_check(HONEST, Check { at, counters: counters.to_vec(), ..Check::default() })
}

pub fn run_to(world: &mut World, time: Timestamp) {
    world.run_for(time.since(world.now()));
}

pub fn totals(done: Done) -> Result<Vec<i128>, Doubt> {
    let Done::Checked(result) = done else { panic!("a check ended in {done:?}") };
    let total = |entry| if let Entry::Counter { total, .. } = entry { total } else { 0 };
    result.map(|cleared| cleared.counters.into_values().map(total).collect())
}

fn is_stale(done: Done) -> bool {
    matches!(totals(done), Err(Doubt::Stale { .. }))
}

#[test]
fn a_counter_is_read_while_adds_go_on_and_they_wait_only_for_those_in_flight() {
    for kind in [LiarKind::Stale, LiarKind::Forge, LiarKind::Silent] {
        let (mut world, [honest @ .., liar]) = one_shard();
        world.lie(liar, kind);
        let (pay, counters) = (payment(&world, 0, 1), [balance(&world, 0)]);
        (0..20).for_each(|_| drop(world.run(RIVAL, pay.clone())));
        let at = next_pause(&mut world, 50).begins;
        let reader = start_reading(&mut world, at, &counters);
        let mut payments = Vec::new();
        while world.now() < at + ms(20) {
            let payment = world.build(RIVAL, &pay);
            payments.push((payment.header.ts(), world.start_commit(&payment)));
            world.run_for(ms(1));
        }
        // The pause could go on for 30 ms more.
        world.run_for(ms(25));

        let earlier = payments.iter().filter(|(ts, _)| *ts <= at).count() as i128;
        assert_eq!(totals(world.wait(reader)), Ok(vec![20 + earlier]));
        assert!(
            payments.iter().all(|(_, it)| matches!(world.done(*it), Some(Done::Committed { .. })))
        );
        assert!(honest.iter().all(|it| world.count(*it, Event::HeldBack) > 0));
        world.settle();
    }
}

#[test]
fn attack_20_a_slow_clock_puts_an_add_before_one_that_was_saved_first() {
    let (mut world, [.., liar]) = one_shard();
    world.lie(liar, LiarKind::Stale);
    let (at, counters) = (next_pause(&mut world, 50).begins, [balance(&world, 0)]);
    let slow = world.hold_if(|packet| packet.from == client(HONEST));
    run_to(&mut world, at);
    let reader = start_reading(&mut world, at, &counters);
    world.run_for(ms(1));

    // As of the reader's time, the counter holds the second of these without the first.
    world.run(RIVAL, payment(&world, 0, 1));
    world.run_for(ms(5));
    let backdated = world.build_at(RIVAL, &payment(&world, 0, 10), at - ms(1));
    world.save(&backdated);
    world.lift(slow);
    let done = world.wait(reader);
    world.settle();
    assert!(is_stale(done));
}

#[test]
fn attack_20_an_add_slips_in_before_a_counter_that_was_read() {
    let (mut world, _) = one_shard();
    let (at, counters) = (next_pause(&mut world, 50).begins, [balance(&world, 0)]);
    let reader = start_reading(&mut world, at, &counters);
    assert_eq!(totals(world.wait(reader)), Ok(vec![0]));
    let backdated = world.build_at(RIVAL, &payment(&world, 0, 10), at - ms(1));
    assert_eq!(world.abort_reason(&backdated), Reason::Overtaken);
    world.settle();
}

#[test]
fn attack_20_two_shards_counters_are_read_at_different_moments() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let (pause, counters) = (next_pause(&mut world, 50), [0, 1].map(|it| balance(&world, it)));
    let slow = world.hold_if(|packet| {
        packet.from == client(HONEST) && seats(1).into_iter().any(|replica| packet.is_to(replica))
    });
    run_to(&mut world, pause.ends - ms(3));
    let reader = start_reading(&mut world, pause.begins, &counters);
    world.run_for(ms(3));

    // The first shard has answered without this, and the second would answer with the next.
    world.run(RIVAL, payment(&world, 0, 1));
    world.run_for(ms(3));
    let backdated = world.build_at(RIVAL, &payment(&world, 1, 10), pause.begins - ms(1));
    world.save(&backdated);
    world.lift(slow);
    let done = world.wait(reader);
    world.settle();
    assert!(is_stale(done));
}

#[test]
fn two_shards_busy_counters_are_read_together() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let (at, counters) = (next_pause(&mut world, 50).begins, [0, 1].map(|it| balance(&world, it)));
    let reader = start_reading(&mut world, at, &counters);
    while world.done(reader).is_none() {
        for shard in 0..2 {
            let payment = world.build_at(RIVAL, &payment(&world, shard, 1), world.now() + ms(2));
            world.start_commit(&payment);
        }
        world.run_for(ms(1));
    }
    let read = totals(world.wait(reader)).unwrap();
    assert!(read[0] > 0 && read[0] == read[1], "{read:?}");
    world.settle();
}

#[test]
fn a_counter_is_not_cleared_past_an_add_that_is_undecided() {
    let (mut world, _) = one_shard();
    // Only its author hears the acks.
    world.withhold(|packet, claim| {
        packet.is_between_replicas() && !matches!(claim, Statement::Vote { .. })
    });
    world.run(RIVAL, payment(&world, 0, 1));
    let (at, counters) = (next_pause(&mut world, 50).begins, [balance(&world, 0)]);
    let reader = start_reading(&mut world, at, &counters);
    assert!(is_stale(world.wait(reader)));
    world.settle();
}

#[test]
fn an_add_whose_part_is_withheld_does_not_keep_a_counter_from_being_read() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let (pause, counters) = (next_pause(&mut world, 250), [balance(&world, 0)]);
    run_to(&mut world, pause.begins - ms(20));
    let reader = start_reading(&mut world, pause.begins, &counters);
    let payer = world.account(ATTACKER, ShardId(1));
    let pay = draft([], [(payer.as_str(), Write::Add(-1)), (counters[0].as_str(), Write::Add(1))]);
    let withheld = world.build_at(ATTACKER, &pay, pause.begins);
    seats(0).into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&withheld)));
    assert_eq!(totals(world.wait(reader)), Ok(vec![0]));
    world.settle();
}

#[test]
fn nor_does_one_that_is_hidden_from_two_replicas() {
    let (mut world, [shown @ .., _, _]) = one_shard();
    let (at, counters) = (next_pause(&mut world, 250).begins, [balance(&world, 0)]);
    run_to(&mut world, at - ms(20));
    let reader = start_reading(&mut world, at, &counters);
    let hidden = world.build_at(RIVAL, &payment(&world, 0, 1), at);
    shown.into_iter().for_each(|to| world.send(raw(RIVAL), to, prepare(&hidden)));
    assert_eq!(totals(world.wait(reader)), Ok(vec![1]));
    world.settle();
}

/// They ask for every pause, and for times in between, and never come back for their second round.
#[test]
fn hostile_readers_keep_adds_waiting_for_at_most_two_fifths_of_the_time() {
    let (mut world, all) = one_shard();
    let (pay, counters) = (payment(&world, 0, 1), vec![balance(&world, 0)]);
    let start = next_pause(&mut world, 250).begins;
    run_to(&mut world, start - ms(20));
    let ask = |world: &mut World, tag| {
        let (at, counters) = (start + ms(10 * tag), counters.clone());
        let check = Arc::new(Check { at, counters, ..Check::default() });
        for to in all {
            world.send(raw(HONEST), to, Request::Check { tag, round: 1, check: check.clone() });
        }
    };
    (0..90).for_each(|tag| ask(&mut world, tag));
    run_to(&mut world, start);
    let pay_once = |step: u64| {
        ask(&mut world, 90 + step);
        let payment = world.build_at(RIVAL, &pay, world.now() + ms(5));
        let ticket = world.start_commit(&payment);
        world.run_for(ms(10));
        ticket
    };
    let payments = Vec::from_iter((0..250).map(pay_once));
    world.run_for(ms(20));
    let has_waited = |ticket: &&Ticket| match world.done(**ticket) {
        Some(Done::Committed { fast: true, .. }) => was_kept_waiting(&world, **ticket),
        other => panic!("a payment ended in {other:?}"),
    };
    assert_eq!(payments.iter().filter(has_waited).count(), 100);
    world.settle();
}

fn was_kept_waiting(world: &World, ticket: Ticket) -> bool {
    world.idle(ticket).any(|(_, why)| why == Idle::WaitsForKey)
}

/// For how many ms of a cycle's 2,500 a new add has to wait, and the longest that one takes, if readers ask all
/// the time for every pause that may be open. Replicas are so far `apart`, and members are next to them.
fn waits_beside_readers_that_keep_asking(apart: Duration) -> (usize, Duration) {
    let (mut world, all) = one_shard();
    world.rule(move |it| if it.peer().is_some() { Fate::Delay(apart / 2) } else { Fate::Pass });
    world.run_for(ms(2_000));
    let (pay, counters) = (payment(&world, 0, 1), vec![balance(&world, 0)]);
    let start = longest_pause(&world).begins;
    run_to(&mut world, start - ms(10));
    let (mut payments, mut longest) = (Vec::new(), Duration::ZERO);
    for step in 0..=250 {
        for tag in (0..10).filter(|_| step % 5 == 0) {
            let (at, counters) = (start + ms(250 * tag), counters.clone());
            let check = Arc::new(Check { at, counters, ..Check::default() });
            for to in all {
                world.send(raw(HONEST), to, Request::Check { tag, round: 1, check: check.clone() });
            }
        }
        let payment = world.build_at(RIVAL, &pay, world.now() + ms(5));
        payments.extend((step > 0).then(|| (payment.header.ts(), world.start_commit(&payment))));
        world.run_for(ms(10));
        let oldest = payments.iter().find(|(_, ticket)| world.done(*ticket).is_none());
        longest = longest.max(oldest.map_or(Duration::ZERO, |(ts, _)| world.now().since(*ts)));
    }
    let has_waited = |(_, ticket): &&(Timestamp, Ticket)| match world.wait(*ticket) {
        Done::Committed { fast, .. } => !fast || was_kept_waiting(&world, *ticket),
        other => panic!("a payment ended in {other:?}"),
    };
    let waited = payments.iter().filter(has_waited).count();
    world.settle();
    (10 * waited, longest)
}

#[test]
fn hostile_readers_that_keep_asking_keep_adds_waiting_for_at_most_two_fifths_of_the_time() {
    for apart in [0, 25] {
        let (waited, longest) = waits_beside_readers_that_keep_asking(ms(apart));
        assert!(waited <= 1_000 && longest < ms(950), "{waited} ms, and one for {longest:?}");
    }
}

#[test]
#[should_panic(expected = "bug 92:")]
fn hostile_readers_that_keep_asking_keep_no_add_waiting_for_over_a_quarter_of_a_second() {
    let (_, longest) = waits_beside_readers_that_keep_asking(Duration::ZERO);
    assert!(longest <= ms(260), "bug 92: one waited for {longest:?}");
}

#[test]
fn hostile_readers_refuse_no_add_and_leave_a_quarter_of_the_time_however_far_apart_replicas_are() {
    let (waited, _) = waits_beside_readers_that_keep_asking(ms(100));
    assert!(waited <= 1_800, "{waited} ms");
}

#[test]
#[should_panic(expected = "bug 92:")]
fn hostile_readers_keep_adds_waiting_for_at_most_two_fifths_of_the_time_where_replicas_are_far_apart()
 {
    let (waited, _) = waits_beside_readers_that_keep_asking(ms(70));
    assert!(waited <= 1_000, "bug 92: {waited} ms");
}

#[test]
fn a_pause_is_not_kept_open_for_an_add_that_is_stuck() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let (counters, payer) = ([balance(&world, 0)], world.account(ATTACKER, ShardId(1)));
    seats(1).into_iter().for_each(|replica| world.crash(replica));
    let pay = draft([], [(payer.as_str(), Write::Add(-1)), (counters[0].as_str(), Write::Add(1))]);
    let stuck = world.build(ATTACKER, &pay);
    world.prepare(&stuck, seats(0));
    world.run_for(ms(2_500));
    let pause = longest_pause(&world);
    run_to(&mut world, pause.begins - ms(20));
    let reader = start_reading(&mut world, pause.begins, &counters);
    assert!(is_stale(world.wait(reader)) && world.now() < pause.ends);
}

/// The second check comes while the pause goes on, or together with the round that ends it.
#[test]
fn a_reader_cannot_refuse_the_adds_that_it_has_kept_waiting() {
    for round in [1, 0] {
        let (mut world, all) = one_shard();
        let (pay, counters) = (payment(&world, 0, 1), vec![balance(&world, 0)]);
        let ask = |world: &mut World, tag, round, at| {
            let check = Arc::new(Check { at, counters: counters.clone(), ..Check::default() });
            for to in all {
                world.send(raw(ATTACKER), to, Request::Check { tag, round, check: check.clone() });
            }
        };
        let begins = next_pause(&mut world, 250).begins;
        run_to(&mut world, begins - ms(20));
        ask(&mut world, 0, 1, begins);
        let held = world.build_at(RIVAL, &pay, begins + ms(10));
        let ticket = world.start_commit(&held);
        run_to(&mut world, begins + ms(100));
        assert!(world.done(ticket).is_none());

        ask(&mut world, 0, round, begins);
        ask(&mut world, 1, 0, begins + ms(90));
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
        world.settle();
    }
}

#[test]
fn only_a_counter_can_be_paused() {
    let (mut world, [a, ..]) = one_shard();
    let at = next_pause(&mut world, 50).begins;
    let check = Arc::new(Check { at, counters: vec![X.into()], ..Check::default() });
    let replies = world.ask(raw(ATTACKER), a, Request::Check { tag: 0, round: 1, check });
    assert_eq!(refusal(&replies), Some(Refusal::Invalid));
}

#[test]
fn a_liar_takes_back_its_total_while_the_reader_waits_for_another_shard() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let [liar, _, _, _, away @ ..] = seats(0);
    world.corrupt(liar);
    [0, 1].into_iter().for_each(|shard| drop(world.run(RIVAL, payment(&world, shard, 7))));
    let (pause, counters) = (next_pause(&mut world, 50), [0, 1].map(|it| balance(&world, it)));
    world.drop_if(move |packet| {
        away.iter().any(|it| packet.is_from(*it)) && packet.is_to(client(HONEST))
    });
    let slow = world.hold_if(|packet| {
        ShardId(1).replicas().any(|it| packet.is_from(it))
            && matches!(packet.reply(), Some(Reply::Checked { round: 0, .. }))
    });
    let reader = start_reading(&mut world, pause.begins, &counters);
    world.run_until(|world| world.held(slow).len() >= 5);
    world.run_for(ms(5));

    let Some(&Reply::Checked { tag, newest, .. }) = world.held(slow)[0].reply() else { panic!() };
    let (finding, counters) = (Finding::Clear, Vec::new());
    let viewpoint = world.viewpoint_of(liar, world.now());
    let cleared = Reply::Checked { tag, round: 0, finding, newest, counters, viewpoint };
    world.send(liar, client(HONEST), cleared);
    world.run_for(ms(5));
    world.lift(slow);
    assert_eq!(totals(world.wait(reader)), Ok(vec![7, 7]));
    world.settle();
}
