//! **Invariant: `body = old.body` holds for a committed write just if it left the body as it was, byte for byte.**
//!
//! A part does not carry the old body to show that. Its quote of the old record is *pinned* with the digest of that
//! whole value. Rule 1 puts the old line of fields before the new body, and compares the digest of that with the pin.
//! Rule 3 compares the pin with the digest that the store keeps, so it never loads a body.

use super::Fields;
use crate::{Digest, Item, Value};

/// It begins a pinned quote. No line of fields has one.
const PIN_MARK: char = '\n';

/// A digest in hexadecimal.
const PIN_BYTES: usize = 2 * size_of::<Digest>();

/// What an item says of the version that it read.
#[derive(Clone, Copy)]
pub(crate) struct Quote<'a> {
    pub line: &'a str,
    pub pin: Option<Pin<'a>>,
}

/// The digest of a whole value, as a part states it.
#[derive(Clone, Copy)]
pub(crate) struct Pin<'a>(&'a str);

impl Quote<'_> {
    /// The text of an item's quote of `value`.
    pub fn write(value: &Value, is_pinned: bool) -> Box<str> {
        let line = Fields::quote(value).as_str();
        if is_pinned { format!("{PIN_MARK}{}{line}", value.digest()).into() } else { line.into() }
    }
}

impl Pin<'_> {
    pub fn is(self, digest: Digest) -> bool {
        self.0 == digest.to_string()
    }
}

impl Item {
    #[inline]
    pub(crate) fn quoted(&self) -> Option<Quote<'_>> {
        let text = self.quote.as_deref()?;
        Some(match text.strip_prefix(PIN_MARK).and_then(|it| it.split_at_checked(PIN_BYTES)) {
            Some((pin, line)) => Quote { line, pin: Some(Pin(pin)) },
            None => Quote { line: text, pin: None },
        })
    }

    /// Whether its quote is untrue of the version that it read, which has this `digest`, and this `beginning` at least
    /// as far as the end of its fields.
    pub fn misquotes(&self, beginning: &[u8], digest: impl FnOnce() -> Digest) -> bool {
        self.quoted().is_some_and(|Quote { line, pin }| {
            Fields(line) != Fields::quote(beginning) || pin.is_some_and(|pin| !pin.is(digest()))
        })
    }
}

/// The digest of each value that has these `fields` and this `body`. With no fields, a value is all body.
pub(super) fn digests_of<'a>(fields: Fields<'a>, body: &'a [u8]) -> impl Iterator<Item = Digest> {
    let line = fields.as_str().as_bytes();
    let breaks: &[&[u8]] = match (line, body) {
        ([], _) => &[b""],
        (_, []) => &[b"", b"\n"],
        _ => &[b"\n"],
    };
    breaks.iter().map(move |between| Value::digest_of(&[line, between, body].concat()))
}
