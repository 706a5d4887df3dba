//! Spreading a client's calls over the threads of its runtime.
//!
//! A **lane** is a driver with connections of its own. Calls in one lane share their writes and their signed
//! roots, so a client uses only as many lanes as its rate needs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{SecretKey, ShardId, Timestamp};
use parking_lot::Mutex;

use super::chain::SharedChain;
use super::clock::Clock;
use super::handle::Handle;
use crate::error::Error;
use crate::time::now;

/// Each takes one of the connections that a replica allows a member.
const MOST_LANES: usize = 8;

/// A lane is given so many calls in a period, which take about half of a core, before another is used.
const CALLS_PER_LANE: usize = 500;
const PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct Lanes {
    drivers: Vec<Handle>,
    shards: Vec<ShardId>,
    runtime: tokio::runtime::Handle,
    usage: Arc<Mutex<Usage>>,
}

#[derive(Default)]
struct Usage {
    period: u128,
    /// In this period, and in the one before.
    calls: [usize; 2],
    /// The last lane that has been told to dial, and the last that is ready for calls.
    dialled: usize,
    ready: usize,
}

impl Usage {
    /// Counts a call, and returns the last lane that the present rate needs.
    fn count(&mut self, now: Timestamp) -> usize {
        let period = u128::from(now.0) / PERIOD.as_micros();
        if period > self.period {
            self.calls = [0, if period == self.period + 1 { self.calls[0] } else { 0 }];
            self.period = period;
        }
        self.calls[0] += 1;
        self.calls[0].max(self.calls[1]) / CALLS_PER_LANE
    }
}

impl Lanes {
    /// Starts a driver for each thread of the current runtime. None dials before it is needed.
    pub fn spawn(
        chain: &Arc<SharedChain>,
        clock: &Arc<Clock>,
        key: &SecretKey,
    ) -> Result<Lanes, Error> {
        let runtime = tokio::runtime::Handle::current();
        let lanes = 0..runtime.metrics().num_workers().min(MOST_LANES);
        let drivers = lanes.map(|_| Handle::spawn(chain, clock, key)).collect::<Result<_, _>>()?;
        Ok(Lanes {
            drivers,
            shards: chain.newest().shards().collect(),
            runtime,
            usage: Arc::default(),
        })
    }

    pub fn all(&self) -> &[Handle] {
        &self.drivers
    }

    /// The driver for a new call.
    pub fn choose(&self) -> &Handle {
        let mut usage = self.usage.lock();
        let needed = usage.count(now()).min(self.drivers.len() - 1);
        if needed > usage.ready && usage.dialled == usage.ready {
            usage.dialled += 1;
            let driver = self.drivers[usage.dialled].clone();
            self.runtime.spawn(open(driver, self.shards.clone(), self.usage.clone()));
        }
        &self.drivers[usage.calls[0] % (1 + needed.min(usage.ready))]
    }
}

/// Dials every shard before the lane gets a call. It gets none while replicas turn it away, as they do if
/// the member has too many connections.
async fn open(driver: Handle, shards: Vec<ShardId>, usage: Arc<Mutex<Usage>>) {
    let greet = |shard: ShardId| {
        FuturesUnordered::from_iter(shard.replicas().map(|it| driver.health(it)))
            .take(OVERLAP)
            .count()
    };
    join_all(shards.into_iter().map(greet)).await;
    let is_welcome = driver.check_welcome().await.is_ok();
    let mut usage = usage.lock();
    usage.ready += usize::from(is_welcome);
    usage.dialled = usage.ready;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_follow_the_rate_up_and_down() {
        let (mut usage, mut now) = (Usage::default(), Timestamp::default());
        let mut lanes_at = |per_s: u32| {
            let call = |_, _| {
                now = now + Duration::from_secs(1) / per_s;
                1 + usage.count(now)
            };
            (0..per_s).fold(0, call)
        };
        assert_eq!([100, 1_600, 5_000, 12_500, 100].map(&mut lanes_at), [1, 1, 3, 7, 1]);
    }
}
