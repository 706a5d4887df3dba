//! The keys at which calls that keep losing go before new writes.
//!
//! **Invariant: a priority can only turn a vote into a no, or put off a turn, and only in a [slot](Priority::slot).**
//! Nothing is granted, so there is nothing for replicas to agree on, and no answer rests on it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use ledgerline_protocol::{
    Access, Address, Item, Key, MemberId, Part, Priority, Tag, Timestamp, Use,
};

use super::limits::{PRIORITY_KEYS, QUIET_WRITES_REFUSED};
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
    fn any(&self, how: Use) -> bool {
        self.0.range((how, MemberId(0))..).next().is_some_and(|((it, _), _)| *it == how)
    }
}

/// Why a part is to make way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bar {
    /// It only writes quiet keys in a range that has priority, as an insert does.
    QuietKey,
    BusyKey,
}

#[derive(Default)]
pub(crate) struct Priorities {
    calls: BTreeMap<Call, Asked>,
    lapses: BTreeSet<(Timestamp, Call)>,
    keys: HashMap<Key, Holders>,
    allowance: Allowance<PRIORITY_KEYS>,
    /// When the latest slot began, and the writes of quiet keys that have been refused for it.
    refused: (Timestamp, usize),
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

    /// Whether a part writes what some call has priority at, and is not itself such a call's. Those race each other,
    /// or two that each read what the other writes would both lose the whole slot.
    pub fn bar(
        &self,
        author: MemberId,
        part: &Part,
        is_busy: impl Fn(&Key) -> bool,
    ) -> Option<Bar> {
        let bars = part.items.iter().filter_map(|item| self.bar_item(item, &is_busy));
        bars.max().filter(|_| !self.is_held_by(author, part))
    }

    /// Once an update has kept losing too, the record's turns are all needed, and no reader may take any.
    fn bar_item(&self, item: &Item, is_busy: impl Fn(&Key) -> bool) -> Option<Bar> {
        let any = |name: &str, how| self.keys.get(name).is_some_and(|it| it.any(how));
        let (key, is_blind) = (item.key.as_str(), item.read.is_none());
        match item.access() {
            Access::Read | Access::Add => None,
            Access::Write if any(key, Use::Update) => is_blind.then_some(Bar::BusyKey),
            Access::Write if any(key, Use::Read) || is_blind && any(key, Use::Wait) => {
                Some(Bar::BusyKey)
            }
            Access::Write if item.key.prefixes().any(|it| any(it, Use::Scan)) => {
                Some(if is_busy(&item.key) { Bar::BusyKey } else { Bar::QuietKey })
            }
            Access::Write => None,
        }
    }

    /// Counts one more write of quiet keys as refused in the slot that begins at `slot`, unless too many have been.
    pub fn may_refuse_quiet_write(&mut self, slot: Timestamp) -> bool {
        let so_far = if self.refused.0 == slot { self.refused.1 } else { 0 };
        self.refused = (slot, so_far + 1);
        so_far < QUIET_WRITES_REFUSED
    }

    fn is_held_by(&self, author: MemberId, part: &Part) -> bool {
        let read = part.items.iter().filter(|item| item.read.is_some());
        let keys =
            read.map(|it| (&it.key, if it.write.is_some() { Use::Update } else { Use::Read }));
        let scans = part.scans.iter().map(|scan| (&scan.range.prefix, Use::Scan));
        keys.chain(scans).any(|(key, how)| {
            self.keys.get(key).is_some_and(|it| it.0.contains_key(&(how, author)))
        })
    }

    /// Whether a turn at `key` would be of no use to anyone in a slot.
    pub fn suspend_turns(&self, key: &Key) -> bool {
        self.keys.get(key).is_some_and(|it| it.any(Use::Read) && !it.any(Use::Update))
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
