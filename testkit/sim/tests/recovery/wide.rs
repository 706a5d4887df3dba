//! A transaction that names many shards, and whose author leaves it to finishers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::Done;
use ledgerline_protocol::{
    Draft, Header, MemberId, Message, Reply, Request, ShardId, Submission, Write, encode,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Packet, Setup, Weather, World, ms, raw, replica};

use crate::script::*;

fn key_in(shard: u16) -> String {
    format!("rec/r{shard}/g/wide")
}

fn world_of(shards: u16) -> World {
    let mut world = World::new(Setup { shards, members: 8 + shards, ..Setup::default() });
    world.set_weather(Weather { latency: ms(5), ..Weather::default() });
    world.run_for(ms(1_000));
    world
}

/// Writes a key in every shard, and sends its parts only to those that are `shown` them.
fn leave(world: &mut World, shown: impl IntoIterator<Item = u16>) -> Header {
    let shards = world.charter().shards().map(|it| it.0);
    let writes = shards.map(|it| (key_in(it).into(), Write::Put("wide".into()))).collect();
    let Submission { header, parts } = world.build(OTHER, &Draft { writes, ..Draft::default() });
    for (shard, part) in shown.into_iter().map(|it| &parts[usize::from(it)]) {
        let prepare = Request::Prepare { header: header.clone(), part: part.clone() };
        shard.replicas().for_each(|to| world.send(raw(OTHER), to, prepare.clone()));
    }
    world.run_for(ms(8));
    header
}

/// Has a member in each of these shards write the key, and says how long it took until all had saved.
fn wait_in(world: &mut World, shards: impl IntoIterator<Item = u16>) -> Duration {
    let (began, mut waiting) = (world.now(), Vec::from_iter(shards));
    while !waiting.is_empty() {
        assert!(world.now() < began + ms(10_000), "the keys are still held in {waiting:?}");
        let start = |shard: &u16| {
            let write = world.put(MemberId(8 + shard), &key_in(*shard), "waited");
            world.start_commit(&write)
        };
        let mut tickets = Vec::from_iter(waiting.iter().map(start)).into_iter();
        waiting.retain(|_| {
            let done = world.wait(tickets.next().unwrap());
            !matches!(done, Done::Committed { .. })
        });
    }
    world.now().since(began)
}

fn is_finishing(packet: &Packet) -> bool {
    let is_about_one = match &packet.message {
        Message::Request(request) => request.header().is_some(),
        Message::Reply(reply) => matches!(
            reply,
            Reply::Ack(_) | Reply::Verdict { .. } | Reply::Outcome(_) | Reply::Lacks { .. }
        ),
        Message::Peer(_) => false,
    };
    is_about_one && packet.is_between_replicas()
}

/// The messages and the kilobytes that finishing one takes for each shard, with someone waiting in all of them.
fn cost_for_each_shard(width: u16, withheld: u16) -> (usize, usize) {
    const TRIES: usize = 8;
    let (mut world, cost) = (world_of(width), Rc::new(Cell::new((0, 0))));
    let counted = cost.clone();
    world.drop_if(move |packet| {
        if is_finishing(packet) {
            counted
                .update(|(messages, bytes)| (messages + 1, bytes + encode(&packet.message).len()));
        }
        false
    });
    for _ in 0..TRIES {
        leave(&mut world, 0..width - withheld);
        wait_in(&mut world, 0..width - withheld);
        world.run_for(ms(1_000));
    }
    let ((messages, bytes), shares) = (cost.get(), TRIES * usize::from(width));
    (messages / shares, bytes / shares / 1_000)
}

/// If every replica asked every other, each shard's share would double from 8 shards to 16.
#[test]
fn the_messages_that_finish_a_transaction_grow_only_as_its_width_does() {
    for withheld in [0, 1] {
        let costs = [8, 16].map(|width| cost_for_each_shard(width, withheld));
        println!("with {withheld} withheld: {costs:?}");
        let [(at_8, _), (at_16, _)] = costs;
        assert!(at_16 < at_8 * 3 / 2 && at_16 < 200, "{costs:?}");
    }
}

#[test]
fn a_waiter_in_the_last_shard_is_let_in_promptly_beside_any_liars() {
    for kind in LiarKind::ALL {
        let mut world = world_of(6);
        (0..6).for_each(|shard| world.lie(replica(shard, u64::from(shard)), kind));
        for _ in 0..6 {
            leave(&mut world, 0..6);
            let took = wait_in(&mut world, [5]);
            assert!(took < ms(150), "{took:?} beside {kind:?}");
            world.run_for(ms(1_000));
        }
        world.settle();
    }
}

#[test]
fn it_aborts_when_the_first_shard_was_never_sent_its_part() {
    let mut world = world_of(6);
    leave(&mut world, 1..6);
    let took = wait_in(&mut world, [5]);
    assert!(took < ms(500), "{took:?}");
    world.settle();
}

#[test]
fn another_shards_no_ends_it_although_the_first_shard_is_dead() {
    let mut world = world_of(6);
    ShardId(0).replicas().for_each(|it| world.crash(it));
    leave(&mut world, 2..6);
    let took = wait_in(&mut world, [5]);
    assert!(took < ms(2_000), "{took:?}");
}

#[test]
fn it_commits_although_the_first_shards_finishers_reach_no_one() {
    let mut world = world_of(6);
    world.drop_if(|packet| {
        packet.request().is_some() && ShardId(0).replicas().any(|it| packet.is_from(it))
    });
    leave(&mut world, 0..6);
    let took = wait_in(&mut world, [5]);
    assert!(took < ms(2_000), "{took:?}");
    assert_eq!(value_at(&mut world, replica(3, 0), &key_in(3)).as_deref(), Some("wide"));
}

#[test]
fn an_author_that_withholds_parts_of_wide_transactions_is_still_charged_for_its_stalls() {
    let mut world = world_of(6);
    for _ in 0..40 {
        leave(&mut world, [0, 5]);
        wait_in(&mut world, [5]);
        world.run_for(ms(600));
    }
    let is_charged = |it: &_| world.count(*it, Event::Stalled) > 0;
    assert!(ShardId(5).replicas().filter(is_charged).count() >= 5);
}

#[test]
fn an_inquiry_gets_the_ack_and_only_a_second_one_the_verdict() {
    let (mut world, [_, r, ..]) = (World::new(Setup::default()), cast());
    let header = save(&mut world, KEY, "saved");
    let answers = [(); 2].map(|()| {
        let replies = world.ask(raw(OTHER), r, Request::Inquire { header: header.clone() });
        let count = |is_it: fn(&&Reply) -> bool| replies.iter().filter(is_it).count();
        (count(|it| matches!(it, Reply::Ack(_))), count(|it| matches!(it, Reply::Verdict { .. })))
    });
    assert_eq!(answers, [(1, 0), (0, 1)]);
}
