//! A list of keys that several threads read together.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

type Rows = Vec<(usize, Option<Vec<u8>>)>;

#[derive(Default)]
pub struct Fetching {
    keys: Vec<Vec<u8>>,
    room_bytes: usize,
    next: AtomicUsize,
    bytes: AtomicUsize,
    rows: Mutex<Rows>,
}

impl Fetching {
    pub fn new(keys: Vec<Vec<u8>>, room_bytes: usize) -> Fetching {
        Fetching { keys, room_bytes, ..Fetching::default() }
    }

    /// Takes keys until there are none left, or no room.
    pub fn read_with(&self, get: impl Fn(&[u8]) -> Option<Vec<u8>>) {
        let mut rows = Vec::new();
        while self.bytes.load(Relaxed) < self.room_bytes
            && let place = self.next.fetch_add(1, Relaxed)
            && let Some(key) = self.keys.get(place)
        {
            let row = get(key);
            self.bytes.fetch_add(row.as_ref().map_or(0, Vec::len), Relaxed);
            rows.push((place, row));
        }
        self.rows.lock().unwrap_or_else(PoisonError::into_inner).append(&mut rows);
    }

    pub fn finish(self) -> Rows {
        self.rows.into_inner().unwrap_or_else(PoisonError::into_inner)
    }
}
