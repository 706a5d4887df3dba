//! What an insurer checks of a claim's document before it prices the claim.
//!
//! A hospital can write a claim without our mapping. So a document that passes for an 837 or a FHIR
//! Claim must be one that the mapping accepts, and must show what the claim bills. Any other is not read.

use ledgerline_x12::Remainder;

use crate::{Claim, Dated, Error, fhir, x12};

/// Gives what the patient's other plans have left, if they have ruled on it.
fn check(claim: &Claim) -> Result<Option<Remainder>, Error> {
    let remainder = if fhir::passes_for_claim(&claim.document) {
        fhir::shown_by(claim).map(|resource| resource.remainder)
    } else if x12::passes_for_claim(&claim.document) {
        x12::shown_by(claim).map(|sent| sent.remainder).map_err(String::from)
    } else {
        Ok(None)
    };
    remainder.map_err(Error::Document)
}

/// The same of the newest of a claim's versions. It cannot be rid of its other plans by saying nothing.
pub(crate) fn check_lineage(lineage: &[Dated<Claim>]) -> Result<Option<Remainder>, Error> {
    let is_read = |it: &[u8]| fhir::passes_for_claim(it) || x12::passes_for_claim(it);
    match lineage.iter().position(|claim| is_read(&claim.record.document)) {
        Some(0) => check(&lineage[0].record),
        Some(place) if is_secondary(&lineage[place].record) => Err(Error::Document(
            "it corrects a secondary claim, and does not say what the other plans have left".into(),
        )),
        _ => Ok(None),
    }
}

pub(crate) fn is_secondary(claim: &Claim) -> bool {
    matches!(check(claim), Ok(Some(_)))
}
