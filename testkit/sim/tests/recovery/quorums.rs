//! What it takes to decide, and that four replicas suffice.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Batch, Draft, Peer, Position, ReplicaId, Request, Said, ShardId, Statement, Step, Version,
    Write,
};
use ledgerline_sim::{Setup, Ticket, World, ms, raw};

use crate::rounds::{divide, hush, split};
use crate::script::*;

#[test]
fn a_liars_no_does_not_reverse_a_verdict_that_only_it_has() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    let (header, hush) = split(&mut world, &[r, a, b]);
    assert_eq!(world.outcome(&header), Some(Commit), "its author may hold a proof");
    world.back(l, &header, 1, [r, a, b, c, d]);
    world.lift(hush);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b])));
    assert_eq!([c, d].map(|it| world.acks_of(it, &header)), [[2]; 2]);
    assert_eq!(value_at(&mut world, a, KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
fn a_verdict_that_only_the_liar_has_outlasts_a_power_cut_everywhere() {
    let (mut world, [_, honest @ ..]) = (World::new(Setup::default()), cast());
    let (header, hush) = split(&mut world, &honest[..3]);
    honest.into_iter().for_each(|replica| world.crash(replica));
    world.lift(hush);
    honest.into_iter().for_each(|replica| world.start(replica));
    assert!(world.run_within(ms(5_000), |world| are_settled(world, &honest)));
    assert_eq!(world.outcome(&header), Some(Commit));
    world.settle();
}

/// R has acked round 2 when it restarts.
#[test]
fn a_start_repeats_nothing_that_an_earlier_one_said() {
    let (mut world, [_, r, ..]) = (World::new(Setup::default()), cast());
    let lost = world.withhold(|_, claim| {
        matches!(claim, Statement::Ack { .. } | Statement::Vote { round: 3.., .. })
    });
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, cast());
    world.run_until(|world| world.acks_of(r, &submission.header) == [0, 2]);
    world.crash(r);
    world.lift(lost);
    let said = world.hold_if(move |packet| packet.is_from(r) && !packet.claims().is_empty());
    hush(&mut world);
    start_and_await(&mut world, r);

    let batches = world.held(said).iter().filter(|packet| packet.batch().is_some());
    let claims = Vec::from_iter(batches.flat_map(|packet| packet.claims()));
    let vote = Statement::Vote { stamp: submission.header.stamp(), round: 4 };
    assert!(!claims.is_empty() && claims.iter().all(|claim| *claim == vote), "{claims:?}");
    world.settle();
}

/// Everyone has R's ack, and only B has the certificate, which R's hand-overs therefore lack.
#[test]
fn one_that_has_lost_a_certificate_is_shown_it_although_it_once_acked() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.corrupt(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let hush = divide(&mut world, &submission, &[r, a, b], &[c, d]);
    let only_r = world.withhold(move |packet, _| !packet.is_from(r) || packet.batch().is_none());
    world.lift(hush);
    world.show_votes(l, &submission.header, 0, [r, b]);
    world.run_for(world.hop());
    world.drop_if(move |it| it.is_from(b) && matches!(it.peer(), Some(Peer::HandOver(_))));
    world.wipe(r);
    start_and_await(&mut world, r);

    world.take_over(l);
    world.crash(c);
    world.lift(only_r);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b, d])));
    world.settle();
}

