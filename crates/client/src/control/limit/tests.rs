use ledgerline_protocol::{Answer, Entry};

use super::*;
use crate::control::gate::HEADROOM;

const FULL: usize = HEADROOM as usize;
const LARGE: usize = 1 << 20;

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A limit on two shards, whose requests are the numbers of their calls.
struct Bench {
    limit: Limit<u64>,
    now: Timestamp,
    calls: u64,
    sent: VecDeque<(u64, Permit)>,
    shed: Vec<u64>,
    /// What the replicas report, and how late the callers are.
    reported: Option<QueueDelay>,
    lag: Duration,
}

impl Bench {
    fn new() -> Bench {
        let ((calls, sent, shed, lag), reported) = (Default::default(), between(0, 0));
        Bench { limit: Limit::new(2), now: Timestamp(1 << 40), calls, sent, shed, reported, lag }
    }

    /// Shard 0 has a limit of 1, which a request fills.
    fn overloaded() -> Bench {
        let mut bench = Bench::new();
        bench.limit.shards[0].gate.adjust(-1.0, Timestamp::default());
        bench.call(&[0]);
        bench
    }

    fn call(&mut self, shards: &[u16]) -> u64 {
        self.call_with(shards, |_| ())
    }

    fn call_with(&mut self, shards: &[u16], change: impl FnOnce(&mut Demand)) -> u64 {
        self.calls += 1;
        let mut demand = Demand {
            caller: Caller::default(),
            call: self.calls,
            stage: Stage::New,
            trip: Trip::Read,
            shards: shards.iter().copied().map(ShardId).collect(),
            bytes: 0,
            send_by: self.now + ms(3_000),
            decide_by: Timestamp::NEVER,
        };
        change(&mut demand);
        let call = demand.call;
        self.limit.request(call, demand, self.now);
        self.pass(0);
        call
    }

    fn pass(&mut self, milliseconds: u64) {
        self.now = self.now + ms(milliseconds);
        while let Some((call, permit)) = self.limit.next(self.now) {
            match permit {
                Ok(permit) => self.sent.push_back((call, permit)),
                Err(_) => self.shed.push(call),
            }
        }
    }

    /// The same, while the client stands still.
    fn stop_for(&mut self, milliseconds: u64) {
        self.now = self.now + ms(milliseconds);
        self.limit.note_absence(ms(milliseconds), self.now);
        self.pass(0);
    }

    /// Ends the oldest request in flight, and returns its call.
    fn end(&mut self, done: Option<Done>) -> u64 {
        let (call, permit) = self.sent.pop_front().unwrap();
        let (reported, lag) = (&|_| self.reported, self.lag);
        let feedback = done.as_ref().map(|done| Feedback { done, reported, lag });
        self.limit.finish(permit, feedback, self.now);
        self.pass(0);
        call
    }

    fn answer(&mut self) {
        self.end(Some(Done::Read(Ok(Answer::Entry(Entry::Absent)))));
    }

    fn is_sent(&self, call: u64) -> bool {
        self.sent.iter().any(|(it, _)| *it == call)
    }
}

#[test]
fn calls_that_have_begun_go_first_and_each_kind_in_the_order_of_their_age() {
    let mut bench = Bench::overloaded();
    let new = [(); 2].map(|()| bench.call(&[0]));
    let begun =
        [9, 8].map(|call| bench.call_with(&[0], |it| (it.call, it.stage) = (call, Stage::Begun)));
    assert_eq!([(); 5].map(|()| bench.end(None))[1..], [begun[1], begun[0], new[0], new[1]]);
}

#[test]
fn a_call_that_has_its_first_permit_has_begun_for_its_other_reads_too() {
    let mut bench = Bench::overloaded();
    bench.limit.shards[1].gate.adjust(-1.0, Timestamp::default());
    let [_, rival, call] = [1, 1, 0].map(|shard| bench.call(&[shard]));
    bench.call_with(&[1], |it| it.call = call);
    assert_eq!([(); 5].map(|()| bench.end(None))[2..], [call, call, rival]);
}

#[test]
fn a_caller_does_not_wait_behind_all_the_calls_of_another() {
    let mut bench = Bench::overloaded();
    (0..100).for_each(|_| _ = bench.call_with(&[0], |it| it.caller = Caller(1)));
    let modest = bench.call_with(&[0], |it| it.caller = Caller(2));
    assert!([(); 3].map(|()| bench.end(None)).contains(&modest));
}

