//! The two databases. What differs between them is here.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{fmt, io};

use serde_json::Value;
use sqlx::postgres::PgConnection;
use sqlx::sqlite::{SqliteConnectOptions, SqliteConnection, SqliteJournalMode, SqliteSynchronous};
use sqlx::{AssertSqlSafe, ConnectOptions};

use crate::Error;
use crate::postgres::{Postgres, within};

/// How long one side waits for the other, so that a connection that has died silently holds up neither. It is
/// longer than a snapshot lasts, and so than any step.
const PATIENCE: Duration = Duration::from_secs(120);

/// A change to a table's columns holds up all its readers while it waits for a lock. So it waits only this long, and
/// then lets them pass.
const ALTERS_WITHIN: Duration = Duration::from_millis(100);
const ALTERS_EVERY: Duration = Duration::from_secs(1);
const LOCK_NOT_AVAILABLE: &str = "55P03";

/// PostgreSQL's classes of errors that a row's values cause: bad data, a broken constraint, and a limit passed.
const REFUSALS: [&str; 3] = ["22", "23", "54"];

/// PostgreSQL's type for times. SQLite would take it for that of a number, and compare a year with its cells as one.
const TIME: &str = "TIMESTAMPTZ";

/// Of PostgreSQL's advisory locks, ours. Any number would do that no other program uses.
const LOCK: i64 = i64::from_be_bytes(*b"ledgerln");

const SQLITE_BUSY: i32 = 5;

/// For those of the mirror's tables whose usual names the member has taken.
pub(crate) const PREFIX: &str = "ledgerline_";

/// Where a mirror is kept: the path of a SQLite file, or a `postgres://` URL. It is shown without its password.
#[derive(Clone)]
pub enum Database {
    Sqlite(PathBuf),
    Postgres(Box<Postgres>),
}

impl FromStr for Database {
    type Err = Error;

    fn from_str(text: &str) -> Result<Database, Error> {
        // As a file's name, or as a database's, a password would be shown to all. So neither may look
        // like libpq's other notation, or like a URL with a slip.
        match text.split_once("://") {
            Some(("postgres" | "postgresql", rest)) if !has_a_slip(rest) => {
                Ok(Database::Postgres(Box::new(Postgres::from_url(text)?)))
            }
            None if !(text.contains('=') || text.contains(':') && text.contains('@')) => {
                Ok(Database::Sqlite(text.into()))
            }
            _ => Err(Error::UnknownDatabase),
        }
    }
}

/// Whether a password in the `rest` of a URL could pass for something else: one with a `/`, `?` or `#`
/// in it, or a parameter that follows the wrong sign.
fn has_a_slip(rest: &str) -> bool {
    let (_, after_host) = rest.split_once(['/', '?', '#']).unwrap_or_default();
    let (address, parameters) = rest.split_once('?').unwrap_or((rest, ""));
    let after_user = address.rsplit('@').next().unwrap_or_default();
    after_host.contains('@') || after_user.contains('=') || parameters.contains('?')
}

impl Database {
    /// Whether an error in opening it says that it is down or busy, and not that it is the wrong one.
    pub fn is_away(&self, error: &Error) -> bool {
        let code = code_of(error);
        let Error::Database(error) = error else { return false };
        match self {
            Database::Postgres(_) => crate::postgres::is_away(error),
            Database::Sqlite(_) => code.parse().is_ok_and(|code: i32| code & 0xff == SQLITE_BUSY),
        }
    }
}

