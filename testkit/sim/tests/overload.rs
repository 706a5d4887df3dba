//! Ways in which being busy once made a replica busier still.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Draft, Header, Kind, MemberId, Peer, Phase, Query, Refusal, Reply, Request, ShardId, Stamp,
    TableTerms, Target, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Hardware, Setup, World, ms, raw, replica};

const SHARD: ShardId = ShardId(0);
const AUTHOR: MemberId = MemberId(6);
const OTHER: MemberId = MemberId(7);

fn with_slow_disks() -> World {
    let hardware = Hardware { background_read: ms(100), ..Hardware::default() };
    let private = TableTerms::new("own/{member}/{id}", Kind::Record, &["member"]);
    let tables = vec![private.read_by(&["{member}"]).written_by(&["{member}"])];
    World::new(Setup { hardware, tables, ..Setup::default() })
}

#[track_caller]
fn save(world: &mut World, keys: impl IntoIterator<Item = usize>) -> Header {
    let write = |number| (format!("rec/r0/g/{number}").into(), Write::Put("saved".into()));
    let draft = Draft { writes: keys.into_iter().map(write).collect(), ..Draft::default() };
    let submission = world.build(AUTHOR, &draft);
    let done = world.commit(&submission);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    submission.header
}

fn replies(world: &World, is_it: impl Fn(&Reply) -> bool) -> usize {
    world.inbox(raw(OTHER)).iter().filter_map(|it| it.reply()).filter(|it| is_it(it)).count()
}

#[test]
fn a_replica_whose_ticks_are_long_applies_as_fast_as_it_votes() {
    let mut world = World::new(Setup::default());
    let slow = replica(0, 0);
    for tick in 0..40 {
        // Each of its ticks takes in two slices' worth, in a handful of messages.
        world.pause(slow);
        for part in 4 * tick..4 * tick + 4 {
            save(&mut world, 512 * part..512 * (part + 1));
        }
        world.run_for(ms(200));
        world.resume(slow);
        let clock = world.health(slow).clock;
        world.run_until(|world| world.health(slow).clock > clock);
        let (ours, theirs) = (world.health(slow).applied, world.health(replica(0, 1)).applied);
        assert!(ours + 2 >= theirs, "it has applied {ours}, and its peers {theirs}");
    }
    assert_eq!(world.count(slow, Event::CaughtUp), 0);
    world.settle();
}

