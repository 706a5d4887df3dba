//! Harbor's records, their keys and their tables. Nothing here asks a replica anything.

pub(crate) mod codes;
pub(crate) mod days;
pub(crate) mod directory;
pub(crate) mod error;
pub(crate) mod fields;
pub(crate) mod keys;
pub(crate) mod lines;
pub(crate) mod made;
pub(crate) mod records;
pub(crate) mod refunded;
pub(crate) mod seats;
pub(crate) mod tables;
