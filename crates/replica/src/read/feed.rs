//! Pages of the change feed, cut from the history when they are asked for.
//!
//! A page depends only on the query, on the changes that its asker may read, and on the seals, which
//! are public. So honest replicas cut it alike, and it tells nothing of anyone else's keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{
    Change, Charter, Epoch, FeedPage, FeedQuery, Key, Kind, MemberId, Op, Place, Refusal, Seal,
    ShardId, Timestamp, limits,
};

use super::feed_cache::{DecodedSlice, FeedCache};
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

/// What it costs to find the keys in a slice that has been decoded, in bytes of reading.
const SLICE_WORK_BYTES: usize = 512;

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

    /// Whether it may take in another epoch.
    fn is_open(&self) -> bool {
        !self.is_full() && self.weight < SPAN_WEIGHT
    }

    fn extend(&mut self, transactions: u32) {
        self.last = self.last + 1;
        self.weight += match transactions {
            0 => EMPTY_EPOCH_WEIGHT,
            _ => transactions.clamp(LEAST_EPOCH_WEIGHT, SPAN_WEIGHT),
        };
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
    applied: Epoch,
    cache: Arc<FeedCache>,
}

impl FeedRead {
    pub fn new(
        cx: &Context,
        cache: &Arc<FeedCache>,
        member: MemberId,
        query: &FeedQuery,
    ) -> Result<FeedRead, Refusal> {
        if !(Epoch(1)..=query.through).contains(&query.from.epoch) {
            return Err(Refusal::Invalid);
        }
        if query.through > cx.ledger.applied() {
            return Err(Refusal::NotReady);
        }
        if query.from.epoch < cx.ledger.metadata().oldest {
            return Err(Refusal::NotKept);
        }
        // A pinned snapshot keeps no writes in memory, however long the page waits.
        let (applied, cache) = (cx.ledger.applied(), cache.clone());
        let at = Some(applied).filter(|it| cx.ledger.has_snapshot(*it));
        let (charter, store) = ((cx.charter.clone(), cx.now), cx.ledger.store().snapshot(at));
        Ok(FeedRead {
            query: query.clone(),
            member,
            shard: cx.me.shard,
            charter,
            store,
            applied,
            cache,
        })
    }

    pub fn run(&self, bill: &Bill) -> Result<FeedPage, Refusal> {
        let (query, (chain, now)) = (&self.query, &self.charter);
        let charter = chain.at(*now);
        let scope = charter.scope(query.prefix.as_str()).map_err(Refusal::Denied)?;
        let (member, owned) =
            (charter.member(self.member), chain.owned_in(query.through, self.shard));
        let shows = |key: &str| scope.shows(key, member) && owned.has(key);
        let span = self.span(scope.searched_by(member), shows, bill);
        bill.add(span.bytes_read);
        if span.bytes_read > bill.most_bytes() {
            return Err(Refusal::Throttled);
        }
        if span.last < query.from.epoch {
            return Err(Refusal::NotKept);
        }
        fill(&*self.store, span, scope.kind(), bill)
    }

    /// Looks among the keys that begin with these whole `segments`. It is not whole if it has read more than the `bill`
    /// allows, but the next attempt will then get further. It ends where the history has a gap.
    fn span(&self, segments: &str, shows: impl Fn(&str) -> bool, bill: &Bill) -> Span {
        let FeedQuery { from, through, .. } = &self.query;
        let mut span =
            Span { changed: BTreeMap::new(), last: from.epoch - 1, weight: 0, bytes_read: 0 };
        let ranges = [["", "\0"], ["/", "0"]]
            .map(|[start, end]| format!("{segments}{start}")..format!("{segments}{end}"));
        while span.last < *through
            && span.is_open()
            && span.bytes_read <= bill.most_bytes()
            && let Some(seal) = self.seal(span.last + 1, &mut span.bytes_read)
        {
            span.extend(seal.report.count);
            let (epoch, mut rows) = (span.last, (1..).take_while(|_| seal.report.count > 0));
            while span.bytes_read <= bill.most_bytes()
                && let Some(row) = rows.next()
                && let Some(slice) = self.slice((epoch, row), &mut span.bytes_read, bill)
            {
                for (key, op) in ranges.iter().flat_map(|range| slice.within(range)) {
                    span.bytes_read += key.len();
                    if shows(key) && from.precedes(epoch, key) {
                        span.add(key.into(), op);
                    }
                }
            }
        }
        span
    }

    fn seal(&self, epoch: Epoch, bytes_read: &mut usize) -> Option<Seal> {
        let name = schema::history(epoch, 0);
        let row = self.store.get(&name)?;
        *bytes_read += row.len();
        page_format::seal_in(&name, &row)
    }

    /// Whoever is the first to need one pays for decoding it.
    fn slice(
        &self,
        name @ (epoch, row): (Epoch, u32),
        bytes_read: &mut usize,
        bill: &Bill,
    ) -> Option<Arc<DecodedSlice>> {
        *bytes_read += SLICE_WORK_BYTES;
        self.cache.get(name).or_else(|| {
            let (row, (chain, _)) = (self.store.get(&schema::history(epoch, row))?, &self.charter);
            let Some(slice) = DecodedSlice::of(&row, chain.level_at(chain.end_of(epoch - 1)))
            else {
                bill.note_damage();
                return None;
            };
            *bytes_read += row.len() + slice.key_bytes();
            let slice = Arc::new(slice);
            self.cache.keep(name, slice.clone(), self.applied);
            Some(slice)
        })
    }
}

/// A write-once record is the same at every later seal, so any of those supplies it.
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
