//! Restarts at the same time as lost disks, wrong folders and liars. The shard must come back whenever
//! its data has survived, and an old disk must never contradict what it has lost.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{
    Batch, Check, Draft, Finding, Peer, Phase, Position, ReplicaId, Reply, Request, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Packet, Setup, World, ms, raw};

use crate::script::*;

/// No one lies, and nothing is in flight.
#[test]
fn a_shard_survives_a_power_cut_that_damages_two_logs() {
    let mut world = with_a_sealed_record();
    let [one, other, ..] = cast();
    cast().into_iter().for_each(|replica| world.crash(replica));
    [one, other].into_iter().for_each(|replica| world.damage_log(replica));
    cast().into_iter().for_each(|replica| world.start(replica));
    assert_all_serve_within_a_minute(&mut world, &cast());
    assert_eq!(value_at(&mut world, one, KEY).as_deref(), Some("saved"));
}

/// A refill takes hours at full size, and any crash or upgrade of a third replica in that time will do.
#[test]
fn a_shard_survives_a_restart_while_two_replicas_are_rejoining() {
    let mut world = with_a_sealed_record();
    let [one, other, third, ..] = cast();
    for replica in [one, other] {
        world.wipe(replica);
        world.start(replica);
    }
    let rejoins = |world: &World, replica| world.phase(replica) == Some(Phase::Rejoining);
    world.run_until(|world| rejoins(world, one) && rejoins(world, other));
    world.restart(third);
    assert_all_serve_within_a_minute(&mut world, &cast());
}

#[test]
fn five_honest_replicas_start_after_a_power_cut_that_damages_one_log() {
    let mut world = with_a_sealed_record();
    let [l, honest @ ..] = cast();
    world.take_over(l);
    honest.into_iter().for_each(|replica| world.crash(replica));
    world.damage_log(honest[0]);
    honest.into_iter().for_each(|replica| world.start(replica));
    assert_all_serve_within_a_minute(&mut world, &honest);
}

/// R's only witnesses are L, A and B. L denies it, and the other two cannot be reached.
#[test]
fn three_answers_clear_no_disk() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.corrupt(l);
    drop_positions(&mut world, r, &[c, d]);
    let image = world.disk_image(r);
    world.run_for(ms(3_000));
    world.roll_back(r, &image);
    deny_positions(&mut world, l);
    let cuts = [a, b].map(|witness| world.isolate(witness));
    world.start(r);
    world.run_for(ms(10_000));
    assert_eq!(world.phase(r), Some(Phase::Starting));

    world.lift(cuts[0]);
    world.run_until(|world| world.count(r, Event::FoundStale) == 1);
    world.settle();
}

/// Starts replicas on empty disks, as if their volumes were not mounted, and later on their own.
fn start_hastily(world: &mut World, hasty: &[ReplicaId]) {
    hasty.iter().for_each(|replica| world.crash(*replica));
    let volumes = Vec::from_iter(hasty.iter().map(|replica| world.disk_image(*replica)));
    hasty.iter().for_each(|replica| world.wipe(*replica));
    hasty.iter().for_each(|replica| world.start(*replica));
    world.run_for(ms(10_000));
    assert!(hasty.iter().all(|replica| world.phase(*replica) == Some(Phase::Rejoining)));
    for (replica, volume) in hasty.iter().zip(&volumes) {
        world.roll_back(*replica, volume);
        world.start(*replica);
    }
}

#[test]
fn a_start_on_empty_disks_founds_nothing_and_does_not_make_the_real_ones_stale() {
    for count in 3..=6 {
        let mut world = with_a_sealed_record();
        start_hastily(&mut world, &cast()[..count]);
        assert_all_serve_within_a_minute(&mut world, &cast());
        assert_eq!(value_at(&mut world, cast()[0], KEY).as_deref(), Some("saved"));
        world.settle();
    }
}

