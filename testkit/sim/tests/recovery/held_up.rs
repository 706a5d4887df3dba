//! Attacks on a shard that shares undecided transactions with a dead one.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Answer, Decision, Digest, Draft, Entry, Header, MemberId, Peer, Phase, Query, Reason, Reply,
    Request, ShardId, Statement, Target, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms, raw};

use crate::script::*;

/// Commits transactions that each take a quarter of a megabyte of memory, and waits until they are spilled.
fn with_spilled_commits(count: usize) -> (World, Vec<Header>) {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let reads = (0..1_000).map(|number| (format!("rec/r0/g/{number}").into(), Version::Absent));
    let draft = Draft { reads: reads.collect(), ..Draft::default() };
    let commit = |_| {
        let submission = world.build(AUTHOR, &draft);
        assert_saved(&world.commit(&submission));
        submission.header
    };
    let headers = Vec::from_iter((0..count).map(commit));
    world.run_until(|world| cast().iter().all(|it| world.health(*it).transactions == 1));
    (world, headers)
}

#[test]
fn members_that_ask_about_all_that_is_spilled_do_not_bring_it_all_into_memory() {
    let (mut world, headers) = with_spilled_commits(120);
    let [_, r, ..] = cast();
    for (member, header) in (0..6).map(MemberId).cycle().zip(&headers) {
        let (key, stamp) = (KEY.into(), header.stamp());
        world.send(raw(member), r, Request::FindHeader { tag: 1, key, stamp });
    }
    world.run_for(ms(20));
    assert_eq!(world.inbox(raw(MemberId(0))).len(), 20, "each is answered");
    assert!(world.health(r).transactions < 70, "{}", world.health(r).transactions);
    world.settle();
}

#[test]
fn a_member_pays_for_what_its_questions_bring_back() {
    let (mut world, headers) = with_spilled_commits(140);
    let [_, r, a, ..] = cast();
    for header in headers.iter().cycle().take(1_000) {
        world.send(raw(OTHER), r, Request::Inquire { header: header.clone() });
    }
    // A made-up version has a replica look for its writer.
    for header in headers.iter().cycle().take(1_000) {
        let reads = [(KEY.into(), Version::Written(header.stamp()))].into();
        let mut submission = world.build(OTHER, &Draft { reads, ..Draft::default() });
        let (header, part) = (submission.header, submission.parts.remove(0).1);
        world.send(raw(OTHER), a, Request::Prepare { header, part });
    }
    world.run_for(ms(20));
    for victim in [r, a] {
        let restored = world.count(victim, Event::Restored);
        assert!((1..135).contains(&restored), "{restored} at {victim}");
    }
    world.settle();
}

#[test]
fn transactions_that_wait_for_a_dead_shard_leave_finishers_for_the_rest() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    // They come steadily, so that every finisher that ends has many waiting for its place.
    for number in 0..3_000 {
        let writes = [0, 1].map(|it| (format!("rec/r{it}/g/{number}").into(), Write::Delete));
        let mut stuck = world.build(OTHER, &Draft { writes: writes.into(), ..Draft::default() });
        let (header, part) = (stuck.header, stuck.parts.remove(0).1);
        let request = Request::Prepare { header, part };
        cast().into_iter().for_each(|replica| world.send(raw(OTHER), replica, request.clone()));
        if number % 20 == 0 {
            world.run_for(ms(10));
        }
    }
    world.run_for(ms(2_000));
    for staller in (0..4).map(MemberId) {
        let stalled = world.put(staller, KEY, "stalled");
        world.prepare(&stalled, cast());
        let began = world.now();
        save(&mut world, KEY, "saved");
        assert!(world.now().since(began) < ms(200), "{:?}", world.now().since(began));
    }
    world.settle();
}

#[test]
fn large_parts_are_spilled_a_few_at_a_time() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let ([_, r, ..], large) = (cast(), "x".repeat(1 << 20));
    for number in 0..32 {
        save(&mut world, &format!("rec/r0/g/{number}"), &large);
    }
    world.run_until(|world| world.health(r).transactions == 1);
    assert!(world.count(r, Event::Spilled) >= 4, "32 MiB went out in too few batches");
}

/// Two of its peers never end their hand-overs, so it takes all and stays a starter.
#[test]
fn a_replica_that_returns_during_a_hold_up_spills_what_it_is_handed_before_it_has_started() {
    for is_wiped in [false, true] {
        let (mut world, [l, r, a, ..]) =
            (World::new(Setup { shards: 2, ..Setup::default() }), cast());
        hold_up_seals(&mut world);
        world.run_for(ms(4_000));
        world.crash(r);
        for number in 0..200 {
            save(&mut world, &format!("rec/r0/g/{number}"), "saved");
            world.run_for(ms(200));
        }
        if is_wiped {
            world.wipe(r);
        }
        let is_hand_over = |peer: &Peer| matches!(peer, Peer::HandOver(_));
        let hindered = world.drop_if(move |it| {
            (it.is_from(l) || it.is_from(a)) && it.peer().is_some_and(is_hand_over)
        });
        world.start(r);
        world.run_for(ms(5_000));
        assert!(!has_started(&world, r) && world.count(r, Event::HandedOver) >= 200);
        assert!(world.health(r).transactions < 30, "{}", world.health(r).transactions);
        world.restart(r);
        assert!(world.health(r).transactions < 30, "{} in replay", world.health(r).transactions);
        world.lift(hindered);
        start_and_await(&mut world, r);
        assert_eq!(value_at(&mut world, r, "rec/r0/g/7").as_deref(), Some("saved"));
        world.settle();
    }
}

