//! A replica counts no root whose signer has a longer chain of charters than it has.

use ledgerline_protocol::{Reply, Request, ShardId};
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

/// By the time that the first shard asks for the second's share of the proof, all of that bears the new chain.
#[test]
fn a_shard_that_is_late_to_prove_a_change_gets_the_link_from_one_that_has_it() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let proving = world.drop_if(|packet| {
        cast().iter().any(|it| packet.is_from(*it))
            && matches!(packet.request(), Some(Request::Inquire { .. }))
    });
    let no_shown_verdicts = world.drop_if(|packet| {
        packet.is_between_replicas()
            && cast().iter().any(|it| packet.is_to(*it))
            && matches!(packet.reply(), Some(Reply::Verdict { .. } | Reply::Sealed { .. }))
    });
    let terms = world.next_terms(world.now() + ms(500));
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    assert_saved(&world.commit(&change));
    world.run_until(|world| ShardId(1).replicas().all(|it| world.health(it).charter == 2));
    assert_eq!(cast().map(|it| world.health(it).charter), [1; 6]);

    world.lift(proving);
    assert!(
        world.run_within(ms(3_000), |world| cast().iter().all(|it| world.health(*it).charter == 2))
    );
    world.lift(no_shown_verdicts);
    world.settle();
}