/// It may go back to its real disk, which knows nothing of this.
#[test]
fn a_stale_replica_sends_no_batch_and_no_echo_until_it_has_its_data_and_its_hand_overs() {
    let stops: [fn(&Peer) -> bool; 2] =
        [|it| matches!(it, Peer::HandOver(_)), |it| matches!(it, Peer::Page { .. })];
    for stop in stops {
        let mut world = with_a_sealed_record();
        let [_, r, ..] = cast();
        world.wipe(r);
        drop_peer(&mut world, stop);
        let words = world.hold_if(move |it| {
            it.is_from(r) && matches!(it.peer(), Some(Peer::Echo(_) | Peer::Batch(_)))
        });
        world.start(r);
        world.run_for(ms(3_000));
        assert_eq!((world.phase(r), world.held(words).len()), (Some(Phase::Rejoining), 0));
        world.settle();
    }
}

/// The first start has left a number in each log, and no one has a position to show.
#[test]
fn a_log_that_began_empty_is_stale_however_often_it_is_started_on() {
    let mut world = with_a_sealed_record();
    cast().iter().for_each(|replica| world.wipe(*replica));
    for _ in 0..3 {
        cast().iter().for_each(|replica| world.restart(*replica));
        world.run_for(ms(5_000));
        assert!(cast().iter().all(|it| world.phase(*it) == Some(Phase::Rejoining)));
    }
}

#[test]
fn a_sound_disk_is_never_behind_a_position_that_it_has_sent() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    for after_ms in (0..400).step_by(50) {
        world.run_for(ms(after_ms));
        world.crash(r);
        start_and_await(&mut world, r);
    }
    assert_eq!(world.count(r, Event::FoundStale), 0);
}

/// Its peers have its position only from each other's hand-overs, and the liar denies it.
#[test]
fn a_replica_is_still_known_after_every_other_disk_was_replaced_in_its_absence() {
    let mut world = with_a_sealed_record();
    let [l, r, others @ ..] = cast();
    world.corrupt(l);
    world.crash(r);
    for replica in others {
        world.wipe(replica);
        start_and_await(&mut world, replica);
    }
    deny_positions(&mut world, l);
    world.start(r);
    assert_all_serve_within_a_minute(&mut world, &cast());
    world.settle();
}

/// No peer hears of R's vote, nor of a position that covers it.
#[test]
fn a_disk_that_has_lost_less_than_a_second_contradicts_nothing() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let unheard = drop_positions(&mut world, r, &cast());
    let image = world.disk_image(r);
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, [r]);
    assert_eq!(world.vote(r, &submission.header), Some(Commit));

    world.roll_back(r, &image);
    world.lift(unheard);
    start_and_await(&mut world, r);
    let is_fenced = world.health(r).fence >= submission.header.ts();
    assert!(is_fenced, "bug 83: it has forgotten a vote, and may vote again");
    world.settle();
}

/// Whenever R loses power, its disk goes back to just before it was asked. A does not answer it, and the liar
/// hands over nothing.
#[test]
fn a_disk_that_has_lost_a_vote_an_ack_or_a_clearance_gets_its_grounds_back_however_soon() {
    for (word, after_us) in (0..3).flat_map(|word| (1..12).map(move |it| (word, it * 1_000))) {
        let mut world = World::new(Setup::default());
        let [l, r, a, b, c, _] = cast();
        world.corrupt(l);
        rewrite_peer_from(&mut world, l, |peer| {
            if let Peer::HandOver(page) = peer {
                page.listed.clear();
            }
        });
        let submission = world.put(AUTHOR, KEY, "saved");
        world.stall(&submission, [l, a, b].into_iter().chain((word == 1).then_some(c)));
        let (header, part) = (submission.header.clone(), submission.parts[0].1.clone());
        if word == 1 {
            certify(&mut world, &header, Commit, &[a, b]);
        }
        let (at, image) = (world.now(), world.disk_image(r));
        let clearances = world.hold_if(move |it| it.is_from(r) && is_clearance(it));
        let reads = vec![("rec/r0/g/y".into(), Version::Absent)];
        let check = Arc::new(Check { at, reads, ..Check::default() });
        match word {
            0 => world.send(raw(AUTHOR), r, Request::Prepare { header: header.clone(), part }),
            1 => world.show_votes(l, &header, 0, [r]),
            _ => world.send(raw(AUTHOR), r, Request::Check { tag: 0, round: 0, check }),
        }
        world.run_for(Duration::from_micros(after_us));
        let has_spoken = !world.held(clearances).is_empty() || !said(&world, r, &header).is_empty();
        assert!(has_spoken || after_us < 11_000, "word {word} was never given");

        world.roll_back(r, &image);
        world.drop_if(move |it| it.is_from(a) && it.is_to(r));
        start_and_await(&mut world, r);
        let (health, given_up) = (world.health(r), world.votes_of(r, &header).pop());
        assert!(health.fence >= at && health.undecided == 1, "word {word}, after {after_us} µs");
        assert_eq!(given_up, Some(if word == 1 { 2 } else { 1 }));
    }
}

