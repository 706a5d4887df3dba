//! The liar that tells the truth under a new root each time, so that no verification is shared.

use ledgerline_protocol::{Address, Batch, Message, Peer};

use super::Tactic;
use super::wire::{Wire, own_word};

pub struct RootPerVote;

impl Tactic for RootPerVote {
    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Message::Peer(peer) = &message
            && let Peer::Batch(batch) = &**peer
            && batch.said.len() > 1
        {
            let bare = Batch { said: Vec::new(), other_leaves: Vec::new(), ..Batch::clone(batch) };
            return batch.said.iter().for_each(|said| wire.rebatch(to, &bare, vec![*said]));
        }
        if let Some(signed) = own_word(&mut message) {
            // An ack's MACs are made for its viewpoint.
            let viewpoint = signed.signature.viewpoint().copied().unwrap_or(wire.viewpoint);
            *signed = wire.sign_under(viewpoint, signed.statement);
        }
        wire.send(to, message);
    }
}
