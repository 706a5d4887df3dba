//! The one encoding of everything: Borsh, which gives each value exactly one form.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits;

/// Two ends talk only if theirs match. It no longer rises: messages grow by [`Level`](crate::Level).
pub const WIRE_VERSION: u32 = 7;

#[derive(Debug, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(#[from] io::Error);

/// The canonical encoding, used on the wire, on disk and in proof files.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    // Counting first is cheaper than the kilobyte that Borsh would allocate for every small value.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("counting cannot fail"));
    value.serialize(&mut bytes).expect("encoding into memory cannot fail");
    bytes
}

/// Fails on anything that [`encode`] would not have produced, trailing bytes included, and on more
/// than [`limits::FRAME_FIELDS`] fields.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_counting(bytes).0
}

/// [`decode`], which also says how many fields it read, whether or not it then failed.
pub fn decode_counting<T: BorshDeserialize>(bytes: &[u8]) -> (Result<T, DecodeError>, usize) {
    let mut reader = Rationed { bytes, fields_left: limits::FRAME_FIELDS };
    let decoded = borsh::from_reader(&mut reader).map_err(DecodeError);
    (decoded, limits::FRAME_FIELDS - reader.fields_left)
}

/// [`decode`] without the limit on fields, for what a replica has itself stored. Whatever got past the
/// rules got past them at every replica, and must not pass for damage at them all.
pub fn decode_stored<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Reads the count that a list begins with, and fails if it is over `most`.
#[inline]
pub(crate) fn count_up_to(most: usize, reader: &mut impl Read) -> io::Result<usize> {
    within(most, u32::deserialize_reader(reader)?)
}

#[inline]
pub(crate) fn within(most: usize, count: u32) -> io::Result<usize> {
    let count = count as usize;
    let too_long = || io::Error::new(io::ErrorKind::InvalidData, "too many items in a list");
    (count <= most).then_some(count).ok_or_else(too_long)
}

/// Decodes a list of no more than `MOST`. Every list in a message needs it or the like, as
/// `#[borsh(deserialize_with = "at_most::<LIMIT, _>")]`, and a test finds any that lacks it.
pub(crate) fn at_most<const MOST: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<Vec<T>> {
    list_of(count_up_to(MOST, reader)?, reader)
}

/// Decodes the entries of a list whose `count` has been read already.
pub(crate) fn list_of<T: BorshDeserialize>(
    count: usize,
    reader: &mut impl Read,
) -> io::Result<Vec<T>> {
    // A count is only a claim, and must not cost much more than its four bytes.
    let mut list = Vec::with_capacity(count.min(limits::PART_ITEMS));
    for _ in 0..count {
        list.push(T::deserialize_reader(reader)?);
    }
    Ok(list)
}

/// Decodes an enum whose first byte, the `tag`, has been read already.
pub(crate) fn with_tag<T: borsh::de::EnumExt>(tag: u8, reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_variant(reader, tag)
}

/// [`at_most`], for a map.
pub(crate) fn map_of_at_most<const MOST: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<BTreeMap<String, T>> {
    at_most::<MOST, (String, T)>(reader).map(BTreeMap::from_iter)
}

/// An empty field takes a few bytes on the wire and dozens in memory, so a bound on bytes is a poor
/// bound on what decoding costs. Borsh reads once for each field, however the lists are nested.
struct Rationed<'a> {
    bytes: &'a [u8],
    fields_left: usize,
}

impl Rationed<'_> {
    #[inline]
    fn spend(&mut self) -> io::Result<()> {
        let too_many = || io::Error::new(io::ErrorKind::InvalidData, "too many fields");
        self.fields_left = self.fields_left.checked_sub(1).ok_or_else(too_many)?;
        Ok(())
    }
}

impl Read for Rationed<'_> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.spend()?;
        self.bytes.read(buffer)
    }

    #[inline]
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.spend()?;
        self.bytes.read_exact(buffer)
    }
}
