//! The liar that tells the truth under a new root each time, so that no verification is shared.

use ledgerline_protocol::{Address, Message};

use super::Tactic;
use super::wire::{Wire, own_word};

pub struct RootPerVote;

impl Tactic for RootPerVote {
    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Some(signed) = own_word(&mut message) {
            *signed = wire.sign_alone(signed.statement);
        }
        wire.send(to, message);
    }
}
