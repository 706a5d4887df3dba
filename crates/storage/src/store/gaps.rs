//! Stretches of keys that are known to hold only deleted rows.
//!
//! RocksDB passes deleted rows one by one until they are merged into its oldest run, which can take a
//! week, and the front of a queue gathers millions in a day. So a scan that meets many asks for a
//! *survey*, which goes through them once, in the background. Later scans jump the gaps that it found.
//!
//! A gap of the newest state is split by whatever is put in it. So it also holds for every snapshot that
//! is pinned after its survey began. An older snapshot has gaps of its own.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use ledgerline_protocol::Epoch;

use super::batch::Batch;

/// To jump a gap costs as much as to pass so many deleted rows.
pub const JUMP_ROWS: usize = 32;

/// With more gaps than this, the smaller half is forgotten.
const MOST_GAPS: usize = 16_384;

/// The most surveys that are waiting, or under way.
const MOST_SURVEYS: usize = 64;

pub type Stretch = Range<Vec<u8>>;

struct Gap {
    before: Vec<u8>,
    /// It holds for the snapshot with this number, and for later ones.
    since: u64,
    /// Roughly how many deleted rows are in it.
    rows: usize,
}

/// By where they begin. None overlaps another.
#[derive(Default)]
struct Map(BTreeMap<Vec<u8>, Gap>);

impl Map {
    fn around(&self, key: &[u8]) -> Option<(&Vec<u8>, &Gap)> {
        let last = self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back();
        last.filter(|(_, gap)| *key < *gap.before)
    }

    /// The first that reaches into `range`, and holds for the snapshot with this number.
    fn first_in(&self, range: Range<&[u8]>, snapshot: u64) -> Option<Stretch> {
        let later = self.0.range::<[u8], _>((Bound::Excluded(range.start), Bound::Unbounded));
        let later = later.take_while(|(from, _)| ***from < *range.end);
        let mut gaps = self.around(range.start).into_iter().chain(later);
        let (from, gap) = gaps.find(|(_, gap)| gap.since <= snapshot)?;
        Some(from.clone()..gap.before.clone())
    }

    fn split_at(&mut self, key: &[u8]) {
        let Some(from) = self.around(key).map(|(from, _)| from.clone()) else { return };
        let Gap { before, since, rows } = self.0.remove(&from).expect("it was just found");
        let rows = rows / 2;
        for half in [from..key.to_vec(), successor(key)..before] {
            if rows >= JUMP_ROWS && !half.is_empty() {
                self.0.insert(half.start, Gap { before: half.end, since, rows });
            }
        }
    }

    /// Joins neighbours, if they both hold for every snapshot from the `oldest` on.
    fn join(&mut self, oldest: u64) {
        let mut joined = Vec::<(Vec<u8>, Gap)>::new();
        for (from, gap) in std::mem::take(&mut self.0) {
            match joined.last_mut() {
                Some((_, last)) if last.before == from && last.since.max(gap.since) <= oldest => {
                    *last = Gap { since: oldest, rows: last.rows + gap.rows, ..gap };
                }
                _ => joined.push((from, gap)),
            }
        }
        self.0.extend(joined);
    }
}

fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// What a scan is of.
#[derive(Clone, Copy)]
pub enum State {
    Pinned(Epoch),
    /// The snapshot with this number.
    Unpinned(u64),
}

impl State {
    /// The one that is pinned `at` an epoch, or else the newest.
    pub fn at(at: Option<Epoch>) -> State {
        at.map_or(State::Unpinned(u64::MAX), State::Pinned)
    }

    pub fn epoch(self) -> Option<Epoch> {
        if let State::Pinned(epoch) = self { Some(epoch) } else { None }
    }
}

/// A state of the store to survey, and where.
#[derive(Clone, PartialEq, Eq)]
pub struct Survey {
    pub at: Option<Epoch>,
    pub range: Stretch,
}

struct Pending {
    survey: Survey,
    /// The number of the first snapshot that its gaps will hold for.
    since: u64,
    /// What has been put in its range that RocksDB did not have when it began.
    puts: Vec<Vec<u8>>,
}

impl Pending {
    fn note(&mut self, batch: &Batch) {
        let Range { start, end } = &self.survey.range;
        let within = batch.puts_from(start).take_while(|key| **key < **end);
        self.puts.extend(within.map(<[u8]>::to_vec));
    }
}

#[derive(Default)]
pub struct Gaps {
    newest: Map,
    /// Each snapshot's number, and its own gaps.
    pinned: BTreeMap<Epoch, (u64, Map)>,
    next_number: u64,
    pending: Vec<Pending>,
    /// Only the thread that writes can begin a survey, or it might miss a put.
    wanted: Vec<Survey>,
}

