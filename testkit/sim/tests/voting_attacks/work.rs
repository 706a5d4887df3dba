//! Requests that are cheap to send, and costly to act on. `crates/cli/tests/operators/hostile_work.rs` times the
//! same attacks on real replicas.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use ledgerline_protocol::{
    Answer, Check, Contents, Draft, Entry, Finding, Handed, Holding, Item, Key, KeyRange, Listed,
    MemberId, Message, Part, Peer, Proposal, Query, Reached, Reason, Refusal, Reply, Request, Scan,
    Stamp, Step, TableTerms, Target, Timestamp, Value, Version, Violation, Write, limits,
    scan_version,
};
use ledgerline_replica::{Event, Spare};
use ledgerline_sim::{Fate, Hardware, Rule, Setup, World, ms, raw};

use crate::script::*;

const PREFIX: &str = "rec/r0/g/";

fn key(number: usize) -> Key {
    format!("{PREFIX}{number:06}").into()
}

fn reading(keys: impl Iterator<Item = Key>) -> Draft {
    Draft { reads: keys.map(|key| (key, Version::Absent)).collect(), ..Draft::default() }
}

fn writing(keys: impl Iterator<Item = Key>, write: &Write) -> Draft {
    Draft { writes: keys.map(|key| (key, write.clone())).collect(), ..Draft::default() }
}

/// What the first replica does with a request. An author sees no votes, so those are overheard.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a test holds few")]
enum Response {
    Told(Reply),
    Yes,
    No(Option<Reason>),
}

use Response::{No, Told, Yes};

/// Notes the first replica's responses to `requests` as they leave, and to whom each is due.
fn listen(world: &mut World, requests: &[(MemberId, Request)]) -> (Rule, Responses) {
    let (responses, [victim, peer, ..]) = (Responses::default(), seats(0));
    let senders = BTreeSet::from_iter(requests.iter().map(|(member, _)| *member));
    let stamps = requests.iter().filter_map(|(member, it)| Some((it.header()?.stamp(), *member)));
    let (mut unvoted, noted) = (BTreeMap::from_iter(stamps), responses.clone());
    let rule = world.rule(move |packet| {
        let asker = senders.iter().find(|member| packet.is_to(raw(**member)));
        match (packet.is_from(victim), packet.reply(), packet.batch()) {
            (true, Some(Reply::Ack(_) | Reply::Verdict { .. } | Reply::Outcome(_)), _) => {}
            (true, Some(reply), _) => {
                noted.borrow_mut().extend(asker.map(|it| (*it, Told(reply.clone()))));
            }
            (true, _, Some(batch)) if packet.is_to(peer) => {
                for said in batch.said.iter().filter(|said| said.step == Step::Vote) {
                    let vote = if said.round == 0 { Yes } else { No(said.reason) };
                    noted.borrow_mut().extend(unvoted.remove(&said.stamp).map(|it| (it, vote)));
                }
            }
            _ => {}
        }
        Fate::Pass
    });
    (rule, responses)
}

type Responses = Rc<RefCell<Vec<(MemberId, Response)>>>;

/// Sends the first replica all the requests at once, and returns its responses, sender by sender.
fn flood(world: &mut World, requests: Vec<(MemberId, Request)>) -> Vec<Response> {
    let (rule, responses) = listen(world, &requests);
    let senders = Vec::from_iter(requests.iter().map(|(member, _)| *member));
    requests.into_iter().for_each(|(member, it)| world.send(raw(member), seats(0)[0], it));
    world.run_for(ms(20));
    world.lift(rule);
    let mut responses = responses.take();
    responses.sort_by_key(|(member, _)| senders.iter().position(|it| it == member));
    responses.into_iter().map(|(_, response)| response).collect()
}

fn is_throttled(response: &Response) -> bool {
    matches!(
        response,
        Told(Reply::Refused { refusal: Refusal::Throttled, .. }) | No(Some(Reason::Throttled))
    )
}

