//! A member's claims and payments, kept in SQLite or PostgreSQL. `harbor/docs/mirror.md` is the guide.
//!
//! A [`Mirror`] goes in steps. Each takes one snapshot of the ledger, learns which claims have changed since the
//! last, reads those whole, and writes them and its new place in one SQL transaction. Nothing is remembered
//! outside the database, so a step that is cut short has not happened.

mod backlog;
mod database;
mod locked;
mod place;
mod postgres;
mod receipts;
mod rows;
mod stamps;

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_client::{
    Client, Epoch, Expiry, Key, Outage, Refusal, Snapshot, Timestamp, Violation,
};
use ledgerline_harbor::account_key;

use database::Connection;
pub use database::Database;
use place::{FOLLOWED, Place};
pub use receipts::{Kept, KeptReceipts};
use rows::Rows;

/// A replica walks all members' keys in each epoch of a feed. Over a longer gap, the indexes cost it less.
const FEED_EPOCHS: u64 = 64;

/// How many claims are read at once, and how many are written by one statement.
const CONCURRENT_READS: usize = 128;
const STATEMENT_CLAIMS: usize = 256;

/// After a step that takes less than this, one that is twice as long still fits in a snapshot's life.
const QUICK_STEP: Duration = Duration::from_secs(10);

/// How often it looks whether a lost key of pseudonyms has been given again.
const GIFTS_EVERY: Duration = Duration::from_secs(30);

/// While it is loading, receipts wait until so many records can share their round trips.
const RECORDS_PER_FETCH: usize = 256;

/// So that one slow answer does not undo a whole step.
const READ_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// These name no patient, so they are safe to log. After any of them the tables are as a whole step left them.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Ledger(#[from] ledgerline_client::Error),
    #[error("{0}")]
    Locked(ledgerline_client::secrecy::Locked),
    #[error("{0}")]
    Database(sqlx::Error),
    #[error(
        "a database is the path of a SQLite file, or a URL that begins with postgres:// and has \
         any / ? # = or @ in its names and its password escaped"
    )]
    UnknownDatabase,
    #[error("cannot use the database's URL: {0}")]
    Setting(String),
    #[error("its encoding must be UTF8, since other members may write any character")]
    Encoding,
    #[error("it is {0}'s mirror: give each member a database of its own")]
    OtherMember(String),
    #[error("it is a mirror of another consortium: name another database, or delete this one")]
    OtherConsortium,
    #[error(
        "it is not a mirror in this version's format: name an empty database, and it is loaded anew"
    )]
    Format,
    #[error("the consortium is still being loaded: start the mirror once its rules are in force")]
    Loading,
    #[error("one of its tables receipts, seals and charter is damaged")]
    Damaged,
}

/// Its message already has its cause's, so it is not given as a source too.
impl From<sqlx::Error> for Error {
    fn from(error: sqlx::Error) -> Error {
        Error::Database(error)
    }
}

/// Where a step has left the tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub as_of: Timestamp,
    /// Whether they hold exactly the transactions before `as_of`. Otherwise some are still to be loaded.
    pub complete: bool,
    /// How many claims and links the step wrote.
    pub records: usize,
}

impl Progress {
    /// `as_of`, as `2030-01-31T09:30:00Z`.
    pub fn time(&self) -> String {
        humantime::format_rfc3339_seconds(self.as_of.date()).to_string()
    }
}

pub struct Mirror {
    client: Client,
    database: Database,
    /// It is less than the `largest_batch` while records are too large, or the ledger too slow, for that.
    batch: usize,
    largest_batch: usize,
    /// How many records it has loaded since it last fetched receipts, unless the last step was complete.
    loaded: Option<usize>,
    /// The edition of the keyring with which the last step began.
    keyring: Option<u64>,
    looked_for_gifts: Option<Instant>,
    /// Where the last step found or left the tables.
    reached: Option<Progress>,
    /// A step takes it, and gives it back only with no transaction open.
    connection: Option<Connection>,
}

impl Mirror {
    /// Creates the tables if need be. A step loads up to `batch` records, besides those that the feed names.
    pub async fn open(
        client: Client,
        database: Database,
        batch: NonZeroUsize,
    ) -> Result<Mirror, Error> {
        let batch = batch.get();
        let mut mirror = Mirror {
            client,
            database,
            batch,
            largest_batch: batch,
            loaded: None,
            keyring: None,
            looked_for_gifts: None,
            reached: None,
            connection: None,
        };
        mirror.connection = Some(mirror.connect().await?);
        Ok(mirror)
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let mut connection = Connection::open(&self.database).await?;
        Place::establish(&mut connection, &self.client).await?;
        Ok(connection)
    }

    /// Moves the tables on to the newest snapshot, or returns `None` if they have had all that it can give.
    /// Neither an error nor dropping the future loses anything: call again.
    pub async fn step(&mut self) -> Result<Option<Progress>, Error> {
        use ledgerline_client::Error::{Expired, Unavailable};
        loop {
            let (began, batch) = (Instant::now(), self.batch);
            let result = self.try_step().await;
            // Other members choose how large their records are, so no one size of step always fits.
            self.batch = match &result {
                Err(Error::Ledger(Expired(Expiry::Snapshot) | Unavailable(_))) => batch.div_ceil(2),
                Ok(Some(_)) if began.elapsed() < QUICK_STEP => {
                    batch.saturating_mul(2).min(self.largest_batch)
                }
                _ => batch,
            };
            if batch == 1 || !matches!(result, Err(Error::Ledger(Expired(Expiry::Snapshot)))) {
                return result;
            }
        }
    }