impl fmt::Display for Database {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Database::Sqlite(path) => path.display().fmt(formatter),
            Database::Postgres(server) => server.fmt(formatter),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Table {
    pub name: &'static str,
    pub key: &'static str,
}

/// What to do with a row whose key is taken.
#[derive(Clone, Copy)]
pub enum IfTaken {
    Update,
    Skip,
}

/// The type of a column, and what its cells are in JSON.
#[derive(Clone, Copy)]
pub(crate) enum ColumnType {
    Text,
    /// A whole number, or its digits as text if it needs over 64 bits. SQLite would round those, but for a blob.
    Number,
    /// JSON, as text.
    Json,
    /// In hex.
    Bytes,
    /// As RFC 3339 has it.
    Time,
}

/// Dropping it rolls back whatever it has not committed.
///
/// It leaves nothing in PostgreSQL's session from one transaction to the next, since a pooler may give that to another
/// client: no setting, and no prepared statement.
pub struct Connection {
    driver: Driver,
    is_in_transaction: bool,
    /// The names that get the [`PREFIX`] in every statement.
    pub renamed: Vec<String>,
}

impl From<Driver> for Connection {
    fn from(driver: Driver) -> Connection {
        Connection { driver, is_in_transaction: false, renamed: Vec::new() }
    }
}

enum Driver {
    Sqlite(SqliteConnection),
    Postgres(PgConnection),
}

async fn in_time<T>(call: impl Future<Output = Result<T, sqlx::Error>>) -> Result<T, Error> {
    Ok(within(PATIENCE, call).await?)
}

/// The same call on either kind of connection.
macro_rules! on_either {
    ($connection:expr, |$it:ident| $call:expr) => {
        match &mut $connection.driver {
            Driver::Sqlite($it) => $call,
            Driver::Postgres($it) => $call,
        }
    };
}

impl Connection {
    pub async fn open(database: &Database) -> Result<Connection, Error> {
        match database {
            Database::Sqlite(path) => {
                // It holds patients' records. Closing a file drops this process's locks on it, so one that exists
                // is left to SQLite.
                match File::options().write(true).create_new(true).mode(0o600).open(path) {
                    Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                        return Err(sqlx::Error::Io(error).into());
                    }
                    _ => {}
                }
                // Queries do not hold it up. A power cut may undo the last steps, but only whole ones.
                let options = SqliteConnectOptions::new()
                    .filename(std::path::absolute(path).map_err(sqlx::Error::Io)?)
                    .journal_mode(SqliteJournalMode::Wal)
                    .synchronous(SqliteSynchronous::Normal)
                    .busy_timeout(PATIENCE);
                Ok(Driver::Sqlite(in_time(options.disable_statement_logging().connect()).await?)
                    .into())
            }
            Database::Postgres(server) => {
                let mut connection =
                    Connection::from(Driver::Postgres(in_time(server.connect()).await?));
                match connection.text("SHOW server_encoding").await?.as_deref() {
                    Some("UTF8") => Ok(connection),
                    _ => Err(Error::Encoding),
                }
            }
        }
    }

    /// The same, but it creates no file.
    pub async fn open_existing(database: &Database) -> Result<Connection, Error> {
        if let Database::Sqlite(path) = database {
            path.metadata().map_err(sqlx::Error::Io)?;
        }
        Connection::open(database).await
    }

    pub fn is_sqlite(&self) -> bool {
        matches!(self.driver, Driver::Sqlite(_))
    }

    /// `statements` are a mirror's own: a record is only ever a parameter, and a name from the charter is quoted.
    fn named(&self, statements: &str) -> AssertSqlSafe<String> {
        let ends_word = |it: char| !it.is_ascii_alphanumeric() && it != '_';
        let pieces = statements.split_inclusive(ends_word).flat_map(|piece| {
            let is_renamed = self.renamed.iter().any(|it| it == piece.trim_end_matches(ends_word));
            [if is_renamed { PREFIX } else { "" }, piece]
        });
        AssertSqlSafe(pieces.collect())
    }

    /// Those of all tables, views, indexes and types, where it would create one.
    pub async fn names(&mut self) -> Result<Vec<String>, Error> {
        let query = match self.driver {
            Driver::Sqlite(_) => "SELECT lower(name) FROM sqlite_master",
            Driver::Postgres(_) => {
                "SELECT CAST(relname AS TEXT) FROM pg_class JOIN pg_namespace ON relnamespace = pg_namespace.oid
                 WHERE nspname = current_schema()
                 UNION SELECT CAST(typname AS TEXT) FROM pg_type JOIN pg_namespace ON typnamespace = pg_namespace.oid
                 WHERE nspname = current_schema() AND typcategory <> 'A'"
            }
        };
        self.texts(query, &[]).await
    }

