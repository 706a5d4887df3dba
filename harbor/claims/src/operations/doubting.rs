//! Operations that also give their doubts, for an interface that has a person to show them to.

use borsh::BorshSerialize;
use ledgerline_client::{Key, Transaction, Vault};

use crate::{Adjudicate, Amendment, Error, Operation, Owed, Subject};

/// The same request as its [`Adjudicate`], which gives what is owed, and the doubts that have been accepted.
#[derive(Clone, Debug, BorshSerialize)]
pub struct WithDoubts(pub Adjudicate);

impl Subject for WithDoubts {
    fn in_order(&self) -> Option<Self> {
        self.0.in_order().map(WithDoubts)
    }

    fn hospital(&self) -> Option<&str> {
        self.0.hospital()
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        Ok(self.0.respelt(vault).await?.map(WithDoubts))
    }
}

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

/// The same request as its void or correction, which also tells of the account's claims to later plans.
#[derive(Clone, Debug, BorshSerialize)]
pub struct WithLaterClaims<A>(pub A);

impl<A: Amendment> Subject for WithLaterClaims<A> {
    fn hospital(&self) -> Option<&str> {
        self.0.hospital()
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        Ok(self.0.respelt(vault).await?.map(WithLaterClaims))
    }
}

impl<A: Amendment> Operation for WithLaterClaims<A> {
    const NAME: &'static str = A::NAME;

    type Output = (A::Output, Vec<String>);

    async fn perform(&self, transaction: &Transaction) -> Result<Self::Output, Error> {
        self.0.amend(transaction).await
    }
}
