//! Attacks on the rounds, in which a shard decides a part whose votes or acks are split.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Certificate, Header, MemberId, Peer, ReplicaId, Reply, Request, Round, Show, Signatures,
    Statement, Submission, Timing, Verdict,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Hardware, Packet, Rule, Setup, Weather, World, ms, raw};

use crate::script::*;

/// Keeps every replica from hearing another's votes and acks.
pub fn hush(world: &mut World) -> Rule {
    world.withhold(|packet, _| packet.is_between_replicas() && packet.from != packet.to)
}

/// The `holders` vote yes and the `objectors` no, and none has heard another when the rule is returned.
pub fn divide(
    world: &mut World,
    submission: &Submission,
    holders: &[ReplicaId],
    objectors: &[ReplicaId],
) -> Rule {
    let (hush, header) = (hush(world), &submission.header);
    for objector in objectors {
        world.send(raw(header.author()), *objector, Request::Withdraw { header: header.clone() });
    }
    world.prepare(submission, holders.iter().copied());
    assert!(holders.iter().all(|it| world.votes_of(*it, header) == [0]));
    assert!(objectors.iter().all(|it| world.votes_of(*it, header) == [1]));
    hush
}

/// R, A and B vote yes, and C and D no. So L can give anyone the certificate of round 0, and does to the `ackers`.
pub fn split(world: &mut World, ackers: &[ReplicaId]) -> (Header, Rule) {
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let submission = world.put(AUTHOR, KEY, "saved");
    let hush = divide(world, &submission, &[r, a, b], &[c, d]);
    world.show_votes(l, &submission.header, 0, ackers.iter().copied());
    world.run_for(world.hop());
    assert!(ackers.iter().all(|it| world.acks_of(*it, &submission.header) == [0]));
    (submission.header, hush)
}

fn lose_acks_before(world: &mut World, first: Round) -> Rule {
    world.withhold(move |_, claim| matches!(claim, Statement::Ack { round, .. } if round < first))
}

/// The votes, acks, certificates and verdicts in the packets that `matches`, from now on.
fn count_claims(world: &mut World, matches: impl Fn(&Packet) -> bool + 'static) -> Rc<Cell<usize>> {
    let claims = Rc::new(Cell::new(0));
    let counted = claims.clone();
    world.drop_if(move |packet| {
        let is_talk = matches!(packet.peer(), Some(Peer::Batch(_) | Peer::Show { .. }));
        if is_talk && matches(packet) {
            counted.update(|count| count + packet.claims().len());
        }
        false
    });
    claims
}

#[test]
fn attack_12_a_delayed_certificate_of_a_round_that_was_given_up_is_not_acked() {
    for restarts in [false, true] {
        let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
        world.corrupt(l);
        let submission = world.put(AUTHOR, KEY, "saved");
        let header = &submission.header;
        divide(&mut world, &submission, &[a, b, c], &[r, d]);
        // It acks round 0 and gives up round 1, unheard.
        world.show_votes(l, header, 0, [a]);
        world.run_until(|world| world.votes_of(a, header) == [0, 2]);
        // B gives up round 0, so that there is a certificate of round 1 too.
        world.run_until(|world| world.votes_of(b, header) == [0, 1]);
        if restarts {
            for replica in [r, a] {
                world.crash(replica);
                start_and_await(&mut world, replica);
            }
        }
        world.show_votes(l, header, 0, [r]);
        world.show_votes(l, header, 1, [a]);
        world.run_for(world.hop());
        assert!(restarts || [r, a].iter().all(|it| world.count(*it, Event::Shown) > 0));
        assert_eq!([r, a].map(|it| world.acks_of(it, header)), [vec![], vec![0]]);
        world.settle();
    }
}

#[test]
fn attack_25_a_replica_that_is_cut_off_does_not_climb_rounds_alone() {
    let (mut world, [_, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    let (header, hush) = split(&mut world, &[a]);
    let cut = world.withhold(move |packet, _| {
        (packet.involves(a) || packet.involves(d)) && packet.from != packet.to
    });
    world.lift(hush);
    world.run_for(ms(60_000));
    assert_eq!(world.outcome(&header), None);
    assert_eq!([a, d].map(|it| world.votes_of(it, &header)), [vec![0, 2], vec![1]]);

    world.lift(cut);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b, c, d])));
    world.settle();
}

#[test]
fn attack_26_a_silent_leader_is_passed_over() {
    let (mut world, [l, honest @ ..]) = (World::new(Setup::default()), cast());
    world.take_over(l);
    lose_acks_before(&mut world, 4);
    let submission = led_by(&mut world, l, 4);
    world.prepare(&submission, honest);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &honest)));
    assert_eq!(world.acks_of(honest[0], &submission.header), [0, 2, 6]);
    world.settle();
}

