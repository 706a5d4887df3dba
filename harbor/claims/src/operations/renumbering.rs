//! A correction, for an interface that takes the earlier claim's key and a bare number.

use borsh::BorshSerialize;
use ledgerline_client::{Transaction, Vault};

use crate::{Amendment, Correct, Corrected, Error, Operation, Subject};

/// The same request as its [`Correct`], whose new number is the one that the hospital has chosen, even if the
/// patient is named by a pseudonym. Beside one, a number is otherwise taken to be hidden already.
#[derive(Clone, Debug, BorshSerialize)]
pub struct WithChosenNumber(pub Correct);

impl Subject for WithChosenNumber {
    fn hospital(&self) -> Option<&str> {
        self.0.hospital()
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        Ok(self.0.respelt(vault).await?.map(|mut same| {
            same.with.claim.id = self.0.with.claim.id;
            WithChosenNumber(same)
        }))
    }
}

impl Operation for WithChosenNumber {
    const NAME: &str = Correct::NAME;

    type Output = Corrected;

    async fn perform(&self, transaction: &Transaction) -> Result<Corrected, Error> {
        Ok(self.amend(transaction).await?.0)
    }
}

impl Amendment for WithChosenNumber {
    async fn amend(&self, transaction: &Transaction) -> Result<(Corrected, Vec<String>), Error> {
        let mut correct = self.0.clone();
        let earlier = correct.with.claim.numbered(correct.replaces);
        let earlier = earlier.revealed(transaction.vault()).await?;
        (correct.replaces, correct.with.claim) =
            (earlier.id, earlier.numbered(correct.with.claim.id));
        correct.amend(transaction).await
    }
}
