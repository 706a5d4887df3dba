//! One disk has silently gone back to an old row, which no MAC can show, and the liar follows suit.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Address, Answer, Check, Decision, Draft, Entry, Epoch, FeedQuery, Finding, Key, KeyRange,
    MemberId, Message, Peer, Phase, Place, Query, Reason, ReplicaId, Reply, Request, Row, Scan,
    Selection, Stamp, Statement, Submission, Target, Timestamp, Version, Write, scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Rule, Setup, World, ms, raw};

use crate::script::*;

/// Saves a second value of [`KEY`], and has L and R go back to the first. Returns the stamps of both.
fn lose_a_write(world: &mut World, unaware: &[ReplicaId]) -> [Stamp; 2] {
    lose_a_write_after(world, |world| keep_in_the_dark(world, unaware, Epoch(0)))
}

fn lose_a_write_after(world: &mut World, darken: impl FnOnce(&mut World) -> Rule) -> [Stamp; 2] {
    let [l, r, a, ..] = cast();
    let Entry::Record { stamp, .. } = world.get(OTHER, KEY) else { panic!("it is not there") };
    let row = world.stored_row(r, KEY).unwrap();
    world.corrupt(l);
    darken(world);
    let lost = save(world, KEY, "later").stamp();
    let epoch = world.charter().epoch_of(lost.ts);
    world.run_until(|world| [l, r, a].iter().all(|it| world.health(*it).applied >= epoch));
    world.run_for(ms(1_500));
    for replica in [l, r] {
        let is_scrub = |peer: &Peer| matches!(peer, Peer::WantPage { .. });
        world.drop_if(move |it| it.is_from(replica) && it.peer().is_some_and(is_scrub));
        world.kill(replica);
        world.put_back_row(replica, KEY, &row);
        world.start(replica);
    }
    for replica in [l, r] {
        start_and_await(world, replica);
        assert_eq!(value_at(world, replica, KEY).as_deref(), Some("saved"));
    }
    [stamp, lost]
}

/// They keep their leases, and hear of nothing that [`AUTHOR`] does, nor of any seal `from` an epoch on.
fn keep_in_the_dark(world: &mut World, unaware: &[ReplicaId], from: Epoch) -> Rule {
    let unaware = unaware.to_vec();
    world.only_heartbeats(move |packet| {
        let is_harmless = match packet.peer() {
            Some(Peer::Seal(seal)) => seal.report.epoch < from,
            Some(peer) => {
                matches!(peer, Peer::Probe { .. } | Peer::Hello(_) | Peer::WantHandOver { .. })
            }
            None => matches!(packet.from, Address::Member { member, .. } if member != AUTHOR),
        };
        unaware.iter().any(|it| packet.is_to(*it)) && !is_harmless
    })
}

fn delay_the_sound(world: &mut World) -> Rule {
    let [l, r, ..] = cast();
    world.rule(move |packet| match packet.reply() {
        Some(_) if !packet.is_from(l) && !packet.is_from(r) => Fate::Delay(ms(400)),
        _ => Fate::Pass,
    })
}

