//! A member's claims and payments, kept in SQLite or PostgreSQL. `harbor/docs/mirror.md` is the guide.
//!
//! [`Claims`] are the contents of a [`Mirror`]. Each step learns which claims have changed since the last, reads those
//! whole from its snapshot, and writes them with its new place.

mod backlog;
mod locked;
mod place;
mod receipts;
mod rows;
mod stamps;

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_client::{Client, Epoch, Key, Snapshot, Timestamp, Violation};
use ledgerline_harbor::account_key;
use ledgerline_sql::{Connection, Contents, Progress, Step, is_history_gone, read_patiently};
pub use ledgerline_sql::{Database, Error, Mirror};

use place::{FOLLOWED, Place};
pub use receipts::{Kept, KeptReceipts};
use rows::Rows;

/// A replica walks all members' keys in each epoch of a feed. Over a longer gap, the indexes cost it less.
const FEED_EPOCHS: u64 = 64;

/// How many claims are read at once, and how many are written by one statement.
const CONCURRENT_READS: usize = 128;
const STATEMENT_CLAIMS: usize = 256;

/// How often it looks whether a lost key of pseudonyms has been given again.
const GIFTS_EVERY: Duration = Duration::from_secs(30);

/// While it is loading, receipts wait until so many records can share their round trips.
const RECORDS_PER_FETCH: usize = 256;

/// These name no patient, so they are safe to log.
#[derive(Debug, thiserror::Error)]
enum Obstacle {
    #[error("{0}")]
    Locked(ledgerline_client::secrecy::Locked),
    #[error("the consortium is still being loaded: start the mirror once its rules are in force")]
    Loading,
    #[error(
        "the charter has no tables of Harbor's, so it has no claims: name a table with --table"
    )]
    NoTables,
    #[error("one of its tables receipts, seals and charter is damaged")]
    Damaged,
}

impl From<Obstacle> for Error {
    fn from(obstacle: Obstacle) -> Error {
        Error::Application(obstacle.into())
    }
}

/// A step loads up to a batch of claims and links, besides those that the feed names.
#[derive(Default)]
pub struct Claims {
    /// How many records it has loaded since it last fetched receipts, unless the last step was complete.
    loaded: Option<usize>,
    /// The edition of the keyring with which the last step began.
    keyring: Option<u64>,
    looked_for_gifts: Option<Instant>,
    /// How many receipts replicas no longer kept, since it last said so.
    missed: usize,
}

impl Contents for Claims {
    const BATCH: NonZeroUsize = NonZeroUsize::new(2_000).unwrap();

    fn check(&self, client: &Client) -> Result<(), Error> {
        let has_tables = ledgerline_harbor::has_tables(client.charter().at(client.now()).terms());
        Ok(has_tables.then_some(()).ok_or(Obstacle::NoTables)?)
    }

    async fn establish(
        &mut self,
        connection: &mut Connection,
        client: &Client,
    ) -> Result<(), Error> {
        Place::establish(connection, client).await
    }

    async fn advance(
        &mut self,
        connection: &mut Connection,
        snapshot: &Snapshot,
        batch: usize,
    ) -> Result<Step, Error> {
        let client = snapshot.client();
        let charter = client.governing_charter().await?;
        // Records are loaded one by one, so a status would not tell of the rest.
        let loaded = ledgerline_harbor::origin::loaded_before(charter);
        if snapshot.as_of().date() < loaded {
            let is_loading = loaded > charter.begins().date();
            return if is_loading { Err(Obstacle::Loading.into()) } else { Ok(Step::Waited) };
        }
        let mut place = Place::begin(connection, client).await?.ok_or(Error::Format)?;
        place.follow_rights(client, charter);
        let (as_of, complete) = (charter.end_of(place.epoch()), place.backlog.is_empty());
        if snapshot.epoch() < place.epoch() || snapshot.epoch() == place.epoch() && complete {
            connection.roll_back().await?;
            self.loaded = None;
            return Ok(Step::Stayed(Progress { as_of, complete, records: 0 }));
        }
        let progress = self.load(connection, place, snapshot, batch).await?;
        self.loaded = (!progress.complete).then(|| progress.records + self.loaded.unwrap_or(0));
        Ok(Step::Moved(progress))
    }

