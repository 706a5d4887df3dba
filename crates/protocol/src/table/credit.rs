//! Credit limits: how far below 0 a counter may go, while debits and credits run side by side.
//!
//! No replica sees every debit, so none can check the balance. Instead the account's life is cut
//! into [`CreditRound`]s. A round begins with a known headroom, and each replica casts first commit votes
//! for debits of up to 2/5 of that. Every commit has 2 first votes from the 5 honest replicas, so
//! the round's debits come to no more than 5 × 2/5 ÷ 2 of the headroom.
//!
//! A debit that does not fit begins a new round. It reads the total of all debits, which locks out
//! other debits but no credit, and its voters check the headroom that it states.
//!
//! Two tables serve an account, in its shard: `account.round/…` and the counter `account.debits/…`.

use std::collections::BTreeMap;

use super::{Fields, Grant, Kind, Location, Origin, Records, Table, TableTerms};
use crate::quorum::{REPLICAS, VOUCH};
use crate::{
    Charter, Header, Item, Key, Level, MemberTerms, Part, Timestamp, Value, Version, Violation,
    Write,
};

const HONEST: i128 = REPLICAS as i128 - 1;

/// Room for its three numbers, and for no body to speak of.
const ROUND_BYTES: usize = 160;

pub(super) fn table_terms(terms: &TableTerms) -> Vec<TableTerms> {
    let servant = |suffix: &str, kind| TableTerms {
        region: terms.region.clone(),
        group: terms.group.clone(),
        read: terms.read.clone(),
        look_up: terms.write.clone(),
        ..TableTerms::new(&terms.pattern.replacen('/', suffix, 1), kind, &[])
    };
    if terms.credit.is_empty() {
        return Vec::new();
    }
    let fields = ["debited", "headroom", "limit"].map(|name| (name.into(), "number".into())).into();
    vec![
        TableTerms { fields, ..servant(".round/", Kind::Record) },
        servant(".debits/", Kind::Counter),
    ]
}

#[derive(Debug)]
pub(super) struct Credit {
    /// The segment that names the account's owner.
    owner: usize,
    limits: BTreeMap<String, u64>,
    hides_balance: bool,
}

impl Credit {
    pub fn compile(
        terms: &TableTerms,
        table: &Table,
        members: &[MemberTerms],
    ) -> Result<Option<Credit>, String> {
        let is_known =
            |who: &&String| members.iter().any(|it| it.name == **who || it.role == **who);
        if let Some(who) = terms.credit.keys().find(|who| !is_known(who)) {
            return Err(format!("`{who}` is neither a member nor a role that some member has"));
        }
        // A role may take from any account, within its owner's limit.
        let owner = table.write.iter().find_map(|grant| grant.segment);
        let fits = |it: &Grant| it.segment == owner || it.segment.is_none() && it.role.is_some();
        let owner = owner.filter(|_| table.write.iter().all(fits));
        match owner {
            _ if terms.credit.is_empty() => Ok(None),
            _ if !terms.kind.is_counter() => Err("only a counter can have a credit limit".into()),
            None => {
                Err("the grants to write must name one segment, which is the owner, or else a role"
                    .into())
            }
            Some(owner) => {
                let hides_balance = table.blind_writers().next().is_some();
                Ok(Some(Credit { owner, limits: terms.credit.clone(), hides_balance }))
            }
        }
    }

    fn limit(&self, charter: &Charter, owner: &str) -> i128 {
        let role = || Some(&charter.member(charter.member_named(owner)?).role);
        // A key that is named after a role had that role's limit at the first level, and its debt can be loaded.
        let may_be_role = charter.level().is_first() || charter.terms().loading;
        let by_name = self.limits.get(owner).filter(|_| may_be_role || role().is_some());
        by_name.or_else(|| self.limits.get(role()?)).map_or(0, |it| (*it).into())
    }
}

/// What is known of an account since the debit that last locked it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditRound {
    /// The total of all debits before the round, that one included.
    pub debited: i128,
    /// How much more could then be taken without passing the limit, at the least.
    pub headroom: i128,
    /// If a new charter changes this, the round is over.
    pub limit: i128,
}

impl CreditRound {
    fn from_fields(fields: Fields) -> Option<CreditRound> {
        let [debited, headroom, limit] =
            ["debited", "headroom", "limit"].map(|it| fields.number(it));
        Some(CreditRound { debited: debited?, headroom: headroom?, limit: limit? })
    }

    pub fn to_value(self) -> Value {
        let CreditRound { debited, headroom, limit } = self;
        format!("debited={debited} headroom={headroom} limit={limit}").into()
    }

    /// For how much one replica may cast first commit votes in this round.
    pub fn budget(self) -> i128 {
        self.headroom * VOUCH as i128 / HONEST
    }
}

/// An account that has a credit limit.
#[derive(Clone, Debug)]
pub struct CreditLine {
    pub limit: i128,
    /// The key of its [`CreditRound`].
    pub round: Key,
    /// The key of the counter of all that was ever taken from it.
    pub debits: Key,
    /// Whether some who may debit it, and so may read its rounds, may not read it. A round then states only
    /// the power of ten of its headroom.
    pub hides_balance: bool,
    /// The highest limit that any version of the charter has given it.
    highest: i128,
}

