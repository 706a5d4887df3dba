//! Reading text, JSON and PEM as people save them. Every interface reads through here, so all take the same files.

pub mod json;
pub mod pem;
pub mod spelling;
pub mod weight;

use std::path::Path;
use std::{fs, io};

/// Editors and spreadsheets on Windows put it before UTF-8 text.
const BYTE_ORDER_MARK: &str = "\u{feff}";

pub fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(bytes)
}

/// A file of UTF-8, without any byte order mark.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    let text = String::from_utf8(without_mark(&fs::read(path)?).into());
    text.map_err(|_| io::Error::new(io::ErrorKind::InvalidData, NOT_UTF8))
}

const NOT_UTF8: &str = "it is not UTF-8 text: save it in that encoding";
