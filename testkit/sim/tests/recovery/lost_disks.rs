//! Attacks that get a replica to forget what it signed, and then to sign the opposite.

use std::sync::Arc;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Address, Contents, Draft, Header, Message, Net, Part, Peer, Phase, Request, ShardId, Shared,
    SignedBatch, Statement, TableId, Write, decode, encode, limits,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms, raw};

use crate::script::*;

/// A transaction that is saved by the narrowest margin, with R's vote and ack, and that no replica
/// knows the outcome of. C, D and L would abort it, and would seal its epoch without it.
fn saved_by_a_whisker(world: &mut World) -> Header {
    let [l, r, a, b, c, d] = cast();
    world.corrupt(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(world, &submission, &[c, d]);
    certify(world, &submission.header, Commit, &[r, a, b]);
    assert_eq!(world.outcome(&submission.header), Some(Commit));
    submission.header
}

/// Tries for R's no vote, its ack of a no, and its report.
fn tempt_r(world: &mut World, header: &Header) {
    let [l, r, ..] = cast();
    world.ask(raw(OTHER), r, Request::Inquire { header: header.clone() });
    world.ask(raw(AUTHOR), r, Request::Withdraw { header: header.clone() });
    world.back(l, header, 1, [r]);
    certify(world, header, Abort, &[r]);
    world.run_for(ms(3_000));
    assert!(said(world, r, header).iter().all(|it| it.decision() == Some(Commit)));
    assert!(!has_reported(world, r, header));
}

#[test]
fn attack_10_a_wiped_replica_signs_nothing_against_what_it_may_have_voted_on() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    world.run_for(ms(500));
    let header = saved_by_a_whisker(&mut world);
    world.wipe(r);
    start_and_await(&mut world, r);

    tempt_r(&mut world, &header);
    world.settle();
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"));
}

#[test]
fn attack_11_a_replica_acks_only_once_its_clock_has_reached_the_timestamp() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.set_clock(r, -200);
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    world.corrupt(l);
    world.stall(&submission, [l, a, b, c, d]);
    certify(&mut world, header, Commit, &[r]);

    world.run_for((header.ts() + ms(199)).since(world.now()));
    assert!(world.acks_of(r, header).is_empty());
    world.run_for(ms(5) + world.hop());
    assert_eq!(world.acks_of(r, header), [0]);
    world.settle();
}

#[test]
fn attack_11_the_fence_covers_what_a_fast_clock_signed_ahead_of_time() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    stop_seals(&mut world);
    world.set_clock(r, 240);
    world.run_for(ms(500));
    let draft =
        Draft { writes: [(KEY.into(), Write::Put("early".into()))].into(), ..Draft::default() };
    let mut submission = world.build_at(AUTHOR, &draft, world.now() + ms(230));
    let (header, (_, part)) = (submission.header, submission.parts.remove(0));
    world.ask(raw(AUTHOR), r, Request::Prepare { header: header.clone(), part });
    assert_eq!(world.vote(r, &header), Some(Commit));

    world.wipe(r);
    world.set_clock(r, 0);
    assert!(world.now() + ms(200) < header.ts(), "to every clock it is still in the future");
    start_and_await(&mut world, r);
    assert!(world.health(r).fence >= header.ts(), "it may vote again");
    world.settle();
}

#[test]
fn attack_16_a_proof_that_no_one_was_shown_survives_a_power_cut_everywhere() {
    let [l, r, a, b, c, d] = cast();
    for (voters, all) in [(&[l, r, a, b, c, d][..], true), (&[r, a, b, c, d], false)] {
        let mut world = World::new(Setup::default());
        if !all {
            world.take_over(l);
        }
        let secrecy = world.withhold(|packet, claim| {
            matches!(packet.to, Address::Replica(_)) && !matches!(claim, Statement::Vote { .. })
        });
        let header = save(&mut world, KEY, "saved");
        voters.iter().for_each(|replica| world.crash(*replica));
        world.lift(secrecy);

        voters.iter().for_each(|replica| world.start(*replica));
        world.run_until_sealed(header.ts());
        for replica in voters {
            assert_eq!(value_at(&mut world, *replica, KEY).as_deref(), Some("saved"));
        }
        world.settle();
    }
}

#[test]
fn attack_30_a_position_from_before_a_wipe_does_not_prove_a_later_disk_old() {
    let mut world = World::new(Setup::default());
    let [l, r, ..] = cast();
    world.corrupt(l);
    world.run_for(ms(1_000));

    // R's last start before the wipe is on a fast clock, and only L hears of it.
    let unheard = world
        .drop_if(move |packet| packet.is_from(r) && !packet.is_to(l) && packet.batch().is_some());
    world.set_clock(r, 240);
    world.restart(r);
    world.run_until(|world| has_started(world, r));
    world.run_for(ms(20));
    let batch = world.inbox(l).iter().rev().find_map(|it| it.batch().filter(|_| it.is_from(r)));
    let batch = Arc::new(batch.unwrap().clone());
    let secret =
        SignedBatch::new(r.seat, batch.clone()).signed(Statement::Position(batch.position));
    world.wipe(r);
    world.set_clock(r, 0);
    world.lift(unheard);
    let discretion = world.drop_if(move |packet| packet.is_from(l) && packet.is_to(r));
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FoundStale), 1);

    world.lift(discretion);
    rewrite_peer_from(&mut world, l, move |peer| {
        if let Peer::Welcome(welcome) = peer {
            welcome.position = secret.clone();
        }
    });
    world.crash(r);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FoundStale), 1);
    world.settle();
}

