//! The promises of the change feed. What each feed is owed follows from the calls alone.

use std::collections::{BTreeMap, HashMap};

use super::history::{committed, writers};
use super::{Finding, describe, describe_feed};
use crate::record::{Answer, Change, Feed, Held, Purpose, Record, Write};

/// For each key and epoch: the value and its writer's id if it was created, and otherwise nothing.
/// The load creates records in write-once tables, and nowhere else.
type Changes = BTreeMap<(String, u64), Option<(String, [u8; 32])>>;

pub fn owed(record: &Record, feed: &Feed) -> Changes {
    let mut changes = written(record, feed);
    changes.retain(|(key, _), _| may_read(feed, key));
    changes
}

pub fn feeds_are_exact(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for feed in &record.feeds {
        let (name, mut owed) = (describe_feed(feed), owed(record, feed));
        for change in &feed.changes {
            let is_right = match owed.remove(&(change.key.clone(), change.epoch)) {
                None => false,
                Some(None) => change.value.is_none() && change.writer.is_none(),
                Some(Some((value, writer))) => {
                    change.value == Some(value) && change.writer.is_none_or(|named| named == writer)
                }
            };
            finding.expect(is_right, || format!("{name} added, repeated or altered {change:?}"));
        }
        let hidden =
            owed.into_keys().map(|(key, epoch)| format!("{name} hid {key} in epoch {epoch}"));
        finding.violations.extend(hidden);
    }
    finding
}

/// There is no order between shards.
pub fn feeds_are_ordered(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for feed in &record.feeds {
        let mut last = HashMap::<u16, &Change>::new();
        for change in &feed.changes {
            let Some(before) = last.insert(change.shard, change) else { continue };
            finding.expect((before.epoch, &before.key) < (change.epoch, &change.key), || {
                format!("{} gave {change:?} after {before:?}", describe_feed(feed))
            });
        }
    }
    finding
}

/// That each went on from exactly the right place is shown by the feed's being exact.
pub fn cursors_resume(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for feed in &record.feeds {
        finding.evidence += feed.changes.iter().filter(|change| change.resumed).count();
        let errors = feed.errors.iter().map(|error| format!("{}: {error}", describe_feed(feed)));
        finding.violations.extend(errors);
    }
    finding
}

pub fn feeds_leak_nothing(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for feed in &record.feeds {
        let secrets = written(record, feed).into_keys().filter(|(key, _)| !may_read(feed, key));
        finding.evidence += secrets.count();
        let leaked = feed.changes.iter().filter(|change| !may_read(feed, &change.key));
        finding.violations.extend(leaked.map(|it| format!("{} gave {it:?}", describe_feed(feed))));
    }
    finding
}

/// Lone reads are only of keys that are never deleted, so what one returns names its writer.
pub fn reads_follow_the_feed(record: &Record) -> Finding {
    let mut by_key = HashMap::<&String, Vec<&Change>>::new();
    for change in record.feeds.iter().flat_map(|feed| &feed.changes) {
        by_key.entry(&change.key).or_default().push(change);
    }
    let (writers, mut finding) = (writers(record), Finding::default());
    let reads = record
        .calls
        .iter()
        .filter(|it| it.purpose == Purpose::LoneRead && it.answer == Answer::Read);
    for (call, (key, held)) in reads.flat_map(|call| call.reads().map(move |read| (call, read))) {
        let known = by_key.get(key).into_iter().flatten().filter(|it| it.arrived < call.span.start);
        let Some(newest) = known.map(|change| change.epoch).max() else { continue };
        let writer = if let Held::Text(text) = held { writers.get(&(key, text)) } else { None };
        finding.expect(writer.is_some_and(|it| record.calendar.epoch_of(it.ts) >= newest), || {
            format!("{} read {held:?} from {key}, which changed in epoch {newest}", describe(call))
        });
    }
    finding
}

/// Every change under the feed's prefix, whoever may read it.
fn written(record: &Record, feed: &Feed) -> Changes {
    let prefix = format!("{}/", feed.prefix.trim_end_matches('/'));
    let mut changes = Changes::new();
    for (call, stamp) in committed(record).filter_map(|call| Some((call, call.stamp?))) {
        for (key, write) in call.writes().filter(|(key, _)| key.starts_with(&prefix)) {
            let created =
                if let Write::Create(text) = write { Some((text.clone(), stamp.id)) } else { None };
            changes.insert((key.clone(), record.calendar.epoch_of(stamp.ts)), created);
        }
    }
    changes
}

/// Followers are hospitals. Of the tables that they follow, only claims are not for anyone to read.
fn may_read(feed: &Feed, key: &str) -> bool {
    match key.split('/').collect::<Vec<_>>()[..] {
        ["claim", _region, _patient, provider, ..] => provider == format!("m{}", feed.member),
        _ => true,
    }
}