#[test]
fn a_members_parts_that_wait_for_each_other_do_not_cost_their_product() {
    const EACH: usize = 400;
    for keys in [1, 16] {
        let (mut world, [victim, ..]) = one_shard();
        let mut requests = Vec::new();
        for draft in [reading((0..keys).map(key)), writing((0..keys).map(key), &put(""))] {
            let ts = world.now() + ms(1 + requests.len().min(1) as u64);
            let parts = (0..EACH).map(|_| prepare(&world.build_at(ATTACKER, &draft, ts)));
            requests.extend(parts.map(|request| (ATTACKER, request)));
        }
        let voted = world.count(victim, Event::VotedCommit);
        flood(&mut world, requests);
        assert_eq!(world.count(victim, Event::VotedCommit) - voted, EACH as u64, "the readers");
        let locks_met = world.count(victim, Event::Waited) as usize * EACH * keys;
        assert!((1..20_000).contains(&locks_met), "{locks_met} on {keys} keys");
        world.run(HONEST, draft([], [(X, put("honest"))]));
        world.settle();
    }
}

const TARIFFS: &str = r#"
[[tables]]
pattern = "tariff/{group}"
kind = "record"
group = ["group"]
read = ["anyone"]
write = ["anyone"]
fields = { fees = "prices" }

[[tables]]
pattern = "bill/{group}/{id}"
kind = "record"
group = ["group"]
read = ["anyone"]
write = ["anyone"]
fields = { codes = "list of word" }
consults = { tariff = "tariff/{group}" }
rules = { "nothing is owed" = "sum(tariff.fees[codes] otherwise 0) = 0" }
"#;

fn world_with_tariffs() -> World {
    let tables = TableTerms::from_toml(TARIFFS).unwrap();
    World::new(Setup { tables, members: 110, ..Setup::default() })
}

/// Bills with so many lines each, under a tariff that is made up, and holds `entry` all over.
fn bills(count: usize, lines: usize, entry: &str) -> Draft {
    let bill = put(&format!("codes={}", vec!["a"; lines].join(",")));
    let mut draft = writing((0..count).map(|number| format!("bill/g/{number}").into()), &bill);
    let value = format!("fees={}", entry.repeat(16_000 / entry.len())).into();
    draft.read("tariff/g".into(), &Entry::Record { stamp: Stamp::default(), value });
    draft
}

#[test]
fn a_part_whose_rules_take_too_many_steps_is_denied() {
    let mut world = world_with_tariffs();
    for (lines, entry) in [(8, "a:,"), (9, "b:1,"), (8_000, "b")] {
        let mut check = |count| world.build(ATTACKER, &bills(count, lines, entry));
        let (few, many) = (check(10), check(500));
        assert_eq!(few.check(world.charter()), Ok(()), "{lines} lines in `{entry}`");
        assert_eq!(many.check(world.charter()), Err(Violation::TooLarge), "{lines} in `{entry}`");
    }
    let many = world.build(ATTACKER, &bills(500, 8, "a:,"));
    assert_eq!(world.abort_reason(&many), Reason::Denied(Violation::TooLarge));
}

#[test]
fn a_member_or_a_crowd_has_only_a_few_parts_checked_at_once_if_their_rules_are_slow() {
    for authors in [vec![ATTACKER; 40], (8..110).map(MemberId).collect()] {
        let (mut world, slow) = (world_with_tariffs(), bills(200, 8, "a:,"));
        let parts = authors.iter().map(|it| (*it, prepare(&world.build(*it, &slow)))).collect();
        let replies = flood(&mut world, parts);
        let is_denied = |it: &&Response| matches!(it, No(Some(Reason::Denied(_))));
        let checked = replies.iter().filter(is_denied).count();
        assert!((1..5).contains(&checked), "{checked} of {}", authors.len());
        world.run(HONEST, draft([], [(X, put("honest"))]));
    }
}

