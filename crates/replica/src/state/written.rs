//! The keys that are locked for a write, for scans.
//!
//! A part that leaves touches none of its keys. A run goes with its last part, or once most have left.

use ledgerline_protocol::{KeyRange, Part};
use slab::Slab;

use super::families::{self, RUN_WRITES, Run};

/// A part's number among the holders, and an item's place in it.
pub(super) type Writer = (u32, u16);

/// Where a part's writes begin, and how many they are.
#[derive(Clone, Copy)]
struct Listing {
    run: u32,
    first: u16,
    writes: u16,
}

#[derive(Default)]
pub(super) struct Written {
    /// Each with how many of its writes are still locked.
    runs: Slab<(Run<Writer>, usize)>,
    /// The one that is being filled.
    open: Option<usize>,
    /// By the holder's number.
    listings: Vec<Option<Listing>>,
}

impl Written {
    pub fn add(&mut self, holder: u32, part: &Part) {
        if self.open.is_none_or(|open| self.runs[open].0.len() >= RUN_WRITES) {
            self.open_run();
        }
        for (item, place) in part.items.iter().zip(0..).filter(|(it, _)| it.write.is_some()) {
            self.list(item.key.as_str(), (holder, place));
        }
    }

    /// A holder's writes must be listed one after the other.
    fn list(&mut self, key: &str, writer @ (holder, _): Writer) {
        let open = self.open.expect("a run is open");
        let (run, locked) = &mut self.runs[open];
        let (first, holder) = (run.push(key, writer), holder as usize);
        *locked += 1;
        self.listings.resize(self.listings.len().max(holder + 1), None);
        match &mut self.listings[holder] {
            Some(listing) if listing.run as usize == open => listing.writes += 1,
            listing => *listing = Some(Listing { run: open as u32, first, writes: 1 }),
        }
    }

    /// While most of what is listed has left, it takes over the emptiest run. So parts that stay cannot multiply them.
    fn open_run(&mut self) {
        let next = self.open.map(|open| self.runs[open].0.successor()).unwrap_or_default();
        let fills = || self.runs.iter().map(|(number, (_, locked))| (*locked, number));
        let is_sparse = |(locked, _): &(usize, usize)| {
            *locked == 0 || 2 * fills().map(|it| it.0).sum::<usize>() < self.runs.len() * RUN_WRITES
        };
        let emptiest = fills().min().filter(is_sparse);
        self.open = Some(self.runs.insert((next, 0)));
        let Some((_, number)) = emptiest else { return };
        let (run, _) = self.runs.remove(number);
        let is_locked = |offset: &u16| self.is_locked(&run, number as u32, *offset);
        for offset in Vec::from_iter(run.offsets().filter(is_locked)) {
            let (key, writer) = run.at(offset);
            self.list(key, *writer);
        }
    }

    pub fn remove(&mut self, holder: u32) {
        let listing = self.listings.get_mut(holder as usize).and_then(Option::take);
        let Some(Listing { run, writes, .. }) = listing else { return };
        let (_, locked) = &mut self.runs[run as usize];
        *locked -= usize::from(writes);
        if *locked == 0 && self.open != Some(run as usize) {
            self.runs.remove(run as usize);
        }
    }

    /// A holder's number is used again, but only further on in a run.
    fn is_locked(&self, run: &Run<Writer>, number: u32, offset: u16) -> bool {
        let listing = run.note(offset).and_then(|(holder, _)| self.listings[*holder as usize]);
        listing.is_some_and(|it| it.run == number && it.first <= offset)
    }

    /// How many runs a scan has to ask.
    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// One for each key, in order.
    pub fn within<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = Writer> {
        let runs = self.runs.iter().map(|(number, (run, _))| (number as u32, run));
        let counts = |run: u32, offset| self.is_locked(&self.runs[run as usize].0, run, offset);
        families::within(runs, range, counts).map(|(_, writer)| *writer)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};
    use std::hash::BuildHasher;

    use foldhash::quality::FixedState;
    use ledgerline_protocol::{Contents, Item, Key, Version, Write};

    use super::*;

    fn key(draw: u64) -> Key {
        format!("a/{}/{:04}", draw % 3, draw % 5_000).as_str().into()
    }

    /// Most parts leave in turn, some at once, and a few stay to the end.
    #[test]
    fn it_lists_what_a_sorted_set_would_and_parts_that_stay_do_not_multiply_the_runs() {
        const HELD: usize = 6_000;
        let (mut written, mut parts, mut held) = (Written::default(), Slab::new(), VecDeque::new());
        for step in 0..120_000_u64 {
            let draw = |what: u64| FixedState::default().hash_one((step, what));
            let keys = BTreeSet::from_iter((0..draw(10) % 10).map(|it| key(draw(it))));
            let item = |(key, place): (&Key, u64)| match draw(20 + place) % 4 {
                0 => Item::new(key.as_str(), Some(Version::Absent), None),
                _ => Item::new(key.as_str(), None, Some(Write::Delete)),
            };
            let items = keys.iter().zip(0..).map(item).collect();
            let holder = parts.insert(Part::new(Contents { items, ..Contents::default() }));
            written.add(holder as u32, &parts[holder]);
            match draw(11) % 200 {
                0 => {}
                1..20 => held.push_front(holder),
                _ => held.push_back(holder),
            }
            if held.len() > HELD {
                let holder = held.pop_front().unwrap();
                parts.remove(holder);
                written.remove(holder as u32);
            }
            if step % 2_000 < 3 {
                let (after, through) = (Some(key(draw(12) % 2_500)), Some(key(draw(13))));
                let prefix = KeyRange::prefix(["a/", "a/1/"][draw(14) as usize % 2]);
                let range = KeyRange { after, through, ..prefix };
                let all = parts.iter().flat_map(|(_, part)| part.writes()).map(|(key, _)| key);
                let expected = BTreeSet::from_iter(all.filter(|it| range.contains(it.as_str())));
                let key_of =
                    |(holder, item): Writer| &parts[holder as usize].items[item as usize].key;
                assert!(written.within(&range).map(key_of).eq(expected), "at step {step}");
            }
        }
        let writes = parts.iter().map(|(_, part)| part.writes().count()).sum::<usize>();
        assert!((3..=2 + 2 * writes / RUN_WRITES).contains(&written.runs()));
    }
}
