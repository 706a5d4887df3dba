//! The checks on parts and outcomes that need nothing of a replica's state, made ahead of the tick.
//!
//! A driver with a thread to spare makes them there, for a whole batch. Whatever it has not checked,
//! the tick checks when it gets that far. So screening changes where the work is done, and no answer.

use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_protocol::{
    Address, Charter, Final, Header, MacKeys, Message, Part, Party, Request, Stamp,
};

use crate::safety::vote_rules::Verdict;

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
    verdicts: HashMap<Stamp, Verdict>,
    /// What relayed MACs have shown, and under which version of the charter.
    outcomes: HashMap<(Stamp, u32), Final>,
}

impl Screen {
    pub fn check<'a>(&self, batch: impl IntoIterator<Item = (Address, &'a Message)>) -> Screened {
        let mut screened = Screened::default();
        for (from, message) in batch {
            match message {
                Message::Request(Request::Prepare { header, part }) => {
                    let verdict = self.verdict(from, header, part);
                    screened.verdicts.extend(verdict.map(|it| (header.stamp(), it)));
                }
                Message::Request(Request::DecideRelayed { header, evidence }) => {
                    let about = (header.stamp(), self.charter.version());
                    let outcome = evidence.decides(header, &self.mac_keys).ok();
                    screened.outcomes.extend(outcome.map(|it| (about, it)));
                }
                _ => {}
            }
        }
        screened
    }

    fn verdict(&self, from: Address, header: &Header, part: &Part) -> Option<Verdict> {
        let shard = self.mac_keys.owner().shard;
        let is_plain = from.party() == Party::Member(header.author())
            && part.items.len() <= SCREENED_ITEMS
            && part.charter_record().is_none()
            && header.check(&self.charter).is_ok()
            && header.names(shard, part);
        is_plain.then(|| Verdict::if_cheap(&self.charter, shard, header, part))?
    }
}

impl Screened {
    pub(crate) fn is_empty(&self) -> bool {
        self.verdicts.is_empty()
    }

    pub fn join(&mut self, other: Screened) {
        self.verdicts.extend(other.verdicts);
        self.outcomes.extend(other.outcomes);
    }

    /// On the part that `header` names.
    pub(crate) fn verdict(&self, header: &Header) -> Option<Verdict> {
        self.verdicts.get(&header.stamp()).copied()
    }

    /// A longer chain may have retired the keys that showed it.
    pub(crate) fn outcome(&self, header: &Header, charter: &Charter) -> Option<Final> {
        self.outcomes.get(&(header.stamp(), charter.version())).copied()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Decision, MemberId, Relayed, ReplicaId, Seat, Statement};
    use ledgerline_samples::{amendment, charter, mac_keys, next_terms, payment, proposal};

    use super::*;

    fn keys_of(replica: ReplicaId) -> Arc<MacKeys> {
        Arc::new(mac_keys(replica).following(charter().clone()))
    }

    #[test]
    fn an_outcome_takes_good_macs_and_lapses_when_the_chain_of_charters_grows() {
        let header = payment().header;
        let statement = Statement::Vote { stamp: header.stamp(), decision: Decision::Commit };
        let macs = header.replicas().map(|by| (by, keys_of(by).macs(&header, &statement)[0]));
        let evidence = Relayed { statement, macs: macs.collect(), slow: Vec::new() };
        let decide = Request::DecideRelayed { header: header.clone(), evidence }.into();
        let screened = |place| {
            let me = header.replicas().nth(place).unwrap();
            let screen = Screen { charter: charter().clone(), mac_keys: keys_of(me) };
            screen.check([(Address::Replica(me), &decide)])
        };
        let longer = charter().amended(amendment(proposal(next_terms()))).unwrap();
        assert!(screened(0).outcome(&header, charter()).is_some());
        assert!(screened(0).outcome(&header, &longer).is_none());
        assert!(screened(1).outcome(&header, charter()).is_none());
    }

    #[test]
    fn there_is_a_verdict_only_on_the_part_that_a_header_names_and_from_its_author() {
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
        assert!(screened(author, named).verdict(&header).is_some());
        assert!(screened(author, other).verdict(&header).is_none());
        assert!(screened(stranger, named).verdict(&header).is_none());
    }
}
