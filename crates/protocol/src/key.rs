//! Keys and ranges of keys.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::io::{self, Read};
use std::ops::Bound;

use arrayvec::ArrayString;
use borsh::{BorshDeserialize, BorshSerialize};

/// The longest key that needs no memory of its own. Most rows of an index fit.
const SHORT_BYTES: usize = 88;

/// A table's name and the segments that its pattern asks for, joined by `/`. Any text can be a
/// `Key`; [`Charter::locate`](crate::Charter::locate) says whether it is a valid one.
#[derive(Clone)]
pub struct Key(Text);

#[derive(Clone)]
enum Text {
    Short(ArrayString<SHORT_BYTES>),
    Long(String),
}

impl Key {
    #[inline]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            Text::Short(text) => text,
            Text::Long(text) => text,
        }
    }

    /// Every prefix that a range holding this key could have.
    pub fn prefixes(&self) -> impl Iterator<Item = &str> {
        self.as_str().match_indices('/').map(|(slash, _)| &self.as_str()[..=slash])
    }

    #[inline]
    pub(crate) fn push(&mut self, more: &str) {
        match &mut self.0 {
            Text::Short(text) if more.len() <= text.remaining_capacity() => text.push_str(more),
            Text::Short(text) => self.0 = Text::Long([text.as_str(), more].concat()),
            Text::Long(text) => text.push_str(more),
        }
    }

    pub(crate) fn push_display(&mut self, more: impl fmt::Display) {
        struct Appending<'a>(&'a mut Key);
        impl fmt::Write for Appending<'_> {
            fn write_str(&mut self, more: &str) -> fmt::Result {
                self.0.push(more);
                Ok(())
            }
        }
        fmt::write(&mut Appending(self), format_args!("{more}")).expect("a key takes any text");
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Key {}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state);
    }
}

impl BorshSerialize for Key {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_str().serialize(writer)
    }
}

impl BorshDeserialize for Key {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)?;
        let mut room = [0; SHORT_BYTES];
        let Some(bytes) = room.get_mut(..length as usize) else {
            let whole = &mut io::Cursor::new(length.to_le_bytes()).chain(reader);
            return String::deserialize_reader(whole).map(|text| Key(Text::Long(text)));
        };
        reader.read_exact(bytes)?;
        let text = str::from_utf8(bytes);
        text.map(Key::from).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl From<&str> for Key {
    #[inline]
    fn from(text: &str) -> Self {
        let mut key = Key(Text::Short(ArrayString::new()));
        key.push(text);
        key
    }
}

impl From<String> for Key {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl From<&Key> for Key {
    fn from(key: &Key) -> Self {
        key.clone()
    }
}

impl Borrow<str> for Key {
    fn borrow(&self) -> &str {
        self.as_str()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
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

    /// The same keys, with no bound that lies outside the prefix. Replicas see the bounds, and such a one may be
    /// another region's key.
    pub fn within_prefix(self) -> KeyRange {
        let KeyRange { prefix, mut after, mut through } = self;
        let is_outside = |bound: &mut Key| !bound.as_str().starts_with(prefix.as_str());
        if after.take_if(is_outside).is_some_and(|it| it > prefix)
            || through.take_if(is_outside).is_some_and(|it| it < prefix)
        {
            (after, through) = (Some(prefix.clone()), Some(prefix.clone()));
        }
        KeyRange { prefix, after, through }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn a_range_within_its_prefix_has_the_same_keys_and_names_no_other() {
        let keys = ["a/1", "b", "b/", "b/1", "b/2", "b0", "c/1"];
        let bounds = || keys.map(|it| Some(Key::from(it))).into_iter().chain([None]);
        for (after, through) in
            bounds().flat_map(|it| bounds().map(move |other| (it.clone(), other)))
        {
            let range = KeyRange { prefix: "b/".into(), after, through };
            let within = range.clone().within_prefix();
            assert_eq!(keys.map(|it| within.contains(it)), keys.map(|it| range.contains(it)));
            assert!(
                within.after.iter().chain(&within.through).all(|it| it.as_str().starts_with("b/"))
            );
        }
    }

    #[test]
    fn a_key_is_its_text_on_either_side_of_what_is_held_inline() {
        for length in (0..4).chain(SHORT_BYTES - 3..SHORT_BYTES + 3) {
            let (start, text) = ("k".repeat(length), "k".repeat(length) + "é");
            let mut grown = Key::from(start.as_str());
            grown.push("é");
            assert_eq!((grown.as_str(), encode(&grown)), (text.as_str(), encode(&text)));
            assert_eq!(decode::<Key>(&encode(&text)).unwrap(), grown);
            assert!(Key::from(start) < grown);
        }
    }
}
