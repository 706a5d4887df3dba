//! A copy cannot be abandoned. So what a beacon says has been applied must outlast a power cut, or
//! peers could begin a copy that no one but the liar can finish.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_protocol::{Epoch, Peer, Phase, ReplicaId, Seal, Statement, Timing};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Hardware, Setup, World, ms};

use crate::script::*;

/// Runs until the liar has applied one more epoch, and returns its seal.
fn next_seal(world: &mut World) -> Seal {
    let [l, ..] = cast();
    let epoch = world.health(l).applied + 1;
    world.run_until(|world| world.health(l).applied == epoch);
    let report = world.seal(SHARD, epoch).expect("it is applied");
    Seal { report, signatures: world.certificate(SHARD, Statement::Report(report)) }
}

/// The `lured` have never heard of a seal. The liar keeps the next one to itself, but for showing it
/// to each of the `claimants` just before its power is cut. Then it falls silent for good.
fn lure(world: &mut World, claimants: &[ReplicaId], lured: &[ReplicaId]) {
    let [l, ..] = cast();
    let older = next_seal(world);
    world.run_for(ms(20));
    world.drop_if(move |packet| {
        !packet.is_to(l) && matches!(packet.peer(), Some(Peer::Report(_) | Peer::Seal(_)))
    });
    let secret = next_seal(world);
    for &claimant in claimants {
        // To echo one it would sync its log.
        drop_peer_to(world, claimant, |peer| matches!(peer, Peer::Batch(_)));
        world.run_for(ms(5));
        world.send(l, claimant, Peer::Seal(secret.clone()));
        world.run_until(|world| world.health(claimant).applied == secret.report.epoch);
        world.crash_in_next_sync(claimant);
    }
    world.run_for(ms(200));
    world.take_over(l);
    lured.iter().for_each(|replica| world.send(l, *replica, Peer::Seal(older.clone())));
    world.run_for(ms(1_000));
    assert!(lured.iter().all(|replica| world.count(*replica, Event::FullCopy) == 1));
    world.settle();
}

#[test]
fn two_power_cuts_do_not_lure_replicas_in_a_gap_into_a_copy_that_no_one_can_serve() {
    let mut world = World::new(Setup::default());
    let [l, a, b, lured @ ..] = cast();
    world.corrupt(l);
    keep_seals_from(&mut world, &lured);
    world.run_for(ms(10_000));
    lure(&mut world, &[a, b], &lured);
}

#[test]
fn nor_does_one_lure_two_replicas_that_have_yet_to_get_the_shards_data() {
    let mut world = World::new(Setup::default());
    let [l, a, b, c, lured @ ..] = cast();
    world.corrupt(l);
    keep_seals_from(&mut world, &lured);
    world.drop_if(move |packet| {
        (packet.is_from(b) || packet.is_from(c))
            && lured.iter().any(|it| packet.is_to(*it))
            && matches!(packet.peer(), Some(Peer::Beacon(_)))
    });
    save(&mut world, KEY, "saved");
    world.run_for(ms(10_000));
    lure(&mut world, &[a], &lured);
}

/// The newest epoch that the beacons of `replica` say it has applied.
fn watch_claims(world: &mut World, replica: ReplicaId) -> Rc<Cell<Epoch>> {
    let claimed = Rc::new(Cell::new(Epoch(0)));
    let noted = claimed.clone();
    world.drop_if(move |packet| {
        if let (true, Some(Peer::Beacon(beacon))) = (packet.is_from(replica), packet.peer()) {
            noted.set(beacon.applied);
        }
        false
    });
    claimed
}

