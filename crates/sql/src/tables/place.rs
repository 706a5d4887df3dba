//! The table `ledgerline_tables`, which has a row for each table that is mirrored: whose it is, and how far it has got.
//!
//! Once a table's listing has ended, **a key that has not changed since `epoch` is as it was then, and no row is from
//! a later snapshot than `newest`.** A step moves `epoch` on through the feed, and reads each key that it passes from
//! a snapshot that is no older, or else notes it as `unread` or `refused`. So whenever `epoch` has reached `newest` and
//! there is no such key, every row is of that one moment.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::{Charter, Client, Epoch};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::columns::Columns;
use super::names;
use crate::{Connection, Error, Owner, Table};

/// Raise it when a column's meaning changes, and convert the earlier ones in [`Place::establish`].
const FORMAT: u32 = 1;

/// That of a place with keys that are `unread` or `refused`, which an earlier release would pass over.
const FORMAT_WITH_KEYS: u32 = 2;

const PLACES: Table = Table { name: "ledgerline_tables", key: "name" };

const CREATE: &str = "
CREATE TABLE IF NOT EXISTS ledgerline_tables (
    name      TEXT PRIMARY KEY,
    sql_name  TEXT NOT NULL,
    as_of     TIMESTAMPTZ NOT NULL,
    complete  BOOLEAN NOT NULL,
    place     TEXT NOT NULL
)";

#[derive(Serialize, Deserialize)]
pub(super) struct Place {
    format: u32,
    #[serde(flatten)]
    owner: Owner,
    pub columns: Columns,
    pub stage: Stage,
    /// The version of the charter by whose grants it was listed.
    pub rights: u32,
    epoch: u64,
    newest: u64,
    /// Keys that have changed by `epoch`, and that no step has had the time to read.
    #[serde(default)]
    pub unread: BTreeSet<String>,
    /// Keys whose records the database has refused, each with its error's code. They have no rows.
    #[serde(default)]
    pub refused: BTreeMap<String, String>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Stage {
    /// Whatever rows there are will be deleted.
    Unlisted,
    /// The rows are those before this cursor.
    Listing(String),
    Following,
}

impl Place {
    /// Creates the SQL table if there is none, or if its user has dropped it. The caller is alone in the database.
    pub async fn establish(
        connection: &mut Connection,
        client: &Client,
        table: &str,
    ) -> Result<(), Error> {
        connection.create(CREATE).await?;
        connection.retype_times(PLACES.name, "").await?;
        if let Some(place) = Place::lock(connection, client, table).await?
            && place.columns.exist(connection).await?
        {
            return place.columns.retype_times(connection).await;
        }
        let mut taken = connection.names().await?;
        let others = "SELECT sql_name FROM ledgerline_tables WHERE name <> $1";
        taken.extend(connection.texts(others, &[table]).await?);
        let sql_name = names::of_table(table, &taken);
        if sql_name != table {
            tracing::warn!(
                "the name {table} is not free in this database, so it is kept as {sql_name}"
            );
        }
        let layout = client.charter().at(client.now()).layout(table);
        let columns =
            Columns::new(table, sql_name, layout.map_err(ledgerline_client::Error::from)?);
        columns.create(connection).await?;
        let (owner, stage) = (Owner::of(client), Stage::Unlisted);
        let (rights, epoch, newest, unread, refused) = Default::default();
        let mut place =
            Place { format: FORMAT, owner, columns, stage, rights, epoch, newest, unread, refused };
        place.store(connection, client.charter()).await
    }

    /// Locks the row until the transaction ends. So two mirrors of one table take turns.
    pub async fn lock(
        connection: &mut Connection,
        client: &Client,
        table: &str,
    ) -> Result<Option<Place>, Error> {
        let locking =
            "UPDATE ledgerline_tables SET complete = complete WHERE name = $1 RETURNING place";
        let Some(text) = connection.texts(locking, &[table]).await?.pop() else { return Ok(None) };
        let place = serde_json::from_str::<Place>(&text)
            .ok()
            .filter(|it| (FORMAT..=FORMAT_WITH_KEYS).contains(&it.format));
        let place = place.ok_or(Error::Format)?;
        place.owner.require(client).map(|()| Some(place))
    }

    pub async fn store(
        &mut self,
        connection: &mut Connection,
        charter: &Charter,
    ) -> Result<(), Error> {
        self.format = if self.owes_rows() { FORMAT_WITH_KEYS } else { FORMAT };
        let row = json!({
            "name": self.columns.table,
            "sql_name": self.columns.sql_name,
            "as_of": humantime::format_rfc3339_micros(charter.end_of(self.epoch()).date()).to_string(),
            "complete": self.is_complete(),
            "place": json!(self).to_string(),
        });
        connection.upsert(PLACES, &[row]).await
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.epoch)
    }

    pub fn is_complete(&self) -> bool {
        self.stage == Stage::Following && self.newest <= self.epoch && !self.owes_rows()
    }

    fn owes_rows(&self) -> bool {
        !self.unread.is_empty() || !self.refused.is_empty()
    }

    pub fn refusal(&self) -> Option<Error> {
        let (table, count) = (self.columns.table.clone(), self.refused.len());
        self.refused.values().next().cloned().map(|code| Error::Refused { table, count, code })
    }

    /// It never goes back, and is never ahead of the snapshot that it reads from.
    pub fn can_move_to(&self, snapshot: Epoch) -> bool {
        snapshot.0 > self.epoch
            || snapshot.0 == self.epoch
                && (self.stage != Stage::Following || !self.unread.is_empty())
    }

    /// The SQL table is to be emptied.
    pub fn abandon(&mut self) {
        (self.stage, self.unread, self.refused) =
            (Stage::Unlisted, BTreeSet::new(), BTreeMap::new());
    }

    /// The SQL table is now empty, and is to be listed at `seal`.
    pub fn begin_at(&mut self, seal: Epoch, rights: u32) {
        (self.epoch, self.newest, self.rights) = (seal.0, seal.0, rights);
    }

    /// All keys that changed `through` an epoch have been noted, or written as they were at `read_at` or earlier.
    pub fn pass(&mut self, through: Epoch, read_at: Epoch) {
        (self.epoch, self.newest) = (through.0, self.newest.max(read_at.0));
    }
}