#[test]
fn work_that_waits_for_one_shard_leaves_the_others_free() {
    let mut bench = Bench::overloaded();
    (0..100).for_each(|_| _ = bench.call(&[0, 1]));
    (0..100).for_each(|_| _ = bench.call(&[1]));
    assert_eq!(bench.sent.len(), 1 + FULL);
}

#[test]
fn a_request_that_is_released_makes_way_and_is_not_counted_twice() {
    let mut bench = Bench::overloaded();
    let [second, third] = [(); 2].map(|()| bench.call(&[0]));
    for _ in 0..2 {
        bench.limit.release(&mut bench.sent[0].1, ShardId(0), bench.now);
        bench.pass(0);
    }
    assert!(bench.is_sent(second));
    bench.answer();
    assert!(!bench.is_sent(third));
}

#[test]
fn retries_that_keep_coming_do_not_keep_a_new_call_in_line() {
    let mut bench = Bench::overloaded();
    let new = bench.call(&[0]);
    let is_admitted = (0..5).any(|_| {
        bench.call_with(&[0], |it| it.stage = Stage::Retrying);
        bench.pass(10);
        bench.answer();
        bench.is_sent(new)
    });
    assert!(is_admitted);
}

#[test]
fn retries_and_new_calls_take_turns_at_a_limit_that_does_not_grow() {
    let mut bench = Bench::overloaded();
    let retries = [(); 2].map(|()| bench.call_with(&[0], |it| it.stage = Stage::Retrying));
    let new = [(); 2].map(|()| bench.call(&[0]));
    assert_eq!([(); 5].map(|()| bench.end(None))[1..], [new[0], retries[0], new[1], retries[1]]);
}

/// The window after one full round trip that takes so many milliseconds, and ends so.
fn window_after(bench: &mut Bench, trip: Trip, took: u64, done: &Done) -> usize {
    let fill = |bench: &mut Bench| {
        while bench.limit.shards[0].gate.load(bench.now) < 1.0 {
            bench.call_with(&[0], |it| it.trip = trip);
        }
        bench.sent.len()
    };
    let sent = fill(bench);
    bench.pass(took);
    (0..sent).for_each(|_| _ = bench.end(Some(done.clone())));
    fill(bench)
}

fn between(least_ms: u64, most_ms: u64) -> Option<QueueDelay> {
    Some(QueueDelay { least: ms(least_ms), most: ms(most_ms) })
}

const SAVED: Done = Done::Committed { proof: None, fast: true };

#[test]
fn a_round_trip_changes_the_window_by_the_reported_queue_or_by_the_callers_lag() {
    for (queue, window) in [(0, 64), (30, 48), (60, 32), (75, 24), (90, 16), (60_000, 16)] {
        let mut told = Bench { reported: between(queue, queue), ..Bench::new() };
        assert_eq!(window_after(&mut told, Trip::Commit, 1, &SAVED), window, "at {queue} ms");
        let mut lagging = Bench::new();
        assert_eq!([(); 2].map(|()| window_after(&mut lagging, Trip::Commit, 1, &SAVED))[1], 128);
        lagging.lag = ms(queue);
        assert_eq!(window_after(&mut lagging, Trip::Commit, 1, &SAVED), 4 * window, "{queue} ms");
    }
}

#[test]
fn the_callers_lag_leaves_a_window_the_size_at_which_it_starts() {
    let mut bench = Bench { lag: ms(1_000), ..Bench::new() };
    for _ in 0..20 {
        assert!(window_after(&mut bench, Trip::Commit, 100, &SAVED) >= FULL);
    }
    assert!(window_after(&mut bench, Trip::Commit, 100, &SAVED) <= FULL + 2);
}

#[test]
fn the_second_worst_report_counts_as_far_as_commits_are_slower_for_it() {
    let change = |reported, took| {
        let mut bench = Bench { reported, ..Bench::new() };
        let [first, second] =
            [100, took].map(|took| window_after(&mut bench, Trip::Commit, took, &SAVED));
        second as f64 / first as f64
    };
    assert_eq!(
        [100, 190, 280, 400].map(|took| change(between(0, 500), took)),
        [2.0, 1.5, 1.0, 0.5]
    );
    assert_eq!([0, 60].map(|most| change(between(0, most), 600)), [2.0, 1.0]);
}