/// As a ruling on a claim of a few lines does, under a long list of fees.
#[test]
fn a_part_whose_rules_take_a_few_more_steps_than_it_has_bytes_is_checked_in_a_long_tick() {
    let mut world = world_with_tariffs();
    world.run_for(ms(100));
    let slow = (8..20).map(|member| (MemberId(member), bills(200, 8, "a:,")));
    let drafts = slow.chain([(HONEST, bills(2, 9, "b:1,"))]).zip(1..);
    let parts = drafts.map(|((author, draft), later_ms)| {
        let ts = world.now() - ms(50 - later_ms);
        (author, prepare(&world.build_at(author, &draft, ts)))
    });
    let parts = parts.collect();
    let replies = flood(&mut world, parts);
    assert!(
        matches!(&replies[..], [.., last_slow, honest] if is_throttled(last_slow) && !is_throttled(honest)),
        "{replies:?}"
    );
}

#[test]
fn a_pressed_replica_checks_a_change_to_the_charter_only_if_it_is_of_the_usual_size() {
    let mut world = World::new(Setup { members: 110, ..Setup::default() });
    world.run_for(ms(100));
    let mut terms = world.next_terms(world.now() + ms(2_000));
    terms.expelled.push("m109".into());
    let (genuine, mut padded) = (world.propose(terms.clone()), Proposal::new(terms));
    padded.terms.expelled = vec!["a".into(); 60_000];
    let ts = world.now() - ms(50);
    let crowd = (8..110).map(MemberId).map(|it| (it, prepare(&padded.submission(it, ts))));
    let honest = (HONEST, prepare(&genuine.submission(HONEST, ts + ms(1))));
    let replies = flood(&mut world, crowd.chain([honest]).collect());
    let checked = replies.iter().filter(|reply| !is_throttled(reply)).count();
    assert!((2..20).contains(&checked), "{checked} of {}", replies.len());
    assert!(matches!(replies.last(), Some(Yes)));
}

#[test]
fn a_hand_over_whose_rules_are_slow_is_checked_a_part_at_a_time_and_all_taken() {
    let (mut world, [rejoiner, silent, .., liar]) = (world_with_tariffs(), seats(0));
    world.corrupt(liar);
    world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    hold_finishers(&mut world);
    let make_up = |later_ms| {
        let mut fake = world.build_at(ATTACKER, &bills(120, 9, "b:1,"), world.now() + ms(later_ms));
        (fake.header, fake.parts.remove(0).1)
    };
    let fakes = BTreeMap::from_iter((0..6).map(make_up).map(|it| (it.0.stamp(), it)));
    let askings = Rc::new(RefCell::new(Vec::new()));
    let asked = askings.clone();
    world.rule(move |packet| {
        let (is_liars, is_lost) = (packet.is_from(liar), packet.is_from(silent));
        let is_for_liar = packet.is_to(liar);
        let Message::Peer(peer) = &mut packet.message else { return Fate::Pass };
        match &mut **peer {
            Peer::HandOver(_) if is_lost => return Fate::Drop,
            Peer::HandOver(hand_over) if is_liars => {
                let (holding, reached) = (Holding::Held, Reached::Nothing);
                let rest = fakes.range(hand_over.from..);
                hand_over.listed =
                    rest.map(|(&stamp, _)| Listed { stamp, holding, reached }).collect();
            }
            Peer::WantEntries { lacks, .. } if is_for_liar => {
                asked.borrow_mut().push(lacks.clone())
            }
            Peer::Entries(entries) if is_liars => {
                let hand = |stamp| Handed { stamp, part: fakes.get(&stamp).cloned(), quorum: None };
                let asked = asked.borrow();
                entries.handed = asked.last().unwrap().iter().map(|it| hand(it.stamp)).collect();
            }
            _ => {}
        }
        Fate::Pass
    });
    world.run_for(ms(100));
    world.wipe(rejoiner);
    world.start(rejoiner);
    world.run_for(ms(6_000));
    assert_eq!(world.count(rejoiner, Event::HandedOver), 6);
    assert_eq!(Vec::from_iter(askings.borrow().iter().map(Vec::len)), [6, 5, 4, 3, 2, 1]);
}

