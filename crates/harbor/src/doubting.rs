//! A ruling, for an interface that has a person to show it to.

use borsh::BorshSerialize;
use ledgerline_client::{Key, Transaction};

use crate::{Adjudicate, Error, Operation, Owed};

/// The same request as its [`Adjudicate`], which gives what is owed, and the doubts that have been accepted.
#[derive(Clone, Debug, BorshSerialize)]
pub struct WithDoubts(pub Adjudicate);

impl Operation for WithDoubts {
    const NAME: &str = Adjudicate::NAME;

    type Output = (Owed, Vec<String>);

    fn batch_on(&self) -> Option<Key> {
        self.0.batch_on()
    }

    async fn perform(&self, transaction: &Transaction) -> Result<Self::Output, Error> {
        let (claim, response, doubts) = self.0.respond(transaction).await?;
        Ok((claim.owed(&response), doubts))
    }
}
