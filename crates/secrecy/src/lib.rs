//! Encryption between pairs of members. `docs/internals/cryptography.md` has the construction and its reasons.
//!
//! Each key comes from the one above it, so a member can hand over or keep any level without those above.
//!
//! ```text
//! secret    one member's, for X25519. It is rotated, and destroyed to erase a period
//! pair      agreed between one secret of each of two members
//! subject   whom the records are about, such as a patient
//! record    one encrypted body
//! ```
//!
//! Nothing here reads the ledger. The client does that, and applications use this through it.

mod envelope;
mod file;
mod history;
mod keyring;
mod keys;
mod names;
mod published;
mod returned;
mod secret;
#[cfg(test)]
mod tests;

pub use envelope::{Binding, Envelope};
pub use file::{KeyringError, KeyringPlace};
pub use history::{History, Revision};
pub use keyring::{Kept, Keyring, Lasting, Level, Pair, Reach};
pub use keys::{Context, Keys, Locked};
pub use names::{Fingerprint, Names, PrivateKey, Pseudonyms, is_pseudonym};
pub use published::{Generation, Published};
pub use returned::Returned;
pub use secret::{CipherKey, Secret};
