//! Readers that take no lock: what they must not miss, and what they must not do to writers.

use std::sync::Arc;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Done, Doubt};
use ledgerline_protocol::Version::{Absent, Written};
use ledgerline_protocol::{
    Check, Draft, KeyRange, Phase, Reason, ReplicaId, Request, Scan, Stamp, Statement, Submission,
    Timestamp, Write, scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Rule, Setup, Ticket, World, client, ms, raw};

use super::{one_shard, setup};
use crate::script::*;

fn is_stale(result: Result<(), Doubt>) -> bool {
    matches!(result, Err(Doubt::Stale { .. }))
}

fn check_at(at: Timestamp, reads: Draft) -> Check {
    Check::new(at, reads.reads, reads.scans)
}

/// Writers get their proofs, and no replica hears a verdict or an outcome from anyone.
pub fn hold_outcomes(world: &mut World) -> Rule {
    world.withhold(|it, claim| it.is_between_replicas() && matches!(claim, Statement::Ack { .. }));
    world.hold_if(|packet| {
        matches!(
            packet.request(),
            Some(Request::Decide { .. } | Request::DecideRelayed { .. } | Request::Inquire { .. })
        )
    })
}

#[test]
fn a_reader_casts_no_vote_and_keeps_no_writer_waiting() {
    let (mut world, all) = one_shard();
    let x = written_by(&world.run(RIVAL, draft([], [(X, put("old"))])));
    let total = |world: &World, event| all.map(|it| world.count(it, event)).iter().sum::<u64>();
    let votes = total(&world, Event::VotedCommit);
    assert_eq!(world.check(HONEST, &draft([(X, x)], [])), Ok(()));
    assert_eq!(total(&world, Event::VotedCommit), votes);

    // This reader never hears back, so whatever it holds it holds for good.
    world.drop_if(|packet| packet.to == client(HONEST));
    world.start_check(HONEST, check_at(world.now(), draft([(X, x)], [])));
    world.run_for(ms(5));
    world.run(RIVAL, draft([(X, x)], [(X, put("new"))]));
    assert_eq!((total(&world, Event::ReaderCleared), total(&world, Event::Waited)), (8, 0));
    world.settle();
}

#[test]
fn attack_20_a_reader_is_cleared_behind_a_saved_write() {
    let (mut world, [.., liar]) = one_shard();
    let old = written_by(&world.run(RIVAL, draft([], [(X, put("old"))])));
    world.lie(liar, LiarKind::Forge);
    hold_outcomes(&mut world);
    // Its clock is so slow that it asks for a place before the write.
    world.set_member_clock(HONEST, -500);
    let write = world.build(RIVAL, &draft([], [(X, put("saved")), (Y, put("saved"))]));
    world.save(&write);
    assert!(seats(0).iter().all(|it| world.health(*it).undecided == 1));

    assert!(is_stale(world.check(HONEST, &draft([(X, old)], []))));
    assert!(is_stale(world.check(HONEST, &draft([(Y, Absent)], []))));
    world.settle();
}

/// The liar clears the reader, and would vote for the write. No check reaches the write's `holders`.
fn check_beside_a_write(holders: usize) -> (World, Submission, Result<(), Doubt>) {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.corrupt(liar);
    hold_finishers(&mut world);
    let write = world.put(ATTACKER, X, "may yet commit");
    world.prepare(&write, honest.into_iter().take(holders));
    world.drop_if(move |packet| {
        matches!(packet.request(), Some(Request::Check { .. }))
            && honest[..holders].iter().any(|it| packet.is_to(*it))
    });
    let result = world.check(HONEST, &draft([(X, Absent)], []));
    (world, write, result)
}

#[test]
fn attack_20_a_reader_is_cleared_by_three_while_a_write_has_four_votes() {
    let (mut world, _, result) = check_beside_a_write(3);
    assert_eq!(result, Err(Doubt::TooFew));
    world.settle();
}