    /// There are none if there is no such table where it would create one, or if `key` is not in its primary key.
    pub(crate) async fn columns_of(
        &mut self,
        table: &str,
        key: &str,
    ) -> Result<Vec<String>, Error> {
        let query = match self.driver {
            Driver::Sqlite(_) => {
                "SELECT name FROM pragma_table_info($1)
                 WHERE $2 IN (SELECT name FROM pragma_table_info($1) WHERE pk > 0)"
            }
            Driver::Postgres(_) => {
                "SELECT CAST(attname AS TEXT) FROM pg_attribute JOIN pg_class ON attrelid = pg_class.oid
                 JOIN pg_namespace ON relnamespace = pg_namespace.oid
                 WHERE nspname = current_schema() AND CAST(relname AS TEXT) = $1 AND $2 IN (
                     SELECT CAST(keyed.attname AS TEXT) FROM pg_index JOIN pg_attribute AS keyed
                     ON keyed.attrelid = indrelid AND keyed.attnum = ANY(indkey)
                     WHERE indrelid = pg_class.oid AND indisprimary)"
            }
        };
        self.texts(query, &[table, key]).await
    }

    pub async fn run(&mut self, statements: &str) -> Result<(), Error> {
        let statements = sqlx::raw_sql(self.named(statements));
        on_either!(self, |it| in_time(statements.execute(it)).await.map(drop))
    }

    /// Runs `statements` that create tables, in which times have PostgreSQL's type.
    pub async fn create(&mut self, statements: &str) -> Result<(), Error> {
        self.run(&statements.replace(TIME, self.type_name(ColumnType::Time))).await
    }

    /// Earlier releases gave SQLite's times that type too. This makes it `TEXT` wherever it follows the text `after` in
    /// the definition of `table`. Their cells are text already.
    pub async fn retype_times(&mut self, table: &str, after: &str) -> Result<(), Error> {
        let (old, new) = (format!("{after} {TIME}"), format!("{after} TEXT"));
        let has_one = "SELECT name FROM sqlite_master WHERE name = $1 AND instr(sql, $2)";
        let table = &self.named(table).0;
        if !self.is_sqlite() || self.texts(has_one, &[table, &old]).await?.is_empty() {
            return Ok(());
        }
        let next =
            self.text("SELECT CAST(schema_version + 1 AS TEXT) FROM pragma_schema_version").await?;
        self.run("PRAGMA writable_schema = ON").await?;
        let retype = "UPDATE sqlite_master SET sql = replace(sql, $2, $3) WHERE name = $1";
        self.texts(retype, &[table, &old, &new]).await?;
        let next = next.ok_or(Error::Format)?;
        self.run(&format!("PRAGMA schema_version = {next}; PRAGMA writable_schema = RESET")).await
    }

    /// Runs a `statement` that changes a table's columns, without holding up the table's readers while it waits for one.
    pub(crate) async fn alter(&mut self, statement: &str) -> Result<(), Error> {
        if self.is_sqlite() {
            return self.run(statement).await;
        }
        let began = Instant::now();
        self.run(&format!(
            "SET LOCAL lock_timeout = {}; SAVEPOINT attempt",
            ALTERS_WITHIN.as_millis()
        ))
        .await?;
        loop {
            match self.run(statement).await {
                Err(error)
                    if code_of(&error) == LOCK_NOT_AVAILABLE && began.elapsed() < PATIENCE =>
                {
                    if began.elapsed() < ALTERS_EVERY {
                        tracing::warn!(
                            "a new column waits for the queries that are using its table"
                        );
                    }
                    self.run("ROLLBACK TO attempt").await?;
                    tokio::time::sleep(ALTERS_EVERY).await;
                }
                result => return result,
            }
        }
    }

