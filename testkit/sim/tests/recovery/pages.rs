//! Honest replicas must cut their pages alike, or a scrub would take the difference for damage.

use std::collections::BTreeSet;

use ledgerline_protocol::{
    Digest, Draft, Epoch, Message, PageQuery, Peer, Position, ReplicaId, Selection, Signer,
    Statement, Write,
};
use ledgerline_sim::{Fate, Setup, World, ms};

use crate::script::*;

/// Has the liar sign its reports to `targets` in a large batch, which makes their seals longer.
fn pad_reports(world: &mut World, liar: ReplicaId, targets: [ReplicaId; 2]) {
    let signer = Signer::new(world.charter().consortium(), liar, &world.secret_key(liar));
    world.rule(move |packet| {
        let is_picked = packet.is_from(liar) && targets.iter().any(|it| packet.is_to(*it));
        if let (true, Message::Peer(peer)) = (is_picked, &mut packet.message)
            && let Peer::Report(signed) = &mut **peer
        {
            let padding = (0..1_000)
                .map(|sequence| Statement::Position(Position { sequence, ..Position::default() }));
            let batch = [signed.statement].into_iter().chain(padding).collect();
            *signed = signer.sign(batch).swap_remove(0);
        }
        Fate::Pass
    });
}

fn history_digests(world: &mut World, liar: ReplicaId, epoch: Epoch, at: Epoch) -> Vec<Digest> {
    let (tag, query) = (epoch.0, PageQuery { at, selection: Selection::History { epoch, row: 0 } });
    for peer in liar.peers() {
        world.send(liar, peer, Peer::WantPage { tag, query: query.clone(), full: false });
    }
    world.run_for(ms(20));
    let digests = world.inbox(liar).iter().filter_map(|packet| match packet.peer()? {
        Peer::Page { tag: answered, digest, .. } if *answered == tag => Some(*digest),
        _ => None,
    });
    digests.collect()
}

#[test]
fn the_signatures_on_seals_do_not_decide_where_a_page_ends() {
    let mut world = World::new(Setup::default());
    let [l, a, b, _, d, r] = cast();
    world.corrupt(l);
    pad_reports(&mut world, l, [a, b]);
    // Every seal then needs the liar's signature.
    world.drop_if(move |packet| {
        (packet.is_from(d) || packet.is_from(r)) && matches!(packet.peer(), Some(Peer::Report(_)))
    });
    for epoch in 0..80 {
        let key = |number| format!("rec/r0/g/{number:0200}").into();
        let writes = (0..50 + epoch * 37 % 100).map(|number| (key(number), Write::Delete));
        let submission =
            world.build(AUTHOR, &Draft { writes: writes.collect(), ..Draft::default() });
        assert_saved(&world.commit(&submission));
        world.run_for(ms(1_000));
    }
    world.run_until_sealed(world.now());

    let at = world.health(a).applied;
    for epoch in (1..30).map(Epoch) {
        let digests = history_digests(&mut world, l, epoch, at);
        assert_eq!(digests.len(), 5);
        assert_eq!(BTreeSet::from_iter(digests).len(), 1, "pages from epoch {epoch} differ");
    }
    world.settle();
}
