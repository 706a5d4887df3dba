//! Taking turns at a record that many of one client's transactions want to update.
//!
//! Of all the updates that read one version, at most one can commit. So the client's others queue
//! behind it, and the replicas see one contender from each client.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ledgerline_protocol::{Key, Timestamp, Version};
use tokio::sync::{Mutex as Turn, OwnedMutexGuard};
use tokio::time::{Instant, timeout_at};

use crate::{Error, Outage};

/// After a lost race a queue rests for a random time. One loss is no sign of a crowd, so the first
/// rest is brief. The bound then grows until few clients are in each race. A rest counts from the start
/// of the race, since one that waited long at the replicas has kept its distance already.
const REST_FIRST: Duration = Duration::from_millis(2);
const REST_CONTESTED: Duration = Duration::from_millis(64);
const REST_GROWTH: u32 = 8;
const REST_LAST: Duration = Duration::from_secs(2);

/// A key has a queue only while someone is in it.
#[derive(Default)]
pub(crate) struct Queues(Mutex<HashMap<Key, Queue>>);

#[derive(Default)]
struct Queue {
    tickets: usize,
    turn: Arc<Turn<Luck>>,
    /// What the first in line is waiting out for all of them, if anything.
    outage: Option<Outage>,
}

/// How the queue has fared against other clients since it last won.
#[derive(Default)]
struct Luck {
    /// Whether other clients have been seen racing for the key. A win does not change that.
    is_contested: bool,
    /// The version that it had read when it last lost.
    lost_with: Option<Version>,
    longest_rest: Duration,
    rests_until: Timestamp,
}

/// One transaction's claim to a turn at one key, which is given up by dropping it.
pub(crate) struct Ticket<'a> {
    queues: &'a Queues,
    key: Key,
    turn: Option<OwnedMutexGuard<Luck>>,
}

impl Queues {
    fn lock(&self) -> MutexGuard<'_, HashMap<Key, Queue>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Becomes first in the queue of each of `keys`, if no one is in any of them.
    pub fn take_front<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Option<Vec<Ticket<'_>>> {
        let take = |key: &Key| {
            let turn = self.join(key).try_lock_owned().ok();
            Some(Ticket { queues: self, key: key.clone(), turn })
                .filter(|ticket| ticket.turn.is_some())
        };
        keys.map(take).collect()
    }

    /// Waits until it is first in the queue of each of `keys`. They must be sorted, and the caller
    /// must hold no other ticket, so that waits form no cycle.
    pub async fn reach_front(
        &self,
        keys: Vec<Key>,
        patience: Duration,
    ) -> Result<Vec<Ticket<'_>>, Error> {
        let (mut tickets, give_up) = (Vec::new(), Instant::now() + patience);
        for key in keys {
            let turn = self.join(&key);
            let mut ticket = Ticket { queues: self, key, turn: None };
            let Ok(turn) = timeout_at(give_up, turn.lock_owned()).await else {
                let outage = self.lock()[&ticket.key].outage;
                return Err(outage.map_or(Error::Conflict, Error::Unavailable));
            };
            ticket.turn = Some(turn);
            tickets.push(ticket);
        }
        Ok(tickets)
    }

    fn join(&self, key: &Key) -> Arc<Turn<Luck>> {
        let mut queues = self.lock();
        let queue = queues.entry(key.clone()).or_default();
        queue.tickets += 1;
        queue.turn.clone()
    }
}

impl Ticket<'_> {
    pub fn key(&self) -> &Key {
        &self.key
    }

    /// Tells those who give up behind it why they could not be served.
    pub fn waits_out(&self, outage: Option<Outage>) {
        self.queues.lock().entry(self.key.clone()).and_modify(|queue| queue.outage = outage);
    }

    pub fn won(&mut self) {
        self.waits_out(None);
        if let Some(luck) = &mut self.turn {
            **luck = Luck { is_contested: luck.is_contested, ..Luck::default() };
        }
    }

    /// An attempt that `began` then and had `read` this version was aborted. If the last had read the
    /// same, then some other key is to blame, and resting would help no one.
    pub fn lost(&mut self, read: Version, began: Timestamp) {
        self.waits_out(None);
        let Some(luck) = &mut self.turn else { return };
        luck.longest_rest = match luck.lost_with.replace(read) {
            Some(last) if last != read => {
                luck.is_contested = true;
                (luck.longest_rest * REST_GROWTH).clamp(REST_CONTESTED, REST_LAST)
            }
            _ => REST_FIRST,
        };
        luck.rests_until = began + luck.longest_rest.mul_f64(rand::random());
    }

    /// Whether it has lost the last race that it was in.
    pub fn is_beaten(&self) -> bool {
        self.turn.as_ref().is_some_and(|luck| luck.lost_with.is_some())
    }

    pub fn rests_until(&self) -> Timestamp {
        self.turn.as_ref().map(|luck| luck.rests_until).unwrap_or_default()
    }

    /// Whether others are waiting for the key, in this client or in others.
    pub fn is_awaited(&self) -> bool {
        self.turn.as_ref().is_some_and(|luck| luck.is_contested)
            || self.queues.lock()[&self.key].tickets > 1
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&self.key).expect("a queue outlives its tickets");
        queue.tickets -= 1;
        if queue.tickets == 0 {
            queues.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use ledgerline_protocol::Stamp;

    use super::*;

    #[test]
    fn a_queue_rests_long_only_if_its_own_record_keeps_changing() {
        let (queues, key, now) = (Queues::default(), Key::from("a"), Timestamp(0));
        let mut ticket = queues.take_front([&key].into_iter()).unwrap().remove(0);
        let longest_rest = |ticket: &mut Ticket, version| {
            let read = Version::Written(Stamp { ts: Timestamp(version), ..Stamp::default() });
            ticket.lost(read, now);
            ticket.turn.as_ref().unwrap().longest_rest.as_millis()
        };
        assert_eq!([1, 1, 1].map(|version| longest_rest(&mut ticket, version)), [2, 2, 2]);
        assert!(ticket.is_beaten() && !ticket.is_awaited());
        assert_eq!(
            [2, 3, 4, 5].map(|version| longest_rest(&mut ticket, version)),
            [64, 512, 2_000, 2_000]
        );

        ticket.won();
        assert!(!ticket.is_beaten() && ticket.is_awaited() && ticket.rests_until() == now);
    }

    #[tokio::test]
    async fn turns_come_in_order_and_an_empty_queue_is_forgotten() {
        let queues = Queues::default();
        let wait = |keys: &[&str]| {
            Box::pin(queues.reach_front(
                keys.iter().copied().map(Key::from).collect(),
                Duration::from_secs(60),
            ))
        };
        let first = wait(&["b"]).await.unwrap();
        let (mut impatient, mut second, mut third) =
            (wait(&["b"]), wait(&["a", "b"]), wait(&["b"]));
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
