//! Crowds of members that have read the rules, and keep within them. Each test asserts promise 4.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_adversary::Misbehaviour;
use ledgerline_commit::Done;
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Contents, Decision, Draft, Header, Item, MemberId, Part, Peer, Query, Relayed, ReplicaId,
    Reply, Request, ShardId, Show, Submission, Target, Timestamp, Write, limits,
};
use ledgerline_replica::{Event, most_undecided};
use ledgerline_sim::{Setup, Ticket, Weather, World, ms, raw};

use crate::script::*;

/// Thirty members of a hundred.
const CROWD: Range<u16> = 70..100;

/// What the protocol document promises under any attack.
const SEAL_AGE: Duration = ms(4_500);
const WRITE_WITHIN: Duration = ms(2_000);

fn with_a_crowd(shards: u16) -> World {
    let mut world = World::new(Setup { shards, members: CROWD.end, ..Setup::default() });
    world.run_for(ms(4_000));
    world
}

/// An honest member that writes one key again and again, retrying as the real client does.
struct Victim {
    draft: Draft,
    attempt: Option<(Ticket, u32)>,
    began: Timestamp,
    saved: u32,
    slowest: Duration,
}

impl Victim {
    /// It deletes the key, so that what the crowd has read stays current.
    fn of(key: &str, world: &World) -> Victim {
        let (draft, began) = (draft([], [(key, Write::Delete)]), world.now());
        Victim { draft, attempt: None, began, saved: 0, slowest: Duration::ZERO }
    }

    fn step(&mut self, world: &mut World) {
        self.slowest = self.slowest.max(world.now().since(self.began));
        let failures = match self.attempt.map(|(ticket, failures)| (world.done(ticket), failures)) {
            Some((None, _)) => return,
            Some((Some(Done::Aborted { .. }), failures)) => failures + 1,
            Some((Some(Done::Committed { .. }), _)) => {
                (self.saved, self.began) = (self.saved + 1, world.now());
                0
            }
            Some((Some(other), _)) => panic!("{other:?}"),
            None => 0,
        };
        let ts = world.aim(HONEST, failures);
        let write = world.build_at(HONEST, &self.draft, ts);
        self.attempt = Some((world.start_commit(&write), failures));
    }
}

/// Calls `attack` every 10 ms for `seconds`, while the victim keeps writing [`X`]. Returns the most
/// that any replica of shard 0 had undecided.
#[track_caller]
fn assert_promise_4(
    world: &mut World,
    seconds: u32,
    mut attack: impl FnMut(&mut World, u32),
) -> u64 {
    let (mut victim, mut most) = (Victim::of(X, world), 0);
    for tick in 0..seconds * 100 {
        attack(world, tick);
        world.run_for(ms(10));
        victim.step(world);
        assert!(victim.slowest < WRITE_WITHIN, "the victim's write is held up at tick {tick}");
        for health in seats(0).map(|replica| world.health(replica)) {
            let age = world.now().since(world.charter().end_of(health.applied));
            assert!(age < SEAL_AGE, "the newest seal is {age:?} old at tick {tick}");
            most = most.max(health.undecided);
        }
    }
    println!("{} writes, the slowest in {:?}; {most} undecided", victim.saved, victim.slowest);
    most
}

/// The last moment of the oldest epoch that is still open.
fn oldest_open(world: &World) -> Timestamp {
    let charter = world.charter();
    charter.end_of(charter.epoch_of(world.now() - charter.timing().close_after() + ms(20)) - 1)
}

/// Shows one replica a transaction that no other hears of, and announces it without evidence.
fn desert_at(world: &mut World, to: ReplicaId, member: u16, reads: &Draft, ts: Timestamp) {
    let member = MemberId(member);
    let Submission { header, parts } = world.build_at(member, reads, ts);
    let (_, part) = parts.into_iter().find(|(shard, _)| *shard == to.shard).unwrap();
    let verdicts = vec![Relayed { shard: to.shard, round: 1, acks: Vec::new() }];
    world.send(raw(member), to, Request::Prepare { header: header.clone(), part });
    world.send(raw(member), to, Request::DecideRelayed { header, verdicts });
}

/// Each of the crowd deserts `count` reads at each of these replicas.
fn flood(world: &mut World, replicas: &[ReplicaId], reads: &Draft, count: u32, ts: Timestamp) {
    for member in CROWD {
        for to in (0..count).flat_map(|_| replicas) {
            desert_at(world, *to, member, reads, ts);
        }
    }
}

