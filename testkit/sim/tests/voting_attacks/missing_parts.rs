//! An honest replica lacks a part, or is late with it, and its shard's liar joins in.

use std::time::Duration;

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Address, Draft, Header, Level, MemberId, Peer, Refusal, ReplicaId, Reply, Request, Statement,
    Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Packet, Setup, Weather, World, client, ms, raw};

use crate::script::*;

/// An honest member has come to wait no longer for an honest replica. Returns the liar.
fn misled() -> (World, ReplicaId) {
    let (mut world, [victim, .., liar]) = one_shard();
    world.corrupt(liar);
    for number in 0..8 {
        // A later rival, shown to the victim only, makes it vote against what the others commit.
        let key = format!("rec/r0/g/{number}");
        let genuine = world.put(HONEST, &key, "genuine");
        world.run_for(ms(1));
        let rival = world.put(ATTACKER, &key, "rival");
        world.prepare(&rival, [victim]);
        world.save(&genuine);
        world.decide(&rival.header);
        world.run_for(ms(60));
    }
    (world, liar)
}

#[test]
fn a_liar_that_votes_and_never_acks_holds_up_no_one_who_has_given_up_on_another() {
    let (mut world, liar) = misled();
    world.withhold(move |packet, claim| {
        packet.is_from(liar) && matches!(claim, Statement::Ack { .. })
    });
    for _ in 0..8 {
        let (genuine, began) = (world.put(HONEST, X, "genuine"), world.now());
        assert!(matches!(world.commit(&genuine), Done::Committed { .. }));
        assert!(world.now().since(began) < ms(20), "it took {:?}", world.now().since(began));
        world.run_for(ms(10));
    }
    world.settle();
}

/// The liar tells whoever asks that it never got the part. The author's transaction stalls for so long,
/// through no fault of its own, since all acks are slow.
fn deny_the_part(world: &mut World, liar: ReplicaId, stall: Duration) {
    world.corrupt(liar);
    world.withhold(move |packet, _| packet.is_from(liar));
    let ends = world.now() + stall;
    world.rule(move |packet| {
        if let Some(Request::Inquire { header }) = packet.request()
            && packet.is_to(liar)
        {
            let message = Reply::Lacks { id: header.id() }.into();
            *packet = Packet { from: packet.to, to: packet.from, message };
        }
        let is_stalled =
            |it: &Statement| matches!(it, Statement::Ack { stamp, .. } if stamp.ts < ends);
        if packet.claims().iter().any(is_stalled) { Fate::Delay(stall) } else { Fate::Pass }
    });
}

#[test]
fn a_liar_and_a_replica_whose_part_is_late_do_not_prove_that_a_part_was_withheld() {
    let (mut world, [late, _, holders @ .., liar]) = one_shard();
    deny_the_part(&mut world, liar, ms(120));
    world.rule(move |packet| match packet.is_from(client(HONEST)) && packet.is_to(late) {
        true => Fate::Delay(ms(20)),
        false => Fate::Pass,
    });
    let (genuine, began) = (world.put(HONEST, X, "genuine"), world.now());
    let ticket = world.start_commit(&genuine);
    world.run_for(ms(2));
    // A rival finds it in the way, and costs it another vote.
    let rival = world.put(ATTACKER, X, "rival");
    world.prepare(&rival, holders.into_iter().chain([late]));
    assert!(matches!(world.wait(ticket), Done::Committed { .. }));
    assert!(world.now().since(began) > ms(100), "it was slow enough to be charged");
    world.run_for(ms(10));
    assert_eq!(seats(0).map(|replica| world.count(replica, Event::Stalled)), [0; 6]);
    world.settle();
}

/// The second case is a replica that does not get its part within the grace.
#[test]
fn attack_27_a_liar_joins_two_replicas_whose_parts_are_a_little_late() {
    for late_by in [[ms(20), ms(20)], [ms(20), ms(400)]] {
        let (mut world, [first, second, holders @ .., liar]) = one_shard();
        deny_the_part(&mut world, liar, ms(250));
        world.rule(move |packet| {
            let late = [first, second].iter().position(|it| packet.is_to(*it));
            match (packet.request(), packet.peer(), late) {
                (Some(Request::Prepare { .. }), _, Some(late))
                | (_, Some(Peer::Part { .. }), Some(late)) => Fate::Delay(late_by[late]),
                _ => Fate::Pass,
            }
        });
        let (genuine, began) = (world.put(HONEST, X, "genuine"), world.now());
        let ticket = world.start_commit(&genuine);
        world.run_for(ms(2));
        // It is only there to wait.
        let rival = world.put(ATTACKER, X, "rival");
        holders.iter().for_each(|to| world.send(raw(ATTACKER), *to, prepare(&rival)));
        assert!(matches!(world.wait(ticket), Done::Committed { .. }));
        assert!(world.now().since(began) > ms(100), "it was slow enough to be charged");
        world.run_for(ms(10));
        assert_eq!(holders.map(|replica| world.count(replica, Event::Stalled)), [0; 3]);
    }
}