fn answer_to(world: &mut World, member: MemberId, target: Target, at: Option<Epoch>) -> Answer {
    match world.read(member, Query { target, at }, Breadth::Narrow) {
        Done::Read(Ok(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_snapshot_has_a_write_that_the_liar_and_one_disk_deny() {
    let mut world = with_a_sealed_record();
    let [_, lost] = lose_a_write(&mut world, &[]);
    delay_the_sound(&mut world);
    let at = world.health(cast()[1]).applied;
    for member in (0..8).map(MemberId) {
        let answer = answer_to(&mut world, member, Target::Key(KEY.into()), Some(at));
        assert_eq!(answer, Answer::Entry(Entry::Record { stamp: lost, value: "later".into() }));
    }
}

/// The two answer as if that epoch's slices were gone.
#[test]
fn and_so_has_a_feed() {
    let (mut world, [l, r, ..]) = (with_a_sealed_record(), cast());
    let written = save(&mut world, KEY, "later").ts();
    world.run_until_sealed(written);
    world.corrupt(l);
    delay_the_sound(&mut world);
    world.rule(move |packet| {
        let is_to_either = packet.is_to(l) || packet.is_to(r);
        if let (true, Message::Request(Request::Read { query, .. })) =
            (is_to_either, &mut packet.message)
            && let Target::Changes(feed) = &mut query.target
        {
            feed.prefix = "rec/r0/g/none".into();
        }
        Fate::Pass
    });
    let epoch = world.charter().epoch_of(written);
    let feed = FeedQuery {
        shard: SHARD,
        prefix: "rec/r0/g/".into(),
        from: Place::start_of(epoch),
        through: epoch,
    };
    for member in (0..8).map(MemberId) {
        let answer = answer_to(&mut world, member, Target::Changes(feed.clone().into()), None);
        assert!(matches!(&answer, Answer::Changes(page) if page.changes.len() == 1), "{answer:?}");
    }
}

/// Whether an update of the first value commits, with no word from the `unheard`.
fn is_overwritten(unaware: &[ReplicaId], unheard: &'static [usize]) -> bool {
    let mut world = with_a_sealed_record();
    let [first, _] = lose_a_write(&mut world, unaware);
    let mut draft = Draft::default();
    draft.reads.insert(KEY.into(), Version::Written(first));
    draft.writes.insert(KEY.into(), Write::Put("saved, and updated".into()));
    unheard.iter().for_each(|seat| _ = world.isolate(cast()[*seat]));
    let update = world.build(OTHER, &draft);
    world.prepare(&update, cast());
    let commits = |it: &&ReplicaId| world.vote(**it, &update.header) == Some(Decision::Commit);
    cast().iter().filter(commits).count() >= 4
}

#[test]
fn an_update_of_the_old_row_fails_although_one_more_replica_has_missed_the_write() {
    assert!(!is_overwritten(&cast()[5..], &[2, 3]));
}

#[test]
fn and_although_two_have() {
    assert!(!is_overwritten(&cast()[4..], &[2, 3]), "bug 98: four have voted to lose an update");
}

/// R may be the only honest voter for the lost write among the reader's four.
#[test]
fn r_clears_no_check_of_an_old_row_or_of_a_range_that_has_one() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    let [first, _] = lose_a_write(&mut world, &cast()[4..]);
    let old_row = Row { key: KEY.into(), stamp: first, value: "saved".into() };
    let scan = Scan { range: KeyRange::prefix("rec/r0/g/"), version: scan_version(&[old_row]) };
    for (reads, scans, expected) in [
        (vec![(UNTOUCHED.into(), Version::Absent)], vec![], Finding::Clear),
        (vec![(KEY.into(), Version::Written(first))], vec![], Finding::Stale),
        (vec![], vec![scan], Finding::Stale),
    ] {
        let check = Check { at: world.now() - ms(5), reads, scans, ..Check::default() }.into();
        let replies = world.ask(raw(OTHER), r, Request::Check { tag: 0, round: 0, check });
        let is_expected =
            matches!(replies[..], [Reply::Checked { finding, .. }] if finding == expected);
        assert!(is_expected, "{replies:?}");
    }
}

const ACCOUNTS: [&str; 2] = ["acct/m6/from", "acct/m6/to"];
const UNTOUCHED: &str = "rec/r0/h/untouched";

/// How the names of some rows begin.
const SPILLED: &[u8] = b"t";
const SPILLED_WRITES: &[u8] = b"w";
const SPILLED_ADDS: &[u8] = b"a";

fn reading(key: &str, version: Version) -> Draft {
    let mut draft = Draft::default();
    draft.reads.insert(key.into(), version);
    draft.writes.insert(format!("{key}-was-read").as_str().into(), Write::Put("".into()));
    draft
}

fn commit_voters(world: &mut World, draft: &Draft, asked: &[ReplicaId]) -> Vec<ReplicaId> {
    let submission = world.build(OTHER, draft);
    world.prepare(&submission, asked.iter().copied());
    let commits = |it: &ReplicaId| world.vote(*it, &submission.header) == Some(Decision::Commit);
    asked.iter().copied().filter(commits).collect()
}

/// Whether a replica gives a record's version as quiet, and whether it clears a sealed check of it.
fn confirms(world: &mut World, replica: ReplicaId, stamp: Stamp) -> [bool; 2] {
    let query = Query { target: Target::Key(KEY.into()), at: None };
    let read = Request::Read { tag: 1, query, full: false };
    let reads = vec![(KEY.into(), Version::Written(stamp))];
    let check = Check { at: stamp.ts, reads, is_sealed: true, ..Check::default() }.into();
    [read, Request::Check { tag: 2, round: 0, check }].map(|request| {
        match world.ask(raw(OTHER), replica, request).pop() {
            Some(Reply::Answer { quiet, .. }) => quiet.is_some(),
            Some(Reply::Checked { finding, .. }) => finding == Finding::Clear,
            other => panic!("{other:?}"),
        }
    })
}

fn lose_a_write_that_two_only_just_miss(world: &mut World) -> [Stamp; 2] {
    let epoch = world.charter().epoch_of(world.now());
    lose_a_write_after(world, |world| keep_in_the_dark(world, &cast()[4..], epoch))
}

/// R doubts its row for a few seconds, and the two doubt theirs from before that ends.
#[test]
fn at_no_moment_do_r_and_the_two_all_vouch_for_the_old_row() {
    let (mut world, [_, r, _, _, c, d]) = (with_a_sealed_record(), cast());
    stop_finishers(&mut world);
    let [first, _] = lose_a_write_that_two_only_just_miss(&mut world);
    let mut seen = Vec::new();
    for _ in 0..60 {
        let [of_r, of_c, of_d] = [r, c, d].map(|it| confirms(&mut world, it, first));
        assert!(of_r == [false; 2] || [of_c, of_d] == [[false; 2]; 2], "bug 98: a stale read");
        seen.push([of_r, of_c]);
        world.run_for(ms(200));
    }
    let (yes, no) = ([true; 2], [false; 2]);
    assert_eq!([seen[0], seen[59]], [[no, yes], [yes, no]]);
    let update = reading(KEY, Version::Written(first));
    assert_eq!(commit_voters(&mut world, &update, &[r, c, d]), [r], "bug 98: a lost update");
}

/// The author shows each to R as late as it can.
#[test]
fn nor_do_they_all_vote_for_a_reader_of_it_whenever_that_is_stamped() {
    let (mut world, [_, r, _, _, c, d]) = (with_a_sealed_record(), cast());
    stop_finishers(&mut world);
    let [first, _] = lose_a_write_that_two_only_just_miss(&mut world);
    let mut readers = Vec::new();
    for number in 0..50_usize {
        let writes = [(format!("{UNTOUCHED}{number}").as_str().into(), Write::Put("".into()))];
        let draft = Draft { writes: writes.into(), ..reading(KEY, Version::Written(first)) };
        // One author's window would be full.
        readers.push(world.build(MemberId(number as u16 % AUTHOR.0), &draft));
        world.prepare(&readers[number], [c, d]);
        if let Some(earlier) = number.checked_sub(8) {
            world.prepare(&readers[earlier], [r]);
        }
        world.run_for(ms(200));
    }
    let commits = |by, it: &Submission| world.vote(by, &it.header) == Some(Decision::Commit);
    let last_of_the_two = readers.iter().rposition(|it| commits(c, it) || commits(d, it));
    let first_of_r = readers.iter().position(|it| commits(r, it));
    assert!(last_of_the_two.unwrap() < first_of_r.unwrap(), "bug 98: a lost update");
    assert_eq!(world.count(c, Event::Throttled), 0);
}

fn scanning(world: &mut World) -> Draft {
    let range = KeyRange::prefix("rec/r0/g/");
    let rows = Target::Range { range: range.clone().into(), limit: 10 };
    let Answer::Rows { rows, .. } = answer_to(world, OTHER, rows, None) else { panic!("no rows") };
    let scans = vec![Scan { range, version: scan_version(&rows) }];
    Draft { scans, ..reading(UNTOUCHED, Version::Absent) }
}

fn seal_at_r(world: &mut World, key: &str, write: Write, has_copied: bool) {
    let r = cast()[1];
    world.corrupt(r);
    let dark = has_copied.then(|| world.isolate(r));
    let writes = [(key.into(), write)].into();
    let lost = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    assert_saved(&world.commit(&lost));
    let epoch = world.charter().epoch_of(lost.header.ts());
    world.run_until(|world| world.health(cast()[2]).applied >= epoch);
    dark.into_iter().for_each(|rule| world.lift(rule));
    world.run_until(|world| world.health(r).applied >= epoch);
    world.run_for(ms(1_500));
}

/// Has R lose a `write` that is sealed, and returns what a transaction would have read before it.
fn lose_at_r(world: &mut World, key: &str, write: Write, has_copied: bool) -> [Draft; 2] {
    let [_, r, ..] = cast();
    let scan = scanning(world);
    let (read, row) = (reading(key, world.get(OTHER, key).version()), world.stored_row(r, key));
    seal_at_r(world, key, write, has_copied);
    world.crash(r);
    world.set_row(r, key, row);
    start_and_await(world, r);
    [read, scan]
}

#[test]
fn r_votes_on_no_key_or_range_that_lacks_a_recent_write_of_any_kind() {
    let (put, r) = (Write::Put("later".into()), cast()[1]);
    for (key, write) in [(KEY, put.clone()), (KEY, Write::Delete), ("rec/r0/g/new", put)] {
        for has_copied in [false, true] {
            let mut world = with_a_sealed_record();
            for draft in lose_at_r(&mut world, key, write.clone(), has_copied) {
                assert_eq!(commit_voters(&mut world, &draft, &[r]), [], "{draft:?}, {has_copied}");
            }
            let sound = reading(UNTOUCHED, Version::Absent);
            assert_eq!(commit_voters(&mut world, &sound, &[r]), [r]);
        }
    }
}

/// Its stamp would then be the newest, and its total that of a replica which had missed just that add.
#[test]
fn no_add_is_made_to_a_counter_that_has_lost_a_recent_one() {
    let (mut world, [_, r, a, ..]) = (with_a_sealed_record(), cast());
    let first = pay(&mut world);
    world.run_until_sealed(first);
    let row = world.stored_row(r, ACCOUNTS[1]).unwrap();
    let lost = pay(&mut world);
    world.run_until_sealed(lost);
    // Until its store has been flushed, its log would bring the add back.
    world.run_for(ms(3_000));
    world.crash(r);
    world.put_back_row(r, ACCOUNTS[1], &row);
    start_and_await(&mut world, r);
    assert_eq!(world.stored_row(r, ACCOUNTS[1]), Some(row));
    let is_scrub = |peer: &Peer| matches!(peer, Peer::WantPage { .. });
    let no_pages = world.drop_if(move |it| it.is_from(r) && it.peer().is_some_and(is_scrub));
    let last = pay(&mut world);
    let epoch = world.charter().epoch_of(last);
    world.run_for(ms(5_000));
    assert_eq!(world.stored_row(r, ACCOUNTS[1]), None, "its store has been emptied");
    world.lift(no_pages);
    world.run_until(|world| {
        [r, a].iter().all(|it| world.is_running(*it) && world.health(*it).applied >= epoch)
    });
    assert_eq!(world.stored_row(r, ACCOUNTS[1]), world.stored_row(a, ACCOUNTS[1]));
    world.settle();
}

/// By the time that R is asked, it may have ceased to doubt a row that the two had vouched for.
#[test]
fn a_sealed_check_counts_no_answer_that_is_seconds_old() {
    for (pause_ms, expected) in [(0, 0), (3_000, 4)] {
        let (mut world, checks) = (with_a_sealed_record(), Rc::new(Cell::new(0)));
        world.get(OTHER, KEY);
        let counted = checks.clone();
        world.drop_if(move |packet| {
            let is_sealed =
                matches!(packet.request(), Some(Request::Check { check, .. }) if check.is_sealed);
            counted.set(counted.get() + usize::from(is_sealed));
            false
        });
        let beginning = world.beginning(OTHER);
        let reads = [(KEY.into(), world.get(OTHER, KEY).version())].into();
        world.run_for(ms(pause_ms));
        let check = Check::new(world.clock_of(OTHER), reads, Vec::new());
        let ticket = world.start_check_from(OTHER, check, beginning);
        assert!(matches!(world.wait(ticket), Done::Checked(Ok(_))));
        assert_eq!(checks.get(), expected, "after {pause_ms} ms");
    }
}

/// Its cache still has the row, and a scan does not look there.
#[test]
fn r_votes_on_no_range_from_which_a_row_has_gone_while_it_ran() {
    for has_copied in [false, true] {
        let (mut world, r) = (with_a_sealed_record(), cast()[1]);
        let scan = scanning(&mut world);
        seal_at_r(&mut world, "rec/r0/g/new", Write::Put("later".into()), has_copied);
        world.set_row(r, "rec/r0/g/new", None);
        assert_eq!(commit_voters(&mut world, &scan, &[r]), [], "{has_copied}");
        let sound = reading(UNTOUCHED, Version::Absent);
        assert_eq!(commit_voters(&mut world, &sound, &[r]), [r]);
    }
}

fn pay(world: &mut World) -> Timestamp {
    let writes = ACCOUNTS.map(Key::from).into_iter().zip([-1, 1].map(Write::Add)).collect();
    let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    assert_saved(&world.commit(&submission));
    submission.header.ts()
}

#[test]
fn r_votes_for_no_reader_of_a_counter_that_has_lost_a_recent_add() {
    let (mut world, r, account) = (with_a_sealed_record(), cast()[1], ACCOUNTS[1]);
    let first = pay(&mut world);
    world.run_until_sealed(first);
    let (row, old) = (world.stored_row(r, account).unwrap(), world.get(AUTHOR, account).version());
    let lost = pay(&mut world);
    world.run_until_sealed(lost);
    // Until its store has been flushed, its log would bring the add back.
    world.run_for(ms(3_000));
    world.crash(r);
    world.put_back_row(r, account, &row);
    start_and_await(&mut world, r);
    let unused = ("acct/m6/unused", world.get(AUTHOR, "acct/m6/unused").version());
    for ((key, version), expected) in
        [((account, old), Decision::Abort), (unused, Decision::Commit)]
    {
        let draft =
            Draft { reads: [(key.into(), version)].into(), ..reading(KEY, Version::Absent) };
        let submission = world.build(AUTHOR, &draft);
        world.prepare(&submission, [r]);
        // One that doubts its row abstains until the part is late.
        world.run_until(|world| world.vote(r, &submission.header).is_some());
        assert_eq!(world.vote(r, &submission.header), Some(expected));
    }
}

/// By how many epochs the older watermark in R's beacons trails the seals, two seconds after R `returns`.
fn watermark_lag_after(returns: impl FnOnce(&mut World, ReplicaId)) -> u64 {
    let (mut world, [_, r, a, ..]) = (with_a_sealed_record(), cast());
    let watermark = Rc::new(Cell::new(Epoch(0)));
    let seen = watermark.clone();
    world.drop_if(move |packet| {
        if let (true, Some(Peer::Beacon(beacon))) = (packet.is_from(r), packet.peer()) {
            seen.set(beacon.watermarks[0].epoch);
        }
        false
    });
    world.crash(r);
    world.run_for(ms(60_000));
    returns(&mut world, r);
    world.run_for(ms(2_000));
    world.health(a).applied.0 - watermark.get().0
}

/// Or it would hold in memory every key that it copies.
#[test]
fn a_replica_that_returns_takes_its_watermark_from_its_peers() {
    assert!(watermark_lag_after(|world, r| world.start(r)) < 12);
    let with_no_disk = |world: &mut World, r| {
        world.wipe(r);
        world.start(r);
    };
    assert!(watermark_lag_after(with_no_disk) < 12);
    let with_a_wild_clock = |world: &mut World, r| {
        world.corrupt(r);
        world.set_clock(r, 3_600_000);
        world.start(r);
        world.run_for(ms(30_000));
    };
    assert!(watermark_lag_after(with_a_wild_clock) < 12);
}

/// It stays a starter for as long as it copies, which may be all the history that is kept.
#[test]
fn and_it_does_so_before_its_start_has_ended_whatever_its_clock_says() {
    for offset_ms in [0, -30_000, 3_600_000] {
        let lag = watermark_lag_after(|world, r| {
            drop_peer_to(world, r, |peer| matches!(peer, Peer::Page { .. }));
            world.wipe(r);
            world.corrupt(r);
            world.set_clock(r, offset_ms);
            world.start(r);
            world.run_for(ms(8_000));
            assert_eq!(world.phase(r), Some(Phase::Rejoining));
        });
        assert!((5..12).contains(&lag), "{lag} with {offset_ms}");
    }
}

/// No process lives to see a watermark that it has noted itself come due.
#[test]
fn the_watermark_moves_on_in_a_shard_that_restarts_every_three_seconds() {
    let lag = watermark_lag_after(|world, r| {
        world.start(r);
        for _ in 0..40 {
            world.run_for(ms(3_000));
            cast().into_iter().for_each(|replica| world.restart(replica));
        }
    });
    assert!(lag < 30, "{lag}");
}

/// The shard's clock stands still for a replica that hears no beacon, and seals come without them.
#[test]
fn a_replica_that_hears_no_clock_moves_its_watermark_no_sooner() {
    let (mut world, [_, r, a, ..]) = (with_a_sealed_record(), cast());
    let (earliest, charter) = (Rc::new(Cell::new(Duration::MAX)), world.charter().clone());
    let seen = earliest.clone();
    let is_beacon = |peer: &Peer| matches!(peer, Peer::Beacon(_));
    let deaf = drop_peer_to(&mut world, r, is_beacon);
    world.run_for(ms(40_000));
    world.drop_if(move |packet| {
        if let (true, Some(Peer::Beacon(beacon))) = (packet.is_from(r), packet.peer())
            && let [_, watermark] = beacon.watermarks
            && watermark.epoch > Epoch(0)
        {
            seen.set(seen.get().min(watermark.time.since(charter.end_of(watermark.epoch))));
        }
        false
    });
    world.lift(deaf);
    world.run_for(ms(3_000));
    assert_eq!(world.health(r).applied, world.health(a).applied);
    assert!(earliest.get() > ms(8_000), "{:?}", earliest.get());
}

#[test]
fn four_update_a_record_as_soon_as_the_fourth_is_back_from_a_long_absence() {
    let (mut world, [l, r, .., d]) = (with_a_sealed_record(), cast());
    world.crash(r);
    save(&mut world, KEY, "later");
    world.run_for(ms(60_000));
    let version = world.get(OTHER, KEY).version();
    world.start(r);
    world.run_until(|world| world.phase(r) == Some(Phase::Serving));
    [l, d].into_iter().for_each(|replica| world.crash(replica));
    assert_eq!(commit_voters(&mut world, &reading(KEY, version), &cast()[1..5]), cast()[1..5]);
}

/// A client that is told that it is throttled sheds its load.
#[test]
fn a_replica_that_is_behind_does_not_blame_the_author() {
    let (mut world, d) = (with_a_sealed_record(), cast()[5]);
    keep_in_the_dark(&mut world, &[d], Epoch(0));
    world.run_for(ms(7_000));
    let submission = world.build(OTHER, &reading(UNTOUCHED, Version::Absent));
    let votes =
        world.hold_if(move |it| it.is_from(d) && it.batch().is_some_and(|it| !it.said.is_empty()));
    world.prepare(&submission, [d]);
    world.run_for(ms(1_000));
    let said = world.held(votes).iter().filter_map(|it| it.batch()).flat_map(|it| &it.said);
    let reasons = Vec::from_iter(said.map(|it| it.reason));
    assert!(
        reasons.contains(&Some(Reason::StaleRead)) && !reasons.contains(&Some(Reason::Throttled)),
        "{reasons:?}"
    );
}

/// No one is behind the seals while there are none, and the spill has no seal to be held against.
#[test]
fn r_and_the_two_do_not_all_vote_for_a_reader_that_has_missed_a_spilled_write() {
    let (mut world, [_, r, _, _, c, d]) = (with_a_sealed_record(), cast());
    let first = world.get(OTHER, KEY).version();
    world.corrupt(r);
    stop_seals(&mut world);
    world.run_for(ms(8_000));
    keep_in_the_dark(&mut world, &[c, d], Epoch(0));
    save(&mut world, KEY, "later");
    world.run_until(|world| world.count(r, Event::Spilled) > 0);
    assert_eq!(commit_voters(&mut world, &reading(KEY, first), &[r]), []);
    world.lose_rows(r, SPILLED_WRITES);
    let voters = commit_voters(&mut world, &reading(KEY, first), &[r, c, d]);
    assert!(voters.len() < 3, "bug 98: with the liar, four have voted for a stale read");
}

/// Has R spill what `commit` commits while seals are held up, and then lose some `rows`.
fn lose_spilled<T>(world: &mut World, rows: &[u8], commit: impl FnOnce(&mut World) -> T) -> T {
    let r = cast()[1];
    world.corrupt(r);
    world.run_for(ms(8_000));
    let committed = commit(world);
    world.run_for(ms(5_000));
    assert!(world.count(r, Event::Spilled) > 0);
    world.lose_rows(r, rows);
    committed
}

/// It writes its spill again from its log, and has no need to copy anything.
#[test]
fn r_votes_on_no_key_or_range_or_counter_whose_spilled_write_it_has_lost() {
    for (case, rows) in [SPILLED_WRITES, SPILLED_WRITES, SPILLED_ADDS].into_iter().enumerate() {
        let (mut world, r) = (with_a_sealed_record(), cast()[1]);
        let counter = [(ACCOUNTS[1].into(), Version::Absent)].into();
        let stale = &[
            reading(KEY, world.get(OTHER, KEY).version()),
            scanning(&mut world),
            Draft { reads: counter, ..Draft::default() },
        ][case];
        stop_seals(&mut world);
        lose_spilled(&mut world, rows, |world| (save(world, KEY, "later"), pay(world)));
        for _ in 0..2 {
            let submission = world.build(AUTHOR, stale);
            world.prepare(&submission, [r]);
            let vote = world.vote(r, &submission.header);
            assert_ne!(vote, Some(Decision::Commit), "bug 98: a stale read in case {case}");
            world.run_until(|world| world.phase(r) == Some(Phase::Serving));
        }
        assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("later"));
        assert_eq!(world.count(r, Event::FullCopy), 0);
    }
}

/// With the liar and the two, that would make a seal without a saved transaction.
#[test]
fn r_leaves_no_spilled_commit_that_it_has_lost_out_of_its_report() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    let held_up = stop_seals(&mut world);
    let lost = lose_spilled(&mut world, SPILLED, |world| save(world, KEY, "later"));
    // Until it spills another, it remembers what it last read.
    save(&mut world, UNTOUCHED, "another");
    world.run_for(ms(5_000));
    world.lift(held_up);
    world.run_until_sealed(lost.ts());
    let epoch = world.charter().epoch_of(lost.ts());
    let omits =
        |it: Statement| matches!(it, Statement::Report(it) if it.epoch == epoch && it.count == 0);
    assert!(!world.statements(r).iter().any(|it| omits(it.statement)), "bug 98: a lost commit");
    world.settle();
}

/// Lets seals be made only through the epoch in the cell.
fn ration_seals(world: &mut World) -> Rc<Cell<Epoch>> {
    let sealable = Rc::new(Cell::new(Epoch(0)));
    let last = sealable.clone();
    world.drop_if(move |packet| {
        matches!(packet.peer(), Some(Peer::Report(signed))
            if matches!(signed.statement, Statement::Report(it) if it.epoch > last.get()))
    });
    sealable
}

/// Has R lose the payee's row in a restart, and then has the `last` payment sealed.
fn assert_finds_the_lost_add(world: &mut World, sealable: &Cell<Epoch>, last: Epoch) {
    let [_, r, a, ..] = cast();
    let is_scrub = |peer: &Peer| matches!(peer, Peer::WantPage { .. });
    world.drop_if(move |it| it.is_from(r) && it.peer().is_some_and(is_scrub));
    world.crash(r);
    world.set_row(r, ACCOUNTS[1], None);
    start_and_await(world, r);
    assert!(world.stored_row(r, ACCOUNTS[0]).is_some());
    sealable.set(last);
    world.run_until(|world| world.health(a).applied >= last);
    world.run_for(ms(2_000));
    assert_eq!(world.stored_row(r, ACCOUNTS[1]), None, "bug 98: an add has hidden the loss");
    assert_eq!(world.stored_row(r, ACCOUNTS[0]), None, "its store has been emptied");
}

/// They are more than memory once had room for, and their names come first.
#[test]
fn no_add_is_made_to_a_counter_that_has_lost_one_among_very_many() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    world.corrupt(r);
    let sealable = ration_seals(&mut world);
    world.run_for(ms(8_000));
    for thousand in 0..264 {
        let add = |it: i64| (format!("acct/m6/{thousand}-{it}").into(), Write::Add(it % 2 * 2 - 1));
        let draft = Draft { writes: (0..1_000).map(add).collect(), ..Draft::default() };
        let submission = world.build(AUTHOR, &draft);
        assert_saved(&world.commit(&submission));
        world.run_for(ms(100));
    }
    let lost = pay(&mut world);
    world.run_for(ms(5_000));
    let last = pay(&mut world);
    world.run_for(ms(1_000));
    let [lost, last] = [lost, last].map(|it| world.charter().epoch_of(it));
    sealable.set(lost + 2);
    world.run_until(|world| world.health(r).applied >= lost + 2);
    world.run_for(ms(20_000));
    assert_finds_the_lost_add(&mut world, &sealable, last);
}

