//! How long a snapshot lasts while its replicas restart.

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{MemberId, Phase, Query, ShardId, Target};
use ledgerline_sim::{Setup, World, ms};

/// Reads a snapshot after so many replicas have restarted in turn, all within its minute.
fn read_after_restarts(count: usize, pause_ms: u64) -> Done {
    let (mut world, member) = (World::new(Setup::default()), MemberId(0));
    let write = world.put(member, "rec/r0/g/x", "kept");
    world.commit(&write);
    world.run_until_sealed(write.header.ts());
    // Otherwise replaying the log would make the snapshot again.
    world.run_for(ms(20_000));
    for replica in ShardId(0).replicas().take(count) {
        world.restart(replica);
        world.run_until(|world| world.phase(replica) == Some(Phase::Serving));
        world.run_for(ms(pause_ms));
    }
    let at = Some(world.charter().epoch_of(write.header.ts()));
    world.read(member, Query { target: Target::Key("rec/r0/g/x".into()), at }, Breadth::Narrow)
}

#[test]
fn a_snapshot_outlives_the_restarts_that_the_runbook_allows_in_its_minute() {
    let done = read_after_restarts(3, 5_000);
    assert!(matches!(done, Done::Read(Ok(_))), "{done:?}");
}

#[test]
#[should_panic(expected = "bug 67:")]
fn a_snapshot_outlives_a_quick_rolling_restart() {
    let done = read_after_restarts(6, 2_000);
    assert!(matches!(done, Done::Read(Ok(_))), "bug 67: it went with the processes: {done:?}");
}
