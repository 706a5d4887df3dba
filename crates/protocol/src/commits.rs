//! What one shard tells another of the transactions that they share, so that a revival can check its witnesses.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::LISTED_HEADERS;
use crate::{Epoch, Header, MemberId, Stamp, Timestamp};

/// Asks for the commits that touch the asker's shard, from one stamp on and before a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitsQuery {
    pub from: Stamp,
    pub until: Timestamp,
}

/// The first of them, by one replica's word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitsPage {
    /// As in the query.
    pub from: Stamp,
    /// In serial order.
    #[borsh(deserialize_with = "at_most::<LISTED_HEADERS, _>")]
    pub commits: Vec<SharedCommit>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Stamp>,
    /// The newest epoch that the sender knows the asker's shard to have sealed.
    pub sealed: Epoch,
}

/// As much of a header as it takes to find the transaction, and whoever could send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SharedCommit {
    pub stamp: Stamp,
    pub author: MemberId,
}

impl From<&Header> for SharedCommit {
    fn from(header: &Header) -> SharedCommit {
        SharedCommit { stamp: header.stamp(), author: header.author() }
    }
}
