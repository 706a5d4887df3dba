//! Where the listing of a table has got to, in a form that can be kept.

use std::fmt;
use std::str::FromStr;

use ledgerline_protocol::{Digest, Epoch, Key, ShardId, decode, encode};

use super::cursor::{read_checked, write_checked};
use crate::error::Error;

const DOMAIN: &str = "table cursor";

/// A place in one member's [listing](crate::TableScan) of one prefix at one seal. Keep it as text, and parse it to resume.
///
/// It names only keys that the listing has returned, so keep it as privately as those.
#[derive(Clone, PartialEq, Eq)]
pub struct TableCursor {
    /// Stands for the consortium, the member and the prefix.
    pub(super) listing: Digest,
    pub(super) seal: Epoch,
    /// The last key from each shard that has more, in the order of their turns.
    pub(super) places: Vec<(ShardId, Option<Key>)>,
    pub(super) shards: u16,
    pub(super) rows: u64,
}

impl fmt::Display for TableCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let TableCursor { listing, seal, places, shards, rows } = self;
        write_checked(formatter, DOMAIN, &encode(&(listing, seal, places, shards, rows)))
    }
}

/// Leaves out the keys, so that it is safe to log.
impl fmt::Debug for TableCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "after {} rows of epoch {}", self.rows, self.seal.0)
    }
}

impl FromStr for TableCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<TableCursor, Error> {
        let (listing, seal, places, shards, rows) =
            decode(&read_checked(DOMAIN, text.trim())?).or(Err(Error::BadCursor))?;
        let cursor = TableCursor { listing, seal, places, shards, rows };
        (cursor.places.len() <= shards.into()).then_some(cursor).ok_or(Error::BadCursor)
    }
}