/// The liar asks `lacker` for its vote, votes and acks no, and shows all the no votes that there are.
/// Says whether those include the lacker's.
fn abort_with(world: &mut World, header: &Header, lacker: ReplicaId) -> bool {
    let [honest @ .., liar] = seats(0);
    world.send(liar, lacker, inquire(header));
    world.back(liar, header, 1, honest);
    world.show_votes(liar, header, 1, honest);
    world.vote(lacker, header) == Some(Abort)
}

/// A hostile member reads [`X`], and waits in another shard for the one before it, as in attack 42.
fn add_reader(world: &mut World, number: u32) {
    let [own, previous] = [number, number - 1].map(|link| format!("rec/r1/g/{link}"));
    let reader = draft([(X, Absent), (&own, Absent)], [(&previous, Write::Delete)]);
    let reader = world.build(MemberId(70 + number as u16 % 30), &reader);
    world.start_commit(&reader);
}

/// Among such readers, an honest member that cannot reach one honest replica writes the key again and
/// again. Returns how many of its writes were saved in 20 s, and the longest that one took in all.
fn writes_among_readers(liar_aborts: bool) -> (u32, Duration) {
    let mut world = World::new(Setup { shards: 2, members: 100, ..Setup::default() });
    let [.., lacker, liar] = seats(0);
    world.run_for(ms(4_000));
    world.set_weather(Weather { latency: ms(8), ..Weather::default() });
    world.corrupt(liar);
    world.drop_if(move |packet| {
        packet.involves(client(HONEST)) && (packet.involves(lacker) || packet.involves(liar))
    });

    // It deletes the key, so that what the crowd has read stays current.
    let (write, grace) = (draft([], [(X, Write::Delete)]), world.charter().timing().grace());
    let (mut saved, mut slowest, mut began) = (0, Duration::ZERO, world.now());
    let (mut attempt, mut failures, mut retry_at) = (None, 0, world.now() + ms(2_000));
    for number in 1..4_400 {
        add_reader(&mut world, number);
        world.run_for(ms(5));
        let Some((ticket, header, is_shown)) = &mut attempt else {
            if world.now() >= retry_at {
                began = if failures == 0 { world.now() } else { began };
                let ts = world.aim(HONEST, failures);
                let submission = world.build_at(HONEST, &write, ts);
                attempt = Some((world.start_commit(&submission), submission.header, false));
            }
            continue;
        };
        slowest = slowest.max(world.now().since(began));
        if liar_aborts && !*is_shown && world.now() > header.ts() + grace {
            *is_shown = abort_with(&mut world, header, lacker);
        }
        match world.done(*ticket) {
            None => continue,
            Some(Done::Committed { .. }) => (saved, failures) = (saved + 1, 0),
            Some(Done::Aborted { .. }) => failures += 1,
            Some(other) => panic!("{other:?}"),
        }
        // The real client pauses for up to twice this.
        let pause = if failures == 0 { 500 } else { (1 << (failures - 1).min(8)).min(250) };
        (attempt, retry_at) = (None, world.now() + ms(pause));
    }
    (saved, slowest)
}

#[test]
fn a_liar_and_one_replica_that_lacks_the_part_do_not_starve_a_waiting_write() {
    let (saved, slowest) = writes_among_readers(true);
    assert!(slowest < ms(2_500), "{saved} writes were saved, and the slowest took {slowest:?}");
}

/// The control.
#[test]
fn nor_do_the_readers_alone() {
    let (saved, slowest) = writes_among_readers(false);
    assert!(slowest < ms(2_500), "{saved} writes were saved, and the slowest took {slowest:?}");
}

