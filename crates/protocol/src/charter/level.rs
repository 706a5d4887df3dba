//! Levels: which formats a consortium uses, and which a build speaks.
//!
//! At any one level, all builds that speak it say and store exactly the same. So nothing is negotiated:
//! code asks [`Charter::level_at`] about the time that a statement or a row is about.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Charter;
use crate::Timestamp;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Level(pub u16);

impl Level {
    /// That of a charter which names none.
    pub const FIRST: Level = Level(1);

    /// Only members have credit. Text that was stored as a body never counts as fields. A transaction's idempotency
    /// record is not among its [`PART_KEYS`](crate::limits::PART_KEYS) or other items, and tells creates from puts. A charter may be
    /// [`loading`](crate::Terms::loading). A scan may be [unfinished](crate::Answer::Unfinished).
    pub const SECOND: Level = Level(2);

    /// What it adds is listed in `docs/operate/rolling-upgrades.md`.
    pub const THIRD: Level = Level(3);

    /// What it adds is listed there too.
    pub const FOURTH: Level = Level(4);

    /// Stands for the next level in tests, and is in no release's [`Levels::BUILT`]. It cuts the history
    /// into other slices, which changes the stored rows, the pages that peers compare, and the signed reports.
    #[doc(hidden)]
    pub const TRIAL: Level = Level(9_999);

    pub fn is_first(&self) -> bool {
        *self == Level::FIRST
    }
}

impl Default for Level {
    fn default() -> Level {
        Level::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "level {}", self.0)
    }
}

/// The levels that a build speaks, both ends included.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Levels {
    pub oldest: Level,
    pub newest: Level,
}

impl Levels {
    /// Those of this build.
    pub const BUILT: Levels = Levels { oldest: Level::FIRST, newest: Level::FOURTH };

    /// Those of this build while a test has it play the next one.
    #[doc(hidden)]
    pub const WITH_TRIAL: Levels = Levels { newest: Level::TRIAL, ..Levels::BUILT };

    /// Those of this build while a test has it store data at level 1.
    #[doc(hidden)]
    pub const ONLY_FIRST: Levels = Levels { oldest: Level::FIRST, newest: Level::FIRST };

    pub fn contains(self, level: Level) -> bool {
        (self.oldest..=self.newest).contains(&level)
    }

    pub fn require(self, level: Level) -> Result<(), UnknownLevel> {
        self.contains(level).then_some(()).ok_or(UnknownLevel { level, spoken: self })
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => self.newest.fmt(formatter),
            false => write!(formatter, "levels {} to {}", self.oldest.0, self.newest.0),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error("this build speaks only {spoken}, so upgrade it to one that speaks {level}")]
pub struct UnknownLevel {
    pub level: Level,
    pub spoken: Levels,
}

impl Charter {
    /// That of this version, which may not govern yet. No earlier version has a higher one.
    pub fn level(&self) -> Level {
        self.terms.level
    }

    pub fn level_at(&self, ts: Timestamp) -> Level {
        self.at(ts).level()
    }
}
