//! How often each rare path was reached. A check that no run ever reaches proves nothing.

use std::collections::BTreeMap;

use ledgerline_protocol::Statement;
use ledgerline_replica::Event;

use super::plan::OUTAGES_FROM;
use super::{FIRST_GROWING_SEED, FIRST_SPLITTING_SEED};
use crate::World;

macro_rules! paths {
    ($($path:ident $name:literal,)*) => {
        /// What the simulator does or sees. The replica counts its own [`Event`]s.
        #[derive(Clone, Copy)]
        pub enum Path { $($path,)* }

        impl Path {
            const NAMES: &[&str] = &[$($name,)*];
        }
    };
}

paths! {
    FastCommit "client: saved in round 0",
    SlowCommit "client: saved in a later round",
    Abort "client: aborted",
    UnknownResolved "client: unknown, and resolved later",
    CheckPassed "client: reads confirmed without a vote",
    SealedCheckPassed "client: a check of sealed records passed",
    PausedCheckPassed "client: a counter read at a pause",
    CheckStale "client: a check found a read stale",
    CheckGaveWay "client: a check gave way to a vote",
    SnapshotRead "client: snapshot read",
    FeedRead "client: page of a feed",
    CharterProposed "client: change to the charter",
    LevelRaised "client: the level was raised",
    RegionOpened "client: a region was opened",
    ShardSplit "client: a shard was split",
    ListedAfterASplit "client: an index was listed after a split",
    HostileTransaction "attack: hostile transaction",
    Cheat "attack: transaction that breaks the rules",
    Scheme "attack: attacker's move",
    SecretCommit "attack: commit kept secret",
    ForgottenCommit "attack: a secret commit's voters forget, and are shown a rival",
    ForgottenNo "attack: a no voter forgets, and is shown a certificate of yes",
    ForgottenReader "attack: a reader's clearer forgets, and is shown an earlier write",
    StrangersNo "attack: a no from a shard that is not touched",
    LoneWitness "attack: decision that only one replica is told of",
    SuccessorsFirstMoment "attack: a successor is needed to decide what it is fenced for",
    StampFlood "attack: a liar votes on thousands of made-up stamps",
    Mutation "attack: run with mutated messages",
    ReplacedBesideTraitor "attack: silence as a healthy peer is replaced",
    Liar "attack: shard with a liar",
    Twins "attack: shard with twins",
    Sleeper "attack: shard with a leaked key",
    Crash "fault: crash",
    CrashWhileSyncing "fault: crash between append and sync",
    Blackout "fault: all crash at once",
    DownThroughABirth "fault: a replica is down while a shard is added",
    Pause "fault: pause",
    Partition "fault: partition",
    OneWayPartition "fault: one-way partition",
    Censorship "fault: one kind of message lost",
    SealsHeldUp "fault: reports lost, so that seals are held up",
    QuorumLoss "fault: quorum lost",
    WildClockSeat "fault: shard with an unreliable clock",
    InterruptedRebuild "fault: rebuild interrupted",
    WildClock "fault: clock set wildly wrong",
    Wipe "fault: wipe",
    RollBack "fault: rollback by up to 2 s",
    RollBackFar "fault: rollback to any earlier disk",
    Copy "fault: two running copies of one replica",
    DisksInTurn "fault: a disk fails as soon as the last is back",
    RestartBesideALoss "fault: restarts beside a lost disk and a silent traitor",
    RestartDuringARotation "fault: restarts during a rotation, beside a silent traitor",
    StormThroughARotation "fault: a storm of restarts and bad disks through a rotation",
    TwoLossesDuringARotation "fault: a power cut during a rotation, which costs two disks",
    LossDuringTwoRotations "fault: a lost disk, and two rotations in quick succession",
    RollBackDuringARotation "fault: rollback during a rotation, which the traitor denies",
    ThreeDisksLost "fault: three disks lost, and a revival",
    RevivalForced "fault: a revival forced past two witnesses that lag",
    DamagedLog "fault: damaged log",
    DamagedStore "fault: damaged store",
    CorruptStore "fault: silently corrupt store",
    OldRows "fault: the traitor and one more serve old rows",
    LastingOutage "fault: a liar and an outage together",
    FourDecided "seen: four decided and sealed everything",
    RoundTwo "seen: ack of round 2",
    RoundThree "seen: ack of round 3",
    RoundFive "seen: ack of round 5 or later",
}

