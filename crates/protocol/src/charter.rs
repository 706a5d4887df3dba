//! The consortium's configuration: members, shards, tables and timing.

mod births;
mod chain;
mod checking;
mod level;
mod loading;
mod placing;
mod retention;
mod splits;
mod terms;
mod voters;

use std::sync::Arc;

use foldhash::HashMap;

pub use self::births::Birth;
pub use self::checking::CharterError;
pub(crate) use self::checking::is_name;
pub use self::level::{Level, Levels, UnknownLevel};
pub use self::splits::{Owned, Split};
pub use self::terms::{LOADER, MemberTerms, ReplicaTerms, ShardTerms, Succession, Terms, Timing};
use crate::table::Table;
use crate::{
    Amendment, ConsortiumId, Epoch, MemberId, Party, PublicKey, ReplicaId, ShardId, TableId,
    Timestamp,
};

/// [`Terms`] that have been checked and indexed, with the verified chain of those before them.
///
/// Members, tables and shards keep their numbers from version to version. For who may do what, ask the
/// one [`at`](Self::at) a time, and for which shards there are, the one [`placing_at`](Self::placing_at) it.
#[derive(Debug)]
pub struct Charter {
    terms: Terms,
    begins: Timestamp,
    rekeyed_at: Timestamp,
    /// For each replica, in order.
    seated: Vec<Seated>,
    /// The version before, and the link from it unless this one was [recorded](Self::with_record).
    origin: Option<Box<(Arc<Charter>, Option<Amendment>)>>,
    tables: Vec<Table>,
    table_ids: HashMap<String, TableId>,
    shards: Vec<ShardId>,
    /// Each with the shards that it began with.
    regions: Vec<(String, Vec<ShardId>)>,
    members: HashMap<String, MemberId>,
    expelled: Vec<bool>,
    running_off: Vec<bool>,
    parties: HashMap<PublicKey, Party>,
}

/// The version of the charter that gave a key its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seated {
    pub version: u32,
    pub begins: Timestamp,
}

impl Charter {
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

    /// Whether a member is settling what it has open before it leaves. Tables' rules say what it may not do.
    pub fn is_running_off(&self, member: MemberId) -> bool {
        self.running_off.get(usize::from(member.0)) == Some(&true)
    }

    pub fn member_named(&self, name: &str) -> Option<MemberId> {
        self.members.get(name).copied()
    }

    pub fn party(&self, key: &PublicKey) -> Option<Party> {
        self.parties.get(key).copied()
    }

    pub(crate) fn tables(&self) -> &[Table] {
        &self.tables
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
}
