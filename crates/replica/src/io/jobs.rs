//! Work that the replica hands to another plane, and how its result comes back.
//!
//! ```text
//!  Jobs::start --> Job --> the driver runs it --> Done --> Replica::receive_done --> Ticket::take
//! ```
//!
//! A job owns all that it uses, so it can run on any thread and at any later time. Jobs end in any order, and a result
//! appears only between two steps. Whoever starts a job keeps its [`Ticket`] beside the state that the job rests on.
//! There is no other way to the result, so one that has been overtaken goes with that state, and cannot be acted on.

use std::sync::{Arc, Mutex, PoisonError, Weak};

/// Who does a job. None waits for a job of another plane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    /// Cuts epochs into slices, turns those into rows, and frees them.
    Sealer,
    /// Short reads, which a request is waiting for.
    Readers,
    /// Long reads for the shard's own replicas. One that is catching up must not wait for every member.
    PeerPages,
    /// Long reads for anyone else.
    Archive,
    /// Passes over whole tables. If a member's read could wait behind one, that would show how far the pass had come.
    Passes,
}

/// Work for the driver. Whoever starts jobs bounds how many there are.
#[must_use]
pub struct Job {
    plane: Plane,
    work: Box<dyn FnOnce() -> Option<Done> + Send>,
}

impl Job {
    /// One that has no result.
    pub fn unawaited(plane: Plane, work: impl FnOnce() + Send + 'static) -> Job {
        let work = move || {
            work();
            None
        };
        Job { plane, work: Box::new(work) }
    }

    pub fn plane(&self) -> Plane {
        self.plane
    }

    /// Gives nothing if no one is waiting for it.
    pub fn run(self) -> Option<Done> {
        (self.work)()
    }
}

/// The result of a [`Job`], for [`Replica::receive_done`](crate::Replica::receive_done).
#[must_use]
pub struct Done(Box<dyn FnOnce() + Send>);

impl Done {
    pub(crate) fn deliver(self) {
        (self.0)();
    }
}

/// The claim to a job's result. To drop it abandons the job.
#[must_use]
pub(crate) struct Ticket<T>(Arc<Mutex<Option<T>>>);

impl<T> Ticket<T> {
    /// The result, once, if it has been received.
    pub fn take(&mut self) -> Option<T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// Those that the driver has yet to take.
#[derive(Default)]
pub(crate) struct Jobs(Vec<Job>);

impl Jobs {
    pub fn start<T: Send + 'static>(
        &mut self,
        plane: Plane,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Ticket<T> {
        let ticket = Ticket(Arc::default());
        let place = Arc::downgrade(&ticket.0);
        let is_wanted = |place: &Weak<_>| place.strong_count() > 0;
        let work = move || {
            let result = is_wanted(&place).then(work).filter(|_| is_wanted(&place))?;
            Some(Done(Box::new(move || {
                if let Some(place) = place.upgrade() {
                    *place.lock().unwrap_or_else(PoisonError::into_inner) = Some(result);
                }
            })))
        };
        self.0.push(Job { plane, work: Box::new(work) });
        ticket
    }

    /// Has the sealer drop what is made of many allocations.
    pub fn free(&mut self, garbage: impl Send + 'static) {
        self.0.push(Job::unawaited(Plane::Sealer, move || drop(garbage)));
    }

    /// Does them all here, where no one is kept waiting, and says whether there were any.
    pub fn run_now(&mut self) -> bool {
        let were_any = !self.0.is_empty();
        self.0.drain(..).filter_map(Job::run).for_each(Done::deliver);
        were_any
    }

    pub fn take(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_appears_once_it_is_received_and_only_on_its_own_ticket() {
        let mut jobs = Jobs::default();
        let [mut first, mut second] = [1, 2].map(|it| jobs.start(Plane::Sealer, move || it));
        let mut done = Vec::from_iter(jobs.take().into_iter().filter_map(Job::run));
        assert_eq!([first.take(), second.take()], [None, None]);
        done.pop().unwrap().deliver();
        assert_eq!([first.take(), second.take(), second.take()], [None, Some(2), None]);
    }

    #[test]
    fn an_abandoned_job_is_not_run_and_a_late_result_is_dropped() {
        let (mut jobs, result) = (Jobs::default(), Arc::new(()));
        drop(jobs.start::<()>(Plane::Sealer, || unreachable!()));
        let copy = result.clone();
        let overtaken = jobs.start(Plane::Sealer, move || copy);
        let done = Vec::from_iter(jobs.take().into_iter().filter_map(Job::run));
        assert_eq!(done.len(), 1);
        drop(overtaken);
        done.into_iter().for_each(Done::deliver);
        assert_eq!(Arc::strong_count(&result), 1);
    }
}
