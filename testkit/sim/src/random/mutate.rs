//! Mutated messages: what faulty parties send, changed in ways that no one thought of.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Address, Batch, Header, MacKeys, Message, Peer, ReplicaId, Reply, Request, Signed, Signer,
    Stamp, Statement, decode, encode,
};

use super::paths::Path;
use super::{HOSTILE_MEMBERS, Run};
use crate::Fate;
use crate::dice::Dice;

/// Changes a few bytes of the encoding. Anything that then fails to decode would have been stopped
/// by the transport, so it tries again.
fn mutated<T: BorshSerialize + BorshDeserialize>(value: &T, dice: &mut Dice) -> Option<T> {
    (0..4).find_map(|_| {
        let mut bytes = encode(value);
        // Tags, counts and numbers mostly come early. The rest is hashes and signatures.
        let reach = dice.pick(&[12, 60, bytes.len()]).min(bytes.len());
        let at = dice.index(reach);
        match dice.within(1..=5) {
            1 => bytes[at] ^= 1 << dice.index(8),
            2 => bytes[at] = bytes[at].wrapping_add(1),
            3 => bytes[at] = bytes[at].wrapping_sub(1),
            _ => {
                let (filler, length) = (dice.pick(&[0, 0xff]), dice.pick(&[4, 8]));
                bytes.iter_mut().skip(at).take(length).for_each(|byte| *byte = filler);
            }
        }
        decode(&bytes).ok()
    })
}

fn signed_in(message: &mut Message) -> Option<&mut Signed> {
    match message {
        Message::Reply(Reply::Ack(ack)) => Some(&mut ack.signed),
        Message::Reply(Reply::Outcome(signed)) => Some(signed),
        Message::Peer(peer) => match &mut **peer {
            Peer::Hello(signed) | Peer::Report(signed) | Peer::Outcome { outcome: signed, .. } => {
                Some(signed)
            }
            _ => None,
        },
        _ => None,
    }
}

/// Changes what a message says under its sender's signature, and signs it again. Returns false if it has none.
fn mutate_and_sign(message: &mut Message, signer: &Signer, dice: &mut Dice) -> bool {
    if let Message::Peer(peer) = message
        && let Peer::Batch(batch) = &mut **peer
    {
        let mut changed = Batch::clone(batch);
        let place = dice.index(changed.said.len() + 1);
        match changed.said.get_mut(place) {
            Some(said) => *said = mutated(said, dice).unwrap_or(*said),
            None => changed = mutated(&changed, dice).unwrap_or(changed),
        }
        *batch = signer.sign_batch(changed).batch().clone();
        return true;
    }
    let Some(signed) = signed_in(message) else { return false };
    let truth = (signed.statement, signed.signature.viewpoint().copied().unwrap_or_default());
    let (statement, viewpoint) = mutated(&truth, dice).unwrap_or(truth);
    *signed = signer.sign_one(viewpoint, statement);
    true
}

/// Makes an ack's MACs fit its statement again, so that the lie gets past them too.
fn remake_macs(message: &mut Message, headers: &BTreeMap<Stamp, Header>, keys: &MacKeys) {
    if let Message::Reply(Reply::Ack(ack)) = message
        && let Statement::Ack { stamp, round } = ack.signed.statement
        && let Some(header) = headers.get(&stamp).filter(|it| it.touches(keys.owner().shard))
        && let Some(viewpoint) = ack.signed.signature.viewpoint()
    {
        ack.macs = keys.macs(header, round, viewpoint);
    }
}

impl Run {
    pub(super) fn start_mutating(&mut self) {
        let (rate, mut dice) = (self.plan.mutation, self.dice.fork());
        if rate == 0.0 {
            return;
        }
        self.coverage.add(Path::Mutation);
        let charter = self.world.charter().clone();
        let faulty = charter.replicas().filter(|replica| self.world.is_faulty(*replica));
        let keys = |id: ReplicaId| {
            let key = self.world.secret_key(id);
            let signer = Signer::new(charter.consortium(), id, &key);
            (id.into(), signer, MacKeys::new(charter.clone(), id, &key))
        };
        let signers: Vec<(Address, Signer, MacKeys)> = faulty.map(keys).collect();
        let mut headers = BTreeMap::new();
        self.world.rule(move |packet| {
            let header = packet.request().and_then(Request::header);
            if let Some(header) = header.filter(|header| header.check(&charter).is_ok()) {
                headers.entry(header.stamp()).or_insert_with(|| header.clone());
            }
            let signer = signers.iter().find(|(address, ..)| *address == packet.from);
            let is_hostile = HOSTILE_MEMBERS.map(crate::hostile).contains(&packet.from);
            if (signer.is_some() || is_hostile) && dice.chance(rate) {
                let message = &mut packet.message;
                match signer.filter(|_| dice.chance(0.7)) {
                    Some((_, signer, mac_keys)) if mutate_and_sign(message, signer, &mut dice) => {
                        remake_macs(message, &headers, mac_keys);
                    }
                    _ => mutated(message, &mut dice).into_iter().for_each(|it| *message = it),
                }
            }
            Fate::Pass
        });
    }
}
