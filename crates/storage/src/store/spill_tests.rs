//! A replica whose RocksDB loses a row of the spill. Its log comes from the simulator.

use ledgerline_protocol::{MacKeys, MemberId, Peer, ReplicaId};
use ledgerline_replica::Recovery;
use ledgerline_sim::{Setup, World, ms, replica};

use super::*;

/// How the name of a spilled transaction's row begins.
const SPILLED: &[u8] = b"t";

fn keys() -> impl Iterator<Item = String> {
    (0..20).map(|number| format!("rec/r0/g/{number}"))
}

/// Saves the [`keys`] while seals are held up, and then seals them. Says how long the log was before that.
fn after_a_hold_up(me: ReplicaId) -> (World, usize) {
    let mut setup = Setup::default();
    // Or the log would be pruned.
    setup.hardware.flush_every = Duration::from_hours(1);
    let mut world = World::new(setup);
    world.corrupt(me);
    let held_up = world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    world.run_for(ms(8_000));
    for key in keys() {
        let submission = world.put(MemberId(6), &key, "saved");
        world.commit(&submission);
    }
    world.run_for(ms(5_000));
    let records = world.log_records(me);
    world.lift(held_up);
    world.run_until_sealed(world.now());
    (world, records)
}

fn lose_a_spilled_row(database: &Database) {
    database.backlog.wait();
    let mut rows = database.rocks.raw_iterator();
    rows.seek(SPILLED);
    let name = rows.key().filter(|name| name.starts_with(SPILLED)).expect("something is spilled");
    database.rocks.delete(name).unwrap();
    database.rocks.flush().unwrap();
}

#[test]
fn a_replica_that_has_lost_a_spilled_row_stops_and_has_it_again_at_its_next_start() {
    let (directory, me) = (tempfile::tempdir().unwrap(), replica(0, 1));
    let (world, held_up_records) = after_a_hold_up(me);
    let (image, key) = (world.disk_image(me), world.secret_key(me));
    let live = |is_lossy: bool| {
        let store = RocksStore::open(&directory, key.row_key()).unwrap();
        let database = Arc::clone(&store.database);
        let mac_keys = Arc::new(MacKeys::new(world.charter().clone(), me, &key));
        let mut recovery = Recovery::new(mac_keys, world.verifier(), store, is_lossy.into());
        recovery.spill_eagerly();
        for (number, record) in image.log_records().enumerate() {
            if is_lossy && number == held_up_records {
                lose_a_spilled_row(&database);
            }
            recovery.replay(record);
        }
        let mut replica = recovery.start(world.now());
        replica.step(world.now()).map(|_| replica.into_store())
    };
    assert_eq!(live(true).err(), Some(StoreError::LostScratch));
    let store = live(false).unwrap();
    for key in keys() {
        let row = store.get(None, format!("d{key}").as_bytes());
        assert!(row.is_some() && row == world.stored_row(me, &key), "{key}");
    }
}
