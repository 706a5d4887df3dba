//! A member that meets no rival, while only four replicas of a shard work.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::Done;
use ledgerline_protocol::{Reason, ReplicaId};
use ledgerline_sim::{Setup, Weather, World, ms};

use crate::script::*;

const CALLS: u64 = 250;
const CALL_EVERY: Duration = Duration::from_millis(40);

/// For how long a call of the usual length makes attempts.
const SENDS_FOR: Duration = Duration::from_secs(3);

/// Each call writes a new key in each of two shards, over slow and uneven links. Two seconds in, one replica falls
/// silent, and those that are `out` crash. Returns why the last attempt failed, for each call that was not saved.
fn unsaved_calls(out: &[ReplicaId]) -> Vec<Option<Reason>> {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    world.set_weather(Weather { latency: ms(28), jitter: ms(60), ..Weather::default() });
    let attempt = |world: &mut World, call: u64| {
        let [here, there] = [0, 1].map(|shard| format!("rec/r{shard}/own/{call}"));
        let write = world.build(HONEST, &draft([], [(&here, put("")), (&there, put(""))]));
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
        world.run_for(CALL_EVERY);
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
    assert_eq!(unsaved_calls(&[]), [], "five replicas did not save every call");
    let unsaved = unsaved_calls(&[seats(0)[4]]);
    let throttled = unsaved.iter().filter(|it| **it == Some(Reason::Throttled)).count();
    assert!(throttled == 0, "{throttled} of {CALLS} calls were throttled");
    assert_eq!(unsaved, [], "four replicas did not save every call");
}
