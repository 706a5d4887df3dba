//! The keys by which records are named. They are never rotated, or the records could not be found again.

use std::collections::BTreeSet;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrapPadded};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::Secret;

/// Numbers below this are no digests, and are left as they are.
const LARGE: u64 = 1 << 32;

/// As many as FF1 has.
const ROUNDS: u8 = 10;

/// A key that is `None` has been lost. No other may take its place unasked, since that would name other records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Names {
    pub pseudonyms: Option<Pseudonyms>,
    pub private: Option<PrivateKey>,
    /// Further digest keys under which the member may have noted something.
    pub others: Vec<PrivateKey>,
    /// Whether it was written by a release that keeps `others`.
    pub lists_all: bool,
    /// Whether one of its digest keys has been seen to be the first key file's. The proof may since have been erased.
    pub has_first: bool,
    /// Further keys under which some of its patients may be stored.
    pub other_pseudonyms: Vec<Pseudonyms>,
    /// If there are any such: which of all its keys are known to have been in use.
    pub used: BTreeSet<Fingerprint>,
    /// When it gave up a digest key, in microseconds since 1970.
    pub remembers_since: u64,
}

/// Tells a key from any other, and gives nothing of it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(#[serde(with = "hex")] [u8; 32]);

fn fingerprint(secret: &Secret) -> Fingerprint {
    Fingerprint(*secret.derive("fingerprint", [&[], &[]]).expose())
}

impl Names {
    /// They come from the secret of a member's first key file, so that all its clients have the same.
    pub fn of(identity: &Secret) -> Names {
        Names {
            pseudonyms: Some(Pseudonyms(identity.derive("pseudonyms", [&[], &[]]))),
            private: Some(PrivateKey(identity.derive("private", [&[], &[]]))),
            ..Names::default()
        }
    }

    /// The one in use comes first.
    pub fn digest_keys(&self) -> impl Iterator<Item = &PrivateKey> {
        self.private.iter().chain(&self.others)
    }

    /// Those that it has enrolled patients under, or given to others, besides the one in use.
    pub fn second_pseudonyms(&self) -> impl Iterator<Item = &Pseudonyms> {
        self.other_pseudonyms.iter().filter(|it| self.used.contains(&it.fingerprint()))
    }

    pub fn use_pseudonyms(&mut self, key: Pseudonyms) {
        self.used.extend(self.pseudonyms.as_ref().map(Pseudonyms::fingerprint));
        self.other_pseudonyms.extend(self.pseudonyms.take());
        self.other_pseudonyms.retain(|it| *it != key);
        self.pseudonyms = Some(key);
    }

    pub fn also_look_under(&mut self, keys: impl IntoIterator<Item = PrivateKey>) {
        for key in keys {
            if self.digest_keys().all(|it| *it != key) {
                self.others.push(key);
            }
        }
    }

    /// Finds the `wanted` keys among its own and those `at_hand`. It then uses the first, unless any is missing.
    pub fn restore_digest_keys(
        &mut self,
        wanted: &[Fingerprint],
        at_hand: impl IntoIterator<Item = PrivateKey>,
    ) {
        self.also_look_under(at_hand.into_iter().filter(|it| wanted.contains(&it.fingerprint())));
        self.others.extend(self.private.take());
        let place = |it: &Fingerprint| self.others.iter().position(|key| key.fingerprint() == *it);
        let places: Option<Vec<usize>> = wanted.iter().map(place).collect();
        self.private = places.and_then(|places| Some(self.others.remove(*places.first()?)));
    }
}

/// Turns one member's names into pseudonyms and back. Its owner gives it to those who must use those names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pseudonyms(pub Secret);

/// Whether it has the form of one, under any key.
pub fn is_pseudonym(text: &str) -> bool {
    wrapped_in(text).is_some()
}

fn wrapped_in(text: &str) -> Option<Vec<u8>> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix('~')?).ok()?;
    (bytes.len() >= 16 && bytes.len() % 8 == 0).then_some(bytes)
}

