//! Finding the claims of an account, of which it reads only those that are near an entry's days.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::Transaction;

use super::account::{Account, numbers_of};
use super::care::{Tag, names};
use super::nearby::Nearby;
use super::{associated, overlap};
use crate::documents::x12;
use crate::store::notes::Note;
use crate::{Claim, ClaimId, Error, Story};

impl Account {
    /// That of an `entry`, and of the `versions` that it may replace, between the parties of `id`.
    pub async fn read(
        transaction: &Transaction,
        id: &ClaimId,
        entry: &Claim,
        versions: &[&Claim],
    ) -> Result<Account, Error> {
        let id = &id.clone().revealed(transaction.vault()).await?;
        let (all, nearby) = ([&[entry], versions].concat(), &Nearby::new(id, entry, versions));
        let numbers = numbers_of(&all);
        let notes = numbers.iter().map(|it| Note::Shared(x12::name(&id.payer, &[it])));
        let split = async {
            match try_join_all(notes.map(|it| it.read::<bool>(transaction)))
                .await?
                .contains(&Some(true))
            {
                true => parts(transaction, nearby, entry, numbers.clone()).await.map(Some),
                false => Ok(None),
            }
        };
        let names = all.iter().flat_map(|it| names(id, it)).collect();
        let (parts, associated, stays) = try_join!(
            Box::pin(split),
            Box::pin(associated::read(transaction, nearby, entry, versions)),
            Box::pin(nearby.stays(transaction, &names)),
        )?;
        let is_split = parts.is_some();
        let parts = [parts.unwrap_or_default(), associated].concat();
        Ok(Account { is_split, parts, stays, id: id.clone() })
    }

    /// Reads its parts, for an `entry` that is an interim bill or a late charge, and may be the first such.
    pub async fn split(&mut self, transaction: &Transaction, entry: &Claim) -> Result<(), Error> {
        if !std::mem::replace(&mut self.is_split, true) {
            let (nearby, numbers) = (Nearby::new(&self.id, entry, &[]), entry.reference.clone());
            self.parts = parts(transaction, &nearby, entry, numbers.into_iter().collect()).await?;
        }
        Ok(())
    }
}

/// The plan's claims that have had one of these `numbers`, and are near an `entry`.
async fn parts(
    transaction: &Transaction,
    nearby: &Nearby,
    entry: &Claim,
    mut numbers: BTreeSet<String>,
) -> Result<Vec<Story>, Error> {
    let references = |it: &Story| Vec::from_iter(it.claims().filter_map(|it| it.reference.clone()));
    let read = async |numbers: &BTreeSet<String>| {
        let names = numbers.iter().map(|it| Tag::of_account(it)).collect();
        let mut all = nearby.in_plan(transaction, &names).await?;
        all.retain(|it| references(it).iter().any(|it| numbers.contains(it)));
        Ok::<_, Error>(all)
    };
    let (mut all, count) = (read(&numbers).await?, numbers.len());
    // A replacement may have brought a new `CLM01`.
    numbers.extend(all.iter().flat_map(references));
    if numbers.len() > count {
        all = read(&numbers).await?;
    }
    all.retain(|it| it.claims().any(|it| overlap::is_near(it, entry)));
    Ok(all)
}
