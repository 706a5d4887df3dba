//! More work than replicas can do, from so many members that no one's own limit holds it back.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use ledgerline_client::Error;
use ledgerline_commit::Done;
use ledgerline_protocol::{
    Draft, MemberId, Message, Peer, Reason, Request, Statement, Submission, Timestamp, Write,
};
use ledgerline_sim::{Fate, Setup, Weather, World, ms, raw, replica};
use rand::RngExt;

use crate::{calls, errors};

/// Has a replica take 4 ms for each part, with all else queued behind. The caller keeps the result at the present time.
fn slow_down(world: &mut World) -> Rc<Cell<Timestamp>> {
    let (now, mut free_at) = (Rc::new(Cell::new(world.now())), BTreeMap::<_, Timestamp>::new());
    let clock = now.clone();
    world.rule(move |packet| {
        let work = match &packet.message {
            Message::Reply(_) => return Fate::Pass,
            Message::Request(Request::Prepare { .. }) => ms(4),
            _ => ms(0),
        };
        let free_at = free_at.entry(packet.to).or_default();
        *free_at = clock.get().max(*free_at) + work;
        Fate::Delay(free_at.since(clock.get()))
    });
    now
}

#[test]
fn three_times_the_rate_that_holds_leaves_nothing_unknown_among_340_members() {
    let mut calls = calls(1, 340, 2);
    let now = slow_down(&mut calls.world);
    for time in 0..12_000 {
        if calls.random.random_ratio(if time < 2_000 { 200 } else { 600 }, 1_000) {
            let member = calls.random.random_range(0..340);
            calls.start(member, [format!("rec/r0/own/{time}")]);
        }
        now.set(calls.world.now());
        calls.tick();
    }
    for _ in 0..5_000 {
        now.set(calls.world.now());
        calls.tick();
    }
    let errors = errors(&calls.finish());
    let unknown = errors.iter().filter(|it| matches!(it, Error::Unknown { .. })).count();
    assert_eq!(unknown, 0, "bug 137: outcomes are unknown");
}

fn new_records(group: u64, count: u64) -> Draft {
    let write = |number| (format!("rec/r0/{group}/{number}").into(), Write::Put("new".into()));
    Draft { writes: (0..count).map(write).collect(), ..Draft::default() }
}

/// As in an overload, the parts arrive after their grace, and the replicas' waits have grown to seconds.
#[test]
fn parts_that_are_refused_for_quota_end_without_a_wait_of_the_replicas() {
    let mut world = World::new(Setup::default());
    world.rule(|packet| match packet.peer() {
        Some(Peer::Echo(_)) => Fate::Delay(ms(600)),
        _ => Fate::Pass,
    });
    world.run_for(ms(2_000));
    let votes = world.hold_if(|packet| packet.batch().is_some());
    let burst = Vec::from_iter((0..400).map(|number| {
        let write = world.build_at(MemberId(6), &new_records(number, 100), world.now() - ms(200));
        world.start_commit(&write)
    }));
    world.run_for(ms(50));
    world.lift(votes);
    world.run_for(ms(200));
    let open = burst.iter().filter(|ticket| world.done(**ticket).is_none());
    assert_eq!(open.count(), 0, "bug 137: refused parts are left to a timer");
    let last = world.done(burst[burst.len() - 1]);
    assert!(matches!(last, Some(Done::Aborted { reason: Some(Reason::Throttled), .. })));
}

/// Saturated processors make a round trip 400 ms, and a crowd that is over its quota has each replica admit other
/// parts. Here three get each, just before its epoch closes. The liar seems well, and helps with nothing.
fn flood_half_of_a_saturated_shard(mut world: World) {
    let liar = replica(0, 5);
    world.set_weather(Weather { latency: ms(200), ..Weather::default() });
    world.corrupt(liar);
    world.hold_if(move |packet| packet.is_from(liar) && !packet.is_heartbeat());
    world.run_for(ms(5_000));
    let (member, mut oldest) = (MemberId(6), ms(0));
    for tick in 0..800 {
        let ts = world.now() - world.charter().timing().close_after() + ms(200);
        let Submission { header, parts } = world.build_at(member, &new_records(tick, 1), ts);
        for seat in tick..tick + 3 {
            let prepare = Request::Prepare { header: header.clone(), part: parts[0].1.clone() };
            world.send(raw(member), replica(0, seat % 5), prepare);
        }
        world.run_for(ms(10));
        let applied = world.health(replica(0, 0)).applied;
        oldest = oldest.max(world.now().since(world.charter().end_of(applied)));
    }
    assert!(oldest < ms(4_500), "bug 144: the newest seal was {oldest:?} old");
}

#[test]
fn parts_that_only_half_of_a_saturated_shard_admits_leave_no_seal_older_than_promised() {
    flood_half_of_a_saturated_shard(World::new(Setup::default()));
}

/// A real flood also spends peers' budgets for stamps. Two replicas here drop each vote, until it is repeated.
#[test]
#[should_panic(expected = "bug 144:")]
fn nor_do_they_where_peers_votes_are_over_budget() {
    let (mut world, mut sent) = (World::new(Setup::default()), BTreeSet::new());
    world.withhold(move |packet, claim| {
        matches!(claim, Statement::Vote { .. })
            && packet.from != packet.to
            && [3, 4].into_iter().any(|seat| packet.is_to(replica(0, seat)))
            && sent.insert((packet.from, packet.to, claim.digest()))
    });
    flood_half_of_a_saturated_shard(world);
}
