//! Keys, and signing many statements with one Ed25519 signature.

use std::fmt;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};

use crate::merkle::{Path, Tree};
use crate::{ConsortiumId, Digest, Hasher, ReplicaId, Seat, Signed, Statement};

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

/// An Ed25519 seed. It has no `Display`, and its `Debug` shows nothing.
#[derive(Clone)]
pub struct SecretKey([u8; 32]);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        SecretKey(seed)
    }

    /// The secret itself, for a key file or a TLS handshake.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.0
    }

    /// Parses a key file: the seed in hexadecimal.
    pub fn from_hex(text: &str) -> Option<SecretKey> {
        hex::FromHex::from_hex(text.trim()).ok().map(SecretKey)
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair().public_key().as_ref().try_into().expect("a key has 32 bytes"))
    }

    pub(crate) fn sign(&self, message: Digest) -> [u8; 64] {
        self.pair().sign(&message.0).as_ref().try_into().expect("a signature has 64 bytes")
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

/// A replica's signature on the Merkle root of one batch of statements.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedRoot {
    pub root: Digest,
    pub count: u32,
    pub ed25519: [u8; 64],
}

impl SignedRoot {
    /// What Ed25519 signs.
    pub fn message(&self, consortium: ConsortiumId, signer: ReplicaId) -> Digest {
        Hasher::new("ledgerline batch").with(&(consortium, signer, self.root, self.count)).finish()
    }
}

impl fmt::Debug for SignedRoot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}/{}", self.root, self.count)
    }
}

/// A replica's signature on one statement. The signer's shard is known from the context.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature {
    pub seat: Seat,
    pub batch: SignedRoot,
    pub path: Path,
}

/// Signs for one replica.
pub struct Signer {
    consortium: ConsortiumId,
    replica: ReplicaId,
    pair: Ed25519KeyPair,
}

impl Signer {
    pub fn new(consortium: ConsortiumId, replica: ReplicaId, key: &SecretKey) -> Signer {
        Signer { consortium, replica, pair: key.pair() }
    }

    /// Signs all the `statements` at the price of one, and returns them in the same order.
    pub fn sign(&self, statements: Vec<Statement>) -> Vec<Signed> {
        if statements.is_empty() {
            return Vec::new();
        }
        let digests: Vec<Digest> = statements.iter().map(Statement::digest).collect();
        // Equal leaves would give one statement two paths, and a proof a byte that can change.
        let mut leaves = digests.clone();
        leaves.sort_unstable();
        leaves.dedup();
        let tree = Tree::new(leaves);

        let mut batch = SignedRoot { root: tree.root(), count: tree.count(), ed25519: [0; 64] };
        let message = batch.message(self.consortium, self.replica);
        batch.ed25519.copy_from_slice(self.pair.sign(&message.0).as_ref());

        let sign = |(statement, digest)| {
            let index = tree.leaves().binary_search(&digest).expect("every statement is a leaf");
            let signature = Signature { seat: self.replica.seat, batch, path: tree.path(index) };
            Signed { statement, signature }
        };
        statements.into_iter().zip(digests).map(sign).collect()
    }

    /// Signs a batch of one.
    pub fn sign_one(&self, statement: Statement) -> Signed {
        self.sign(vec![statement]).remove(0)
    }
}
