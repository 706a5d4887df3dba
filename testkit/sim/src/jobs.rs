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
}

impl Planes {
    pub fn new(seed: u64) -> Planes {
        Planes { dice: Dice::new(seed), jobs: Vec::new() }
    }

    pub fn start(&mut self, jobs: Vec<Job>, now: Timestamp, hardware: &Hardware) {
        for job in jobs {
            let takes = match job.plane() {
                Plane::Sealer => self.dice.up_to(hardware.sealing),
                Plane::Readers => self.dice.up_to(hardware.reading),
                Plane::PeerPages | Plane::Archive => hardware.background_read,
            };
            let progress = match takes.is_zero() || self.dice.chance(0.5) {
                true => job.run().map(Progress::Ended),
                false => Some(Progress::Waiting(job)),
            };
            self.jobs.extend(progress.map(|it| (now + takes, it)));
        }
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