/// The parts that the first replica has held.
fn admitted(world: &World) -> usize {
    world.count(seats(0)[0], Event::VotedCommit) as usize
}

#[test]
fn attack_41_a_crowd_deserts_a_different_read_at_each_replica() {
    let (mut world, most) = (with_a_crowd(1), most_undecided(CROWD.len(), 0));
    let undecided = assert_promise_4(&mut world, 8, |world, tick| {
        let count = if tick < 20 { 50 } else { u32::from(tick % 10 == 0) };
        flood(world, &seats(0)[..3], &draft([(X, Absent)], []), count, world.now() - ms(250));
        // The victim has made at most one attempt in each tick.
        assert!(
            tick != 50 || (most * 9 / 10..=most + 50).contains(&admitted(world)),
            "{}",
            admitted(world)
        );
    });
    assert!(undecided as usize <= most + 1);
    world.settle();
}

#[test]
fn attack_41_a_crowd_earns_large_quotas_and_deserts_them_as_an_epoch_closes() {
    const EARNED: u32 = 300;
    let mut world = with_a_crowd(1);
    let commits = EARNED as usize * CROWD.len();
    let [unearned, earned] = [0, commits].map(|it| most_undecided(CROWD.len(), it));
    let undecided = assert_promise_4(&mut world, 7, |world, tick| {
        if tick == EARNED + 20 {
            let deserted = admitted(world) - commits;
            // Some are the victim's.
            assert!((unearned + 400..=earned + 400).contains(&deserted), "{deserted}");
        }
        for member in CROWD.map(MemberId).filter(|_| tick < EARNED) {
            let prompt = world.build(member, &draft([(Y, Absent)], []));
            world.start_commit(&prompt);
        }
        // One after another, so that the first take all that is shared, and the rest what they have earned.
        for member in CROWD.filter(|_| tick == EARNED) {
            for to in (0..(2_048 >> (member - CROWD.start)).max(300)).flat_map(|_| seats(0)) {
                desert_at(world, to, member, &draft([(Y, Absent)], []), oldest_open(world));
            }
            world.run_for(ms(3));
        }
    });
    assert!(undecided as usize <= earned + 1);
    world.settle();
}

/// For three seconds the crowd commits 3,000 reads a second, at a round trip of 100 ms. Then each of them
/// deserts so many at each replica, twenty times over. Returns the oldest that the newest seal gets.
fn seal_age_over_slow_links(deserted: u32) -> Duration {
    let (mut world, reads) = (with_a_crowd(1), draft([(Y, Absent)], []));
    world.set_weather(Weather { latency: ms(50), jitter: ms(0), ..Weather::default() });
    let mut oldest = Duration::ZERO;
    for tick in 0..1_200 {
        for member in CROWD.map(MemberId).filter(|_| tick < 300) {
            let prompt = world.build(member, &reads);
            world.start_commit(&prompt);
        }
        if (320..340).contains(&tick) {
            let ts = oldest_open(&world);
            flood(&mut world, &seats(0), &reads, deserted, ts);
        }
        world.run_for(ms(10));
        for health in seats(0).map(|replica| world.health(replica)) {
            oldest = oldest.max(world.now().since(world.charter().end_of(health.applied)));
        }
    }
    oldest
}

#[test]
fn a_crowd_that_deserts_its_quotas_over_slow_links_keeps_no_seal_beyond_the_sum() {
    const SUM: Duration = ms(4_500);
    assert!(seal_age_over_slow_links(0) <= SUM, "the links alone hold the seals back");
    let age = seal_age_over_slow_links(6);
    assert!(age <= SUM, "the newest seal was {age:?} old");
}

/// A flood makes the round trip this long, and has each replica admit different parts.
#[test]
fn a_part_that_most_replicas_lack_as_its_epoch_closes_holds_no_seal_for_a_wait() {
    let mut world = with_a_crowd(1);
    world.set_weather(Weather { latency: ms(120), jitter: ms(0), ..Weather::default() });
    for _ in 0..100 {
        let ts = oldest_open(&world);
        flood(&mut world, &seats(0)[..3], &draft([(Y, Absent)], []), 1, ts);
        world.run_for(ms(70));
        let age = world.now().since(world.charter().end_of(world.health(seats(0)[0]).applied));
        assert!(age < SEAL_AGE, "the newest seal is {age:?} old");
    }
}

