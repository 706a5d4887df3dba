//! Reading that a short message can cause by way of a late vote, or of what has been spilled.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_protocol::lists::WRITERS;
use ledgerline_protocol::{
    Answer, Draft, Epoch, Hasher, Header, Key, KeyRange, MemberId, Peer, Query, ReplicaId, Reply,
    Request, Scan, Stamp, Statement, Target, TransactionId, Value, Version, VoteKind, Write,
    limits, scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Setup, World, ms, raw};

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

/// It has all the scans that a part may have, and each loads a sealed megabyte.
fn dear_scans(world: &mut World) -> Draft {
    write_large(world, 1);
    world.run_until_sealed(world.now());
    let range = KeyRange::prefix(PREFIX);
    let page = read(Target::Range { range: range.clone().into(), limit: 9 });
    let replies = world.ask(raw(OTHER), cast()[1], page);
    let [Reply::Answer { answer: Some(Answer::Rows { rows, .. }), .. }] = &replies[..] else {
        panic!("{replies:?}")
    };
    let scans = vec![Scan { range, version: scan_version(rows) }; limits::PART_SCANS];
    Draft { scans, ..Draft::default() }
}

/// R, A and C vote for it, and B abandons it.
fn split(world: &mut World, author: MemberId, draft: &Draft) -> Header {
    let ([_, r, a, b, c, _], submission) = (cast(), world.build(author, draft));
    world.prepare(&submission, [r, a, c]);
    world.run_for(ms(250));
    world.ask(raw(OTHER), b, Request::Inquire { header: submission.header.clone() });
    submission.header
}

fn mib_scanned(world: &mut World, by: ReplicaId, during: impl FnOnce(&mut World)) -> usize {
    let before = world.instance(by).store().scanned_bytes();
    during(world);
    (world.instance(by).store().scanned_bytes() - before) >> 20
}

#[test]
fn an_appeal_that_is_shown_again_and_again_does_not_have_its_scans_made_each_time() {
    let (mut world, [l, _, _, b, ..]) = (World::new(Setup::default()), cast());
    let mut draft = dear_scans(&mut world);
    world.corrupt(l);
    stop_finishers(&mut world);
    // B lacks a version that the part has read, and so has to wait with its late vote.
    world.drop_if(move |it| {
        it.is_to(b)
            && it.request().is_some_and(|it| it.header().is_some())
            && !it.is_from(raw(OTHER))
    });
    drop_peer_to(&mut world, b, |it| matches!(it, Peer::Writers { .. }));
    let hidden = write(&mut world, [("rec/r0/g/hidden".into(), Write::Put("".into()))]);
    draft.reads.insert("rec/r0/g/hidden".into(), Version::Written(hidden));
    let header = split(&mut world, AUTHOR, &draft);
    let appeal = world.appeal(&header, SHARD);

    let scanned = mib_scanned(&mut world, b, |world| {
        for _ in 0..300 {
            world.send(raw(OTHER), b, appeal.clone());
            world.run_for(ms(1));
        }
    });
    assert!(world.count(b, Event::WritersAsked) > 0);
    assert!((16..=48).contains(&scanned), "{scanned} MiB");
}

/// B lacks a commit that four appealed parts have read, and cannot fetch it for a second.
#[test]
fn a_liar_that_is_asked_for_writers_cannot_have_all_those_that_it_makes_up_fetched() {
    let (mut world, [l, _, _, b, ..]) = (World::new(Setup::default()), cast());
    world.corrupt(l);
    stop_finishers(&mut world);
    world.drop_if(move |it| it.is_to(b) && it.request().is_some() && !it.is_from(raw(OTHER)));
    let hidden = write(&mut world, [("rec/r0/g/hidden".into(), Write::Put("".into()))]);
    let unanswered = drop_peer_to(&mut world, b, |it| matches!(it, Peer::Outcome { .. }));
    let reads = [("rec/r0/g/hidden".into(), Version::Written(hidden))].into();
    let draft = Draft { reads, ..Draft::default() };
    let headers = Vec::from_iter((0..4).map(|_| split(&mut world, AUTHOR, &draft)));

    let fetches = count_fetches(&mut world, b);
    let appeals = Vec::from_iter(headers.iter().map(|header| world.appeal(header, SHARD)));
    let show = |world: &mut World| {
        for _ in 0..5 {
            appeals.iter().for_each(|appeal| world.send(raw(OTHER), b, appeal.clone()));
            world.run_for(ms(5));
            for stamp in headers.iter().map(Header::stamp) {
                let id =
                    |it| TransactionId(Hasher::new("").with(&(it, stamp, world.now())).finish());
                let writers =
                    (0..WRITERS as u64).map(|it| Stamp { id: id(it), ..hidden }).collect();
                world.send(l, b, Peer::Writers { stamp, writers });
            }
            world.run_for(ms(200));
        }
    };
    show(&mut world);
    assert!((300..3_000).contains(&fetches.get()), "{} questions", fetches.get());

    // The honest peers' word still serves.
    world.lift(unanswered);
    show(&mut world);
    assert_eq!(world.count(b, Event::VotedLate), 4);
}

#[test]
fn dear_late_votes_take_half_of_the_time_and_are_all_cast() {
    let hardware = Hardware { job: ms(50), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, members: 30, ..Setup::default() });
    let ([l, _, _, b, ..], draft) = (cast(), dear_scans(&mut world));
    world.corrupt(l);
    stop_finishers(&mut world);
    let headers = Vec::from_iter((10..30).map(|it| split(&mut world, MemberId(it), &draft)));
    for header in &headers {
        let appeal = world.appeal(header, SHARD);
        world.send(raw(header.author()), b, appeal);
    }
    world.run_for(ms(150));
    let at_once = world.count(b, Event::VotedLate);
    assert!((1..=5).contains(&at_once), "{at_once} of 20");
    world.run_for(ms(2_500));
    for header in &headers {
        assert_eq!(world.vote_kinds(b, header), [VoteKind::Abort, VoteKind::Slow]);
    }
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

#[test]
fn a_liar_that_asks_who_wrote_what_a_part_has_read_has_no_document_loaded() {
    let ((mut world, reader), [l, r, ..]) = (with_spilled_documents(20), cast());
    world.corrupt(l);
    stop_finishers(&mut world);
    let named = Rc::new(Cell::new(0));
    let noted = named.clone();
    world.drop_if(move |packet| {
        if let Some(Peer::Writers { writers, .. }) = packet.peer() {
            noted.set(writers.len());
        }
        false
    });
    let reader = world.build(OTHER, &reader);
    world.prepare(&reader, [r]);
    let stamp = reader.header.stamp();
    let scanned = mib_scanned(&mut world, r, |world| {
        (0..50).for_each(|_| world.send(l, r, Peer::WantWriters { stamp, before: stamp }));
        world.run_for(ms(10));
    });
    assert_eq!((scanned, named.get()), (0, 20));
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
