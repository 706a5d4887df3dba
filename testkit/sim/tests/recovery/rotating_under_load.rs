//! Two disks are lost around the rotation of a key, while transactions cross two shards.

use std::panic::catch_unwind;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Decision, Draft, MemberId, Peer, Phase, ReplicaId, Request, Submission, Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Dice, Packet, Setup, World, ms, raw};

use crate::script::*;

/// Returns when the third seat's new key begins. By then every replica has applied a write.
fn rotating(seed: u64) -> (World, Timestamp) {
    let mut world = World::new(Setup { seed, shards: 2, ..Setup::default() });
    save(&mut world, KEY, "saved");
    world.run_until_sealed(world.now());
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, cast()[2]);
    let begins = terms.begins();
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    (world, begins)
}

fn crossing(world: &mut World, author: MemberId, number: u64) -> Submission {
    let write = |it| (format!("rec/r{it}/g/{number}").into(), Write::Put("crossing".into()));
    world.build(author, &Draft { writes: [0, 1].map(write).into(), ..Draft::default() })
}

fn prepare_and_desert(world: &mut World, it: &Submission, mut at: impl FnMut(ReplicaId) -> bool) {
    for (shard, part) in &it.parts {
        let prepare = Request::Prepare { header: it.header.clone(), part: part.clone() };
        for to in shard.replicas().filter(|it| at(*it)) {
            world.send(raw(it.header.author()), to, prepare.clone());
        }
    }
}

#[track_caller]
fn assert_recovers(world: &mut World) {
    world.heal();
    let is_back = |world: &World| {
        cast().iter().all(|it| world.is_seated(*it) && world.phase(*it) == Some(Phase::Serving))
    };
    world.run_within(ms(120_000), is_back);
    world.settle();
    assert!(is_back(world));
    assert_eq!(value_at(world, cast()[0], KEY).as_deref(), Some("saved"));
}

/// No one lies.
fn lose_two_disks_amid_faults(seed: u64) {
    let ((mut world, begins), mut dice) = (rotating(seed), Dice::new(seed));
    let (rotated, all) = (cast()[2], Vec::from_iter(world.charter().replicas()));
    let (mut spared, mut rules) = (cast().to_vec(), Vec::new());
    let first = dice.within(0..=90);
    let second = first + dice.pick(&[0, 0, 1, 5, 25]);
    let (cuts, unrest) = (dice.pick(&[0.0, 0.02, 0.06]), dice.pick(&[0.0, 0.05, 0.2]));
    world.run_for((begins - ms(600)).since(world.now()));
    let mut was_seated = false;
    for step in 0..120 {
        let (author, number) = (MemberId(dice.within(0..=5) as u16), dice.within(0..=200));
        if dice.chance(0.5) {
            let submission = crossing(&mut world, author, number);
            if dice.chance(0.5) {
                world.start_commit(&submission);
            } else {
                let (here, there) = (dice.pick(&[0.0, 0.5, 0.9]), dice.pick(&[0.0, 0.5, 1.0]));
                let share = |it: ReplicaId| if it.shard == SHARD { here } else { there };
                prepare_and_desert(&mut world, &submission, |it| {
                    it == rotated || dice.chance(share(it))
                });
            }
        }
        if dice.chance(unrest) {
            let (any, kind) = (dice.pick(&all), dice.index(6));
            let (one, share) = (dice.pick(&[rotated, any]), dice.pick(&[0.3, 1.0]));
            let mut luck = dice.fork();
            let is_of_its_kind = move |it: &Packet| match kind {
                0 => it.is_from(one) && it.request().is_some(),
                1 => it.is_to(one),
                2 => it.is_from(one),
                3 => it.is_to(one) && matches!(it.peer(), Some(Peer::Seal(_) | Peer::Report(_))),
                4 => matches!(it.peer(), Some(Peer::Outcome { .. })),
                _ => it.request().is_some() && is_from_the_shard(it),
            };
            rules.push(world.drop_if(move |it| is_of_its_kind(it) && luck.chance(share)));
        }
        if !rules.is_empty() && dice.chance(0.08) {
            world.lift(rules.swap_remove(dice.index(rules.len())));
        }
        let has_just_left = !was_seated && world.is_seated(rotated);
        was_seated |= has_just_left;
        if dice.chance(if has_just_left { 0.5 } else { cuts }) {
            let one = dice.index(all.len());
            for replica in dice.pick(&[&all[..], &all[..6], &all[6..], &all[one..=one]]) {
                if dice.chance(0.5) {
                    world.crash(*replica)
                } else {
                    world.crash_untidily(*replica)
                }
            }
        }
        for _ in [first, second].into_iter().filter(|it| *it == step) {
            let lost = spared.swap_remove(dice.index(spared.len()));
            if dice.chance(0.7) { world.wipe(lost) } else { world.damage_log(lost) }
        }
        all.iter().filter(|_| dice.chance(0.4)).for_each(|replica| world.start(*replica));
        world.run_within(dice.up_to(ms(60)), |world| !was_seated && world.is_seated(rotated));
    }
    world.run_for(dice.pick(&[ms(0), ms(0), ms(5_000)]));
    assert_recovers(&mut world);
}

