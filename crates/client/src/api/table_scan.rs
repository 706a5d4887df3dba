//! Listing all that a member may read of a table, as it was at one seal.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_commit::Breadth;
use ledgerline_protocol::{
    Answer, Digest, Entry, Epoch, Hasher, Key, Level, Refusal, Scope, ShardId, TablePage,
    TableQuery, TableRow, Target, Timestamp, Violation, limits,
};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::client::Client;
use super::feed::{Feed, Start};
use super::snapshot::Snapshot;
use super::table_cursor::TableCursor;
use crate::error::{Error, Expiry, Outage};
use crate::link::Reading;
use crate::time::TIMEOUT;

/// A replica that misses one request to hold the seal gets the next before it would let go.
const HOLD_EVERY: Duration = Duration::from_secs(15);

/// A caller may want only one page, so other shards are not asked unless it is this slow to find.
const FIRST_PAGE_ALONE_FOR: Duration = Duration::from_secs(1);

/// Each record and counter under a prefix that the member could read at one seal, exactly once. Three replicas have
/// vouched for each, and for there being no others.
///
/// Where others' records may lie among the member's, each shard first passes over the whole table, however narrow the
/// prefix. Otherwise the time would show where they are.
///
/// Shards take turns, and each one's rows come in the order of their keys. From its second page on, it reads one page
/// ahead in every shard. Replicas hold the seal for [15 minutes](TableQuery::HELD_FOR) after the last page, and for
/// [4 hours](TableQuery::OLDEST_HELD) at most. After that it fails with [`Expiry::Listing`].
pub struct TableScan {
    source: Source,
    /// The shards that have more, in the order of their turns.
    lanes: VecDeque<Lane>,
    shards: u16,
    rows: u64,
    has_paged: bool,
    held_at: Option<Instant>,
}

/// How far a [`TableScan`] has come. How much is left is not known, since that would tell of others' records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableProgress {
    pub rows: u64,
    pub shards_done: usize,
    pub shards: usize,
}

#[derive(Clone)]
struct Source {
    client: Client,
    prefix: Key,
    seal: Epoch,
}

struct Lane {
    shard: ShardId,
    /// The last key that was returned.
    after: Option<Key>,
    next: Next,
}

enum Next {
    Unasked,
    Asked(Fetch),
    Arrived(TablePage),
}

/// A page on its way. To drop it gives that up.
struct Fetch {
    task: JoinHandle<Result<TablePage, Error>>,
    /// Told each time that the replicas are found to be still searching.
    pulse: Arc<Notify>,
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Client {
    /// Lists a table (`claim`), or the keys that begin with some whole segments (`claim/r0`). It first waits about 3 s,
    /// for a seal that has all that was saved before the call.
    pub async fn table(&self, prefix: &str) -> Result<TableScan, Error> {
        self.snapshot_of_tables(&[prefix]).await?.table(prefix).await
    }

    /// Waits for a snapshot in which these prefixes have all that was saved before the call, to [list](Snapshot::table)
    /// them as of one moment. It needs only their shards.
    pub async fn snapshot_of_tables(&self, prefixes: &[&str]) -> Result<Snapshot, Error> {
        let present = self.present().await?;
        self.require_listings().await?;
        for prefix in prefixes {
            self.charter().sight(self.member(), prefix, self.charter().epoch_of(present.time()))?;
        }
        self.snapshot_of_now(|charter| {
            let scopes = prefixes.iter().map(|it| Ok(charter.scope(it)?.shards));
            Ok(scopes.collect::<Result<Vec<_>, Violation>>()?.concat())
        })
        .await
    }

    /// Goes on exactly where an earlier listing of this member and prefix left off, at the same seal.
    pub async fn resume_table(
        &self,
        prefix: &str,
        cursor: TableCursor,
    ) -> Result<TableScan, Error> {
        let TableCursor { listing, seal, places, shards, rows } = cursor;
        let source = Source { client: self.clone(), prefix: Scope::stem(prefix).into(), seal };
        if source.listing() != listing {
            return Err(Error::BadCursor);
        }
        self.require_listings().await?;
        // The cursor may be from another client, which has heard of more shards.
        self.link().placing_in(seal, places.first().map_or(ShardId(0), |it| it.0)).await?;
        Ok(TableScan { shards, rows, ..TableScan::new(source, places) })
    }

    async fn require_listings(&self) -> Result<(), Error> {
        self.learn_charter(TIMEOUT).await?;
        let has_them = |time| self.charter().level_at(time) >= Level::THIRD;
        match has_them(self.link().past()) || has_them(self.present().await?.time()) {
            true => Ok(()),
            false => Err(Outage::NoListings.into()),
        }
    }
}

impl Snapshot {
    /// See [`Client::table`].
    pub async fn table(&self, prefix: &str) -> Result<TableScan, Error> {
        let (client, seal) = (self.client(), self.epoch());
        client.require_listings().await?;
        let scope = self.placing_of(prefix).await?.scope(prefix)?;
        client.charter().sight(client.member(), prefix, seal)?;
        let source = Source { client: client.clone(), prefix: scope.prefix.into(), seal };
        Ok(TableScan::new(source, scope.shards.iter().map(|shard| (*shard, None)).collect()))
    }
}

impl TableScan {
    fn new(source: Source, places: Vec<(ShardId, Option<Key>)>) -> TableScan {
        let lane = |(shard, after)| Lane { shard, after, next: Next::Unasked };
        let lanes = VecDeque::from_iter(places.into_iter().map(lane));
        let shards = lanes.len() as u16;
        TableScan { source, lanes, shards, rows: 0, has_paged: false, held_at: None }
    }

