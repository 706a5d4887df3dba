//! A row that is silently altered on one disk, beside a liar that has altered it alike.

use ledgerline_protocol::{Peer, ReplicaId};
use ledgerline_sim::{Fate, World, ms};

use crate::script::*;

/// L and R hold the same wrong value, and L does not scrub its own store. Returns the true row.
fn alter_at_l_and_r(world: &mut World) -> Option<Vec<u8>> {
    let [l, r, ..] = cast();
    let saved = world.stored_row(l, KEY);
    world.corrupt(l);
    stop_asking_for_pages(world, l);
    assert!(world.corrupt_store(l));
    world.roll_back(r, &world.disk_image(l));
    world.damage_log(r);
    start_and_await(world, r);
    saved
}

fn stop_asking_for_pages(world: &mut World, replica: ReplicaId) {
    world
        .drop_if(move |it| it.is_from(replica) && matches!(it.peer(), Some(Peer::WantPage { .. })));
}

/// Has the pages of the four sound replicas come after those of L and R.
fn slow_down_sound_pages(world: &mut World) {
    let [l, r, ..] = cast();
    world.rule(move |packet| match packet.peer() {
        Some(Peer::Page { .. }) if !packet.is_from(l) && !packet.is_from(r) => Fate::Delay(ms(50)),
        _ => Fate::Pass,
    });
}

#[test]
fn a_value_that_the_liar_altered_in_its_backup_does_not_spread_to_healthy_replicas() {
    let mut world = with_a_sealed_record();
    let [_, _, healthy @ ..] = cast();
    let saved = alter_at_l_and_r(&mut world);
    let differs = |world: &World| healthy.iter().any(|it| world.stored_row(*it, KEY) != saved);
    assert!(!world.run_within(ms(60_000), differs), "a healthy replica has emptied its store");
}

#[test]
fn a_liar_cannot_keep_an_altered_row_from_being_repaired() {
    let mut world = with_a_sealed_record();
    let [_, r, ..] = cast();
    slow_down_sound_pages(&mut world);
    let saved = alter_at_l_and_r(&mut world);
    assert!(world.run_within(ms(30_000), |world| world.stored_row(r, KEY) == saved));
}

#[test]
fn a_copy_does_not_take_a_page_from_those_two_while_others_answer() {
    for seat in 2..6 {
        let mut world = with_a_sealed_record();
        let (r, copier) = (cast()[1], cast()[seat]);
        slow_down_sound_pages(&mut world);
        let saved = alter_at_l_and_r(&mut world);
        stop_asking_for_pages(&mut world, r);
        world.damage_store(copier);
        start_and_await(&mut world, copier);
        assert_eq!(world.stored_row(copier, KEY), saved);
    }
}
