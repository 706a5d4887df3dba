//! Rebuilding a replica from its disk.

use std::sync::Arc;

use ledgerline_protocol::{MacKeys, Timestamp, Verifier, decode_stored};

use crate::record::{Name, Record, Standing};
use crate::replica::Stage;
use crate::{Effects, Replica, Store};

/// A replica that is reading its log.
pub struct Recovery<S>(Replica<S>);

impl<S: Store> Recovery<S> {
    /// The `seed` must be different at every start.
    pub fn new(mac_keys: Arc<MacKeys>, verifier: Verifier, store: S, seed: u64) -> Recovery<S> {
        let mut replica = Replica::new(mac_keys, verifier, store, seed);
        if let Some(seal) = replica.ledger.mark.seal.clone() {
            replica.keep_seal(seal);
        }
        Recovery(replica)
    }

    /// Sets how much its transactions may take in memory before old ones are moved to the store.
    pub fn spill_beyond(&mut self, bytes: usize) {
        self.0.spill_beyond_bytes = bytes;
    }

    /// Has it vote on and ack closed transactions behind its fence, if the fence is earlier than
    /// `time`. It may contradict what it has forgotten, and so is its shard's one fault for those.
    pub fn waive_fence_before(&mut self, time: Timestamp) {
        self.0.waived_before = time;
    }

    /// Takes the log's next record. Sealed epochs go to the store on the way, so that a log of any
    /// length fits in memory.
    pub fn replay(&mut self, record: &[u8]) {
        let replica = &mut self.0;
        match decode_stored(record) {
            Err(_) => self.log_is_damaged(),
            Ok(Record::Transaction { name, part, fact }) => {
                let header = match name {
                    Name::Header(header) => Some(header),
                    Name::Stamp(stamp) => replica.find(stamp).map(|known| known.header.clone()),
                };
                if let Some(header) = header
                    && replica.epoch_of(header.stamp()) > replica.ledger.applied()
                {
                    if let Some(part) = part {
                        replica.keep_part(&header, part);
                        replica.find_or_add(&header).part_logged = true;
                    }
                    replica.absorb(&header, fact);
                }
            }
            Ok(Record::Sealed(seal)) => replica.keep_seal(seal),
            Ok(Record::Standing(logged)) => {
                // The store, or a seal earlier in the log, may already have shown us more.
                let Standing { closed, sealed, .. } = *replica.standing();
                let (closed, sealed) = (closed.max(logged.closed), sealed.max(logged.sealed));
                *replica.standing_mut() = Standing { closed, sealed, ..*logged };
                while replica.apply_next() || replica.spill() {}
            }
        }
    }

    /// The log cannot be trusted, so the replica will rejoin as one with a stale disk.
    pub fn log_is_damaged(&mut self) {
        if let Stage::Starting(starting) = &mut self.0.stage {
            starting.log_is_damaged = true;
        }
    }

    pub fn start(self, now: Timestamp) -> Replica<S> {
        let mut replica = self.0;
        replica.now = now;
        replica.effects = Effects::default();
        replica.due.clear();
        replica
    }
}
