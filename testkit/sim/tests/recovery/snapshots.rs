//! How long a snapshot lasts while its replicas restart.

use std::collections::BTreeMap;

use ledgerline_commit::{Breadth, Done, ReadError};
use ledgerline_protocol::{
    Address, Answer, Decision, Digest, Draft, Entry, Epoch, Key, KeyRange, MemberId, Peer, Phase,
    Proposal, Query, Refusal, ReplicaId, Reply, Request, ShardId, TableTerms, Target, Write,
    encode,
};
use ledgerline_replica::{Event, Store};
use ledgerline_sim::{Dice, Setup, World, ms, raw};

use crate::script::*;

/// Reads a snapshot after so many replicas have restarted in turn, all within its minute.
fn read_after_restarts(count: usize, pause_ms: u64) -> Done {
    let (mut world, member) = (World::new(Setup::default()), MemberId(0));
    let write = world.put(member, "rec/r0/g/x", "kept");
    world.commit(&write);
    world.run_until_sealed(write.header.ts());
    // Otherwise replaying the log would make the snapshot again.
    world.run_for(ms(20_000));
    for replica in ShardId(0).replicas().take(count) {
        world.restart(replica);
        world.run_until(|world| world.phase(replica) == Some(Phase::Serving));
        world.run_for(ms(pause_ms));
    }
    let at = Some(world.charter().epoch_of(write.header.ts()));
    world.read(member, Query { target: Target::Key("rec/r0/g/x".into()), at }, Breadth::Narrow)
}

#[test]
fn a_snapshot_outlives_the_restarts_that_the_runbook_allows_in_its_minute() {
    let done = read_after_restarts(3, 5_000);
    assert!(matches!(done, Done::Read(Ok(_))), "{done:?}");
}

#[test]
fn a_snapshot_outlives_a_quick_rolling_restart() {
    let done = read_after_restarts(6, 2_000);
    assert!(matches!(done, Done::Read(Ok(_))), "bug 67: it went with the processes: {done:?}");
}

/// The later copy has read the record as absent, and yet it replaces the row of the first.
#[test]
fn the_row_that_a_copy_of_a_change_to_the_charter_replaces_is_kept_like_any_other() {
    let mut world = World::new(Setup::default());
    let change = world.propose(world.next_terms(world.now() + ms(3_000)));
    let between = world.charter().epoch_of(world.now()) + 1;
    let turn = world.charter().end_of(between);
    world.run_for((turn + ms(10)).since(world.now()));
    let (first, copy) = (change.submission(AUTHOR, turn - ms(1)), change.submission(OTHER, turn));
    let no_finishers = stop_finishers(&mut world);
    world.prepare(&copy, cast());
    assert_saved(&world.commit(&first));
    world.lift(no_finishers);
    world.run_until_sealed(turn);
    assert_eq!(world.outcome(&copy.header), Some(Decision::Commit));

    // No member may read the record, so this looks among the rows that are kept for a restart.
    let (key, by) = (Proposal::key(2), (between + 1).0.to_be_bytes());
    let kept = [b"u", b"v"].into_iter().find_map(|space| {
        let name = [space, key.as_str().as_bytes(), &[0], &by].concat();
        world.instance(cast()[1]).store().get(None, &name)
    });
    assert!(kept.is_some_and(|row| row[1..].starts_with(&encode(&first.header.stamp()))));
}

const RECORDS: [&str; 3] = ["rec/r0/g/x", "rec/r0/g/y", "rec/r0/g/z"];
const COUNTERS: [&str; 2] = ["acct/m6/from", "acct/m6/to"];

/// Creates, replaces, deletes or leaves each record, by the digits of `turn`.
fn write(world: &mut World, turn: u32) {
    let mut draft = Draft::default();
    draft.writes.extend(COUNTERS.map(Key::from).into_iter().zip([-1, 1].map(Write::Add)));
    for (key, digit) in RECORDS.into_iter().zip([turn % 4, turn / 2 % 4, turn / 3 % 4]) {
        if digit == 1 {
            draft.reads.insert(key.into(), world.get(AUTHOR, key).version());
        }
        let put = Write::Put(turn.to_string().as_str().into());
        let write = [Some(put.clone()), Some(put), Some(Write::Delete), None];
        draft.writes.extend(write[digit as usize].clone().map(|it| (key.into(), it)));
    }
    let submission = world.build(AUTHOR, &draft);
    assert_saved(&world.commit(&submission));
}

