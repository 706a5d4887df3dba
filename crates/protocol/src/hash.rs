//! Domain-separated SHA-256 over canonical encodings.

use std::cmp::Ordering;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
// Or inside a `Result` it would lie at an odd address, and be copied in odd pieces.
#[repr(align(8))]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl BorshDeserialize for Digest {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut digest = Digest::default();
        reader.read_exact(&mut digest.0).map(|()| digest)
    }
}

/// The order of the bytes, without a call to `memcmp`.
impl Ord for Digest {
    #[inline]
    fn cmp(&self, other: &Digest) -> Ordering {
        let halves = |digest: &Digest| {
            let (halves, _) = digest.0.as_chunks();
            (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
        };
        halves(self).cmp(&halves(other))
    }
}

impl PartialOrd for Digest {
    #[inline]
    fn partial_cmp(&self, other: &Digest) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

/// Hashes a sequence of values. Every encoding carries its own length, so two different sequences
/// of the same types never feed it the same bytes.
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a hash that cannot collide with one of any other `domain`.
    #[inline(always)]
    pub fn new(domain: &'static str) -> Self {
        let mut state = Sha256::new();
        state.update((domain.len() as u32).to_le_bytes());
        state.update(domain);
        Hasher(state)
    }

    /// By reference, because to move a hasher that has just been written to takes longer than a block does.
    #[inline]
    pub fn with(&mut self, value: &(impl BorshSerialize + ?Sized)) -> &mut Self {
        self.add(value);
        self
    }

    #[inline]
    pub fn add(&mut self, value: &(impl BorshSerialize + ?Sized)) {
        value.serialize(self).expect("hashing cannot fail");
    }

    /// The hasher must not be used again.
    #[inline]
    pub fn finish(&mut self) -> Digest {
        Digest(self.0.finalize_reset().into())
    }
}

impl io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
