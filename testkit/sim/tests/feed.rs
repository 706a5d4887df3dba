//! The change feed, as scripts. The world checks every page that a client believes against what
//! committed; these add who may see what, where pages end, and what liars and lost disks do.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Breadth, Done, ReadError};
use ledgerline_protocol::{
    Answer, Authorship, Change, Draft, Epoch, FeedPage, FeedQuery, Key, Kind, Level, MemberId,
    Message, Op, Place, Query, Refusal, Reply, Request, ShardId, TableTerms, Target, Timing,
    Version, Write, limits,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Packet, Setup, World, ms, raw, replica};

const READER: MemberId = MemberId(1);
const WRITER: MemberId = MemberId(7);

fn world_with(timing: Timing) -> World {
    let mail = TableTerms::new("mail/{to}/{id}", Kind::WriteOnce, &["to"]);
    let tables = vec![mail.read_by(&["{to}"]).written_by(&["anyone"])];
    World::new(Setup { tables, timing, level: Level::THIRD, ..Setup::default() })
}

fn world() -> World {
    world_with(Timing::default())
}

/// Commits the writes as one transaction, and returns its epoch.
fn commit(world: &mut World, writes: impl IntoIterator<Item = (String, Write)>) -> Epoch {
    let mut draft = Draft::default();
    for (key, write) in writes {
        if key.starts_with("mail/") {
            draft.reads.insert(key.as_str().into(), Version::Absent);
        }
        draft.writes.insert(key.into(), write);
    }
    let submission = world.build(WRITER, &draft);
    assert!(matches!(world.commit(&submission), Done::Committed { .. }));
    world.charter().epoch_of(submission.header.ts())
}

fn send(world: &mut World, to: &str, ids: std::ops::Range<usize>, value: &[u8]) -> Epoch {
    commit(world, ids.map(|id| (format!("mail/{to}/{id:04}"), Write::Put(value.to_vec().into()))))
}

/// Runs to the start of an epoch, with all before `now` sealed. Returns the last of those epochs.
fn seal(world: &mut World) -> Epoch {
    let now = world.now();
    world.run_until_sealed(now);
    let charter = world.charter().clone();
    world.run_for(charter.end_of(charter.epoch_of(world.now())).since(world.now()));
    charter.epoch_of(now)
}

fn query(prefix: &str, from: Place, through: Epoch) -> Query {
    let query = FeedQuery { shard: ShardId(0), prefix: prefix.into(), from, through };
    Query { target: Target::Changes(Box::new(query)), at: None }
}

fn pages(world: &mut World, prefix: &str, through: Epoch) -> Vec<FeedPage> {
    let (mut pages, mut from) = (Vec::new(), Place::start_of(Epoch(1)));
    while from.epoch <= through {
        match world.read(READER, query(prefix, from, through), Breadth::Narrow) {
            Done::Read(Ok(Answer::Changes(page))) => {
                from = page.next.clone();
                pages.push(*page);
            }
            other => panic!("a page ended in {other:?}"),
        }
    }
    pages
}

fn changes(world: &mut World, prefix: &str, through: Epoch) -> Vec<Change> {
    pages(world, prefix, through).into_iter().flat_map(|page| page.changes).collect()
}

fn unstamped(by: Authorship) -> Op {
    Op::Put(Authorship { stamp: Default::default(), ..by })
}

fn sizes(pages: &[FeedPage]) -> Vec<usize> {
    pages.iter().map(|page| page.changes.len()).collect()
}

#[test]
fn a_key_that_can_change_comes_once_an_epoch_and_without_a_value() {
    let mut world = world();
    let write = |write| [("rec/r0/g/k".to_owned(), write)];
    let first = commit(&mut world, write(Write::Put("one".into())));
    // Enough to push the second write into another slice of the epoch.
    send(&mut world, "m2", 0..1_000, b"");
    send(&mut world, "m3", 0..100, b"");
    assert_eq!(commit(&mut world, write(Write::Put("two".into()))), first);
    commit(&mut world, [("rec/r0/g/k2".to_owned(), Write::Put("near miss".into()))]);
    seal(&mut world);
    let second = commit(&mut world, write(Write::Delete));
    let through = seal(&mut world);

    let told = changes(&mut world, "rec/r0/g/k", through).into_iter().map(|it| {
        let (op, by) = (it.op.unwrap(), it.op.and_then(Op::authorship).unwrap());
        (it.key, it.epoch, it.record, op.word(), by.author)
    });
    let change = |epoch, op| (Key::from("rec/r0/g/k"), epoch, None, op, WRITER);
    assert_eq!(Vec::from_iter(told), [change(first, "put"), change(second, "delete")]);
    assert!(world.count(replica(0, 0), Event::FurtherSlice) > 0);
}