#[test]
fn for_a_second_after_a_cut_a_window_grows_by_a_quarter_in_a_round_trip() {
    let mut bench = Bench::new();
    let windows = [90, 0, 0, 0, 0].map(|queue| {
        bench.reported = between(queue, queue);
        window_after(&mut bench, Trip::Commit, 300, &SAVED)
    });
    assert_eq!(windows, [16, 20, 25, 32, 64]);
}

#[test]
fn an_abort_for_load_cuts_the_window_and_a_conflict_does_not() {
    use Reason::{Abandoned, Closed, Overtaken, StaleRead, Throttled};
    let windows = [Throttled, Closed, Abandoned, Overtaken, StaleRead].map(|reason| {
        let done = Done::Aborted { reason: Some(reason), refusal: None, is_contested: false };
        window_after(&mut Bench::new(), Trip::Commit, 1, &done)
    });
    assert_eq!(windows, [16, 16, 16, 64, 64]);
}

#[test]
fn round_trips_count_as_a_queue_only_if_they_stay_too_long() {
    let shrinks = |reported, distance, took, done: &Done| {
        let mut bench = Bench { reported, ..Bench::new() };
        let [_, first, second] =
            [distance, took, took].map(|took| window_after(&mut bench, Trip::Commit, took, done));
        second < first
    };
    assert_eq!([750, 800].map(|took| shrinks(between(0, 0), 1, took, &SAVED)), [false, true]);
    assert_eq!([450, 500].map(|took| shrinks(None, 300, took, &SAVED)), [false, true]);
    assert!(!shrinks(None, 1, 900, &Done::Committed { proof: None, fast: false }));
}

#[test]
fn for_a_second_after_a_loss_a_much_shorter_trip_counts_as_a_queue_that_no_replica_sees() {
    let mut bench = Bench::new();
    let given_up = Done::Aborted { reason: None, refusal: None, is_contested: false };
    let rounds =
        [(1, SAVED), (400, SAVED), (400, given_up), (400, SAVED), (400, SAVED), (400, SAVED)];
    let windows = rounds.map(|(took, done)| window_after(&mut bench, Trip::Commit, took, &done));
    assert_eq!(windows, [64, 128, 64, 32, 16, 20]);
}

#[test]
fn without_reports_a_route_that_has_grown_much_longer_is_not_taken_for_a_queue_for_ever() {
    let mut bench = Bench { reported: None, ..Bench::new() };
    window_after(&mut bench, Trip::Commit, 0, &SAVED);
    let mut windows = (0..200).map(|_| window_after(&mut bench, Trip::Commit, 350, &SAVED));
    assert!(windows.any(|window| window > 2_000));
}

#[test]
fn quick_reads_do_not_hide_a_queue_of_commits() {
    let mut bench = Bench::new();
    let full = window_after(&mut bench, Trip::Commit, 900, &SAVED);
    (0..full).for_each(|_| _ = bench.end(None));
    let read = Done::Read(Ok(Answer::Entry(Entry::Absent)));
    assert_eq!(window_after(&mut bench, Trip::Read, 1, &read), full / 2);
}

#[test]
fn a_window_that_is_not_used_does_not_grow() {
    let mut bench = Bench::new();
    for _ in 0..1_000 {
        bench.call(&[0]);
        bench.answer();
    }
    (0..100).for_each(|_| _ = bench.call(&[0]));
    assert_eq!(bench.sent.len(), FULL + 2);
}

#[test]
fn a_slow_answer_that_a_quick_one_has_overtaken_is_no_sign_of_a_queue() {
    let mut bench = Bench::new();
    bench.call(&[0]);
    bench.pass(900);
    bench.call(&[0]);
    bench.sent.swap(0, 1);
    (0..2).for_each(|_| bench.answer());
    (0..FULL).for_each(|_| _ = bench.call(&[0]));
    assert_eq!(bench.sent.len(), FULL);
}

#[test]
fn once_a_call_is_shed_the_newest_go_first_and_all_that_are_left_are_served() {
    let mut bench = Bench::overloaded();
    bench.call(&[0]);
    let first = bench.call(&[0]);
    bench.pass(1_500);
    let [a, b, c] = [(); 3].map(|()| bench.call(&[0]));
    assert_eq!(bench.limit.next_wake(), bench.now + ms(500));
    bench.pass(500);
    assert_eq!([(); 5].map(|()| bench.end(None))[2..], [c, b, a]);
    assert_eq!((bench.limit.next_wake(), bench.shed), (Timestamp::NEVER, vec![first]));
}

