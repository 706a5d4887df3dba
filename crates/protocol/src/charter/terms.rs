//! A charter as it is written down and signed, before anything has been checked.

use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Birth, Level, Split};
use crate::encoding::at_most;
use crate::limits::SHARDS;
use crate::lists::CHARTER_ENTRIES;
use crate::quorum::REPLICAS;
use crate::{
    ConsortiumId, Digest, Epoch, ExchangeKey, Hasher, PublicKey, SecretKey, TableTerms, Timestamp,
};

/// The role of the member that loads what was saved from another consortium.
pub const LOADER: &str = "loader";

/// A charter as it is written down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub consortium: ConsortiumId,
    pub version: u32,
    /// How many voters must sign the next version.
    pub threshold: u16,
    /// Names of the members who may sign it. If there are none, all may who are not expelled. It takes level 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voters: Vec<String>,
    /// Names of members whose keys no longer count. They stay listed, so that no one's number changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expelled: Vec<String>,
    /// Names of members that are settling what they have open before they leave.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub running_off: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succeeds: Option<Succession>,
    /// Which formats everyone uses.
    #[serde(default, skip_serializing_if = "Level::is_first")]
    pub level: Level,
    /// One for each shard after the founding ones, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub births: Vec<Birth>,
    /// Which of those shards took half of another's keys, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<Split>,
    /// Whether another consortium's records are still being loaded. A [`LOADER`] may then create any member's
    /// idempotency keys, and text that does not fit a table's optional fields is stored as all body.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loading: bool,
    /// When epoch 1 begins.
    pub founded: Timestamp,
    pub timing: Timing,
    pub tables: Vec<TableTerms>,
    pub shards: Vec<ShardTerms>,
    pub members: Vec<MemberTerms>,
}

/// One byte of the encoding says which of the optional clauses follow. A clause that is absent takes no
/// room, so adding one here changes the bytes and the digest of no charter that has been signed.
const HAS_SUCCESSION: u8 = 1;
const HAS_RUNNING_OFF: u8 = 2;
const HAS_LEVEL: u8 = 4;
const HAS_BIRTHS: u8 = 8;
const HAS_SPLITS: u8 = 16;
const IS_LOADING: u8 = 32;
const HAS_VOTERS: u8 = 64;
const CLAUSES: u8 = HAS_SUCCESSION
    | HAS_RUNNING_OFF
    | HAS_LEVEL
    | HAS_BIRTHS
    | HAS_SPLITS
    | IS_LOADING
    | HAS_VOTERS;

/// Reads a clause if it `is_present`. One that then says nothing would give the same terms two encodings.
fn clause<T: Default + PartialEq>(
    is_present: bool,
    read: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let clause = if is_present { read()? } else { T::default() };
    let is_canonical = is_present == (clause != T::default());
    is_canonical.then_some(clause).ok_or(io::ErrorKind::InvalidData.into())
}

impl BorshSerialize for Terms {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Terms {
            consortium,
            version,
            threshold,
            voters,
            expelled,
            running_off,
            succeeds,
            level,
            births,
            splits,
            loading,
            founded,
            timing,
            tables,
            shards,
            members,
        } = self;
        let running_off = Some(running_off).filter(|names| !names.is_empty());
        let level = Some(level).filter(|level| !level.is_first());
        let births = Some(births).filter(|births| !births.is_empty());
        let splits = Some(splits).filter(|splits| !splits.is_empty());
        let voters = Some(voters).filter(|names| !names.is_empty());
        let present = succeeds.map_or(0, |_| HAS_SUCCESSION)
            | running_off.map_or(0, |_| HAS_RUNNING_OFF)
            | level.map_or(0, |_| HAS_LEVEL)
            | births.map_or(0, |_| HAS_BIRTHS)
            | splits.map_or(0, |_| HAS_SPLITS)
            | voters.map_or(0, |_| HAS_VOTERS)
            | if *loading { IS_LOADING } else { 0 };
        borsh::to_writer(&mut *writer, &(consortium, version, threshold, expelled, present))?;
        succeeds.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))?;
        running_off.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))?;
        level.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))?;
        births.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))?;
        splits.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))?;
        voters.iter().try_for_each(|it| borsh::to_writer(&mut *writer, it))?;
        borsh::to_writer(writer, &(founded, timing, tables, shards, members))
    }
}

