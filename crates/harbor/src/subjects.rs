//! Whom each operation is about.

use ledgerline_client::Vault;

use crate::fhir::{Receive, Settle};
use crate::pseudonyms::is_stored;
use crate::{
    Accept, Adjudicate, Bill, Bills, ClaimId, Coordinate, Correct, Enrol, Error, Inquire, Offer,
    Pay, Refund, Reverse, Submit, Void, WithDoubts,
};

pub trait Subject: Sized {
    /// The hospital whose claim it is about. The parts that show it to that one must show no other's claims.
    fn hospital(&self) -> Option<&str> {
        None
    }

    /// The same operation with its lists sorted, if their order means nothing.
    fn in_order(&self) -> Option<Self> {
        None
    }

    /// The same operation with its patient's other name: the pseudonym for the id, or the id for the pseudonym.
    fn respelt(&self, _: Vault<'_>) -> impl Future<Output = Result<Option<Self>, Error>> + Send {
        async { Ok(None) }
    }
}

async fn respelt(claim: &ClaimId, vault: Vault<'_>) -> Result<ClaimId, Error> {
    if is_stored(vault, &claim.patient) {
        claim.clone().revealed(vault).await
    } else {
        claim.stored(vault).await
    }
}

macro_rules! about_one_claim {
    ($($operation:ident),*) => {$(
        impl Subject for $operation {
            fn hospital(&self) -> Option<&str> {
                Some(&self.claim.provider)
            }

            async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
                let mut same = self.clone();
                same.claim = respelt(&self.claim, vault).await?;
                Ok(Some(same))
            }
        }
    )*};
}

about_one_claim!(Coordinate, Inquire, Pay, Refund, Reverse, Settle, Submit, Void);

impl Subject for Adjudicate {
    fn in_order(&self) -> Option<Self> {
        let mut same = self.clone();
        same.denials.sort_by_key(|denial| denial.line);
        Some(same)
    }

    fn hospital(&self) -> Option<&str> {
        Some(&self.claim.provider)
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        Ok(Some(Adjudicate { claim: respelt(&self.claim, vault).await?, ..self.clone() }))
    }
}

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

impl Subject for Correct {
    fn hospital(&self) -> Option<&str> {
        self.with.hospital()
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        let mut same = self.clone();
        same.replaces = respelt(&self.with.claim.numbered(self.replaces), vault).await?.id;
        same.with.claim = respelt(&self.with.claim, vault).await?;
        Ok(Some(same))
    }
}

impl Subject for Enrol {
    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        let plan = if is_stored(vault, &self.plan.patient) {
            self.plan.clone().revealed(vault).await?
        } else {
            self.plan.stored(vault).await?
        };
        Ok(Some(Enrol { plan, ..self.clone() }))
    }
}

// These name no patient, or are known by their documents.
impl Subject for Accept {}
impl Subject for Offer {}
impl Subject for Bill {}
impl Subject for Bills {}
impl Subject for Receive {}
