//! What happens to a claim once it is submitted, told as ClaimResponses.

use borsh::BorshSerialize;
use ledgerline_client::{Key, Transaction};

use crate::history::response::ClaimResponse;
use crate::operations::subjects::about_one_claim;
use crate::{Adjudicate, ClaimId, Error, Operation, Pay, Stage, Version};

/// Does one thing to a claim, and says where it then stands.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Settle {
    pub claim: ClaimId,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Action {
    /// Changes nothing. Either party may.
    Inquire,
    /// Rules on it if it is waiting for that, so it is safe to repeat.
    Adjudicate,
    /// Pays it unless it is paid, denied or void, so it is safe to repeat.
    Pay,
    /// Rules on it, and [accepts its doubts](Adjudicate::accept_doubts).
    AdjudicateInDoubt,
}

impl Operation for Settle {
    const NAME: &str = "settle";

    type Output = ClaimResponse;

    fn batch_on(&self) -> Option<Key> {
        matches!(self.action, Action::Adjudicate | Action::AdjudicateInDoubt)
            .then(|| self.claim.coverage().deductible_key())
    }

    async fn perform(&self, transaction: &Transaction) -> Result<ClaimResponse, Error> {
        let version = Version::read(transaction, self.claim.clone()).await?;
        let claim = self.claim.clone();
        match (self.action, version.stage()) {
            (Action::Adjudicate | Action::AdjudicateInDoubt, Stage::Submitted) => {
                let accept_doubts = self.action == Action::AdjudicateInDoubt;
                Adjudicate { accept_doubts, ..Adjudicate::new(claim) }.run(transaction).await?;
            }
            (Action::Pay, Stage::Submitted | Stage::Approved) => {
                Pay { claim, note: Vec::new() }.run(transaction).await?;
            }
            _ => return Ok(ClaimResponse::new(&version)),
        }
        Ok(ClaimResponse::new(&Version::read(transaction, version.id).await?))
    }
}

about_one_claim!(Settle);
