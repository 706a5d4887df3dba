//! One encrypted body.
//!
//! ```text
//! mark 4 | both members' keys 40 | salt 16 | commitment 32 | AES-256-GCM of the padded text | tag 16
//! ```

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;

use crate::{CipherKey, Secret};

/// No UTF-8 begins so. The last byte is the version.
const MARK: &[u8] = b"\xffLL\x01";

/// So much of the first key is given, and then the two keys' XOR. Each member tells its own key by that, and so has the other's.
///
/// A mere name for the other's would not do: a member could then make a body unreadable, by striking that key from its list.
const HINT_BYTES: usize = 8;

const HEADER_BYTES: usize = MARK.len() + HINT_BYTES + 32 + size_of::<Salt>() + 32;

/// A text is padded to a multiple of this, with `PADDING` and then zeros.
const BLOCK_BYTES: usize = 64;
const PADDING: u8 = 0x80;

pub(crate) type Salt = [u8; 16];

/// What a body belongs to. It opens beside nothing else.
#[derive(Clone, Copy)]
pub struct Binding<'a> {
    /// The record's key on the ledger.
    pub key: &'a str,
    /// What the record has in the clear, such as its line of fields.
    pub clear: &'a [u8],
}

#[derive(Clone, Copy)]
pub struct Envelope<'a> {
    hint: &'a [u8; HINT_BYTES],
    both_keys: CipherKey,
    pub(crate) salt: &'a Salt,
    commitment: &'a [u8; 32],
    bytes: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// Whether a body says that it is encrypted, soundly or not.
    pub fn is_marked(body: &[u8]) -> bool {
        body.starts_with(MARK)
    }

    pub fn parse(bytes: &'a [u8]) -> Option<Envelope<'a>> {
        let (hint, rest) = bytes.strip_prefix(MARK)?.split_first_chunk()?;
        let (both, rest) = rest.split_first_chunk()?;
        let (salt, rest) = rest.split_first_chunk()?;
        Some(Envelope {
            hint,
            both_keys: CipherKey(*both),
            salt,
            commitment: rest.first_chunk()?,
            bytes,
        })
    }

    /// The other key, if `key` is the one that it names first, or second.
    pub(crate) fn beside(&self, key: CipherKey, is_first: bool) -> Option<CipherKey> {
        let other = xor([key, self.both_keys]);
        (if is_first { key } else { other }).0.starts_with(self.hint).then_some(other)
    }

    /// The `keys` are in the order of their members' names.
    pub(crate) fn write(
        keys: [CipherKey; 2],
        salt: &Salt,
        record: &Secret,
        binding: Binding,
        text: &[u8],
    ) -> Vec<u8> {
        let end = HEADER_BYTES + (text.len() + 1).next_multiple_of(BLOCK_BYTES);
        let mut bytes = Vec::with_capacity(end + AES_256_GCM.tag_len());
        let commitment = commitment(record);
        let (hint, both) = (&keys[0].0[..HINT_BYTES], xor(keys));
        for part in [MARK, hint, &both.0, salt, commitment.expose(), text, &[PADDING]] {
            bytes.extend_from_slice(part);
        }
        bytes.resize(end, 0);
        let (header, padded) = bytes.split_at_mut(HEADER_BYTES);
        let tag =
            cipher(record).seal_in_place_separate_tag(nonce(), bound(header, binding), padded);
        bytes.extend_from_slice(tag.expect("a value is far below the cipher's limit").as_ref());
        bytes
    }

    /// GCM alone lets an author make one body that two keys open, to different texts. The commitment admits one.
    pub(crate) fn admits(&self, record: &Secret) -> bool {
        verify_slices_are_equal(commitment(record).expose(), self.commitment).is_ok()
    }

    pub fn open(&self, record: &Secret, binding: Binding) -> Option<Vec<u8>> {
        self.admits(record).then_some(())?;
        let (header, encrypted) = self.bytes.split_at(HEADER_BYTES);
        let mut text = encrypted.to_vec();
        let padded =
            cipher(record).open_in_place(nonce(), bound(header, binding), &mut text).ok()?;
        let end = padded.iter().rposition(|byte| *byte != 0).filter(|it| padded[*it] == PADDING)?;
        text.truncate(end);
        Some(text)
    }
}

fn xor([one, other]: [CipherKey; 2]) -> CipherKey {
    CipherKey(std::array::from_fn(|place| one.0[place] ^ other.0[place]))
}

fn commitment(record: &Secret) -> Secret {
    record.derive("commitment", [&[], &[]])
}

fn cipher(record: &Secret) -> LessSafeKey {
    let key = UnboundKey::new(&AES_256_GCM, record.derive("cipher", [&[], &[]]).expose());
    LessSafeKey::new(key.expect("it has 32 bytes"))
}

/// Each key encrypts once.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn bound(header: &[u8], Binding { key, clear }: Binding) -> Aad<Vec<u8>> {
    Aad::from([header, &(key.len() as u64).to_le_bytes(), key.as_bytes(), clear].concat())
}
