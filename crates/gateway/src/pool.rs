//! Something that callers share, and that no one of them can use up.

use std::collections::HashMap;

use ledgerline_client::{Error, Outage};
use tokio::sync::watch;

use crate::Problem;

/// A token's `sub`. The gateway's own token has none.
pub(crate) type Subject = Option<String>;

/// A subject may hold as much of it as it leaves free.
#[derive(Clone)]
pub(crate) struct Pool(watch::Sender<Units>);

struct Units {
    free: usize,
    held: HashMap<Subject, usize>,
}

/// It goes back to its pool when it is dropped.
pub(crate) struct Share {
    pool: Pool,
    subject: Subject,
    units: usize,
}

impl Pool {
    /// One of which a subject that is alone may have so many `units`. That is half.
    pub fn allowing(units: usize) -> Pool {
        Pool(watch::Sender::new(Units { free: 2 * units, held: HashMap::new() }))
    }

    /// No units are never refused.
    pub fn take(&self, subject: &Subject, units: usize) -> Result<Share, Problem> {
        let mut fits = units == 0;
        self.0.send_if_modified(|Units { free, held }| {
            let would_hold = held.get(subject).unwrap_or(&0).saturating_add(units);
            if !fits && free.checked_sub(units).is_some_and(|left| would_hold <= left) {
                (fits, *free) = (true, *free - units);
                held.insert(subject.clone(), would_hold);
            }
            false
        });
        let share = || Share { pool: self.clone(), subject: subject.clone(), units };
        fits.then(share).ok_or_else(|| Error::from(Outage::Overloaded).into())
    }

    /// Waits until all of it is free.
    pub async fn unused(&self) {
        let _ = self.0.subscribe().wait_for(|units| units.held.is_empty()).await;
    }
}

impl Share {
    pub fn subject(&self) -> &Subject {
        &self.subject
    }

    /// Makes it at least so many `units`.
    pub fn grow_to(&mut self, units: usize) -> Result<(), Problem> {
        let mut more = self.pool.take(&self.subject, units.saturating_sub(self.units))?;
        self.units += std::mem::take(&mut more.units);
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.pool.0.send_if_modified(|Units { free, held }| {
            *free += self.units;
            let left = held.get_mut(&self.subject).map(|all| {
                *all -= self.units;
                *all
            });
            left == Some(0) && held.remove(&self.subject).is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn each_subject_leaves_as_much_as_it_takes() {
        let pool = Pool::allowing(64);
        let all_of = |subject: &str| {
            Vec::from_iter(std::iter::from_fn(|| pool.take(&Some(subject.into()), 1).ok()))
        };
        let shares = ["a", "b", "c"].map(all_of);
        assert_eq!(shares.each_ref().map(Vec::len), [64, 32, 16]);
        assert!(pool.take(&Some("a".into()), 0).is_ok() && pool.take(&None, usize::MAX).is_err());
        assert!(pool.unused().now_or_never().is_none());
        drop(shares);
        assert!(pool.unused().now_or_never().is_some());
        assert_eq!(all_of("c").len(), 64);
    }
}
