//! Voting rule 1: what a part may do, whatever the state of the data.
//!
//! It depends only on the transaction and the charter, so honest replicas always agree on it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::amendment::check_change;
use crate::table::Location;
use crate::{
    Charter, Header, Item, Kind, MemberTerms, Nets, Part, ShardId, TableId, Version, Write, limits,
};

/// A broken rule. It names no key, because it travels between regions.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize,
)]
pub enum Violation {
    #[error("the charter has no such table")]
    UnknownTable,
    #[error("the charter has no such region")]
    UnknownRegion,
    #[error("a key does not fit its table's pattern")]
    BadKey,
    #[error("a scan needs a prefix of whole segments, ending in '/', inside one group of records")]
    BadRange,
    #[error("a key, a value or the transaction is over the size limit")]
    TooLarge,
    #[error("a key was sent to a shard that does not hold it")]
    WrongShard,
    #[error("the transaction is empty, or its keys are repeated or out of order")]
    Malformed,
    #[error("this member may not read that key")]
    MayNotRead,
    #[error("this member may not write that key")]
    MayNotWrite,
    #[error("counters take only adds, and records only puts and deletes")]
    WrongKind,
    #[error("a write-once record can only be created")]
    WriteOnce,
    #[error("an amount is over the limit")]
    Amount,
    #[error("the amounts in a zero-sum table do not sum to 0")]
    Unbalanced,
    #[error("the charter in force does not have this member, or has expelled it")]
    NotAMember,
    #[error("the new charter lacks the good signatures of enough members")]
    TooFewSignatures,
    #[error("the new charter does not succeed the one in force, or a rival has committed")]
    Superseded,
    #[error("the new charter's first epoch is past, too near, or too far off")]
    Notice,
    #[error("the new charter is not valid, or changes what must stay")]
    BadCharter,
    #[error("the transaction was made under another charter than the one in force")]
    Outdated,
}

fn require(holds: bool, otherwise: Violation) -> Result<(), Violation> {
    holds.then_some(()).ok_or(otherwise)
}

impl Part {
    /// Checks this as `shard`'s part under `header`, which has passed [`Header::check`].
    pub fn check(
        &self,
        charter: &Charter,
        header: &Header,
        shard: ShardId,
    ) -> Result<(), Violation> {
        let small = self.items.len() <= limits::PART_KEYS
            && self.scans.len() <= limits::PART_SCANS
            && self.nets.entries.len() <= limits::PART_NETS
            && self.bytes() <= limits::PART_BYTES;
        require(small, Violation::TooLarge)?;
        require(!self.items.is_empty() || !self.scans.is_empty(), Violation::Malformed)?;
        require(self.items.is_sorted_by(|a, b| a.key < b.key), Violation::Malformed)?;

        let charter = charter.at(header.ts());
        let author = charter.in_good_standing(header.author()).ok_or(Violation::NotAMember)?;
        if let Some(record) = self.charter_record() {
            return check_change(charter, header, record);
        }
        require(header.charter() == charter.version(), Violation::Outdated)?;
        let mut sums = BTreeMap::<TableId, i128>::new();
        for item in &self.items {
            let location = charter.locate(&item.key)?;
            require(location.shard == shard, Violation::WrongShard)?;
            item.check(&location, author)?;
            if let (Some(Write::Add(amount)), Kind::ZeroSum) = (&item.write, location.kind()) {
                *sums.entry(location.table_id).or_default() += i128::from(*amount);
            }
        }
        for scan in &self.scans {
            let location = charter.locate_range(&scan.range)?;
            require(location.shard == shard, Violation::WrongShard)?;
            require(location.may_read(author), Violation::MayNotRead)?;
        }
        require(self.nets.balance(header, shard, sums), Violation::Unbalanced)
    }
}

impl Item {
    fn check(&self, location: &Location, author: &MemberTerms) -> Result<(), Violation> {
        let kind = location.kind();
        let creates =
            self.read == Some(Version::Absent) && matches!(self.write, Some(Write::Put(_)));
        let may_write = match &self.write {
            None => return self.check_read(location, author),
            Some(Write::Add(amount)) => {
                require(kind.is_counter(), Violation::WrongKind)?;
                require((-limits::AMOUNT..=limits::AMOUNT).contains(amount), Violation::Amount)?;
                (kind == Kind::ZeroSum && *amount > 0) || location.may_write(author)
            }
            Some(write) => {
                require(!kind.is_counter(), Violation::WrongKind)?;
                require(creates || kind != Kind::WriteOnce, Violation::WriteOnce)?;
                let large = matches!(write, Write::Put(value) if value.len() > limits::VALUE_BYTES);
                require(!large, Violation::TooLarge)?;
                match write {
                    Write::Put(value) if creates => location.may_create(author, value),
                    _ => location.may_write(author),
                }
            }
        };
        require(may_write, Violation::MayNotWrite)?;
        if self.read.is_some() && !creates { self.check_read(location, author) } else { Ok(()) }
    }

    /// A vote says whether a version is current, so naming one takes the right to read.
    fn check_read(&self, location: &Location, author: &MemberTerms) -> Result<(), Violation> {
        require(self.read.is_some(), Violation::Malformed)?;
        require(location.may_read(author), Violation::MayNotRead)
    }
}

impl Nets {
    /// Whether these are the header's nets, sum to 0 in each table, and give `shard` its `sums`.
    fn balance(&self, header: &Header, shard: ShardId, mut sums: BTreeMap<TableId, i128>) -> bool {
        sums.retain(|_, sum| *sum != 0);
        let ours = self.entries.iter().filter(|net| net.shard == shard);
        let mut tables = self.entries.chunk_by(|a, b| a.table == b.table);
        self.digest() == header.nets()
            && self.entries.is_sorted_by(|a, b| (a.table, a.shard) < (b.table, b.shard))
            && self.entries.iter().all(|net| header.touches(net.shard))
            && tables.all(|nets| nets.iter().map(|net| i128::from(net.amount)).sum::<i128>() == 0)
            && ours.map(|net| (net.table, i128::from(net.amount))).eq(sums)
    }
}