/// Only the replica that holds the reader has the write wait, and each attempt meets it at another.
#[test]
fn nor_does_a_reader_that_is_shown_to_one_replica_after_another() {
    let mut world = World::new(Setup { members: 100, ..Setup::default() });
    let [reached @ .., lacker, liar] = seats(0);
    world.take_over(liar);
    world.run_for(ms(4_000));
    world.drop_if(move |packet| packet.involves(client(HONEST)) && packet.involves(lacker));

    let [read, write] = [draft([(X, Absent)], []), draft([], [(X, Write::Delete)])];
    let (grace, mut began, mut failures) = (world.charter().timing().grace(), world.now(), 0);
    for (member, holder) in (20..100).map(MemberId).zip(reached.into_iter().cycle()) {
        let ts = world.aim(HONEST, failures);
        let reader = world.build_at(member, &read, Timestamp(ts.0 - 1));
        world.send(raw(member), holder, prepare(&reader));
        let attempt = world.build_at(HONEST, &write, ts);
        let ticket = world.start_commit(&attempt);
        world.run_for((ts + grace).since(world.now()));
        while world.done(ticket).is_none() {
            abort_with(&mut world, &attempt.header, lacker);
            world.run_for(Duration::from_micros(100));
        }
        let took = world.now().since(began);
        assert!(took < ms(2_000), "it has taken {took:?}, and {} attempts", failures + 1);
        let is_saved = matches!(world.done(ticket), Some(Done::Committed { .. }));
        world.run_for(ms(250));
        (began, failures) = if is_saved { (world.now(), 0) } else { (began, failures + 1) };
    }
}

/// The liar votes no, and so do those that a write is `withdrawn` from. No yes vote is heard.
fn abort_unheard(world: &mut World, header: &Header, withdrawn: &[ReplicaId]) {
    let ([honest @ .., liar], stamp) = (seats(0), header.stamp());
    world.withhold(move |_, claim| claim == Statement::Vote { stamp, round: 0 });
    let ticket = world.start_finish(RIVAL, header, Goal::Outcome);
    world.run_for(ms(2));
    let withdraw = Request::Withdraw { header: header.clone() };
    withdrawn.iter().for_each(|to| world.send(raw(HONEST), *to, withdraw.clone()));
    world.back(liar, header, 1, honest);
    assert!(matches!(world.wait(ticket), Done::Aborted { .. }));
    world.run_for(ms(10));
}

/// They would fetch it by themselves, but only after a wait of 20 ms.
#[test]
fn a_part_that_is_in_the_way_is_offered_to_the_three_that_lack_it() {
    let (mut world, [reached @ .., _, _, _]) = one_shard();
    let partial = world.put(ATTACKER, X, "shown to three");
    reached.into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&partial)));
    world.run_for(ms(1));
    let began = world.now();
    world.run(HONEST, draft([], [(X, put("genuine"))]));
    assert!(world.now() < began + ms(30), "it took {:?}", world.now().since(began));
    world.settle();
}

/// The reader chooses when it lets go, and does so just too late for the write's yes votes to be heard.
#[test]
fn a_write_that_is_aborted_just_as_its_turn_comes_keeps_its_place() {
    abort_as_its_turn_comes(ms(160));
    // This one has not waited for long enough to have its key reserved already.
    abort_as_its_turn_comes(ms(20));
}

fn abort_as_its_turn_comes(wait: Duration) {
    let (mut world, [reached @ .., lacker, liar]) = one_shard();
    world.take_over(liar);
    hold_finishers(&mut world);
    let read = draft([(X, Absent)], []);
    let reader = world.build(ATTACKER, &read);
    world.prepare(&reader, seats(0));
    let write = world.put(HONEST, X, "genuine");
    world.prepare(&write, reached);
    world.run_for(wait);
    world.decide(&reader.header);
    assert!(reached.iter().all(|it| world.vote(*it, &write.header).is_some_and(|it| it != Abort)));

    world.run_for(ms(10));
    abort_unheard(&mut world, &write.header, &[lacker]);

    let next_reader = world.build(ATTACKER, &read);
    world.prepare(&next_reader, reached);
    assert_eq!(reached.map(|it| world.vote(it, &next_reader.header)), [Some(Abort); 4]);
    world.settle();
}

