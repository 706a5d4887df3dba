//! Pages of the change feed, cut from the history when they are asked for.
//!
//! A page depends only on the query, on the changes that its asker may read, and on the seals, which
//! are public. So honest replicas cut it alike, and it tells nothing of anyone else's keys.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use ledgerline_protocol::{
    Change, Charter, Epoch, FeedPage, FeedQuery, Key, Kind, Level, MemberId, Op, Place, Refusal,
    ShardId, Timestamp, limits,
};

use crate::context::Context;
use crate::io::Snapshot;
use crate::state::schema::{self, Stored};
use crate::state::{Bill, KEY_WORK_BYTES, page_format};

/// A page ends with the epoch that takes its span to this weight. An empty epoch weighs little, so
/// idle stretches pass quickly. Any other weighs as many transactions as its seal counts, but no
/// less than a floor, because a few transactions can write very many keys.
const SPAN_WEIGHT: u32 = 8_192;
const EMPTY_EPOCH_WEIGHT: u32 = 4;
const LEAST_EPOCH_WEIGHT: u32 = 512;

/// The first changes in a run of whole epochs: no more than fit in a page.
struct Span {
    changed: BTreeMap<(Epoch, Key), Option<Op>>,
    last: Epoch,
    weight: u32,
    bytes_read: usize,
}

impl Span {
    fn is_full(&self) -> bool {
        self.changed.len() == limits::SCAN_ROWS
    }

    /// Slices end where other members' writes make them, so their order must not show. A key's last write stands.
    fn add(&mut self, key: Key, op: Option<Op>) {
        self.changed.insert((self.last, key), op);
        if self.changed.len() > limits::SCAN_ROWS {
            self.changed.pop_last();
        }
    }

    /// Takes in the keys of a slice that are `wanted`, or fails if it is damaged.
    fn add_slice(&mut self, row: &[u8], level: Level, wanted: impl Fn(&str) -> bool) -> Option<()> {
        let (mut found, mut place) = (Vec::new(), 0);
        schema::visit_keys_of_slice(row, |key| {
            // It may take only a few bytes of the row.
            self.bytes_read += key.len();
            if wanted(key) {
                found.push((place, Key::from(key)));
            }
            place += 1;
        })?;
        let mut ops = match level >= Level::THIRD && !found.is_empty() {
            true => schema::ops_of_slice(row, found.iter().map(|(place, _)| *place))?.into_iter(),
            false => Default::default(),
        };
        found.into_iter().for_each(|(_, key)| self.add(key, ops.next()));
        Some(())
    }

    /// Takes in the next epoch, unless the span is long enough or the history has a gap.
    fn extend(&mut self, epoch: Epoch, transactions: u32) -> ControlFlow<()> {
        if self.is_full() || self.weight >= SPAN_WEIGHT || epoch != self.last + 1 {
            return ControlFlow::Break(());
        }
        self.last = epoch;
        self.weight += match transactions {
            0 => EMPTY_EPOCH_WEIGHT,
            _ => transactions.clamp(LEAST_EPOCH_WEIGHT, SPAN_WEIGHT),
        };
        ControlFlow::Continue(())
    }
}

/// All that it takes to cut one page, on any thread.
pub(super) struct FeedRead {
    query: FeedQuery,
    member: MemberId,
    shard: ShardId,
    /// The whole chain, and the time whose version governs.
    charter: (Arc<Charter>, Timestamp),
    store: Arc<dyn Snapshot>,
}

impl FeedRead {
    pub fn new(cx: &Context, member: MemberId, query: &FeedQuery) -> Result<FeedRead, Refusal> {
        if !(Epoch(1)..=query.through).contains(&query.from.epoch) {
            return Err(Refusal::Invalid);
        }
        if query.through > cx.ledger.applied() {
            return Err(Refusal::NotReady);
        }
        if query.from.epoch < cx.ledger.metadata().oldest {
            return Err(Refusal::NotKept);
        }
        let (charter, store) = ((cx.charter.clone(), cx.now), cx.ledger.store().snapshot(None));
        Ok(FeedRead { query: query.clone(), member, shard: cx.me.shard, charter, store })
    }

    pub fn run(&self, bill: &Bill) -> Result<FeedPage, Refusal> {
        let (query, (chain, now)) = (&self.query, &self.charter);
        let charter = chain.at(*now);
        let scope = charter.scope(query.prefix.as_str()).map_err(Refusal::Denied)?;
        let (member, owned) =
            (charter.member(self.member), chain.owned_in(query.through, self.shard));
        let span = span(self, bill, |key| scope.shows(key, member) && owned.has(key));
        bill.add(span.bytes_read);
        if span.bytes_read > bill.most_bytes() {
            return Err(Refusal::Throttled);
        }
        if span.last < query.from.epoch {
            return Err(Refusal::NotKept);
        }
        fill(&*self.store, span, scope.kind(), bill)
    }
}

/// It is not whole if it has read more than the `bill` allows.
fn span(read: &FeedRead, bill: &Bill, shows: impl Fn(&str) -> bool) -> Span {
    let FeedRead { query, store, charter: (chain, _), .. } = read;
    let (changed, last) = (BTreeMap::new(), query.from.epoch - 1);
    let mut span = Span { changed, last, weight: 0, bytes_read: 0 };
    let (from, before) =
        (schema::history(query.from.epoch, 0), schema::history(query.through + 1, 0));
    store.scan(&from, &before, &mut |row, value| {
        span.bytes_read += value.len();
        if span.bytes_read > bill.most_bytes() {
            return ControlFlow::Break(());
        }
        if let Some(seal) = page_format::seal_in(row, value) {
            return span.extend(seal.report.epoch, seal.report.count);
        }
        if schema::history_place(row).is_none_or(|(epoch, _)| epoch != span.last) {
            return ControlFlow::Break(());
        }
        let (epoch, level) = (span.last, chain.level_at(chain.end_of(span.last - 1)));
        let wanted = |key: &str| shows(key) && query.from.precedes(epoch, key);
        if span.add_slice(value, level, wanted).is_none() {
            bill.note_damage();
        }
        ControlFlow::Continue(())
    });
    span
}

/// A write-once record is the same at every later seal, so the newest state supplies it.
fn fill(store: &dyn Snapshot, span: Span, kind: Kind, bill: &Bill) -> Result<FeedPage, Refusal> {
    let (mut changes, mut bytes, mut is_cut) = (Vec::new(), 0, span.is_full());
    for ((epoch, key), op) in span.changed {
        if bytes > limits::SCAN_BYTES {
            is_cut = true;
            break;
        }
        let stored = || {
            let row = store.get(&schema::keyed(schema::DATA, key.as_str()))?;
            bill.add(KEY_WORK_BYTES + row.len());
            bill.parse(&row)
        };
        let record = match (kind == Kind::WriteOnce).then(stored) {
            None => None,
            Some(Some(Stored::Record { stamp, value })) => Some((stamp, value)),
            // Only damage can have lost it, and the scrub will repair that.
            Some(_) => return Err(Refusal::NotReady),
        };
        bytes += record.as_ref().map_or(0, |(_, value)| value.len());
        changes.push(Change { key, epoch, record, op });
    }
    let cut = changes.last().filter(|_| is_cut).map(Place::after);
    Ok(FeedPage { changes, next: cut.unwrap_or(Place::start_of(span.last + 1)) })
}
