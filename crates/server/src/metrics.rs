//! What a replica tells Prometheus. Every name and label is a constant or a member's name, so none can hold data.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_protocol::{Charter, Health, Phase, Timestamp};
use ledgerline_replica::{DiskUse, Replica, Store};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::disk_watch::name_of;
use crate::top::Top;
use crate::{Config, Monitor, ServerError};

/// How often the tick thread leaves its health for the monitor's.
const SAMPLE_EVERY: Duration = Duration::from_millis(250);

/// A replica that has left none for this long is stuck, or is replaying its log.
const SAMPLE_LIFE: Duration = Duration::from_secs(5);

const PHASES: [(Phase, &str); 5] = [
    (Phase::Starting, "starting"),
    (Phase::Rejoining, "rejoining"),
    (Phase::CatchingUp, "catching_up"),
    (Phase::Isolated, "isolated"),
    (Phase::Serving, "serving"),
];

/// The tick thread's end. A scrape never waits for a tick, nor a tick for a scrape's network.
pub(crate) struct Metrics {
    ticks: Histogram,
    pub syncs: Histogram,
    /// A replica is not ready unless it listens where others dial it.
    pub is_reachable: bool,
    latest: Latest,
    next_sample: Instant,
    top: Top,
}

#[derive(Debug)]
struct Sample {
    taken: Instant,
    health: Health,
    disk: DiskUse,
    top: Top,
    /// The newest, which names every member.
    charter: Arc<Charter>,
}

#[derive(Clone, Debug)]
struct Latest {
    charter: Arc<Charter>,
    sample: Arc<Mutex<Option<Arc<Sample>>>>,
}

impl Metrics {
    /// `None` unless the configuration asks for a monitor.
    pub fn serve(config: &Config, lost_reads: Counter) -> Result<Option<Metrics>, ServerError> {
        let Some(address) = &config.monitor else { return Ok(None) };
        // From 50 µs to 3.3 s.
        let histogram = || Histogram::new(exponential_buckets(50e-6, 2.0, 17));
        let (ticks, syncs) = (histogram(), histogram());
        let latest = Latest { charter: config.charter.clone(), sample: Arc::default() };

        let mut registry = Registry::with_prefix("ledgerline");
        registry.register("tick_seconds", "How long a tick takes, with its sync", ticks.clone());
        registry.register("sync_seconds", "How long a sync of the vote log takes", syncs.clone());
        registry.register("read_log_lost", "Reads that the read log left out", lost_reads);
        registry.register_collector(Box::new(latest.clone()));
        let (watched, listed) = (latest.clone(), latest.clone());
        Monitor::serve(address, registry, move || watched.is_ready(), move || listed.top())
            .map_err(|error| ServerError::Monitor(address.clone(), error))?;
        Ok(Some(Metrics {
            ticks,
            syncs,
            is_reachable: true,
            latest,
            next_sample: Instant::now(),
            top: Top::default(),
        }))
    }

    pub fn tick_ended(&mut self, began: Instant, replica: &mut Replica<impl Store>) {
        let now = Instant::now();
        self.ticks.observe((now - began).as_secs_f64());
        if now >= self.next_sample {
            self.next_sample = now + SAMPLE_EVERY;
            let (mut health, disk, charter) =
                (replica.health(), replica.disk_use(), replica.charter().clone());
            health.ready &= self.is_reachable;
            if self.top.is_due(now) {
                self.top.push(now, replica.take_contention(), disk.committed.clone());
            }
            let sample =
                Some(Arc::new(Sample { taken: now, health, disk, top: self.top.clone(), charter }));
            *self.latest.sample.lock() = sample;
        }
    }
}

impl Latest {
    fn get(&self) -> Option<Arc<Sample>> {
        self.sample.lock().clone()
    }

    fn is_ready(&self) -> bool {
        self.get().is_some_and(|sample| sample.taken.elapsed() < SAMPLE_LIFE && sample.health.ready)
    }

    fn top(&self) -> String {
        let top = match self.get() {
            Some(sample) => sample.top.to_json(&sample.charter),
            None => Top::default().to_json(&self.charter),
        };
        format!("{top:#}\n")
    }

    fn gauges(
        &self,
        sample: &Sample,
    ) -> impl IntoIterator<Item = (&'static str, &'static str, f64)> {
        let (Sample { health, disk, .. }, age) = (sample, sample.taken.elapsed());
        let lag = Timestamp::from(SystemTime::now()).since(self.charter.end_of(health.applied));
        [
            ("sample_age_seconds", "How long ago a tick gave these figures.", age.as_secs_f64()),
            ("seal_lag_seconds", "How long ago the applied epoch ended.", lag.as_secs_f64()),
            ("applied_epoch", "The newest sealed epoch in the store.", health.applied.0 as f64),
            ("transactions", "Transactions held in memory.", health.transactions as f64),
            ("undecided", "Transactions that are prepared and undecided.", health.undecided as f64),
            ("store_bytes", "What the store takes of the disk.", disk.store_bytes as f64),
            ("room_bytes", "What is left of the disk for new data.", disk.room_bytes as f64),
            ("contradictions", "Replicas proved to lie.", health.contradictions.len() as f64),
        ]
    }
}

impl Collector for Latest {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let sample = self.get();
        let current = sample.as_ref().map_or(Phase::Starting, |sample| sample.health.phase);
        let help = "1 for the phase that the replica is in.";
        let mut phases = encoder.encode_descriptor("phase", help, None, MetricType::Gauge)?;
        for (phase, name) in PHASES {
            phases.encode_family(&[("phase", name)])?.encode_gauge(&i64::from(phase == current))?;
        }
        let Some(sample) = sample else { return Ok(()) };
        let Sample { health, disk, charter, .. } = &*sample;
        for (name, help, value) in self.gauges(&sample) {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        encoder
            .encode_descriptor("verifications", "Signatures verified.", None, MetricType::Counter)?
            .encode_counter::<[(&str, &str); 0], _, u64>(&health.verifications, None)?;
        let help = "Starts of each seat of the shard, as this replica has seen them.";
        let mut starts =
            encoder.encode_descriptor("peer_starts", help, None, MetricType::Counter)?;
        for (seat, count) in health.peer_starts.iter().enumerate() {
            starts
                .encode_family(&[("seat", seat.to_string())])?
                .encode_counter::<[(&str, &str); 0], _, u64>(count, None)?;
        }
        let help = "The size of what each member has committed in this shard.";
        let mut committed =
            encoder.encode_descriptor("committed_bytes", help, None, MetricType::Counter)?;
        for (member, bytes) in &disk.committed {
            committed
                .encode_family(&[("member", name_of(charter, *member))])?
                .encode_counter::<[(&str, &str); 0], _, u64>(bytes, None)?;
        }
        let help = "Votes, and other notable events.";
        let mut events = encoder.encode_descriptor("events", help, None, MetricType::Counter)?;
        for (name, count) in &health.events {
            events
                .encode_family(&[("event", name.as_str())])?
                .encode_counter::<[(&str, &str); 0], _, u64>(count, None)?;
        }
        Ok(())
    }
}
