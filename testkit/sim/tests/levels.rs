//! Replicas of two builds side by side, raising the level, and changing the retention period.

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::{
    Header, Level, Levels, MemberId, Phase, Reason, ReplicaId, Terms, Violation,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms, replica};

const AUTHOR: MemberId = MemberId(6);

const OLD: Levels = Levels::BUILT;
const NEW: Levels = Levels::WITH_TRIAL;

fn cast() -> [ReplicaId; 6] {
    std::array::from_fn(|seat| replica(0, seat as u64))
}

fn install(world: &mut World, replicas: &[ReplicaId], levels: Levels) {
    for &replica in replicas {
        world.switch_build(replica, levels);
        world.run_until(|world| world.is_faulty(replica) || world.health(replica).ready);
        world.run_for(ms(2_000));
    }
}

/// Returns once it is in force, if it commits.
fn change(world: &mut World, edit: impl FnOnce(&mut Terms)) -> Result<(), Option<Reason>> {
    let mut terms = world.next_terms(world.now() + ms(500));
    edit(&mut terms);
    let begins = terms.begins();
    match world.commit(&world.propose(terms).submission(AUTHOR, world.now() + ms(2))) {
        Done::Committed { .. } => world.run_for(begins.since(world.now())),
        Done::Aborted { reason, .. } => return Err(reason),
        other => panic!("{other:?}"),
    }
    Ok(())
}

fn raise(world: &mut World) -> Result<(), Option<Reason>> {
    change(world, |terms| terms.level = Level::TRIAL)
}

#[track_caller]
fn write(world: &mut World) -> Header {
    let submission = world.put(AUTHOR, &format!("rec/r0/g/{}", world.now().0), "value");
    let done = world.commit(&submission);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    submission.header
}

/// Seals a few writes, and says whether `witness` has stored an epoch of them as several slices.
fn is_cut_finely(world: &mut World, witness: ReplicaId) -> bool {
    let before = world.count(witness, Event::FurtherSlice);
    (0..8).for_each(|_| _ = write(world));
    world.run_until_sealed(world.now());
    world.count(witness, Event::FurtherSlice) > before
}

#[test]
fn two_builds_store_the_same_until_the_first_epoch_of_the_new_level() {
    let (mut world, [liar, witness, ..]) = (World::new(Setup::default()), cast());
    world.lie(liar, "forge".parse::<LiarKind>().unwrap());
    let turns = cast().map(|it| (it, NEW)).into_iter().chain([(witness, OLD), (witness, NEW)]);
    for (replica, levels) in turns {
        install(&mut world, &[replica], levels);
        assert!(!is_cut_finely(&mut world, witness), "a build does not keep to the level");
    }
    let terms = Terms { level: Level::TRIAL, ..world.next_terms(world.now() + ms(10_000)) };
    world.commit(&world.propose(terms.clone()).submission(AUTHOR, world.now() + ms(2)));
    world.run_until(|world| world.health(witness).charter == 2);
    assert!(!is_cut_finely(&mut world, witness), "the level is used before it governs");
    world.run_for(terms.begins().since(world.now()));
    assert!(is_cut_finely(&mut world, witness));
    world.settle();
}

#[test]
fn the_level_rises_only_if_four_replicas_of_every_shard_speak_it() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    assert_eq!(raise(&mut world), Err(Some(Reason::Level)));
    install(&mut world, &cast(), NEW);
    install(&mut world, &[0, 1, 2].map(|seat| replica(1, seat)), NEW);
    assert_eq!(raise(&mut world), Err(Some(Reason::Level)));
    assert!(!is_cut_finely(&mut world, replica(0, 0)));

    install(&mut world, &[3, 4].map(|seat| replica(1, seat)), NEW);
    assert_eq!(raise(&mut world), Ok(()));
    assert!(!world.is_running(replica(1, 5)));
    install(&mut world, &[replica(1, 5)], NEW);
    world.settle();
}

