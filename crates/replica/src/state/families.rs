//! Finding the keys in a range, among all those that memory has a write for.
//!
//! A *family* is the keys that share a range's prefix. Writes are appended to [`Run`]s as they come, which costs one
//! copy of the key. The first scan to meet them groups them by family, and only a family that is scanned is put in
//! order. So a scan costs one lookup in each run, and then what it finds. See `journal/families.md`.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::LazyLock;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use ledgerline_protocol::KeyRange;
use smallvec::SmallVec;

/// A run is full with so many writes. To sort them all takes about a millisecond.
pub(super) const RUN_WRITES: usize = 8_192;

/// Two families that share a name are kept as one, which costs only time.
#[derive(Clone, Copy)]
struct FamilyName {
    /// How many segments its keys share.
    depth: usize,
    hash: u64,
}

impl FamilyName {
    /// A key with no more segments than that is in no family of this `depth`.
    fn of(key: &str, depth: usize) -> Option<FamilyName> {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        let mut ends = std::iter::once(0).chain(key.match_indices('/').map(|(slash, _)| slash + 1));
        Some(FamilyName { depth, hash: HASHER.hash_one(&key[..ends.nth(depth)?]) })
    }

    fn around(range: &KeyRange) -> FamilyName {
        let prefix = range.prefix.as_str();
        FamilyName::of(prefix, prefix.matches('/').count()).expect("it has so many segments")
    }
}

/// Offsets in a run.
#[derive(Default)]
struct Family {
    members: SmallVec<[u16; 8]>,
    /// It is from its first scan on.
    is_sorted: bool,
}

/// A run's families of one depth.
struct Grouping {
    depth: usize,
    families: HashMap<u64, Family>,
    /// How many of the run's writes it has been through.
    covered: usize,
}

/// Written keys as they came, each with a note.
pub(super) struct Run<T> {
    keys: String,
    /// Each with where its key is.
    notes: Vec<(Range<u32>, T)>,
    /// One for each depth that has been scanned.
    groupings: RefCell<Vec<Grouping>>,
}

impl<T> Default for Run<T> {
    fn default() -> Run<T> {
        Run { keys: String::new(), notes: Vec::new(), groupings: RefCell::default() }
    }
}

impl<T> Run<T> {
    /// An empty one, with a little more room than this has used, so that it need not be copied as it grows.
    pub fn successor(&self) -> Run<T> {
        let (keys, notes) = (self.keys.len() * 9 / 8, self.notes.len() * 9 / 8);
        Run {
            keys: String::with_capacity(keys),
            notes: Vec::with_capacity(notes),
            ..Run::default()
        }
    }

    pub fn len(&self) -> usize {
        self.notes.len()
    }

    pub fn bytes(&self) -> usize {
        self.keys.capacity() + self.notes.capacity() * size_of::<(Range<u32>, T)>()
    }

    pub fn at(&self, offset: u16) -> (&str, &T) {
        let (key, note) = &self.notes[usize::from(offset)];
        (&self.keys[key.start as usize..key.end as usize], note)
    }

    pub fn note(&self, offset: u16) -> Option<&T> {
        self.notes.get(usize::from(offset)).map(|(_, note)| note)
    }

    pub fn offsets(&self) -> Range<u16> {
        0..self.len() as u16
    }

    pub fn push(&mut self, key: &str, note: T) -> u16 {
        let offset = u16::try_from(self.len()).expect("a full run takes no more than one part");
        self.notes.push((self.keys.len() as u32..(self.keys.len() + key.len()) as u32, note));
        self.keys.push_str(key);
        offset
    }

    pub fn append(&mut self, other: &Run<T>)
    where
        T: Copy,
    {
        assert!(
            self.len() + other.len() <= u16::MAX.into(),
            "a full run takes no more than one slice"
        );
        let moved = |place: u32| place + self.keys.len() as u32;
        self.notes.extend(
            other.notes.iter().map(|(key, note)| (moved(key.start)..moved(key.end), *note)),
        );
        self.keys.push_str(&other.keys);
    }

    fn key(&self, offset: u16) -> &str {
        self.at(offset).0
    }

    fn group_the_rest(&self, Grouping { depth, families, covered }: &mut Grouping) {
        for offset in std::mem::replace(covered, self.len()) as u16..self.len() as u16 {
            let key = self.key(offset);
            let Some(name) = FamilyName::of(key, *depth) else { continue };
            let Family { members, is_sorted } = families.entry(name.hash).or_default();
            match is_sorted {
                true => members.insert(members.partition_point(|it| self.key(*it) < key), offset),
                false => members.push(offset),
            }
        }
    }

