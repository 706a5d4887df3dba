//! Many clients' limits at one shard, which is modelled as a delay and a queue that it reports.

use ledgerline_protocol::{Answer, Entry};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SECONDS: u64 = 60;

/// The longest that an overload's queue may be on average, and still drain in a few seconds.
const QUEUEING: Duration = Duration::from_millis(300);

/// A longer queue could leave a commit's outcome unknown.
const KEPT_FOR_OUTCOME: Duration = Duration::from_millis(1_500);

/// Each function takes the time, in milliseconds.
struct Crowd<'a> {
    clients: usize,
    commits_per_s: &'a dyn Fn(u64) -> u32,
    calls_per_s: &'a dyn Fn(u64) -> u32,
    /// What a round trip takes beside its time in the queue, in milliseconds.
    delay: &'a dyn Fn(u64, Trip) -> u64,
}

#[derive(Debug, Default)]
struct Results {
    saved: u64,
    shed: u64,
    /// In the second half.
    mean_queue: Duration,
    /// At any time.
    longest_queue: Duration,
}

impl Crowd<'_> {
    /// Each call reads, and then commits.
    fn run(&self) -> Results {
        let ms = Duration::from_millis;
        let mut limits = Vec::from_iter((0..self.clients).map(|_| Limit::<Demand>::new(1)));
        let mut sent = BTreeMap::<_, (usize, Demand, Permit, Duration)>::new();
        let (mut random, mut results) = (StdRng::seed_from_u64(0), Results::default());
        let (mut calls, mut free_at) = (0.., Timestamp::default());
        for time in 0..SECONDS * 1_000 {
            let now = Timestamp(1 << 40) + ms(time);
            for _ in 0..((self.calls_per_s)(time) + random.random_range(0..1_000)) / 1_000 {
                let read = Demand {
                    caller: Caller::default(),
                    call: calls.next().unwrap(),
                    stage: Stage::New,
                    trip: Trip::Read,
                    shards: [ShardId(0)].into_iter().collect(),
                    bytes: 0,
                    send_by: now + ms(3_000),
                    decide_by: Timestamp::NEVER,
                };
                limits[random.random_range(0..self.clients)].request(read.clone(), read, now);
            }
            for (_, answered) in sent.extract_if(..=(now, u64::MAX), |_, _| true) {
                let (client, demand, permit, waited) = answered;
                let done = &match demand.trip {
                    Trip::Read => Done::Read(Ok(Answer::Entry(Entry::Absent))),
                    _ => Done::Committed { proof: None, fast: true },
                };
                let (limit, reported) =
                    (&mut limits[client], &|_| Some(QueueDelay { least: waited, most: waited }));
                limit.finish(permit, Some(Feedback { done, reported, lag: Duration::ZERO }), now);
                if demand.trip == Trip::Read {
                    let decide_by = demand.send_by + KEPT_FOR_OUTCOME;
                    let commit =
                        Demand { stage: Stage::Begun, trip: Trip::Commit, decide_by, ..demand };
                    limit.request(commit.clone(), commit, now);
                } else {
                    results.saved += 1;
                }
            }
            for (client, limit) in limits.iter_mut().enumerate() {
                while let Some((demand, permit)) = limit.next(now) {
                    let Ok(permit) = permit else {
                        results.shed += 1;
                        continue;
                    };
                    let commits = u32::from(demand.trip == Trip::Commit);
                    free_at = free_at.max(now) + ms(1_000) * commits / (self.commits_per_s)(time);
                    let answered_at = free_at + ms((self.delay)(time, demand.trip));
                    sent.insert(
                        (answered_at, demand.call),
                        (client, demand, permit, free_at.since(now)),
                    );
                }
            }
            results.longest_queue = results.longest_queue.max(free_at.since(now));
            if time >= SECONDS * 500 {
                results.mean_queue += free_at.since(now) / (SECONDS * 500) as u32;
            }
        }
        results
    }
}

