//! Catching up over slow links, while writes go on.

use std::time::Duration;

use ledgerline_protocol::{Digest, Draft, Page, Peer, Phase, Request, Write};
use ledgerline_sim::{Fate, Setup, World, ms};

use crate::script::*;

/// A replica misses 15 s of writes of `bytes` each, and is started while small writes go on. Returns
/// each phase that it enters in the next 2 minutes, with how many closed epochs it then lacks.
fn phases_of_a_return(bytes: usize, page_takes: Duration) -> Vec<(Phase, u64)> {
    phases_beside(bytes, page_takes, page_takes, |_| ())
}

/// It fails unless the replica is then near the seals, since one that serves may be far from them.
fn phases_beside(
    bytes: usize,
    page_takes: Duration,
    digest_takes: Duration,
    prepare: impl FnOnce(&mut World),
) -> Vec<(Phase, u64)> {
    let mut world = World::new(Setup::default());
    prepare(&mut world);
    let ([l, returning, ..], is_prompt) = (cast(), world.is_faulty(cast()[0]));
    world.rule(move |packet| match packet.peer() {
        _ if is_prompt && packet.is_from(l) => Fate::Pass,
        Some(Peer::Page { page: Some(_), .. }) => Fate::Delay(page_takes),
        Some(Peer::Page { .. }) => Fate::Delay(digest_takes),
        _ => Fate::Pass,
    });
    world.crash(returning);
    let mut phases = Vec::new();
    for tick in 0..1_350 {
        if tick == 150 {
            world.start(returning);
        }
        let value = Write::Put(vec![0; if tick < 120 { bytes } else { 1 }].into());
        let writes = [(format!("rec/r0/g/{tick}").into(), value)].into();
        let write = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        world.start_commit(&write);
        world.run_for(ms(100));
        if let Some(phase) = world.phase(returning)
            && phases.last().is_none_or(|(last, _)| *last != phase)
        {
            let health = world.health(returning);
            phases.push((phase, health.closed.0 - health.applied.0));
        }
    }
    let health = world.health(returning);
    assert!(health.ready, "{page_takes:?}: at {} of {}", health.applied, health.closed);
    phases
}

#[test]
fn a_replica_that_says_that_it_serves_again_does_not_go_back_to_catching_up() {
    let phases = phases_of_a_return(200_000, ms(250));
    let first = phases.iter().position(|(phase, _)| *phase == Phase::Serving);
    assert_eq!(first, Some(phases.len() - 1), "{phases:?}");
}

#[test]
fn a_replica_catches_up_although_each_page_takes_a_second() {
    for page_takes in [ms(900), ms(1_100)] {
        let phases = phases_of_a_return(1, page_takes);
        assert_eq!(phases.last().map(|(phase, _)| *phase), Some(Phase::Serving), "{page_takes:?}");
    }
}

#[test]
fn and_although_its_link_passes_digests_quickly_and_pages_slowly() {
    for page_takes in [ms(1_400), ms(3_000), ms(7_000)] {
        let phases = phases_beside(1, page_takes, ms(1), |_| ());
        let first = phases.iter().position(|(phase, _)| *phase == Phase::Serving);
        assert_eq!(first, Some(phases.len() - 1), "{page_takes:?}: {phases:?}");
    }
}

/// Its answers, true or false, must not pass for how long a page takes.
#[test]
fn and_although_a_liar_answers_at_once() {
    for (page_takes, is_true) in
        [1_100, 2_500].into_iter().flat_map(|it| [(ms(it), true), (ms(it), false)])
    {
        let phases = phases_beside(1, page_takes, page_takes, |world| {
            world.corrupt(cast()[0]);
            rewrite_peer_from(world, cast()[0], move |peer| match peer {
                Peer::Page { digest, .. } if !is_true => *digest = Digest::default(),
                _ => {}
            });
        });
        let first = phases.iter().position(|(phase, _)| *phase == Phase::Serving);
        assert_eq!(first, Some(phases.len() - 1), "{page_takes:?}, {is_true}: {phases:?}");
    }
}

/// Its store is not empty, so it begins with history, about which only two peers are asked at first.
#[test]
fn and_although_it_has_only_history_to_copy_and_a_liar_sends_false_pages_at_once() {
    for (digest_takes, has_liar) in [(ms(1), false), (ms(7_000), false), (ms(1), true)] {
        phases_beside(1, ms(7_000), digest_takes, |world| {
            save(world, KEY, "early");
            world.run_for(ms(15_000));
            if has_liar {
                world.corrupt(cast()[0]);
                rewrite_peer_from(world, cast()[0], |peer| {
                    if let Peer::Page { digest, page, .. } = peer {
                        *digest = page.insert(Page { rows: Vec::new(), more: false }).digest();
                    }
                });
            }
        });
    }
}

/// So it is with one that is too slow for its shard. It misses parts, and asks for so many that it gets no page.
#[test]
fn a_replica_that_lacks_more_with_each_epoch_stops_serving_and_asking_until_it_has_copied() {
    let (mut world, [_, r, ..]) = (with_a_sealed_record(), cast());
    let starved = world.drop_if(move |it| {
        let is_answer = matches!(it.peer(), Some(Peer::Page { .. } | Peer::Part { .. }));
        it.is_to(r) && (is_answer || matches!(it.request(), Some(Request::Prepare { .. })))
    });
    let fetches = count_fetches(&mut world, r);
    let mut write_for_10_s = |round: usize| {
        for tick in 0..100 {
            save(&mut world, &format!("rec/r0/g/{round}-{tick}"), "saved");
            world.run_for(ms(100));
        }
        (fetches.take(), world.health(r))
    };
    let [(early, _), (_, before), (late, after)] = [0, 1, 2].map(&mut write_for_10_s);
    assert!(late < early / 2, "{late} requests for parts, after {early}");
    assert_eq!(after.phase, Phase::CatchingUp);
    assert!(after.undecided <= before.undecided, "{after:?}, after {before:?}");

    world.lift(starved);
    assert_all_serve_within_a_minute(&mut world, &[r]);
    world.settle();
    assert_eq!(value_at(&mut world, r, "rec/r0/g/2-99").as_deref(), Some("saved"));
}

/// A page takes three epochs here, and is otherwise due every two.
#[test]
fn the_scrub_orders_no_page_while_the_last_is_being_cut() {
    let mut setup = Setup::default();
    (setup.timing.epoch_ms, setup.hardware.background_read) = (50, ms(150));
    let (mut world, r) = (World::new(setup), cast()[1]);
    world.run_for(ms(5_000));
    let asked =
        world.hold_if(move |it| it.is_from(r) && matches!(it.peer(), Some(Peer::WantPage { .. })));
    world.run_for(ms(6_000));
    let mut tags = Vec::from_iter(world.held(asked).iter().map(|it| match it.peer() {
        Some(Peer::WantPage { tag, .. }) => *tag,
        _ => unreachable!("no other is held"),
    }));
    tags.dedup();
    assert!((1..=40).contains(&tags.len()), "{} pages", tags.len());
}
