//! Having TCP's acknowledgements ride with our answers.
//!
//! The kernel holds an acknowledgement back while it expects an answer. Once one has waited in vain, as that of an
//! outcome does, it sends the next at once, in a packet of its own. So we then tell it to expect answers again.

use std::time::{Duration, Instant};

use super::Endpoint;
use crate::slots::ConnectionId;
use crate::socket;

/// The kernel waits 40 ms for an answer, by a coarse timer. So it still does at the first, and has given up by the second.
const SURELY_IN_TIME: Duration = Duration::from_millis(30);
const SURELY_LATE: Duration = Duration::from_millis(55);

impl Endpoint {
    pub(super) fn note_read(&mut self, id: ConnectionId) {
        let connection = self.connections.get_mut(id);
        if let Some(connection) = connection.filter(|it| it.unanswered_since.is_none()) {
            let now = Instant::now();
            connection.unanswered_since = Some(now);
            self.unanswered.push_back((now, id));
        }
    }

    pub(super) fn note_write(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.unanswered_since.take_if(|since| since.elapsed() < SURELY_IN_TIME);
        }
    }

    /// It is not worth a wake-up, so it waits for a poll or a flush.
    pub(super) fn expect_answers_again(&mut self) {
        let now = Instant::now();
        while let Some((since, id)) =
            self.unanswered.pop_front_if(|(it, _)| *it + SURELY_LATE <= now)
        {
            if let Some(connection) = self.connections.get_mut(id)
                && connection.unanswered_since.take_if(|it| *it == since).is_some()
            {
                socket::expect_answers(&connection.stream.socket);
            }
        }
    }
}
