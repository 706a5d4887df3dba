//! The cache of roots whose signatures have been found good.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashSet;

use crate::{ReplicaId, SignedRoot, Timestamp};

/// Roots in each of the cache's two generations. A root is seldom seen again after a few ticks.
const GENERATION_ROOTS: usize = 1_024;

/// The cache holds the signature's bytes too, or a good root could carry a bad signature into a
/// proof that then fails elsewhere. And it holds when the signer's key was seated, or a root that
/// was good under a retired key would pass for good under its successor.
pub(crate) type Root = (ReplicaId, Timestamp, SignedRoot);

#[derive(Default)]
struct Generations {
    young: HashSet<Root>,
    old: HashSet<Root>,
}

/// Its clones share one cache.
#[derive(Clone, Default)]
pub(crate) struct GoodRoots(Arc<Mutex<Generations>>);

impl GoodRoots {
    fn lock(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn contains(&self, root: &Root) -> bool {
        let cache = self.lock();
        cache.young.contains(root) || cache.old.contains(root)
    }

    pub fn extend(&self, roots: impl Iterator<Item = Root>) {
        let Generations { young, old } = &mut *self.lock();
        if young.len() >= GENERATION_ROOTS {
            std::mem::swap(young, old);
            young.clear();
        }
        young.extend(roots);
    }
}
