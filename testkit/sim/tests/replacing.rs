//! Passing a seat to a new key beside a liar, which picks that moment to fall silent for good.

use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{
    Draft, Header, MemberId, Peer, Phase, Query, Refusal, ReplicaId, Reply, Request, Subject,
    Submission, Target, Timestamp, Write,
};
use ledgerline_sim::{Dice, Packet, Rule, Setup, World, ms, raw, replica};

const KEY: &str = "rec/r0/g/x";

const AUTHOR: MemberId = MemberId(6);
const COLLUDER: MemberId = MemberId(7);

/// The liar, the one that is replaced, and four that stay.
fn cast(shard: u16) -> [ReplicaId; 6] {
    std::array::from_fn(|seat| replica(shard, seat as u64))
}

fn casts(world: &World) -> Vec<[ReplicaId; 6]> {
    world.charter().shards().map(|shard| cast(shard.0)).collect()
}

/// Commits the replacement in every shard, and says when it takes effect.
fn replace(world: &mut World) -> Timestamp {
    let mut terms = world.next_terms(world.now() + ms(500));
    casts(world).iter().for_each(|[_, replaced, ..]| World::replace_in(&mut terms, *replaced));
    let version = terms.version;
    let submission = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&submission);
    world.run_until(|world| world.charter().version() == version);
    world.charter().begins()
}

/// The same, and then the liars fall silent.
fn replace_beside_liars(world: &mut World) -> Timestamp {
    let begins = replace(world);
    casts(world).iter().for_each(|[liar, ..]| world.take_over(*liar));
    begins
}

/// The same, but the first shard's liar goes on sending heartbeats, and so seems well.
fn replace_beside_a_liar_that_seems_well(world: &mut World) -> Timestamp {
    let ([liar, ..], begins) = (cast(0), replace(world));
    world.corrupt(liar);
    world.drop_if(move |packet| packet.is_from(liar) && !packet.is_heartbeat());
    begins
}

fn run_to(world: &mut World, time: Timestamp) {
    world.run_for(time.since(world.now()));
}

fn deletion(world: &mut World, keys: &[&str], ts: Timestamp) -> Submission {
    let writes = keys.iter().map(|key| ((*key).into(), Write::Delete)).collect();
    world.build_at(COLLUDER, &Draft { writes, ..Default::default() }, ts)
}

fn stop_seals(world: &mut World) -> Rule {
    world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))))
}

/// The liars never speak again.
#[track_caller]
fn assert_goes_on(world: &mut World, stalled: &Header) {
    let [_, replaced, ..] = cast(0);
    world.run_until_sealed(stalled.ts().max(world.charter().begins()));
    world.run_until(|world| world.is_seated(replaced));
    world.run_until(|world| world.phase(replaced) == Some(Phase::Serving));
    let submission = world.put(AUTHOR, KEY, "value");
    world.commit(&submission);
    assert_eq!(world.outcome(&submission.header), Some(Commit));
    world.settle();
}

#[test]
fn a_liar_cannot_strand_a_transaction_across_the_replacement_of_a_healthy_peer() {
    // Each is sent so long before the replacement, and dated so long before it is sent.
    for (sent, dated) in [(2_100, 0), (1_500, 0), (300, 0), (10, 0), (10, 2_200)] {
        let mut world = World::new(Setup::default());
        let begins = replace_beside_liars(&mut world);
        run_to(&mut world, begins - ms(sent));
        let ts = world.now() - ms(dated);
        let stalled = deletion(&mut world, &[KEY], ts);
        world.prepare(&stalled, cast(0));
        assert_goes_on(&mut world, &stalled.header);
        assert!(dated > 0 || world.outcome(&stalled.header) == Some(Commit));
    }
}

