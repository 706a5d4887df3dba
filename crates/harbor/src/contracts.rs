//! How a contract changes: the insurer offers, and the hospital accepts.

use borsh::BorshSerialize;
use ledgerline_client::Transaction;

use crate::operations::{find, require};
use crate::{Contract, ContractId, Error, FeeSchedule, OfferNumber, Operation, Record, is_code};

/// The insurer proposes all the fees of a contract, in place of any offer that is still open.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Offer {
    pub contract: ContractId,
    pub schedule: FeeSchedule,
}

impl Operation for Offer {
    const NAME: &str = "offer";

    type Output = OfferNumber;

    async fn run(&self, transaction: &Transaction) -> Result<OfferNumber, Error> {
        if !self.schedule.fees.keys().all(|procedure| is_code(procedure)) {
            return Err(Error::BadProcedure);
        }
        let mut contract: Contract =
            find(transaction, self.contract.key()).await?.unwrap_or_default();
        contract.offered += 1;
        transaction.create(self.contract.offer_key(contract.offered), self.schedule.to_value());
        transaction.put(self.contract.key(), contract.to_value());
        Ok(contract.offered)
    }
}

/// The hospital agrees to the latest offer, which prices its bills from then on. It is safe to repeat.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Accept {
    pub contract: ContractId,
    /// The offer that the hospital has read. With it, a newer one is not accepted by mistake.
    pub offer: Option<OfferNumber>,
}

impl Operation for Accept {
    const NAME: &str = "accept";

    type Output = Contract;

    async fn run(&self, transaction: &Transaction) -> Result<Contract, Error> {
        let Contract { offered, .. } = require(transaction, self.contract.key()).await?;
        if self.offer.is_some_and(|offer| offer != offered) {
            return Err(Error::OtherOffer(offered));
        }
        let schedule = require(transaction, self.contract.offer_key(offered)).await?;
        let contract = Contract { offered, agreed: offered, schedule };
        transaction.put(self.contract.key(), contract.to_value());
        Ok(contract)
    }
}