fn first_row() -> Request {
    let target = Target::Range { range: KeyRange::prefix(PREFIX).into(), limit: 1 };
    Request::Read { tag: 0, query: Query { target, at: None }, full: true }
}

#[test]
fn a_scan_loads_few_of_the_documents_behind_its_page_and_pays_for_those() {
    let (mut world, [victim, ..]) = one_shard();
    world.run(ATTACKER, writing((0..2).map(key), &put("")));
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    (2..20).for_each(|it| _ = world.run(ATTACKER, writing([key(it)].into_iter(), &large)));
    world.run_until_sealed(world.now());
    let before = world.instance(victim).store().scanned_bytes();
    let replies = flood(&mut world, vec![(ATTACKER, first_row()); 200]);
    assert!(matches!(replies[0], Told(Reply::Answer { .. })));
    let loaded = world.instance(victim).store().scanned_bytes() - before;
    assert!(loaded < 40 << 20, "{} MiB", loaded >> 20);
}

fn lock_thousands(world: &mut World, thousands: usize, draft: impl Fn(Vec<Key>) -> Draft) {
    for thousand in 0..thousands {
        world.run(ATTACKER, draft((1_000 * thousand..).take(1_000).map(key).collect()));
    }
}

#[test]
fn a_scan_pays_for_the_deleted_rows_that_it_passes_in_the_store() {
    let (mut world, _) = one_shard();
    for write in [put(""), Write::Delete] {
        lock_thousands(&mut world, 10, |keys| writing(keys.into_iter(), &write));
        world.run_until_sealed(world.now());
    }
    let replies = flood(&mut world, vec![(ATTACKER, first_row()); 200]);
    let answered = replies.iter().filter(|it| !is_throttled(it)).count();
    assert!((1..40).contains(&answered), "{answered}");
}

/// A read, a check and a part, of which the last two say that they found nothing under the prefix.
fn scans_of_each_kind(world: &mut World, ranges: usize) -> Vec<Response> {
    let scans = vec![Scan { range: KeyRange::prefix(PREFIX), version: scan_version(&[]) }; ranges];
    let check = Arc::new(Check { at: world.now(), scans: scans.clone(), ..Check::default() });
    let part = prepare(&world.build(RIVAL, &Draft { scans, ..Draft::default() }));
    let requests = [first_row(), Request::Check { tag: 1, round: 0, check }, part];
    let asked = requests.into_iter().zip(2..).map(|(request, by)| match request {
        Request::Prepare { .. } => (RIVAL, request),
        _ => (MemberId(by), request),
    });
    asked.flat_map(|request| flood(world, vec![request])).collect()
}

#[test]
fn keys_that_are_only_read_are_in_the_way_of_no_scan() {
    let (mut world, _) = one_shard();
    lock_thousands(&mut world, 40, |keys| reading(keys.into_iter()));
    // Or their author would be charged for parts that only one replica got.
    world.withhold(|packet, _| !packet.is_to(seats(0)[1]));
    for _ in 0..5 {
        let replies = scans_of_each_kind(&mut world, limits::PART_SCANS);
        assert!(
            matches!(
                replies[..],
                [
                    Told(Reply::Answer { .. }),
                    Told(Reply::Checked { finding: Finding::Clear, .. }),
                    Yes
                ]
            ),
            "{replies:?}"
        );
    }
}

