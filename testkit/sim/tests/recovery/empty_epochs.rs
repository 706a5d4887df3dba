//! Sealing the long run of empty epochs that an outage leaves behind.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{Draft, Epoch, Peer, Phase, ReplicaId, Statement, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Packet, Rule, Setup, World, ms};

use crate::script::*;

/// Cuts every replica's power for so many epochs, and returns the last epoch that is over.
pub fn black_out(world: &mut World, epochs: u64) -> Epoch {
    let running = Vec::from_iter(cast().into_iter().filter(|it| world.is_running(*it)));
    running.iter().for_each(|replica| world.crash(*replica));
    world.run_for(ms(1_000 * epochs));
    running.iter().for_each(|replica| world.start(*replica));
    world.charter().epoch_of(world.now()) - 1
}

pub fn have_applied(world: &World, replicas: &[ReplicaId], epoch: Epoch) -> bool {
    replicas.iter().all(|replica| world.health(*replica).applied >= epoch)
}

fn reported(packet: &Packet) -> Option<Epoch> {
    match packet.statement()? {
        Statement::Report(report) => Some(report.epoch),
        _ => None,
    }
}

/// Loses every report but those on `kept`, so that a run is sealed only in its middle.
pub fn drop_reports_but_on(world: &mut World, kept: Epoch) -> Rule {
    world.drop_if(move |packet| reported(packet).is_some_and(|epoch| epoch != kept))
}

#[test]
fn an_outage_is_sealed_many_epochs_to_a_round_and_each_gives_receipts() {
    let mut world = World::new(Setup::default());
    let before = save(&mut world, KEY, "before");
    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() };
    let during = world.build_at(AUTHOR, &draft, world.now() + ms(500_000));
    let last = black_out(&mut world, 2_000);

    // A round takes a millisecond of virtual time, so one for each epoch would take 2,000.
    assert!(world.run_within(ms(500), |world| have_applied(world, &cast(), last - 3)));
    let done = world.finish(OTHER, &during.header, Goal::Receipts);
    assert!(matches!(done, Done::Aborted { .. }), "{done:?}");
    assert_saved(&world.finish(OTHER, &before, Goal::Receipts));
    world.settle();
}

#[test]
fn a_run_of_reports_stops_short_of_an_epoch_that_is_not_empty() {
    // Only the epochs just after the last seal stay in memory.
    for (pause, spills) in [(ms(0), false), (ms(10_000), true)] {
        let mut world = World::new(Setup::default());
        let reports = stop_seals(&mut world);
        world.run_for(ms(1_000) + pause);
        let header = save(&mut world, KEY, "saved");
        world.run_for(ms(10_000));
        assert!(cast().iter().all(|it| (world.count(*it, Event::Spilled) > 0) == spills));

        world.lift(reports);
        world.run_until_sealed(header.ts());
        assert_saved(&world.finish(OTHER, &header, Goal::Receipts));
        world.settle();
    }
}

/// The other five have settled its epoch, so the wait for four does not hold that replica back.
#[test]
fn a_run_of_reports_stops_short_of_a_transaction_that_only_its_signer_holds() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    stop_seals(&mut world);
    stop_finishers(&mut world);
    world.run_for(ms(10_000));
    let submission = world.put(AUTHOR, KEY, "deserted");
    world.prepare(&submission, [r]);
    world.run_for(ms(10_000));
    assert!(has_reported(&world, cast()[0], &submission.header));
    assert!(!has_reported(&world, r, &submission.header));
    world.settle();
}

#[test]
fn a_run_of_reports_stops_short_of_an_undecided_transaction() {
    let mut world = World::new(Setup::default());
    let reports = stop_seals(&mut world);
    let acks = world.withhold(|_, claim| matches!(claim, Statement::Ack { .. }));
    world.run_for(ms(10_000));
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, cast());
    // Its epoch closes, and so comes within reach of a run.
    world.run_for(ms(10_000));
    world.lift(reports);
    world.run_for(ms(10_000));
    assert!(!cast().iter().any(|replica| has_reported(&world, *replica, &submission.header)));

    world.lift(acks);
    world.run_until_sealed(submission.header.ts());
    assert_eq!(world.outcome(&submission.header), Some(Commit));
    world.settle();
}

#[test]
fn a_seal_from_the_middle_of_a_run_leaves_no_gap_before_it() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    world.run_until_sealed(world.now());
    let kept = world.health(honest[0]).applied + 20;
    let others = drop_reports_but_on(&mut world, kept);
    black_out(&mut world, 40);
    world.run_for(ms(2_000));
    assert!(world.seal(SHARD, kept).is_some());
    assert!(honest.iter().all(|replica| world.health(*replica).applied < kept));

    // No one has the seals before that one, and so no one can be copied from.
    honest.iter().for_each(|replica| world.restart(*replica));
    world.lift(others);
    world.run_until_sealed(world.now());
    assert!(honest.iter().all(|replica| world.phase(*replica) == Some(Phase::Serving)));
    world.settle();
}

