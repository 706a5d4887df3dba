//! What one party is using of an endpoint, over all its connections.

use crate::bounds::{ENDPOINT_BYTES, SHARE_BYTES};
use crate::connection::ConnectionId;

#[derive(Default)]
pub(crate) struct Account {
    /// The open ones, oldest first.
    pub connections: Vec<ConnectionId>,
    /// In its connections' inboxes.
    pub input_bytes: usize,
    /// In its connections' outboxes.
    pub output_bytes: usize,
    /// Of the poll numbered `round`.
    spent_bytes: usize,
    round: u64,
}

impl Account {
    /// Whether the party has anything left of its share of the poll numbered `round`.
    pub fn may_read(&mut self, round: u64) -> bool {
        if self.round != round {
            (self.round, self.spent_bytes) = (round, 0);
        }
        self.spent_bytes < SHARE_BYTES
    }

    pub fn held_bytes(&self) -> usize {
        self.input_bytes + self.output_bytes
    }

    /// Whether it holds enough to make adding up all the accounts worth while.
    pub fn is_heavy(&self) -> bool {
        self.held_bytes() > ENDPOINT_BYTES / 4_096
    }

    pub fn charge(&mut self, bytes: usize) {
        self.spent_bytes += bytes;
    }
}
