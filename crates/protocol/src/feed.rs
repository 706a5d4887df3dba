//! The change feed: which keys a shard's sealed epochs wrote, as far as one member may know.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::SCAN_ROWS;
use crate::table::{Segments, Table};
use crate::{Digest, Epoch, Hasher, Key, Kind, MemberTerms, ShardId, Stamp, Value};

/// Says that a key was put, deleted or added to in an epoch, once or more.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub key: Key,
    pub epoch: Epoch,
    /// Its writer's stamp and its value, if and only if the table is write-once. Any other key may
    /// have changed again, and old values are not kept: read it to learn what it holds now.
    pub record: Option<(Stamp, Value)>,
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
        for Change { key, epoch, record } in &self.changes {
            let record = record.as_ref().map(|(stamp, value)| (stamp, value.digest()));
            hasher.add(&(key, epoch, record));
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

    /// Whether a valid key is in the scope and `member` may read it. This runs on every key that an
    /// epoch wrote, so it neither hashes nor allocates. The prefix is compared last, so that the time which another's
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
