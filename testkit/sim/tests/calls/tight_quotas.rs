//! An overload of replicas that are quick beside their quotas, so that members run out of permits before their
//! clients see a queue.
//!
//! Among 16 shards, the pool for another has 558 permits and 4 for each member. A part here takes 20 of them.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_client::Error;
use ledgerline_protocol::{Draft, Level, MemberId, Request, ShardId, Submission, Version};
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Setup, Weather, World, ms, raw, replica};
use rand::RngExt;

use crate::calling::Calls;
use crate::errors;

const HONEST: u16 = 12;
const KEYS: usize = 200;

/// Two shards have all the work, and a silent liar each. They could save about 360 calls a second.
fn busy_shards(setup: Setup, hostile: u16) -> Calls {
    let job = Duration::from_micros(600);
    let hardware = Hardware { job, sync: ms(10), charges_for_work: true, ..Hardware::default() };
    let members = HONEST + hostile;
    let mut world = World::new(Setup { shards: 16, members, hardware, ..setup });
    world.set_weather(Weather { latency: ms(1), jitter: ms(1), ..Weather::default() });
    (0..2).for_each(|shard| world.lie(replica(shard, 5), LiarKind::Silent));
    (2..16).map(ShardId).flat_map(ShardId::replicas).for_each(|idle| world.crash(idle));
    Calls::new(world)
}

fn reporting() -> Setup {
    Setup { level: Level::THIRD, ..Setup::default() }
}

/// It has so many `keys` in each of the two shards.
fn desert(world: &mut World, member: MemberId, keys: [usize; 2]) {
    let reads = (0..2).flat_map(|shard| {
        (0..keys[shard]).map(move |it| (format!("rec/r{shard}/junk/{it}").into(), Version::Absent))
    });
    let junk = Draft { reads: reads.collect(), ..Draft::default() };
    let Submission { header, parts } = world.build(member, &junk);
    for (shard, part) in parts {
        let prepare = Request::Prepare { header: header.clone(), part };
        shard.replicas().for_each(|to| world.send(raw(member), to, prepare.clone()));
    }
}

/// Offers 600 calls a second from 1 s to 4 s, and otherwise 150. Returns how many a second were saved in the surge, and
/// how many failed in the last second.
fn surge(setup: Setup, hostile: u16, junk: [usize; 2]) -> (usize, usize) {
    let mut calls = busy_shards(setup, hostile);
    let began = calls.world.now();
    for time in 0..7_000 {
        if calls.random.random_ratio(if (1_000..4_000).contains(&time) { 600 } else { 150 }, 1_000)
        {
            let member = calls.random.random_range(0..HONEST);
            let key = |it| format!("rec/r{}/{time}/{it}", u8::from(it == 0));
            calls.start(member, (0..=KEYS).map(key));
        }
        for member in (HONEST..HONEST + hostile).filter(|_| time >= 1_000 && time % 30 == 0) {
            desert(&mut calls.world, MemberId(member), junk);
        }
        calls.tick();
    }
    let [queued, refused] =
        [Event::PartQueued, Event::PartRefused].map(|it| calls.world.count(replica(0, 0), it));
    let ended = calls.finish();
    let saved = ended.iter().filter(|it| it.result.is_ok());
    let saved_at = saved.map(|it| (it.called_at + it.took).since(began));
    let saved_per_s = saved_at.filter(|it| (ms(1_000)..ms(4_000)).contains(it)).count() / 3;
    let afterwards = ended.iter().filter(|it| it.called_at >= began + ms(6_000));
    let failed = afterwards.filter(|it| it.result.is_err()).count();
    let unknown = errors(&ended).iter().filter(|it| matches!(it, Error::Unknown { .. })).count();
    println!(
        "{saved_per_s} saved a second, {failed} failed later; {queued} parts queued, {refused} refused"
    );
    assert_eq!(unknown, 0);
    assert!(queued + refused > 500, "the quota was not tight");
    (saved_per_s, failed)
}

#[test]
fn a_shard_whose_members_are_over_their_quotas_does_not_collapse() {
    assert!(matches!(surge(reporting(), 0, [0; 2]), (270.., 0)));
}

#[test]
fn nor_does_it_while_hostile_members_keep_their_backlogs_full() {
    assert!(matches!(surge(reporting(), 3, [KEYS; 2]), (170.., 0)));
}

#[test]
fn it_does_not_collapse_at_a_level_that_has_no_reports() {
    assert!(matches!(surge(Setup::default(), 0, [0; 2]), (270.., 0)));
}

#[test]
fn nor_does_it_there_beside_hostile_members() {
    assert!(matches!(surge(Setup::default(), 3, [KEYS; 2]), (170.., 0)));
}

/// The other shard admits them all, and its finishers take half of its time. That leaves about as much as is offered
/// after the surge, so a few may be shed. The next test demands that none is.
#[test]
fn nor_if_their_parts_are_large_in_one_shard_and_small_in_the_other() {
    for junk in [[KEYS, 1], [1, KEYS]] {
        assert!(matches!(surge(reporting(), 3, junk), (170.., ..=5)));
    }
}

#[test]
#[should_panic(expected = "bug 566:")]
fn and_then_none_is_shed_once_the_surge_is_over() {
    for (seed, junk) in (0..32).flat_map(|seed| [(seed, [KEYS, 1]), (seed, [1, KEYS])]) {
        let (_, failed) = surge(Setup { seed, ..reporting() }, 3, junk);
        assert_eq!(failed, 0, "bug 566: it has not recovered, with seed {seed}");
    }
}
