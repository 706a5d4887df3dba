//! The liar that tells the truth late.
//!
//! Clients stop waiting for a replica that is always late, so it spends part of every second
//! earning their trust back.

use std::time::Duration;

use ledgerline_protocol::{Address, Message};
use rand::RngExt;

use super::Tactic;
use super::wire::Wire;

const CYCLE_US: u64 = 1_000_000;
const PROMPT_US: u64 = 300_000;

/// Delays run from a millisecond to half a second, as likely in one doubling as in the next, so
/// that some land just inside any timeout.
const DOUBLINGS: u32 = 9;

pub struct Slow;

impl Tactic for Slow {
    fn tell(&mut self, wire: &mut Wire, to: Address, message: Message) {
        if wire.now.0 % CYCLE_US < PROMPT_US {
            return wire.send(to, message);
        }
        let least_us = 1_000 << wire.dice.random_range(0..DOUBLINGS);
        let delay = Duration::from_micros(wire.dice.random_range(least_us..2 * least_us));
        wire.send_after(delay, to, message);
    }
}
