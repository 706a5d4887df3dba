//! The forms that a record's line of fields, and the start of its body, are written in.

use std::fmt::{Display, Write};

use ledgerline_client::{Fields, Value};
use serde::de::DeserializeOwned;

pub(crate) fn value(fields: String, body: &[u8]) -> Value {
    [fields.as_bytes(), b"\n", body].concat().into()
}

/// A field that is a list.
pub(crate) fn list<T: Display>(entries: impl Iterator<Item = T>) -> String {
    let mut text = String::new();
    entries.for_each(|entry| write!(text, "{entry},").expect("a string takes anything"));
    text.pop();
    text
}

pub(super) fn id_word(id: Option<u64>) -> String {
    id.map_or("none".into(), |id| id.to_string())
}

pub(super) fn id_in(fields: Fields, name: &str) -> Option<Option<u64>> {
    if fields.text(name)? == "none" { Some(None) } else { fields.number(name).map(Some) }
}

pub(super) fn entries<'a>(fields: Fields<'a>, name: &str) -> Option<std::str::Split<'a, char>> {
    Some(fields.text(name)?.split(','))
}

pub(super) fn number<'a>(entries: &mut impl Iterator<Item = &'a str>) -> Option<u32> {
    entries.next()?.parse().ok()
}

/// The JSON that a body begins with as a line of its own, if it does, and the rest.
pub(crate) fn split_json<T: DeserializeOwned>(body: &[u8]) -> (Option<T>, &[u8]) {
    let mut parts = body.splitn(2, |byte| *byte == b'\n');
    let first =
        body.starts_with(b"{").then(|| serde_json::from_slice(parts.next()?).ok()).flatten();
    first.and_then(|first| Some((Some(first), parts.next()?))).unwrap_or((None, body))
}
