//! Passing a seat to a new key beside a liar, which picks that moment to fall silent for good.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Header, MemberId, Peer, Phase, Query, Refusal, ReplicaId, Reply, Request, Statement,
    Subject, Submission, Target, Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Dice, Rule, Setup, World, ms, raw, replica};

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
fn nor_one_that_the_four_who_stay_cannot_even_justify_whichever_key_it_falls_to() {
    // Each is sent so long after the replacement, and dated so many microseconds after it.
    for (sent, dated_us) in [(0, -1), (1_950, -1), (0, 0), (500, 500_000), (2_000, 2_000_000)] {
        let mut world = World::new(Setup::default());
        let begins = replace_beside_a_liar_that_seems_well(&mut world);
        run_to(&mut world, begins + ms(sent));
        let ts = Timestamp(begins.0.saturating_add_signed(dated_us));
        let stalled = deletion(&mut world, &[KEY], ts);
        // Two vote commit, one abort, and one is never asked. So it takes the vote of the seat.
        let [_, replaced, two @ .., _, unasked] = cast(0);
        world.drop_if(move |packet| packet.is_to(unasked) && packet.request().is_some());
        world.prepare(&stalled, two);
        assert!(two.iter().all(|voter| world.vote(*voter, &stalled.header) == Some(Commit)));
        world.run_until_sealed(ts);
        assert_eq!(world.vote(replaced, &stalled.header), Some(Abort));
        assert_eq!(world.outcome(&stalled.header), Some(Abort));
        world.heal();
        world.crash(cast(0)[0]);
        assert_goes_on(&mut world, &stalled.header);
    }
}

/// A member sends two writes of one key, dated either side of the change. The old one's late vote would
/// wait for the new one, which stands two against two, and the successor may not join until then.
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

/// A successor and two others vote for a transaction that is dated so long after its first moment.
/// Its clock is behind, within the charter's bound, so that epoch is open when its hand-over ends.
/// One of the two objectors is never asked for its vote, and may then go down.
fn appeal_on_a_successors_vote(after_us: u64, loses_an_objector: bool) {
    let mut world = World::new(Setup::default());
    let [_, replaced, b, c, _, e] = cast(0);
    world.set_clock(replaced, -240);
    world.run_for(ms(1_000));
    let begins = replace_beside_a_liar_that_seems_well(&mut world);
    run_to(&mut world, begins);
    world.run_until(|world| world.is_seated(replaced));
    world.run_for(ms(50));
    world.drop_if(move |it| it.is_to(e) && it.request().is_some());
    let stalled = deletion(&mut world, &[KEY], Timestamp(begins.0 + after_us));
    world.prepare(&stalled, [b, c]);
    let (header, part) = (stalled.header, stalled.parts[0].1.clone());
    let prepare = Request::Prepare { header: header.clone(), part };
    while world.vote(replaced, &header).is_none() && world.now() < begins + ms(10_000) {
        world.send(raw(COLLUDER), replaced, prepare.clone());
        world.run_for(ms(1));
    }
    assert_eq!(world.vote(replaced, &header), Some(Commit));
    if loses_an_objector {
        world.crash(e);
    }
    world.run_until_sealed(header.ts());
    world.settle();
}

#[test]
fn a_successors_vote_on_its_very_first_moment_counts_in_an_appeal() {
    appeal_on_a_successors_vote(0, false);
}

#[test]
fn a_successors_vote_on_the_microsecond_after_that_counts_in_an_appeal() {
    appeal_on_a_successors_vote(1, false);
}

#[test]
fn four_count_a_successors_vote_on_its_very_first_moment() {
    appeal_on_a_successors_vote(0, true);
}

