//! The list of an epoch's commits, which the sealer is given.

use std::ops::Deref;
use std::sync::{Arc, Weak};

use ledgerline_protocol::{Epoch, Header, Part};

use super::Table;
use super::warming::{WARMED_AT_ONCE, warm_headers};
use crate::context::Context;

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

impl Table {
    /// It is the same list as last time only if nothing has committed in the `epoch` since.
    pub fn commits(&mut self, cx: &mut Context, epoch: Epoch) -> Arc<Commits> {
        let listed = self.listed.0.as_ref().filter(|(listed, _)| *listed == epoch);
        if let Some(commits) = listed.and_then(|(_, commits)| commits.upgrade()) {
            return commits;
        }
        self.restore_commits(cx, epoch);
        let entries = self.range(cx.stamps(epoch, epoch));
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
}
