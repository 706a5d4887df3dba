//! Attacks on a shard that shares undecided transactions with a dead one.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Answer, Decision, Digest, Draft, Entry, Header, KeyRange, MemberId, Peer, Query, Reason, Reply,
    Request, Scan, ShardId, Submission, Target, Value, Version, VoteKind, Write, limits,
    scan_version,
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
        world.send(raw(member), r, Request::FindHeader { tag: 1, stamp: header.stamp() });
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

const APPEALS: u64 = 40;

/// What one replica reads from its store for a member's appeals, if so many megabytes have
/// committed, on other keys, since a dead shard began to hold up the seals.
fn bytes_for_appeals(megabytes: usize) -> usize {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, a, b, c, d, e] = cast();
    hold_up_seals(&mut world);
    world.take_over(l);
    world.run_for(ms(4_000));

    // Each has the votes of A, B and the liar. Its author aborts it, and tells only A and B.
    let mut plant = |number| {
        let writes = [(format!("rec/r0/own/{number}").into(), Write::Delete)].into();
        let ts = world.now() - ms(210);
        let it = world.build_at(OTHER, &Draft { writes, ..Draft::default() }, ts);
        world.prepare(&it, [a, b]);
        for objector in [c, d, e] {
            world.ask(raw(OTHER), objector, Request::Inquire { header: it.header.clone() });
        }
        let justification = world.justification(&it.header, ShardId(0), Decision::Abort);
        for to in [a, b, c, d, e] {
            let (header, justification) = (it.header.clone(), justification.clone());
            world.send(raw(OTHER), to, Request::Log { header, justification });
        }
        world.run_for(ms(10));
        let evidence = world.confirmations(&it.header, 0, Decision::Abort);
        for holder in [a, b] {
            let (header, evidence) = (it.header.clone(), evidence.clone());
            world.send(raw(OTHER), holder, Request::Decide { header, evidence });
        }
        it
    };
    let planted = Vec::from_iter((0..APPEALS).map(&mut plant));

    for number in 0..megabytes {
        let value = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
        let writes = [(format!("rec/r0/g/{number}").into(), value)].into();
        let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        assert!(matches!(world.commit(&submission), Done::Committed { .. }));
    }
    world.run_for(ms(8_000));

    // The liar has the parts ready, and is quicker than the holders' outcomes.
    let appeals = Vec::from_iter(planted.iter().map(|it| world.appeal(&it.header, ShardId(0))));
    appeals.into_iter().for_each(|appeal| world.send(raw(OTHER), d, appeal));
    world.run_for(ms(1));
    for Submission { header, mut parts } in planted {
        world.send(l, d, Peer::Part { header, part: parts.remove(0).1 });
    }
    let before = world.instance(d).store().scanned_bytes();
    world.run_for(ms(2));
    assert_eq!(world.count(d, Event::VotedLate), APPEALS);
    world.instance(d).store().scanned_bytes() - before
}

#[test]
fn late_votes_do_not_each_read_all_that_was_spilled_in_one_tick() {
    let (control, behind_a_backlog) = (bytes_for_appeals(0), bytes_for_appeals(100));
    assert!(behind_a_backlog < control + (1 << 20), "{behind_a_backlog} bytes, against {control}");
}

/// No replica is faulty. One member has the log shard confirm the aborts of made-up transactions,
/// within its quota, and never announces them.
fn held_after_made_up_transactions(has_them_confirmed: bool) -> u64 {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));

    for _ in 0..2_000 {
        let (ts, parts) = (world.now() - ms(210), vec![(ShardId(0), Digest::default())]);
        let header = Header::new(world.charter().name_at(ts), OTHER, ts, parts, Digest([1; 32]));
        for to in ShardId(0).replicas() {
            world.send(raw(OTHER), to, Request::Inquire { header: header.clone() });
        }
        world.run_for(ms(5) + WITNESSING);
        let justification = world.justification(&header, ShardId(0), Decision::Abort);
        for to in ShardId(0).replicas().filter(|_| has_them_confirmed) {
            let (header, justification) = (header.clone(), justification.clone());
            world.send(raw(OTHER), to, Request::Log { header, justification });
        }
    }
    // The simulator's replicas spill all that they may.
    world.run_for(ms(120_000));
    world.health(cast()[0]).transactions
}

#[test]
fn made_up_transactions_that_were_confirmed_do_not_stay_in_memory() {
    assert_eq!(held_after_made_up_transactions(false), 1, "the control");
    assert_eq!(held_after_made_up_transactions(true), 1, "of 2,000 made up and 1 stuck");
}

