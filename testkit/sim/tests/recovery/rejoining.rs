//! Attacks on a replica that is rebuilding itself from its peers.

use std::cell::RefCell;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{
    Decision, Draft, Handed, Holding, Listed, MemberId, Peer, Phase, Reached, ReplicaId, Rest,
    Submission, Value, Write, limits,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, World, ms};

use crate::script::*;

#[test]
fn attack_32_a_wiped_replica_rejoins_while_a_dead_shard_holds_up_its_seals() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, r, ..] = cast();
    let stuck = hold_up_seals(&mut world);
    world.run_for(ms(1_000));
    save(&mut world, KEY, "unsealed");
    world.run_for(ms(8_000));

    world.wipe(r);
    start_and_await(&mut world, r);
    assert_eq!(world.seal(SHARD, world.charter().epoch_of(stuck.ts())), None);
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("unsealed"));
    assert_eq!(world.health(r).undecided, 1, "it holds the keys of the one that is stuck");

    // With another replica down, nothing commits without it.
    world.crash(l);
    save(&mut world, KEY, "saved");
    world.settle();
}

/// Has the liar list the `fakes` as held, so many to a page, and hand over the parts of that page.
fn hand_over_fakes(world: &mut World, fakes: Vec<Submission>, per_page: usize) {
    let page = RefCell::new(Vec::new());
    rewrite_peer_from(world, cast()[0], move |peer| match peer {
        Peer::HandOver(hand_over) => {
            let mut rest = fakes.iter().filter(|fake| fake.header.stamp() >= hand_over.from);
            page.replace(rest.by_ref().take(per_page).cloned().collect::<Vec<Submission>>());
            let list = |fake: &Submission| Listed {
                stamp: fake.header.stamp(),
                holding: Holding::Held,
                reached: Reached::Nothing,
            };
            hand_over.listed = page.borrow().iter().map(list).collect();
            if let Some(next) = rest.next() {
                hand_over.rest = Rest::From(next.header.stamp());
            }
        }
        Peer::Entries(entries) => {
            let hand = |fake: &Submission| Handed {
                stamp: fake.header.stamp(),
                part: Some((fake.header.clone(), fake.parts[0].1.clone())),
                quorum: None,
            };
            entries.handed = page.borrow().iter().map(hand).collect();
        }
        _ => {}
    });
}

