//! Scans for a few records, which must pass over many rows to find them.

use std::ops::Range;

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Draft, Epoch, KeyRange, Query, Scan, Target, Write, scan_version,
};
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

const PREFIX: &str = "rec/r0/many/";

fn write_each(world: &mut World, thousands: Range<usize>, write: &Write) {
    for thousand in thousands {
        let item = |number| (format!("{PREFIX}{thousand:03}{number:03}").into(), write.clone());
        let draft = Draft { writes: (0..1_000).map(item).collect(), ..Draft::default() };
        let submission = world.build(AUTHOR, &draft);
        assert_saved(&world.commit(&submission));
        world.run_for(ms(100));
    }
}

/// Whether one of several tries is given a first page.
fn is_scanned(world: &mut World, at: Option<Epoch>) -> bool {
    let target = Target::Range { range: KeyRange::prefix(PREFIX).into(), limit: 1_000 };
    (0..3).any(|_| {
        world.run_for(ms(1_000));
        let done = world.read(OTHER, Query { target: target.clone(), at }, Breadth::Wide);
        matches!(done, Done::Read(Ok(_)))
    })
}

fn is_scanned_without_seals(writes: impl FnOnce(&mut World)) -> bool {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    writes(&mut world);
    world.run_until(|world| world.health(cast()[1]).transactions == 1);
    is_scanned(&mut world, None)
}

#[test]
#[should_panic(expected = "bug 175:")]
fn records_that_were_often_updated_are_scanned_while_seals_are_held_up() {
    let after = |updates| {
        is_scanned_without_seals(|world| {
            (0..updates).for_each(|_| write_each(world, 0..1, &Write::Put("x".into())));
        })
    };
    assert!(after(1));
    assert!(after(200), "bug 175: every version is passed");
}

#[test]
#[should_panic(expected = "bug 175:")]
fn and_so_is_a_range_of_which_most_has_been_deleted() {
    let is_scanned = is_scanned_without_seals(|world| {
        write_each(world, 0..41, &Write::Put("x".into()));
        write_each(world, 0..40, &Write::Delete);
    });
    assert!(is_scanned, "bug 175: every deleted key is passed");
}

#[test]
#[should_panic(expected = "bug 175:")]
fn a_snapshot_is_scanned_after_a_restart_where_many_keys_have_since_been_added() {
    let mut world = with_a_sealed_record();
    let at = Some(world.health(cast()[0]).applied);
    write_each(&mut world, 0..12, &Write::Put("x".into()));
    world.run_until_sealed(world.now() + ms(3_000));
    assert!(is_scanned(&mut world, at));
    cast().into_iter().for_each(|replica| world.kill(replica));
    world.heal();
    assert_all_serve_within_a_minute(&mut world, &cast());
    assert!(is_scanned(&mut world, at), "bug 175: every later key is passed");
}

#[test]
#[should_panic(expected = "bug 320:")]
fn a_long_scan_leaves_its_member_enough_budget_to_have_it_confirmed() {
    let mut world = with_a_sealed_record();
    for thousand in 0..16 {
        write_each(&mut world, thousand..thousand + 1, &Write::Put(vec![7; 2_000].into()));
        world.run_for(ms(1_000));
    }
    world.run_until_sealed(world.now() + ms(3_000));
    let mut draft = Draft::default();
    for thousand in 0..16 {
        let [after, through] =
            [0, 1].map(|it| Some(format!("{PREFIX}{:03}", thousand + it).into()));
        let range = KeyRange { after, through, ..KeyRange::prefix(PREFIX) };
        let target = Target::Range { range: range.clone().into(), limit: 1_000 };
        let done = world.read(OTHER, Query { target, at: None }, Breadth::Wide);
        let Done::Read(Ok(Answer::Rows { rows, .. })) = done else { panic!("{done:?}") };
        draft.scans.push(Scan { range, version: scan_version(&rows) });
    }
    let whole = world.check(OTHER, &draft);
    world.run_for(ms(3_000));
    draft.scans.truncate(2);
    assert_eq!(world.check(OTHER, &draft), Ok(()));
    assert_eq!(whole, Ok(()), "bug 320: its check is refused");
}
