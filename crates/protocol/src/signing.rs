//! Signing many statements with one Ed25519 signature.

use std::fmt;
use std::io::{self, Read, Write};

use aws_lc_rs::signature::Ed25519KeyPair;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{Arity, Path, Tree};
use crate::{
    ConsortiumId, Digest, Hasher, PublicKey, ReplicaId, Seat, SecretKey, Signed, Statement,
    Viewpoint, format6,
};

/// A replica's signature on the Merkle root of one tick's statements.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SignedRoot {
    pub root: Digest,
    pub count: u32,
    pub ed25519: [u8; 64],
    /// Only a root of [`format6`] has none.
    pub viewpoint: Option<Viewpoint>,
}

impl SignedRoot {
    /// Of the tree under it.
    pub fn arity(&self) -> Arity {
        if self.viewpoint.is_some() { Arity::Three } else { Arity::Two }
    }

    /// What Ed25519 signs.
    pub fn message(&self, consortium: ConsortiumId, signer: ReplicaId) -> Digest {
        let signed = (consortium, signer, self.root, self.count);
        match &self.viewpoint {
            Some(viewpoint) => Hasher::new("ledgerline root").with(&(signed, viewpoint)).finish(),
            None => Hasher::new(format6::ROOT_DOMAIN).with(&signed).finish(),
        }
    }
}

impl fmt::Debug for SignedRoot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}/{}", self.root, self.count)
    }
}

/// A replica's signature on one statement. The signer's shard is known from the context.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub seat: Seat,
    pub batch: SignedRoot,
    pub path: Path,
}

impl Signature {
    /// What the signer knew. Only a signature of [`format6`] has none.
    pub fn viewpoint(&self) -> Option<&Viewpoint> {
        self.batch.viewpoint.as_ref()
    }
}

/// Set in the byte of the seat if a viewpoint follows. So stored seals and proofs keep their bytes.
const HAS_VIEWPOINT: u8 = 0x80;

impl BorshSerialize for Signature {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let SignedRoot { root, count, ed25519, viewpoint } = &self.batch;
        let seat = self.seat.index() as u8;
        match viewpoint {
            Some(viewpoint) => (seat | HAS_VIEWPOINT, viewpoint).serialize(writer)?,
            None => seat.serialize(writer)?,
        }
        (root, count, ed25519, &self.path).serialize(writer)
    }
}

impl BorshDeserialize for Signature {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first = u8::deserialize_reader(reader)?;
        let seat = Seat::decoded(first & !HAS_VIEWPOINT)?;
        let has_viewpoint = first & HAS_VIEWPOINT != 0;
        let viewpoint = has_viewpoint.then(|| Viewpoint::deserialize_reader(reader)).transpose()?;
        let (root, count, ed25519, path) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Signature { seat, batch: SignedRoot { root, count, ed25519, viewpoint }, path })
    }
}

/// All the statements under one signed root, from which each one's signature can be cut.
#[derive(Clone)]
pub struct SignedTree {
    pub(crate) seat: Seat,
    pub(crate) root: SignedRoot,
    pub(crate) tree: Tree,
}

impl SignedTree {
    /// The tree of the statements with these `digests`, under a signature that nothing has checked.
    pub(crate) fn new(
        seat: Seat,
        viewpoint: Viewpoint,
        mut digests: Vec<Digest>,
        ed25519: [u8; 64],
    ) -> SignedTree {
        // Equal leaves would give one statement two paths, and a proof a byte that can change.
        digests.sort_unstable();
        digests.dedup();
        let tree = Tree::new(Arity::Three, digests);
        let viewpoint = Some(viewpoint);
        let root = SignedRoot { root: tree.root(), count: tree.count(), ed25519, viewpoint };
        SignedTree { seat, root, tree }
    }

    /// The signature on the statement with this `digest`, if that is among them.
    pub fn signature(&self, digest: &Digest) -> Option<Signature> {
        let index = self.tree.leaves().binary_search(digest).ok()?;
        Some(Signature { seat: self.seat, batch: self.root, path: self.tree.path(index) })
    }

    pub fn signed(&self, statement: Statement) -> Option<Signed> {
        Some(Signed { statement, signature: self.signature(&statement.digest())? })
    }
}

/// Signs for one replica.
pub struct Signer {
    consortium: ConsortiumId,
    replica: ReplicaId,
    public: PublicKey,
    pair: Ed25519KeyPair,
}

impl Signer {
    pub fn new(consortium: ConsortiumId, replica: ReplicaId, key: &SecretKey) -> Signer {
        Signer { consortium, replica, public: key.public(), pair: key.signing_pair() }
    }

    pub fn replica(&self) -> ReplicaId {
        self.replica
    }

    pub(crate) fn identity(&self) -> (ConsortiumId, ReplicaId, PublicKey) {
        (self.consortium, self.replica, self.public)
    }

    /// Signs the statements with these `digests` at the price of one.
    pub fn sign_digests(&self, viewpoint: Viewpoint, digests: Vec<Digest>) -> SignedTree {
        let mut tree = SignedTree::new(self.replica.seat, viewpoint, digests, [0; 64]);
        let message = tree.root.message(self.consortium, self.replica);
        tree.root.ed25519.copy_from_slice(self.pair.sign(&message.0).as_ref());
        tree
    }

    /// The same, for the statements themselves.
    pub fn sign(&self, viewpoint: Viewpoint, statements: Vec<Statement>) -> Vec<Signed> {
        let tree = self.sign_digests(viewpoint, statements.iter().map(Statement::digest).collect());
        statements.into_iter().map(|it| tree.signed(it).expect("each is a leaf")).collect()
    }

    /// Signs one statement by itself.
    pub fn sign_one(&self, viewpoint: Viewpoint, statement: Statement) -> Signed {
        self.sign(viewpoint, vec![statement]).remove(0)
    }
}
