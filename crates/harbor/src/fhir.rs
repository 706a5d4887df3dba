//! FHIR R4 Claim resources in, and ClaimResponse resources out.
//!
//! Harbor prices one procedure at a time, so each item of a Claim becomes a Harbor claim, here
//! called a line. The lines have consecutive ids, and are submitted, adjudicated and paid together
//! in one transaction. The first holds the resource as it was sent, and its id stands for them all.

mod bill;
mod case;
mod directory;
mod resource;
mod response;
#[cfg(test)]
mod tests;

pub use bill::{Bill, Flaw, ITEMS, Rejected, is_claim};
pub use case::{Action, Settle};
pub use directory::{Directory, Patient};
pub use response::ClaimResponse;
