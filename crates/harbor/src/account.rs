//! An account: the claims that a hospital has billed under one patient control number, an 837's `CLM01`.
//!
//! This file reads them. What follows from them is decided by pure functions: [`meaning`] says which claim and
//! version an entry means, and [`overlap`] whether it bills what another claim does. [`rivals`] looks at
//! its claims to other insurers. [`later`] keeps the claims to later plans in step, by what [`ground`] decides.

pub(crate) mod associated;
mod ground;
pub(crate) mod later;
mod lists;
pub(crate) mod meaning;
pub(crate) mod overlap;
pub(crate) mod rivals;
pub(crate) mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::secrecy::Locked;
use ledgerline_client::{KeyRange, Transaction};
use ledgerline_x12::Room;

use crate::document::Shown;
use crate::notes::{Name, Note};
use crate::{Claim, ClaimId, Dated, Day, Error, Line, Record, Story, opened, x12};

/// In how many of its first months' lists a version is.
const MONTHS: usize = 12;

pub(crate) struct Account {
    /// Whether this insurer has had an interim bill or a late charge of it.
    pub is_split: bool,
    /// Then, its claims to this insurer that are near the entry's days.
    pub parts: Vec<Story>,
    /// Its claims to any plan, of the same months.
    pub plans: Vec<Story>,
    /// That of a claim between the entry's parties.
    id: ClaimId,
}

impl Account {
    /// That of an `entry`, and of the `versions` that it may replace, between the parties of `id`.
    pub async fn read(
        transaction: &Transaction,
        id: &ClaimId,
        entry: &Claim,
        versions: &[&Claim],
    ) -> Result<Account, Error> {
        let all = [&[entry], versions].concat();
        let (numbers, lists) = (numbers_of(&all), lists_of(&all));
        let notes = numbers.iter().map(|it| Note::Shared(x12::name(&id.payer, &[it])));
        let split = async {
            match try_join_all(notes.map(|it| it.read::<bool>(transaction)))
                .await?
                .contains(&Some(true))
            {
                true => parts(transaction, id, entry, &numbers).await.map(Some),
                false => Ok(None),
            }
        };
        let (parts, associated, plans) = try_join!(
            Box::pin(split),
            Box::pin(associated::read(transaction, id, entry, versions)),
            try_join_all(lists.into_iter().map(|list| lists::read(transaction, list, id))),
        )?;
        let (is_split, plans) = (parts.is_some(), plans.concat());
        let parts = [parts.unwrap_or_default(), associated].concat();
        Ok(Account { is_split, parts, plans, id: id.clone() })
    }

    /// Reads its parts, for an `entry` that is an interim bill or a late charge, and may be the first such.
    pub async fn split(
        &mut self,
        transaction: &Transaction,
        id: &ClaimId,
        entry: &Claim,
    ) -> Result<(), Error> {
        if !std::mem::replace(&mut self.is_split, true) {
            let numbers = entry.reference.iter().cloned().collect();
            self.parts = parts(transaction, id, entry, &numbers).await?;
        }
        Ok(())
    }

    /// Adds the one claim that an `entry`'s reference names, which may have no note yet. No survey precedes a typed claim.
    pub async fn add_named(
        &mut self,
        transaction: &Transaction,
        id: &ClaimId,
        entry: &Claim,
    ) -> Result<(), Error> {
        let Some(number) = &entry.reference else { return Ok(()) };
        let named = id.numbered(x12::name(&id.payer, &[number]).id());
        self.plans.extend(Story::find(transaction, named).await?);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.plans.is_empty()
    }

    /// Leaves out the claim that has a version with this `id`.
    pub fn without(mut self, id: &ClaimId) -> Account {
        self.parts.retain(|story| !story.has(id));
        self.plans.retain(|story| !story.has(id));
        self
    }

    /// Lists a claim by its `first` id for the rest of its account to find, in each month of its `versions`.
    pub async fn join(
        transaction: &Transaction,
        first: Dated<&ClaimId>,
        versions: &[&Claim],
    ) -> Result<(), Error> {
        let (mut lists, id) = (lists_of(versions), first.record);
        lists.extend(Box::pin(associated::lists_for(transaction, id, versions)).await?);
        if lists.is_empty() {
            return Ok(());
        }
        lists::add(transaction, lists, first, versions[0].place_in_order()).await
    }
}