impl BorshDeserialize for Terms {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Terms> {
        let (consortium, version, threshold) = BorshDeserialize::deserialize_reader(reader)?;
        let expelled = at_most::<CHARTER_ENTRIES, _>(reader)?;
        let present = u8::deserialize_reader(reader)?;
        if present & !CLAUSES != 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let has = |clause: u8| present & clause != 0;
        let succeeds =
            clause(has(HAS_SUCCESSION), || Succession::deserialize_reader(reader).map(Some))?;
        let running_off = clause(has(HAS_RUNNING_OFF), || at_most::<CHARTER_ENTRIES, _>(reader))?;
        let level = clause(has(HAS_LEVEL), || Level::deserialize_reader(reader))?;
        let births = clause(has(HAS_BIRTHS), || at_most::<SHARDS, _>(reader))?;
        let splits = clause(has(HAS_SPLITS), || at_most::<SHARDS, _>(reader))?;
        let voters = clause(has(HAS_VOTERS), || at_most::<CHARTER_ENTRIES, _>(reader))?;
        let (founded, timing) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Terms {
            consortium,
            version,
            threshold,
            voters,
            expelled,
            running_off,
            succeeds,
            level,
            births,
            splits,
            loading: has(IS_LOADING),
            founded,
            timing,
            tables: at_most::<CHARTER_ENTRIES, _>(reader)?,
            shards: at_most::<SHARDS, _>(reader)?,
            members: at_most::<CHARTER_ENTRIES, _>(reader)?,
        })
    }
}

/// Where any charter but the founding one stands in the chain.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    /// The [`digest`](Terms::digest) of the version before.
    pub digest: Digest,
    /// The first epoch that it governs.
    pub from: Epoch,
}

impl Terms {
    /// A first version that a majority of its members can change. It has no tables yet, the default
    /// timing, and is founded at time zero.
    pub fn founding(
        consortium: ConsortiumId,
        shards: Vec<ShardTerms>,
        members: Vec<MemberTerms>,
    ) -> Terms {
        Terms {
            consortium,
            version: 1,
            threshold: (members.len() / 2 + 1) as u16,
            voters: Vec::new(),
            expelled: Vec::new(),
            running_off: Vec::new(),
            succeeds: None,
            level: Level::FIRST,
            births: Vec::new(),
            splits: Vec::new(),
            loading: false,
            founded: Timestamp(0),
            timing: Timing::default(),
            tables: Vec::new(),
            shards,
            members,
        }
    }

    pub fn digest(&self) -> Digest {
        Hasher::new("charter").with(self).finish()
    }

    /// The first timestamp that these terms would govern.
    pub fn begins(&self) -> Timestamp {
        self.succeeds.map(|succession| self.end_of(succession.from - 1)).unwrap_or_default()
    }

    pub(super) fn end_of(&self, epoch: Epoch) -> Timestamp {
        self.founded + Duration::from_millis(epoch.0.saturating_mul(self.timing.epoch_ms.into()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberTerms {
    pub name: String,
    pub role: String,
    pub key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardTerms {
    pub region: String,
    pub replicas: [ReplicaTerms; REPLICAS],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaTerms {
    /// The name of the member that runs it.
    pub operator: String,
    pub key: PublicKey,
    /// What the keys of its MACs come from. It changes when `key` does, and only then.
    pub exchange_key: ExchangeKey,
    /// `host:port`.
    pub address: String,
}

impl ReplicaTerms {
    /// Gives the seat to the holder of `secret`.
    pub fn rekey(&mut self, secret: &SecretKey) {
        (self.key, self.exchange_key) = (secret.public(), secret.exchange_key());
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    pub epoch_ms: u32,
    /// How long after its end an epoch is closed.
    pub close_after_ms: u32,
    /// How long after its `ts` only the author can have a transaction aborted.
    pub grace_ms: u32,
    /// How far apart honest clocks may be.
    pub skew_ms: u32,
    /// For how many epochs a seal, and the headers under it, are kept.
    pub retention_epochs: u32,
}

impl Default for Timing {
    fn default() -> Self {
        Timing {
            epoch_ms: 1_000,
            close_after_ms: 2_000,
            grace_ms: 200,
            skew_ms: 250,
            retention_epochs: 6 * 3_600,
        }
    }
}

impl Timing {
    pub fn epoch(&self) -> Duration {
        Duration::from_millis(self.epoch_ms.into())
    }

    pub fn close_after(&self) -> Duration {
        Duration::from_millis(self.close_after_ms.into())
    }

    /// For how long after its end an epoch can take new parts, by the replicas' own clocks, when slow links keep it from
    /// closing. It is no less than a call's default timeout, so it turns away no part that such a call still waits for.
    pub fn open_at_most(&self) -> Duration {
        self.close_after().max(Duration::from_secs(5))
    }

    pub fn grace(&self) -> Duration {
        Duration::from_millis(self.grace_ms.into())
    }

    pub fn skew(&self) -> Duration {
        Duration::from_millis(self.skew_ms.into())
    }

    /// How far ahead of a replica's clock a `ts` may be: the skew, and as much again for aiming.
    pub fn horizon(&self) -> Duration {
        2 * self.skew()
    }
}
