//! Attacks on votes and confirmations that are relayed under MACs.

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Decision, Header, Mac, Message, Peer, Relayed, ReplicaId, Reply, Request, Statement,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Rule, Setup, World, ms, raw};

use crate::script::*;

fn vote(header: &Header, decision: Decision) -> Statement {
    Statement::Vote { stamp: header.stamp(), decision }
}

fn confirmation(header: &Header) -> Statement {
    Statement::Confirm { stamp: header.stamp(), view: 0, decision: Commit }
}

/// Has the honest replicas ack commit. Only `confirmers` hear the acks, and the rest do if the rule is lifted.
fn confirmed_by(world: &mut World, header: &Header, confirmers: &[ReplicaId]) -> Rule {
    let spared = confirmers.to_vec();
    let acks = world.hold_if(move |packet| {
        matches!(packet.peer(), Some(Peer::Ack { .. }))
            && !spared.iter().any(|it| packet.is_to(*it))
    });
    log(world, header, Commit, &cast()[2..]);
    acks
}

/// L is the author's accomplice, and only the `voters` have been sent the part.
fn prepared_at(voters: &[ReplicaId]) -> (World, Header) {
    let mut world = World::new(Setup::default());
    world.take_over(cast()[0]);
    let submission = world.put(AUTHOR, KEY, "saved");
    world.prepare(&submission, voters.iter().copied());
    (world, submission.header)
}

/// Whether `to` acks when the author shows it these votes.
fn is_acked(world: &mut World, header: &Header, to: ReplicaId, votes: Relayed) -> bool {
    world.ask(raw(AUTHOR), to, Request::LogRelayed { header: header.clone(), votes });
    !acks(world, to, header).is_empty()
}

/// Whether `to` takes the transaction for decided when the author shows it all there is of this.
fn is_decided(world: &mut World, header: &Header, to: ReplicaId, statement: Statement) -> bool {
    let evidence = world.relayed(header, statement, to);
    world.ask(raw(AUTHOR), to, Request::DecideRelayed { header: header.clone(), evidence });
    are_settled(world, &[to])
}

/// Has a corrupted replica sign as it should, and spoil the MACs that are for the `victims`.
fn garble(world: &mut World, liar: ReplicaId, victims: Vec<ReplicaId>) {
    world.corrupt(liar);
    world.rule(move |packet| {
        if packet.is_from(liar)
            && let Message::Reply(Reply::Signed { macs, .. }) = &mut packet.message
        {
            let spoiled = macs.iter_mut().zip(cast()).filter(|(_, to)| victims.contains(to));
            spoiled.for_each(|(mac, _)| *mac = Mac::default());
        }
        Fate::Pass
    });
}

#[test]
fn one_mac_too_few_justifies_nothing() {
    let [_, _, a, b, ..] = cast();
    let (mut world, header) = prepared_at(&[a, b]);
    for (decision, count) in [(Commit, 3), (Abort, 1)] {
        let votes = world.relayed(&header, vote(&header, decision), a);
        assert_eq!(votes.macs.len(), count);
        assert!(!is_acked(&mut world, &header, a, votes), "{decision:?}");
    }
    world.settle();
}

#[test]
fn one_mac_too_few_decides_nothing() {
    let [_, _, a, b, c, d] = cast();
    let (mut world, header) = prepared_at(&[a, b, c, d]);
    assert!(!is_decided(&mut world, &header, a, vote(&header, Commit)), "on five votes");

    let acks = confirmed_by(&mut world, &header, &[a, b]);
    assert!(!is_decided(&mut world, &header, a, confirmation(&header)), "on three confirmations");
    world.lift(acks);
    world.run_for(ms(5) + WITNESSING);
    assert!(is_decided(&mut world, &header, a, confirmation(&header)));
    world.settle();
}

#[test]
fn four_macs_on_abort_votes_decide_nothing() {
    let [_, _, a, objectors @ ..] = cast();
    let (mut world, header) = prepared_at(&[a]);
    world.run_for(world.charter().timing().grace());
    for objector in objectors {
        world.ask(raw(OTHER), objector, Request::Inquire { header: header.clone() });
    }
    assert_eq!(world.relayed(&header, vote(&header, Abort), a).macs.len(), 4);
    assert!(!is_decided(&mut world, &header, a, vote(&header, Abort)));
    world.settle();
}

