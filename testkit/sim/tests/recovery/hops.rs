//! What a transaction costs when nothing is in its way: three one-way messages, and little else.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Draft, MemberId, Peer, ShardId, Write};
use ledgerline_sim::{Setup, Weather, World, ms, replica};

use crate::script::*;

/// Long beside the syncs and the ticks, so that a time can be read as a number of hops.
const HOP: Duration = ms(100);

/// In each of two shards, a liar is silent if anyone is `missing`, and a second replica is down if two are.
fn far_apart(missing: u64) -> World {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    world.set_weather(Weather { latency: HOP, ..Weather::default() });
    for shard in 0..2 {
        (0..missing.min(1)).for_each(|seat| world.take_over(replica(shard, seat)));
        (1..missing).for_each(|seat| world.crash(replica(shard, seat)));
    }
    world.run_for(ms(3_000));
    world
}

/// How it ends, and after how many hops, to a tenth.
fn commit(world: &mut World, keys: &[&str], write: Write) -> (Done, f64) {
    let writes = keys.iter().map(|key| ((*key).into(), write.clone())).collect();
    let began = world.now();
    let submission = world.build_at(AUTHOR, &Draft { writes, ..Draft::default() }, began);
    let done = world.commit(&submission);
    (done, (10.0 * world.now().since(began).div_duration_f64(HOP)).floor() / 10.0)
}

#[test]
fn a_commit_takes_three_hops_with_six_replicas_beside_a_silent_liar_and_with_four() {
    for missing in 0..=2 {
        let mut world = far_apart(missing);
        for keys in [&["rec/r0/g/alone"][..], &["rec/r0/g/across", "rec/r1/g/across"]] {
            let (done, hops) = commit(&mut world, keys, Write::Put("saved".into()));
            assert_saved(&done);
            assert_eq!(hops, 3.0, "{keys:?}, with {missing} missing");
        }
        world.settle();
    }
}

#[test]
fn so_does_an_abort() {
    for missing in 0..=2 {
        let mut world = far_apart(missing);
        let (done, hops) = commit(&mut world, &["rec/r0/g/x", "once/r1/g/x"], Write::Delete);
        assert!(matches!(done, Done::Aborted { .. }), "{done:?}");
        assert_eq!(hops, 3.0, "with {missing} missing");
        world.settle();
    }
}

#[test]
fn keys_are_free_at_once_in_one_shard_and_a_hop_later_across_two() {
    let mut world = far_apart(2);
    let working = |shard| Vec::from_iter(ShardId(shard).replicas().skip(2));
    commit(&mut world, &["rec/r0/g/alone"], Write::Delete);
    assert!(world.run_within(HOP / 10, |world| are_settled(world, &working(0))));
    commit(&mut world, &["rec/r0/g/across", "rec/r1/g/across"], Write::Delete);
    let all = [working(0), working(1)].concat();
    assert!(world.run_within(HOP + HOP / 10, |world| are_settled(world, &all)));
}

fn save_many_at_once(world: &mut World, count: u16) {
    let writes = (0..count).map(|it| world.put(MemberId(it % 8), &format!("rec/r0/g/{it}"), ""));
    let writes = Vec::from_iter(writes);
    let tickets = Vec::from_iter(writes.iter().map(|write| world.start_commit(write)));
    tickets.into_iter().for_each(|ticket| assert_saved(&world.wait(ticket)));
    world.run_for(ms(20));
}

#[test]
fn a_peer_gets_one_vote_and_one_ack_for_each_part_in_a_few_batches() {
    let (mut world, [_, _, a, b, ..]) = (World::new(Setup::default()), cast());
    let sent = Rc::new(Cell::new([0; 3]));
    let counted = sent.clone();
    world.drop_if(move |packet| {
        let [batches, statements, shows] = counted.get();
        counted.set(match packet.peer().filter(|_| packet.is_from(a) && packet.is_to(b)) {
            Some(Peer::Batch(it)) if !it.said.is_empty() => {
                [batches + 1, statements + it.said.len(), shows]
            }
            Some(Peer::Show { .. }) => [batches, statements, shows + 1],
            _ => [batches, statements, shows],
        });
        false
    });
    save_many_at_once(&mut world, 64);
    world.run_for(ms(1_000));
    let [batches, statements, shows] = sent.get();
    assert!(batches <= 4, "{batches} batches");
    assert_eq!((statements, shows), (2 * 64, 0));
}

/// Eight signatures with their paths would take over 3,000 bytes.
#[test]
fn certificates_and_verdicts_are_logged_as_the_batches_that_they_came_in() {
    let (mut world, [_, _, a, ..]) = (World::new(Setup::default()), cast());
    stop_seals(&mut world);
    let before = world.log_bytes(a);
    save_many_at_once(&mut world, 64);
    let each = (world.log_bytes(a) - before) / 64;
    assert!(each < 1_200, "{each} bytes for each transaction");
}
