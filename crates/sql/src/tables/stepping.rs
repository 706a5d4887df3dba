//! One table's share of a step: some pages of its listing, or some epochs of its feed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_client::Error::{Expired, Unavailable};
use ledgerline_client::{Change, Entry, Expiry, Key, Op, Snapshot, TableRow, TableScan, limits};

use super::place::{Place, Stage};
use super::rights;
use super::wave::Wave;
use crate::{Connection, Error, is_history_gone};

/// A step begins no further page, wave of reads or deletion after this long. It always makes one, and so gets further.
const WORKS_FOR: Duration = Duration::from_secs(5);

/// Each step tries again all the records that the database has refused. If there would be more, it fails.
const MOST_REFUSED: usize = 100;

/// What one table's steps hand on.
#[derive(Default)]
pub(super) struct Kept {
    /// The listing that the last step read from, so that the pages which that has read ahead are not wasted.
    scan: Option<TableScan>,
    wave: Wave,
}

pub(super) struct Stepping<'a> {
    pub connection: &'a mut Connection,
    pub snapshot: &'a Snapshot,
    pub place: &'a mut Place,
    pub batch: usize,
    pub began: Instant,
}

impl Stepping<'_> {
    /// Returns how many records it has written or deleted.
    pub async fn run(mut self, kept: &mut Kept) -> Result<usize, Error> {
        let (client, table) = (self.snapshot.client(), self.place.columns.table.clone());
        let version = rights::version_of(client.charter(), self.snapshot.epoch());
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
        // This comes first, so that a member that may read nothing keeps what it had.
        let scan = kept.scan.insert(self.snapshot.table(&table).await?);
        self.place.abandon();
        let mut deleted = String::new();
        while let Some(last) = self.place.columns.delete_some(self.connection, &deleted).await? {
            if self.is_over() {
                return Ok(0);
            }
            deleted = last;
        }
        self.place.begin_at(scan.epoch(), version.version());
        self.list(&mut kept.scan).await.map_err(|error| match error {
            // Replicas were asked too late to hold it. The next step has a new one.
            Error::Ledger(Expired(Expiry::Listing)) => Expired(Expiry::Snapshot).into(),
            error => error,
        })
    }

    fn is_over(&self) -> bool {
        self.began.elapsed() >= WORKS_FOR
    }

    async fn go_on(&mut self, stage: Stage, kept: &mut Kept) -> Result<usize, Error> {
        let Kept { scan: kept, wave } = kept;
        let Stage::Listing(cursor) = stage else { return self.follow(wave).await };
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
            if records >= self.batch || self.is_over() {
                break;
            }
        }
        kept.take_if(|it| it.is_finished());
        let cursor = kept.as_ref().map(|it| it.cursor().to_string());
        self.place.stage = cursor.map_or(Stage::Following, Stage::Listing);
        Ok(records)
    }

    /// It takes more of the feed only once it has read all the keys that it has passed.
    async fn follow(&mut self, wave: &mut Wave) -> Result<usize, Error> {
        let has_passed = self.place.unread.is_empty();
        let mut records = if has_passed { self.pass_changes().await? } else { 0 };
        while !self.place.unread.is_empty() {
            let (read, failure) = self.read_some(wave).await?;
            records += read;
            match failure {
                Some(failure) if records == 0 && !has_passed => return Err(failure.into()),
                None if !self.is_over() => {}
                _ => break,
            }
        }
        Ok(records)
    }

    /// Writes what the next changes tell, and notes the keys that are to be read.
    async fn pass_changes(&mut self) -> Result<usize, Error> {
        let (snapshot, table) = (self.snapshot, &self.place.columns.table);
        let (changes, through) =
            snapshot.first_changes_after(table, self.place.epoch(), self.batch).await?;
        // Each key's last change stands.
        let mut last =
            BTreeMap::from_iter(self.place.refused.keys().map(|it| (Key::from(it.as_str()), None)));
        last.extend(changes.into_iter().map(|it| (it.key.clone(), told(it))));
        let mut rows = Vec::new();
        for (key, told) in last {
            match told {
                Some(entry) => rows.push(TableRow { key, entry }),
                None => drop(self.place.unread.insert(key.to_string())),
            }
        }
        self.write(&rows).await?;
        self.place.pass(through, through);
        Ok(rows.len())
    }

    /// Reads and writes one wave of the unread keys. Returns how many it has read, and why any are left for a later step.
    async fn read_some(
        &mut self,
        wave: &mut Wave,
    ) -> Result<(usize, Option<ledgerline_client::Error>), Error> {
        let (snapshot, began) = (self.snapshot, Instant::now());
        let keys = self.place.unread.iter().take(wave.reads()).map(|it| Key::from(it.as_str()));
        let reads = keys.map(async |key| Ok(TableRow { entry: snapshot.entry(&key).await?, key }));
        let (mut rows, mut failure) = (Vec::new(), None);
        for read in join_all(reads).await {
            match read {
                Ok(row) => rows.push(row),
                Err(error @ (Unavailable(_) | Expired(Expiry::Snapshot))) => failure = Some(error),
                Err(error) => return Err(error.into()),
            }
        }
        wave.end(&rows, began.elapsed(), failure.is_some());
        self.write(&rows).await?;
        self.place.pass(self.place.epoch(), snapshot.epoch());
        Ok((rows.len(), failure))
    }

    async fn write(&mut self, rows: &[TableRow]) -> Result<(), Error> {
        let (place, chain) = (&mut *self.place, self.snapshot.client().charter());
        for TableRow { key, .. } in rows {
            place.unread.remove(key.as_str());
            place.refused.remove(key.as_str());
        }
        place.refused.extend(place.columns.write(self.connection, chain, rows).await?);
        place.refusal().filter(|_| place.refused.len() > MOST_REFUSED).map_or(Ok(()), Err)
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
