//! Whom each operation is about.

use ledgerline_client::Vault;

use crate::store::pseudonyms::is_stored;
use crate::{ClaimId, Error};

pub trait Subject: Sized {
    /// The hospital whose claim it is about. The parts that show it to that one must show no other's claims.
    fn hospital(&self) -> Option<&str> {
        None
    }

    /// The same operation with its lists sorted, if their order means nothing.
    fn in_order(&self) -> Option<Self> {
        None
    }

    /// The same operation with its patient's other name: the pseudonym for the id, or the id for the pseudonym. It is
    /// `None` if it names no patient, or is known by its document.
    fn respelt(&self, _: Vault<'_>) -> impl Future<Output = Result<Option<Self>, Error>> + Send {
        async { Ok(None) }
    }
}

pub(crate) async fn respelt(claim: &ClaimId, vault: Vault<'_>) -> Result<ClaimId, Error> {
    if is_stored(vault, &claim.patient) {
        claim.clone().revealed(vault).await
    } else {
        claim.stored(vault).await
    }
}

macro_rules! about_one_claim {
    ($($operation:ident),*) => {$(
        impl $crate::Subject for $operation {
            fn hospital(&self) -> Option<&str> {
                Some(&self.claim.provider)
            }

            async fn respelt(
                &self,
                vault: ledgerline_client::Vault<'_>,
            ) -> Result<Option<Self>, $crate::Error> {
                let mut same = self.clone();
                same.claim = $crate::operations::subjects::respelt(&self.claim, vault).await?;
                Ok(Some(same))
            }
        }
    )*};
}

pub(crate) use about_one_claim;
