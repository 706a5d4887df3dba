//! The native half of `ledgerline.harbor`. A wheel has one native library, so this is a module of `python/`'s crate.

pub mod application;
pub mod inbox;
pub mod naming;
pub mod operations;
pub mod run;
