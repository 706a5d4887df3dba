//! What an answer may show to a caller that may not read.

use std::sync::Arc;

use ledgerline_client::Disclosure;
use ledgerline_protocol::PartsKey;

use crate::forms::Base64;

tokio::task_local! {
    /// In the handler of a read or a write: it is there if the caller may not read.
    pub(crate) static PARTS_KEY: Option<Arc<PartsKey>>;
}

/// Whether the answer may hold anything stored, beyond what the request itself has done.
pub fn caller_may_read() -> bool {
    PARTS_KEY.try_with(Option::is_none).unwrap_or(false)
}

/// Parts quote what the rules consulted, and have the other writes of their batch. They are also the
/// member's only copy, so a caller that may not read is given them encrypted.
pub(crate) fn parts_for_caller(parts: &Disclosure) -> Base64 {
    let key = PARTS_KEY.try_with(Option::clone).ok().flatten();
    key.map_or_else(|| Base64::of(parts), |key| Base64(key.encrypt(parts)))
}
