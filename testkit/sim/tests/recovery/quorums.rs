//! The attacks that broke the drafts of deciding with four replicas.
//! A row of `planted/` puts each draft back.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Evidence, Header, LastViews, Past, Peer, ReplicaId, Request, ShardId, Statement,
    Submission, Version, VoteKind, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, Ticket, World, ms, raw};

use crate::script::*;

/// The `holders` vote for it. The `objectors` never get their parts, and vote abort after the grace.
fn divide(
    world: &mut World,
    submission: &Submission,
    holders: &[ReplicaId],
    objectors: &[ReplicaId],
) {
    world.prepare(submission, holders.iter().copied());
    world.run_for(ms(250));
    for objector in objectors {
        world.ask(raw(OTHER), *objector, Request::Inquire { header: submission.header.clone() });
        assert_eq!(world.vote(*objector, &submission.header), Some(Abort));
    }
}

fn divided(world: &mut World, holders: &[ReplicaId], objectors: &[ReplicaId]) -> Header {
    let submission = world.put(AUTHOR, KEY, "divided");
    divide(world, &submission, holders, objectors);
    submission.header
}

fn appeal(world: &mut World, header: &Header, replicas: &[ReplicaId]) {
    let appeal = world.appeal(header, SHARD);
    replicas.iter().for_each(|replica| world.send(raw(header.author()), *replica, appeal.clone()));
    // The part is asked of one peer after another.
    world.run_for(ms(600));
}

#[test]
fn a_liars_abort_does_not_reverse_a_fast_commit() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    stop_finishers(&mut world);
    let header = divided(&mut world, &honest, &[]);
    assert_eq!(world.outcome(&header), Some(Commit), "its author may hold a proof");
    log(&mut world, &header, Abort, &honest);
    assert_eq!(acks(&world, honest[4], &header), []);
    world.settle();
}

#[test]
fn five_votes_make_no_fast_commit() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    stop_finishers(&mut world);
    let header = divided(&mut world, &[r, a, b, c], &[d]);

    let evidence = Evidence::Fast(justification(&world, &header, Commit));
    world.ask(raw(AUTHOR), r, Request::Decide { header: header.clone(), evidence });
    log(&mut world, &header, Abort, &[a, b, c, d]);
    assert_eq!(world.outcome(&header), Some(Abort));
    world.settle();
}

#[test]
fn late_votes_make_no_fast_commit() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    stop_finishers(&mut world);
    let header = divided(&mut world, &[r, a, b], &[c, d]);
    appeal(&mut world, &header, &[c, d]);
    assert_eq!(world.vote_kinds(c, &header), [VoteKind::Abort, VoteKind::Slow]);

    let evidence = Evidence::Fast(justification(&world, &header, Commit));
    world.ask(raw(AUTHOR), r, Request::Decide { header: header.clone(), evidence });
    log(&mut world, &header, Abort, &[a, b, c, d]);
    assert_eq!(world.outcome(&header), Some(Abort));
    world.settle();
}

#[test]
fn an_appeal_ends_the_wait_of_the_rival_that_keeps_its_late_votes_from_it() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(d);
    let earlier = world.put(AUTHOR, KEY, "earlier");
    world.prepare(&earlier, [r, a, b]);
    let later = world.put(OTHER, KEY, "later");
    world.prepare(&later, [r, a, b, c]);

    assert_saved(&world.commit(&earlier));
    let took = world.now().since(later.header.ts());
    assert!(took < world.charter().timing().grace() + ms(100), "{took:?}");
    world.settle();
}

#[test]
fn there_is_no_late_vote_after_a_report() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, ..] = cast();
    world.corrupt(l);
    stop_finishers(&mut world);
    keep_seals_from(&mut world, &[r, a, b]);
    let header = divided(&mut world, &[r, a], &[b]);
    let epoch = world.charter().epoch_of(header.ts());
    world.run_until(|world| has_reported(world, b, &header) && world.seal(SHARD, epoch).is_some());

    appeal(&mut world, &header, &[b]);
    assert_eq!(world.vote_kinds(b, &header), [VoteKind::Abort]);
    world.settle();
}

#[test]
fn no_one_reports_while_a_late_vote_may_be_needed() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(d);
    let finishers = stop_finishers(&mut world);
    let header = divided(&mut world, &[r, a, b], &[c]);
    world.run_for(ms(6_000));

    world.lift(finishers);
    assert!(world.run_within(ms(5_000), |world| are_settled(world, &[r, a, b])));
    assert_eq!(world.outcome(&header), Some(Commit));
    world.settle();
}

