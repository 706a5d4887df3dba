//! The threads that do the replica's [jobs](Job). Each plane has its own, and starts none until it is needed.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::task::Waker;
use std::{mem, thread};

use ledgerline_replica::{Done, Job, Plane, READER_JOBS};
use ledgerline_storage::{MERGING_NICENESS, Pool};
use parking_lot::Mutex;

/// A rebuilding peer keeps up to 16 pages waiting at a replica, and each waits for its documents one by one.
const READERS_OF_PAGES: usize = 16;
const READERS_OF_THE_ARCHIVE: usize = 6;
const READERS_OF_TABLES: usize = 6;

/// The jobs that have ended since the voter last looked.
struct Ended {
    results: Mutex<Vec<thread::Result<Done>>>,
    voter: Waker,
}

impl Ended {
    fn run(&self, job: Job) {
        let Some(result) = panic::catch_unwind(AssertUnwindSafe(|| job.run())).transpose() else {
            return;
        };
        let mut results = self.results.lock();
        results.push(result);
        if results.len() == 1 {
            drop(results);
            self.voter.wake_by_ref();
        }
    }
}

/// To drop it abandons the jobs that are waiting, and waits for those that have begun. None then holds the store.
pub(crate) struct Planes {
    sealer: Pool,
    readers: Pool,
    peer_pages: Pool,
    archive: Pool,
    passes: Pool,
    ended: Arc<Ended>,
}

impl Planes {
    pub fn new(voter: Waker) -> Planes {
        Planes {
            sealer: Pool::new("sealer", 1),
            readers: Pool::new("readers", READER_JOBS),
            // From memory they would crowd out the vote, so they have a merge's priority.
            peer_pages: Pool::new("store-pages", READERS_OF_PAGES).nicer_by(MERGING_NICENESS),
            archive: Pool::new("store-reads", READERS_OF_THE_ARCHIVE),
            passes: Pool::new("store-passes", READERS_OF_TABLES),
            ended: Arc::new(Ended { results: Mutex::default(), voter }),
        }
    }

    /// A plane gets all of its jobs at once, so that the caller wakes only one of its threads.
    pub fn start(&self, mut jobs: Vec<Job>) {
        while let Some(plane) = jobs.first().map(Job::plane) {
            let pool = match plane {
                Plane::Sealer => &self.sealer,
                Plane::Readers => &self.readers,
                Plane::PeerPages => &self.peer_pages,
                Plane::Archive => &self.archive,
                Plane::Passes => &self.passes,
            };
            pool.run(jobs.extract_if(.., |job| job.plane() == plane).map(|job| {
                let ended = Arc::clone(&self.ended);
                move || ended.run(job)
            }));
        }
    }

    /// Returns once all jobs have ended.
    pub fn wait(&self) {
        [&self.sealer, &self.readers, &self.peer_pages, &self.archive, &self.passes]
            .into_iter()
            .for_each(Pool::wait);
    }

    /// Hands over the results so far. If a job has panicked, so does the caller.
    pub fn deliver(&self, mut receive: impl FnMut(Done)) {
        let results = mem::take(&mut *self.ended.results.lock());
        for result in results {
            receive(result.unwrap_or_else(|panic| panic::resume_unwind(panic)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{RwLock, mpsc};
    use std::time::{Duration, Instant};

    use ledgerline_protocol::Timestamp;
    use ledgerline_samples::{key, replica};

    use super::*;
    use crate::network::Network;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn assert_does_not_wait(plane: Plane, for_plane: Plane) {
        let planes = Planes::new(Waker::noop().clone());
        let (gate, (done, is_done)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let shut = gate.write().unwrap();
        let held = |gate: Arc<RwLock<()>>| Job::unawaited(for_plane, move || drop(gate.read()));
        planes.start(std::iter::repeat_n(gate.clone(), 4 * 340).map(held).collect());
        planes.start(vec![Job::unawaited(plane, move || _ = done.send(()))]);
        let waited = is_done.recv_timeout(PATIENCE);
        drop(shut);
        assert_eq!(waited, Ok(()));
    }

    #[test]
    fn a_peers_page_does_not_wait_for_what_members_have_asked() {
        assert_does_not_wait(Plane::PeerPages, Plane::Archive);
    }

    #[test]
    fn a_members_read_does_not_wait_for_a_pass() {
        assert_does_not_wait(Plane::Archive, Plane::Passes);
    }

    #[test]
    #[should_panic = "a broken invariant"]
    fn the_end_of_a_job_wakes_the_voter_and_so_its_panic_stops_the_replica() {
        let (mut network, _) = Network::on_any_port(replica(0, 0), &key("s0-0"), 0);
        let (planes, began) = (Planes::new(network.waker()), Instant::now());
        planes.start(vec![Job::unawaited(Plane::Sealer, || panic!("a broken invariant"))]);
        loop {
            network.wait(Timestamp(0), Timestamp(0) + PATIENCE).unwrap();
            assert!(began.elapsed() < PATIENCE, "it was not woken");
            planes.deliver(drop);
        }
    }
}