#[test]
fn a_change_of_level_goes_only_up_and_changes_nothing_else() {
    let mut world = World::new(Setup::default());
    let denied = Err(Some(Reason::Denied(Violation::BadCharter)));
    install(&mut world, &cast(), NEW);
    let both = |terms: &mut Terms| (terms.level, terms.threshold) = (Level::TRIAL, 6);
    assert_eq!(change(&mut world, both), denied);
    assert_eq!(raise(&mut world), Ok(()));
    assert_eq!(change(&mut world, |terms| terms.level = Level::FIRST), denied);
    world.settle();
}

#[test]
fn an_old_build_that_missed_the_raise_stops_before_it_stores_anything_of_the_new_level() {
    let (mut world, [old, others @ ..]) = (World::new(Setup::default()), cast());
    install(&mut world, &others, NEW);
    world.crash(old);
    assert_eq!(raise(&mut world), Ok(()));
    let submission = world.put(AUTHOR, "rec/r0/g/new", "value");
    world.commit(&submission);
    assert!(is_cut_finely(&mut world, others[0]));

    world.start(old);
    world.run_for(ms(10_000));
    assert_eq!(world.stored_row(old, "rec/r0/g/new"), None, "it has stored what it cannot read");
    assert!(!world.is_running(old));
    install(&mut world, &[old], NEW);
    assert!(world.stored_row(old, "rec/r0/g/new").is_some());
    assert_eq!(world.count(old, Event::FullCopy), 0);
    world.settle();
}

#[test]
fn a_log_that_is_replayed_after_the_raise_is_applied_at_the_level_of_each_epoch() {
    let mut world = World::new(Setup::default());
    install(&mut world, &cast(), NEW);
    let terms = Terms { level: Level::TRIAL, ..world.next_terms(world.now() + ms(500)) };
    world.commit(&world.propose(terms.clone()).submission(AUTHOR, world.now() + ms(2)));
    world.run_for(terms.begins().since(world.now()) - ms(500));
    (0..8).for_each(|_| _ = write(&mut world));
    cast().into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(5_000));
    world.settle();
    let slices = cast().map(|replica| world.count(replica, Event::FurtherSlice));
    assert_eq!(slices, [0; 6], "an epoch of the old level is cut as one of the new");
}

fn keeping(retention_epochs: u32) -> World {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = retention_epochs;
    World::new(setup)
}

/// Whether its receipt can be had. The charter must say the same, or clients would misreport why not.
#[track_caller]
fn is_kept(world: &mut World, header: &Header) -> bool {
    let is_kept = matches!(
        world.finish(AUTHOR, header, Goal::Receipts),
        Done::Committed { proof: Some(_), .. }
    );
    let (charter, newest) = (world.charter(), world.health(replica(0, 1)).applied);
    let has_expired = charter.epoch_of(header.ts()) <= charter.expired_through(newest);
    assert!(is_kept != has_expired, "kept: {is_kept}, but expired by the charter: {has_expired}");
    is_kept
}

#[test]
fn a_longer_retention_period_keeps_what_is_there_and_brings_nothing_back() {
    let (mut world, [away, ..]) = (keeping(20), cast());
    let pruned = write(&mut world);
    world.run_for(ms(40_000));
    let recent = write(&mut world);
    world.crash(away);
    assert_eq!(change(&mut world, |terms| terms.timing.retention_epochs = 200), Ok(()));
    world.run_for(ms(60_000));
    assert!(is_kept(&mut world, &recent) && !is_kept(&mut world, &pruned));
    world.settle();
    assert_eq!(world.count(away, Event::FullCopy), 0);

    // It must not wait for history that is within the new period, and that no one has.
    world.crash(away);
    world.wipe(away);
    world.settle();
}

#[test]
fn a_shorter_retention_period_prunes_nothing_until_it_governs() {
    let (mut world, [away, ..]) = (keeping(10_000), cast());
    let early = write(&mut world);
    let mut terms = world.next_terms(world.now() + ms(60_000));
    terms.timing.retention_epochs = 10;
    world.commit(&world.propose(terms).submission(AUTHOR, world.now() + ms(2)));
    world.run_for(ms(50_000));
    assert!(is_kept(&mut world, &early), "it is pruned during the notice");
    world.crash(away);
    world.run_for(ms(100_000));
    assert!(!is_kept(&mut world, &early));
    world.settle();
    assert_eq!((world.count(away, Event::FullCopy), world.phase(away)), (1, Some(Phase::Serving)));
}