#[test]
fn a_replica_does_not_serve_until_its_hand_over_is_durable() {
    // Each of these comes at another moment between two heartbeats, which sync the log too.
    for late_ms in (0..200).step_by(40) {
        let mut world = World::new(Setup::default());
        let [_, r, ..] = cast();
        stop_finishers(&mut world);
        let undecided = world.put(AUTHOR, KEY, "undecided");
        world.prepare(&undecided, cast());
        let held = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::HandOver(_))));
        world.wipe(r);
        world.start(r);
        world.run_until(|world| world.held(held).len() >= 5);
        world.run_for(ms(late_ms));
        world.lift(held);
        world.run_until(|world| has_started(world, r));
        // Time for a sync that has begun to end.
        world.run_for(ms(10));
        world.crash(r);
        start_and_await(&mut world, r);
        assert_eq!(world.count(r, Event::FoundStale), 1, "{late_ms} ms late");
        world.settle();
    }
}

#[test]
fn attack_30_a_position_that_the_liar_made_up_proves_nothing() {
    let mut world = World::new(Setup::default());
    let [l, r, ..] = cast();
    world.lie(l, LiarKind::Forge);
    world.run_for(ms(1_000));
    world.crash(r);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FoundStale), 0);
    world.settle();
}

#[test]
fn attack_34_what_was_handed_over_outlives_the_start_that_took_it() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    world.run_for(ms(500));
    let header = saved_by_a_whisker(&mut world);
    world.wipe(r);
    start_and_await(&mut world, r);
    world.run_for(ms(500));
    world.crash(r);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FoundStale), 1, "the second time, its disk is current");
    tempt_r(&mut world, &header);
    world.settle();
}

#[test]
fn attack_35_a_replica_that_hears_no_peers_signs_nothing_that_a_rollback_could_make_it_contradict()
{
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let cut = world.drop_if(move |packet| packet.involves(r) && packet.is_between_replicas());
    let image = world.disk_image(r);
    world.run_for(ms(1_000));
    let closed = world.health(r).closed;
    for _ in 0..60 {
        let submission = world.put(AUTHOR, KEY, "unheard");
        world.prepare(&submission, [r]);
        world.run_for(ms(1_000));
        assert_ne!(world.vote(r, &submission.header), Some(Commit));
    }
    assert_eq!(value_at(&mut world, r, "rec/r0/g/y"), None, "nor does it answer reads");
    assert_eq!(world.health(r).closed, closed);

    world.roll_back(r, &image);
    world.lift(cut);
    start_and_await(&mut world, r);
    world.settle();
}

#[test]
fn attack_36_a_crash_loop_does_not_carry_an_old_disk_past_its_own_position() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let image = world.disk_image(r);
    world.run_for(ms(500));
    let header = saved_by_a_whisker(&mut world);
    world.roll_back(r, &image);

    let cut = world.isolate(r);
    for _ in 0..10 {
        world.restart(r);
        world.run_for(ms(2_000));
    }
    world.lift(cut);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FoundStale), 1);
    tempt_r(&mut world, &header);
    world.settle();
}

#[test]
fn attack_36_empty_disks_do_not_wait_for_each_other_at_first_boot() {
    let mut world = World::booting(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    let serving = |world: &World| honest.iter().all(|it| world.phase(*it) == Some(Phase::Serving));
    assert!(world.run_within(ms(1_000), |world| honest.iter().all(|it| has_started(world, *it))));
    assert!(world.run_within(ms(1_600), serving));
    assert_eq!(honest.map(|replica| world.count(replica, Event::FoundStale)), [0; 5]);
    save(&mut world, KEY, "saved");
    world.settle();
}

/// The request for a vote that has the most fields of any that can be delivered. Nearly all are
/// nets of other shards, which the first cannot check.
fn prepare_with_most_fields(world: &mut World) -> Request {
    let honest = world.put(OTHER, "rec/r0/g/y", "");
    let with_nets = |count| {
        let of_table = |table| {
            (1..4).map(move |shard| Net { table: TableId(table), shard: ShardId(shard), amount: 0 })
        };
        let entries = (0..=u16::MAX).flat_map(of_table).take(count).collect();
        let part = Part::new(Contents {
            shared: Shared { nets: entries, ..Shared::default() },
            ..Contents::clone(&honest.parts[0].1)
        });
        let digests = world.charter().shards().map(|shard| (shard, part.digest())).collect();
        let (consortium, ts) = (world.charter().consortium(), honest.header.ts());
        let header = Header::new((consortium, 1), OTHER, ts, digests, part.shared.digest());
        Request::Prepare { header, part: Arc::new(part) }
    };
    let fits = |it: &Request| decode::<Message>(&encode(&Message::Request(it.clone()))).is_ok();
    let counts = Vec::from_iter(0..limits::FRAME_FIELDS / 3);
    with_nets(counts.partition_point(|count| fits(&with_nets(*count))) - 1)
}

/// A vote's record has a few more fields than its request.
#[test]
fn a_member_cannot_put_in_every_log_a_vote_that_cannot_be_read_back() {
    let mut world = World::new(Setup { shards: 4, ..Setup::default() });
    save(&mut world, KEY, "saved");
    let request = prepare_with_most_fields(&mut world);
    cast().into_iter().for_each(|replica| world.send(raw(OTHER), replica, request.clone()));
    world.run_for(ms(20));

    cast().into_iter().for_each(|replica| world.crash(replica));
    cast().into_iter().for_each(|replica| world.start(replica));
    world.run_for(ms(10_000));
    for replica in cast() {
        assert_eq!(world.phase(replica), Some(Phase::Serving));
        assert_eq!(value_at(&mut world, replica, KEY).as_deref(), Some("saved"));
    }
    world.settle();
}
