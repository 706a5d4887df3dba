//! A ruling, for an interface that has a person to show it to.

use borsh::BorshSerialize;
use ledgerline_client::{Key, Transaction};

use crate::{Adjudicate, Error, Operation, Owed};

/// The same request as its [`Adjudicate`], which also gives the claim's [doubts](crate::Claim::doubts).
#[derive(Clone, Debug, BorshSerialize)]
pub struct WithDoubts(pub Adjudicate);

impl Operation for WithDoubts {
    const NAME: &str = Adjudicate::NAME;

    type Output = (Owed, Vec<String>);

    fn batch_on(&self) -> Option<Key> {
        self.0.batch_on()
    }

    async fn perform(&self, transaction: &Transaction) -> Result<Self::Output, Error> {
        let (claim, response, others) = self.0.respond(transaction).await?;
        let mut doubts = claim.doubts_after(&response);
        doubts.extend(others);
        Ok((claim.owed(&response), doubts))
    }
}