#[test]
fn a_shard_that_answers_nothing_for_a_second_is_sent_no_more() {
    let mut bench = Bench::new();
    for _ in 0..20 {
        bench.call(&[0]);
        bench.pass(100);
    }
    assert_eq!(bench.sent.len(), 10);
}

/// Four calls come each millisecond, and a round trip takes 100.
#[test]
fn a_distant_shard_that_stands_still_for_a_second_has_nothing_shed() {
    let mut bench = Bench::new();
    for time in 0..6_000 {
        (0..4).for_each(|_| _ = bench.call(&[0]));
        bench.pass(1);
        while !(3_000..4_100).contains(&time)
            && bench.sent.front().is_some_and(|(_, it)| it.sent_at + ms(100) <= bench.now)
        {
            bench.answer();
        }
    }
    assert_eq!((bench.shed.len(), bench.limit.waiters.len()), (0, 0));
}

/// The delay is not of this client's making: it is the same however much is sent.
fn shed_on_a_busy_host(delays_ms: [u64; 4]) -> usize {
    let mut bench = Bench::new();
    for time in 0..20_000 {
        if time % 20 == 0 {
            bench.call(&[0]);
        }
        bench.pass(1);
        let delay = ms(if time < 1_000 { 2 } else { delays_ms[time / 500 % 4] });
        while bench.sent.front().is_some_and(|(_, it)| it.sent_at + delay <= bench.now) {
            bench.answer();
        }
    }
    bench.shed.len()
}

#[test]
fn a_shard_on_a_busy_host_has_nothing_shed() {
    assert_eq!(shed_on_a_busy_host([150, 600, 200, 250]), 0);
}

#[test]
fn nor_has_one_on_a_busier_host() {
    assert_eq!(shed_on_a_busy_host([300, 700, 400, 500]), 0, "bug 171: calls are shed");
}

#[test]
fn a_client_that_stood_still_takes_that_for_no_queue_and_no_loss_unless_it_was_throttled() {
    let aborted = |reason| Done::Aborted { reason, refusal: None, is_contested: false };
    let [unexplained, closed, throttled] =
        [None, Some(Reason::Closed), Some(Reason::Throttled)].map(aborted);
    let sent_next = [SAVED, unexplained, closed, throttled].map(|done| {
        let mut bench = Bench::new();
        (0..FULL).for_each(|_| _ = bench.call(&[0]));
        bench.stop_for(2_000);
        assert!(!bench.limit.is_stalled(ShardId(0), bench.now));
        (0..FULL).for_each(|_| _ = bench.end(Some(done.clone())));
        let decide_by = bench.now + ms(1_500);
        (0..100).for_each(|_| _ = bench.call_with(&[0], |it| it.decide_by = decide_by));
        (bench.sent.len(), bench.shed.len())
    });
    assert_eq!(sent_next, [(64, 0), (64, 0), (64, 0), (16, 0)]);
}

#[test]
fn what_a_shard_takes_beside_such_a_stop_still_counts() {
    let mut bench = Bench::new();
    (0..FULL).for_each(|_| _ = bench.call(&[0]));
    bench.pass(500);
    bench.stop_for(500);
    bench.pass(500);
    assert!(bench.limit.is_stalled(ShardId(0), bench.now));
    (0..FULL).for_each(|_| bench.answer());
    (0..FULL).for_each(|_| _ = bench.call(&[0]));
    assert_eq!(bench.sent.len(), FULL / 2);
}

#[test]
fn a_client_that_stands_still_in_one_trip_after_another_allows_for_that_before_it_commits() {
    let mut bench = Bench::new();
    let is_sent = [2_000, 2_000, 0].map(|stop| {
        bench.call(&[0]);
        bench.stop_for(stop);
        bench.pass(10);
        bench.answer();
        let decide_by = bench.now + ms(1_500);
        bench.call_with(&[0], |it| it.decide_by = decide_by);
        bench.sent.pop_back().map(|(_, it)| bench.limit.finish(it, None, bench.now)).is_some()
    });
    assert_eq!(is_sent, [true, false, true]);
}

#[test]
fn a_large_request_is_not_excused_since_it_may_be_what_kept_the_client_busy() {
    let mut bench = Bench::new();
    bench.call_with(&[0], |it| it.bytes = LARGE);
    bench.stop_for(2_000);
    bench.answer();
    (0..FULL).for_each(|_| _ = bench.call(&[0]));
    assert_eq!(bench.sent.len(), FULL / 2);
}

