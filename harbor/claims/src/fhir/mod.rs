//! FHIR R4 Claim resources in, and Claim and ClaimResponse resources out.
//!
//! Each item of a Claim becomes a line, and the resource becomes the claim's document.

mod bill;
mod case;
mod file;
mod procedure;
mod request;
#[cfg(test)]
mod tests;

pub use case::{Action, Settle};
pub use file::{File, Receive, Rejected, read, read_all};

pub use crate::documents::fhir::content::is_claim;
pub use crate::documents::fhir::flaw::Flaw;
pub use crate::documents::fhir::names::{claim_named, number_in, resource_id};
pub use crate::documents::fhir::parties::patient_named;
pub use crate::history::response::ClaimResponse;
pub use crate::history::served::{claim_resource, claim_summary};
