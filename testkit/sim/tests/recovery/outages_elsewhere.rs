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
fn a_receipt_can_be_had_after_an_outage_that_outlasted_the_retention_period() {
    check_receipt_after_outage(10_000, 60_000);
}

#[test]
fn and_after_one_that_nearly_did_or_in_a_consortium_of_any_age() {
    for (age_ms, outage_ms) in [(50_000, 33_000), (50_000, 60_000), (0, 60_000)] {
        check_receipt_after_outage(age_ms, outage_ms);
    }
}

fn check_receipt_after_outage(age_ms: u64, outage_ms: u64) {
    let timing = Timing { retention_epochs: 36, ..Timing::default() };
    let mut world = World::new(Setup { shards: 2, timing, ..Setup::default() });
    world.run_for(ms(age_ms));
    let writes = [KEY, "rec/r1/g/x"].map(|key| (key.into(), Write::Put("saved".into())));
    let submission = world.build(AUTHOR, &Draft { writes: writes.into(), ..Draft::default() });
    assert_saved(&world.commit(&submission));
    world.run_for(ms(100));
    lose_the_second_shards_quorum(&mut world);
    world.run_for(ms(outage_ms));
    world.heal();
    world.run_for(ms(10_000));
    let done = world.finish(AUTHOR, &submission.header, Goal::Receipts);
    assert!(matches!(done, Done::Committed { .. }), "{age_ms}, {outage_ms}: {done:?}");
}
