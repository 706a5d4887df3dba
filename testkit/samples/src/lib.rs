//! A small consortium whose keys are all known, with a valid sample of every proof and message.
//!
//! Nothing here is random, so the samples serve as wire-format fixtures and as seeds for fuzzing.

mod amendment;
mod consortium;
mod evidence;
mod messages;

pub use amendment::{amendment, amendment_at, next_terms, proposal};
pub use consortium::{
    HOSPITAL, INSURER, TS, build, charter, excerpt, itemised_payment, key, mac_keys, payment,
    replica, signer, terms, verifier,
};
pub use evidence::{
    ack, certificate, contradiction, outcomes, proof, proofs, receipt, receipts, relayed,
    signatures, signed, signed_from, verdict, viewpoint, viewpoint_after_restart,
};
pub use messages::{batch, messages};
