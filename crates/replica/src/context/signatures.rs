//! Verifying signatures ahead of their use, on any thread, within budgets that all threads share.
//!
//! Each budget is asked before anything is hashed or verified. They go by the time of the last tick, since a thread
//! that reads has no clock of the replica's. What such a thread leaves for want of budget, the tick looks at again.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use ledgerline_protocol::{
    Batch, Charter, Party, ReplicaId, Seat, ShardId, Signature, SignedBatch, Timestamp, Verified,
    Verifier,
};

use crate::admit::{Bucket, Rate};
use crate::io::{BySeat, OwnBatches};

/// What a replica takes from each peer, whose batches may pile up on the way. The bytes are those of 170,000
/// statements a second, which is several times what one replica can judge.
const BATCHES: Rate = Rate { per_s: 500, burst: 500 };
const BYTES: Rate = Rate { per_s: 8 << 20, burst: 16 << 20 };

/// The signatures in evidence that are verified before the tick has said that it needs them: one party's, and
/// everyone's. The last take about a tenth of a processor.
const OWN_EVIDENCE: Rate = Rate { per_s: 500, burst: 100 };
const ALL_EVIDENCE: Rate = Rate { per_s: 5_000, burst: 500 };

/// About what a batch takes, on the wire or in the log.
pub(crate) fn batch_bytes(batch: &Batch) -> usize {
    bytes_of(batch.said.len(), batch.other_leaves.len())
}

pub(crate) const fn bytes_of(statements: usize, other_leaves: usize) -> usize {
    320 + 48 * statements + 32 * other_leaves
}

#[derive(Default)]
struct Buckets {
    now: Timestamp,
    batches: BySeat<Bucket>,
    bytes: BySeat<Bucket>,
    own_evidence: HashMap<Party, Bucket>,
    all_evidence: Bucket,
}

/// What one replica's threads share. So a party gains nothing by reaching several.
#[derive(Clone, Default)]
pub(crate) struct SignatureChecks {
    buckets: Arc<Mutex<Buckets>>,
    pub own: OwnBatches,
}

/// A batch as a replica has sent it.
pub(crate) struct ArrivedBatch {
    pub peer: ReplicaId,
    pub batch: Arc<Batch>,
    /// The version of the charter under which it was paid for and verified. A longer chain may have retired the key,
    /// or may be the one that it was signed under.
    checked_under: Option<u32>,
    signed: Option<Verified<SignedBatch>>,
}

impl ArrivedBatch {
    pub fn new(peer: ReplicaId, batch: Arc<Batch>) -> ArrivedBatch {
        ArrivedBatch { peer, batch, checked_under: None, signed: None }
    }

    /// If it was found good under this `charter`.
    pub fn verified(self, charter: &Charter) -> Option<Verified<SignedBatch>> {
        self.signed.filter(|_| self.checked_under == Some(charter.version()))
    }
}

impl SignatureChecks {
    fn buckets(&self) -> MutexGuard<'_, Buckets> {
        self.buckets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn begin_tick(&self, now: Timestamp) {
        self.buckets().now = now;
    }

    fn pay_for_batch(&self, peer: Seat, batch: &Batch) -> bool {
        let Buckets { now, batches, bytes, .. } = &mut *self.buckets();
        bytes[peer].opens_at(BYTES) <= *now
            && batches[peer].spend(BATCHES, 1, *now)
            && bytes[peer].spend(BYTES, batch_bytes(batch) as u64, *now)
    }

    /// Verifies those `batches` of our shard's replicas that have yet to be, and says how many were beyond their
    /// senders' budgets. They are verified together, and with all else that the `verifier` expects.
    ///
    /// A peer that has spoilt that has its batches verified apart, and loses them all if one is forged. So none costs a
    /// verification of its own, which takes three times as long.
    pub fn verify_batches<'a>(
        &self,
        verifier: &mut Verifier,
        batches: impl IntoIterator<Item = &'a mut ArrivedBatch>,
    ) -> usize {
        let (under, mut hashed, mut unpaid) = (Some(verifier.charter().version()), Vec::new(), 0);
        for arrived in batches.into_iter().filter(|it| it.checked_under != under) {
            let (peer, batch) = (arrived.peer, &arrived.batch);
            if !self.pay_for_batch(peer.seat, batch) {
                unpaid += 1;
                continue;
            }
            let signed =
                self.own.take(batch).unwrap_or_else(|| SignedBatch::new(peer.seat, batch.clone()));
            signed.expect(peer, verifier);
            hashed.push((arrived, signed));
        }
        verifier.verify_expected();
        let mut has_forged = BySeat::<Option<bool>>::default();
        for (ArrivedBatch { peer, .. }, _) in &hashed {
            let sent = hashed.iter().filter(|(it, _)| it.peer == *peer).map(|(_, signed)| signed);
            has_forged[peer.seat]
                .get_or_insert_with(|| SignedBatch::any_is_forged(sent, *peer, verifier));
        }
        for (arrived, signed) in hashed {
            let signed = Some(signed).filter(|_| has_forged[arrived.peer.seat] == Some(false));
            arrived.signed = signed.and_then(|it| it.verify(arrived.peer, verifier).ok());
            arrived.checked_under = under;
        }
        unpaid
    }

    /// Has the `verifier` expect one shard's `signatures` on the time `about`, if their `sender` can pay for that.
    pub fn expect<'a>(
        &self,
        verifier: &mut Verifier,
        sender: Party,
        (shard, about): (ShardId, Timestamp),
        signatures: impl IntoIterator<Item = &'a Signature>,
    ) {
        if verifier.distrusts(sender) {
            return;
        }
        for signature in signatures {
            if !verifier.knows(shard, about, signature) && self.pay_for_evidence(sender) {
                verifier.expect(sender, shard, about, signature);
            }
        }
    }

    fn pay_for_evidence(&self, sender: Party) -> bool {
        let Buckets { now, own_evidence, all_evidence, .. } = &mut *self.buckets();
        own_evidence.entry(sender).or_default().spend(OWN_EVIDENCE, 1, *now)
            && all_evidence.spend(ALL_EVIDENCE, 1, *now)
    }
}
