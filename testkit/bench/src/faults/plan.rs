//! Drawing a run's faults from its seed.

use std::fmt;
use std::mem::replace;
use std::time::Duration;

use clap::ValueEnum;
use ledgerline_protocol::{ReplicaId, ShardId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

/// About how often a fault begins.
const GAP_US: u64 = 3_000_000;

/// The run's length divided by this is when a region is lost.
pub(crate) const REGION_LOST_AFTER: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// Kill a replica, and start it again.
    Kill,
    /// Freeze a replica for a while.
    Pause,
    /// Cut a replica off from the other replicas, from the members, or from both.
    Partition,
    /// Restart a replica with an empty disk.
    Wipe,
    /// Restart a replica with a copy of its disk that is several seconds old.
    Rollback,
    /// Restart a replica with bytes changed in its log, its store, or both.
    Corrupt,
    /// Kill every replica at once, and start them again.
    RestartAll,
    /// Kill three replicas of one shard, and start them again.
    QuorumLoss,
    /// Freeze every replica of the last region, from a tenth of the way through the run to its end.
    LoseRegion,
    /// Kill one replica in every shard at once, and start them again.
    KillEach,
    /// Like `kill-each`, but once, from a tenth of the way through the run until half way.
    LoseEach,
    /// Freeze one replica in every shard at once, for a while.
    PauseEach,
    /// Delay by 200 ms all that one replica in every shard sends, for a while.
    SlowEach,
    /// Restart every replica, one seat of every shard at a time, as for an upgrade.
    RollingRestart,
    /// Make every kind of change to the charter, ending with the replacement of every liar.
    Amend,
    /// Split one shard, once. If it has a liar, so has its child.
    Split,
    /// Stop every replica and generator at random for half of the time, from a tenth of the way through the run.
    Noise,
}

impl FaultKind {
    /// Whether it works by a [`Severable`](super::Severable) around each honest replica.
    pub(crate) fn needs_a_switch(self) -> bool {
        matches!(self, FaultKind::Partition | FaultKind::SlowEach)
    }

    pub(crate) fn strikes_one_of_each_shard(self) -> bool {
        use FaultKind::*;
        matches!(self, KillEach | LoseEach | PauseEach | SlowEach)
    }

    pub(crate) fn costs_a_quorum(self) -> bool {
        matches!(self, FaultKind::RestartAll | FaultKind::QuorumLoss | FaultKind::LoseRegion)
    }

    pub(crate) fn strikes_every_shard(self) -> bool {
        use FaultKind::*;
        self.strikes_one_of_each_shard()
            || matches!(self, RestartAll | LoseRegion | RollingRestart | Amend | Split | Noise)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().ok_or(fmt::Error)?.get_name().fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fault {
    pub kind: FaultKind,
    pub due_us: u64,
    /// Honest replicas of one shard. Most faults need only the first.
    pub victims: [ReplicaId; 3],
    /// How long it lasts, or for a rollback how old the copy is.
    pub length: Duration,
    /// Decides its details.
    pub seed: u64,
}

/// Takes the kinds in turn, and the shards too, so that each comes up before any does twice.
/// Faults begin in the first three quarters of the run, so that recovery is under load as well.
pub(crate) fn plan(
    kinds: &[FaultKind],
    shards: impl Iterator<Item = ShardId>,
    is_liar: impl Fn(ReplicaId) -> bool,
    duration_us: u64,
    seed: u64,
) -> Vec<Fault> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let (mut kinds, mut shards) = (kinds.to_vec(), Vec::from_iter(shards));
    kinds.shuffle(&mut random);
    shards.shuffle(&mut random);
    let (first_us, span_us) = (duration_us / 10, duration_us * 65 / 100);
    let count = (span_us / GAP_US).max(kinds.len() as u64);
    let turns = (0..count).zip(kinds.into_iter().cycle()).zip(shards.into_iter().cycle());
    let fault = |((turn, kind), shard): ((u64, FaultKind), ShardId)| {
        let mut honest: Vec<_> = shard.replicas().filter(|replica| !is_liar(*replica)).collect();
        honest.shuffle(&mut random);
        let length_ms = match kind {
            FaultKind::RestartAll => 0..1_000,
            FaultKind::Rollback | FaultKind::QuorumLoss => 3_000..5_000,
            _ => 1_000..4_000,
        };
        let mut due_us = first_us + (turn * span_us + random.random_range(0..=span_us / 2)) / count;
        let mut length = Duration::from_millis(random.random_range(length_ms));
        if kind == FaultKind::LoseRegion {
            due_us = duration_us / REGION_LOST_AFTER;
            length = Duration::from_micros(duration_us - due_us);
        } else if kind == FaultKind::Noise {
            (due_us, length) = (first_us, Duration::from_micros(duration_us - first_us));
        } else if kind == FaultKind::LoseEach {
            due_us = first_us;
            length = Duration::from_micros(duration_us / 2 - due_us);
        }
        Fault {
            kind,
            due_us,
            victims: [honest[0], honest[1], honest[2]],
            length,
            seed: random.random(),
        }
    };
    let mut faults = Vec::from_iter(turns.map(fault));
    faults.sort_by_key(|fault| fault.due_us);
    for once in [FaultKind::LoseEach, FaultKind::Split, FaultKind::Noise] {
        let mut has_come = false;
        faults.retain(|it| it.kind != once || !replace(&mut has_come, true));
    }
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drawn(kinds: &[FaultKind], seconds: u64, seed: u64) -> Vec<Fault> {
        let is_liar = |replica: ReplicaId| replica.seat.index() == 2;
        plan(kinds, (0..16).map(ShardId), is_liar, seconds * 1_000_000, seed)
    }

    #[test]
    fn every_kind_comes_up_under_load_and_strikes_honest_replicas() {
        let kinds = FaultKind::value_variants();
        for (seconds, seed) in [(1, 1), (30, 2), (600, 3)] {
            let faults = drawn(kinds, seconds, seed);
            assert!(kinds.iter().all(|kind| faults.iter().any(|fault| fault.kind == *kind)));
            assert!(faults.is_sorted_by_key(|fault| fault.due_us));
            for Fault { due_us, victims: [first, second, third], .. } in faults {
                assert!(due_us < seconds * 750_000);
                assert!(first != second && first.shard == second.shard);
                assert!([first, second, third].iter().all(|it| it.seat.index() != 2));
            }
        }
    }

    #[test]
    fn the_seed_decides() {
        let kill = |seed| drawn(&[FaultKind::Kill], 30, seed);
        assert_eq!(kill(1), kill(1));
        assert_ne!(kill(1), kill(2));
        assert_eq!(drawn(&[], 30, 1), []);
    }
}
