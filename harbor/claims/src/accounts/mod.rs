//! What a hospital checks across its own claims, so that no care is billed twice.
//!
//! Each version of a claim has an entry of its [`care`], which is put together along its [`chain`] of plans and kept in
//! the hospital's [`records`]. [`checking`] has the [`decision`] compare a new entry with those that are there. [`later`]
//! keeps the claims to later plans in step, by what [`ground`] decides.
//!
//! [`finding`] reads an [`account`] from the same records. [`meaning`] says which of its claims and versions a file's
//! entry means, and [`overlap`] whether that bills the nights or charges of another.

pub(crate) mod account;
pub(crate) mod associated;
pub(crate) mod care;
pub(crate) mod chain;
pub(crate) mod checking;
pub(crate) mod decision;
pub(crate) mod delivery;
pub(crate) mod finding;
pub(crate) mod ground;
pub(crate) mod later;
pub(crate) mod meaning;
mod nearby;
pub(crate) mod numbers;
pub(crate) mod overlap;
pub(crate) mod records;
pub(crate) mod stored;
pub(crate) mod survey;