/// Holds seals up between two payments for twice the retention period, and does something `meanwhile`
/// once all but the last are sealed.
fn lose_an_add_of_a_long_hold_up(meanwhile: impl FnOnce(&mut World, Epoch)) {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 30;
    let (mut world, r) = (World::new(setup), cast()[1]);
    world.corrupt(r);
    world.run_for(ms(5_000));
    let sealable = ration_seals(&mut world);
    world.run_for(ms(8_000));
    pay(&mut world);
    world.run_for(ms(60_000));
    let last = pay(&mut world);
    let last = world.charter().epoch_of(last);
    sealable.set(last - 1);
    world.run_for(ms(60_000));
    assert_eq!(world.health(r).applied, last - 1);
    meanwhile(&mut world, last - 1);
    assert_finds_the_lost_add(&mut world, &sealable, last);
}

#[test]
fn nor_after_a_hold_up_that_has_outlasted_the_retention_period() {
    lose_an_add_of_a_long_hold_up(|_, _| {});
}

#[test]
fn nor_on_a_disk_that_has_no_room_for_the_seals_of_that_hold_up() {
    lose_an_add_of_a_long_hold_up(|world, _| {
        world.leave_room(cast()[1], 0);
        world.run_for(ms(30_000));
    });
}

/// The liar claims to have pruned it, and the first pages of it are lost.
#[test]
fn nor_after_a_full_copy_that_was_tempted_to_leave_out_its_expired_history() {
    lose_an_add_of_a_long_hold_up(|world, sealed| {
        let [l, r, ..] = cast();
        world.rule(move |packet| {
            if packet.is_from(l)
                && let Message::Peer(peer) = &mut packet.message
                && let Peer::Beacon(beacon) = &mut **peer
            {
                beacon.oldest = beacon.applied;
            }
            Fate::Pass
        });
        let is_of_history = |peer: &Peer| {
            matches!(peer, Peer::WantPage { query, .. }
                if matches!(query.selection, Selection::History { .. }))
        };
        let lost = world.drop_if(move |it| it.is_from(r) && it.peer().is_some_and(is_of_history));
        world.damage_store(r);
        world.start(r);
        world.run_for(ms(5_000));
        world.lift(lost);
        world.run_until(|world| world.health(r).applied >= sealed);
        assert_eq!(world.count(r, Event::FullCopy), 1);
        // Until its store has been flushed, it would copy again.
        world.run_for(ms(3_000));
    });
}

