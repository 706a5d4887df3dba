//! The claims exchange, as an application of the public client.
//!
//! An insurer [`enrol`]s patients and [`agree`]s fees with hospitals. A hospital [`Submit`]s a
//! claim; the insurer [`Adjudicate`]s it, [`Pay`]s it, and may [`Coordinate`] with the patient's
//! other plan. This code is a convenience: what members cannot do to each other is in [`tables`].

mod enrolment;
mod error;
pub mod fhir;
mod inbox;
mod keys;
mod operations;
mod pricing;
mod records;
mod tables;

pub use enrolment::{agree, enrol};
pub use error::Error;
pub use inbox::{Arrival, Inbox};
pub use keys::{ClaimId, ContractId, CoverageId, account_key};
pub use operations::{Adjudicate, Coordinate, Operation, Pay, Submit};
pub use pricing::CROSSOVER_FEE;
pub use records::{
    Cents, Claim, Coverage, Deductible, FeeSchedule, Link, Payment, Procedure, Record, Response,
    Ruling, Stage, Status,
};
pub use tables::{HOSPITAL, INSURER, tables};
