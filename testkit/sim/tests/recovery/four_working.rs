//! Four honest replicas that must go on by themselves.

use ledgerline_sim::{Setup, World, ms};

use crate::empty_epochs::{drop_reports_but_on, have_applied};
use crate::script::*;

/// Three of the four have a seal from the middle of a run, and need the fourth's reports on the epochs before it.
fn fill_a_gap(hold_at_one: impl FnOnce(&mut World)) -> bool {
    let (mut world, [l, r, four @ ..]) = (World::new(Setup::default()), cast());
    world.run_until_sealed(world.now());
    let kept = world.health(r).applied + 20;
    drop_reports_but_on(&mut world, kept);
    hold_at_one(&mut world);
    world.run_until(|world| world.seal(SHARD, kept).is_some());
    world.run_for(ms(100));
    assert_eq!(world.health(four[0]).undecided, 1);

    world.heal();
    world.take_over(l);
    world.crash(r);
    world.run_within(ms(60_000), |world| have_applied(world, &four, kept + 1))
}

#[test]
fn four_fill_a_gap_in_which_one_of_them_holds_a_write() {
    assert!(fill_a_gap(|world| {
        let write = world.put(AUTHOR, KEY, "deserted");
        world.stall(&write, [cast()[2]]);
    }));
}

#[test]
fn and_one_in_which_it_holds_a_change_to_the_charter() {
    let is_filled = fill_a_gap(|world| {
        let terms = world.next_terms(world.now() + ms(500));
        let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
        world.stall(&change, [cast()[2]]);
    });
    assert!(is_filled, "each waits for the others");
}

#[test]
fn one_of_four_that_restarts_waits_for_a_fifth() {
    let (mut world, [l, r, down, ..]) = (with_a_sealed_record(), cast());
    world.take_over(l);
    world.crash(down);
    save(&mut world, KEY, "by four");
    world.restart(r);
    assert!(!world.run_within(ms(60_000), |world| has_started(world, r)));
    world.start(down);
    assert!(saves_within_a_minute(&mut world), "it is {:?}", world.phase(r));
    assert!(has_started(&world, r));
}

/// Why it must: to R, A and B this is the run above. But R's disk is old, and the two that are silent are honest.
#[test]
fn one_of_four_that_restarts_may_have_forgotten_a_saved_write() {
    let (mut world, [l, r, a, b, c, d]) = (with_a_sealed_record(), cast());
    world.corrupt(l);
    let cuts = [a, b].map(|it| world.isolate(it));
    let disks = [l, r].map(|it| (it, world.disk_image(it)));
    save(&mut world, KEY, "by four");

    let _ = [c, d].map(|it| world.isolate(it));
    disks.iter().for_each(|(replica, disk)| world.roll_back(*replica, disk));
    cuts.into_iter().for_each(|cut| world.lift(cut));
    [l, r].into_iter().for_each(|replica| world.start(replica));
    world.run_for(ms(20_000));
    world.settle();
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("by four"));
}