#[test]
fn pages_are_the_same_whatever_others_were_sent() {
    let read = |others: usize, value: &[u8]| {
        let mut world = world();
        send(&mut world, "m1", 500..1_200, b"mine");
        send(&mut world, "m0", 0..others, value);
        send(&mut world, "m10", 0..others, value);
        send(&mut world, "m1", 0..500, b"mine");
        let through = seal(&mut world);
        let mut pages = pages(&mut world, "mail", through);
        // Stamps are salted.
        pages.iter_mut().flat_map(|page| &mut page.changes).for_each(|it| {
            (it.record, it.op) = (None, it.op.map(|op| unstamped(op.authorship().unwrap())));
        });
        pages
    };
    let beside_little = read(1, b"");
    assert_eq!(sizes(&beside_little), [limits::SCAN_ROWS, 200]);
    let mut changes = beside_little.iter().flat_map(|page| &page.changes);
    assert!(changes.all(|change| change.key.as_str().starts_with("mail/m1/")));
    assert!(beside_little == read(1_000, &[0; 3_000]));
}

#[test]
fn large_values_end_a_page_of_changes_early() {
    let mut world = world();
    send(&mut world, "m1", 0..5, &vec![7; limits::VALUE_BYTES]);
    let through = seal(&mut world);
    assert_eq!(sizes(&pages(&mut world, "mail", through)), [3, 2]);
}

#[test]
fn an_idle_stretch_takes_one_page() {
    let mut world = world();
    world.run_for(Duration::from_secs(600));
    send(&mut world, "m1", 0..1, b"at last");
    let through = seal(&mut world);
    assert_eq!(sizes(&pages(&mut world, "mail", through)), [1]);
}

#[test]
fn no_liar_in_any_seat_adds_or_hides_a_change() {
    for (kind, seat) in LiarKind::ALL.into_iter().flat_map(|kind| (0..6).map(move |n| (kind, n))) {
        let mut world = world();
        send(&mut world, "m1", 0..3, b"true");
        let through = seal(&mut world);
        world.lie(replica(0, seat), kind);
        for _ in 0..6 {
            assert_eq!(changes(&mut world, "mail", through).len(), 3, "{kind} in seat {seat}");
        }
    }
}

#[test]
fn a_liar_cannot_swap_a_value_under_the_true_digest() {
    let swaps = Rc::new(Cell::new(0));
    for liar in ShardId(0).replicas() {
        let mut world = world();
        send(&mut world, "m1", 0..1, b"true");
        let through = seal(&mut world);
        world.corrupt(liar);
        let swaps = swaps.clone();
        world.rule(move |packet| {
            if packet.is_from(liar)
                && let Message::Reply(reply) = &mut packet.message
                && let Reply::Answer { answer: Some(Answer::Changes(page)), .. } = reply
                && let Some((_, value)) = &mut page.changes[0].record
            {
                *value = "false".into();
                swaps.update(|it| it + 1);
            }
            Fate::Pass
        });
        let (_, value) = changes(&mut world, "mail", through).remove(0).record.unwrap();
        assert_eq!(value, "true".into());
    }
    assert!(swaps.get() > 0, "no liar was asked for the page itself");
}

#[test]
fn a_liar_cannot_name_another_author_under_the_true_digest() {
    let swaps = Rc::new(Cell::new(0));
    for liar in ShardId(0).replicas() {
        let mut world = world();
        send(&mut world, "m1", 0..1, b"true");
        let through = seal(&mut world);
        world.corrupt(liar);
        let swaps = swaps.clone();
        world.rule(move |packet| {
            if packet.is_from(liar)
                && let Message::Reply(reply) = &mut packet.message
                && let Reply::Answer { answer: Some(Answer::Changes(page)), .. } = reply
                && let Some(Op::Put(by)) = &mut page.changes[0].op
            {
                by.author = READER;
                swaps.update(|it| it + 1);
            }
            Fate::Pass
        });
        let op = changes(&mut world, "mail", through)[0].op.unwrap();
        assert_eq!(op.authorship().unwrap().author, WRITER);
    }
    assert!(swaps.get() > 0, "no liar was asked for the page itself");
}

