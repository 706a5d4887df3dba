//! The last sealed write to each key, over the epochs that are in memory.
//!
//! A tree of so many keys costs a dozen reads of memory that has left the cache, for every write and every vote.
//! So keys are found by hash, and an epoch's are put in order only once someone scans.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Bound, RangeBounds};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use ledgerline_protocol::{Epoch, Key, KeyRange};

use super::key_map::widened;
use super::recent::LastWrite;

/// Where a key's last write is. It has some bits of the key's hash, so that the table can grow without the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Place {
    hash: u32,
    number: u32,
    epoch: Epoch,
}

struct Noted {
    key: Key,
    hash: u32,
    /// `None` once a later write has been noted.
    write: Option<LastWrite>,
}

/// One epoch's writes, as they came.
#[derive(Default)]
struct Run {
    noted: Vec<Noted>,
    order: RefCell<Order>,
}

/// The numbers of a run's records, in the order of their keys.
#[derive(Default)]
struct Order {
    numbers: Vec<u32>,
    /// How many of the run's writes it has been through.
    covered: usize,
}

impl Run {
    fn record(&self, number: u32) -> Option<(&Key, &LastWrite)> {
        let Noted { key, write, .. } = &self.noted[number as usize];
        Some((key, write.as_ref().filter(|it| it.is_put())?))
    }

    fn all_in(&self, range: &KeyRange, holds: &mut impl FnMut(&Key, &LastWrite) -> bool) -> bool {
        let Order { numbers, covered } = &mut *self.order.borrow_mut();
        let key = |number: &u32| self.noted[*number as usize].key.as_str();
        if *covered < self.noted.len() {
            let new = std::mem::replace(covered, self.noted.len()) as u32..self.noted.len() as u32;
            numbers.extend(new.filter(|it| self.record(*it).is_some()));
            // Each slice comes sorted, and the sort merges the stretches that it finds.
            numbers.sort_by_key(key);
        }
        let onward = (range.start(), Bound::Unbounded);
        let first = numbers.partition_point(|it| !RangeBounds::<str>::contains(&onward, key(it)));
        let count = numbers[first..].iter().take_while(|it| range.contains(key(it))).count();
        // A range can hold any number of deleted keys, so only one scan passes each.
        let outdated = numbers.extract_if(first..first + count, |it| self.record(*it).is_none());
        let count = count - outdated.count();
        let mut within = numbers[first..][..count].iter().filter_map(|it| self.record(*it));
        within.all(|(key, write)| holds(key, write))
    }
}

#[derive(Default)]
pub(super) struct LastWrites {
    runs: BTreeMap<Epoch, Run>,
    index: HashTable<Place>,
    hasher: RandomState,
}

fn noted(runs: &BTreeMap<Epoch, Run>, place: Place) -> &Noted {
    &runs[&place.epoch].noted[place.number as usize]
}

impl LastWrites {
    pub fn get(&self, key: &Key) -> Option<&LastWrite> {
        let hash = self.hasher.hash_one(key) as u32;
        let is_it = |it: &Place| it.hash == hash && noted(&self.runs, *it).key == *key;
        noted(&self.runs, *self.index.find(widened(hash), is_it)?).write.as_ref()
    }

    /// Keeps a write unless the key has a later one. A copy that begins again repeats earlier writes.
    pub fn insert(&mut self, key: Key, write: LastWrite) {
        let LastWrites { runs, index, hasher } = self;
        let (hash, epoch) = (hasher.hash_one(&key) as u32, write.epoch());
        let number = runs.get(&epoch).map_or(0, |run| run.noted.len()) as u32;
        let is_it = |it: &Place| it.hash == hash && noted(runs, *it).key == key;
        match index.entry(widened(hash), is_it, |it| widened(it.hash)) {
            Entry::Vacant(entry) => _ = entry.insert(Place { hash, number, epoch }),
            Entry::Occupied(mut entry) => {
                let old = entry.get_mut();
                let run = runs.get_mut(&old.epoch).expect("a place goes with its run");
                let kept = &mut run.noted[old.number as usize].write;
                if kept.take_if(|it| it.is_before(&write)).is_none() {
                    return;
                }
                *old = Place { hash, number, epoch };
            }
        }
        runs.entry(epoch).or_default().noted.push(Noted { key, hash, write: Some(write) });
    }

    /// Whether something `holds` of each record that was put in a range, and not deleted since.
    pub fn all_records_in(
        &self,
        range: &KeyRange,
        mut holds: impl FnMut(&Key, &LastWrite) -> bool,
    ) -> bool {
        self.runs.values().all(|run| run.all_in(range, &mut holds))
    }

    /// Forgets the keys that were last written through `epoch`, and returns their writes.
    pub fn take_through(&mut self, epoch: Epoch) -> impl Iterator<Item = (Key, LastWrite)> + use<> {
        let later = self.runs.split_off(&(epoch + 1));
        let runs = std::mem::replace(&mut self.runs, later);
        for (&epoch, run) in &runs {
            let lasts = run.noted.iter().zip(0..).filter(|(noted, _)| noted.write.is_some());
            for (&Noted { hash, .. }, number) in lasts {
                let found =
                    self.index.find_entry(widened(hash), |it| *it == Place { hash, number, epoch });
                found.expect("each last write has its place").remove();
            }
        }
        runs.into_values().flat_map(|run| run.noted).filter_map(|it| Some((it.key, it.write?)))
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.index.len()
    }
}

#[cfg(test)]
mod tests {
    use foldhash::quality::FixedState;
    use ledgerline_protocol::{Stamp, Timestamp};

    use super::*;
    use crate::state::schema::Written;

    /// Writes come late and twice, as a copy's do, and scans come between them.
    #[test]
    fn it_answers_as_a_sorted_map_would() {
        let (mut writes, mut model) = (LastWrites::default(), BTreeMap::<Key, LastWrite>::new());
        for step in 100..40_000_u64 {
            let draw = |what: u8, below: u64| FixedState::default().hash_one((step, what)) % below;
            let key = |what| Key::from(format!("t/{}/{}", draw(what, 3), draw(what + 1, 60)));
            let ts = step - draw(0, 100) * u64::from(draw(1, 4) == 0);
            let (stamp, epoch) = (Stamp { ts: Timestamp(ts), ..Stamp::default() }, Epoch(ts / 64));
            let written = match draw(2, 3) {
                0 => Written::Deleted,
                _ => Written::Put { by: 0, digest: None },
            };
            let write = LastWrite::new(epoch, &[stamp], &written);
            writes.insert(key(3), write);
            model.entry(key(3)).or_insert(write).follow(write);
            assert_eq!(writes.get(&key(5)), model.get(&key(5)));

            let prefix = KeyRange::prefix(format!("t/{}/", draw(7, 3)));
            let range = KeyRange { after: (draw(9, 2) == 0).then(|| key(7)), ..prefix };
            let mut found = BTreeMap::new();
            if step % 7 == 0 {
                assert!(
                    writes
                        .all_records_in(&range, |key, it| found.insert(key.clone(), *it).is_none())
                );
                let expected =
                    model.iter().filter(|(key, it)| it.is_put() && range.contains(key.as_str()));
                assert!(found.iter().eq(expected), "at step {step}");
            }
            if step % 200 == 0 {
                let taken = BTreeMap::from_iter(writes.take_through(epoch - 3));
                assert!(
                    taken.into_iter().eq(model.extract_if(.., |_, it| it.epoch() <= epoch - 3))
                );
                assert_eq!(writes.len(), model.len());
            }
        }
    }
}