/// The same while it still waits for the reader, or where it is prepared and the reader is elsewhere.
#[test]
fn so_does_one_that_is_aborted_in_its_queue_or_while_it_waits_at_another_replica() {
    for holders in [4, 1] {
        let (mut world, [reached @ .., lacker, liar]) = one_shard();
        world.take_over(liar);
        hold_finishers(&mut world);
        let read = draft([(X, Absent)], []);
        let reader = world.build(ATTACKER, &read);
        world.prepare(&reader, reached.into_iter().take(holders));
        let write = world.put(HONEST, X, "genuine");
        world.prepare(&write, reached);
        world.run_for(world.charter().timing().grace());

        // Those that wait give up only once three peers have, and a withdrawal gives up the place.
        let kept = &reached[..if holders == 4 { 3 } else { 4 }];
        abort_unheard(&mut world, &write.header, &[&[lacker], &reached[kept.len()..]].concat());
        assert!(world.now() < write.header.ts() + ms(400), "its wait has run out by itself");

        let next_reader = world.build(ATTACKER, &read);
        world.prepare(&next_reader, reached);
        assert!(kept.iter().all(|it| world.vote(*it, &next_reader.header) == Some(Abort)));
        world.settle();
    }
}

/// An honest replica has been away, but is sent its part all the same. The author is so far off that
/// it hears nothing within the grace. No member is hostile, no key is contended and no message is lost.
#[test]
fn a_liar_alone_cannot_abort_the_writes_of_an_author_that_passes_a_replica_over() {
    let (mut world, [.., returned, liar]) = one_shard();
    world.corrupt(liar);
    let away = world.drop_if(move |it| it.is_to(client(HONEST)) && it.is_from(returned));
    world.rule(|it| if it.involves(client(HONEST)) { Fate::Delay(ms(105)) } else { Fate::Pass });
    let put = |world: &mut World, number| {
        world.get(HONEST, X);
        world.put(HONEST, &format!("rec/r0/g/{number}"), "")
    };
    for number in 0..10 {
        let write = put(&mut world, number);
        assert!(matches!(world.commit(&write), Done::Committed { .. }));
    }
    world.lift(away);
    world.run_for(ms(1_000));

    let is_aborted = |number: &u32| {
        let write = put(&mut world, *number);
        let (ticket, header) = (world.start_commit(&write), write.header);
        world.run_for((header.ts() + world.charter().timing().grace()).since(world.now()));
        world.send(liar, returned, inquire(&header));
        world.run_within(ms(20), |world| world.vote(returned, &header).is_some());
        abort_with(&mut world, &header, returned);
        matches!(world.wait(ticket), Done::Aborted { .. })
    };
    assert_eq!((10..42).filter(is_aborted).count(), 0, "of 32 writes were aborted");
}

/// How many of 20 writes the liar has aborted, if their author is so far off and cannot reach one replica.
fn aborted_at_a_distance(one_way: Duration) -> usize {
    let (mut world, [.., lacker, liar]) = one_shard();
    world.corrupt(liar);
    world.rule(move |it| match it.involves(client(HONEST)) {
        true if it.involves(lacker) => Fate::Drop,
        true => Fate::Delay(one_way),
        false => Fate::Pass,
    });
    let is_aborted = |number: &u32| {
        let key = format!("rec/r0/g/{number}");
        world.get(HONEST, key.as_str());
        let ts = world.aim(HONEST, 1);
        let write = world.build_at(HONEST, &draft([], [(&key, put(""))]), ts);
        let ticket = world.start_commit(&write);
        world.run_for((ts + world.charter().timing().grace()).since(world.now()));
        world.send(liar, lacker, inquire(&write.header));
        world.run_within(ms(20), |world| world.vote(lacker, &write.header).is_some());
        abort_with(&mut world, &write.header, lacker);
        matches!(world.wait(ticket), Done::Aborted { .. })
    };
    (0..20).filter(is_aborted).count()
}

#[test]
fn a_liar_cannot_abort_the_writes_of_an_author_that_is_a_grace_away_and_misses_one_replica() {
    assert_eq!([80, 130].map(|one_way| aborted_at_a_distance(ms(one_way))), [0; 2]);
}

