//! The liar that spoils verification batches, with its own signatures and with those it passes on.
//!
//! Half of what it sends is good, so that others keep listening to it.

use ledgerline_protocol::{
    Address, Evidence, Justification, Message, Peer, Reply, Request, Seat, Signature, Signatures,
};
use rand::RngExt;

use super::Tactic;
use super::wire::{Wire, own_word};

pub struct BadSignatures;

impl Tactic for BadSignatures {
    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if wire.one_in(2) {
            if let Some(signed) = own_word(&mut message) {
                spoil(wire, &mut signed.signature);
            } else if let Some(signature) = passed_on(&mut message) {
                spoil(wire, signature);
            }
        }
        wire.send(to, message);
    }
}

fn spoil(wire: &mut Wire, signature: &mut Signature) {
    match wire.dice.random_range(0..8) {
        // Frames a peer.
        0 => signature.seat = Seat::wrapping(signature.seat.index() as u64 + 1),
        1 => signature.path.siblings.push(wire.any_digest()),
        // The scalar's low bytes: it stays canonical, so only the full arithmetic can refuse it.
        _ => signature.batch.ed25519[32..40].copy_from_slice(&wire.dice.random::<[u8; 8]>()),
    }
}

/// One of the signatures, most likely an honest replica's, that a message carries as evidence.
fn passed_on(message: &mut Message) -> Option<&mut Signature> {
    let certificate = match message {
        Message::Request(Request::Log { justification, .. }) => votes(justification)?,
        Message::Request(Request::Appeal { appeal, .. }) => &mut appeal.aborts,
        Message::Request(Request::Decide { evidence, .. }) => match evidence {
            Evidence::Fast(justification) => votes(justification)?,
            Evidence::Slow { confirmations, .. } => confirmations,
            Evidence::Vouched { outcomes, .. } => outcomes,
            Evidence::Sealed(receipt) => &mut receipt.seal.signatures,
        },
        Message::Reply(Reply::Sealed { receipt, .. }) => &mut receipt.seal.signatures,
        Message::Reply(Reply::NewestSeal { seal, .. }) => &mut seal.as_mut()?.signatures,
        Message::Peer(peer) => match &mut **peer {
            Peer::Seal(seal) => &mut seal.signatures,
            Peer::Welcome(welcome) => &mut welcome.seal.as_mut()?.signatures,
            Peer::HandOver(hand_over) => &mut hand_over.seal.as_mut()?.signatures,
            Peer::Propose { view_changes, .. } => {
                return Some(&mut view_changes.first_mut()?.signature);
            }
            _ => return None,
        },
        _ => return None,
    };
    certificate.0.first_mut()
}

fn votes(justification: &mut Justification) -> Option<&mut Signatures> {
    match justification {
        Justification::Commit(shards) => Some(&mut shards.first_mut()?.first),
        Justification::Abort { votes, .. } => Some(&mut votes.first),
    }
}