/// A key that the history had lost would be held against nothing.
#[test]
fn a_replica_does_not_start_on_recent_history_that_is_altered_or_missing() {
    let harms: [fn(&mut World, ReplicaId, &[u8]); 3] =
        [|_, _, _| {}, World::alter_row, World::lose_rows];
    for (harm, row) in [(0, 1), (1, 1), (2, 1), (2, 0_u32)] {
        let (mut world, r) = (with_a_sealed_record(), cast()[1]);
        world.corrupt(r);
        let written = save(&mut world, KEY, "later").ts();
        world.run_until_sealed(written);
        // Until its store has been flushed, its log would bring the history back.
        world.run_for(ms(3_000));
        let is_scrub = |peer: &Peer| matches!(peer, Peer::WantPage { .. });
        world.drop_if(move |it| it.is_from(r) && it.peer().is_some_and(is_scrub));
        world.crash(r);
        let epoch = world.charter().epoch_of(written);
        harms[harm](
            &mut world,
            r,
            &[&b"h"[..], &epoch.0.to_be_bytes(), &row.to_be_bytes()].concat(),
        );
        world.start(r);
        world.run_for(ms(100));
        assert_eq!(world.stored_row(r, KEY).is_some(), harm == 0, "harm {harm} to row {row}");
    }
}

