//! Questions about committed data, and their answers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::Location;
use crate::{Charter, Digest, Epoch, Hasher, Key, KeyRange, Stamp, Value, Version, Violation};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub target: Target,
    /// A sealed epoch to read a snapshot at. Without one, the newest committed state.
    pub at: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Target {
    Key(Key),
    /// The first `limit` rows of a range, or as many as the scan limits allow.
    Range {
        range: KeyRange,
        limit: u32,
    },
}

impl Target {
    pub fn locate<'a>(&'a self, charter: &'a Charter) -> Result<Location<'a>, Violation> {
        match self {
            Target::Key(key) => charter.locate(key),
            Target::Range { range, .. } => charter.locate_range(range),
        }
    }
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
        rows: Vec<Row>,
        more: bool,
    },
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
                let mut hasher = Hasher::new("rows").with(more);
                rows.iter().for_each(|row| hasher.add(&(&row.key, row.stamp, row.value.digest())));
                hasher.finish()
            }
        }
    }
}
