//! FHIR R4 Claim resources in, and Claim and ClaimResponse resources out.
//!
//! Each item of a Claim becomes a line, and the resource becomes the claim's document.

mod adjudication;
mod admission;
mod bill;
mod bundle;
mod case;
mod file;
mod inventory;
mod other_plans;
mod part;
mod parties;
mod procedure;
mod purpose;
mod request;
mod resource;
mod response;
mod served;
mod size;
#[cfg(test)]
mod tests;

pub use bill::{Flaw, is_claim};
pub(crate) use bill::{id_of, is_copy, is_correction, is_same, patient_of, without_system};
pub use case::{Action, Settle};
pub use file::{File, Receive, Rejected, read, read_all};
pub(crate) use other_plans::claims_followed;
pub(crate) use part::{Part, is_partial};
pub(crate) use parties::check_patient;
pub use parties::patient_named;
#[cfg(test)]
pub(crate) use resource::Resource;
pub(crate) use resource::{passes_for_claim, shown_by, shows_other_plan};
pub use response::ClaimResponse;
pub use served::{claim_named, claim_resource, claim_summary, number_in, resource_id};
