//! What members do, one transaction at a time.

pub(crate) mod adjudicating;
pub(crate) mod amending;
pub(crate) mod bill;
pub(crate) mod contracts;
pub(crate) mod doubting;
pub(crate) mod duplicates;
pub(crate) mod enrolment;
pub(crate) mod inquiring;
pub(crate) mod operation;
pub(crate) mod paying;
mod redoing;
pub(crate) mod renumbering;
mod running_off;
pub(crate) mod subjects;
pub(crate) mod submitting;
