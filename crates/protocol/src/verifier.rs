//! Checking signatures: a cache of roots, and batches for the rest.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;

use foldhash::HashMap;

use crate::good_roots::{GoodRoots, Root};
use crate::merkle::{Arity, Path};
use crate::{
    Charter, Digest, Ed25519, Party, PublicKey, ReplicaId, ShardId, Signature, Signed, SignedRoot,
    Timestamp,
};

/// Paths that are remembered: those of one proof, which is checked just after its pieces.
const RECENT_PATHS: usize = 24;

/// For how many batches a party's signatures are kept apart after it spoiled one.
const QUARANTINE_BATCHES: u64 = 10_000;

/// Why evidence was not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("a signature does not verify")]
    Signature,
    #[error("too few distinct replicas have signed")]
    Quorum,
    #[error("the header does not fit the charter")]
    Header,
    #[error("the evidence is about something else")]
    Mismatch,
    #[error("nothing shows that the commit is final")]
    NotFinal,
    #[error("a signer has a later version of the charter")]
    LongerChain,
}

/// Something whose signatures have been checked. Only this crate can make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignedMessage {
    pub key: PublicKey,
    pub message: Digest,
    pub signature: [u8; 64],
}

/// The arithmetic behind a [`Verifier`]. The simulator wraps [`Ed25519`] to share its work.
pub trait Scheme: Send {
    /// Whether every signature is valid. The answer must not depend on how they are grouped.
    fn all_valid(&mut self, messages: &[SignedMessage]) -> bool;

    /// Another, for another thread.
    fn fork(&self) -> Box<dyn Scheme>;
}

/// One party's view of which signatures are good.
///
/// [`expect`](Self::expect) and [`verify_expected`](Self::verify_expected) only warm the cache in
/// bulk. What is believed is decided by [`check`](Self::check) alone.
pub struct Verifier {
    charter: Arc<Charter>,
    scheme: Box<dyn Scheme>,
    good: GoodRoots,
    expected: HashMap<Root, Party>,
    /// Statements, each with a root, its shape, and a path that was found to lead there.
    followed: VecDeque<(Digest, Digest, (Arity, u32), Path)>,
    /// Who passed on a bad signature, and until which batch they are kept out of batches. It is the
    /// sender and not the signer, because anyone can put garbage under another's name.
    quarantined: HashMap<Party, u64>,
    refuses_longer_chains: bool,
    batches: u64,
    verifications: u64,
    failures: u64,
}

impl Verifier {
    /// The `seed` must be secret and random.
    pub fn new(charter: Arc<Charter>, seed: [u8; 32]) -> Verifier {
        Verifier::with_scheme(charter, Box::new(Ed25519::new(seed)))
    }

    pub fn with_scheme(charter: Arc<Charter>, scheme: Box<dyn Scheme>) -> Verifier {
        Verifier {
            charter,
            scheme,
            good: GoodRoots::default(),
            expected: HashMap::default(),
            followed: VecDeque::new(),
            quarantined: HashMap::default(),
            refuses_longer_chains: false,
            batches: 0,
            verifications: 0,
            failures: 0,
        }
    }

