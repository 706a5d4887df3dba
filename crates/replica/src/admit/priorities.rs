//! The keys at which calls that keep losing go before new writes.
//!
//! **Invariant: a priority can only turn a vote into a no, or put off a turn, and only in a [slot](Priority::slot).**
//! It closes only busy records, only so many of them, and none to updates that are overdue.
//! Nothing is granted, so there is nothing for replicas to agree on, and no answer rests on it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use ledgerline_protocol::{
    Access, Address, Key, MemberId, Part, Priority, Tag, Timestamp, Timing, Use,
};

use super::limits::{CLOSED_RECORDS, PRIORITY_KEYS};
use super::{Allowance, Taken};

/// A connection, and its number for the call.
pub(crate) type Call = (Address, Tag);

struct Asked {
    member: MemberId,
    priority: Priority,
    lapses_at: Timestamp,
    _keys: Taken,
}

/// How many of each member's calls have priority for each use of one key.
#[derive(Default)]
struct Holders(BTreeMap<(Use, MemberId), usize>);

impl Holders {
    fn has(&self, how: Use, member: MemberId) -> bool {
        self.0.contains_key(&(how, member))
    }

    fn members(&self, how: Use) -> impl Iterator<Item = MemberId> {
        self.0.range((how, MemberId(0))..=(how, MemberId(u16::MAX))).map(|((_, member), _)| *member)
    }
}

/// What priority has done in one slot.
#[derive(Default)]
struct Slot {
    begins: Timestamp,
    /// The records whose writes it has held up, and how many of those for each member.
    closed: HashSet<Key>,
    closed_for: HashMap<MemberId, usize>,
    /// The records whose updates have no time to spare.
    behind: HashSet<Key>,
}

impl Slot {
    /// Each of the `members` may have as many records closed as can still be closed, so that one cannot use up all.
    fn close(&mut self, key: &Key, mut members: impl Iterator<Item = MemberId>) -> bool {
        if self.closed.contains(key) {
            return true;
        }
        let left = CLOSED_RECORDS - self.closed.len();
        let has_room = |it: &MemberId| self.closed_for.get(it).copied().unwrap_or(0) < left;
        let Some(member) = members.find(has_room) else { return false };
        *self.closed_for.entry(member).or_default() += 1;
        self.closed.insert(key.clone())
    }
}

#[derive(Default)]
pub(crate) struct Priorities {
    calls: BTreeMap<Call, Asked>,
    lapses: BTreeSet<(Timestamp, Call)>,
    keys: HashMap<Key, Holders>,
    allowance: Allowance<PRIORITY_KEYS>,
    slot: Slot,
}

impl Priorities {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// For a call that has none. It gets none if its member has too many.
    pub fn begin(
        &mut self,
        call: Call,
        member: MemberId,
        mut priority: Priority,
        until: Timestamp,
    ) {
        // Only the keys that are left are counted, however many it came with.
        priority.0.shrink_to_fit();
        let count = priority.0.len();
        let Some(_keys) = self.allowance.take(member, count).filter(|_| count > 0) else { return };
        for (key, how) in &priority.0 {
            *self.keys.entry(key.clone()).or_default().0.entry((*how, member)).or_default() += 1;
        }
        self.lapses.insert((until, call));
        self.calls.insert(call, Asked { member, priority, lapses_at: until, _keys });
    }

    /// Returns what the call had.
    pub fn end(&mut self, call: Call) -> Option<Priority> {
        let Asked { member, priority, lapses_at, .. } = self.calls.remove(&call)?;
        self.lapses.remove(&(lapses_at, call));
        for (key, how) in &priority.0 {
            let Holders(holders) = self.keys.get_mut(key).expect("it has begun");
            let calls = holders.get_mut(&(*how, member)).expect("it has begun");
            *calls -= 1;
            if *calls == 0 {
                holders.remove(&(*how, member));
            }
            if holders.is_empty() {
                self.keys.remove(key);
            }
        }
        Some(priority)
    }

    /// Ends one that has lapsed, and returns it.
    pub fn end_lapsed(&mut self, now: Timestamp) -> Option<Priority> {
        let (_, call) = *self.lapses.first().filter(|(at, _)| *at <= now)?;
        self.end(call)
    }

    /// Turns to the slot of our `clock`. By stamps, an author could begin the count again with each.
    pub fn at(&mut self, timing: &Timing, clock: Timestamp) -> &mut Priorities {
        let begins = Priority::slot(timing, clock).start;
        if self.slot.begins != begins {
            self.slot = Slot { begins, ..Slot::default() };
        }
        self
    }

    /// An overdue update is in line at `key`, so readers get none of that record's time.
    pub fn note_overdue(&mut self, key: &Key) {
        self.slot.behind.insert(key.clone());
    }

    pub fn note_caught_up(&mut self, key: &Key) {
        self.slot.behind.remove(key);
    }

    /// Whether a part writes a record that is closed to it. Readers with priority race each other, or two that each
    /// read what the other writes would both lose the whole slot. So do updates with priority.
    pub fn bars(&mut self, author: MemberId, part: &Part, is_busy: impl Fn(&Key) -> bool) -> bool {
        let holds = |key: &Key, how| self.keys.get(key).is_some_and(|it| it.has(how, author));
        let reads = part.items.iter().filter(|it| it.read.is_some());
        if reads.clone().any(|it| it.write.is_none() && holds(&it.key, Use::Read))
            || part.scans.iter().any(|it| holds(&it.range.prefix, Use::Scan))
        {
            return false;
        }
        let is_update = reads.clone().any(|it| it.write.is_some() && holds(&it.key, Use::Update));
        let mut writes = part.items.iter().filter(|item| item.access() == Access::Write);
        writes.any(|item| self.closes(&item.key, item.read.is_none() && !is_update, &is_busy))
    }

    /// Whether a write of `key` is to make way. A new key never is, though it be in a range that has priority: a member
    /// may list all that others write for it, and could hold up every such transaction.
    pub fn closes(&mut self, key: &Key, is_blind: bool, is_busy: impl Fn(&Key) -> bool) -> bool {
        let ways: &[Use] =
            if is_blind { &[Use::Read, Use::Update, Use::Wait] } else { &[Use::Read] };
        let names = ways.iter().map(|how| (key.as_str(), *how));
        let names = names.chain(key.prefixes().map(|prefix| (prefix, Use::Scan)));
        let holders = names.filter_map(|(name, how)| Some(self.keys.get(name)?.members(how)));
        let mut members = holders.flatten().peekable();
        members.peek().is_some()
            && (is_blind || !self.slot.behind.contains(key))
            && is_busy(key)
            && self.slot.close(key, members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 592.
    #[test]
    fn a_call_keeps_no_room_for_the_keys_that_it_was_refused() {
        let mut uses = vec![(Key::from("rec/r0/g/x"), Use::Read); 1_000];
        uses.truncate(1);
        let (mut priorities, member) = (Priorities::default(), MemberId(0));
        let call = (Address::Member { member, connection: 0 }, 0);
        priorities.begin(call, member, Priority(uses), Timestamp::NEVER);
        assert_eq!(priorities.end(call).unwrap().0.capacity(), 1);
    }
}