impl Location<'_> {
    /// Whether replicas may vote for a part of `author`'s that has scanned this range. Below level 4, whoever may debit
    /// an account passes for its rounds too, though no replica serves it that scan.
    pub(crate) fn may_have_scanned(&self, author: &MemberTerms, level: Level) -> bool {
        match self.table.origin == Origin::Credit && level < Level::FOURTH {
            true => self.may_look_up(author),
            false => self.may_read(author),
        }
    }

    /// If this is an account with a credit limit, that limit under `charter`.
    pub fn credit_line(&self, charter: &Charter) -> Option<CreditLine> {
        let hides_balance = self.table.declared.credit.as_ref()?.hides_balance;
        let limit = |charter: &Charter| {
            let credit =
                charter.tables().get(usize::from(self.table_id.0))?.declared.credit.as_ref();
            credit.map(|credit| credit.limit(charter, self.segments.get(credit.owner)))
        };
        let servant = |suffix| {
            let mut key = Key::from(self.table.name.as_str());
            [suffix, self.segments.rest()].into_iter().for_each(|piece| key.push(piece));
            key
        };
        Some(CreditLine {
            limit: limit(charter)?,
            round: servant(".round"),
            debits: servant(".debits"),
            hides_balance,
            highest: charter.chain().filter_map(limit).max()?,
        })
    }
}

impl CreditLine {
    /// The round that debits may join, given what its key holds. Before any record there is the
    /// first, which began with a balance of 0.
    pub fn open_round(&self, record: Option<Fields>) -> Option<CreditRound> {
        let first = CreditRound { debited: 0, headroom: self.highest, limit: self.highest };
        record
            .map_or(Some(first), CreditRound::from_fields)
            .filter(|round| round.limit == self.limit)
    }

    /// Rule 1 for a debit: it has read the round that it joins, or writes one that is no overdraft.
    pub(super) fn require_open_round(&self, records: &dyn Records) -> Result<(), Violation> {
        self.open_round(records.after(self.round.as_str())?).map(drop).ok_or(Violation::CreditLimit)
    }
}

/// What a replica must find in its own ledger before it casts a *first* commit vote on a debit.
///
/// A late vote needs none of this, since it follows 2 honest first votes. Nor could it wait for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cover {
    /// The debit joins a round. With what `debits` has gained since it stood at `debited`, by
    /// transactions that are committed or prepared here, it must not pass `budget`. All of the round's
    /// debits are later than `since`.
    Budget { debits: Key, debited: i128, since: Timestamp, amount: i128, budget: i128 },
    /// The debit begins a round, and so has read `debits`. By the committed adds that come before
    /// it, `debits` must hold at least `debited`, and `account` at least `balance`.
    Balance { debits: Key, debited: i128, account: Key, balance: i128 },
}

impl Part {
    /// What it adds to each counter of an account's debits.
    pub fn debits(&self) -> impl Iterator<Item = (&Key, i64)> {
        self.writes().filter_map(|(key, write)| {
            let Write::Add(amount @ 1..) = write else { return None };
            key.as_str().split('/').next()?.ends_with(".debits").then_some((key, *amount))
        })
    }

    /// What must cover each of its debits. Only for a part that has passed [`Part::check`].
    pub fn covers(&self, charter: &Charter, header: &Header) -> impl Iterator<Item = Cover> {
        let charter = charter.at(header.ts());
        self.writes().filter_map(|(account, write)| {
            let Write::Add(debit @ ..0) = write else { return None };
            let line = charter.locate(account).ok()?.credit_line(charter)?;
            let (item, amount) =
                (self.item(&line.round).expect("it was checked"), -i128::from(*debit));
            let fields = match &item.write {
                Some(Write::Put(value)) => Fields::of(value),
                _ => item.quote.as_deref().map(Fields),
            };
            let (round, debits) = (line.open_round(fields).expect("it was checked"), line.debits);
            let since =
                if let Some(Version::Written(stamp)) = item.read { stamp.ts } else { Timestamp(0) };
            Some(match item.write {
                None => Cover::Budget {
                    debits,
                    debited: round.debited,
                    since,
                    amount,
                    budget: round.budget(),
                },
                Some(_) => Cover::Balance {
                    debits,
                    debited: round.debited - amount,
                    account: account.clone(),
                    balance: round.headroom - round.limit + amount,
                },
            })
        })
    }

    /// Whether `item` puts a round beside a debit of its account, and a read of all the debits.
    pub(crate) fn begins_round(&self, item: &Item, charter: &Charter) -> bool {
        let Some((name, rest)) = item.key.as_str().split_once('/') else { return false };
        let Some(name) = name.strip_suffix(".round") else { return false };
        let account = Key::from(format!("{name}/{rest}"));
        let line = charter.locate(&account).ok().and_then(|it| it.credit_line(charter));
        let debits = line.and_then(|line| self.item(&line.debits));
        matches!(&item.write, Some(Write::Put(round)) if round.len() <= ROUND_BYTES)
            && debits.is_some_and(|debits| debits.read.is_some() && debits.write.is_some())
    }
}