/// Does that twice, and seals it.
fn churn(world: &mut World, turn: u32) -> Epoch {
    [turn * 7, turn].into_iter().for_each(|turn| write(world, turn));
    let now = world.now();
    world.run_until_sealed(now);
    world.charter().epoch_of(now)
}

/// The digests of what one replica says of each key at a seal, and of their range.
fn answers(world: &mut World, replica: ReplicaId, at: Epoch) -> Result<Vec<Digest>, Refusal> {
    let range = Target::Range { range: KeyRange::prefix("rec/r0/g/").into(), limit: 10 };
    let keys = RECORDS.into_iter().chain(COUNTERS).map(|key| Target::Key(key.into()));
    let ask = |target| {
        let read = Request::Read { tag: 1, query: Query { target, at: Some(at) }, full: false };
        match world.ask(raw(OTHER), replica, read).pop() {
            Some(Reply::Answer { digest, .. }) => Ok(digest),
            Some(Reply::Refused { refusal, .. }) => Err(refusal),
            other => panic!("{other:?}"),
        }
    };
    keys.chain([range]).map(ask).collect()
}

const INDEXED: &str = r#"
    [[tables]]
    pattern = "job/{id}"
    kind = "record"
    group = ["id"]
    read = ["anyone"]
    write = ["anyone"]
    fields = { state = "word" }
    indexes = { by_state = "{state}", by_time = "{time}" }
"#;

/// Each of these rows is kept without a look at the store. A write may move one, write it anew or delete it.
#[test]
fn the_rows_of_an_index_read_the_same_at_each_snapshot_after_a_power_cut() {
    let tables = TableTerms::from_toml(INDEXED).unwrap();
    let (mut world, r) = (World::new(Setup { tables, ..Setup::default() }), cast()[1]);
    let listings = |world: &mut World, at| {
        ["job.by_state/0/", "job.by_time/0/"].map(|prefix| {
            let target = Target::Range { range: KeyRange::prefix(prefix).into(), limit: 10 };
            let read = Request::Read { tag: 1, query: Query { target, at: Some(at) }, full: true };
            match world.ask(raw(OTHER), r, read).pop() {
                Some(Reply::Answer { answer: Some(Answer::Rows { rows, .. }), .. }) => rows,
                other => panic!("{other:?}"),
            }
        })
    };
    let (mut snapshots, mut dice) = (Vec::new(), Dice::new(1));
    for _ in 0..12 {
        for _ in 0..3 {
            let key = Key::from(dice.pick(&["job/a", "job/b"]));
            let (entry, mut draft) = (world.get(AUTHOR, key.clone()), Draft::default());
            draft.reads.insert(key.clone(), entry.version());
            if let Entry::Record { value, .. } = entry {
                draft.held.insert(key.clone(), value);
            }
            let state = dice.pick(&[Some("state=open\n"), Some("state=done\n"), None]);
            draft.writes.insert(key, state.map_or(Write::Delete, |it| Write::Put(it.into())));
            let submission = world.build(AUTHOR, &draft);
            assert_saved(&world.commit(&submission));
        }
        let (now, epoch) = (world.now(), world.charter().epoch_of(world.now()));
        world.run_until_sealed(now);
        snapshots.push((epoch, listings(&mut world, epoch)));
    }
    assert!(snapshots.iter().filter(|(_, [by_state, _])| by_state.len() == 2).count() > 2);
    // Otherwise replaying the log would make the last of them again.
    world.run_for(ms(15_000));
    world.crash(r);
    start_and_await(&mut world, r);
    for (epoch, before) in snapshots {
        assert_eq!(listings(&mut world, epoch), before, "epoch {epoch}");
    }
}

