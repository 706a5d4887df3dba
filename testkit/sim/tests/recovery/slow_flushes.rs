//! A store whose flushes take longer than a replica waits before it copies an epoch.

use ledgerline_protocol::{Peer, Phase, Timing};
use ledgerline_sim::{Hardware, Setup, World, ms};

use crate::script::*;

#[test]
fn a_start_ends_although_the_replica_must_copy_every_second_epoch() {
    let timing = Timing { epoch_ms: 100, ..Timing::default() };
    let hardware = Hardware { flush: ms(900), ..Hardware::default() };
    let (mut world, [_, r, ..]) =
        (World::new(Setup { timing, hardware, ..Setup::default() }), cast());
    world.drop_if(move |packet| {
        packet.is_to(r)
            && match packet.peer() {
                Some(Peer::Seal(seal)) => seal.report.epoch.0 % 2 == 0,
                peer => matches!(peer, Some(Peer::Report(_))),
            }
    });
    world.run_for(ms(5_000));
    world.wipe(r);
    world.start(r);
    assert!(world.run_within(ms(30_000), |world| world.phase(r) == Some(Phase::Serving)));
    world.settle();
}
