//! What fills a shard's disks, and what it still does when they have no room for new data.

use std::ops::ControlFlow;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::{Draft, Entry, Reason, ReplicaId, Submission, Timing, Write};
use ledgerline_replica::{Event, Store};
use ledgerline_sim::{Setup, Weather, World, ms};

use crate::empty_epochs::{black_out, have_applied};
use crate::script::*;

fn write(world: &mut World, write: Write) -> Done {
    let draft = Draft { writes: [(KEY.into(), write)].into(), ..Draft::default() };
    let submission = world.build(AUTHOR, &draft);
    world.commit(&submission)
}

#[track_caller]
fn assert_no_room(done: &Done) {
    assert!(matches!(done, Done::Aborted { reason: Some(Reason::NoRoom), .. }), "{done:?}");
}

#[test]
fn the_reserve_takes_deletes_and_changes_to_the_charter_but_no_new_data() {
    let mut world = with_a_sealed_record();
    cast().into_iter().for_each(|replica| world.leave_only_the_reserve(replica));
    assert_no_room(&write(&mut world, Write::Put("new".into())));
    assert_saved(&write(&mut world, Write::Delete));
    assert_eq!(world.get(AUTHOR, KEY), Entry::Absent);
    let change = world.propose(world.next_terms(world.now() + ms(500)));
    let change = change.submission(AUTHOR, world.now() + ms(2));
    assert_saved(&world.commit(&change));

    cast().into_iter().for_each(|replica| world.leave_room(replica, 0));
    assert_no_room(&write(&mut world, Write::Delete));
    let now = world.now();
    world.run_until_sealed(now);

    cast().into_iter().for_each(|replica| world.leave_room(replica, 1 << 30));
    world.run_for(ms(1_000));
    save(&mut world, KEY, "new");
    world.settle();
}

#[test]
fn a_full_replica_stops_no_write_beside_a_liar_and_stores_what_it_was_outvoted_on() {
    let (mut world, [l, r, other, ..]) = (with_a_sealed_record(), cast());
    world.lie(l, LiarKind::Abort);
    world.leave_only_the_reserve(r);
    let header = save(&mut world, KEY, "outvoted");
    world.run_until_sealed(header.ts());
    assert!(world.count(r, Event::NoRoom) > 0);
    assert_eq!(world.stored_row(r, KEY), world.stored_row(other, KEY));
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("outvoted"));
    world.settle();
}

fn stored_bytes(world: &World, replica: ReplicaId) -> u64 {
    let mut bytes = 0;
    world.instance(replica).store().scan(None, b"", b"\xff", &mut |key, value| {
        bytes += (key.len() + value.len()) as u64;
        ControlFlow::Continue(())
    });
    bytes
}

#[test]
fn an_idle_log_stops_growing_while_seals_are_held_up() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    let [early, late] = [30_000, 120_000].map(|idle_ms| {
        world.run_for(ms(idle_ms));
        world.log_bytes(cast()[0])
    });
    assert!(late <= 2 * early, "the log has grown from {early} bytes to {late}");
}

#[test]
fn sealing_the_time_of_an_outage_fits_in_the_room_that_is_left() {
    const ROOM: u64 = 1 << 20;
    let mut world = with_a_sealed_record();
    let before = stored_bytes(&world, cast()[0]);
    let last = black_out(&mut world, 3_600);
    let mut applied = Vec::new();
    for _ in 0..60 {
        for replica in cast() {
            world
                .leave_room(replica, (before + ROOM).saturating_sub(stored_bytes(&world, replica)));
        }
        world.run_for(ms(1_000));
        applied.push(world.health(cast()[0]).applied);
    }
    let added = stored_bytes(&world, cast()[0]) - before;
    assert!(added <= ROOM, "an hour's empty seals took {added} bytes");
    assert!(applied[59] > applied[29] + 45, "its seals do not gain on the clock: {applied:?}");
    save(&mut world, KEY, "meanwhile");

    cast().into_iter().for_each(|replica| world.leave_room(replica, 1 << 30));
    world.run_until(|world| have_applied(world, &cast(), last));
    world.settle();
}

