//! The revival of a shard that has lost three disks. A, B and C are its witnesses, and X, Y and Z are lost.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_commit::Done;
use ledgerline_protocol::lists::LISTED_HEADERS;
use ledgerline_protocol::{
    CommitsQuery, Decision, Draft, Footing, HandOver, Header, Level, Levels, Message, Peer, Phase,
    Refusal, ReplicaId, Reply, Request, Rest, ShardId, SharedCommit, Stamp, Statement, Submission,
    Terms, Timestamp, Timing, Write,
};
use ledgerline_replica::{Awaited, Concern, Event, Revival, RevivalMark, Witnesses};
use ledgerline_sim::{Fate, Hardware, Rule, Setup, World, ms, raw, replica};

use crate::script::*;

const ELSEWHERE: ShardId = ShardId(1);

fn two_shards() -> World {
    World::new(Setup { shards: 2, ..Setup::default() })
}

fn forgetful(shards: u16) -> World {
    let timing = Timing { retention_epochs: 2, ..Timing::default() };
    World::new(Setup { shards, timing, ..Setup::default() })
}

fn abc() -> Witnesses {
    "0,1,2".parse().unwrap()
}

fn in_both(world: &mut World, name: &str) -> Submission {
    let write = |region| (format!("rec/{region}/g/{name}").into(), Write::Put(name.into()));
    let draft = Draft { writes: ["r0", "r1"].map(write).into(), ..Draft::default() };
    world.build(AUTHOR, &draft)
}

/// Saves a transaction in both shards, and lets the outcome spread.
#[track_caller]
fn save_in_both(world: &mut World, name: &str) -> Header {
    let submission = in_both(world, name);
    assert_saved(&world.commit(&submission));
    world.run_for(ms(100));
    submission.header
}

fn lose_three(world: &mut World) {
    cast()[3..].iter().for_each(|it| world.wipe(*it));
}

fn mark_and_start(world: &mut World, replicas: &[ReplicaId], named: Witnesses, is_forced: bool) {
    replicas.iter().for_each(|it| _ = world.mark_for_revival(*it, named, is_forced));
    replicas.iter().for_each(|it| world.start(*it));
}

fn state(world: &World, replica: ReplicaId) -> Revival {
    world.instance(replica).revival().expect("it was started with a mark").clone()
}

fn done(concerns: &[Concern]) -> Revival {
    Revival::Done(concerns.into())
}

/// What `replica` refuses for, once it has had ample time.
#[track_caller]
fn refusal(world: &mut World, replica: ReplicaId) -> Vec<Concern> {
    world.run_for(ms(20_000));
    let Revival::Refused(concerns) = state(world, replica) else {
        panic!("{:?}", state(world, replica));
    };
    assert_none_starts(world, &cast()[3..]);
    concerns.to_vec()
}

#[track_caller]
fn assert_none_starts(world: &mut World, replicas: &[ReplicaId]) {
    let has_any = world.run_within(ms(30_000), |it| replicas.iter().any(|r| has_started(it, *r)));
    assert!(!has_any, "{:?}", cast().map(|it| world.phase(it)));
}

/// The world checks every replica's data against all that has committed.
#[track_caller]
fn assert_revived(world: &mut World) {
    assert_all_serve_within_a_minute(world, &cast());
    assert!(saves_within_a_minute(world));
    world.settle();
}

fn drop_hand_overs_to(world: &mut World, replica: ReplicaId) -> Rule {
    drop_peer_to(world, replica, |peer| matches!(peer, Peer::HandOver(_)))
}

fn missing(header: &Header) -> Concern {
    Concern::Missing { shard: ELSEWHERE, commits: vec![header.into()], are_more: false }
}

/// A and B lose power, and the other four go on for so long. Returns the last transaction.
fn leave_two_behind(world: &mut World, for_ms: u64) -> Header {
    cast()[..2].iter().for_each(|it| world.crash(*it));
    save_in_both(world, "early");
    world.run_for(ms(for_ms));
    save_in_both(world, "late")
}

#[test]
fn three_lost_disks_stop_a_shard_until_it_is_marked_and_then_nothing_is_lost() {
    for do_witnesses_restart in [false, true] {
        let mut world = two_shards();
        save_in_both(&mut world, "sealed");
        world.run_for(ms(10_000));
        save_in_both(&mut world, "unsealed");
        lose_three(&mut world);
        world.heal();
        assert_none_starts(&mut world, &cast()[3..]);
        save(&mut world, "rec/r1/g/meanwhile", "the other shard goes on");

        let marked = &cast()[if do_witnesses_restart { 0 } else { 3 }..];
        mark_and_start(&mut world, marked, abc(), false);
        assert_revived(&mut world);
        let ends = Vec::from_iter(marked.iter().map(|it| state(&world, *it)));
        assert!(ends.contains(&done(&[])), "{ends:?}");
        assert!(ends.iter().all(|it| [done(&[]), Revival::Needless].contains(it)), "{ends:?}");
    }
}

