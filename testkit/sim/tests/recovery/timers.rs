//! When a replica gives up a round. Too soon lets a liar abort what is good, and too late leaves keys held.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Header, MemberId, Peer, ReplicaId, Request, Statement, Submission, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Setup, Weather, World, ms, raw};

use crate::rounds::{divide, split};
use crate::script::*;

/// L votes no at once. The `prompt` replicas get the part at `ts`, and D so long after. It must commit.
#[track_caller]
fn assert_commits_beside_a_no(world: &mut World, prompt: &[ReplicaId], delay: Duration) {
    let [l, honest @ ..] = cast();
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = &submission.header;
    world.speak(l, honest, [Statement::Vote { stamp: header.stamp(), round: 1 }]);
    world.prepare(&submission, prompt.iter().copied());
    world.run_for((header.ts() + delay).since(world.now()));
    world.prepare(&submission, [honest[4]]);
    world.run_until(|world| world.outcome(header).is_some());
    assert_eq!(world.deciding_round(header, SHARD), Some(0));
    assert!(prompt.iter().all(|it| !world.votes_of(*it, header).contains(&1)));
    world.settle();
}

/// L is the liar, and no part is ever fetched, so that each replica has one only from its author.
fn without_fetching(setup: Setup) -> World {
    let mut world = World::new(setup);
    world.take_over(cast()[0]);
    drop_peer(&mut world, |peer| matches!(peer, Peer::Part { .. }));
    world
}

#[test]
fn a_liar_beside_an_outage_cannot_abort_a_part_that_comes_late_in_the_grace() {
    let (mut world, [_, r, a, b, c, _]) = (without_fetching(Setup::default()), cast());
    world.crash(r);
    world.run_for(ms(2_000));
    assert_commits_beside_a_no(&mut world, &[a, b, c], ms(190));
}

#[test]
fn nor_beside_a_replica_that_abstains() {
    let (mut world, [_, r, a, b, c, _]) = (without_fetching(Setup::default()), cast());
    world.crash(r);
    world.start(r);
    world.run_until(|world| world.health(r).fence > world.now());
    world.run_for(ms(250));
    let fence = world.health(r).fence;
    assert!(world.now() + ms(500) < fence, "it abstains throughout");
    assert_commits_beside_a_no(&mut world, &[r, a, b, c], ms(190));
}

#[test]
fn nor_when_the_fourth_has_the_slowest_clock_and_its_vote_is_on_its_way() {
    let (mut world, [_, r, a, b, c, d]) = (without_fetching(Setup::default()), cast());
    world.set_weather(Weather { latency: ms(20), ..Weather::default() });
    world.crash(r);
    world.set_clock(d, -250);
    world.run_for(ms(3_000));
    assert_commits_beside_a_no(&mut world, &[a, b, c], ms(250 + 195 - 20));
}

/// Under load every part is late, and the first votes overtake it at the slower replicas.
#[test]
fn a_part_that_reaches_everyone_long_after_its_grace_still_commits() {
    let (mut world, [_, r, a, b, c, d]) = (without_fetching(Setup::default()), cast());
    world.crash(r);
    world.run_for(ms(2_000));
    let ts = world.now() - ms(800);
    let writes = [(KEY.into(), Write::Delete)].into();
    let Submission { header, parts } =
        world.build_at(AUTHOR, &Draft { writes, ..Draft::default() }, ts);
    for replica in [a, b, c, d] {
        let prepare = Request::Prepare { header: header.clone(), part: parts[0].1.clone() };
        world.send(raw(AUTHOR), replica, prepare);
        world.run_for(ms(5));
    }
    world.run_until(|world| world.outcome(&header).is_some());
    assert_eq!(world.outcome(&header), Some(Commit));
    world.settle();
}

/// L and R seem well, so only one peer is out.
#[test]
fn round_0_ends_although_two_replicas_send_only_heartbeats() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.withhold(move |packet, _| packet.involves(l) || packet.involves(r));
    let submission = world.put(AUTHOR, KEY, "divided");
    let hush = divide(&mut world, &submission, &[a, b, c], &[d]);
    world.lift(hush);
    assert!(world.run_within(ms(800), |world| are_settled(world, &[a, b, c])));
    assert_eq!(world.outcome(&submission.header), Some(Abort));
    world.settle();
}

