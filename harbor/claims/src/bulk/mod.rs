//! Work on many claims, in many transactions.

pub(crate) mod filing;
pub(crate) mod inbox;
pub(crate) mod obstacles;
pub mod run;
pub mod upgrade;
