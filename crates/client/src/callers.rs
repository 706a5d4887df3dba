//! Several callers behind one client, who take turns wherever they have to wait for it.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

tokio::task_local! {
    static CALLER: Caller;
}

/// For whom work is being done. Unless the program says otherwise, there is only one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Caller(u64);

impl Caller {
    pub fn current() -> Caller {
        CALLER.try_with(|caller| *caller).unwrap_or_default()
    }

    pub fn has<F: Future>(self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CALLER.scope(self, work)
    }
}

/// Does `work` for one of the callers that share a client, as a gateway's do. In an overload they take
/// turns, so the calls that are shed are those of whoever makes the most.
pub fn on_behalf_of<C: Hash, F: Future>(
    caller: &C,
    work: F,
) -> impl Future<Output = F::Output> + use<C, F> {
    let mut hasher = DefaultHasher::new();
    caller.hash(&mut hasher);
    Caller(hasher.finish()).has(work)
}

/// A queue for each caller, and they are served in turn.
pub(crate) struct Line<T> {
    /// None is empty.
    queues: BTreeMap<Caller, VecDeque<T>>,
    served: Caller,
    len: usize,
}

impl<T> Default for Line<T> {
    fn default() -> Line<T> {
        Line { queues: BTreeMap::new(), served: Caller::default(), len: 0 }
    }
}

impl<T> Line<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, caller: Caller, waiter: T) {
        self.queues.entry(caller).or_default().push_back(waiter);
        self.len += 1;
    }

    /// Each caller's oldest.
    pub fn fronts(&self) -> impl Iterator<Item = &T> {
        self.queues.values().filter_map(VecDeque::front)
    }

    /// Drops each caller's oldest for as long as they are `overdue`, and says whether any was.
    pub fn shed(&mut self, overdue: impl Fn(&T) -> bool) -> bool {
        let before = self.len;
        self.queues.retain(|_, queue| {
            while queue.pop_front_if(|waiter| overdue(waiter)).is_some() {
                self.len -= 1;
            }
            !queue.is_empty()
        });
        self.len < before
    }

    /// Has `pop` take one from the queue of the caller whose turn it is.
    pub fn next(&mut self, pop: fn(&mut VecDeque<T>) -> Option<T>) -> Option<T> {
        let later = self.queues.range(self.served..).find(|(caller, _)| **caller != self.served);
        self.served = *later.or(self.queues.first_key_value())?.0;
        let queue = self.queues.get_mut(&self.served)?;
        let waiter = pop(queue)?;
        if queue.is_empty() {
            self.queues.remove(&self.served);
        }
        self.len -= 1;
        Some(waiter)
    }
}
