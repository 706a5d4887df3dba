//! A table's columns in SQL, and its records as rows of those.
//!
//! Other members wrote these records. No value that the ledger allows may be one that a database refuses or rounds.

use ledgerline_client::{Charter, Entry, Fields, TableRow};
use ledgerline_protocol::{FieldType, Layout};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::names::{self, quoted};
use crate::database::ColumnType;
use crate::{Connection, Error};

const KEY: &str = "_key";
const WRITTEN_AT: &str = "_written_at";

/// A statement ends with the row that takes it to this size.
const STATEMENT_BYTES: usize = 1 << 20;

const DELETED_AT_ONCE: usize = 500;

/// They are stored with the table's place, so that no column's name ever changes.
#[derive(Serialize, Deserialize)]
pub(super) struct Columns {
    pub table: String,
    pub sql_name: String,
    columns: Vec<Column>,
}

#[derive(Serialize, Deserialize)]
struct Column {
    name: String,
    holds: Source,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Source {
    Key,
    /// By its place in the key, from 1.
    Segment(usize),
    Field(String, Form),
    Body,
    Time,
    Transaction,
    Total,
}

/// A choice is text like any word, so an amendment that appends one changes nothing here.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Form {
    Number,
    Word,
    Numbers,
    Words,
    Prices,
}

impl Form {
    fn of(declared: &FieldType) -> Form {
        match declared {
            FieldType::Number => Form::Number,
            FieldType::Word | FieldType::OneOf(_) => Form::Word,
            FieldType::List(entry) if **entry == FieldType::Number => Form::Numbers,
            FieldType::List(_) => Form::Words,
            FieldType::Prices => Form::Prices,
        }
    }

    /// The JSON of a list or of prices is put together as text, since its numbers can have 37 digits.
    fn cell(self, text: &str) -> Value {
        let joined = |entry: fn(&str) -> String| {
            Vec::from_iter(text.split_terminator(',').map(entry)).join(",")
        };
        let price = |entry: &str| {
            let (code, price) = entry.rsplit_once(':').expect("it is of its type");
            format!("{}:{price}", Value::from(code))
        };
        match self {
            Form::Number => number(text.parse().expect("it is of its type")),
            Form::Word => text.into(),
            Form::Numbers => format!("[{text}]").into(),
            Form::Words => format!("[{}]", joined(|it| Value::from(it).to_string())).into(),
            Form::Prices => format!("{{{}}}", joined(price)).into(),
        }
    }
}

/// See [`ColumnType::Number`].
fn number(number: i128) -> Value {
    i64::try_from(number).map_or_else(|_| number.to_string().into(), Value::from)
}

impl Source {
    fn column_type(&self) -> ColumnType {
        match self {
            Source::Field(_, Form::Number) | Source::Total => ColumnType::Number,
            Source::Field(_, Form::Numbers | Form::Words | Form::Prices) => ColumnType::Json,
            Source::Body => ColumnType::Bytes,
            Source::Time => ColumnType::Time,
            Source::Key
            | Source::Segment(_)
            | Source::Field(_, Form::Word)
            | Source::Transaction => ColumnType::Text,
        }
    }

    fn cell(
        &self,
        TableRow { key, entry }: &TableRow,
        parts: Option<(Fields, &[u8])>,
    ) -> Option<Value> {
        Some(match (self, entry) {
            (Source::Key, _) => key.as_str().into(),
            (Source::Segment(place), _) => key.as_str().split('/').nth(*place)?.into(),
            (Source::Field(name, form), _) => form.cell(parts?.0.text(name)?),
            (Source::Body, _) => hex::encode(parts?.1).into(),
            (Source::Time, Entry::Record { stamp, .. }) => {
                humantime::format_rfc3339_micros(stamp.ts.date()).to_string().into()
            }
            (Source::Transaction, Entry::Record { stamp, .. }) => stamp.id.to_string().into(),
            (Source::Total, Entry::Counter { total, .. }) => number(*total),
            _ => return None,
        })
    }
}

impl Columns {
    pub fn new(table: &str, sql_name: String, layout: Layout) -> Columns {
        let mut columns = Columns { table: table.into(), sql_name, columns: Vec::new() };
        columns.push(KEY, Source::Key);
        if layout.kind().is_counter() {
            columns.push("_total", Source::Total);
        } else {
            columns.push("_body", Source::Body);
            columns.push(WRITTEN_AT, Source::Time);
            columns.push("_transaction", Source::Transaction);
        }
        // The mirror's own have the first choice of names, and come last.
        let own = columns.columns.len();
        for (place, name) in (1..).zip(layout.segments()) {
            columns.push(name, Source::Segment(place));
        }
        columns.push_fields(layout);
        columns.columns.rotate_left(own);
        columns
    }

    fn push(&mut self, name: &str, holds: Source) {
        let name = names::of_column(name, self.columns.iter().map(|it| it.name.as_str()));
        self.columns.push(Column { name, holds });
    }

