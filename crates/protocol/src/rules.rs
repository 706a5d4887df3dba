//! Voting rule 1: what a part may do, whatever the state of the data.
//!
//! It depends only on the transaction and the charter, so honest replicas always agree on it.
//! That holds for the rules that tables declare too: a part quotes the fields of each record that
//! they consult, beside the version that it read, and rule 3 checks both.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::amendment::check_change;
use crate::shared::View;
use crate::table::{Consequences, Location, Origin, Quote, Records, Writer};
use crate::{
    Charter, Digest, Fields, Header, IDEMPOTENCY_TABLE, Item, Kind, Level, MemberTerms, Part,
    RuleId, ShardId, Steps, TableId, Timestamp, Version, Write, limits,
};

/// Most parts have no more, and are checked without allocating.
const FEW_ITEMS: usize = 16;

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
    #[error("it breaks a rule of one of the tables")]
    Rule(RuleId),
    #[error("a record must begin with a line that has each of its table's fields, of its type")]
    Fields,
    #[error("a rule consults a record that the transaction has not read and quoted")]
    Unquoted,
    #[error(
        "a record must come with its transfer: that amount, between those accounts, for it alone"
    )]
    Transfer,
    #[error(
        "the rows of an index, and the like, must be exactly those that follow from the writes"
    )]
    Derived,
    #[error("a table that is kept everywhere must be written in every shard alike")]
    Copies,
    #[error("it would take an account past its credit limit")]
    CreditLimit,
    #[error("a key has a real name where its table takes only a pseudonym")]
    RealName,
    /// This and the next two are of level 3. Rule 1 gives none of them, since they depend on what a replica has heard.
    #[error("this member's key is frozen, until an amendment gives it a new one")]
    Frozen,
    #[error("the new charter has too few signatures without those of frozen keys")]
    FrozenSigner,
    #[error(
        "too few of the new charter's voters have keys that are not frozen to reach its threshold"
    )]
    FrozenVoters,
}

pub(crate) fn require(holds: bool, otherwise: Violation) -> Result<(), Violation> {
    holds.then_some(()).ok_or(otherwise)
}

impl Part {
    /// Rules run on these before anyone knows that they are true.
    fn quotes(&self) -> impl Iterator<Item = &str> {
        let shared = self.shared.quotes.iter().filter_map(|(_, quote)| quote.as_deref());
        self.items.iter().filter_map(|item| Some(item.quoted()?.line)).chain(shared)
    }

    /// Checks this as `shard`'s part under `header`, which has passed [`Header::check`].
    pub fn check(
        &self,
        charter: &Charter,
        header: &Header,
        shard: ShardId,
    ) -> Result<(), Violation> {
        self.check_within(charter, header, shard, &Steps::up_to(limits::PART_STEPS))
    }

    /// The same, for a caller that wants to know what it took, or to give up sooner.
    pub fn check_within(
        &self,
        charter: &Charter,
        header: &Header,
        shard: ShardId,
        steps: &Steps,
    ) -> Result<(), Violation> {
        self.check_given(charter, header, shard, steps, None)
    }

    /// An author that has just applied the tables' rules, and broken none, passes what it has `rehearsed`.
    pub(crate) fn check_given(
        &self,
        charter: &Charter,
        header: &Header,
        shard: ShardId,
        steps: &Steps,
        rehearsed: Option<&Consequences>,
    ) -> Result<(), Violation> {
        let small = self.has_short_lists()
            && self.quotes().all(|quote| quote.len() <= limits::FIELD_BYTES)
            && self.bytes() <= limits::PART_BYTES;
        require(small, Violation::TooLarge)?;
        require(self.may_exist(charter, header.ts()), Violation::Malformed)?;
        require(!self.items.is_empty() || !self.scans.is_empty(), Violation::Malformed)?;
        require(self.items.is_sorted_by(|a, b| a.key < b.key), Violation::Malformed)?;

        let charter = charter.at(header.ts());
        let author = charter.in_good_standing(header.author()).ok_or(Violation::NotAMember)?;
        if let Some(record) = self.charter_record() {
            return check_change(charter, header, record);
        }
        require(header.charter() == charter.version(), Violation::Outdated)?;
        require(self.shared_digest() == header.shared(), Violation::Unbalanced)?;
        require(self.shared.is_sorted(), Violation::Malformed)?;
        for scan in &self.scans {
            let location = charter.locate_range(&scan.range)?;
            require(location.shard == charter.name_in(&scan.range, shard), Violation::WrongShard)?;
            require(location.may_have_scanned(author, charter.level()), Violation::MayNotRead)?;
        }
        let (mut locations, mut hashed) = (SmallVec::<[Location; FEW_ITEMS]>::new(), 0);
        for (place, item) in self.items.iter().enumerate() {
            locations.push(charter.locate_near(item.key.as_str(), locations.get(hashed))?);
            if locations[place].table.origin != Origin::Index {
                hashed = place;
            }
        }
        let writer = Writer { charter, author, ts: header.ts(), steps };
        View { writer, header, shard, part: self, locations: &locations }.check(rehearsed)
    }
}

