//! What a caller can learn of its calls beyond their results: the key behind an error, and where the time went.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Culprit, Key, Violation};
use parking_lot::Mutex;

use crate::error::Error;

/// It keeps the first so many attempts, and counts the rest.
const ATTEMPTS_KEPT: usize = 100;

tokio::task_local! {
    static CURRENT: Explanation;
}

/// Says why the calls that it has [watched](Self::watch) failed, or were slow.
///
/// ```no_run
/// use ledgerline_client::{Client, Explanation};
///
/// async fn show(client: &Client, key: &str) {
///     let why = Explanation::default();
///     if let Err(error) = why.watch(client.get(key)).await {
///         println!("{}, after {} attempts", why.describe(&error), why.attempts().len());
///     }
/// }
/// ```
///
/// It rests on the client's own checks and clock, and on what two replicas agree on. It names only keys that the call
/// itself has used, and never a rival.
#[derive(Clone, Default)]
pub struct Explanation(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    /// Each error is here once, so there are no more than there are kinds of violation, and rules.
    failures: Vec<(Error, Option<Culprit>)>,
    attempts: Vec<Attempt>,
    omitted: usize,
}

/// One run of a transaction's closure, and what followed it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Attempt {
    /// Each call's first is 1.
    pub number: u32,
    /// The closure and its reads.
    pub reading: Duration,
    /// Having the replicas vote on it, or confirm its reads.
    pub saving: Duration,
    /// Why that came to nothing, if it did.
    pub setback: Option<String>,
    /// The pause after a setback, and the wait for a turn.
    pub waiting: Duration,
}

impl Explanation {
    /// Runs `work`, and takes notes on the calls that it makes in its own task.
    pub fn watch<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The same for code that polls, or reports an error.
    pub fn within<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self.clone(), work)
    }

    /// The one that is watching this code, if any.
    pub fn current() -> Option<Explanation> {
        CURRENT.try_with(Clone::clone).ok()
    }

    /// Where a conflict or a denial arose. There is no answer for one that is about no key, such as a frozen member's,
    /// nor if several calls have ended in this same error at different keys.
    pub fn culprit(&self, error: &Error) -> Option<Culprit> {
        self.0.lock().failures.iter().find(|(noted, _)| noted == error)?.1.clone()
    }

    /// The error's message, with its culprit.
    pub fn describe(&self, error: &Error) -> String {
        self.culprit(error).map_or_else(|| error.to_string(), |it| format!("{error} ({it})"))
    }

    /// The first hundred, in the order in which they ended.
    pub fn attempts(&self) -> Vec<Attempt> {
        self.0.lock().attempts.clone()
    }

    /// How many more there were.
    pub fn attempts_omitted(&self) -> usize {
        self.0.lock().omitted
    }

    /// If `error` is a denial, tells any watcher that it is about `key`. It is for code that denies a key by itself.
    pub fn note_denial(error: &Error, key: &Key) {
        if let (Error::Denied(violation), Some(explanation)) = (error, Explanation::current()) {
            let is_about_key = !matches!(violation, Violation::Frozen | Violation::NotAMember);
            explanation.note_failure(error, is_about_key.then(|| Culprit::at(key)));
        }
    }

    pub(crate) fn note_attempt(&self, attempt: Attempt) {
        let mut notes = self.0.lock();
        if notes.attempts.len() < ATTEMPTS_KEPT {
            notes.attempts.push(attempt);
        } else {
            notes.omitted += 1;
        }
    }

    pub(crate) fn note_failure(&self, error: &Error, culprit: Option<Culprit>) {
        let failures = &mut self.0.lock().failures;
        match failures.iter_mut().find(|(noted, _)| noted == error) {
            Some((_, earlier)) => _ = earlier.take_if(|it| Some(&*it) != culprit.as_ref()),
            None => failures.push((error.clone(), culprit)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_that_two_calls_met_at_different_keys_is_put_down_to_neither() {
        let (why, error) = (Explanation::default(), Violation::MayNotRead.into());
        let named = ["a", "a", "b", "a"].map(|key| {
            why.within(|| Explanation::note_denial(&error, &key.into()));
            why.culprit(&error).is_some()
        });
        assert_eq!(named, [true, true, false, false]);
        assert_eq!(why.culprit(&Error::Conflict), None);
    }
}
