//! What all the shards of a transaction must be told alike.
//!
//! A hostile author may tell each shard a different story. So every part carries the same [`Shared`],
//! whose salted hash is in the header. Each statement in it is checked by the shard that can see
//! whether it is true, and a commit needs that shard's votes. The others rely on it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::rules::require;
use crate::table::{Location, Records, Writer};
use crate::{
    Digest, Fields, Hasher, Header, Key, Part, Salt, ShardId, TableId, Violation, Write, limits,
};

/// Each list is strictly sorted, by all of its entries' fields but the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shared {
    pub salt: Salt,
    #[borsh(deserialize_with = "at_most::<{ limits::PART_NETS }, _>")]
    pub nets: Vec<Net>,
    #[borsh(deserialize_with = "at_most::<{ limits::PART_KEYS }, _>")]
    pub transfers: Vec<Transfer>,
    /// The records that rules consult from another shard, with their fields as the transaction leaves
    /// them, or `None` if they do not exist.
    #[borsh(deserialize_with = "at_most::<{ limits::PART_KEYS }, _>")]
    pub quotes: Vec<(Key, Option<Box<str>>)>,
    /// The writes to tables that are kept everywhere: the digest of a value, or `None` to delete.
    #[borsh(deserialize_with = "at_most::<{ limits::PART_KEYS }, _>")]
    pub copies: Vec<(Key, Option<Digest>)>,
}

/// One shard's net amount in one zero-sum table. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Net {
    pub table: TableId,
    pub shard: ShardId,
    pub amount: i64,
}

/// All that moves from one account to another for the records in one shard. It names no record,
/// since their keys must stay in their region.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub shard: ShardId,
    pub from: Key,
    pub to: Key,
    pub amount: i64,
}

impl Write {
    pub(crate) fn as_copy(&self) -> Option<Digest> {
        if let Write::Put(value) = self { Some(value.digest()) } else { None }
    }
}

impl Shared {
    pub fn digest(&self) -> Digest {
        Hasher::new("shared").with(self).finish()
    }

    pub(crate) fn is_small(&self) -> bool {
        let lengths = [self.transfers.len(), self.quotes.len(), self.copies.len()];
        self.nets.len() <= limits::PART_NETS && lengths.iter().all(|it| *it <= limits::PART_KEYS)
    }

    pub(crate) fn is_sorted(&self) -> bool {
        self.transfers.is_sorted_by(|a, b| (a.shard, &a.from, &a.to) < (b.shard, &b.from, &b.to))
            && self.quotes.is_sorted_by(|a, b| a.0 < b.0)
    }

    pub(crate) fn quote(&self, key: &str) -> Result<Option<Fields<'_>>, Violation> {
        let place = self.quotes.binary_search_by(|(quoted, _)| quoted.as_str().cmp(key));
        Ok(self.quotes[place.map_err(|_| Violation::Unquoted)?].1.as_deref().map(Fields))
    }

    /// Whether the nets sum to 0 in each table, and give `shard` its `sums`.
    pub(crate) fn balances(
        &self,
        header: &Header,
        shard: ShardId,
        mut sums: BTreeMap<TableId, i128>,
    ) -> bool {
        sums.retain(|_, sum| *sum != 0);
        let ours = self.nets.iter().filter(|net| net.shard == shard);
        let mut tables = self.nets.chunk_by(|a, b| a.table == b.table);
        self.nets.is_sorted_by(|a, b| (a.table, a.shard) < (b.table, b.shard))
            && self.nets.iter().all(|net| header.touches(net.shard))
            && tables.all(|nets| nets.iter().map(|net| i128::from(net.amount)).sum::<i128>() == 0)
            && ours.map(|net| (net.table, i128::from(net.amount))).eq(sums)
    }
}

/// One shard's view of a transaction, while it checks its part.
pub(crate) struct View<'a> {
    pub writer: Writer<'a>,
    pub header: &'a Header,
    pub shard: ShardId,
    pub part: &'a Part,
    /// Of each of the part's items.
    pub locations: &'a [Location<'a>],
}

impl View<'_> {
    /// The transfers listed for this shard must be exactly those that its records `need`, so none
    /// backs two records. Each account here that any of them names must move by exactly their sum.
    pub fn check_transfers(&self, need: &BTreeMap<(Key, Key), i128>) -> Result<(), Violation> {
        let transfers = &self.part.shared.transfers;
        let ours = transfers.iter().filter(|transfer| transfer.shard == self.shard);
        let ours = ours.map(|it| (&it.from, &it.to, i128::from(it.amount)));
        let need = need.iter().map(|((from, to), amount)| (from, to, *amount));
        require(ours.eq(need), Violation::Transfer)?;

        let mut moves = BTreeMap::<&Key, i128>::new();
        for Transfer { shard, from, to, amount } in transfers {
            require(self.header.touches(*shard), Violation::Transfer)?;
            for (account, sign) in [(from, -1), (to, 1)] {
                let location = self.writer.charter.locate(account)?;
                // Or transfers in a circle could be booked to accounts that no debit touches.
                require(
                    sign > 0 || location.may_write(self.writer.author),
                    Violation::MayNotWrite,
                )?;
                require(self.header.touches(location.shard), Violation::Transfer)?;
                if location.shard == self.shard {
                    *moves.entry(account).or_default() += sign * i128::from(*amount);
                }
            }
        }
        let added = |account| match self.part.item(account).and_then(|item| item.write.as_ref()) {
            Some(Write::Add(amount)) => i128::from(*amount),
            _ => 0,
        };
        require(moves.iter().all(|(account, sum)| added(account) == *sum), Violation::Transfer)
    }

    /// Each quote must be put to the shard that holds its record, and be true if that is this one.
    pub fn check_quotes(&self) -> Result<(), Violation> {
        self.part.shared.quotes.iter().try_for_each(|(key, quote)| {
            let home = self.writer.charter.locate(key)?.shard;
            let is_true =
                home != self.shard || self.after(key.as_str())? == quote.as_deref().map(Fields);
            require(is_true && self.header.touches(home), Violation::Unquoted)
        })
    }

    /// Every shard must be sent the same `writes` to the tables that are kept everywhere.
    pub fn check_copies(&self, writes: &[(Key, Option<Digest>)]) -> Result<(), Violation> {
        let reaches_all = self.header.shards().len() == self.writer.charter.shards().len();
        let is_alike = self.part.shared.copies == writes;
        require(is_alike && (reaches_all || writes.is_empty()), Violation::Copies)
    }
}