/// C has missed a change of L's key, and takes the old key's vote on the new time before it learns of that.
#[test]
fn a_vote_under_a_key_that_turns_out_to_be_retired_is_forgotten() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.corrupt(l);
    let ignorance = world.drop_if(move |packet| packet.is_to(c) && !packet.is_heartbeat());
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, l);
    let (version, begins) = (terms.version, terms.begins());
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    world.run_for((begins - ms(150)).since(world.now()));
    assert!(world.health(c).charter < version && world.health(a).charter == version);

    let writes = [(KEY.into(), Write::Delete)].into();
    let header = world.build_at(AUTHOR, &Draft { writes, ..Draft::default() }, begins).header;
    let (stamp, step, viewpoint) = (header.stamp(), Step::Vote, world.viewpoint_of(l, world.now()));
    let said = vec![Said { stamp, round: 1, step, reason: None, is_held: false, is_repeat: false }];
    let position = Position { start: viewpoint.start_of(l.seat), sequence: 0 };
    let batch = Batch { said, ..Batch::new(viewpoint, position) };
    let batch = world.signer(l, world.now()).sign_batch(batch).batch().clone();
    let before = world.health(c).transactions;
    world.send(l, c, Peer::Batch(batch));
    world.run_for(world.hop());
    assert_eq!(world.health(c).transactions, before + 1);

    world.lift(ignorance);
    world.run_until(|world| world.health(c).charter == version && world.now() > begins);
    world.withhold(move |packet, _| [l, r, d].iter().any(|it| packet.involves(*it)));
    for voter in [a, b, c] {
        world.ask(raw(AUTHOR), voter, Request::Withdraw { header: header.clone() });
        assert_eq!(world.votes_of(voter, &header), [1]);
    }
    assert!(world.acks_of(c, &header).is_empty());
    world.settle();
}

#[test]
fn three_votes_make_no_certificate_and_three_acks_no_verdict() {
    let (mut world, [l, r, a, b, c, _]) = (World::new(Setup::default()), cast());
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    let only_three =
        world.withhold(move |packet, _| ![r, a, b].iter().any(|it| packet.is_from(*it)));
    world.prepare(&submission, [r, a, b, c]);
    assert!(world.acks_of(a, header).is_empty());

    world.withhold(move |packet, claim| {
        let is_ack = matches!(claim, Statement::Ack { .. });
        is_ack
            && packet.is_to(a)
            && !(packet.batch().is_some() && [r, a, b].iter().any(|it| packet.is_from(*it)))
    });
    world.lift(only_three);
    world.run_until(|world| are_settled(world, &[r, b]));
    world.run_for(world.hop());
    assert_eq!(world.acks_of(a, header).first(), Some(&0));
    assert!(!are_settled(&world, &[a]));
    world.settle();
}

/// B alone has the certificate of round 1, and the others go on to a yes.
#[test]
fn attack_51_four_no_votes_are_not_final() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    let (header, hush) = split(&mut world, &[r, a]);
    world.run_until(|world| world.votes_of(b, &header) == [0, 1]);
    world.show_votes(l, &header, 1, [b]);
    world.run_until(|world| world.acks_of(b, &header) == [1]);

    let unheard = world.withhold(move |packet, _| packet.is_from(b));
    world.lift(hush);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, c, d])));
    world.lift(unheard);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[b])));
    assert_eq!(value_at(&mut world, b, KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
fn four_replicas_of_which_two_acked_and_two_gave_up_decide() {
    let (mut world, [_, r, a, b, ..]) = (World::new(Setup::default()), cast());
    let (header, hush) = split(&mut world, &[a, b]);
    world.crash(r);
    world.lift(hush);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[a, b])));
    assert_eq!(world.deciding_round(&header, SHARD), Some(2));
    world.settle();
}

#[test]
fn four_replicas_whose_votes_are_split_abort_without_a_fifth() {
    for yes in 1..4 {
        let (mut world, [l, r, four @ ..]) = (World::new(Setup::default()), cast());
        world.take_over(l);
        world.pause(r);
        let submission = world.put(AUTHOR, KEY, "divided");
        let hush = divide(&mut world, &submission, &four[..yes], &four[yes..]);
        world.lift(hush);
        assert!(world.run_within(ms(2_000), |world| are_settled(world, &four)));
        assert_eq!(world.outcome(&submission.header), Some(Abort));
        world.settle();
    }
}

/// The earlier one has three votes, and the fourth replica holds the later one, which waits at the three.
/// Two that have only just fallen silent may yet vote, so round 0 then outlasts the later one's wait.
#[test]
fn two_rivals_that_split_four_replicas_both_end_and_the_key_is_written() {
    for (silence, limit, of_the_later) in [(ms(0), ms(670), Abort), (ms(1_100), ms(300), Commit)] {
        let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
        world.take_over(l);
        world.crash(d);
        world.run_for(silence);
        let earlier = world.put(AUTHOR, KEY, "earlier");
        world.prepare(&earlier, [r, a, b]);
        let later = world.put(OTHER, KEY, "later");
        world.prepare(&later, [r, a, b, c]);

        assert!(matches!(world.commit(&earlier), Done::Aborted { .. }));
        let took = world.now().since(later.header.ts());
        assert!(took < limit, "{took:?}");
        assert!(world.run_within(ms(1_000), |world| world.outcome(&later.header).is_some()));
        assert_eq!(world.outcome(&later.header), Some(of_the_later));
        save(&mut world, KEY, "saved");
        let took = world.now().since(later.header.ts());
        assert!(took < ms(1_000), "{took:?}");
        world.settle();
    }
}

