//! A party's keys: Ed25519 for signing and for TLS, and X25519 for agreeing on the keys of MACs.
//! The arithmetic is aws-lc's, which also wipes its own copies of the secrets.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use aws_lc_rs::hmac::{self, HMAC_SHA256};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::montgomery::MontgomeryPoint;
use curve25519_dalek::traits::IsIdentity;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use zeroize::Zeroizing;

use crate::{Digest, Disclosure, Hasher, Header, encode};

/// An Ed25519 public key, by which a party is known.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// Whether this is no point of the curve, or one of small order, for which anyone can sign.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_none_or(|point| point.is_small_order())
    }
}

/// An X25519 public key. The charter lists one for each replica.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ExchangeKey(#[serde(with = "hex")] pub [u8; 32]);

impl ExchangeKey {
    /// Whether it has small order, so that every secret agrees with it on zero. Eight times such a point is the identity,
    /// on the curve and on its twist.
    pub fn is_weak(&self) -> bool {
        let eight = [true, false, false, false];
        MontgomeryPoint(self.0).mul_bits_be(eight.into_iter()).is_identity()
    }
}

/// The two secrets of a key file, which are wiped when it is dropped. They lie on the heap, so
/// moving this leaves no copy behind. It has no `Display`, and its `Debug` shows nothing.
///
/// The first key of a split shard's child has a third: its parent's row key.
#[derive(Clone)]
pub struct SecretKey(Box<Zeroizing<[[u8; 32]; 2]>>, Option<Box<RowKey>>);

impl SecretKey {
    /// Makes two independent secrets. `fill` must be a secure source, such as `rand::fill`.
    pub fn generate(fill: impl FnOnce(&mut [u8])) -> SecretKey {
        let mut key = SecretKey(Box::default(), None);
        fill(key.0.as_flattened_mut());
        key
    }

    /// For tests and simulations, which need the same keys on every run.
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        let exchange = Hasher::new("exchange secret").with(&seed).finish().0;
        SecretKey(Box::new([seed, exchange].into()), None)
    }

    /// Parses a key file: the Ed25519 seed and then the X25519 secret, in hexadecimal.
    pub fn from_hex(text: &str) -> Option<SecretKey> {
        let mut key = SecretKey(Box::default(), None);
        let digits = text.trim_start_matches('\u{feff}').trim();
        let (own, inherited) = digits.split_at_checked(2 * size_of_val(&**key.0))?;
        if !inherited.is_empty() {
            let row_key = key.1.insert(Box::new(RowKey(Zeroizing::default())));
            hex::decode_to_slice(inherited, &mut *row_key.0).ok()?;
        }
        hex::decode_to_slice(own, key.0.as_flattened_mut()).ok().map(|()| key)
    }

    /// The same key, for a replica that is to take over a copy of the store of `parent`.
    pub fn child_of(self, parent: &SecretKey) -> SecretKey {
        SecretKey(self.0, Some(Box::new(parent.row_key())))
    }

    /// The secrets as a key file holds them.
    pub fn expose_hex(&self) -> Zeroizing<Vec<u8>> {
        let inherited = self.1.as_ref().map_or(&[][..], |row_key| &*row_key.0);
        let secrets = Zeroizing::new([self.0.as_flattened(), inherited].concat());
        let mut text = Zeroizing::new(vec![0; 2 * secrets.len()]);
        hex::encode_to_slice(&*secrets, &mut text).expect("two digits for each byte");
        text
    }

    /// The Ed25519 seed, for TLS.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.0[0]
    }

    pub fn public(&self) -> PublicKey {
        let pair = self.signing_pair();
        PublicKey(pair.public_key().as_ref().try_into().expect("a key has 32 bytes"))
    }

    pub fn exchange_key(&self) -> ExchangeKey {
        let public = self.exchange_secret().compute_public_key().expect("every secret has one");
        ExchangeKey(public.as_ref().try_into().expect("a key has 32 bytes"))
    }

    pub fn backup_key(&self) -> BackupKey {
        BackupKey(self.derive(b"backup key"))
    }

    pub fn row_key(&self) -> RowKey {
        let own = || RowKey(Zeroizing::new(self.derive(b"row key").as_chunks().0[0]));
        self.1.as_deref().cloned().unwrap_or_else(own)
    }

    fn derive(&self, purpose: &[u8]) -> Zeroizing<[u8; 32]> {
        let secret = Salt::new(HKDF_SHA256, b"ledgerline").extract(self.0.as_flattened());
        let mut key = Zeroizing::new([0; 32]);
        let filled = secret.expand(&[purpose], HKDF_SHA256).and_then(|it| it.fill(&mut *key));
        filled.expect("it is as long as a digest");
        key
    }

    pub fn parts_key(&self) -> PartsKey {
        PartsKey::new(&self.expose_parts_secret())
    }

    /// What a keyring keeps of the [`parts_key`](Self::parts_key), for when this key has been replaced.
    pub fn expose_parts_secret(&self) -> Zeroizing<[u8; 32]> {
        let secret = Salt::new(HKDF_SHA256, b"ledgerline").extract(self.0.as_flattened());
        let mut bytes = Zeroizing::new([0; 32]);
        let filled =
            secret.expand(&[b"parts key"], &AES_256_GCM_SIV).and_then(|it| it.fill(&mut *bytes));
        filled.expect("it is as long as a digest");
        bytes
    }

    pub(crate) fn sign(&self, message: Digest) -> [u8; 64] {
        self.signing_pair().sign(&message.0).as_ref().try_into().expect("a signature has 64 bytes")
    }

    /// The secret that we share with the holder of `theirs`, ready for HKDF to expand into keys.
    /// There is none with a weak key.
    pub(crate) fn agree(&self, theirs: &ExchangeKey) -> Option<Prk> {
        let theirs = UnparsedPublicKey::new(&X25519, theirs.0);
        let extract = |shared: &[u8]| Ok(Salt::new(HKDF_SHA256, b"ledgerline").extract(shared));
        agreement::agree(&self.exchange_secret(), theirs, (), extract).ok()
    }

    pub(crate) fn signing_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(self.expose_seed()).expect("any 32 bytes are a seed")
    }

    fn exchange_secret(&self) -> agreement::PrivateKey {
        agreement::PrivateKey::from_private_key(&X25519, &self.0[1]).expect("any 32 bytes will do")
    }
}