/// How many of so many readers of different keys are saved, one after another.
fn saved_readers(world: &mut World, count: usize) -> usize {
    let is_saved = |_: &usize| {
        let key = format!("{UNTOUCHED}{}", world.now().0);
        let submission = world.build(OTHER, &reading(&key, Version::Absent));
        matches!(world.commit(&submission), Done::Committed { proof: Some(_), .. })
    };
    (0..count).filter(is_saved).count()
}

/// Their two votes justify an abort, and come first.
#[test]
fn a_replica_that_is_behind_does_not_help_the_liar_to_abort_what_four_vote_for() {
    let (mut world, [l, .., d]) = (with_a_sealed_record(), cast());
    world.lie(l, LiarKind::Abort);
    keep_in_the_dark(&mut world, &[d], Epoch(0));
    world.run_for(ms(7_000));
    world.rule(move |packet| match packet.reply() {
        Some(_) if !packet.is_from(l) && !packet.is_from(d) => Fate::Delay(ms(20)),
        _ => Fate::Pass,
    });
    assert_eq!(saved_readers(&mut world, 50), 50);
    assert!(world.count(d, Event::ReadDoubted) > 0);
}

/// Its peers apply those epochs at the greatest pace that is allowed.
#[test]
fn a_replica_that_falls_behind_while_busy_seals_resume_is_soon_abreast_again() {
    let (mut world, [_, _, a, .., d]) = (World::new(Setup::default()), cast());
    world.run_for(ms(5_000));
    let held_up = stop_seals(&mut world);
    let writes = (0..512).map(|it| (format!("rec/r0/g/{it}").into(), Write::Put("".into())));
    let draft = Draft { writes: writes.collect(), ..Draft::default() };
    for _ in 0..100 {
        let (next, submission) = (world.now() + ms(500), world.build(AUTHOR, &draft));
        assert_saved(&world.commit(&submission));
        world.run_for(next.since(world.now()));
    }
    world.lift(held_up);
    world.run_for(ms(2_000));
    world.pause(d);
    world.run_for(ms(8_000));
    world.resume(d);
    world.run_for(ms(3_000));
    for _ in 0..5 {
        world.run_for(ms(1_000));
        let reader = reading(&format!("{UNTOUCHED}{}", world.now().0), Version::Absent);
        assert_eq!(commit_voters(&mut world, &reader, &[d]), [d]);
    }
    assert!(world.health(a).applied + 10 < world.health(a).closed, "they are still resuming");
}