#[test]
fn a_liars_mac_counts_once_however_often_it_is_relayed() {
    let [_, _, a, ..] = cast();
    let (mut world, header) = prepared_at(&[a]);
    let mut votes = world.relayed(&header, vote(&header, Abort), a);
    votes.macs = votes.macs.repeat(6);
    assert!(!is_acked(&mut world, &header, a, votes));
    world.settle();
}

#[test]
fn a_liars_confirmation_counts_once_however_often_it_is_relayed() {
    let [_, _, a, ..] = cast();
    let (mut world, header) = prepared_at(&[a]);
    let mut evidence = world.relayed(&header, confirmation(&header), a);
    evidence.macs = evidence.macs.repeat(6);
    world.ask(raw(AUTHOR), a, Request::DecideRelayed { header, evidence });
    assert!(!are_settled(&world, &[a]));
    world.settle();
}

#[test]
fn a_replicas_own_macs_cannot_be_reflected_as_its_peers_votes() {
    let [_, _, a, ..] = cast();
    let (mut world, header) = prepared_at(&[a]);
    let votes = world.reflected(&header, vote(&header, Commit), a);
    assert_eq!(votes.macs.len(), 6);
    assert!(!is_acked(&mut world, &header, a, votes));
    world.settle();
}

#[test]
fn only_the_author_can_relay_abort_within_the_grace() {
    let [_, r, a, b, c, d] = cast();
    let (mut world, _) = prepared_at(&[]);
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(&mut world, &submission, [c, d]);
    let header = submission.header;
    for replica in [r, a, b] {
        let votes = world.relayed(&header, vote(&header, Abort), replica);
        world.ask(raw(OTHER), replica, Request::LogRelayed { header: header.clone(), votes });
        assert_eq!(world.count(replica, Event::AbortWithinGrace), 1);
        assert_eq!(acks(&world, replica, &header), []);
    }
    let votes = world.relayed(&header, vote(&header, Abort), a);
    assert!(is_acked(&mut world, &header, a, votes));
    world.settle();
}

/// L never signs its vote, so what convinced A can be shown to no one else, and the rest can abort.
#[test]
fn a_commit_that_rests_on_macs_alone_is_finished_and_proved_by_a_stranger() {
    let [_, honest @ ..] = cast();
    let [_, a, b, c, d] = honest;
    let (mut world, _) = prepared_at(&[]);
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(&mut world, &submission, [c, d]);
    let header = submission.header;
    for replica in [a, b, c, d] {
        let votes = world.relayed(&header, vote(&header, Commit), replica);
        assert!(is_acked(&mut world, &header, replica, votes));
    }
    assert!(is_decided(&mut world, &header, a, confirmation(&header)));
    honest.into_iter().for_each(|replica| world.restart(replica));

    assert_saved(&world.finish(OTHER, &header, Goal::Proof));
    world.settle();
}

#[test]
fn an_outcome_that_a_bad_mac_spoils_reaches_every_replica_without_a_finisher() {
    let [l, honest @ ..] = cast();
    for victims in [1, 5] {
        let mut world = World::new(Setup::default());
        garble(&mut world, l, honest[..victims].to_vec());
        save(&mut world, KEY, "saved");
        world.run_for(ms(20));
        assert_eq!(world.count(honest[0], Event::MacsGarbled), 1);
        assert!(are_settled(&world, &honest));
        assert_eq!(honest.map(|replica| world.count(replica, Event::FinisherStarted)), [0; 5]);
        world.settle();
    }
}

#[test]
fn a_needed_vote_with_bad_macs_is_shown_in_signatures_at_once() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    let [.., c, d] = honest;
    garble(&mut world, l, honest.to_vec());
    let submission = world.put(AUTHOR, KEY, "saved");
    contest(&mut world, &submission, [c, d]);
    let ticket = world.start_commit(&submission);
    world.run_for(ms(30));
    assert!(world.count(c, Event::MacsGarbled) > 0);
    assert!(matches!(world.done(ticket), Some(Done::Committed { proof: Some(_), .. })));
    world.settle();
}

#[test]
fn a_liar_with_bad_macs_and_false_complaints_holds_up_no_write_of_a_hot_key() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.lie(l, LiarKind::BadMacs);
    for number in 0..100 {
        save(&mut world, KEY, &number.to_string());
    }
    assert!(honest.iter().any(|replica| world.count(*replica, Event::MacsGarbled) > 0));
    assert_eq!(honest.map(|replica| world.count(replica, Event::FallbackView1)), [0; 5]);
    world.settle();
}