#[test]
fn a_scan_that_is_cut_short_is_refused_and_does_not_pass_for_one_that_found_nothing() {
    // Too many locks for a check or a vote, and then too many large records for any scan.
    let (mut world, _) = one_shard();
    lock_thousands(&mut world, 3, |keys| writing(keys.into_iter(), &Write::Delete));
    let replies = scans_of_each_kind(&mut world, limits::PART_SCANS);
    assert_eq!(Vec::from_iter(replies.iter().map(is_throttled)), [false, true, true]);

    let (mut world, _) = one_shard();
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    (0..30).for_each(|it| _ = world.run(ATTACKER, writing([key(it)].into_iter(), &large)));
    world.run(ATTACKER, writing([key(30)].into_iter(), &put("behind them all")));
    world.run_until_sealed(world.now());
    world.run(ATTACKER, writing((0..30).map(key), &Write::Delete));
    let replies = scans_of_each_kind(&mut world, 1);
    assert_eq!(Vec::from_iter(replies.iter().map(is_throttled)), [false, true, true]);
    // The read is told how far it came, which is short of the one record that there is.
    assert!(
        matches!(
            &replies[0],
            Told(Reply::Answer { answer: Some(Answer::Unfinished { through }), .. })
                if *through < key(30)
        ),
        "{replies:?}"
    );

    world.run_until_sealed(world.now());
    let replies = scans_of_each_kind(&mut world, 1);
    assert!(
        matches!(
            &replies[..],
            [
                Told(Reply::Answer { answer: Some(Answer::Rows { rows, .. }), .. }),
                Told(Reply::Checked { finding: Finding::Stale, .. }),
                No(Some(Reason::StaleRead))
            ] if rows[0].key == key(30)
        ),
        "{replies:?}"
    );
}

/// The stopwatch says that each takes a millisecond, where the quotas take them to be free.
#[test]
fn work_that_takes_longer_than_its_price_is_put_off_and_others_go_before_it() {
    let kinds: [fn(&mut World, usize) -> Request; 3] = [
        |_, number| {
            let query = Query { target: Target::Key(key(number)), at: None };
            Request::Read { tag: number as u64, query, full: true }
        },
        |world, number| {
            let check =
                Check::new(world.now(), reading([key(number)].into_iter()).reads, Vec::new());
            Request::Check { tag: number as u64, round: 0, check: Arc::new(check) }
        },
        |world, number| {
            let author = if number == 0 { HONEST } else { ATTACKER };
            let denied = draft([], [(&format!("once/r0/g/{number}"), Write::Delete)]);
            prepare(&world.build_at(author, &denied, world.now() + ms(10)))
        },
    ];
    for request in kinds {
        let hardware = Hardware { job: ms(1), ..Hardware::default() };
        let (mut world, [victim, ..]) =
            (World::new(Setup { hardware, ..Setup::default() }), seats(0));
        let mut flood = Vec::from_iter((1..=400).map(|it| (ATTACKER, request(&mut world, it))));
        flood.push((HONEST, request(&mut world, 0)));
        let (_, responses) = listen(&mut world, &flood);
        flood.into_iter().for_each(|(member, request)| world.send(raw(member), victim, request));
        let answered = |member| responses.borrow().iter().filter(|it| it.0 == member).count();
        world.run_until(|_| answered(HONEST) > 0);
        let before = answered(ATTACKER);
        assert!(before <= 100, "{before} were answered first");
        world.run_for(ms(20));
        assert_eq!(answered(ATTACKER), 400);
        assert!(world.count(victim, Event::PutOff) >= 7);
        world.settle();
    }
}

