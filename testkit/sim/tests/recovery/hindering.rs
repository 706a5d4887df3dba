//! A liar that tells no lie about the data, and only tries to hinder copying and pruning. So may members.

use std::time::Duration;

use ledgerline_protocol::{Draft, Epoch, Message, Peer, Phase, Request, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Hardware, Setup, World, ms, raw};

use crate::script::*;

/// What the liar does with a page, and with a digest.
type Hindrance = (Fate, Fate);

/// Just too little for others to be asked.
const DAWDLE: Fate = Fate::Delay(ms(280));

fn with_200_pages() -> World {
    let hardware = Hardware { background_read: ms(20), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let value = Write::Put(vec![1; 530_000].into());
    for batch in 0..40 {
        let key = |number| format!("rec/r0/g/{:03}", batch * 10 + number).into();
        let writes = (0..10).map(|number| (key(number), value.clone())).collect();
        let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        assert_saved(&world.commit(&submission));
        world.run_for(ms(500));
    }
    world.run_for(ms(5_000));
    world
}

fn time_of_a_full_copy(world: &mut World, (of_page, of_digest): Hindrance) -> Duration {
    let [l, r, ..] = cast();
    let hindrance = world.rule(move |packet| match packet.peer().filter(|_| packet.is_from(l)) {
        Some(Peer::Page { page: Some(_), .. }) => of_page,
        Some(Peer::Page { .. }) => of_digest,
        _ => Fate::Pass,
    });
    // With the seal of the first epoch, which is empty, it would replay history and copy nothing.
    drop_peer_to(world, r, |peer| matches!(peer, Peer::Seal(it) if it.report.epoch == Epoch(1)));
    world.damage_store(r);
    let (begun, ended) = (world.count(r, Event::FullCopy), world.count(r, Event::CaughtUp));
    world.start(r);
    world.run_until(|world| world.count(r, Event::FullCopy) > begun);
    let began = world.now();
    world.run_until(|world| world.count(r, Event::CaughtUp) > ended);
    world.lift(hindrance);
    world.now().since(began)
}

/// It is prompt with one kind of answer, so as to be asked for the other.
#[test]
fn a_liar_cannot_make_a_copy_take_twice_as_long() {
    let mut world = with_200_pages();
    world.corrupt(cast()[0]);
    let usual = time_of_a_full_copy(&mut world, (Fate::Pass, Fate::Pass));
    for hindrance in [(Fate::Drop, Fate::Pass), (DAWDLE, Fate::Pass), (Fate::Pass, DAWDLE)] {
        let took = time_of_a_full_copy(&mut world, hindrance);
        assert!(took < 2 * usual, "{hindrance:?}: {took:?} against {usual:?}");
    }
}

/// With two peers silent, it has to be asked for every digest.
#[test]
fn nor_by_prompt_digests_when_it_is_one_of_only_three_sources() {
    let (mut world, [l, _, _, _, b, c]) = (with_200_pages(), cast());
    world.corrupt(l);
    world.drop_if(move |it| {
        (it.is_from(b) || it.is_from(c)) && matches!(it.peer(), Some(Peer::Page { .. }))
    });
    let usual = time_of_a_full_copy(&mut world, (Fate::Pass, Fate::Pass));
    let took = time_of_a_full_copy(&mut world, (DAWDLE, Fate::Pass));
    assert!(took < 2 * usual, "{took:?} against {usual:?}");
}

fn with_a_short_retention() -> World {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 6;
    let mut world = World::new(setup);
    world.corrupt(cast()[0]);
    save(&mut world, KEY, "saved");
    world
}

fn claim_to_have_applied(world: &mut World, applied: Epoch) {
    rewrite_peer_from(world, cast()[0], move |peer| {
        if let Peer::Beacon(beacon) = peer {
            (beacon.applied, beacon.oldest) = (applied, applied);
        }
    });
}

fn prunes(world: &mut World) -> bool {
    let [_, _, a, ..] = cast();
    world.run_for(ms(15_000));
    let before = world.count(a, Event::HistoryPruned);
    world.run_within(ms(10_000), |world| world.count(a, Event::HistoryPruned) > before)
}

/// Beside an outage, the others cannot tell it from an honest replica that needs that history.
#[test]
fn a_liar_that_claims_to_lack_everything_stops_pruning_only_during_an_outage() {
    let (mut world, [_, r, ..]) = (with_a_short_retention(), cast());
    claim_to_have_applied(&mut world, Epoch(0));
    assert!(prunes(&mut world));
    world.crash(r);
    assert!(!prunes(&mut world));
    start_and_await(&mut world, r);
    assert!(prunes(&mut world));
    world.settle();
}

#[test]
fn one_that_claims_to_have_everything_leaves_no_replica_behind() {
    let (mut world, [l, r, a, ..]) = (with_a_short_retention(), cast());
    claim_to_have_applied(&mut world, Epoch(1 << 40));
    world.rule(move |packet| {
        if let (true, Message::Peer(peer)) = (packet.is_from(l), &mut packet.message)
            && let Peer::Page { tag, .. } = **peer
        {
            **peer = Peer::NoPage { tag };
        }
        Fate::Pass
    });
    world.crash(r);
    save(&mut world, KEY, "missed");
    assert!(prunes(&mut world));
    // It must copy all data from the three honest peers that are left.
    world.crash(a);
    world.start(r);
    assert!(world.run_within(ms(20_000), |world| world.phase(r) == Some(Phase::Serving)));
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("missed"));
    assert_eq!(world.count(r, Event::FullCopy), 1);
    world.settle();
}

/// A few transactions with very many keys make megabytes of history.
#[test]
fn a_member_pays_for_all_the_history_that_its_questions_load() {
    let (mut world, [_, r, ..]) = (World::new(Setup::default()), cast());
    let headers = Vec::from_iter((0..12).map(|batch| {
        let key = |number| format!("rec/r0/g/{number}-{batch}-{}", "x".repeat(200)).into();
        let writes = (0..1_000).map(|number| (key(number), Write::Put("x".into()))).collect();
        let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        assert_saved(&world.commit(&submission));
        submission.header
    }));
    world.run_until_sealed(headers[11].ts());
    let before = world.instance(r).store().scanned_bytes();
    for _ in 0..1_000 {
        let (key, stamp) = (KEY.into(), headers[0].stamp());
        world.send(raw(OTHER), r, Request::FindHeader { tag: 1, key, stamp });
        world.run_for(ms(1));
    }
    let megabytes = (world.instance(r).store().scanned_bytes() - before) >> 20;
    assert!((100..220).contains(&megabytes), "{megabytes} MB in a second, on a budget of 160");
}
