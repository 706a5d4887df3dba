//! Sharing a tick's time among those who ask for it, whatever their work was thought to cost.
//!
//! Each kind of work has a [`Scheduler`], and a *shift* in every tick. Nearly always all is done at once, in
//! the order in which it came. If that takes long, the rest is queued by party, and whoever has had the
//! least time goes next (start-time fair queueing). What is left when the shift ends waits for the next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_protocol::Party;

use super::limits::{HEAD_START, LONGEST_SHIFT, SHIFT};

/// When a job was put off: the number of the shift, and the meter's time.
#[derive(Clone, Copy)]
struct Came {
    shift: u64,
    time: Duration,
}

/// The jobs of all members, or of all replicas.
struct Queue<T> {
    jobs: BTreeMap<Party, VecDeque<(Came, T)>>,
    /// The time that each party has had since the scheduler was last empty, in microseconds.
    had: BTreeMap<Party, i64>,
    /// Those that have jobs, by that. Of equals, the last to come goes first: it is no part of a burst.
    turns: BTreeSet<(i64, Reverse<u64>, Party)>,
    /// The most that a party had had when it was served. No one gains by having been idle for long.
    /// It never falls, or each newcomer would have a longer head start than the last.
    level: i64,
    /// The time that it has had of this shift.
    share: Duration,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (jobs, had, turns, level, share) = Default::default();
        Queue { jobs, had, turns, level, share }
    }
}

impl<T> Queue<T> {
    fn push(&mut self, party: Party, job: (Came, T)) {
        let jobs = self.jobs.entry(party).or_default();
        if jobs.is_empty() {
            let least = self.level - HEAD_START.as_micros() as i64;
            let had = self.had.entry(party).or_insert(least);
            *had = least.max(*had);
            self.turns.insert((*had, Reverse(job.0.shift), party));
        }
        jobs.push_back(job);
    }

    /// The party has no further turn until it has been [charged](Self::charge).
    fn pop(&mut self) -> Option<(Party, T)> {
        let (had, _, party) = self.turns.pop_first()?;
        self.level = self.level.max(had);
        Some((party, self.jobs.get_mut(&party)?.pop_front()?.1))
    }

    fn charge(&mut self, party: Party, took: Duration) {
        self.share += took;
        let had = self.had.entry(party).or_default();
        *had += took.min(LONGEST_SHIFT).as_micros() as i64;
        if let Some((came, _)) = self.jobs[&party].front() {
            self.turns.insert((*had, Reverse(came.shift), party));
        } else {
            self.jobs.remove(&party);
        }
    }

    fn retain(&mut self, mut keeps: impl FnMut(&(Came, T)) -> bool) {
        self.jobs.values_mut().for_each(|jobs| jobs.retain(&mut keeps));
        self.jobs.retain(|_, jobs| !jobs.is_empty());
        self.turns.retain(|(.., party)| self.jobs.contains_key(party));
    }
}

pub(crate) struct Scheduler<T> {
    /// Replicas are sure of half of each shift, so that no crowd of members can cost us our lease.
    replicas: Queue<T>,
    members: Queue<T>,
    shifts: u64,
    began: Option<Duration>,
    /// Whose job is being done, and since when.
    serving: Option<(Party, Duration)>,
    /// How much longer than usual the coming shift is.
    overtime: Duration,
}

impl<T> Default for Scheduler<T> {
    fn default() -> Self {
        let (replicas, members, shifts, began, serving, overtime) = Default::default();
        Scheduler { replicas, members, shifts, began, serving, overtime }
    }
}

impl<T> Scheduler<T> {
    /// Whether nothing has been put off.
    pub fn is_empty(&self) -> bool {
        self.replicas.jobs.is_empty() && self.members.jobs.is_empty()
    }

