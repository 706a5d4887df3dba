//! Finding the claims of an account, and listing a new one so that it is found.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::secrecy::Locked;
use ledgerline_client::{KeyRange, Transaction};

use super::account::{Account, distinct, lists_of, numbers_of};
use super::{associated, lists, overlap};
use crate::documents::x12;
use crate::store::notes::Note;
use crate::{Claim, ClaimId, Dated, Error, Record, Story, opened};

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
    pub async fn split(&mut self, transaction: &Transaction, entry: &Claim) -> Result<(), Error> {
        if !std::mem::replace(&mut self.is_split, true) {
            let numbers = entry.reference.iter().cloned().collect();
            self.parts = parts(transaction, &self.id, entry, &numbers).await?;
        }
        Ok(())
    }

    /// Adds the one claim that an `entry`'s reference names, whatever its months.
    pub async fn add_named(
        &mut self,
        transaction: &Transaction,
        entry: &Claim,
    ) -> Result<(), Error> {
        let Some(number) = &entry.reference else { return Ok(()) };
        let named = self.id.numbered(x12::name(&self.id.payer, &[number]).id());
        self.plans.extend(Story::find(transaction, named).await?);
        Ok(())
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
        lists::note_key(transaction, id).await?;
        let place = versions[0].place_in_order();
        for list in lists {
            lists::enter(transaction, list, &first, place).await?;
        }
        Ok(())
    }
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
