//! Why an operation was not saved.

use crate::{Cents, OfferNumber, Procedure, Stage};

/// These name no patient, so they are safe to log. Only [`Error::Ledger`] can leave the outcome
/// open; after any other, nothing was written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Ledger(#[from] ledgerline_client::Error),
    #[error("there is no such {0}")]
    Missing(&'static str),
    #[error("whoever wrote the {0} did not follow its format")]
    Malformed(&'static str),
    #[error("the patient's coverage has lapsed")]
    NotCovered,
    #[error("the contract has no fee for procedure {0}")]
    NoFee(Procedure),
    #[error("the claim is {found:?}, and this needs it {needed:?}")]
    WrongStage { found: Stage, needed: Stage },
    #[error("the latest offer is number {0}")]
    OtherOffer(OfferNumber),
    #[error("a refund must be above 0, and at most the {0} cents that are left of the payment")]
    Refundable(Cents),
    #[error("the claim was denied")]
    ClaimDenied,
    #[error("a claim's secondary insurer must differ from its primary one")]
    SameInsurer,
    #[error("not saved: a different Claim with this identifier has been submitted")]
    IdentifierReused,
}