/// They read little, but the stopwatch says that each takes 50 ms.
#[test]
fn once_large_requests_have_had_half_of_the_time_only_small_ones_are_served() {
    let hardware = Hardware { job: ms(50), spare: Some(Spare::Nothing), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, members: 20, ..Setup::default() });
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    (0..2).for_each(|it| _ = world.run(ATTACKER, writing([key(it)].into_iter(), &large)));
    world.run(HONEST, draft([], [("rec/r0/small/1", put(""))]));
    world.run_until_sealed(world.now());
    let target = Target::Range { range: KeyRange::prefix("rec/r0/small/").into(), limit: 9 };
    let small = Request::Read { tag: 0, query: Query { target, at: None }, full: true };
    let crowd = (8..18).map(|member| (MemberId(member), first_row()));
    let replies = flood(&mut world, crowd.chain([(MemberId(19), small)]).collect());
    let served = Vec::from_iter(replies.iter().map(|reply| !is_throttled(reply)));
    assert_eq!(served, [&[true; 2][..], &[false; 8], &[true]].concat());
    world.run_for(ms(200));
    assert!(!is_throttled(&flood(&mut world, vec![(RIVAL, first_row())])[0]));
}

/// A reader's are counted by what they read, which is 4 ms for each of these.
#[test]
fn and_so_it_is_when_readers_serve_them() {
    let hardware = Hardware { spare: Some(Spare::ForAllReads), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, members: 110, ..Setup::default() });
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    (0..2).for_each(|it| _ = world.run(ATTACKER, writing([key(it)].into_iter(), &large)));
    world.run(HONEST, draft([], [("rec/r0/small/1", put(""))]));
    world.run_until_sealed(world.now());
    let target = Target::Range { range: KeyRange::prefix("rec/r0/small/").into(), limit: 9 };
    let small = Request::Read { tag: 0, query: Query { target, at: None }, full: true };
    let crowd = (8..108).map(|member| (MemberId(member), first_row()));
    let replies = flood(&mut world, crowd.chain([(MemberId(109), small)]).collect());
    let served = replies[..100].iter().filter(|reply| !is_throttled(reply)).count();
    assert!((1..20).contains(&served) && !is_throttled(&replies[100]), "{served} were served");
    world.run_for(ms(200));
    assert!(!is_throttled(&flood(&mut world, vec![(RIVAL, first_row())])[0]));
}

#[test]
fn one_member_cannot_have_the_jobs_of_others_capped() {
    // The reads use up the 8 jobs that one member may have at once, and it earns another every 17 ms.
    let [_, parts] = large_jobs_beside_a_rival(Spare::Nothing);
    assert!(parts < 3, "{parts} were served");
    // Readers find out under the cap that a read is large, which uses up its budget sooner. The whole is no more.
    let served = large_jobs_beside_a_rival(Spare::ForAllReads);
    assert!(served.iter().sum::<usize>() < 12, "{served:?} were served");
}

