//! Checks what clients were told, and all that committed, against a serial replay.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_history::serial::{self, Committed, Held, Read, Snapshot};
use ledgerline_protocol::{
    Answer, Check, Digest, Entry, Epoch, Item, Key, KeyRange, Query, Row, Scan, Stamp, Target,
    Timestamp, Value, Version, Write, scan_version,
};

use super::{Auditor, Case};
use crate::{trace, ward};

/// The answers that honest clients have believed.
#[derive(Default)]
pub struct Observations {
    /// What the versions of counters and of scans stood for.
    totals: BTreeMap<(Key, Digest), i128>,
    scans: BTreeMap<Digest, Vec<Row>>,
    snapshots: Vec<(Epoch, Read)>,
    checked: Vec<Checked>,
}

/// Reads that were confirmed without a vote.
struct Checked {
    check: Check,
    began: Timestamp,
    ended: Timestamp,
}

impl Case {
    fn items(&self) -> impl Iterator<Item = &Item> {
        self.parts.values().flat_map(|part| &part.items)
    }

    /// The rules of the three tables that every world has, stated apart from the code's.
    fn check_authority(&self) {
        let (stamp, mut net) = (trace::stamp(self.header.stamp()), 0i128);
        assert_eq!(self.parts.len(), self.header.shards().len(), "{stamp} committed unseen");
        let own_accounts = format!("acct/m{}/", self.header.author().0);
        for Item { key, read, write, .. } in self.items() {
            let allowed = match (key.as_str().split('/').next(), write) {
                (Some("acct"), Some(Write::Add(amount))) => {
                    net += i128::from(*amount);
                    *amount > 0 || key.as_str().starts_with(&own_accounts)
                }
                (Some("once"), Some(Write::Put(_))) => *read == Some(Version::Absent),
                (Some("acct" | "once"), Some(_)) | (Some("rec"), Some(Write::Add(_))) => false,
                _ => true,
            };
            assert!(allowed, "{stamp} committed a forbidden write to {key}");
        }
        assert_eq!(net, 0, "{stamp} made or destroyed money");
    }
}

