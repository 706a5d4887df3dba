//! Whole calls at contended records, most at a round trip of 70 ms. Each reads, asks for votes and tries again
//! much as the client does, so what is counted is what its caller would be told.

use std::time::Duration;

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Decision, Draft, Key, Level, MemberId, Peer, Query, Reason, Request, Statement,
    Submission, Target, Timestamp, Use, Version, Write,
};
use ledgerline_sim::{Fate, Rule, Setup, Ticket, Weather, World, ms, raw};

use super::setup;
use crate::script::*;

/// For how long a call of the usual length makes attempts.
const SENDS_FOR_MS: u64 = 3_000;

const MEMBERS: u16 = 100;

/// The members from this one on are hostile.
const FIRST_HOSTILE: u16 = 70;

#[derive(Default)]
struct Call {
    member: u16,
    reads: Vec<Key>,
    updates: Vec<Key>,
    stalls: Option<Misbehaviour>,
    called_at: Timestamp,
    read_at: Timestamp,
    attempts: u32,
    overtaken: u32,
    was_stale: bool,
    reading: Vec<Ticket>,
    voting: Option<Ticket>,
}

impl Call {
    fn keys(&self) -> impl Iterator<Item = &Key> {
        self.reads.iter().chain(&self.updates)
    }

    fn read(&mut self, world: &mut World) {
        self.ask_for_priority(world);
        let (has_lost, since) = (self.attempts > 0, self.called_at);
        let read = |key: &Key| {
            let target = match has_lost && self.updates.contains(key) {
                true => Target::Turn { key: key.clone(), since },
                false => Target::Key(key.clone()),
            };
            let breadth = if has_lost { Breadth::Wide } else { Breadth::Narrow };
            world.start_read(MemberId(self.member), Query { target, at: None }, breadth)
        };
        self.reading = self.keys().map(read).collect();
        (self.attempts, self.read_at, self.voting) = (self.attempts + 1, world.now(), None);
    }

    /// An honest call asks after two losses, and a hostile one at once.
    fn ask_for_priority(&self, world: &mut World) {
        let is_due = self.attempts >= 2 || self.member >= FIRST_HOSTILE;
        if is_due && world.charter().level() >= Level::THIRD {
            let how = |key| if self.updates.contains(key) { Use::Update } else { Use::Read };
            let uses = self.keys().map(|key| (key.clone(), how(key))).collect();
            world.ask_for_priority(MemberId(self.member), self.called_at.0, uses);
        }
    }

    fn draft(&self, world: &World) -> Option<Draft> {
        let version = |(key, ticket): (&Key, &Ticket)| match world.done(*ticket) {
            Some(Done::Read(Ok(Answer::Entry(entry)))) => Some((key.clone(), entry.version())),
            _ => None,
        };
        let reads = self.keys().zip(&self.reading).map(version).collect::<Option<_>>()?;
        let own = Key::from(format!("rec/r0/own/{}-{}", self.member, self.called_at.0));
        let writes = self.updates.iter().cloned().chain([own]).map(|key| (key, put("new")));
        Some(Draft { reads, writes: writes.collect(), ..Draft::default() })
    }

    fn send(&mut self, world: &mut World, draft: &Draft) {
        let member = MemberId(self.member);
        let ts = match !self.reads.is_empty() && (self.overtaken == 0 || self.was_stale) {
            true => world.aim_back(member, self.read_at),
            false => world.aim(member, self.overtaken),
        };
        let submission = world.build_at(member, draft, ts);
        match self.stalls {
            Some(how) => world.misbehave(&submission, how),
            None => self.voting = Some(world.start_commit(&submission)),
        }
    }