/// The two that vote no are close to all, and the rest are `one_way` from each other. Those get their
/// parts as the grace ends, and the one that lacks its part has been asked for its vote.
fn abort_by_way_of_the_one_replica(asked_by: Address, one_way: Duration) {
    let (mut world, [holders @ .., lacker, liar]) = one_shard();
    world.take_over(liar);
    let is_near = move |it: &Packet| it.involves(liar) || it.involves(lacker);
    world.rule(move |it| if is_near(it) { Fate::Pass } else { Fate::Delay(one_way) });
    world.run_for(ms(1_000));
    let write = world.put(HONEST, X, "genuine");
    let (header, grace) = (&write.header, world.charter().timing().grace());
    world.send(asked_by, lacker, inquire(header));
    // Or it would fetch the part.
    let unheard = world.withhold(move |it, _| it.is_to(lacker));
    world.run_for((header.ts() + grace - one_way - ms(2)).since(world.now()));
    holders.into_iter().for_each(|to| world.send(raw(HONEST), to, prepare(&write)));
    world.run_until(|world| world.vote(lacker, header).is_some());
    world.lift(unheard);
    assert!(abort_with(&mut world, header, lacker));
    world.run_until(|world| world.outcome(header).is_some());
    assert_eq!(world.outcome(header), Some(Commit));
}

#[test]
fn nor_can_it_by_way_of_the_one_replica_however_slow_the_author_is() {
    abort_by_way_of_the_one_replica(seats(0)[5].into(), ms(35));
}

#[test]
fn nor_can_a_member_that_the_liar_helps() {
    abort_by_way_of_the_one_replica(raw(ATTACKER), ms(2));
}

/// Or members could have honest replicas use up the budgets that every other replica gives their finishers,
/// with no quota to hold them back.
#[test]
fn a_no_to_a_made_up_header_sets_no_finisher_to_work() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [honest @ .., liar] = seats(0);
    world.take_over(liar);
    world.run_for(ms(1_000));
    let both = draft([], [(X, put("")), ("rec/r1/g/x", put(""))]);
    let header = world.build_at(HONEST, &both, world.now() - ms(300)).header;
    honest.into_iter().for_each(|to| world.send(raw(ATTACKER), to, inquire(&header)));
    abort_with(&mut world, &header, honest[0]);
    world.run_for(ms(1_000));
    assert_eq!(world.outcome(&header), Some(Abort));
    assert_eq!(honest.map(|it| world.count(it, Event::FinisherStarted)), [0; 5]);
    assert_eq!(seats(1).map(|it| world.count(it, Event::Abandoned)), [0; 6]);
}

/// One member's connections get there first, and each asks for the same answer.
#[test]
fn a_crowd_keeps_no_finisher_and_no_author_from_its_ack() {
    let (mut world, [asked, .., finisher]) = one_shard();
    world.take_over(finisher);
    let write = world.put(HONEST, X, "genuine");
    let (header, stamp) = (&write.header, write.header.stamp());
    let crowd = (0..64).map(|connection| Address::Member { member: ATTACKER, connection });
    crowd.for_each(|from| world.send(from, asked, inquire(header)));
    world.run_for(ms(5));
    let askers = [finisher.into(), raw(HONEST)];
    askers.into_iter().for_each(|from| world.send(from, asked, inquire(header)));
    // Another connection of the author's, which is owed the ack for that alone.
    let other = Address::Member { member: HONEST, connection: 77 };
    seats(0).into_iter().for_each(|to| world.send(other, to, prepare(&write)));
    world.run_for(ms(20));
    let acks = |it: &Packet| {
        matches!(it.reply(), Some(Reply::Ack(ack)) if ack.signed.statement == Statement::Ack { stamp, round: 0 })
            && it.is_from(asked)
    };
    assert_eq!(askers.map(|it| world.inbox(it).iter().any(acks)), [true; 2]);
}

/// A replica of the last release could decode neither the log that held it, nor a peer that passed it on.
#[test]
fn an_itemised_part_is_kept_only_from_level_3() {
    let draft = Draft { is_itemised: true, ..draft([], [(X, put("itemised"))]) };
    let mut world = World::new(Setup { level: Level::SECOND, ..Setup::default() });
    let early = world.build(ATTACKER, &draft);
    for replica in seats(0) {
        let replies = world.ask(raw(ATTACKER), replica, prepare(&early));
        assert_eq!(refusal(&replies), Some(Refusal::Invalid));
    }
    assert_eq!(world.votes(&early.header), [None; 6]);

    let mut world = World::new(Setup { level: Level::THIRD, ..Setup::default() });
    let (sent, [absent, present @ ..]) = (world.build(HONEST, &draft), seats(0));
    world.prepare(&sent, present);
    assert_eq!(world.decide(&sent.header), Commit, "{absent} must fetch it");
    world.settle();
    assert_eq!(world.text(X).as_deref(), Some("itemised"));
}