#[test]
fn a_leader_gives_up_its_round_well_before_the_others() {
    let (mut world, [_, r, a, ..]) = (World::new(Setup::default()), cast());
    world.set_weather(Weather { latency: ms(50), ..Weather::default() });
    world.run_for(ms(2_000));
    lose_acks_before(&mut world, 4);
    let submission = led_by(&mut world, r, 3);
    let has_given_up = |world: &World, it| world.votes_of(it, &submission.header).contains(&4);
    world.prepare(&submission, cast());
    world.run_until(|world| has_given_up(world, r));
    let first = world.now();
    world.run_until(|world| has_given_up(world, a));
    let lead = world.now().since(first);
    assert!((ms(100)..ms(200)).contains(&lead), "{lead:?}, of a wait of 600 ms");
    world.settle();
}

#[test]
fn attack_26_a_leader_that_shows_two_rounds_gets_one_verdict() {
    for first in [0, 1] {
        let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
        let (header, hush) = split(&mut world, &[r, a]);
        world.run_until(|world| world.votes_of(b, &header) == [0, 1]);
        for (order, replicas) in
            [([first, 1 - first], &[r, b, c][..]), ([1 - first, first], &[a, d])]
        {
            for round in order {
                world.show_votes(l, &header, round, replicas.iter().copied());
                world.back(l, &header, round, replicas.iter().copied());
                world.run_for(world.hop());
            }
        }
        let acks = [r, a, b, c, d].map(|it| world.acks_of(it, &header));
        assert_eq!(acks, [[0], [0], [1], [1], [1]]);
        world.lift(hush);
        assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b, c, d])));
        assert_eq!(world.outcome(&header), Some(Abort));
        world.settle();
    }
}

#[test]
fn attack_26_a_quorum_that_only_the_liar_stands_behind_is_ignored() {
    let (mut world, [l, _, a, ..]) = (World::new(Setup::default()), cast());
    let (header, _) = split(&mut world, &[]);
    let (stamp, round) = (header.stamp(), 1);
    type Wrap = fn(Signatures) -> Show;
    let kinds: [(_, Wrap); 2] = [
        (Statement::Vote { stamp, round }, |votes| {
            Show::Certificate(Certificate { round: 1, votes })
        }),
        (Statement::Ack { stamp, round }, |acks| Show::Verdict(Verdict { round: 1, acks })),
    ];
    for (statement, show) in kinds {
        let own = world.sign(l, statement).signature;
        let mut in_others_names = vec![own.clone(); 5];
        in_others_names.iter_mut().zip(cast()).for_each(|(signature, by)| signature.seat = by.seat);
        let too_few = world.certificate(SHARD, statement).0;
        let of_round_0 = world.votes_in(&header, SHARD, 0).votes.0;
        for signatures in [vec![own.clone()], vec![own; 5], in_others_names, too_few, of_round_0] {
            world.send(l, a, Peer::Show { stamp, quorum: show(Signatures(signatures)) });
        }
    }
    world.run_for(world.hop());
    assert_eq!((world.acks_of(a, &header), world.count(a, Event::Shown)), (vec![], 0));
    assert!(!are_settled(&world, &[a]));
    world.settle();
}

#[test]
fn attack_26_a_client_and_a_liar_cannot_demand_new_rounds() {
    let (mut world, [l, r, a, b, ..]) = (World::new(Setup::default()), cast());
    let (header, _) = split(&mut world, &[]);
    for round in 1..50 {
        world.back(l, &header, round, [r, a, b]);
        world.ask(raw(OTHER), a, Request::Inquire { header: header.clone() });
    }
    assert_eq!([r, a].map(|replica| world.votes_of(replica, &header)), [[0, 1]; 2]);
    world.settle();
}