#[test]
fn attack_20_a_reader_is_cleared_by_four_while_a_write_has_three_votes() {
    let (mut world, write, result) = check_beside_a_write(2);
    assert_eq!(result, Ok(()));
    let [honest @ .., liar] = seats(0);
    let ticket = world.start_commit(&write);
    world.run_for(ms(1));
    world.back(liar, &write.header, 0, honest);
    assert!(matches!(world.wait(ticket), Done::Aborted { .. }));
    world.settle();
}

/// A reader sees `Y` and not `X`, which is written by an earlier transaction that is held back.
fn pass_a_late_write(
    reads_of_x: Draft,
    meanwhile: impl FnOnce(&mut World, [ReplicaId; 6]),
) -> Option<Reason> {
    let (mut world, all) = one_shard();
    let held_back = world.put(ATTACKER, X, "earlier");
    world.run_for(ms(10));
    let later = world.run(RIVAL, draft([], [(Y, put("later"))]));
    let mut reads = reads_of_x;
    reads.reads.insert(Y.into(), written_by(&later));
    assert_eq!(world.check(HONEST, &reads), Ok(()));
    meanwhile(&mut world, all);

    // A snapshot between the two would show x without y, where the reader saw y without x.
    let Done::Aborted { reason, .. } = world.commit(&held_back) else { panic!("it slipped in") };
    world.settle();
    reason
}

#[test]
fn attack_20_a_write_slips_in_before_a_reader_that_was_cleared() {
    assert_eq!(pass_a_late_write(draft([(X, Absent)], []), |_, _| {}), Some(Reason::Overtaken));
}

#[test]
fn attack_20_a_write_slips_into_a_range_that_was_cleared() {
    let range = KeyRange { through: Some(X.into()), ..KeyRange::prefix("rec/r0/g/") };
    let scans = vec![Scan { range, version: scan_version(&[]) }];
    let reason = pass_a_late_write(Draft { scans, ..Draft::default() }, |_, _| {});
    assert_eq!(reason, Some(Reason::Overtaken));
}

#[test]
fn attack_20_a_restart_makes_replicas_forget_a_reader() {
    pass_a_late_write(draft([(X, Absent)], []), |world, all| {
        all.into_iter().for_each(|replica| world.crash(replica));
        all.into_iter().for_each(|replica| world.start(replica));
        world.run_for(ms(150));
    });
}

/// With sound disks nothing may rest on clocks, so the log must do what the fence does not.
#[test]
fn a_reader_is_remembered_through_a_restart_in_which_all_clocks_go_back() {
    let reason = pass_a_late_write(draft([(X, Absent)], []), |world, all| {
        let fences = |world: &World| all.map(|replica| world.health(replica).fence);
        let before_the_write = fences(world);
        // A pulse syncs the other write's verdict, for whose time a start would otherwise wait.
        world.run_for(ms(250));
        for replica in all {
            world.crash(replica);
            world.set_clock(replica, -2_000);
        }
        all.into_iter().for_each(|replica| world.start(replica));
        world.run_until(|world| all.iter().all(|it| world.phase(*it) == Some(Phase::CatchingUp)));
        all.into_iter().for_each(|replica| world.set_clock(replica, 0));
        world.run_until(|world| all.iter().all(|replica| world.health(*replica).ready));
        assert_eq!(fences(world), before_the_write);
    });
    assert_eq!(reason, Some(Reason::Overtaken));
}

