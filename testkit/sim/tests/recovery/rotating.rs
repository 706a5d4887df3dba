//! Restarts and old disks while a healthy replica's key is rotated, beside a liar.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Decision, Draft, Epoch, Footing, Peer, Phase, Reason, ReplicaId, Request, Statement,
    Submission, Timestamp, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Dice, Rule, Setup, Weather, World, ms, raw};

use crate::script::*;

/// The liar, the one that restarts, the one whose key is rotated, and three more.
fn rotating() -> (World, [ReplicaId; 6], Timestamp) {
    let mut world = World::new(Setup::default());
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, cast()[2]);
    let (version, begins) = (terms.version, terms.begins());
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    world.run_until(|world| cast().iter().all(|it| world.health(*it).charter == version));
    world.corrupt(cast()[0]);
    (world, cast(), begins)
}

fn run_to(world: &mut World, time: Timestamp) {
    world.run_for(time.since(world.now()));
}

fn await_successor(world: &mut World, phase: Phase) {
    let [_, _, rotated, ..] = cast();
    run_to(world, world.charter().begins());
    world.run_until(|world| world.is_seated(rotated) && world.phase(rotated) == Some(phase));
}

fn stop_hand_overs(world: &mut World) -> Rule {
    drop_peer(world, |peer| matches!(peer, Peer::HandOver(_)))
}

fn restart_during_a_replacement(awaited: Phase) {
    let (mut world, [l, r, ..], _) = rotating();
    world.take_over(l);
    await_successor(&mut world, awaited);
    world.restart(r);
    assert_all_serve_within_a_minute(&mut world, &cast()[1..]);
    world.settle();
}

#[test]
fn a_restart_while_a_successor_rejoins_does_not_stop_the_shard() {
    restart_during_a_replacement(Phase::Starting);
}

#[test]
fn nor_does_a_restart_once_it_has_rejoined() {
    restart_during_a_replacement(Phase::Serving);
}

#[test]
fn nor_does_any_outage_of_one_replica_or_of_all_around_the_change() {
    for victims in [&cast()[1..2], &cast()[1..]] {
        for (from_ms, for_ms) in (0..8).flat_map(|it| [(it * 500, 10), (it * 500, 6_000)]) {
            let (mut world, [l, ..], begins) = rotating();
            world.take_over(l);
            run_to(&mut world, begins - ms(700) + ms(from_ms));
            victims.iter().for_each(|replica| world.crash(*replica));
            world.run_for(ms(for_ms));
            victims.iter().for_each(|replica| world.start(*replica));
            await_successor(&mut world, Phase::Serving);
            world.settle();
        }
    }
}

/// If that key is dead too, the start waits for it, or for the liar.
#[test]
fn nor_does_a_restart_when_the_old_keys_time_has_long_been_unsealed() {
    for is_dead in [false, true] {
        let (mut world, [l, r, rotated, ..], begins) = rotating();
        world.take_over(l);
        let seals = stop_seals(&mut world);
        run_to(&mut world, begins + ms(310_000));
        if is_dead {
            world.crash(rotated);
        }
        world.restart(r);
        if is_dead {
            assert!(!world.run_within(ms(10_000), |world| has_started(world, r)));
            world.start(rotated);
        }
        assert!(world.run_within(ms(3_000), |world| world.phase(r) == Some(Phase::Serving)));
        world.lift(seals);
        await_successor(&mut world, Phase::Serving);
        world.settle();
    }
}

/// R's positions reach the liar, which denies it, the seat that changes hands, and A, whose answers are
/// lost. Returns the rules that keep B and C from having them, and A from answering.
fn hide_rs_positions(world: &mut World) -> [Rule; 2] {
    let [l, r, _, a, b, c] = cast();
    deny_positions(world, l);
    let silence = world.drop_if(move |it| {
        it.is_from(a) && it.is_to(r) && matches!(it.peer(), Some(Peer::Welcome(_)))
    });
    [drop_positions(world, r, &[b, c]), silence]
}

#[test]
fn a_retired_key_finds_out_an_old_disk_that_it_has_witnessed() {
    let (mut world, [_, r, ..], begins) = rotating();
    hide_rs_positions(&mut world);
    let image = world.disk_image(r);
    stop_seals(&mut world);
    run_to(&mut world, begins + ms(100));
    world.roll_back(r, &image);
    world.start(r);
    world.run_until(|world| world.count(r, Event::FoundStale) == 1);
    world.settle();
}

