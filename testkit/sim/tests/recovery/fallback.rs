//! Attacks on the fallback, which decides a transaction whose acks are split.

use ledgerline_protocol::Decision::{self, Abort, Commit};
use ledgerline_protocol::{Header, Peer, ReplicaId, Signed, Timing, View};
use ledgerline_sim::{Packet, Setup, World, ms};

use crate::script::*;

/// A transaction, first led by `leader`, on which L, R and A ack commit and the others abort.
fn split(world: &mut World, leader: ReplicaId) -> Header {
    let [l, r, a, b, c, d] = cast();
    let submission = led_by(world, leader);
    contest(world, &submission, [c, d]);
    // Or those that had been shown nothing yet would take up the first two acks.
    let acks = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Ack { .. })));
    log(world, &submission.header, Commit, &[l, r, a]);
    log(world, &submission.header, Abort, &[b, c, d]);
    world.lift(acks);
    submission.header
}

fn is_agreement(peer: &Peer) -> bool {
    matches!(peer, Peer::Ack { .. } | Peer::Fallback { .. })
}

fn proposes(packet: &Packet, wanted: View) -> bool {
    matches!(packet.peer(), Some(Peer::Propose { view, .. }) if *view == wanted)
}

/// What `replica` signed, or as the liar will sign, on entering view 1 with `decision`.
fn view_change(world: &World, replica: ReplicaId, header: &Header, decision: Decision) -> Signed {
    let statement = view_change_after_acking(header, 1, decision);
    let mut signatures = world.certificate(SHARD, statement).0.into_iter();
    let signature = signatures.find(|it| it.seat == replica.seat).expect("it has signed that");
    Signed { statement, signature }
}

#[test]
fn attack_12_a_delayed_proposal_of_an_earlier_view_is_not_adopted() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    stop_finishers(&mut world);
    let [first, second] =
        [1, 2].map(|view| world.hold_if(move |packet| packet.is_to(r) && proposes(packet, view)));
    drop_peer(&mut world, |peer| matches!(peer, Peer::Propose { .. }));
    drop_peer_to(&mut world, r, is_agreement);
    let header = split(&mut world, a);
    world.run_until(|world| !world.held(first).is_empty() && !world.held(second).is_empty());
    assert_eq!(view(&world, r, &header), 0);

    world.lift(second);
    world.run_for(ms(5) + WITNESSING);
    assert_eq!(view(&world, r, &header), 2, "R enters the view that it acks in");
    world.crash(r);
    start_and_await(&mut world, r);
    world.lift(first);
    world.run_for(ms(5) + WITNESSING);

    let views = Vec::from_iter(acks(&world, r, &header).into_iter().map(|(view, _)| view));
    assert_eq!(views, [0, 2]);
    world.settle();
}

#[test]
fn attack_25_a_replica_that_is_cut_off_does_not_climb_views_alone() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    // Their heartbeats still get through. Without them they could not sign a view change at all.
    let cut = world.drop_if(move |packet| {
        (packet.involves(a) || packet.involves(d)) && packet.peer().is_some_and(is_agreement)
    });
    let header = split(&mut world, l);
    world.run_for(ms(60_000));
    assert_eq!(world.outcome(&header), None);
    assert_eq!(view(&world, a, &header), 0);

    world.lift(cut);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b, c, d])));
    world.settle();
}

#[test]
fn attack_26_a_silent_leader_is_passed_over() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let header = split(&mut world, l);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b, c, d])));
    assert_eq!(acks(&world, a, &header), [(0, Commit), (2, Commit)]);
    world.settle();
}

#[test]
fn attack_26_a_leader_that_proposes_both_decisions_gets_one_ack_from_each_replica() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let header = split(&mut world, l);
    world.run_until(|world| [r, a, b, c, d].iter().all(|it| view(world, *it, &header) == 1));

    // Two against two, so the view changes allow either.
    let proposal = |world: &World, decision| {
        let held = [(l, decision), (r, Commit), (a, Commit), (b, Abort), (c, Abort)];
        let view_changes = held.map(|(by, held)| view_change(world, by, &header, held)).to_vec();
        Peer::Propose { header: header.clone(), view: 1, decision, view_changes }
    };
    let orders = [([Commit, Abort], vec![b, c, d]), ([Abort, Commit], vec![r, a])];
    for (order, replicas) in orders {
        for replica in replicas {
            order
                .into_iter()
                .for_each(|decision| world.send(l, replica, proposal(&world, decision)));
            world.run_for(ms(3) + WITNESSING);
            assert_eq!(acks(&world, replica, &header)[1..], [(1, order[0])]);
        }
    }
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &[r, a, b, c, d])));
    world.settle();
}

