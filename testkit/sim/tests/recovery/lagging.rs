//! A replica that is a few epochs behind the seals.

use ledgerline_protocol::Peer;
use ledgerline_sim::ms;

use crate::script::*;

#[test]
fn one_that_is_slow_to_copy_does_not_say_that_it_is_ready() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    let cut = world.isolate(r);
    save(&mut world, KEY, "missed");
    world.run_for(ms(4_000));
    drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Page { .. }));
    world.lift(cut);
    world.run_for(ms(11_000));
    assert!(!world.health(r).ready);
    world.settle();
}