/// Few peers have R's positions, and one peer does not answer when it starts. At last the liar falls silent.
#[test]
fn a_disk_of_any_age_is_fenced_past_its_lost_votes_at_any_moment_of_a_rotation() {
    let mut lost_votes = 0;
    for seed in 0..150 {
        let ((mut world, [l, r, honest @ ..], begins), mut dice) = (rotating(), Dice::new(seed));
        let any_time = |dice: &mut Dice| {
            let longest = dice.pick(&[ms(5), ms(100), ms(1_500), ms(5_000)]);
            dice.up_to(longest)
        };
        deny_positions(&mut world, l);
        let mut rules = Vec::from_iter(dice.chance(0.3).then(|| stop_seals(&mut world)));
        rules.extend(dice.chance(0.3).then(|| stop_hand_overs(&mut world)));
        rules.push(drop_positions(&mut world, r, &[dice.pick(&honest), dice.pick(&honest)]));
        let (early, late) = (any_time(&mut dice), any_time(&mut dice));
        run_to(&mut world, begins + late - early);
        let (image, lost_for) = (world.disk_image(r), any_time(&mut dice));
        let mut headers = Vec::new();
        for number in 0..5 {
            let Submission { header, mut parts } =
                world.put(AUTHOR, &format!("rec/r0/g/{number}"), "");
            let prepare = Request::Prepare { header: header.clone(), part: parts.remove(0).1 };
            for to in cast().into_iter().filter(|it| *it == r || dice.chance(0.6)) {
                world.send(raw(AUTHOR), to, prepare.clone());
            }
            world.run_for(lost_for / 5);
            headers.push(header);
        }
        headers.retain(|header| world.vote(r, header).is_some());
        lost_votes += headers.len();

        world.roll_back(r, &image);
        world.run_for(any_time(&mut dice));
        let silent = dice.pick(&honest);
        rules.push(world.drop_if(move |it| it.is_from(silent) && it.is_to(r)));
        world.start(r);
        world.run_for(ms(3_000));
        rules.into_iter().for_each(|rule| world.lift(rule));
        world.run_until(|world| has_started(world, r));
        let fence = world.health(r).fence;
        assert!(headers.iter().all(|header| header.ts() <= fence), "seed {seed}");

        await_successor(&mut world, Phase::Serving);
        world.take_over(l);
        world.settle();
        world.crash(dice.pick(&honest));
        save(&mut world, KEY, "by four");
    }
    assert!(lost_votes > 200, "{lost_votes}");
}

/// The successor has none of what the old key knew, and has not started itself.
#[test]
fn an_old_disk_that_starts_on_a_successors_hand_over_speaks_of_nothing_in_the_old_time() {
    let (mut world, [_, r, rotated, a, ..], begins) = rotating();
    let [unheard, _] = hide_rs_positions(&mut world);
    let image = world.disk_image(r);
    run_to(&mut world, begins - ms(100));
    world.crash(r);
    world.drop_if(move |it| {
        (it.is_to(rotated) || it.is_from(a)) && matches!(it.peer(), Some(Peer::HandOver(_)))
    });
    await_successor(&mut world, Phase::Starting);
    world.wipe(rotated);
    world.start(rotated);

    world.roll_back(r, &image);
    world.lift(unheard);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FoundStale), 0, "no one can tell that the disk is old");
    let health = world.health(r);
    assert!(health.fence + ms(1) > begins && world.charter().end_of(health.applied) >= begins);
    world.settle();
}

/// It is heard, although no one would connect to it. It knows nothing of what the old key has voted for.
#[test]
fn a_successor_that_is_started_before_its_time_gives_no_hand_over() {
    let (mut world, [_, r, rotated, a, ..], begins) = rotating();
    world.seat(rotated, &world.charter().clone());
    world.wipe(rotated);
    world.start(rotated);
    let silence = world.drop_if(move |it| it.is_from(a) && it.is_to(r));
    world.restart(r);
    world.run_for(ms(1_500));
    assert!(world.now() < begins && !has_started(&world, r) && !has_started(&world, rotated));
    world.lift(silence);
    world.settle();
}

/// A's answer is lost, and the liar's is false. B has its position.
#[test]
fn a_disk_from_after_the_change_is_found_out_without_the_old_key() {
    let (mut world, [l, r, rotated, a, _, c], begins) = rotating();
    deny_positions(&mut world, l);
    world.drop_if(move |it| it.is_from(a) && matches!(it.peer(), Some(Peer::Welcome(_))));
    drop_positions(&mut world, r, &[c]);
    stop_seals(&mut world);
    run_to(&mut world, begins + ms(500));
    let image = world.disk_image(r);
    world.run_for(ms(2_000));
    world.crash(rotated);
    world.roll_back(r, &image);
    world.start(r);
    world.run_for(ms(3_000));
    assert_eq!(world.phase(r), Some(Phase::Rejoining), "it knows, and awaits a fourth answer");
    world.start(rotated);
    world.run_until(|world| has_started(world, r));
    world.settle();
}

/// No one lies. Until the successor has rejoined, three seats are without their memories.
#[test]
fn a_shard_survives_the_loss_of_two_disks_at_any_moment_of_a_rotation() {
    for from_ms in (0..8).map(|it| it * 500) {
        let (mut world, [one, other, rotated, third, ..], begins) = rotating();
        save(&mut world, KEY, "saved");
        let hand_overs = stop_hand_overs(&mut world);
        run_to(&mut world, begins - ms(700) + ms(from_ms));
        for replica in [one, other] {
            world.wipe(replica);
            world.start(replica);
        }
        world.restart(third);
        run_to(&mut world, begins);
        world.run_within(ms(10_000), |world| world.is_seated(rotated));
        world.lift(hand_overs);
        assert!(world.run_within(ms(60_000), all_serve));
        assert_eq!(value_at(&mut world, other, KEY).as_deref(), Some("saved"));
        world.settle();
    }
}

fn all_serve(world: &World) -> bool {
    cast().iter().all(|it| world.is_seated(*it) && world.phase(*it) == Some(Phase::Serving))
}

