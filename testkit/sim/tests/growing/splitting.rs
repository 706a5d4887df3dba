//! Splitting a shard.

use std::cell::RefCell;
use std::rc::Rc;

use ledgerline_adversary::Misbehaviour;
use ledgerline_commit::{Breadth, Done, Goal, ReadError};
use ledgerline_protocol::{
    Answer, Check, Draft, Epoch, FeedQuery, Key, KeyRange, Level, MemberId, PageQuery, Peer, Phase,
    Place, Query, Refusal, ReplicaId, Reply, Request, Row, Scan, Seat, Selection, ShardId,
    Statement, TableTerms, Target, Timestamp, Timing, Version, Violation, Write, scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Rule, Setup, World, client, ms, raw, replica};

use crate::{AUTHOR, assert_holds, change, run_to, write};

const PARENT: ShardId = ShardId(0);
const CHILD: ShardId = ShardId(1);

const STAYS: &str = r#"
[[tables]]
pattern = "stay/{ward}/{patient}"
kind = "record"
group = ["patient"]
read = ["anyone"]
write = ["anyone"]
indexes = { by_ward = "{ward}" }
"#;

fn keys() -> impl Iterator<Item = String> {
    (0..16).map(|group| format!("rec/r0/g{group:02}/k"))
}

fn write_all(world: &mut World, value: &str) {
    keys().for_each(|key| _ = write(world, &key, value));
}

fn filled(setup: Setup) -> World {
    let mut world = World::new(setup);
    write_all(&mut world, "old");
    world
}

fn key_in(world: &World, shard: ShardId) -> String {
    keys().find(|key| world.charter().locate(&key.as_str().into()).unwrap().shard == shard).unwrap()
}

fn split(world: &mut World) -> Timestamp {
    change(world, ms(0), |terms| World::split_in(terms, PARENT))
}

fn until_serving(world: &mut World, replicas: impl Iterator<Item = ReplicaId> + Clone) {
    let is_up = |world: &World, it| {
        world.is_faulty(it) || world.phase(it).is_none_or(|it| it == Phase::Serving)
    };
    world.run_until(|world| replicas.clone().all(|it| is_up(world, it)));
    world.run_for(ms(300));
}

fn lose_reports(world: &mut World) -> Rule {
    world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))))
}

