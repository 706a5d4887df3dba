//! Whom a transaction's parts may have to be shown to, and so what each of its calls is given of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_protocol::Key;

use super::read_write_set::ReadWriteSet;
use crate::control::Setback;
use crate::error::Error;
use crate::link::Commit;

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

    /// Takes in a `call` that joins the batch.
    pub fn join(&mut self, call: &ReadWriteSet, is_first: bool) {
        let Audience { parties, withheld, .. } = &call.audience;
        if is_first {
            self.parties.clone_from(parties);
        }
        self.is_mixed |= self.parties != *parties;
        self.withheld.extend(withheld.iter().cloned());
        for key in call.writes.keys() {
            if self.written_for.entry(key.clone()).or_insert_with(|| parties.clone()) != parties {
                self.withheld.insert(key.clone());
            }
        }
    }

    /// The `outcome` as one of its calls is given it.
    pub fn share_of(
        &self,
        mut outcome: Result<Commit, Setback>,
        call: &ReadWriteSet,
    ) -> Result<Commit, Setback> {
        match &mut outcome {
            Ok(Commit { submission, sent, .. })
            | Err(Setback {
                error: Error::Unknown { submission: Some(submission), sent: Some(sent), .. },
                ..
            }) if submission.is_excerpt() => submission.show(sent, &self.keys_for(call)),
            _ => {}
        }
        outcome
    }

    /// Excerpts show the keys that the `call` used, but none that was written for other parties.
    fn keys_for<'a>(&self, call: &'a ReadWriteSet) -> BTreeSet<&'a Key> {
        let is_its_own = |key: &&Key| {
            !self.withheld.contains(*key)
                && self.written_for.get(*key).is_none_or(|it| *it == call.audience.parties)
        };
        let read = call.versions().map(|(key, _)| key).chain(call.inherited.keys());
        read.chain(call.writes.keys()).filter(is_its_own).collect()
    }
}
