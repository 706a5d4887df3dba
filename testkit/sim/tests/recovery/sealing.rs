//! Attacks on sealing, and on what must outlive the votes that it prunes.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Evidence, Header, Peer, Reply, Request, ShardId, ShardProof, Statement, Submission,
    Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, client, ms, raw, replica};

use crate::script::*;

#[track_caller]
fn assert_saved_by_receipt(done: Done) {
    let Done::Committed { proof: Some(proof), .. } = done else { panic!("{done:?}") };
    assert!(matches!(proof.shards[..], [ShardProof::Receipt(_)]));
}

#[test]
fn attack_15_no_replica_reports_an_epoch_until_it_holds_every_part() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    let parts = drop_peer(&mut world, |peer| matches!(peer, Peer::Part { .. }));
    let keys = [0, 1, 2, 3, 4].map(|number| format!("rec/r0/g/{number}"));
    let mut headers = Vec::new();
    for (first, key) in keys.iter().enumerate() {
        let submission = world.put(AUTHOR, key, "saved");
        world.prepare(&submission, honest.into_iter().cycle().skip(first).take(3));
        log(&mut world, &submission.header, Commit, &honest);
        announce_commit(&mut world, &submission.header, &honest);
        headers.push(submission.header);
    }

    // All five agree on what has committed, and each lacks two of the parts.
    world.run_for(ms(10_000));
    assert!(!honest.iter().any(|replica| has_reported(&world, *replica, &headers[0])));
    world.lift(parts);
    world.run_until_sealed(headers[0].ts());
    for (replica, key) in honest.iter().flat_map(|it| keys.iter().map(move |key| (*it, key))) {
        assert_eq!(value_at(&mut world, replica, key).as_deref(), Some("saved"));
    }
    world.settle();
}

#[test]
fn attack_31_an_author_that_pauses_until_its_votes_are_pruned_gets_its_proof() {
    let mut world = World::new(Setup::default());
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, cast());
    world.run_for(ms(20_000));
    assert!(cast().iter().all(|replica| world.health(*replica).transactions == 0));

    assert_saved_by_receipt(world.commit(&submission));
    world.settle();
}

/// A commit of which the author can get only three votes, and no confirmation or late vote.
fn deny_the_fourth_vote(world: &mut World) -> Submission {
    let [l, honest @ ..] = cast();
    let [.., c, d] = honest;
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(world, &submission, [c, d]);
    // Only this justification has L's vote in it, and no replica passes it on.
    log(world, &submission.header, Commit, &honest[..4]);
    announce_commit(world, &submission.header, &honest);
    world.drop_if(move |packet| match packet.statement() {
        Some(Statement::Confirm { .. }) => packet.is_to(client(AUTHOR)),
        Some(Statement::SlowVote { .. }) => packet.is_from(c) || packet.is_from(d),
        _ => false,
    });
    submission
}

#[test]
fn attack_31_an_author_that_is_denied_the_fourth_vote_gets_its_proof() {
    let mut world = World::new(Setup::default());
    let submission = deny_the_fourth_vote(&mut world);
    let outcomes = world.drop_if(|packet| {
        packet.reply().is_some() && matches!(packet.statement(), Some(Statement::Outcome { .. }))
    });

    assert_saved_by_receipt(world.commit(&submission));
    world.lift(outcomes);
    world.settle();
}

#[test]
fn such_an_author_needs_no_seal_if_it_hears_the_outcomes() {
    let mut world = World::new(Setup::default());
    let submission = deny_the_fourth_vote(&mut world);

    let (began, done) = (world.now(), world.commit(&submission));
    let Done::Committed { proof: Some(proof), .. } = done else { panic!("{done:?}") };
    assert!(matches!(proof.shards[..], [ShardProof::Outcomes(_)]));
    assert!(world.now().since(began) < ms(100));
    world.settle();
}

#[test]
fn attack_31_an_author_that_is_denied_the_fourth_vote_needs_no_seal_if_it_gets_the_confirmations() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    let [.., c, d] = honest;
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(&mut world, &submission, [c, d]);
    log(&mut world, &submission.header, Commit, &honest);

    let done = world.commit(&submission);
    let Done::Committed { proof: Some(proof), .. } = done else { panic!("{done:?}") };
    assert_eq!(proof.shards, [ShardProof::Confirmed]);
    world.settle();
}

