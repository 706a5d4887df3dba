//! From the shards' verdicts to the outcome, and what a replica does when it cannot vote or is outvoted.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Evidence, Header, MemberId, Peer, Reason, Request, Said, ShardId, Step, Submission, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, World, ms, raw};

use crate::busy_counters::{balance, next_pause, payment, run_to, start_reading, totals};
use crate::script::*;

const FAR: &str = "rec/r1/g/far";

fn with_shards(shards: u16) -> World {
    World::new(Setup { shards, ..Setup::default() })
}

fn near_and_far(world: &mut World) -> Submission {
    world.build(HONEST, &draft([], [(X, put("near")), (FAR, put("far"))]))
}

/// A liar has its own shard say no to a stamp that is none of its business.
fn no_from_shard_2(world: &mut World, header: &Header) -> Evidence {
    let [honest @ .., liar] = seats(2);
    world.take_over(liar);
    let (stamp, step) = (header.stamp(), Step::Vote);
    let said = Said { stamp, round: 0, step, reason: None, is_held: true, is_repeat: true };
    let batch = world.batch_of(liar, vec![said]);
    honest.into_iter().for_each(|to| world.send(liar, to, batch.clone()));
    world.run_until(|world| honest.iter().all(|it| world.acks_of(*it, header) == [1]));
    Evidence::Verdicts(vec![(ShardId(2), world.acks_in(header, ShardId(2), 1))])
}

#[test]
fn a_no_from_a_shard_that_is_not_touched_aborts_nothing() {
    let mut world = with_shards(3);
    let genuine = near_and_far(&mut world);
    let header = genuine.header.clone();
    let unfinished = world.drop_if(|it| it.is_between_replicas() && it.request().is_some());
    world.prepare(&genuine, header.replicas());
    let evidence = no_from_shard_2(&mut world, &header);
    for to in header.replicas() {
        let decide = Request::Decide { header: header.clone(), evidence: evidence.clone() };
        world.ask(raw(ATTACKER), to, decide);
        assert_eq!(world.health(to).undecided, 1);
    }
    world.lift(unfinished);
    world.save(&genuine);
    world.settle();
}

#[test]
fn one_shards_yes_commits_nothing() {
    let mut world = with_shards(2);
    let withheld = near_and_far(&mut world);
    world.prepare(&withheld, seats(0));
    assert_eq!(world.verdict(&withheld.header, ShardId(0)), Some(Commit));
    world.run_for(ms(1_000));
    assert_eq!((world.outcome(&withheld.header), world.text(X)), (Some(Abort), None));
    world.settle();
}

#[test]
fn a_replica_that_is_outvoted_or_left_out_holds_the_part_until_the_outcome() {
    let (mut world, [voters @ .., outvoted, left_out]) = (with_shards(2), seats(0));
    let write = near_and_far(&mut world);
    let later = world.build_at(RIVAL, &draft([(X, Absent)], []), write.header.ts() + ms(1));
    let stalled = world.stall(&later, [outvoted]);
    world.prepare(&write, voters.into_iter().chain([outvoted]));
    assert_eq!(world.vote(outvoted, &write.header), Some(Abort));
    assert_eq!([outvoted, left_out].map(|it| world.health(it).undecided), [2, 1]);
    assert_eq!([outvoted, left_out].map(|it| world.count(it, Event::PartFetched)), [0, 1]);
    world.lift(stalled);
    world.save(&write);
    world.settle();
}

#[test]
fn a_part_that_only_a_liar_vouches_for_is_not_taken_from_it() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.take_over(liar);
    let Submission { header, mut parts } = world.put(HONEST, X, "never sent");
    let part = parts.remove(0).1;
    world.back(liar, &header, 0, honest);
    world.run_for(ms(5));
    for to in honest {
        world.send(liar, to, Peer::Part { header: header.clone(), part: part.clone() });
    }
    world.run_for(ms(1_000));
    assert_eq!(world.outcome(&header), Some(Abort));
    world.settle();
}

fn is_kept_from_readers(world: &mut World) -> [bool; 6] {
    let reader = world.build(RIVAL, &draft([(X, Absent)], []));
    let stalled = world.stall(&reader, seats(0));
    let votes = world.votes(&reader.header);
    world.lift(stalled);
    votes.map(|vote| vote == Some(Abort))
}

/// Otherwise readers could overtake each attempt at three other replicas.
#[test]
fn a_write_that_its_shard_turns_away_keeps_its_place_where_it_was_held() {
    let (mut world, all) = one_shard();
    let write = world.put(HONEST, X, "is late at three replicas");
    let later = world.build_at(MemberId(2), &draft([(X, Absent)], []), write.header.ts() + ms(1));
    world.stall(&later, all[3..].to_vec());
    assert_eq!(world.abort_reason(&write), Reason::Overtaken);
    assert_eq!(world.votes(&write.header)[..3], [Some(Commit); 3]);
    assert_eq!(is_kept_from_readers(&mut world), [true; 6]);
    world.settle();
}

#[test]
fn a_write_that_another_shard_denies_keeps_no_reader_out() {
    let mut world = with_shards(2);
    let denied = world.build(HONEST, &draft([], [(X, put("")), ("once/r1/g/x", Write::Delete)]));
    assert!(matches!(world.abort_reason(&denied), Reason::Denied(_)));
    world.run_for(ms(10));
    assert_eq!(is_kept_from_readers(&mut world), [false; 6]);
    world.settle();
}

/// It may have been waiting there for a reader.
#[test]
fn but_one_that_another_shard_turns_away_after_its_grace_keeps_its_place() {
    let mut world = with_shards(2);
    let slow = near_and_far(&mut world);
    world.prepare(&slow, seats(0));
    world.run_until(|world| seats(0).iter().all(|it| world.health(*it).undecided == 0));
    assert_eq!(is_kept_from_readers(&mut world), [true; 6]);
    world.settle();
}

