//! Shows the auditor what each replica's honest instance sends, and checks that its grounds are on disk.

use std::sync::Arc;

use ledgerline_protocol::{
    Address, Charter, Message, Peer, Said, Seat, Signed, SignedBatch, StartNumber, Statement,
};
use ledgerline_replica::Event;

use crate::network::signed_in;
use crate::node::Outgoing;
use crate::{World, trace};

/// Each page of a hand-over among `messages`: whom it is for, and under which number that one has asked.
fn hand_overs(messages: &Outgoing) -> impl Iterator<Item = (Seat, StartNumber)> {
    messages.iter().filter_map(|(to, message)| match (to, message) {
        (Address::Replica(asker), Message::Peer(peer)) if let Peer::HandOver(page) = &**peer => {
            Some((asker.seat, page.heading.asker))
        }
        _ => None,
    })
}

impl World {
    /// After the first half of a tick, with what leaves before the log is synced.
    pub(super) fn audit_step(&self, index: usize, messages: &Outgoing) {
        let node = &self.nodes[index];
        let id = node.id;
        if self.is_faulty(id) {
            return;
        }
        assert!(hand_overs(messages).next().is_none(), "{id} handed over before it synced");
        let events = node.process.as_ref().expect("it has just run").replica.events();
        let is_framed = node.is_sound && events.count(Event::FoundStale) > 0;
        assert!(!is_framed, "{id} takes its sound disk for stale");
    }

    /// After the second half.
    pub(super) fn audit_tick(&mut self, index: usize, messages: &Outgoing) {
        let node = &self.nodes[index];
        let (id, by, is_synced) = (node.id, node.speaker(), node.log.unsynced() == 0);
        let process = node.process.as_ref().expect("it has just run").seed;
        let mut root = None;
        for signed in own_words(messages, id.seat) {
            let (node, signature) = (&self.nodes[index], &signed.signature);
            let viewpoint = signature.viewpoint().expect("it is of today's format");
            if root.replace(signature.batch.ed25519) != Some(signature.batch.ed25519) {
                self.verdicts.made_by(&node.mac_keys, &signature.batch, &self.charter);
                self.auditor.spoke_under(by, viewpoint);
            }
            // An outcome is true whichever start says it.
            if !matches!(signed.statement, Statement::Outcome { .. }) {
                self.auditor.bound_under(id, process, viewpoint.start_of(id.seat));
            }
            // Only a key that has not heard of its retirement may sign what no longer counts.
            let counts_in = |chain: &Charter| {
                chain.at(signed.statement.time(chain)).replica(id).key == node.mac_keys.public()
            };
            let is_void = signed.statement.stamp().is_some()
                && counts_in(&node.charter)
                && !counts_in(&self.charter);
            if !is_void && !matches!(signed.statement, Statement::Position(_)) {
                let is_news = self.auditor.signed(by, &signed, self.now);
                let said = || trace::statement(&signed.statement);
                assert!(is_synced || !is_news, "{id} signed before it synced: {}", said());
            }
        }
        for (asker, start) in hand_overs(messages) {
            assert!(is_synced, "{id} handed over before it synced");
            self.auditor.handed_over(by, asker, start);
        }
    }
}

/// What `seat` has signed among `messages`. What goes to several parties in a row is given once.
fn own_words(messages: &Outgoing, seat: Seat) -> Vec<Signed> {
    let (mut words, mut last_batch) = (Vec::<Signed>::new(), None);
    for (_, message) in messages {
        if let Message::Peer(peer) = message
            && let Peer::Batch(batch) = &**peer
            && last_batch.replace(batch).is_none_or(|last| !Arc::ptr_eq(last, batch))
        {
            let signed = SignedBatch::new(seat, batch.clone());
            let said = batch.said.iter().map(Said::statement);
            let said = said.chain([Statement::Position(batch.position)]);
            words.extend(said.map(|it| signed.signed(it).expect("each is a leaf")));
        }
        let signed =
            signed_in(message).filter(|it| it.signature.seat == seat && words.last() != Some(it));
        words.extend(signed.cloned());
    }
    words
}