/// Shows a replica that a backup is its own, by HMAC-SHA256. It is good for nothing else.
pub struct BackupKey(Zeroizing<[u8; 32]>);

impl BackupKey {
    pub fn from_bytes(bytes: &[u8]) -> Option<BackupKey> {
        Some(BackupKey(Zeroizing::new(bytes.try_into().ok()?)))
    }

    pub fn expose(&self) -> &[u8] {
        &*self.0
    }

    pub fn mac(&self, message: &[u8]) -> Vec<u8> {
        hmac::sign(&hmac::Key::new(HMAC_SHA256, self.expose()), message).as_ref().to_vec()
    }

    pub fn verifies(&self, message: &[u8], mac: &[u8]) -> bool {
        hmac::verify(&hmac::Key::new(HMAC_SHA256, self.expose()), message, mac).is_ok()
    }
}

/// Shows a replica that it has written a row of its store itself, by SipHash-2-4. It is good for nothing
/// else. 64 bits are enough, since one wrong guess has the store thrown away.
#[derive(Clone)]
pub struct RowKey(Zeroizing<[u8; 16]>);

impl RowKey {
    pub fn mac(&self, key: &[u8], value: &[u8]) -> [u8; 8] {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        for piece in [&(key.len() as u64).to_le_bytes(), key, value] {
            std::hash::Hasher::write(&mut hasher, piece);
        }
        std::hash::Hasher::finish(&hasher).to_le_bytes()
    }
}

/// Encrypts a member's own copy of a transaction, by AES-256-GCM-SIV, so that someone who may not
/// see it can keep it. It is good for nothing else.
pub struct PartsKey(LessSafeKey);

impl PartsKey {
    pub fn new(secret: &[u8; 32]) -> PartsKey {
        let key = UnboundKey::new(&AES_256_GCM_SIV, secret).expect("its keys have 32 bytes");
        PartsKey(LessSafeKey::new(key))
    }

    pub fn encrypt(&self, parts: &Disclosure) -> Vec<u8> {
        let mut bytes = encode(parts);
        let sealed =
            self.0.seal_in_place_append_tag(nonce(&parts.header), Aad::empty(), &mut bytes);
        sealed.expect("parts are far shorter than the cipher's limit");
        bytes
    }

    /// `None` unless this key has encrypted them, for the transaction with this header.
    pub fn decrypt(&self, header: &Header, encrypted: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = encrypted.to_vec();
        Some(self.0.open_in_place(nonce(header), Aad::empty(), &mut bytes).ok()?.to_vec())
    }
}

/// The cipher stays safe even if two ids begin alike.
fn nonce(header: &Header) -> Nonce {
    Nonce::assume_unique_for_key(header.id().0.0.as_chunks().0[0])
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn an_exchange_key_is_weak_exactly_if_nothing_can_be_agreed_with_it() {
        let near = |rest: u8, top: u8| {
            (0..=u8::MAX).map(move |low| {
                let mut bytes = [rest; 32];
                (bytes[0], bytes[31]) = (low, top);
                bytes
            })
        };
        // The small orders are at 0, 1 and -1, which can also be written with the prime added, and at two other points.
        let torsion = curve25519_dalek::constants::EIGHT_TORSION.map(|it| it.to_montgomery().0);
        let others = (0..=u8::MAX).map(|it| Hasher::new("a key").with(&it).finish().0);
        let (secret, mut weak) = (SecretKey::from_seed([0; 32]), BTreeSet::new());
        for mut bytes in near(0, 0).chain(near(0xff, 0x7f)).chain(torsion).chain(others) {
            for unused_bit in [0, 0x80] {
                bytes[31] ^= unused_bit;
                let key = ExchangeKey(bytes);
                assert_eq!(key.is_weak(), secret.agree(&key).is_none(), "{key:?}");
                weak.extend(key.is_weak().then_some(bytes));
            }
        }
        assert_eq!(weak.len(), 14);
    }

    /// The first vector of RFC 8032, section 7.1, and Alice's of RFC 7748, section 6.1.
    #[test]
    fn a_key_file_holds_two_standard_secrets_that_have_nothing_to_do_with_each_other() {
        let file = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60\
                    77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a";
        let key = SecretKey::from_hex(file).unwrap();
        assert_eq!(
            [key.public().0, key.exchange_key().0].map(hex::encode),
            [
                "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
                "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"
            ]
        );
        assert_eq!(*key.expose_hex(), file.as_bytes());
        assert!(SecretKey::from_hex(&file[..64]).is_none());
    }
}
