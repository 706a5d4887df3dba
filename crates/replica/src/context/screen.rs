//! The checks on a part that need nothing of a replica's state, made ahead of the tick.
//!
//! A driver with a thread to spare makes them there, for a whole batch. Whatever it has not checked,
//! the tick checks when it gets that far. So screening changes where the work is done, and no answer.

use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_protocol::{Address, Charter, Header, Message, Party, Request, ShardId, Stamp};

use crate::safety::vote_rules::Verdict;

/// No quota has been asked yet, so a part with more items is left until its author's has.
const SCREENED_ITEMS: usize = 64;

/// Checks parts for one replica, on any thread. It comes from [`Replica::screen`](crate::Replica::screen).
pub struct Screen {
    pub(crate) charter: Arc<Charter>,
    pub(crate) shard: ShardId,
}

/// What rule 1 says of those parts of one batch that are the ones their headers name.
#[derive(Default)]
pub struct Screened(HashMap<Stamp, Verdict>);

impl Screen {
    pub fn check<'a>(&self, batch: impl IntoIterator<Item = (Address, &'a Message)>) -> Screened {
        let checked = batch.into_iter().filter_map(|(from, message)| {
            let Message::Request(Request::Prepare { header, part, .. }) = message else {
                return None;
            };
            let is_plain = from.party() == Party::Member(header.author())
                && part.items.len() <= SCREENED_ITEMS
                && part.charter_record().is_none()
                && part.rule_work_bytes(&self.charter) == 0
                && header.check(&self.charter).is_ok()
                && header.names(self.shard, part);
            let verdict = is_plain.then(|| Verdict::of(&self.charter, self.shard, header, part))?;
            Some((header.stamp(), verdict))
        });
        Screened(checked.collect())
    }
}

impl Screened {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn join(&mut self, other: Screened) {
        self.0.extend(other.0);
    }

    /// On the part that `header` names.
    pub(crate) fn verdict(&self, header: &Header) -> Option<Verdict> {
        self.0.get(&header.stamp()).copied()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{MemberId, Part};
    use ledgerline_samples::{charter, payment};

    use super::*;

    #[test]
    fn there_is_a_verdict_only_on_the_part_that_a_header_names_and_from_its_author() {
        let (header, parts) = (payment().header, payment().parts);
        let [(shard, named), (_, other), ..] = &parts[..] else { panic!("it crosses shards") };
        let screen = Screen { charter: charter().clone(), shard: *shard };
        let screened = |member, part: &Arc<Part>| {
            let prepare =
                Request::Prepare { header: header.clone(), part: part.clone(), slow: false };
            screen.check([(Address::Member { member, connection: 0 }, &prepare.into())])
        };
        let (author, stranger) = (header.author(), MemberId(header.author().0 + 1));
        assert!(screened(author, named).verdict(&header).is_some());
        assert!(screened(author, other).verdict(&header).is_none());
        assert!(screened(stranger, named).verdict(&header).is_none());
    }
}
