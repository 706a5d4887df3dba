//! Signing many statements with one Ed25519 signature.

use std::fmt;

use aws_lc_rs::signature::Ed25519KeyPair;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{Path, Tree};
use crate::{ConsortiumId, Digest, Hasher, ReplicaId, Seat, SecretKey, Signed, Statement};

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
        Signer { consortium, replica, pair: key.signing_pair() }
    }

    /// Signs the statements with these `digests` at the price of one, and gives their signatures in the
    /// same order.
    pub fn sign_digests(&self, digests: &[Digest]) -> impl Iterator<Item = Signature> {
        // Equal leaves would give one statement two paths, and a proof a byte that can change.
        let mut leaves = digests.to_vec();
        leaves.sort_unstable();
        leaves.dedup();
        let tree = Tree::new(leaves);

        let mut batch = SignedRoot { root: tree.root(), count: tree.count(), ed25519: [0; 64] };
        if !digests.is_empty() {
            let message = batch.message(self.consortium, self.replica);
            batch.ed25519.copy_from_slice(self.pair.sign(&message.0).as_ref());
        }
        digests.iter().map(move |digest| {
            let index = tree.leaves().binary_search(digest).expect("every statement is a leaf");
            Signature { seat: self.replica.seat, batch, path: tree.path(index) }
        })
    }

    /// The same, for the statements themselves.
    pub fn sign(&self, statements: Vec<Statement>) -> Vec<Signed> {
        let digests = Vec::from_iter(statements.iter().map(Statement::digest));
        let signed = statements.into_iter().zip(self.sign_digests(&digests));
        signed.map(|(statement, signature)| Signed { statement, signature }).collect()
    }

    /// Signs a batch of one.
    pub fn sign_one(&self, statement: Statement) -> Signed {
        self.sign(vec![statement]).remove(0)
    }
}
