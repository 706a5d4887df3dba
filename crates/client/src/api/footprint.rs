//! Whether the pieces of a transaction that ran side by side have got in each other's way.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Key, KeyRange};

/// What some code has read and written.
#[derive(Clone, Default)]
pub(super) struct Footprint {
    read: BTreeSet<Key>,
    scanned: Vec<KeyRange>,
    /// Put, created or deleted.
    set: BTreeSet<Key>,
    added: BTreeSet<Key>,
}

impl Footprint {
    pub fn of_read(key: &Key) -> Footprint {
        Footprint { read: [key.clone()].into(), ..Footprint::default() }
    }

    pub fn of_scan(range: &KeyRange) -> Footprint {
        Footprint { scanned: vec![range.clone()], ..Footprint::default() }
    }

    pub fn of_write(key: &Key, is_add: bool) -> Footprint {
        let mut footprint = Footprint::default();
        if is_add { &mut footprint.added } else { &mut footprint.set }.insert(key.clone());
        footprint
    }

    pub fn absorb(&mut self, other: Footprint) {
        self.read.extend(other.read);
        self.scanned.extend(other.scanned);
        self.set.extend(other.set);
        self.added.extend(other.added);
    }

    pub fn forget_read(&mut self, key: &Key) {
        self.read.remove(key);
    }

    pub fn written(&self) -> impl Iterator<Item = &Key> {
        self.set.iter().chain(&self.added)
    }

    pub fn has_read(&self, key: &Key) -> bool {
        self.read.contains(key) || self.scanned.iter().any(|range| range.contains(key.as_str()))
    }

    pub fn has_read_any(&self, keys: &BTreeSet<Key>) -> bool {
        let has_any = |range: &KeyRange| {
            let mut under =
                keys.range::<Key, _>(&range.prefix..).take_while(|it| is_under(it, range));
            under.any(|it| range.contains(it.as_str()))
        };
        !self.read.is_disjoint(keys) || self.scanned.iter().any(has_any)
    }

    /// Whether it matters which of the two came first.
    pub fn clashes(&self, other: &Footprint) -> bool {
        let disturbs = |one: &Footprint, other: &Footprint| {
            one.written().any(|key| other.has_read(key) || other.set.contains(key))
        };
        disturbs(self, other) || disturbs(other, self)
    }
}

fn is_under(key: &Key, range: &KeyRange) -> bool {
    key.as_str().starts_with(range.prefix.as_str())
}

/// When something was last done, by the count of a [`Company`]'s notes.
#[derive(Default)]
struct Latest {
    at: usize,
    by: usize,
    by_another_at: usize,
}

impl Latest {
    fn note(&mut self, at: usize, by: usize) {
        *self = Latest { at, by, by_another_at: self.not_by(by) };
    }

    fn not_by(&self, layer: usize) -> usize {
        if self.by == layer { self.by_another_at } else { self.at }
    }
}

/// The pieces that are open directly within one layer, and all that has happened in it meanwhile. That is kept by
/// key, since there may be thousands of them.
#[derive(Default)]
pub(super) struct Company {
    open: usize,
    notes: usize,
    /// The latest note that is not of a piece.
    plain_at: usize,
    read: BTreeMap<Key, Latest>,
    /// By their prefixes.
    scanned: BTreeMap<Key, Vec<(KeyRange, Latest)>>,
    set: BTreeMap<Key, Latest>,
    written: BTreeMap<Key, Latest>,
}

impl Company {
    pub fn is_empty(&self) -> bool {
        self.open == 0
    }

    /// Returns what to give to [`clashes`](Self::clashes).
    pub fn join(&mut self) -> usize {
        self.open += 1;
        self.notes
    }

    /// The same for an open piece, as if it joined now. Code outside pieces may be in the middle of an update, so no
    /// piece moves past that.
    pub fn rejoin(&self, joined: usize) -> Option<usize> {
        (self.plain_at <= joined).then_some(self.notes)
    }

    pub fn note(&mut self, by: usize, is_piece: bool, footprint: &Footprint) {
        if self.open == 0 {
            return;
        }
        self.notes += 1;
        let at = self.notes;
        if !is_piece {
            self.plain_at = at;
        }
        let note = |all: &mut BTreeMap<Key, Latest>, key: &Key| {
            all.entry(key.clone()).or_default().note(at, by)
        };
        footprint.read.iter().for_each(|key| note(&mut self.read, key));
        footprint.set.iter().for_each(|key| note(&mut self.set, key));
        footprint.written().for_each(|key| note(&mut self.written, key));
        for range in &footprint.scanned {
            let latest = Latest { at, by, by_another_at: 0 };
            self.scanned.entry(range.prefix.clone()).or_default().push((range.clone(), latest));
        }
    }

    /// Whether the order matters between a piece and anything that others have done since it `joined`.
    pub fn clashes(&self, piece: usize, joined: usize, footprint: &Footprint) -> bool {
        let counts = |latest: &Latest| latest.not_by(piece) > joined;
        let is_in = |all: &BTreeMap<Key, Latest>, key: &Key| all.get(key).is_some_and(counts);
        let was_scanned = |key: &str| {
            let prefixes = (0..=key.len()).filter_map(|end| key.get(..end));
            let mut scans = prefixes.filter_map(|it| self.scanned.get(it)).flatten();
            scans.any(|(range, latest)| counts(latest) && range.contains(key))
        };
        let was_changed = |range: &KeyRange| {
            let mut under = self
                .written
                .range::<Key, _>(&range.prefix..)
                .take_while(|it| is_under(it.0, range));
            under.any(|(key, latest)| counts(latest) && range.contains(key.as_str()))
        };
        let disturbs = |key: &Key| {
            is_in(&self.read, key) || is_in(&self.set, key) || was_scanned(key.as_str())
        };
        footprint.written().any(disturbs)
            || footprint.read.iter().chain(&footprint.set).any(|key| is_in(&self.written, key))
            || footprint.scanned.iter().any(was_changed)
    }

    pub fn leave(&mut self) {
        self.open -= 1;
        if self.open == 0 {
            *self = Company::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn any(random: &mut StdRng) -> Footprint {
        let prefix = format!("{}/", random.random_range(0..3));
        let key = Key::from(format!("{prefix}{}", random.random_range(0..3)));
        match random.random_range(0..4) {
            0 => Footprint::of_read(&key),
            1 => Footprint::of_scan(&KeyRange { through: Some(key), ..KeyRange::prefix(prefix) }),
            kind => Footprint::of_write(&key, kind == 2),
        }
    }

    #[test]
    fn a_company_finds_just_the_clashes_that_comparing_every_pair_would() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let notes = [(); 6].map(|()| (random.random_range(0..3), any(random)));
            let (mut company, own, joined) =
                (Company::default(), any(random), random.random_range(0..6));
            company.join();
            notes.iter().for_each(|(by, it)| company.note(*by, true, it));
            let expected = notes[joined..].iter().any(|(by, it)| *by != 1 && it.clashes(&own));
            assert_eq!(company.clashes(1, joined, &own), expected);
        }
    }
}
