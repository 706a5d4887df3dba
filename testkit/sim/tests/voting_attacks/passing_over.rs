//! Getting an honest replica passed over, so that its shard's liar is needed and believed.

use ledgerline_commit::Done;
use ledgerline_protocol::{Message, Refusal, ReplicaId, Reply, Request, Statement, Subject};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Packet, World, client, ms};

use crate::script::*;

/// An honest member has come to pass over an honest replica. Returns the liar.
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
    assert!(world.count(victim, Event::PartDelivered) > 0);
    (world, liar)
}

#[test]
fn a_liar_that_votes_and_never_acks_holds_up_no_one_who_passes_another_over() {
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
fn a_liar_and_a_replica_that_was_passed_over_do_not_prove_that_a_part_was_withheld() {
    let (mut world, liar) = misled();
    let asks_for_acks = |packet: &Packet| {
        matches!(packet.request(), Some(Request::Log { .. } | Request::LogRelayed { .. }))
    };
    // Each of the author's transactions stalls through no fault of its own.
    world.rule(move |packet| if asks_for_acks(packet) { Fate::Delay(ms(120)) } else { Fate::Pass });
    world.rule(move |packet| {
        if let Some(Statement::Vote { stamp, .. }) = packet.statement()
            && packet.is_from(liar)
            && !packet.is_to(client(HONEST))
        {
            let subject = Subject::Transaction(stamp.id);
            packet.message = Message::Reply(Reply::Refused { subject, refusal: Refusal::NotKept });
        }
        Fate::Pass
    });
    let stalls = |world: &World| seats(0).map(|replica| world.count(replica, Event::Stalled));
    let of_the_rivals = stalls(&world);
    for _ in 0..6 {
        commit_ahead_of_a_waiter(&mut world, "waiting");
        world.run_for(ms(150));
    }
    assert_eq!(stalls(&world), of_the_rivals);
    let next = world.put(HONEST, X, "genuine");
    world.save(&next);
    world.settle();
}
