//! FHIR R4 Claim resources in, and Claim and ClaimResponse resources out.
//!
//! Each item of a Claim becomes a line, and the resource becomes the claim's document.

mod bill;
mod bundle;
mod case;
mod resource;
mod response;
mod served;
#[cfg(test)]
mod tests;

pub use bill::{Flaw, Rejected, is_claim, patient_named, read, read_all};
pub use case::{Action, Settle};
pub use response::ClaimResponse;
pub use served::{claim_named, claim_resource, number_in, resource_id};
