//! What the operators' exports show, taken together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_protocol::quorum::RESPONSIVE;
use ledgerline_protocol::{Charter, ReplicaId, Seal, ShardId, SignedExport, Timestamp, Verifier};

use super::Unfit;

/// The folders of every shard that must be ready. Three of them voted for whatever was saved, and one of
/// those is honest and has a sound disk.
pub const READY_FOLDERS: usize = RESPONSIVE;

pub(super) struct Exports {
    /// The longest chain.
    pub charter: Arc<Charter>,
    /// The newest of our shard.
    pub seal: Option<Seal>,
    /// The other replicas that are ready, and when each last said so.
    ready: BTreeMap<ReplicaId, Timestamp>,
    /// Our own replica's newest: when it was made, and whether it says that it is ready.
    own: Option<(Timestamp, bool)>,
    /// The old build was still running then, as a seal shows.
    ran_until: Timestamp,
    /// The shards that have sealed under the new format.
    converted: BTreeSet<ShardId>,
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
        let (seal, ready, own, ran_until, converted) = Default::default();
        let mut all = Exports { charter, seal, ready, own, ran_until, converted };
        for signed in exports {
            let (export, refusal) = (&signed.export, Unfit::FalseExport(signed.export.replica));
            if !signed.is_authentic(&all.charter) {
                return Err(refusal);
            }
            if let Some(seal) = export.newest_seal.clone() {
                let seal = seal.verify(&mut verifier).map_err(|_| refusal)?.into_inner();
                if seal.signatures.signatures().any(|it| it.viewpoint().is_some()) {
                    all.converted.insert(seal.report.shard);
                } else {
                    all.ran_until = all.ran_until.max(all.charter.end_of(seal.report.epoch));
                }
                let is_newer = |it: &Seal| seal.report.epoch > it.report.epoch;
                if seal.report.shard == me.shard && all.seal.as_ref().is_none_or(is_newer) {
                    all.seal = Some(seal);
                }
            }
            if export.replica == me {
                all.own = all.own.max(Some((export.made_at, export.is_ready)));
            } else if export.is_ready {
                let said_at = all.ready.entry(export.replica).or_default();
                *said_at = export.made_at.max(*said_at);
            }
        }
        Ok(all)
    }

    /// Checks that every shard has enough folders that were ready after the old build last ran, which by
    /// our own log was no earlier than `ran_until`.
    pub fn check_ready(
        &self,
        me: ReplicaId,
        is_ready: bool,
        ran_until: Timestamp,
    ) -> Result<(), Unfit> {
        // That took conversions which passed this check.
        if self.converted.contains(&me.shard) {
            return Ok(());
        }
        // We count ourselves only if the others can, so that one set of exports converts all or none.
        let ours = (is_ready && self.own.is_none_or(|(_, is_ready)| is_ready)).then_some(me);
        let ran_until = ran_until.max(self.ran_until);
        for shard in self.charter.shards().filter(|it| !self.converted.contains(it)) {
            let theirs = self.ready.iter().filter(|(replica, _)| replica.shard == shard);
            let (fresh, stale): (Vec<_>, Vec<_>) = theirs.partition(|(_, at)| **at > ran_until);
            let ready = fresh.len() + usize::from(ours.is_some_and(|it| it.shard == shard));
            if ready < READY_FOLDERS {
                return Err(match stale.first() {
                    Some((replica, _)) => Unfit::StaleExport(**replica),
                    None => Unfit::TooFewReady { shard, ready },
                });
            }
        }
        Ok(())
    }
}
