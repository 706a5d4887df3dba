//! What a call finds out before it queues for a batch, since all behind it would wait for a round trip in its turn.

use std::collections::BTreeSet;

use futures::future::{join, join_all};
use ledgerline_protocol::{Entry, Key};

use super::read_write_set::ReadWriteSet;
use super::run::Run;
use crate::error::Error;

impl Run<'_> {
    /// Reads what its last attempt has guessed or assumed. A wrong guess, a repeat, or a create of a key that is taken
    /// would abort the batch.
    ///
    /// Says whether it is ready to queue. After a wrong guess it must run again first, since it may then read more.
    pub(super) async fn prepare_for_turn(&mut self, rw_set: &ReadWriteSet) -> Result<bool, Error> {
        let cache = &self.member.cache;
        cache.keep(&rw_set.recalled);
        if let Some(Error::AlreadyExists { key }) = &rw_set.failed_write
            && let Some(seen) = rw_set.seen.get(key)
        {
            // With a version that is known to be old, no batch that it joined would be sent.
            let newer = cache.last_seen(key).filter(|_| cache.outdates(key, seen));
            self.taken.insert(key.clone(), newer.unwrap_or_else(|| seen.clone()));
        }
        let mut absent = self.found_absent.take().unwrap_or_default();
        absent.retain(|key| cache.stamp(key).is_none());
        let assumed = rw_set.assumed_absent.iter().filter(|key| !absent.contains(*key));
        let assumed = Vec::from_iter(assumed.cloned());
        let guessed = BTreeSet::from_iter(rw_set.presumed.keys().chain(&rw_set.guessed_absent));
        if !assumed.is_empty() || !guessed.is_empty() {
            self.tickets.clear();
        }

        let (link, reading) = (self.link, self.reading());
        let is_wrong = async |key: &Key| {
            let read = link.read_entry(key.clone(), &reading).await;
            let guess = rw_set.presumed.get(key).unwrap_or(&Entry::Absent).version();
            read.inspect(|entry| cache.confirm(key, entry)).is_ok_and(|it| it.version() != guess)
        };
        let guesses = join_all(Vec::from_iter(guessed.into_iter().map(is_wrong)));
        let (wrong, checked) = join(guesses, self.check_assumptions(&assumed, rw_set)).await;
        checked?;
        let seen = rw_set.seen.iter().filter(|(_, entry)| **entry == Entry::Absent);
        absent.extend(seen.map(|(key, _)| key.clone()));
        absent.extend(assumed.into_iter().filter(|key| !self.taken.contains_key(key)));
        self.found_absent = Some(absent);
        Ok(!wrong.contains(&true))
    }
}
