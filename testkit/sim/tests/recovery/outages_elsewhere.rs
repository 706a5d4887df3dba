//! What the second shard's outage does to the first, which has no fault.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::{Draft, ShardId, Timing, Write};
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

fn lose_the_second_shards_quorum(world: &mut World) {
    ShardId(1).replicas().take(3).for_each(|replica| world.kill(replica));
}

#[test]
#[should_panic(expected = "bug 161:")]
fn a_shard_takes_writes_although_another_is_down_during_a_change_to_the_charter() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let terms = world.next_terms(world.now() + ms(500));
    let change = world.propose(terms.clone()).submission(OTHER, world.now() + ms(2));
    lose_the_second_shards_quorum(&mut world);
    world.prepare(&change, cast());
    save(&mut world, KEY, "before it is to begin");
    world.run_for(terms.begins().since(world.now()));
    assert!(saves_within_a_minute(&mut world), "bug 161: it cannot tell which charter governs");
}

#[test]
#[should_panic(expected = "bug 165:")]
fn a_receipt_can_be_had_after_an_outage_that_outlasted_the_retention_period() {
    let timing = Timing { retention_epochs: 36, ..Timing::default() };
    let mut world = World::new(Setup { shards: 2, timing, ..Setup::default() });
    world.run_for(ms(10_000));
    let writes = [KEY, "rec/r1/g/x"].map(|key| (key.into(), Write::Put("saved".into())));
    let submission = world.build(AUTHOR, &Draft { writes: writes.into(), ..Draft::default() });
    assert_saved(&world.commit(&submission));
    world.run_for(ms(100));
    lose_the_second_shards_quorum(&mut world);
    world.run_for(ms(60_000));
    world.heal();
    world.run_for(ms(10_000));
    let done = world.finish(AUTHOR, &submission.header, Goal::Receipts);
    assert!(matches!(done, Done::Committed { .. }), "bug 165: {done:?}");
}
