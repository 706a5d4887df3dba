//! Scans for a few records, which must pass over many rows to find them.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Address, Answer, Draft, Epoch, Key, KeyRange, Level, Message, Query, Reply, Scan, Target,
    Write, limits, scan_version,
};
use ledgerline_sim::{Fate, Setup, World, ms};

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

fn first_records(world: &mut World, at: Option<Epoch>) -> Option<usize> {
    first_page(world, at).map(|(records, _)| records)
}

/// How many records a reader finds first, if it takes the replicas' advice and is never refused, and in which pieces.
fn first_page(world: &mut World, at: Option<Epoch>) -> Option<(usize, Vec<Scan>)> {
    let (mut range, mut pieces) = (KeyRange::prefix(PREFIX), Vec::new());
    world.run_for(ms(1_000));
    for _ in 0..2 * limits::PART_SCANS {
        let target = Target::Range { range: range.clone().into(), limit: 1_000 };
        match world.read(OTHER, Query { target, at }, Breadth::Wide) {
            Done::Read(Ok(Answer::Unfinished { through })) => range.through = Some(through),
            Done::Read(Ok(Answer::Rows { rows, .. })) => {
                pieces.push(Scan { range: range.clone(), version: scan_version(&rows) });
                if !rows.is_empty() || range.through.is_none() {
                    return Some((rows.len(), pieces));
                }
                range.after = range.through.take();
            }
            _ => break,
        }
    }
    None
}

fn without_seals(level: Level, writes: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(Setup { shards: 2, level, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    writes(&mut world);
    world.run_until(|world| world.health(cast()[1]).transactions == 1);
    world
}

/// The `writes` leave 1,000 records. A reader may be refused, but is never given another number.
fn first_without_seals(level: Level, writes: impl FnOnce(&mut World)) -> Option<usize> {
    let found = first_records(&mut without_seals(level, writes), None);
    found.inspect(|found| assert_eq!(*found, 1_000, "a wrong answer"))
}

#[test]
fn records_that_were_often_updated_are_scanned_while_seals_are_held_up() {
    let after = |updates| {
        first_without_seals(Level::FIRST, |world| {
            (0..updates).for_each(|_| write_each(world, 0..1, &Write::Put("x".into())));
        })
    };
    assert_eq!(after(1), Some(1_000));
    assert_eq!(after(200), Some(1_000), "every version is passed");
}

fn delete_most(world: &mut World) {
    write_each(world, 0..41, &Write::Put("x".into()));
    write_each(world, 0..40, &Write::Delete);
}

#[test]
fn and_so_is_a_range_of_which_most_has_been_deleted() {
    assert_eq!(first_without_seals(Level::SECOND, delete_most), Some(1_000));
}

#[test]
#[should_panic(expected = "bug 175:")]
fn and_that_scan_is_then_confirmed() {
    let mut world = without_seals(Level::SECOND, delete_most);
    let (found, scans) = first_page(&mut world, None).unwrap();
    assert_eq!(found, 1_000);
    assert_eq!(
        world.check(OTHER, &Draft { scans, ..Draft::default() }),
        Ok(()),
        "bug 175: it is not"
    );
}

#[test]
#[should_panic(expected = "bug 175:")]
fn even_if_that_is_a_hundred_thousand_keys() {
    let found = first_without_seals(Level::SECOND, |world| {
        write_each(world, 0..101, &Write::Put("x".into()));
        write_each(world, 0..100, &Write::Delete);
    });
    assert_eq!(found, Some(1_000), "bug 175: it takes more ranges than a transaction has");
}

#[test]
fn a_liar_cannot_stop_a_reader_whose_replicas_all_give_different_advice() {
    let lies: [fn(&Key) -> String; 4] = [
        |_| format!("{PREFIX}0"),
        |_| format!("{PREFIX}9"),
        |_| "rec/r0/other/1".into(),
        |truth| format!("{truth}2{}", "x".repeat(limits::KEY_BYTES)),
    ];
    let mut world = without_seals(Level::SECOND, delete_most);
    let told = Rc::new(Cell::new(lies[0]));
    let lie = told.clone();
    world.rule(move |packet| {
        if let Address::Replica(from) = packet.from
            && let Message::Reply(Reply::Answer { digest, answer: Some(answer), .. }) =
                &mut packet.message
            && let Answer::Unfinished { through } = answer
        {
            *through = match from.seat.index() {
                0 => lie.get()(through).into(),
                seat => format!("{through}{seat}").into(),
            };
            *digest = answer.digest();
        }
        Fate::Pass
    });
    for lie in lies {
        told.set(lie);
        assert_eq!(first_records(&mut world, None), Some(1_000));
    }
}

#[test]
fn a_snapshot_is_scanned_after_a_restart_where_many_keys_have_since_been_added() {
    let mut world = with_a_sealed_record();
    let at = Some(world.health(cast()[0]).applied);
    write_each(&mut world, 0..12, &Write::Put("x".into()));
    world.run_until_sealed(world.now() + ms(3_000));
    assert_eq!(first_records(&mut world, at), Some(0));
    cast().into_iter().for_each(|replica| world.kill(replica));
    world.heal();
    assert_all_serve_within_a_minute(&mut world, &cast());
    assert_eq!(first_records(&mut world, at), Some(0), "every later key is passed");
}

#[test]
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
    assert_eq!(whole, Ok(()), "its check is refused");
}