impl Gaps {
    pub fn pin(&mut self, epoch: Epoch) {
        self.pinned.insert(epoch, (self.next_number, Map::default()));
        self.next_number += 1;
    }

    /// Numbers a snapshot that is taken now, and not pinned.
    pub fn pass(&mut self) -> State {
        self.next_number += 1;
        State::Unpinned(self.next_number - 1)
    }

    pub fn unpin(&mut self, epoch: Epoch) {
        self.pinned.remove(&epoch);
    }

    /// The first gap that reaches into `range`.
    pub fn first_in(&self, state: State, range: Range<&[u8]>) -> Option<Stretch> {
        let epoch = match state {
            State::Unpinned(number) => return self.newest.first_in(range, number),
            State::Pinned(epoch) => epoch,
        };
        let (number, own) = self.pinned.get(&epoch)?;
        let own = own.first_in(range.clone(), *number);
        let end = own.as_ref().map_or(range.end, |own| &own.start);
        self.newest.first_in(range.start..end, *number).or(own)
    }

    pub fn note_write(&mut self, batch: &Batch) {
        if !self.newest.0.is_empty() {
            batch.puts_from(&[]).for_each(|key| self.newest.split_at(key));
            self.forget_smallest();
        }
        let of_newest = self.pending.iter_mut().filter(|pending| pending.survey.at.is_none());
        of_newest.for_each(|pending| pending.note(batch));
    }

    /// Asks for a survey of the newest state too, or every later snapshot would need its own.
    pub fn want(&mut self, at: Option<Epoch>, range: Range<&[u8]>) {
        for at in at.into_iter().map(Some).chain([None]) {
            let survey = Survey { at, range: range.start.to_vec()..range.end.to_vec() };
            if self.wanted.len() < MOST_SURVEYS && !self.wanted.contains(&survey) {
                self.wanted.push(survey);
            }
        }
    }

    pub fn take_wanted(&mut self) -> Vec<Survey> {
        let mut wanted = std::mem::take(&mut self.wanted);
        wanted.retain(|survey| survey.at.is_none_or(|epoch| self.pinned.contains_key(&epoch)));
        wanted
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Says whether to go ahead with a survey, of a state that RocksDB has but for the `waiting` batches.
    pub fn begin<'a>(&mut self, survey: &Survey, waiting: impl Iterator<Item = &'a Batch>) -> bool {
        if self.pending.len() == MOST_SURVEYS || self.pending.iter().any(|it| it.survey == *survey)
        {
            return false;
        }
        let since = survey.at.map_or(self.next_number, |epoch| self.pinned[&epoch].0);
        let mut pending = Pending { survey: survey.clone(), since, puts: Vec::new() };
        waiting.for_each(|batch| pending.note(batch));
        self.pending.push(pending);
        true
    }

    /// Takes what a survey has `found` between the gaps that were known, with the rows in each.
    pub fn finish(&mut self, survey: &Survey, found: Vec<(Stretch, usize)>) {
        let place = self.pending.iter().position(|pending| pending.survey == *survey);
        let Pending { since, puts, .. } = self.pending.remove(place.expect("it has begun"));
        let oldest = self.pinned.values().map(|(number, _)| *number).min();
        let (map, oldest) = match survey.at.map(|epoch| self.pinned.get_mut(&epoch)) {
            None => (&mut self.newest, oldest.unwrap_or(self.next_number)),
            Some(Some((number, own))) if *number == since => (own, since),
            Some(_) => return,
        };
        let mut new = Map::default();
        for (Range { start, end }, rows) in found {
            new.0.insert(start, Gap { before: end, since, rows });
        }
        puts.iter().for_each(|key| new.split_at(key));
        map.0.append(&mut new.0);
        map.join(oldest);
        self.forget_smallest();
    }

    fn maps(&mut self) -> impl Iterator<Item = &mut Map> {
        self.pinned.values_mut().map(|(_, own)| own).chain([&mut self.newest])
    }

    fn forget_smallest(&mut self) {
        if self.maps().map(|map| map.0.len()).sum::<usize>() > MOST_GAPS {
            let mut sizes =
                Vec::from_iter(self.maps().flat_map(|map| map.0.values().map(|it| it.rows)));
            let (_, &mut median, _) = sizes.select_nth_unstable(MOST_GAPS / 2);
            self.maps().for_each(|map| map.0.retain(|_, gap| gap.rows > median));
        }
    }
}
