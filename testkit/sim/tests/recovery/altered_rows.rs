//! A row that is silently altered on one disk, beside a liar that has altered it alike.

use ledgerline_protocol::{Entry, Peer, ReplicaId};
use ledgerline_sim::{Fate, Setup, World, ms};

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

/// With the seal of the first epoch, which is empty, it would replay the history instead.
fn have_all_data_copied(world: &mut World, copier: ReplicaId) {
    drop_peer_to(world, copier, |it| matches!(it, Peer::Seal(seal) if seal.report.epoch.0 == 1));
    world.damage_store(copier);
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

/// A document is stored with its digest, so its replica vouches for the true one and sends the other.
#[test]
fn a_client_takes_no_altered_document_under_its_true_digest() {
    let document = "saved".repeat(1_000);
    for victim in cast() {
        let mut world = World::new(Setup::default());
        let header = save(&mut world, KEY, &document);
        world.run_until_sealed(header.ts() + ms(5_000));
        stop_asking_for_pages(&mut world, victim);
        assert!(world.corrupt_store(victim));
        world.crash(victim);
        start_and_await(&mut world, victim);
        assert_ne!(value_at(&mut world, victim, KEY).as_ref(), Some(&document));
        world.rule(move |packet| match packet.reply() {
            Some(_) if !packet.is_from(victim) => Fate::Delay(ms(5)),
            _ => Fate::Pass,
        });
        let Entry::Record { value, .. } = world.get(OTHER, KEY) else { panic!("it is gone") };
        assert_eq!(*value, *document.as_bytes());
    }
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
        have_all_data_copied(&mut world, copier);
        world.start(copier);
        // Before its scrub can have put it right.
        world.run_until(|world| world.stored_row(copier, KEY).is_some());
        assert_eq!(world.stored_row(copier, KEY), saved);
        start_and_await(&mut world, copier);
        assert_eq!(world.stored_row(copier, KEY), saved);
    }
}

/// The copier's store is refilled while it gets no page from the `unheard`. Says whether it ever holds
/// the altered row.
fn is_misled(world: &mut World, copier: ReplicaId, unheard: &[ReplicaId]) -> bool {
    let [l, r, ..] = cast();
    stop_asking_for_pages(world, r);
    alter_at_l_and_r(world);
    let (altered, unheard) = (world.stored_row(l, KEY), unheard.to_vec());
    assert_eq!(world.stored_row(r, KEY), altered);
    world.drop_if(move |it| {
        let is_page = matches!(it.peer(), Some(Peer::Page { .. } | Peer::NoPage { .. }));
        is_page && it.is_to(copier) && unheard.iter().any(|peer| it.is_from(*peer))
    });
    have_all_data_copied(world, copier);
    world.start(copier);
    world.run_within(ms(10_000), |world| world.stored_row(copier, KEY) == altered)
}

#[test]
fn nor_while_the_others_are_cut_off_or_outnumbered() {
    let [_, _, copier, others @ ..] = cast();
    for unheard in [&others[..], &others[1..]] {
        assert!(!is_misled(&mut with_a_sealed_record(), copier, unheard));
    }
}

/// To the copier this is a silent liar, a peer that is down, and the only two that have the epoch.
#[test]
fn nor_while_one_of_the_others_is_behind_and_two_are_cut_off() {
    let mut world = with_a_sealed_record();
    let [_, _, copier, behind, unheard @ ..] = cast();
    keep_seals_from(&mut world, &[behind]);
    assert!(!is_misled(&mut world, copier, &unheard), "bug 84: it has copied the altered row");
}

#[test]
fn a_row_that_has_been_copied_once_condemns_no_sound_store() {
    let mut world = with_a_sealed_record();
    let [l, r, misled, sound @ ..] = cast();
    stop_asking_for_pages(&mut world, r);
    let saved = alter_at_l_and_r(&mut world);
    world.roll_back(misled, &world.disk_image(l));
    world.damage_log(misled);
    stop_asking_for_pages(&mut world, misled);
    world.rule(move |packet| match packet.peer() {
        Some(Peer::Page { .. }) if sound.iter().any(|it| packet.is_from(*it)) => {
            Fate::Delay(ms(50))
        }
        _ => Fate::Pass,
    });
    world.start(misled);
    let differs = |world: &World| sound.iter().any(|it| world.stored_row(*it, KEY) != saved);
    assert!(!world.run_within(ms(60_000), differs), "a sound replica has emptied its store");
}
