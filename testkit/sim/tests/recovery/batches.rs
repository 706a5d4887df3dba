//! What a liar's batches can make a replica keep, log or verify, and what a spill must not forget of them.

use ledgerline_protocol::{
    Batch, Digest, Hasher, MemberId, Peer, Position, ReplicaId, Reply, Request, Said, Show, Stamp,
    Statement, Step, Timestamp, Timing, TransactionId,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, Weather, World, ms, raw};

use crate::rounds::{divide, hush};
use crate::script::*;

/// No votes on transactions that do not exist.
fn made_up(ts: Timestamp, numbers: std::ops::Range<u32>, is_held: bool) -> Vec<Said> {
    let said = |number| {
        let stamp = Stamp { ts, id: TransactionId(Hasher::new("made up").with(&number).finish()) };
        Said { stamp, round: 1, step: Step::Vote, reason: None, is_held, is_repeat: false }
    };
    numbers.map(said).collect()
}

/// How many more transactions `to` has once the liar has said all this.
fn kept_of(world: &mut World, to: ReplicaId, said: Vec<Said>) -> u64 {
    let (before, batch) = (world.health(to).transactions, world.batch_of(cast()[0], said));
    world.send(cast()[0], to, batch);
    world.run_for(ms(2));
    world.health(to).transactions - before
}

#[test]
fn a_peer_has_one_budget_for_the_stamps_that_it_holds_and_one_for_the_rest() {
    let (mut world, [l, _, a, ..]) = (World::new(Setup::default()), cast());
    world.take_over(l);
    let now = world.now();
    assert_eq!(kept_of(&mut world, a, made_up(now, 0..16_000, false)), 1_000);
    assert_eq!(kept_of(&mut world, a, made_up(now, 16_000..32_000, true)), 10_000);
    save(&mut world, KEY, "saved");
}

#[test]
fn stamps_that_are_far_ahead_or_sealed_are_dropped() {
    let (mut world, [l, _, a, ..]) = (with_a_sealed_record(), cast());
    world.take_over(l);
    let sealed = world.charter().end_of(world.health(a).applied) - ms(1);
    for ts in [world.now() + ms(60_000), sealed] {
        assert_eq!(kept_of(&mut world, a, made_up(ts, 0..100, true)), 0);
    }
}

/// The author's link to A is slow, so every part is named to it first by a peer, and always by the same one.
#[test]
fn a_peer_whose_votes_overtake_the_parts_never_runs_out_of_budget() {
    let (mut world, a) = (World::new(Setup { members: 100, ..Setup::default() }), cast()[2]);
    let nearest = cast()[3];
    world.rule(move |packet| match packet.request() {
        Some(Request::Prepare { .. }) if packet.is_to(a) => Fate::Delay(ms(10)),
        None if packet.is_to(a) && !packet.is_from(nearest) => Fate::Delay(ms(5)),
        _ => Fate::Pass,
    });
    for number in 0..16_000 {
        let write = world.put(MemberId(number % 100), &format!("rec/r0/g/{number}"), "");
        world.start_commit(&write);
        if number % 100 == 99 {
            world.run_for(ms(2));
        }
    }
    world.run_for(ms(100));
    assert_eq!(world.count(a, Event::PeerThrottled), 0);
}

/// What A logs for a write that needs the liar's vote and ack, if their batches have so much `padding`.
fn logged_beside(padding: impl Fn(&mut Batch)) -> usize {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.corrupt(l);
    world.withhold(move |packet, _| [l, c, d].iter().any(|it| packet.is_from(*it)));
    let (submission, before) = (world.put(AUTHOR, KEY, "saved"), world.log_bytes(a));
    let stamp = submission.header.stamp();
    for step in [Step::Vote, Step::Ack] {
        let viewpoint = world.viewpoint_of(l, stamp.ts);
        let position = Position { start: viewpoint.start_of(l.seat), sequence: 0 };
        let said = Said { stamp, round: 0, step, reason: None, is_held: true, is_repeat: false };
        let mut batch = Batch { said: vec![said], ..Batch::new(viewpoint, position) };
        padding(&mut batch);
        let batch = world.signer(l, stamp.ts).sign_batch(batch).batch().clone();
        [r, a, b].into_iter().for_each(|to| world.send(l, to, Peer::Batch(batch.clone())));
    }
    world.prepare(&submission, [r, a, b]);
    assert!(world.acks_of(a, &submission.header) == [0] && are_settled(&world, &[a]));
    world.log_bytes(a) - before
}

#[test]
fn a_padded_batch_is_not_logged() {
    let leaves = |batch: &mut Batch| {
        batch.other_leaves =
            Vec::from_iter((0..10_000).map(|it: u32| Hasher::new("").with(&it).finish()));
    };
    let copies = |batch: &mut Batch| batch.said = batch.said.repeat(10_000);
    let plain = logged_beside(|_| {});
    for padded in [logged_beside(leaves), logged_beside(copies)] {
        assert!(padded < plain + 2_000, "{padded} bytes, against {plain}");
    }
}

#[test]
fn a_flood_of_batches_buys_only_so_many_verifications() {
    let (mut world, [l, _, a, ..]) = (World::new(Setup::default()), cast());
    world.take_over(l);
    let (before, viewpoint) = (world.health(a).verifications, world.viewpoint_of(l, world.now()));
    let (signer, start) = (world.signer(l, world.now()), viewpoint.start_of(l.seat));
    for number in 0..5_000_u32 {
        let other_leaves: Vec<Digest> = vec![Hasher::new("").with(&number).finish()];
        let batch =
            Batch { other_leaves, ..Batch::new(viewpoint, Position { start, sequence: 0 }) };
        world.send(l, a, Peer::Batch(signer.sign_batch(batch).batch().clone()));
    }
    save(&mut world, KEY, "saved");
    let spent = world.health(a).verifications - before;
    assert!((400..600).contains(&spent), "{spent} verifications");
}

