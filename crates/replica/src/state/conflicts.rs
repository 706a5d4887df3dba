//! Who has a lock on which keys, for voting rules 4 and 5, and what the committed ones wrote there.

use ledgerline_protocol::{Access, Item, Key, Part, Scan, Stamp, Version, Write};

use super::holders::OnKey;
use super::key_table::KeyTable;
use super::ranges::Reach;
use super::unsealed::Unsealed;
use crate::io::ROW_WORK_BYTES;
use crate::safety::vote_rules::Lock;

/// What it costs to pass one lock in a range, or on a range, in bytes of reading.
const LOCK_WORK_BYTES: usize = 16;

/// The operator's list of contended keys is not worth a search through more of a part's items.
const ITEMS_SEARCHED: usize = 64;

/// A committed lock may be given up once its epoch is closed, because rule 2 then refuses
/// everything that it would have.
impl KeyTable {
    /// The committed writes to `key` that are in memory, newest first.
    pub fn writes(&self, key: &Key) -> impl Iterator<Item = (Stamp, &Write)> {
        self.on(key).into_iter().flat_map(OnKey::writes)
    }

    /// Whether the ranges of one request hold too many locks to go through. It stops at that many.
    pub fn crowd(&self, scans: &[Scan], reach: Reach) -> bool {
        let mut keys = scans.iter().flat_map(|scan| self.written_in(&scan.range));
        let add = |sum: usize, key| {
            self.work_bytes.update(|work| work + ROW_WORK_BYTES);
            let locks = self.on(key).map_or(0, |on| on.count(Access::Read)).max(1);
            Some(sum + locks).filter(|sum| *sum <= reach.locks)
        };
        keys.try_fold(0, add).is_none()
    }

    /// Visits every undecided lock that conflicts with a part, its own included, and the newest
    /// committed one of each kind on each key.
    pub fn conflicts(&self, part: &Part, mut visit: impl FnMut(Stamp, Access, Lock)) {
        self.conflicts_on_keys(part, &mut visit);
        self.conflicts_by_ranges(part, visit);
    }

