//! Judges the transactions that have ended by what they saw, and when they began.

use super::{KEYS, MOST_WRITERS, Ordering, Set, State, before, only};

pub(super) struct History<'a> {
    pub model: &'a Ordering,
    pub state: &'a State,
}

impl History<'_> {
    fn ended(&self) -> impl Iterator<Item = usize> {
        (0..self.state.transactions.len()).filter(|it| self.state.ended & only(*it) != 0)
    }

    /// Whether a transaction saw just what some writers left.
    fn saw(&self, transaction: usize, writers: Set) -> bool {
        let seen = self.state.transactions[transaction].seen;
        (0..KEYS).all(|key| seen[key].is_none_or(|seen| seen == self.model.value(key, writers)))
    }

    fn follows(&self, transaction: usize) -> Set {
        self.state.transactions[transaction].follows.unwrap_or_default()
    }

    /// The places in the order of stamps, which snapshots show, that explain what it saw.
    fn places(&self, transaction: usize) -> impl Iterator<Item = u8> {
        let may_be = move |time: &u8| transaction >= MOST_WRITERS || *time == transaction as u8;
        let explains = move |time: &u8| self.saw(transaction, self.state.ended & before(*time));
        (0..=MOST_WRITERS as u8).filter(may_be).filter(explains)
    }

    /// Whether a reader has a place after all the writes to its keys that ended before it began.
    fn is_fresh(&self, reader: usize) -> bool {
        let keys = (0..KEYS).filter(|key| self.state.transactions[reader].seen[*key].is_some());
        let due = keys.fold(0, |due, key| due | self.model.changers(key)) & self.follows(reader);
        self.places(reader).any(|time| due & !before(time) == 0)
    }

    /// Whether the rest can run one at a time after those that are `placed`, in keeping with real
    /// time. Each key must end as it did, so a record's writers keep the order of their stamps.
    fn can_follow(&self, placed: Set) -> bool {
        let overtakes = |it: usize| {
            let records = (0..KEYS).filter(|key| !self.model.is_counter(*key));
            let mut rivals = records.map(|key| self.model.changers(key) & self.state.ended);
            rivals.any(|rivals| rivals & only(it) != 0 && rivals & before(it as u8) & !placed != 0)
        };
        placed == self.state.ended
            || self.ended().filter(|it| placed & only(*it) == 0).any(|next| {
                self.follows(next) & !placed == 0
                    && self.saw(next, placed)
                    && !overtakes(next)
                    && self.can_follow(placed | only(next))
            })
    }

    pub fn anomaly(&self) -> Option<&'static str> {
        if self.ended().any(|it| self.places(it).next().is_none()) {
            Some("a reader contradicts the snapshots")
        } else if self.ended().any(|it| it >= MOST_WRITERS && !self.is_fresh(it)) {
            Some("a reader misses what was saved before it began")
        } else {
            (!self.can_follow(0)).then_some("no serial order fits real time")
        }
    }
}
