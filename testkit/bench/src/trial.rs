//! One run of one job: connect, load, offer it under faults, let everything settle, and audit.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline_protocol::Epoch;
use tokio::time::sleep;

use crate::Options;
use crate::clock::{Clock, wall_clock};
use crate::faults::{self, Injected, Injector};
use crate::findings::{Findings, Setting};
use crate::harbor::Record;
use crate::job::Job;
use crate::monitor::{Monitor, SURVEY_EVERY, Totals};
use crate::orders::Order;
use crate::pool::Pool;
use crate::progress::Progress;
use crate::rig::Rig;
use crate::slice::Slice;
use crate::{machine, trace};

/// On a full machine a generator gets no more of it than a replica does, which is a fraction of a
/// core. With too few of them, it would be the generators that a run measured.
const RATE_PER_GENERATOR: f64 = 300.0;

/// Time enough for every generator to hear when the start is.
const COUNTDOWN: Duration = Duration::from_millis(200);

/// By this long after the last arrival, the generators on other hosts have ended too, even if they
/// are well behind. The merge checks that they had.
const OTHER_HOSTS_END_WITHIN: Duration = Duration::from_secs(15);

pub(crate) struct Trial<'a> {
    pub rig: &'a Rig,
    pub monitor: &'a Monitor<'a>,
    pub options: &'a Options,
    pub progress: &'a Progress,
    pub duration_us: u64,
    pub slice: Slice,
    pub reference_verify_us: f64,
}

