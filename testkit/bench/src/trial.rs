//! One run of one job: connect, load, offer it under faults, let everything settle, and audit.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline_protocol::{Epoch, ReplicaId};
use tokio::time::sleep;

use crate::Options;
use crate::audit::audit;
use crate::clock::{Clock, wall_clock};
use crate::facts::Facts;
use crate::faults::{self, Injected, Injector};
use crate::job::Job;
use crate::monitor::{Monitor, Totals};
use crate::orders::Order;
use crate::pool::Pool;
use crate::progress::Progress;
use crate::rig::Rig;
use crate::{machine, trace};

/// On a full machine a generator gets no more of it than a replica does, which is a fraction of a
/// core. With too few of them, it would be the generators that a run measured.
const RATE_PER_GENERATOR: f64 = 300.0;

/// Time enough for every generator to hear when the start is.
const COUNTDOWN: Duration = Duration::from_millis(200);

/// A stale disk beside a silent liar is two faults, and can leave a transaction undecided for as
/// long as the liar stays silent. If the seals are held up this long, the lying is ended too.
const REFORM_LIARS_AFTER: Duration = Duration::from_secs(15);

/// All that is known once a trial is over.
pub(crate) struct Findings {
    pub facts: Vec<Facts>,
    pub totals: Totals,
    pub seal_lag: Duration,
    pub faults: Vec<Injected>,
    pub liars_reformed: bool,
    pub liars_caught: usize,
    /// Whether everything was decided and read back.
    pub audited: bool,
    pub violations: Vec<String>,
    pub setup_time: Duration,
    pub audit_time: Duration,
}

pub(crate) struct Trial<'a> {
    pub rig: &'a Rig,
    pub monitor: &'a Monitor<'a>,
    pub options: &'a Options,
    pub progress: &'a Progress,
    pub duration_us: u64,
}