/// No one lies. Only the old key can be the fourth to seal its time.
#[test]
fn a_shard_survives_a_long_power_cut_across_a_rotation_that_damages_two_logs() {
    let (mut world, [one, other, ..], begins) = rotating();
    run_to(&mut world, begins - ms(100));
    cast().into_iter().for_each(|replica| world.crash(replica));
    [one, other].into_iter().for_each(|replica| world.damage_log(replica));
    world.run_for(ms(310_000));
    cast().into_iter().for_each(|replica| world.start(replica));
    assert!(world.run_within(ms(60_000), all_serve), "bug 85: the shard has stopped for good");
}

/// The same, but the old key's report of one epoch is lost for a while, and those of later ones are not.
#[test]
fn also_if_the_last_epoch_of_the_old_key_is_sealed_before_the_one_before_it() {
    let (mut world, [one, other, rotated, ..], begins) = rotating();
    let delayed = world.charter().epoch_of(begins - ms(1)) - 1;
    run_to(&mut world, begins - ms(100));
    cast().into_iter().for_each(|replica| world.crash(replica));
    [one, other].into_iter().for_each(|replica| world.damage_log(replica));
    world.run_for(ms(310_000));
    let loss = world.drop_if(move |packet| {
        packet.is_from(rotated)
            && matches!(packet.statement(), Some(Statement::Report(it)) if it.epoch == delayed)
    });
    let seals = drop_peer(&mut world, |peer| matches!(peer, Peer::Seal(_)));
    cast().into_iter().for_each(|replica| world.start(replica));
    world.run_for(ms(5_000));
    [loss, seals].into_iter().for_each(|rule| world.lift(rule));
    assert!(world.run_within(ms(60_000), all_serve), "bug 134: the shard has stopped for good");
}

/// No one lies. The power fails just as the old key has gone, and two disks with it.
#[test]
fn an_old_key_is_let_go_only_on_a_seal_that_outlasts_a_power_cut() {
    let (mut world, [one, other, rotated, ..], begins) = rotating();
    // So that no heartbeat or echo, each of which syncs, comes between the seal and the power cut.
    world.set_weather(Weather { latency: ms(35), ..Weather::default() });
    run_to(&mut world, begins);
    // Nor is a copy of it still on its way afterwards.
    let copies = drop_peer(&mut world, |peer| matches!(peer, Peer::Seal(_)));
    world.run_until(|world| world.is_seated(rotated));
    world.lift(copies);
    cast().into_iter().for_each(|replica| world.crash(replica));
    [one, other].into_iter().for_each(|replica| world.wipe(replica));
    cast().into_iter().for_each(|replica| world.start(replica));
    assert!(world.run_within(ms(60_000), all_serve), "bug 140: the shard has stopped for good");
    world.settle();
}

/// No one lies. Only one replica has the first seal of the new time. It shows that to two that are starting, and the three turn the old key away.
#[test]
fn an_old_key_is_not_let_go_on_a_seal_that_was_only_shown() {
    let (mut world, [one, other, rotated, a, b, _], begins) = rotating();
    let first = world.charter().epoch_of(begins);
    let unsealed = world.drop_if(move |it| {
        let is_late = matches!(it.statement(), Some(Statement::Report(it)) if it.epoch >= first);
        !it.is_to(one) && (is_late || matches!(it.peer(), Some(Peer::Seal(_))))
    });
    let unwelcome =
        world.drop_if(move |it| !it.is_from(one) && matches!(it.peer(), Some(Peer::Welcome(_))));
    world.run_until(|world| world.health(one).applied >= first);
    assert!(!world.is_seated(rotated));
    [a, b].into_iter().for_each(|replica| world.restart(replica));
    assert!(world.run_within(ms(3_000), |world| world.is_seated(rotated)));
    cast().into_iter().for_each(|replica| world.crash(replica));
    [one, other].into_iter().for_each(|replica| world.wipe(replica));
    [unsealed, unwelcome].into_iter().for_each(|rule| world.lift(rule));
    cast().into_iter().for_each(|replica| world.start(replica));
    assert!(world.run_within(ms(60_000), all_serve), "bug 140: the shard has stopped for good");
    world.settle();
}

/// No one lies. Only three others are sound, so the successor must be the fourth.
#[test]
fn a_shard_survives_the_loss_of_two_disks_before_a_successor_has_started_on_an_empty_one() {
    let (mut world, [_, _, rotated, ..], begins) = rotating();
    save(&mut world, KEY, "saved");
    run_to(&mut world, begins);
    world.run_until(|world| world.is_seated(rotated));
    world.wipe(rotated);
    world.start(rotated);
    assert_survives_two_lost_disks(world, &[]);
}

/// No one lies. Its own seat's next key shows nothing about it, so it is still the fourth that is not stale.
#[test]
fn also_if_that_successor_is_itself_about_to_be_replaced() {
    let (mut world, [_, _, rotated, ..], _) = rotating();
    save(&mut world, KEY, "saved");
    let hand_overs = stop_hand_overs(&mut world);
    await_successor(&mut world, Phase::Starting);
    world.wipe(rotated);
    world.start(rotated);
    rotate(&mut world, rotated).unwrap();
    world.run_until(|world| world.health(rotated).charter == 3);
    assert_survives_two_lost_disks(world, &[hand_overs]);
}

fn drop_reports_on(world: &mut World, epoch: Epoch) -> Rule {
    world.drop_if(
        move |it| matches!(it.statement(), Some(Statement::Report(it)) if it.epoch == epoch),
    )
}

