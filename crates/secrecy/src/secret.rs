//! Secrets, the derivation of one from another, and X25519.

use std::fmt;

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{SHA512, digest};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// 256 secret bits, which are wiped when they are dropped.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex")] [u8; 32]);

/// The public half of an X25519 secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CipherKey(#[serde(with = "hex")] pub [u8; 32]);

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

impl Secret {
    pub fn generate() -> Secret {
        Secret(random())
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Secret> {
        bytes.try_into().ok().map(Secret)
    }

    /// The X25519 secret that goes with an Ed25519 seed: its scalar, by RFC 8032, section 5.1.5.
    pub fn of_signing_seed(seed: &[u8; 32]) -> Secret {
        Secret(digest(&SHA512, seed).as_ref().as_chunks().0[0])
    }

    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn public(&self) -> CipherKey {
        let public = self.x25519().compute_public_key().expect("every secret has one");
        CipherKey(public.as_ref().try_into().expect("a key has 32 bytes"))
    }

    /// HKDF-Expand. Only the last of the `parts` may vary in length.
    pub(crate) fn derive(&self, label: &str, parts: [&[u8]; 2]) -> Secret {
        expand(&Prk::new_less_safe(HKDF_SHA256, &self.0), label, parts)
    }

    /// There is none with a key of small order.
    pub(crate) fn agree(&self, theirs: &CipherKey, parties: &[u8]) -> Option<Secret> {
        let extract = |shared: &[u8]| Ok(Salt::new(HKDF_SHA256, b"ledgerline").extract(shared));
        let theirs = UnparsedPublicKey::new(&X25519, theirs.0);
        let shared = agreement::agree(&self.x25519(), theirs, (), extract).ok()?;
        Some(expand(&shared, "pair", [&[], parties]))
    }

    fn x25519(&self) -> PrivateKey {
        PrivateKey::from_private_key(&X25519, &self.0).expect("any 32 bytes will do")
    }
}

fn expand(from: &Prk, label: &str, [first, last]: [&[u8]; 2]) -> Secret {
    let (mut secret, info) = (Secret([0; 32]), [label.as_bytes(), &[0], first, last]);
    let filled = from.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut secret.0));
    filled.expect("it is as long as a digest");
    secret
}

impl PartialEq for Secret {
    fn eq(&self, other: &Secret) -> bool {
        verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

impl CipherKey {
    /// The same point as an Ed25519 key, by the map of RFC 7748, section 4.1. What is no point becomes one
    /// of small order, with which nothing can be encrypted.
    pub fn of_signing_key(key: &[u8; 32]) -> CipherKey {
        CipherKey(CompressedEdwardsY(*key).decompress().unwrap_or_default().to_montgomery().0)
    }
}

impl fmt::Display for CipherKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
