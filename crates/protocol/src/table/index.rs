//! Indexes. Each is a table of empty rows, one for each record, in the record's own shard:
//!
//! ```text
//! status/r0/ada/m7/m0/1                                          stage=paid
//! status.by_provider/3/m7/paid/2030-01-01T09:30:00Z/r0/ada/m0/1
//!                    |  `- what it is ordered by -'  `- the rest of the record's key
//!                    `- the shard, or the one that it was split from
//! ```
//!
//! The author of a write includes the rows that it adds and removes, and every replica derives them
//! again. So rows are locked, sealed, copied and scanned like any other record.

use std::cell::OnceCell;

use super::fields::{Field, FieldType};
use super::{
    Fields, Kind, Location, PSEUDONYM_MARK, SHORTEST_PSEUDONYM, Table, TableTerms, braced,
};
use crate::{Charter, Key, ShardId, Timestamp, Violation, limits};

/// The table of an index's rows. It has the same grants to read as the table that it serves.
pub(super) fn table_terms(
    terms: &TableTerms,
    table: &Table,
    name: &str,
    order: &str,
) -> Result<TableTerms, String> {
    if terms.kind.is_counter() || terms.everywhere {
        return Err("only records that are kept in one shard can have an index".into());
    }
    let names: Option<Vec<&str>> = order.split('/').map(braced).collect();
    let mut names = names.ok_or("each segment must be a name in braces")?;
    let rest: Vec<_> = table.names.iter().filter(|name| !names.contains(&name.as_str())).collect();
    names.extend(rest.into_iter().map(String::as_str));
    names.iter().try_for_each(|name| Column::named(name, table).map(drop))?;
    let segment = |name: &str| match table.place(name) {
        Ok(place) if table.pseudonyms.contains(&place) => format!("/{PSEUDONYM_MARK}{{{name}}}"),
        _ => format!("/{{{name}}}"),
    };
    let segments = String::from_iter(names.into_iter().map(segment));
    let pattern = format!("{}.{name}/{{shard}}{segments}", table.name);
    Ok(TableTerms {
        read: terms.read.clone(),
        ..TableTerms::new(&pattern, Kind::Record, &["shard"])
    })
}

/// Where in one of the `rows` each segment of its record's group is.
pub(super) fn records_group(rows: &Table, table: &Table) -> Vec<usize> {
    let column = |place: &usize| rows.names.iter().rposition(|it| *it == table.names[place - 1]);
    table.group.iter().map(|place| 1 + column(place).expect("a row has every segment")).collect()
}

#[derive(Debug)]
enum Column {
    Segment(usize),
    Word(String),
    /// Led by a letter for its length, so that numbers are in order as text.
    Number(String),
    /// When the record was last written, to the second.
    Time,
}

/// What a column of an index holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    Text,
    Number,
    Time,
}

impl ColumnType {
    /// What leads a number of so many `digits` in a row.
    pub fn letter_for(digits: usize) -> char {
        char::from(b'A' + digits.min(usize::from(b'z' - b'A')) as u8)
    }
}

impl Column {
    fn named(name: &str, table: &Table) -> Result<Column, String> {
        match table.field(name) {
            Some(Field { of: FieldType::Prices | FieldType::List(_), .. }) => {
                Err("a list has no order".into())
            }
            Some(Field { optional: true, .. }) => Err("an optional field has no order".into()),
            Some(Field { of: FieldType::Number, .. }) => Ok(Column::Number(name.into())),
            Some(_) => Ok(Column::Word(name.into())),
            None => match table.place(name) {
                Err(_) if name == "time" => Ok(Column::Time),
                Err(_) => Err(format!("{{{name}}} is not a segment, a field or {{time}}")),
                Ok(place) => Ok(Column::Segment(place)),
            },
        }
    }

    fn write(&self, text: &str, row: &mut Key) {
        if let Column::Number(_) = self {
            row.push_display(ColumnType::letter_for(text.len()));
        }
        row.push(text);
    }
}

/// When a record was written. It is spelt out once for all its rows.
pub(super) struct Written(Timestamp, OnceCell<Key>);

impl Written {
    pub fn at(ts: Timestamp) -> Written {
        Written(ts, OnceCell::new())
    }

    fn text(&self) -> &str {
        let spell = || {
            let mut text = Key::from("");
            text.push_display(humantime::format_rfc3339_seconds(self.0.date()));
            text
        };
        self.1.get_or_init(spell).as_str()
    }
}

