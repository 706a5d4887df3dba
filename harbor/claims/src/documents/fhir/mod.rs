//! The FHIR Claim that a claim has as its document: how it is read, and what it says.

mod adjudication;
pub(crate) mod admission;
pub(crate) mod bundle;
pub(crate) mod content;
pub(crate) mod elements;
pub(crate) mod flaw;
pub(crate) mod inventory;
pub(crate) mod names;
mod other_plans;
mod part;
pub(crate) mod parties;
pub(crate) mod purpose;
pub(crate) mod resource;
pub(crate) mod size;
pub(crate) mod times;

pub(crate) use content::{
    claims_followed, id_of, is_correction, is_institutional, is_same, names_of_patient,
    without_system,
};
pub(crate) use names::resource_id;
pub(crate) use part::{Part, is_partial};
pub(crate) use parties::check_patient;
pub(crate) use resource::{passes_for_claim, shown_by, shows_other_plan};
