//! The other planes of one process. They take a seeded time over each job, so jobs end in any order.

use ledgerline_protocol::Timestamp;
use ledgerline_replica::{Done, Job, Plane};

use crate::Hardware;
use crate::dice::Dice;

/// A job's work is done as early as it may be, or as late.
enum Progress {
    Waiting(Job),
    Ended(Done),
}

pub struct Planes {
    dice: Dice,
    /// Each with when its result is due.
    jobs: Vec<(Timestamp, Progress)>,
    /// While a script holds them back, what the readers have found. They do their work at once.
    pub held_reports: Option<Vec<Done>>,
}

impl Planes {
    pub fn new(seed: u64) -> Planes {
        Planes { dice: Dice::new(seed), jobs: Vec::new(), held_reports: None }
    }

    pub fn start(&mut self, jobs: Vec<Job>, now: Timestamp, hardware: &Hardware) {
        for job in jobs {
            if let (Plane::Readers, Some(held)) = (job.plane(), &mut self.held_reports) {
                held.extend(job.run());
                continue;
            }
            let takes = match job.plane() {
                Plane::Sealer => self.dice.up_to(hardware.sealing),
                Plane::Readers => self.dice.up_to(hardware.reading),
                Plane::PeerPages | Plane::Archive | Plane::Passes => hardware.background_read,
            };
            let progress = match takes.is_zero() || self.dice.chance(0.5) {
                true => job.run().map(Progress::Ended),
                false => Some(Progress::Waiting(job)),
            };
            self.jobs.extend(progress.map(|it| (now + takes, it)));
        }
    }

    pub fn release_reports(&mut self, now: Timestamp) {
        let held = self.held_reports.take().into_iter().flatten();
        self.jobs.extend(held.map(|done| (now, Progress::Ended(done))));
    }

    pub fn next_due(&self) -> Timestamp {
        self.jobs.iter().map(|(due, _)| *due).min().unwrap_or(Timestamp::NEVER)
    }

    pub fn take_due(&mut self, now: Timestamp) -> impl Iterator<Item = Done> {
        self.jobs.extract_if(.., move |(due, _)| *due <= now).filter_map(|(_, it)| match it {
            Progress::Waiting(job) => job.run(),
            Progress::Ended(done) => Some(done),
        })
    }
}