#[test]
fn attack_37_a_writer_dated_next_year_is_not_taken_from_a_hand_over() {
    let mut world = World::new(Setup::default());
    let [l, r, .., d] = cast();
    world.corrupt(l);
    world.run_for(ms(500));
    let draft =
        Draft { writes: [(KEY.into(), Write::Put("fake".into()))].into(), ..Draft::default() };
    let fake = world.build_at(OTHER, &draft, world.now() + 365 * ms(86_400_000));
    hand_over_fakes(&mut world, vec![fake], 1);
    // For a while R has no fourth hand-over but the liar's.
    let loss = world.drop_if(move |packet| {
        packet.is_from(d) && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    world.wipe(r);
    world.start(r);
    world.run_for(ms(3_000));
    world.lift(loss);
    start_and_await(&mut world, r);
    assert_eq!(world.health(r).undecided, 0);

    let header = save(&mut world, KEY, "saved");
    assert_eq!(world.vote(r, &header), Some(Decision::Commit));
    world.settle();
}

/// A short key takes 20 bytes in a hand-over, and many times that in memory.
#[test]
fn a_liars_hand_over_is_limited_by_the_memory_that_it_takes() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, r, .., d] = cast();
    world.corrupt(l);
    let ts = hold_up_seals(&mut world).ts();
    let writes = (0..1_000).map(|number| (format!("rec/r0/g/{number}").into(), Write::Delete));
    let draft = Draft { writes: writes.collect(), ..Draft::default() };
    let make_up = |later_us| world.build_at(OTHER, &draft, ts + Duration::from_micros(later_us));
    let fakes = Vec::from_iter((0..300).map(make_up));
    hand_over_fakes(&mut world, fakes, 20);
    world.drop_if(move |packet| {
        packet.is_from(d) && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    stop_finishers(&mut world);
    world.wipe(r);
    world.start(r);
    world.run_until(|world| world.count(r, Event::HandedOver) > 1);
    world.run_for(ms(1_000));
    let undecided = world.health(r).undecided;
    assert!((100..220).contains(&undecided), "{undecided}");
    world.settle();
}

/// While R's disk is dead and the liar is silent, members leave 16 transactions with values of this
/// size at `holders`. Nothing decides them. Then R comes back.
fn rejoin_beside_ties(value_bytes: usize, holders: &[ReplicaId]) {
    let mut world = World::new(Setup { shards: 2, members: 16, ..Setup::default() });
    let [l, r, ..] = cast();
    hold_up_seals(&mut world);
    world.wipe(r);
    world.take_over(l);
    stop_finishers(&mut world);
    let value = Value::from(vec![7; value_bytes]);
    // A member is sure of only one large part at a time.
    for author in (0..16).map(MemberId) {
        let write = |key| (format!("rec/r0/{}/{key}", author.0).into(), Write::Put(value.clone()));
        let writes = (0..7).map(write).chain([("rec/r1/g/x".into(), Write::Delete)]);
        let draft = Draft { writes: writes.collect(), ..Draft::default() };
        let submission = world.build(author, &draft);
        world.prepare(&submission, holders.iter().copied());
    }
    world.run_for(ms(5_000));
    assert_eq!(world.health(holders[0]).undecided, 17);

    world.start(r);
    assert_all_serve_within_a_minute(&mut world, &[r]);
}

#[test]
fn a_wiped_replica_rejoins_beside_small_ties() {
    rejoin_beside_ties(1_000, &cast()[2..4]);
}

#[test]
fn a_wiped_replica_rejoins_beside_large_ties() {
    rejoin_beside_ties(limits::VALUE_BYTES, &cast()[2..4]);
}

#[test]
fn a_wiped_replica_rejoins_beside_large_transactions_that_only_one_peer_holds() {
    rejoin_beside_ties(limits::VALUE_BYTES, &cast()[2..3]);
}

#[test]
fn attack_37_a_transaction_that_is_sealed_and_pruned_during_the_copy_is_not_missed() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    world.run_for(ms(8_000));
    let header = save(&mut world, KEY, "saved");
    let epoch = world.charter().epoch_of(header.ts());
    world.wipe(r);

    // R copies the state at a seal from before the transaction, and hears of no later one.
    drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Seal(_) | Peer::Report(_)));
    let hand_overs = drop_peer(&mut world, |peer| matches!(peer, Peer::WantHandOver { .. }));
    world.start(r);
    world.run_until(|world| world.health(a).applied >= epoch && world.health(a).transactions == 0);
    assert!(world.count(r, Event::CaughtUp) > 0 && world.health(r).applied < epoch);

    let pages = drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Page { .. }));
    world.lift(hand_overs);
    assert!(!world.run_within(ms(3_000), |world| world.phase(r) == Some(Phase::Serving)));
    assert_eq!((world.count(r, Event::Rejoined), world.count(r, Event::HandedOver)), (1, 0));
    world.lift(pages);
    start_and_await(&mut world, r);
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
fn a_wiped_replica_is_rebuilt_exactly_beside_every_kind_of_liar() {
    for (kind, is_quickest) in LiarKind::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new(Setup::default());
        let [l, r, ..] = cast();
        world.lie(l, kind);
        world.rule(move |packet| match packet.peer() {
            Some(Peer::Page { .. }) if is_quickest && !packet.is_from(l) => Fate::Delay(ms(5)),
            _ => Fate::Pass,
        });
        let header = save(&mut world, KEY, "saved");
        world.run_until_sealed(header.ts() + ms(5_000));
        world.wipe(r);
        start_and_await(&mut world, r);
        assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"), "{kind}");
        assert!(kind != LiarKind::Forge || world.count(r, Event::PageDisputed) > 0);
        // That one keeps outbidding its own honest instance.
        let is_at_work = world.phase(l) == Some(Phase::Serving) || kind == LiarKind::OutOfStep;
        assert!(is_at_work, "{kind} can still attack");
        world.settle();
    }
}

#[test]
fn the_scrub_finds_and_repairs_a_flipped_bit() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let header = save(&mut world, KEY, "saved");
    world.run_until_sealed(header.ts());
    let good = world.stored_row(r, KEY).unwrap();
    assert!(world.corrupt_store(r));
    // A read may be answered from memory, so only the store's row shows the damage and its repair.
    assert!(value_at(&mut world, r, KEY).is_some());
    let damaged = world.stored_row(r, KEY).unwrap();
    let damaged = damaged.strip_prefix(good.strip_suffix(b"saved").unwrap()).unwrap();
    let flips = damaged.iter().zip("saved".bytes()).map(|(is, was)| (is ^ was).count_ones());
    assert_eq!((damaged.len(), flips.sum::<u32>()), (5, 1), "{damaged:?}");

    world.run_for(ms(15_000));
    assert_eq!(world.stored_row(r, KEY), Some(good));
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"));
    assert_eq!(world.count(r, Event::FoundStale), 0, "its votes were never in doubt");
    world.settle();
}

#[test]
fn a_liar_cannot_talk_the_scrub_into_emptying_a_good_store() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.lie(l, LiarKind::Forge);
    save(&mut world, KEY, "saved");
    let falters = |world: &World| honest.iter().any(|it| world.phase(*it) != Some(Phase::Serving));
    assert!(!world.run_within(ms(30_000), falters));
    assert!(honest.iter().all(|replica| world.count(*replica, Event::PageScrubbed) >= 10));
    world.settle();
}

#[test]
fn a_replica_whose_lease_lapses_briefly_has_nothing_to_fetch_or_copy() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let lapse = world.hold_if(move |it| it.is_to(r) && !it.is_from(r) && it.peer().is_some());
    world.run_until(|world| world.phase(r) == Some(Phase::Isolated));
    let repairs =
        |world: &World| [Event::PartFetched, Event::CaughtUp].map(|it| world.count(r, it));
    let before = repairs(&world);
    let header = save(&mut world, KEY, "saved");
    assert_ne!(world.vote(r, &header), Some(Decision::Commit));

    world.lift(lapse);
    world.run_until_sealed(header.ts());
    world.run_for(ms(1_000));
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"));
    assert_eq!(repairs(&world), before);
    world.settle();
}