#[test]
fn the_vote_of_a_replica_that_was_handed_over_to_no_longer_counts_in_an_appeal() {
    for appeals_first in [false, true] {
        let mut world = World::new(Setup::default());
        let [l, r, a, b, ..] = cast();
        world.corrupt(l);
        stop_finishers(&mut world);
        let forgotten = world.put(AUTHOR, KEY, "forgotten");
        world.prepare(&forgotten, [r, a]);
        // It keeps B from voting late, and from reporting, until after the hand-over.
        let rival = world.put(OTHER, KEY, "rival");
        world.prepare(&rival, [b]);
        world.prepare(&forgotten, [b]);
        stop_seals(&mut world);
        if appeals_first {
            appeal(&mut world, &forgotten.header, &[b]);
        }

        world.isolate(a);
        world.wipe(r);
        start_and_await(&mut world, r);
        world.run_until(|world| world.count(r, Event::HandedOver) > 0);
        if !appeals_first {
            appeal(&mut world, &forgotten.header, &[b]);
        }
        world.finish(OTHER, &rival.header, Goal::Outcome);
        world.run_for(ms(50));
        assert_eq!(world.outcome(&rival.header), Some(Abort));
        assert_eq!(world.vote_kinds(b, &forgotten.header), [VoteKind::Abort]);
        world.settle();
    }
}

#[test]
fn a_late_voter_that_lacks_what_was_read_asks_who_wrote_it() {
    let mut world = World::new(Setup::default());
    let [l, _, _, _, c, d] = cast();
    stop_seals(&mut world);
    save(&mut world, KEY, "old");
    world.run_for(ms(10));
    let cuts = [c, d].map(|replica| world.isolate(replica));
    let writes = [(KEY.into(), Write::Delete)].into();
    let deletion = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    assert_saved(&world.commit(&deletion));
    world.run_for(ms(10));
    cuts.into_iter().for_each(|cut| world.lift(cut));

    world.take_over(l);
    world.crash(d);
    let reads = [(KEY.into(), Version::Absent)].into();
    let reader = world.build(OTHER, &Draft { reads, ..Draft::default() });
    assert_saved(&world.commit(&reader));
    assert!(world.count(c, Event::WritersAsked) > 0);
    world.settle();
}

#[test]
fn there_is_no_late_vote_behind_a_commit_that_has_been_spilled() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, r, a, b, ..] = cast();
    world.corrupt(l);
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    stop_finishers(&mut world);
    let header = divided(&mut world, &[r, a], &[b]);
    save(&mut world, KEY, "later");
    world.run_until(|world| world.count(b, Event::Spilled) > 0);
    world.run_for(ms(5_000));

    appeal(&mut world, &header, &[b]);
    assert_eq!(world.vote_kinds(b, &header), [VoteKind::Abort]);
    world.settle();
}

#[test]
fn a_change_to_the_charter_gets_no_late_vote() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    stop_finishers(&mut world);
    let ts = world.now() + ms(2);
    let change = world.propose(world.next_terms(ts)).submission(AUTHOR, ts);
    divide(&mut world, &change, &[r, a, b], &[c, d]);
    assert_eq!(world.vote(r, &change.header), Some(Commit));
    appeal(&mut world, &change.header, &[c, d]);
    assert_eq!(world.vote_kinds(c, &change.header), [VoteKind::Abort]);
    world.settle();
}

#[test]
fn old_acks_and_a_liars_word_do_not_reverse_a_decision() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    stop_finishers(&mut world);
    let submission = led_by(&mut world, l);
    contest(&mut world, &submission, [c, d]);
    let (header, stamp) = (submission.header.clone(), submission.header.stamp());
    let held = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Ack { .. })));
    log(&mut world, &header, Commit, &[r, a, b]);
    log(&mut world, &header, Abort, &[c, d]);
    world.lift(held);
    let signed = world.sign(l, Statement::Ack { stamp, view: 0, decision: Commit });
    for replica in [r, a, b] {
        world.send(l, replica, Peer::Ack { header: header.clone(), signed: signed.clone() });
    }
    world.run_until(|world| [a, c, d].iter().all(|it| view(world, *it, &header) == 1));
    assert_eq!(world.outcome(&header), Some(Commit), "three have confirmed, and the liar can");

    let past = Past { acked: LastViews::default().with(1, Abort), ..Past::default() };
    let mut view_changes = vec![world.sign(l, Statement::ViewChange { stamp, view: 1, past })];
    let signed = [a, c, d].into_iter().flat_map(|replica| world.statements(replica).to_vec());
    view_changes.extend(signed.filter(|it| matches!(it.statement, Statement::ViewChange { .. })));
    let proposal = Peer::Propose { header: header.clone(), view: 1, decision: Abort, view_changes };
    world.send(l, c, proposal);
    world.run_for(ms(3) + WITNESSING);
    assert_eq!(acks(&world, c, &header), [(0, Abort)]);
    world.settle();
}

