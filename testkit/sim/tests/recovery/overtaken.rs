//! A commit that is still in memory, but is no longer the newest of its key.

use ledgerline_protocol::{Decision, Draft, Header, Peer, ReplicaId, Selection, Version, Write};
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

/// What `replica` says at once of an update that has read what `writer` wrote.
fn vote_on_a_read_of(world: &mut World, writer: &Header, replica: ReplicaId) -> Option<Decision> {
    let reads = [(KEY.into(), Version::Written(writer.stamp()))].into();
    let writes = [(KEY.into(), Write::Put("third".into()))].into();
    let update = world.build(OTHER, &Draft { reads, writes, ..Draft::default() });
    world.prepare(&update, [replica]);
    world.vote(replica, &update.header)
}

/// The commits of the first few unsealed epochs are never spilled.
#[test]
fn a_commit_in_memory_does_not_hide_a_later_one_that_is_spilled() {
    let (mut world, [_, r, ..]) = (World::new(Setup { shards: 2, ..Setup::default() }), cast());
    hold_up_seals(&mut world);
    let first = save(&mut world, KEY, "first");
    world.run_for(ms(5_000));
    save(&mut world, KEY, "second");
    world.run_until(|world| world.health(r).transactions == 2);
    assert_eq!(vote_on_a_read_of(&mut world, &first, r), Some(Decision::Abort));
    world.settle();
}

/// R has the history of the second, and is waiting for its record.
#[test]
fn nor_one_that_is_being_copied_from_peers() {
    let (mut world, [_, r, ..]) = (World::new(Setup::default()), cast());
    let closed = world.health(r).closed;
    world.run_until(|world| world.health(r).closed > closed);
    let first = save(&mut world, KEY, "first");
    world.run_for(ms(20));
    let cut = world.isolate(r);
    save(&mut world, KEY, "second");
    world.run_for(ms(20));
    world.lift(cut);
    let records = world.hold_if(move |packet| {
        let Some(Peer::WantPage { query, .. }) = packet.peer() else { return false };
        packet.is_from(r) && matches!(query.selection, Selection::Keys(_))
    });
    world.run_until(|world| !world.held(records).is_empty());
    assert_ne!(vote_on_a_read_of(&mut world, &first, r), Some(Decision::Commit));
    world.settle();
}
