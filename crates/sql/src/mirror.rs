//! The steps of a mirror, whatever it holds: its snapshot, its connection, and how much it takes on.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use ledgerline_client::Error::{CursorExpired, Expired, Unavailable};
use ledgerline_client::{Client, Expiry, Outage, Refusal, Snapshot, Timestamp};

use crate::{Connection, Database, Error};

/// After a step that takes less than this, one that is twice as long still fits in a snapshot's life.
const QUICK_STEP: Duration = Duration::from_secs(10);

/// So that one slow answer does not undo a whole step.
const READ_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// What a mirror holds. A call that succeeds leaves no transaction open. After one that fails or is cut short, the
/// connection is dropped.
#[expect(async_fn_in_trait, reason = "a mirror is run by the task that has it")]
pub trait Contents {
    /// How many records a step takes on, unless its user says.
    const BATCH: NonZeroUsize;

    /// Fails unless there is something to mirror, by the charter that the client has.
    fn check(&self, client: &Client) -> Result<(), Error>;

    /// Creates the SQL tables if there are none, and otherwise checks whose they are.
    async fn establish(
        &mut self,
        connection: &mut Connection,
        client: &Client,
    ) -> Result<(), Error>;

    /// Moves the tables and their place towards `snapshot` in one transaction, by about `batch` records at most.
    /// A replica that lags can offer an older snapshot than the last, and a twin can have gone further.
    async fn advance(
        &mut self,
        connection: &mut Connection,
        snapshot: &Snapshot,
        batch: usize,
    ) -> Result<Step, Error>;

    /// Whatever else is due after a step.
    async fn follow_up(&mut self, _: &mut Connection, _: &Client) -> Result<(), Error> {
        Ok(())
    }

    /// What has kept the last step from being complete, if more steps will not mend that.
    fn obstacle(&self) -> Option<Error> {
        None
    }

    /// Logs what has gone amiss since it was last asked, and returns the counts by name.
    fn report(&mut self) -> Vec<(&'static str, usize)> {
        Vec::new()
    }
}

pub enum Step {
    Moved(Progress),
    /// The tables have had all that the snapshot can give, and are there.
    Stayed(Progress),
    /// The snapshot is of no use. A later one will be.
    Waited,
}

/// Where a step has left the tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub as_of: Timestamp,
    /// Whether they hold exactly the transactions before `as_of`. Otherwise some are still to be loaded.
    pub complete: bool,
    /// How many records the step wrote.
    pub records: usize,
}

impl Progress {
    /// `as_of`, as `2030-01-31T09:30:00Z`.
    pub fn time(&self) -> String {
        humantime::format_rfc3339_seconds(self.as_of.date()).to_string()
    }
}

pub struct Mirror<C> {
    pub contents: C,
    client: Client,
    database: Database,
    /// It is less than the `largest_batch` while records are too large, or the ledger too slow, for that.
    batch: usize,
    largest_batch: usize,
    /// Where the last step found or left the tables.
    reached: Option<Progress>,
    /// A step takes it, and gives it back only with no transaction open.
    connection: Option<Connection>,
}

impl<C: Contents> Mirror<C> {
    /// Creates the tables if need be.
    pub async fn open(
        client: Client,
        database: Database,
        batch: NonZeroUsize,
        contents: C,
    ) -> Result<Mirror<C>, Error> {
        let (batch, largest_batch) = (batch.get(), batch.get());
        let mut mirror = Mirror {
            contents,
            client,
            database,
            batch,
            largest_batch,
            reached: None,
            connection: None,
        };
        mirror.connection = Some(mirror.take_connection().await?);
        Ok(mirror)
    }

    /// Moves the tables on towards the newest snapshot, or returns `None` if they have had all that it can give.
    /// Neither an error nor dropping the future loses anything: call again.
    pub async fn step(&mut self) -> Result<Option<Progress>, Error> {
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

    /// See [`Contents::follow_up`]. It is as safe to cut short as a step.
    pub async fn follow_up(&mut self) -> Result<(), Error> {
        let mut connection = self.take_connection().await?;
        self.contents.follow_up(&mut connection, &self.client).await?;
        self.connection = Some(connection);
        Ok(())
    }

    /// How far the tables were at the last step, even if another mirror of the database had taken them there.
    pub fn reached(&self) -> Option<Progress> {
        self.reached
    }

    async fn take_connection(&mut self) -> Result<Connection, Error> {
        if let Some(connection) = self.connection.take() {
            return Ok(connection);
        }
        let mut connection = Connection::open(&self.database).await?;
        self.contents.establish(&mut connection, &self.client).await?;
        Ok(connection)
    }

    async fn try_step(&mut self) -> Result<Option<Progress>, Error> {
        let snapshot = self.client.snapshot().await?;
        let mut connection = self.take_connection().await?;
        let step = self.contents.advance(&mut connection, &snapshot, self.batch).await?;
        self.connection = Some(connection);
        if let Step::Moved(progress) | Step::Stayed(progress) = step {
            self.reached = Some(progress);
        }
        Ok(self.reached.filter(|_| matches!(step, Step::Moved(_))))
    }
}

/// Whether a feed has failed because replicas no longer have the changes that it asked for.
pub fn is_history_gone(error: &ledgerline_client::Error) -> bool {
    matches!(error, CursorExpired | Unavailable(Outage::Refused(Refusal::NotKept)))
}

/// Tries a read from a snapshot a few times.
pub async fn read_patiently<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for pause in READ_PAUSES {
        match read().await {
            Err(Error::Ledger(Unavailable(_))) => tokio::time::sleep(pause).await,
            result => return result,
        }
    }
    read().await
}