#[test]
fn nor_one_that_only_two_are_sent_whichever_key_it_falls_to() {
    // Each is sent so long after the replacement, and dated so many microseconds after it.
    for (sent, dated_us) in [(0, -1), (1_950, -1), (0, 0), (500, 500_000), (2_000, 2_000_000)] {
        let mut world = World::new(Setup::default());
        let begins = replace_beside_a_liar_that_seems_well(&mut world);
        run_to(&mut world, begins + ms(sent));
        let ts = Timestamp(begins.0.saturating_add_signed(dated_us));
        let stalled = deletion(&mut world, &[KEY], ts);
        let [_, _, two @ .., _, unasked] = cast(0);
        world.drop_if(move |packet| packet.is_to(unasked) && packet.request().is_some());
        world.prepare(&stalled, two);
        assert!(two.iter().all(|voter| world.vote(*voter, &stalled.header) == Some(Commit)));
        world.run_until_sealed(ts);
        assert!(world.outcome(&stalled.header).is_some());
        world.heal();
        world.crash(cast(0)[0]);
        assert_goes_on(&mut world, &stalled.header);
    }
}

/// Beside the liar, one of the four who stay is down.
#[test]
fn the_old_key_decides_and_seals_its_own_time_after_that_has_ended() {
    let mut world = World::new(Setup::default());
    let ([_, replaced, two @ .., _, down], begins) = (cast(0), replace_beside_liars(&mut world));
    world.crash(down);
    run_to(&mut world, begins + ms(100));
    let stalled = deletion(&mut world, &[KEY], begins - ms(1));
    world.prepare(&stalled, two);
    world.run_until_sealed(stalled.header.ts());
    assert!(!world.acks_of(replaced, &stalled.header).is_empty());
    world.start(down);
    assert_goes_on(&mut world, &stalled.header);
}

/// A member sends two writes of one key, dated either side of the change. Three hold the old one, and
/// two the new, and the successor may not join until both are decided.
fn write_either_side_of_a_replacement(replace: fn(&mut World) -> Timestamp) {
    let mut world = World::new(Setup::default());
    let [_, replaced, b, c, d, e] = cast(0);
    let begins = replace(&mut world);
    run_to(&mut world, begins + ms(1));
    let [old, new] = [begins - ms(1), begins + ms(1)].map(|ts| deletion(&mut world, &[KEY], ts));
    world.prepare(&old, [replaced, b, c]);
    world.prepare(&new, [d, e]);

    let epoch = world.charter().epoch_of(old.header.ts());
    assert!(world.run_within(ms(10_000), |world| world.health(b).applied >= epoch));
    assert_goes_on(&mut world, &new.header);
}

#[test]
fn a_tie_of_the_successors_time_does_not_keep_the_old_keys_time_from_its_seal() {
    write_either_side_of_a_replacement(replace_beside_a_liar_that_seems_well);
}

#[test]
fn nor_does_it_beside_a_liar_that_sends_no_beacons() {
    write_either_side_of_a_replacement(replace_beside_liars);
}

#[test]
fn nor_one_that_needs_the_old_keys_of_two_shards() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let begins = replace_beside_liars(&mut world);
    run_to(&mut world, begins + ms(1_000));
    let stalled = deletion(&mut world, &[KEY, "rec/r1/g/x"], begins - ms(1));
    world.prepare(&stalled, [0, 1].into_iter().flat_map(|shard| cast(shard).into_iter().skip(3)));
    assert_goes_on(&mut world, &stalled.header);
}

#[test]
fn a_retired_replica_outlasts_an_outage_and_its_own_restart() {
    for (knows_of_its_retirement, is_needed) in
        [(true, false), (false, false), (true, true), (false, true)]
    {
        let mut world = World::new(Setup::default());
        let [_, replaced, two @ .., _, unasked] = cast(0);
        if !knows_of_its_retirement {
            world.crash(replaced);
        }
        let begins = replace_beside_liars(&mut world);
        run_to(&mut world, begins - ms(100));
        world.crash(replaced);
        let stalled = world.put(COLLUDER, KEY, "stalled");
        if is_needed {
            world.drop_if(move |packet| packet.is_to(unasked) && packet.request().is_some());
        }
        world.prepare(&stalled, cast(0).into_iter().filter(|it| !is_needed || two.contains(it)));
        world.run_for(ms(30_000));
        world.start(replaced);
        assert_goes_on(&mut world, &stalled.header);
    }
}

