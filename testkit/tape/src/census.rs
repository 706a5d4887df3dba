//! What a tape asks of a replica, and what the replica sends. It is counted outside the replica.

use ledgerline_protocol::{Message, Peer, Request, Target};

use crate::meter::Counts;

#[derive(Clone, Copy, Default)]
pub(crate) struct Census {
    ticks: u64,
    parts: u64,
    keys: u64,
    reads: u64,
    scans: u64,
    peer_batches: u64,
    messages_in: u64,
    bytes_in: u64,
    messages_out: u64,
    bytes_out: u64,
}

impl Census {
    pub fn note_tick(&mut self) {
        self.ticks += 1;
    }

    pub fn note_received(&mut self, message: &Message, bytes: usize) {
        self.messages_in += 1;
        self.bytes_in += bytes as u64;
        match message {
            Message::Request(Request::Prepare { part, .. }) => {
                self.parts += 1;
                self.keys += part.items.len() as u64;
            }
            Message::Request(Request::Read { query, .. }) => match query.target {
                Target::Range { .. } => self.scans += 1,
                _ => self.reads += 1,
            },
            Message::Peer(it) if matches!(**it, Peer::Batch(_)) => self.peer_batches += 1,
            _ => {}
        }
    }

    pub fn note_sent(&mut self, messages: usize, bytes: usize) {
        self.messages_out += messages as u64;
        self.bytes_out += bytes as u64;
    }

    pub fn counts(self) -> Counts {
        let counts = [
            ("ticks", self.ticks),
            ("parts", self.parts),
            ("keys", self.keys),
            ("reads", self.reads),
            ("scans", self.scans),
            ("peers' batches", self.peer_batches),
            ("messages in", self.messages_in),
            ("bytes in", self.bytes_in),
            ("messages out", self.messages_out),
            ("bytes out", self.bytes_out),
        ];
        counts.map(|(name, count)| (name.to_owned(), count)).into()
    }
}