#[test]
fn attack_41_a_crowd_names_one_shard_in_the_headers_that_it_deserts_in_all_the_others() {
    const SHARDS: u16 = 4;
    let mut world = with_a_crowd(SHARDS);
    assert_promise_4(&mut world, 7, |world, tick| {
        for shard in (1..SHARDS).filter(|_| tick < 5 || tick % 50 == 0) {
            let reads = draft([(X, Absent), (&format!("rec/r{shard}/g/x"), Absent)], []);
            flood(world, &seats(shard), &reads, if tick < 5 { 20 } else { 4 }, oldest_open(world));
            let undecided = world.health(seats(shard)[0]).undecided;
            assert!(undecided <= 2_048 + 5 * CROWD.len() as u64, "{undecided} in shard {shard}");
        }
    });
    world.settle();
}

#[test]
fn other_shards_are_asked_about_few_of_the_parts_that_have_no_verdict_here() {
    let (mut world, [holder, ..]) = (with_a_crowd(2), seats(0));
    hold_finishers(&mut world);
    let ts = world.now();
    flood(&mut world, &[holder], &draft([(X, Absent), ("rec/r1/g/x", Absent)], []), 10, ts);
    world.run_for(ms(950));
    assert_eq!((admitted(&world), world.count(holder, Event::FinisherStarted)), (300, 32));
}

#[test]
fn attack_41_a_crowd_deserts_parts_of_the_most_keys() {
    let keys = (0..limits::PART_KEYS).map(|it| (format!("rec/r0/g/{it}").into(), Absent));
    desert_large_parts(|_| Draft { reads: keys.clone().collect(), ..Draft::default() }, 160);
}

#[test]
fn attack_41_a_crowd_deserts_the_largest_values() {
    let largest = Write::Put(vec![0; limits::VALUE_BYTES].into());
    desert_large_parts(|number| draft([], [(&format!("rec/r0/g/{number}"), largest.clone())]), 64);
}

/// The simulator takes no time over a part, so this counts them. So many `fit` in what all members share.
fn desert_large_parts(large: impl Fn(usize) -> Draft, fit: u64) {
    let mut world = with_a_crowd(1);
    for (number, member) in (0..9).flat_map(|_| CROWD).enumerate() {
        let ts = world.now();
        desert_at(&mut world, seats(0)[0], member, &large(number), ts);
        // All in one tick, most would be throttled for their reading.
        world.run_for(Duration::from_micros(200));
    }
    world.run_for(ms(50));
    let undecided = world.health(seats(0)[0]).undecided;
    assert!((CROWD.len() as u64..=fit + CROWD.len() as u64).contains(&undecided), "{undecided}");

    // That is used up, but a member is sure of one at a time.
    let refused = world.count(seats(0)[0], Event::PartRefused);
    let write = |it| (format!("rec/r0/honest/{it}").into(), put(&"x".repeat(3_000)));
    for _ in 0..3 {
        let writes = (0..limits::PART_KEYS).map(write).collect();
        world.run(HONEST, Draft { writes, ..Draft::default() });
    }
    assert_eq!(world.count(seats(0)[0], Event::PartRefused), refused);
    assert_eq!(world.health(seats(0)[0]).undecided, undecided, "the crowd's are still there");
    world.settle();
}

#[test]
fn large_parts_that_wait_for_a_dead_shard_keep_none_from_a_live_one() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    seats(1).into_iter().for_each(|replica| world.crash(replica));
    assert_large_parts_are_saved_beside_stranded_ones(&mut world);
}

#[test]
fn nor_do_those_that_wait_for_a_shard_with_two_down_and_a_liar_that_only_answers_probes() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [down, down_too, .., liar] = seats(1);
    [down, down_too].into_iter().for_each(|replica| world.crash(replica));
    world.corrupt(liar);
    world.only_heartbeats(move |packet| {
        packet.is_from(liar) && !matches!(packet.reply(), Some(Reply::Health { .. }))
    });
    assert_large_parts_are_saved_beside_stranded_ones(&mut world);
}

/// Those that name shard 1 leave the member too little quota for the rest, until they are found to be stuck.
#[track_caller]
fn assert_large_parts_are_saved_beside_stranded_ones(world: &mut World) {
    let largest = Write::Put(vec![0; limits::VALUE_BYTES].into());
    let large = |group: usize, values| {
        let write = |it| (format!("rec/r0/g{group}/{it}").into(), largest.clone());
        Draft { writes: (0..values).map(write).collect(), ..Draft::default() }
    };
    for group in 0..4 {
        let mut both = large(group, 3);
        both.writes.insert(format!("rec/r1/g/{group}").into(), put(""));
        let ts = world.now();
        let Submission { header, parts } = world.build_at(HONEST, &both, ts);
        for (shard, part) in parts {
            let prepare = Request::Prepare { header: header.clone(), part };
            shard.replicas().for_each(|to| world.send(raw(HONEST), to, prepare.clone()));
        }
        world.run_for(ms(50));
    }
    world.run_for(ms(10_000));
    assert_eq!(world.health(seats(0)[0]).undecided, 4);
    let at_once = [4, 5, 6, 7].map(|group| world.build(HONEST, &large(group, 7)));
    for ticket in at_once.map(|it| world.start_commit(&it)) {
        assert!(matches!(world.wait(ticket), Done::Committed { .. }));
    }
    assert_eq!(world.count(seats(0)[0], Event::PartRefused), 0);
}