#[test]
fn a_key_that_is_retired_before_it_has_started_still_settles_its_own_time() {
    let mut world = World::new(Setup::default());
    let [_, replaced, ..] = cast(0);
    let first = replace(&mut world);
    run_to(&mut world, first);
    world.run_until(|world| world.is_seated(replaced));
    world.crash(replaced);
    let seals = stop_seals(&mut world);
    world.run_for(ms(500));
    let second = replace_beside_liars(&mut world);
    world.run_for(ms(500));
    // The last one's reports are lost. So it takes the report of the seat.
    let ([_, _, two @ .., _, unasked], stalled) = (cast(0), world.put(COLLUDER, KEY, "stalled"));
    let unheard = world.drop_if(move |packet| {
        packet.is_from(unasked) && matches!(packet.peer(), Some(Peer::Report(_)))
    });
    world.prepare(&stalled, two);
    run_to(&mut world, second + ms(100));
    world.start(replaced);
    world.lift(seals);
    world.run_until_sealed(stalled.header.ts());
    world.lift(unheard);
    assert_goes_on(&mut world, &stalled.header);
}

#[test]
fn a_retired_replica_answers_no_read_and_is_handed_nothing_of_the_new_time() {
    let mut world = World::new(Setup::default());
    let [liar, replaced, peer, ..] = cast(0);
    let begins = replace_beside_liars(&mut world);
    stop_seals(&mut world);
    run_to(&mut world, begins + ms(100));
    assert_eq!(world.phase(replaced), Some(Phase::Serving));

    let query = Query { target: Target::Key(KEY.into()), at: None };
    let replies = world.ask(raw(AUTHOR), replaced, Request::Read { tag: 1, query, full: true });
    assert_eq!(replies, [Reply::Refused { subject: Subject::Tag(1), refusal: Refusal::NotReady }]);
    world.restart(peer);
    world.run_for(ms(2_000));
    assert_eq!(world.phase(peer), Some(Phase::Serving), "its hand-over still counts");
    let later = world.put(AUTHOR, KEY, "of the new time");
    let parts = world.hold_if(move |it| {
        let Some(Peer::Entries(entries)) = it.peer() else { return false };
        it.is_to(replaced) && entries.handed.iter().any(|it| it.stamp.ts >= begins)
    });
    world.commit(&later);
    world.restart(replaced);
    world.run_for(ms(2_000));
    assert_eq!((world.phase(replaced), world.held(parts).len()), (Some(Phase::Serving), 0));
    world.start(liar);
    world.settle();
}

/// The successor may since have voted, with an earlier start of the asker and two that do not answer.
#[test]
fn an_old_keys_hand_over_does_not_count_once_its_successor_has_said_hello() {
    let mut world = World::new(Setup::default());
    let ([unheard, replaced, peer, ..], begins) = (cast(0), replace(&mut world));
    run_to(&mut world, begins + ms(100));
    let is_page = move |it: &Packet| it.is_to(peer) && matches!(it.peer(), Some(Peer::HandOver(_)));
    world.drop_if(move |it| is_page(it) && it.is_from(unheard));
    let others = world.drop_if(move |it| is_page(it) && !it.is_from(replaced));
    world.restart(peer);
    world.run_for(ms(500));
    let successors = world.drop_if(move |it| is_page(it) && it.is_from(replaced));
    world.run_until(|it| it.is_seated(replaced) && it.phase(replaced) == Some(Phase::Serving));
    world.lift(others);
    world.run_for(ms(8_000));
    assert_eq!(world.phase(peer), Some(Phase::Starting));
    world.lift(successors);
    world.run_until(|world| world.phase(peer) == Some(Phase::Serving));
    world.settle();
}