/// Two disks are lost, and then the rules that have kept an epoch from its seal are lifted.
#[track_caller]
fn assert_survives_two_lost_disks(mut world: World, rules: &[Rule]) {
    let [one, other, ..] = cast();
    for replica in [one, other] {
        world.wipe(replica);
        world.start(replica);
    }
    rules.iter().for_each(|rule| world.lift(*rule));
    assert!(world.run_within(ms(60_000), all_serve), "the shard has stopped for good");
    assert_eq!(value_at(&mut world, one, KEY).as_deref(), Some("saved"));
    world.settle();
}

/// No one lies. The reports on one epoch near the change are lost, so a run of those after it could be sealed first.
fn lose_two_disks_beside_a_gap(choose: fn(Epoch) -> Epoch) {
    let (mut world, [_, _, rotated, ..], begins) = rotating();
    save(&mut world, KEY, "saved");
    let gap = choose(world.charter().epoch_of(begins));
    let rules = [drop_reports_on(&mut world, gap), stop_hand_overs(&mut world)];
    run_to(&mut world, begins + ms(10_000));
    assert_eq!(world.is_seated(rotated), world.charter().end_of(gap) > begins);
    world.restart(rotated);
    world.run_for(ms(2_000));
    assert_survives_two_lost_disks(world, &rules);
}

#[test]
fn an_old_key_stays_while_an_earlier_epoch_of_its_time_has_no_seal() {
    lose_two_disks_beside_a_gap(|first| first - 2);
}

#[test]
fn or_while_its_last_epoch_has_none() {
    lose_two_disks_beside_a_gap(|first| first - 1);
}

/// Only three others can report, and the successor has started on a seal from beyond the gap.
#[test]
fn a_successor_rejoins_in_a_gap_of_its_own_time_and_fills_it() {
    lose_two_disks_beside_a_gap(|first| first);
    lose_two_disks_beside_a_gap(|first| first + 2);
}

/// They have the change's record, and so are in doubt, but cannot tell yet that a key's time ends.
#[test]
fn replicas_that_lack_the_link_leave_no_gap_in_the_old_keys_time_either() {
    // In one shard, a replica's own receipt would prove the change.
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    save(&mut world, KEY, "saved");
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, cast()[2]);
    let begins = terms.begins();
    let gap = world.charter().epoch_of(begins) - 2;
    let reports = drop_reports_on(&mut world, gap);
    let finishers = world.drop_if(|it| it.is_between_replicas() && it.request().is_some());
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    run_to(&mut world, begins + ms(10_000));
    assert_eq!(cast().map(|it| world.health(it).charter), [1; 6]);
    world.lift(finishers);
    world.run_until(|world| cast().iter().all(|it| world.health(*it).charter == 2));
    world.run_for(ms(1_000));
    assert!(!world.is_seated(cast()[2]), "the old key has gone");
    assert_survives_two_lost_disks(world, &[reports]);
}

/// The shard holds a transaction that the other shard never hears of. The old key is slow to finish it, and
/// meanwhile that shard seals the old time, and turns it away.
fn strand_an_old_key(lost: &[ReplicaId]) {
    let (mut world, rotated) = (World::new(Setup { shards: 2, ..Setup::default() }), cast()[2]);
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, rotated);
    let begins = terms.begins();
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    run_to(&mut world, begins - ms(50));
    let finisher = world.drop_if(move |it| it.is_from(rotated) && it.request().is_some());
    let writes = [0, 1].map(|it| (format!("rec/r{it}/g/x").into(), Write::Delete));
    let stranded = world.build(OTHER, &Draft { writes: writes.into(), ..Draft::default() });
    world.prepare(&stranded, cast());
    for replica in lost {
        world.wipe(*replica);
        world.start(*replica);
    }
    world.run_for(ms(5_000));
    world.lift(finisher);
    let is_back = world.run_within(ms(60_000), |world| world.is_seated(rotated));
    assert!(is_back, "bug 139: the old key's time is never sealed");
    world.settle();
}

#[test]
fn an_old_key_that_another_shard_has_turned_away_is_not_needed_beside_one_lost_disk() {
    strand_an_old_key(&cast()[..1]);
}

#[test]
fn a_shard_survives_two_lost_disks_although_another_has_turned_its_old_key_away() {
    strand_an_old_key(&cast()[..2]);
}

/// One replica is down, one report is lost, and the liar withholds its own on that epoch alone.
#[test]
fn a_liar_cannot_have_an_old_key_let_go_by_signing_only_the_end_of_a_run() {
    let (mut world, [l, down, rotated, a, ..], begins) = rotating();
    let gap = world.charter().epoch_of(begins) - 2;
    let withheld = world.drop_if(move |it| {
        let is_on_it = matches!(it.statement(), Some(Statement::Report(it)) if it.epoch == gap);
        is_on_it && (it.is_from(l) || it.is_from(a))
    });
    let unshared = world.drop_if(move |it| {
        (it.is_from(l) || it.is_from(a)) && matches!(it.peer(), Some(Peer::Seal(_)))
    });
    world.crash(down);
    run_to(&mut world, begins + ms(10_000));
    assert!(!world.is_seated(rotated), "the old key has gone");
    world.take_over(l);
    [withheld, unshared].into_iter().for_each(|rule| world.lift(rule));
    world.start(down);
    await_successor(&mut world, Phase::Serving);
    world.settle();
}

