//! An overload of shards whose machines differ. Beside a liar that does not vote, a shard goes at the pace of its
//! second-slowest honest replica, while the three quickest have no queue to report.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_client::Error;
use ledgerline_commit::Done;
use ledgerline_protocol::{Draft, Level, MemberId, Message, Peer, Write};
use ledgerline_sim::{Fate, Hardware, Setup, Weather, World, ms, replica};
use rand::RngExt;

use crate::calling::Calls;
use crate::errors;

const MEMBERS: u16 = 60;

/// Six machines that are all like seat 3 save 860 calls a second in this overload. This is three quarters of that.
const HOLDS: u32 = 645;

fn two_shards(liar: LiarKind, slowness: [u32; 6], seed: u64) -> Calls {
    let (job, level) = (Duration::from_micros(100), Level::THIRD);
    let hardware =
        Hardware { job, slowness, sync: ms(4), charges_for_work: true, ..Hardware::default() };
    let setup = Setup { seed, shards: 2, members: MEMBERS, hardware, level, ..Setup::default() };
    let mut world = World::new(setup);
    world.set_weather(Weather { latency: ms(1), jitter: ms(1), ..Weather::default() });
    (0..2).for_each(|shard| world.lie(replica(shard, 5), liar));
    Calls::new(world)
}

/// For one millisecond. An eighth of the members make half of the calls, and half of the calls cross shards.
fn offer(calls: &mut Calls, per_s: u32) {
    for _ in 0..(per_s + calls.random.random_range(0..1_000)) / 1_000 {
        let among = if calls.random.random() { MEMBERS } else { MEMBERS / 8 };
        let (member, key) = (calls.random.random_range(0..among), calls.random.random::<u64>());
        let keys = [key % 2, key / 2 % 2].map(|shard| format!("rec/r{shard}/{key}/{shard}"));
        calls.start(member, BTreeSet::from(keys));
    }
    calls.tick();
}

/// Offers 1,200 calls a second from 1 s to 12 s, and otherwise 240.
fn surge(liar: LiarKind, slowness: [u32; 6], seed: u64) {
    let mut calls = two_shards(liar, slowness, seed);
    let (began, mut oldest_seal) = (calls.world.now(), Duration::ZERO);
    for time in 0..18_000 {
        offer(&mut calls, if (1_000..12_000).contains(&time) { 1_200 } else { 240 });
        if time % 100 == 0 {
            let sealed = calls.world.health(replica(0, 0)).applied;
            let age = calls.world.now().since(calls.world.charter().end_of(sealed));
            oldest_seal = oldest_seal.max(age);
        }
    }
    let ended = calls.finish();
    let saved = ended.iter().filter(|it| it.result.is_ok());
    let saved_at = saved.map(|it| (it.called_at + it.took).since(began));
    let saved_per_s = saved_at.filter(|it| (ms(1_000)..ms(12_000)).contains(it)).count() / 11;
    println!("{slowness:?} beside {liar}, seed {seed}:");
    println!("{saved_per_s} a second, and seals at most {oldest_seal:?} old");
    assert!(!errors(&ended).iter().any(|it| matches!(it, Error::Unknown { .. })));
    assert!(saved_per_s as u32 >= HOLDS * 9 / 10);
    let mut afterwards = ended.iter().filter(|it| it.called_at >= began + ms(17_000));
    assert!(afterwards.all(|it| it.result.is_ok() && it.took < ms(250)));
    assert!(oldest_seal < ms(4_500), "bug 553: the newest seal was {oldest_seal:?} old");
}

#[test]
fn clients_keep_to_the_pace_of_a_slow_replica_that_a_silent_liar_leaves_them_to() {
    surge(LiarKind::Silent, [2, 2, 2, 4, 6, 2], 0);
    surge(LiarKind::Silent, [1, 1, 1, 4, 12, 1], 0);
}

/// All but the age of the seals holds. They are late in about one run of seven, so this tries twenty.
#[test]
#[should_panic(expected = "bug 553:")]
fn so_they_do_if_the_liar_votes_by_spells() {
    let shards = [[2, 2, 2, 4, 6, 2], [2, 2, 2, 4, 8, 2], [1, 1, 1, 4, 6, 1], [1, 1, 1, 4, 12, 1]];
    for seed in 0..5 {
        for slowness in shards {
            surge(LiarKind::Restless, slowness, seed);
        }
    }
}

/// The slow replica has the verdict, but gets the part only after the epoch has closed, and never hears from the author.
/// Its backlog has stretched its round trips, and with them the time for which it leaves an idle part alone.
#[test]
fn a_part_that_is_fetched_after_its_epoch_has_closed_is_finished_at_once() {
    let (mut world, slow) = (World::new(Setup { shards: 2, ..Setup::default() }), replica(0, 3));
    world.rule(move |packet| match (&packet.message, packet.peer()) {
        (Message::Request(_), _) if packet.is_to(slow) => Fate::Drop,
        (_, Some(Peer::Echo(_))) if packet.is_to(slow) => Fate::Delay(ms(600)),
        _ => Fate::Pass,
    });
    world.run_for(ms(3_000));
    world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    let parts = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Part { .. })));
    // A peer that is asked for the part sends the outcome too, and two of those would leave nothing to finish.
    let outcomes = world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Outcome { .. })));
    let writes = [0, 1].map(|shard| (format!("rec/r{shard}/g/x").into(), Write::Put("new".into())));
    let write = world.build(MemberId(6), &Draft { writes: writes.into(), ..Draft::default() });
    assert!(matches!(world.commit(&write), Done::Committed { .. }));
    world.run_for(ms(4_000));
    world.lift(outcomes);
    world.lift(parts);
    world.run_until(|world| world.health(slow).undecided == 1);
    world.run_for(ms(2_500));
    assert_eq!(world.health(slow).undecided, 0, "bug 552: it holds up the seal");
}
