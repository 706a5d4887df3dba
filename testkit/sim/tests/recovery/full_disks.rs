//! What a shard still does when its disks have no room for new data.

use ledgerline_adversary::LiarKind;
use ledgerline_commit::Done;
use ledgerline_protocol::{Draft, Entry, Reason, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{World, ms};

use crate::script::*;

fn write(world: &mut World, write: Write) -> Done {
    let draft = Draft { writes: [(KEY.into(), write)].into(), ..Draft::default() };
    let submission = world.build(AUTHOR, &draft);
    world.commit(&submission)
}

#[track_caller]
fn assert_no_room(done: &Done) {
    assert!(matches!(done, Done::Aborted { reason: Some(Reason::NoRoom), .. }), "{done:?}");
}

#[test]
fn the_reserve_takes_deletes_and_changes_to_the_charter_but_no_new_data() {
    let mut world = with_a_sealed_record();
    cast().into_iter().for_each(|replica| world.leave_only_the_reserve(replica));
    assert_no_room(&write(&mut world, Write::Put("new".into())));
    assert_saved(&write(&mut world, Write::Delete));
    assert_eq!(world.get(AUTHOR, KEY), Entry::Absent);
    let change = world.propose(world.next_terms(world.now() + ms(500)));
    let change = change.submission(AUTHOR, world.now() + ms(2));
    assert_saved(&world.commit(&change));

    cast().into_iter().for_each(|replica| world.leave_room(replica, 0));
    assert_no_room(&write(&mut world, Write::Delete));
    let now = world.now();
    world.run_until_sealed(now);

    cast().into_iter().for_each(|replica| world.leave_room(replica, 1 << 30));
    world.run_for(ms(1_000));
    save(&mut world, KEY, "new");
    world.settle();
}

#[test]
fn a_full_replica_stops_no_write_beside_a_liar_and_stores_what_it_was_outvoted_on() {
    let (mut world, [l, r, other, ..]) = (with_a_sealed_record(), cast());
    world.lie(l, LiarKind::Abort);
    world.leave_only_the_reserve(r);
    let header = save(&mut world, KEY, "outvoted");
    world.run_until_sealed(header.ts());
    assert!(world.count(r, Event::NoRoom) > 0);
    assert_eq!(world.stored_row(r, KEY), world.stored_row(other, KEY));
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("outvoted"));
    world.settle();
}
