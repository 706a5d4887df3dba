//! What the operators' exports show, taken together.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_protocol::quorum::RESPONSIVE;
use ledgerline_protocol::{Charter, ReplicaId, Seal, ShardId, SignedExport, Verifier};

use super::Unfit;

/// The folders of every shard that must be ready. Three of them voted for whatever was saved, and one of
/// those is honest and has a sound disk.
pub const READY_FOLDERS: usize = RESPONSIVE;

pub(super) struct Exports {
    /// The longest chain.
    pub charter: Arc<Charter>,
    /// The newest of our shard.
    pub seal: Option<Seal>,
    /// Of other replicas. Our own folder speaks for itself.
    ready: BTreeSet<ReplicaId>,
}

impl Exports {
    pub fn verify(
        mut charter: Arc<Charter>,
        me: ReplicaId,
        exports: &[SignedExport],
        seed: [u8; 32],
    ) -> Result<Exports, Unfit> {
        for SignedExport { export, .. } in exports {
            if export.version > charter.version() {
                let longer =
                    Charter::from_toml(&export.chain).ok().filter(|it| it.extends(&charter));
                charter = Arc::new(longer.ok_or(Unfit::FalseExport(export.replica))?);
            }
        }
        let mut verifier = Verifier::new(charter.clone(), seed);
        let mut all = Exports { charter, seal: None, ready: BTreeSet::new() };
        for signed in exports {
            let (export, refusal) = (&signed.export, Unfit::FalseExport(signed.export.replica));
            if !signed.is_authentic(&all.charter) {
                return Err(refusal);
            }
            if let Some(seal) = export.newest_seal.clone() {
                let seal = seal.verify(&mut verifier).map_err(|_| refusal)?.into_inner();
                let is_newer = |it: &Seal| seal.report.epoch > it.report.epoch;
                if seal.report.shard == me.shard && all.seal.as_ref().is_none_or(is_newer) {
                    all.seal = Some(seal);
                }
            }
            all.ready.extend((export.is_ready && export.replica != me).then_some(export.replica));
        }
        Ok(all)
    }

    /// A shard that has too few ready folders, with `ours` among them, and how many it has. There is none
    /// once our shard has sealed under the new format, since that took conversions which found none.
    pub fn unready_shard(&self, ours: Option<ReplicaId>) -> Option<(ShardId, usize)> {
        let mut signatures = self.seal.iter().flat_map(|seal| seal.signatures.signatures());
        if signatures.any(|signature| signature.viewpoint().is_some()) {
            return None;
        }
        let ready_in =
            |shard| self.ready.iter().chain(&ours).filter(|it| it.shard == shard).count();
        let mut counts = self.charter.shards().map(|shard| (shard, ready_in(shard)));
        counts.find(|(_, ready)| *ready < READY_FOLDERS)
    }
}
