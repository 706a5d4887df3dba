//! When a replica whose disk cannot hold its store twice may delete the damaged one.

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{Peer, ReplicaId, Selection};
use ledgerline_sim::{Fate, Rule, World, ms};

use crate::script::*;

/// Each record is a page.
fn with_pages() -> World {
    let mut world = with_a_sealed_record();
    for page in 'a'..='f' {
        let saved = save(&mut world, &format!("rec/r0/large/{page}"), &"x".repeat(1 << 20));
        world.run_until_sealed(saved.ts());
    }
    world
}

fn restart_without_room(world: &mut World, r: ReplicaId) {
    // Or its log would still have it all.
    world.run_for(ms(30_000));
    world.set_store_aside(r);
    world.leave_only_slack(r, 0);
    world.start(r);
}

/// These peers give no page that `is_rotten`.
fn rot(world: &mut World, peers: Vec<ReplicaId>, is_rotten: fn(&Selection) -> bool) -> Rule {
    world.rule(move |packet| match packet.peer() {
        Some(Peer::WantPage { query, .. })
            if is_rotten(&query.selection) && peers.iter().any(|it| packet.is_to(*it)) =>
        {
            Fate::Drop
        }
        _ => Fate::Pass,
    })
}

/// So it is with peers that have yet to find their own damage.
#[test]
fn peers_that_claim_the_data_but_can_give_no_page_do_not_let_damaged_files_go() {
    let (mut world, [_, r, ..]) = (with_a_sealed_record(), cast());
    drop_peer(&mut world, |peer| matches!(peer, Peer::Page { .. }));
    world.wipe(r);
    world.start(r);
    world.leave_only_the_reserve(r);
    let deletes = world.run_within(ms(5_000), |world| world.can_be_refilled(r));
    assert!(!deletes, "bug 345: it would delete what no peer can replace");
}

#[test]
fn they_stay_while_too_few_peers_can_give_the_last_page_or_the_history() {
    let [a, r, b, c, d, _] = cast();
    let is_last: fn(&Selection) -> bool =
        |it| matches!(it, Selection::Data { after: Some(key) } if key.as_str() == "rec/r0/large/e");
    let is_history: fn(&Selection) -> bool = |it| matches!(it, Selection::History { .. });
    for (peers, is_rotten) in [(vec![a, b, c], is_last), (vec![a, b, c, d], is_history)] {
        let mut world = with_pages();
        let rotten = rot(&mut world, peers, is_rotten);
        restart_without_room(&mut world, r);
        assert!(!world.run_within(ms(30_000), |world| world.can_be_refilled(r)));
        world.lift(rotten);
        world.run_until(|world| world.can_be_refilled(r));
    }
}

#[test]
fn they_go_beside_a_liar_before_anything_is_stored_and_the_copy_then_ends() {
    let (mut world, [liar, r, other, ..]) = (with_pages(), cast());
    world.lie(liar, LiarKind::Forge);
    restart_without_room(&mut world, r);
    world.run_until(|world| world.can_be_refilled(r));
    assert_eq!(world.stored_row(r, KEY), None);
    world.make_room();
    world.run_until(|world| world.health(r).ready);
    assert_eq!(world.stored_row(r, KEY), world.stored_row(other, KEY));
    world.settle();
}
