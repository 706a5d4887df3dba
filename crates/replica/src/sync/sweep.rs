//! Deleting the rows that a split has given to another shard.
//!
//! Nothing shows such a row, so each replica goes at its own pace. It waits until the split's own epoch is pruned.
//! By then the other half has sealed that epoch, and so has the rows for good.

use std::ops::ControlFlow;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Owned, Party, Timestamp};

use super::Syncer;
use crate::context::{Context, Finding, Strays};
use crate::io::{Change, Event, ROW_WORK_BYTES, Snapshot};
use crate::state::schema::{self, DATA, SWEEP};

/// A terabyte takes 14 hours.
const STRIDE_BYTES: usize = 1 << 20;
const STRIDE_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Sweep {
    /// It is never while a stride is under way.
    next_at: Timestamp,
    /// The last split that is known to need no more.
    done: Epoch,
}

fn stride(snapshot: &dyn Snapshot, owned: Owned, split: Epoch, from: &[u8]) -> (Finding, usize) {
    let (mut rows, mut next, mut work_bytes) = (Vec::new(), schema::end(DATA), 0);
    snapshot.scan(from, &schema::end(DATA), &mut |row, value| {
        if work_bytes >= STRIDE_BYTES {
            next = row.to_vec();
            return ControlFlow::Break(());
        }
        work_bytes += ROW_WORK_BYTES + value.len();
        rows.extend(schema::is_stray(row, owned).then(|| row.to_vec()));
        ControlFlow::Continue(())
    });
    (Finding::Strays(Strays { split, rows, next }), work_bytes)
}

impl Syncer {
    pub fn sweep(&mut self, cx: &mut Context) {
        let (shard, pruned) = (cx.me.shard, cx.ledger.metadata().oldest - 1);
        let split = cx.charter.placing_in(pruned).last_split(shard);
        let Some(split) = split.filter(|it| *it > self.sweep.done) else { return };
        if cx.now < self.sweep.next_at || cx.poll_store_is_behind() {
            return;
        }
        let cursor = cx.ledger.get::<(Epoch, Vec<u8>)>(None, &schema::start(SWEEP));
        let from = cursor.filter(|it| it.0 == split).map_or(schema::start(DATA), |it| it.1);
        if from == schema::end(DATA) {
            self.sweep.done = split;
            return;
        }
        let chain = cx.charter.clone();
        let read = move |it: &dyn Snapshot| stride(it, chain.owned_in(split, shard), split, &from);
        if cx.read_in_background(Party::Replica(cx.me), cx.ledger.applied(), read).is_ok() {
            self.sweep.next_at = Timestamp::NEVER;
        }
    }

    pub fn on_strays(&mut self, cx: &mut Context, Strays { split, rows, next }: Strays) {
        if next == schema::end(DATA) {
            cx.events.note(Event::Swept);
        }
        let cursor = schema::put(schema::start(SWEEP), &(split, next));
        let deletes = rows.into_iter().map(|key| Change::Delete { key });
        cx.ledger.write_swept(split, deletes.chain([cursor]).collect());
        self.sweep.next_at = cx.now + STRIDE_EVERY;
    }
}