#[test]
fn a_successor_reports_as_soon_as_it_has_started_even_behind_its_fence() {
    let mut world = World::new(Setup::default());
    let ([_, replaced, unheard, ..], begins) = (cast(0), replace_beside_liars(&mut world));
    run_to(&mut world, begins);
    world.run_until(|world| world.is_seated(replaced));
    world.drop_if(move |packet| {
        (packet.is_from(unheard) || packet.is_to(unheard))
            && matches!(packet.peer(), Some(Peer::Report(_)))
    });
    let present = world.charter().epoch_of(world.now());
    assert!(world.run_within(ms(20_000), |world| world.health(cast(0)[5]).applied >= present));
    world.settle();
}

#[test]
fn seals_that_are_held_up_keep_a_successor_out_only_until_they_resume() {
    let mut world = World::new(Setup::default());
    let [_, replaced, ..] = cast(0);
    let begins = replace_beside_liars(&mut world);
    let seals = stop_seals(&mut world);
    run_to(&mut world, begins + ms(310_000));
    assert!(!world.is_seated(replaced));
    let submission = world.put(AUTHOR, KEY, "value");
    world.commit(&submission);
    assert_eq!(world.outcome(&submission.header), Some(Commit));
    world.lift(seals);
    world.run_until(|world| {
        world.is_seated(replaced) && world.phase(replaced) == Some(Phase::Serving)
    });
    world.settle();
}

#[test]
fn a_replica_that_slept_through_a_replacement_starts_on_the_successors_word() {
    let mut world = World::new(Setup::default());
    let [away, replaced, other, ..] = cast(0);
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, replaced);
    let submission = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&submission);
    world.crash(away);
    world.run_until(|world| {
        world.now() > world.charter().begins() && world.charter().version() == 2
    });
    world.run_until(|world| {
        world.is_seated(replaced) && world.phase(replaced) == Some(Phase::Serving)
    });

    world.crash(other);
    world.start(away);
    assert!(world.run_within(ms(3_000), |world| world.phase(away) == Some(Phase::Serving)));
    world.settle();
}

/// Rivals on two keys, dated on and around the change, each sent to some replicas at some moment.
#[test]
fn no_tangle_around_a_change_of_keys_stops_the_seals_beside_a_liar() {
    for seed in 0..100 {
        let (mut world, mut dice) = (World::new(Setup::default()), Dice::new(seed));
        cast(0).into_iter().for_each(|it| world.set_clock(it, -(dice.within(0..=240) as i64)));
        world.run_for(ms(1_000));
        let begins = replace_beside_a_liar_that_seems_well(&mut world);
        run_to(&mut world, begins - ms(300));
        let rivals = [(); 6].map(|()| {
            let keys = dice.pick(&[&[KEY][..], &["rec/r0/g/y"], &[KEY, "rec/r0/g/y"]]);
            let after_us = dice.pick(&[-100_000, -1, 0, 1, 100_000, 900_000, 2_000_000]);
            deletion(&mut world, keys, Timestamp(begins.0.saturating_add_signed(after_us)))
        });
        for _ in 0..80 {
            let Submission { header, parts } = &rivals[dice.index(rivals.len())];
            let prepare = Request::Prepare { header: header.clone(), part: parts[0].1.clone() };
            for to in cast(0).into_iter().filter(|_| dice.chance(0.3)) {
                world.send(raw(COLLUDER), to, prepare.clone());
            }
            world.run_for(dice.up_to(ms(100)));
        }
        let last = rivals.iter().map(|it| &it.header).max_by_key(|it| it.ts()).unwrap();
        assert_goes_on(&mut world, last);
    }
}