/// A part that is aborted after it has held its keys has its reads looked at once more, for a reservation.
#[test]
fn a_crowd_that_deserts_readers_of_large_documents_has_no_one_else_pay_for_them() {
    let mut world = with_a_crowd(2);
    let (largest, mut reader) = ("x".repeat(limits::VALUE_BYTES), Draft::default());
    for key in (0..30).map(|it| format!("rec/r0/documents/{it}")) {
        let saved = world.run(ATTACKER, draft([], [(&key, put(&largest))]));
        reader.reads.insert(key.into(), written_by(&saved));
    }
    // The other shard never gets its part.
    reader.reads.insert("rec/r1/g/far".into(), Absent);
    for member in CROWD {
        let deserted = world.build(MemberId(member), &reader);
        world.prepare(&deserted, seats(0)[..3].to_vec());
    }
    world.run_until(|world| seats(0).iter().all(|it| world.health(*it).undecided == 0));

    let mut victim = Victim::of(X, &world);
    for _ in 0..700 {
        world.run_for(ms(10));
        victim.step(&mut world);
    }
    assert!(victim.slowest < ms(100), "a write of a key of its own took {:?}", victim.slowest);
    assert_eq!(seats(0).map(|it| world.count(it, Event::Throttled)), [0; 6]);
    world.settle();
}

#[test]
fn attack_42_a_stream_of_backdated_readers_passes_a_waiting_write() {
    let mut world = with_a_crowd(1);
    let mut victim: Option<Victim> = None;
    for tick in 0..2_000 {
        for ts in [oldest_open(&world), oldest_open(&world) + ms(1_000)] {
            let read = world.build_at(ATTACKER, &draft([(X, Absent)], []), ts);
            world.start_commit(&read);
        }
        world.run_for(ms(1));
        if tick >= 100 {
            let victim = victim.get_or_insert_with(|| Victim::of(X, &world));
            victim.step(&mut world);
            assert!(victim.slowest < ms(250), "{} writes were saved", victim.saved);
        }
    }
    world.settle();
}

#[test]
fn attack_42_readers_hold_a_key_while_they_wait_for_accomplices_in_another_shard() {
    const FAR: &str = "rec/r1/g/far";
    let mut world = with_a_crowd(2);
    assert_promise_4(&mut world, 8, |world, tick| {
        let member = |turn| MemberId(CROWD.start + (turn % CROWD.len() as u32) as u16);
        let in_the_way = world.put(member(tick), FAR, "in the way");
        world.misbehave(&in_the_way, Misbehaviour::InsideGrace);
        let reader = world.build(member(tick + 7), &draft([(X, Absent)], [(FAR, put("waiting"))]));
        world.start_commit(&reader);
    });
    world.settle();
}

/// Each reader of the key also writes, in another shard, what the one before it has read there. So they
/// can only be finished one at a time, and the last is stuck for all that the victim can tell.
#[test]
fn attack_42_readers_hold_a_key_while_they_wait_for_each_other_in_a_long_chain() {
    let mut world = with_a_crowd(2);
    world.set_weather(Weather { latency: ms(8), ..Weather::default() });
    let (mut victim, link) = (None, |number: u32| format!("rec/r1/g/{number}"));
    for number in 1..1_600 {
        let member = MemberId(CROWD.start + number as u16 % CROWD.len() as u16);
        let reads = [(X, Absent), (&link(number), Absent)];
        let reader = world.build(member, &draft(reads, [(&link(number - 1), Write::Delete)]));
        world.start_commit(&reader);
        world.run_for(ms(5));
        if number >= 400 && number % 40 == 0 {
            let victim = victim.get_or_insert_with(|| Victim::of(X, &world));
            victim.step(&mut world);
            assert!(victim.slowest < ms(1_500), "{} writes were saved", victim.saved);
        }
    }
    world.settle();
}

