//! The record in which a member lists its public keys.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::CipherKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub key: CipherKey,
    /// When it was published, in microseconds since 1970.
    pub since: u64,
}

/// It is signed, so that not even all of a shard's replicas together can put in a key of their own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Published {
    /// Oldest first.
    pub generations: Vec<Generation>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
    /// That of the member's newest [keyring](crate::Keyring). It is not signed.
    pub edition: u64,
    /// The loaded consortium in which it was published, if any. It is not signed either.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub consortium: Vec<u8>,
}

impl Published {
    pub fn sign(member: &str, generations: Vec<Generation>, seed: &[u8; 32]) -> Published {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let signature = pair.sign(&message(member, &generations)).as_ref().to_vec();
        Published { generations, signature, ..Published::default() }
    }

    /// What is no such record lists no key.
    pub fn decode(bytes: &[u8]) -> Published {
        serde_json::from_slice(bytes).unwrap_or_default()
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has no maps")
    }

    /// The key to encrypt to, if the list is signed by the member's present `signing_key`. So whatever a thief has
    /// published lapses when the stolen key is replaced.
    pub fn current(&self, member: &str, signing_key: &[u8; 32]) -> Option<CipherKey> {
        let (last, key) = (self.generations.last()?, UnparsedPublicKey::new(&ED25519, signing_key));
        key.verify(&message(member, &self.generations), &self.signature).ok().map(|()| last.key)
    }
}

/// It is longer than the digests that the same key signs, and does not begin as what TLS signs does.
fn message(member: &str, generations: &[Generation]) -> Vec<u8> {
    let all = ("ledgerline: a member's cipher keys", member, generations);
    serde_json::to_vec(&all).expect("it has no maps")
}