#[test]
fn an_index_of_many_replaced_records_reads_the_same_after_a_power_cut() {
    let tables = TableTerms::from_toml(INDEXED).unwrap();
    let (mut world, r) = (World::new(Setup { tables, ..Setup::default() }), cast()[1]);
    let [opened, _] = ["open", "done"].map(|state| {
        let mut draft = Draft::default();
        for key in (0..20).map(|number| Key::from(format!("job/{number}"))) {
            draft.read(key.clone(), &world.get(AUTHOR, key.clone()));
            let value = format!("state={state}\n{}", "x".repeat(10_000));
            draft.writes.insert(key, Write::Put(value.into_bytes().into()));
        }
        let submission = world.build(AUTHOR, &draft);
        assert_saved(&world.commit(&submission));
        let now = world.now();
        world.run_until_sealed(now);
        world.charter().epoch_of(now)
    });
    world.run_for(ms(15_000));
    world.crash(r);
    start_and_await(&mut world, r);
    let target =
        Target::Range { range: KeyRange::prefix("job.by_state/0/open/").into(), limit: 50 };
    let read = Request::Read { tag: 1, query: Query { target, at: Some(opened) }, full: true };
    match world.ask(raw(OTHER), r, read).pop() {
        Some(Reply::Answer { answer: Some(Answer::Rows { rows, .. }), .. }) => {
            assert_eq!(rows.len(), 20)
        }
        other => panic!("{other:?}"),
    }
}

/// From a cold disk each would take a read of its own.
#[test]
fn a_start_loads_no_replaced_document_and_later_only_those_that_have_an_index() {
    const BYTES: usize = 100 * 10_000;
    let tables = TableTerms::from_toml(INDEXED).unwrap();
    let mut setup = Setup { tables, ..Setup::default() };
    setup.hardware.background_read = ms(180);
    let (mut world, r) = (World::new(setup), cast()[1]);
    let mut epochs = Vec::new();
    for state in ["open", "done"] {
        for prefix in ["job/", "rec/r0/g/"] {
            let mut draft = Draft::default();
            for key in (0..100).map(|number| Key::from(format!("{prefix}{number}"))) {
                draft.read(key.clone(), &world.get(AUTHOR, key.clone()));
                let value = format!("state={state}\n{}", "x".repeat(10_000));
                draft.writes.insert(key, Write::Put(value.into_bytes().into()));
            }
            let submission = world.build(AUTHOR, &draft);
            assert_saved(&world.commit(&submission));
        }
        let now = world.now();
        world.run_until_sealed(now);
        epochs.push(world.charter().epoch_of(now));
    }
    world.run_for(ms(15_000));
    // So that no scrub loads anything.
    stop_seals(&mut world);
    world.drop_if(|packet| matches!(packet.peer(), Some(Peer::WantPage { .. })));
    world.run_for(ms(3_000));
    world.crash(r);
    world.start(r);
    let scanned = |world: &World| world.instance(r).store().scanned_bytes();
    assert!(scanned(&world) < BYTES / 10, "{} bytes before it has started", scanned(&world));
    start_and_await(&mut world, r);
    let target =
        Target::Range { range: KeyRange::prefix("job.by_state/0/open/").into(), limit: 200 };
    let read = Request::Read { tag: 1, query: Query { target, at: Some(epochs[0]) }, full: true };
    let early = world.ask(raw(OTHER), r, read.clone());
    assert!(matches!(early[..], [Reply::Refused { refusal: Refusal::NotReady, .. }]), "{early:?}");
    world.run_for(ms(10_000));
    assert!(scanned(&world) < BYTES * 3 / 2, "{} bytes", scanned(&world));
    let replies = world.ask(raw(OTHER), r, read);
    let [Reply::Answer { answer: Some(Answer::Rows { rows, .. }), .. }] = &replies[..] else {
        panic!("{replies:?}")
    };
    assert_eq!(rows.len(), 100);
}

/// It runs for long enough to turn from each space of replaced rows to the other.
#[test]
fn every_snapshot_of_the_last_minute_reads_the_same_after_a_power_cut() {
    let (mut world, mut snapshots) = (World::new(Setup::default()), Vec::new());
    let [_, r, ..] = cast();
    for turn in 1..=48 {
        let epoch = churn(&mut world, turn);
        snapshots.push((world.now(), epoch, answers(&mut world, r, epoch).unwrap()));
        if turn % 5 == 0 {
            cast().into_iter().for_each(|replica| world.crash_untidily(replica));
            cast().into_iter().for_each(|replica| world.start(replica));
            assert_all_serve_within_a_minute(&mut world, &cast());
            snapshots.retain(|(taken, ..)| world.now() < *taken + ms(60_000));
            for (_, epoch, before) in &snapshots {
                assert_eq!(answers(&mut world, r, *epoch).as_ref(), Ok(before), "epoch {epoch}");
            }
        }
    }
    let (_, epoch, _) = snapshots[0];
    world.run_for(ms(65_000));
    assert_eq!(answers(&mut world, r, epoch), Err(Refusal::NotKept));
}