/// No replica is faulty. One member asks about made-up transactions, within its quota. They are aborted,
/// unless the votes on them are lost.
fn held_after_made_up_transactions(has_them_decided: bool) -> u64 {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    world.withhold(move |packet, _| packet.is_between_replicas() && !has_them_decided);

    for _ in 0..2_000 {
        let (ts, parts) = (world.now() - ms(210), vec![(ShardId(0), Digest::default())]);
        let header = Header::new(world.charter().name_at(ts), OTHER, ts, parts, Digest([1; 32]));
        for to in ShardId(0).replicas() {
            world.send(raw(OTHER), to, Request::Inquire { header: header.clone() });
        }
        world.run_for(ms(11));
    }
    // The simulator's replicas spill all that they may.
    world.run_for(ms(120_000));
    world.health(cast()[0]).transactions
}

#[test]
fn made_up_transactions_do_not_stay_in_memory_with_a_verdict_or_without() {
    assert_eq!(held_after_made_up_transactions(false), 1, "of 2,000 undecided and 1 stuck");
    assert_eq!(held_after_made_up_transactions(true), 1, "of 2,000 made up and 1 stuck");
}

/// What a replica reads from its store for one balance, after so many payments since the last seal.
fn bytes_for_a_balance(payments: usize) -> usize {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let ([_, r, ..], [payer, payee]) = (cast(), [AUTHOR, OTHER].map(|it| world.account(it, SHARD)));
    let writes = [(payer, Write::Add(-1)), (payee.clone(), Write::Add(1))].into();
    let payment = Draft { writes, ..Draft::default() };
    for _ in 0..payments {
        let submission = world.build(AUTHOR, &payment);
        assert_saved(&world.commit(&submission));
    }
    world.run_until(|world| world.health(r).transactions == 1);
    let read =
        Request::Read { tag: 0, query: Query { target: Target::Key(payee), at: None }, full: true };
    world.ask(raw(OTHER), r, read.clone());
    let before = world.instance(r).store().scanned_bytes();
    assert!(matches!(world.ask(raw(OTHER), r, read)[..], [Reply::Answer { .. }]));
    world.instance(r).store().scanned_bytes() - before
}

#[test]
fn reading_a_counter_again_does_not_go_through_every_add_that_was_spilled() {
    let (few, many) = (bytes_for_a_balance(100), bytes_for_a_balance(2_000));
    assert!(many <= 2 * few, "{many} bytes, against {few}");
}

#[test]
fn a_counter_has_an_add_that_commits_after_later_ones_were_spilled_and_added_up() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let ([_, r, ..], [payer, payee]) = (cast(), [AUTHOR, OTHER].map(|it| world.account(it, SHARD)));
    let payment = |amount: i64| Draft {
        writes: [(payer.clone(), Write::Add(-amount)), (payee.clone(), Write::Add(amount))].into(),
        ..Draft::default()
    };
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let late = world.build(AUTHOR, &payment(100));
    let stamp = late.header.stamp();
    let stopped = world
        .withhold(move |_, it| matches!(it, Statement::Ack { .. }) && it.stamp() == Some(stamp));
    world.prepare(&late, cast());
    for _ in 0..3 {
        let later = world.build(AUTHOR, &payment(1));
        assert_saved(&world.commit(&later));
    }
    world.run_until(|world| world.health(r).transactions == 2);
    let total = |world: &mut World| {
        let query = Query { target: Target::Key(payee.clone()), at: None };
        match &world.ask(raw(OTHER), r, Request::Read { tag: 0, query, full: true })[..] {
            [Reply::Answer { answer: Some(Answer::Entry(Entry::Counter { total, .. })), .. }] => {
                *total
            }
            replies => panic!("{replies:?}"),
        }
    };
    assert_eq!(total(&mut world), 3);
    world.lift(stopped);
    assert_saved(&world.commit(&late));
    world.run_until(|world| world.health(r).undecided == 1);
    assert_eq!(total(&mut world), 103);
    world.settle();
}

