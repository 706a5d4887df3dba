//! Replicas that take time for their work and report their queues, and clients that follow those reports.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_client::Error;
use ledgerline_protocol::{Level, MemberId, Reply, Request, ShardId};
use ledgerline_sim::{Fate, Hardware, Setup, Weather, World, ms, raw, replica};
use rand::RngExt;

use crate::calling::{Calls, Ended};
use crate::errors;

const MEMBERS: u16 = 24;

/// The calls a second that the shard saves with room to spare.
const HOLDS: u32 = 400;

fn shard(level: Level, liar: LiarKind) -> Calls {
    let job = Duration::from_micros(600);
    let hardware = Hardware { job, sync: ms(4), charges_for_work: true, ..Hardware::default() };
    let mut world = World::new(Setup { members: MEMBERS, hardware, level, ..Setup::default() });
    world.set_weather(Weather { latency: ms(1), jitter: ms(1), ..Weather::default() });
    world.lie(replica(0, 5), liar);
    Calls::new(world)
}

/// Offers so many calls a second, for one millisecond.
fn offer(calls: &mut Calls, per_s: u32) {
    for _ in 0..(per_s + calls.random.random_range(0..1_000)) / 1_000 {
        let (member, key) = (calls.random.random_range(0..MEMBERS), calls.random.random::<u64>());
        calls.start(member, [format!("rec/r0/own/{key}")]);
    }
    calls.tick();
}

fn slowest<'a>(calls: impl Iterator<Item = &'a Ended>) -> Duration {
    calls.map(|it| if it.result.is_ok() { it.took } else { Duration::MAX }).max().unwrap()
}

/// Offers three times the rate that holds from 1 s to 7 s, and otherwise 60% of it. Returns how many a second were
/// saved in the surge.
fn surge(level: Level, liar: LiarKind) -> u32 {
    let mut calls = shard(level, liar);
    let began = calls.world.now();
    for time in 0..13_000 {
        offer(&mut calls, if (1_000..7_000).contains(&time) { 3 * HOLDS } else { HOLDS * 6 / 10 });
    }
    let ended = calls.finish();
    let in_surge =
        |it: &&Ended| (ms(1_000)..ms(7_000)).contains(&(it.called_at + it.took).since(began));
    let saved_per_s =
        ended.iter().filter(in_surge).filter(|it| it.result.is_ok()).count() as u32 / 6;
    let afterwards = slowest(ended.iter().filter(|it| it.called_at >= began + ms(12_000)));
    println!("at {level}, beside {liar}: {saved_per_s} a second, and then {afterwards:?} at most");
    assert!(!errors(&ended).iter().any(|it| matches!(it, Error::Unknown { .. })));
    assert!(afterwards < ms(250) && saved_per_s >= HOLDS * 9 / 10);
    saved_per_s
}

#[test]
fn a_false_report_costs_at_most_a_tenth_of_what_an_overload_saves() {
    let beside_silence = surge(Level::THIRD, LiarKind::Silent);
    for liar in LiarKind::ABOUT_LOAD {
        assert!(surge(Level::THIRD, liar) >= beside_silence * 9 / 10);
    }
}

#[test]
fn the_same_window_gets_through_an_overload_at_a_level_that_has_no_reports() {
    surge(Level::SECOND, LiarKind::Silent);
}

fn reports_under(level: Level, per_s: u32) -> bool {
    let mut calls = shard(level, LiarKind::Silent);
    let seen = std::rc::Rc::new(std::cell::Cell::new(false));
    let sees = seen.clone();
    calls.world.rule(move |packet| {
        sees.update(|it| it || matches!(packet.reply(), Some(Reply::QueueDelay { .. })));
        Fate::Pass
    });
    (0..1_000).for_each(|_| offer(&mut calls, per_s));
    seen.get()
}

#[test]
fn nothing_is_reported_without_a_queue_or_to_clients_that_might_not_decode_it() {
    assert!(reports_under(Level::THIRD, 3 * HOLDS));
    assert!(!reports_under(Level::THIRD, HOLDS / 10) && !reports_under(Level::SECOND, 3 * HOLDS));
}

/// Each replica runs and stands still by turns, for 20 to 200 ms.
#[test]
fn no_call_is_refused_while_every_replica_is_stopped_for_half_of_the_time() {
    for liar in [LiarKind::Silent, LiarKind::EndlessQueue] {
        let (mut calls, mut spells) = (shard(Level::THIRD, liar), [(0, true); 6]);
        for time in 0..15_000 {
            for (replica, (ends, is_stopped)) in ShardId(0).replicas().zip(&mut spells) {
                if time >= *ends {
                    (*ends, *is_stopped) =
                        (time + calls.random.random_range(20..200), !*is_stopped);
                    if *is_stopped {
                        calls.world.pause(replica)
                    } else {
                        calls.world.resume(replica)
                    }
                }
            }
            offer(&mut calls, HOLDS * 4 / 10);
        }
        ShardId(0).replicas().for_each(|it| calls.world.resume(it));
        assert_eq!(errors(&calls.finish()), [], "beside {liar}");
    }
}

#[test]
fn a_burst_from_members_that_were_idle_is_saved_while_the_shard_has_capacity() {
    let mut calls = shard(Level::THIRD, LiarKind::Silent);
    for time in 0..3_000 {
        if time % 8 == 0 {
            calls.start(0, [format!("rec/r0/base/{time}")]);
        }
        offer(&mut calls, if time < 1_000 { 0 } else { HOLDS * 2 / 3 });
    }
    assert_eq!(errors(&calls.finish()), []);
}

/// One member ignores its reports, and asks for twice what the replicas can do.
#[test]
fn a_flood_is_reported_only_to_the_member_that_makes_it() {
    let (mut calls, flooder) = (shard(Level::THIRD, LiarKind::Silent), MemberId(MEMBERS - 1));
    for time in 0..5_000 {
        for to in ShardId(0).replicas().flat_map(|it| [it; 3]) {
            calls.world.send(raw(flooder), to, Request::NewestSeal { tag: time });
        }
        if time % 8 == 0 {
            calls.start(0, [format!("rec/r0/own/{time}")]);
        }
        calls.tick();
    }
    let mut replies = calls.world.inbox(raw(flooder)).iter().filter_map(|it| it.reply());
    assert!(replies.any(|it| matches!(it, Reply::QueueDelay { ms: 500.. })));
    assert_eq!(errors(&calls.finish()), []);
}
