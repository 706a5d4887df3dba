//! The liar whose signatures are good and whose MACs are not, which only their recipients can see.
//! It also complains of others' MACs, to have clients pay for signatures and shun honest replicas.

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Address, Garbled, Mac, Message, Relayed, Reply, Request};
use rand::RngExt;

use super::Tactic;
use super::wire::Wire;

pub struct BadMacs;

impl Tactic for BadMacs {
    fn hear(&mut self, wire: &mut Wire, from: Address, message: &mut Message) {
        if let Message::Request(Request::DecideRelayed { header, verdicts }) = message
            && wire.one_in(2)
        {
            let senders =
                |it: &Relayed| Vec::from_iter(it.acks.iter().map(|ack| it.shard.replica(ack.seat)));
            let signers = Garbled(verdicts.iter().flat_map(senders).collect());
            wire.reply(from, Reply::Garbled { id: header.id(), signers });
        }
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Message::Reply(Reply::Ack(ack)) = &mut message {
            let (victims, macs) = (victims(wire), &mut ack.macs.0);
            for (_, mac) in macs.iter_mut().enumerate().filter(|(at, _)| victims[at % REPLICAS]) {
                *mac = Mac(wire.dice.random());
            }
        }
        wire.send(to, message);
    }
}

/// Mostly the same one seat of each shard, whose complaints alone convince no client.
fn victims(wire: &mut Wire) -> [bool; REPLICAS] {
    match wire.dice.random_range(0..16) {
        0 => [true; REPLICAS],
        1 => wire.dice.random(),
        _ => std::array::from_fn(|seat| seat == (wire.me.seat.index() + 1) % REPLICAS),
    }
}
