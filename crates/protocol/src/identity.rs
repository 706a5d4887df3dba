//! Who is who. Members and shards are numbered by their place in the charter.

use std::fmt;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::quorum::REPLICAS;

/// Drawn at random when a consortium is founded. Every header and signature is bound to it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ConsortiumId(#[serde(with = "hex")] pub [u8; 16]);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct MemberId(pub u16);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ShardId(pub u16);

impl ShardId {
    pub fn replica(self, seat: Seat) -> ReplicaId {
        ReplicaId { shard: self, seat }
    }

    pub fn replicas(self) -> impl Iterator<Item = ReplicaId> + Clone {
        Seat::all().map(move |seat| self.replica(seat))
    }
}

/// One of a shard's places. It is always in range, even when it was decoded, so it can index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Seat(u8);

impl Seat {
    /// The seat reached by counting to `number` round and round the shard.
    pub fn wrapping(number: u64) -> Seat {
        Seat((number % REPLICAS as u64) as u8)
    }

    pub fn all() -> impl Iterator<Item = Seat> + Clone {
        (0..REPLICAS as u8).map(Seat)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub(crate) fn decoded(seat: u8) -> io::Result<Seat> {
        let unknown = || io::Error::new(io::ErrorKind::InvalidData, "no such seat");
        (usize::from(seat) < REPLICAS).then_some(Seat(seat)).ok_or_else(unknown)
    }
}

impl BorshDeserialize for Seat {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Seat::decoded(u8::deserialize_reader(reader)?)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ReplicaId {
    pub shard: ShardId,
    pub seat: Seat,
}

impl ReplicaId {
    /// The other replicas of this one's shard.
    pub fn peers(self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.shard.replicas().filter(move |peer| *peer != self)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s{}-{}", self.shard.0, self.seat.0)
    }
}

impl std::str::FromStr for ReplicaId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<ReplicaId, Self::Err> {
        let shard = text.strip_prefix('s').and_then(|rest| rest.split_once('-')?.0.parse().ok());
        let named = |shard| ShardId(shard).replicas().find(|it| it.to_string() == text);
        shard.and_then(named).ok_or("it is not a replica's name, such as s1-4")
    }
}

/// The holder of one of the charter's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Member(MemberId),
    Replica(ReplicaId),
}

/// Where a message came from, and so where its reply goes. A member may run many clients, so it
/// takes a connection to tell them apart; a replica is one process, reached over any connection.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Address {
    Member { member: MemberId, connection: u64 },
    Replica(ReplicaId),
}

impl From<ReplicaId> for Address {
    fn from(replica: ReplicaId) -> Self {
        Address::Replica(replica)
    }
}

impl Address {
    pub fn party(self) -> Party {
        match self {
            Address::Member { member, .. } => Party::Member(member),
            Address::Replica(replica) => Party::Replica(replica),
        }
    }
}
