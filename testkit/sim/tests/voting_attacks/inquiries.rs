//! Attempts to hold a key for longer by hindering its finishers: with decoys that fill their windows on inquiries,
//! with a transaction that is left to its first shard, and with a liar that withholds its echoes.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Draft, MemberId, ReplicaId, Request, Stamp, Submission, Version};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, Weather, World, ms, raw};

use crate::script::*;

/// How an author hinders one shard's verdict.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trick {
    /// Only so many replicas are sent the part.
    SentTo(usize),
    /// It cites a version that was never written, so all abstain.
    MadeUpVersion,
}

const NO_TRICK: Trick = Trick::SentTo(6);
const WITHHELD: Trick = Trick::SentTo(0);

fn world_of(shards: u16) -> World {
    let mut world = World::new(Setup { shards, members: 96, ..Setup::default() });
    world.set_weather(Weather { latency: ms(5), ..Weather::default() });
    world.run_for(ms(1_000));
    world
}

fn key(shard: u16, name: &str) -> String {
    format!("rec/r{shard}/g/{name}")
}

fn send(world: &mut World, it: &Submission, is_shown: impl Fn(&ReplicaId) -> bool) {
    for (shard, part) in &it.parts {
        let prepare = Request::Prepare { header: it.header.clone(), part: part.clone() };
        for to in shard.replicas().filter(&is_shown) {
            world.send(raw(it.header.author()), to, prepare.clone());
        }
    }
}

/// Writes the key of this `name` in every shard, plays a `trick` on the first, and leaves the rest to finishers.
fn desert(world: &mut World, author: MemberId, name: &str, trick: Trick) -> Stamp {
    let shards = world.charter().shards();
    let writes = shards.map(|it| (key(it.0, name).into(), put(""))).collect();
    let mut draft = Draft { writes, ..Draft::default() };
    if trick == Trick::MadeUpVersion {
        let made_up = Stamp { ts: world.now(), ..world.put(author, X, "").header.stamp() };
        draft.reads.insert(key(0, name).into(), Version::Written(made_up));
    }
    let deserted = world.build(author, &draft);
    let shown = if let Trick::SentTo(some) = trick { some } else { 6 };
    send(world, &deserted, |it| it.shard.0 > 0 || it.seat.index() < shown);
    deserted.header.stamp()
}

/// The second shard holds it and soon finishes it, since an accomplice waits for it there.
fn send_decoy(world: &mut World, trick: Trick) {
    let (name, turn) = (format!("decoy-{}", world.now().0), (world.now().0 / 2_000 % 32) as u16);
    let decoy = desert(world, MemberId(32 + turn), &name, trick);
    let wait = draft([], [(&key(1, &name), put(""))]);
    let waiter = world.build_at(MemberId(64 + turn), &wait, decoy.ts + ms(1));
    send(world, &waiter, |_| true);
}

/// For how long a deserted transaction keeps a write from a key of the last shard, while `meanwhile` runs every 2 ms.
fn hold(
    world: &mut World,
    author: MemberId,
    trick: Trick,
    meanwhile: impl Fn(&mut World),
) -> Duration {
    let wanted = key(world.charter().shards().len() as u16 - 1, "wanted");
    let began = desert(world, author, "wanted", trick).ts;
    world.run_for(ms(3));
    loop {
        let write = world.put(HONEST, &wanted, "next");
        let attempt = world.start_commit(&write);
        while world.done(attempt).is_none() {
            meanwhile(world);
            world.run_for(ms(2));
        }
        let took = world.now().since(began);
        if matches!(world.done(attempt), Some(Done::Committed { .. })) || took > ms(5_000) {
            return took;
        }
    }
}

/// Twelve holds by members that have their lock time, beside 500 decoys a second.
fn longest_hold_beside(decoys: Trick, trick: Trick) -> Duration {
    let (mut world, mut longest) = (world_of(2), ms(0));
    for author in (8..20).map(MemberId) {
        for _ in 0..100 {
            send_decoy(&mut world, decoys);
            world.run_for(ms(2));
        }
        longest = longest.max(hold(&mut world, author, trick, |it| send_decoy(it, decoys)));
    }
    // That would also spare their authors the charge for their lock time.
    let stuck: u64 = seats(1).iter().map(|it| world.count(*it, Event::Stuck)).sum();
    println!("{trick:?} beside {decoys:?}: held for {longest:?}, and {stuck} were stuck");
    assert_eq!(stuck, 0, "bug 521: transactions passed for stuck in healthy shards");
    longest
}

#[test]
fn decoys_that_replicas_abstain_on_do_not_keep_a_finisher_from_asking() {
    assert!(longest_hold_beside(Trick::MadeUpVersion, NO_TRICK) < ms(100), "bug 521");
}

#[test]
fn nor_from_finding_that_a_part_is_withheld() {
    assert!(longest_hold_beside(Trick::MadeUpVersion, WITHHELD) < ms(300), "bug 521");
}

#[test]
fn nor_do_decoys_that_only_some_replicas_have() {
    assert!(longest_hold_beside(Trick::SentTo(3), NO_TRICK) < ms(100));
}

const TRICKS: [Trick; 5] =
    [NO_TRICK, WITHHELD, Trick::SentTo(1), Trick::SentTo(3), Trick::MadeUpVersion];

#[test]
fn a_wide_transaction_holds_a_key_hardly_longer_than_a_narrow_one() {
    for trick in TRICKS {
        let [narrow, wide] = [4, 8].map(|it| hold(&mut world_of(it), ATTACKER, trick, |_| {}));
        assert!(wide < narrow + ms(50), "{trick:?}: {wide:?} against {narrow:?}");
    }
}

#[test]
fn a_liar_that_echoes_nothing_stretches_no_hold_even_beside_a_dead_replica() {
    for trick in TRICKS {
        let mut hindered = world_of(2);
        for [.., dead, liar] in [0, 1].map(seats) {
            hindered.crash(dead);
            hindered.take_over(liar);
        }
        hindered.run_for(ms(3_000));
        let [usual, took] =
            [world_of(2), hindered].map(|mut it| hold(&mut it, ATTACKER, trick, |_| {}));
        assert!(took < usual + ms(50), "{trick:?}: {took:?} against {usual:?}");
    }
}
