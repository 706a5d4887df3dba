//! What every operation has in common. Each makes its reads at once, so it takes one round trip to read and then the
//! commit. Only an offer is read later, and it never changes, so it is nearly always cached.

use borsh::BorshSerialize;
use ledgerline_client::{Client, Key, Nested, Options, Saved, Transaction};

use super::subjects::Subject;
use crate::{Day, Days, Error, Stage, Status};

pub trait Operation: Sync + BorshSerialize + Subject {
    const NAME: &str;

    type Output: Send;

    /// What an idempotency key stands for, if it is given with this operation.
    fn request(&self) -> Vec<u8> {
        spelling(self.in_order().as_ref().unwrap_or(self))
    }

    /// Makes the reads and writes in `transaction`, and leaves committing it to the caller. If it fails, it has
    /// written nothing. Operations that are started together in one transaction take effect in turn.
    fn run(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send {
        async move {
            self.hospital().inspect(|hospital| transaction.concerns(hospital));
            if transaction.is_request(|| self.request()) {
                let same = Box::pin(self.respelt(transaction.vault())).await?;
                let others = same.iter().flat_map(|it| [it.request(), spelling(it)]);
                transaction.respell_request(others.chain([spelling(self)]));
            }
            let nested = transaction.nest().await?;
            let output = self.perform(nested.transaction()).await?;
            keep(nested).map(|()| output)
        }
    }

    /// The reads and writes alone. Its caller must run nothing beside it that uses the same records, and must
    /// give up the transaction if it fails.
    fn perform(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send;

    /// The key at which it may [share a transaction](Options::batch_on) with others that are queued.
    fn batch_on(&self) -> Option<Key> {
        None
    }

    /// The same as the ledger has it, with which a batch takes fewer attempts.
    fn batch_key(&self, client: &Client) -> Option<Key> {
        self.batch_on().map(|key| crate::queue_key(client, key))
    }

    /// Runs it, again after each conflict, until there is a proof.
    fn save(
        &self,
        client: &Client,
    ) -> impl Future<Output = Result<Saved<Self::Output>, Error>> + Send {
        let options = Options { batch_on: self.batch_key(client), ..Options::default() };
        client
            .transact_with(options, move |transaction| async move { self.run(&transaction).await })
    }
}

pub(crate) fn keep(nested: Nested) -> Result<(), Error> {
    nested.keep().then_some(()).ok_or(Error::Ledger(ledgerline_client::Outage::Late.into()))
}

fn spelling<O: Operation>(operation: &O) -> Vec<u8> {
    borsh::to_vec(&(O::NAME, operation)).expect("encoding into memory cannot fail")
}

/// Encodes a field only if it states something, so that a [request](Operation::request) that was saved before
/// the field existed is still known by its key. No `TAG` is an `Option`'s, so such a field can come before one.
pub(crate) fn if_stated<const TAG: u8, T: BorshSerialize + Default + PartialEq>(
    field: &T,
    writer: &mut impl std::io::Write,
) -> std::io::Result<()> {
    if *field == T::default() { Ok(()) } else { (TAG, field).serialize(writer) }
}

pub(crate) fn expect(status: &Status, needed: Stage) -> Result<(), Error> {
    match status.stage {
        found if found == needed => Ok(()),
        found if found.is_void() && !needed.is_void() => Err(Error::Voided),
        found => Err(Error::WrongStage { found, needed }),
    }
}

impl Days {
    /// Both of them, if it begins on the `usual` day unless it says otherwise.
    pub(crate) fn or_from(self, usual: Day) -> Result<(Day, Day), Error> {
        let (first, last) = (self.from.unwrap_or(usual), self.until.unwrap_or(Day::LAST));
        if first <= last { Ok((first, last)) } else { Err(Error::Days { first, last }) }
    }
}