#[test]
fn an_author_is_not_charged_for_a_part_that_reaches_another_shard_a_little_late() {
    let mut world = with_shards(2);
    world.rule(|it| {
        let is_far = seats(1).into_iter().any(|replica| it.is_to(replica));
        let is_late = is_far && matches!(it.request(), Some(Request::Prepare { .. }));
        if is_late { Fate::Delay(ms(30)) } else { Fate::Pass }
    });
    let genuine = near_and_far(&mut world);
    let waiter = world.build_at(ATTACKER, &draft([], [(X, put(""))]), genuine.header.ts() + ms(1));
    world.start_commit(&waiter);
    world.save(&genuine);
    let total = |event| seats(0).into_iter().map(|it| world.count(it, event)).sum::<u64>();
    assert!(total(Event::FinisherStarted) > 0 && total(Event::Stalled) == 0);
    world.settle();
}

/// Its no would count beside the liar's.
#[test]
fn a_replica_that_lacks_a_version_abstains_until_it_has_it() {
    let (mut world, [behind, .., down, liar]) = one_shard();
    let cut_off = world.isolate(behind);
    let written = world.run(HONEST, draft([], [(X, put("missed"))]));
    world.lift(cut_off);
    world.crash(down);
    world.take_over(liar);
    let slow = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Fetch { .. })));

    let update = world.build(HONEST, &draft([(X, written_by(&written))], [(X, put("next"))]));
    let ticket = world.start_commit(&update);
    world.run_for(ms(150));
    assert_eq!((world.count(behind, Event::Behind), world.vote(behind, &update.header)), (1, None));
    world.lift(slow);
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    world.settle();
}

#[test]
fn four_replicas_clear_a_reader_of_a_new_record_and_of_a_busy_counter() {
    let (mut world, [.., down, liar]) = one_shard();
    world.crash(down);
    world.take_over(liar);
    let written = world.run(HONEST, draft([], [(X, put("unsealed"))]));
    assert!(world.check(HONEST, &draft([(X, written_by(&written))], [])).is_ok());

    let (at, counters) = (next_pause(&mut world, 250).begins, [balance(&world, 0)]);
    let (reader, mut paid) = (start_reading(&mut world, at, &counters), 0);
    while world.done(reader).is_none() {
        let cent = world.build(RIVAL, &payment(&world, 0, 1));
        paid += i128::from(cent.header.ts() <= at);
        world.start_commit(&cent);
        world.run_for(ms(5));
    }
    assert_eq!(totals(world.wait(reader)), Ok(vec![paid]));
    world.settle();
}

#[test]
fn a_stuck_transaction_is_finished_once_its_other_shard_is_back() {
    let mut world = with_shards(2);
    let apart = world.drop_if(|packet| {
        [0, 1].into_iter().all(|shard| seats(shard).into_iter().any(|it| packet.involves(it)))
    });
    let deserted = near_and_far(&mut world);
    world.prepare(&deserted, deserted.header.replicas());
    // Its epoch has closed, so nothing else will ask for it.
    world.run_for(ms(8_000));
    assert!(seats(0).iter().all(|it| world.count(*it, Event::Stuck) == 1));
    world.lift(apart);
    world.run_for(ms(3_000));
    assert!(deserted.header.replicas().all(|it| world.health(it).undecided == 0));
    assert_eq!(world.text(X).unwrap(), "near");
    world.settle();
}

/// It is the fourth that the seal of its time needs. Of its peers, one knows the outcome, and two know nothing.
#[test]
fn an_old_key_learns_from_its_peers_what_another_shard_will_no_longer_tell_it() {
    let (mut world, [old, knower, down, b, c, liar]) = (with_shards(2), seats(0));
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, old);
    let begins = terms.begins();
    let change = world.propose(terms).submission(HONEST, world.now() + ms(2));
    world.save(&change);
    run_to(&mut world, begins - ms(50));

    let stranded = near_and_far(&mut world);
    let (header, stamp) = (stranded.header.clone(), stranded.header.stamp());
    world.take_over(liar);
    let unasked = world.drop_if(move |it| {
        let is_about_it =
            it.request().and_then(Request::header).is_some_and(|of| of.stamp() == stamp);
        is_about_it && [old, b, c].into_iter().any(|replica| it.involves(replica))
    });
    let unheard = world
        .withhold(move |it, claim| claim.stamp() == Some(stamp) && (it.is_to(b) || it.is_to(c)));
    let unshared = world.drop_if(|it| matches!(it.peer(), Some(Peer::Part { .. })));
    world.prepare(&stranded, [old, knower, down]);
    world.back(liar, &header, 0, [old, knower, down]);
    world.run_for(ms(10));
    world.crash(down);
    world.run_for(ms(6_000));
    assert_eq!(world.verdict(&header, ShardId(0)), Some(Commit));
    assert_eq!([old, knower, b, c].map(|it| world.health(it).undecided), [1, 0, 0, 0]);

    [unasked, unheard, unshared].into_iter().for_each(|rule| world.lift(rule));
    let epoch = world.charter().epoch_of(header.ts());
    assert!(world.run_within(ms(5_000), |world| world.health(b).applied >= epoch));
    world.settle();
}

#[test]
fn a_part_of_an_epoch_that_is_closed_but_not_sealed_gets_no_yes() {
    let (mut world, _) = one_shard();
    let late = world.put(HONEST, X, "comes after the reports");
    let held = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    world.run_for(ms(4_000));
    assert_eq!(world.abort_reason(&late), Reason::Closed);
    world.lift(held);
    world.settle();
}