#[test]
fn writes_are_refused_before_held_up_seals_fill_the_disk() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    cast().into_iter().for_each(|replica| world.leave_room(replica, 10 << 20));
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let large = "x".repeat(1 << 20);
    for number in 0..3 {
        save(&mut world, &format!("rec/r0/g/{number}"), &large);
        world.run_for(ms(5_000));
    }
    let refused = world.put(AUTHOR, KEY, "refused");
    let done = world.commit(&refused);
    assert!(matches!(done, Done::Aborted { reason: Some(Reason::NoRoom), .. }), "{done:?}");

    ShardId(1).replicas().for_each(|replica| world.start(replica));
    world.settle();
    save(&mut world, KEY, "saved");
}

const DOCUMENTS: usize = 40;
const DOCUMENT_BYTES: usize = 50_000;

fn document(number: usize) -> (String, String) {
    (format!("rec/r0/g/{number}"), format!("{number:05}").repeat(DOCUMENT_BYTES / 5))
}

/// Spills one commit of many documents, with small writes among them.
fn with_spilled_documents(world: &mut World) -> Header {
    hold_up_seals(world);
    world.run_for(ms(4_000));
    let writes = (0..DOCUMENTS).map(document).flat_map(|(key, value)| {
        [(format!("{key}x").into(), Write::Delete), (key.into(), Write::Put(value.as_str().into()))]
    });
    let submission = world.build(AUTHOR, &Draft { writes: writes.collect(), ..Draft::default() });
    assert_saved(&world.commit(&submission));
    world.run_until(|world| cast().iter().all(|it| world.health(*it).transactions == 1));
    submission.header
}

#[test]
fn reading_a_spilled_document_loads_no_other_of_its_transaction() {
    let (mut world, r) = (World::new(Setup { shards: 2, ..Setup::default() }), cast()[1]);
    with_spilled_documents(&mut world);
    let (before, (key, value)) = (world.instance(r).store().scanned_bytes(), document(7));
    assert_eq!(value_at(&mut world, r, &key), Some(value));
    let bytes = world.instance(r).store().scanned_bytes() - before;
    assert!((DOCUMENT_BYTES..2 * DOCUMENT_BYTES).contains(&bytes), "{bytes}");
}

#[test]
fn spilled_documents_are_sealed_after_a_restart_or_the_loss_of_either_kind_of_row() {
    for lost in [None, Some(b"t"), Some(b"w")] {
        let (mut world, r) = (World::new(Setup { shards: 2, ..Setup::default() }), cast()[1]);
        world.corrupt(r);
        let header = with_spilled_documents(&mut world);
        match lost {
            None => world.restart(r),
            Some(rows) => world.lose_rows(r, rows),
        }
        let (key, value) = document(7);
        assert!(value_at(&mut world, r, &key).is_none_or(|it| it == value));
        let assert_has_all = |world: &mut World| {
            world.run_until(|world| world.phase(r) == Some(Phase::Serving));
            for (key, value) in (0..DOCUMENTS).map(document) {
                assert!(value_at(world, r, &key) == Some(value), "{key}, without {lost:?}");
            }
        };
        assert_has_all(&mut world);
        ShardId(1).replicas().for_each(|replica| world.start(replica));
        let epoch = world.charter().epoch_of(header.ts());
        world.run_until(|world| world.health(r).applied >= epoch);
        assert_has_all(&mut world);
        assert_eq!(world.count(r, Event::FullCopy), 0);
    }
}

/// Each rival reaches half of the replicas, which log its part. Both abort, so neither part is spilled.
#[test]
fn parts_that_abort_or_only_read_cannot_fill_the_disk_either() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    cast().into_iter().for_each(|replica| world.leave_room(replica, 10 << 20));
    hold_up_seals(&mut world);
    drop_peer(&mut world, |peer| matches!(peer, Peer::Part { .. }));
    world.run_for(ms(8_000));
    for number in 0..3 {
        let key = format!("rec/r0/g/{number}");
        let draft = Draft {
            reads: [(key.as_str().into(), Version::Absent)].into(),
            writes: [(key.into(), Write::Put("x".repeat(1 << 20).as_str().into()))].into(),
            ..Draft::default()
        };
        let rivals = [AUTHOR, OTHER].map(|author| world.build(author, &draft));
        for (rival, half) in rivals.iter().zip(cast().chunks(3)) {
            let (header, part) = (rival.header.clone(), rival.parts[0].1.clone());
            let prepare = Request::Prepare { header, part };
            half.iter().for_each(|to| world.send(raw(rival.header.author()), *to, prepare.clone()));
        }
        world.run_for(ms(5_000));
        assert!(rivals.iter().all(|it| world.outcome(&it.header) == Some(Decision::Abort)));
    }
    let reads = [(KEY.into(), Version::Absent)].into();
    let refused = world.build(AUTHOR, &Draft { reads, ..Draft::default() });
    let done = world.commit(&refused);
    assert!(matches!(done, Done::Aborted { reason: Some(Reason::NoRoom), .. }), "{done:?}");
    assert_eq!(world.get(AUTHOR, KEY), Entry::Absent, "a plain read takes no room");
}