    /// Fetches and stores the receipts of all that the steps so far have loaded, unless those are few and more are to come.
    async fn follow_up(
        &mut self,
        connection: &mut Connection,
        client: &Client,
    ) -> Result<(), Error> {
        if self.loaded.is_some_and(|records| records < RECORDS_PER_FETCH) {
            return Ok(());
        }
        self.loaded = None;
        while let Some(more) = receipts::keep_some(connection, client).await? {
            self.missed += more;
        }
        Ok(())
    }

    fn report(&mut self) -> Vec<(&'static str, usize)> {
        let missed = std::mem::take(&mut self.missed);
        if missed > 0 {
            let receipts = if missed == 1 { "receipt" } else { "receipts" };
            tracing::warn!(
                "missed {missed} {receipts}, which replicas no longer keep: see the view missed_receipts"
            );
        }
        vec![("missed_receipts", missed)]
    }
}

impl Claims {
    async fn load(
        &mut self,
        connection: &mut Connection,
        mut place: Place,
        snapshot: &Snapshot,
        batch: usize,
    ) -> Result<Progress, Error> {
        let client = snapshot.client();
        let keyring = Some(client.vault().keys().keyring().edition);
        if keyring != self.keyring && locked::take_outdated(connection, client.vault()).await? {
            place.backlog.add_since(client, Timestamp(0));
        }
        let mut changed = follow(snapshot, place.epoch(), batch).await?.unwrap_or_else(|| {
            place.backlog.add_since(client, client.charter().end_of(place.epoch()));
            Vec::new()
        });
        changed.extend(place.backlog.take(snapshot, batch).await?);
        let looks_for_gifts = self.looked_for_gifts.is_none_or(|at| at.elapsed() >= GIFTS_EVERY);
        let vault = client.vault();
        let mut subjects: BTreeSet<Key> = changed.into_iter().map(rows::subject).collect();
        let mut renamed = match vault.second_pseudonyms().is_empty() {
            true => locked::without_gifts(connection, vault, &subjects).await?,
            false => subjects.clone(),
        };
        if looks_for_gifts {
            renamed.extend(locked::given_again(connection, vault).await?);
        }
        for subject in renamed {
            locked::drop_stored(connection, &subject).await?;
            subjects.insert(subject);
        }

        let reads = stream::iter(&subjects)
            .map(|it| read_patiently(async || Rows::read(snapshot, it).await));
        let mut chunks = reads.buffer_unordered(CONCURRENT_READS).try_chunks(STATEMENT_CLAIMS);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|failed| failed.1)?;
            chunk.into_iter().fold(Rows::default(), Rows::merge).store(connection).await?;
        }

        let balance = snapshot.counter(account_key(client.name())).await?;
        let (as_of, complete) = (snapshot.as_of(), place.backlog.is_empty());
        let progress = Progress { as_of, complete, records: subjects.len() };
        place.commit(connection, snapshot.epoch(), progress, balance.try_into().ok()).await?;
        self.keyring = keyring;
        self.looked_for_gifts = looks_for_gifts.then(Instant::now).or(self.looked_for_gifts);
        Ok(progress)
    }
}

/// The keys that the feed names after `epoch`, unless it no longer has them or they are too many for a step.
///
/// Harbor's rules let no claim, ruling, payment or void be written without its status.
async fn follow(
    snapshot: &Snapshot,
    epoch: Epoch,
    batch: usize,
) -> Result<Option<Vec<Key>>, Error> {
    use ledgerline_client::Error::{Denied, Expired};
    use ledgerline_client::Expiry;
    if epoch == Epoch(0) || epoch + FEED_EPOCHS < snapshot.epoch() {
        return Ok(None);
    }
    let changes = |table| async move {
        match snapshot.changes_after(table, epoch, batch).await {
            // It can do without links, and loads them if it is given the right again.
            Err(Denied(Violation::MayNotRead)) if table == "link" => Ok(Some(Vec::new())),
            changes => changes,
        }
    };
    match try_join_all(FOLLOWED.map(changes)).await {
        Ok(feeds) => {
            let changes: Option<Vec<_>> = feeds.into_iter().collect();
            Ok(changes.map(|all| all.into_iter().flatten().map(|change| change.key).collect()))
        }
        Err(error) if is_history_gone(&error) || error == Expired(Expiry::Grants) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
