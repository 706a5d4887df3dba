use ledgerline_protocol::{Address, Message, Timestamp};

/// Sits between the transport and the honest replica, which is how tests make a replica lie or cut
/// it off without a line of that in the replica itself. `()` lets everything through.
pub trait Intercept: Send {
    /// What the replica is to get instead of `message`, if anything.
    fn inbound(&mut self, now: Timestamp, from: Address, message: Message) -> Option<Message>;

    /// What to send instead of `messages`. It is called at least once a tick, even with none.
    fn outbound(
        &mut self,
        now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)>;

    /// When it next needs a tick.
    fn next_wake(&self) -> Timestamp;
}

impl Intercept for () {
    fn inbound(&mut self, _now: Timestamp, _from: Address, message: Message) -> Option<Message> {
        Some(message)
    }

    fn outbound(
        &mut self,
        _now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        messages
    }

    fn next_wake(&self) -> Timestamp {
        Timestamp::NEVER
    }
}
