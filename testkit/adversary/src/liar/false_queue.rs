//! The liar that reports a false queue delay, to make members flood its peers or leave them idle.

use std::time::Duration;

use ledgerline_protocol::{Address, Message, Reply};

use super::Tactic;
use super::wire::Wire;

/// What it reports with every reply to a member, if anything.
pub struct FalseQueue(pub Option<Duration>);

impl Tactic for FalseQueue {
    fn tell(&mut self, wire: &mut Wire, to: Address, message: Message) {
        if let (Address::Member { .. }, Some(delay)) = (to, self.0) {
            wire.reply(to, Reply::queue_delay(delay));
        }
        if !matches!(message, Message::Reply(Reply::QueueDelay { .. })) {
            wire.send(to, message);
        }
    }
}
