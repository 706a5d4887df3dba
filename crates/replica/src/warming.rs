//! Bringing into the processor's cache what a tick is about to use. It changes nothing.
//!
//! A handler goes from a stamp to a transaction, its part, its keys and what is known of each, and
//! waits for memory at every step. Taking each step for many transactions at once, in a loop that
//! does nothing else, lets the processor overlap those waits.

use std::hint::black_box;

use ledgerline_protocol::{Address, Key, Message, Part, Request, Stamp};

use crate::{Replica, Store};

/// No more is warmed at a time than the cache would keep, and no more for one part than is usual.
const PARTS: usize = 512;
const KEYS_OF_A_PART: usize = 8;

impl<S: Store> Replica<S> {
    pub(crate) fn warm_for(&self, inbox: &[(Address, Message)]) {
        let (mut parts, mut decided) = (Vec::new(), Vec::new());
        for (_, message) in inbox.iter().take(PARTS) {
            match message {
                Message::Request(Request::Prepare { part, .. }) => parts.push(&**part),
                Message::Request(Request::DecideRelayed { header, part, .. }) => match part {
                    Some(part) => parts.push(part),
                    None => decided.push(header.stamp()),
                },
                _ => {}
            }
        }
        self.warm_keys(&parts, true);
        self.warm_transactions(&decided, false);
    }

    pub(crate) fn warm_transactions(&self, stamps: &[Stamp], with_rows: bool) {
        let known = Vec::from_iter(stamps.iter().filter_map(|stamp| self.transactions.get(stamp)));
        let parts = Vec::from_iter(known.iter().filter_map(|known| known.part.as_deref()));
        known.iter().for_each(|known| _ = black_box(known.header.ts()));
        self.warm_keys(&parts, with_rows);
    }

    fn warm_keys(&self, parts: &[&Part], with_rows: bool) {
        let items = parts.iter().flat_map(|part| part.items.iter().take(KEYS_OF_A_PART));
        let keys: Vec<&Key> = items.map(|item| &item.key).collect();
        keys.iter().for_each(|key| _ = black_box(key.as_str().bytes().next_back()));
        keys.iter().for_each(|key| _ = black_box(self.claims.has(key)));
        keys.iter().for_each(|key| _ = black_box(self.ledger.has_unsealed(key)));
        if with_rows {
            keys.iter().for_each(|key| _ = black_box(self.ledger.has_cached(key)));
        }
    }
}