/// It echoes nothing, and sends each peer ten times the positions that it may. Another replica is down.
#[test]
fn a_liar_that_floods_positions_delays_no_commit() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(d);
    let (viewpoint, signer) = (world.viewpoint_of(l, world.now()), world.signer(l, world.now()));
    let (start, mut sequence) = (viewpoint.start_of(l.seat), 1_000);
    for write in 0..40 {
        let submission = world.put(AUTHOR, &format!("{KEY}{write}"), "saved");
        let ticket = world.start_commit(&submission);
        for _ in 0..250 {
            sequence += 1;
            let batch = Batch::new(viewpoint, Position { start, sequence });
            let signed = signer.sign_batch(Batch { nonce: Some(sequence), ..batch });
            for to in [r, a, b, c] {
                world.send(l, to, Peer::Batch(signed.batch().clone()));
            }
            world.run_for(Duration::from_micros(200));
        }
        assert!(matches!(world.done(ticket), Some(Done::Committed { .. })), "write {write}");
    }
}

fn is_clearance(packet: &Packet) -> bool {
    matches!(packet.reply(), Some(Reply::Checked { finding: Finding::Clear, .. }))
}

/// Until its peers' next few beacons, a clock that has jumped is believed for up to a lease.
#[test]
fn a_fence_is_past_what_was_signed_by_a_clock_that_had_just_jumped() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    world.run_for(ms(1_000));
    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() };
    let early = world.build_at(AUTHOR, &draft, world.now() + ms(700));
    let (header, part) = (early.header, early.parts[0].1.clone());
    world.set_clock(r, 700);
    world.ask(raw(AUTHOR), r, Request::Prepare { header: header.clone(), part });
    assert_eq!(world.vote(r, &header), Some(Commit));

    world.wipe(r);
    start_and_await(&mut world, r);
    assert!(world.health(r).fence >= header.ts(), "it may vote again");
    world.settle();
}

#[test]
fn a_wrong_clock_and_a_liar_do_not_fence_off_the_future() {
    let mut world = with_a_sealed_record();
    let [l, r, ..] = cast();
    world.corrupt(l);
    let in_an_hour = world.now() + ms(3_600_000);
    rewrite_peer_from(&mut world, l, move |peer| {
        if let Peer::Welcome(welcome) = peer {
            welcome.clock = in_an_hour;
        }
    });
    world.wipe(r);
    world.set_clock(r, 3_600_000);
    world.start(r);
    assert_all_serve_within_a_minute(&mut world, &[r]);
}

#[derive(Clone, Copy, PartialEq)]
enum Return {
    Plainly,
    /// Its key has run in the second founding too.
    Known,
    WithDamagedLog,
}

/// As if five operators had founded their replicas a second time. A world allows only one history, so
/// R's disk comes from another.
fn return_to_a_second_founding(setup: Setup, how: Return, wait: impl Fn(&mut World, &World)) {
    let [_, r, ..] = cast();
    let mut first = World::new(setup.clone());
    let header = save(&mut first, KEY, "saved");
    first.run_until_sealed(header.ts() + ms(5_000));
    let (image, row) = (first.disk_image(r), first.stored_row(r, KEY));

    let mut second = World::booting(setup);
    if how == Return::Known {
        second.run_for(ms(500));
    }
    second.take_over(r);
    wait(&mut second, &first);
    second.roll_back(r, &image);
    if how == Return::WithDamagedLog {
        second.damage_log(r);
    }
    second.start(r);
    let has_stopped = second.run_within(ms(20_000), |world| world.phase(r).is_none());
    assert_eq!((has_stopped, second.stored_row(r, KEY)), (true, row));
}

