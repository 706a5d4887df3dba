//! Reading a claim's story in a transaction.

use borsh::BorshSerialize;
use ledgerline_client::Transaction;

use super::subjects::about_one_claim;
use crate::{ClaimId, Error, Operation, Story};

/// Either party reads the story of a claim.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Inquire {
    pub claim: ClaimId,
}

impl Operation for Inquire {
    const NAME: &str = "inquire";

    type Output = Story;

    async fn perform(&self, transaction: &Transaction) -> Result<Story, Error> {
        Story::read(transaction, self.claim.clone()).await
    }
}

about_one_claim!(Inquire);
