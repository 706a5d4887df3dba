//! Many rows in one buffer.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use borsh::BorshSerialize;
use foldhash::quality::RandomState;

/// A row's key, and its value or `None` to delete it.
pub type RowChange<'a> = (&'a [u8], Option<&'a [u8]>);

/// Puts and deletes, end to end. One thread writes them and the store's reads and
/// frees them, which costs each far less than two allocations for every row would.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    bytes: Vec<u8>,
    places: Vec<Place>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Place {
    start: usize,
    key_bytes: u32,
    value_bytes: Option<u32>,
}

impl Place {
    fn row(self, bytes: &[u8]) -> RowChange<'_> {
        let (key, rest) = bytes[self.start..].split_at(self.key_bytes as usize);
        (key, self.value_bytes.map(|length| &rest[..length as usize]))
    }
}

impl Rows {
    pub fn with_capacity(rows: usize, bytes: usize) -> Rows {
        Rows { bytes: Vec::with_capacity(bytes), places: Vec::with_capacity(rows) }
    }

    pub fn push(&mut self, (key, value): RowChange<'_>) {
        self.push_with(&[key], value.map(|value| move |bytes: &mut Vec<u8>| bytes.extend(value)));
    }

    /// Adds a row whose key is in pieces, and whose value has yet to be encoded.
    pub(crate) fn encode(&mut self, key: &[&[u8]], value: Option<&impl BorshSerialize>) {
        let encode = |value, bytes: &mut Vec<u8>| {
            BorshSerialize::serialize(value, bytes).expect("encoding into memory cannot fail");
        };
        self.push_with(key, value.map(|value| move |bytes: &mut Vec<u8>| encode(value, bytes)));
    }

    fn push_with(&mut self, key: &[&[u8]], value: Option<impl FnOnce(&mut Vec<u8>)>) {
        let since = |start: usize, bytes: &[u8]| {
            u32::try_from(bytes.len() - start).expect("the size of a row is limited")
        };
        let start = self.bytes.len();
        key.iter().for_each(|piece| self.bytes.extend_from_slice(piece));
        let key_bytes = since(start, &self.bytes);
        let value_bytes = value.map(|write| {
            write(&mut self.bytes);
            since(start, &self.bytes) - key_bytes
        });
        self.places.push(Place { start, key_bytes, value_bytes });
    }

    /// Of its keys and values, with any that have been dropped.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = RowChange<'_>> + Clone {
        self.places.iter().map(|place| place.row(&self.bytes))
    }

    pub fn retain(&mut self, keeps: impl Fn(&[u8]) -> bool) {
        self.places.retain(|place| keeps(place.row(&self.bytes).0));
    }

    /// Puts them in the order of their keys, and keeps only the last for each.
    pub fn sorted(mut self) -> SortedRows {
        let key = |place: &Place| place.row(&self.bytes).0;
        if !self.places.is_sorted_by(|one, other| key(one) < key(other)) {
            self.places.reverse();
            self.places.sort_by_key(key);
            self.places.dedup_by_key(|place| key(place));
        }
        let hashes = self.iter().map(|(key, _)| SortedRows::hash_of(key)).collect();
        SortedRows { rows: self, hashes }
    }

    /// The rows from `key` on, if they are sorted.
    pub fn starting_at(&self, key: &[u8]) -> impl Iterator<Item = RowChange<'_>> + use<'_> {
        let first = self.places.partition_point(|place| place.row(&self.bytes).0 < key);
        self.places[first..].iter().map(|place| place.row(&self.bytes))
    }
}

/// Rows as a store queues them, so that it need not look at any: in the order of their keys, each of which comes once
/// and has been hashed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SortedRows {
    rows: Rows,
    hashes: Vec<u32>,
}

impl SortedRows {
    /// It differs from process to process.
    pub fn hash_of(key: &[u8]) -> u32 {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        HASHER.hash_one(key) as u32
    }

    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    pub fn hashes(&self) -> &[u32] {
        &self.hashes
    }
}