    /// Whatever the server's default is, a statement that has waited for another mirror must see what that has written.
    pub async fn begin(&mut self) -> Result<(), Error> {
        if self.is_sqlite() {
            return self.begin_by("BEGIN").await;
        }
        // The server does not notice that a client has left while it waits for a lock.
        let patience = PATIENCE.as_millis();
        let statements = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL client_min_messages = warning;
             SET LOCAL lock_timeout = {patience}; SET LOCAL idle_in_transaction_session_timeout = {patience}"
        );
        self.begin_by(&statements).await
    }

    async fn begin_by(&mut self, statements: &str) -> Result<(), Error> {
        self.is_in_transaction = true;
        self.run(statements).await
    }

    pub async fn commit(&mut self) -> Result<(), Error> {
        self.is_in_transaction = false;
        self.run("COMMIT").await
    }

    pub async fn roll_back(&mut self) -> Result<(), Error> {
        self.is_in_transaction = false;
        self.run("ROLLBACK").await
    }

    /// Begins a transaction that waits for any other mirror's, though there is no row to lock yet.
    pub async fn begin_alone(&mut self) -> Result<(), Error> {
        match self.driver {
            Driver::Sqlite(_) => self.begin_by("BEGIN IMMEDIATE").await,
            Driver::Postgres(_) => {
                self.begin().await?;
                self.run(&format!("SELECT pg_advisory_xact_lock({LOCK})")).await
            }
        }
    }

    /// What a query gives, if it gives a row.
    pub async fn text(&mut self, query: &'static str) -> Result<Option<String>, Error> {
        Ok(self.texts(query, &[]).await?.pop())
    }

    /// The one column of each row that a query gives.
    pub async fn texts(&mut self, query: &str, parameters: &[&str]) -> Result<Vec<String>, Error> {
        // PostgreSQL parses it and runs it in two exchanges, which must be with one session.
        let (is_sqlite, query) = (self.is_sqlite(), self.named(query));
        let is_alone = !is_sqlite && !self.is_in_transaction;
        if is_alone {
            self.begin().await?;
        }
        let texts = on_either!(self, |it| {
            let query = sqlx::query_scalar(query).persistent(is_sqlite);
            in_time(parameters.iter().fold(query, |query, it| query.bind(*it)).fetch_all(it)).await
        });
        if is_alone {
            if texts.is_ok() { self.commit().await? } else { self.roll_back().await? }
        }
        texts
    }

    /// Inserts `rows`, or updates those whose keys are taken.
    pub async fn upsert(&mut self, table: Table, rows: &[Value]) -> Result<(), Error> {
        self.insert(table, rows, IfTaken::Update).await
    }

    /// The rows go as one parameter of JSON, which either database converts to the types of its columns.
    pub async fn insert(
        &mut self,
        table: Table,
        rows: &[Value],
        if_taken: IfTaken,
    ) -> Result<(), Error> {
        let Some(first) = rows.first().and_then(Value::as_object) else { return Ok(()) };
        let each = |form: fn(&String) -> String| Vec::from_iter(first.keys().map(form)).join(", ");
        let (Table { name, key }, columns) = (table, each(String::clone));
        let source = match self.driver {
            Driver::Sqlite(_) => {
                format!("{} FROM json_each($1)", each(|column| format!("value ->> '{column}'")))
            }
            Driver::Postgres(_) => {
                format!("{columns} FROM json_populate_recordset(NULL::{name}, $1::json)")
            }
        };
        let names = Vec::from_iter(first.keys().map(String::as_str));
        let rows = serde_json::to_string(rows).expect("it is JSON already");
        self.execute(&insertion(name, key, &names, &source, if_taken), rows).await
    }

    pub(crate) fn type_name(&self, of: ColumnType) -> &'static str {
        match (of, self.is_sqlite()) {
            (ColumnType::Text, _) | (ColumnType::Json, true) => "TEXT",
            (ColumnType::Json, false) => "JSONB",
            (ColumnType::Number, true) => "INTEGER",
            (ColumnType::Number, false) => "NUMERIC",
            (ColumnType::Bytes, true) => "BLOB",
            (ColumnType::Bytes, false) => "BYTEA",
            (ColumnType::Time, true) => "TEXT",
            (ColumnType::Time, false) => TIME,
        }
    }

    /// The expression for the cell at a `place` of the JSON list `value`.
    fn cell(&self, place: usize, of: ColumnType) -> String {
        let cell = format!("value ->> {place}");
        match (of, self.is_sqlite()) {
            (ColumnType::Bytes, true) => format!("unhex({cell})"),
            (ColumnType::Bytes, false) => format!("decode({cell}, 'hex')"),
            (ColumnType::Number, true) => {
                format!("iif(typeof({cell}) = 'text', CAST({cell} AS BLOB), {cell})")
            }
            (_, true) => cell,
            (_, false) => format!("CAST({cell} AS {})", self.type_name(of)),
        }
    }

    /// Inserts or updates `rows`, a JSON list of lists with a cell for each column. All names are quoted already.
    ///
    /// If the database refuses any of them, as an index that its user has added may, it writes none and gives its error's code.
    pub(crate) async fn upsert_cells(
        &mut self,
        table: &str,
        key: &str,
        columns: &[(String, ColumnType)],
        rows: String,
    ) -> Result<Option<String>, Error> {
        let names = Vec::from_iter(columns.iter().map(|(name, _)| name.as_str()));
        let cells = columns.iter().enumerate().map(|(place, (_, of))| self.cell(place, *of));
        let source =
            if self.is_sqlite() { "json_each($1)" } else { "jsonb_array_elements($1::jsonb)" };
        let source = format!("{} FROM {source}", Vec::from_iter(cells).join(", "));
        // The table itself may be named `excluded`.
        let target = format!("{table} AS target");
        let statement = insertion(&target, key, &names, &source, IfTaken::Update);
        if self.is_sqlite() {
            return self.execute(&statement, rows).await.map(|()| None);
        }
        self.run("SAVEPOINT attempt").await?;
        match self.execute(&statement, rows).await {
            Ok(()) => self.run("RELEASE attempt").await.map(|()| None),
            Err(error) if REFUSALS.iter().any(|class| code_of(&error).starts_with(class)) => {
                self.run("ROLLBACK TO attempt; RELEASE attempt").await?;
                Ok(Some(code_of(&error)))
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn delete(
        &mut self,
        table: &str,
        key: &str,
        keys: &[&str],
    ) -> Result<(), Error> {
        let condition = match self.driver {
            _ if keys.is_empty() => return Ok(()),
            Driver::Sqlite(_) => "IN (SELECT value FROM json_each($1))",
            Driver::Postgres(_) => "= ANY (ARRAY(SELECT json_array_elements_text($1::json)))",
        };
        let statement = format!("DELETE FROM {table} WHERE {key} {condition}");
        self.execute(&statement, Value::from(keys).to_string()).await
    }

    async fn execute(&mut self, statement: &str, parameter: String) -> Result<(), Error> {
        self.texts(statement, &[&parameter]).await.map(drop)
    }
}

/// The database's own for an error, or else nothing.
fn code_of(error: &Error) -> String {
    let Error::Database(error) = error else { return String::new() };
    error.as_database_error().and_then(|it| it.code()).unwrap_or_default().into()
}

fn insertion(table: &str, key: &str, columns: &[&str], source: &str, if_taken: IfTaken) -> String {
    let updates = Vec::from_iter(columns.iter().map(|it| format!("{it} = excluded.{it}")));
    let action = match if_taken {
        IfTaken::Update => format!("UPDATE SET {}", updates.join(", ")),
        IfTaken::Skip => "NOTHING".into(),
    };
    // Without a WHERE, SQLite takes ON for the start of a join's condition.
    format!(
        "INSERT INTO {table} ({}) SELECT {source} WHERE true ON CONFLICT ({key}) DO {action}",
        columns.join(", ")
    )
}