    /// Says whether it was saved, once it has ended.
    fn advance(&mut self, world: &mut World) -> Option<bool> {
        let is_late = world.now() >= self.called_at + ms(SENDS_FOR_MS);
        if let Some(ticket) = self.voting {
            let Done::Aborted { reason, .. } = world.done(ticket)? else {
                return Some(matches!(world.done(ticket), Some(Done::Committed { .. })));
            };
            self.was_stale = *reason == Some(Reason::StaleRead);
            self.overtaken += u32::from(!self.was_stale);
        } else if !is_late {
            self.reading.iter().try_for_each(|ticket| world.done(*ticket).map(drop))?;
            if let Some(draft) = self.draft(world) {
                self.send(world, &draft);
                return self.stalls.map(|_| false);
            }
        }
        if !is_late {
            self.read(world);
        }
        is_late.then_some(false)
    }
}

fn distant_world() -> World {
    world_in(1, Weather { latency: ms(28), jitter: ms(14), ..Weather::default() })
}

fn world_in(shards: u16, weather: Weather) -> World {
    seeded_world_in(0, shards, weather)
}

fn seeded_world_in(seed: u64, shards: u16, weather: Weather) -> World {
    let mut world = World::new(Setup { seed, shards, members: MEMBERS, ..setup() });
    world.set_weather(weather);
    for member in (0..MEMBERS).map(MemberId) {
        let first = world.put(member, &format!("rec/r0/own/{}", member.0), "learns the distance");
        world.start_commit(&first);
    }
    world.run_for(ms(1_000));
    world
}

/// Makes the call that `offer` has for each millisecond, if any. Returns the share of the honest members'
/// calls that were saved, of those that only read what is shared, and of those that update it.
fn run_calls(mut world: World, seconds: u64, offer: impl Fn(u64) -> Option<Call>) -> [f64; 2] {
    let (mut open, mut saved, mut ended) = (Vec::new(), [0.0; 2], [0.0; 2]);
    let mut offers = (0..seconds * 1_000).map(offer).peekable();
    while offers.peek().is_some() || !open.is_empty() {
        if let Some(mut call) = offers.next().flatten() {
            call.called_at = world.now();
            call.read(&mut world);
            open.push(call);
        }
        open.retain_mut(|call| {
            let Some(is_saved) = call.advance(&mut world) else { return true };
            let kind = usize::from(call.reads.is_empty());
            if call.member < FIRST_HOSTILE {
                world.end_priority(MemberId(call.member), call.called_at.0);
                saved[kind] += f64::from(is_saved);
                ended[kind] += 1.0;
            }
            false
        });
        world.run_for(ms(1));
    }
    [0, 1].map(|kind| saved[kind] / ended[kind])
}

/// A number below `below`, which is the same for each `time` and `purpose`, and has no pattern to it.
fn scatter(time: u64, purpose: u64, below: u16) -> u16 {
    let mixed = (time << 8 | purpose | 1 << 40).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) % u64::from(below)) as u16
}

fn any_way(time: u64) -> Misbehaviour {
    Misbehaviour::ALL[usize::from(scatter(time, 2, Misbehaviour::ALL.len() as u16))]
}

fn honest(time: u64) -> Call {
    Call { member: scatter(time, 1, FIRST_HOSTILE), ..Call::default() }
}

fn hostile(time: u64, stalls: Option<Misbehaviour>) -> Call {
    let member = FIRST_HOSTILE + scatter(time, 1, MEMBERS - FIRST_HOSTILE);
    Call { member, stalls, ..Call::default() }
}

/// Leaves a reader of [`X`] undecided until the rule is lifted, and has a write wait for it.
fn write_behind_a_reader(world: &mut World) -> (Rule, Submission, Ticket) {
    let held = hold_finishers(world);
    let reader = world.build(ATTACKER, &draft([(X, Version::Absent)], []));
    seats(0).into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&reader)));
    world.run_for(ms(20));
    let write = world.put(HONEST, X, "waits");
    let ticket = world.start_commit(&write);
    (held, write, ticket)
}