/// A number below `bound` that changes every so many milliseconds.
fn noise(time: u64, every: u64, bound: u64) -> u64 {
    StdRng::seed_from_u64(time / every).random_range(0..bound)
}

/// On an idle shard, answers take `delay` from the 5th second on. The second of the `rates` holds from the 8th.
fn shed(clients: usize, rates: [u32; 2], delay: impl Fn(u64, Trip) -> u64) -> u64 {
    let calls_per_s = &|time| rates[usize::from(time >= 8_000)];
    let delay = &|time, trip| if time < 5_000 { 2 } else { delay(time, trip) };
    Crowd { clients, commits_per_s: &|_| 10_000, calls_per_s, delay }.run().shed
}

fn late_clocks(_: u64, trip: Trip) -> u64 {
    if trip == Trip::Commit { 250 } else { 2 }
}

#[test]
fn clients_that_ask_for_no_more_than_before_shed_nothing_when_answers_become_slow() {
    let delays: [fn(u64, Trip) -> u64; 7] = [
        late_clocks,
        |_, _| 145,
        |_, trip| if trip == Trip::Commit { 400 } else { 200 },
        |time, _| if time < 20_000 { 200 } else { 420 },
        |time, _| [2, 240][time as usize / 3_000 % 2],
        |time, _| (time / 50).min(400),
        |time, _| noise(time, 200, 400),
    ];
    for (clients, rate) in [(1, 10), (1, 50), (1, 3_000), (20, 1_000)] {
        assert_eq!(delays.map(|delay| shed(clients, [rate; 2], delay)), [0; 7], "at {rate}");
    }
}

#[test]
fn nor_if_they_become_slower_than_any_distance() {
    let shed = shed(1, [50; 2], |_, trip| if trip == Trip::Commit { 700 } else { 2 });
    assert_eq!(shed, 0, "bug 171: the delay is taken for a queue");
}

#[test]
fn nor_if_the_delay_jumps_about() {
    let shed = shed(1, [10; 2], |time, _| 200 + noise(time, 200, 500));
    assert_eq!(shed, 0, "bug 171: the delay is taken for a queue");
}

#[test]
fn nor_does_one_that_becomes_busy_beside_a_delay_that_stands_still() {
    assert_eq!([[2, 50], [10, 1_000]].map(|rates| shed(1, rates, late_clocks)), [0; 2]);
}

#[test]
fn the_queue_of_a_long_overload_does_not_come_to_pass_for_distance() {
    for (clients, rate) in [(2, 3_600), (2, 9_000), (24, 3_600), (24, 9_000)] {
        let calls_per_s = &|time| if time < 5_000 { 2_400 } else { rate };
        let results =
            Crowd { clients, commits_per_s: &|_| 3_000, calls_per_s, delay: &|_, _| 2 }.run();
        assert!(results.mean_queue < QUEUEING && results.saved > 2_800 * SECONDS, "{results:?}");
        assert!(results.longest_queue < KEPT_FOR_OUTCOME, "{results:?}");
    }
}

fn at_half_capacity(clients: usize) -> Results {
    let commits_per_s = &|time| if time < 5_000 { 3_000 } else { 1_500 };
    Crowd { clients, commits_per_s, calls_per_s: &|_| 2_400, delay: &|_, _| 2 }.run()
}

#[test]
fn clients_slow_down_at_a_shard_that_has_lost_half_of_its_capacity() {
    for results in [2, 24].map(at_half_capacity) {
        assert!(results.mean_queue < QUEUEING, "{results:?}");
        assert!(results.longest_queue < KEPT_FOR_OUTCOME, "{results:?}");
    }
}

#[test]
fn and_until_they_do_its_queue_is_at_most_600_ms() {
    let longest = at_half_capacity(2).longest_queue;
    assert!(longest <= Duration::from_millis(600), "bug 171: it reaches {longest:?}");
}