#[test]
fn attack_26_a_proposal_that_only_its_leader_stands_behind_is_ignored() {
    let mut world = World::new(Setup::default());
    let [l, _, a, ..] = cast();
    world.take_over(l);
    let header = split(&mut world, l);
    let own = view_change(&world, l, &header, Abort);
    let mut in_others_names = vec![own.clone(); 5];
    in_others_names.iter_mut().zip(cast()).for_each(|(signed, by)| signed.signature.seat = by.seat);

    for view_changes in [vec![own.clone()], vec![own; 5], in_others_names] {
        world.send(
            l,
            a,
            Peer::Propose { header: header.clone(), view: 1, decision: Abort, view_changes },
        );
    }
    world.run_for(ms(5) + WITNESSING);
    assert_eq!(acks(&world, a, &header), [(0, Commit)]);
    world.settle();
}

#[test]
fn attack_26_a_client_and_a_liar_cannot_demand_new_views() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    // With these unheard, R and A start no timer, so a new view could only be the attackers' doing.
    world.drop_if(move |packet| {
        [b, c, d].iter().any(|it| packet.is_from(*it)) && packet.peer().is_some_and(is_agreement)
    });
    let header = split(&mut world, l);
    for view in 1..50 {
        log(&mut world, &header, Abort, &[r, a, b]);
        let statement = view_change_after_acking(&header, view, Abort);
        let signed = world.sign(l, statement);
        for replica in [r, a, b] {
            world.send(
                l,
                replica,
                Peer::Fallback { header: header.clone(), signed: signed.clone() },
            );
        }
    }
    assert_eq!([r, a].map(|replica| view(&world, replica, &header)), [0; 2]);
    world.settle();
}

#[test]
fn attack_40_a_proposal_to_abort_is_acked_inside_the_grace() {
    let timing = Timing { grace_ms: 1_500, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let submission = led_by(&mut world, b);
    contest(&mut world, &submission, [c, d]);
    let header = submission.header;
    // One ack for commit is too few to propose it, and three for abort too few to confirm it.
    world.crash(r);
    log(&mut world, &header, Commit, &[a]);
    log(&mut world, &header, Abort, &[b, c, d]);

    let rest_of_grace = (header.ts() + timing.grace()).since(world.now());
    assert!(world.run_within(rest_of_grace, |world| are_settled(world, &[a, b])));
    assert_eq!(world.outcome(&header), Some(Abort));
    assert_eq!(acks(&world, a, &header), [(0, Commit), (1, Abort)]);
    world.settle();
}

#[test]
fn a_liar_alone_cannot_set_its_peers_talking_about_a_prompt_transaction() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    let talk = world.hold_if(move |packet| {
        !packet.involves(l) && matches!(packet.peer(), Some(Peer::Fallback { .. }))
    });
    let submission = world.put(AUTHOR, KEY, "saved");
    let header = submission.header.clone();
    let cry_split = |world: &mut World| {
        let statement = view_change_after_acking(&header, 9, Abort);
        let signed = world.sign(l, statement);
        for replica in honest {
            world.send(
                l,
                replica,
                Peer::Fallback { header: header.clone(), signed: signed.clone() },
            );
        }
        world.run_for(ms(5) + WITNESSING);
    };
    world.prepare(&submission, cast());
    cry_split(&mut world);
    assert_saved(&world.commit(&submission));
    cry_split(&mut world);
    world.run_for(ms(1_000));
    assert_eq!(world.held(talk).len(), 0);
    world.settle();
}

#[test]
fn replicas_that_all_know_the_outcome_stop_talking_however_slow_their_links() {
    let mut world = World::new(Setup::default());
    let [l, honest @ ..] = cast();
    world.take_over(l);
    stop_seals(&mut world);
    world.rule(|packet| match packet.peer() {
        Some(Peer::Fallback { .. } | Peer::Outcome { .. }) => ledgerline_sim::Fate::Delay(ms(200)),
        _ => ledgerline_sim::Fate::Pass,
    });
    split(&mut world, honest[2]);
    world.run_until(|world| are_settled(world, &honest));
    world.run_for(ms(2_000));

    let talk = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Fallback { .. })));
    let echoes = world.count(honest[0], ledgerline_replica::Event::PeerHelped);
    world.run_for(ms(2_000));
    assert_eq!(world.count(honest[0], ledgerline_replica::Event::PeerHelped), echoes);
    assert_eq!(world.held(talk).len(), 0);
    world.settle();
}