#[test]
fn attack_39_split_reports_are_reconciled_after_the_evidence_is_gone() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    world.prepare(&submission, [a, b, c]);
    log(&mut world, header, Commit, &[a, b, c, d]);
    announce_commit(&mut world, header, &[a, b, c]);
    world.run_for(ms(500));
    [a, b, c].into_iter().for_each(|replica| world.restart(replica));
    assert!(are_settled(&world, &[r, a, b, c, d]), "no one has anything to finish");

    // Three report it and two do not. The liar's report would make a seal, but it gives none.
    world.run_until_sealed(header.ts());
    assert!(world.count(r, Event::ReportMismatch) > 0);
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
fn a_shard_whose_seals_are_held_up_commits_on_in_bounded_memory() {
    const SECONDS: u64 = 40;
    const PER_SECOND: u64 = 10;
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [_, r, ..] = cast();
    let stuck = hold_up_seals(&mut world);
    let key = |number| format!("rec/r0/g/{}", number % 150);
    for number in 0..SECONDS * PER_SECOND {
        save(&mut world, &key(number), &number.to_string());
        world.run_for(ms(1_000 / PER_SECOND));
        if number == SECONDS * PER_SECOND / 2 {
            world.restart(r);
        }
        // Three closed epochs wait in memory, and up to four more have not been closed.
        assert!(cast().iter().all(|it| world.health(*it).transactions <= 8 * PER_SECOND));
    }
    assert_eq!(world.seal(SHARD, world.charter().epoch_of(stuck.ts())), None);

    // Written at the start, and last 15 seconds ago: both writes are out of memory by now.
    assert_eq!(value_at(&mut world, r, &key(100)).as_deref(), Some("250"));
    world.settle();
}

/// A header that no one has sent a part for, in the first shard and the `other`.
fn made_up(world: &mut World, other: ShardId, ts: Timestamp) -> Header {
    let writes = [SHARD, other].map(|it| (format!("rec/r{}/g/x", it.0).into(), Write::Delete));
    world.build_at(OTHER, &Draft { writes: writes.into(), ..Draft::default() }, ts).header
}

#[test]
fn made_up_transactions_do_not_fill_the_memory_of_a_shard_whose_seals_are_held_up() {
    const PER_SECOND: u64 = 100;
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [_, r, ..] = cast();
    let stuck = hold_up_seals(&mut world);
    let saved = save(&mut world, KEY, "saved");
    world.run_for(ms(8_000));
    for _ in 0..20 {
        for _ in 0..PER_SECOND {
            let header = made_up(&mut world, ShardId(1), stuck.ts());
            world.send(raw(OTHER), r, Request::Inquire { header });
        }
        world.run_for(ms(1_000));
        assert!(world.health(r).transactions <= 2 * PER_SECOND);
    }
    // Nor do they all come back when their epoch's turn has come.
    world.heal();
    world.run_until(|world| {
        assert!(world.health(r).transactions <= 2 * PER_SECOND);
        has_reported(world, r, &saved)
    });
    world.settle();
}

/// One empty seal shows any number of them aborted, so no budget holds them back.
#[test]
fn made_up_transactions_that_another_shards_seal_shows_aborted_leave_nothing() {
    let mut world = World::new(Setup { shards: 3, ..Setup::default() });
    let [_, r, ..] = cast();
    let (ts, healthy) = (hold_up_seals(&mut world).ts(), replica(2, 0));
    world.run_for(ms(4_000));
    let header = made_up(&mut world, healthy.shard, ts);
    let replies = world.ask(raw(OTHER), healthy, Request::Inquire { header });
    let [Reply::Sealed { receipt, .. }] = &replies[..] else { panic!("{replies:?}") };

    let before = world.log_records(r);
    for _ in 0..1_000 {
        let header = made_up(&mut world, healthy.shard, ts);
        let evidence = Evidence::Sealed(receipt.clone());
        evidence.verify(&header, &mut world.verifier()).expect("it is not in the seal");
        world.send(raw(OTHER), r, Request::Decide { header, evidence });
    }
    world.run_for(ms(20));
    assert!(world.log_records(r) < before + 100);
    world.settle();
}

/// No one holds them prepared, so no one would finish them, and one ack is too few for peers to adopt.
#[test]
fn made_up_transactions_with_one_ack_are_not_talked_about_for_as_long_as_seals_are_held_up() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [_, r, a, b, ..] = cast();
    let ts = hold_up_seals(&mut world).ts();
    world.run_for(ms(8_000));
    let candidates = std::iter::repeat_with(|| made_up(&mut world, ShardId(1), ts));
    for header in Vec::from_iter(candidates.filter(|it| it.log_shard() == SHARD).take(100)) {
        for voter in [a, b] {
            world.ask(raw(OTHER), voter, Request::Inquire { header: header.clone() });
        }
        log(&mut world, &header, Abort, &[r]);
        log(&mut world, &header, Abort, &[r]);
    }
    world.run_for(ms(3_000));
    assert_eq!(
        cast().map(|it| world.health(it).transactions),
        [1; 6],
        "only the stuck one is left"
    );
    world.settle();
}
