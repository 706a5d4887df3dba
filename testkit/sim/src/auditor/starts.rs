//! Start numbers: no two processes share one, and a sound disk forgets none.

use std::collections::BTreeMap;

use ledgerline_protocol::{ReplicaId, Seat, StartNumber, Viewpoint};

use super::{Auditor, Speaker};

#[derive(Default)]
pub struct Starts {
    /// What each replica last knew, on each of its disks.
    known: BTreeMap<Speaker, Viewpoint>,
    /// The process that has signed under each number.
    owners: BTreeMap<(ReplicaId, StartNumber), u64>,
    /// The newest of each seat that anyone has owned up to.
    newest: BTreeMap<ReplicaId, StartNumber>,
}

impl Starts {
    fn note(&mut self, replica: ReplicaId, start: StartNumber) {
        let newest = self.newest.entry(replica).or_default();
        *newest = start.max(*newest);
    }
}

impl Auditor {
    /// Only one `process` may bind a replica under each number.
    pub fn bound_under(&mut self, replica: ReplicaId, process: u64, start: StartNumber) {
        let owner = *self.starts.owners.entry((replica, start)).or_insert(process);
        assert!(
            owner == process || self.is_faulty(replica),
            "{replica} uses the start number {start:?} again"
        );
    }

    /// Takes note of the viewpoint under which a root was signed.
    pub fn spoke_under(&mut self, by: Speaker, viewpoint: &Viewpoint) {
        let (replica, is_honest) = (by.replica, !self.is_faulty(by.replica));
        let before = self.starts.known.insert(by, *viewpoint).unwrap_or_default();
        for other in replica.shard.replicas() {
            let (then, now) = (before.start_of(other.seat), viewpoint.start_of(other.seat));
            assert!(then <= now || !is_honest, "{replica} has forgotten {other}'s start {then:?}");
            if then != now {
                self.starts.note(other, now);
            }
        }
    }

    /// From here on, all that it says must show that it knows of the asker's `start`.
    pub fn handed_over(&mut self, by: Speaker, asker: Seat, start: StartNumber) {
        let known = &mut self.starts.known.entry(by).or_default().starts[asker.index()];
        *known = start.max(*known);
        self.starts.note(by.replica.shard.replica(asker), start);
    }

    pub fn newest_start(&self, replica: ReplicaId) -> StartNumber {
        self.starts.newest.get(&replica).copied().unwrap_or_default()
    }

    /// The number that `speaker` last signed under.
    pub fn start_of(&self, speaker: Speaker) -> Option<StartNumber> {
        Some(self.starts.known.get(&speaker)?.start_of(speaker.replica.seat))
    }
}
