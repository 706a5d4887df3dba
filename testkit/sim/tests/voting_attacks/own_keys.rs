//! A member that meets no rival, while only four replicas of a shard work.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::Done;
use ledgerline_protocol::{Draft, Reason, ReplicaId};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, Weather, World, ms};

use crate::script::*;

const CALLS: u64 = 250;
const CALL_EVERY: Duration = Duration::from_millis(40);

/// For how long a call of the usual length makes attempts.
const SENDS_FOR: Duration = Duration::from_secs(3);

/// Each call writes a new key in each shard, over slow and uneven links. Two seconds in, one replica falls
/// silent, and those that are `out` crash. Returns why the last attempt failed, for each call that was not saved.
fn unsaved_calls(
    shards: u16,
    latency: Duration,
    call_every: Duration,
    out: &[ReplicaId],
) -> Vec<Option<Reason>> {
    let mut world = World::new(Setup { shards, ..Setup::default() });
    world.set_weather(Weather { latency, jitter: ms(60), ..Weather::default() });
    let attempt = |world: &mut World, call: u64| {
        let own = |shard| (format!("rec/r{shard}/own/{call}").into(), put(""));
        let writes = (0..shards).map(own).collect();
        let write = world.build(HONEST, &Draft { writes, ..Draft::default() });
        world.start_commit(&write)
    };
    let (mut open, mut unsaved, mut call) = (Vec::new(), Vec::new(), 0);
    while call < CALLS || !open.is_empty() {
        if call == 50 {
            world.lie(seats(0)[5], LiarKind::Silent);
            out.iter().for_each(|replica| world.crash(*replica));
        }
        if call < CALLS {
            open.push((call, world.now() + SENDS_FOR, attempt(&mut world, call)));
        }
        world.run_for(call_every);
        call += 1;
        open.retain_mut(|(call, gives_up_at, ticket)| match world.done(*ticket) {
            None => true,
            Some(Done::Committed { .. }) => false,
            Some(Done::Aborted { .. }) if world.now() < *gives_up_at => {
                *ticket = attempt(&mut world, *call);
                true
            }
            Some(Done::Aborted { reason, .. }) => {
                unsaved.push(*reason);
                false
            }
            Some(other) => panic!("{other:?}"),
        });
    }
    unsaved
}

#[test]
fn calls_on_a_members_own_keys_are_saved_by_four_slow_replicas_as_by_five() {
    assert_eq!(
        unsaved_calls(2, ms(28), CALL_EVERY, &[]),
        [],
        "five replicas did not save every call"
    );
    let unsaved = unsaved_calls(2, ms(28), CALL_EVERY, &[seats(0)[4]]);
    let throttled = unsaved.iter().filter(|it| **it == Some(Reason::Throttled)).count();
    assert!(throttled == 0, "{throttled} of {CALLS} calls were throttled");
    assert_eq!(unsaved, [], "four replicas did not save every call");
}

#[test]
fn so_are_calls_on_four_shards_at_a_round_trip_of_260_ms() {
    assert_eq!(unsaved_calls(4, ms(100), CALL_EVERY, &[seats(0)[4]]), []);
}

/// A member with no past makes so many calls a second, evenly. Each writes 1 KB in each of two shards, and must be
/// saved at its first attempt. In every shard one replica is down, and one is a silent liar.
#[track_caller]
fn assert_none_is_refused(shards: u16, round_trip: Duration, per_s: usize, seconds: usize) {
    let mut world = World::new(Setup { shards, ..Setup::default() });
    world.set_weather(Weather {
        latency: round_trip * 2 / 5,
        jitter: round_trip / 5,
        ..Weather::default()
    });
    for [.., down, liar] in (0..shards).map(seats) {
        world.crash(down);
        world.lie(liar, LiarKind::Silent);
    }
    world.run_for(ms(2_000));
    let (document, count, mut tickets) = (put(&"x".repeat(1_000)), usize::from(shards), Vec::new());
    for call in 0..per_s * seconds {
        let own = |shard| format!("rec/r{}/own/{call}", shard % count);
        let [near, far] = [call, call + 1 + call / count % (count - 1)].map(own);
        let write =
            world.build(HONEST, &draft([], [(&near, document.clone()), (&far, document.clone())]));
        tickets.push(world.start_commit(&write));
        if tickets.len() % (per_s / 100) == 0 {
            world.run_for(ms(10));
        }
    }
    for ticket in tickets {
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    }
    for replica in (0..shards).flat_map(seats) {
        let limits = [Event::PartRefused, Event::Throttled, Event::HeldBack, Event::PeerThrottled];
        assert_eq!(limits.map(|it| world.count(replica, it)), [0; 4]);
        assert_eq!(world.count(replica, Event::PartQueued), 0);
    }
}

#[test]
fn one_member_can_send_2000_a_second_to_four_replicas_at_a_round_trip_of_70_ms() {
    assert_none_is_refused(2, ms(70), 2_000, 5);
}

#[test]
fn one_member_can_send_40000_a_second_to_8_shards() {
    assert_none_is_refused(8, ms(70), 40_000, 1);
}
