//! A store for unit tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_protocol::Epoch;
use parking_lot::{Mutex, MutexGuard};

use super::schema;
use crate::io::{Change, Newest, Scanned, Snapshot, Space, Store, StoreError, Visit};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// It has only its newest state.
#[derive(Default)]
pub(crate) struct Map(Arc<Mutex<Rows>>);

impl Map {
    pub fn rows(&self) -> MutexGuard<'_, Rows> {
        self.0.lock()
    }
}

struct Handle(Map);

impl Newest for Handle {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(None, key)
    }

    fn lacks(&self, _: &[u8]) -> bool {
        false
    }

    fn is_cold(&self) -> bool {
        false
    }
}

impl Snapshot for Handle {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(None, key)
    }

    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        self.0.scan(None, from, before, visit);
    }

    fn scan_counting(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) -> usize {
        self.scan(from, before, visit);
        0
    }

    fn scan_within(&self, range: Range<&[u8]>, most: usize, visit: &mut Visit<'_>) -> Scanned {
        self.0.scan_within(None, range, most, visit)
    }
}

impl Store for Map {
    fn get(&self, _: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>> {
        self.rows().get(key).cloned()
    }

    fn scan(&self, _: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        let mut rest = from.to_vec();
        // The visitor may read the store too.
        let next = |rest: Vec<u8>| {
            self.rows().range(rest..).next().map(|(key, value)| (key.clone(), value.clone()))
        };
        while let Some((key, value)) = next(rest).filter(|(key, _)| **key < *before)
            && visit(&key, &value).is_continue()
        {
            rest = schema::just_after(&key);
        }
    }

    fn newest(&self) -> Arc<dyn Newest> {
        Arc::new(Handle(Map(self.0.clone())))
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
                self.rows().retain(|key, _| key < from || key >= before);
            }
            for (key, value) in change.rows() {
                self.rows().remove(key);
                self.rows().extend(value.map(|value| (key.to_vec(), value.to_vec())));
            }
        }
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

    fn leave_seed(&mut self, _: ledgerline_protocol::ShardId, _: Epoch, _: bool) -> bool {
        false
    }

    fn check(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn snapshot(&self, _: Option<Epoch>) -> Arc<dyn Snapshot> {
        Arc::new(Handle(Map(Arc::new(self.rows().clone().into()))))
    }

    fn pin(&mut self, _: Epoch) {}
    fn unpin(&mut self, _: Epoch) {}
    fn flush(&mut self) {}
}
