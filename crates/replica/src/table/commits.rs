//! An epoch's commits: the list that the sealer is given, and dropping them once the store has their writes.

use std::ops::Deref;
use std::sync::{Arc, Weak};

use ledgerline_protocol::{Epoch, Header, Part, ShardId, Stamp};

use super::warming::{WARMED_AT_ONCE, warm_headers};
use super::{Entry, Table};
use crate::context::Context;
use crate::safety::vote_rules::Lock;
use crate::state::Release;

pub(crate) struct Commit {
    pub header: Header,
    pub part: Arc<Part>,
}

/// All that we knew at one moment to have committed in an epoch, and had the parts of, in serial order.
pub(crate) struct Commits(Vec<Commit>);

impl Deref for Commits {
    type Target = [Commit];

    fn deref(&self) -> &[Commit] {
        &self.0
    }
}

/// The last list that was made, for as long as it is true and someone holds it.
#[derive(Default)]
pub(super) struct Listed(Option<(Epoch, Weak<Commits>)>);

impl Listed {
    pub fn note_commit(&mut self, epoch: Epoch) {
        self.0.take_if(|(listed, _)| *listed == epoch);
    }
}

/// For each shard, the newest commit that touches it of all that this process has had in its table.
#[derive(Default)]
pub(super) struct Newest(Vec<Stamp>);

impl Newest {
    pub fn note_commit(&mut self, header: &Header) {
        for shard in header.shards().map(|it| usize::from(it.0)) {
            self.0.resize(self.0.len().max(shard + 1), Stamp::default());
            self.0[shard] = self.0[shard].max(header.stamp());
        }
    }
}

impl Table {
    /// No commit in the table that touches `shard` is later, spilled or not.
    pub fn newest_commit_with(&self, shard: ShardId) -> Stamp {
        self.newest.0.get(usize::from(shard.0)).copied().unwrap_or_default()
    }

    /// It is the same list as last time only if nothing has committed in the `epoch` since.
    pub fn commits(&mut self, cx: &mut Context, epoch: Epoch) -> Arc<Commits> {
        let listed = self.listed.0.as_ref().filter(|(listed, _)| *listed == epoch);
        if let Some(commits) = listed.and_then(|(_, commits)| commits.upgrade()) {
            return commits;
        }
        self.restore_commits(cx, epoch);
        let entries = self.entries.list(cx.stamps(epoch, epoch)).into_iter().map(|it| &self[it]);
        let entries = Vec::from_iter(entries.filter(|it| it.is_committed()));
        let warmed = entries.chunks(WARMED_AT_ONCE).inspect(|it| warm_headers(it)).flatten();
        let mut commits = Vec::with_capacity(entries.len());
        commits.extend(warmed.filter_map(|entry| {
            Some(Commit { part: entry.part.clone()?, header: entry.header().clone() })
        }));
        let commits = Arc::new(Commits(commits));
        self.listed = Listed(Some((epoch, Arc::downgrade(&commits))));
        commits
    }

    /// Drops the commits of a slice that is going into the store. The sealer has worked out their `release`, and frees them.
    pub fn drop_commits(&mut self, cx: &mut Context, stamps: &[Stamp], release: Release) {
        let (writes, mut evicted) =
            (cx.ledger.note_release(&release), Vec::with_capacity(stamps.len()));
        for (stamps, first) in stamps.chunks(WARMED_AT_ONCE).zip((0..).step_by(WARMED_AT_ONCE)) {
            self.warm_with_locks(cx, stamps.iter().copied());
            cx.ledger.locks().warm_uses(release.uses(first, first + stamps.len()));
            for (&stamp, place) in stamps.iter().zip(first..) {
                let handle =
                    self.find(stamp).expect("a commit stays in memory until it is applied");
                let Entry { part, lock, locks, .. } = &mut self[handle];
                assert_eq!(std::mem::replace(lock, Lock::None), Lock::Committed);
                let part = part.as_deref().expect("it was listed with its part");
                cx.ledger.locks_mut().release(
                    (stamp, part, locks),
                    release.uses(place, place + 1),
                    writes,
                );
                self.wake_waiters(stamp);
                evicted.push(self.evict(cx, handle));
            }
        }
        cx.jobs.free((evicted, release));
    }
}
