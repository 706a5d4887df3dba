//! Making a large `transaction` Bundle fit in one transaction.
//!
//! An original then has only these keys there: its claim, its status, the note of its name, and one more for each name.
//! Its lists and its number are settled in transactions ahead, and its entry is noted only if it is sent again. Until
//! then the mark on its claim tells that.

use std::borrow::Cow;

use futures::future::try_join_all;
use ledgerline_client::{Client, Commit, Options, Transaction, limits};

use super::{Bill, Bills, Purpose, exists};
use crate::account::Account;
use crate::notes::Note;
use crate::operations::keep;
use crate::{Error, Version};

/// The most keys that an original to two plans otherwise has, with the gateway's answer, besides two for each other name.
const KEYS: usize = 20;

/// How many are settled in one transaction.
const AT_ONCE: usize = 32;

impl Bills {
    /// The bills to run in its transaction. The caller hears of each transaction ahead, and may stop after it.
    pub async fn fitted(
        &self,
        client: &Client,
        after_each: impl Fn(Option<Commit>) -> Result<(), Error>,
    ) -> Result<Cow<'_, [Bill]>, Error> {
        if self.0.iter().map(|it| KEYS + 2 * it.aliases.len()).sum::<usize>() <= limits::PART_KEYS {
            return Ok(Cow::Borrowed(&self.0));
        }
        let mut all = Vec::new();
        for some in self.0.chunks(AT_ONCE) {
            if !some.iter().any(Bill::is_new) {
                all.extend_from_slice(some);
                continue;
            }
            let work = |transaction: Transaction| async move {
                try_join_all(some.iter().map(|bill| bill.fitted(&transaction))).await
            };
            let saved = client.transact(work).await?;
            after_each(saved.commit)?;
            all.extend(saved.value);
        }
        Ok(Cow::Owned(all))
    }
}

impl Bill {
    fn is_new(&self) -> bool {
        self.purpose == Purpose::Original && self.refusal.is_none() && self.copy_of.is_none()
    }

    async fn fitted(&self, transaction: &Transaction) -> Result<Bill, Error> {
        if !self.is_new() {
            return Ok(self.clone());
        }
        self.entry.delivery.note(transaction.client(), Options::default()).await?;
        let (nested, entry) = (transaction.nest().await?, self.as_original().draft());
        let transaction = nested.transaction();
        let ahead = match self.enlist(transaction, &entry, &Account::empty(self.id())).await {
            // Its Bundle may void that other claim first.
            Err(Error::PlaceTaken(_)) => return Ok(self.clone()),
            ahead => ahead?,
        };
        if exists(transaction, self.id()).await?
            && let Some(noted) = self.note_in(&Version::read(transaction, self.id().clone()).await?)
        {
            Note::Entry(self.entry.known.name).keep(transaction, noted).await?;
        }
        keep(nested).map(|()| Bill { ahead: Some(ahead), ..self.clone() })
    }
}
