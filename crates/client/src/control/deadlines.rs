//! How a call's timeout is spent.

use std::time::Duration;

use ledgerline_protocol::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct Deadlines {
    /// For reading and sending. Whatever is sent by then has time to be decided.
    pub sending: Timestamp,
    /// For the outcome of the last attempt. What is left lets the caller hear of it in time, even
    /// if its thread is busy with the backlog of an outage.
    pub outcome: Timestamp,
    sending_as_usual: Timestamp,
    sending_after_outage: Timestamp,
}

impl Deadlines {
    pub fn new(called_at: Timestamp, timeout: Duration) -> Deadlines {
        let after = |share| called_at + timeout.mul_f64(share);
        let (sending, sending_after_outage, outcome) = (after(0.6), after(0.8), after(0.9));
        Deadlines { sending, outcome, sending_as_usual: sending, sending_after_outage }
    }

    /// A shard lacks its quorum. Sending is put off, so that a short outage is waited out.
    pub fn begin_outage(&mut self) {
        self.sending = self.sending_after_outage;
    }

    /// A shard has shown that it has its quorum. Unless only the time for outages is left, that is taken
    /// back: what is sent in it may well end unknown.
    pub fn end_outage(&mut self, now: Timestamp) {
        if now < self.sending_as_usual {
            self.sending = self.sending_as_usual;
        }
    }

    /// Those of a batch that this call has joined. It has a little longer to be sent, or a call that
    /// had joined at its last moment would always have it given up.
    pub fn in_batch(self) -> Deadlines {
        Deadlines { sending: self.sending + self.outcome.since(self.sending) / 4, ..self }
    }

    /// Those of a batch with both. It is sent only while each has time to hear the outcome, and is
    /// then pursued for as long as either waits.
    pub fn and(self, other: Deadlines) -> Deadlines {
        let (sending, outcome) = (self.sending.min(other.sending), self.outcome.max(other.outcome));
        Deadlines { sending, outcome, ..self }
    }
}
