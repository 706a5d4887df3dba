//! Whom a transaction's parts may have to be shown to, and so what each of its calls is given of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_protocol::{Key, Write};

type Parties = Arc<BTreeSet<String>>;

/// That of one call, or of a batch.
#[derive(Clone, Default)]
pub(crate) struct Audience {
    /// See [`Transaction::concerns`](crate::Transaction::concerns). A batch has those of its first call.
    parties: Option<Parties>,
    /// Keys that no call is shown.
    withheld: BTreeSet<Key>,
    /// The keys that a batch writes, each with the parties of the first call that wrote it.
    written_for: BTreeMap<Key, Option<Parties>>,
    /// Whether it is of calls that concern different parties.
    is_mixed: bool,
}

impl Audience {
    pub fn add(&mut self, party: &str) {
        Arc::make_mut(self.parties.get_or_insert_default()).insert(party.into());
    }

    /// Whether it is for someone, but not for `party`.
    pub fn excludes(&self, party: &str) -> bool {
        self.parties.as_ref().is_some_and(|it| !it.contains(party))
    }

    pub fn withhold(&mut self, key: Key) {
        self.withheld.insert(key);
    }

    pub fn has_parties_of(&self, other: &Audience) -> bool {
        self.parties == other.parties
    }

    /// Whether its calls cannot be given the parts whole.
    pub fn needs_excerpts(&self) -> bool {
        self.is_mixed || !self.withheld.is_empty()
    }

    /// Takes in a `call` that joins the batch, and the keys that it `writes`.
    pub fn join(&mut self, call: &Audience, writes: &BTreeMap<Key, Write>, is_first: bool) {
        let Audience { parties, withheld, .. } = call;
        if is_first {
            self.parties.clone_from(parties);
        }
        self.is_mixed |= self.parties != *parties;
        self.withheld.extend(withheld.iter().cloned());
        for key in writes.keys() {
            if self.written_for.entry(key.clone()).or_insert_with(|| parties.clone()) != parties {
                self.withheld.insert(key.clone());
            }
        }
    }

    /// Whether the `call` may be shown a `key` that it used: one that is not withheld, nor written for other parties.
    pub fn shows(&self, key: &Key, call: &Audience) -> bool {
        !self.withheld.contains(key)
            && self.written_for.get(key).is_none_or(|it| *it == call.parties)
    }
}
