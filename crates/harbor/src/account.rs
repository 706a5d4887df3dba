//! An account: the claims that a hospital has billed under one patient control number, an 837's `CLM01`.
//!
//! This file reads them. What follows from them is decided by pure functions: [`meaning`] says which claim and
//! version an entry means, and [`overlap`] whether it bills what another claim does. [`later`] keeps its
//! claims to later plans in step.

pub(crate) mod later;
mod lists;
pub(crate) mod meaning;
pub(crate) mod overlap;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::secrecy::Locked;
use ledgerline_client::{KeyRange, Transaction};
use ledgerline_x12::Room;

use crate::document::Shown;
use crate::notes::{Name, Note};
use crate::{
    Claim, ClaimId, CoverageId, Dated, Day, Error, Line, Record, Story, fhir, opened, x12,
};

/// In how many of its first months' lists a version is.
const MONTHS: usize = 12;

pub(crate) struct Account {
    /// Whether this insurer has had an interim bill or a late charge of it.
    pub is_split: bool,
    /// Then, its claims to this insurer that are near the entry's days.
    pub parts: Vec<Story>,
    /// Its claims to any plan, of the same months.
    pub plans: Vec<Story>,
    /// The plan that the entry bills.
    plan: CoverageId,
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
        let place = || versions.first().unwrap_or(&entry).place_in_order();
        let (shared, plans) = try_join!(
            try_join_all(notes.map(|it| it.read::<bool>(transaction))),
            try_join_all(lists.into_iter().map(|list| lists::read(transaction, list, id, place()))),
        )?;
        let is_split = shared.iter().any(Option::is_some);
        let mut parts =
            if is_split { parts(transaction, id, entry, &numbers).await? } else { vec![] };
        let mut heads = associates_of(&all, id);
        for number in &heads {
            parts.extend(Story::find(transaction, id.numbered(*number)).await?);
        }
        let resources = versions.iter().filter(|it| fhir::passes_for_claim(&it.document));
        heads.extend(resources.filter_map(|it| Some(Name::of(it.reference.as_ref()?).id())));
        for number in heads {
            parts.extend(lists::read(transaction, parts_of(id, number), id, place()).await?);
        }
        Ok(Account { is_split, parts, plans: plans.concat(), plan: id.coverage() })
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
        lists.extend(associates_of(versions, id).into_iter().map(|number| parts_of(id, number)));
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

/// A FHIR Claim has no `CLM01`. Its account is that of the Claims with these numbers, if it is a part of theirs.
fn associates_of(versions: &[&Claim], id: &ClaimId) -> BTreeSet<u64> {
    versions
        .iter()
        .filter_map(|it| fhir::Part::of(&it.document))
        .flat_map(|it| it.numbers(id))
        .collect()
}

/// The list of the parts of the Claim with this `number`.
fn parts_of(like: &ClaimId, number: u64) -> Name {
    Name::of_all(&("parts", like.numbered(number)))
}

/// An account has a list for each month, so that none grows with the years.
fn lists_of(versions: &[&Claim]) -> BTreeSet<Name> {
    let (numbers, mut lists) = (numbers_of(versions), BTreeSet::new());
    for claim in versions {
        let Some(number) = claim.reference.as_ref().filter(|it| numbers.contains(*it)) else {
            continue;
        };
        let months = BTreeSet::from_iter(Shown::or_bare(claim).days.into_iter().flat_map(months));
        lists.extend(months.into_iter().take(MONTHS).map(|month| Name::of_all(&(number, month))));
    }
    lists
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
    let (vault, mut stories) = (transaction.vault(), Vec::<Story>::new());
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
    for (id, claim) in all.values() {
        // A replacement may have brought both a new `CLM01` and new days.
        let mut lineage = successors(Some(claim), |it| Some(&all.get(&it.replaces?)?.1));
        let is_wanted = lineage
            .any(|it| it.reference.as_ref().is_some_and(|it| numbers.contains(it)))
            && overlap::is_near(claim, entry);
        if is_wanted && !stories.iter().any(|story| story.has(id)) {
            stories.push(Story::read(transaction, id.clone()).await?);
        }
    }
    Ok(stories)
}
