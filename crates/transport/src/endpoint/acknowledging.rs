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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::Arc;

    use ledgerline_protocol::{Charter, Request};
    use ledgerline_samples::{charter, key, replica, terms};
    use rustix::net::sockopt::{set_tcp_quickack, tcp_quickack};

    use super::*;

    #[test]
    fn after_a_message_that_got_no_answer_the_kernel_expects_answers_again() {
        let (mut server, mut terms) =
            (Endpoint::new(charter().clone(), &key("s0-0")).unwrap(), terms());
        terms.shards[0].replicas[0].address = server.listen("127.0.0.1:0").unwrap().to_string();
        let mut member = Endpoint::new(Arc::new(Charter::new(terms).unwrap()), &key("m0")).unwrap();
        let is_waiting =
            |it: &Endpoint| it.connections.iter().any(|(_, it)| it.unanswered_since.is_some());
        let (mut heard, moment) = (Vec::new(), Some(Duration::from_millis(1)));
        while heard.is_empty() || !is_waiting(&server) {
            member.send(replica(0, 0).into(), &Request::Health { tag: 0 }.into());
            member.flush();
            member.poll(moment, &mut Vec::new()).unwrap();
            server.poll(moment, &mut heard).unwrap();
        }
        // What the kernel's own timer does, at a time that we cannot know.
        let (id, connection) = server.connections.iter().next().unwrap();
        set_tcp_quickack(&connection.stream.socket, true).unwrap();
        std::thread::sleep(SURELY_LATE);
        server.flush();
        assert!(!tcp_quickack(&server.connections[id].stream.socket).unwrap());
    }
}
