//! Keys and ranges of keys.

use std::borrow::Borrow;
use std::fmt;
use std::io::{self, Read};
use std::ops::Bound;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits;

/// A table's name and the segments that its pattern asks for, joined by `/`. Any text can be a
/// `Key`; [`Charter::locate`](crate::Charter::locate) says whether it is a valid one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Key(Arc<str>);

impl Key {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Every prefix that a range holding this key could have.
    pub fn prefixes(&self) -> impl Iterator<Item = &str> {
        self.0.match_indices('/').map(|(slash, _)| &self.0[..=slash])
    }
}

impl BorshDeserialize for Key {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)?;
        let mut room = [0; limits::KEY_BYTES];
        let Some(bytes) = room.get_mut(..length as usize) else {
            // Too long to be valid, but it is for the rules to say so.
            let whole = &mut io::Cursor::new(length.to_le_bytes()).chain(reader);
            return String::deserialize_reader(whole).map(Key::from);
        };
        reader.read_exact(bytes)?;
        let text = str::from_utf8(bytes);
        text.map(Key::from).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl From<&str> for Key {
    fn from(text: &str) -> Self {
        Key(text.into())
    }
}

impl From<String> for Key {
    fn from(text: String) -> Self {
        Key(text.into())
    }
}

impl From<&Key> for Key {
    fn from(key: &Key) -> Self {
        key.clone()
    }
}

impl Borrow<str> for Key {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The keys that start with `prefix`, come after `after`, and go no further than `through`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    /// Whole segments, with a `/` at the end. They must fix the placement group.
    pub prefix: Key,
    pub after: Option<Key>,
    pub through: Option<Key>,
}

impl KeyRange {
    pub fn prefix(prefix: impl Into<Key>) -> KeyRange {
        KeyRange { prefix: prefix.into(), after: None, through: None }
    }

    pub fn contains(&self, key: &str) -> bool {
        key.starts_with(self.prefix.as_str())
            && self.after.as_ref().is_none_or(|after| key > after.as_str())
            && self.through.as_ref().is_none_or(|through| key <= through.as_str())
    }

    /// Where to start in an ordered map. The range runs from there for as long as it
    /// [`contains`](Self::contains) the keys.
    pub fn start(&self) -> Bound<&str> {
        match &self.after {
            Some(after) if *after >= self.prefix => Bound::Excluded(after.as_str()),
            _ => Bound::Included(self.prefix.as_str()),
        }
    }
}
