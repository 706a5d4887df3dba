//! An account: the claims that a hospital has billed under one patient control number, an 837's `CLM01`.
//!
//! This file reads them. What follows from them is decided by pure functions: [`meaning`] says which claim and
//! version an entry means, and [`overlap`] whether it bills what another claim does.

pub(crate) mod meaning;
pub(crate) mod overlap;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::secrecy::Locked;
use ledgerline_client::{KeyRange, Transaction};

use crate::notes::{Name, Note, Pointer};
use crate::{Claim, ClaimId, Error, Record, Story, opened, x12};

pub(crate) struct Account {
    /// Whether this insurer has had an interim bill or a late charge of it.
    pub is_split: bool,
    /// Then, its claims to this insurer that are near the entry's days.
    pub parts: Vec<Story>,
    /// Its claims to any plan, of the same months.
    pub plans: Vec<Story>,
    payer: String,
}

/// What [`Note::Plan`] holds.
#[derive(BorshSerialize, BorshDeserialize)]
struct Listed {
    payer: String,
    claim: Pointer,
    /// Its stored key, if that has a pseudonym. Without it, a claim is found only if both plans have one id for
    /// their patient, since no id may leave its region.
    key: Option<String>,
}

impl Account {
    /// That of an `entry`, and of the `versions` that it may replace, between the parties of `id`. Only 837s have one.
    pub async fn read(
        transaction: &Transaction,
        id: &ClaimId,
        entry: &Claim,
        versions: &[&Claim],
    ) -> Result<Account, Error> {
        let all = [&[entry], versions].concat();
        let (numbers, lists) = (numbers_of(&all), lists_of(&all));
        let notes = numbers.iter().map(|it| Note::Shared(x12::name(&id.payer, &[it])));
        let (shared, plans) = try_join!(
            try_join_all(notes.map(|it| it.read::<bool>(transaction))),
            try_join_all(lists.into_iter().map(|list| stories_in(transaction, list, id))),
        )?;
        let is_split = shared.iter().any(Option::is_some);
        let parts = if is_split { parts(transaction, id, entry, &numbers).await? } else { vec![] };
        Ok(Account { is_split, parts, plans: plans.concat(), payer: id.payer.clone() })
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

    /// Leaves out the claim that has a version with this `id`.
    pub fn without(mut self, id: &ClaimId) -> Account {
        self.parts.retain(|story| !story.has(id));
        self.plans.retain(|story| !story.has(id));
        self
    }

    /// Lists a `claim` for its account's other plans to find, wherever its earlier `versions` are not.
    pub async fn join(
        transaction: &Transaction,
        id: &ClaimId,
        claim: &Claim,
        versions: &[&Claim],
    ) -> Result<(), Error> {
        let vault = transaction.vault();
        for list in &lists_of(&[&[claim], versions].concat()) - &lists_of(versions) {
            let count = listed(transaction, list).await?.len();
            let key = id.stored(vault).await?.claim_key().to_string();
            let key = vault.hides_names().then_some(key);
            let listed = Listed { payer: id.payer.clone(), claim: Pointer::to(id), key };
            Note::Plan(list, count as u32).write(transaction, &listed)?;
        }
        Ok(())
    }
}

/// The `CLM01`s among a claim's versions.
fn numbers_of(versions: &[&Claim]) -> BTreeSet<String> {
    let sent = versions.iter().filter(|it| x12::passes_for_claim(&it.document));
    sent.filter_map(|it| it.reference.clone()).collect()
}

/// An account has a list for each month, so that none grows with the years. A version is in those of its first twelve.
fn lists_of(versions: &[&Claim]) -> BTreeSet<Name> {
    let (numbers, mut lists) = (numbers_of(versions), BTreeSet::new());
    for Claim { reference, lines, .. } in versions {
        let Some(number) = reference.as_ref().filter(|it| numbers.contains(*it)) else { continue };
        let months = BTreeSet::from_iter(lines.iter().map(|line| line.date.as_ref()?.get(..7)));
        lists.extend(months.into_iter().take(12).map(|month| Name::of_all(&(number, month))));
    }
    lists
}

async fn listed(transaction: &Transaction, list: Name) -> Result<Vec<Listed>, Error> {
    let mut all = Vec::new();
    while let Some(next) = Note::Plan(list, all.len() as u32).read(transaction).await? {
        all.push(next);
    }
    Ok(all)
}

async fn stories_in(
    transaction: &Transaction,
    list: Name,
    like: &ClaimId,
) -> Result<Vec<Story>, Error> {
    let mut stories = Vec::new();
    for Listed { payer, claim, key } in listed(transaction, list).await? {
        let namesake = Some(ClaimId { payer, ..like.numbered(claim.id) });
        let id = key.and_then(|key| ClaimId::from_key(&key.into()));
        if let Some(id) = id.or(namesake.filter(|it| claim.is_to(it))) {
            stories.extend(Story::find(transaction, id).await?);
        }
    }
    Ok(stories)
}

/// It scans the patient's claims, since no note need have survived of those that it wants.
async fn parts(
    transaction: &Transaction,
    id: &ClaimId,
    entry: &Claim,
    numbers: &BTreeSet<String>,
) -> Result<Vec<Story>, Error> {
    let (vault, mut stories) = (transaction.vault(), Vec::<Story>::new());
    let range = KeyRange::prefix(id.stored(vault).await?.claims_prefix());
    for (key, value) in transaction.scan(range, usize::MAX).await? {
        let Some(id) = ClaimId::from_stored(vault, &key).await? else { continue };
        let (value, why) = opened(vault, &key, value).await?;
        // It may be a part, and will open again.
        if why == Some(Locked::Lost) {
            return Err(Error::Locked(Locked::Lost));
        }
        let is_wanted = Claim::from_value(&value).is_some_and(|it| {
            it.reference.as_ref().is_some_and(|number| numbers.contains(number))
                && overlap::is_near(&it, entry)
        });
        if is_wanted && !stories.iter().any(|story| story.has(&id)) {
            stories.push(Story::read(transaction, id).await?);
        }
    }
    Ok(stories)
}