/// No one lies. Two replicas have yet to copy a write when the other four report on the old key's time.
fn lose_two_disks_while_two_are_copying(has_gap: bool) {
    let (mut world, [_, _, rotated, _, behind @ ..]) = (with_a_sealed_record(), cast());
    let begins = rotate(&mut world, rotated).unwrap();
    let gap = world.charter().epoch_of(begins) - 2;
    let mut rules = Vec::from_iter(has_gap.then(|| drop_reports_on(&mut world, gap)));
    behind.iter().for_each(|replica| world.crash(*replica));
    let header = save(&mut world, KEY, "saved");
    world.run_until(|world| world.health(rotated).applied >= world.charter().epoch_of(header.ts()));
    rules.push(drop_peer(&mut world, |peer| matches!(peer, Peer::Page { .. })));
    behind.iter().for_each(|replica| world.start(*replica));
    run_to(&mut world, begins + ms(10_000));
    assert!(!world.is_seated(rotated), "the old key has gone with one of four copies");
    assert_survives_two_lost_disks(world, &rules);
}

#[test]
fn a_shard_survives_the_loss_of_two_of_the_three_disks_that_an_old_key_leaves_its_data_with() {
    lose_two_disks_while_two_are_copying(false);
}

#[test]
fn also_if_a_gap_keeps_the_third_from_the_end_of_that_keys_time() {
    lose_two_disks_while_two_are_copying(true);
}

/// No one lies. The pages of a write reach none of those `behind`, while these keys are rotated in turn, as far as
/// they can be. Disks are `lost` before any successor has copied anything.
fn strand_and_lose_disks(
    world: &mut World,
    behind: &[ReplicaId],
    rotated: &[ReplicaId],
    lost: &[ReplicaId],
) {
    drop_peer(world, |peer| matches!(peer, Peer::Page { .. }));
    behind.iter().for_each(|replica| world.crash(*replica));
    save(world, KEY, "saved");
    world.run_for(ms(30_000));
    behind.iter().for_each(|replica| world.start(*replica));
    let begins = rotate(world, rotated[0]).unwrap();
    run_to(world, begins + ms(10_000));
    assert_eq!(world.is_seated(rotated[0]), behind.len() < 2);
    for seat in &rotated[1..] {
        let mut terms = world.next_terms(world.now() + ms(500));
        World::replace_in(&mut terms, *seat);
        let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
        assert!(!matches!(world.commit(&change), Done::Committed { .. }));
    }
    for replica in lost {
        world.wipe(*replica);
        world.start(*replica);
    }
    world.heal();
}