/// The data comes with the first add. Its history then comes in one page with the second, from a later snapshot.
#[test]
fn a_full_copy_makes_no_add_to_a_counter_that_it_has_copied_and_lost() {
    let (mut world, [_, r, a, ..]) = (with_a_sealed_record(), cast());
    world.corrupt(r);
    let sealable = ration_seals(&mut world);
    world.run_for(ms(1_000));
    let lost = pay(&mut world);
    world.run_for(ms(3_000));
    let last = pay(&mut world);
    let [lost, last] = [lost, last].map(|it| world.charter().epoch_of(it));
    sealable.set(lost);
    world.run_until(|world| world.health(a).applied >= lost);

    let is_of_history = |peer: &Peer| {
        matches!(peer, Peer::WantPage { query, .. }
            if matches!(query.selection, Selection::History { .. }))
    };
    let no_history = world.drop_if(move |it| it.is_from(r) && it.peer().is_some_and(is_of_history));
    keep_first_seal_from(&mut world, r);
    world.damage_store(r);
    world.start(r);
    world.run_until(|world| world.stored_row(r, ACCOUNTS[1]).is_some());
    world.set_row(r, ACCOUNTS[1], None);
    // Its cache has the row too. A clock that steps back restarts it, and loses no write.
    world.set_clock(r, 2_000);
    world.run_for(ms(10));
    world.set_clock(r, 0);
    sealable.set(last);
    world.run_until(|world| world.health(a).applied >= last);
    world.run_for(ms(500));
    world.lift(no_history);
    world.run_until(|world| world.is_running(r) && world.health(r).applied >= last);
    let [ours, theirs] = [r, a].map(|it| world.stored_row(it, ACCOUNTS[1]));
    assert_eq!(ours, theirs, "bug 98: an add has hidden the loss");
}