/// Three replicas and the liar say yes to a reader, so the other two must hold it beside the write.
#[test]
fn attack_42_readers_outvote_the_replicas_that_hold_a_write() {
    // Each reader is another member's, or lock time would end the attack before it had begun.
    let mut world = World::new(Setup { members: 340, shards: 2, ..Setup::default() });
    let (all, mut members) = (seats(0), (100..340).map(MemberId));
    world.take_over(all[5]);
    let (holders, others) = all[..5].split_at(3);
    let query = Query { target: Target::Key(X.into()), at: None };
    let read = Request::Read { tag: 0, query, full: false };
    let (mut readers, mut victim, mut backed) = (Vec::new(), None, 0);
    for tick in 0..800 {
        if tick % 10 == 0 {
            let member = members.next().unwrap();
            // The other shard never gets its part, so the reader stays held until its grace is over.
            let reader = world.build(member, &draft([(X, Absent), ("rec/r1/g/far", Absent)], []));
            holders.iter().for_each(|to| world.send(raw(member), *to, prepare(&reader)));
            readers.push(reader.header);
            others.iter().for_each(|to| world.send(raw(member), *to, read.clone()));
        }
        world.run_for(ms(10));
        // The liar backs each as soon as it has its three votes, however long it has had to wait for them.
        readers.retain(|header| {
            let is_held =
                holders.iter().all(|it| world.vote(*it, header) == Some(Decision::Commit));
            if is_held {
                backed += 1;
                world.back(all[5], header, 0, all[..5].to_vec());
            }
            !is_held && world.outcome(header).is_none()
        });
        // The victim tries again only after a pause, as the real client does.
        if tick >= 50 && tick % 10 == 5 {
            let victim = victim.get_or_insert_with(|| Victim::of(X, &world));
            victim.step(&mut world);
            assert!(victim.slowest < WRITE_WITHIN, "{} writes were saved", victim.saved);
        }
    }
    let fetched = world.count(others[0], Event::PartFetched);
    assert!(fetched > 5, "{fetched} of {backed} readers have reached the other two");
    world.settle();
}

/// Readers of [`X`] that another shard has denied, as only their three holders know. Those have acked a
/// yes, so the liar can give the other two a verdict on each, until its epoch is sealed.
fn stock_of_aborted_readers(world: &mut World) -> Vec<Header> {
    let [a, b, c, others @ .., liar] = seats(0);
    let (holders, ts) = ([a, b, c], world.now() + ms(40));
    let owned = Vec::from_iter((0..4 * CROWD.len()).map(|it| format!("rec/r0/own/{it}")));
    let mut read = |(member, own): (u16, &String)| {
        let writes = [(own.as_str(), Write::Delete), ("once/r1/g/denied", Write::Delete)];
        world.build_at(MemberId(member), &draft([(X, Absent)], writes), ts)
    };
    let readers = Vec::from_iter(CROWD.cycle().zip(&owned).map(&mut read));
    let stamps = Vec::from_iter(readers.iter().map(|it| it.header.stamp()));
    let secrecy = world.withhold(move |packet, claim| {
        others.iter().any(|it| packet.is_to(*it))
            && claim.stamp().is_some_and(|it| stamps.contains(&it))
    });

    // The other two lose a race for each, and so keep its part.
    let writes = owned.iter().map(|own| (own.as_str().into(), Write::Delete)).collect();
    let later = world.build_at(ATTACKER, &Draft { writes, ..Draft::default() }, ts + ms(1));
    others.iter().for_each(|to| world.send(raw(ATTACKER), *to, prepare(&later)));
    let show = |world: &mut World, to: &[ReplicaId]| {
        for (Submission { header, parts }, to) in
            readers.iter().flat_map(|it| to.iter().map(move |to| (it, *to)))
        {
            let part = parts[usize::from(to.shard.0)].1.clone();
            world.send(raw(header.author()), to, Request::Prepare { header: header.clone(), part });
        }
    };
    show(world, &[&holders[..], &seats(1)].concat());
    world.run_for(ms(45));
    show(world, &others);
    readers.iter().for_each(|it| world.back(liar, &it.header, 0, holders));
    world.run_for(ms(80));
    for Submission { header, .. } in &readers {
        let evidence = world.evidence(header, Decision::Abort);
        let decide = Request::Decide { header: header.clone(), evidence };
        holders.iter().for_each(|to| world.send(raw(header.author()), *to, decide.clone()));
    }
    world.run_for(ms(30));
    world.lift(secrecy);
    readers.into_iter().map(|reader| reader.header).collect()
}

