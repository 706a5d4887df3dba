//! Fitting a transaction's debits into the rounds of their accounts. See [`CreditLine`].

use futures::future::BoxFuture;
use futures::try_join;
use ledgerline_commit::Breadth;
use ledgerline_protocol::{CreditLine, Draft, Entry, Fields, Key, Round, Write};

use crate::driver::now;
use crate::reading::{Reading, Recall, total_of};
use crate::{Client, Error};

/// One transaction's debit of an account that has a credit limit.
struct Debit {
    account: Key,
    amount: i128,
    line: CreditLine,
}

impl Client {
    /// Has each debit join its account's round, or begin a new one. `refusals` counts the earlier
    /// attempts for which the replicas found no cover.
    pub(crate) async fn cover(
        &self,
        draft: &mut Draft,
        reading: Reading,
        refusals: u32,
    ) -> Result<(), Error> {
        let charter = self.charter().at(now());
        let debit = |(account, write): (&Key, &Write)| {
            let Write::Add(amount @ ..0) = write else { return None };
            let line = charter.locate(account).ok()?.credit_line(charter)?;
            // Any other member's debit is going to be denied, and it may not read the round.
            let may_debit = charter.locate(account).ok()?.may_write(charter.member(self.member()));
            may_debit.then(|| Debit {
                account: account.clone(),
                amount: -i128::from(*amount),
                line,
            })
        };
        for debit in Vec::from_iter(draft.writes.iter().filter_map(debit)) {
            let entry = self.round_entry(&debit.line.round, reading).await?;
            let record =
                if let Entry::Record { value, .. } = &entry { Fields::of(value) } else { None };
            let has_room = match (debit.line.open_round(record), refusals) {
                (Some(round), 0) => debit.amount <= round.budget(),
                // Many are refused together, and it is enough that one of them begins a round.
                (Some(round), 1) => {
                    let debited =
                        total_of(&self.read_entry(debit.line.debits.clone(), reading).await?);
                    debited - round.debited + debit.amount <= round.budget() / 2
                }
                _ => false,
            };
            if has_room {
                draft.read(debit.line.round, &entry);
            } else {
                self.begin_round(draft, debit, reading).await?;
            }
        }
        Ok(())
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
            self.read_entry(debits.clone(), reading),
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