    /// The seal. [`Snapshot::changes_after`] leads from it to a later one.
    pub fn epoch(&self) -> Epoch {
        self.source.seal
    }

    /// It lists exactly what the transactions from before this time left.
    pub fn as_of(&self) -> Timestamp {
        self.source.client.charter().end_of(self.source.seal)
    }

    /// The changes that follow the listing, with none missed and none that it already shows.
    pub async fn feed(&self) -> Result<Feed, Error> {
        self.source.client.feed(self.source.prefix.as_str(), Start::Since(self.as_of())).await
    }

    /// Just after the last page that was returned.
    pub fn cursor(&self) -> TableCursor {
        TableCursor {
            listing: self.source.listing(),
            seal: self.source.seal,
            places: self.lanes.iter().map(|lane| (lane.shard, lane.after.clone())).collect(),
            shards: self.shards,
            rows: self.rows,
        }
    }

    pub fn progress(&self) -> TableProgress {
        let shards = usize::from(self.shards);
        TableProgress { rows: self.rows, shards_done: shards - self.lanes.len(), shards }
    }

    pub fn is_finished(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Up to `limit` rows, and no more than [`TABLE_ROWS`](limits::TABLE_ROWS), or `None` after the last page. Any page
    /// may be short. One is empty if the replicas have spent 5 s passing others' records, or if nothing was left.
    ///
    /// Neither an error nor dropping the future loses a row: call again.
    pub async fn next_page(&mut self, limit: usize) -> Result<Option<Vec<TableRow>>, Error> {
        if self.is_finished() {
            return Ok(None);
        }
        let (limit, reads_ahead) = (limit.clamp(1, limits::TABLE_ROWS), self.has_paged);
        let asks_all = reads_ahead || self.rows == 0 && self.source.needs_pass();
        let alone_for = if asks_all { Duration::ZERO } else { FIRST_PAGE_ALONE_FOR };
        let gathered = match tokio::time::timeout(alone_for, self.gather(limit)).await {
            Ok(gathered) => gathered,
            Err(_) => {
                self.read_ahead(limit);
                self.gather(limit).await
            }
        };
        if gathered != Ok(true) {
            self.hold_seal().await;
        }
        gathered?;
        let rows = self.take(limit);
        if reads_ahead {
            self.read_ahead(limit);
        }
        self.has_paged = true;
        Ok(Some(rows))
    }

    /// Has the replicas go on holding the seal, as each page does. Call it while a listing waits for its turn.
    pub async fn hold_seal(&mut self) {
        if self.held_at.is_none_or(|it| it.elapsed() >= HOLD_EVERY) {
            // A shard that cannot hold it says why when its page is asked for.
            join_all(self.lanes.iter().map(|lane| self.source.read(lane.shard, None, 0))).await;
            self.held_at = Some(Instant::now());
        }
    }

    fn read_ahead(&mut self, limit: usize) {
        self.lanes.iter_mut().for_each(|lane| lane.ask(&self.source, limit));
    }

    /// Waits until the first lanes have a page's worth between them, and says whether that is all that is left.
    async fn gather(&mut self, limit: usize) -> Result<bool, Error> {
        let (began, mut room) = (Instant::now(), Room::for_page(limit));
        for lane in &mut self.lanes {
            if room.is_full() || began.elapsed() >= TIMEOUT {
                return Ok(false);
            }
            lane.ask(&self.source, limit);
            let Some(page) = lane.arrival().await? else { return Ok(false) };
            if room.fit(&page.rows) < page.rows.len() || page.more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The only place where the cursor moves.
    fn take(&mut self, limit: usize) -> Vec<TableRow> {
        let (mut rows, mut room) = (Vec::new(), Room::for_page(limit));
        while let Some(Lane { after, next: Next::Arrived(page), .. }) = self.lanes.front_mut() {
            let fitting = room.fit(&page.rows);
            if let Some(last) = page.rows[..fitting].last() {
                *after = Some(last.key.clone());
            }
            rows.extend(page.rows.drain(..fitting));
            let (is_used_up, more) = (page.rows.is_empty(), page.more);
            if !is_used_up {
                break;
            }
            let lane = self.lanes.pop_front().expect("it is the first");
            if more {
                self.lanes.push_back(Lane { next: Next::Unasked, ..lane });
                break;
            }
        }
        self.rows += rows.len() as u64;
        rows
    }
}

/// What a page can still take.
struct Room {
    rows: usize,
    bytes: usize,
}

impl Room {
    fn for_page(rows: usize) -> Room {
        Room { rows, bytes: limits::SCAN_BYTES + 1 }
    }

    fn is_full(&self) -> bool {
        self.rows == 0 || self.bytes == 0
    }

    /// Takes as many of the first `rows` as it can, and says how many.
    fn fit(&mut self, rows: &[TableRow]) -> usize {
        let fits = |TableRow { key, entry }: &&TableRow| {
            let value_bytes = if let Entry::Record { value, .. } = entry { value.len() } else { 0 };
            let fits = !self.is_full();
            self.rows = self.rows.saturating_sub(1);
            self.bytes = self.bytes.saturating_sub(key.as_str().len() + value_bytes);
            fits
        };
        rows.iter().take_while(fits).count()
    }
}

impl Lane {
    fn ask(&mut self, source: &Source, limit: usize) {
        let Next::Unasked = self.next else { return };
        let (source, shard, after) = (source.clone(), self.shard, self.after.clone());
        let pulse = Arc::new(Notify::new());
        let beat = pulse.clone();
        let task = tokio::spawn(async move {
            loop {
                match source.read(shard, after.clone(), limit).await? {
                    page if page == TablePage::NOTHING_YET => beat.notify_waiters(),
                    page => return Ok(page),
                }
            }
        });
        self.next = Next::Asked(Fetch { task, pulse });
    }

    /// The page that was asked for, or `None` if the replicas are still searching.
    async fn arrival(&mut self) -> Result<Option<&TablePage>, Error> {
        if let Next::Asked(Fetch { task, pulse }) = &mut self.next {
            let fetched = tokio::select! {
                fetched = task => fetched.unwrap_or(Err(Outage::Stopped.into())),
                () = pulse.notified() => return Ok(None),
            };
            self.next = Next::Unasked;
            self.next = Next::Arrived(fetched?);
        }
        Ok(if let Next::Arrived(page) = &self.next { Some(page) } else { None })
    }
}

impl Source {
    /// Whether each shard must pass over the whole table before its first page. They had best all begin at once.
    fn needs_pass(&self) -> bool {
        let charter = self.client.charter();
        let sight = charter.sight(self.client.member(), self.prefix.as_str(), self.seal);
        sight.is_ok_and(|it| it.own_range().is_none())
    }

    fn listing(&self) -> Digest {
        let listing = (self.client.charter().consortium(), self.client.name(), &self.prefix);
        Hasher::new("table listing").with(&listing).finish()
    }

    async fn read(
        &self,
        shard: ShardId,
        after: Option<Key>,
        limit: usize,
    ) -> Result<TablePage, Error> {
        let query = TableQuery { shard, prefix: self.prefix.clone(), after, limit: limit as u32 };
        // Any replica may be needed for a later page, so all must hold the seal.
        let breadth = if query.is_hold() { Breadth::Wide } else { Breadth::Narrow };
        let reading = Reading { breadth, ..Reading::outside_call(Some(self.seal)) };
        match self.client.link().read(Target::Table(Box::new(query)), &reading).await {
            Ok(Answer::Table(page)) => Ok(Arc::unwrap_or_clone(page)),
            Ok(_) => Err(Refusal::Invalid.into()),
            Err(Error::Expired(Expiry::Snapshot)) => Err(Error::Expired(Expiry::Listing)),
            // It could read something at the seal, or the listing would not have begun.
            Err(Error::Denied(Violation::MayNotRead)) => Err(Error::Expired(Expiry::Grants)),
            Err(error) => Err(error),
        }
    }
}
