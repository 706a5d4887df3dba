//! A transaction: one header for everyone, and one part for each shard.

use std::fmt;
use std::io::{self, Read};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::encoding::count_up_to;
use crate::{
    Charter, ConsortiumId, Digest, Hasher, Invalid, Key, KeyRange, MemberId, Part, ReplicaId,
    Round, Seat, ShardId, Shared, Timestamp, limits,
};

/// The hash of a header.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct TransactionId(pub Digest);

impl TransactionId {
    /// Independent numbers drawn from the id, to spread duties evenly.
    pub(crate) fn draw(self, which: usize) -> u64 {
        u32::from_le_bytes(self.0.0.as_chunks().0[which]).into()
    }

    /// The seat that leads `round` for this transaction, in each shard.
    pub fn leader(self, round: Round) -> Seat {
        Seat::wrapping(self.draw(1) + u64::from(round))
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A transaction's place in the serial order: by `ts`, and then by id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Stamp {
    pub ts: Timestamp,
    pub id: TransactionId,
}

impl Stamp {
    /// The first stamp after this one.
    pub fn next(self) -> Stamp {
        let mut id = self.id.0;
        for byte in id.0.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                return Stamp { id: TransactionId(id), ..self };
            }
        }
        Stamp { ts: self.ts + Duration::from_micros(1), id: TransactionId(id) }
    }
}

/// The id is a hash already, and half of it is too much for anyone to make collide.
impl std::hash::Hash for Stamp {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(self.ts.0);
        state.write_u128(u128::from_le_bytes(self.id.0.0.as_chunks().0[0]));
    }
}

/// All that other shards, regions and members learn of a transaction. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header(Arc<(HeaderFields, TransactionId)>);

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct HeaderFields {
    consortium: ConsortiumId,
    charter: u32,
    author: MemberId,
    ts: Timestamp,
    parts: PartDigests,
    shared: Digest,
}

/// Encoded as a list. Most are short enough to lie within the header, and need no allocation.
#[derive(Debug, PartialEq, Eq)]
struct PartDigests(SmallVec<[(ShardId, Digest); 3]>);

impl Deref for PartDigests {
    type Target = [(ShardId, Digest)];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl BorshSerialize for PartDigests {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_slice().serialize(writer)
    }
}

impl BorshDeserialize for PartDigests {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut parts = SmallVec::new();
        for _ in 0..count_up_to(limits::SHARDS, reader)? {
            parts.push(BorshDeserialize::deserialize_reader(reader)?);
        }
        Ok(PartDigests(parts))
    }
}

impl Header {
    pub fn new(
        (consortium, charter): (ConsortiumId, u32),
        author: MemberId,
        ts: Timestamp,
        parts: Vec<(ShardId, Digest)>,
        shared: Digest,
    ) -> Header {
        let parts = PartDigests(parts.into());
        Header::hashed(HeaderFields { consortium, charter, author, ts, parts, shared })
    }

    fn hashed(fields: HeaderFields) -> Header {
        let id = TransactionId(Hasher::new("header").with(&fields).finish());
        Header(Arc::new((fields, id)))
    }

    pub fn id(&self) -> TransactionId {
        self.0.1
    }

    pub fn consortium(&self) -> ConsortiumId {
        self.0.0.consortium
    }

    /// The version of the charter that its author took to govern it.
    pub fn charter(&self) -> u32 {
        self.0.0.charter
    }

    pub fn author(&self) -> MemberId {
        self.0.0.author
    }

    pub fn ts(&self) -> Timestamp {
        self.0.0.ts
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { ts: self.ts(), id: self.id() }
    }

    pub fn shared(&self) -> Digest {
        self.0.0.shared
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + Clone {
        self.0.0.parts.iter().map(|(shard, _)| *shard)
    }

    /// Every replica of every shard that it touches, in order.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.shards().flat_map(ShardId::replicas)
    }

    pub fn touches(&self, shard: ShardId) -> bool {
        self.shards().any(|touched| touched == shard)
    }

    pub(crate) fn parts(&self) -> &[(ShardId, Digest)] {
        &self.0.0.parts
    }

    /// Whether `part` is the one that this header names for `shard`.
    pub fn names(&self, shard: ShardId, part: &Part) -> bool {
        self.0.0.parts.contains(&(shard, part.digest()))
    }

    /// Whether it may be a change to the charter.
    /// Its mark is that what its shards share is empty and unsalted, and voting rule 1 insists on that.
    pub fn changes_charter(&self) -> bool {
        static OF_A_CHANGE: LazyLock<Digest> = LazyLock::new(|| Shared::default().digest());
        self.shared() == *OF_A_CHANGE
    }