impl Pseudonyms {
    pub fn fingerprint(&self) -> Fingerprint {
        fingerprint(&self.0)
    }

    /// `~`, and then the name under AES key wrap with padding (RFC 5649). An empty name has none.
    pub fn hide(&self, name: &str) -> Option<String> {
        let mut room = vec![0; name.len().next_multiple_of(8) + 15];
        let wrapped = self.wrapping().wrap_with_padding(name.as_bytes(), &mut room).ok()?;
        let mut text = String::from("~");
        BASE64_URL_SAFE_NO_PAD.encode_string(wrapped, &mut text);
        Some(text)
    }

    /// `None` unless this key has made it.
    pub fn reveal(&self, pseudonym: &str) -> Option<String> {
        let wrapped = wrapped_in(pseudonym)?;
        let mut room = vec![0; wrapped.len()];
        let name = self.wrapping().unwrap_with_padding(&wrapped, &mut room).ok()?;
        str::from_utf8(name).ok().map(str::to_owned)
    }

    /// Hides a number that may be the digest of something guessable. Each `scope` has a permutation of its own.
    pub fn hide_number(&self, scope: &str, number: u64) -> u64 {
        self.permute(scope, number, 0..ROUNDS)
    }

    pub fn reveal_number(&self, scope: &str, number: u64) -> u64 {
        self.permute(scope, number, (0..ROUNDS).rev())
    }

    /// A Feistel network, repeated until its result is large too. With its rounds reversed it is its own inverse.
    fn permute(&self, scope: &str, number: u64, rounds: impl Iterator<Item = u8> + Clone) -> u64 {
        let round = |[left, right]: [u32; 2], round: u8| {
            let input = (u64::from(round) << 32 | u64::from(right)).to_be_bytes();
            let mask = self.0.derive("number", [&input, scope.as_bytes()]);
            [right, left ^ u32::from_be_bytes(mask.expose().as_chunks().0[0])]
        };
        let step = |number: u64| {
            let [left, right] = rounds.clone().fold([(number >> 32) as u32, number as u32], round);
            u64::from(right) << 32 | u64::from(left)
        };
        if number < LARGE {
            return number;
        }
        let mut walk =
            std::iter::successors(Some(step(number)), |it| (*it < LARGE).then(|| step(*it)));
        walk.find(|it| *it >= LARGE).expect("a permutation comes back to where it began")
    }

    fn wrapping(&self) -> AesKek {
        AesKek::new(&AES_256, self.0.derive("name", [&[], &[]]).expose()).expect("it has 32 bytes")
    }
}

/// Names and encrypts what a member notes for itself. It is given to no one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrivateKey(Secret);

impl From<Secret> for PrivateKey {
    fn from(secret: Secret) -> PrivateKey {
        PrivateKey(secret)
    }
}

impl PrivateKey {
    pub fn fingerprint(&self) -> Fingerprint {
        fingerprint(&self.0)
    }

    /// A digest against which no one else can test a guess.
    pub fn digest(&self, bytes: &[u8]) -> [u8; 32] {
        *self.0.derive("digest", [&[], bytes]).expose()
    }

    /// AES-256-GCM-SIV under a key for this one record, so equal texts show as equal only at the same `key`.
    pub fn encrypt(&self, key: &str, mut text: Vec<u8>) -> Vec<u8> {
        let done = self.cipher(key).seal_in_place_append_tag(nonce(), Aad::empty(), &mut text);
        done.expect("a value is far below the cipher's limit");
        text
    }

    pub fn open(&self, key: &str, encrypted: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = encrypted.to_vec();
        Some(self.cipher(key).open_in_place(nonce(), Aad::empty(), &mut bytes).ok()?.to_vec())
    }

    fn cipher(&self, key: &str) -> LessSafeKey {
        let secret = self.0.derive("note", [&[], key.as_bytes()]);
        LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM_SIV, secret.expose()).expect("it has 32 bytes"),
        )
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
