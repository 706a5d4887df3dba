//! What voting and resolving keep about a transaction until it is decided. It is never logged or spilled.

use ledgerline_protocol::{Reason, Timestamp};

use crate::admit::Tab;

#[derive(Default)]
pub(crate) struct Pending {
    pub tab: Tab,
    /// Whether its part is waiting here for a pause or a slot.
    pub is_held_back: bool,
    /// The limit on its part's wait for a key, a slot or a pause, by the shard's clock.
    pub waits_until: Option<Timestamp>,
    /// Why we abstain on this part, if we do.
    pub abstains: Option<Reason>,
}