/// One index of one table.
#[derive(Debug)]
pub struct Index {
    /// Such as `status.by_provider`.
    name: String,
    table: String,
    columns: Vec<Column>,
    /// The places in a key of the segments that are pseudonyms.
    pseudonyms: Vec<usize>,
    /// If its table is kept by region, the places in a key of the region and of the group.
    regional: Option<(usize, Vec<usize>)>,
}

impl Index {
    pub(super) fn new(rows: &Table, table: &Table) -> Index {
        let column = |name: &String| Column::named(name, table).expect("its terms were checked");
        let columns = rows.names[1..].iter().map(column).collect();
        let regional = table.region.map(|region| (region, table.group.clone()));
        let pseudonyms = table.pseudonyms.clone();
        Index { name: rows.name.clone(), table: table.name.clone(), columns, pseudonyms, regional }
    }

    pub(super) fn row(&self, record: &Location, written: &Written, fields: Fields) -> Key {
        let mut row = self.start(record.ancestor);
        for column in &self.columns {
            row.push("/");
            match column {
                Column::Segment(place) => row.push(record.segments.get(*place)),
                Column::Word(name) | Column::Number(name) => {
                    column.write(fields.text(name).unwrap_or_default(), &mut row);
                }
                Column::Time => row.push(written.text()),
            }
        }
        row
    }

    fn start(&self, shard: ShardId) -> Key {
        let mut start = Key::from(self.name.as_str());
        start.push("/");
        start.push(itoa::Buffer::new().format(shard.0));
        start
    }

    pub fn column_types(&self) -> impl ExactSizeIterator<Item = ColumnType> {
        self.columns.iter().map(|column| match column {
            Column::Segment(_) | Column::Word(_) => ColumnType::Text,
            Column::Number(_) => ColumnType::Number,
            Column::Time => ColumnType::Time,
        })
    }

    /// For each column in which one value can begin another, the fewest bytes that it can hold.
    pub fn shortest_texts(&self) -> impl ExactSizeIterator<Item = Option<usize>> {
        self.columns.iter().map(|column| match column {
            Column::Segment(place) if self.pseudonyms.contains(place) => Some(SHORTEST_PSEUDONYM),
            Column::Segment(_) | Column::Word(_) => Some(1),
            Column::Number(_) | Column::Time => None,
        })
    }

    /// The prefix of the rows in `shard` whose first columns hold `leading`.
    pub fn prefix(&self, shard: ShardId, leading: &[&str]) -> String {
        let mut prefix = self.start(shard);
        for (column, text) in self.columns.iter().zip(leading) {
            prefix.push("/");
            column.write(text, &mut prefix);
        }
        format!("{prefix}/")
    }

    /// If its table is kept by region, the column that names the region, and those that name the group.
    pub fn regional_columns(&self) -> Option<(usize, Vec<usize>)> {
        let column = |place: &usize| {
            self.columns.iter().position(|it| matches!(it, Column::Segment(at) if at == place))
        };
        let (region, group) = self.regional.as_ref()?;
        let others = group.iter().filter(|place| *place != region);
        Some((column(region)?, others.filter_map(column).collect()))
    }

    /// The key of the record that `row` stands for.
    pub fn record(&self, row: &Key) -> Key {
        let mut segments = [""; limits::KEY_SEGMENTS];
        segments[0] = &self.table;
        for (column, text) in self.columns.iter().zip(row.as_str().split('/').skip(2)) {
            if let Column::Segment(place) = column {
                segments[*place] = text;
            }
        }
        segments.join("/").trim_end_matches('/').into()
    }
}

impl Charter {
    /// The rows that a record has in its table's indexes. Every write of a record writes them all.
    pub fn index_rows(
        &self,
        key: &Key,
        written: Timestamp,
        value: &[u8],
    ) -> Result<Vec<Key>, Violation> {
        let location = self.locate(key)?;
        let fields = location.fields_of_line(Fields::quote(value).as_str(), written, self);
        let indexes = location.table.declared.indexes.iter();
        let written = Written::at(written);
        Ok(indexes.map(|index| index.row(&location, &written, fields)).collect())
    }

    /// An index by its full name, such as `status.by_provider`.
    pub fn index_named(&self, name: &str) -> Result<&Index, Violation> {
        let mut indexes = self.tables().iter().flat_map(|table| &table.declared.indexes);
        indexes.find(|index| index.name == name).ok_or(Violation::UnknownTable)
    }
}
