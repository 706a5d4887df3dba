//! The liar that says nothing. Unlike a dead replica, it gives no one a closed connection to go by.

use ledgerline_protocol::{Address, Message};

use super::Tactic;
use super::wire::Wire;

pub struct Silent;

impl Tactic for Silent {
    fn tell(&mut self, _wire: &mut Wire, _to: Address, _message: Message) {}
}