#[test]
fn a_waiting_write_lets_in_the_readers_that_were_under_way_and_no_others() {
    let mut world = distant_world();
    let (_, write, _) = write_behind_a_reader(&mut world);
    let (reads, before) = (draft([(X, Version::Absent)], []), write.header.ts() - ms(1));
    world.run_for(ms(50));
    let under_way = world.build_at(RIVAL, &reads, before);
    world.save(&under_way);
    let backdated = world.build_at(RIVAL, &reads, before);
    world.start_commit(&backdated);
    world.run_for(ms(60) + ms(90));
    assert_eq!(world.votes(&backdated.header), [Some(Decision::Abort); 6]);
    assert_eq!(world.votes(&write.header), [None; 6]);
}

#[test]
fn a_write_waits_for_longer_where_finishing_takes_longer() {
    let mut world = distant_world();
    let (held, _, ticket) = write_behind_a_reader(&mut world);
    world.run_for(ms(380));
    world.lift(held);
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

/// A round trip takes 150 ms, and the liar is silent. Returns a reader of [`X`], which no one has been sent.
fn far_apart() -> (World, Submission) {
    let mut world = world_in(1, Weather { latency: ms(75), ..Weather::default() });
    world.lie(seats(0)[5], LiarKind::Silent);
    world.run_for(ms(2_000));
    let ts = world.aim(ATTACKER, 0);
    let reader = world.build_at(ATTACKER, &draft([(X, Version::Absent)], []), ts);
    (world, reader)
}

#[test]
fn a_part_in_a_distant_writes_way_is_offered_to_the_peers_that_lack_it() {
    let (mut world, reader) = far_apart();
    seats(0)[..3].iter().for_each(|to| world.send(raw(ATTACKER), *to, prepare(&reader)));
    world.run_for(ms(250));
    let write = world.put(HONEST, X, "saved at its first attempt");
    world.save(&write);
}

/// Two replicas have the certificate of round 0, and only afterwards hear that the other three have given it up.
#[test]
fn a_first_round_that_fails_after_its_certificate_is_decided_within_a_wait() {
    let ((mut world, reader), [a, b, c, d, e, _]) = (far_apart(), seats(0));
    world.withhold(move |it, claim| {
        matches!(claim, Statement::Vote { round: 0, .. })
            && it.is_from(e)
            && [b, c, d].into_iter().any(|to| it.is_to(to))
    });
    let unshown = world.rule(|it| match it.peer() {
        Some(Peer::Show { .. }) => Fate::Drop,
        _ => Fate::Pass,
    });
    [a, b, c, e].into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&reader)));
    world.send(raw(ATTACKER), d, Request::Withdraw { header: reader.header.clone() });
    world.run_until(|world| [b, c].iter().all(|it| world.votes_of(*it, &reader.header) == [0, 1]));
    world.lift(unshown);
    assert!(world.run_within(6 * ms(150), |world| world.outcome(&reader.header).is_some()));
}

/// Fifty deserters a second read [`X`]. Each also writes one of three keys, so that they wait for each other.
fn run_beside_queued_readers(world: &mut World, is_over: impl Fn(&World) -> bool) {
    while !is_over(world) {
        let time = world.now().0 / 1_000;
        if time.is_multiple_of(20) {
            let key = format!("rec/r0/g/{}", scatter(time, 3, 3));
            let member = MemberId(hostile(time, None).member);
            let ts = world.aim(member, 0);
            let reader = draft([(X, Version::Absent)], [(&key, put(""))]);
            let reader = world.build_at(member, &reader, ts);
            world.misbehave(&reader, any_way(time));
        }
        world.run_for(ms(1));
    }
}

/// Deletes the key, so that what they read stays current.
fn write_among_queued_readers(world: &mut World) -> Duration {
    let began = world.now() + ms(1_300);
    run_beside_queued_readers(world, |world| world.now() >= began);
    for failures in 0..6 {
        let ts = world.aim(HONEST, failures);
        let write = world.build_at(HONEST, &draft([], [(X, Write::Delete)]), ts);
        let ticket = world.start_commit(&write);
        run_beside_queued_readers(world, |world| world.done(ticket).is_some());
        if let Some(Done::Committed { .. }) = world.done(ticket) {
            return world.now().since(began);
        }
    }
    panic!("the write is starved");
}

