//! What happens to a Claim resource once it is submitted.

use std::time::SystemTime;

use borsh::BorshSerialize;
use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::{Key, Transaction};

use super::ClaimResponse;
use super::bill::line_ids;
use super::resource::Resource;
use super::response::Line;
use crate::operations::{find, require};
use crate::{
    Adjudicate, Claim, ClaimId, Error, Operation, Pay, Payment, Refunded, Response, Ruling,
};

/// Does one thing to all the lines of a Claim resource, and says where it then stands.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Settle {
    /// Of the first line.
    pub claim: ClaimId,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Action {
    /// Changes nothing. Either party may.
    Inquire,
    /// Rules on each line that has no ruling yet, so it is safe to repeat.
    Adjudicate,
    /// Pays each approved line that has no payment yet, so it is safe to repeat.
    Pay,
}

impl Operation for Settle {
    const NAME: &str = "settle";

    type Output = ClaimResponse;

    fn batch_on(&self) -> Option<Key> {
        (self.action == Action::Adjudicate).then(|| self.claim.coverage().deductible_key())
    }

    async fn run(&self, transaction: &Transaction) -> Result<ClaimResponse, Error> {
        let Claim { document, .. } = require(transaction, self.claim.claim_key()).await?;
        let resource = Resource::parse(&document).map_err(|_| Error::Malformed("FHIR Claim"))?;
        let ids: Vec<_> = line_ids(&self.claim).take(resource.item.len()).collect();
        let mut lines = try_join_all(ids.iter().map(|id| read_line(transaction, id))).await?;

        // The hospital wrote both, and must not show one amount and be paid for another.
        if resource.item.iter().zip(&lines).any(|(item, it)| item.billed().ok() != Some(it.billed))
        {
            return Err(Error::Malformed("FHIR Claim"));
        }
        // One after another, because each line lowers the deductible for the next.
        for (id, line) in ids.into_iter().zip(&mut lines) {
            self.action.apply(transaction, id, line).await?;
        }
        Ok(ClaimResponse::new(&self.claim, &resource, &lines, SystemTime::now()))
    }
}

impl Action {
    async fn apply(
        self,
        transaction: &Transaction,
        claim: ClaimId,
        line: &mut Line,
    ) -> Result<(), Error> {
        let (document, note) = (Vec::new(), Vec::new());
        match (self, line.ruling, line.paid) {
            (Action::Adjudicate, None, _) => {
                line.ruling = Some(Adjudicate { claim, document, note }.run(transaction).await?);
            }
            (Action::Pay, None | Some(Ruling::Approved { .. }), None) => {
                line.paid = Some(Pay { claim, note }.run(transaction).await?);
            }
            _ => {}
        }
        Ok(())
    }
}

async fn read_line(transaction: &Transaction, id: &ClaimId) -> Result<Line, Error> {
    let (claim, response, payment) = try_join!(
        require::<Claim>(transaction, id.claim_key()),
        find::<Response>(transaction, id.response_key()),
        find::<Payment>(transaction, id.payment_key()),
    )?;
    let refund = match payment {
        Some(_) => find::<Refunded>(transaction, id.refund_key()).await?,
        // Reading the status now saves each line a round trip of its own later.
        None => transaction.get(id.status_key()).await.map(|_| None)?,
    };
    Ok(Line {
        billed: claim.billed,
        ruling: response.map(|response| response.ruling),
        paid: payment.map(|payment| payment.amount),
        refunded: refund.map_or(0, |refund| refund.total),
    })
}
