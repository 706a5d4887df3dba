//! JSON Lines, with errors that name the line.

use std::io::{self, BufRead, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Why a trace or a history could not be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct FormatError {
    /// Counted from 1.
    pub line: usize,
    pub problem: String,
}

/// Hands each line that is not blank to `take`, and blames that line for whatever it returns.
pub(crate) fn read<T: DeserializeOwned>(
    reader: impl BufRead,
    mut take: impl FnMut(T) -> Result<(), String>,
) -> Result<(), FormatError> {
    for (index, text) in reader.lines().enumerate() {
        let blame = |problem| FormatError { line: index + 1, problem };
        let text = text.map_err(|error| blame(error.to_string()))?;
        if !text.trim().is_empty() {
            serde_json::from_str(&text).map_err(describe).and_then(&mut take).map_err(blame)?;
        }
    }
    Ok(())
}

/// The parser sees one line at a time, so it would call every line "line 1".
fn describe(error: serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column ", " at column ")
}

pub(crate) fn required<T>(field: Option<T>, name: &str) -> Result<T, String> {
    field.ok_or_else(|| format!("`{name}` is missing"))
}

pub(crate) fn write(writer: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, line)?;
    writer.write_all(b"\n")
}
