//! One alarm for each entry without a verdict. Nearly none is ever needed, so none is ever cancelled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ledgerline_protocol::{Stamp, Timestamp};

use crate::context::Context;
use crate::table::{Entry, Handle, Table};

/// The stamp finds an entry that has been spilled since, and has the oldest go first.
type Alarm = (Timestamp, Stamp, Handle);

#[derive(Default)]
pub(super) struct Alarms(BinaryHeap<Reverse<Alarm>>);

fn is_set_for(entry: &Entry, at: Timestamp) -> bool {
    entry.talk.wakes_at == Some(at) && entry.state().verdict().is_none()
}

impl Alarms {
    /// Sets an entry's alarm, unless it is set for sooner.
    pub fn set(&mut self, table: &mut Table, handle: Handle, at: Timestamp) {
        let entry = &mut table[handle];
        if entry.talk.wakes_at.is_none_or(|set| at < set) {
            entry.talk.wakes_at = Some(at);
            self.0.push(Reverse((at, entry.stamp, handle)));
        }
    }

    pub fn next(&mut self, table: &Table) -> Timestamp {
        while let Some(&Reverse((at, _, handle))) = self.0.peek() {
            if table.live(handle).is_none_or(|entry| is_set_for(entry, at)) {
                return at;
            }
            self.0.pop();
        }
        Timestamp::NEVER
    }

    pub fn next_due(&mut self, cx: &mut Context, table: &mut Table) -> Option<Handle> {
        while self.next(table) <= cx.now {
            let Reverse((at, stamp, _)) = self.0.pop()?;
            if let Some(handle) = table.load(cx, stamp).filter(|it| is_set_for(&table[*it], at)) {
                table[handle].talk.wakes_at = None;
                return Some(handle);
            }
        }
        None
    }
}