#[test]
fn attack_42_a_stock_of_aborted_readers_gets_its_verdicts_one_after_another() {
    let (mut world, all) = (with_a_crowd(2), seats(0));
    world.take_over(all[5]);
    world.set_weather(Weather { latency: ms(20), ..Weather::default() });
    world.run_for(ms(2_000));
    let stock = stock_of_aborted_readers(&mut world);
    assert!(stock.iter().all(|header| world.outcome(header) == Some(Decision::Abort)));
    assert!(stock.iter().all(|it| world.verdict(it, ShardId(0)) == Some(Decision::Commit)));

    let mut victim = None;
    for (turn, header) in stock.iter().enumerate() {
        let quorum = Show::Verdict(world.acks_in(header, ShardId(0), 0));
        let show = Peer::Show { stamp: header.stamp(), quorum };
        all[3..5].iter().for_each(|to| world.send(all[5], *to, show.clone()));
        world.run_for(ms(30));
        if turn > 1 {
            victim.get_or_insert_with(|| Victim::of(X, &world)).step(&mut world);
        }
    }
    let Victim { saved, slowest, .. } = victim.unwrap();
    assert!(world.count(all[3], Event::Shown) > 100);
    assert!(slowest < ms(2_000), "{saved} writes were saved, and one took {slowest:?}");
    world.settle();
}

/// A part of `count` empty items, which breaks rule 1. Each is 6 bytes on the wire.
fn junk(world: &mut World, author: MemberId, count: usize, ts: Timestamp) -> Request {
    let Submission { header, parts } = world.put(author, X, "");
    let items = vec![Item { key: "".into(), read: None, quote: None, write: None }; count];
    let part = Arc::new(Part::new(Contents { items, ..Contents::clone(&parts[0].1) }));
    let (name, digests) = (world.charter().name_at(ts), vec![(ShardId(0), part.digest())]);
    Request::Prepare { header: Header::new(name, author, ts, digests, header.shared()), part }
}

#[test]
fn attack_43_junk_fills_the_room_for_parts() {
    // Junk that is dated ahead lies in memory until its time comes.
    for lead in [ms(0), ms(450)] {
        let mut world = World::new(Setup { members: 340, ..Setup::default() });
        let tiers = [
            (18, 100_000),
            (1, 46_000),
            (1, 32_000),
            (2, 16_000),
            (2, 7_000),
            (1, 3_900),
            (9, 2_700),
        ];
        let sizes = tiers.into_iter().flat_map(|(count, items)| std::iter::repeat_n(items, count));
        for (member, count) in (306..340).map(MemberId).zip(sizes) {
            let ts = world.now() + lead;
            let request = junk(&mut world, member, count, ts);
            seats(0)[..3].iter().for_each(|to| world.send(raw(member), *to, request.clone()));
            world.run_for(ms(5));
        }
        // Once the junk has been voted on, there is room for the largest part of all.
        let values = if lead.is_zero() { 7 } else { 1 };
        let largest = Write::Put(vec![0; limits::VALUE_BYTES].into());
        let writes = (0..values).map(|it| (format!("rec/r0/g/{it}").into(), largest.clone()));
        world.run(HONEST, Draft { writes: writes.collect(), ..Draft::default() });
        world.settle();
    }
}

/// The quota lets each member have one part of 2,500 keys, and together these weigh more than the shared room.
#[test]
fn a_crowd_with_one_large_part_each_leaves_a_member_its_own_room() {
    let mut world = World::new(Setup { members: 540, ..Setup::default() });
    let ts = world.now() + ms(450);
    for member in 20..540 {
        let request = junk(&mut world, MemberId(member), 2_500, ts);
        seats(0).into_iter().for_each(|to| world.send(raw(MemberId(member)), to, request.clone()));
    }
    world.run_for(ms(10));
    let began = world.now();
    world.run(HONEST, draft([], [(X, Write::Put(vec![0; limits::VALUE_BYTES].into()))]));
    assert!(world.now() < began + ms(50), "it waited {:?} for room", world.now().since(began));
    world.settle();
}

