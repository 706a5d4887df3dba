//! One alarm for each entry without a verdict. Nearly none is ever needed, so none is cancelled by itself.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ledgerline_protocol::{Stamp, Timestamp};

use crate::context::Context;
use crate::table::{Entry, Handle, Table};

/// The stamp finds an entry that has been spilled since, and has the oldest go first.
type Alarm = (Timestamp, Stamp, Handle);

#[derive(Default)]
pub(super) struct Alarms {
    heap: BinaryHeap<Reverse<Alarm>>,
    /// How many have been set since the last sweep.
    unswept: usize,
}

fn is_set_for(entry: &Entry, at: Timestamp) -> bool {
    entry.talk.wakes_at == Some(at) && entry.state().verdict().is_none()
}

fn is_needed(table: &Table, &(at, _, handle): &Alarm) -> bool {
    table.live(handle).is_none_or(|entry| is_set_for(entry, at))
}

impl Alarms {
    /// Sets an entry's alarm, unless it is set for sooner.
    pub fn set(&mut self, table: &mut Table, handle: Handle, at: Timestamp) {
        let entry = &mut table[handle];
        if entry.talk.wakes_at.is_none_or(|set| at < set) {
            entry.talk.wakes_at = Some(at);
            self.heap.push(Reverse((at, entry.stamp, handle)));
            self.unswept += 1;
        }
    }

    /// Drops those that are not needed, once half are new. That costs far less than to take each from the heap.
    pub fn sweep(&mut self, table: &Table) {
        if 2 * self.unswept > self.heap.len() {
            self.heap.retain(|Reverse(alarm)| is_needed(table, alarm));
            self.unswept = 0;
        }
    }

    pub fn next(&mut self, table: &Table) -> Timestamp {
        while let Some(Reverse(alarm)) = self.heap.peek() {
            if is_needed(table, alarm) {
                return alarm.0;
            }
            self.heap.pop();
        }
        Timestamp::NEVER
    }

    pub fn next_due(&mut self, cx: &mut Context, table: &mut Table) -> Option<Handle> {
        while self.next(table) <= cx.now {
            let Reverse((at, stamp, _)) = self.heap.pop()?;
            if let Some(handle) = table.load(cx, stamp).filter(|it| is_set_for(&table[*it], at)) {
                table[handle].talk.wakes_at = None;
                return Some(handle);
            }
        }
        None
    }
}