#[track_caller]
fn ask(world: &mut World, target: Target, at: Option<Epoch>) -> Answer {
    match world.read(AUTHOR, Query { target, at }, Breadth::Wide) {
        Done::Read(Ok(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

fn create(key: &str) -> Draft {
    let (reads, writes) =
        ([(key.into(), Version::Absent)].into(), [(key.into(), Write::Put("new".into()))].into());
    Draft { reads, writes, ..Draft::default() }
}

fn is_saved(world: &mut World, draft: &Draft) -> bool {
    let submission = world.build(AUTHOR, draft);
    match world.commit(&submission) {
        Done::Committed { .. } => true,
        Done::Aborted { .. } => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn beside_a_liar_in_both_halves_only_moved_keys_pause_and_old_receipts_stand() {
    let mut world = filled(Setup::default());
    world.lie(replica(0, 0), "restless".parse().unwrap());
    let begins = split(&mut world);
    world.lie(replica(1, 0), "restless".parse().unwrap());
    let [kept, moved] = [PARENT, CHILD].map(|it| key_in(&world, it));
    run_to(&mut world, begins - ms(50));
    let last = write(&mut world, &moved, "last");
    while replica(1, 0).peers().any(|it| world.phase(it) != Some(Phase::Serving)) {
        let began = world.now();
        write(&mut world, &kept, "meanwhile");
        assert!(world.now() < began + ms(50) && world.now() < begins + ms(5_000));
        world.run_for(ms(100));
    }
    assert_holds(&mut world, &moved, "last");
    write_all(&mut world, "new");
    assert!(matches!(
        world.finish(AUTHOR, &last, Goal::Receipts),
        Done::Committed { proof: Some(_), .. }
    ));
    let before = Some(world.charter().first_epoch(CHILD) - 1);
    let snapshot = ask(&mut world, Target::Key(moved.into()), before);
    assert!(
        matches!(snapshot, Answer::Entry(it) if it.version() == Version::Written(last.stamp()))
    );
    world.settle();
    assert!(replica(1, 0).peers().all(|it| world.count(it, Event::FullCopy) == 0));
}

/// The halves' groups lie among each other.
#[test]
fn a_page_has_all_of_its_halfs_rows_and_loads_few_of_the_others() {
    const RECORDS: usize = 120;
    let (mut world, value) = (World::new(Setup::default()), Write::Put(vec![b'x'; 300].into()));
    let records = |group: String| (0..RECORDS).map(move |it| Key::from(format!("{group}{it}")));
    for group in keys() {
        let writes = records(group).map(|key| (key, value.clone())).collect();
        assert!(is_saved(&mut world, &Draft { writes, ..Draft::default() }));
    }
    let begins = split(&mut world);
    run_to(&mut world, begins + ms(8_000));
    for shard in [PARENT, CHILD] {
        let (asker, asked) = (shard.replica(Seat::wrapping(0)), shard.replica(Seat::wrapping(1)));
        let is_own = |key: &Key| world.charter().locate(key).unwrap().shard == shard;
        let own = Vec::from_iter(keys().flat_map(records).filter(is_own));
        let pages = world.hold_if(move |it| {
            it.is_to(asker) && matches!(it.peer(), Some(Peer::Page { page: Some(_), .. }))
        });
        world.take_over(asker);
        let scanned = |world: &World| world.instance(asked).store().scanned_bytes();
        let (at, before) = (world.health(asked).applied, scanned(&world));
        let query = PageQuery { at, selection: Selection::Data { after: None } };
        world.send(asker, asked, Peer::WantPage { tag: 0, query, full: true });
        world.run_until(|world| !world.held(pages).is_empty());
        let Some(Peer::Page { page: Some(page), .. }) = world.held(pages)[0].peer() else {
            panic!()
        };
        let rows = Vec::from_iter(page.rows.iter().filter(|(name, _)| name.starts_with(b"drec/")));
        assert_eq!(rows.len(), own.len());
        let page_bytes =
            page.rows.iter().map(|(_, row)| row.as_ref().unwrap().len()).sum::<usize>();
        let (passed_bytes, others) =
            (scanned(&world) - before - page_bytes, 16 * RECORDS - own.len());
        assert!(passed_bytes < others * 300 / 4, "{passed_bytes} bytes of {others} rows");
    }
}

#[test]
fn a_child_without_its_seed_says_no_and_holds_up_no_one() {
    let mut world = filled(Setup::default());
    let begins = split(&mut world);
    let [kept, moved] = [PARENT, CHILD].map(|it| key_in(&world, it));
    lose_reports(&mut world);
    run_to(&mut world, begins + ms(100));
    let mut across = create(&moved);
    across.writes.insert(kept.as_str().into(), Write::Delete);
    let stalled = world.build(MemberId(4), &across);
    world.misbehave(&stalled, Misbehaviour::StallEarly);
    world.run_for(ms(1_000));
    assert!(CHILD.replicas().all(|it| !world.votes_of(it, &stalled.header).contains(&0)));
    write(&mut world, &kept, "meanwhile");
    world.settle();
    assert_holds(&mut world, &moved, "old");
}

#[test]
fn a_seed_waits_for_no_transaction_that_waits_for_the_child() {
    let mut world = filled(Setup::default());
    let begins = split(&mut world);
    let [kept, moved] = [PARENT, CHILD].map(|it| key_in(&world, it));
    run_to(&mut world, begins + ms(100));
    CHILD.replicas().skip(3).for_each(|it| world.kill(it));
    let mut across = create(&moved);
    across.writes.insert(kept.as_str().into(), Write::Delete);
    let stalled = world.build(MemberId(4), &across);
    world.misbehave(&stalled, Misbehaviour::StallEarly);
    world.run_for(ms(8_000));
    let inherited = world.charter().first_epoch(CHILD) - 1;
    assert_eq!([0, 1].map(|shard| world.health(replica(shard, 0)).applied), [inherited; 2]);
    CHILD.replicas().skip(3).for_each(|it| world.start(it));
    world.settle();
}

#[test]
fn a_client_that_lacks_the_link_can_neither_read_confirm_nor_write_a_moved_key() {
    let (mut world, stale) = (filled(Setup::default()), MemberId(5));
    let founding = world.chain_of(stale);
    world.drop_if(move |it| {
        it.to == client(stale) && matches!(it.reply(), Some(Reply::Amendment(_)))
    });
    split(&mut world);
    let moved = Key::from(key_in(&world, CHILD));
    let old = world.get(stale, moved.clone()).version();
    until_serving(&mut world, CHILD.replicas());
    write_all(&mut world, "new");

    let read =
        world.read(stale, Query { target: Target::Key(moved.clone()), at: None }, Breadth::Wide);
    assert!(
        matches!(read, Done::Read(Err(ReadError::Refused(Refusal::Denied(Violation::Outdated))))),
        "{read:?}"
    );
    let check = world
        .start_check(stale, Check::new(world.now(), [(moved.clone(), old)].into(), Vec::new()));
    assert!(matches!(world.wait(check), Done::Checked(Err(_))));
    let draft = Draft { writes: [(moved, Write::Delete)].into(), ..Draft::default() };
    let outdated = draft.build(&founding, stale, world.now() + ms(2), [0; 32]).unwrap();
    assert!(!matches!(world.commit(&outdated), Done::Committed { .. }));
    world.settle();
}

/// A seed takes 5 s, and the parent goes away for good at the moment that it seals the child's first epoch.
fn the_parents_seal_shows_its_seeds(is_held_up: bool) {
    let mut world = filled(Setup {
        hardware: Hardware { flush: ms(5_000), ..Hardware::default() },
        ..Setup::default()
    });
    world.run_until_sealed(world.now());
    let begins = split(&mut world);
    if is_held_up {
        let reports = lose_reports(&mut world);
        run_to(&mut world, begins + ms(10_000));
        world.lift(reports);
    }
    let first = world.charter().first_epoch(CHILD);
    world.run_until(|world| world.seal(PARENT, first).is_some());
    PARENT.replicas().for_each(|it| world.crash(it));
    until_serving(&mut world, CHILD.replicas());
    let moved = key_in(&world, CHILD);
    assert_holds(&mut world, &moved, "old");
}

#[test]
fn a_parent_reports_on_the_childs_time_only_once_it_has_left_its_seed() {
    the_parents_seal_shows_its_seeds(false);
}

#[test]
fn no_run_of_empty_reports_crosses_a_split() {
    the_parents_seal_shows_its_seeds(true);
}

#[test]
fn a_seat_that_was_down_throughout_catches_up_from_an_older_seed_and_from_peers_without_strays() {
    let (mut world, absent) = (filled(Setup::default()), [replica(0, 5), replica(1, 5)]);
    world.run_until_sealed(world.now());
    world.kill(absent[0]);
    write_all(&mut world, "missed");
    split(&mut world);
    world.crash(absent[1]);
    until_serving(&mut world, CHILD.replicas());
    world.run_until_sealed(world.now());
    for peer in absent.into_iter().flat_map(ReplicaId::peers) {
        world.wipe(peer);
        world.start(peer);
        until_serving(&mut world, peer.shard.replicas());
        let stray = key_in(&world, ShardId(1 - peer.shard.0));
        assert_eq!(world.stored_row(peer, &stray), None);
    }
    for seat in absent {
        world.start(seat);
        world.run_until(|world| world.health(seat).ready);
        assert_eq!(world.count(seat, Event::FullCopy), 0);
        let stray = key_in(&world, ShardId(1 - seat.shard.0));
        assert!(world.stored_row(seat, &stray).is_some(), "{seat} did not begin on the old store");
    }
    world.settle();
}

#[test]
fn a_parent_that_is_restored_from_before_its_split_needs_no_room_for_a_second_seed() {
    let (mut world, parent) = (filled(Setup::default()), replica(0, 5));
    world.run_until_sealed(world.now());
    let backup = world.disk_image(parent);
    split(&mut world);
    until_serving(&mut world, CHILD.replicas());
    write_all(&mut world, "new");
    world.run_until_sealed(world.now());

    world.roll_back(parent, &backup);
    world.leave_room_for_seeds(parent, false);
    world.start(parent);
    assert!(world.run_within(ms(30_000), |world| world.health(parent).ready));
    world.settle();
}

#[test]
fn parents_without_room_for_a_seed_go_on_only_once_four_have_left_theirs() {
    let mut world = filled(Setup::default());
    world.run_until_sealed(world.now());
    let cramped = [3, 4, 5].map(|seat| replica(0, seat));
    cramped.iter().for_each(|it| world.leave_room_for_seeds(*it, false));
    let begins = split(&mut world);
    run_to(&mut world, begins + ms(10_000));
    let first = world.charter().first_epoch(CHILD);
    assert!(world.seal(PARENT, first).is_none());

    world.leave_room_for_seeds(cramped[0], true);
    until_serving(&mut world, CHILD.replicas());
    assert!(world.run_within(ms(30_000), |it| it.health(cramped[2]).applied >= first));
    keys().for_each(|key| assert_holds(&mut world, &key, "old"));
    world.settle();
}

fn list(world: &mut World, shard: ShardId) -> (Scan, Vec<Row>) {
    let range = KeyRange::prefix(format!("stay.by_ward/{}/a/", shard.0));
    let answer = ask(world, Target::Range { range: range.clone().into(), limit: 100 }, None);
    let Answer::Rows { rows, .. } = answer else { panic!("{answer:?}") };
    (Scan { range, version: scan_version(&rows) }, rows)
}

#[test]
fn each_row_of_an_index_is_listed_by_one_shard_through_two_splits() {
    let mut world =
        World::new(Setup { tables: TableTerms::from_toml(STAYS).unwrap(), ..Setup::default() });
    let mut admitted = Vec::new();
    for parent in [PARENT, CHILD] {
        let begins = change(&mut world, ms(0), |terms| World::split_in(terms, parent));
        run_to(&mut world, begins - ms(500));
        for _ in 0..24 {
            admitted.push(Key::from(format!("stay/a/p{:02}", admitted.len())));
            assert!(is_saved(&mut world, &create(admitted.last().unwrap().as_str())));
        }
        let charter = world.charter().clone();
        until_serving(&mut world, charter.replicas());
        let (scans, rows): (Vec<_>, Vec<_>) =
            charter.shards().map(|it| list(&mut world, it)).unzip();
        let index = charter.index_named("stay.by_ward").unwrap();
        let mut listed = Vec::from_iter(rows.iter().flatten().map(|row| index.record(&row.key)));
        listed.sort();
        assert!(listed == admitted && rows.iter().all(|it| !it.is_empty()), "{listed:?}");
        let listing = Draft { scans, ..Draft::default() };
        assert_eq!((world.check(AUTHOR, &listing), is_saved(&mut world, &listing)), (Ok(()), true));
    }
}

/// With 24 patients in one ward.
fn ward() -> World {
    let mut world =
        World::new(Setup { tables: TableTerms::from_toml(STAYS).unwrap(), ..Setup::default() });
    assert!((0..24).all(|it| is_saved(&mut world, &create(&format!("stay/a/p{it:02}")))));
    world.run_until_sealed(world.now());
    world
}

/// Whether `reader` has the parent's half of the ward confirmed as all of it, at its own time.
fn takes_half_for_all(world: &mut World, reader: MemberId) -> bool {
    let (scan, rows) = list(world, PARENT);
    assert!((1..24).contains(&rows.len()));
    let check = Check::new(world.clock_of(reader), Default::default(), vec![scan]);
    let ticket = world.start_check(reader, check);
    let Done::Checked(Ok(cleared)) = world.wait(ticket) else { return false };
    world.chain_of(reader).placing_at(cleared.at).shards().len() == 1
}

#[test]
fn a_slow_clock_does_not_let_a_listing_miss_the_childs_half() {
    let (mut world, slow) = (ward(), MemberId(5));
    let begins = split(&mut world);
    world.inform(slow);
    world.set_member_clock(slow, -700);
    run_to(&mut world, begins + ms(100));
    assert!(!takes_half_for_all(&mut world, slow));
}

#[test]
fn a_client_that_lacks_the_link_does_not_take_the_parents_half_for_a_listing() {
    let (mut world, stale) = (ward(), MemberId(5));
    world.chain_of(stale);
    world.drop_if(move |it| {
        it.to == client(stale) && matches!(it.reply(), Some(Reply::Amendment(_)))
    });
    split(&mut world);
    until_serving(&mut world, CHILD.replicas());
    assert!(!takes_half_for_all(&mut world, stale));
}

#[test]
fn a_feed_of_an_index_that_names_a_child_has_shards_to_ask() {
    let mut world = ward();
    split(&mut world);
    assert!(!world.charter().scope("stay.by_ward/1").unwrap().shards.is_empty());
}

/// The child's liar shows its peers each of the parent's seals, as if they had fallen behind.
#[test]
fn a_parents_old_seals_do_not_keep_its_child_from_saying_no_or_from_starting() {
    let (mut world, liar) = (filled(Setup::default()), replica(1, 0));
    world.run_for(ms(100_000));
    let begins = change(&mut world, ms(10_000), |terms| World::split_in(terms, PARENT));
    world.corrupt(liar);
    let [kept, moved] = [PARENT, CHILD].map(|it| key_in(&world, it));
    let seal = Rc::new(RefCell::new(None));
    let newest = seal.clone();
    world.drop_if(move |it| {
        if let Some(Reply::NewestSeal { seal: Some(seal), .. }) = it.reply() {
            newest.replace(Some(seal.clone()));
        }
        false
    });
    let mut restarted = vec![replica(1, 4), replica(1, 5)];
    while world.now() < begins {
        world.send(raw(AUTHOR), replica(0, 1), Request::NewestSeal { tag: 1 });
        world.run_until(|_| seal.borrow().is_some());
        let seal = seal.take().unwrap();
        liar.peers().for_each(|peer| world.send(liar, peer, Peer::Seal(*seal.clone())));
        world.run_for(ms(250));
        if world.now() > begins - ms(6_000) {
            restarted.drain(..).for_each(|it| world.restart(it));
        }
    }
    world.take_over(liar);
    let reports = lose_reports(&mut world);
    let mut across = create(&moved);
    across.writes.insert(kept.as_str().into(), Write::Delete);
    let stalled = world.build(MemberId(4), &across);
    world.misbehave(&stalled, Misbehaviour::StallEarly);
    world.run_for(ms(1_000));
    write(&mut world, &kept, "meanwhile");
    world.lift(reports);
    until_serving(&mut world, CHILD.replicas());
    assert!(world.now() < begins + ms(10_000));
    assert_holds(&mut world, &moved, "old");
    write_all(&mut world, "new");
    world.settle();
}

#[test]
fn a_seat_that_goes_back_to_before_its_seed_shows_nothing_stale() {
    let (mut world, seats) = (filled(Setup::default()), [replica(0, 2), replica(1, 2)]);
    world.run_for(ms(20_000));
    let before_the_link = world.disk_image(seats[0]);
    split(&mut world);
    let before_the_seed = world.disk_image(seats[1]);
    until_serving(&mut world, CHILD.replicas());
    for liar in [replica(0, 0), replica(1, 0)] {
        world.lie(liar, "restless".parse().unwrap());
    }
    write_all(&mut world, "new");
    world.roll_back(seats[0], &before_the_link);
    world.roll_back(seats[1], &before_the_seed);
    seats.into_iter().for_each(|it| world.start(it));
    world.run_until(|world| seats.iter().all(|it| world.health(*it).ready));
    [replica(0, 3), replica(1, 3)].into_iter().for_each(|it| world.crash(it));
    keys().for_each(|key| assert_holds(&mut world, &key, "new"));
    world.settle();
}

#[test]
fn each_half_feeds_only_its_own_keys_from_the_history_that_they_share() {
    let mut world = filled(Setup::default());
    split(&mut world);
    until_serving(&mut world, CHILD.replicas());
    world.run_until_sealed(world.now());
    let first = world.charter().first_epoch(CHILD);
    let mut fed = |shard, through| {
        let query =
            FeedQuery { shard, prefix: "rec".into(), from: Place::start_of(Epoch(1)), through };
        let Answer::Changes(page) = ask(&mut world, Target::Changes(query.into()), None) else {
            unreachable!()
        };
        page.changes.len()
    };
    assert_eq!(
        [fed(PARENT, first - 1), fed(PARENT, first) + fed(CHILD, first)],
        [keys().count(); 2]
    );
}

#[test]
fn strays_are_swept_out_but_not_before_the_child_has_sealed() {
    let mut world = filled(Setup {
        timing: Timing { retention_epochs: 4, ..Timing::default() },
        ..Setup::default()
    });
    split(&mut world);
    let [kept, moved] = [PARENT, CHILD].map(|it| key_in(&world, it));
    CHILD.replicas().for_each(|it| world.crash(it));
    world.run_for(ms(40_000));
    assert!(PARENT.replicas().all(|it| world.stored_row(it, &moved).is_some()));

    world.heal();
    world.run_until(|world| world.charter().replicas().all(|it| world.count(it, Event::Swept) > 0));
    for it in world.charter().replicas() {
        let has = [&kept, &moved].map(|key| world.stored_row(it, key).is_some());
        assert_eq!(has, [it.shard == PARENT, it.shard == CHILD]);
    }
    world.kill(replica(0, 0));
    world.settle();
    assert_eq!(world.count(replica(0, 0), Event::Swept), 1, "a restart does not sweep again");
}

#[test]
fn a_child_discards_a_store_of_its_parent_from_after_the_split() {
    let (mut world, victim) = (filled(Setup::default()), replica(1, 2));
    split(&mut world);
    until_serving(&mut world, CHILD.replicas());
    write_all(&mut world, "new");
    world.run_for(ms(20_000));
    let image = world.disk_image(victim).with_store_of(&world.disk_image(replica(0, 2)));
    world.roll_back(victim, &image);
    world.settle();
    assert_eq!(world.stored_row(victim, &key_in(&world, PARENT)), None);
}

#[test]
fn a_child_moves_to_other_operators_seat_by_seat() {
    let mut world = filled(Setup { members: 12, ..Setup::default() });
    split(&mut world);
    for seat in CHILD.replicas() {
        until_serving(&mut world, CHILD.replicas());
        world.run_until_sealed(world.now());
        let begins = change(&mut world, ms(0), |terms| {
            terms.shards[1].replicas[seat.seat.index()].operator =
                format!("m{}", 6 + seat.seat.index());
            World::replace_in(terms, seat);
        });
        run_to(&mut world, begins);
        world.run_until(|world| world.is_seated(seat) && world.health(seat).ready);
    }
    let moved = key_in(&world, CHILD);
    assert_holds(&mut world, &moved, "old");
    world.settle();
}

#[test]
fn a_seat_with_no_seed_copies_none_of_the_strays_of_an_earlier_split() {
    let (mut world, seedless) = (filled(Setup::default()), replica(2, 5));
    split(&mut world);
    until_serving(&mut world, CHILD.replicas());
    world.crash(replica(0, 5));
    split(&mut world);
    world.drop_if(move |it| matches!(it.statement(), Some(Statement::Report(report)) if report.shard == seedless.shard));
    until_serving(&mut world, seedless.shard.replicas());
    let has =
        [CHILD, seedless.shard].map(|it| world.stored_row(seedless, &key_in(&world, it)).is_some());
    assert_eq!(has, [false, true]);
}

/// Seat 1 withholds every page, and seat 2 is away for longer than history is kept. So the 3 copies that are left
/// after one loss are all needed.
fn with_no_copy_to_spare() -> World {
    let timing = Timing { retention_epochs: 2, ..Timing::default() };
    let mut world = filled(Setup { timing, ..Setup::default() });
    world.lie(replica(0, 1), "abort".parse().unwrap());
    world.run_until_sealed(world.now());
    world.kill(replica(0, 2));
    write_all(&mut world, "missed");
    world.run_for(ms(30_000));
    world
}

/// Loses the disk of a parent's seat `before` it has left its seed, and of a child's `after` it has taken its own.
fn lose_disks_around_a_split(before: Option<ReplicaId>, after: Option<ReplicaId>) -> World {
    let mut world = with_no_copy_to_spare();
    let begins = split(&mut world);
    world.lie(replica(1, 1), "abort".parse().unwrap());
    run_to(&mut world, begins);
    world.crash(replica(1, 2));
    for lost in before.iter() {
        world.wipe(*lost);
        world.crash(CHILD.replica(lost.seat));
    }
    world.run_for(ms(10_000));
    after.iter().for_each(|lost| world.wipe(*lost));
    world
}

fn assert_has_what_was_missed(mut world: World) {
    world.settle();
    keys().for_each(|key| assert_holds(&mut world, &key, "missed"));
}

#[test]
fn beside_a_liar_and_a_long_absence_a_child_outlives_one_lost_disk_of_either_half() {
    assert_has_what_was_missed(lose_disks_around_a_split(Some(replica(0, 4)), None));
    assert_has_what_was_missed(lose_disks_around_a_split(None, Some(replica(1, 3))));
}

#[test]
fn and_it_outlives_one_of_each() {
    let mut world = lose_disks_around_a_split(Some(replica(0, 4)), Some(replica(1, 3)));
    world.heal();
    let serves = |world: &World, it| world.is_faulty(it) || world.phase(it) == Some(Phase::Serving);
    let has_recovered =
        world.run_within(ms(120_000), |world| CHILD.replicas().all(|it| serves(world, it)));
    assert!(has_recovered, "the child has stopped for good");
    assert_has_what_was_missed(world);
}

/// As if five operators had founded the child a second time, on the same seeds. A world allows only one history, so
/// the survivor's disk comes from another.
#[test]
fn the_survivor_of_a_child_that_was_founded_again_stops_and_keeps_its_data() {
    let (survivor, mut setup) = (replica(1, 1), Setup { level: Level::FOURTH, ..Setup::default() });
    setup.timing.retention_epochs = 64;
    let with_child = || {
        let mut world = filled(setup.clone());
        let begins = split(&mut world);
        run_to(&mut world, begins);
        until_serving(&mut world, CHILD.replicas());
        world
    };
    let mut first = with_child();
    let key = key_in(&first, CHILD);
    let header = write(&mut first, &key, "saved");
    first.run_until_sealed(header.ts() + ms(5_000));
    let (image, row) = (first.disk_image(survivor), first.stored_row(survivor, &key));

    for is_used in [false, true] {
        let mut second = with_child();
        second.take_over(survivor);
        run_to(&mut second, first.now());
        if is_used {
            write(&mut second, &key, "other");
        }
        second.run_for(200 * second.charter().timing().epoch());
        second.roll_back(survivor, &image);
        second.start(survivor);
        let has_stopped = second.run_within(ms(20_000), |world| world.phase(survivor).is_none());
        assert_eq!((has_stopped, second.stored_row(survivor, &key)), (true, row.clone()));
    }
}
