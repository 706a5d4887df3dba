//! What an insurer checks of a claim's document before it prices the claim.
//!
//! A hospital can write a claim without our mapping. So a document that passes for an 837 or a FHIR
//! Claim must be one that the mapping accepts, and must show what the claim bills. Any other is not read.

use ledgerline_x12::Remainder;

use crate::{Claim, Dated, Error, fhir, x12};

/// What a document says that bears on a ruling.
#[derive(Default)]
pub(crate) struct Shown {
    /// What the patient's other plans have left, if they have ruled on it.
    pub remainder: Option<Remainder>,
    /// The day of each line, which the hospital may have left out of the claim's record.
    pub days: Vec<Option<String>>,
}

fn check(claim: &Claim) -> Result<Shown, Error> {
    if fhir::passes_for_claim(&claim.document) {
        let resource = fhir::shown_by(claim).map_err(Error::Document)?;
        Ok(Shown { days: resource.days().collect(), remainder: resource.remainder })
    } else if x12::passes_for_claim(&claim.document) {
        let sent = x12::shown_by(claim).map_err(|why| Error::Document(why.into()))?;
        let days = sent.services.into_iter().map(|service| service.date).collect();
        Ok(Shown { days, remainder: sent.remainder })
    } else {
        Ok(Shown::default())
    }
}

/// Checks the newest of a claim's versions. It cannot be rid of its other plans by saying nothing.
pub(crate) fn check_lineage(lineage: &[Dated<Claim>]) -> Result<Shown, Error> {
    let is_read = |it: &[u8]| fhir::passes_for_claim(it) || x12::passes_for_claim(it);
    match lineage.iter().position(|claim| is_read(&claim.record.document)) {
        Some(0) => check(&lineage[0].record),
        Some(place) if may_be_secondary(&lineage[place].record) => Err(Error::Document(
            "it corrects a secondary claim, and does not say what the other plans have left".into(),
        )),
        _ => Ok(Shown::default()),
    }
}

pub(crate) fn is_secondary(claim: &Claim) -> bool {
    check(claim).is_ok_and(|shown| shown.remainder.is_some())
}

/// A document that fails its checks may still show that the patient has another plan.
fn may_be_secondary(claim: &Claim) -> bool {
    match check(claim) {
        Ok(shown) => shown.remainder.is_some(),
        Err(_) => fhir::shows_other_plan(&claim.document) || x12::shows_other_plan(&claim.document),
    }
}