fn is_from_the_shard(packet: &Packet) -> bool {
    cast().into_iter().any(|it| packet.is_from(it))
}

#[test]
fn a_shard_survives_two_lost_disks_around_a_rotation_amid_power_cuts_and_lost_messages() {
    let fails = |seed: &u64| catch_unwind(|| lose_two_disks_amid_faults(*seed)).is_err();
    assert_eq!(Vec::from_iter((0..12).filter(fails)), [0; 0]);
}

/// The old key holds `count` transactions, and hears no outcome until the other shard has turned it away.
fn strand(count: u64, is_held_by_all: bool, meanwhile: fn(&mut World)) -> Vec<Option<Decision>> {
    let ((mut world, begins), [one, other, rotated, ..]) = (rotating(0), cast());
    world.run_for((begins - ms(50)).since(world.now()));
    let finisher = world.drop_if(move |it| it.is_from(rotated) && it.request().is_some());
    let news = drop_peer_to(&mut world, rotated, |it| matches!(it, Peer::Outcome { .. }));
    let build = |number| crossing(&mut world, MemberId(number as u16 % 8), number);
    let stranded = Vec::from_iter((0..count).map(build));
    for submission in &stranded {
        prepare_and_desert(&mut world, submission, |it| it == rotated || is_held_by_all);
    }
    world.run_for(ms(20));
    for replica in [one, other] {
        world.wipe(replica);
        world.start(replica);
    }
    world.run_for(ms(5_000));
    [finisher, news].into_iter().for_each(|rule| world.lift(rule));
    meanwhile(&mut world);
    assert_recovers(&mut world);
    stranded.iter().map(|it| world.outcome(&it.header)).collect()
}

#[test]
fn an_old_key_that_is_turned_away_elsewhere_learns_of_commits_too() {
    assert_eq!(strand(8, true, |_| {}), [Some(Decision::Commit); 8]);
}

#[test]
fn and_of_hundreds_of_aborts() {
    strand(600, false, |_| {});
}

#[test]
fn also_if_its_peers_restart_as_they_finish_for_it() {
    strand(8, false, |world| {
        let unheard = world.drop_if(|it| {
            let leaves = cast().into_iter().all(|to| !it.is_to(to));
            leaves && is_from_the_shard(it) && it.request().is_some()
        });
        world.run_for(ms(20_000));
        cast()[3..].iter().for_each(|replica| world.restart(*replica));
        world.lift(unheard);
    });
}

#[test]
fn and_long_after_the_other_shard_has_sealed_them() {
    strand(8, false, |world| {
        cast().into_iter().for_each(|replica| world.crash(replica));
        world.run_for(ms(700_000));
    });
}

/// It asks about 5,000 a second that it has made up in an honest member's name, and about that member's real ones.
#[test]
fn a_lying_old_key_holds_up_no_one_by_what_it_has_its_peers_finish() {
    let ((mut world, begins), [.., peer], liar) = (rotating(0), cast(), cast()[2]);
    world.corrupt(liar);
    world.run_for((begins - ms(300)).since(world.now()));
    let made_up = Vec::from_iter((0..10_000).map(|it| crossing(&mut world, AUTHOR, 1_000 + it)));
    let deserted = crossing(&mut world, OTHER, 0);
    world.run_for(ms(250));
    let late = crossing(&mut world, OTHER, 1);
    [&deserted, &late].into_iter().for_each(|it| prepare_and_desert(&mut world, it, |_| true));
    let mut tickets = Vec::new();
    for (number, batch) in (2..).zip(made_up.chunks(100)) {
        let real = crossing(&mut world, AUTHOR, number);
        tickets.push(world.start_commit(&real));
        for Submission { header, .. } in batch.iter().chain([&real]) {
            for to in liar.peers() {
                world.send(liar, to, Request::Inquire { header: header.clone() });
            }
        }
        world.run_for(ms(20));
    }
    assert!(world.count(peer, Event::FinisherStarted) < 100);
    assert!(tickets.iter().all(|it| matches!(world.done(*it), Some(Done::Committed { .. }))));
    let next_seal = ms(1_000) + world.charter().timing().epoch();
    assert!(world.run_within(next_seal, |world| world.is_seated(liar)));
    world.settle();
}
