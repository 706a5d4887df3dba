//! What changes while a reader's report is on its way.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Answer, Decision, Draft, Entry, KeyRange, MemberId, Query, Refusal, ReplicaId, Reply, Request,
    Scan, Target, Timestamp, Version, Write, scan_version,
};
use ledgerline_sim::{Hardware, Packet, Setup, World, ms, raw, replica};

const READER: MemberId = MemberId(6);
const WRITER: MemberId = MemberId(7);
const KEY: &str = "rec/r0/g/new";

/// Every row that is not in the cache takes a reader, and one replica's reports are held back.
fn with_slow_readers() -> (World, ReplicaId) {
    let hardware = Hardware { background_read: ms(1), ..Hardware::default() };
    let (mut world, slow) = (World::new(Setup { hardware, ..Setup::default() }), replica(0, 0));
    world.hold_reports(slow);
    (world, slow)
}

fn create_at(world: &mut World, ts: Timestamp) {
    let writes = [(KEY.into(), Write::Put("created".into()))].into();
    let write = world.build_at(WRITER, &Draft { writes, ..Draft::default() }, ts);
    assert!(matches!(world.commit(&write), Done::Committed { .. }));
}

/// The slow replica's vote on a `draft` that its reader found current, just before [`KEY`] was created.
fn vote_after_a_rival(draft: &Draft, is_applied: bool) -> Option<Decision> {
    let (mut world, slow) = with_slow_readers();
    let closed = world.health(slow).closed;
    world.run_until(|world| world.health(slow).closed > closed);
    world.run_for(world.charter().timing().epoch() - ms(200));
    let closing = world.health(slow).closed + 1;

    let stale = world.build_at(READER, draft, world.now());
    let (header, part) = (stale.header, stale.parts[0].1.clone());
    world.send(raw(READER), slow, Request::Prepare { header: header.clone(), part });
    world.run_until(|world| world.held_reports(slow) > 0);
    let ts = world.charter().end_of(closing) - ms(1);
    create_at(&mut world, ts);
    world.run_for(ms(20));
    if is_applied {
        world.run_until(|world| world.health(slow).applied >= closing);
    }
    assert_eq!(world.health(slow).applied >= closing, is_applied);
    assert_eq!(world.vote(slow, &header), None);
    world.release_reports(slow);
    // One that only doubted its rows would abstain, and vote no much later.
    world.run_for(ms(20));
    let vote = world.vote(slow, &header);
    world.settle();
    vote
}

#[test]
fn a_word_on_a_key_does_not_outlast_a_commit_whether_or_not_that_has_been_applied() {
    let (reads, writes) = ([(KEY.into(), Version::Absent)], [(KEY.into(), Write::Delete)]);
    let draft = Draft { reads: reads.into(), writes: writes.into(), ..Draft::default() };
    assert_eq!([false, true].map(|it| vote_after_a_rival(&draft, it)), [Some(Decision::Abort); 2]);
}

#[test]
fn nor_does_a_word_on_a_range() {
    let scans = vec![Scan { range: KeyRange::prefix("rec/r0/g/"), version: scan_version(&[]) }];
    let writes = [("rec/r0/h/note".into(), Write::Delete)].into();
    let draft = Draft { scans, writes, ..Draft::default() };
    assert_eq!([false, true].map(|it| vote_after_a_rival(&draft, it)), [Some(Decision::Abort); 2]);
}

fn ask_for(world: &mut World, member: MemberId, slow: ReplicaId, tag: u64, key: &str) {
    let query = Query { target: Target::Key(key.into()), at: None };
    world.send(raw(member), slow, Request::Read { tag, query, full: true });
}

/// The slow replica's reader finds [`KEY`] absent, and reports that after what happens `meanwhile`.
#[track_caller]
fn assert_is_read_again(meanwhile: impl FnOnce(&mut World, ReplicaId)) {
    let (mut world, slow) = with_slow_readers();
    ask_for(&mut world, READER, slow, 1, KEY);
    world.run_until(|world| world.held_reports(slow) > 0);
    meanwhile(&mut world, slow);
    world.release_reports(slow);
    world.run_for(ms(50));
    let replies = Vec::from_iter(world.inbox(raw(READER)).iter().filter_map(Packet::reply));
    let [Reply::Answer { answer: Some(Answer::Entry(entry)), .. }] = replies[..] else {
        panic!("{replies:?}");
    };
    assert!(matches!(entry, Entry::Record { .. }), "{entry:?}");
    world.settle();
}

#[test]
fn a_row_is_read_again_if_memory_has_forgotten_what_was_written_since() {
    assert_is_read_again(|world, _| {
        create_at(world, world.now());
        world.run_for(Duration::from_secs(30));
    });
}

#[test]
fn or_if_the_store_has_been_copied_from_peers_since() {
    assert_is_read_again(|world, slow| {
        let (cut, ts) = (world.isolate(slow), world.now());
        create_at(world, ts);
        world.run_for(Duration::from_secs(30));
        world.lift(cut);
        world.run_until(|world| world.stored_row(slow, KEY).is_some() && world.health(slow).ready);
    });
}

/// A reader can give no word on a counter, but it leaves the row in the cache.
#[test]
fn a_cold_counter_takes_one_reader() {
    let (mut world, slow) = with_slow_readers();
    world.release_reports(slow);
    let accounts = [WRITER, READER].map(|member| world.account(member, slow.shard));
    let writes = accounts.clone().into_iter().zip([-1, 1].map(Write::Add));
    let payment = world.build(WRITER, &Draft { writes: writes.collect(), ..Draft::default() });
    assert!(matches!(world.commit(&payment), Done::Committed { .. }));
    world.run_for(Duration::from_secs(30));
    world.restart(slow);
    world.run_until(|world| world.health(slow).ready);

    world.hold_reports(slow);
    ask_for(&mut world, READER, slow, 1, accounts[1].as_str());
    world.run_until(|world| world.held_reports(slow) > 0);
    world.release_reports(slow);
    world.hold_reports(slow);
    world.run_for(ms(50));
    let replies = Vec::from_iter(world.inbox(raw(READER)).iter().filter_map(Packet::reply));
    let [Reply::Answer { answer: Some(Answer::Entry(entry)), .. }] = replies[..] else {
        panic!("{replies:?}");
    };
    assert!(matches!(entry, Entry::Counter { .. }), "{entry:?}");
    world.release_reports(slow);
    world.settle();
}

#[test]
fn one_members_cold_reads_take_few_readers_and_only_so_many_may_wait() {
    let (mut world, slow) = with_slow_readers();
    for tag in 0..20_000 {
        ask_for(&mut world, READER, slow, tag, &format!("rec/r0/g/{tag}"));
        if tag % 100 == 0 {
            world.run_for(ms(1));
        }
    }
    world.run_for(ms(20));
    assert_eq!(world.held_reports(slow), 8);
    ask_for(&mut world, WRITER, slow, 0, KEY);
    world.run_for(ms(20));
    assert_eq!(world.held_reports(slow), 9);

    let count = |world: &World, is_it: fn(&Reply) -> bool| {
        world.inbox(raw(READER)).iter().filter_map(Packet::reply).filter(|it| is_it(it)).count()
    };
    let is_refusal = |it: &Reply| matches!(it, Reply::Refused { refusal: Refusal::Throttled, .. });
    assert!((3_000..4_000).contains(&count(&world, is_refusal)));
    world.release_reports(slow);
    world.run_until(|world| count(world, |_| true) == 20_000);
    assert!(count(&world, is_refusal) > 4_000, "it has paid for those that were answered");
    world.settle();
}