/// Each of the four that are left needs to hear all the others.
#[test]
fn a_backlog_of_a_peers_messages_costs_neither_of_them_its_lease() {
    let hardware = Hardware { job: ms(50), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let (slow, eager) = (replica(0, 0), replica(0, 1));
    world.corrupt(eager);
    [4, 5].into_iter().for_each(|seat| world.crash(replica(0, seat)));
    let fetch = Peer::Fetch { stamp: Stamp::default(), with_part: false };
    for _ in 0..200_000 {
        world.send(eager, slow, fetch.clone());
        world.run_for(ms(1) / 100);
        assert_eq!([slow, eager].map(|it| world.phase(it)), [Some(Phase::Serving); 2]);
    }
    world.settle();
}

#[test]
fn asking_twice_for_an_ack_that_is_on_its_way_starts_no_talk() {
    let mut world = World::new(Setup::default());
    let talk = world.hold_if(|packet| {
        matches!(packet.peer(), Some(Peer::Show { .. }))
            || packet.batch().is_some_and(|it| it.said.iter().any(|said| said.is_repeat))
    });
    let submission = world.put(AUTHOR, "rec/r0/g/x", "saved");
    let ticket = world.start_commit(&submission);
    for _ in 0..2 {
        let inquire = Request::Inquire { header: submission.header.clone() };
        SHARD.replicas().for_each(|replica| world.send(raw(AUTHOR), replica, inquire.clone()));
        world.run_for(ms(3));
    }
    assert!(matches!(world.wait(ticket), Done::Committed { .. }));
    world.run_for(ms(1_000));
    assert_eq!(world.held(talk), []);
    world.settle();
}

#[test]
fn old_epochs_are_read_back_on_the_side_once_each_and_a_few_at_a_time() {
    let mut world = with_slow_disks();
    let mut headers = Vec::new();
    for number in 0..10 {
        headers.push(save(&mut world, [number]));
        world.run_for(ms(1_000));
    }
    world.run_for(ms(20_000));

    for header in headers.iter().flat_map(|header| [header; 5]) {
        world.send(raw(OTHER), replica(0, 0), Request::Inquire { header: header.clone() });
    }
    let is_receipt = |reply: &Reply| matches!(reply, Reply::Sealed { .. });
    let is_throttled =
        |it: &Reply| matches!(it, Reply::Refused { refusal: Refusal::Throttled, .. });
    world.run_for(ms(50));
    assert_eq!((replies(&world, is_receipt), replies(&world, is_throttled)), (0, 6 * 5));
    world.run_for(ms(100));
    assert_eq!(replies(&world, is_receipt), 4 * 5);
    world.settle();
}

#[test]
fn cold_rows_are_fetched_together_for_those_who_may_read_them() {
    let mut world = with_slow_disks();
    let mut waves_for = |member, key: fn(u64) -> String, reads| {
        let before = world.count(replica(0, 0), Event::ReadAhead);
        for tag in 0..reads {
            let query = Query { target: Target::Key(key(tag).into()), at: None };
            world.send(raw(member), replica(0, 0), Request::Read { tag, query, full: true });
        }
        world.run_for(ms(5));
        world.count(replica(0, 0), Event::ReadAhead) - before
    };
    assert!((1..10).contains(&waves_for(AUTHOR, |it| format!("rec/r0/g/{it}"), 200)));
    assert_eq!(waves_for(AUTHOR, |it| format!("rec/r0/g/{it}"), 200), 0, "they are at hand");
    assert_eq!(waves_for(OTHER, |it| format!("own/m6/{it}"), 200), 0);
    assert_ne!(waves_for(AUTHOR, |it| format!("own/m6/{it}"), 200), 0);
    world.settle();
}

/// Saves a hundred transactions in two shards, and waits until they are sealed.
fn save_across(world: &mut World) {
    for number in 0..100 {
        let write = |shard| (format!("rec/r{shard}/g/{number}").into(), Write::Put("saved".into()));
        let draft = Draft { writes: [0, 1].map(write).into(), ..Draft::default() };
        let submission = world.build(AUTHOR, &draft);
        assert!(matches!(world.commit(&submission), Done::Committed { .. }));
        world.run_for(ms(20));
    }
    world.run_for(ms(5_000));
}

/// Peers are read before members, so it has the verdicts long before the author's parts and outcomes.
#[test]
fn a_replica_that_is_behind_with_a_members_messages_asks_no_other_shard() {
    let (mut world, slow) = (World::new(Setup { shards: 2, ..Setup::default() }), replica(0, 0));
    world.rule(move |it| match it.is_to(slow) && !it.is_between_replicas() {
        true => Fate::Delay(ms(1_500)),
        false => Fate::Pass,
    });
    save_across(&mut world);
    assert_eq!([Event::FinisherStarted, Event::CaughtUp].map(|it| world.count(slow, it)), [0, 0]);
    world.settle();
}

#[test]
fn a_replica_that_is_slow_to_read_its_peers_answers_is_sent_each_part_once() {
    let (mut world, slow) = (World::new(Setup { shards: 2, ..Setup::default() }), replica(0, 0));
    let parts = Rc::new(Cell::new(0));
    let counted = parts.clone();
    world.rule(move |it| {
        counted.set(counted.get() + usize::from(matches!(it.peer(), Some(Peer::Part { .. }))));
        match it.is_to(slow) {
            true => Fate::Delay(ms(if it.is_between_replicas() { 300 } else { 1_500 })),
            false => Fate::Pass,
        }
    });
    world.run_for(ms(2_000));
    save_across(&mut world);
    assert!(parts.get() <= 100, "{} parts for 100 transactions", parts.get());
    world.settle();
}