    fn push_fields(&mut self, layout: Layout) {
        for (name, declared) in layout.fields() {
            if !self.has_field(name) {
                self.push(name, Source::Field(name.into(), Form::of(declared)));
            }
        }
    }

    fn has_field(&self, name: &str) -> bool {
        self.columns.iter().any(|it| matches!(&it.holds, Source::Field(held, _) if held == name))
    }

    pub fn fit(&self, layout: Layout) -> bool {
        layout.fields().all(|(name, _)| self.has_field(name))
    }

    fn typed(&self) -> Vec<(String, ColumnType)> {
        self.columns.iter().map(|it| (quoted(&it.name), it.holds.column_type())).collect()
    }

    pub async fn create(&self, connection: &mut Connection) -> Result<(), Error> {
        let declare = |(name, of)| format!("{name} {}", connection.type_name(of));
        let columns = Vec::from_iter(self.typed().into_iter().map(declare)).join(", ");
        let table = quoted(&self.sql_name);
        connection.run(&format!("CREATE TABLE {table} ({columns}, PRIMARY KEY ({KEY}))")).await
    }

    /// Whether the SQL table is still there. Its user may have dropped it, and given the name to a table of its own.
    /// One that was made from a query of it can have all of its columns, but has no primary key.
    pub async fn exist(&self, connection: &mut Connection) -> Result<bool, Error> {
        let found = connection.columns_of(&self.sql_name, KEY).await?;
        Ok(self.columns.iter().all(|it| found.contains(&it.name)))
    }

    /// Adds a column for each field that an amendment has added. No earlier record has that field.
    pub async fn add_fields(
        &mut self,
        connection: &mut Connection,
        layout: Layout<'_>,
    ) -> Result<(), Error> {
        let (table, had) = (quoted(&self.sql_name), self.columns.len());
        self.push_fields(layout);
        for (name, of) in self.typed().into_iter().skip(had) {
            let of = connection.type_name(of);
            connection.alter(&format!("ALTER TABLE {table} ADD COLUMN {name} {of}")).await?;
        }
        Ok(())
    }

    pub async fn retype_times(&self, connection: &mut Connection) -> Result<(), Error> {
        connection.retype_times(&self.sql_name, &quoted(WRITTEN_AT)).await
    }

    /// Deletes the first few rows `after` a key. Returns the last one's key, unless there was none.
    pub async fn delete_some(
        &self,
        connection: &mut Connection,
        after: &str,
    ) -> Result<Option<String>, Error> {
        let table = quoted(&self.sql_name);
        let first = format!(
            "SELECT {KEY} FROM {table} WHERE {KEY} > $1 ORDER BY {KEY} LIMIT {DELETED_AT_ONCE}"
        );
        let mut keys = connection.texts(&first, &[after]).await?;
        connection.delete(&table, KEY, &Vec::from_iter(keys.iter().map(String::as_str))).await?;
        Ok(keys.pop())
    }

    /// Writes `rows`, whose keys all differ, and deletes those that are absent. It also deletes those that the database
    /// refuses, and returns their keys, each with its error's code.
    pub async fn write(
        &self,
        connection: &mut Connection,
        chain: &Charter,
        rows: &[TableRow],
    ) -> Result<Vec<(String, String)>, Error> {
        let (table, typed) = (quoted(&self.sql_name), self.typed());
        let (absent, present): (Vec<_>, Vec<_>) =
            rows.iter().partition(|it| it.entry == Entry::Absent);
        let (mut present, mut refused) = (present.into_iter().peekable(), Vec::new());
        while present.peek().is_some() {
            let (mut keys, mut lines, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(row) = present.next_if(|_| bytes < STATEMENT_BYTES) {
                let line = self.cells(chain, row)?.to_string();
                bytes += line.len();
                keys.push(&row.key);
                lines.push(line);
            }
            // A statement that is refused is halved, until it has only the row that is to blame.
            let mut due = vec![(0, lines.len())];
            while let Some((start, end)) = due.pop() {
                let rows = format!("[{}]", lines[start..end].join(","));
                match connection.upsert_cells(&table, KEY, &typed, rows).await? {
                    None => {}
                    Some(code) if end == start + 1 => refused.push((keys[start].to_string(), code)),
                    Some(_) => {
                        due.extend([(start, start.midpoint(end)), (start.midpoint(end), end)])
                    }
                }
            }
        }
        let gone = absent.iter().map(|it| it.key.as_str());
        let gone = Vec::from_iter(gone.chain(refused.iter().map(|(key, _)| key.as_str())));
        connection.delete(&table, KEY, &gone).await?;
        Ok(refused)
    }

    /// A record has the fields of the version that it was written under, whatever its body looks like now.
    fn cells(&self, chain: &Charter, row: &TableRow) -> Result<Value, ledgerline_client::Error> {
        let parts = match &row.entry {
            Entry::Record { stamp, value } => {
                Some(chain.at(stamp.ts).layout(&self.table)?.split(value))
            }
            _ => None,
        };
        Ok(self.columns.iter().map(|it| it.holds.cell(row, parts)).collect())
    }
}
