//! Making many calls as fast as they can be served.
//!
//! A call's timeout runs from when it is made, so of thousands that are made at once most would be shed. With a
//! [`Pace`], each waits for a turn first.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use crate::control::Window;
use crate::error::{Error, Outage};
use crate::link::for_same_caller;
use crate::time::TIMEOUT;

/// Calls are a crowd once they take more than this share of the least window.
const CROWD_ONE_IN: u32 = 8;

/// How long a call that was shed keeps its turn, if no other has been served meanwhile. It would else be shed again at once.
const PAUSE: Duration = Duration::from_millis(250);

/// Gives turns in the order in which they are asked for, and as many at once as a [`Window`] has room for.
#[derive(Clone)]
pub struct Pace {
    room: Arc<Semaphore>,
    least: u32,
    state: Arc<Mutex<State>>,
}

struct State {
    window: Window,
    served_at: Instant,
}

/// Keep it until the call is over.
pub struct Turn {
    pace: Pace,
    permit: OwnedSemaphorePermit,
    began: Instant,
    began_in_crowd: bool,
}

impl Pace {
    /// Turns that weigh `least` in all can always be under way.
    pub fn new(least: u32) -> Pace {
        let state = State { window: Window::new(least), served_at: Instant::now() };
        Pace { room: Semaphore::new(least as usize).into(), least, state: Mutex::new(state).into() }
    }

    /// Waits for as long as it takes.
    pub async fn turn(&self, weight: usize) -> Turn {
        let weight = weight.min(self.least as usize) as u32;
        let permit = self.room.clone().acquire_many_owned(weight).await;
        let permit = permit.expect("the semaphore is never closed");
        Turn {
            pace: self.clone(),
            permit,
            began: Instant::now(),
            began_in_crowd: self.is_crowded(),
        }
    }

    /// Far fewer calls than it has room for can be too many, if they are large.
    fn is_crowded(&self) -> bool {
        let under_way =
            self.state.lock().window.size().saturating_sub(self.room.available_permits());
        under_way > (self.least / CROWD_ONE_IN).max(1) as usize
    }

    /// Waits for a turn of weight 1 while others are being [served](Turn::served). So in an outage, a line
    /// of any length ends within a timeout.
    pub async fn turn_unless_stuck(&self) -> Result<Turn, Error> {
        let (mut turn, mut since) = (pin!(self.turn(1)), Instant::now());
        loop {
            if let Ok(turn) = timeout_at(since + TIMEOUT, &mut turn).await {
                return Ok(turn);
            }
            let served_at = self.state.lock().served_at;
            if served_at <= since {
                return Err(Outage::TimedOut.into());
            }
            since = served_at;
        }
    }
}

impl Turn {
    /// Whether its call, if it was shed, is to wait for a new turn. That is for one of a crowd,
    /// while others are being served. Any other call keeps to its timeout.
    pub fn may_queue_again(&self) -> bool {
        self.is_in_crowd() && self.pace.state.lock().served_at > self.began
    }

    /// Likewise, where the shard is known to answer. While it is slow, a call can be shed, or run out of time, before any
    /// other is served. So one of a crowd gives up only as the line does: when none is served for a timeout.
    pub async fn outlasts_a_lull(&self) -> bool {
        let is_moving = || self.pace.state.lock().served_at.elapsed() < TIMEOUT;
        if self.may_queue_again() {
            return true;
        }
        let may_wait = self.is_in_crowd() && is_moving();
        if may_wait {
            sleep(PAUSE).await;
        }
        may_wait
    }

    pub(super) fn is_in_crowd(&self) -> bool {
        self.began_in_crowd || self.pace.is_crowded()
    }

    /// For a call that comes from another line, in which it `was_in_crowd` or not.
    pub(super) fn after(mut self, was_in_crowd: bool) -> Turn {
        self.began_in_crowd |= was_in_crowd;
        self
    }

    /// Ends it, and waits for another. The call is still one of a crowd when only the last of that are left.
    pub async fn queue_again(self) -> Result<Turn, Error> {
        let pace = self.pace.clone();
        drop(self);
        Ok(pace.turn_unless_stuck().await?.after(true))
    }

    /// Ends it, and tells those who wait that the ledger answers.
    pub fn served(self) {
        self.pace.state.lock().served_at = Instant::now();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let window = &mut self.pace.state.lock().window;
        let before = window.size();
        window.note(self.permit.num_permits() as u32, self.began.elapsed());
        self.pace.room.add_permits(window.size().saturating_sub(before));
        let lost = self.permit.split(before.saturating_sub(window.size()));
        lost.expect("a call takes no more than its weight off the window").forget();
    }
}

/// Starts `work` on any of the runtime's threads, for the same caller. Dropping the result stops it.
pub fn in_parallel<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> + Send + 'static {
    let (task, result) = for_same_caller(work).remote_handle();
    tokio::spawn(task);
    result
}

/// How many threads to give a runtime that is there for a client. It seldom has work for more.
pub fn worker_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_call_that_is_shed_is_given_more_time_only_in_a_crowd() {
        let pace = Pace::new(2);
        let shed = pace.turn(1).await;
        sleep(Duration::from_millis(1)).await;
        pace.turn(1).await.served();
        assert!(!shed.may_queue_again());
        let _last = pace.turn(1).await;
        assert!(shed.may_queue_again());
    }

    #[tokio::test]
    async fn one_of_a_crowd_that_is_shed_at_once_waits_until_the_line_has_stood_still() {
        let pace = Pace::new(256);
        assert!(!pace.turn(1).await.outlasts_a_lull().await, "it is alone");
        let turns = join_all((0..250).map(|_| pace.turn(1))).await;
        let served = |ago| pace.state.lock().served_at = turns[0].began - ago;
        served(Duration::ZERO);
        assert!(!turns[0].may_queue_again() && turns[0].outlasts_a_lull().await);
        let moved = Pace::new(256).turn(1).await.after(turns[0].is_in_crowd());
        assert!(moved.outlasts_a_lull().await, "it is alone only in its new line");
        served(TIMEOUT);
        assert!(!turns[0].outlasts_a_lull().await);
    }

    #[tokio::test]
    async fn calls_that_all_had_room_can_be_a_crowd() {
        let pace = Pace::new(256);
        let mut turns = join_all((0..250).map(|_| pace.turn(1))).await;
        let shed = turns.pop().unwrap();
        sleep(Duration::from_millis(1)).await;
        turns.into_iter().for_each(Turn::served);
        assert!(shed.may_queue_again());
    }

    #[tokio::test]
    async fn the_last_of_a_crowd_are_given_more_time_for_as_long_as_others_are_served() {
        let pace = Pace::new(2);
        let shed = pace.turn(2).await.queue_again().await.unwrap();
        assert!(!shed.may_queue_again());
        sleep(Duration::from_millis(1)).await;
        pace.turn(1).await.served();
        assert!(shed.may_queue_again());
    }

    #[tokio::test]
    async fn a_line_that_does_not_move_ends_and_takes_no_room() {
        let pace = Pace::new(4);
        let stuck = pace.turn(4).await;
        let line = join_all((0..10_000).map(|_| pace.turn_unless_stuck())).await;
        assert!(line.iter().all(Result::is_err));
        drop(stuck);
        assert_eq!(pace.room.available_permits(), 4);
    }
}
