//! Shards that are born with half of another's keys.
//!
//! A key is drawn among the shards that its region began with, which gives its **ancestor**. At each split of
//! the shard that has it, the next bit of its group's hash leaves it there or moves it to the child.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::chain::require;
use super::{Charter, CharterError, ShardTerms, Terms};
use crate::{Epoch, Key, KeyRange, ShardId};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Split {
    pub parent: u16,
    pub child: u16,
}

impl Terms {
    /// Appends a shard that takes half of the keys of `parent`, when these terms begin.
    pub fn add_child(&mut self, parent: ShardId, shard: ShardTerms) {
        self.splits.push(Split { parent: parent.0, child: self.shards.len() as u16 });
        self.add_shard(shard);
    }

    pub fn parent_of(&self, shard: ShardId) -> Option<ShardId> {
        self.splits.iter().find(|it| it.child == shard.0).map(|it| ShardId(it.parent))
    }
}

/// Which of the rows in a shard's store are its own, under one version. A split leaves it others for a while.
#[derive(Clone, Copy)]
pub struct Owned<'a>(Option<(&'a Charter, ShardId)>);

impl Owned<'_> {
    pub const ALL: Owned<'static> = Owned(None);

    /// A row of no table, such as the record of a change, is every shard's.
    pub fn has(self, key: &str) -> bool {
        self.0.is_none_or(|(charter, shard)| {
            charter.locate_text(key).ok().is_none_or(|it| it.is_in(shard))
        })
    }

    /// The beginning of `key` that places it, through a slash. All rows that begin so are one shard's.
    pub fn placing_prefix(self, key: &str) -> Option<&str> {
        let table = self.0?.0.locate_text(key).ok()?.table;
        let last = table.group.iter().chain(&table.region).chain(&table.records_group).max()?;
        key.match_indices('/').nth(*last.max(&1)).map(|(slash, _)| &key[..=slash])
    }
}

impl Charter {
    /// Which rows count in the store of `shard` at the seal of `epoch`. Before its birth they are its parent's.
    pub fn owned_in(&self, epoch: Epoch, shard: ShardId) -> Owned<'_> {
        self.placing_in(epoch).owned_by(self.sealer(shard, epoch))
    }

    /// The same under this very version.
    pub fn owned_by(&self, shard: ShardId) -> Owned<'_> {
        Owned(self.last_split(shard).map(|_| (self, shard)))
    }

    /// The first epoch after the last split of which `shard` is either half.
    pub fn last_split(&self, shard: ShardId) -> Option<Epoch> {
        let last = self.terms.splits.iter().rfind(|it| [it.parent, it.child].contains(&shard.0))?;
        Some(self.first_epoch(ShardId(last.child)))
    }

    pub fn children_of(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        self.terms.splits.iter().filter(move |it| it.parent == shard.0).map(|it| ShardId(it.child))
    }

    /// `shard`, its parent, and so on.
    fn lineage(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        std::iter::successors(Some(shard), |it| self.terms.parent_of(*it))
    }

    pub fn ancestor_of(&self, shard: ShardId) -> ShardId {
        self.lineage(shard).last().unwrap_or(shard)
    }

    /// Whose seal of `epoch` is in the history of `shard`. A child inherits its parent's.
    pub fn sealer(&self, shard: ShardId, epoch: Epoch) -> ShardId {
        self.lineage(shard).find(|it| self.first_epoch(*it) <= epoch).unwrap_or(shard)
    }

    /// Where a group with these `bits` has gone from its ancestor.
    #[inline]
    pub(super) fn descend(&self, mut shard: ShardId, mut bits: u128) -> ShardId {
        for split in &self.terms.splits {
            if split.parent == shard.0 {
                shard = if bits & 1 == 1 { ShardId(split.child) } else { shard };
                bits >>= 1;
            }
        }
        shard
    }

    /// A range as the shard that it names is to be asked for it. The rows of an index name their ancestor, so that
    /// no split rewrites them.
    pub fn stored_range(&self, range: &KeyRange, shard: ShardId) -> KeyRange {
        let named = self.name_in(range, shard);
        let rename = |key: &Key| match Vec::from_iter(key.as_str().splitn(3, '/'))[..] {
            [table, number, rest] if number.parse() == Ok(shard.0) => {
                format!("{table}/{}/{rest}", named.0).into()
            }
            _ => key.clone(),
        };
        if named == shard {
            return range.clone();
        }
        let [after, through] = [&range.after, &range.through].map(|it| it.as_ref().map(rename));
        KeyRange { prefix: rename(&range.prefix), after, through }
    }

    /// The shard that a [stored range](Self::stored_range) is located in, if `shard` is to answer for it.
    pub fn name_in(&self, range: &KeyRange, shard: ShardId) -> ShardId {
        let ancestor = self.ancestor_of(shard);
        if ancestor != shard && self.is_index_row(&range.prefix) { ancestor } else { shard }
    }

    /// Checks a shard that the next version would split from `parent`. Each of its replicas gets its data from its
    /// own operator, so a liar can spoil only its own seat.
    pub(super) fn check_child(
        &self,
        parent: ShardId,
        child: &ShardTerms,
    ) -> Result<(), CharterError> {
        require(self.has_shard(parent), "split only a shard that exists")?;
        let seats = |shard: &ShardTerms| {
            (shard.region.clone(), shard.replicas.clone().map(|it| it.operator))
        };
        require(
            seats(child) == seats(self.shard(parent)),
            "give a child its parent's region and operators, seat for seat",
        )
    }
}