/// Has R and A vote for `early` and B object, and then commits `later`. Says how B has voted in the end.
fn votes_after_appeal(world: &mut World, early: &Draft, later: &Draft) -> Vec<VoteKind> {
    let [l, r, a, b, ..] = cast();
    world.corrupt(l);
    stop_finishers(world);
    let early = world.build(AUTHOR, early);
    world.prepare(&early, [r, a]);
    world.run_for(ms(250));
    world.ask(raw(OTHER), b, Request::Inquire { header: early.header.clone() });
    let later = world.build(AUTHOR, later);
    assert_saved(&world.commit(&later));
    world.run_for(ms(5_000));

    let appeal = world.appeal(&early.header, SHARD);
    world.send(raw(AUTHOR), b, appeal);
    world.run_for(ms(1_500));
    world.vote_kinds(b, &early.header)
}

#[test]
fn a_late_vote_heeds_just_those_spilled_commits_that_it_conflicts_with() {
    let writing =
        |key: &str| Draft { writes: [(key.into(), Write::Delete)].into(), ..Draft::default() };
    let reading =
        |key: &str| Draft { reads: [(key.into(), Version::Absent)].into(), ..Draft::default() };
    let scanning = |after: &[&str]| {
        let range =
            |it: &&str| KeyRange { after: Some((*it).into()), ..KeyRange::prefix("rec/r0/h/") };
        let scans = after.iter().map(|it| Scan { range: range(it), version: scan_version(&[]) });
        Draft { scans: scans.collect(), ..Draft::default() }
    };
    let (a, b, c) = ("rec/r0/h/a", "rec/r0/h/b", "rec/r0/h/c");
    let [payer, payee] = {
        let world = World::new(Setup { shards: 2, ..Setup::default() });
        [AUTHOR, OTHER].map(|member| world.account(member, SHARD))
    };
    let paying = Draft {
        writes: [(payer, Write::Add(-1)), (payee.clone(), Write::Add(1))].into(),
        ..Draft::default()
    };
    let auditing = Draft { reads: [(payee, Version::Absent)].into(), ..Draft::default() };
    for (early, later, conflicts) in [
        (writing(b), reading(b), true),
        (writing(b), reading(a), false),
        (reading(b), reading(b), false),
        (reading(b), writing(b), true),
        (writing(b), scanning(&[a, c]), true),
        (writing(b), scanning(&[c, a]), true),
        (writing(b), scanning(&[b, c]), false),
        (scanning(&[a]), writing(b), true),
        (scanning(&[b]), writing(b), false),
        (paying.clone(), paying.clone(), false),
        (paying, auditing, true),
    ] {
        let mut world = World::new(Setup { shards: 2, ..Setup::default() });
        hold_up_seals(&mut world);
        world.run_for(ms(4_000));
        let votes = votes_after_appeal(&mut world, &early, &later);
        assert!(world.count(cast()[3], Event::Spilled) > 0);
        assert_eq!(votes.len() == 1, conflicts, "{votes:?} on {early:?} before {later:?}");
    }
}

/// The objector has missed a seal, and so still holds locks that the others have let go of.
#[test]
fn a_late_vote_is_not_given_up_because_its_scans_were_cut_short() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, ..] = cast();
    world.corrupt(l);
    stop_finishers(&mut world);
    keep_seals_from(&mut world, &[b]);
    for thousand in 0..3 {
        let key = |number| (format!("rec/r0/g/{thousand}-{number}").into(), Write::Delete);
        let writes = (0..1_000).map(key).collect();
        let deletion = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        assert_saved(&world.commit(&deletion));
    }
    let deleted = world.charter().epoch_of(world.now());
    world.run_until(|world| [r, a].iter().all(|it| world.health(*it).applied >= deleted));

    let scan = Scan { range: KeyRange::prefix("rec/r0/g/"), version: scan_version(&[]) };
    let scans = vec![scan; limits::PART_SCANS];
    let scanner = world.build(AUTHOR, &Draft { scans, ..Draft::default() });
    world.prepare(&scanner, [r, a, b]);
    assert_eq!(world.count(b, Event::ScanCutShort), 1);
    let appeal = world.appeal(&scanner.header, SHARD);
    world.send(raw(AUTHOR), b, appeal);
    world.run_for(ms(900));
    assert_eq!(world.count(b, Event::ScanCutShort), 2);
    assert_eq!(world.vote_kinds(b, &scanner.header), [VoteKind::Abort, VoteKind::Slow]);
    world.settle();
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
    let (stopped, late) = (stop_finishers(&mut world), world.build(AUTHOR, &payment(100)));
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
    assert_saved(&world.commit(&late));
    world.run_for(ms(10));
    assert_eq!(total(&mut world), 103);
    world.lift(stopped);
    world.settle();
}

#[test]
fn writes_are_refused_before_held_up_seals_fill_the_disk() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    cast().into_iter().for_each(|replica| world.leave_room(replica, 20 << 20));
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

/// Each rival reaches half of the replicas, which log its part. Both abort, so neither part is spilled.
#[test]
fn parts_that_abort_or_only_read_cannot_fill_the_disk_either() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    cast().into_iter().for_each(|replica| world.leave_room(replica, 10 << 20));
    hold_up_seals(&mut world);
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