#[test]
fn attack_43_junk_that_is_dated_ahead_takes_the_room_of_what_commits() {
    let mut world = World::new(Setup { members: 340, ..Setup::default() });
    let (ts, mut members) = (world.now() + ms(450), (238..340).map(MemberId));
    // Each size is sent until it is refused, and the smallest is just over a member's own room.
    for count in [100_000, 40_000, 20_000, 14_000, 11_000] {
        let refused = world.count(seats(0)[0], Event::PartRefused);
        for member in members.by_ref() {
            let request = junk(&mut world, member, count, ts);
            seats(0)[..3].iter().for_each(|to| world.send(raw(member), *to, request.clone()));
            world.run_for(ms(5));
            if world.count(seats(0)[0], Event::PartRefused) > refused {
                break;
            }
        }
    }
    assert_eq!(world.count(seats(0)[0], Event::PartRefused), 5);
    let largest = Write::Put(vec![0; limits::VALUE_BYTES].into());
    for number in 0..12 {
        world.run(HONEST, draft([], [(&format!("rec/r0/g/{number}"), largest.clone())]));
    }
    assert!(world.now() < ts, "the junk is still there");
    world.settle();
}

#[test]
fn attack_43_junk_stays_in_memory_until_its_seal() {
    let (mut world, [replica, ..]) = one_shard();
    // Together they are more than all the room.
    for _ in 0..25 {
        let ts = world.now();
        let request = junk(&mut world, ATTACKER, 100_000, ts);
        assert_eq!(refusal(&world.ask(raw(ATTACKER), replica, request)), None);
    }
    world.settle();
}

/// Every 10 ms one of the crowd writes the hot key, and one time in three it stalls. Returns for how much of the last
/// 10 s the victim was held up.
fn held_up_by_stalls(how: Misbehaviour, seed: u64) -> Duration {
    let mut world = World::new(Setup { seed, members: CROWD.end, ..Setup::default() });
    world.run_for(ms(4_000));
    let mut victim = Victim::of(X, &world);
    let mut held_up = Duration::ZERO;
    for tick in 0..2_000 {
        let member = MemberId(CROWD.start + tick % (CROWD.len() as u16 - 1));
        let write = world.put(member, X, "now and then");
        match tick % 3 {
            0 => world.misbehave(&write, how),
            _ => drop(world.start_commit(&write)),
        }
        for _ in 0..2 {
            world.run_for(ms(5));
            victim.step(&mut world);
            if tick >= 1_000 && world.now().since(victim.began) > ms(20) {
                held_up += ms(5);
            }
        }
        assert!(victim.slowest < WRITE_WITHIN, "{how}");
    }
    println!("{how}: held up for {held_up:?} of the last 10 s, at most {:?}", victim.slowest);
    world.settle();
    held_up
}

/// Which replicas a partial stall reaches is drawn by lot. One draw can hold the victim up for twice as long as another.
#[test]
fn attack_44_a_crowd_stalls_on_one_transaction_in_three() {
    use Misbehaviour::{InsideGrace, Partial, StallEarly};
    for (how, draws) in [(StallEarly, 1), (Partial, 8), (InsideGrace, 1)] {
        let held_up: Duration = (0..draws).map(|seed| held_up_by_stalls(how, seed.into())).sum();
        assert!(held_up / draws < ms(2_000), "{how}");
    }
}

#[test]
#[should_panic(expected = "bug 567:")]
fn partial_stalls_hold_the_victim_up_for_under_a_fifth_of_the_time_in_every_draw() {
    for seed in 0..64 {
        let held_up = held_up_by_stalls(Misbehaviour::Partial, seed);
        assert!(held_up < ms(2_000), "bug 567: {held_up:?} with seed {seed}");
    }
}

#[test]
fn attack_45_a_stuck_key_spreads_to_the_keys_of_those_who_wait_for_it() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    // No one can finish these.
    let mut stranded = Vec::new();
    let keys = Vec::from_iter((0..20).map(|number| format!("rec/r0/g/{number}")));
    stranded.extend(keys.iter().map(|key| world.put(HONEST, key, "stranded")));
    let unheard = Vec::from_iter(stranded.iter().map(|it| world.stall(it, seats(0))));
    world.run_for(ms(2_500));

    for far in (0..20).map(|number| format!("rec/r1/g/{number}")) {
        let began = world.now();
        let doomed =
            world.build(RIVAL, &draft([], [(&keys[0], put("")), (Y, put("")), (&far, put(""))]));
        let ticket = world.start_commit(&doomed);
        world.run_for(ms(2));
        world.run(HONEST, draft([], [(Y, put("apart")), (&far, put("apart"))]));
        assert!(matches!(world.wait(ticket), Done::Aborted { .. }));
        assert!(world.now().since(began) < ms(50), "{:?}", world.now().since(began));
    }
    unheard.into_iter().for_each(|rule| world.lift(rule));
    world.settle();
}