/// C has missed a deletion, and so finds a true read stale until the next seal. It is the fourth.
/// Returns which attempt of a reader was saved, if one was within 4 s.
fn read_what_one_of_four_has_missed(world: &mut World) -> Option<usize> {
    let [l, _, _, _, c, d] = cast();
    save(world, KEY, "old");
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
    let (reader, began) = (Draft { reads, ..Draft::default() }, world.now());
    for number in 1.. {
        let attempt = world.build(OTHER, &reader);
        let done = world.commit(&attempt);
        assert!(world.now().since(attempt.header.ts()) < ms(1_000));
        if world.now().since(began) >= ms(4_000) {
            break;
        }
        if !matches!(done, Done::Aborted { .. }) {
            assert_saved(&done);
            return Some(number);
        }
    }
    None
}

#[test]
fn a_reader_of_what_one_of_four_has_missed_is_saved_within_seconds() {
    let mut world = World::new(Setup::default());
    assert!(read_what_one_of_four_has_missed(&mut world).is_some());
    world.settle();
}

#[test]
fn also_while_seals_are_held_back() {
    let mut world = World::new(Setup::default());
    stop_seals(&mut world);
    let saved = read_what_one_of_four_has_missed(&mut world);
    assert!(saved.is_some(), "bug 143: every attempt aborted");
}

#[test]
#[should_panic(expected = "bug 143:")]
fn and_at_its_first_attempt() {
    let mut world = World::new(Setup::default());
    stop_seals(&mut world);
    let saved = read_what_one_of_four_has_missed(&mut world);
    assert_eq!(saved, Some(1), "bug 143: its first attempt aborted");
}

#[test]
fn one_that_knows_the_outcome_still_takes_part_in_the_rounds() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(r);
    let writes = [KEY, "once/r1/g/x"].map(|key| (key.into(), Write::Delete)).into();
    let denied = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    world.prepare(&denied, ShardId(1).replicas());
    world.announce(&denied.header, Abort, [b]);
    ShardId(1).replicas().for_each(|it| world.crash(it));

    world.prepare(&denied, [a, c, d]);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[a, c, d])));
    assert_eq!(world.acks_of(b, &denied.header), [1]);
    world.settle();
}

#[test]
fn a_reader_that_has_aborted_unknown_to_some_keeps_no_writer_out() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    stop_seals(&mut world);
    let reads = [(KEY.into(), Version::Absent)].into();
    let reader = world.build(OTHER, &Draft { reads, ..Draft::default() });
    let secrecy = world.withhold(move |packet, _| [l, r].iter().any(|it| packet.is_to(*it)));
    let hush = hush(&mut world);
    world.prepare(&reader, [l, r]);
    world.lift(hush);
    for objector in [a, b, c, d] {
        world.send(raw(OTHER), objector, Request::Withdraw { header: reader.header.clone() });
    }
    world.run_until(|world| world.outcome(&reader.header) == Some(Abort));
    world.lift(secrecy);
    world.crash(d);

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
    let rival = world.build(OTHER, &Draft { writes: writes.into(), ..Draft::default() });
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

#[test]
fn so_do_four() {
    let [_, r, a, b, c, d] = cast();
    for holders in [&[c][..], &[b, c], &[r, a, b, c]] {
        let (mut world, ticket) = write_beside_a_stranded_rival(holders, &[d]);
        assert!(world.run_within(ms(2_000), |world| world.done(ticket).is_some()));
        let done = world.done(ticket);
        assert!(matches!(done, Some(Done::Committed { .. } | Done::Aborted { .. })), "{done:?}");
        world.settle();
    }
}
