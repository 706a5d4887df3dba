//! **Invariant: a waiting part is one that has yet to arrive. It has no entry, permit, lock or vote, and when it
//! leaves it passes every guard anew. Round 0 waits for it no longer than for a part that we abstain on.
//! So a backlog lets its author hold no key for longer than it could without one.**
//!
//! A part that is over its author's quota waits here. If it were refused, each replica would refuse other parts, by
//! when its permits came back, and their votes would split. Waiting parts leave first in, first out, so every
//! replica admits a connection's parts in the order in which they were sent.
//! A backlog has a line for each pool, so that parts which wait for a dead shard hold up no others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ledgerline_protocol::{Address, Header, MemberId, Part, ShardId, Stamp, Timestamp};

use super::{quota_bytes, weight};
use crate::safety::descriptor::Descriptor;
use crate::safety::vote_rules::Validity;
use crate::state::Word;

/// What another thread has found out about a part, if it is the one that its header names.
#[derive(Default)]
pub(crate) struct ScreenedPart {
    /// What rule 1 says of it.
    pub validity: Option<Validity>,
    /// What memory says of its rows, if it is valid.
    pub word: Option<Word>,
    /// Likewise.
    pub descriptor: Option<Box<Descriptor>>,
}

pub(crate) struct Waiting {
    /// The connection that is to have the answer.
    pub from: Address,
    pub header: Header,
    pub part: Arc<Part>,
    pub screened: ScreenedPart,
    /// By the shard's clock.
    pub came: Timestamp,
}

impl Waiting {
    /// When its wait counts from. That is its `ts` at every replica, unless it is dated ahead.
    pub(super) fn since(&self) -> Timestamp {
        self.came.min(self.header.ts())
    }

    pub(super) fn weight(&self) -> usize {
        weight(Some(&self.part))
    }

    pub(super) fn quota_bytes(&self) -> usize {
        quota_bytes(self.weight(), &self.part)
    }
}

#[derive(Default)]
struct Backlog {
    /// By the pool at which they found no permit, or a line, and then by their numbers. None is empty.
    lines: BTreeMap<ShardId, BTreeMap<u64, Waiting>>,
    places: BTreeMap<Stamp, (ShardId, u64)>,
    /// How many have come, which numbers them.
    arrivals: u64,
    bytes: usize,
}

impl Backlog {
    fn firsts(&self) -> impl Iterator<Item = (&u64, &Waiting)> {
        self.lines.values().filter_map(BTreeMap::first_key_value)
    }
}

/// It is nearly always empty.
#[derive(Default)]
pub(crate) struct Backlogs {
    members: BTreeMap<MemberId, Backlog>,
    stamps: BTreeSet<Stamp>,
    /// Each of the members once. A member that has had a turn goes to the back, and one that could not use it stays ahead.
    turns: VecDeque<MemberId>,
    /// How many at the front have been passed over in this round.
    passed: usize,
}

impl Backlogs {
    pub(super) fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn holds(&self, stamp: Stamp) -> bool {
        self.stamps.contains(&stamp)
    }

    pub fn get_mut(&mut self, header: &Header) -> Option<&mut Waiting> {
        let Backlog { lines, places, .. } = self.members.get_mut(&header.author())?;
        let (pool, number) = places.get(&header.stamp())?;
        lines.get_mut(pool)?.get_mut(number)
    }

    /// The part that has waited for longest in each line.
    pub(super) fn firsts(&self) -> impl Iterator<Item = &Waiting> {
        self.members.values().flat_map(Backlog::firsts).map(|(_, first)| first)
    }

    /// When the member's oldest waiting part came.
    pub(super) fn oldest(&self, member: MemberId) -> Option<Timestamp> {
        self.members.get(&member)?.firsts().map(|(_, first)| first.came).min()
    }

    /// A pool that the part needs, and at which its author has a line.
    pub(super) fn line_ahead_of(&self, header: &Header) -> Option<ShardId> {
        let lines = &self.members.get(&header.author())?.lines;
        header.shards().find(|pool| lines.contains_key(pool))
    }

    pub(super) fn bytes(&self, member: MemberId) -> usize {
        self.members.get(&member).map_or(0, |it| it.bytes)
    }

    /// The part names that `pool`, and is not waiting already.
    pub(super) fn insert(&mut self, pool: ShardId, waiting: Waiting) {
        let author = waiting.header.author();
        let backlog = self.members.entry(author).or_insert_with(|| {
            self.turns.push_back(author);
            Backlog::default()
        });
        backlog.bytes += waiting.weight();
        backlog.arrivals += 1;
        self.stamps.insert(waiting.header.stamp());
        backlog.places.insert(waiting.header.stamp(), (pool, backlog.arrivals));
        backlog.lines.entry(pool).or_default().insert(backlog.arrivals, waiting);
    }

    pub(super) fn remove(&mut self, header: &Header) -> Option<Waiting> {
        let Backlog { lines, places, bytes, .. } = self.members.get_mut(&header.author())?;
        let (pool, number) = places.remove(&header.stamp())?;
        let waiting = lines.get_mut(&pool)?.remove(&number)?;
        *bytes -= waiting.weight();
        self.stamps.remove(&header.stamp());
        lines.retain(|_, line| !line.is_empty());
        if lines.is_empty() {
            self.members.remove(&header.author());
            self.turns.retain(|it| *it != header.author());
        }
        Some(waiting)
    }

    /// The oldest part that `may_leave` the front of a line, of the next member that has one. Remove it, and call this
    /// again until there is none. Admitting a part frees no permit, so one round passes a member over at most once.
    pub(super) fn next(&mut self, mut may_leave: impl FnMut(&Waiting) -> bool) -> Option<Header> {
        while let Some(&member) = self.turns.get(self.passed) {
            let leaving = self.members[&member].firsts().filter(|(_, it)| may_leave(it));
            if let Some((_, first)) = leaving.min_by_key(|(number, _)| **number) {
                self.turns.remove(self.passed);
                self.turns.push_back(member);
                return Some(first.header.clone());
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

    use ledgerline_protocol::{Contents, Digest};
    use ledgerline_samples::{TS, charter};

    use super::*;

    fn holding(parts: &[(u16, u64)]) -> Backlogs {
        let mut backlogs = Backlogs::default();
        for &(member, ms) in parts {
            let (member, ts) = (MemberId(member), TS + Duration::from_millis(ms));
            let shards = [(ShardId(0), Digest::default())].into();
            backlogs.insert(
                ShardId(0),
                Waiting {
                    from: Address::Member { member, connection: 0 },
                    header: Header::new(
                        charter().name_at(TS),
                        member,
                        ts,
                        shards,
                        Digest::default(),
                    ),
                    part: Arc::new(Part::new(Contents::default())),
                    screened: ScreenedPart::default(),
                    came: TS,
                },
            );
        }
        backlogs
    }

    /// Who gets so many permits, and for which parts.
    fn round(backlogs: &mut Backlogs, permits: usize) -> Vec<(u16, u64)> {
        let mut free = 0..permits;
        let left = iter::from_fn(|| {
            backlogs.next(|_| free.next().is_some()).and_then(|it| backlogs.remove(&it))
        });
        left.map(|it| (it.header.author().0, it.header.ts().since(TS).as_millis() as u64)).collect()
    }

    #[test]
    fn a_members_parts_leave_as_they_came_whatever_their_times() {
        for came in [[(0, 1), (0, 2), (0, 3)], [(0, 3), (0, 1), (0, 2)]] {
            let mut backlogs = holding(&came);
            assert_eq!(round(&mut backlogs, 9), came);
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
