//! Questions about committed data, and their answers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::{
    Charter, Digest, Epoch, FeedPage, FeedQuery, Hasher, Key, KeyRange, MemberTerms, ShardId,
    Stamp, TablePage, TableQuery, Timestamp, Value, Version, Violation, limits,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub target: Target,
    /// A sealed epoch to read a snapshot at. Without one, the newest committed state.
    pub at: Option<Epoch>,
}

impl Query {
    /// The version that says which shard is to answer: that of the seal which it is about, or else that of `now`.
    pub fn placing<'a>(&self, chain: &'a Charter, now: Timestamp) -> &'a Charter {
        match (&self.target, self.at) {
            (Target::Changes(query), _) => chain.placing_in(query.through),
            (_, Some(epoch)) => chain.placing_in(epoch),
            (_, None) => chain.placing_at(now),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Target {
    Key(Key),
    /// The first `limit` rows of a range, or as many as the scan limits allow.
    Range {
        range: Box<KeyRange>,
        limit: u32,
    },
    /// A page of the change feed.
    Changes(Box<FeedQuery>),
    /// A counter, without the adds that are stamped after a time, unless they are sealed.
    Counter {
        key: Key,
        at: Timestamp,
    },
    /// A record that the asker means to update, as it has been trying to `since` then. While others
    /// are writing it, the answer waits for the asker's turn.
    Turn {
        key: Key,
        since: Timestamp,
    },
    /// From level 3: a page of a whole table, in a snapshot.
    Table(Box<TableQuery>),
}

impl Target {
    /// The key that it asks for, or the prefix of its range.
    pub fn key(&self) -> Option<&Key> {
        match self {
            Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. } => Some(key),
            Target::Range { range, .. } => Some(&range.prefix),
            Target::Changes(_) | Target::Table(_) => None,
        }
    }

    /// The shard to ask.
    pub fn shard(&self, charter: &Charter) -> Result<ShardId, Violation> {
        self.locate(charter, None).map(|(shard, _)| shard)
    }

    /// The shard to ask, and whether `asker` may. Anyone may follow a feed, which leaves out what
    /// its asker may not read. So does a page of a table, which [has its own check](Charter::require_sight).
    pub fn locate(
        &self,
        charter: &Charter,
        asker: Option<&MemberTerms>,
    ) -> Result<(ShardId, bool), Violation> {
        let location = match self {
            Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. } => {
                charter.locate(key)?
            }
            Target::Range { range, .. } => charter.locate_range(range)?,
            Target::Changes(query) => {
                return locate_page(charter, query.shard, &query.prefix, &query.from.after);
            }
            Target::Table(query) => {
                return locate_page(charter, query.shard, &query.prefix, &query.after);
            }
        };
        let may = |asker| match self {
            Target::Range { .. } => location.may_read(asker),
            _ => location.may_look_up(asker),
        };
        Ok((location.shard, asker.is_some_and(may)))
    }
}

fn locate_page(
    charter: &Charter,
    shard: ShardId,
    prefix: &Key,
    after: &Option<Key>,
) -> Result<(ShardId, bool), Violation> {
    if after.as_ref().is_some_and(|key| key.as_str().len() > limits::KEY_BYTES) {
        return Err(Violation::TooLarge);
    }
    let holds = charter.scope(prefix.as_str())?.shards.contains(&shard);
    holds.then_some((shard, true)).ok_or(Violation::WrongShard)
}

/// What one key holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Absent,
    Record { stamp: Stamp, value: Value },
    Counter { total: i128, adds: Digest },
}

impl Entry {
    pub fn version(&self) -> Version {
        match self {
            Entry::Absent => Version::Absent,
            Entry::Record { stamp, .. } => Version::Written(*stamp),
            Entry::Counter { adds, .. } => Version::Adds(*adds),
        }
    }
}

/// One record of a scan.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub key: Key,
    pub stamp: Stamp,
    pub value: Value,
}

/// Identifies the set of keys and versions in a range.
pub fn scan_version(rows: &[Row]) -> Digest {
    let mut hasher = Hasher::new("scan");
    rows.iter().for_each(|row| hasher.add(&(&row.key, row.stamp)));
    hasher.finish()
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Entry(Entry),
    /// With `more`, the rows cover the range only as far as the last of them.
    Rows {
        #[borsh(deserialize_with = "at_most::<{ limits::SCAN_ROWS }, _>")]
        rows: Vec<Row>,
        more: bool,
    },
    Changes(Box<FeedPage>),
    /// From level 2: the range has too much to pass over for one request, but can be read `through` this key. It is
    /// only advice, and says nothing of what the range holds.
    Unfinished {
        through: Key,
    },
    Table(Arc<TablePage>),
}

impl Answer {
    /// What a second replica sends to vouch for the answer.
    pub fn digest(&self) -> Digest {
        match self {
            Answer::Entry(Entry::Record { stamp, value }) => {
                Hasher::new("record").with(&(stamp, value.digest())).finish()
            }
            Answer::Entry(entry) => Hasher::new("entry").with(entry).finish(),
            Answer::Rows { rows, more } => {
                let mut hasher = Hasher::new("rows");
                hasher.add(more);
                rows.iter().for_each(|row| hasher.add(&(&row.key, row.stamp, row.value.digest())));
                hasher.finish()
            }
            Answer::Changes(page) => page.digest(),
            Answer::Table(page) => page.digest(),
            Answer::Unfinished { through } => Hasher::new("unfinished").with(through).finish(),
        }
    }
}
