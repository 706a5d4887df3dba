//! Rebuilding a replica from its disk.

use std::sync::Arc;

use ledgerline_protocol::{Levels, MacKeys, Timestamp, Verifier, decode_stored};

use super::{Laps, Replica};
use crate::admit::Stopwatch;
use crate::context::Context;
use crate::io::{Effects, Store, WalRecord};
use crate::safety::revival::RevivalMark;

/// A hand-over leaves any number of records between two hard states. So what may be is spilled after so many bytes too.
const STRIDE_BYTES: usize = 1 << 20;

/// A replica that is reading its log, and how much it has read of the stride.
pub struct Recovery<S>(Replica<S>, usize);

impl<S: Store> Recovery<S> {
    /// The `seed` must be different at every start.
    pub fn new(mac_keys: Arc<MacKeys>, verifier: Verifier, store: S, seed: u64) -> Recovery<S> {
        let mut replica = Replica::new(Context::new(mac_keys, verifier, store, seed), seed);
        if let Some(seal) = replica.cx.ledger.metadata().seal.clone() {
            if !replica.cx.is_of_our_line(&seal) {
                replica.cx.ledger.condemn("its last seal is another shard's");
            }
            replica.epochs.keep_seal(&mut replica.cx, &mut replica.table, seal);
        }
        Recovery(replica, 0)
    }

    /// Has it measure what each party's work takes, and end a tick that runs long.
    pub fn time_with(&mut self, stopwatch: Stopwatch) {
        self.0.cx.meter.time_with(stopwatch);
    }

    /// Has it say when each stage of a step has ended, for a profile.
    pub fn profile_with(&mut self, laps: Laps) {
        self.0.laps = Some(laps);
    }

    /// Has it play a build that speaks these levels. The driver must not start one that lacks its chain's.
    pub fn speak(&mut self, levels: Levels) {
        self.0.cx.levels = levels;
    }

    /// Sizes all its rooms and caches by the machine's memory. Without this they are the least.
    pub fn size_for(&mut self, memory_bytes: usize) {
        self.0.cx.policy.size_for(memory_bytes);
        self.0.cx.ledger.size_for(memory_bytes);
    }

    /// Has old transactions moved to the store whenever seals are held up, and not only once memory is short.
    pub fn spill_eagerly(&mut self) {
        self.0.table.spill_eagerly();
    }

    /// Has it panic wherever the fast path of a vote says yes, and the exact rules would not. That undoes the fast
    /// path's gain, so it is for tests. If its table of keys `collides`, that goes by digests of only 8 bits.
    pub fn cross_check_votes(&mut self, collides: bool) {
        self.0.cx.ledger.doubt_surveys(collides);
    }

    /// Takes the log's next record. Sealed epochs go to the store on the way, so that a log of any
    /// length fits in memory.
    pub fn replay(&mut self, record: &[u8]) {
        let Replica { cx, table, epochs, .. } = &mut self.0;
        match decode_stored(record) {
            Err(_) => self.log_is_damaged(),
            Ok(WalRecord::Transaction { name, part, fact, cited }) => {
                if !table.replay(cx, name, part, fact, cited) {
                    self.log_is_damaged();
                }
            }
            Ok(WalRecord::Batch { number, seat, batch }) => table.replay_batch(number, seat, batch),
            Ok(WalRecord::Sealed(seal)) => epochs.keep_seal(cx, table, seal),
            Ok(WalRecord::Frozen(member, revocation)) => cx.replay_revocation(member, revocation),
            Ok(WalRecord::HardState(logged)) => {
                cx.gate.replay(*logged);
                while epochs.apply_next(cx, table) || cx.jobs.run_now() || table.spill(cx) {}
            }
        }
        self.1 += record.len();
        if self.1 >= STRIDE_BYTES {
            let Recovery(Replica { cx, table, epochs, .. }, read_bytes) = self;
            epochs.close_due(cx, table);
            while table.spill(cx) {}
            *read_bytes = 0;
        }
    }

    /// The log cannot be trusted, so the replica will rejoin as one with a stale disk.
    pub fn log_is_damaged(&mut self) {
        self.0.lifecycle.note_damaged_log();
    }

    /// Its disk holds the files of a damaged log or store, whose room it may need. See [`Replica::can_be_refilled`].
    pub fn keeps_damaged_files(&mut self) {
        self.0.syncer.note_remains();
    }

    /// Lets this start go by its operator's mark.
    pub fn revive(&mut self, mark: RevivalMark) {
        self.0.lifecycle.revive(&mut self.0.cx, mark);
    }

    pub fn start(self, now: Timestamp) -> Replica<S> {
        let mut replica = self.0;
        (replica.cx.now, replica.cx.effects) = (now, Effects::default());
        replica.cx.marks.mark_all(replica.cx.gate.hard_state().marked_through);
        if !replica.table.end_replay(&replica.cx) {
            replica.lifecycle.note_damaged_log();
        }
        replica.lifecycle.begin(&mut replica.cx, &mut replica.table, &mut replica.epochs);
        replica
    }
}