#[test]
fn attack_40_a_part_that_cannot_get_a_yes_is_aborted_inside_the_grace() {
    let timing = Timing { grace_ms: 1_500, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(r);
    let submission = world.put(AUTHOR, KEY, "saved");
    let (header, hush) = (&submission.header, divide(&mut world, &submission, &[a], &[b, c, d]));
    world.lift(hush);

    let rest_of_grace = (header.ts() + timing.grace()).since(world.now());
    assert!(world.run_within(rest_of_grace, |world| are_settled(world, &[a, b])));
    assert_eq!((world.outcome(header), world.acks_of(a, header)), (Some(Abort), vec![1]));
    world.settle();
}

#[test]
fn a_liar_alone_cannot_set_its_peers_talking_about_a_prompt_transaction() {
    let (mut world, [l, honest @ ..]) = (World::new(Setup::default()), cast());
    world.take_over(l);
    let talk = count_claims(&mut world, move |packet| !packet.involves(l));
    let submission = world.put(AUTHOR, KEY, "saved");
    let ticket = world.start_commit(&submission);
    for _ in 0..100 {
        world.back(l, &submission.header, 9, honest);
        world.run_for(ms(1));
    }
    assert_saved(&world.wait(ticket));
    world.run_for(ms(1_000));
    assert_eq!(talk.get(), 2 * 5 * 4, "a vote and an ack from each to each");
    world.settle();
}

#[test]
fn replicas_that_all_know_the_verdict_stop_talking_however_slow_their_links() {
    let (mut world, [_, honest @ ..]) = (World::new(Setup::default()), cast());
    stop_seals(&mut world);
    let (_, hush) = split(&mut world, &honest[..2]);
    let talk = count_claims(&mut world, |_| true);
    world.rule(|packet| if packet.claims().is_empty() { Fate::Pass } else { Fate::Delay(ms(200)) });
    world.lift(hush);
    world.run_until(|world| are_settled(world, &honest));
    world.run_for(ms(2_000));

    talk.set(0);
    world.run_for(ms(2_000));
    assert_eq!(talk.get(), 0);
    world.settle();
}

#[test]
fn an_answer_is_not_answered() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.take_over(l);
    stop_seals(&mut world);
    world.withhold(move |packet, _| packet.involves(c) || packet.involves(d));
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, [a]);
    let talk = count_claims(&mut world, move |packet| packet.is_from(r) && packet.is_to(b));
    world.run_for(ms(2_000));
    assert!(talk.get() > 2, "R answers the repeats of A, which holds the part");

    // Slowly, so that no answer comes too soon after the last to be answered itself.
    world.rule(|packet| match packet.batch() {
        Some(batch) if batch.nonce.is_none() => Fate::Delay(ms(100)),
        _ => Fate::Pass,
    });
    world.run_for(ms(1_000));
    world.crash(a);
    // Its finisher has asked them, and counts as waiting for 2 s.
    world.run_for(ms(3_000));
    talk.set(0);
    world.run_for(ms(2_000));
    assert_eq!(talk.get(), 0);
    world.settle();
}

#[test]
fn one_that_did_not_ack_round_0_sends_the_author_the_verdict_unasked() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    let submission = world.put(AUTHOR, KEY, "saved");
    let hush = divide(&mut world, &submission, &[l, r, a, b, c], &[d]);
    world.prepare(&submission, [d]);
    world.lift(hush);
    world.run_until(|world| are_settled(world, &[a]));
    world.run_for(ms(100));
    let is_verdict = |packet: &&Packet| matches!(packet.reply(), Some(Reply::Verdict { .. }));
    assert!(world.inbox(raw(AUTHOR)).iter().filter(is_verdict).any(|packet| packet.is_from(d)));
    world.settle();
}

/// While only three honest replicas are up, the liar speaks of a round whose wait would be long.
#[test]
fn what_was_in_flight_is_decided_soon_after_a_fourth_replica_is_back() {
    let mut world = World::new(Setup::default());
    let [liar, gone, returning, a, b, c] = cast();
    world.corrupt(liar);
    world.withhold(move |packet, _| packet.is_from(liar));
    let hush = hush(&mut world);
    let mut headers = Vec::new();
    for number in 0..24 {
        let author = MemberId(number % 6);
        let write = world.put(author, &format!("rec/r0/g/{number}"), "");
        world.prepare(&write, cast());
        headers.push(write.header);
    }
    [gone, returning].into_iter().for_each(|it| world.crash(it));
    world.lift(hush);
    for header in &headers {
        world.show_votes(liar, header, 0, [a, b, c]);
        world.back(liar, header, 1_000, [a, b, c]);
    }
    world.run_for(ms(34_000));
    assert_eq!(world.health(a).undecided, 24);

    start_and_await(&mut world, returning);
    let back_at = world.now();
    world.run_until(|world| are_settled(world, &[a, b, c]));
    let took = world.now().since(back_at);
    assert!(took < ms(6_000), "keys were held, and seals stopped, for {took:?} with a quorum");
    assert!(headers.iter().any(|header| world.outcome(header) == Some(Commit)));
}

/// Pruning has left records of sealed epochs without the headers and the batches that they rest on.
#[test]
fn a_lost_store_does_not_cost_the_log() {
    let hardware = Hardware { segment_records: 7, ..Hardware::default() };
    let (mut world, r) = (World::new(Setup { hardware, ..Setup::default() }), cast()[1]);
    for restart in 0..8 {
        for number in 0..300 {
            let write = world.put(MemberId(number % 8), &format!("{KEY}{restart}-{number}"), "");
            world.start_commit(&write);
            world.run_for(ms(u64::from(number % 2) * 40));
        }
        world.damage_store(r);
        start_and_await(&mut world, r);
    }
    assert_eq!(world.count(r, Event::FoundStale), 0);
    world.settle();
}
