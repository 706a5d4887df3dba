//! The claims exchange, as an application of the public client.
//!
//! An insurer [`enrol`]s patients and [`Offer`]s fees, which a hospital may [`Accept`]. A hospital
//! [`Submit`]s a claim; the insurer [`Adjudicate`]s it, [`Pay`]s it, and may [`Coordinate`] with the
//! patient's other plan; the hospital may [`Refund`] it. This code is a convenience: what members
//! cannot do to each other is in `tables.toml`.

mod contracts;
mod enrolment;
mod error;
pub mod fhir;
mod inbox;
mod keys;
mod listing;
mod operations;
mod pricing;
mod records;
mod tables;

pub use contracts::{Accept, Offer};
pub use enrolment::enrol;
pub use error::Error;
pub use inbox::{Arrival, Inbox};
pub use keys::{ClaimId, ContractId, CoverageId, account_key};
pub use listing::claims_at;
pub use operations::{Adjudicate, Coordinate, Operation, Pay, Refund, Submit, price};
pub use pricing::CROSSOVER_FEE;
pub use records::{
    Cents, Claim, Contract, Coverage, Deductible, FeeSchedule, Link, OfferNumber, Payment,
    Procedure, Record, Refunded, Response, Ruling, Stage, Status,
};
pub use tables::{HOSPITAL, INSURER, keep_contracts_everywhere, tables};
