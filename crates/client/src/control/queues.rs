//! A queue for each record that many of one client's calls want to update.
//!
//! Of all the updates that read one version, at most one can commit. So the client's others queue
//! behind it, and the replicas see one contender from each client.

use std::collections::VecDeque;

use foldhash::HashMap;
use ledgerline_protocol::Key;

/// Each queue has waiters `W`, and a state `S` that they share. It lasts only while someone is in it.
pub struct Queues<W, S>(HashMap<Key, Queue<W, S>>);

struct Queue<W, S> {
    /// Each with its place, and those rise.
    waiters: VecDeque<(u64, W)>,
    state: S,
}

impl<W, S> Queue<W, S> {
    fn position(&self, place: u64) -> usize {
        self.waiters.binary_search_by_key(&place, |(it, _)| *it).expect("it has not left")
    }
}

impl<W, S> Default for Queues<W, S> {
    fn default() -> Self {
        Queues(HashMap::default())
    }
}

impl<W, S: Default> Queues<W, S> {
    /// How many are in the queue of `key`, the first included.
    pub fn length(&self, key: &Key) -> usize {
        self.0.get(key).map_or(0, |queue| queue.waiters.len())
    }

    /// Returns the waiter's place, which it has until it [leaves](Self::leave). Place 0 is first at once.
    pub fn join(&mut self, key: &Key, waiter: W) -> u64 {
        let new = || Queue { waiters: VecDeque::new(), state: S::default() };
        let waiters = &mut self.0.entry(key.clone()).or_insert_with(new).waiters;
        let place = waiters.back().map_or(0, |(last, _)| last + 1);
        waiters.push_back((place, waiter));
        place
    }

    /// The waiter in `place`, unless it is first.
    pub fn waiting(&mut self, key: &Key, place: u64) -> Option<&mut W> {
        let queue = self.queue(key);
        let position = Some(queue.position(place)).filter(|it| *it > 0)?;
        Some(&mut queue.waiters[position].1)
    }

    /// Only one who is in the queue may ask.
    pub fn state(&mut self, key: &Key) -> &mut S {
        &mut self.queue(key).state
    }

    /// Returns the waiter whom that makes first, if any.
    pub fn leave(&mut self, key: &Key, place: u64) -> Option<&W> {
        if self.length(key) == 1 {
            self.0.remove(key);
            return None;
        }
        let queue = self.queue(key);
        let position = queue.position(place);
        queue.waiters.remove(position);
        (position == 0).then(|| &queue.waiters[0].1)
    }

    fn queue(&mut self, key: &Key) -> &mut Queue<W, S> {
        self.0.get_mut(key).expect("a queue outlives its places")
    }
}
