//! Getting an honest replica passed over, so that its shard's liar is needed and believed.

use ledgerline_commit::Done;
use ledgerline_protocol::{Message, Refusal, ReplicaId, Reply, Request, Statement, Subject};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, World, client, ms, raw};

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
    let (mut world, [passed_over, _, holders @ .., liar]) = one_shard();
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
            _ if packet.is_from(client(HONEST)) && packet.is_to(passed_over) => Fate::Delay(ms(20)),
            _ => Fate::Pass,
        }
    });
    let (genuine, began) = (world.put(HONEST, X, "genuine"), world.now());
    let ticket = world.start_commit(&genuine);
    world.run_for(ms(2));
    // A rival finds it in the way, and costs it the fifth vote.
    let rival = world.put(ATTACKER, X, "rival");
    world.prepare(&rival, holders.into_iter().chain([passed_over]));
    assert!(matches!(world.wait(ticket), Done::Committed { .. }));
    assert!(world.now().since(began) > ms(100), "it was slow enough to be charged");
    world.run_for(ms(10));
    assert_eq!(seats(0).map(|replica| world.count(replica, Event::Stalled)), [0; 6]);
    world.settle();
}

/// The second case is a replica that was passed over, and is not sent its part within the grace.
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