fn lose_disks_while_far_behind(
    mut world: World,
    behind: &[ReplicaId],
    rotated: &[ReplicaId],
    lost: &[ReplicaId],
) {
    strand_and_lose_disks(&mut world, behind, rotated, lost);
    assert!(world.run_within(ms(120_000), all_serve), "bug 135: the shard has stopped for good");
    assert_eq!(value_at(&mut world, lost[0], KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
fn also_if_the_two_have_been_behind_since_long_before_the_change() {
    lose_disks_while_far_behind(with_a_sealed_record(), &cast()[4..], &cast()[2..3], &cast()[..2]);
}

#[test]
fn also_if_the_two_have_applied_no_epoch_at_all() {
    lose_disks_while_far_behind(
        World::new(Setup::default()),
        &cast()[4..],
        &cast()[2..3],
        &cast()[..2],
    );
}

#[test]
fn also_if_a_second_key_is_to_be_changed_while_the_two_are_behind() {
    lose_disks_while_far_behind(with_a_sealed_record(), &cast()[4..], &cast()[2..4], &cast()[..2]);
}

fn with_a_short_history() -> World {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 6;
    let mut world = World::new(setup);
    world.run_for(ms(15_000));
    world
}

#[test]
fn a_shard_survives_one_lost_disk_in_a_rotation_while_a_replica_is_behind_all_the_history_that_is_kept()
 {
    lose_disks_while_far_behind(with_a_short_history(), &cast()[5..], &cast()[2..3], &cast()[..1]);
}

#[test]
fn it_survives_two_if_that_replica_went_away_after_the_change_was_made() {
    let (mut world, [first, second, rotated, .., laggard]) = (with_a_short_history(), cast());
    let mut terms = world.next_terms(world.now() + ms(30_000));
    World::replace_in(&mut terms, rotated);
    let begins = terms.begins();
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    drop_peer(&mut world, |peer| matches!(peer, Peer::Page { .. }));
    world.crash(laggard);
    save(&mut world, KEY, "saved");
    run_to(&mut world, begins + ms(20_000));
    assert!(world.is_seated(rotated));
    [first, second].into_iter().for_each(|it| world.wipe(it));
    [first, second, laggard].into_iter().for_each(|it| world.start(it));
    world.heal();
    assert!(world.run_within(ms(120_000), all_serve), "the shard has stopped for good");
    assert_eq!(value_at(&mut world, first, KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
#[should_panic(expected = "bug 159:")]
fn and_it_survives_two() {
    let mut world = with_a_short_history();
    strand_and_lose_disks(&mut world, &cast()[5..], &cast()[2..3], &cast()[..2]);
    assert!(world.run_within(ms(120_000), all_serve), "bug 159: the shard has stopped for good");
}

/// A second lost disk makes three faults, and leaves two sources for a copy that takes three.
#[test]
fn with_two_lost_disks_it_stops_and_two_others_keep_the_data() {
    let (mut world, [.., a, b, _]) = (with_a_short_history(), cast());
    strand_and_lose_disks(&mut world, &cast()[5..], &cast()[2..3], &cast()[..2]);
    world.run_for(ms(120_000));
    let write = world.put(AUTHOR, KEY, "later");
    let ticket = world.start_commit(&write);
    world.run_for(ms(10_000));
    assert!(!matches!(world.done(ticket), Some(Done::Committed { .. })) && !all_serve(&world));
    for keeper in [a, b] {
        assert_eq!(value_at(&mut world, keeper, KEY).as_deref(), Some("saved"));
    }
}

/// Reports and seals are lost by sender, receiver and epoch, around one change of keys or two. Then either
/// two disks are lost, or the liar falls silent and a disk is put back.
#[test]
fn no_loss_of_reports_around_a_change_of_keys_stops_the_seals() {
    for seed in 0..100 {
        let ((mut world, [l, r, rotated, ..], begins), mut dice) = (rotating(), Dice::new(seed));
        save(&mut world, KEY, "saved");
        let (image, first) = (world.disk_image(r), world.charter().epoch_of(begins));
        let mut rules = Vec::from_iter(dice.chance(0.5).then(|| stop_hand_overs(&mut world)));
        if dice.chance(0.7) {
            rules.push(drop_peer(&mut world, |peer| matches!(peer, Peer::Seal(_))));
        }
        for _ in 0..dice.index(40) {
            let (from, to, epoch) =
                (dice.pick(&cast()), dice.pick(&cast()), first - 3 + dice.index(6) as u64);
            let is_to_all = dice.chance(0.3);
            rules.push(world.drop_if(move |it| {
                let is_on_it =
                    matches!(it.statement(), Some(Statement::Report(it)) if it.epoch == epoch);
                is_on_it && it.is_from(from) && (is_to_all || it.is_to(to))
            }));
        }
        // So that there is a run to report.
        let outage = drop_reports_on(&mut world, first - 3);
        run_to(&mut world, begins + dice.up_to(ms(6_000)));
        world.lift(outage);
        world.run_for(dice.up_to(ms(4_000)));
        if dice.chance(0.5) {
            let mut terms = world.next_terms(world.now() + ms(500));
            World::replace_in(&mut terms, dice.pick(&[rotated, cast()[3]]));
            let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
            world.prepare(&change, cast());
            world.run_for(dice.up_to(ms(8_000)));
        }
        if dice.chance(0.5) {
            for lost in [l, dice.pick(&[r, cast()[4]])] {
                world.wipe(lost);
                world.start(lost);
            }
            rules.into_iter().for_each(|rule| world.lift(rule));
            assert!(world.run_within(ms(60_000), all_serve), "seed {seed}");
        } else if dice.chance(0.5) {
            world.take_over(l);
            world.restart(r);
        } else {
            deny_positions(&mut world, l);
            world.roll_back(r, &image);
            world.start(r);
        }
        world.settle();
    }
}

/// No one lies. The second key is rotated before the first one's successor has rejoined.
#[test]
fn a_shard_survives_the_loss_of_a_disk_while_two_successors_are_rejoining() {
    let (mut world, [lost, _, _, second, ..], _) = rotating();
    let hand_overs = stop_hand_overs(&mut world);
    await_successor(&mut world, Phase::Starting);
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, second);
    let begins = terms.begins();
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    run_to(&mut world, begins + ms(100));
    world.run_until(|world| world.is_seated(second));
    world.wipe(lost);
    world.start(lost);
    world.lift(hand_overs);
    assert!(world.run_within(ms(60_000), all_serve), "bug 85: the shard has stopped for good");
}

/// A write of the old time has three votes, and the last replica then prepares a rival in the new time.
fn tie_across_a_rotation(
    voters: [ReplicaId; 3],
    has_rival: bool,
) -> (World, Rule, [Submission; 2]) {
    let (mut world, [.., objector], begins) = rotating();
    let finishers = stop_finishers(&mut world);
    run_to(&mut world, begins - ms(50));
    let tied = world.put(AUTHOR, KEY, "tied");
    world.prepare(&tied, voters);
    run_to(&mut world, begins + ms(50));
    let rival = world.put(OTHER, KEY, "rival");
    if has_rival {
        world.prepare(&rival, [objector]);
        assert_eq!(world.vote(objector, &rival.header), Some(Decision::Commit));
    }
    (world, finishers, [tied, rival])
}

/// No one lies.
#[test]
fn a_shard_survives_two_lost_disks_while_rivals_are_undecided_on_both_sides_of_a_rotation() {
    let [one, other, rotated, a, b, _] = cast();
    for has_rival in [false, true] {
        let (mut world, finishers, _) = tie_across_a_rotation([rotated, a, b], has_rival);
        for replica in [one, other] {
            world.wipe(replica);
            world.start(replica);
        }
        world.lift(finishers);
        assert!(world.run_within(ms(60_000), all_serve), "bug 85: the shard has stopped for good");
        world.settle();
    }
}

/// Two transactions create one key. The rival commits, unknown to the objector, and the other is returned.
fn tie_behind_a_committed_rival() -> (World, Submission) {
    let (mut world, [l, first, rotated, second, a, objector], begins) = rotating();
    stop_finishers(&mut world);
    let reads = [(KEY.into(), Version::Absent)].into();
    let writes = [(KEY.into(), Write::Put("first".into()))].into();
    let draft = Draft { reads, writes, ..Draft::default() };
    run_to(&mut world, begins - ms(50));
    let tied = world.build(AUTHOR, &draft);
    world.prepare(&tied, [l, rotated, a]);
    run_to(&mut world, begins + ms(50));
    stop_seals(&mut world);
    let rival = world.build(OTHER, &draft);
    world.prepare(&rival, [objector, first, second]);
    world.prepare(&tied, [objector]);
    certify(&mut world, &rival.header, Decision::Commit, &[first, second, a]);
    assert_eq!(world.outcome(&rival.header), Some(Decision::Commit));
    (world, tied)
}

/// Each of the rival's two voters is lost just after the other has started, again and again.
#[test]
fn disks_that_are_lost_in_turn_let_no_part_of_the_old_time_past_a_rival() {
    let ((mut world, tied), [_, first, _, second, _, objector]) =
        (tie_behind_a_committed_rival(), cast());
    for lost in [first, second].repeat(5) {
        world.wipe(lost);
        world.start(lost);
        world.run_until(|world| has_started(world, lost));
        world.prepare(&tied, [first, second, objector]);
    }
    world.settle();
    assert_eq!(world.outcome(&tied.header), Some(Decision::Abort));
}

/// No one lies. Each replica is the first to return in turn.
#[test]
fn a_shard_survives_two_lost_disks_and_a_long_power_cut_in_any_order_of_return() {
    for (cut_ms, order) in [600, 1_200].into_iter().flat_map(|cut| (0..6).map(move |it| (cut, it)))
    {
        let (mut world, [one, other, ..], begins) = rotating();
        save(&mut world, KEY, "saved");
        run_to(&mut world, begins - ms(700) + ms(cut_ms));
        let mut replicas = cast();
        replicas.iter().for_each(|replica| world.crash(*replica));
        world.wipe(one);
        world.damage_log(other);
        replicas.rotate_left(order);
        for (replica, after_ms) in replicas.into_iter().zip([310_000, 0, 10, 2_000, 0, 2_000]) {
            world.run_for(ms(after_ms));
            world.start(replica);
        }
        assert!(world.run_within(ms(60_000), all_serve), "at {cut_ms} ms, in order {order}");
        assert_eq!(value_at(&mut world, one, KEY).as_deref(), Some("saved"));
        world.settle();
    }
}

/// No one lies, and all run. Had the successor been let in meanwhile, only three could seal the old time.
#[test]
fn a_shard_survives_the_loss_of_two_disks_after_its_seals_were_long_held_up() {
    let (mut world, [one, other, ..], begins) = rotating();
    let seals = stop_seals(&mut world);
    run_to(&mut world, begins + ms(310_000));
    for replica in [one, other] {
        world.wipe(replica);
        world.start(replica);
    }
    world.lift(seals);
    assert!(world.run_within(ms(60_000), all_serve));
    world.settle();
}

/// Their disks are from before the change, so the successor's word could not clear them.
#[test]
fn a_shard_survives_a_long_power_cut_across_a_rotation_beside_a_silent_liar() {
    let (mut world, [l, ..], begins) = rotating();
    world.take_over(l);
    run_to(&mut world, begins - ms(100));
    cast().into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(310_000));
    cast()[1..].iter().for_each(|replica| world.start(*replica));
    await_successor(&mut world, Phase::Serving);
    world.settle();
}

/// Has a member submit the rotation of a seat's key, and says when it takes effect, or why it has aborted.
fn rotate(world: &mut World, seat: ReplicaId) -> Result<Timestamp, Option<Reason>> {
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, seat);
    let (version, begins) = (terms.version, terms.begins());
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    if let Done::Aborted { reason, .. } = world.commit(&change) {
        return Err(reason);
    }
    world.run_until(|world| world.charter().version() == version);
    Ok(begins)
}

#[test]
fn no_key_is_rotated_until_the_last_ones_time_is_sealed() {
    let (mut world, [_, other, rotated, ..], begins) = rotating();
    let seals = stop_seals(&mut world);
    run_to(&mut world, begins + ms(100));
    for seat in [rotated, other] {
        assert_eq!(rotate(&mut world, seat), Err(Some(Reason::Succession)));
    }
    world.lift(seals);
    await_successor(&mut world, Phase::Serving);
    assert!(rotate(&mut world, other).is_ok());
    world.settle();
}

#[test]
fn a_successor_that_never_rejoins_can_be_replaced_and_until_then_no_peer_can() {
    let (mut world, [_, other, rotated, ..], _) = rotating();
    let hand_overs = stop_hand_overs(&mut world);
    await_successor(&mut world, Phase::Starting);
    world.crash(rotated);
    world.lift(hand_overs);
    assert_eq!(rotate(&mut world, other), Err(Some(Reason::Succession)));
    let begins = rotate(&mut world, rotated).unwrap();
    run_to(&mut world, begins);
    await_successor(&mut world, Phase::Serving);
    assert!(rotate(&mut world, other).is_ok());
    world.settle();
}

/// No one lies. The first successor's positions reach the second old key, the other lost disk, and one
/// whose answer comes late. Only the newest key may take an empty log for a new one.
#[test]
fn a_successor_that_has_lost_its_disk_does_not_pass_for_new_beside_a_later_one() {
    let (mut world, [lost, second, first, late, b, c], _) = rotating();
    let unheard = drop_positions(&mut world, first, &[b, c]);
    await_successor(&mut world, Phase::Serving);
    let hand_overs = stop_hand_overs(&mut world);
    let begins = rotate(&mut world, second).unwrap();
    run_to(&mut world, begins);
    world.run_until(|world| world.is_seated(second));
    world.run_until(|world| world.phase(second) == Some(Phase::Starting));
    let silence = world.drop_if(move |it| it.is_from(late) && it.is_to(first));
    for replica in [lost, first] {
        world.wipe(replica);
        world.start(replica);
    }
    world.run_until(|world| world.phase(first) == Some(Phase::Rejoining));
    [unheard, hand_overs, silence].into_iter().for_each(|rule| world.lift(rule));
    assert!(world.run_within(ms(60_000), all_serve));
    world.settle();
}

/// The key may have been stolen since, and with the liar's it would make two.
#[test]
fn a_replica_that_is_cut_off_stops_listening_to_an_old_key_after_five_minutes() {
    let (mut world, [l, r, rotated, ..], begins) = rotating();
    stop_seals(&mut world);
    run_to(&mut world, begins + ms(100));
    world.drop_if(move |it| it.is_to(r) && !it.is_from(l) && !it.is_from(rotated));
    for (after_ms, is_heard) in [(290_000, true), (310_000, false)] {
        run_to(&mut world, begins + ms(after_ms));
        let answers = world.hold_if(move |it| {
            it.is_from(r) && it.is_to(rotated) && matches!(it.peer(), Some(Peer::Echo(_)))
        });
        world.run_for(ms(1_000));
        assert_eq!(!world.held(answers).is_empty(), is_heard, "after {after_ms} ms");
        world.lift(answers);
    }
}

/// Each of the five honest replicas is the first to return in turn, and the rest follow in either order.
#[test]
fn an_old_disk_beside_a_liar_does_not_pass_in_any_order_of_restarts_around_a_rotation() {
    let cuts = [0, 600, 1_200, 2_400, 4_000].into_iter();
    for (cut_ms, order) in cuts.flat_map(|cut_ms| (0..10).map(move |order| (cut_ms, order))) {
        let (mut world, [l, r, ..], begins) = rotating();
        hide_rs_positions(&mut world);
        if order % 3 == 0 {
            rewrite_peer_from(&mut world, l, |peer| {
                if let Peer::Welcome(welcome) = peer {
                    welcome.footing = Footing::Stale;
                }
            });
        }
        let image = world.disk_image(r);
        run_to(&mut world, begins - ms(300) + ms(cut_ms));
        let times = world.statements(r).iter();
        let signed_until = times.map(|it| it.statement.time(world.charter())).max().unwrap();
        let mut honest = cast()[1..].to_vec();
        honest.iter().for_each(|replica| world.crash(*replica));
        world.roll_back(r, &image);
        honest.rotate_left(order % 5);
        if order >= 5 {
            honest.reverse();
        }
        for replica in honest {
            world.start(replica);
            world.run_for(ms(1_500));
        }
        world.run_for(ms(3_000));
        let is_harmless = !has_started(&world, r) || world.health(r).fence >= signed_until;
        assert!(is_harmless, "after a cut at {cut_ms} ms, in order {order}");
        world.heal();
        assert!(world.run_within(ms(60_000), all_serve), "at {cut_ms} ms, in order {order}");
        world.settle();
    }
}

/// A successor starts with no data, even on the old key's folder. So six in turn would leave none.
#[test]
fn no_other_key_is_rotated_until_the_successor_has_copied_the_data() {
    let (mut world, [_, other, rotated, ..]) = (with_a_sealed_record(), cast());
    let pages = drop_peer(&mut world, |peer| matches!(peer, Peer::Page { .. }));
    let begins = rotate(&mut world, rotated).unwrap();
    run_to(&mut world, begins + ms(30_000));
    assert!(world.is_seated(rotated));
    assert_eq!(rotate(&mut world, other), Err(Some(Reason::Succession)));
    world.lift(pages);
    await_successor(&mut world, Phase::Serving);
    assert!(rotate(&mut world, other).is_ok());
    world.settle();
}

/// They have the earlier successor's position only from each other's hand-overs.
#[test]
fn a_dead_successor_is_replaced_although_its_peers_have_lost_their_disks_since_an_earlier_one_was_heard()
 {
    let (mut world, [_, r, rotated, others @ ..], _) = rotating();
    await_successor(&mut world, Phase::Serving);
    let begins = rotate(&mut world, r).unwrap();
    run_to(&mut world, begins);
    world.run_until(|world| world.is_seated(r) && world.phase(r) == Some(Phase::Serving));
    drop_positions(&mut world, rotated, &cast());
    for replica in others {
        world.wipe(replica);
        start_and_await(&mut world, replica);
    }
    world.crash(r);
    assert!(rotate(&mut world, r).is_ok());
    world.settle();
}