#[test]
fn four_count_a_successors_vote_on_the_microsecond_after_that() {
    appeal_on_a_successors_vote(1, true);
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
    // Two vote commit, one abort, and one is never asked. So it takes the vote of the seat.
    let ([_, _, two @ .., _, unasked], stalled) = (cast(0), world.put(COLLUDER, KEY, "stalled"));
    let unheard = world.drop_if(move |packet| packet.is_to(unasked) && packet.request().is_some());
    world.prepare(&stalled, two);
    run_to(&mut world, second + ms(100));
    world.start(replaced);
    world.lift(seals);
    world.run_until_sealed(stalled.header.ts());
    assert_eq!(world.vote(replaced, &stalled.header), Some(Abort));
    world.lift(unheard);
    assert_goes_on(&mut world, &stalled.header);
}

#[test]
fn a_retired_replica_answers_no_read_and_witnesses_no_position() {
    let mut world = World::new(Setup::default());
    let [liar, replaced, peer, ..] = cast(0);
    let begins = replace_beside_liars(&mut world);
    stop_seals(&mut world);
    run_to(&mut world, begins + ms(100));
    assert_eq!(world.phase(replaced), Some(Phase::Serving));

    let query = Query { target: Target::Key(KEY.into()), at: None };
    let replies = world.ask(raw(AUTHOR), replaced, Request::Read { tag: 1, query, full: true });
    assert_eq!(replies, [Reply::Refused { subject: Subject::Tag(1), refusal: Refusal::NotReady }]);
    let witnessing = world.hold_if(move |packet| {
        packet.is_from(replaced) && matches!(packet.peer(), Some(Peer::Witnessed(_)))
    });
    world.restart(peer);
    world.run_for(ms(2_000));
    assert_eq!((world.phase(peer), world.held(witnessing).len()), (Some(Phase::Serving), 0));
    world.start(liar);
    world.settle();
}

/// The phase that a peer is left in, if the `word` that it needs from one more replica can come only
/// from a retired one, which has not learned of its retirement and so gives it.
fn phase_on_a_retired_keys_word(
    word: fn(&Peer) -> bool,
    fault: fn(&mut World, ReplicaId),
) -> Phase {
    let mut world = World::new(Setup::default());
    let [liar, replaced, peer, ..] = cast(0);
    world.drop_if(move |packet| packet.is_to(replaced) && packet.reply().is_some());
    let begins = replace_beside_liars(&mut world);
    world.start(liar);
    stop_seals(&mut world);
    run_to(&mut world, begins + ms(100));
    assert_eq!(world.health(replaced).charter, 1);

    world.drop_if(move |packet| packet.is_from(liar) && packet.peer().is_some_and(word));
    fault(&mut world, peer);
    world.run_for(ms(8_000));
    world.phase(peer).expect("it is running")
}

/// Its successor may have been a witness by then. A peer that cannot follow the chain must not take
/// the old key's word either, once it has heard that there is more of it.
#[test]
fn a_retired_key_that_thinks_itself_seated_clears_no_disk() {
    for peer_is_informed in [true, false] {
        let mut world = World::new(Setup::default());
        let [liar, replaced, peer, ..] = cast(0);
        world.drop_if(move |packet| {
            let is_ignorant = packet.is_to(replaced) || (packet.is_to(peer) && !peer_is_informed);
            is_ignorant && packet.reply().is_some()
        });
        if !peer_is_informed {
            world.crash(peer);
        }
        let begins = replace_beside_liars(&mut world);
        world.start(liar);
        let seals = stop_seals(&mut world);
        run_to(&mut world, begins + ms(100));
        assert_eq!(world.health(replaced).charter, 1);

        let mut lose_answers = |of: fn(bool, bool) -> bool| {
            world.drop_if(move |packet| {
                packet.is_to(peer)
                    && matches!(packet.peer(), Some(Peer::Welcome(_)))
                    && of(packet.is_from(liar), packet.is_from(replaced))
            })
        };
        lose_answers(|is_liars, _| is_liars);
        let others = lose_answers(|_, is_old_keys| !is_old_keys);
        world.restart(peer);
        world.run_for(ms(500));
        world.drop_if(move |packet| packet.is_from(replaced) && packet.is_to(peer));
        world.lift(seals);
        world.run_until(|world| world.count(replaced, Event::Rejoined) > 0);
        world.lift(others);
        world.run_for(ms(8_000));
        assert_eq!(world.phase(peer), Some(Phase::Starting));
    }
}