#[test]
fn a_gap_is_filled_by_replicas_whose_fences_are_in_it() {
    let mut world = World::new(Setup::default());
    let [l, first, second, ..] = cast();
    world.take_over(l);
    world.run_until_sealed(world.now());
    let kept = world.health(first).applied + 20;
    let others = drop_reports_but_on(&mut world, kept);
    world.wipe(first);
    start_and_await(&mut world, first);
    world.run_until(|world| world.seal(SHARD, kept).is_some());

    // The seal has passed the first fence, so this is one fault, but only three have no fence.
    world.run_for(ms(1_000));
    world.wipe(second);
    world.start(second);
    world.run_for(ms(1_000));
    world.lift(others);
    world.run_until(|world| world.health(first).applied >= kept);
}

#[test]
fn an_outage_does_not_use_up_the_retention_period() {
    // Pruning begins half a retention period after the outage, and takes a step every 5 s.
    for (afterwards, steps) in [(ms(10_000), 0), (ms(90_000), 1), (ms(100_000), 3)] {
        let mut setup = Setup::default();
        setup.timing.retention_epochs = 160;
        let mut world = World::new(setup);
        world.run_for(ms(100_000));
        let header = save(&mut world, KEY, "saved");
        let [prompt @ .., late] = cast();
        world.crash(late);
        black_out(&mut world, 1_000);
        world.run_for(afterwards);
        assert!(prompt.iter().all(|it| world.count(*it, Event::HistoryPruned) >= steps));

        assert_saved(&world.finish(OTHER, &header, Goal::Receipts));
        start_and_await(&mut world, late);
        assert_eq!(world.count(late, Event::FullCopy), 0);
        world.settle();
    }
}

#[test]
fn four_replicas_do_not_run_away_from_the_fifth_that_commits_need() {
    let mut world = World::new(Setup::default());
    let [l, a, .., slow] = cast();
    world.take_over(l);
    let last = black_out(&mut world, 4_000);
    world.run_until(|world| world.health(a).applied > Epoch(100));
    world.pause(slow);
    world.run_for(ms(100));
    assert!(world.health(a).applied < world.health(slow).applied + 400);

    world.resume(slow);
    assert!(world.run_within(ms(500), |world| world.health(slow).applied >= last - 3));
    assert_eq!(world.count(slow, Event::CaughtUp), 0);
    world.settle();
}

#[test]
fn a_replica_that_missed_a_run_copies_it_rather_than_take_a_seal_at_a_time() {
    let mut world = World::new(Setup::default());
    let [.., deaf] = cast();
    drop_peer_to(&mut world, deaf, |peer| matches!(peer, Peer::Report(_)));
    let last = black_out(&mut world, 2_000);
    assert!(world.run_within(ms(5_000), |world| world.health(deaf).applied >= last));
    world.settle();
}

/// The epoch that `ahead` has applied, while those `behind` have applied none.
#[track_caller]
fn lead(world: &World, ahead: ReplicaId, behind: &[ReplicaId]) -> Epoch {
    assert!(behind.iter().all(|it| world.health(*it).applied == Epoch(0)));
    world.health(ahead).applied
}

/// Only A and the liar hear of a run's seals. The other four then restart, and the liar has no pages
/// for them. `hearing` says whether they hear each other's reports again.
fn four_follow_one_honest_replica_through_a_run(retention_epochs: u32, hearing: bool) {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = retention_epochs;
    let mut world = World::new(setup);
    let [l, a, others @ ..] = cast();
    let [reports, seals] = keep_seals_from(&mut world, &others);
    world.drop_if(move |it| it.is_from(l) && matches!(it.peer(), Some(Peer::Page { .. })));
    black_out(&mut world, 20);
    world.run_for(ms(10_000));
    let reached = lead(&world, a, &others);
    assert!(reached >= Epoch(16));

    others.iter().for_each(|replica| world.crash(*replica));
    others.iter().for_each(|replica| world.start(*replica));
    world.run_for(ms(1_000));
    world.lift(seals);
    if hearing {
        world.lift(reports);
    }
    assert!(world.run_within(ms(20_000), |world| have_applied(world, &others, reached)));
    world.settle();
}

#[test]
fn three_replicas_in_a_gap_follow_two_that_are_past_it_without_waiting_for_beacons() {
    let mut world = World::new(Setup::default());
    let [l, a, _, behind @ ..] = cast();
    let deaf = keep_seals_from(&mut world, &behind);
    world.drop_if(move |packet| {
        packet.is_from(l) && !matches!(packet.peer(), Some(Peer::Report(_)))
    });
    black_out(&mut world, 60);
    world.run_for(ms(1_000));
    let reached = lead(&world, a, &behind);
    assert!(reached >= Epoch(50));

    world.take_over(l);
    deaf.into_iter().for_each(|rule| world.lift(rule));
    assert!(world.run_within(ms(1_000), |world| have_applied(world, &behind, reached)));
    world.settle();
}

#[test]
fn a_liar_cannot_lure_four_replicas_into_a_copy_that_only_it_could_vouch_for() {
    four_follow_one_honest_replica_through_a_run(1_000, true);
}

#[test]
fn seals_that_only_a_liar_shares_are_kept_until_the_others_have_them() {
    four_follow_one_honest_replica_through_a_run(2, false);
}
