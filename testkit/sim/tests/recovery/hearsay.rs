//! True or plausible things that one party says again and again, so that a replica works for nothing.

use std::time::Duration;

use ledgerline_protocol::{
    Decision, Digest, Draft, Evidence, Hasher, Header, Lack, MemberId, Peer, Phase, Reply, Request,
    Said, ShardId, Signatures, Stamp, Statement, Step, Submission, TransactionId, Verdict, Version,
    Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Packet, Setup, World, ms, raw};

use crate::script::*;

/// Has the second shard vote down transactions that the first has never heard of, so many at a time.
fn aborted_elsewhere(world: &mut World, rounds: usize, at_once: usize) -> Vec<Request> {
    let writes = ["rec/r0/g/x", "once/r1/g/x"].map(|key| (key.into(), Write::Delete)).into();
    let (denied, mut announcements) = (Draft { writes, ..Draft::default() }, Vec::new());
    for _ in 0..rounds {
        let (seen, mut headers) = (world.inbox(raw(OTHER)).len(), Vec::new());
        for _ in 0..at_once {
            let Submission { header, mut parts } = world.build_at(OTHER, &denied, world.now());
            let request = Request::Prepare { header: header.clone(), part: parts.remove(1).1 };
            ShardId(1).replicas().for_each(|to| world.send(raw(OTHER), to, request.clone()));
            headers.push(header);
        }
        let is_ack = |packet: &&Packet| matches!(packet.reply(), Some(Reply::Ack(_)));
        while world.inbox(raw(OTHER))[seen..].iter().filter(is_ack).count() < 6 * at_once {
            world.run_for(ms(1));
        }
        for header in headers {
            let abort = Statement::Ack { stamp: header.stamp(), round: 1 };
            let replies = world.inbox(raw(OTHER))[seen..].iter().filter_map(|it| it.reply());
            let acks = Signatures::from_iter(replies.filter_map(|reply| match reply {
                Reply::Ack(ack) if ack.signed.statement == abort => {
                    Some(ack.signed.signature.clone())
                }
                _ => None,
            }));
            let evidence = Evidence::Verdicts(vec![(ShardId(1), Verdict { round: 1, acks })]);
            announcements.push(Request::Decide { header, evidence });
        }
    }
    announcements
}

/// Once its sender has used up its allowance of unknown headers, an abort is not kept. So it can be
/// shown again and again, and 400 of them have more roots than the cache holds.
#[test]
fn good_evidence_that_is_shown_again_and_again_buys_only_so_many_verifications() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let victim = cast()[0];
    let dear = aborted_elsewhere(&mut world, 400, 1);
    let cheap = aborted_elsewhere(&mut world, 5, 210);
    cheap.into_iter().for_each(|request| world.send(raw(OTHER), victim, request));
    world.run_for(ms(2));

    let before = world.health(victim).verifications;
    // About 1 MiB for each tick, which is what the transport gives one member.
    for _ in 0..10 {
        let requests = dear.iter().cycle().take(800).cloned();
        requests.for_each(|request| world.send(raw(OTHER), victim, request));
        world.run_for(ms(2));
    }
    let spent = world.health(victim).verifications - before;
    assert!(spent < 5_000, "{spent} verifications in 20 ms");
}

/// The victim hears no one else, and each certificate has roots of its own.
#[test]
fn good_votes_that_are_shown_again_and_again_buy_only_so_many_verifications() {
    let mut world = World::new(Setup::default());
    let [liar, victim, ..] = cast();
    world.corrupt(liar);
    stop_seals(&mut world);
    world.drop_if(move |packet| packet.is_to(victim) && !packet.claims().is_empty());
    world.drop_if(move |packet| packet.is_to(victim) && packet.request().is_some());
    let headers = Vec::from_iter((0..1_500).map(|it| save(&mut world, &format!("{KEY}{it}"), "")));

    let before = world.health(victim).verifications;
    for _ in 0..10 {
        headers.iter().for_each(|header| world.show_votes(liar, header, 0, [victim]));
        world.run_for(ms(2));
    }
    let spent = world.health(victim).verifications - before;
    assert!((1..5_000).contains(&spent), "{spent} verifications in 20 ms");
}