/// It has never been at the seals that its copy passed over.
#[test]
fn a_replica_that_has_caught_up_and_restarted_does_not_guess_at_earlier_snapshots() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    let before = churn(&mut world, 4);
    world.crash(r);
    let [passed, later] = [8, 9].map(|turn| churn(&mut world, turn));
    world.run_for(ms(2_000));
    start_and_await(&mut world, r);
    world.run_for(ms(20_000));
    assert!(world.health(r).applied > later);
    world.crash(r);
    start_and_await(&mut world, r);
    assert_eq!(answers(&mut world, r, passed), Err(Refusal::NotKept));
    assert_eq!(answers(&mut world, r, before), Ok(answers(&mut world, a, before).unwrap()));
}

/// Four hold the snapshot, and the reader is cut off from two of those for a while.
#[test]
fn a_liar_and_a_replica_that_has_passed_over_a_snapshot_cannot_say_that_it_has_expired() {
    let mut world = World::new(Setup::default());
    let [liar, r, a, b, ..] = cast();
    world.corrupt(liar);
    [liar, r].into_iter().for_each(|replica| world.crash(replica));
    let [passed, _] = [8, 9].map(|turn| churn(&mut world, turn));
    world.run_for(ms(2_000));
    for replica in [liar, r] {
        start_and_await(&mut world, replica);
        world.run_for(ms(3_000));
        assert_eq!(answers(&mut world, replica, passed), Err(Refusal::NotKept));
    }
    let query = Query { target: Target::Key(KEY.into()), at: Some(passed) };
    let cut = world.drop_if(move |packet| {
        matches!(packet.from, Address::Member { .. }) && (packet.is_to(a) || packet.is_to(b))
    });
    let done = world.read(OTHER, query.clone(), Breadth::Narrow);
    assert_eq!(done, Done::Read(Err(ReadError::Unavailable)));
    world.lift(cut);
    assert!(matches!(world.read(OTHER, query, Breadth::Narrow), Done::Read(Ok(_))));
}

#[test]
fn a_snapshot_outlives_two_rolling_restarts_in_which_each_replica_misses_writes() {
    let mut world = World::new(Setup::default());
    let epoch = churn(&mut world, 4);
    let before = answers(&mut world, cast()[0], epoch).unwrap();
    for (turn, replica) in (5..).zip([cast(), cast()].concat()) {
        world.crash(replica);
        write(&mut world, turn);
        // Or else a hand-over would bring them.
        world.run_until_sealed(world.now());
        start_and_await(&mut world, replica);
        world.run_for(ms(4_000));
    }
    for replica in cast() {
        assert!(world.count(replica, Event::CaughtUp) > 0);
        assert_eq!(answers(&mut world, replica, epoch).as_ref(), Ok(&before), "bug 101");
    }
}

/// R is cut off, loses power between any two writes, and goes back to older stores. A never stops.
#[test]
fn whatever_befalls_a_replica_it_reads_each_snapshot_rightly_or_not_at_all() {
    let (mut answered, [_, r, a, ..]) = (0, cast());
    for seed in 0..12 {
        let (mut world, mut dice) =
            (World::new(Setup { seed, ..Setup::default() }), Dice::new(seed));
        let (mut truth, mut image) = (BTreeMap::new(), world.disk_image(r));
        for turn in 0..40 {
            let cut = dice.chance(0.4).then(|| world.isolate(r));
            for _ in 0..dice.within(1..=4) {
                write(&mut world, dice.within(0..=1_000) as u32);
                world.run_for(dice.up_to(ms(1_500)));
            }
            cut.into_iter().for_each(|rule| world.lift(rule));
            if dice.chance(0.5) {
                let writes = world.store_writes(r) + dice.within(1..=6);
                world.run_within(ms(3_000), |world| world.store_writes(r) >= writes);
            }
            match dice.within(0..=19) {
                0 => world.damage_store(r),
                1 => world.damage_log(r),
                2 => {
                    world.roll_back(r, &image);
                    world.damage_log(r);
                }
                3..=5 => image = world.disk_image(r),
                _ => world.crash_untidily(r),
            }
            start_and_await(&mut world, r);
            let applied = world.health(a).applied;
            for epoch in ((applied - 30).0.max(1)..=applied.0).map(Epoch) {
                let right =
                    truth.entry(epoch).or_insert_with(|| answers(&mut world, a, epoch).unwrap());
                if let Ok(said) = answers(&mut world, r, epoch) {
                    assert_eq!(said, *right, "seed {seed}, turn {turn}, epoch {epoch}");
                    answered += 1;
                }
            }
        }
    }
    assert!(answered > 4_000, "{answered}");
}

