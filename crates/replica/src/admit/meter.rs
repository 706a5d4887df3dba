//! The meter: what each job has cost, and the cap on the next one.
//!
//! A job costs the time that it took, or a nanosecond for each byte that it read if that is more. The driver
//! has yet to send those bytes, and in the simulator no job takes any time.
//!
//! A [`Scheduler`](super::Scheduler) cannot know a job until it has done it, so an honest member may have to
//! wait for one job of each of a crowd. The cap keeps nearly all of those small.

use std::mem::{replace, take};
use std::time::Duration;

use ledgerline_protocol::{MemberId, Party, Timestamp};

use super::by_member::ByMember;
use super::limits::{
    ALL_LARGE_JOBS, JOBS_PER_READING, LONGEST_SHIFT, OWN_LARGE_JOBS, QUICK_JOB, SMALL_JOB_BYTES,
};
use super::rates::Bucket;

/// Says how much time has really passed, since any moment. It decides only what is put off or refused.
pub type Stopwatch = Box<dyn FnMut() -> Duration + Send>;

#[derive(Default)]
pub(crate) struct Meter {
    stopwatch: Option<Stopwatch>,
    last_reading: Duration,
    /// The cost of all jobs until then.
    total: Duration,
    /// The jobs that have ended since, and what they read.
    jobs: u32,
    bytes: usize,
    /// Whether those before were quick.
    were_quick: bool,
    /// What the job in hand has read, and whose it is if it may be large.
    job_bytes: usize,
    uncapped: Option<MemberId>,
    all_large_jobs: Bucket,
    own_large_jobs: ByMember<Bucket>,
}

impl Meter {
    pub fn time_with(&mut self, stopwatch: Stopwatch) {
        self.stopwatch = Some(stopwatch);
    }

    pub fn read_stopwatch(&mut self) -> Duration {
        self.stopwatch.as_mut().map_or(Duration::ZERO, |read| read())
    }

    pub fn begin_job(&mut self, party: Party, now: Timestamp) {
        let Party::Member(member) = party else { return };
        self.uncapped = self.may_be_large(member, now).then_some(member);
    }

    /// Whether a job of this member's may be, here or on a reader.
    pub fn may_be_large(&self, member: MemberId, now: Timestamp) -> bool {
        self.all_large_jobs.is_open(ALL_LARGE_JOBS, now)
            && self.own_large_jobs.get(member).is_open(OWN_LARGE_JOBS, now)
    }

    pub fn charge_large(&mut self, member: MemberId, cost: Duration, now: Timestamp) {
        // The process may have been paused meanwhile.
        let cost_us = cost.min(LONGEST_SHIFT).as_micros() as u64;
        self.all_large_jobs.charge(ALL_LARGE_JOBS, cost_us, now);
        self.own_large_jobs.get_mut(member).charge(OWN_LARGE_JOBS, cost_us, now);
    }

    /// The most that may be read for a member now, unless its job may be large.
    pub fn cap_bytes(&self) -> Option<usize> {
        self.uncapped.is_none().then_some(SMALL_JOB_BYTES)
    }

    pub fn note_read(&mut self, bytes: usize) {
        self.job_bytes += bytes;
    }

    /// Returns what all jobs have cost. Unless that `must_be_exact`, a few quick ones may be missing.
    pub fn end_job(&mut self, must_be_exact: bool, now: Timestamp) -> Duration {
        let (job_bytes, uncapped) = (take(&mut self.job_bytes), self.uncapped.take());
        let is_large = job_bytes > SMALL_JOB_BYTES;
        (self.jobs, self.bytes) = (self.jobs + 1, self.bytes + job_bytes);
        if must_be_exact || is_large || !self.were_quick || self.jobs >= JOBS_PER_READING {
            let reading = self.read_stopwatch();
            let took = reading.saturating_sub(replace(&mut self.last_reading, reading));
            let cost = took.max(Duration::from_nanos(take(&mut self.bytes) as u64));
            self.total += cost;
            self.were_quick = cost < QUICK_JOB * take(&mut self.jobs);
            if let Some(member) = uncapped.filter(|_| is_large) {
                self.charge_large(member, cost, now);
            }
        }
        self.total
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use ledgerline_samples::TS;

    use super::*;

    #[test]
    fn quick_jobs_share_one_reading_of_the_stopwatch_and_slow_ones_do_not() {
        for (between_us, expected) in [(10, 100), (1_000, 1_585)] {
            let (mut meter, readings) = (Meter::default(), Arc::new(AtomicU32::new(0)));
            let (count, between) = (readings.clone(), Duration::from_micros(between_us));
            meter.time_with(Box::new(move || between * (1 + count.fetch_add(1, Relaxed))));
            (0..1_585).for_each(|_| _ = meter.end_job(false, TS));
            assert_eq!(readings.load(Relaxed), expected);
        }
    }

    #[test]
    fn one_members_large_jobs_take_a_quarter_of_the_time() {
        let (mut meter, mut large_jobs) = (Meter::default(), 0);
        for now in (0..10_000).map(|ms| TS + Duration::from_millis(ms)) {
            meter.begin_job(Party::Member(MemberId(1)), now);
            large_jobs += usize::from(meter.cap_bytes().is_none());
            meter.note_read(meter.cap_bytes().unwrap_or(20_000_000) + 1);
            meter.end_job(false, now);
            meter.begin_job(Party::Member(MemberId(0)), now);
            assert_eq!(meter.cap_bytes(), None);
            meter.end_job(false, now);
        }
        assert!((125..130).contains(&large_jobs), "{large_jobs} jobs of 20 ms in 10 s");
    }
}