#[test]
fn readers_that_wait_for_each_other_keep_a_distant_write_out_for_under_two_seconds() {
    for latency in [ms(28), ms(40)] {
        let mut world = world_in(1, Weather { latency, jitter: latency / 2, ..Weather::default() });
        world.lie(seats(0)[5], LiarKind::Silent);
        let times = [(); 6].map(|()| write_among_queued_readers(&mut world));
        assert!(times.iter().all(|took| *took < ms(2_000)), "{times:?}");
    }
}

#[test]
fn nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms() {
    let mut world = world_in(1, Weather { latency: ms(60), jitter: ms(30), ..Weather::default() });
    world.lie(seats(0)[5], LiarKind::Silent);
    let slowest = [(); 24].map(|()| write_among_queued_readers(&mut world)).into_iter().max();
    assert!(slowest < Some(ms(2_000)), "bug 145: a write took {slowest:?}");
}

#[test]
#[ignore = "it takes ten minutes"]
fn nor_do_they_at_150_ms_whatever_the_seed() {
    write_in_time_at_150_ms(1..128);
}

#[test]
fn nor_do_they_at_150_ms_with_the_first_seeds() {
    write_in_time_at_150_ms(1..4);
}

fn write_in_time_at_150_ms(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let weather = Weather { latency: ms(60), jitter: ms(30), ..Weather::default() };
        let mut world = seeded_world_in(seed, 1, weather);
        world.lie(seats(0)[5], LiarKind::Silent);
        for _ in 0..24 {
            let took = write_among_queued_readers(&mut world);
            assert!(took < ms(2_000), "bug 145: a write took {took:?} with seed {seed}");
        }
    }
}

/// A record is read 200 times a second, and updated twice, beside a liar. So many more readers a second desert.
fn much_read(deserters: u16, draw: u64) -> [f64; 2] {
    let mut world = distant_world();
    world.lie(seats(0)[5], LiarKind::Silent);
    run_calls(world, 12, |time| {
        let (record, time) = (vec![Key::from(X)], time + draw * 100_000);
        match scatter(time, 0, 1_000) {
            0..2 => Some(Call { updates: record, ..honest(time) }),
            2..202 => Some(Call { reads: record, ..honest(time) }),
            lot if lot < 202 + deserters => {
                Some(Call { reads: record, ..hostile(time, Some(any_way(time))) })
            }
            _ => None,
        }
    })
}

#[test]
fn the_updates_of_a_much_read_record_fail_few_of_its_distant_readers() {
    let [readers, _] = much_read(0, 0);
    // If an update turns away the readers that are under way, it is about 0.85.
    assert!(readers >= 0.95, "{readers} were saved");
}

#[test]
fn two_updates_a_second_of_a_much_read_record_are_saved_at_a_distance() {
    let [_, updates] = much_read(0, 0);
    assert!(updates >= 0.95, "{updates} were saved");
}

#[test]
fn a_much_read_record_is_read_and_updated_at_a_distance_while_other_readers_desert() {
    read_and_update_beside_deserters(12, 0..8);
}

/// Twelve deserters a second lose too many calls in one draw of fifty. A hundred do so in any.
#[test]
#[should_panic(expected = "bug 64:")]
fn so_it_is_while_many_desert() {
    read_and_update_beside_deserters(100, 0..4);
}

fn read_and_update_beside_deserters(per_s: u16, draws: std::ops::Range<u64>) {
    let draws = Vec::from_iter(draws.map(|draw| much_read(per_s, draw)));
    for saved in &draws {
        assert!(saved[0] >= 0.75 && saved[1] >= 0.4, "{saved:?} is worse than the known bug");
    }
    assert!(draws.iter().flatten().all(|share| *share >= 0.995), "bug 64: {draws:?} were saved");
}

