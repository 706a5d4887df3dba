//! Writing an export's lines.

use std::io::{self, BufWriter, Write};

use ledgerline_client::{Key, RangeRead, Value};
use ledgerline_gateway::json::Contents;
use serde::{Deserialize, Serialize};

use crate::output::ascii_json;

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub key: String,
    pub value: Contents,
}

/// Lines of records, and how many there are.
pub struct Lines<W: Write> {
    pub out: BufWriter<W>,
    pub count: u64,
}

impl<W: Write> Lines<W> {
    pub fn new(out: W) -> Self {
        Lines { out: BufWriter::new(out), count: 0 }
    }

    pub fn write(&mut self, record: &impl Serialize) -> io::Result<()> {
        self.count += 1;
        writeln!(self.out, "{}", ascii_json(record))
    }

    pub fn write_all(&mut self, records: impl IntoIterator<Item = (Key, Value)>) -> io::Result<()> {
        let record =
            |(key, value): (Key, Value)| Record { key: key.to_string(), value: (&value).into() };
        records.into_iter().try_for_each(|it| self.write(&record(it)))
    }

    pub fn write_page(&mut self, page: RangeRead) -> io::Result<()> {
        self.write_all(page.rows.into_iter().map(|row| (row.key, row.value)))?;
        self.out.flush()
    }
}
