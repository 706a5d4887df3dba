//! Restarts at the same time as lost disks, wrong folders and liars. The shard must come back whenever
//! its data has survived, and an old disk must never pass for current.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{
    Check, Draft, Finding, Peer, Phase, Position, ReplicaId, Reply, Request, Statement, Version,
    Write,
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

/// It may go back to a disk that passes for current, and that knows nothing of this.
#[test]
fn a_replica_witnesses_nothing_until_it_has_rejoined() {
    let mut world = with_a_sealed_record();
    let [_, r, ..] = cast();
    world.wipe(r);
    drop_peer(&mut world, |peer| matches!(peer, Peer::HandOver(_)));
    let witnessing = world.hold_if(move |it| {
        it.is_from(r) && matches!(it.peer(), Some(Peer::Witnessed(_) | Peer::Seconded(_)))
    });
    world.run_for(ms(100));
    let before = world.held(witnessing).len();
    world.start(r);
    world.run_for(ms(3_000));
    assert_eq!((world.phase(r), world.held(witnessing).len()), (Some(Phase::Rejoining), before));
    world.settle();
}

/// No peer witnesses a position that covers R's vote.
#[test]
fn a_disk_that_has_lost_less_than_a_second_is_found_out() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let unheard = drop_positions(&mut world, r, &cast());
    let image = world.disk_image(r);
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, [r]);
    let has_voted = world.vote(r, &submission.header).is_some();

    world.roll_back(r, &image);
    world.lift(unheard);
    start_and_await(&mut world, r);
    let is_found_out = world.count(r, Event::FoundStale) == 1;
    assert!(is_found_out || !has_voted, "bug 83: it has forgotten a vote, and passes for current");
}

/// Whenever R loses power, its disk goes back to just before it was asked. Its witnesses are as few as will do.
#[test]
fn a_disk_that_has_lost_a_vote_an_ack_or_a_clearance_is_found_out_however_soon() {
    for (word, after_us) in (0..4).flat_map(|word| (1..12).map(move |it| (word, it * 1_000))) {
        let mut world = World::new(Setup::default());
        let [l, r, a, b, c, d] = cast();
        world.corrupt(l);
        deny_positions(&mut world, l);
        drop_positions(&mut world, r, &[c, d]);
        let submission = world.put(AUTHOR, KEY, "saved");
        world.prepare(&submission, [l, a, b, c]);
        // Or its ack follows a vote that has been witnessed.
        world.prepare(&submission, (word == 3).then_some(r));
        let (header, part) = (submission.header.clone(), submission.parts[0].1.clone());
        let reads = vec![("rec/r0/g/y".into(), Version::Absent)];
        let check = Arc::new(Check { at: world.now(), reads, ..Check::default() });
        let request = match word {
            0 => Request::Prepare { header, part },
            1 | 3 => Request::Log { justification: justification(&world, &header, Commit), header },
            _ => Request::Check { tag: 0, round: 0, check },
        };
        let image = world.disk_image(r);
        let words = world.hold_if(move |it| it.is_from(r) && is_binding(it));
        world.send(raw(AUTHOR), r, request);
        world.run_for(Duration::from_micros(after_us));
        let has_spoken = !world.held(words).is_empty();
        assert!(has_spoken || after_us < 11_000, "word {word} was never given");

        world.roll_back(r, &image);
        drop_peer_to(&mut world, a, |peer| matches!(peer, Peer::Hello { .. }));
        world.start(r);
        world.run_until(|world| world.phase(r) != Some(Phase::Starting));
        let is_found_out = world.count(r, Event::FoundStale) == 1;
        assert!(is_found_out || !has_spoken, "word {word} is forgotten after {after_us} µs");
    }
}

#[test]
fn a_vote_is_repeated_at_once_only_if_it_has_been_witnessed() {
    for is_witnessed in [true, false] {
        let mut world = World::new(Setup::default());
        let [_, r, ..] = cast();
        let submission = world.put(AUTHOR, KEY, "saved");
        world.prepare(&submission, is_witnessed.then_some(r));
        drop_positions(&mut world, r, &cast());
        world.prepare(&submission, [r]);
        let words = world.hold_if(move |it| it.is_from(r) && is_binding(it));
        world.send(raw(AUTHOR), r, Request::Inquire { header: submission.header });
        world.run_for(ms(20));
        assert_eq!(!world.held(words).is_empty(), is_witnessed);
    }
}

/// Members still reach it, and ask all the time for a vote that it may not send.
#[test]
fn a_replica_without_witnesses_holds_back_no_more_than_a_second_of_statements() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    stop_seals(&mut world);
    let unheard = drop_positions(&mut world, r, &cast());
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, [r]);
    let is_vote = |it: &Packet| it.statement().is_some_and(|it| it.vote_kind().is_some());
    let words = world.hold_if(move |it| it.is_from(r) && it.is_to(raw(OTHER)) && is_vote(it));
    for _ in 0..500 {
        world.send(raw(OTHER), r, Request::Inquire { header: submission.header.clone() });
        world.run_for(ms(10));
    }
    assert!(world.held(words).is_empty());
    world.lift(unheard);
    world.run_for(ms(500));
    assert!((1..=100).contains(&world.held(words).len()), "{}", world.held(words).len());
}

/// It witnesses nothing, and sends each peer ten times the positions that it may. Another replica is down.
#[test]
fn a_liar_that_floods_positions_delays_no_commit() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(d);
    let (started, mut sequence) = (world.now(), 0);
    for write in 0..40 {
        let submission = world.put(AUTHOR, &format!("{KEY}{write}"), "saved");
        let ticket = world.start_commit(&submission);
        for _ in 0..250 {
            sequence += 1;
            let signed = world.sign(l, Statement::Position(Position { started, sequence }));
            for to in [r, a, b, c] {
                world.send(l, to, Peer::Position(signed.clone()));
            }
            world.run_for(Duration::from_micros(200));
        }
        assert!(matches!(world.done(ticket), Some(Done::Committed { .. })), "write {write}");
    }
}

fn is_binding(packet: &Packet) -> bool {
    packet.statement().is_some_and(|it| it.stamp().is_some())
        || matches!(packet.reply(), Some(Reply::Checked { finding: Finding::Clear, .. }))
}

/// Its giver must not forget that it may no longer count R's vote in an appeal.
#[test]
fn a_hand_over_of_unsealed_time_waits_for_witnesses() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    stop_seals(&mut world);
    world.wipe(r);
    let asking = world
        .hold_if(move |it| it.is_to(a) && matches!(it.peer(), Some(Peer::WantHandOver { .. })));
    start_and_await(&mut world, r);
    let given =
        world.hold_if(move |it| it.is_from(a) && matches!(it.peer(), Some(Peer::HandOver(_))));
    let unheard = drop_positions(&mut world, a, &cast());
    world.lift(asking);
    world.run_for(ms(100));
    assert!(world.held(given).is_empty());
    world.lift(unheard);
    world.run_until(|world| !world.held(given).is_empty());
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
fn a_replica_votes_as_soon_as_it_has_rejoined_and_is_ready_once_its_fence_is_sealed() {
    let mut world = with_a_sealed_record();
    let [_, r, ..] = cast();
    let seals = stop_seals(&mut world);
    world.wipe(r);
    start_and_await(&mut world, r);
    assert!(!world.run_within(ms(5_000), |world| world.health(r).ready));
    world.lift(seals);
    world.run_until(|world| world.health(r).ready);
    let health = world.health(r);
    assert!(world.charter().end_of(health.applied) > health.fence);
    world.settle();
}
