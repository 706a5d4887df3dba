//! The checks on parts and verdicts that need nothing of a replica's state, made ahead of the tick.
//!
//! A driver with a thread to spare makes them there, for a whole batch. Whatever it has not checked,
//! the tick checks when it gets that far. So screening changes where the work is done, and no answer.

use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_protocol::{
    Address, Charter, Header, MacKeys, Message, Part, Party, Relayed, Request, Shown, Stamp,
};

use crate::safety::vote_rules::Validity;

/// No quota has been asked yet, so a part with more items, or slow rules, is left until its author's has.
const SCREENED_ITEMS: usize = 64;

/// Checks requests for one replica, on any thread. It comes from [`Replica::screen`](crate::Replica::screen).
pub struct Screen {
    pub(crate) charter: Arc<Charter>,
    /// Under that same chain.
    pub(crate) mac_keys: Arc<MacKeys>,
}

/// What was found in one batch.
#[derive(Default)]
pub struct Screened {
    /// What rule 1 says of the parts that are the ones their headers name.
    validities: HashMap<Stamp, Validity>,
    /// What relayed MACs have shown, and under which version of the charter.
    shown: HashMap<(Stamp, u32), Shown>,
}

impl Screen {
    pub fn check<'a>(&self, batch: impl IntoIterator<Item = (Address, &'a Message)>) -> Screened {
        let mut screened = Screened::default();
        for (from, message) in batch {
            match message {
                Message::Request(Request::Prepare { header, part }) => {
                    let validity = self.validity(from, header, part);
                    screened.validities.extend(validity.map(|it| (header.stamp(), it)));
                }
                Message::Request(Request::DecideRelayed { header, verdicts }) => {
                    let about = (header.stamp(), self.charter.version());
                    let shown = Relayed::verify(verdicts, header, &self.mac_keys);
                    shown.into_iter().for_each(|shown| screened.keep(about, shown));
                }
                _ => {}
            }
        }
        screened
    }

    fn validity(&self, from: Address, header: &Header, part: &Part) -> Option<Validity> {
        let shard = self.mac_keys.owner().shard;
        let is_plain = from.party() == Party::Member(header.author())
            && part.items.len() <= SCREENED_ITEMS
            && part.charter_record().is_none()
            && header.check(&self.charter).is_ok()
            && header.names(shard, part);
        is_plain.then(|| Validity::if_cheap(&self.charter, shard, header, part))?
    }
}

impl Screened {
    pub(crate) fn is_empty(&self) -> bool {
        self.validities.is_empty()
    }

    pub fn join(&mut self, other: Screened) {
        self.validities.extend(other.validities);
        other.shown.into_iter().for_each(|(about, shown)| self.keep(about, shown));
    }

    /// Anyone can show less than the author has, and must not put that in its place.
    fn keep(&mut self, about: (Stamp, u32), shown: Shown) {
        match (self.shown.get_mut(&about), shown) {
            (Some(Shown::Outcome(_)), _) => {}
            (Some(Shown::Approvals(kept)), Shown::Approvals(more)) => kept.join(&more),
            (_, shown) => _ = self.shown.insert(about, shown),
        }
    }

    /// On the part that `header` names.
    pub(crate) fn validity(&self, header: &Header) -> Option<Validity> {
        self.validities.get(&header.stamp()).copied()
    }

    /// It is given once, since other messages on that transaction may show more. A longer chain may have
    /// retired the keys that showed it.
    pub(crate) fn shown(&mut self, header: &Header, charter: &Charter) -> Option<Shown> {
        self.shown.remove(&(header.stamp(), charter.version()))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{MemberId, RelayedAck, ReplicaId, Seat};
    use ledgerline_samples::{
        amendment, charter, mac_keys, next_terms, payment, proposal, viewpoint,
    };

    use super::*;

    fn keys_of(replica: ReplicaId) -> Arc<MacKeys> {
        Arc::new(mac_keys(replica).following(charter().clone()))
    }

    #[test]
    fn a_verdict_takes_good_macs_and_lapses_when_the_chain_of_charters_grows() {
        let header = payment().header;
        let [ours, theirs, ..] = Vec::from_iter(header.shards())[..] else { panic!("it crosses") };
        let (recipient, viewpoint) = (ours.replica(Seat::wrapping(0)), viewpoint());
        let ack = |by: ReplicaId| {
            let mac = keys_of(by).macs(&header, 0, &viewpoint).get(&header, theirs, recipient);
            RelayedAck { seat: by.seat, viewpoint, mac: mac.unwrap() }
        };
        let acks = theirs.replicas().map(ack).collect();
        let verdicts = vec![Relayed { shard: theirs, round: 0, acks }];
        let decide = Request::DecideRelayed { header: header.clone(), verdicts }.into();
        let screened = |seat| {
            let me = ours.replica(Seat::wrapping(seat));
            let screen = Screen { charter: charter().clone(), mac_keys: keys_of(me) };
            screen.check([(Address::Replica(me), &decide)])
        };
        let longer = charter().amended(amendment(proposal(next_terms()))).unwrap();
        assert!(screened(0).shown(&header, charter()).is_some());
        assert!(screened(0).shown(&header, &longer).is_none());
        assert!(screened(1).shown(&header, charter()).is_none());
    }

    #[test]
    fn there_is_a_validity_only_on_the_part_that_a_header_names_and_from_its_author() {
        let (header, parts) = (payment().header, payment().parts);
        let [(shard, named), (_, other), ..] = &parts[..] else { panic!("it crosses shards") };
        let screen = Screen {
            charter: charter().clone(),
            mac_keys: keys_of(shard.replica(Seat::wrapping(0))),
        };
        let screened = |member, part: &Arc<Part>| {
            let prepare = Request::Prepare { header: header.clone(), part: part.clone() };
            screen.check([(Address::Member { member, connection: 0 }, &prepare.into())])
        };
        let (author, stranger) = (header.author(), MemberId(header.author().0 + 1));
        assert!(screened(author, named).validity(&header).is_some());
        assert!(screened(author, other).validity(&header).is_none());
        assert!(screened(stranger, named).validity(&header).is_none());
    }
}
