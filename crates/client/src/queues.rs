//! Taking turns at a record that many of one client's transactions want to update.
//!
//! Of all the updates that read one version, at most one can commit. So the client's others queue
//! behind it, and the replicas see one contender from each client. A turn serves one call, or passes
//! through several that gather in a batch.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ledgerline_protocol::{Key, Timestamp, Version};
use tokio::sync::{Mutex as TurnLock, OwnedMutexGuard};
use tokio::time::timeout;

use crate::driver::now;
use crate::run::Gathering;
use crate::{Error, Outage};

/// A key has a queue only while someone is in it.
#[derive(Clone, Default)]
pub(crate) struct Queues(Arc<Mutex<HashMap<Key, Queue>>>);

#[derive(Default)]
struct Queue {
    places: usize,
    turn: Arc<TurnLock<Turn>>,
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
    queues: Queues,
    key: Key,
    turn: Arc<TurnLock<Turn>>,
}

/// The first place in a queue.
pub(crate) struct Ticket {
    turn: OwnedMutexGuard<Turn>,
    place: Place,
}

impl Queues {
    fn lock(&self) -> MutexGuard<'_, HashMap<Key, Queue>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_busy(&self, key: &Key) -> bool {
        self.lock().contains_key(key)
    }

    /// Becomes first in the queue of each of `keys`, if no one is in any of them.
    pub fn take_front<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Option<Vec<Ticket>> {
        let take = |key: &Key| {
            let place = self.join(key);
            let turn = place.turn.clone().try_lock_owned().ok()?;
            Some(Ticket { turn, place }).filter(|ticket| !ticket.has_followers())
        };
        keys.map(take).collect()
    }

    /// Waits until it is first in the queue of `key`. Whoever needs several turns must take them in
    /// the order of their keys, so that waits form no cycle.
    pub async fn wait(&self, key: &Key, until: Timestamp) -> Result<Ticket, Error> {
        timeout(until.since(now()), self.join(key).reach_front()).await.map_err(|_| {
            let outage = self.lock().get(key).and_then(|queue| queue.outage);
            outage.map_or(Error::Conflict, Error::Unavailable)
        })
    }

    pub fn join(&self, key: &Key) -> Place {
        let mut queues = self.lock();
        let queue = queues.entry(key.clone()).or_default();
        queue.places += 1;
        Place { queues: self.clone(), key: key.clone(), turn: queue.turn.clone() }
    }
}

impl Place {
    pub async fn reach_front(self) -> Ticket {
        Ticket { turn: self.turn.clone().lock_owned().await, place: self }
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
        let mut queues = self.place.queues.lock();
        queues.entry(self.key().clone()).and_modify(|queue| queue.outage = outage);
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
        self.place.queues.lock()[self.key()].places > 1
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&self.key).expect("a queue outlives its places");
        queue.places -= 1;
        if queue.places == 0 {
            queues.remove(&self.key);
        }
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
        let (queues, key) = (Queues::default(), Key::from("a"));
        let mut ticket = queues.take_front([&key].into_iter()).unwrap().remove(0);
        let read = |version| Version::Written(Stamp { ts: Timestamp(version), ..Stamp::default() });
        assert_eq!([1, 1, 2, 3].map(|it| ticket.lost(read(it))), [false, false, true, true]);
        assert!(ticket.is_beaten());
        ticket.won();
        assert!(!ticket.is_beaten());
    }

    #[tokio::test]
    async fn turns_come_in_order_and_an_empty_queue_is_forgotten() {
        let queues = Queues::default();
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
        assert!(queues.lock().is_empty());
    }
}