#[test]
fn attack_20_a_key_comes_and_goes_between_two_shards_checks() {
    const FAR: &str = "rec/r1/g/y";
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let first = world.run(RIVAL, draft([], [(X, put("present")), (FAR, put("first"))]));
    let backdated = world.build(ATTACKER, &draft([], [(X, Write::Delete)]));
    world.run_for(ms(10));
    let slow = world.hold_if(|packet| {
        packet.from == client(HONEST) && seats(0).into_iter().any(|replica| packet.is_to(replica))
    });
    let reads = draft([(X, Absent), (FAR, written_by(&first))], []);
    let reader = world.start_check(HONEST, check_at(world.now(), reads));
    world.run_for(ms(5));

    // So x is absent only after y has changed, and the two never held together.
    world.run(RIVAL, draft([], [(FAR, put("second"))]));
    world.save(&backdated);
    world.lift(slow);
    assert!(matches!(world.wait(reader), Done::Checked(Err(Doubt::Stale { .. }))));
    world.settle();
}

/// Asks `replicas` for marks on `X`, now and ahead of time, and lets a millisecond pass.
fn mark(world: &mut World, replicas: &[ReplicaId]) {
    for (replica, lead) in replicas.iter().flat_map(|it| [(*it, 0), (*it, 200)]) {
        // No version is newer than this, so the replica takes it for one that it has yet to get.
        let at = world.now() + ms(lead);
        let check = check_at(at, draft([(X, Written(Stamp { ts: at, ..Stamp::default() }))], []));
        let request = Request::Check { tag: 0, round: 0, check: Arc::new(check) };
        world.send(raw(ATTACKER), replica, request);
    }
    world.run_for(ms(1));
}

/// Keeps marking `X` until a transaction is decided.
fn besiege(world: &mut World, ticket: Ticket) -> Done {
    while world.done(ticket).is_none() {
        mark(world, &seats(0));
    }
    world.wait(ticket)
}

/// Three against one abort it.
#[test]
fn marks_that_split_the_votes_of_four_cost_a_write_only_one_attempt() {
    let (mut world, [.., d, e, liar]) = one_shard();
    world.take_over(liar);
    world.crash(e);
    let attempt = |world: &mut World| {
        let write = world.put(HONEST, X, "late");
        (0..10).for_each(|_| mark(world, &[d]));
        let ticket = world.start_commit(&write);
        while world.done(ticket).is_none() {
            mark(world, &[d]);
        }
        matches!(world.wait(ticket), Done::Committed { .. })
    };
    assert_eq!([(); 2].map(|()| attempt(&mut world)), [false, true]);
    assert_eq!(world.count(d, Event::BehindReader), 1);
    world.settle();
}

#[test]
fn hostile_readers_can_refuse_only_a_write_that_arrives_after_its_timestamp() {
    let (mut world, [a, ..]) = one_shard();
    let write = draft([], [(X, put("mine"))]);
    // So that a slow clock is past the fences too.
    world.run_for(ms(100));
    world.set_member_clock(HONEST, -20);
    let commits = |attempt: &u32| {
        mark(&mut world, &seats(0));
        let ts = world.aim(HONEST, *attempt);
        let submission = world.build_at(HONEST, &write, ts);
        let ticket = world.start_commit(&submission);
        matches!(besiege(&mut world, ticket), Done::Committed { .. })
    };
    let lost = (0..10).skip(1).find(commits);
    assert!(matches!(lost, Some(2..=5)), "each attempt aims twice as far ahead: {lost:?}");
    assert!(world.count(a, Event::BehindReader) > 0);
    world.settle();
}

#[test]
fn hostile_readers_cannot_refuse_a_write_that_is_waiting_its_turn() {
    let (mut world, all) = one_shard();
    let finishers = hold_finishers(&mut world);
    let holder = world.build(RIVAL, &draft([(X, Absent)], [(Y, put("slow"))]));
    world.prepare(&holder, all);
    let write = world.put(HONEST, X, "mine");
    let ticket = world.start_commit(&write);
    (0..20).for_each(|_| mark(&mut world, &all));
    world.lift(finishers);
    assert!(matches!(besiege(&mut world, ticket), Done::Committed { .. }));
    assert!(
        world.count(all[0], Event::Waited) > 0 && world.count(all[0], Event::ReaderCleared) > 0
    );
    world.settle();
}
