//! An honest replica lacks a part, or is late with it, and its shard's liar joins in.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Address, Header, MemberId, Message, Peer, Refusal, ReplicaId, Reply, Request, ShardId,
    Statement, Subject, Timestamp, Write,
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
    world.drop_if(move |packet| {
        packet.is_from(liar) && matches!(packet.statement(), Some(Statement::Ack { .. }))
    });
    for _ in 0..8 {
        let (genuine, began) = (world.put(HONEST, X, "genuine"), world.now());
        assert!(matches!(world.commit(&genuine), Done::Committed { .. }));
        assert!(world.now().since(began) < ms(20), "it took {:?}", world.now().since(began));
        world.run_for(ms(10));
    }
    world.settle();
}

#[test]
fn a_liar_and_a_replica_whose_part_is_late_do_not_prove_that_a_part_was_withheld() {
    let (mut world, [late, _, holders @ .., liar]) = one_shard();
    world.corrupt(liar);
    world.rule(move |packet| {
        if let Some(Statement::Vote { stamp, .. }) = packet.statement()
            && packet.is_from(liar)
        {
            let subject = Subject::Transaction(stamp.id);
            packet.message = Message::Reply(Reply::Refused { subject, refusal: Refusal::NotKept });
        }
        match packet.request() {
            // The author's transaction stalls through no fault of its own.
            Some(Request::Log { .. } | Request::LogRelayed { .. }) => Fate::Delay(ms(120)),
            _ if packet.is_from(client(HONEST)) && packet.is_to(late) => Fate::Delay(ms(20)),
            _ => Fate::Pass,
        }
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
        world.corrupt(liar);
        world.rule(move |packet| {
            if let Some(Statement::Vote { stamp, .. }) = packet.statement()
                && packet.is_from(liar)
            {
                let subject = Subject::Transaction(stamp.id);
                packet.message =
                    Message::Reply(Reply::Refused { subject, refusal: Refusal::NotKept });
            }
            let late = [first, second].iter().position(|it| packet.is_to(*it));
            match (packet.request(), late) {
                (Some(Request::Log { .. } | Request::LogRelayed { .. }), _) => Fate::Delay(ms(250)),
                (Some(Request::Prepare { .. }), Some(late)) => Fate::Delay(late_by[late]),
                _ => Fate::Pass,
            }
        });
        let (genuine, began) = (world.put(HONEST, X, "genuine"), world.now());
        let ticket = world.start_commit(&genuine);
        world.run_for(ms(2));
        // It is only there to wait.
        let rival = world.put(ATTACKER, X, "rival");
        holders.iter().for_each(|to| world.send(raw(ATTACKER), *to, prepare(&rival)));
        // Without this vote it needs the log shard, which is slow.
        world.drop_if(move |packet| {
            matches!(packet.statement(), Some(Statement::Vote { .. })) && packet.is_from(second)
        });
        assert!(matches!(world.wait(ticket), Done::Committed { .. }));
        assert!(world.now().since(began) > ms(100), "it was slow enough to be charged");
        world.run_for(ms(10));
        assert_eq!(holders.map(|replica| world.count(replica, Event::Stalled)), [0; 3]);
    }
}

/// The liar asks `lacker` for its vote. If there are then votes enough, it has the abort logged.
fn abort_with(world: &mut World, header: &Header, lacker: ReplicaId) -> bool {
    let [honest @ .., liar] = seats(0);
    world.send(liar, lacker, inquire(header));
    let justification = world.justification(header, ShardId(0), Abort);
    let is_justified = justification.verify(header, &mut world.verifier()).is_ok();
    let log = Request::Log { header: header.clone(), justification };
    honest.into_iter().filter(|_| is_justified).for_each(|to| world.send(liar, to, log.clone()));
    is_justified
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
        let Some((ticket, header, is_logged)) = &mut attempt else {
            if world.now() >= retry_at {
                began = if failures == 0 { world.now() } else { began };
                let ts = world.aim(HONEST, failures);
                let submission = world.build_at(HONEST, &write, ts);
                attempt = Some((world.start_commit(&submission), submission.header, false));
            }
            continue;
        };
        slowest = slowest.max(world.now().since(began));
        if liar_aborts && !*is_logged && world.now() > header.ts() + grace {
            *is_logged = abort_with(&mut world, header, lacker);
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

/// The reader chooses when it lets go, and does so just too late for the write to be logged first.
#[test]
fn a_write_that_is_aborted_just_as_its_turn_comes_keeps_its_place() {
    let (mut world, [reached @ .., lacker, liar]) = one_shard();
    world.take_over(liar);
    hold_finishers(&mut world);
    let read = draft([(X, Absent)], []);
    let reader = world.build(ATTACKER, &read);
    world.prepare(&reader, seats(0));
    let write = world.put(HONEST, X, "genuine");
    world.prepare(&write, reached);
    world.run_for(ms(160));
    world.decide(&reader.header);
    assert!(reached.iter().all(|it| world.vote(*it, &write.header).is_some_and(|it| it != Abort)));

    world.run_for(ms(10));
    world.ask(raw(ATTACKER), lacker, inquire(&write.header));
    let justification = world.justification(&write.header, ShardId(0), Abort);
    let log = Request::Log { header: write.header.clone(), justification };
    // From one whose word is taken, like a finisher that had looked while the write was still waiting.
    seats(0).into_iter().for_each(|to| world.send(raw(HONEST), to, log.clone()));
    world.run_for(ms(5));
    assert_eq!(world.decide(&write.header), Abort);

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

        world.ask(raw(ATTACKER), lacker, inquire(&write.header));
        let justification = world.justification(&write.header, ShardId(0), Abort);
        let log = Request::Log { header: write.header.clone(), justification };
        seats(0).into_iter().for_each(|to| world.send(raw(HONEST), to, log.clone()));
        world.run_for(ms(5));
        assert_eq!(world.decide(&write.header), Abort);
        assert!(world.now() < write.header.ts() + ms(400), "its wait has run out by itself");

        let next_reader = world.build(ATTACKER, &read);
        world.prepare(&next_reader, reached);
        assert_eq!(reached.map(|it| world.vote(it, &next_reader.header)), [Some(Abort); 4]);
        world.settle();
    }
}

/// An honest replica has been away, but is sent its part all the same. The author is so far off that
/// its `Log` arrives after the grace. No member is hostile, no key is contended and no message is lost.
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

/// Its `Log` would be in time, if it did not wait for the sixth vote first.
#[test]
fn an_author_stops_waiting_for_a_vote_that_has_cost_it_two_commits() {
    let aborted = aborted_at_a_distance(ms(80));
    assert!(aborted <= 2, "{aborted} were aborted");
}

#[test]
fn a_liar_cannot_abort_the_writes_of_an_author_that_is_a_grace_away_and_misses_one_replica() {
    let aborted = aborted_at_a_distance(ms(130));
    assert!(aborted <= 2, "{aborted} were aborted");
}

/// The two that vote abort are close to each other, and the rest are `one_way` from them and from each other. Only
/// the one that lacks the part is shown their votes, and the liar acks the abort to all.
fn abort_by_way_of_the_one_replica(shown_by: Address, one_way: Duration) {
    let (mut world, [holders @ .., lacker, liar]) = one_shard();
    world.take_over(liar);
    world.rule(move |it| if it.involves(liar) { Fate::Pass } else { Fate::Delay(one_way) });
    world.run_for(ms(1_000));
    let write = world.put(HONEST, X, "genuine");
    world.prepare(&write, holders);
    let (header, stamp) = (&write.header, write.header.stamp());
    world.run_for((header.ts() + world.charter().timing().grace()).since(world.now()));
    world.send(liar, lacker, inquire(header));
    world.run_until(|world| world.vote(lacker, header) == Some(Abort));

    let justification = world.justification(header, ShardId(0), Abort);
    world.send(shown_by, lacker, Request::Log { header: header.clone(), justification });
    let signed = world.sign(liar, Statement::Ack { stamp, view: 0, decision: Abort });
    for to in holders {
        world.send(liar, to, Peer::Ack { header: header.clone(), signed: signed.clone() });
    }
    // For the one replica's finisher, whenever that begins.
    let vote = Statement::Vote { stamp, decision: Abort };
    for _ in 0..10 {
        world.run_for(ms(2));
        let (signed, macs) = (world.sign(liar, vote), world.macs(liar, header, vote));
        world.send(liar, lacker, Reply::Signed { signed, reason: None, macs });
    }
    world.run_until(|world| world.outcome(header).is_some());
    assert_eq!(world.outcome(header), Some(Commit));
}

#[test]
fn nor_can_it_by_way_of_the_one_replica_however_slow_the_author_is() {
    abort_by_way_of_the_one_replica(seats(0)[5].into(), ms(35));
}

/// The one replica then runs no finisher, and the holders' own would begin too late.
#[test]
fn nor_can_a_member_that_the_liar_helps() {
    abort_by_way_of_the_one_replica(raw(ATTACKER), ms(2));
}

/// Its three commit votes justify nothing, and only a member that has since gone has had the liar's abort vote.
#[test]
fn a_narrow_abort_is_acked_in_the_end_if_no_finisher_finds_more() {
    let (mut world, [holders @ .., _, lacker, liar]) = one_shard();
    world.take_over(liar);
    hold_finishers(&mut world);
    let deserted = world.put(ATTACKER, X, "deserted");
    world.prepare(&deserted, holders);
    let (header, grace) = (&deserted.header, world.charter().timing().grace());
    world.run_for(grace);
    world.ask(raw(RIVAL), lacker, inquire(header));
    let justification = world.justification(header, ShardId(0), Abort);
    let log = Request::Log { header: header.clone(), justification };
    seats(0).into_iter().for_each(|to| world.send(raw(RIVAL), to, log.clone()));
    let confirmation = Statement::Confirm { stamp: header.stamp(), view: 0, decision: Abort };
    let has_confirmed =
        |world: &World| world.statements(lacker).iter().any(|it| it.statement == confirmation);
    world.run_for(grace - ms(10));
    assert!(!has_confirmed(&world));
    world.run_for(ms(20));
    assert!(has_confirmed(&world));
}

/// Or members could have honest replicas use up the budgets that every other replica gives their finishers,
/// with no window to hold them back.
#[test]
fn a_narrow_abort_of_a_made_up_header_sets_no_finisher_to_work() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [honest @ .., liar] = seats(0);
    world.take_over(liar);
    world.run_for(ms(1_000));
    let both = draft([], [(X, put("")), ("rec/r1/g/x", put(""))]);
    let past_its_grace = world.now() - ms(300);
    let mut drawn = std::iter::repeat_with(|| world.build_at(HONEST, &both, past_its_grace).header);
    let header = drawn.find(|it| it.log_shard() == ShardId(0)).unwrap();
    world.ask(raw(ATTACKER), honest[0], inquire(&header));
    let justification = world.justification(&header, ShardId(0), Abort);
    let log = Request::Log { header: header.clone(), justification };
    honest.into_iter().for_each(|to| world.send(raw(ATTACKER), to, log.clone()));
    world.run_for(ms(1_000));
    assert_eq!(world.outcome(&header), Some(Abort));
    assert_eq!(seats(1).map(|it| world.count(it, Event::Abandoned)), [0; 6]);
}

/// One member's connections get there first, and each asks for the same answer.
#[test]
fn a_crowd_keeps_no_finisher_and_no_author_from_its_confirmation() {
    let (mut world, [asked, others @ .., finisher]) = one_shard();
    world.take_over(finisher);
    let write = world.put(HONEST, X, "genuine");
    world.prepare(&write, seats(0));
    let (header, stamp) = (&write.header, write.header.stamp());
    let justification = world.justification(header, ShardId(0), Commit);
    let log = Request::Log { header: header.clone(), justification };
    let crowd = (0..64).map(|connection| Address::Member { member: ATTACKER, connection });
    crowd.for_each(|from| world.send(from, asked, log.clone()));
    world.run_for(ms(5));
    let askers = [finisher.into(), raw(HONEST)];
    askers.into_iter().for_each(|from| world.send(from, asked, log.clone()));
    others.into_iter().for_each(|to| world.send(raw(ATTACKER), to, log.clone()));
    world.run_for(ms(20));
    let confirms = |it: &Packet| match &it.message {
        Message::Reply(Reply::Signed { signed, .. }) => {
            signed.statement == Statement::Confirm { stamp, view: 0, decision: Commit }
        }
        _ => false,
    };
    assert_eq!(askers.map(|it| world.inbox(it).iter().any(confirms)), [true; 2]);
}