/// How many of one member's large reads are served, and then of its parts. A rival's part must be.
fn large_jobs_beside_a_rival(spare: Spare) -> [usize; 2] {
    let hardware = Hardware { spare: Some(spare), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    (0..2).for_each(|it| _ = world.run(ATTACKER, writing([key(it)].into_iter(), &large)));
    world.run_until_sealed(world.now());
    let replies = flood(&mut world, vec![(ATTACKER, first_row()); 200]);
    assert!(is_throttled(&replies[199]));
    let served = |replies: &[Response]| replies.iter().filter(|it| !is_throttled(it)).count();
    let reads = served(&replies);
    let scan = Scan { range: KeyRange::prefix(PREFIX), version: scan_version(&[]) };
    let scans = Draft { scans: vec![scan], ..Draft::default() };
    let ts = world.now() - ms(2);
    let parts = (0..200).map(|_| (ATTACKER, prepare(&world.build_at(ATTACKER, &scans, ts))));
    let mut requests = Vec::from_iter(parts);
    requests.push((RIVAL, prepare(&world.build_at(RIVAL, &scans, ts + ms(1)))));
    let replies = flood(&mut world, requests);
    assert!(
        matches!(&replies[199..], [last, No(Some(Reason::StaleRead))] if is_throttled(last)),
        "{:?}",
        &replies[199..]
    );
    [reads, served(&replies[..200])]
}

/// A restart has emptied the cache, and the version of each record lies beside its document.
#[test]
fn one_part_or_check_has_only_so_many_documents_loaded_and_the_next_gets_further() {
    let (mut world, [victim, ..]) = one_shard();
    let large = Write::Put(Value::from(vec![0; limits::VALUE_BYTES]));
    let mut reader = Draft::default();
    for key in (0..150).map(key) {
        let writer = world.run(ATTACKER, writing([key.clone()].into_iter(), &large));
        reader.reads.insert(key, written_by(&writer));
        world.run_for(ms(20));
    }
    world.run_until_sealed(world.now());
    world.run_for(ms(3_000));
    for is_part in [false, true] {
        world.restart(victim);
        world.run_for(ms(2_000));
        for is_first in [true, false] {
            let check = Arc::new(Check::new(world.now(), reader.reads.clone(), Vec::new()));
            let request = match is_part {
                true => prepare(&world.build(RIVAL, &reader)),
                false => Request::Check { tag: 0, round: 0, check },
            };
            match &flood(&mut world, vec![(RIVAL, request)])[..] {
                [reply] if is_first => assert!(is_throttled(reply), "{reply:?}"),
                [Told(Reply::Checked { finding: Finding::Clear, .. }) | Yes] => {}
                replies => panic!("{replies:?}"),
            }
            world.run_for(ms(1_500));
        }
    }
}

#[test]
fn a_check_may_not_name_a_key_twice() {
    let (mut world, [victim, ..]) = one_shard();
    let counters = vec![world.account(ATTACKER, victim.shard); limits::PART_KEYS];
    let check = Arc::new(Check { at: world.now(), counters, ..Check::default() });
    let replies = world.ask(raw(ATTACKER), victim, Request::Check { tag: 0, round: 0, check });
    assert_eq!(refusal(&replies), Some(Refusal::Invalid));
}

/// Each of its keys would be a pass over all that are in line, which shows in how many places it gives up.
#[test]
fn a_part_that_repeats_a_key_has_its_line_searched_no_more_than_once() {
    let (mut world, [to, ..]) = one_shard();
    hold_finishers(&mut world);
    let write = world.put(HONEST, X, "undecided");
    world.prepare(&write, [to]);
    for tag in 0..100 {
        let query = Query { target: Target::Turn { key: X.into(), since: Timestamp(0) }, at: None };
        world.send(raw(ATTACKER), to, Request::Read { tag, query, full: false });
    }
    world.run_for(ms(5));

    let items = vec![Item::new(X, None, Some(Write::Delete)); limits::PART_KEYS];
    let part = Arc::new(Part::new(Contents { items, ..Contents::default() }));
    let replies = world.ask(raw(ATTACKER), to, Request::Prepare { header: write.header, part });
    let places = replies.iter().filter(|it| matches!(it, Reply::Answer { .. })).count();
    assert!(places <= 1, "{places} places were given up");
}

/// A member cites a version that does not exist, and the liar supplies its writer's part.
#[test]
fn a_part_that_may_never_be_needed_is_kept_only_if_it_takes_little_memory() {
    for (keys, is_kept) in [(10, true), (700, false)] {
        let (mut world, [to, .., liar]) = one_shard();
        world.corrupt(liar);
        let mut made_up = world.build(ATTACKER, &reading((0..keys).map(key)));
        world.run_for(ms(1));
        let citing = world.build(ATTACKER, &draft([(X, written_by(&made_up))], []));
        world.prepare(&citing, [to]);

        let (header, (_, part)) = (made_up.header, made_up.parts.remove(0));
        assert!(part.bytes() < 16 << 10);
        world.send(liar, to, Peer::Part { header, part: part.clone() });
        world.run_for(ms(5));
        assert_eq!(world.count(to, Event::PartFetched), 1);
        // This test and the auditor hold one each.
        assert_eq!(Arc::strong_count(&part) > 2, is_kept, "with {keys} keys");
    }
}