    /// For how long each party's oldest job has been put off, at this `time` by the meter.
    pub fn waits(&self, time: Duration) -> impl Iterator<Item = (Party, Duration)> {
        let parties = self.replicas.jobs.iter().chain(&self.members.jobs);
        parties.filter_map(move |(it, jobs)| Some((*it, time.saturating_sub(jobs.front()?.0.time))))
    }

    /// Whether it is in a shift, and takes jobs as they came. It then needs no exact time.
    pub fn is_in_order(&self) -> bool {
        self.began.is_some() && self.serving.is_none()
    }

    /// Has the coming shift last as long as the driver was `away`, if jobs were waiting meanwhile.
    /// Otherwise the more it had to read and write, the less of the time would go to acting on it.
    pub fn make_up_for(&mut self, away: Duration) {
        if !self.is_empty() {
            self.overtime = away.min(LONGEST_SHIFT).saturating_sub(SHIFT);
        }
    }

    fn queue_of(&mut self, party: Party) -> &mut Queue<T> {
        match party {
            Party::Replica(_) => &mut self.replicas,
            Party::Member(_) => &mut self.members,
        }
    }

    /// The next job to do at this `time` by the meter, of those that were put off and those that
    /// have `arrived`. Call it until there is none, which ends the shift, and leaves none in `arrived`.
    pub fn next(
        &mut self,
        time: Duration,
        mut arrived: impl Iterator<Item = (Party, T)>,
    ) -> Option<(Party, T)> {
        if let Some((party, since)) = self.serving.take() {
            self.queue_of(party).charge(party, time.saturating_sub(since));
        }
        let run = time.saturating_sub(*self.began.get_or_insert(time));
        let next = if self.is_empty() && run < SHIFT / 2 {
            arrived.next()
        } else {
            let came = Came { shift: self.shifts, time };
            arrived.for_each(|(party, job)| self.queue_of(party).push(party, (came, job)));
            self.take_turn(time, run)
        };
        if next.is_none() {
            self.end_shift();
        }
        next
    }

    /// Each queue gets its half even if one long job of the other has used up the shift.
    fn take_turn(&mut self, time: Duration, run: Duration) -> Option<(Party, T)> {
        let mut queues = [&mut self.replicas, &mut self.members];
        queues.sort_by_key(|queue| queue.share);
        let shift = SHIFT + self.overtime;
        let mut open = queues.into_iter().filter(|queue| run < shift || queue.share < shift / 2);
        let (party, job) = open.find_map(Queue::pop)?;
        self.serving = Some((party, time));
        Some((party, job))
    }

    fn end_shift(&mut self) {
        (self.shifts, self.began, self.overtime) = (self.shifts + 1, None, Duration::ZERO);
        for queue in [&mut self.replicas, &mut self.members] {
            queue.share = Duration::ZERO;
            if queue.jobs.is_empty() {
                queue.had.clear();
            }
        }
    }

