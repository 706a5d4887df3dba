//! A replica that has lost links of its chain of charters, and nothing else.

use ledgerline_protocol::{
    Footing, Message, Peer, Phase, Report, Seal, SecretKey, Signer, StartNumber, Statement,
    Timestamp, Viewpoint,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Dice, Fate, Setup, World, ms};

use crate::script::*;

/// Gives the last four seats new keys, one after another, and returns the old ones.
fn retire_four_keys(world: &mut World) -> Vec<SecretKey> {
    let retire = |seat| {
        let mut terms = world.next_terms(world.now() + ms(500));
        World::replace_in(&mut terms, seat);
        let begins = terms.begins();
        let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
        assert_saved(&world.commit(&change));
        world.run_for(begins.since(world.now()) + ms(1));
        world.run_until(|world| world.is_seated(seat) && world.health(seat).ready);
        world.retired_key(seat)
    };
    cast().into_iter().skip(2).map(retire).collect()
}

/// By the founding charter they are a quorum. They clear its disk, seal a far epoch, and say that they have
/// pruned all before it.
#[test]
fn keys_that_it_has_seen_retired_neither_start_it_nor_have_it_empty_its_store() {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 40;
    let (mut world, [honest, r, thieves @ ..]) = (World::new(setup), cast());
    save(&mut world, KEY, "saved");
    let founding = world.charter().clone();
    let keys = retire_four_keys(&mut world);
    // Its own history could prove the changes again, until that is pruned.
    world.run_for(ms(100_000));

    let last = world.seal(SHARD, world.health(r).applied).unwrap();
    let report = Report { epoch: last.epoch + 1_000, ..last };
    let viewpoint = Viewpoint { chain: 1, starts: [StartNumber::new(1, Timestamp(0), 0); 6] };
    let sign = |(thief, key): (_, &SecretKey)| {
        Signer::new(founding.consortium(), thief, key)
            .sign_one(viewpoint, Statement::Report(report))
            .signature
    };
    let seal = Seal { report, signatures: thieves.into_iter().zip(&keys).map(sign).collect() };
    let mut dice = Dice::new(0);
    world.rule(move |packet| {
        if let (true, Message::Peer(peer)) = (packet.is_to(r), &mut packet.message) {
            match &mut **peer {
                Peer::Beacon(_) if dice.chance(0.5) => **peer = Peer::Seal(seal.clone()),
                Peer::Beacon(it) => (it.applied, it.oldest) = (report.epoch, report.epoch),
                Peer::Welcome(it) => it.footing = Footing::Started,
                _ => {}
            }
        }
        Fate::Pass
    });
    let cut = world.isolate(honest);
    world.roll_back(r, &world.disk_image(r));
    thieves.into_iter().for_each(|thief| world.seat(thief, &founding));
    world.run_for(ms(100));
    world.start(r);
    world.run_for(ms(10_000));
    assert_eq!(world.count(r, Event::FullCopy), 0, "it has emptied its store");
    assert!(world.stored_row(r, KEY).is_some());
    assert_eq!(world.phase(r), Some(Phase::Starting));

    world.lift(cut);
    world.run_until(|world| world.health(r).charter == 5);
}