#[test]
fn a_payment_names_no_transaction_and_nothing_does_before_level_3() {
    for (level, op) in [(Level::SECOND, None), (Level::THIRD, Some(Op::Add))] {
        let mut world = World::new(Setup { level, ..Setup::default() });
        let writes = [
            ("acct/m7/main", Write::Add(-5)),
            ("acct/m0/main", Write::Add(5)),
            ("rec/r0/g/k", Write::Delete),
        ];
        commit(&mut world, writes.map(|(key, write)| (key.to_owned(), write)));
        let through = seal(&mut world);
        assert_eq!(
            Vec::from_iter(changes(&mut world, "acct", through).iter().map(|it| it.op)),
            [op; 2]
        );
        assert_eq!(changes(&mut world, "rec", through)[0].op.is_some(), op.is_some());
    }
}

#[test]
fn a_replica_that_lost_its_disk_cuts_the_same_pages_once_it_has_refilled() {
    let mut world = world();
    send(&mut world, "m1", 0..3, b"old");
    world.run_for(Duration::from_secs(10));
    world.wipe(replica(0, 0));
    world.start(replica(0, 0));
    world.settle();
    let through = seal(&mut world);
    assert_eq!(world.count(replica(0, 0), Event::FullCopy), 1);

    (3..6).for_each(|seat| _ = world.isolate(replica(0, seat)));
    assert_eq!(changes(&mut world, "mail", through).len(), 3);
}

#[test]
fn pruned_and_unsealed_epochs_are_refused_and_never_pass_for_empty() {
    let mut world = world_with(Timing { retention_epochs: 4, ..Timing::default() });
    let epoch = send(&mut world, "m1", 0..1, b"pruned");
    let request = |through| {
        let query = query("mail", Place::start_of(epoch), through);
        Request::Read { tag: 1, query, full: true }
    };
    let early = world.ask(raw(READER), replica(0, 0), request(epoch));
    assert!(matches!(early[..], [Reply::Refused { refusal: Refusal::NotReady, .. }]));

    world.run_for(Duration::from_secs(20));
    let through = seal(&mut world);
    let late = world.read(READER, query("mail", Place::start_of(epoch), through), Breadth::Narrow);
    assert_eq!(late, Done::Read(Err(ReadError::Refused(Refusal::NotKept))));
}

#[test]
fn history_that_is_searched_in_vain_is_still_paid_for() {
    let mut world = world();
    (0..12).for_each(|n| _ = send(&mut world, &format!("{n:0>200}"), 0..1_000, b""));
    let through = seal(&mut world);
    let query = query("mail", Place::start_of(Epoch(1)), through);
    let request = Request::Read { tag: 1, query, full: false };
    (0..30).for_each(|_| world.send(raw(READER), replica(0, 0), request.clone()));
    let throttled = |it: &Reply| matches!(it, Reply::Refused { refusal: Refusal::Throttled, .. });
    assert!(world.ask(raw(READER), replica(0, 0), request.clone()).iter().any(throttled));
    assert!(matches!(world.ask(raw(WRITER), replica(0, 0), request)[..], [Reply::Answer { .. }]));
}

/// The history is larger than a small job may read, and thirty searches of it would use up a member's budget.
#[test]
fn history_is_read_once_for_all_the_feeds_that_follow_only_what_their_members_may_read() {
    let mut world = world();
    (0..12).for_each(|n| _ = send(&mut world, &format!("{n:0>200}"), 0..1_000, b""));
    send(&mut world, "m1", 0..3, b"");
    let through = seal(&mut world);
    let query = query("mail/m1", Place::start_of(Epoch(1)), through);
    let request = Request::Read { tag: 1, query, full: true };
    world.ask(raw(READER), replica(0, 0), request.clone());
    world.run_for(ms(1_000));
    (0..100).for_each(|_| world.send(raw(READER), replica(0, 0), request.clone()));
    world.run_for(ms(100));
    let is_whole = |it: &&Packet| {
        matches!(it.reply(), Some(Reply::Answer { answer: Some(Answer::Changes(page)), .. })
            if page.changes.len() == 3)
    };
    assert!(world.inbox(raw(READER)).iter().filter(is_whole).count() >= 100);
}