#[test]
fn a_snapshot_outlives_an_epoch_that_writes_a_key_in_several_slices() {
    outlive_an_epoch_of(2);
}

/// The sealer's second stride finds the rows that its first has written.
#[test]
fn a_snapshot_outlives_an_epoch_that_writes_a_key_in_several_strides() {
    outlive_an_epoch_of(65);
}

fn outlive_an_epoch_of(slices: u32) {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let epoch = churn(&mut world, 4);
    let before = answers(&mut world, r, epoch).unwrap();
    world.run_for(world.charter().end_of(world.charter().epoch_of(world.now())).since(world.now()));
    for turn in 0..2 * slices {
        let others = (0..600).map(|it| format!("rec/r0/others/{}-{it}", turn % 4).into());
        let keys = others.chain(RECORDS.map(Key::from));
        let writes = keys.map(|key| (key, Write::Put("later".into()))).collect();
        let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        assert_saved(&world.commit(&submission));
    }
    world.run_for(ms(20_000));
    assert!(world.count(r, Event::FurtherSlice) > 0);
    world.crash(r);
    start_and_await(&mut world, r);
    assert_eq!(answers(&mut world, r, epoch), Ok(before));
}

/// A client's read of a seal, while the first replica is silent.
fn read_beside_a_silent_replica(world: &mut World, at: Epoch) -> Done {
    world.isolate(cast()[0]);
    let query = Query { target: Target::Key(RECORDS[0].into()), at: Some(at) };
    world.read(OTHER, query, Breadth::Narrow)
}

#[test]
fn a_snapshot_outlives_two_lost_disks_beside_a_silent_replica() {
    let mut world = World::new(Setup::default());
    let epoch = churn(&mut world, 4);
    for (turn, replica) in (5..).zip(&cast()[1..3]) {
        churn(&mut world, turn);
        churn(&mut world, turn + 2);
        world.wipe(*replica);
        start_and_await(&mut world, *replica);
        assert_eq!(answers(&mut world, *replica, epoch), Err(Refusal::NotKept));
    }
    let done = read_beside_a_silent_replica(&mut world, epoch);
    assert!(matches!(done, Done::Read(Ok(_))), "{done:?}");
}

/// Two replicas are away at the seal, and pass over it when they return. A third then loses its disk.
#[test]
#[should_panic(expected = "bug 130:")]
fn a_snapshot_that_two_replicas_missed_outlives_a_lost_disk() {
    let mut world = World::new(Setup::default());
    let [_, r, a, b, ..] = cast();
    [a, b].into_iter().for_each(|replica| world.crash(replica));
    let [epoch, ..] = [4, 8, 9].map(|turn| churn(&mut world, turn));
    world.run_for(ms(2_000));
    [a, b].into_iter().for_each(|replica| start_and_await(&mut world, replica));
    churn(&mut world, 10);
    world.wipe(r);
    start_and_await(&mut world, r);
    assert!(world.now() < world.charter().end_of(epoch) + ms(30_000));
    let done = read_beside_a_silent_replica(&mut world, epoch);
    assert!(matches!(done, Done::Read(Ok(_))), "bug 130: {done:?}");
}

/// Those two had empty stores, and so copied all data. These copy only what they have missed.
#[test]
#[should_panic(expected = "bug 130:")]
fn also_if_the_two_had_all_that_came_before() {
    let mut world = World::new(Setup::default());
    let [_, r, a, b, ..] = cast();
    churn(&mut world, 3);
    world.run_for(ms(70_000));
    [a, b].into_iter().for_each(|replica| world.crash(replica));
    let [epoch, ..] = [4, 8, 9].map(|turn| churn(&mut world, turn));
    world.run_for(ms(2_000));
    [a, b].into_iter().for_each(|replica| start_and_await(&mut world, replica));
    churn(&mut world, 10);
    world.wipe(r);
    start_and_await(&mut world, r);
    assert!(world.now() < world.charter().end_of(epoch) + ms(30_000));
    let done = read_beside_a_silent_replica(&mut world, epoch);
    assert!(matches!(done, Done::Read(Ok(_))), "bug 130: {done:?}");
}
