//! Where a commit lies, in memory, in the spill or in the store's data, changes no answer.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use ledgerline_protocol::{
    Contents, Entry, Item, Key, KeyRange, Part, Scan, Timestamp, Version, Write,
};

use super::rows::write_rows;
use super::*;
use crate::io::{Change, Rows};
use crate::state::map_store::Map;
use crate::state::schema::{self, Stored};
use crate::state::{Handle, Ledger, Reach};

/// Some begin as others do.
const RECORDS: [&str; 5] = ["a/1/1", "a/1/10", "a/1/2", "a/10/1", "a/2/1"];
const PREFIXES: [&str; 3] = ["a/", "a/1/", "a/10/"];
const COUNTERS: [&str; 2] = ["c/1", "c/10"];

fn range(draw: u64) -> KeyRange {
    let bound = |draw: u64| RECORDS.get(draw as usize % 12).map(|key| Key::from(*key));
    let prefix = PREFIXES[draw as usize % PREFIXES.len()].into();
    KeyRange { prefix, after: bound(draw >> 8), through: bound(draw >> 16) }
}

fn part(draw: u64) -> Arc<Part> {
    let item = |(key, place): (&str, u64)| {
        let (read, is_counter) = (Some(Version::Absent), COUNTERS.contains(&key));
        let add = Some(Write::Add(draw as i16 as i64));
        let (read, write) = match (draw >> (5 * place) & 31, is_counter) {
            (0, _) => (read, None),
            (1, true) => (read, add),
            (2..12, true) => (None, add),
            (1, false) => (read, Some(Write::Delete)),
            (2, false) => (None, Some(Write::Put(draw.to_le_bytes().into()))),
            (3, false) => (None, Some(Write::Put((draw ^ place).to_le_bytes().repeat(40).into()))),
            _ => return None,
        };
        Some(Item::new(key, read, write))
    };
    let items = RECORDS.into_iter().chain(COUNTERS).zip(0..).filter_map(item).collect();
    let scan = |draw| Scan { range: range(draw), version: Default::default() };
    let scans = [draw >> 36, draw >> 39].map(scan).into_iter().filter(|_| draw >> 61 == 0);
    Arc::new(Part::new(Contents { items, scans: scans.collect(), ..Contents::default() }))
}

fn stamp(ts: u64) -> Stamp {
    Stamp { ts: Timestamp(ts), ..Stamp::default() }
}

struct Model {
    ledger: Ledger<Map>,
    /// Each with its lock, unless it is spilled.
    unsealed: BTreeMap<Stamp, (Arc<Part>, Option<Handle>)>,
    sealed: BTreeMap<Key, Stored>,
    sealed_through: u64,
}

impl Model {
    fn commit(&mut self, stamp: Stamp, part: Arc<Part>) {
        self.ledger.note_commit(stamp, &part);
        let mut handle = Handle::default();
        self.ledger.locks_mut().change(
            stamp,
            (&part, None),
            &mut handle,
            Lock::None,
            Lock::Committed,
        );
        self.unsealed.insert(stamp, (part, Some(handle)));
    }

    /// Spills a commit, or brings it back.
    fn shift(&mut self, stamp: Stamp) {
        let (ledger, (part, lock)) = (&mut self.ledger, self.unsealed.get_mut(&stamp).unwrap());
        let rows = write_rows(stamp, part);
        if let Some(mut handle) = lock.take() {
            ledger.locks_mut().change(
                stamp,
                (part, None),
                &mut handle,
                Lock::Committed,
                Lock::None,
            );
            part.writes().for_each(|(key, _)| ledger.note_spilled_write(key));
            ledger.write_spilled(Epoch(1), &rows.collect());
        } else {
            ledger.delete_scratch(&rows.collect());
            let handle = lock.insert(Handle::default());
            ledger.locks_mut().change(stamp, (part, None), handle, Lock::None, Lock::Committed);
        }
    }

    fn seal_oldest(&mut self) {
        let Some((&stamp, (_, lock))) = self.unsealed.first_key_value() else { return };
        if lock.is_none() {
            self.shift(stamp);
        }
        let ((part, lock), mut rows) = (self.unsealed.remove(&stamp).unwrap(), Rows::default());
        for (key, write) in part.writes() {
            let stored = Stored::after(self.sealed.remove(key), stamp, write);
            schema::push_data(&mut rows, key, stored.as_ref());
            self.sealed.extend(stored.map(|stored| (key.clone(), stored)));
        }
        self.ledger.write(vec![Change::Rows(rows)]);
        let locks = self.ledger.locks_mut();
        locks.change(stamp, (&part, None), &mut lock.unwrap(), Lock::Committed, Lock::None);
        if self.spilled().next().is_none() {
            self.ledger.clear_spill();
        }
        self.sealed_through = stamp.ts.0;
    }

    fn spilled(&self) -> impl Iterator<Item = (Stamp, &Arc<Part>)> {
        let spilled = self.unsealed.iter().filter(|(_, (_, lock))| lock.is_none());
        spilled.map(|(stamp, (part, _))| (*stamp, part))
    }

    fn entry(&self, key: &Key, time: Timestamp) -> Entry {
        let due = self.unsealed.iter().filter(|(stamp, _)| stamp.ts <= time);
        let writes = due.filter_map(|(it, (part, _))| Some((*it, part.item(key)?.write.clone()?)));
        let stored = Stored::after_all(self.sealed.get(key).cloned(), &Vec::from_iter(writes));
        stored.map_or(Entry::Absent, Entry::from)
    }

    fn assert_reads(&self, draw: u64) {
        let key = COUNTERS[draw as usize % COUNTERS.len()].into();
        let time = Timestamp(self.sealed_through + (draw >> 32) % 2_000);
        assert_eq!(self.ledger.counter_at(&key, time), self.entry(&key, time));
        assert_eq!(self.ledger.entry(None, &key), self.entry(&key, Timestamp::NEVER));

        let range = range(draw);
        let keys = RECORDS.into_iter().filter(|key| range.contains(key)).map(Key::from);
        let entries = keys.map(|key| self.entry(&key, Timestamp::NEVER));
        let page = self.ledger.scan(
            None,
            (&range, ledgerline_protocol::Owned::ALL),
            RECORDS.len(),
            Reach::USUAL,
        );
        let Ok(ledgerline_protocol::Answer::Rows { rows, .. }) = page else { panic!("{page:?}") };
        let found = rows.into_iter().map(|it| Entry::Record { stamp: it.stamp, value: it.value });
        assert!(found.eq(entries.filter(|entry| *entry != Entry::Absent)));
    }
}

#[test]
fn commits_that_come_late_and_are_spilled_and_sealed_read_as_they_would_from_a_list() {
    let (unsealed, sealed, sealed_through) = Default::default();
    let ledger = Ledger::open(Map::default(), 0);
    let mut model = Model { ledger, unsealed, sealed, sealed_through };
    for step in 0..100_000_u64 {
        let draw = |what: u8| FixedState::default().hash_one((step, what));
        let any = stamp(model.sealed_through + 1 + draw(0) % 2_000);
        let next = model.unsealed.range(any..).next().map(|(stamp, _)| *stamp);
        match (draw(1) % 8, next) {
            (0..3, _) if next != Some(any) => model.commit(any, part(draw(2))),
            (3..6, Some(next)) => model.shift(next),
            _ if model.unsealed.len() as u64 > step / 100 % 30 => {
                (0..2).for_each(|_| model.seal_oldest());
            }
            _ => {}
        }
        model.assert_reads(draw(3));
    }
    assert_eq!(model.ledger.check(), Ok(()));
}