    /// A verifier for another thread of the same party. Neither verifies a root that the other has found good, and
    /// each judges by its own chain of charters whether that root counts.
    pub fn fork(&self) -> Verifier {
        Verifier {
            good: self.good.clone(),
            refuses_longer_chains: self.refuses_longer_chains,
            ..Verifier::with_scheme(self.charter.clone(), self.scheme.fork())
        }
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Goes by a longer chain from now on.
    pub fn follow(&mut self, charter: Arc<Charter>) {
        self.charter = charter;
    }

    /// From now on, counts no root whose signer has a longer chain. A replica needs this, since it
    /// may have missed a change of keys, and judges bare stamps. Anyone else has a header, whose
    /// version honest signers have checked.
    pub fn refuse_longer_chains(&mut self) {
        self.refuses_longer_chains = true;
    }

    /// Ed25519 signatures verified so far, singly or in batches.
    pub fn verifications(&self) -> u64 {
        self.verifications
    }

    /// How often a verification has failed.
    pub fn failures(&self) -> u64 {
        self.failures
    }

    /// Whether `sender` has lately passed on a bad signature.
    pub fn distrusts(&self, sender: Party) -> bool {
        self.quarantined.get(&sender).is_some_and(|until| self.batches < *until)
    }

    /// Whether checking this signature would cost no verification.
    pub fn knows(&self, shard: ShardId, about: Timestamp, signature: &Signature) -> bool {
        let root = self.root(shard.replica(signature.seat), about, &signature.batch);
        root.is_ok_and(|root| self.good.contains(&root))
    }

    /// Fails if no signature could make it count. A signer's own start number must bear the version
    /// that seated its key, or an old key could pass for a later start than its successor's.
    pub(crate) fn root(
        &self,
        signer: ReplicaId,
        about: Timestamp,
        root: &SignedRoot,
    ) -> Result<Root, Invalid> {
        let governing = self.charter.at(about);
        governing.has_shard(signer.shard).then_some(()).ok_or(Invalid::Signature)?;
        let seated = governing.seated(signer);
        match &root.viewpoint {
            Some(it) if self.refuses_longer_chains && it.chain > self.charter.version() => {
                Err(Invalid::LongerChain)
            }
            Some(it) if it.start_of(signer.seat).seated() != seated.version => {
                Err(Invalid::Signature)
            }
            _ => Ok((signer, seated.begins, *root)),
        }
    }

    /// Queues a signature from `shard`, passed on by `sender`, for the next batch.
    pub fn expect(
        &mut self,
        sender: Party,
        shard: ShardId,
        about: Timestamp,
        signature: &Signature,
    ) {
        self.expect_root(sender, shard.replica(signature.seat), about, &signature.batch);
    }

    pub(crate) fn expect_root(
        &mut self,
        sender: Party,
        signer: ReplicaId,
        about: Timestamp,
        root: &SignedRoot,
    ) {
        if let Ok(root) = self.root(signer, about, root)
            && !self.good.contains(&root)
            && !self.distrusts(sender)
        {
            self.expected.insert(root, sender);
        }
    }

    /// Verifies what is queued as one batch, and failing that, one sender at a time.
    pub fn verify_expected(&mut self) {
        if self.expected.is_empty() {
            return;
        }
        self.batches += 1;
        let mut expected: Vec<(Root, Party)> = self.expected.drain().collect();
        if self.verify_roots(expected.iter().map(|(root, _)| *root)) {
            return;
        }
        expected.sort_unstable_by_key(|(_, sender)| *sender);
        for sent in expected.chunk_by(|a, b| a.1 == b.1) {
            if !self.verify_roots(sent.iter().map(|(root, _)| *root)) {
                self.quarantined.insert(sent[0].1, self.batches + QUARANTINE_BATCHES);
            }
        }
    }

    /// Whether all these `roots` are good. Those that are not known to be make one batch, whoever sent them.
    pub(crate) fn are_good(&mut self, mut roots: Vec<Root>) -> bool {
        roots.retain(|root| !self.good.contains(root));
        roots.is_empty() || self.verify_roots(roots.into_iter())
    }

    /// Checks that a replica of `shard` signed the statement with this digest, with the key that
    /// its seat has at the [time](crate::Statement::time) that the statement is `about`.
    pub fn check(
        &mut self,
        shard: ShardId,
        about: Timestamp,
        statement: Digest,
        signature: &Signature,
    ) -> Result<(), Invalid> {
        self.is_under_root(statement, signature).then_some(()).ok_or(Invalid::Signature)?;
        self.check_root(shard.replica(signature.seat), about, &signature.batch)
    }

    pub(crate) fn check_root(
        &mut self,
        signer: ReplicaId,
        about: Timestamp,
        root: &SignedRoot,
    ) -> Result<(), Invalid> {
        let root = self.root(signer, about, root)?;
        let valid = self.good.contains(&root) || self.verify_roots([root].into_iter());
        valid.then_some(()).ok_or(Invalid::Signature)
    }

    fn is_under_root(&mut self, statement: Digest, signature: &Signature) -> bool {
        let Signature { batch: SignedRoot { root, count, .. }, path, .. } = signature;
        let shape = (signature.batch.arity(), *count);
        let claim = (&statement, root, &shape, path);
        if self.followed.iter().any(|known| (&known.0, &known.1, &known.2, &known.3) == claim) {
            return true;
        }
        let leads = path.leads(shape.0, statement, *root, *count);
        if leads {
            self.followed.truncate(RECENT_PATHS - 1);
            self.followed.push_front((statement, *root, shape, path.clone()));
        }
        leads
    }

    /// Checks that a replica of `shard` signed this.
    pub fn check_signed(&mut self, shard: ShardId, signed: &Signed) -> Result<(), Invalid> {
        let Signed { statement, signature } = signed;
        self.check(shard, statement.time(&self.charter), statement.digest(), signature)
    }

    /// Checks that `signer`, and no other, signed this, in today's format.
    pub fn verify(
        &mut self,
        signer: ReplicaId,
        signed: Signed,
    ) -> Result<Verified<Signed>, Invalid> {
        if signed.signature.seat != signer.seat {
            return Err(Invalid::Mismatch);
        }
        signed.signature.viewpoint().ok_or(Invalid::Signature)?;
        self.check_signed(signer.shard, &signed)?;
        Ok(Verified(signed))
    }

    fn verify_roots(&mut self, roots: impl Iterator<Item = Root> + Clone) -> bool {
        let message = |(signer, era, batch): Root| SignedMessage {
            key: self.charter.at(era).replica(signer).key,
            message: batch.message(self.charter.consortium(), signer),
            signature: batch.ed25519,
        };
        let messages: Vec<SignedMessage> = roots.clone().map(message).collect();
        self.verifications += messages.len() as u64;
        if !self.scheme.all_valid(&messages) {
            self.failures += 1;
            return false;
        }
        self.good.extend(roots);
        true
    }
}
