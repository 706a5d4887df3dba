//! Reading that a short message can cause by way of what has been spilled.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_protocol::{
    Draft, Epoch, Key, Peer, Query, ReplicaId, Reply, Request, Said, Stamp, Statement, Step,
    Target, Value, Version, Write, limits,
};
use ledgerline_sim::{Setup, World, ms, raw};

use crate::script::*;

const PREFIX: &str = "rec/r0/large/";

fn write(world: &mut World, writes: impl IntoIterator<Item = (Key, Write)>) -> Stamp {
    let draft = Draft { writes: writes.into_iter().collect(), ..Draft::default() };
    let submission = world.build(AUTHOR, &draft);
    assert_saved(&world.commit(&submission));
    world.run_for(ms(20));
    submission.header.stamp()
}

/// Saves so many of the largest records, and returns a draft that has read them.
fn write_large(world: &mut World, count: usize) -> Draft {
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    let keys = (0..count).map(|number| Key::from(format!("{PREFIX}{number}")));
    let read = |key: Key| (key.clone(), Version::Written(write(world, [(key, large.clone())])));
    Draft { reads: keys.map(read).collect(), ..Draft::default() }
}

fn read(target: Target) -> Request {
    Request::Read { tag: 0, query: Query { target, at: None }, full: true }
}

fn mib_scanned(world: &mut World, by: ReplicaId, during: impl FnOnce(&mut World)) -> usize {
    let before = world.instance(by).store().scanned_bytes();
    during(world);
    (world.instance(by).store().scanned_bytes() - before) >> 20
}

fn with_spilled_documents(count: usize) -> (World, Draft) {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(4_000));
    let reader = write_large(&mut world, count);
    world.run_until(|world| world.health(cast()[1]).transactions == 1);
    (world, reader)
}

#[test]
fn one_vote_loads_only_so_many_spilled_documents() {
    let ((mut world, reader), r) = (with_spilled_documents(150), cast()[1]);
    let reader = world.build(OTHER, &reader);
    let scanned = mib_scanned(&mut world, r, |world| world.prepare(&reader, [r]));
    assert!((1..=130).contains(&scanned), "{scanned} MiB");
}

/// A repeat takes 48 bytes, and each of these would bring back a megabyte.
#[test]
fn a_liar_that_speaks_of_spilled_documents_has_only_so_many_loaded() {
    let ((mut world, reader), [l, r, ..]) = (with_spilled_documents(150), cast());
    world.corrupt(l);
    let repeat = |version: &Version| {
        let Version::Written(stamp) = *version else { panic!("each was written") };
        Said { stamp, round: 0, step: Step::Vote, reason: None, is_held: true, is_repeat: true }
    };
    let batch = world.batch_of(l, reader.reads.values().map(repeat).collect());
    let scanned = mib_scanned(&mut world, r, |world| {
        (0..50).for_each(|_| world.send(l, r, batch.clone()));
        world.run_for(ms(10));
    });
    assert!((1..=40).contains(&scanned), "{scanned} MiB");
}

/// The seals have resumed, and are still far behind. What they have sealed has been deleted from the spill.
#[test]
fn a_read_does_not_pass_the_spilled_writes_that_have_since_been_sealed() {
    let (mut world, r) = (World::new(Setup::default()), cast()[1]);
    let sealable = Rc::new(Cell::new(Epoch(0)));
    let last = sealable.clone();
    world.drop_if(move |packet| {
        matches!(packet.peer(), Some(Peer::Report(signed))
            if matches!(signed.statement, Statement::Report(it) if it.epoch > last.get()))
    });
    let [payer, payee] = [AUTHOR, OTHER].map(|it| world.account(it, SHARD));
    let record = Key::from("rec/r0/g/hot");
    for _ in 0..200 {
        let payment = [(payer.clone(), Write::Add(-1)), (payee.clone(), Write::Add(1))];
        write(&mut world, payment.into_iter().chain([(record.clone(), Write::Put("".into()))]));
    }
    let written = world.charter().epoch_of(world.now());
    world.run_for(ms(5_000));
    write(&mut world, [("rec/r0/g/stays-spilled".into(), Write::Delete)]);
    world.run_for(ms(5_000));
    sealable.set(written);
    world.run_until(|world| world.health(r).applied >= written);

    for key in [payee, record] {
        let before = world.instance(r).store().passed_deletions();
        let replies = world.ask(raw(OTHER), r, read(Target::Key(key.clone())));
        assert!(matches!(replies[..], [Reply::Answer { .. }]));
        assert_eq!(world.instance(r).store().passed_deletions() - before, 0, "{key}");
    }
}
