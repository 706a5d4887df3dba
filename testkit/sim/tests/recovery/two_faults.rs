//! Two replicas that cannot say how they voted. The other four decide without them.

use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{Header, ReplicaId, Statement};
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

/// Undecided transactions that `lost` and each number of the other four have voted for, then one
/// that is saved in secret, and one whose votes are split.
fn in_flight(world: &mut World, lost: [ReplicaId; 2]) -> Vec<Header> {
    let [_, _, four @ ..] = cast();
    let finishers = stop_finishers(world);
    let mut headers = Vec::new();
    for voters in 1..=four.len() {
        let submission = world.put(AUTHOR, &format!("rec/r0/g/{voters}"), "saved");
        world.prepare(&submission, lost.into_iter().chain(four.into_iter().take(voters)));
        headers.push(submission.header);
    }
    world.lift(finishers);
    // From here on they hear each other's votes, but no ack.
    let finishers = world.withhold(|packet, claim| {
        packet.is_between_replicas() && !matches!(claim, Statement::Vote { round: 0, .. })
    });
    world.run_until(|world| world.outcome(&headers[3]).is_some());
    assert_eq!(world.outcome(&headers[3]), Some(Commit), "its author may hold a proof");

    let split = world.put(AUTHOR, KEY, "split");
    let stall = contest(world, &split, &[four[0], four[1]]);
    world.lift(stall);
    world.run_until(|world| !world.acks_of(lost[0], &split.header).is_empty());
    headers.push(split.header);
    lost.into_iter().for_each(|replica| world.wipe(replica));
    world.lift(finishers);
    headers
}

#[test]
fn the_seals_go_on_after_two_lost_disks_or_one_beside_a_dead_replica() {
    for other_returns in [true, false] {
        let mut world = World::new(Setup::default());
        let [other, r, a, ..] = cast();
        world.run_for(ms(500));
        let headers = in_flight(&mut world, [other, r]);
        start_and_await(&mut world, r);
        if other_returns {
            start_and_await(&mut world, other);
        }
        let present = world.charter().epoch_of(world.now());
        assert!(world.run_within(ms(5_000), |world| world.health(a).applied >= present));
        assert_eq!(value_at(&mut world, a, "rec/r0/g/4").as_deref(), Some("saved"));
        assert!(headers.iter().all(|header| world.outcome(header).is_some()));
        save(&mut world, KEY, "later");
        world.settle();
    }
}
