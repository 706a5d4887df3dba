//! Waiting in the client's [queues](Queues), and holding the turn at a key.
//!
//! A turn serves one call, or passes through several that gather in a batch.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use ledgerline_protocol::{Key, Timestamp, Version};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::batch::Gathering;
use crate::control::Queues;
use crate::error::{Error, Outage};
use crate::time::now;

#[derive(Clone, Default)]
pub(crate) struct SharedQueues(Arc<Mutex<Queues<Waker, State>>>);

#[derive(Default)]
struct State {
    /// It is here between two tickets.
    turn: Turn,
    /// What the first in line is waiting out for all of them, if anything.
    outage: Option<Outage>,
}

/// What passes from each holder of the turn to the next.
#[derive(Default)]
struct Turn {
    /// The version that it had read when it last lost to another client, unless it has won since.
    lost_with: Option<Version>,
    gathering: Option<Gathering>,
}

/// A place in the queue of one key, which is given up by dropping it.
pub(crate) struct Place {
    queues: SharedQueues,
    key: Key,
    number: u64,
}

/// The first place in a queue.
pub(crate) struct Ticket {
    turn: Turn,
    place: Place,
}

impl SharedQueues {
    pub fn is_busy(&self, key: &Key) -> bool {
        self.0.lock().length(key) > 0
    }

    /// Becomes first in the queue of each of `keys`, if no one is in any of them.
    pub fn take_front<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Option<Vec<Ticket>> {
        let first =
            |place: Place| (place.number == 0).then(|| Ticket { turn: Turn::default(), place });
        keys.map(|key| first(self.join(key))).collect()
    }

    /// Waits until it is first in the queue of `key`. Whoever needs several turns must take them in
    /// the order of their keys, so that waits form no cycle.
    pub async fn wait(&self, key: &Key, until: Timestamp) -> Result<Ticket, Error> {
        let place = self.join(key);
        match timeout(until.since(now()), place.turn()).await {
            Ok(turn) => Ok(Ticket { turn, place }),
            Err(_) => Err(self.0.lock().state(key).outage.map_or(Error::Conflict, Error::from)),
        }
    }

    pub fn join(&self, key: &Key) -> Place {
        let number = self.0.lock().join(key, Waker::noop().clone());
        Place { queues: self.clone(), key: key.clone(), number }
    }
}

impl Place {
    fn turn(&self) -> impl Future<Output = Turn> {
        poll_fn(|context| {
            let mut queues = self.queues.0.lock();
            let Some(waker) = queues.waiting(&self.key, self.number) else {
                return Poll::Ready(std::mem::take(&mut queues.state(&self.key).turn));
            };
            waker.clone_from(context.waker());
            Poll::Pending
        })
    }

    pub async fn reach_front(self) -> Ticket {
        Ticket { turn: self.turn().await, place: self }
    }
}

impl Ticket {
    pub fn key(&self) -> &Key {
        &self.place.key
    }

    pub fn gathering(&self) -> Option<&Gathering> {
        self.turn.gathering.as_ref()
    }

    pub fn take_gathering(&mut self) -> Option<Gathering> {
        self.turn.gathering.take()
    }

    /// Leaves an open batch for the next holder of the turn.
    pub fn gather(&mut self, gathering: Gathering) {
        self.turn.gathering = Some(gathering);
    }

    /// Tells those who give up behind it why they could not be served.
    pub fn waits_out(&self, outage: Option<Outage>) {
        self.place.queues.0.lock().state(self.key()).outage = outage;
    }

    pub fn won(&mut self) {
        self.waits_out(None);
        self.turn.lost_with = None;
    }

    /// An attempt that had `read` this version was aborted. Says whether another client is known to
    /// be changing the key. If the last attempt had read the same, then some other key is to blame.
    pub fn lost(&mut self, read: Version) -> bool {
        self.waits_out(None);
        self.turn.lost_with.replace(read).is_some_and(|last| last != read)
    }

    /// Whether it has lost the last race that it was in.
    pub fn is_beaten(&self) -> bool {
        self.turn.lost_with.is_some()
    }

    pub fn has_followers(&self) -> bool {
        self.place.queues.0.lock().length(self.key()) > 1
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.place.queues.0.lock().state(&self.place.key).turn = std::mem::take(&mut self.turn);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let next = self.queues.0.lock().leave(&self.key, self.number).cloned();
        next.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::poll;
    use ledgerline_protocol::Stamp;

    use super::*;

    #[test]
    fn a_queue_blames_another_client_only_if_its_own_record_keeps_changing() {
        let (queues, key) = (SharedQueues::default(), Key::from("a"));
        let mut ticket = queues.take_front([&key].into_iter()).unwrap().remove(0);
        let read = |version| Version::Written(Stamp { ts: Timestamp(version), ..Stamp::default() });
        assert_eq!([1, 1, 2, 3].map(|it| ticket.lost(read(it))), [false, false, true, true]);
        assert!(ticket.is_beaten());
        ticket.won();
        assert!(!ticket.is_beaten());
    }

    #[tokio::test]
    async fn turns_come_in_order_and_an_empty_queue_is_forgotten() {
        let queues = SharedQueues::default();
        let (key, until) = (Key::from("a"), now() + Duration::from_secs(60));
        let wait = || Box::pin(queues.wait(&key, until));
        let first = wait().await.unwrap();
        let (mut impatient, mut second, mut third) = (wait(), wait(), wait());
        assert!(poll!(&mut impatient).is_pending() && poll!(&mut second).is_pending());
        assert!(poll!(&mut third).is_pending());
        assert!(queues.take_front([Key::from("c"), Key::from("a")].iter()).is_none());

        drop((impatient, first));
        assert!(poll!(&mut third).is_pending());
        drop(second.await.unwrap());
        drop(third.await.unwrap());
        assert!(!queues.is_busy(&key) && !queues.is_busy(&"c".into()));
    }
}