/// What a run with a liar and an outage together never draws.
const NOT_BESIDE_AN_OUTAGE: [Path; 18] = [
    Path::LevelRaised,
    Path::Twins,
    Path::ReplacedBesideTraitor,
    Path::Blackout,
    Path::CrashWhileSyncing,
    Path::QuorumLoss,
    Path::WildClockSeat,
    Path::WildClock,
    Path::RollBack,
    Path::RollBackFar,
    Path::Copy,
    Path::DisksInTurn,
    Path::DamagedLog,
    Path::DamagedStore,
    Path::CorruptStore,
    Path::OldRows,
    Path::TwoLossesDuringARotation,
    Path::LossDuringTwoRotations,
];

/// What only the runs that add shards draw, and all that is asked of them.
const OF_GROWTH: [Path; 2] = [Path::RegionOpened, Path::DownThroughABirth];

/// A count for every path, reached or not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Default for Coverage {
    fn default() -> Self {
        let names = Event::ALL.iter().map(|event| event.name()).chain(Path::NAMES.iter().copied());
        Coverage(names.map(|name| (name, 0)).collect())
    }
}

impl Coverage {
    pub(super) fn add(&mut self, path: Path) {
        *self.0.entry(Path::NAMES[path as usize]).or_default() += 1;
    }

    /// Counts what the honest replicas have been through.
    pub(super) fn add_world(&mut self, world: &World) {
        for replica in world.charter().replicas().filter(|replica| !world.is_faulty(*replica)) {
            for &event in Event::ALL {
                *self.0.entry(event.name()).or_default() += world.count(replica, event);
            }
            for signed in world.statements(replica) {
                match signed.statement {
                    Statement::Ack { round: 2, .. } => self.add(Path::RoundTwo),
                    Statement::Ack { round: 3, .. } => self.add(Path::RoundThree),
                    Statement::Ack { round: 5.., .. } => self.add(Path::RoundFive),
                    _ => {}
                }
            }
        }
    }

    pub fn merge(&mut self, other: &Coverage) {
        other.counts().for_each(|(name, count)| *self.0.entry(name).or_default() += count);
    }

    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(name, count)| (*name, *count))
    }

    /// The paths that the seeds from `first_seed` on can reach, and have not.
    pub fn unreached(&self, first_seed: u64) -> Vec<&'static str> {
        let first_seed = first_seed % super::FIRST_LEVEL_3_SEED;
        let undrawn = NOT_BESIDE_AN_OUTAGE.map(|path| Path::NAMES[path as usize]);
        let of_growth = OF_GROWTH.map(|path| Path::NAMES[path as usize]);
        let [split, listed] =
            [Path::ShardSplit, Path::ListedAfterASplit].map(|path| Path::NAMES[path as usize]);
        let of_splits = [split, listed, Event::Swept.name()];
        let is_drawn = |name: &&str| match first_seed {
            // No run's load fills a member's room or quota. The scripts of `exhaustion.rs` and `backlogs.rs` do.
            _ if [Event::PartRefused, Event::PartQueued].map(Event::name).contains(name) => false,
            _ if of_splits.contains(name) => first_seed >= FIRST_SPLITTING_SEED,
            FIRST_GROWING_SEED.. => of_growth.contains(name),
            OUTAGES_FROM.. => !undrawn.contains(name) && !of_growth.contains(name),
            _ => !of_growth.contains(name),
        };
        self.counts()
            .filter(|(_, count)| *count == 0)
            .map(|(name, _)| name)
            .filter(is_drawn)
            .collect()
    }
}