impl Trial<'_> {
    pub async fn run(&self, job: Job) -> Result<Findings> {
        let (start, arrivals) = (Instant::now(), job.arrivals.len());
        let mut pool = self.set_up(job).await?;
        let setup_time = start.elapsed();

        self.monitor.survey().await;
        // On a cluster that is kept, these may have been an earlier run's liars.
        let accused_before = self.monitor.accused();
        self.progress.counting("running", arrivals);
        let clock = Clock::starting_in(COUNTDOWN);
        let (ended, liars_reformed) = (Cell::new(None), Cell::new(false));
        let under_load = async {
            let measured = self.measure(&mut pool, clock).await?;
            ended.set(Some(Instant::now()));
            anyhow::Ok((measured, self.settle(&mut pool).await))
        };
        let all = async { tokio::try_join!(under_load, async { Ok(self.inject(clock).await) }) };
        let (((totals, seal_lag), decided), faults) = tokio::select! {
            all = all => all?,
            Err(error) = self.reform_liars_if_stuck(&ended, &liars_reformed) => return Err(error),
        };

        let read_back = async { self.read_back(&mut pool, decided?).await }.await;
        self.progress.doing("auditing");
        pool.order(Order::Testify, self.progress).await?;
        let facts = pool.facts()?;
        self.monitor.survey().await;
        let (caught, mut honest): (Vec<_>, Vec<_>) =
            self.monitor.accused().into_iter().partition(|replica| self.rig.is_liar(*replica));
        honest.retain(|replica| !accused_before.contains(replica));
        Ok(Findings {
            audited: read_back.is_ok(),
            violations: self.violations(read_back.map(|()| &facts[..]), &faults, &honest),
            liars_caught: caught.len(),
            liars_reformed: liars_reformed.get(),
            audit_time: ended.get().map(|ended| ended.elapsed()).unwrap_or_default(),
            facts,
            totals,
            seal_lag,
            faults,
            setup_time,
        })
    }

    async fn set_up(&self, job: Job) -> Result<Pool> {
        let loads = job.loads.len();
        let slices = self.split(job)?;
        self.progress.doing("starting the replicas");
        self.rig.start(self.options)?;
        self.monitor.wait_for(self.rig.honest(), Epoch(0)).await?;

        self.progress.doing("connecting the members");
        let mut pool = Pool::start(&self.rig.binary, self.rig.cluster.borrow().dir(), &slices)?;
        drop(slices);
        pool.order(Order::Connect, self.progress).await?;
        if self.options.trace.is_some() {
            pool.order(Order::Testify, self.progress).await?;
            trace::check_untouched(&pool.facts()?)?;
        }
        if loads > 0 {
            self.progress.counting("loading", loads);
            pool.order(Order::Load, self.progress).await?;
            // Or the timed run would pay for moving it into the stores.
            self.progress.doing("sealing what was loaded");
            let loaded = self.rig.charter.epoch_of(wall_clock());
            self.monitor.wait_for(self.rig.honest(), loaded).await?;
        }
        Ok(pool)
    }

    fn split(&self, job: Job) -> Result<Vec<Job>> {
        const SPARE_DESCRIPTORS: usize = 64;
        // A connection to each replica and one to poll them with, and twice that for the hostile.
        let each = self.rig.charter.replicas().count() + 2;
        let each = if job.hostile().is_empty() { each } else { 2 * each };
        let descriptors = machine::descriptors();
        let most_clients = descriptors.saturating_sub(SPARE_DESCRIPTORS) / each;
        ensure!(most_clients > 0, "{descriptors} open files are too few for even one member");
        let rate = job.arrivals.len() as f64 * 1e6 / self.duration_us as f64;
        let needed = ((rate / RATE_PER_GENERATOR).ceil() as usize).clamp(1, machine::cores());
        Ok(job.split(self.options.generators.map_or(needed, usize::from), most_clients))
    }

    /// The timed window: from the start until the last arrival has ended.
    async fn measure(&self, pool: &mut Pool, clock: Clock) -> Result<(Totals, Duration)> {
        let generators = pool.processes();
        let watch = async {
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

    async fn inject(&self, clock: Clock) -> Vec<Injected> {
        let Trial { rig, monitor, options, duration_us, .. } = *self;
        let is_liar = |replica| rig.is_liar(replica);
        let shards = rig.charter.shards();
        let faults = faults::plan(&options.faults, shards, is_liar, duration_us, options.seed);
        Injector::new(rig, monitor, clock).inject(&faults, duration_us).await
    }

    /// Waits for the seal of the last epoch that any transaction, stalled or not, can be in. A seal
    /// decides all that is under it.
    async fn settle(&self, pool: &mut Pool) -> Result<Epoch> {
        self.progress.doing("waiting for everything to be decided and sealed");
        pool.order(Order::Cheat, self.progress).await?;
        let charter = &self.rig.charter;
        let last = charter.epoch_of(wall_clock() + charter.timing().horizon());
        self.monitor.wait_for(self.rig.honest(), last).await.map(|()| last)
    }

    /// Returns only if it fails.
    async fn reform_liars_if_stuck(
        &self,
        load_ended: &Cell<Option<Instant>>,
        reformed: &Cell<bool>,
    ) -> Result<()> {
        loop {
            sleep(Duration::from_secs(1)).await;
            let stuck = load_ended.get().is_some_and(|ended| ended.elapsed() > REFORM_LIARS_AFTER);
            if stuck && !self.options.faults.is_empty() && !reformed.get() {
                reformed.set(self.rig.reform_liars()?);
            }
        }
    }

    async fn read_back(&self, pool: &mut Pool, decided: Epoch) -> Result<()> {
        self.progress.doing("reading everything back");
        pool.order(Order::ReadBack { epoch: decided.0 }, self.progress).await
    }

    /// An audit that cannot be made is no clean audit.
    fn violations(
        &self,
        facts: Result<&[Facts]>,
        faults: &[Injected],
        accused: &[ReplicaId],
    ) -> Vec<String> {
        let mut violations = match facts {
            Ok(facts) => audit(&self.rig.charter, facts).iter().map(ToString::to_string).collect(),
            Err(error) => vec![format!("the audit could not be made: {error:#}")],
        };
        violations.extend(self.rig.deaths());
        violations.extend(accused.iter().map(|one| format!("honest {one} contradicted itself")));
        for Injected { kind, what, trouble, .. } in faults {
            violations.extend(trouble.as_ref().map(|why| format!("{kind} of {what}: {why}")));
        }
        violations
    }
}
