//! Finding the answer to a read: on the voting thread if that is quick, or if there is no other, and otherwise by a reader.

use std::sync::Arc;

use ledgerline_protocol::{
    Answer, Entry, Epoch, Key, KeyRange, MemberId, Query, Refusal, Target, Timestamp,
};

use super::feed::FeedRead;
use super::feed_cache::FeedCache;
use super::serve::{Read, Wanted, refuse_scan};
use crate::context::{Context, Errand, FoundRow, Length, Report};
use crate::io::Event;
use crate::state::schema::{self, Need, Stored};
use crate::state::{Bill, CutShort, KEY_WORK_BYTES, NAMED_LOCKS};

/// To copy a longer row from the cache takes the voting thread longer than to send a reader for it.
const COPIED_BYTES: usize = 16 << 10;

/// The errand that a read should wait for, if any. Its snapshot must be kept.
pub(super) fn errand_for(
    cx: &Context,
    feeds: &Arc<FeedCache>,
    member: MemberId,
    read: &Read,
    wanted: Wanted,
) -> Result<Option<Errand>, Refusal> {
    let Query { ref target, at } = read.query;
    // Only the ledger can read one from before a restart.
    if at.is_some_and(|epoch| !cx.ledger.has_snapshot(epoch)) {
        return Ok(None);
    }
    Ok(match target {
        Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. } => {
            cx.has_readers_for(Length::Short).then(|| for_key(cx, key, read, wanted)).flatten()
        }
        Target::Table(_) => None,
        _ if !cx.has_readers_for(Length::Long) => None,
        Target::Range { range, limit } => for_range(cx, (range, *limit as usize), at, wanted),
        Target::Changes(query) => {
            let feed = FeedRead::new(cx, feeds, member, query)?;
            Some(Errand::new(Length::Long, 1, move |bill| match feed.run(bill) {
                Ok(page) => Report::Answer(wanted.build(Answer::Changes(Box::new(page)))),
                Err(Refusal::Throttled) => Report::CutShort,
                Err(refusal) => Report::Refused(refusal),
            }))
        }
    })
}

fn for_key(cx: &Context, key: &Key, read: &Read, wanted: Wanted) -> Option<Errand> {
    let at = read.query.at;
    let entry = |stored: Option<Stored>| stored.map_or(Entry::Absent, Entry::from);
    if at.is_some() {
        let (snapshot, name) =
            (cx.ledger.store().snapshot(at), schema::keyed(schema::DATA, key.as_str()));
        return Some(Errand::new(Length::Short, 1, move |bill| {
            let row = snapshot.get(&name);
            bill.add_row(row.as_ref().map_or(0, Vec::len));
            Report::Answer(wanted.build(Answer::Entry(entry(row.and_then(|row| bill.parse(&row))))))
        }));
    }
    let is_at_hand = match read.has_missed {
        true => cx.ledger.locks().writes(key).next().is_some(),
        false => cx.ledger.is_at_hand(key, Need::Whole, COPIED_BYTES),
    };
    if is_at_hand {
        return None;
    }
    let (rows, key, full) = (cx.ledger.sealed_rows().clone(), key.clone(), read.full);
    Some(Errand::new(Length::Short, 1, move |bill| {
        Report::Row(FoundRow::new(rows.fetch(&key, bill), full))
    }))
}

fn for_range(
    cx: &Context,
    (range, limit): (&KeyRange, usize),
    at: Option<Epoch>,
    wanted: Wanted,
) -> Option<Errand> {
    let read = cx.ledger.range_read(at, (range, cx.owned(at)), limit, &mut (0..NAMED_LOCKS))?;
    let (charter, shard, weight) = (cx.charter.clone(), cx.me.shard, 1 + read.commits());
    let epoch = at.unwrap_or_else(|| charter.epoch_of(cx.present()));
    let work =
        move |bill: &Bill| match read.run(charter.owned_in(epoch, shard), bill.reach(1), bill) {
            Ok(answer) => Report::Answer(wanted.build(answer)),
            Err(CutShort) => Report::CutShort,
        };
    Some(Errand::new(Length::Long, weight, work))
}

/// The answer, at once.
pub(super) fn look_up(
    cx: &mut Context,
    feeds: &Arc<FeedCache>,
    member: MemberId,
    read: &Read,
) -> Result<Answer, Refusal> {
    let Query { ref target, at } = read.query;
    let inherited = at.and_then(|epoch| cx.ledger.inherited(epoch, cx.charter.end_of(epoch)));
    if inherited.is_some() && target.key().is_some_and(|key| cx.charter.is_index_row(key)) {
        cx.ledger.require_old_indexes()?;
    }
    let (ledger, reach) = (&cx.ledger, cx.reach(0));
    let found = match (target, inherited) {
        (Target::Counter { key, at: time }, _) if at.is_none() => {
            ledger.add_up(key, *time, reach).map(|()| Answer::Entry(ledger.counter_at(key, *time)))
        }
        (Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. }, _) => {
            match inherited {
                Some(snapshot) => Ok(ledger.inherited_entry(snapshot, key)),
                None if at.is_some() => Ok(ledger.entry(at, key)),
                None => {
                    ledger.add_up(key, Timestamp::NEVER, reach).map(|()| ledger.entry(None, key))
                }
            }
            .map(Answer::Entry)
        }
        (Target::Range { range, limit }, Some(snapshot)) => {
            ledger.scan_inherited(snapshot, (range, cx.owned(at)), *limit as usize, reach)
        }
        (Target::Range { range, limit }, None) => {
            ledger.scan(at, (range, cx.owned(at)), *limit as usize, reach)
        }
        (Target::Table(_), _) => {
            unreachable!("a page of a table is searched for in the background")
        }
        (Target::Changes(query), _) => {
            let (feed, bill) = (
                FeedRead::new(cx, feeds, member, query)?,
                Bill::new(KEY_WORK_BYTES, cx.meter.cap_bytes()),
            );
            let page = feed.run(&bill);
            cx.ledger.take_in(&bill);
            cx.spend_work(read.from.party(), bill.total());
            return page
                .inspect(|_| cx.events.note(Event::FeedPage))
                .map(|it| Answer::Changes(Box::new(it)));
        }
    };
    found.map_err(|CutShort| refuse_scan(cx, read.from))
}
