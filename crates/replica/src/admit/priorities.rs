//! The keys at which calls that keep losing go before new writes.
//!
//! **Invariant: a priority can only turn a vote into a no, or put off a turn, and only in a [slot](Priority::slot).**
//! Nothing is granted, so there is nothing for replicas to agree on, and no answer rests on it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use ledgerline_protocol::{
    Access, Address, Item, Key, MemberId, Part, Priority, Tag, Timestamp, Use,
};

use super::limits::PRIORITY_KEYS;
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

#[derive(Default)]
pub(crate) struct Priorities {
    calls: BTreeMap<Call, Asked>,
    lapses: BTreeSet<(Timestamp, Call)>,
    keys: HashMap<Key, Holders>,
    allowance: Allowance<PRIORITY_KEYS>,
}

impl Priorities {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// For a call that has none. It gets none if its member has too many.
    pub fn begin(&mut self, call: Call, member: MemberId, priority: Priority, until: Timestamp) {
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
    pub fn bar(&self, author: MemberId, part: &Part) -> bool {
        part.items.iter().any(|item| self.bar_item(item)) && !self.is_held_by(author, part)
    }

    /// Once an update has kept losing too, the record's turns are all needed, and no reader may take any.
    fn bar_item(&self, item: &Item) -> bool {
        let any = |name: &str, how| self.keys.get(name).is_some_and(|it| it.any(how));
        let key = item.key.as_str();
        match item.access() {
            Access::Read | Access::Add => false,
            Access::Write if any(key, Use::Update) => item.read.is_none(),
            Access::Write if item.read.is_none() && any(key, Use::Wait) => true,
            Access::Write => {
                any(key, Use::Read) || item.key.prefixes().any(|it| any(it, Use::Scan))
            }
        }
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
