//! A noisy machine: each process stands still for half of the time, in spells of its own.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

/// How long a process runs, and how long it is then stopped.
const SPELL_MS: Range<u64> = 20..200;

/// The process goes on when this is dropped.
struct Stopped(Pid);

impl Drop for Stopped {
    fn drop(&mut self) {
        _ = kill_process(self.0, Signal::CONT);
    }
}

pub(super) async fn disturb(processes: &[u32], length: Duration, seed: u64) -> Result<()> {
    let each = (0..).zip(processes).map(|(number, pid)| stop_and_go(*pid, seed ^ number));
    timeout(length, try_join_all(each)).await.map_or(Ok(()), |failed| failed.map(drop))
}

/// Returns only if it fails.
async fn stop_and_go(pid: u32, seed: u64) -> Result<()> {
    let pid = Pid::from_raw(pid.try_into()?).context("no process has the id 0")?;
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut spell = || sleep(Duration::from_millis(random.random_range(SPELL_MS)));
    loop {
        spell().await;
        kill_process(pid, Signal::STOP).context("cannot stop a process")?;
        let _stopped = Stopped(pid);
        spell().await;
    }
}
