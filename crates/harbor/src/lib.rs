//! The claims exchange, as an application of the public client.
//!
//! An insurer [`Enrol`]s patients and [`Offer`]s fees, which a hospital may [`Accept`]. A hospital
//! [`Submit`]s a claim; the insurer [`Adjudicate`]s it, [`Pay`]s it, and may [`Coordinate`] with the
//! patient's other plan; the hospital may [`Refund`], [`Correct`] or [`Void`] it, and the insurer then
//! [`Reverse`]s it. Either can read its [`Story`]. This code is a convenience: what members
//! cannot do to each other is in `tables.toml`.

mod account;
mod adjudicating;
mod amending;
mod bill;
mod bodies;
mod contracts;
mod dating;
mod days;
mod delivery;
mod directory;
mod document;
mod doubting;
mod duplicates;
mod enrolment;
mod erasure;
mod error;
pub mod fhir;
mod filing;
mod inbox;
mod keys;
mod lines;
mod listing;
mod notes;
mod obstacles;
mod operations;
pub mod origin;
mod plan;
mod pricing;
mod pseudonyms;
mod records;
mod refunded;
mod renumbering;
pub mod run;
mod sealed;
mod seats;
mod story;
mod subjects;
mod submitting;
mod survey;
mod tables;
pub mod traces;
mod unknown;
pub mod upgrade;
pub mod x12;

pub use account::later::After;
pub use adjudicating::{Adjudicate, price};
pub use amending::{Amendment, Correct, Corrected, Reverse, Void};
pub use bill::{Bill, Billed, Bills, Effect};
pub use bodies::{Split, encrypted, opened};
pub use contracts::{Accept, Offer};
pub use days::{Calendar, Day, Days};
pub use delivery::{Delivery, Zone};
pub use directory::{Directory, Organization, Patient};
pub use doubting::{WithDoubts, WithLaterClaims};
pub use enrolment::Enrol;
pub use erasure::{
    Checked, Consent, Enrollee, Erase, Erasure, Hold, NotErased, Survivors, check_recovery,
    give_back,
};
pub use error::Error;
pub use filing::Filing;
pub use inbox::{Arrival, Inbox};
pub use keys::{ClaimId, ContractId, CoverageId, account_key};
pub use lines::{
    Denial, Group, LINES, Line, LineRuling, Procedure, Reason, Units, is_code, is_date,
};
pub use listing::{claims_at, links, refunds};
pub use obstacles::Obstacles;
pub use operations::{Coordinate, Operation, Pay, Refund};
pub use pricing::{CROSSOVER_FEE, Owed};
pub use pseudonyms::{lacks_gift, queue_key, reference, stored_key};
pub use records::{
    Basis, Cents, Claim, Contract, Coverage, Deductible, FeeSchedule, Link, OfferNumber, Payment,
    REVISIONS, Record, Referral, Response, Ruling, Stage, Status, Voided,
};
pub use refunded::Refunded;
pub use renumbering::WithChosenNumber;
pub use sealed::snapshot_after;
pub use seats::{HospitalSeat, check_seats, hospital_seats};
pub use story::{Dated, Inquire, Source, Story, StoryForm, Version};
pub use subjects::Subject;
pub use submitting::Submit;
pub use tables::{
    AUDITOR, HOSPITAL, INSURER, admit_auditors, claims_tables, keep_contracts_everywhere, tables,
};
