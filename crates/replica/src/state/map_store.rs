//! A store for unit tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_protocol::Epoch;

use crate::io::{Change, Fetch, Scanned, Snapshot, Space, Store, StoreError, Visit};

/// It has only its newest state.
#[derive(Default)]
pub(crate) struct Map(pub BTreeMap<Vec<u8>, Vec<u8>>);

struct Copied(Map);

impl Snapshot for Copied {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(None, key)
    }

    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        self.0.scan(None, from, before, visit);
    }
}

impl Store for Map {
    fn get(&self, _: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).cloned()
    }

    fn scan(&self, _: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        let mut rows = self.0.range(from.to_vec()..).take_while(|(key, _)| ***key < *before);
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
    }

    fn scan_within(
        &self,
        at: Option<Epoch>,
        range: Range<&[u8]>,
        _: usize,
        visit: &mut Visit<'_>,
    ) -> Scanned {
        self.scan(at, range.start, range.end, visit);
        Scanned::default()
    }

    fn write(&mut self, batch: Vec<Change>) {
        for change in batch {
            if let Change::DeleteRange { from, before } = &change {
                self.0.retain(|key, _| key < from || key >= before);
            }
            for (key, value) in change.rows() {
                self.0.remove(key);
                self.0.extend(value.map(|value| (key.to_vec(), value.to_vec())));
            }
        }
    }

    fn fetch(&self, _: Vec<Vec<u8>>, _: usize) -> Fetch {
        Box::new(Vec::new)
    }

    fn is_cold(&self) -> bool {
        false
    }

    fn is_behind(&self) -> bool {
        false
    }

    fn space(&self) -> Space {
        Space::ENDLESS
    }

    fn durable(&self) -> Option<Epoch> {
        None
    }

    fn leave_seed(&mut self, _: ledgerline_protocol::ShardId, _: Epoch) -> bool {
        false
    }

    fn check(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn snapshot(&self, _: Option<Epoch>) -> Arc<dyn Snapshot> {
        Arc::new(Copied(Map(self.0.clone())))
    }

    fn pin(&mut self, _: Epoch) {}
    fn unpin(&mut self, _: Epoch) {}
    fn flush(&mut self) {}
}
