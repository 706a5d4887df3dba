//! The change feed: which keys a shard's sealed epochs wrote, as far as one member may know.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::SCAN_ROWS;
use crate::table::{Segments, Table};
use crate::{Digest, Epoch, Hasher, Key, Kind, MemberId, MemberTerms, ShardId, Stamp, Value};

/// Says that a key was put, deleted or added to in an epoch, once or more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: Key,
    pub epoch: Epoch,
    /// Its writer's stamp and its value, if and only if the table is write-once. Any other key may
    /// have changed again, and old values are not kept: read it to learn what it holds now.
    pub record: Option<(Stamp, Value)>,
    /// The last write to it in that epoch, if and only if the epoch is of level 3 or later.
    pub op: Option<Op>,
}

/// What kind of write a [`Change`] ended with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Op {
    Put(Authorship),
    Delete(Authorship),
    /// It names no transaction, since one id on two counters would show who had paid whom.
    Add,
}

/// The transaction that made a write, and its author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authorship {
    pub stamp: Stamp,
    pub author: MemberId,
}

impl Op {
    pub fn word(self) -> &'static str {
        match self {
            Op::Put(_) => "put",
            Op::Delete(_) => "delete",
            Op::Add => "add",
        }
    }

    pub fn authorship(self) -> Option<Authorship> {
        match self {
            Op::Put(by) | Op::Delete(by) => Some(by),
            Op::Add => None,
        }
    }
}

/// The bits of the byte that follows a change's epoch. With no op, that is the tag of an option, as at level 2.
const HAS_RECORD: u8 = 1;
const HAS_OP: u8 = 2;

/// The end of a change, with its record or with what stands for that in a digest.
struct Details<R>(Option<R>, Option<Op>);

impl<R: BorshSerialize> BorshSerialize for Details<R> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Details(record, op) = self;
        let bits = record.as_ref().map_or(0, |_| HAS_RECORD) | op.map_or(0, |_| HAS_OP);
        bits.serialize(writer)?;
        record.iter().try_for_each(|it| it.serialize(writer))?;
        op.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshSerialize for Change {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.key, self.epoch, Details(self.record.as_ref(), self.op)).serialize(writer)
    }
}

impl BorshDeserialize for Change {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Change> {
        let (key, epoch, bits) = <(Key, Epoch, u8)>::deserialize_reader(reader)?;
        if bits > HAS_RECORD | HAS_OP {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let record = (bits & HAS_RECORD != 0).then(|| BorshDeserialize::deserialize_reader(reader));
        let record = record.transpose()?;
        let op = (bits & HAS_OP != 0).then(|| Op::deserialize_reader(reader)).transpose()?;
        Ok(Change { key, epoch, record, op })
    }
}

/// A place in one shard's changes, which are in order of epoch and then of key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub epoch: Epoch,
    /// Without one, it is the start of the epoch.
    pub after: Option<Key>,
}

impl Place {
    pub fn start_of(epoch: Epoch) -> Place {
        Place { epoch, after: None }
    }

    pub fn after(change: &Change) -> Place {
        Place { epoch: change.epoch, after: Some(change.key.clone()) }
    }

    /// Whether a change to `key` in `epoch` is still to come.
    pub fn precedes(&self, epoch: Epoch, key: &str) -> bool {
        (self.epoch, self.after.as_ref().map(Key::as_str)) < (epoch, Some(key))
    }
}

/// Asks for the first changes from a place, going no further than the end of a sealed epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedQuery {
    pub shard: ShardId,
    /// See [`Charter::scope`](crate::Charter::scope).
    pub prefix: Key,
    pub from: Place,
    pub through: Epoch,
}

/// Every change that the asker may read, from the place that it asked for up to `next`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    #[borsh(deserialize_with = "at_most::<SCAN_ROWS, _>")]
    pub changes: Vec<Change>,
    pub next: Place,
}

impl FeedPage {
    pub(crate) fn digest(&self) -> Digest {
        let mut hasher = Hasher::new("changes");
        hasher.add(&self.next);
        for Change { key, epoch, record, op } in &self.changes {
            let record = record.as_ref().map(|(stamp, value)| (stamp, value.digest()));
            hasher.add(&(key, epoch, Details(record, *op)));
        }
        hasher.finish()
    }
}

/// The keys of one table that begin with some whole segments.
#[derive(Debug)]
pub struct Scope<'a> {
    /// Without a slash at the end.
    pub prefix: &'a str,
    /// Those that can hold such a key.
    pub shards: Vec<ShardId>,
    pub(crate) table: &'a Table,
}

/// The keys of a [`Scope`] that one member may read: those that name it in one of these segments, or with `None`, all.
#[derive(Debug, Default)]
pub struct Readable(pub(crate) Vec<Option<usize>>);

impl Readable {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn includes(&self, other: &Readable) -> bool {
        self.0.contains(&None) || other.0.iter().all(|it| self.0.contains(it))
    }
}

impl Scope<'_> {
    /// A prefix without the slash that it may end in.
    pub fn stem(prefix: &str) -> &str {
        prefix.strip_suffix('/').unwrap_or(prefix)
    }

    pub fn kind(&self) -> Kind {
        self.table.kind
    }

    pub fn readable_by(&self, member: &MemberTerms) -> Readable {
        Readable(self.table.reads_under(self.prefix, member).collect())
    }

    /// The leading segments of the keys that must be gone through to find those that it [shows](Self::shows). That is
    /// the whole table unless `member` may read all of the scope, so that no cost tells of another's key there.
    pub fn searched_by(&self, member: &MemberTerms) -> &str {
        match self.table.reads_under(self.prefix, member).any(|segment| segment.is_none()) {
            true => self.prefix,
            false => self.prefix.split('/').next().unwrap_or_default(),
        }
    }

    /// Whether a valid key is in the scope and `member` may read it. This runs on all of a table's
    /// keys, so it neither hashes nor allocates. The prefix is compared last, so that the time which another's
    /// key takes does not show whether it has that prefix.
    pub fn shows(&self, key: &str, member: &MemberTerms) -> bool {
        let is_under = |prefix| {
            key.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        is_under(self.prefix.split('/').next().unwrap_or_default())
            && Segments::of(key).is_ok_and(|segments| self.table.may_read(&segments, member))
            && is_under(self.prefix)
    }
}