    /// The first key at which a part meets a rival: one that is undecided, is later, or has replaced what it read.
    pub fn contended<'a>(&self, stamp: Stamp, part: &'a Part) -> Option<&'a Key> {
        let meets_rival = |item: &&Item| {
            let (mut has_met, Some(on)) = (false, self.on(&item.key)) else { return false };
            on.conflicts(item.access(), &mut |other, access, lock| {
                let was_seen = |read| matches!(read, Version::Written(it) if it >= other);
                let is_past = lock == Lock::Committed
                    && other < stamp
                    && (access == Access::Read || item.read.is_none_or(was_seen));
                has_met |= other != stamp && !is_past;
            });
            has_met
        };
        part.items.iter().take(ITEMS_SEARCHED).find(meets_rival).map(|item| &item.key)
    }

    /// Those on its own keys.
    pub fn conflicts_on_keys(&self, part: &Part, mut visit: impl FnMut(Stamp, Access, Lock)) {
        for item in &part.items {
            self.on(&item.key).inspect(|on| on.conflicts(item.access(), &mut visit));
        }
    }

    /// Those on the keys in its ranges, and on the ranges around its writes.
    pub fn conflicts_by_ranges(&self, part: &Part, mut visit: impl FnMut(Stamp, Access, Lock)) {
        for scan in &part.scans {
            // Adding its lock, and giving it up, passes all the others with its prefix.
            self.pass(self.ranges.get(&scan.range.prefix).map_or(0, Vec::len));
            let within = self.written_in(&scan.range).inspect(|_| self.pass(1));
            for on in within.filter_map(|key| self.on(key)) {
                self.pass(on.count(Access::Read));
                on.conflicts(Access::Read, &mut visit);
            }
        }
        if !self.ranges.is_empty() {
            self.covering(part, |other, lock| visit(other, Access::Read, lock));
        }
    }

    /// Visits the locks on ranges that hold any of a part's writes. It passes each lock once, however
    /// many keys the part writes.
    fn covering(&self, part: &Part, mut visit: impl FnMut(Stamp, Lock)) {
        let mut written = Vec::new();
        for (key, _) in part.writes() {
            let locked = key.prefixes().filter(|prefix| self.ranges.contains_key(*prefix));
            written.extend(locked.map(|prefix| (prefix, key)));
        }
        written.sort_unstable();
        for keys in written.chunk_by(|one, next| one.0 == next.0) {
            for (range, other, lock) in &self.ranges[keys[0].0] {
                self.pass(1);
                let first = keys.partition_point(|(_, key)| Some(*key) <= range.after.as_ref());
                if keys.get(first).is_some_and(|(_, key)| range.contains(key.as_str())) {
                    visit(*other, *lock);
                }
            }
        }
    }

    /// How many of those are undecided, and on keys that several parts use. It visits none.
    pub fn count(&self, part: &Part) -> usize {
        part.items.iter().filter_map(|item| Some(self.on(&item.key)?.count(item.access()))).sum()
    }

    fn pass(&self, locks: usize) {
        self.work_bytes.update(|work| work + locks * LOCK_WORK_BYTES);
    }

    /// What looking for obstacles has cost since the last call, so that someone pays for it.
    pub fn take_work_bytes(&self) -> usize {
        self.work_bytes.take()
    }

    /// A prepared transaction that would change `key` in this way.
    pub fn prepared(&self, key: &Key, access: Access) -> Option<Stamp> {
        let mut undecided = self.on(key)?.undecided(access);
        undecided.find(|(_, lock)| *lock == Lock::Prepared).map(|(stamp, _)| stamp)
    }

    /// Whether `key` has a write that is not sealed yet.
    pub fn is_busy(&self, key: &Key) -> bool {
        self.changes(key).next().is_some()
    }

    /// The undecided transactions that would change `key`, and the newest that has.
    pub fn changes<'a>(&'a self, key: &Key) -> impl Iterator<Item = (Stamp, Lock)> {
        let on_key = |on: OnKey<'a>| {
            let committed = on.writes().next().map(|(stamp, _)| (stamp, Lock::Committed));
            on.undecided(Access::Add).chain(on.undecided(Access::Write)).chain(committed)
        };
        self.pass(1);
        self.on(key).map(on_key).into_iter().flatten().inspect(|_| self.pass(1))
    }

    /// Only a key that several parts use has one.
    pub(super) fn unsealed(&self, key: &Key) -> Option<&Unsealed> {
        self.on(key)?.unsealed()
    }

    /// The last in line of the undecided transactions that would write `key`.
    pub fn last_writer(&self, key: &Key) -> Option<Stamp> {
        self.on(key)?.undecided(Access::Write).map(|(stamp, _)| stamp).max()
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;
    use std::sync::Arc;

    use foldhash::quality::FixedState;
    use ledgerline_protocol::{Contents, Item, KeyRange, Timestamp, Version};

    use super::*;
    use crate::safety::vote_rules::obstacle;
    use crate::state::Handle;

    const KEYS: [&str; 8] = ["a/0", "a/1", "a/2", "a/3", "a/4", "a/5", "a/6", "a/7"];

    fn part(draw: u64) -> Arc<Part> {
        let item = |(key, place): (&str, u64)| match draw >> (4 * place) & 15 {
            0 => Some(Item::new(key, Some(Version::Absent), None)),
            1 => Some(Item::new(key, None, Some(Write::Add(draw as i64)))),
            2 => Some(Item::new(key, None, Some(Write::Put(draw.to_le_bytes().into())))),
            _ => None,
        };
        let items = KEYS.into_iter().zip(0..).filter_map(item).collect();
        Arc::new(Part::new(Contents { items, ..Contents::default() }))
    }

    #[test]
    fn a_write_meets_exactly_the_ranges_that_hold_its_keys_and_passes_each_once() {
        let bounds = || KEYS.map(|key| Some(Key::from(key))).into_iter().chain([None]);
        let ranges = Vec::from_iter(bounds().flat_map(|after| {
            let range = KeyRange { after, ..KeyRange::prefix("a/") };
            bounds().map(move |through| KeyRange { through, ..range.clone() })
        }));
        let mut locks = KeyTable::default();
        for (range, number) in ranges.iter().cloned().zip(0..) {
            let scans = vec![Scan { range, version: Default::default() }];
            let scanner = Arc::new(Part::new(Contents { scans, ..Contents::default() }));
            let stamp = Stamp { ts: Timestamp(number), ..Stamp::default() };
            locks.change(
                stamp,
                (&scanner, None),
                &mut Handle::default(),
                Lock::None,
                Lock::Prepared,
            );
        }
        for draw in 0..1_000 {
            let (part, mut met) = (part(FixedState::default().hash_one(draw)), Vec::new());
            locks.conflicts(&part, |other, _, _| met.push(&ranges[other.ts.0 as usize]));
            let is_written =
                |range: &&KeyRange| part.writes().any(|(key, _)| range.contains(key.as_str()));
            assert_eq!(met, Vec::from_iter(ranges.iter().filter(is_written)));
            assert!(locks.take_work_bytes() <= ranges.len() * LOCK_WORK_BYTES);
        }
    }

    /// Few parts are held at once, so keys keep passing between no user, one and several.
    #[test]
    fn every_answer_is_what_a_look_at_each_part_would_give() {
        let (mut locks, mut held) = (KeyTable::default(), Vec::<(_, _, Handle, _)>::new());
        for step in 0..50_000_u64 {
            let draw = |what: u8| FixedState::default().hash_one((step, what));
            let place = (draw(0) as usize % 6).min(held.len());
            if place == held.len() {
                let stamp = Stamp { ts: Timestamp(step), ..Stamp::default() };
                held.push((stamp, part(draw(1)), Handle::default(), Lock::None));
            }
            let (stamp, part, handle, lock) = &mut held[place];
            let later: &[_] = match lock {
                Lock::None => &[Lock::Queued, Lock::Prepared, Lock::Committed],
                Lock::Queued => &[Lock::None, Lock::Prepared, Lock::Committed],
                Lock::Prepared => &[Lock::None, Lock::Committed],
                // Commits are applied oldest first.
                Lock::Committed if place > 0 => continue,
                Lock::Committed => &[Lock::None],
            };
            let after = later[draw(2) as usize % later.len()];
            locks.change(*stamp, (part, None), handle, std::mem::replace(lock, after), after);
            held.retain(|(.., lock)| *lock != Lock::None);

            let uses = |key: &str| {
                let key = Key::from(key);
                held.iter().filter_map(move |it| Some((it.0, it.1.item(&key)?, it.3)))
            };
            for key in KEYS {
                let committed = uses(key).rev().filter(|(.., lock)| *lock == Lock::Committed);
                let writes = committed.filter_map(|it| Some((it.0, it.1.write.as_ref()?)));
                assert!(locks.writes(&key.into()).eq(writes), "at step {step}");
                let writers = uses(key).filter(|(_, item, lock)| {
                    item.access() == Access::Write && *lock != Lock::Committed
                });
                assert_eq!(locks.last_writer(&key.into()), writers.map(|it| it.0).max());
            }
            let all = KeyRange::prefix("a/");
            let listed = Vec::from_iter(locks.written_in(&all).map(Key::as_str));
            assert!(listed.is_sorted() && listed.iter().all(|key| uses(key).next().is_some()));
            let mut written = KEYS.iter().filter(|key| uses(key).any(|it| it.1.write.is_some()));
            assert!(written.all(|key| listed.contains(key)), "at step {step}");

            let mine =
                Stamp { ts: Timestamp(step.saturating_sub(draw(3) % 20)), ..Stamp::default() };
            let part = self::part(draw(4));
            let obstacles = part.items.iter().flat_map(|item| {
                let rivals = uses(item.key.as_str());
                let rivals = rivals.filter(|it| it.1.access().conflicts_with(item.access()));
                rivals.map(|(other, _, lock)| obstacle(mine, other, lock))
            });
            let mut worst = None;
            locks.conflicts(&part, |other, _, lock| worst = worst.max(obstacle(mine, other, lock)));
            assert_eq!(worst, obstacles.max().flatten(), "at step {step}");
        }
    }
}
