//! The one encoding of everything: Borsh, which gives each value exactly one form.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits;

/// Changes whenever frames, messages or proofs change incompatibly. Two ends talk only if theirs match.
pub const WIRE_VERSION: u32 = 4;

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
    decode_counting(bytes).map(|(value, _)| value)
}

/// [`decode`], which also says how many fields there were.
pub fn decode_counting<T: BorshDeserialize>(bytes: &[u8]) -> Result<(T, usize), DecodeError> {
    let mut reader = Rationed { bytes, fields_left: limits::FRAME_FIELDS };
    Ok((borsh::from_reader(&mut reader)?, limits::FRAME_FIELDS - reader.fields_left))
}

/// [`decode`] without the limit on fields, for what a replica has itself stored. Whatever got past the
/// rules got past them at every replica, and must not pass for damage at them all.
pub fn decode_stored<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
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