    /// Whether it is of this consortium, and names a version of the charter that we lack.
    pub fn is_ahead_of(&self, charter: &Charter) -> bool {
        self.0.0.consortium == charter.consortium() && self.charter() > charter.version()
    }

    /// Checks that the header is well-formed, and of a version of the charter that we have.
    pub fn check(&self, charter: &Charter) -> Result<(), Invalid> {
        (self.charter() <= charter.version()).then_some(()).ok_or(Invalid::Header)?;
        self.check_form(charter)
    }

    /// Checks that the header is of this consortium, and names each of its shards once. They must
    /// exist at its time, or no one would have keys to speak for them.
    pub fn check_form(&self, charter: &Charter) -> Result<(), Invalid> {
        let fields = &self.0.0;
        let valid = fields.consortium == charter.consortium()
            && charter.has_member(fields.author)
            && fields.ts >= charter.terms().founded
            && fields.parts.is_sorted_by(|a, b| a.0 < b.0)
            && fields
                .parts
                .last()
                .is_some_and(|(shard, _)| charter.placing_at(fields.ts).has_shard(*shard));
        valid.then_some(()).ok_or(Invalid::Header)
    }
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.0.serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        HeaderFields::deserialize_reader(reader).map(Header::hashed)
    }
}

/// A record's bytes, hashed once. Cheap to clone.
///
/// An empty one, as every row of an index holds, is `None`.
#[derive(Clone, PartialEq, Eq)]
pub struct Value(Option<Arc<(Digest, Vec<u8>)>>);

impl Value {
    pub const fn empty() -> Value {
        Value(None)
    }

    /// For bytes that were stored together with their digest. Nothing checks that the two belong together.
    pub fn with_digest(digest: Digest, bytes: Vec<u8>) -> Value {
        Value((!bytes.is_empty()).then(|| Arc::new((digest, bytes))))
    }

    pub fn digest_of(bytes: &[u8]) -> Digest {
        Hasher::new("value").with(bytes).finish()
    }

    #[inline]
    pub fn digest(&self) -> Digest {
        static OF_EMPTY: LazyLock<Digest> = LazyLock::new(|| Value::digest_of(&[]));
        self.0.as_ref().map_or_else(|| *OF_EMPTY, |hashed| hashed.0)
    }
}

impl<T: Into<Vec<u8>>> From<T> for Value {
    fn from(bytes: T) -> Self {
        let bytes = bytes.into();
        Value::with_digest(Value::digest_of(&bytes), bytes)
    }
}

impl Deref for Value {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |hashed| &hashed.1)
    }
}

/// Shows no contents, so that patient data cannot reach a log by accident.
impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes {:?}", self.len(), self.digest())
    }
}

impl BorshSerialize for Value {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.deref().serialize(writer)
    }
}

impl BorshDeserialize for Value {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        Ok(if bytes.is_empty() { Value::empty() } else { bytes.into() })
    }
}

/// What a transaction saw of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Version {
    /// Never written, deleted, or a counter that nothing was added to.
    Absent,
    /// A record, by its writer.
    Written(Stamp),
    /// A counter, by a hash chain over its adds in their serial order.
    Adds(Digest),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Write {
    Put(Value),
    Delete,
    Add(i64),
}

/// How a transaction uses a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Add,
    Write,
}

impl Access {
    pub fn conflicts_with(self, other: Access) -> bool {
        self != other || self == Access::Write
    }
}

/// All that a transaction does with one key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Item {
    pub key: Key,
    pub read: Option<Version>,
    /// The [`Fields`](crate::Fields) of the version that was read, if a rule consults them. Where rules compare bodies,
    /// the digest of its whole value comes first.
    pub quote: Option<Box<str>>,
    pub write: Option<Write>,
}

impl Item {
    pub fn new(key: impl Into<Key>, read: Option<Version>, write: Option<Write>) -> Item {
        Item { key: key.into(), read, quote: None, write }
    }

    pub fn access(&self) -> Access {
        match (&self.read, &self.write) {
            (_, None) => Access::Read,
            (None, Some(Write::Add(_))) => Access::Add,
            _ => Access::Write,
        }
    }
}

/// A range that was read, and the [`scan_version`](crate::scan_version) of what it held.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scan {
    pub range: KeyRange,
    pub version: Digest,
}

impl Scan {
    pub(crate) fn stored(&self, charter: &Charter, shard: ShardId) -> Scan {
        Scan { range: charter.stored_range(&self.range, shard), version: self.version }
    }
}
