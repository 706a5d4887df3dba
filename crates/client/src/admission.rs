//! Holding attempts back while the replicas are overloaded, and shedding those that wait too long.
//!
//! An attempt waits before it has read anything, so one that is shed has cost the replicas nothing.
//! That goes by all commits together, which may be quick on the whole while one shard drowns. So each
//! shard has a line too, which an attempt joins when it knows its shards and is about to be sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ledgerline_protocol::ShardId;
use tokio::sync::oneshot;

use crate::Outage;
use crate::window::Window;

/// A burst or a hiccup is waited out. But once something has had to be shed, a long line would only
/// make everything late and outlast the overload, so the wait is short until the shedding stops.
const LONG_WAIT: Duration = Duration::from_secs(2);
const SHORT_WAIT: Duration = Duration::from_millis(100);
const SHEDDING_LASTS: Duration = Duration::from_millis(500);

const WAITING: usize = 65_536;

/// An attempt that is this old is stuck on something, and no longer takes up room.
const STUCK_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Admission(Mutex<State>);

#[derive(Default)]
struct State {
    window: Window,
    /// When each attempt was admitted, by its ticket.
    in_flight: BTreeMap<u64, Instant>,
    waiting: VecDeque<Waiter>,
    last_ticket: u64,
    admitted_at: Option<Instant>,
    shed_at: Option<Instant>,
}

struct Waiter {
    ticket: u64,
    since: Instant,
    /// Dropped unused if it is shed.
    admit: oneshot::Sender<()>,
}

/// An attempt's room in the window, which is given up by dropping it.
pub(crate) struct Pass<'a> {
    admission: &'a Admission,
    ticket: u64,
}

impl Admission {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for room, in order of arrival and for no longer than `patience`.
    pub async fn enter(&self, patience: Duration) -> Result<Pass<'_>, Outage> {
        let (ticket, turn) = self.lock().join(Instant::now())?;
        let pass = Pass { admission: self, ticket };
        let Some(mut turn) = turn else { return Ok(pass) };
        let give_up = tokio::time::Instant::now() + patience;
        loop {
            // If all that is in flight is stuck, no one else will move the line.
            let look_again = give_up.min(tokio::time::Instant::now() + STUCK_AFTER);
            match tokio::time::timeout_at(look_again, &mut turn).await {
                Ok(Ok(())) => return Ok(pass),
                Err(_) if look_again < give_up => self.lock().move_line(Instant::now()),
                _ => return Err(Outage::Overloaded),
            }
        }
    }

    /// Notes how long a transaction waited for these shards.
    pub fn observe(&self, shards: impl Iterator<Item = ShardId>, took: Duration) {
        let mut state = self.lock();
        let in_flight = state.in_flight.len();
        state.window.observe(shards, took, in_flight, Instant::now());
    }
}

impl State {
    /// Gives out a ticket, and if it must wait, the way to hear of its turn.
    fn join(&mut self, now: Instant) -> Result<(u64, Option<oneshot::Receiver<()>>), Outage> {
        self.move_line(now);
        if self.waiting.is_empty() && self.admitted_at.is_some_and(|at| now - at > LONG_WAIT) {
            self.window.open();
        }
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        if self.window.has_room(self.in_flight.len()) {
            self.admit(ticket, now);
            return Ok((ticket, None));
        }
        if self.waiting.len() >= WAITING {
            return Err(Outage::Overloaded);
        }
        let (admit, turn) = oneshot::channel();
        self.waiting.push_back(Waiter { ticket, since: now, admit });
        Ok((ticket, Some(turn)))
    }

    fn admit(&mut self, ticket: u64, now: Instant) {
        self.in_flight.insert(ticket, now);
        self.admitted_at = Some(now);
    }

    fn move_line(&mut self, now: Instant) {
        while self.in_flight.first_key_value().is_some_and(|(_, at)| now - *at >= STUCK_AFTER) {
            self.in_flight.pop_first();
        }
        while let Some(first) = self.waiting.front() {
            let is_shedding = self.shed_at.is_some_and(|at| now - at < SHEDDING_LASTS);
            if now - first.since >= if is_shedding { SHORT_WAIT } else { LONG_WAIT } {
                self.waiting.pop_front();
                self.shed_at = Some(now);
            } else if !self.window.has_room(self.in_flight.len()) {
                return;
            } else if let Some(Waiter { ticket, admit, .. }) = self.waiting.pop_front()
                && admit.send(()).is_ok()
            {
                self.admit(ticket, now);
            }
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.admission.lock();
        state.in_flight.remove(&self.ticket);
        if !state.waiting.is_empty() {
            state.move_line(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError::{Closed, Empty};

    use super::*;

    /// Its window is at its narrowest, and full.
    fn overloaded(now: Instant) -> State {
        let mut state = State::default();
        for took in [Duration::ZERO].into_iter().chain([LONG_WAIT; 20]) {
            state.window.observe([ShardId(0)].into_iter(), took, 0, now);
        }
        (0..4).for_each(|_| assert!(state.join(now).unwrap().1.is_none()));
        state
    }

    fn line(state: &mut State, length: usize, now: Instant) -> Vec<oneshot::Receiver<()>> {
        (0..length).map(|_| state.join(now).unwrap().1.unwrap()).collect()
    }

    #[test]
    fn room_goes_to_the_first_in_line_who_is_still_there() {
        let now = Instant::now();
        let mut state = overloaded(now);
        let mut turns = line(&mut state, 3, now);
        turns.remove(0);
        state.in_flight.pop_first();
        state.move_line(now);
        assert_eq!((turns[0].try_recv(), turns[1].try_recv()), (Ok(()), Err(Empty)));
    }

    #[test]
    fn stuck_attempts_make_way_and_a_standing_line_is_cut_short() {
        let start = Instant::now();
        let mut state = overloaded(start);
        let mut first = line(&mut state, 5, start);
        let mut later = line(&mut state, 1, start + STUCK_AFTER);
        assert_eq!((first[3].try_recv(), first[4].try_recv()), (Ok(()), Err(Empty)));

        state.move_line(start + LONG_WAIT);
        assert_eq!((first[4].try_recv(), later[0].try_recv()), (Err(Closed), Err(Closed)));
    }

    #[test]
    fn a_burst_after_a_rest_is_not_held_back() {
        let start = Instant::now();
        let mut state = overloaded(start);
        (0..100).for_each(|_| assert!(state.join(start + 2 * LONG_WAIT).unwrap().1.is_none()));
    }
}