#[test]
fn with_little_room_missed_time_is_all_sealed_soon_after_the_last_receipts_have_expired() {
    seal_an_hour_in_little_room(15_000);
}

#[test]
#[should_panic(expected = "bug 152:")]
fn even_if_a_commit_came_just_before_the_outage() {
    seal_an_hour_in_little_room(0);
}

fn seal_an_hour_in_little_room(quiet_ms: u64) {
    const ROOM: u64 = 1 << 20;
    let timing = Timing { retention_epochs: 48, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    let header = save(&mut world, KEY, "saved");
    world.run_for(ms(quiet_ms));
    let last = black_out(&mut world, 3_600);
    for second in 0..300 {
        // A real store measures its disk this often.
        for _ in 0..10 {
            for replica in cast() {
                let stored = stored_bytes(&world, replica);
                assert!(stored <= ROOM, "bug 152: {stored} bytes after {second} s");
                world.leave_room(replica, ROOM - stored);
            }
            world.run_for(ms(100));
        }
        if second == 20 {
            assert_saved(&world.finish(AUTHOR, &header, Goal::Receipts));
        }
    }
    assert!(have_applied(&world, &cast(), last), "bug 152: its seals stay behind");
    world.settle();
}

#[test]
fn with_no_room_a_shard_seals_all_the_time_that_it_missed_as_fast_as_it_prunes() {
    let timing = Timing { retention_epochs: 48, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    world.run_for(ms(60_000));
    let before = stored_bytes(&world, cast()[0]);
    let last = black_out(&mut world, 600);
    cast().into_iter().for_each(|replica| world.leave_room(replica, 0));
    for _ in 0..32 {
        world.run_for(ms(10_000));
        assert!(stored_bytes(&world, cast()[0]) < before * 3 / 2);
    }
    assert!(have_applied(&world, &cast(), last));
}

#[test]
fn exhausted_disks_store_nothing_and_answer_reads_until_there_is_room() {
    let mut world = with_a_sealed_record();
    let record = world.get(AUTHOR, KEY);
    cast().into_iter().for_each(|replica| world.restart(replica));
    cast().into_iter().for_each(|replica| world.leave_only_slack(replica, 0));
    let [early, late] = [20_000, 60_000].map(|wait_ms| {
        let refused = world.put(OTHER, KEY, "refused");
        world.prepare(&refused, cast());
        world.run_for(ms(wait_ms));
        assert_eq!(world.get(AUTHOR, KEY), record);
        cast().map(|it| (stored_bytes(&world, it), world.health(it).transactions))
    });
    assert_eq!(early, late);

    cast().into_iter().for_each(|replica| world.leave_room(replica, 1 << 30));
    world.run_for(ms(1_000));
    save(&mut world, KEY, "new");
    world.settle();
}

#[test]
fn an_exhausted_replica_neither_applies_nor_copies_what_its_peers_go_on_to_seal() {
    let (mut world, [small, ..]) = (with_a_sealed_record(), cast());
    world.leave_only_slack(small, 0);
    let [first, early, late] = [70_000, 70_000, 30_000].map(|wait_ms| {
        world.run_for(ms(wait_ms));
        let value = world.now().0.to_string();
        save(&mut world, KEY, &value);
        (stored_bytes(&world, small), world.log_records(small))
    });
    assert_eq!((first.0, early), (late.0, late));
    world.leave_room(small, 1 << 30);
    world.settle();
}

#[test]
fn a_shard_whose_aborts_filled_its_logs_in_anothers_outage_seals_again_by_itself() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    hold_up_seals(&mut world);
    world.run_for(ms(5_000));
    cast().into_iter().for_each(|replica| world.leave_only_slack(replica, 4 << 20));
    let (held, refused) = (world.health(cast()[0]).transactions, world.put(OTHER, KEY, "refused"));
    world.prepare(&refused, cast());
    world.run_for(ms(5_000));
    assert_eq!(world.health(cast()[0]).transactions, held);
    world.heal();
    world.run_until_sealed(refused.header.ts());
}

#[test]
fn a_member_that_writes_until_it_is_refused_leaves_room_for_others() {
    const DISK: u64 = 8 << 20;
    let mut world = World::new(Setup::default());
    for number in 0.. {
        for replica in cast() {
            world.leave_room(replica, DISK.saturating_sub(stored_bytes(&world, replica)));
        }
        let filler = world.put(AUTHOR, &format!("rec/r0/filler/{number}"), &"x".repeat(500_000));
        if !matches!(world.commit(&filler), Done::Committed { .. }) {
            break;
        }
        world.run_until_sealed(filler.header.ts());
    }
    let small = world.put(OTHER, KEY, "small");
    let done = world.commit(&small);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

#[test]
fn a_member_whose_writes_use_up_no_room_is_not_rationed() {
    let mut world = World::new(Setup::default());
    cast().into_iter().for_each(|replica| world.leave_of_the_reserve(replica, 18 << 20));
    for _ in 0..30 {
        let header = save(&mut world, KEY, &"x".repeat(100_000));
        world.run_until_sealed(header.ts());
    }
}

#[test]
fn a_restart_keeps_the_room_that_unsealed_commits_need() {
    let (mut world, [replica, ..]) = (World::new(Setup { shards: 2, ..Setup::default() }), cast());
    hold_up_seals(&mut world);
    save(&mut world, KEY, &"x".repeat(500_000));
    let [before, after] = [(); 2].map(|()| {
        world.leave_room(replica, 20 << 20);
        world.run_for(ms(2_000));
        let room_bytes = world.instance(replica).disk_use().room_bytes;
        world.restart(replica);
        room_bytes
    });
    assert_eq!(before, after);
}

fn many_deletes(world: &mut World, number: u32) -> Submission {
    let key = |it: u32| format!("rec/r0/absent/{number}-{it}-{}", "x".repeat(100)).into();
    let writes = (0..400).map(|it| (key(it), Write::Delete)).collect();
    world.build(AUTHOR, &Draft { writes, ..Draft::default() })
}

#[test]
fn a_member_may_delete_again_once_the_history_of_its_deletes_is_pruned() {
    let timing = Timing { retention_epochs: 36, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    cast().into_iter().for_each(|replica| world.leave_of_the_reserve(replica, 1 << 20));
    for number in 0..10 {
        let deletes = many_deletes(&mut world, number);
        assert_saved(&world.commit(&deletes));
        world.run_for(ms(30_000));
    }
}

#[test]
fn a_shard_that_still_seals_refuses_clearly_to_the_end_of_its_slack() {
    let mut world = with_a_sealed_record();
    cast().into_iter().for_each(|replica| world.leave_only_slack(replica, 1 << 20));
    assert_no_room(&write(&mut world, Write::Put("new".into())));
}

#[test]
fn a_member_that_deletes_until_it_is_refused_leaves_the_reserve_for_a_change_to_the_charter() {
    const RESERVE: u64 = 1 << 20;
    let mut world = World::new(Setup::default());
    for number in 0.. {
        for replica in cast() {
            let left = RESERVE.saturating_sub(stored_bytes(&world, replica));
            world.leave_of_the_reserve(replica, left);
        }
        let deletes = many_deletes(&mut world, number);
        match world.commit(&deletes) {
            Done::Committed { .. } => world.run_until_sealed(deletes.header.ts()),
            refused => {
                assert_no_room(&refused);
                assert!(number > 0);
                break;
            }
        }
    }
    let change = world.propose(world.next_terms(world.now() + ms(500)));
    let change = change.submission(OTHER, world.now() + ms(2));
    assert_saved(&world.commit(&change));
}

/// As `submit --force` sends it, although no replica of the child waits.
#[test]
fn a_split_is_refused_if_the_disks_cannot_hold_both_halves() {
    let (mut world, [replica, ..]) = (World::new(Setup::default()), cast());
    let header = save(&mut world, KEY, &"x".repeat(500_000));
    world.run_until_sealed(header.ts());
    let stored = stored_bytes(&world, replica);
    cast().into_iter().for_each(|replica| world.leave_room(replica, stored / 2));
    let mut terms = world.next_terms(world.now() + ms(5_000));
    World::split_in(&mut terms, replica.shard);
    let proposal = world.propose(terms);
    let change = proposal.submission(AUTHOR, world.now() + ms(2));
    assert_no_room(&world.commit(&change));

    // Two small disks stop no write, and so no split.
    cast()[2..].iter().for_each(|replica| world.leave_room(*replica, 2 * stored));
    world.run_for(ms(100));
    let change = proposal.submission(AUTHOR, world.now() + ms(2));
    assert_saved(&world.commit(&change));
}

#[test]
#[should_panic(expected = "bug 370:")]
fn the_seals_of_a_full_shard_that_idles_leave_its_reserve_for_deletes() {
    const RESERVE: u64 = 256 << 10;
    let mut world = with_a_sealed_record();
    let before = stored_bytes(&world, cast()[0]);
    for _ in 0..600 {
        for replica in cast() {
            let left = (before + RESERVE).saturating_sub(stored_bytes(&world, replica));
            world.leave_of_the_reserve(replica, left);
        }
        world.run_for(ms(1_000));
    }
    let done = write(&mut world, Write::Delete);
    assert!(matches!(done, Done::Committed { .. }), "bug 370: {done:?}");
}

#[test]
fn an_exhausted_replica_stores_no_more_for_being_restarted() {
    let (mut world, [small, ..]) = (with_a_sealed_record(), cast());
    world.leave_only_slack(small, 0);
    let [early, late] = [(); 2].map(|()| {
        for _ in 0..3 {
            world.kill(small);
            let key = format!("{KEY}{}", world.now().0);
            save(&mut world, &key, &"x".repeat(500_000));
            world.leave_only_slack(small, 0);
            world.start(small);
            world.run_for(ms(6_000));
        }
        stored_bytes(&world, small) + world.log_bytes(small) as u64
    });
    assert!(late < early + 100_000, "{early} bytes have become {late}");
    world.leave_room(small, 1 << 30);
    world.settle();
}

fn save_megabytes(world: &mut World, count: u32) {
    let key = |it: u32| format!("rec/r0/large/{}-{it}", world.now().0).into();
    let writes = (0..count).map(|it| (key(it), Write::Put(vec![7; 1_000_000].into()))).collect();
    let large = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    assert_saved(&world.commit(&large));
}

#[test]
fn an_outvoted_replica_takes_no_part_that_would_run_its_disk_out() {
    let logged_mb = |left_mb: u64| {
        let (mut world, [small, ..]) = (with_a_sealed_record(), cast());
        world.leave_only_slack(small, left_mb * 1_000_000);
        world.run_for(ms(100));
        save_megabytes(&mut world, 7);
        world.run_for(ms(500));
        let logged_bytes = world.log_bytes(small);
        world.leave_room(small, 1 << 30);
        world.settle();
        logged_bytes / 1_000_000
    };
    assert_eq!([13, 15].map(logged_mb), [0, 7], "it needs room in the log and in the store");
}

#[test]
fn nor_does_it_ask_for_more_pages_than_it_could_store() {
    let most_in_a_round_trip = |left_bytes: u64| {
        let timing = Timing { retention_epochs: 30, ..Timing::default() };
        let (mut world, [small, ..]) = (World::new(Setup { timing, ..Setup::default() }), cast());
        world.crash(small);
        (0..12).for_each(|_| save_megabytes(&mut world, 5));
        world.run_for(ms(60_000));
        world.set_weather(Weather { latency: ms(100), ..Weather::default() });
        world.leave_only_slack(small, left_bytes);
        world.start(small);
        let stored = Vec::from_iter((0..300).map(|_| {
            world.run_for(ms(150));
            stored_bytes(&world, small)
        }));
        assert!(stored[299] > 60_000_000, "it has copied only {}", stored[299]);
        stored.windows(2).map(|it| it[1].saturating_sub(it[0])).max().unwrap()
    };
    let [short, roomy] = [4 << 20, 1 << 30].map(most_in_a_round_trip);
    assert!(short <= 4 << 20 && roomy > 4 << 20, "{short} and {roomy} bytes");
}
