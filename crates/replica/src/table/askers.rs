//! The author and the inquirers that are waiting to hear about a transaction.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{Address, MemberId};
use smallvec::SmallVec;

/// The most connections of its author's that wait for one answer, and the most of all other members'. Anyone
/// beyond them asks again. Replicas are few, and no one can crowd them out.
const ASKERS: usize = 8;

/// Nearly always just the author.
#[derive(Clone, Default)]
pub(crate) struct Askers(SmallVec<[Address; 1]>);

impl Askers {
    /// Says whether it is new, and has found room.
    pub(super) fn add(&mut self, asker: Address, author: MemberId) -> bool {
        let rivals = |it: &Address| match it {
            Address::Member { member, .. } => Some(*member == author),
            Address::Replica(_) => None,
        };
        let is_full = || self.iter().filter(|it| rivals(it) == rivals(&asker)).count() >= ASKERS;
        let is_new = !self.0.contains(&asker) && (rivals(&asker).is_none() || !is_full());
        self.0.extend(is_new.then_some(asker));
        is_new
    }

    pub fn iter(&self) -> impl Iterator<Item = Address> + Clone {
        self.0.iter().copied()
    }

    pub fn has_honest_replica(&self) -> bool {
        let shards = self.iter().filter_map(|asker| match asker {
            Address::Replica(replica) => Some(replica.shard),
            Address::Member { .. } => None,
        });
        shards.clone().any(|shard| shards.clone().filter(|other| *other == shard).count() >= VOUCH)
    }
}

impl BorshSerialize for Askers {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_slice().serialize(writer)
    }
}

impl BorshDeserialize for Askers {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(|askers| Askers(askers.into()))
    }
}