#[test]
fn what_was_applied_is_not_claimed_until_the_log_is_synced() {
    let hardware = Hardware { sync: ms(50), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let [r, ..] = cast();
    let claimed = watch_claims(&mut world, r);
    for round in 0..30 {
        world.run_for(ms(3_000 + 7 * round));
        let before = claimed.get();
        world.run_until(|_| claimed.get() > before);
        world.restart(r);
        assert!(world.health(r).applied >= claimed.get());
    }
    world.settle();
}

/// It hears no batch, so nothing but its own heartbeat has it sync a seal.
#[test]
fn nor_if_the_power_fails_in_the_first_sync_after_a_seal() {
    let mut world = World::new(Setup::default());
    let [r, ..] = cast();
    let claimed = watch_claims(&mut world, r);
    drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Batch(_)));
    for round in 0..10 {
        world.run_for(ms(3_000 + 7 * round));
        let before = world.health(r).applied;
        world.run_until(|world| world.health(r).applied > before);
        world.crash_in_next_sync(r);
        world.start(r);
        assert!(world.health(r).applied >= claimed.get());
    }
    world.settle();
}

/// The log does not hold what was copied, so a sync is not enough for it.
#[test]
fn what_was_copied_is_not_claimed_until_the_store_has_made_it_durable() {
    let hardware = Hardware { flush: ms(1_000), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let [r, ..] = cast();
    world.crash(r);
    let header = save(&mut world, KEY, "missed");
    let missed = world.charter().epoch_of(header.ts());
    world.run_for(ms(10_000));
    let claimed = watch_claims(&mut world, r);
    world.start(r);
    world.run_until(|_| claimed.get() >= missed);

    world.restart(r);
    assert!(world.health(r).applied >= claimed.get());
    world.settle();
}

/// With two that are silent, one more that seems to abstain would have every part given up at once.
#[test]
fn a_beacon_that_comes_late_does_not_make_its_sender_seem_to_abstain() {
    let mut world = World::new(Setup::default());
    let [l, r, .., d] = cast();
    let early = world.hold_if(move |packet| {
        packet.is_from(r) && matches!(packet.peer(), Some(Peer::Beacon(it)) if it.abstains)
    });
    world.crash(r);
    start_and_await(&mut world, r);
    [l, d].into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(2_000));
    assert!(!world.held(early).is_empty());

    // Its vote is the last to come.
    world
        .drop_if(move |packet| packet.is_from(r) && matches!(packet.peer(), Some(Peer::Beacon(_))));
    world.rule(move |packet| if packet.is_from(r) { Fate::Delay(ms(3)) } else { Fate::Pass });
    world.lift(early);
    save(&mut world, KEY, "saved");
    world.settle();
}

#[test]
fn two_that_are_behind_catch_up_with_epochs_that_are_shorter_than_heartbeats() {
    catch_up_with_short_epochs(|world, milliseconds| world.run_for(ms(milliseconds)));
}

/// A later seal then does not prove those before it.
#[test]
fn so_they_do_if_none_of_those_is_empty() {
    catch_up_with_short_epochs(|world, milliseconds| {
        for _ in 0..milliseconds / 50 {
            let submission = world.put(AUTHOR, &format!("rec/r0/g/{}", world.now().0), "x");
            world.start_commit(&submission);
            world.run_for(ms(50));
        }
    });
}

/// Two hear none of the liar's reports, so that they can make no seal until they report themselves.
fn catch_up_with_short_epochs(run_for: fn(&mut World, u64)) {
    let timing = Timing { epoch_ms: 50, ..Timing::default() };
    let hardware = Hardware { flush: ms(400), ..Hardware::default() };
    let mut world = World::new(Setup { timing, hardware, ..Setup::default() });
    let [l, _, _, _, behind @ ..] = cast();
    world.corrupt(l);
    world.drop_if(move |packet| {
        packet.is_from(l)
            && behind.iter().any(|it| packet.is_to(*it))
            && matches!(packet.peer(), Some(Peer::Report(_)))
    });
    behind.iter().for_each(|it| world.crash(*it));
    run_for(&mut world, 5_000);
    behind.iter().for_each(|it| world.start(*it));
    run_for(&mut world, 10_000);
    let copies = behind.map(|it| world.count(it, Event::CaughtUp));
    run_for(&mut world, 5_000);
    assert_eq!(behind.map(|it| world.count(it, Event::CaughtUp)), copies);
    assert_eq!(behind.map(|it| world.phase(it)), [Some(Phase::Serving); 2]);
    world.settle();
}