/// Keeps all the finishers of three replicas busy. Each decoy is shown to those three, with an earlier
/// rival that makes it urgent, and to the rest just inside the grace. It commits, so it keeps no permit.
fn decoys() -> impl FnMut(&mut World, u32) {
    let (mut members, mut withheld) = ((100..150).map(MemberId).cycle(), VecDeque::new());
    move |world, tick| {
        for (number, member) in members.by_ref().take(18).enumerate() {
            let write = draft([], [(&format!("rec/r0/g/{tick}-{number}"), Write::Delete)]);
            let decoy = world.build_at(member, &write, world.now() - ms(2));
            let rival = world.build_at(member, &write, world.now() - ms(3));
            withheld.push_back((tick + 1, prepare(&rival), member, 0..3));
            withheld.push_back((tick + 18, prepare(&decoy), member, 3..6));
            withheld.push_back((tick, prepare(&decoy), member, 0..3));
        }
        withheld.retain(|(due, request, member, to)| {
            for replica in seats(0)[to.clone()].iter().filter(|_| *due == tick) {
                world.send(raw(*member), *replica, request.clone());
            }
            *due > tick
        });
    }
}

fn with_decoys() -> World {
    let mut world = World::new(Setup { members: 150, ..Setup::default() });
    world.run_for(ms(4_000));
    world
}

#[test]
fn attack_46_urgent_decoys_take_the_finishers_that_a_seal_needs() {
    let (mut world, mut decoys) = (with_decoys(), decoys());
    assert_promise_4(&mut world, 6, |world, tick| {
        decoys(world, tick);
        if tick == 50 {
            for to in &seats(0)[..3] {
                desert_at(world, *to, CROWD.start, &draft([(Y, Absent)], []), oldest_open(world));
            }
        }
    });
    world.settle();
}

#[test]
fn attack_46_urgent_decoys_keep_what_was_once_stuck_from_being_tried_again() {
    let (mut world, mut decoys) = (with_decoys(), decoys());
    let stranded = world.put(ATTACKER, Y, "stranded");
    let mut unheard = Some(world.stall(&stranded, seats(0)[..3].to_vec()));
    world.run_for(ms(1_000));
    assert_promise_4(&mut world, 6, |world, tick| {
        decoys(world, tick);
        let is_stuck = seats(0)[..3].iter().all(|it| world.count(*it, Event::Stuck) > 0);
        unheard.take_if(|_| is_stuck).into_iter().for_each(|rule| world.lift(rule));
    });
    world.settle();
}

/// The answers that renew the leases are on their way when the replicas are paused.
#[test]
fn attack_47_a_pause_passes_for_a_round_trip_and_a_crowd_deserts_as_it_ends() {
    desert_after_a_pause(false, 10);
    // Here there are few, and their epoch closes at once.
    desert_after_a_pause(true, 1);
}

#[test]
fn votes_that_are_lost_just_after_a_pause_are_repeated_within_seconds() {
    let mut world = after_a_pause(false);
    world.run_for(ms(50));
    let stalled = world.put(ATTACKER, X, "unheard");
    let lost = world.drop_if(|packet| packet.peer().is_some());
    world.prepare(&stalled, seats(0));
    world.lift(lost);
    let began = world.now();
    world.run_until(|world| world.outcome(&stalled.header).is_some());
    assert!(world.now() < began + ms(1_500), "it took {:?}", world.now().since(began));
    world.settle();
}

fn after_a_pause(ends_just_before_a_close: bool) -> World {
    let mut world = with_a_crowd(1);
    let answers = world.hold_if(|packet| matches!(packet.peer(), Some(Peer::Echo(_))));
    world.run_for(ms(300));
    seats(0).into_iter().for_each(|replica| world.pause(replica));
    world.run_for(ms(60_000));
    if ends_just_before_a_close {
        let second = world.charter().end_of(world.charter().epoch_of(world.now() + ms(100)));
        world.run_for(second.since(world.now() + ms(90)));
    }
    world.lift(answers);
    seats(0).into_iter().for_each(|replica| world.resume(replica));
    world
}

fn desert_after_a_pause(ends_just_before_a_close: bool, floods: u32) {
    let mut world = after_a_pause(ends_just_before_a_close);
    for _ in 0..floods {
        world.run_for(ms(50));
        let ts = oldest_open(&world);
        flood(&mut world, &seats(0), &draft([(Y, Absent)], []), 1, ts);
    }
    world.run_for(ms(4_000));
    assert_promise_4(&mut world, 4, |_, _| {});
    world.settle();
}