#[test]
fn a_liar_cannot_have_its_peers_sign_again_for_every_transaction_that_was_decided() {
    let mut world = World::new(Setup::default());
    let [liar, victim, ..] = cast();
    world.corrupt(liar);
    let submissions =
        Vec::from_iter((0..500).map(|it| world.put(AUTHOR, &format!("{KEY}{it}"), "")));
    let tickets = Vec::from_iter(submissions.iter().map(|it| world.start_commit(it)));
    tickets.into_iter().for_each(|ticket| assert_saved(&world.wait(ticket)));
    world.run_for(ms(10));

    let said = world.hold_if(move |packet| packet.is_from(victim) && !packet.claims().is_empty());
    let repeats = submissions.iter().cycle().take(16_000).map(|it| {
        let (stamp, step) = (it.header.stamp(), Step::Vote);
        Said { stamp, round: 1, step, reason: None, is_held: true, is_repeat: true }
    });
    let batch = world.batch_of(liar, repeats.collect());
    world.send(liar, victim, batch);
    world.run_for(ms(50));
    let is_shown = |it: &Packet| it.is_to(liar) && matches!(it.peer(), Some(Peer::Show { .. }));
    assert!(world.held(said).iter().all(is_shown));
    assert!((500..6_000).contains(&world.held(said).len()), "{} verdicts", world.held(said).len());
    world.settle();
}

#[test]
fn a_liar_cannot_have_a_peer_ask_all_the_others_about_every_outcome_that_it_makes_up() {
    let mut world = World::new(Setup::default());
    let [liar, victim, ..] = cast();
    world.corrupt(liar);
    let fetches = count_fetches(&mut world, victim);
    for number in 0..900_u32 {
        let (ts, parts) = (world.now(), vec![(SHARD, Digest::default())]);
        let shared = Hasher::new("made up").with(&number).finish();
        let header = Header::new(world.charter().name_at(ts), OTHER, ts, parts, shared);
        let (stamp, decision) = (header.stamp(), Decision::Abort);
        world.speak(liar, [victim], [Statement::Vote { stamp, round: 0 }]);
        let outcome = world.sign(liar, Statement::Outcome { stamp, decision });
        world.send(liar, victim, Peer::Outcome { header, outcome });
        world.run_for(ms(1));
    }
    world.run_for(ms(1_000));
    assert_eq!(fetches.get(), 0);
    world.settle();
}

#[test]
fn a_crowd_cannot_have_a_replica_ask_again_and_again_for_every_version_that_it_makes_up() {
    let mut world = World::new(Setup { members: 102, ..Setup::default() });
    let victim = cast()[1];
    stop_finishers(&mut world);
    world.run_for(ms(100));
    let fetches = count_fetches(&mut world, victim);
    for number in 0..2_000_u16 {
        let id = TransactionId(Hasher::new("made up").with(&number).finish());
        let version = Version::Written(Stamp { ts: world.now() - ms(50), id });
        let draft = Draft { reads: [(KEY.into(), version)].into(), ..Draft::default() };
        let author = MemberId(number % 102);
        let Submission { header, mut parts } = world.build_at(author, &draft, world.now());
        world.send(raw(author), victim, Request::Prepare { header, part: parts.remove(0).1 });
        world.run_for(Duration::from_micros(200));
    }
    world.run_for(ms(1_000));
    assert!(world.count(victim, Event::Behind) >= 2_000);
    assert!((9_000..20_000).contains(&fetches.get()), "{} questions", fetches.get());
}

/// A table counts as 4,096 entries or more, which is 16 of these questions.
#[test]
fn a_seat_is_handed_the_table_only_twice_in_a_row_unless_the_shard_needs_it() {
    let (mut world, [liar, victim, other, ..]) = (World::new(Setup::default()), cast());
    world.corrupt(liar);
    let answers_in_two_seconds = |world: &mut World| {
        let (seen, now) = (world.inbox(liar).len(), world.now());
        let start = world.viewpoint_of(liar, now).start_of(liar.seat);
        let lack = Lack { stamp: Stamp { ts: now, ..Stamp::default() }, part: true, quorum: true };
        for _ in 0..200 {
            world.send(liar, victim, Peer::WantEntries { start, lacks: vec![lack; 256] });
            world.run_for(ms(10));
        }
        let peers = world.inbox(liar)[seen..].iter().filter_map(|packet| packet.peer());
        peers.filter(|it| matches!(it, Peer::Entries(_))).count()
    };
    let spaced = answers_in_two_seconds(&mut world);
    assert!((32..36).contains(&spaced), "{spaced} answers");
    world.crash(other);
    world.run_for(ms(1_500));
    assert_eq!(answers_in_two_seconds(&mut world), 200);
}

/// This is the worst that the spacing of hand-overs can do to an honest seat.
#[test]
fn a_seat_that_is_handed_nothing_starts_once_what_it_lacks_is_sealed() {
    let (mut world, [_, seat, ..]) = (World::new(Setup::default()), cast());
    world.crash(seat);
    save(&mut world, KEY, "missed");
    drop_peer_to(&mut world, seat, |peer| matches!(peer, Peer::Entries(_)));
    world.start(seat);
    assert!(world.run_within(ms(10_000), |world| world.phase(seat) == Some(Phase::Serving)));
    assert_eq!(value_at(&mut world, seat, KEY).as_deref(), Some("missed"));
}
