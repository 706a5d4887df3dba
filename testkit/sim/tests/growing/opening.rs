//! Opening a region.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Check, Digest, Draft, Epoch, Header, Level, MemberId, Party, Phase, Refusal, Reply, Request,
    Seal, SealedIds, ShardId, Signer, Statement, Timing, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, client, later_key, ms, raw, replica};

use crate::{AUTHOR, OPENS_AFTER, assert_holds, change, run_to, write};

const NEW: ShardId = ShardId(1);

/// With a record in the new region.
fn opened() -> World {
    let mut world = World::new(Setup::default());
    world.run_for(ms(20_000));
    let begins = change(&mut world, ms(0), World::open_in);
    run_to(&mut world, begins);
    let first = world.put(AUTHOR, "rec/r1/g/k", "first");
    run_to(&mut world, begins + OPENS_AFTER);
    assert!(matches!(world.commit(&first), Done::Committed { .. }));
    world
}

#[test]
fn a_new_shard_commits_and_seals_from_its_first_epoch() {
    let mut world = opened();
    world.settle();
    let first = world.charter().first_epoch(NEW);
    let report = world.seal(NEW, first).unwrap();
    assert_eq!((report.count, report.previous, report.first_used), (1, Digest::default(), first));
    assert!(first > Epoch(20) && world.seal(NEW, first - 1).is_none());
    assert!(NEW.replicas().all(|it| world.count(it, Event::CaughtUp) == 0));
}

#[test]
fn a_header_from_before_a_shards_birth_cannot_name_it() {
    let mut world = World::new(Setup::default());
    let begins = change(&mut world, ms(0), World::open_in);
    run_to(&mut world, begins - ms(100));
    let honest = world.put(AUTHOR, "rec/r0/g/k", "value");
    let (ts, part) = (honest.header.ts(), honest.parts[0].1.clone());
    let parts = vec![(ShardId(0), part.digest()), (NEW, part.digest())];
    let header = Header::new(world.charter().name_at(ts), AUTHOR, ts, parts, part.shared_digest());
    for to in header.replicas() {
        let prepare = Request::Prepare { header: header.clone(), part: part.clone() };
        let replies = world.ask(raw(AUTHOR), to, prepare);
        assert!(
            matches!(replies[..], [Reply::Refused { refusal: Refusal::Invalid, .. }]),
            "{replies:?}"
        );
    }
    world.settle();
}

#[test]
fn a_new_shards_keys_sign_for_no_earlier_time() {
    let world = opened();
    let report =
        SealedIds::new([]).report(NEW, world.charter().first_epoch(NEW), Digest::default());
    let seal = |report| {
        let sign = |by| {
            let key = later_key(Party::Replica(by), 2);
            let signer = Signer::new(world.charter().consortium(), by, &key);
            signer
                .sign_one(world.viewpoint_of(by, world.now()), Statement::Report(report))
                .signature
        };
        Seal { report, signatures: NEW.replicas().take(4).map(sign).collect() }
    };
    assert!(seal(report).verify(&mut world.verifier()).is_ok());
    let early = SealedIds::new([]).report(NEW, report.epoch - 1, Digest::default());
    assert!(seal(early).verify(&mut world.verifier()).is_err());
}

#[test]
fn empty_disks_do_not_found_a_new_shard_again() {
    let mut world = opened();
    NEW.replicas().for_each(|it| world.wipe(it));
    NEW.replicas().for_each(|it| world.start(it));
    world.run_for(ms(10_000));
    assert!(NEW.replicas().all(|it| world.phase(it) == Some(Phase::Rejoining)));
}