#[test]
fn two_no_votes_end_round_0_after_one_wait() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.withhold(move |packet, _| packet.involves(l));
    let submission = world.put(AUTHOR, KEY, "divided");
    let hush = divide(&mut world, &submission, &[r, a, b], &[c, d]);
    world.prepare(&submission, [c, d]);
    world.lift(hush);
    assert!(world.run_within(ms(100), |world| are_settled(world, &[r, a, b])));
    world.settle();
}

/// Bug 810. R, A and B have voted in round 2 when C and D ack round 1, so only the liar could complete either round.
#[test]
fn two_acks_of_round_1_and_a_vote_of_round_3_end_round_2_well_within_a_wait() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    let (header, hush) = split(&mut world, &[r, a]);
    let have_voted = |world: &World, voters: &[ReplicaId], round| {
        voters.iter().all(|it| world.votes_of(*it, &header).contains(&round))
    };
    world.run_until(|world| have_voted(world, &[b], 1));
    world.show_votes(l, &header, 0, [b]);
    world.run_until(|world| have_voted(world, &[r, a, b], 2));
    let round_trip = ms(100);
    world.set_weather(Weather { latency: round_trip / 2, ..Weather::default() });
    world.run_for(ms(2_000));

    world.lift(hush);
    world.show_votes(l, &header, 1, [r, a, b, c, d]);
    world.speak(l, [r, a, b], [Statement::Vote { stamp: header.stamp(), round: 3 }]);
    assert!(world.run_within(4 * round_trip, |world| have_voted(world, &[r, a, b], 3)));
    assert_eq!([c, d].map(|it| world.acks_of(it, &header)), [[1]; 2]);
    world.settle();
}

#[test]
fn a_part_that_one_replica_holds_aborts_after_its_grace_and_one_that_two_hold_is_fetched() {
    let [_, r, a, ..] = cast();
    for (holders, outcome, limit) in [(&[r][..], Abort, ms(300)), (&[r, a], Commit, ms(100))] {
        let mut world = World::new(Setup::default());
        let submission = world.put(AUTHOR, KEY, "withheld");
        world.prepare(&submission, holders.iter().copied());
        assert!(world.run_within(limit, |world| are_settled(world, holders)));
        assert_eq!(world.outcome(&submission.header), Some(outcome));
        world.settle();
    }
}

/// A wait that went by the network alone would end before any ack could be synced.
#[test]
fn slow_disks_cost_no_further_round() {
    let hardware = Hardware { sync: ms(40), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    world.run_for(ms(2_000));
    (0..20).for_each(|number| drop(save(&mut world, KEY, &number.to_string())));
    assert_eq!(cast().map(|it| world.count(it, Event::GaveUpLaterRound)), [0; 6]);
    world.settle();
}

/// Has three replicas vote yes on a reader of [`KEY`], and two no. The liar leads its round 3.
fn send_a_disputable_reader(world: &mut World) -> Header {
    let [liar, voters @ .., c, d] = cast();
    let reads = Draft { reads: [(KEY.into(), Version::Absent)].into(), ..Draft::default() };
    let past_its_grace = world.now() - world.charter().timing().grace();
    let mut readers = std::iter::repeat_with(|| world.build_at(OTHER, &reads, past_its_grace));
    let reader = readers.find(|it| it.header.id().leader(3) == liar.seat).expect("they never end");
    let (header, part) = (reader.header, reader.parts[0].1.clone());
    let prepare = Request::Prepare { header: header.clone(), part };
    voters.into_iter().for_each(|to| world.send(raw(OTHER), to, prepare.clone()));
    [c, d]
        .into_iter()
        .for_each(|to| world.send(raw(OTHER), to, Request::Withdraw { header: header.clone() }));
    header
}

/// Shows two replicas the certificate of round 0, if the liar can make it. Says whether it can.
fn split_its_acks(world: &mut World, header: &Header) -> bool {
    let [liar, r, a, ..] = cast();
    let certificate = world.votes_in(header, SHARD, 0);
    let is_whole = certificate.verify(SHARD, header.stamp(), &mut world.verifier()).is_ok();
    if is_whole {
        world.show_votes(liar, header, 0, [r, a]);
    }
    is_whole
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

/// `docs/internals/stalls.md` has a key that they may read free for a write within 2 s.
#[test]
fn a_member_that_only_reads_a_key_cannot_keep_it_from_being_written() {
    let times = [2, 20, 40, 60, 80, 100].map(|it| (it, write_beside_a_reader(ms(it))));
    println!("by the round trip in ms: {times:?}");
    let is_soon = |took: Duration| took < ms(2_000);
    assert!(times.iter().all(|(_, took)| took.is_some_and(is_soon)), "{times:?}");
}
