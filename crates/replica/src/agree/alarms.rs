//! One alarm for each entry without a verdict. Nearly none is ever needed, so none is cancelled by itself.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use ledgerline_protocol::{Stamp, Timestamp};

use crate::context::Context;
use crate::table::{Handle, Table};

/// The stamp has the oldest go first, and finds an entry that was spilled, which has no handle.
type Alarm = (Timestamp, Stamp, Option<Handle>);

#[derive(Default)]
pub(super) struct Alarms {
    /// Entries' first alarms, which nearly all come in the order of their times.
    firsts: VecDeque<Alarm>,
    /// The others.
    heap: BinaryHeap<Reverse<Alarm>>,
    /// How many have been set since the last sweep.
    unswept: usize,
}

fn is_needed(table: &Table, &(at, _, handle): &Alarm) -> bool {
    handle.is_none_or(|handle| table.live(handle).is_some_and(|entry| entry.alarm() == Some(at)))
}

/// `None` if the entry's alarm is set for sooner.
fn bring_forward(table: &mut Table, handle: Handle, at: Timestamp) -> Option<Alarm> {
    let entry = &mut table[handle];
    entry.talk.wakes_at.is_none_or(|set| at < set).then(|| {
        entry.talk.wakes_at = Some(at);
        (at, entry.stamp, Some(handle))
    })
}

impl Alarms {
    /// Sets an entry's alarm, unless it is set for sooner.
    pub fn set(&mut self, table: &mut Table, handle: Handle, at: Timestamp) {
        if let Some(alarm) = bring_forward(table, handle, at) {
            self.heap.push(Reverse(alarm));
            self.unswept += 1;
        }
    }

    /// The same, for one wait after the entry was first heard of.
    pub fn set_first(&mut self, table: &mut Table, handle: Handle, at: Timestamp) {
        match self.firsts.back().is_none_or(|last| last.0 <= at) {
            true => self.firsts.extend(bring_forward(table, handle, at)),
            false => self.set(table, handle, at),
        }
    }

    /// Keeps the alarms of the entries that have been spilled since the last call.
    pub fn keep_spilled(&mut self, table: &mut Table) {
        let spilled = table.spilled_alarms.drain(..);
        self.heap.extend(spilled.map(|(at, stamp)| Reverse((at, stamp, None))));
    }

    /// Drops those that are not needed, once half are new. That costs far less than to take each from the heap.
    pub fn sweep(&mut self, table: &Table) {
        if 2 * self.unswept > self.heap.len() {
            self.heap.retain(|Reverse(alarm)| is_needed(table, alarm));
            self.unswept = 0;
        }
    }

    pub fn next(&mut self, table: &Table) -> Timestamp {
        while self.firsts.pop_front_if(|alarm| !is_needed(table, alarm)).is_some() {}
        while self.heap.peek().is_some_and(|Reverse(alarm)| !is_needed(table, alarm)) {
            self.heap.pop();
        }
        let nexts = self.firsts.front().into_iter().chain(self.heap.peek().map(|it| &it.0));
        nexts.map(|alarm| alarm.0).min().unwrap_or(Timestamp::NEVER)
    }

    pub fn next_due(&mut self, cx: &mut Context, table: &mut Table) -> Option<Handle> {
        while let next = self.next(table)
            && next <= cx.now
        {
            let first = self.firsts.pop_front_if(|alarm| alarm.0 == next);
            let (at, stamp, _) = first.or_else(|| self.heap.pop().map(|it| it.0))?;
            if let Some(handle) = table.load(cx, stamp).filter(|it| table[*it].alarm() == Some(at))
            {
                table[handle].talk.wakes_at = None;
                return Some(handle);
            }
        }
        None
    }
}
