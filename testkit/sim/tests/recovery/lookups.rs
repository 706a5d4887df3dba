//! Questions about an epoch that is sealed, and not yet applied.

use ledgerline_commit::Session;
use ledgerline_protocol::{MemberId, Phase, ShardId};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms, raw};

/// On a busy shard some epoch is being applied for most of every second.
#[test]
fn looking_for_a_header_does_not_make_a_client_refuse_calls_for_want_of_a_quorum() {
    let (mut world, shard) = (World::new(Setup::default()), ShardId(0));
    let first = world.put(MemberId(0), "rec/r0/g/x", "");
    world.commit(&first);
    for number in 0..600 {
        let write = world.put(MemberId(number % 8), &format!("rec/r0/g/{number}"), "");
        world.start_commit(&write);
        world.run_for(ms(1));
    }
    world.run_until(|world| shard.replicas().all(|it| world.count(it, Event::FurtherSlice) > 0));

    let mut session = Session::new(world.charter().clone(), 0);
    session.find_header(shard, "rec/r0/g/x".into(), first.header.stamp(), world.now() + ms(5_000));
    for (to, request) in session.step(world.now(), &mut world.verifier()).requests {
        let replies = world.ask(raw(MemberId(0)), to, request);
        replies.into_iter().for_each(|reply| session.receive(to, reply));
    }
    assert!(shard.replicas().all(|it| world.phase(it) == Some(Phase::Serving)));
    assert!(session.reachable(shard, world.now()), "all six serve, and it has no quorum");
}
