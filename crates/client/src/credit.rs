//! Fitting a transaction's debits into the rounds of their accounts. See [`CreditLine`].

use std::mem::replace;

use futures::future::BoxFuture;
use futures::try_join;
use ledgerline_commit::Breadth;
use ledgerline_protocol::{CreditLine, Draft, Entry, Fields, Key, Round, Write};
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use crate::driver::now;
use crate::reading::{Reading, Recall, total_of};
use crate::{Client, Error, Outage};

/// One transaction's debit of an account that has a credit limit.
struct Debit {
    account: Key,
    amount: i128,
    line: CreditLine,
}

impl Debit {
    fn round(&self, entry: &Entry) -> Option<Round> {
        let record = if let Entry::Record { value, .. } = entry { Fields::of(value) } else { None };
        self.line.open_round(record).filter(|round| self.amount <= round.budget())
    }
}

/// A client's transactions begin rounds one at a time, since all but one would conflict.
pub(crate) type Turn<'a> = Option<MutexGuard<'a, ()>>;

impl Client {
    /// Has each debit join its account's round, or begin a new one. `refusals` counts the earlier
    /// attempts for which the replicas found no cover. Keep the result until the draft is decided.
    pub(crate) async fn cover(
        &self,
        draft: &mut Draft,
        reading: Reading,
        refusals: u32,
    ) -> Result<Turn<'_>, Error> {
        let mut turn = None;
        for debit in self.debits(draft) {
            let mut entry = self.round_entry(&debit.line.round, reading.clone()).await?;
            let mut joins = self.has_room(&debit, &entry, reading.clone(), refusals).await?;
            if !joins && turn.is_none() {
                let waiting = timeout(reading.deadline.since(now()), self.round_turn().lock());
                let taken = waiting.await.map_err(|_| Error::Conflict)?;
                let afresh = Reading { recall: Recall::Nothing, ..reading.clone() };
                let before =
                    replace(&mut entry, self.round_entry(&debit.line.round, afresh).await?);
                joins = entry != before && debit.round(&entry).is_some();
                turn = (!joins).then_some(taken);
            }
            if joins {
                draft.read(debit.line.round, &entry);
            } else {
                // It may read the balance in a transaction of its own, which knows no deadline.
                let begun = self.begin_round(draft, debit, reading.clone());
                timeout(reading.deadline.since(now()), begun).await.or(Err(Outage::TimedOut))??;
            }
        }
        Ok(turn)
    }

    /// Those of another member's account are going to be denied, and are left out.
    fn debits(&self, draft: &Draft) -> Vec<Debit> {
        let charter = self.charter().at(self.now());
        let debit = |(account, write): (&Key, &Write)| {
            let Write::Add(amount @ ..0) = write else { return None };
            let me = charter.in_good_standing(self.member())?;
            let line =
                charter.locate(account).ok().filter(|it| it.may_write(me))?.credit_line(charter)?;
            Some(Debit { account: account.clone(), amount: -i128::from(*amount), line })
        };
        draft.writes.iter().filter_map(debit).collect()
    }

    async fn has_room(
        &self,
        debit: &Debit,
        entry: &Entry,
        reading: Reading,
        refusals: u32,
    ) -> Result<bool, Error> {
        Ok(match (debit.round(entry), refusals) {
            (Some(_), 0) => true,
            // It may have been refused in a round that is over.
            (Some(round), 1) => {
                let debited = total_of(&self.read_entry(debit.line.debits.clone(), reading).await?);
                debited - round.debited + debit.amount <= round.budget() / 2
            }
            _ => false,
        })
    }

    /// Rounds seldom change, and most accounts never leave their first, which has no record. So a
    /// first attempt asks no one, and leaves it to the vote to say if it was wrong.
    async fn round_entry(&self, key: &Key, reading: Reading) -> Result<Entry, Error> {
        if reading.recall != Recall::Nothing && reading.breadth == Breadth::Narrow {
            return Ok(self.read_cache().last_seen(key).unwrap_or(Entry::Absent));
        }
        let entry = self.read_entry(key.clone(), reading).await?;
        self.read_cache().confirm(key, &entry);
        Ok(entry)
    }

    /// Boxed, because it is a transaction within the making of another.
    fn confirmed(&self, key: Key) -> BoxFuture<'_, Result<Entry, Error>> {
        Box::pin(self.entry(key))
    }

    /// The balance is not among the transaction's reads, so credits do not conflict with it.
    async fn begin_round(
        &self,
        draft: &mut Draft,
        debit: Debit,
        reading: Reading,
    ) -> Result<(), Error> {
        let Debit { account, amount, line: CreditLine { limit, round, debits, .. } } = debit;
        let (debited, mut balance) = try_join!(
            self.read_entry(debits.clone(), reading.clone()),
            self.read_entry(account.clone(), reading)
        )?;
        if total_of(&balance) + limit < amount {
            // It is about to be denied, which must not be for a balance that is out of date.
            balance = self.confirmed(account).await?;
        }
        let headroom = total_of(&balance) + limit - amount;
        let begun = Round { debited: total_of(&debited) + amount, headroom, limit };
        draft.writes.insert(round, Write::Put(begun.to_value()));
        draft.read(debits, &debited);
        Ok(())
    }
}