    /// The first write of a family from `start` on that `counts`. Those that it passes never will again, and no later
    /// scan meets them.
    fn seek(
        &self,
        name: FamilyName,
        start: Bound<&str>,
        counts: impl Fn(u16) -> bool,
    ) -> Option<u16> {
        let mut groupings = self.groupings.borrow_mut();
        let place = groupings.iter().position(|it| it.depth == name.depth).unwrap_or_else(|| {
            groupings.push(Grouping {
                depth: name.depth,
                families: HashMap::default(),
                covered: 0,
            });
            groupings.len() - 1
        });
        self.group_the_rest(&mut groupings[place]);
        let Family { members, is_sorted } = groupings[place].families.get_mut(&name.hash)?;
        if !std::mem::replace(is_sorted, true) {
            members.sort_unstable_by_key(|it| self.key(*it));
        }
        let onward = (start, Bound::Unbounded);
        let first =
            members.partition_point(|it| !RangeBounds::<str>::contains(&onward, self.key(*it)));
        let outdated = members[first..].iter().take_while(|it| !counts(**it)).count();
        members.drain(first..first + outdated);
        members.get(first).copied()
    }
}

/// The note on one write that `counts` for each key in a range, in the order of the keys. The `runs` come with their
/// numbers. A write that does not count must never do so again.
pub(super) fn within<'a, T: 'a>(
    runs: impl Iterator<Item = (u32, &'a Run<T>)>,
    range: &'a KeyRange,
    counts: impl Fn(u32, u16) -> bool + 'a,
) -> impl Iterator<Item = (&'a str, &'a T)> {
    let name = FamilyName::around(range);
    let seek = move |(number, run): (u32, &'a Run<T>), start: Bound<&str>| {
        let found = run.at(run.seek(name, start, |offset| counts(number, offset))?);
        range.contains(found.0).then_some(found)
    };
    let mut heads = Vec::from_iter(runs.filter_map(|run| Some((run, seek(run, range.start())?))));
    let keys = heads.iter().enumerate().map(|(place, (_, (key, _)))| Reverse((*key, place)));
    let (mut order, mut last) = (BinaryHeap::from_iter(keys), None);
    let merged = std::iter::from_fn(move || {
        let Reverse((key, place)) = order.pop()?;
        let (run, found) = heads[place];
        if let Some(next) = seek(run, Bound::Excluded(key)) {
            heads[place].1 = next;
            order.push(Reverse((next.0, place)));
        }
        Some(found)
    });
    merged.filter(move |(key, _)| last.replace(*key) != Some(*key))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The keys that a scan finds, if every third write has ceased to count, and how many writes it looked at.
    fn scan(runs: &[Run<()>], range: &KeyRange) -> (Vec<String>, usize) {
        let looks = Cell::new(0);
        let counts = |_, offset: u16| {
            looks.update(|looks| looks + 1);
            !offset.is_multiple_of(3)
        };
        let found =
            Vec::from_iter(within((0..).zip(runs), range, counts).map(|it| it.0.to_owned()));
        (found, looks.get())
    }

    #[test]
    fn a_scan_looks_at_no_other_family_nor_far_outside_its_range_and_only_once_at_what_has_gone() {
        let mut runs = Vec::from_iter((0..4).map(|_| Run::default()));
        for number in 0..32_000 {
            runs[number / 8_000].push(&format!("t/{}/{number:05}", number % 100), ());
        }
        let expected = |numbers: Range<usize>| {
            let counting = numbers.filter(|it| it % 100 == 7 && it % 8_000 % 3 > 0);
            Vec::from_iter(counting.map(|number| format!("t/7/{number:05}")))
        };
        let (family, all) = (KeyRange::prefix("t/7/"), expected(0..32_000));
        assert_eq!(scan(&runs, &family), (all.clone(), 320));
        assert_eq!(scan(&runs, &family), (all.clone(), all.len()));
        assert_eq!(scan(&runs, &KeyRange::prefix("u/7/")), (Vec::new(), 0));

        let (after, through) = (Some("t/7/09000".into()), Some("t/7/09999".into()));
        let (found, looks) = scan(&runs, &KeyRange { after, through, ..KeyRange::prefix("t/") });
        assert_eq!(found, expected(9_000..10_000));
        assert!(looks <= 10 + 3 * runs.len(), "{looks}");
    }
}
