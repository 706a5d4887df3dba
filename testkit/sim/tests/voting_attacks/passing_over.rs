//! Getting an honest replica passed over, so that its shard's liar is needed and believed.

use ledgerline_commit::Done;
use ledgerline_protocol::{ReplicaId, Statement};
use ledgerline_replica::Event;
use ledgerline_sim::{World, ms};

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
