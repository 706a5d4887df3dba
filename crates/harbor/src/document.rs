//! What an insurer checks of a claim's document before it prices the claim.
//!
//! A hospital can write a claim without our mapping. So a document that passes for an 837 or a FHIR
//! Claim must be one that the mapping accepts, and must show what the claim bills. Any other is not read.

use ledgerline_x12::Remainder;

use crate::{Claim, Error, fhir, x12};

/// Gives what the patient's other plans have left, if they have ruled on it.
pub(crate) fn check(claim: &Claim) -> Result<Option<Remainder>, Error> {
    let remainder = if fhir::passes_for_claim(&claim.document) {
        fhir::shown_by(claim).map(|resource| resource.remainder)
    } else if x12::passes_for_claim(&claim.document) {
        x12::shown_by(claim).map(|sent| sent.remainder).map_err(String::from)
    } else {
        Ok(None)
    };
    remainder.map_err(Error::Document)
}

pub(crate) fn is_secondary(claim: &Claim) -> bool {
    matches!(check(claim), Ok(Some(_)))
}