impl Auditor {
    /// Checks an answer that was believed, and keeps it for [`replay`](Self::replay).
    pub fn answered(&mut self, query: &Query, answer: &Answer) {
        match (&query.target, answer) {
            (
                Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. },
                Answer::Entry(entry),
            ) => match entry {
                Entry::Absent => {}
                Entry::Record { stamp, value } => self.check_written(key, *stamp, value),
                Entry::Counter { total, adds } => {
                    let known = self.observations.totals.insert((key.clone(), *adds), *total);
                    assert!(known.is_none_or(|known| known == *total), "{key} has two totals");
                }
            },
            (Target::Range { .. }, Answer::Rows { rows, .. }) => {
                rows.iter().for_each(|row| self.check_written(&row.key, row.stamp, &row.value));
                self.observations.scans.insert(scan_version(rows), rows.clone());
            }
            (Target::Range { .. }, Answer::Unfinished { .. }) => return,
            _ => panic!("{query:?} was answered with {answer:?}"),
        }
        let is_of_listing =
            matches!(&query.target, Target::Range { range, .. } if ward::is_of_listing(range));
        if let Some(epoch) = query.at.filter(|_| !is_of_listing) {
            self.observations.snapshots.push((epoch, as_read(&query.target, answer)));
        }
    }

    /// Keeps a snapshot's listing, all of whose `scans` have been [answered](Self::answered).
    pub(crate) fn listed(&mut self, epoch: Epoch, scans: &[Scan]) {
        let listing = self.as_listing(&Vec::from_iter(scans)).expect("it has been answered");
        self.observations.snapshots.push((epoch, listing));
    }

    /// Keeps a check that has passed for [`replay`](Self::replay).
    pub fn cleared(
        &mut self,
        mut check: Check,
        counters: &BTreeMap<Key, Entry>,
        began: Timestamp,
        ended: Timestamp,
    ) {
        for key in std::mem::take(&mut check.counters) {
            let (target, entry) = (Target::Key(key.clone()), &counters[&key]);
            self.answered(&Query { target, at: None }, &Answer::Entry(entry.clone()));
            check.reads.push((key, entry.version()));
        }
        self.observations.checked.push(Checked { check, began, ended });
    }

    fn check_written(&self, key: &Key, stamp: Stamp, value: &Value) {
        let writer = self.cases.get(&stamp).filter(|case| case.is_committed());
        let put = Some(Write::Put(value.clone()));
        let wrote = |case: &Case| case.items().any(|item| item.key == *key && item.write == put);
        assert!(writer.is_some_and(wrote), "{key} was read as {value:?}, which never committed");
    }

    /// Every key that anyone has tried to write.
    pub fn written_keys(&self) -> BTreeSet<Key> {
        let items = self.cases().flat_map(Case::items).filter(|item| item.write.is_some());
        let keys = items.map(|item| item.key.clone());
        keys.filter(|key| self.charter.locate(key).is_ok()).collect()
    }

    /// A transaction counts as running only from when a replica first heard of it until it could
    /// first be proved, which is stricter than any client could ask for.
    pub fn replay(&self) {
        self.check_charters();
        let committed: Vec<&Case> = self.cases().filter(|case| case.is_committed()).collect();
        committed.iter().for_each(|case| case.check_authority());
        super::trade::check_trade(&committed, self.charter.terms());

        // A reader comes after the writers of its own time.
        let writers = committed.iter().filter(|case| !self.is_repeat(case));
        let writers = writers.map(|case| (case.header.ts(), self.as_committed(case)));
        let readers =
            (1..).zip(&self.observations.checked).map(|(id, Checked { check, began, ended })| {
                let (start_us, end_us, reads) = (began.0, Some(ended.0), self.as_checked(check));
                (check.at, Committed { id, start_us, end_us, reads, writes: Vec::new() })
            });
        let mut order: Vec<_> = writers.chain(readers).collect();
        order.sort_by_key(|(ts, _)| *ts);
        let (times, order): (Vec<Timestamp>, Vec<Committed>) = order.into_iter().unzip();

        let sealed = self.observations.snapshots.iter().map(|(epoch, read)| Snapshot {
            id: epoch.0,
            after: times.partition_point(|ts| *ts < self.charter.end_of(*epoch)),
            reads: vec![read.clone()],
        });
        let snapshots: Vec<Snapshot> = sealed.collect();

        if let Some(anomaly) = serial::check_serial(&order, &snapshots).first() {
            panic!("the history is not strictly serializable: {anomaly}");
        }
    }

    /// A version of a counter or a scan that no honest client was given says nothing here.
    fn as_reads<'a>(
        &self,
        keys: impl Iterator<Item = (&'a Key, Version)>,
        ranges: impl Iterator<Item = &'a Scan>,
    ) -> Vec<Read> {
        let Observations { totals, scans, .. } = &self.observations;
        let keys = keys.filter_map(|(key, version)| {
            let held = match version {
                Version::Absent => Held::Absent,
                Version::Written(stamp) => Held::Record(number(stamp)),
                Version::Adds(adds) => Held::Counter(*totals.get(&(key.clone(), adds))?),
            };
            Some(Read::Key(ward::unplaced(key.as_str()), held))
        });
        let (listed, ranges): (Vec<_>, Vec<_>) =
            ranges.partition(|it| ward::is_of_listing(&it.range));
        let ranges =
            ranges.iter().filter_map(|scan| Some(as_range(&scan.range, scans.get(&scan.version)?)));
        keys.chain(ranges).chain(self.as_listing(&listed)).collect()
    }

    /// Every shard's scan as one read of the whole index, so that a row which is missed or repeated shows.
    fn as_listing(&self, scans: &[&Scan]) -> Option<Read> {
        let mut rows = Vec::new();
        for scan in scans {
            rows.extend_from_slice(self.observations.scans.get(&scan.version)?);
        }
        rows.iter_mut().for_each(|row| row.key = ward::unplaced(row.key.as_str()).into());
        rows.sort_by(|a, b| a.key.cmp(&b.key));
        let index = ward::unplaced(scans.first()?.range.prefix.as_str());
        Some(as_range(&KeyRange::prefix(index), &rows))
    }

    fn as_checked(&self, check: &Check) -> Vec<Read> {
        self.as_reads(check.reads.iter().map(|(key, version)| (key, *version)), check.scans.iter())
    }

    fn as_committed(&self, case: &Case) -> Committed {
        let keys = case.items().filter_map(|item| Some((&item.key, item.read?)));
        let reads = self.as_reads(keys, case.parts.values().flat_map(|part| &part.scans));
        let writes = case.items().filter_map(|item| {
            let write = match item.write.as_ref()? {
                Write::Put(_) => serial::Write::Put,
                Write::Delete => serial::Write::Delete,
                Write::Add(amount) => serial::Write::Add(*amount),
            };
            Some((ward::unplaced(item.key.as_str()), write))
        });
        Committed {
            id: number(case.header.stamp()),
            start_us: case.began.0,
            end_us: case.decided.map(|(_, since)| since.0),
            reads,
            writes: writes.collect(),
        }
    }
}

/// The checker's name for a transaction. In hexadecimal, it starts as the id in a trace does.
fn number(stamp: Stamp) -> u64 {
    u64::from_be_bytes(stamp.id.0.0.as_chunks().0[0])
}

fn held(entry: &Entry) -> Held {
    match entry {
        Entry::Absent => Held::Absent,
        Entry::Record { stamp, .. } => Held::Record(number(*stamp)),
        Entry::Counter { total, .. } => Held::Counter(*total),
    }
}

fn as_read(target: &Target, answer: &Answer) -> Read {
    match (target, answer) {
        (Target::Key(key) | Target::Turn { key, .. }, Answer::Entry(entry)) => {
            Read::Key(ward::unplaced(key.as_str()), held(entry))
        }
        (Target::Range { range, .. }, Answer::Rows { rows, more }) => {
            as_range(&covered(range, rows, *more), rows)
        }
        _ => unreachable!("answers of the wrong shape are not kept"),
    }
}

/// As much of `range` as an answer speaks for.
pub fn covered(range: &KeyRange, rows: &[Row], more: bool) -> KeyRange {
    let last = rows.last().filter(|_| more).map(|row| row.key.clone());
    KeyRange { through: last.or(range.through.clone()), ..range.clone() }
}

fn as_range(range: &KeyRange, rows: &[Row]) -> Read {
    let just_after = |key: &Key| format!("{key}\0");
    let (start, end) = (range.prefix.to_string(), format!("{}{}", range.prefix, char::MAX));
    Read::Range {
        from: range.after.iter().map(just_after).fold(start, String::max),
        to: Some(range.through.iter().map(just_after).fold(end, String::min)),
        rows: rows.iter().map(|row| (row.key.to_string(), number(row.stamp))).collect(),
    }
}
