//! A transaction holds its keys while the log shard changes views, so those must be short.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Decision, Draft, Header, MemberId, Past, Peer, Request, Statement, Version, Write,
};
use ledgerline_sim::{Setup, Weather, World, ms, raw};

use crate::script::*;

/// Has a reader of [`KEY`] voted on so that both decisions are justified. The liar leads its view 1.
fn send_a_disputable_reader(world: &mut World) -> Header {
    let [liar, voters @ .., objector] = cast();
    let reads = Draft { reads: [(KEY.into(), Version::Absent)].into(), ..Draft::default() };
    let past_its_grace = world.now() - world.charter().timing().grace();
    let mut readers = std::iter::repeat_with(|| world.build_at(OTHER, &reads, past_its_grace));
    let reader = readers.find(|it| it.header.id().leader(1) == liar.seat).expect("they never end");
    let (header, part) = (reader.header, reader.parts[0].1.clone());
    let prepare = Request::Prepare { header: header.clone(), part };
    voters.into_iter().for_each(|to| world.send(raw(OTHER), to, prepare.clone()));
    world.send(raw(OTHER), objector, Request::Inquire { header: header.clone() });
    header
}

/// Shows three replicas the votes for a commit, and two those for an abort, if it has got both. Says whether it has.
fn split_its_acks(world: &mut World, header: &Header) -> bool {
    let [commit, abort] = Decision::BOTH.map(|it| justification(world, header, it));
    let has_both =
        [&commit, &abort].iter().all(|it| it.verify(header, &mut world.verifier()).is_ok());
    if has_both {
        for (to, votes) in cast()[1..].iter().zip([&commit, &commit, &commit, &abort, &abort]) {
            let log = Request::Log { header: header.clone(), justification: votes.clone() };
            world.send(raw(OTHER), *to, log);
        }
    }
    has_both
}

/// How long it takes to write [`KEY`], if under 30 s, beside one member that keeps reading it so.
fn write_beside_a_reader(round_trip: Duration) -> Option<Duration> {
    const HONEST: MemberId = MemberId(0);
    let mut world = World::new(Setup::default());
    world.take_over(cast()[0]);
    world.set_weather(Weather { latency: round_trip / 2, ..Weather::default() });
    world.run_for(ms(2_000));
    let write = Draft { writes: [(KEY.into(), Write::Put("".into()))].into(), ..Draft::default() };
    let (began, mut voting) = (world.now() + ms(500), VecDeque::new());
    let (mut attempt, mut failures, mut splits) = (None, 0, 0);
    for tick in 0..3_050 {
        if tick % 10 == 0 {
            let voted_at = world.now() + 2 * round_trip;
            voting.push_back((voted_at, send_a_disputable_reader(&mut world)));
        }
        while let Some((_, header)) = voting.pop_front_if(|(voted_at, _)| *voted_at < world.now()) {
            splits += usize::from(split_its_acks(&mut world, &header));
        }
        match attempt.map(|ticket| world.done(ticket)) {
            Some(Some(Done::Committed { .. })) => {
                assert!(splits > 0, "the reader never had its votes in time");
                return Some(world.now().since(began));
            }
            Some(None) => {}
            _ if world.now() < began => {}
            _ => {
                let ts = world.aim(HONEST, failures);
                let write = world.build_at(HONEST, &write, ts);
                (attempt, failures) = (Some(world.start_commit(&write)), failures + 1);
            }
        }
        world.run_for(ms(10));
    }
    None
}

/// `docs/protocol/stalls.md` has a key that they may read free for a write within 2 s.
#[test]
fn a_member_that_only_reads_a_key_cannot_keep_it_from_being_written() {
    let times = [2, 20, 40, 60, 80, 100].map(|it| (it, write_beside_a_reader(ms(it))));
    println!("by the round trip in ms: {times:?}");
    let is_soon = |took: Duration| took < ms(2_000);
    assert!(times.iter().all(|(_, took)| took.is_some_and(is_soon)), "{times:?}");
}

#[test]
fn view_0_is_not_waited_out_once_both_decisions_have_been_acked() {
    let (mut world, round_trip) = (World::new(Setup::default()), ms(100));
    world.take_over(cast()[0]);
    world.set_weather(Weather { latency: round_trip / 2, ..Weather::default() });
    world.run_for(ms(2_000));
    stop_finishers(&mut world);
    let header = send_a_disputable_reader(&mut world);
    world.run_for(2 * round_trip);
    assert!(split_its_acks(&mut world, &header));
    // To wait it out would take 8 more.
    assert!(world.run_within(4 * round_trip, |world| view(world, cast()[1], &header) == 1));
}

/// While only three honest replicas are up, one message from the liar keeps their timers doubling.
#[test]
fn what_was_in_flight_is_decided_soon_after_a_fourth_replica_is_back() {
    let mut world = World::new(Setup::default());
    let [liar, gone, returning, a, b, c] = cast();
    world.corrupt(liar);
    world.drop_if(move |packet| {
        let agrees = matches!(
            packet.peer(),
            Some(Peer::Ack { .. } | Peer::Fallback { .. } | Peer::Propose { .. })
        );
        packet.is_from(liar) && (agrees || packet.peer().is_none())
    });
    let mut headers = Vec::new();
    for number in 0..24 {
        let write = world.put(MemberId(number % 6), &format!("rec/r0/g/{number}"), "");
        world.prepare(&write, cast());
        headers.push(write.header);
    }
    [gone, returning].into_iter().for_each(|it| world.crash(it));
    for header in &headers {
        let justification = justification(&world, header, Decision::Commit);
        let log = Request::Log { header: header.clone(), justification };
        let (stamp, past) = (header.stamp(), Past::default());
        let signed = world.sign(liar, Statement::ViewChange { stamp, view: 1_000, past });
        for to in [a, b, c] {
            world.send(raw(header.author()), to, log.clone());
            world.send(liar, to, Peer::Fallback { header: header.clone(), signed: signed.clone() });
        }
    }
    world.run_for(ms(34_000));

    start_and_await(&mut world, returning);
    let back_at = world.now();
    world.run_until(|world| are_settled(world, &[a, b, c]));
    let took = world.now().since(back_at);
    assert!(took < ms(6_000), "keys were held, and seals stopped, for {took:?} with a quorum");
}