    /// How far the tables were at the last step, even if another mirror of the database had taken them there.
    pub fn reached(&self) -> Option<Progress> {
        self.reached
    }

    /// Fetches and stores the receipts of all that the steps so far have loaded, unless those are few and more are to come.
    /// It is as safe to cut short as a step. `missed` grows by the number that replicas no longer keep.
    pub async fn keep_receipts(&mut self, missed: &mut usize) -> Result<(), Error> {
        if self.loaded.is_some_and(|records| records < RECORDS_PER_FETCH) {
            return Ok(());
        }
        self.loaded = None;
        let mut connection = self.take_connection().await?;
        while let Some(more) = receipts::keep_some(&mut connection, &self.client).await? {
            *missed += more;
        }
        self.connection = Some(connection);
        Ok(())
    }

    async fn take_connection(&mut self) -> Result<Connection, Error> {
        match self.connection.take() {
            Some(connection) => Ok(connection),
            None => self.connect().await,
        }
    }

    async fn try_step(&mut self) -> Result<Option<Progress>, Error> {
        let snapshot = self.client.snapshot().await?;
        let charter = snapshot.client().governing_charter().await?;
        // Records are loaded one by one, so a status would not tell of the rest.
        let loaded = ledgerline_harbor::origin::loaded_before(charter);
        if snapshot.as_of().date() < loaded {
            return if loaded > charter.begins().date() { Err(Error::Loading) } else { Ok(None) };
        }
        let mut connection = self.take_connection().await?;
        let mut place = Place::begin(&mut connection, &self.client).await?.ok_or(Error::Format)?;
        place.follow_rights(&self.client, charter);
        let (as_of, complete) = (charter.end_of(place.epoch()), place.backlog.is_empty());
        // A replica that lags can offer an older snapshot than the last.
        let is_new = snapshot.epoch() > place.epoch();
        let progress = if is_new || snapshot.epoch() == place.epoch() && !place.backlog.is_empty() {
            Some(self.advance(&mut connection, place, &snapshot).await?)
        } else {
            connection.run("ROLLBACK").await?;
            None
        };
        self.connection = Some(connection);
        self.reached = progress.or(Some(Progress { as_of, complete, records: 0 }));
        let loading = progress.filter(|it| !it.complete);
        self.loaded = loading.map(|it| it.records + self.loaded.unwrap_or(0));
        Ok(progress)
    }

    async fn advance(
        &mut self,
        connection: &mut Connection,
        mut place: Place,
        snapshot: &Snapshot,
    ) -> Result<Progress, Error> {
        let keyring = Some(self.client.vault().keys().keyring().edition);
        if keyring != self.keyring && locked::take_outdated(connection, self.client.vault()).await?
        {
            place.backlog.add_since(&self.client, Timestamp(0));
        }
        let mut changed = self.follow(snapshot, place.epoch()).await?.unwrap_or_else(|| {
            place.backlog.add_since(&self.client, self.client.charter().end_of(place.epoch()));
            Vec::new()
        });
        changed.extend(place.backlog.take(snapshot, self.batch).await?);
        let looks_for_gifts = self.looked_for_gifts.is_none_or(|at| at.elapsed() >= GIFTS_EVERY);
        let vault = self.client.vault();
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

        let reads = stream::iter(&subjects).map(|subject| read(snapshot, subject));
        let mut chunks = reads.buffer_unordered(CONCURRENT_READS).try_chunks(STATEMENT_CLAIMS);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|failed| failed.1)?;
            chunk.into_iter().fold(Rows::default(), Rows::merge).store(connection).await?;
        }

        let balance = snapshot.counter(account_key(self.client.name())).await?;
        let (as_of, complete) = (snapshot.as_of(), place.backlog.is_empty());
        let progress = Progress { as_of, complete, records: subjects.len() };
        place.commit(connection, snapshot.epoch(), progress, balance.try_into().ok()).await?;
        self.keyring = keyring;
        self.looked_for_gifts = looks_for_gifts.then(Instant::now).or(self.looked_for_gifts);
        Ok(progress)
    }

    /// The keys that the feed names after `epoch`, unless it no longer has them or they are too many for a step.
    ///
    /// Harbor's rules let no claim, ruling, payment or void be written without its status.
    async fn follow(&self, snapshot: &Snapshot, epoch: Epoch) -> Result<Option<Vec<Key>>, Error> {
        use ledgerline_client::Error::{CursorExpired, Denied, Unavailable};
        if epoch == Epoch(0) || epoch + FEED_EPOCHS < snapshot.epoch() {
            return Ok(None);
        }
        let changes = |table| async move {
            match snapshot.changes_after(table, epoch, self.batch).await {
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
            Err(CursorExpired | Unavailable(Outage::Refused(Refusal::NotKept))) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

async fn read(snapshot: &Snapshot, subject: &Key) -> Result<Rows, Error> {
    for pause in READ_PAUSES {
        match Rows::read(snapshot, subject).await {
            Err(Error::Ledger(ledgerline_client::Error::Unavailable(_))) => {
                tokio::time::sleep(pause).await
            }
            result => return result,
        }
    }
    Rows::read(snapshot, subject).await
}