pub(crate) fn has_nights(lines: &[Line]) -> bool {
    lines.iter().any(|line| line.date.is_some() && Room::named(&line.procedure).is_some())
}

/// The `CLM01`s among a claim's versions. The reference of a stay that is typed with its nights counts as one.
fn numbers_of(versions: &[&Claim]) -> BTreeSet<String> {
    let sent = versions.iter().filter(|it| {
        x12::passes_for_claim(&it.document) || (it.mark.is_none() && has_nights(&it.lines))
    });
    sent.filter_map(|it| it.reference.clone()).collect()
}

/// An account has a list for each month, so that none grows with the years.
fn lists_of(versions: &[&Claim]) -> BTreeSet<Name> {
    let (numbers, mut lists) = (numbers_of(versions), BTreeSet::new());
    for claim in versions {
        let Some(number) = claim.reference.as_ref().filter(|it| numbers.contains(*it)) else {
            continue;
        };
        lists.extend(lists_under(number, claim));
    }
    lists
}

fn lists_under(number: &str, claim: &Claim) -> BTreeSet<Name> {
    let months = BTreeSet::from_iter(Shown::or_bare(claim).days.into_iter().flat_map(months));
    months.into_iter().take(MONTHS).map(|month| Name::of_all(&(number, month))).collect()
}

/// Those of a line's days, as `2030-01`. An undated line has one with no name.
fn months(days: Option<(Day, Day)>) -> Vec<Option<String>> {
    let Some((first, last)) = days else { return vec![None] };
    let count = |Day(day): Day| day / 10_000 * 12 + (day / 100 % 100).saturating_sub(1);
    let name = |month| Some(format!("{:04}-{:02}", month / 12, month % 12 + 1));
    (count(first)..=count(last)).take(MONTHS).map(name).collect()
}

/// It scans the patient's claims, since no note need have survived of those that it wants.
async fn parts(
    transaction: &Transaction,
    id: &ClaimId,
    entry: &Claim,
    numbers: &BTreeSet<String>,
) -> Result<Vec<Story>, Error> {
    let vault = transaction.vault();
    let range = KeyRange::prefix(id.stored(vault).await?.prefix(Claim::NAME));
    let mut all = BTreeMap::new();
    for (key, value) in transaction.scan(range, usize::MAX).await? {
        let Some(id) = ClaimId::from_stored(vault, &key).await? else { continue };
        let (value, why) = opened(vault, &key, value).await?;
        // It may be a part, and will open again.
        if why == Some(Locked::Lost) {
            return Err(Error::Locked(Locked::Lost));
        }
        let stored = ClaimId::from_key(&key).map(|it| it.id);
        all.extend(stored.zip(Claim::from_value(&value).map(|claim| (id, claim))));
    }
    // A replacement may have brought both a new `CLM01` and new days.
    let references = |claim| {
        let lineage = successors(Some(claim), |it: &&Claim| Some(&all.get(&it.replaces?)?.1));
        BTreeSet::from_iter(lineage.filter_map(|it| it.reference.clone()))
    };
    let named = all.values().map(|(_, it)| references(it)).filter(|it| !it.is_disjoint(numbers));
    let numbers = BTreeSet::from_iter(named.flatten());
    let wanted = all.values().filter(|(_, claim)| {
        !references(claim).is_disjoint(&numbers) && overlap::is_near(claim, entry)
    });
    let ids = Vec::from_iter(wanted.map(|(id, _)| id.clone()));
    Ok(distinct(try_join_all(ids.into_iter().map(|id| Story::read(transaction, id))).await?))
}

fn distinct<S: std::borrow::Borrow<Story>>(all: impl IntoIterator<Item = S>) -> Vec<S> {
    let (mut all, key) = (Vec::from_iter(all), |it: &S| it.borrow().latest().id.claim_key());
    all.sort_by_cached_key(key);
    all.dedup_by_key(|it| key(it));
    all
}
