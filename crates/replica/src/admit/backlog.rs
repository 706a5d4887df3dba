//! **Invariant: a waiting part is one that has yet to arrive. It has no entry, permit, lock or vote, and when it
//! leaves it passes every guard anew. So a backlog does nothing that its author could not do by sending later.**
//!
//! A part that is over its author's quota waits here. If it were refused, each replica would refuse other parts, by
//! when its permits came back, and their votes would split. Each member's parts leave in the order of their stamps.
//! For one client that is the order of sending, and for several it is still the same at every replica.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_protocol::{Address, Header, MemberId, Part, Stamp};

use super::weight;
use crate::safety::vote_rules::Validity;

pub(crate) struct Waiting {
    /// The connection that is to have the answer.
    pub from: Address,
    pub header: Header,
    pub part: Arc<Part>,
    /// If the driver had checked it.
    pub validity: Option<Validity>,
}

impl Waiting {
    pub(super) fn weight(&self) -> usize {
        weight(Some(&self.part))
    }
}

#[derive(Default)]
struct Backlog {
    parts: BTreeMap<Stamp, Waiting>,
    bytes: usize,
}

/// It is nearly always empty.
#[derive(Default)]
pub(crate) struct Backlogs {
    members: BTreeMap<MemberId, Backlog>,
    /// Each of those once. A member that has had a turn goes to the back, and one that could not use it stays ahead.
    turns: VecDeque<MemberId>,
    /// How many at the front have been passed over in this round.
    passed: usize,
}

impl Backlogs {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn get(&self, header: &Header) -> Option<&Waiting> {
        self.members.get(&header.author())?.parts.get(&header.stamp())
    }

    /// The part that each member has had waiting for longest.
    pub(super) fn firsts(&self) -> impl Iterator<Item = &Waiting> {
        self.members.values().filter_map(|it| it.parts.values().next())
    }

    /// Whether its author has an earlier part waiting, or this one.
    pub(super) fn is_behind(&self, header: &Header) -> bool {
        let first = self.members.get(&header.author()).and_then(|it| it.parts.keys().next());
        first.is_some_and(|first| *first <= header.stamp())
    }

    pub(super) fn bytes(&self, member: MemberId) -> usize {
        self.members.get(&member).map_or(0, |it| it.bytes)
    }

    pub(super) fn insert(&mut self, waiting: Waiting) {
        let author = waiting.header.author();
        let backlog = self.members.entry(author).or_insert_with(|| {
            self.turns.push_back(author);
            Backlog::default()
        });
        backlog.bytes += waiting.weight();
        assert!(backlog.parts.insert(waiting.header.stamp(), waiting).is_none(), "it waits twice");
    }

    pub(super) fn remove(&mut self, author: MemberId, stamp: Stamp) -> Option<Waiting> {
        let backlog = self.members.get_mut(&author)?;
        let waiting = backlog.parts.remove(&stamp)?;
        backlog.bytes -= waiting.weight();
        if backlog.parts.is_empty() {
            self.members.remove(&author);
            self.turns.retain(|it| *it != author);
        }
        Some(waiting)
    }

    /// The first part of the next member whose first part `may_leave`. Call it until there is none, which ends the
    /// round. Admitting a part frees no permit, so a member that has been passed over is not asked again until then.
    pub(super) fn next(&mut self, mut may_leave: impl FnMut(&Waiting) -> bool) -> Option<Waiting> {
        while let Some(&member) = self.turns.get(self.passed) {
            let (&stamp, first) = self.members[&member].parts.first_key_value()?;
            if may_leave(first) {
                self.turns.remove(self.passed);
                self.turns.push_back(member);
                return self.remove(member, stamp);
            }
            self.passed += 1;
        }
        self.passed = 0;
        None
    }
}

#[cfg(test)]
mod tests {
    use std::iter;
    use std::time::Duration;

    use ledgerline_protocol::{Contents, Digest, ShardId};
    use ledgerline_samples::{TS, charter};

    use super::*;

    fn holding(parts: &[(u16, u64)]) -> Backlogs {
        let mut backlogs = Backlogs::default();
        for &(member, ms) in parts {
            let (member, ts) = (MemberId(member), TS + Duration::from_millis(ms));
            let shards = [(ShardId(0), Digest::default())].into();
            backlogs.insert(Waiting {
                from: Address::Member { member, connection: 0 },
                header: Header::new(charter().name_at(TS), member, ts, shards, Digest::default()),
                part: Arc::new(Part::new(Contents::default())),
                validity: None,
            });
        }
        backlogs
    }

    /// Who gets so many permits, and for which parts.
    fn round(backlogs: &mut Backlogs, permits: usize) -> Vec<(u16, u64)> {
        let mut free = 0..permits;
        let left = iter::from_fn(|| backlogs.next(|_| free.next().is_some()));
        left.map(|it| (it.header.author().0, it.header.ts().since(TS).as_millis() as u64)).collect()
    }

    #[test]
    fn a_members_parts_leave_in_one_order_however_they_came() {
        for came in [[(0, 1), (0, 2), (0, 3)], [(0, 3), (0, 1), (0, 2)]] {
            let mut backlogs = holding(&came);
            assert_eq!(round(&mut backlogs, 9), [(0, 1), (0, 2), (0, 3)]);
            assert!(backlogs.is_empty() && backlogs.turns.is_empty());
        }
    }

    #[test]
    fn members_take_permits_in_turn_also_when_those_come_back_singly() {
        let parts = [(0, 1), (0, 2), (0, 3), (1, 7), (1, 8), (2, 9)];
        let in_turn = [(0, 1), (1, 7), (2, 9), (0, 2), (1, 8), (0, 3)];
        assert_eq!(round(&mut holding(&parts), 9), in_turn);
        let mut backlogs = holding(&parts);
        assert_eq!(Vec::from_iter((0..9).flat_map(|_| round(&mut backlogs, 1))), in_turn);
    }
}
