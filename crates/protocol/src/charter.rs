//! The consortium's configuration: members, shards, tables and timing.

mod chain;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ed25519::KnownKeys;
use crate::quorum::REPLICAS;
use crate::table::{Location, Segments, Table};
use crate::{
    Amendment, ConsortiumId, Digest, Epoch, Hasher, Key, KeyRange, MemberId, Party, PublicKey,
    ReplicaId, Scope, ShardId, TableId, TableTerms, Timestamp, Violation, limits,
};

/// A charter as it is written down.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub consortium: ConsortiumId,
    pub version: u32,
    /// How many members must sign the next version.
    pub threshold: u16,
    /// Names of members whose keys no longer count. They stay listed, so that no one's number changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expelled: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succeeds: Option<Succession>,
    /// When epoch 1 begins.
    pub founded: Timestamp,
    pub timing: Timing,
    pub tables: Vec<TableTerms>,
    pub shards: Vec<ShardTerms>,
    pub members: Vec<MemberTerms>,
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
            expelled: Vec::new(),
            succeeds: None,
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

    fn end_of(&self, epoch: Epoch) -> Timestamp {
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
    /// `host:port`.
    pub address: String,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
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

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    #[error("the charter is not well-formed: {0}")]
    Syntax(String),
    #[error("the charter must have 1 to 65535 {0}")]
    Count(&'static str),
    #[error("\"{0}\" is not a name: use letters, digits, '-', '_' and '.'")]
    Name(String),
    #[error("the charter uses the name \"{0}\" twice")]
    RepeatedName(String),
    #[error("the key of {0} is also someone else's")]
    RepeatedKey(String),
    #[error("the key of {0} is one that anyone can sign for")]
    WeakKey(String),
    #[error("replica {0} is run by \"{1}\", who is not a member")]
    UnknownOperator(ReplicaId, String),
    #[error("{1} has two seats in shard {0}, so one dishonest member would be two faults")]
    TwoSeats(u16, String),
    #[error("table {0}: {1}")]
    Table(String, String),
    #[error("the charter's timing needs every entry above 0, and the grace below close_after_ms")]
    Timing,
    #[error("the threshold must be at least 1, and no more than the members that are not expelled")]
    Threshold,
    #[error("\"{0}\" is expelled, but is not listed as a member")]
    UnknownExpelled(String),
    #[error("these terms succeed another charter, and count only as a link of its chain")]
    NotFounding,
    #[error("it does not name the charter in force as its predecessor")]
    Superseded,
    #[error("a new charter must {0}")]
    Succession(&'static str),
    #[error("the signature under key {0} is bad, is repeated, or is not a member's")]
    Endorsement(String),
    #[error("{signed} members have signed, and it takes {needed}")]
    TooFewSignatures { signed: usize, needed: usize },
    #[error("its first epoch is past, too near, or too far off")]
    Notice,
    #[error("nothing proves that the change was committed")]
    Uncommitted,
}

/// [`Terms`] that have been checked and indexed, with the verified chain of those before them.
///
/// Members, tables and shards keep their numbers and keys their places from version to version, so
/// the newest serves to locate anything. For who may do what, ask the one [`at`](Self::at) a time.
#[derive(Debug)]
pub struct Charter {
    terms: Terms,
    begins: Timestamp,
    origin: Option<Box<(Arc<Charter>, Amendment)>>,
    tables: Vec<Table>,
    shards: Vec<ShardId>,
    regions: Vec<(String, Vec<ShardId>)>,
    members: HashMap<String, MemberId>,
    expelled: Vec<bool>,
    parties: HashMap<PublicKey, Party>,
    replica_keys: OnceLock<Arc<KnownKeys>>,
}

pub(crate) fn is_name(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.".contains(&b))
}

impl Charter {
    /// A founding charter. Later ones come only from [`amended`](Self::amended).
    pub fn new(terms: Terms) -> Result<Charter, CharterError> {
        if terms.succeeds.is_some() {
            Err(CharterError::NotFounding)
        } else {
            Charter::index(terms)
        }
    }

    fn index(terms: Terms) -> Result<Charter, CharterError> {
        let counts = [("members", terms.members.len()), ("shards", terms.shards.len())];
        for (what, count) in counts.into_iter().chain([("tables", terms.tables.len() + 1)]) {
            if !(1..=usize::from(u16::MAX)).contains(&count) {
                return Err(CharterError::Count(what));
            }
        }
        let Timing { epoch_ms, close_after_ms, grace_ms, skew_ms, retention_epochs } = terms.timing;
        if [epoch_ms, grace_ms, skew_ms, retention_epochs].contains(&0)
            || grace_ms >= close_after_ms
        {
            return Err(CharterError::Timing);
        }
        let (tables, shards, regions, members, parties, replica_keys) = Default::default();
        let mut charter = Charter {
            terms: terms.clone(),
            begins: terms.begins(),
            origin: None,
            expelled: vec![false; terms.members.len()],
            tables,
            shards,
            regions,
            members,
            parties,
            replica_keys,
        };
        for (number, member) in terms.members.iter().enumerate() {
            charter.add_member(MemberId(number as u16), member)?;
        }
        terms.expelled.iter().try_for_each(|name| charter.expel(name))?;
        if !(1..=charter.parties.len()).contains(&terms.threshold.into()) {
            return Err(CharterError::Threshold);
        }
        for (number, shard) in terms.shards.iter().enumerate() {
            charter.add_shard(ShardId(number as u16), shard)?;
        }
        for table in [TableTerms::idempotency()].iter().chain(&terms.tables) {
            charter.add_table(table)?;
        }
        Ok(charter)
    }

    fn add_member(&mut self, id: MemberId, member: &MemberTerms) -> Result<(), CharterError> {
        if let Some(bad) = [&member.name, &member.role].into_iter().find(|name| !is_name(name)) {
            return Err(CharterError::Name(bad.clone()));
        }
        if self.members.insert(member.name.clone(), id).is_some() {
            return Err(CharterError::RepeatedName(member.name.clone()));
        }
        self.add_key(member.key, Party::Member(id), &member.name)
    }

    fn expel(&mut self, name: &str) -> Result<(), CharterError> {
        let member = self.member_named(name).ok_or(CharterError::UnknownExpelled(name.into()))?;
        self.expelled[usize::from(member.0)] = true;
        self.parties.remove(&self.terms.members[usize::from(member.0)].key);
        Ok(())
    }

    fn add_key(&mut self, key: PublicKey, party: Party, name: &str) -> Result<(), CharterError> {
        if key.is_weak() {
            return Err(CharterError::WeakKey(name.to_owned()));
        }
        match self.parties.insert(key, party) {
            Some(_) => Err(CharterError::RepeatedKey(name.to_owned())),
            None => Ok(()),
        }
    }

    fn add_shard(&mut self, id: ShardId, shard: &ShardTerms) -> Result<(), CharterError> {
        if !is_name(&shard.region) {
            return Err(CharterError::Name(shard.region.clone()));
        }
        let mut operators = HashSet::new();
        for (replica, ReplicaTerms { operator, key, .. }) in id.replicas().zip(&shard.replicas) {
            if self
                .member_named(operator)
                .and_then(|member| self.in_good_standing(member))
                .is_none()
            {
                return Err(CharterError::UnknownOperator(replica, operator.clone()));
            }
            if !operators.insert(operator) {
                return Err(CharterError::TwoSeats(id.0, operator.clone()));
            }
            self.add_key(*key, Party::Replica(replica), &replica.to_string())?;
        }
        self.shards.push(id);
        match self.regions.iter_mut().find(|(name, _)| *name == shard.region) {
            Some((_, shards)) => shards.push(id),
            None => self.regions.push((shard.region.clone(), vec![id])),
        }
        Ok(())
    }

    fn add_table(&mut self, terms: &TableTerms) -> Result<(), CharterError> {
        let table =
            Table::compile(terms).map_err(|why| CharterError::Table(terms.pattern.clone(), why))?;
        if self.tables.iter().any(|other| other.name == table.name) {
            return Err(CharterError::RepeatedName(table.name));
        }
        self.tables.push(table);
        Ok(())
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    pub fn consortium(&self) -> ConsortiumId {
        self.terms.consortium
    }

    pub fn timing(&self) -> &Timing {
        &self.terms.timing
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + Clone {
        self.shards.iter().copied()
    }

    pub fn replicas(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.shards().flat_map(ShardId::replicas)
    }

    pub fn regions(&self) -> impl ExactSizeIterator<Item = &str> {
        self.regions.iter().map(|(name, _)| name.as_str())
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        usize::from(shard.0) < self.shards.len()
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        usize::from(member.0) < self.terms.members.len()
    }

    /// Panics unless [`has_shard`](Self::has_shard).
    pub fn shard(&self, shard: ShardId) -> &ShardTerms {
        &self.terms.shards[usize::from(shard.0)]
    }

    /// Panics unless [`has_shard`](Self::has_shard).
    pub fn replica(&self, replica: ReplicaId) -> &ReplicaTerms {
        &self.shard(replica.shard).replicas[replica.seat.index()]
    }

    /// Panics unless [`has_member`](Self::has_member).
    pub fn member(&self, member: MemberId) -> &MemberTerms {
        &self.terms.members[usize::from(member.0)]
    }

    /// A member that this version lists, and has not expelled.
    pub fn in_good_standing(&self, member: MemberId) -> Option<&MemberTerms> {
        (!self.expelled.get(usize::from(member.0))?).then(|| self.member(member))
    }

    pub fn member_named(&self, name: &str) -> Option<MemberId> {
        self.members.get(name).copied()
    }

    pub fn party(&self, key: &PublicKey) -> Option<Party> {
        self.parties.get(key).copied()
    }

    /// The replicas' keys made ready for verifying, shared by every verifier of this chain.
    pub(crate) fn replica_keys(&self) -> &Arc<KnownKeys> {
        self.replica_keys.get_or_init(|| {
            let keys = self.replicas().map(|replica| self.replica(replica).key);
            let earlier = self.chain().skip(1).find_map(|charter| charter.replica_keys.get());
            Arc::new(KnownKeys::new(keys, earlier.map(Arc::as_ref)))
        })
    }

    pub fn epoch_of(&self, ts: Timestamp) -> Epoch {
        match ts.0.checked_sub(self.terms.founded.0) {
            Some(age_us) => Epoch(age_us / self.epoch_us() + 1),
            None => Epoch(0),
        }
    }

    /// The first timestamp after `epoch`.
    pub fn end_of(&self, epoch: Epoch) -> Timestamp {
        self.terms.end_of(epoch)
    }

    fn epoch_us(&self) -> u64 {
        u64::from(self.terms.timing.epoch_ms) * 1_000
    }

    pub fn locate<'a>(&'a self, key: &'a Key) -> Result<Location<'a>, Violation> {
        let (location, segments) = self.locate_segments(key.as_str())?;
        (segments == location.table.segments).then_some(location).ok_or(Violation::BadKey)
    }

    pub fn locate_range<'a>(&'a self, range: &'a KeyRange) -> Result<Location<'a>, Violation> {
        let prefix = range.prefix.as_str().strip_suffix('/').ok_or(Violation::BadRange)?;
        let (location, segments) = self.locate_segments(prefix).map_err(|violation| {
            if violation == Violation::BadKey { Violation::BadRange } else { violation }
        })?;
        let mut bounds = range.after.iter().chain(&range.through);
        let valid = segments < location.table.segments
            && !location.kind().is_counter()
            && bounds.all(|bound| bound.as_str().len() <= limits::KEY_BYTES);
        valid.then_some(location).ok_or(Violation::BadRange)
    }

    /// What a feed follows: a table's name, and then any number of its segments, with or without a
    /// slash at the end. Unlike a range, it may span shards.
    pub fn scope<'a>(&'a self, prefix: &'a str) -> Result<Scope<'a>, Violation> {
        let prefix = prefix.strip_suffix('/').unwrap_or(prefix);
        let (number, segments, count) = self.split(prefix)?;
        let table = &self.tables[number];
        if count > table.segments {
            return Err(Violation::BadKey);
        }
        let shards = match (self.locate_segments(prefix), table.region) {
            (Ok((location, _)), _) => vec![location.shard],
            (_, Some(place)) if place < count => self.shards_in(segments[place])?.to_vec(),
            _ => self.shards.clone(),
        };
        Ok(Scope { prefix, shards, table })
    }

    fn shards_in(&self, region: &str) -> Result<&[ShardId], Violation> {
        let found = self.regions.iter().find(|(name, _)| name == region);
        Ok(&found.ok_or(Violation::UnknownRegion)?.1)
    }

    /// The number of the table that `text` begins with, its segments, and how many there are.
    fn split<'a>(&self, text: &'a str) -> Result<(usize, Segments<'a>, usize), Violation> {
        if text.len() > limits::KEY_BYTES {
            return Err(Violation::TooLarge);
        }
        let mut segments = [""; limits::KEY_SEGMENTS];
        let (mut count, mut start) = (0, 0);
        for end in memchr::memchr_iter(b'/', text.as_bytes()).chain([text.len()]) {
            let room = segments.get_mut(count).filter(|_| start < end);
            *room.ok_or(Violation::BadKey)? = &text[start..end];
            (count, start) = (count + 1, end + 1);
        }
        // Unlike `any`, this looks at many bytes at once.
        if text.bytes().fold(false, |found, byte| found | byte.is_ascii_control()) {
            return Err(Violation::BadKey);
        }
        let number = self.tables.iter().position(|table| table.name == segments[0]);
        Ok((number.ok_or(Violation::UnknownTable)?, segments, count))
    }

    /// Places the leading segments of a key, and counts them.
    fn locate_segments<'a>(&'a self, text: &'a str) -> Result<(Location<'a>, usize), Violation> {
        let (number, segments, count) = self.split(text)?;
        let table = &self.tables[number];
        if table.group.iter().chain(&table.region).any(|place| *place >= count) {
            return Err(Violation::BadKey);
        }

        let candidates = match table.region {
            None => &self.shards[..],
            Some(place) => self.shards_in(segments[place])?,
        };
        let mut group = Hasher::new("group");
        table.group.iter().for_each(|place| group.add(segments[*place]));
        let draw = u64::from_le_bytes(group.finish().0.as_chunks().0[0]);
        let shard = candidates[(draw % candidates.len() as u64) as usize];
        Ok((Location { shard, table_id: TableId(number as u16), table, segments }, count))
    }
}