#[test]
fn a_replica_whose_seals_contradict_its_peers_stops_and_keeps_its_data() {
    let ways = [Return::Plainly, Return::Known, Return::WithDamagedLog];
    for (how, ahead_ms) in ways.into_iter().flat_map(|how| [(how, 0), (how, 20_000)]) {
        return_to_a_second_founding(Setup::default(), how, |second, first| {
            second.run_for(first.now().since(second.now()) + ms(ahead_ms));
        });
    }
}

#[test]
fn so_does_one_that_returns_before_the_second_founding_has_a_seal() {
    return_to_a_second_founding(Setup::default(), Return::Plainly, |second, first| {
        stop_seals(second);
        second.run_for(first.now().since(second.now()));
    });
}

#[test]
fn so_does_one_that_returns_when_the_seal_after_its_own_has_been_pruned() {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 64;
    let ways = [Return::Plainly, Return::Known, Return::WithDamagedLog];
    for (how, is_used) in ways.into_iter().flat_map(|how| [(how, false), (how, true)]) {
        return_to_a_second_founding(setup.clone(), how, |second, first| {
            second.run_for(first.now().since(second.now()));
            if is_used {
                save(second, KEY, "other");
            }
            second.run_for(200 * second.charter().timing().epoch());
        });
    }
}

/// B and C have never been witnesses of R, the liar denies it, and A's disk is from before it was one.
#[test]
fn a_liar_and_an_old_disk_cannot_make_a_replica_take_its_shard_for_another() {
    let mut world = World::booting(Setup::default());
    let [l, r, a, b, c, _] = cast();
    let image = world.disk_image(a);
    world.corrupt(l);
    let unheard = drop_positions(&mut world, r, &[b, c]);
    world.run_for(ms(3_000));
    assert_eq!(world.phase(r), Some(Phase::Serving));
    deny_positions(&mut world, l);
    world.crash(r);
    world.roll_back(a, &image);
    let starting = drop_peer_to(&mut world, a, |peer| matches!(peer, Peer::Welcome(_)));
    [a, r].into_iter().for_each(|replica| world.start(replica));
    world.run_for(ms(3_000));
    [unheard, starting].into_iter().for_each(|rule| world.lift(rule));
    assert_all_serve_within_a_minute(&mut world, &cast());
    world.settle();
}

#[test]
fn a_replica_is_ready_and_votes_yes_once_its_fence_has_passed_and_needs_no_seal_for_that() {
    let mut world = with_a_sealed_record();
    let [_, r, ..] = cast();
    stop_seals(&mut world);
    world.wipe(r);
    world.start(r);
    assert!(world.run_within(ms(2_500), |world| world.health(r).ready));
    assert!(world.now() > world.health(r).fence);
    let header = save(&mut world, KEY, "again");
    assert_eq!(world.vote(r, &header), Some(Commit));
    world.settle();
}

/// Two peers' clocks keep its shard's clock going, and one of them may be the liar's.
#[test]
fn a_replica_that_hears_only_two_peers_closes_no_epoch() {
    let mut world = World::new(Setup::default());
    let [l, r, a, ..] = cast();
    world.drop_if(move |it| it.is_to(r) && !it.is_from(l) && !it.is_from(a));
    drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Seal(_)));
    world.run_for(ms(1_100));
    let closed = world.health(r).closed;
    world.run_for(ms(10_000));
    assert_eq!((world.phase(r), world.health(r).closed), (Some(Phase::Isolated), closed));
    world.settle();
}

/// No one may vote or ack in a sealed epoch, so the reporters are the last that can say what committed.
#[test]
fn a_report_does_not_outrun_the_outcomes_that_it_covers() {
    let mut world = World::new(Setup::default());
    let [l, _, a, b, c, _] = cast();
    world.corrupt(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    world.stall(&submission, cast());
    certify(&mut world, header, Commit, &[a, b, c]);
    world.run_until(|world| world.health(a).closed >= world.charter().epoch_of(header.ts()));
    world.run_for(ms(50));
    let decide =
        Request::Decide { header: header.clone(), evidence: world.evidence(header, Commit) };
    world.send(raw(AUTHOR), a, decide);
    world.run_until(|world| has_reported(world, a, header));
    world.restart(a);
    assert_eq!(world.health(a).undecided, 0);
    world.settle();
}
