use std::cell::Cell;

use futures::future::join_all;
use ledgerline_samples::payment;
use tokio::task::yield_now;

use super::*;
use crate::time::TIMEOUT;

const LEAST: u32 = 32;
const SHARD: ShardId = ShardId(0);

/// Makes a call that ends in each of `errors`, and is then saved. Returns how it ended, and after how many runs.
async fn call(admission: &Admission, errors: &[Error]) -> (Option<Error>, usize) {
    let runs = Cell::new(0);
    let run = || async {
        yield_now().await;
        errors.get(runs.replace(runs.get() + 1)).cloned()
    };
    (admission.run(run, Option::as_ref).await.unwrap_or_else(Some), runs.get())
}

async fn gather(count: u32, errors: &[Error]) -> Vec<(Option<Error>, usize)> {
    let admission = Admission::new(LEAST);
    join_all((0..count).map(|_| call(&admission, errors))).await
}

fn passing_errors() -> [Error; 5] {
    use Outage::{Late, NoQuorum, Overloaded, Refused, TimedOut};
    [Late, Overloaded, Refused(Refusal::Throttled), TimedOut, NoQuorum(SHARD)].map(Error::from)
}

fn crowd(lines: &Lines) -> Vec<Caller<'_>> {
    Vec::from_iter((0..LEAST).map(|_| Caller::new(lines)))
}

#[tokio::test]
async fn every_call_of_a_crowd_queues_again_although_none_has_been_served() {
    for error in passing_errors() {
        assert_eq!(gather(LEAST, &[error]).await, vec![(None, 2); LEAST as usize]);
    }
}

#[tokio::test]
async fn a_call_that_is_alone_keeps_to_its_timeout() {
    for error in passing_errors() {
        assert_eq!(gather(1, std::slice::from_ref(&error)).await, [(Some(error), 1)]);
    }
}

#[tokio::test]
async fn no_call_runs_again_that_may_be_saved_or_that_a_crowd_does_not_explain() {
    for error in [Error::unknown(payment()), Error::Conflict, Outage::NoRoom.into()] {
        let ended = gather(LEAST, std::slice::from_ref(&error)).await;
        assert_eq!(ended, vec![(Some(error), 1); LEAST as usize]);
    }
}

#[tokio::test]
async fn a_call_may_be_shed_any_number_of_times_but_not_be_late() {
    let (late, shed) = (vec![Outage::Late.into(); 10], vec![Outage::Overloaded.into(); 10]);
    let (late, shed) = tokio::join!(gather(LEAST, &late), gather(LEAST, &shed));
    assert_eq!([&late[0], &shed[0]], [&(Some(Outage::Late.into()), 9), &(None, 11)]);
}

#[tokio::test]
async fn a_call_goes_back_to_the_main_line_once_its_shard_is_no_longer_stuck() {
    let Admission(lines) = Admission::new(LEAST);
    let line = lines.note_stuck(SHARD);
    let _all_of_its_turns = line.pace.turn(LEAST as usize).await;
    for mut caller in crowd(&lines) {
        let mut run = Run { shards: vec![SHARD], ..caller.queue(None).await.unwrap() };
        run.move_to(line.clone());
        assert!(run.turn.is_none());
        lines.of_shards.lock().get_mut(&SHARD).unwrap().1 = now();
        let next = caller.go_on(run, Ending::TimedOut).await.unwrap();
        assert!(next.shards_line.is_none() && next.turn.is_some());
    }
}

/// Has two rounds of calls fail in `line`, of which the second ends now.
fn bring_down(line: &Line) {
    for rounds_ago in [1, 0] {
        let end = now() - TIMEOUT * rounds_ago;
        line.progress.lock().note_failure(end - TIMEOUT + PAUSE..end, TIMEOUT);
    }
}

#[tokio::test]
async fn a_line_that_is_down_ends_its_calls_unmade_and_lets_later_ones_try() {
    let admission = Admission::new(LEAST);
    let all_turns = admission.0.main.pace.turn(LEAST as usize).await;
    let mut waiting = Vec::from_iter((0..10_000).map(|_| Box::pin(call(&admission, &[]))));
    assert!(waiting.iter_mut().all(|call| call.now_or_never().is_none()));
    bring_down(&admission.0.main);
    drop(all_turns);
    assert!(join_all(waiting).await.iter().all(|it| *it == (Some(Outage::TimedOut.into()), 0)));
    assert_eq!(call(&admission, &[]).await, (None, 1));
    assert_eq!(admission.0.calls.lock().0, 0);
}

#[tokio::test]
async fn a_shards_line_is_down_only_for_its_own_calls_and_until_the_shard_serves_any() {
    let Admission(lines) = Admission::new(LEAST);
    let (caller, line) = (Caller::new(&lines), lines.note_stuck(SHARD));
    bring_down(&line);
    assert!(caller.queue(None).await.is_some());
    lines.note_served(&[ShardId(1)]);
    assert!(caller.queue(Some(line.clone())).await.is_none());
    lines.note_served(&[SHARD]);
    assert!(caller.queue(Some(line)).await.is_some());
}