#[test]
fn a_retired_key_that_thinks_itself_seated_renews_no_lease() {
    let word = |peer: &Peer| matches!(peer, Peer::Witnessed(_));
    let lose_a_witness = |world: &mut World, _| world.crash(cast(0)[5]);
    assert_eq!(phase_on_a_retired_keys_word(word, lose_a_witness), Phase::Isolated);
}

#[test]
fn nor_does_its_hand_over_count() {
    let word = |peer: &Peer| matches!(peer, Peer::HandOver(_));
    let lose_the_log = |world: &mut World, peer| {
        world.damage_log(peer);
        world.start(peer);
    };
    assert_eq!(phase_on_a_retired_keys_word(word, lose_the_log), Phase::Rejoining);
}

/// A replica that has lost its disk may have been a witness of the successor's, which only the
/// successor can make good.
#[test]
fn nor_does_its_position_stand_for_its_successors() {
    let mut world = World::new(Setup::default());
    let [liar, replaced, peer, ..] = cast(0);
    let questions = world.drop_if(move |packet| {
        packet.is_from(peer) && matches!(packet.peer(), Some(Peer::WantHandOver { .. }))
    });
    world.wipe(peer);
    world.start(peer);
    let begins = replace_beside_liars(&mut world);
    world.start(liar);
    run_to(&mut world, begins);
    world.drop_if(move |packet| match packet.peer() {
        Some(Peer::Position(_)) => packet.is_from(replaced) && packet.is_to(peer),
        Some(Peer::HandOver(_)) => packet.is_from(liar) && packet.is_to(peer),
        _ => false,
    });
    world.run_until(|world| world.is_seated(replaced));
    world.run_until(|world| world.phase(replaced) == Some(Phase::Serving));

    world.lift(questions);
    world.run_for(ms(3_000));
    assert_eq!(world.phase(peer), Some(Phase::Rejoining));
    world.settle();
}

#[test]
fn not_even_if_it_arrives_after_the_successors_hand_over() {
    let mut world = World::new(Setup::default());
    let [liar, replaced, peer, ..] = cast(0);
    let questions = world.drop_if(move |packet| {
        packet.is_from(peer) && matches!(packet.peer(), Some(Peer::WantHandOver { .. }))
    });
    world.wipe(peer);
    world.start(peer);
    let begins = replace_beside_liars(&mut world);
    world.start(liar);
    run_to(&mut world, begins);
    let [old, new] = [true, false].map(|is_old| {
        world.hold_if(move |packet| {
            let Some(Statement::Position(position)) = packet.statement() else { return false };
            packet.is_from(replaced) && packet.is_to(peer) && (position.started < begins) == is_old
        })
    });
    world.drop_if(move |packet| {
        packet.is_from(liar)
            && packet.is_to(peer)
            && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    world.run_until(|world| world.is_seated(replaced));
    world.run_until(|world| world.phase(replaced) == Some(Phase::Serving));
    world.lift(questions);
    world.run_for(ms(3_000));

    assert!(!world.held(old).is_empty());
    world.lift(old);
    world.run_for(ms(3_000));
    assert_eq!(world.phase(peer), Some(Phase::Rejoining));
    world.lift(new);
    assert!(world.run_within(ms(20), |world| world.count(peer, Event::Rejoined) > 0));
    world.settle();
}

#[test]
fn a_successor_reports_on_its_first_epoch() {
    let mut world = World::new(Setup::default());
    let [_, _, unheard, ..] = cast(0);
    let begins = replace_beside_liars(&mut world);
    world.drop_if(move |packet| {
        (packet.is_from(unheard) || packet.is_to(unheard))
            && matches!(packet.peer(), Some(Peer::Report(_)))
    });
    let first = world.charter().epoch_of(begins);
    assert!(world.run_within(ms(20_000), |world| world.health(cast(0)[5]).applied >= first));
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
    world.run_until(|world| world.count(replaced, Event::Rejoined) > 0);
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
    world.run_until(|world| world.count(replaced, Event::Rejoined) > 0);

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