impl Trial<'_> {
    pub async fn run(&self, job: Job) -> Result<Findings> {
        let start = Instant::now();
        // Loading may wait long for records that only the other hosts write.
        self.ensure_in_time()?;
        let (setting, shares) = self.share_out(job)?;
        let arrivals = shares.iter().map(|share| share.arrivals.len()).sum();
        let mut pool = self.set_up(shares).await?;
        let generators = pool.processes();
        let setup_time = start.elapsed();

        self.monitor.survey().await;
        // On a cluster that is kept, these may have been an earlier run's liars.
        let accused_before = self.monitor.accused();
        self.progress.counting("running", arrivals);
        let clock = self.clock()?;
        if let Some(tape) = &self.options.tape {
            let start = wall_clock() + clock.until(0);
            let end = start + Duration::from_micros(self.duration_us);
            ledgerline_tape::Folder(tape.clone()).keep_window(start..end)?;
        }
        let ended = Cell::new(None);
        let under_load = async {
            let measured = self.measure(&mut pool, clock).await?;
            ended.set(Some(Instant::now()));
            anyhow::Ok((measured, self.settle(&mut pool).await))
        };
        let (((mut totals, seal_lag), decided), faults) =
            tokio::try_join!(under_load, async { Ok(self.inject(&generators, clock).await) })?;
        // A replica may have made up for a fault only after the load.
        self.monitor.survey().await;
        totals.add_events(self.monitor.take());

        let read_back = async { self.read_back(&mut pool, decided?).await }.await;
        self.progress.doing("auditing");
        pool.order(Order::Testify, self.progress).await?;
        let facts = pool.into_facts().await?;
        self.monitor.survey().await;
        let mut caught = self.monitor.accused();
        caught.retain(|replica| self.rig.is_liar(*replica) || !accused_before.contains(replica));
        Ok(Findings {
            troubles: self.troubles(&read_back, &faults),
            read_back: read_back.ok(),
            slice: self.slice,
            seal_lag_s: seal_lag.as_secs_f64(),
            reference_verify_us: self.reference_verify_us,
            setup_s: setup_time.as_secs_f64(),
            audit_s: ended.get().map_or(0.0, |ended| ended.elapsed().as_secs_f64()),
            setting,
            facts,
            totals,
            faults,
            caught,
        })
    }

    /// Splits the job among all the hosts' generators, and keeps the shares of this one's.
    fn share_out(&self, mut job: Job) -> Result<(Setting, Vec<Job>)> {
        let Trial { rig, options, duration_us, .. } = *self;
        let liars = BTreeSet::from_iter(rig.charter.replicas().filter(|it| rig.is_liar(*it)));
        job.liars = liars.iter().map(ToString::to_string).collect();
        let (hostile, apart) = (job.hostile(), std::mem::take(&mut job.apart));
        let shares = self.split(job)?;
        let setting = Setting {
            consortium: rig.charter.terms().consortium,
            digest: shares.iter().fold(0, |all: u64, share| all.rotate_left(1) ^ share.digest()),
            seed: options.seed,
            start_at: options.start_at,
            is_distant: options.region_round_trip_ms > Some(options.round_trip_ms),
            liars,
            duration_us,
            hostile,
            apart,
        };
        Ok((setting, self.slice.take(shares)))
    }

    /// A host that started late would offer its first seconds all at once.
    fn ensure_in_time(&self) -> Result<()> {
        let Some(start) = self.options.start_time() else { return Ok(()) };
        let late_s = (wall_clock() + COUNTDOWN).since(start).as_secs_f64();
        ensure!(late_s == 0.0, "it was ready {late_s:.1} s too late: give a later --start-at");
        Ok(())
    }

    fn clock(&self) -> Result<Clock> {
        let Some(start) = self.options.start_time() else {
            return Ok(Clock::starting_in(COUNTDOWN));
        };
        let now = wall_clock();
        self.ensure_in_time()?;
        self.progress
            .say(&format!("ready, {:.1} s before the start", start.since(now).as_secs_f64()));
        Ok(Clock::starting_in(start.since(wall_clock())))
    }

    async fn set_up(&self, shares: Vec<Job>) -> Result<Pool> {
        let loads = shares.iter().map(|share| share.loads.len()).sum();
        self.progress.doing("starting the replicas");
        self.rig.start(self.options)?;
        self.monitor.wait_for(self.rig.honest(), Epoch(0)).await?;

        self.progress.doing("connecting the members");
        let mut pool = Pool::start(&self.rig.binary, self.rig.cluster.borrow().dir(), &shares)?;
        drop(shares);
        if !self.rig.reused {
            machine::deal_out(&[self.rig.processes(), pool.light_processes()].concat());
        }
        pool.order(Order::Connect, self.progress).await?;
        if self.options.trace.is_some() {
            pool.order(Order::Testify, self.progress).await?;
            trace::check_untouched(&pool.facts()?)?;
        }
        if loads > 0 {
            self.progress.counting("loading", loads);
            for round in 0..Record::ROUNDS {
                pool.order(Order::Load { round }, self.progress).await?;
            }
            // Or the timed run would pay for moving it into the stores.
            self.progress.doing("sealing what was loaded");
            let loaded = self.rig.charter.epoch_of(wall_clock());
            self.monitor.wait_for(self.rig.honest(), loaded).await?;
        }
        Ok(pool)
    }

    fn split(&self, job: Job) -> Result<Vec<Job>> {
        // Someone else's trace is of transactions, and has asked for no batches.
        let batches = !self.options.no_batches && self.options.trace.is_none();
        let job = Job { batches, idempotency_keys: self.options.idempotency_keys, ..job };
        const SPARE_DESCRIPTORS: usize = 64;
        // A connection to each replica and one to poll them with, and twice that for the hostile.
        let each = self.rig.charter.replicas().count() + 2;
        let each = if job.hostile().is_empty() { each } else { 2 * each };
        let descriptors = machine::descriptors();
        let most_clients = descriptors.saturating_sub(SPARE_DESCRIPTORS) / each;
        ensure!(most_clients > 0, "{descriptors} open files are too few for even one member");
        let hosts = usize::from(self.slice.of);
        let rate = job.arrivals.len() as f64 * 1e6 / self.duration_us as f64 / hosts as f64;
        // Beside the replicas they need under half of the cores, but none may need a whole one.
        // More would only spread a large member's traffic over more connections.
        let cores = machine::cores();
        let most = if self.rig.remote { cores } else { (3 * cores / 4).max(1) };
        let needed = ((rate / RATE_PER_GENERATOR).ceil() as usize).clamp(1, most);
        Ok(job.split(hosts * self.options.generators.map_or(needed, usize::from), most_clients))
    }

    /// The timed window: from the start until the last arrival has ended.
    async fn measure(&self, pool: &mut Pool, clock: Clock) -> Result<(Totals, Duration)> {
        let generators = pool.processes();
        let watch = async {
            // The wait for other hosts may be long, and what they load meanwhile is not to count.
            while clock.until(0) > 2 * SURVEY_EVERY {
                tokio::join!(sleep(SURVEY_EVERY), self.monitor.survey());
            }
            clock.sleep_until(0).await;
            self.monitor.sample(&generators);
            self.monitor.take();
            self.monitor.watch(&generators).await;
        };
        tokio::select! {
            offered = pool.order(Order::Run(clock), self.progress) => offered?,
            () = watch => {}
        }
        self.monitor.sample(&generators);
        let seal_lag = self.monitor.survey().await;
        Ok((self.monitor.take(), seal_lag))
    }

    async fn inject(&self, generators: &[u32], clock: Clock) -> Vec<Injected> {
        let Trial { rig, monitor, options, duration_us, .. } = *self;
        let is_liar = |replica| rig.is_liar(replica);
        let shards = rig.charter.shards();
        let faults = faults::plan(&options.faults, shards, is_liar, duration_us, options.seed);
        Injector::new(rig, monitor, generators, clock).inject(&faults, duration_us).await
    }

    /// Waits for the seal of the last epoch that any transaction, stalled or not, can be in. A seal
    /// decides all that is under it.
    async fn settle(&self, pool: &mut Pool) -> Result<Epoch> {
        self.progress.doing("waiting for everything to be decided and sealed");
        pool.order(Order::Cheat, self.progress).await?;
        if let Some(start) = self.options.start_time() {
            let ended = start + Duration::from_micros(self.duration_us) + OTHER_HOSTS_END_WITHIN;
            sleep(ended.since(wall_clock())).await;
        }
        let charter = &self.rig.charter;
        let last = charter.epoch_of(wall_clock() + charter.timing().horizon());
        self.monitor.wait_for(self.rig.honest(), last).await.map(|()| last)
    }

    async fn read_back(&self, pool: &mut Pool, decided: Epoch) -> Result<Epoch> {
        self.progress.doing("reading everything back");
        pool.order(Order::ReadBack { epoch: decided.0 }, self.progress).await.map(|()| decided)
    }

    /// An audit that cannot be made is no clean audit.
    fn troubles(&self, read_back: &Result<Epoch>, faults: &[Injected]) -> Vec<String> {
        let unmade = |error| format!("the audit could not be made: {error:#}");
        let mut troubles = Vec::from_iter(read_back.as_ref().err().map(unmade));
        troubles.extend(self.rig.deaths());
        for Injected { kind, what, trouble, .. } in faults {
            troubles.extend(trouble.as_ref().map(|why| format!("{kind} of {what}: {why}")));
        }
        troubles
    }
}