#[test]
fn a_shard_that_is_yet_to_be_born_holds_up_no_pruning() {
    let timing = Timing { retention_epochs: 4, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    change(&mut world, ms(60_000), World::open_in);
    world.run_for(ms(1_000));
    let before = world.count(replica(0, 0), Event::HistoryPruned);
    world.run_for(ms(20_000));
    assert!(world.count(replica(0, 0), Event::HistoryPruned) > before);
}

#[test]
fn replicas_that_were_down_throughout_follow() {
    let (mut world, absent) = (World::new(Setup::default()), [replica(0, 3), replica(1, 4)]);
    world.crash(absent[0]);
    let begins = change(&mut world, ms(0), World::open_in);
    world.crash(absent[1]);
    run_to(&mut world, begins + OPENS_AFTER);
    write(&mut world, "rec/r1/g/k", "first");
    world.run_for(ms(20_000));
    world.settle();
    [0, 1].into_iter().for_each(|seat| world.crash(replica(1, seat)));
    assert_holds(&mut world, "rec/r1/g/k", "first");
    write(&mut world, "rec/r1/g/k", "second");
}

#[test]
fn a_first_replica_that_never_ran_does_not_keep_another_from_being_replaced() {
    let mut world = World::new(Setup::default());
    let begins = change(&mut world, ms(0), World::open_in);
    world.crash(replica(1, 4));
    run_to(&mut world, begins + ms(5_000));
    change(&mut world, ms(0), |terms| World::replace_in(terms, replica(1, 0)));
}

#[test]
fn a_reader_that_lacks_a_link_is_not_cleared() {
    let (mut world, reader) = (World::new(Setup::default()), MemberId(5));
    world.chain_of(reader);
    let links = world.drop_if(move |packet| {
        packet.to == client(reader) && matches!(packet.reply(), Some(Reply::Amendment(_)))
    });
    let begins = change(&mut world, ms(0), World::open_in);
    run_to(&mut world, begins);
    let check = |world: &mut World| {
        let reads = [("rec/r0/g/k".into(), Version::Absent)].into();
        let ticket = world.start_check(reader, Check::new(world.now(), reads, Vec::new()));
        matches!(world.wait(ticket), Done::Checked(Ok(_)))
    };
    assert!(!check(&mut world));
    world.lift(links);
    assert!(check(&mut world) && world.chain_of(reader).has_shard(NEW));
}

#[test]
fn a_replica_that_has_lost_the_link_replays_a_log_which_names_the_new_shard() {
    let (mut world, victim) = (opened(), replica(0, 2));
    let writes = ["rec/r0/g/k", "rec/r1/g/k"].map(|key| (key.into(), Write::Delete)).into();
    let across = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    assert!(matches!(world.commit(&across), Done::Committed { .. }));
    world.run_for(ms(500));
    world.lose_links(victim);
    world.settle();
    assert_eq!(world.health(victim).charter, 2);
}

/// The region has sealed for a while with no write. Then it restarts, and the older shard stays down.
fn an_unused_region_saves_after_a_power_cut(level: Level) -> bool {
    let mut world = World::new(Setup { level, ..Setup::default() });
    let begins = change(&mut world, ms(0), World::open_in);
    run_to(&mut world, begins + ms(8_000));
    ShardId(0).replicas().chain(NEW.replicas()).for_each(|it| world.crash(it));
    NEW.replicas().for_each(|it| world.start(it));
    world.run_for(ms(8_000));
    let first = world.put(AUTHOR, "rec/r1/g/k", "first");
    matches!(world.commit(&first), Done::Committed { .. })
}

#[test]
#[should_panic(expected = "bug 1054:")]
fn an_unused_region_needs_no_older_shard_after_a_restart() {
    assert!(an_unused_region_saves_after_a_power_cut(Level::FOURTH), "bug 1054: it waits anew");
}

#[test]
fn a_region_that_is_born_in_an_outage_saves_only_after_an_older_shard() {
    let mut world = World::new(Setup { level: Level::FOURTH, ..Setup::default() });
    let begins = change(&mut world, ms(0), World::open_in);
    run_to(&mut world, begins);
    ShardId(0).replicas().for_each(|it| world.crash(it));
    world.run_for(ms(8_000));
    assert!(NEW.replicas().all(|it| world.phase(it) == Some(Phase::Serving)));
    let early = world.put(AUTHOR, "rec/r1/g/k", "early");
    assert!(!matches!(world.commit(&early), Done::Committed { .. }));

    ShardId(0).replicas().for_each(|it| world.start(it));
    world.run_for(ms(8_000));
    write(&mut world, "rec/r1/g/k", "first");
    world.settle();
}
