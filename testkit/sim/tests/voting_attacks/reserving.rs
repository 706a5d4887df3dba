//! A key's writer tries to keep it from being read, without ever writing it.

use std::sync::Arc;

use ledgerline_commit::Done;
use ledgerline_protocol::{Check, Decision, Draft, ReplicaId, Request, Timestamp, Version};
use ledgerline_replica::Event;
use ledgerline_sim::{World, ms, raw};

use super::one_shard;
use crate::script::*;

/// It leaves a mark on the key, and has a write of its own turned away by that mark.
#[test]
fn a_key_can_be_read_although_its_writer_keeps_reserving_it() {
    let mut world = one_shard().0;
    let mut reader = draft([], [(Y, put(""))]);
    reader.reads.insert(X.into(), Version::Absent);
    let (mut saved, mut cleared) = (0, 0);
    for tag in 0..40 {
        let before_the_mark = world.now();
        world.run_for(ms(2));
        let check = Arc::new(Check::new(world.now(), reader.reads.clone(), Vec::new()));
        let mark = Request::Check { tag, round: 0, check };
        seats(0).into_iter().for_each(|to| world.send(raw(ATTACKER), to, mark.clone()));
        world.run_for(ms(2));
        let late = world.build_at(ATTACKER, &draft([], [(X, put(""))]), before_the_mark);
        world.prepare(&late, seats(0));
        assert!(seats(0).iter().all(|it| world.vote(*it, &late.header) == Some(Decision::Abort)));

        world.set_deadline(HONEST, ms(400));
        let attempt = world.build(HONEST, &reader);
        saved += u32::from(matches!(world.commit(&attempt), Done::Committed { .. }));
        cleared += u32::from(world.check(HONEST, &reader).is_ok());
        world.run_for((late.header.ts() + ms(750)).since(world.now()));
    }
    let charged = world.count(seats(0)[0], Event::Stalled);
    assert!(
        saved > 0 && cleared > 0,
        "in 30 s, {saved} of 40 readers were saved, {cleared} of 40 checks were cleared, \
         and the writer was charged {charged} times"
    );
}

fn reserve(world: &mut World, reader: &Draft, at: ReplicaId) {
    let before_the_mark = world.now();
    world.run_for(ms(2));
    let check = Arc::new(Check::new(world.now(), reader.reads.clone(), Vec::new()));
    world.ask(raw(ATTACKER), at, Request::Check { tag: 0, round: 0, check });
    let late = world.build_at(ATTACKER, &draft([], [(X, put(""))]), before_the_mark);
    world.prepare(&late, [at]);
}

/// Beside a liar two at a time would do, and each of them is left alone in between.
#[test]
fn nor_can_its_writer_keep_it_from_readers_by_reserving_it_at_one_pair_of_replicas_after_another() {
    let (mut world, seats) = one_shard();
    let reader = draft([(X, Version::Absent)], []);
    let (began, mut cleared) = (world.now(), Vec::<Timestamp>::new());
    world.set_deadline(HONEST, ms(100));
    for pair in seats.chunks(2).cycle().take(60) {
        let next = world.now() + ms(950);
        pair.iter().for_each(|at| reserve(&mut world, &reader, *at));
        while world.now() + ms(150) < next {
            let is_cleared = world.check(HONEST, &reader).is_ok();
            cleared.extend(is_cleared.then(|| world.now()));
            world.run_for(ms(20));
        }
        world.run_for(next.since(world.now()));
    }
    assert!(cleared.first().is_some_and(|first| first.since(began) < ms(10_000)));
    cleared.push(world.now());
    let longest = cleared.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap();
    assert!(longest < ms(3_200), "none was cleared for {longest:?}");
}