/// Epochs are short, and none is sealed, so a replica soon spills all that it may.
fn spilling() -> World {
    let timing = Timing { epoch_ms: 100, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    stop_seals(&mut world);
    world.run_for(ms(3_000));
    world
}

#[test]
fn a_replica_that_spills_an_entry_between_its_peers_acks_still_counts_them() {
    let (mut world, [l, r, a, b, c, d]) = (spilling(), cast());
    drop_peer_to(&mut world, b, |peer| matches!(peer, Peer::Show { .. }));
    let acks = [r, a, c, d].map(|peer| {
        world.hold_if(move |packet| {
            let is_ack = |claim: &Statement| matches!(claim, Statement::Ack { .. });
            packet.is_from(peer) && packet.is_to(b) && packet.claims().iter().any(is_ack)
        })
    });
    world.withhold(move |packet, _| packet.is_to(b));
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, [l, r, a, c, d]);
    for held in acks {
        assert_eq!(world.health(b).transactions, 0);
        world.lift(held);
        world.run_for(ms(2_500));
    }
    assert!(world.count(b, Event::Spilled) >= 3);
    let replies = world.ask(raw(OTHER), b, Request::Inquire { header: submission.header });
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Verdict { .. })), "{replies:?}");
    world.settle();
}

#[test]
fn a_replica_that_spills_an_entry_during_its_wait_still_gives_the_round_up() {
    let (mut world, [l, r, a, b, c, _]) = (spilling(), cast());
    world.corrupt(l);
    world.set_weather(Weather { latency: ms(100), ..Default::default() });
    world.run_for(ms(2_000));
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    hush(&mut world);
    world.drop_if(|packet| packet.is_between_replicas() && packet.request().is_some());
    world.prepare(&submission, [r, a, c]);
    world.run_for(ms(3_000));

    world.show_votes(l, header, 0, [b]);
    world.run_until(|world| world.acks_of(b, header) == [0]);
    assert!(world.run_within(ms(500), |world| world.health(b).transactions == 0));
    assert!(world.run_within(ms(1_500), |world| world.votes_of(b, header) == [2]));
    world.settle();
}

/// B has the verdict, has not acked, holds nothing, and is the fourth.
#[test]
fn four_decide_although_the_one_that_knows_the_verdict_has_spilled_it() {
    let (mut world, [l, r, a, b, c, d]) = (spilling(), cast());
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "divided");
    let header = &submission.header;
    let hush = divide(&mut world, &submission, &[a], &[r, b, c, d]);
    world.drop_if(|packet| packet.is_between_replicas() && packet.request().is_some());
    world.show_votes(l, header, 1, [r, c, d]);
    world.run_for(world.hop());
    let quorum = Show::Verdict(world.acks_in(header, SHARD, 1));
    world.send(l, b, Peer::Show { stamp: header.stamp(), quorum });
    world.crash(r);
    world.run_until(|world| world.health(b).transactions == 0);

    world.lift(hush);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[a])));
    world.settle();
}

/// The first one's alarm is the earlier, so the second's is still in the queue when both are spilled.
#[test]
fn an_entry_that_has_its_verdict_is_not_brought_back_for_its_alarm() {
    let (mut world, [l, r, a, b, c, _]) = (spilling(), cast());
    world.corrupt(l);
    world.set_weather(Weather { latency: ms(100), ..Default::default() });
    world.run_for(ms(2_000));
    let [waiting, decided] = [KEY, "rec/r0/g/y"].map(|key| world.put(AUTHOR, key, "saved"));
    hush(&mut world);
    world.drop_if(|packet| packet.is_between_replicas() && packet.request().is_some());
    [&waiting, &decided].into_iter().for_each(|it| world.prepare(it, [r, a, c]));
    let (waiting, decided) = (&waiting.header, &decided.header);
    world.run_until(|world| [r, a, c].iter().all(|it| world.vote(*it, decided).is_some()));
    world.show_votes(l, decided, 0, [r, a, c]);
    world.run_until(|world| [r, a, c].iter().all(|it| world.acks_of(*it, decided) == [0]));
    let quorum = Show::Verdict(world.acks_in(decided, SHARD, 0));
    drop_peer(&mut world, |peer| matches!(peer, Peer::Fetch { .. }));
    world.drop_if(move |it| {
        it.is_to(b) && !it.is_from(l) && matches!(it.peer(), Some(Peer::Show { .. }))
    });
    world.run_for(ms(3_000));

    // So that all three come before the next epoch closes.
    let closed = world.health(b).closed;
    world.run_until(|world| world.health(b).closed > closed);
    for header in [waiting, decided] {
        world.run_for(ms(10));
        world.show_votes(l, header, 0, [b]);
    }
    world.run_for(ms(10));
    world.send(l, b, Peer::Show { stamp: decided.stamp(), quorum });
    world.run_until(|world| world.acks_of(b, decided) == [0]);
    assert!(world.run_within(ms(500), |world| world.health(b).transactions == 0));
    let before = world.count(b, Event::Restored);
    assert!(world.votes_of(b, waiting).is_empty());
    assert!(world.run_within(ms(1_500), |world| world.votes_of(b, waiting) == [2]));
    world.run_for(ms(1_500));
    assert_eq!(world.count(b, Event::Restored) - before, 1);
    world.settle();
}