/// No replica knows its outcome, and only C has heard of it. Its author has the proof.
#[test]
fn two_witnesses_do_not_suffice_since_the_third_may_hold_the_only_trace_of_a_commit() {
    let mut world = World::new(Setup::default());
    let [a, b, c, ..] = cast();
    let rules = [world.isolate(a), world.isolate(b)];
    let secrecy = world.withhold(|packet, claim| {
        packet.is_between_replicas() && matches!(claim, Statement::Ack { .. })
    });
    let unheard = world.drop_if(|it| matches!(it.request(), Some(Request::Decide { .. })));
    let header = save(&mut world, KEY, "saved");
    lose_three(&mut world);
    rules.into_iter().chain([secrecy, unheard]).for_each(|rule| world.lift(rule));

    let silence = world.drop_if(move |packet| {
        packet.is_from(c) && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    mark_and_start(&mut world, &cast()[3..], abc(), true);
    assert_none_starts(&mut world, &cast()[3..]);
    assert_eq!(state(&world, cast()[3]), Revival::Waiting(Awaited::HandOverOf(c.seat)));
    world.lift(silence);
    assert_revived(&mut world);
    assert_eq!(world.outcome(&header), Some(Decision::Commit));
}

#[test]
fn one_laggard_is_no_cause_to_refuse() {
    let mut world = two_shards();
    world.crash(cast()[0]);
    world.run_for(ms(20_000));
    save_in_both(&mut world, "late");
    lose_three(&mut world);
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_revived(&mut world);
}

#[test]
fn two_laggards_are_refused_however_often_they_restart_and_by_force_nothing_is_lost() {
    let mut world = two_shards();
    let [a, b, c, x, ..] = cast();
    leave_two_behind(&mut world, 8_000);
    lose_three(&mut world);
    for _ in 0..2 {
        mark_and_start(&mut world, &cast(), abc(), false);
        for witness in [a, b, c] {
            let concerns = refusal(&mut world, witness);
            let [Concern::Laggards(lags)] = &concerns[..] else { panic!("{concerns:?}") };
            assert!(lags.iter().map(|it| it.0).eq([a.seat, b.seat]), "{lags:?}");
            assert!(lags.iter().all(|it| (ms(7_000)..ms(10_000)).contains(&it.1)), "{lags:?}");
        }
    }
    assert_eq!(state(&world, x), Revival::Waiting(Awaited::StartOf(a.seat)));
    mark_and_start(&mut world, &cast(), abc(), true);
    assert_revived(&mut world);
}

#[test]
fn so_they_are_if_they_were_only_cut_off_and_stay_up() {
    let mut world = two_shards();
    let rules = [0, 1].map(|seat| world.isolate(cast()[seat]));
    world.run_for(ms(3_000));
    save_in_both(&mut world, "late");
    lose_three(&mut world);
    rules.into_iter().for_each(|rule| world.lift(rule));
    mark_and_start(&mut world, &cast()[3..], abc(), false);
    assert!(matches!(refusal(&mut world, cast()[3])[..], [Concern::Laggards(_)]));
}

/// All three logs end at the same moment, so the witnesses agree.
#[test]
fn a_witness_that_is_secretly_rolled_back_to_match_two_laggards_is_found_out() {
    // The other shard has the commit only in memory, or has long sealed it and has pruned all that it may.
    for (mut world, outage_ms) in [(two_shards(), 0), (forgetful(2), 60_000)] {
        let [a, b, c, ..] = cast();
        world.run_for(ms(5_000));
        [a, b].into_iter().for_each(|it| world.crash(it));
        let image = world.disk_image(c);
        let hidden = save_in_both(&mut world, "hidden");
        lose_three(&mut world);
        world.roll_back(c, &image);
        world.run_for(ms(outage_ms));

        mark_and_start(&mut world, &cast(), abc(), false);
        for witness in [a, b, c] {
            assert_eq!(refusal(&mut world, witness), [missing(&hidden)]);
        }
        // The world would stop at a seal that leaves it out, so no fourth may start.
        mark_and_start(&mut world, &[a, b, c], abc(), true);
        cast()[3..].iter().for_each(|it| _ = drop_hand_overs_to(&mut world, *it));
        assert_all_serve_within_a_minute(&mut world, &[a, b, c]);
        assert_eq!(state(&world, a), done(&[missing(&hidden)]));
    }
}

#[test]
fn a_witness_that_shortens_its_log_to_match_two_laggards_is_found_out() {
    let mut world = two_shards();
    let [a, b, c, x, ..] = cast();
    world.corrupt(c);
    [a, b].into_iter().for_each(|it| world.crash(it));
    let hidden = save_in_both(&mut world, "hidden");
    lose_three(&mut world);
    rewrite_peer_from(&mut world, c, |peer| {
        if let Peer::HandOver(HandOver { listed, rest: Rest::End { positions, .. }, .. }) = peer {
            listed.clear();
            positions.clear();
        }
    });
    world.drop_if(move |packet| packet.is_from(c) && packet.batch().is_some());
    mark_and_start(&mut world, &[&[a, b], &cast()[3..]].concat(), abc(), false);
    assert_eq!(refusal(&mut world, a), [missing(&hidden)]);
    assert_eq!(state(&world, x), Revival::Waiting(Awaited::StartOf(a.seat)));
}

#[test]
fn a_part_without_its_certificate_counts_as_missing() {
    let mut world = two_shards();
    let [a, b, c, ..] = cast();
    let image = world.disk_image(c);
    let deaf = world.drop_if(move |packet| {
        let is_part = matches!(packet.request(), Some(Request::Prepare { .. }));
        (packet.is_to(a) || packet.is_to(b)) && !is_part
    });
    let hidden = save_in_both(&mut world, "hidden");
    assert_eq!(world.vote(a, &hidden), Some(Decision::Commit));
    [a, b].into_iter().for_each(|it| world.crash(it));
    lose_three(&mut world);
    world.roll_back(c, &image);
    world.lift(deaf);
    // Or they would learn the outcome from the other shard.
    world.drop_if(|packet| matches!(packet.request(), Some(Request::Inquire { .. })));
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_eq!(refusal(&mut world, a), [missing(&hidden)]);
}

#[test]
fn a_rolled_back_witness_that_a_peer_can_see_through_never_counts_even_by_force() {
    let mut world = World::new(Setup::default());
    let [a, _, c, x, ..] = cast();
    let image = world.disk_image(c);
    world.run_for(ms(3_000));
    lose_three(&mut world);
    world.roll_back(c, &image);
    mark_and_start(&mut world, &cast(), abc(), true);
    assert_none_starts(&mut world, &cast()[2..]);
    assert_eq!(state(&world, c), Revival::Waiting(Awaited::OwnLog));
    for replica in [a, x] {
        assert_eq!(state(&world, replica), Revival::Waiting(Awaited::SoundWitness(c.seat)));
    }
}

/// Nothing touches another shard, so only X's backup shows that the shard went on.
#[test]
fn a_seal_in_a_restored_backup_stops_witnesses_that_lack_its_data_and_force_takes_that() {
    let mut world = World::new(Setup::default());
    let [a, b, c, x, ..] = cast();
    [a, b].into_iter().for_each(|it| world.crash(it));
    let image = world.disk_image(c);
    let header = save(&mut world, KEY, "saved");
    world.run_until_sealed(header.ts() + ms(15_000));
    let backup = world.disk_image(x);
    lose_three(&mut world);
    world.restore(x, &backup);
    world.roll_back(c, &image);

    mark_and_start(&mut world, &cast(), abc(), false);
    assert_none_starts(&mut world, &cast());
    assert!(matches!(state(&world, a), Revival::Waiting(Awaited::SealedData(_))));
    mark_and_start(&mut world, &cast(), abc(), true);
    assert_all_serve_within_a_minute(&mut world, &cast());
    assert_eq!(value_at(&mut world, a, KEY).as_deref(), Some("saved"));
}

#[test]
fn a_shard_that_has_pruned_on_the_strength_of_a_later_seal_says_so() {
    let mut world = forgetful(2);
    let [a, b, c, ..] = cast();
    [a, b].into_iter().for_each(|it| world.crash(it));
    let image = world.disk_image(c);
    save_in_both(&mut world, "pruned");
    world.run_for(ms(60_000));
    lose_three(&mut world);
    world.roll_back(c, &image);
    mark_and_start(&mut world, &cast(), abc(), false);
    let concerns = refusal(&mut world, a);
    assert!(matches!(concerns[..], [Concern::LaterSeal { shard: ELSEWHERE, .. }]), "{concerns:?}");
}

#[test]
fn one_liar_in_another_shard_can_neither_stop_a_revival_nor_cover_for_a_witness() {
    for is_hiding in [false, true] {
        let (mut world, liar) = (two_shards(), replica(1, 0));
        let [a, b, c, ..] = cast();
        world.corrupt(liar);
        world.rule(move |packet| {
            let is_liars = packet.is_from(liar);
            if let (true, Message::Reply(Reply::Commits { page, .. })) =
                (is_liars, &mut packet.message)
            {
                page.commits = vec![SharedCommit { stamp: page.from, author: OTHER }];
                (page.next, page.sealed) = (None, page.sealed + 1_000_000);
            }
            Fate::Pass
        });
        [a, b].into_iter().for_each(|it| world.crash(it));
        let image = world.disk_image(c);
        let header = save_in_both(&mut world, "late");
        lose_three(&mut world);
        if is_hiding {
            world.roll_back(c, &image);
        }
        mark_and_start(&mut world, &cast(), abc(), false);
        match is_hiding {
            true => assert_eq!(refusal(&mut world, a), [missing(&header)]),
            false => assert_revived(&mut world),
        }
    }
}

#[test]
fn the_lists_that_end_first_do_not_settle_the_check() {
    let mut world = two_shards();
    let [a, b, c, ..] = cast();
    [a, b].into_iter().for_each(|it| world.crash(it));
    let image = world.disk_image(c);
    let hidden = save_in_both(&mut world, "hidden");
    lose_three(&mut world);
    world.roll_back(c, &image);
    // Two leave it out, and of the four that list it three are slow.
    world.rule(|packet| {
        let from = ELSEWHERE.replicas().position(|it| packet.is_from(it));
        let Message::Reply(Reply::Commits { page, .. }) = &mut packet.message else {
            return Fate::Pass;
        };
        match from {
            Some(0 | 1) => page.commits.clear(),
            Some(3..) => return Fate::Delay(ms(4_000)),
            _ => {}
        }
        Fate::Pass
    });
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_eq!(refusal(&mut world, a), [missing(&hidden)]);
}

/// More than a page of them is in the other shard's history, and then as many in its spill.
#[test]
fn every_missing_commit_is_listed_however_many_pages_that_takes() {
    let hardware = Hardware { segment_records: 1_024, ..Hardware::default() };
    let mut world = World::new(Setup { shards: 2, hardware, ..Setup::default() });
    let [a, b, c, ..] = cast();
    [a, b].into_iter().for_each(|it| world.crash(it));
    let image = world.disk_image(c);
    let mut commits = Vec::new();
    for are_seals_held_up in [false, true] {
        if are_seals_held_up {
            world.run_until_sealed(world.now());
            world.drop_if(|packet| {
                matches!(packet.statement(), Some(Statement::Report(it)) if it.shard == ELSEWHERE)
            });
        }
        for _ in 0..LISTED_HEADERS / 16 + 8 {
            let sent = [(); 16].map(|()| {
                let submission = in_both(&mut world, &format!("k{}", commits.len()));
                commits.push(SharedCommit::from(&submission.header));
                world.start_commit(&submission)
            });
            sent.into_iter().for_each(|ticket| assert_saved(&world.wait(ticket)));
        }
    }
    world.run_for(ms(10_000));
    lose_three(&mut world);
    world.roll_back(c, &image);
    mark_and_start(&mut world, &cast(), abc(), false);
    commits.sort();
    let concerns = refusal(&mut world, a);
    assert!(concerns == [Concern::Missing { shard: ELSEWHERE, commits, are_more: false }]);
}

#[test]
fn a_shard_that_is_down_or_on_an_old_build_is_waited_for_and_force_lists_it() {
    for is_old in [false, true] {
        let mut world = two_shards();
        let a = cast()[0];
        for other in ELSEWHERE.replicas() {
            match is_old {
                true => {
                    world.switch_build(other, Levels { newest: Level::SECOND, ..Levels::BUILT })
                }
                false => world.crash(other),
            }
        }
        world.rule(move |packet| {
            assert!(
                !matches!(packet.request(), Some(Request::Commits { .. })),
                "it cannot decode that"
            );
            Fate::Pass
        });
        lose_three(&mut world);
        mark_and_start(&mut world, &cast(), abc(), false);
        assert_none_starts(&mut world, &cast());
        assert_eq!(state(&world, a), Revival::Waiting(Awaited::Shard(ELSEWHERE)));
        mark_and_start(&mut world, &cast(), abc(), true);
        assert_revived(&mut world);
        assert_eq!(state(&world, a), done(&[Concern::Unchecked { shard: ELSEWHERE }]));
    }
}

#[test]
fn two_shards_that_are_lost_together_check_each_other() {
    let mut world = two_shards();
    save_in_both(&mut world, "shared");
    let all = Vec::from_iter(world.charter().replicas());
    all.iter().filter(|it| !abc().contains(it.seat)).for_each(|it| world.wipe(*it));
    mark_and_start(&mut world, &all, abc(), false);
    assert_revived(&mut world);
}

#[test]
fn a_member_is_not_told_what_two_shards_share() {
    let mut world = two_shards();
    save_in_both(&mut world, "private");
    let query = CommitsQuery { from: Stamp::default(), until: Timestamp::NEVER };
    let replies = world.ask(raw(OTHER), cast()[0], Request::Commits { tag: 1, query });
    let is_refusal = |it: &Reply| matches!(it, Reply::Refused { refusal: Refusal::Invalid, .. });
    assert!(replies.iter().all(is_refusal), "{replies:?}");
}

#[test]
fn a_lost_replica_that_comes_back_on_its_old_disk_rejoins_as_a_stale_one() {
    let mut world = World::new(Setup::default());
    let x = cast()[3];
    save(&mut world, KEY, "before");
    let found_again = world.disk_image(x);
    lose_three(&mut world);
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_revived(&mut world);
    let stale = world.count(x, Event::FoundStale);
    world.roll_back(x, &found_again);
    start_and_await(&mut world, x);
    assert_eq!(world.count(x, Event::FoundStale), stale + 1);
    assert_revived(&mut world);
}

/// They were only cut off. Each now runs twice, and neither process is told of the other.
#[test]
fn lost_replicas_that_still_run_make_no_quorum_with_a_witness() {
    let mut world = World::new(Setup::default());
    let lost = &cast()[3..];
    for replica in lost {
        let image = world.disk_image(*replica);
        world.wipe(*replica);
        world.start_copy(*replica, &image);
        world.run_for(ms(3_000));
    }
    lost.iter().for_each(|it| _ = world.hide_later_starts(*it));
    world.drop_if(|packet| {
        let is_lost = cast()[3..].iter().any(|it| packet.is_from(*it));
        is_lost && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    // Or each would wait for the hand-over of whichever had started.
    mark_and_start(&mut world, lost, abc(), true);
    for number in 0..20 {
        let rivals = [AUTHOR, OTHER].map(|it| world.put(it, KEY, &number.to_string()));
        rivals.iter().for_each(|it| _ = world.start_commit(it));
        world.run_for(ms(400));
    }
    assert!(lost.iter().all(|it| state(&world, *it) == done(&[])));
    world.heal();
    assert_revived(&mut world);
}

#[test]
fn a_mark_expires_even_while_its_replica_waits() {
    let mut world = World::new(Setup::default());
    let [a, b, c, x, y, z] = cast();
    lose_three(&mut world);
    [a, b, c].into_iter().for_each(|it| world.crash(it));
    world.mark_for_revival(x, abc(), true);
    world.run_for(ms(5_000));
    [y, z].into_iter().for_each(|it| _ = world.mark_for_revival(it, abc(), true));
    world.run_for(RevivalMark::LIFETIME - ms(4_000));
    [x, y, z].into_iter().for_each(|it| world.start(it));
    world.run_for(ms(1_000));
    assert_eq!(state(&world, y), Revival::Waiting(Awaited::Peers));
    world.run_for(ms(4_000));
    mark_and_start(&mut world, &[a, b, c], abc(), false);
    assert_none_starts(&mut world, &[x, y, z]);
    assert!([x, y, z].iter().all(|it| state(&world, *it) == Revival::Expired));
}

#[test]
fn a_mark_is_good_for_one_start_even_if_it_is_put_back() {
    let mut world = World::new(Setup::default());
    let [.., x, y, z] = cast();
    lose_three(&mut world);
    let mark = world.mark_for_revival(x, abc(), false);
    world.heal();
    assert_revived(&mut world);
    assert_eq!(state(&world, x), done(&[]));

    // Y and Z answer its probes, so all that X lacks is a fourth hand-over.
    world.drop_if(move |packet| {
        (packet.is_from(y) || packet.is_from(z)) && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    world.restart(x);
    assert_none_starts(&mut world, &[x]);
    for is_log_lost in [false, true] {
        if is_log_lost {
            world.wipe(x);
        }
        world.leave_mark(x, mark);
        world.start(x);
        assert_none_starts(&mut world, &[x]);
        assert_eq!(state(&world, x), Revival::Used);
    }
}

#[test]
fn a_clock_that_was_once_far_ahead_does_not_use_up_later_marks() {
    let mut world = World::new(Setup::default());
    let a = cast()[0];
    world.crash(a);
    world.set_clock(a, 3_600_000);
    world.start(a);
    world.run_for(ms(5_000));
    world.set_clock(a, 0);
    start_and_await(&mut world, a);
    world.run_for(ms(1_000));
    lose_three(&mut world);
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_revived(&mut world);
}

#[test]
fn a_mark_on_a_healthy_shard_is_needless_and_is_used_up() {
    let mut world = World::new(Setup::default());
    mark_and_start(&mut world, &cast()[2..3], abc(), false);
    assert_revived(&mut world);
    assert_eq!(state(&world, cast()[2]), Revival::Needless);
}

#[test]
fn operators_who_name_a_lost_seat_are_told_so_and_start_nothing() {
    let mut world = World::new(Setup::default());
    let [a, b, c, x, y, z] = cast();
    save(&mut world, KEY, "saved");
    lose_three(&mut world);
    mark_and_start(&mut world, &[x], "0,1,3".parse().unwrap(), true);
    mark_and_start(&mut world, &[y, z], "0,2,3".parse().unwrap(), true);
    mark_and_start(&mut world, &[a, b, c], "3,4,5".parse().unwrap(), true);
    assert_none_starts(&mut world, &cast());
    assert_eq!(state(&world, x), Revival::Waiting(Awaited::OwnLog));
    for replica in [a, y] {
        assert_eq!(state(&world, replica), Revival::Waiting(Awaited::SoundWitness(x.seat)));
    }
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_revived(&mut world);
}

#[test]
fn a_seat_that_has_been_revived_is_as_good_a_witness_as_any() {
    let mut world = two_shards();
    let [_, _, c, x, y, z] = cast();
    save_in_both(&mut world, "saved");
    lose_three(&mut world);
    // Y cannot start on four hand-overs, and must be forced past C's.
    world.drop_if(move |packet| {
        packet.is_to(y)
            && [c, z].iter().any(|it| packet.is_from(*it))
            && matches!(packet.peer(), Some(Peer::HandOver(_)))
    });
    mark_and_start(&mut world, &[y], "0,1,3".parse().unwrap(), true);
    mark_and_start(&mut world, &[x, z], abc(), false);
    assert_revived(&mut world);
    assert_eq!(state(&world, y), done(&[]));
}

#[test]
fn pruned_history_is_copied_from_the_witnesses_even_by_one_that_has_lost_its_store() {
    let mut world = forgetful(2);
    let [a, .., x, _, _] = cast();
    save_in_both(&mut world, "old");
    world.run_for(ms(60_000));
    assert!(world.count(a, Event::HistoryPruned) > 0);
    save_in_both(&mut world, "new");
    lose_three(&mut world);
    world.set_store_aside(a);
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_revived(&mut world);
    assert!([a, x].iter().all(|it| world.count(*it, Event::FullCopy) > 0));
}

/// Commits a change, and returns when it begins.
fn amend(world: &mut World, edit: impl FnOnce(&mut Terms)) -> Timestamp {
    let mut terms = world.next_terms(world.now() + ms(500));
    edit(&mut terms);
    let done = world.commit(&world.propose(terms.clone()).submission(AUTHOR, world.now() + ms(2)));
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    world.run_until(|world| world.charter().version() == terms.version);
    world.inform(AUTHOR);
    terms.begins()
}

#[test]
fn a_revival_goes_through_a_keys_replacement_at_any_stage() {
    let [a, .., x, _, _] = cast();
    // A witness's successor is one too, once it has started.
    let cases = [0, 1_000, 2_500, 4_000, 10_000].map(|ms| (x, ms));
    for (seat, after_ms) in cases.into_iter().chain([(a, 0), (a, 1_000), (a, 10_000)]) {
        let mut world = two_shards();
        save_in_both(&mut world, "saved");
        let begins = amend(&mut world, |terms| World::replace_in(terms, seat));
        world.run_for((begins - ms(500) + ms(after_ms)).since(world.now()));
        lose_three(&mut world);
        world.run_for(ms(5_000));
        mark_and_start(&mut world, &cast(), abc(), false);
        let is_seated = world.run_within(ms(60_000), |world| world.is_seated(seat));
        assert!(is_seated, "{seat}, {after_ms} ms: {:?}", cast().map(|it| state(&world, it)));
        assert_revived(&mut world);
    }
}

#[test]
fn a_successor_that_has_never_started_is_no_witness() {
    let mut world = World::new(Setup::default());
    let [a, .., x, _, _] = cast();
    let waiting = drop_hand_overs_to(&mut world, a);
    amend(&mut world, |terms| World::replace_in(terms, a));
    world.run_until(|world| world.is_seated(a) && world.phase(a) == Some(Phase::Starting));
    world.run_for(ms(1_000));
    lose_three(&mut world);
    world.lift(waiting);
    mark_and_start(&mut world, &cast(), abc(), true);
    assert_none_starts(&mut world, &cast()[3..]);
    assert_eq!(state(&world, x), Revival::Waiting(Awaited::SoundWitness(a.seat)));
}

#[test]
fn either_half_of_a_split_is_revived_at_any_stage() {
    for shard in [SHARD, ELSEWHERE] {
        for after_ms in [0, 1_000, 2_500, 4_000, 30_000] {
            let mut world = forgetful(1);
            (0..8).for_each(|group| _ = save(&mut world, &format!("rec/r0/g{group}/k"), "old"));
            let begins = amend(&mut world, |terms| _ = World::split_in(terms, SHARD));
            world.run_for((begins - ms(500) + ms(after_ms)).since(world.now()));
            let replicas = Vec::from_iter(shard.replicas());
            replicas[3..].iter().for_each(|it| world.wipe(*it));
            world.run_for(ms(5_000));
            mark_and_start(&mut world, &replicas, abc(), false);
            assert_all_serve_within_a_minute(&mut world, &replicas);
            assert_revived(&mut world);
        }
    }
}

/// The runbook has every lost replica restore a backup, and two or three are sources enough for a copy.
#[test]
fn witnesses_do_not_make_up_from_restored_backups_for_what_they_have_lost() {
    for (backups, unmarked_ms, do_laggards_stay_up) in
        [(2, 0, false), (3, 0, false), (3, 20_000, false), (3, 20_000, true)]
    {
        let mut world = World::new(Setup::default());
        let [a, b, c, ..] = cast();
        let rules = [a, b].map(|it| world.isolate(it));
        let image = world.disk_image(c);
        save(&mut world, KEY, "in the backups");
        world.run_for(ms(15_000));
        let images = Vec::from_iter(cast()[3..][..backups].iter().map(|it| world.disk_image(*it)));
        save(&mut world, KEY, "on no disk");
        lose_three(&mut world);
        cast()[3..].iter().zip(&images).for_each(|(it, image)| world.restore(*it, image));
        world.roll_back(c, &image);
        let restarted = &cast()[if do_laggards_stay_up { 2 } else { 0 }..];
        restarted.iter().for_each(|it| world.restart(*it));
        rules.into_iter().for_each(|rule| world.lift(rule));
        world.run_for(ms(unmarked_ms));

        mark_and_start(&mut world, restarted, abc(), false);
        assert_none_starts(&mut world, &cast()[2..]);
        assert!(matches!(state(&world, c), Revival::Waiting(Awaited::SealedData(_))));
    }
}

/// Three of its peers are down, so the liar's list would be the third.
#[test]
fn a_list_that_never_ends_does_not_hold_up_a_forced_revival() {
    let (mut world, liar) = (two_shards(), replica(1, 0));
    world.corrupt(liar);
    ELSEWHERE.replicas().skip(3).for_each(|it| world.crash(it));
    world.rule(move |packet| {
        let is_liars = packet.is_from(liar);
        let (true, Message::Reply(Reply::Commits { page, .. })) = (is_liars, &mut packet.message)
        else {
            return Fate::Pass;
        };
        page.next = Some(page.from.next());
        Fate::Delay(ms(100))
    });
    lose_three(&mut world);
    mark_and_start(&mut world, &cast(), abc(), true);
    assert_all_serve_within_a_minute(&mut world, &cast());
    assert_eq!(state(&world, cast()[0]), done(&[Concern::Unchecked { shard: ELSEWHERE }]));
}

/// Of the three that answer at once, one lies and one has missed the commit.
#[test]
fn replicas_that_are_slow_to_answer_at_all_are_waited_for() {
    let (mut world, liar, laggard) = (two_shards(), replica(1, 0), replica(1, 1));
    let [a, b, c, ..] = cast();
    world.corrupt(liar);
    world.drop_if(move |packet| {
        packet.is_to(laggard)
            && !matches!(packet.request(), Some(Request::Health { .. } | Request::Commits { .. }))
    });
    [a, b].into_iter().for_each(|it| world.crash(it));
    let image = world.disk_image(c);
    let hidden = save_in_both(&mut world, "hidden");
    lose_three(&mut world);
    world.roll_back(c, &image);
    world.rule(move |packet| {
        let from = ELSEWHERE.replicas().position(|it| packet.is_from(it));
        match (from, &mut packet.message) {
            (Some(0), Message::Reply(Reply::Commits { page, .. })) => page.commits.clear(),
            (Some(3..), Message::Reply(Reply::Health { .. })) => return Fate::Delay(ms(4_000)),
            _ => {}
        }
        Fate::Pass
    });
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_eq!(refusal(&mut world, a), [missing(&hidden)]);
}

#[test]
fn a_liar_learns_only_what_touches_its_own_shard_whatever_range_it_asks_for() {
    let (mut world, liar) = (two_shards(), replica(1, 0));
    world.corrupt(liar);
    let mut shared = Vec::new();
    for (name, wait) in [("sealed", 10_000), ("unsealed", 0)] {
        save(&mut world, KEY, name);
        shared.push(SharedCommit::from(&save_in_both(&mut world, name)));
        world.run_for(ms(wait));
    }
    let times =
        [Timestamp(0), Timestamp(1), world.now(), Timestamp(u64::MAX - 1), Timestamp::NEVER];
    for (ts, until) in times.into_iter().flat_map(|ts| times.map(|until| (ts, until))) {
        let (mut next, mut listed) = (Some(Stamp { ts, ..Stamp::default() }), Vec::new());
        while let Some(from) = next {
            let request = Request::Commits { tag: 1, query: CommitsQuery { from, until } };
            for reply in world.ask(liar, cast()[0], request) {
                if let Reply::Commits { page, .. } = reply {
                    next = page.next;
                    listed.extend(page.commits);
                }
            }
        }
        assert!(listed.iter().eq(shared.iter().filter(|it| (ts..until).contains(&it.stamp.ts))));
    }
}

/// The shard is within its promises: X has lost its disk, and C lies. Y and Z have the commit that C hides.
#[test]
fn a_mark_changes_nothing_in_a_shard_that_has_lost_only_one_disk() {
    let [a, b, c, x, y, z] = cast();
    for silent in [None, Some(y), Some(z)] {
        let mut world = World::new(Setup::default());
        world.corrupt(c);
        let rules = [world.isolate(a), world.isolate(b)];
        let header = save(&mut world, KEY, "saved");
        world.wipe(x);
        rewrite_peer_from(&mut world, c, |peer| {
            if let Peer::HandOver(HandOver { listed, .. }) = peer {
                listed.clear();
            }
        });
        silent.into_iter().for_each(|it| world.crash(it));
        let slow = world.drop_if(move |packet| {
            let is_sound = packet.is_from(y) || packet.is_from(z);
            is_sound && matches!(packet.peer(), Some(Peer::HandOver(_)))
        });
        rules.into_iter().for_each(|rule| world.lift(rule));
        mark_and_start(&mut world, &[x], abc(), false);
        assert_none_starts(&mut world, &[x]);
        assert!(matches!(state(&world, x), Revival::Waiting(Awaited::Bystander(_))));
        world.lift(slow);
        world.heal();
        assert_revived(&mut world);
        assert_eq!(state(&world, x), Revival::Needless);
        assert_eq!(world.outcome(&header), Some(Decision::Commit));
    }
}

#[test]
fn a_lost_seat_that_claims_a_sound_log_holds_up_a_revival_only_until_it_is_forced() {
    let mut world = World::new(Setup::default());
    let [a, .., z] = cast();
    world.corrupt(z);
    lose_three(&mut world);
    rewrite_peer_from(&mut world, z, |peer| {
        if let Peer::Welcome(welcome) = peer {
            welcome.footing = Footing::Started;
        }
    });
    world.drop_if(move |it| it.is_from(z) && matches!(it.peer(), Some(Peer::HandOver(_))));
    world.start(z);
    let honest = &cast()[..5];
    mark_and_start(&mut world, honest, abc(), false);
    assert_none_starts(&mut world, &honest[3..]);
    assert!(
        honest.iter().any(|it| state(&world, *it) == Revival::Waiting(Awaited::Bystander(z.seat)))
    );
    mark_and_start(&mut world, honest, abc(), true);
    assert_revived(&mut world);
    assert_eq!(state(&world, a), done(&[]));
}

#[test]
fn the_check_does_not_go_through_what_another_shard_has_spilled_during_the_outage() {
    let hardware = Hardware { segment_records: 1_024, ..Hardware::default() };
    let mut world = World::new(Setup { shards: 2, hardware, ..Setup::default() });
    let (a, other) = (cast()[0], replica(1, 0));
    save_in_both(&mut world, "shared");
    lose_three(&mut world);
    let stranded = in_both(&mut world, "stranded");
    world.prepare(&stranded, ELSEWHERE.replicas());
    for round in 0..160 {
        let sent = [(); 16].map(|()| {
            let key = format!("rec/r1/g/{round}-{}", world.now().0);
            world.run_for(ms(1));
            let submission = world.put(AUTHOR, &key, "meanwhile");
            world.start_commit(&submission)
        });
        sent.into_iter().for_each(|ticket| assert_saved(&world.wait(ticket)));
    }
    world.run_for(ms(20_000));
    assert!(world.count(other, Event::Spilled) > 0);
    let pages = Rc::new(Cell::new(0));
    let counted = pages.clone();
    world.drop_if(move |packet| {
        let is_page = matches!(packet.reply(), Some(Reply::Commits { .. }));
        counted.update(|it| it + usize::from(is_page && packet.is_from(other) && packet.is_to(a)));
        false
    });
    mark_and_start(&mut world, &cast(), abc(), false);
    assert_revived(&mut world);
    assert!((1..=2).contains(&pages.get()), "{pages:?}");
}