#[test]
fn four_replicas_whose_acks_are_two_against_two_decide() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "split");
    contest(&mut world, &submission, [c, d]);
    world.crash(r);
    let held = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Ack { .. })));
    log(&mut world, &submission.header, Commit, &[a, b]);
    log(&mut world, &submission.header, Abort, &[c, d]);
    world.lift(held);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[a, b])));
    world.settle();
}

#[test]
fn two_votes_against_two_abort_without_a_fifth() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.pause(r);
    let header = divided(&mut world, &[a, b], &[c, d]);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[a, b])));
    assert_eq!(world.outcome(&header), Some(Abort));
    world.settle();
}

#[test]
fn the_appeal_of_a_reader_that_has_aborted_keeps_no_writer_out() {
    const OWN: &str = "rec/r0/g/own";
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    stop_seals(&mut world);
    let (reads, writes) = ([(KEY.into(), Version::Absent)], [(OWN.into(), Write::Delete)]);
    let draft = Draft { reads: reads.into(), writes: writes.into(), ..Draft::default() };
    let reader = world.build(OTHER, &draft);
    world.prepare(&reader, [l, r, a]);
    let later = world.put(OTHER, OWN, "later");
    world.prepare(&later, [b, c, d]);
    world.prepare(&reader, [b, c, d]);

    // Its author tells only the holders of the abort, and makes a late vote impossible at the others.
    let header = reader.header;
    log(&mut world, &header, Abort, &cast());
    let evidence = world.confirmations(&header, 0, Abort);
    for holder in [l, r, a] {
        let (header, evidence) = (header.clone(), evidence.clone());
        world.ask(raw(OTHER), holder, Request::Decide { header, evidence });
    }
    save(&mut world, OWN, "last");
    appeal(&mut world, &header, &[b, c, d]);

    save(&mut world, KEY, "saved");
    world.settle();
}

/// The other shard is down, and has stranded a rival at the `holders`. An honest member then begins to
/// write the key, in a transaction that touches only this shard.
fn write_beside_a_stranded_rival(holders: &[ReplicaId], down: &[ReplicaId]) -> (World, Ticket) {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    world.take_over(cast()[0]);
    ShardId(1).replicas().for_each(|it| world.crash(it));
    down.iter().for_each(|it| world.pause(*it));
    world.run_for(ms(1_000));
    let writes = [KEY, "rec/r1/g/x"].map(|key| (key.into(), Write::Delete));
    let draft = Draft { writes: writes.into(), ..Draft::default() };
    let mut rivals = std::iter::repeat_with(|| world.build(OTHER, &draft));
    let rival = rivals.find(|it| it.header.log_shard() != SHARD).expect("they never end");
    world.prepare(&rival, holders.iter().copied());
    world.run_for(ms(2_000));
    let write = world.put(AUTHOR, KEY, "honest");
    let ticket = world.start_commit(&write);
    (world, ticket)
}

#[test]
fn five_decide_beside_a_rival_that_another_shard_has_stranded() {
    let [.., c, d] = cast();
    let (mut world, ticket) = write_beside_a_stranded_rival(&[c, d], &[]);
    assert!(world.run_within(ms(2_000), |world| world.done(ticket).is_some()));
    assert!(matches!(world.done(ticket), Some(Done::Aborted { .. })));
    world.settle();
}

/// No rule can decide this one safely, so the threat model lists it.
#[test]
fn four_still_wait_beside_a_rival_that_another_shard_has_stranded() {
    let [l, _, a, _, c, d] = cast();
    let (mut world, ticket) = write_beside_a_stranded_rival(&[c], &[d]);
    world.run_for(ms(15_000));
    assert!(world.done(ticket).is_none());
    assert_eq!(world.health(a).stranded.pop().map(|it| it.awaited), Some(vec![l, d]));

    world.resume(d);
    assert!(world.run_within(ms(5_000), |world| world.done(ticket).is_some()));
    world.settle();
}