    /// Between shifts, drops the jobs that have waited through so many, and those that are not `wanted`.
    pub fn retain(&mut self, shifts: u64, mut wanted: impl FnMut(&T) -> bool) {
        for queue in [&mut self.replicas, &mut self.members] {
            queue.retain(|(came, job)| self.shifts - came.shift < shifts && wanted(job));
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::MemberId;
    use ledgerline_samples::replica;

    use super::*;

    /// Whose it is, and how many milliseconds it takes.
    type Job = (Party, u64);

    fn member(number: u16) -> Party {
        Party::Member(MemberId(number))
    }

    fn shift(scheduler: &mut Scheduler<Job>, arrived: Vec<Job>) -> Vec<Job> {
        let (mut time, mut done) = (Duration::ZERO, Vec::new());
        let mut arrived = arrived.into_iter().map(|job| (job.0, job));
        while let Some((_, job)) = scheduler.next(time, &mut arrived) {
            time += Duration::from_millis(job.1);
            done.push(job);
        }
        done
    }

    #[test]
    fn work_that_is_quick_is_done_at_once_and_in_order() {
        let (mut scheduler, jobs) =
            (Scheduler::default(), [3, 1, 3, 2].map(|number| (member(number), 1)));
        assert_eq!(shift(&mut scheduler, jobs.into()), jobs);
        assert!(scheduler.is_empty());
    }

    #[test]
    fn a_crowd_with_slow_jobs_makes_no_shift_long_and_keeps_no_one_else_waiting() {
        let mut scheduler = Scheduler::default();
        let crowd = || (0..100).flat_map(|number| [(member(number), 20); 5]);
        shift(&mut scheduler, crowd().collect());
        let (honest, peer) = ((member(500), 0), (Party::Replica(replica(0, 1)), 2));
        for _ in 0..100 {
            let done = shift(&mut scheduler, crowd().chain([honest, peer, peer, peer]).collect());
            assert!(done.iter().map(|job| job.1).sum::<u64>() <= 52, "{done:?}");
            assert!(done.contains(&honest), "{done:?}");
            assert_eq!(done.iter().filter(|job| **job == peer).count(), 3);
            scheduler.retain(20, |_| true);
        }
        let waiting: usize = scheduler.members.jobs.values().map(VecDeque::len).sum();
        assert!(waiting <= 20 * crowd().count());
    }

    #[test]
    fn one_long_job_takes_nothing_from_the_other_half_of_a_shift() {
        let replica = Party::Replica(replica(0, 1));
        for (slow, quick) in [(member(0), replica), (replica, member(0))] {
            let mut scheduler = Scheduler::default();
            shift(&mut scheduler, vec![(slow, 100); 5]);
            let done = shift(&mut scheduler, vec![(quick, 1); 30]);
            assert_eq!(done.iter().filter(|job| job.0 == quick).count(), 13);
        }
    }

    #[test]
    fn a_backlog_gets_as_much_time_as_the_driver_took_up_to_a_heartbeat() {
        let mut scheduler = Scheduler::default();
        let mut done_after = |away_ms, arrived| {
            scheduler.make_up_for(Duration::from_millis(away_ms));
            shift(&mut scheduler, vec![(member(0), 1); arrived]).len()
        };
        assert_eq!(done_after(100, 1_000), 26, "it had only been idle");
        assert_eq!([150, 5, 9_000].map(|away_ms| done_after(away_ms, 0)), [150, 25, 200]);
    }

    #[test]
    fn a_newcomer_has_no_longer_a_head_start_for_coming_after_many_others() {
        let (mut scheduler, honest) = (Scheduler::default(), (member(500), 1));
        shift(&mut scheduler, vec![(member(0), 10); 100]);
        let mut done = shift(&mut scheduler, vec![honest, honest, (member(1), 50)]);
        for number in 2..200 {
            let newcomer = (number < 30).then_some([(member(number), 50); 9]);
            done.extend(shift(&mut scheduler, newcomer.into_iter().flatten().collect()));
        }
        let place = done.iter().rposition(|job| *job == honest).unwrap();
        assert!(place < 35, "{place} jobs went first");
    }

    #[test]
    fn parties_that_both_have_too_much_get_equal_time_and_each_keeps_its_order() {
        let mut scheduler = Scheduler::default();
        let jobs = [(member(0), 10); 100].into_iter().chain((0..999).map(|it| (member(1), it % 3)));
        let mut done = shift(&mut scheduler, jobs.clone().collect());
        (0..19).for_each(|_| done.extend(shift(&mut scheduler, Vec::new())));
        let of = |number| done.iter().copied().filter(move |job| job.0 == member(number));
        let [slow, quick] = [0, 1].map(|number| of(number).map(|job| job.1).sum::<u64>());
        assert!(slow.abs_diff(quick) <= 50, "{slow} and {quick} ms");
        assert!(of(1).zip(jobs.skip(100)).all(|(one, other)| one == other));
    }
}
