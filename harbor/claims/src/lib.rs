//! The claims exchange, as an application of the public client.
//!
//! An insurer [`Enrol`]s patients and [`Offer`]s fees, which a hospital may [`Accept`]. A hospital
//! [`Submit`]s a claim; the insurer [`Adjudicate`]s it, [`Pay`]s it, and may [`Coordinate`] with the
//! patient's other plan; the hospital may [`Refund`], [`Correct`] or [`Void`] it, and the insurer then
//! [`Reverse`]s it. Either can read its [`Story`]. This code is a convenience: what members
//! cannot do to each other is in `tables.toml`.
//!
//! The folders form a stack, which this crate's `README.md` describes.

mod accounts;
mod bulk;
mod documents;
mod erasure;
pub mod fhir;
mod history;
mod model;
mod operations;
mod plans;
mod store;
#[cfg(test)]
mod tests;
pub mod x12;

pub use accounts::delivery::Delivery;
pub use accounts::later::After;
pub use bulk::filing::Filing;
pub use bulk::inbox::{Arrival, Inbox};
pub use bulk::obstacles::Obstacles;
pub use bulk::{run, upgrade};
pub use documents::pricing::{CROSSOVER_FEE, Owed};
pub use erasure::Enrollee;
pub use erasure::{
    Checked, Consent, Erase, Erasure, Hold, NotErased, Survivors, check_recovery, give_back,
};
pub use history::form::StoryForm;
pub use history::story::{Story, Version};
pub use model::days::{Calendar, Day, Days};
pub use model::directory::{Directory, Organization, Patient};
pub use model::error::Error;
pub use model::keys::{ClaimId, ContractId, CoverageId, account_key};
pub use model::lines::{
    Cents, Denial, Group, LINES, Line, LineRuling, Procedure, Reason, Units, is_code, is_date,
};
pub use model::made::Zone;
pub use model::records::{
    Basis, Claim, Contract, Coverage, Deductible, FeeSchedule, Link, OfferNumber, Payment,
    REVISIONS, Record, Referral, Response, Ruling, Stage, Status, Voided,
};
pub use model::refunded::Refunded;
pub use model::seats::{HospitalSeat, check_seats, has_tables, hospital_seats};
pub use model::tables::{
    AUDITOR, HOSPITAL, INSURER, admit_auditors, care_tables, claims_tables,
    keep_contracts_everywhere, tables,
};
pub use operations::adjudicating::{Adjudicate, price};
pub use operations::amending::{Amendment, Correct, Corrected, Reverse, Void};
pub use operations::bill::{Bill, Billed, Bills, Effect};
pub use operations::contracts::{Accept, Offer};
pub use operations::doubting::{WithDoubts, WithLaterClaims};
pub use operations::enrolment::Enrol;
pub use operations::inquiring::Inquire;
pub use operations::operation::Operation;
pub use operations::paying::{Coordinate, Pay, Refund};
pub use operations::renumbering::WithChosenNumber;
pub use operations::subjects::Subject;
pub use operations::submitting::Submit;
pub use store::bodies::{Split, encrypted, opened};
pub use store::listing::{claims_at, links, refunds};
pub use store::pseudonyms::{lacks_gift, queue_key, reference, stored_key};
pub use store::sealed::snapshot_after;
pub use store::source::{Dated, Source};
pub use store::{origin, traces};
