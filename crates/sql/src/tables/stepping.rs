//! One table's share of a step: some pages of its listing, or some epochs of its feed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_client::Error::Expired;
use ledgerline_client::{Change, Entry, Expiry, Op, Snapshot, TableRow, TableScan, limits};

use super::place::{Place, Stage};
use super::rights;
use crate::{Connection, Error, is_history_gone, read_patiently};

/// A step asks for no further page after this long. Among many records of others, pages are slow and short.
const LISTS_FOR: Duration = Duration::from_secs(5);

/// How many records are read at once, and how many of those are held before they are written.
const CONCURRENT_READS: usize = 256;
const HELD_RECORDS: usize = 256;

pub(super) struct Stepping<'a> {
    pub connection: &'a mut Connection,
    pub snapshot: &'a Snapshot,
    pub place: &'a mut Place,
    pub batch: usize,
    pub began: Instant,
}

impl Stepping<'_> {
    /// Returns how many records it has written or deleted.
    pub async fn run(mut self, kept: &mut Option<TableScan>) -> Result<usize, Error> {
        let (client, table) = (self.snapshot.client(), self.place.columns.table.clone());
        let version = rights::version_of(client.charter(), self.snapshot.epoch());
        let layout = version.layout(&table).map_err(ledgerline_client::Error::from)?;
        self.place.columns.add_fields(self.connection, layout).await?;
        let why_again = match self.place.stage.clone() {
            Stage::Unlisted => None,
            _ if !rights::have_held(client, &table, self.place.rights, version) => {
                Some("an amendment has changed what this member may read of it".into())
            }
            stage => match self.go_on(stage, kept).await {
                Err(Error::Ledger(it)) if is_lost(&it) => Some(it.to_string()),
                result => return result,
            },
        };
        if let Some(why) = why_again {
            tracing::warn!("loading {table} again: {why}");
        }
        let scan = kept.insert(self.snapshot.table(&table).await?);
        self.place.columns.clear(self.connection).await?;
        self.place.begin_at(scan.epoch(), version.version());
        self.list(kept).await.map_err(|error| match error {
            // Replicas were asked too late to hold it. The next step has a new one.
            Error::Ledger(Expired(Expiry::Listing)) => Expired(Expiry::Snapshot).into(),
            error => error,
        })
    }

    async fn go_on(&mut self, stage: Stage, kept: &mut Option<TableScan>) -> Result<usize, Error> {
        let Stage::Listing(cursor) = stage else { return self.follow().await };
        let cursor = cursor.parse().or(Err(Error::Format))?;
        // The last step may have been undone, or a twin may have taken one since.
        if kept.as_ref().is_none_or(|it| it.cursor() != cursor) {
            let table = &self.place.columns.table;
            *kept = Some(self.snapshot.client().resume_table(table, cursor).await?);
        }
        self.list(kept).await
    }

    async fn list(&mut self, kept: &mut Option<TableScan>) -> Result<usize, Error> {
        let (scan, mut records) = (kept.as_mut().expect("it has a listing"), 0);
        while let Some(rows) = scan.next_page(self.batch.min(limits::TABLE_ROWS)).await? {
            records += rows.len();
            self.write(&rows).await?;
            if records >= self.batch || self.began.elapsed() >= LISTS_FOR {
                break;
            }
        }
        kept.take_if(|it| it.is_finished());
        let cursor = kept.as_ref().map(|it| it.cursor().to_string());
        self.place.stage = cursor.map_or(Stage::Following, Stage::Listing);
        Ok(records)
    }

    async fn follow(&mut self) -> Result<usize, Error> {
        let (snapshot, table) = (self.snapshot, &self.place.columns.table);
        let (changes, through) =
            snapshot.first_changes_after(table, self.place.epoch(), self.batch).await?;
        // Each key's last change stands.
        let last = BTreeMap::from_iter(changes.into_iter().map(|it| (it.key.clone(), told(it))));
        let (records, has_to_read) = (last.len(), last.values().any(Option::is_none));
        let rows = stream::iter(last).map(async |(key, told)| {
            let entry = match told {
                Some(entry) => entry,
                None => read_patiently(async || Ok(snapshot.entry(&key).await?)).await?,
            };
            Ok::<_, Error>(TableRow { key, entry })
        });
        let mut chunks = rows.buffer_unordered(CONCURRENT_READS).try_chunks(HELD_RECORDS);
        while let Some(chunk) = chunks.next().await {
            self.write(&chunk.map_err(|failed| failed.1)?).await?;
        }
        self.place.pass(through, if has_to_read { snapshot.epoch() } else { through });
        Ok(records)
    }

    async fn write(&mut self, rows: &[TableRow]) -> Result<(), Error> {
        self.place.columns.write(self.connection, self.snapshot.client().charter(), rows).await
    }
}

/// What a change has left at its key, if it says.
fn told(change: Change) -> Option<Entry> {
    match change {
        Change { record: Some((stamp, value)), .. } => Some(Entry::Record { stamp, value }),
        Change { op: Some(Op::Delete(_)), .. } => Some(Entry::Absent),
        _ => None,
    }
}

/// Whether a table can never go on from its place.
fn is_lost(error: &ledgerline_client::Error) -> bool {
    is_history_gone(error) || matches!(error, Expired(Expiry::Listing | Expiry::Grants))
}