#[test]
fn a_wait_that_runs_out_in_such_a_stop_goes_on_until_the_time_for_sending_is_over() {
    let mut bench = Bench::overloaded();
    let [first, second] = [(); 2].map(|()| bench.call(&[0]));
    bench.stop_for(2_500);
    bench.end(None);
    assert!(bench.is_sent(first) && bench.shed.is_empty());
    bench.stop_for(500);
    assert_eq!(bench.shed, [second]);
}

#[test]
fn a_commit_is_sent_only_with_as_much_time_as_the_last_answer_took() {
    let mut bench = Bench::new();
    bench.call(&[0]);
    bench.pass(3_000);
    bench.answer();
    for (after, left, is_sent) in [(0, 2_900, false), (0, 3_100, true), (1_000, 100, true)] {
        bench.pass(after);
        let decide_by = bench.now + ms(left);
        let call = bench.call_with(&[0], |it| it.decide_by = decide_by);
        assert_eq!((bench.is_sent(call), bench.shed.contains(&call)), (is_sent, !is_sent));
    }
}

#[test]
fn a_queue_is_expected_to_go_on_growing_but_a_stall_is_not() {
    for (trips, is_sent) in [([1_800, 2_400], false), ([10, 2_400], true)] {
        let mut bench = Bench::new();
        for took in trips {
            bench.call(&[0]);
            bench.pass(took);
            bench.answer();
        }
        let decide_by = bench.now + ms(2_700);
        let call = bench.call_with(&[0], |it| it.decide_by = decide_by);
        assert_eq!(bench.is_sent(call), is_sent, "after {trips:?}");
    }
}

#[test]
fn while_calls_are_shed_a_commit_needs_twice_the_time_that_was_kept_for_it() {
    for (is_shedding, sending_ms, is_sent) in
        [(false, 10, true), (true, 1_400, false), (true, 1_600, true)]
    {
        let mut bench = Bench::overloaded();
        bench.call_with(&[0], |it| it.send_by = it.send_by - ms(2_700));
        bench.call(&[0]);
        bench.pass(if is_shedding { 200 } else { 100 });
        let send_by = bench.now + ms(sending_ms);
        let commit = bench.call_with(&[0], |it| {
            (it.trip, it.stage) = (Trip::Commit, Stage::Begun);
            (it.send_by, it.decide_by) = (send_by, send_by + ms(1_500));
        });
        bench.end(None);
        assert_eq!((bench.is_sent(commit), bench.shed.contains(&commit)), (is_sent, !is_sent));
    }
}

#[test]
fn large_requests_count_by_their_bytes_even_behind_a_long_line_of_small_ones() {
    let mut bench = Bench::new();
    (0..100).for_each(|_| _ = bench.call(&[0]));
    (0..20).for_each(|_| _ = bench.call_with(&[0], |it| it.bytes = LARGE));
    (0..100).for_each(|_| _ = bench.end(None));
    assert_eq!(bench.sent.len(), 1);
    bench.answer();
    bench.answer();
    assert_eq!(bench.sent.len(), 2, "each quick round trip doubles the limit");
}

/// Shard 0 is quick, and nothing that is sent to shard 1 ends.
#[test]
fn a_long_line_in_one_shard_is_no_way_round_the_limit_of_another() {
    let mut bench = Bench::overloaded();
    (0..20).for_each(|_| _ = bench.call_with(&[0, 1], |it| it.bytes = LARGE));
    bench.end(None);
    for _ in 0..20 {
        bench.limit.release(&mut bench.sent.back_mut().unwrap().1, ShardId(0), bench.now);
        bench.pass(0);
    }
    assert_eq!(bench.sent.len(), 2);
}

/// Each shard has a steady line of its own, and the two are never free at the same moment.
#[test]
fn a_bulky_attempt_in_two_busy_shards_has_its_turn() {
    let mut bench = Bench::new();
    let lines: [&[u16]; 7] = [&[0], &[1], &[0, 1], &[0], &[1], &[0], &[1]];
    let in_both = lines.map(|shards| bench.call_with(shards, |it| it.bytes = LARGE))[2];
    (0..2).for_each(|_| _ = bench.end(None));
    assert!(bench.is_sent(in_both));
}
