//! How records are read and written: under pseudonyms, encrypted, and by their times.

pub(crate) mod bodies;
pub(crate) mod listing;
pub(crate) mod notes;
pub mod origin;
pub(crate) mod pass;
pub(crate) mod passed;
pub(crate) mod pseudonyms;
pub(crate) mod sealed;
pub(crate) mod source;
pub mod traces;
