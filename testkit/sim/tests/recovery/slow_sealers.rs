//! What befalls a replica while its sealer has a job in hand.

use ledgerline_protocol::{Draft, Header, Report, Statement, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Setup, World, ms};

use crate::script::*;

/// An epoch has just begun.
fn with_slow_sealers(seed: u64) -> World {
    let hardware = Hardware { sealing: ms(600), ..Hardware::default() };
    let mut world = World::new(Setup { seed, hardware, ..Setup::default() });
    world.run_for(world.charter().end_of(world.charter().epoch_of(world.now())).since(world.now()));
    world
}

/// Those of R's on a transaction's epoch.
fn reports(world: &World, header: &Header) -> Vec<Report> {
    let reports = world.statements(cast()[1]).iter().filter_map(|it| match it.statement {
        Statement::Report(report) => Some(report),
        _ => None,
    });
    reports.filter(|it| it.epoch == world.charter().epoch_of(header.ts())).collect()
}

#[test]
fn slices_that_a_commit_has_overtaken_are_never_reported() {
    let mut overtaken = 0;
    for seed in 0..8 {
        let (mut world, r) = (with_slow_sealers(seed), cast()[1]);
        let first = save(&mut world, "rec/r0/g/first", "saved");
        let (cut, missed) = (world.isolate(r), world.put(AUTHOR, "rec/r0/g/missed", "saved"));
        assert_saved(&world.commit(&missed));
        world.run_for(ms(50));
        world.lift(cut);
        let epoch = world.charter().epoch_of(first.ts());
        world.run_until(|world| cast().iter().all(|it| world.health(*it).applied >= epoch - 1));
        let seals = stop_seals(&mut world);
        world.run_until(|world| world.health(r).closed >= epoch);
        assert_eq!(value_at(&mut world, r, "rec/r0/g/missed").as_deref(), Some("absent"));
        announce_commit(&mut world, &missed.header, &[r]);
        while value_at(&mut world, r, "rec/r0/g/missed").as_deref() != Some("saved") {
            world.run_for(ms(1));
        }

        let before = reports(&world, &first).len();
        world.run_for(ms(1_000));
        let counts = Vec::from_iter(reports(&world, &first).iter().map(|it| it.count));
        assert!(counts.last() == Some(&2) && !counts[before..].contains(&1), "{counts:?}");
        overtaken += usize::from(!counts.contains(&1));
        world.lift(seals);
        world.settle();
    }
    assert!(overtaken > 0);
}

/// It takes more than one stride, and each of its slices adds to the same counters.
#[test]
fn an_epoch_reads_the_same_throughout_and_after_a_power_cut_at_any_point() {
    for slices in [0, 30, 63, 64] {
        let (mut world, r) = (with_slow_sealers(slices), cast()[1]);
        let accounts = [AUTHOR, OTHER].map(|member| world.account(member, r.shard));
        let payment = accounts.into_iter().zip([-1, 1].map(Write::Add));
        for turn in 0..132 {
            let others = (0..510).map(|it| (format!("rec/r0/g/{it}").into(), Write::Delete));
            let last = ("rec/r0/g/last".into(), Write::Put(turn.to_string().as_str().into()));
            let writes = others.chain([last]).chain(payment.clone()).collect();
            let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
            assert_saved(&world.commit(&submission));
        }
        let epoch = world.charter().epoch_of(world.now());
        world.run_until(|world| world.health(r).closed >= epoch);
        while world.count(r, Event::FurtherSlice) < slices {
            assert_eq!(value_at(&mut world, r, "rec/r0/g/last").as_deref(), Some("131"));
            world.run_for(ms(1));
        }
        world.crash_untidily(r);
        start_and_await(&mut world, r);
        assert_eq!(value_at(&mut world, r, "rec/r0/g/last").as_deref(), Some("131"));
        world.settle();
    }
}
