//! Why an operation was not saved.

use crate::{Cents, LINES, OfferNumber, Procedure, REVISIONS, Stage};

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
    #[error("not priced, since its document did not follow its format: {0}")]
    Document(String),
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
    #[error("a claim needs 1 to {LINES} lines, for at most $42,949,672.95 in all")]
    Lines,
    #[error("line {line} needs {needs}")]
    BadLine { line: usize, needs: &'static str },
    #[error("a procedure is 1 to 16 letters, digits, dots and dashes")]
    BadProcedure,
    #[error("the claim has no line {0}")]
    NoLine(u16),
    #[error("the claim has been voided or corrected")]
    Voided,
    #[error("a claim can be corrected at most {REVISIONS} times")]
    Revisions,
    #[error("this patient has no such claim to this insurer, so there is none to correct or void")]
    NoOriginal,
    #[error("not saved: a different claim with this identifier has been submitted")]
    IdentifierReused,
    #[error("not saved: {0}")]
    Refused(String),
    #[error("not saved: it could mean more than one claim")]
    Ambiguous,
    #[error("not saved: a later original, correction or void of this claim has superseded it")]
    Superseded,
    #[error(
        "not saved: it says just what an earlier correction did, which has been replaced since"
    )]
    Reverted,
    #[error("not saved: it says just what a claim did that has been voided since")]
    Revived,
    #[error(
        "it has been saved before, but for another patient or insurer than the directory now gives"
    )]
    Remapped,
}
