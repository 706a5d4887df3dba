//! A tick's votes and acks, as they go to peers: one message, under one signature.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::{BATCH_LEAVES, BATCH_STATEMENTS};
use crate::merkle::Arity;
use crate::{
    Charter, ConsortiumId, Digest, Invalid, Party, Position, PublicKey, Reason, ReplicaId, Round,
    Seat, SignedTree, Signer, Stamp, Statement, Tag, Timestamp, Verified, Verifier, Viewpoint,
};

/// The two things that a replica can say in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Vote,
    Ack,
}

/// A vote or an ack in a batch. Only its [`statement`](Self::statement) is signed. The rest is the
/// word of whoever delivered the batch, and bears only on timing and on what authors are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Said {
    pub stamp: Stamp,
    pub round: Round,
    pub step: Step,
    /// Why the sender did not vote yes.
    pub reason: Option<Reason>,
    /// Whether the sender holds the part.
    pub is_held: bool,
    /// Whether the sender has said this before, and wants an answer.
    pub is_repeat: bool,
}

impl Said {
    pub fn statement(&self) -> Statement {
        let Said { stamp, round, .. } = *self;
        match self.step {
            Step::Vote => Statement::Vote { stamp, round },
            Step::Ack => Statement::Ack { stamp, round },
        }
    }
}

/// Every leaf of one tick's root, so that a peer needs no paths, and can cut any that it wants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub viewpoint: Viewpoint,
    /// It is signed, as a leaf.
    pub position: Position,
    #[borsh(deserialize_with = "at_most::<BATCH_STATEMENTS, _>")]
    pub said: Vec<Said>,
    /// The digests of the tick's other statements, such as outcomes for clients.
    #[borsh(deserialize_with = "at_most::<BATCH_LEAVES, _>")]
    pub other_leaves: Vec<Digest>,
    /// To be echoed, once the position is logged.
    pub nonce: Option<Tag>,
    /// Filled in by [`Signer::sign_batch`].
    pub ed25519: [u8; 64],
}

impl Batch {
    /// One that says nothing but its position, and is not signed yet.
    pub fn new(viewpoint: Viewpoint, position: Position) -> Batch {
        let (said, other_leaves, nonce) = Default::default();
        Batch { viewpoint, position, said, other_leaves, nonce, ed25519: [0; 64] }
    }

    fn leaves(&self) -> Vec<Digest> {
        let count = self.said.len() + 1 + self.other_leaves.len();
        let mut leaves = Vec::with_capacity(Arity::Three.nodes_for(count));
        leaves.extend(self.said.iter().map(|said| said.statement().digest()));
        leaves.push(Statement::Position(self.position).digest());
        leaves.extend(&self.other_leaves);
        leaves
    }
}

/// A batch, and the tree of its statements.
pub struct SignedBatch {
    batch: Arc<Batch>,
    tree: SignedTree,
    /// Who signed it, if that was done here.
    made_by: Option<(ConsortiumId, ReplicaId, PublicKey)>,
}

impl Deref for SignedBatch {
    type Target = SignedTree;

    fn deref(&self) -> &SignedTree {
        &self.tree
    }
}

impl SignedBatch {
    /// Hashes a batch that claims to be from `seat`.
    pub fn new(seat: Seat, batch: Arc<Batch>) -> SignedBatch {
        let tree = SignedTree::new(seat, batch.viewpoint, batch.leaves(), batch.ed25519);
        SignedBatch { batch, tree, made_by: None }
    }

    pub fn seat(&self) -> Seat {
        self.tree.seat
    }

    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    /// A time at which the signer's key has its seat, by the signer's own start number.
    fn seated_at(&self, charter: &Charter) -> Timestamp {
        charter.beginning_of(self.batch.viewpoint.start_of(self.seat()).seated())
    }

    /// Whether we have ourselves signed it, with the key that it would be verified against.
    fn is_made_by(&self, signer: ReplicaId, charter: &Charter) -> bool {
        let key = || charter.seating(signer.shard, self.seated_at(charter)).replica(signer).key;
        self.made_by.is_some_and(|made_by| {
            charter.has_shard(signer.shard) && made_by == (charter.consortium(), signer, key())
        })
    }

    /// Queues its root with the `verifier`, so that one batch verification covers a tick.
    pub fn expect(&self, signer: ReplicaId, verifier: &mut Verifier) {
        if !self.is_made_by(signer, verifier.charter()) {
            let about = self.seated_at(verifier.charter());
            verifier.expect_root(Party::Replica(signer), signer, about, &self.tree.root);
        }
    }

    /// Whether any of the `batches` that one `signer` sent has a signature that is wrong, which no honest one's has.
    /// One that cannot be judged by the verifier's chain of charters is not wrong.
    pub fn any_is_forged<'a>(
        batches: impl Iterator<Item = &'a SignedBatch>,
        signer: ReplicaId,
        verifier: &mut Verifier,
    ) -> bool {
        let charter = verifier.charter();
        let roots = batches.filter(|it| !it.is_made_by(signer, charter));
        let root =
            |it: &SignedBatch| verifier.root(signer, it.seated_at(charter), &it.tree.root).ok();
        let roots = Vec::from_iter(roots.filter_map(root));
        !verifier.are_good(roots)
    }

    /// Checks that a key which has had the seat of `signer` signed it. Each of its statements counts
    /// only if the batch also [speaks for](Verified::speaks_for) that statement's time.
    pub fn verify(
        self,
        signer: ReplicaId,
        verifier: &mut Verifier,
    ) -> Result<Verified<SignedBatch>, Invalid> {
        let own = self.batch.viewpoint.start_of(signer.seat);
        if signer.seat != self.seat() || self.batch.position.start.seated() != own.seated() {
            return Err(Invalid::Mismatch);
        }
        let about = self.seated_at(verifier.charter());
        match self.is_made_by(signer, verifier.charter()) {
            true => _ = verifier.root(signer, about, &self.tree.root)?,
            false => verifier.check_root(signer, about, &self.tree.root)?,
        }
        Ok(Verified(self))
    }
}

impl Verified<SignedBatch> {
    /// Whether the key that signed it has the seat of `signer` at the time `ts`.
    pub fn speaks_for(&self, signer: ReplicaId, ts: Timestamp, charter: &Charter) -> bool {
        let (own, governing) = (self.batch.viewpoint.start_of(signer.seat), charter.at(ts));
        governing.has_shard(signer.shard) && own.seated() == governing.seated(signer).version
    }
}

impl Signer {
    /// Signs all the leaves of `batch`.
    pub fn sign_batch(&self, mut batch: Batch) -> SignedBatch {
        let tree = self.sign_digests(batch.viewpoint, batch.leaves());
        batch.ed25519 = tree.root.ed25519;
        SignedBatch { batch: Arc::new(batch), tree, made_by: Some(self.identity()) }
    }
}