/// Each call updates two records, by Zipf's law, and the hottest has 100 updates a second. Hostile members make
/// three calls in ten, and `stall` one in three of those.
///
/// The round trip is short. At 70 ms a record takes so few updates that a stall costs it little more than one.
fn skewed(shards: u16, stall: fn(u64) -> Option<Misbehaviour>) -> f64 {
    let world = world_in(shards, Weather { jitter: ms(1), ..Weather::default() });
    let [_, saved] = run_calls(world, 5, |time| {
        let rank = |purpose| 1e6_f64.powf(f64::from(scatter(time, purpose, 10_000)) / 1e4) as u64;
        let key = |rank| Key::from(format!("rec/r{}/g/{rank}", rank % u64::from(shards)));
        let mut updates = Vec::from([3, 4].map(rank).map(key));
        updates.dedup();
        Some(match scatter(time, 0, 10) {
            0 => Call { updates, ..hostile(time, stall(time)) },
            1..3 => Call { updates, ..hostile(time, None) },
            _ => Call { updates, ..honest(time) },
        })
    });
    saved
}

#[test]
fn stallers_on_skewed_keys_fail_no_more_calls_than_honest_members_would() {
    let [control, saved] = [skewed(1, |_| None), skewed(1, |time| Some(any_way(time)))];
    assert!(control >= 0.995, "{control} were saved with no staller");
    assert!(saved >= 0.995, "{saved} were saved");
}

#[test]
#[should_panic(expected = "bug 65:")]
fn nor_do_they_where_a_part_can_be_withheld_from_a_whole_shard() {
    let [control, saved] = [skewed(2, |_| None), skewed(2, |_| Some(Misbehaviour::InsideGrace))];
    assert!(control >= 0.995, "{control} were saved with no staller");
    assert!(saved >= 0.995, "bug 65: {saved} were saved");
}

/// Each call updates two of 24 records in two shards, so that each changes 5 times a second, at a round trip of 30 ms
/// and beside liars. None exists at first, and the calls move to new ones after each `stay_ms`. Hostile members add so
/// many `stalls` a second.
fn warm(stay_ms: u64, stalls: u16, draw: u64) -> f64 {
    let mut world = world_in(2, Weather { latency: ms(12), jitter: ms(6), ..Weather::default() });
    (0..2).for_each(|shard| world.lie(seats(shard)[5], LiarKind::Silent));
    let [_, saved] = run_calls(world, 20, |time| {
        let time = time + draw * 100_000;
        let number = |purpose| time / stay_ms * 24 + u64::from(scatter(time, purpose, 24));
        let key = |number| Key::from(format!("rec/r{}/g/{number}", number % 2));
        let mut updates = Vec::from([3, 4].map(number).map(key));
        updates.dedup();
        match scatter(time, 0, 1_000) {
            0..60 => Some(Call { updates, ..honest(time) }),
            lot if lot < 60 + stalls => {
                Some(Call { updates, ..hostile(time, Some(any_way(time))) })
            }
            _ => None,
        }
    });
    saved
}

#[test]
fn records_that_each_change_five_times_a_second_are_saved_at_a_round_trip_of_30_ms() {
    let saved = warm(u64::MAX, 0, 0);
    assert!(saved >= 0.999, "{saved} were saved");
}

#[test]
fn so_they_are_when_the_busy_keys_move_to_new_ones() {
    let saved = warm(2_000, 0, 0);
    assert!(saved >= 0.999, "{saved} were saved");
}

#[test]
fn and_when_they_have_stallers_on_them() {
    let saved = [0, 1, 2, 3, 4, 5].map(|draw| warm(u64::MAX, 4, draw));
    assert!(saved.iter().all(|share| *share >= 0.999), "{saved:?} were saved");
}
