//! The steps of `ledgerline demo` that are about claims.

pub mod cheats;
pub mod proofs;
