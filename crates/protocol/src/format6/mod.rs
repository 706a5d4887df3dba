//! What replicas signed under disk format 6, and how it is verified. **This module is frozen.**
//!
//! Proofs, receipts, seals, links of the charter and evidence of lying are kept for years, so every
//! release must read these bytes and give the same answer. Nothing makes them any more.
//!
//! Under that format each replica voted once, and might follow an abort with a *late* vote to commit.
//! Six first votes from every shard made a commit final. With fewer, one touched shard, the *log
//! shard*, confirmed the decision in some *view*. Roots had another domain, and no viewpoint.

mod proof;
mod statement;

pub use proof::{Finality, Justification, Share, Votes};
pub(crate) use proof::{check_proof, is_its_form};
pub(crate) use statement::contradict;
pub use statement::{LastViews, Past, Position, Statement, View};

use crate::Signatures;

pub(crate) const ROOT_DOMAIN: &str = "ledgerline batch";

/// Whether none of them has a viewpoint.
pub(crate) fn signed(signatures: &Signatures) -> bool {
    signatures.0.iter().all(|signature| signature.viewpoint().is_none())
}
