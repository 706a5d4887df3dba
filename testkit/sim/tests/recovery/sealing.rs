//! Attacks on sealing, and on what must outlive the votes that it prunes.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{
    Draft, Evidence, Header, Peer, Reply, Request, ShardId, ShardProof, Show, Submission,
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
    stop_finishers(&mut world);
    let keys = [0, 1, 2, 3, 4].map(|number| format!("rec/r0/g/{number}"));
    let mut headers = Vec::new();
    for (first, key) in keys.iter().enumerate() {
        let submission = world.put(AUTHOR, key, "saved");
        world.prepare(&submission, honest.into_iter().cycle().skip(first).take(3));
        certify(&mut world, &submission.header, Commit, &honest);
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

/// A commit of which the author can get only three acks, and no verdict.
fn deny_the_fourth_ack(world: &mut World) -> Submission {
    let [l, honest @ ..] = cast();
    let [a, b, c, d, e] = honest;
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    // Only the verdict that the liar makes has its ack in it. D and E have given the round up.
    let contested = contest(world, &submission, &[d, e]);
    certify(world, &submission.header, Commit, &[a, b, c]);
    announce_commit(world, &submission.header, &honest);
    world.lift(contested);
    world.drop_if(move |it| {
        (it.is_from(d) || it.is_from(e)) && matches!(it.reply(), Some(Reply::Ack(_)))
    });
    submission
}

fn drop_verdicts(world: &mut World) {
    world.drop_if(|it| {
        it.is_to(client(AUTHOR)) && matches!(it.reply(), Some(Reply::Verdict { .. }))
    });
}

#[test]
fn attack_31_an_author_that_is_denied_the_fourth_ack_gets_its_proof() {
    let mut world = World::new(Setup::default());
    let submission = deny_the_fourth_ack(&mut world);
    drop_verdicts(&mut world);
    let outcomes = world.drop_if(|packet| matches!(packet.reply(), Some(Reply::Outcome(_))));

    assert_saved_by_receipt(world.commit(&submission));
    world.lift(outcomes);
    world.settle();
}

#[test]
fn such_an_author_needs_no_seal_if_it_hears_the_outcomes() {
    let mut world = World::new(Setup::default());
    let submission = deny_the_fourth_ack(&mut world);
    drop_verdicts(&mut world);

    let (began, done) = (world.now(), world.commit(&submission));
    let Done::Committed { proof: Some(proof), .. } = done else { panic!("{done:?}") };
    assert!(matches!(proof.shards[..], [ShardProof::Outcomes(_)]));
    assert!(world.now().since(began) < ms(100));
    world.settle();
}

#[test]
fn attack_31_an_author_that_is_denied_the_fourth_ack_needs_no_seal_if_it_gets_the_verdict() {
    let mut world = World::new(Setup::default());
    let [l, a, ..] = cast();
    let submission = deny_the_fourth_ack(&mut world);
    let quorum = Show::Verdict(world.acks_in(&submission.header, SHARD, 0));
    world.send(l, a, Peer::Show { stamp: submission.header.stamp(), quorum });
    world.drop_if(|packet| matches!(packet.reply(), Some(Reply::Outcome(_))));

    let done = world.commit(&submission);
    let Done::Committed { proof: Some(proof), .. } = done else { panic!("{done:?}") };
    assert!(matches!(proof.shards[..], [ShardProof::Verdict(_)]));
    world.settle();
}

#[test]
fn attack_39_split_reports_are_reconciled_after_the_evidence_is_gone() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    let secrecy = world.stall(&submission, [a, b, c]);
    certify(&mut world, header, Commit, &[a, b, c]);
    announce_commit(&mut world, header, &[a, b, c]);
    world.run_for(ms(500));
    [a, b, c].into_iter().for_each(|replica| world.restart(replica));
    world.lift(secrecy);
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

/// No one holds them, so no one would finish them, and two no votes are too few for a certificate.
#[test]
fn made_up_transactions_with_two_votes_are_not_talked_about_for_as_long_as_seals_are_held_up() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [_, _, a, b, ..] = cast();
    let ts = hold_up_seals(&mut world).ts();
    world.run_for(ms(8_000));
    for _ in 0..100 {
        let header = made_up(&mut world, ShardId(1), ts);
        for voter in [a, b] {
            world.ask(raw(OTHER), voter, Request::Inquire { header: header.clone() });
        }
    }
    world.run_for(ms(3_000));
    assert_eq!(
        cast().map(|it| world.health(it).transactions),
        [1; 6],
        "only the stuck one is left"
    );
    world.settle();
}

/// R is the fourth, so there is no seal unless its history is the same as its peers'.
#[test]
fn a_commit_that_comes_after_slices_were_cut_is_in_the_history() {
    for missed in 0..5 {
        let (mut world, [l, r, .., d]) = (World::new(Setup::default()), cast());
        let began = world.charter().end_of(world.charter().epoch_of(world.now()));
        world.run_for(began.since(world.now()));
        let submissions = [0, 1, 2, 3, 4].map(|turn| {
            let cut = (turn == missed).then(|| world.isolate(r));
            let keys = (0..600).map(|it| format!("rec/r0/g/{turn}-{it}").into());
            let writes = keys.map(|key| (key, Write::Put("saved".into()))).collect();
            let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
            assert_saved(&world.commit(&submission));
            world.run_for(ms(50));
            cut.into_iter().for_each(|cut| world.lift(cut));
            submission
        });
        world.run_for((began + ms(2_600)).since(world.now()));
        let key = format!("rec/r0/g/{missed}-0");
        assert_eq!(value_at(&mut world, r, &key).as_deref(), Some("absent"));
        world.prepare(&submissions[missed], [r]);
        world.run_for(ms(200));
        assert_eq!(value_at(&mut world, r, &key).as_deref(), Some("saved"));

        world.take_over(l);
        world.crash(d);
        world.run_until_sealed(began);
        world.settle();
    }
}