impl View<'_> {
    fn check(&self, rehearsed: Option<&Consequences>) -> Result<(), Violation> {
        let Writer { charter, author, .. } = self.writer;
        let mut consequences = Consequences::default();
        let mut listed = SmallVec::<[_; FEW_ITEMS]>::new();
        let mut derived = SmallVec::<[_; FEW_ITEMS]>::new();
        for (item, location) in self.part.items.iter().zip(self.locations) {
            require(location.is_in(self.shard), Violation::WrongShard)?;
            require(
                item.quoted().is_none_or(|it| item.may_have(it, location)),
                Violation::Malformed,
            )?;
            if location.is_derived() && item.write.is_some() {
                item.read.map_or(Ok(()), |_| item.check_read(location, author))?;
                if location.table.origin == Origin::Index || !self.part.begins_round(item, charter)
                {
                    derived.extend(item.write.as_ref().map(|write| (&item.key, write)));
                }
            } else {
                item.check(location, author)?;
                listed.push((item, location));
            }
        }
        // Its author does not choose the shard of an idempotency key.
        let is_keyed = charter.level() >= Level::SECOND
            && listed.iter().any(|(_, location)| location.table.name == IDEMPOTENCY_TABLE);
        let fits = listed.len() <= limits::PART_KEYS + usize::from(is_keyed)
            && (is_keyed || self.part.items.len() < limits::PART_ITEMS);
        require(fits, Violation::TooLarge)?;

        let (mut sums, mut copies) = (BTreeMap::<TableId, i128>::new(), Vec::new());
        for (Item { key, write, .. }, location) in &listed {
            let Some(write) = write else { continue };
            if location.has_rules() && rehearsed.is_none() {
                self.writer.apply((key, write), location, self, &mut consequences)?;
            }
            if let (Write::Add(amount), Kind::ZeroSum) = (write, location.kind()) {
                *sums.entry(location.table_id).or_default() += i128::from(*amount);
            }
            if location.table.everywhere {
                copies.push((key.clone(), write.as_copy()));
            }
        }
        let consequences = rehearsed.unwrap_or(&consequences);
        let due = consequences.writes.iter().map(|(key, write)| (key, write));
        let mut due = SmallVec::<[_; FEW_ITEMS]>::from_iter(due);
        due.sort_unstable_by_key(|(key, _)| *key);
        require(due == derived, Violation::Derived)?;
        require(self.part.shared.balances(self.header, self.shard, sums), Violation::Unbalanced)?;
        self.check_transfers(&consequences.transfers)?;
        self.check_quotes()?;
        self.check_copies(&copies)
    }
}

impl View<'_> {
    fn item(&self, key: &str) -> Option<(&Item, &Location<'_>)> {
        let place = self.part.place_of(key)?;
        Some((&self.part.items[place], &self.locations[place]))
    }
}

impl Records for View<'_> {
    fn before(&self, key: &str) -> Result<Option<(Timestamp, Fields<'_>)>, Violation> {
        let (item, location) = self.item(key).ok_or(Violation::Unquoted)?;
        item.found(location, self.writer.charter)
    }

    fn after(&self, key: &str) -> Result<Option<Fields<'_>>, Violation> {
        let Some((item, location)) = self.item(key) else {
            return match self.writer.charter.locate_text(key) {
                Ok(location) if location.is_in(self.shard) => Err(Violation::Unquoted),
                Ok(_) => self.part.shared.quote(key),
                // No record can have such a key.
                Err(_) => Ok(None),
            };
        };
        match &item.write {
            Some(Write::Put(value)) => location.fields_of(value).map(Some).ok_or(Violation::Fields),
            Some(Write::Delete) => Ok(None),
            _ => Ok(item.found(location, self.writer.charter)?.map(|(_, fields)| fields)),
        }
    }

    fn had_digest(&self, key: &str, digest: Digest) -> Result<bool, Violation> {
        let pin = self.item(key).and_then(|(item, _)| item.quoted()?.pin);
        Ok(pin.ok_or(Violation::Unquoted)?.is(digest))
    }
}

impl Item {
    fn may_have(&self, quote: Quote, location: &Location) -> bool {
        matches!(self.read, Some(Version::Written(_)))
            && if quote.pin.is_some() { location.compares_bodies() } else { location.has_fields() }
    }

    /// The record as the transaction read it, with the time at which it was written.
    pub(crate) fn found(
        &self,
        location: &Location,
        charter: &Charter,
    ) -> Result<Option<(Timestamp, Fields<'_>)>, Violation> {
        match (self.read, self.quoted()) {
            (Some(Version::Absent), _) => Ok(None),
            (Some(Version::Written(stamp)), Some(quote)) => {
                Ok(Some((stamp.ts, location.fields_of_line(quote.line, stamp.ts, charter))))
            }
            (Some(Version::Written(stamp)), None) if !location.has_fields() => {
                Ok(Some((stamp.ts, Fields(""))))
            }
            _ => Err(Violation::Unquoted),
        }
    }

    pub(crate) fn check(&self, location: &Location, author: &MemberTerms) -> Result<(), Violation> {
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
                if creates { location.may_create(author) } else { location.may_write(author) }
            }
        };
        require(may_write, Violation::MayNotWrite)?;
        if self.read.is_some() && !creates { self.check_read(location, author) } else { Ok(()) }
    }

    /// A vote says whether a version is current, so naming one takes the right to read.
    fn check_read(&self, location: &Location, author: &MemberTerms) -> Result<(), Violation> {
        require(self.read.is_some(), Violation::Malformed)?;
        require(location.may_look_up(author), Violation::MayNotRead)
    }
}
