//! An honest replica that goes, or comes back, beside a silent liar.

use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{Draft, MemberId, ReplicaId, Version, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

/// Leaves a transaction with R and two others, so that it stands two against two if R goes.
fn desert(world: &mut World) {
    let [_, r, a, b, ..] = cast();
    let key = format!("rec/r0/g/{}", world.now().0);
    let member = MemberId((world.now().0 / 100_000 % 6) as u16);
    let deserted = world.put(member, &key, "deserted");
    world.prepare(&deserted, [r, a, b]);
    world.run_for(ms(100));
}

fn seals_go_on(world: &mut World, at: ReplicaId) -> bool {
    let epoch = world.charter().epoch_of(world.now());
    world.run_within(ms(6_000), |world| world.health(at).applied >= epoch)
}

#[test]
fn a_crash_among_deserted_transactions_does_not_stop_the_seals() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, ..] = cast();
    world.isolate(l);
    (0..10).for_each(|_| desert(&mut world));
    // These two hold it, and the other two will vote abort.
    let last = world.put(AUTHOR, KEY, "deserted");
    world.prepare(&last, [a, b]);
    world.crash(r);
    assert!(seals_go_on(&mut world, a));
    world.settle();
}

#[test]
fn a_replica_that_is_back_fetches_every_version_that_it_missed_before_it_votes() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    stop_seals(&mut world);
    let cut = world.isolate(r);
    let mut draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() };
    for key in ["rec/r0/g/1", "rec/r0/g/2", "rec/r0/g/3"] {
        let missed = world.put(AUTHOR, key, "missed");
        assert_saved(&world.commit(&missed));
        draft.reads.insert(key.into(), Version::Written(missed.header.stamp()));
    }
    world.run_for(ms(100));
    world.lift(cut);
    let reader = world.build(AUTHOR, &draft);
    world.prepare(&reader, [r]);
    world.run_for(ms(100));
    assert_eq!((world.vote(r, &reader.header), world.count(r, Event::Behind)), (Some(Commit), 3));
    world.settle();
}

#[test]
fn epochs_whose_seals_were_held_up_are_applied_at_a_pace_that_gains_on_the_clock() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let seals = stop_seals(&mut world);
    let first = world.charter().epoch_of(world.now()) + 1;
    while world.charter().epoch_of(world.now()) < first + 6 {
        for member in 0..8 {
            let submission =
                world.put(MemberId(member), &format!("rec/r0/{member}/{}", world.now().0), "");
            world.start_commit(&submission);
        }
        world.run_for(ms(10));
    }
    world.run_for(ms(3_000));
    world.lift(seals);
    let lifted = world.now();
    world.run_until(|world| world.health(r).applied >= first + 5);
    let took = world.now().since(lifted);
    assert!((ms(1_000)..ms(3_000)).contains(&took), "{took:?}");
    world.settle();
}
