//! Having the sealer cut the next epoch into slices.
//!
//! **Invariant: slices are given out only for the very commits that the table has now, at the epoch's present level.**

use std::sync::Arc;

use ledgerline_protocol::{Epoch, Level};

use super::slices::Sliced;
use crate::context::Context;
use crate::io::{Plane, Ticket};
use crate::table::{Commits, Table};

#[derive(Default)]
pub(super) struct Cutter(Option<Cutting>);

struct Cutting {
    commits: Arc<Commits>,
    level: Level,
    progress: Progress,
}

enum Progress {
    Begun(Ticket<Arc<Sliced>>),
    Done(Arc<Sliced>),
}

fn level_of(cx: &Context, epoch: Epoch) -> Level {
    cx.charter.level_at(cx.charter.end_of(epoch - 1))
}

impl Cutting {
    /// An empty epoch needs no job, and thousands may be due at once.
    fn begin(cx: &mut Context, commits: Arc<Commits>, level: Level) -> Cutting {
        let given = commits.clone();
        let cut = move || Arc::new(Sliced::new(given, level));
        let progress = match commits.is_empty() {
            true => Progress::Done(cut()),
            false => Progress::Begun(cx.jobs.start(Plane::Sealer, cut)),
        };
        Cutting { commits, level, progress }
    }
}

impl Cutter {
    /// The slices of the first epoch that is not applied or being applied. If there are none yet, the sealer is at
    /// work on them, and its result will cause a tick.
    pub fn slices(&mut self, cx: &mut Context, table: &mut Table) -> Option<Arc<Sliced>> {
        let epoch = cx.ledger.applied_or_applying() + 1;
        let (commits, level) = (table.commits(cx, epoch), level_of(cx, epoch));
        let is_overtaken =
            |it: &mut Cutting| !Arc::ptr_eq(&it.commits, &commits) || it.level != level;
        if let Some(old) = self.0.take_if(is_overtaken).filter(|old| !old.commits.is_empty()) {
            // Its ticket goes at once, so that the sealer does not begin on it.
            let sliced =
                if let Progress::Done(sliced) = old.progress { Some(sliced) } else { None };
            cx.jobs.free((old.commits, sliced));
        }
        let Cutting { progress, .. } =
            self.0.get_or_insert_with(|| Cutting::begin(cx, commits, level));
        let sliced = match progress {
            Progress::Begun(ticket) => ticket.take()?,
            Progress::Done(sliced) => sliced.clone(),
        };
        *progress = Progress::Done(sliced.clone());
        Some(sliced)
    }

    /// How many commits the last call found.
    pub fn count(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.commits.len())
    }

    /// Lets go of an epoch that someone else now holds.
    pub fn clear(&mut self) {
        self.0 = None;
    }
}
