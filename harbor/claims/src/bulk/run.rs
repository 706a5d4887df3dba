//! Ruling on, or paying, all of an insurer's waiting claims.
//!
//! A run keeps no state. The ledger's index of stages says what is waiting, and its rules let no claim be ruled on
//! or paid twice. So a run that was killed is resumed by making another, even while the first is still in flight.

mod budget;
mod control;
mod forms;
mod settling;
mod sweeps;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use ledgerline_client::Error::Unknown;
use ledgerline_client::{Client, Listing, Options, Outage, Violation};

use self::budget::Budget;
use self::settling::{OVER_LIMIT, Settler};
use self::sweeps::{SWEEP, claims_in};
use super::filing::TOGETHER;
use crate::model::days::to_the_second;
use crate::store::listing::is_insurer;
use crate::store::sealed::Renewed;
use crate::{ClaimId, Error, claims_at, snapshot_after};

pub use self::forms::{Handled, Step, Sum, Task, Total, Verdict};

/// How many groups may be begun and not yet told.
const GROUPS_AHEAD: usize = 256;

/// Takes the claims that are waiting when it begins.
#[derive(Clone, Debug)]
pub struct Run {
    pub task: Task,
    /// From when the ledger's side of the control total counts, if that is before the run.
    pub since: Option<SystemTime>,
    /// The most claims to take, and the [`Total::next`] of the run that took those before them.
    pub limit: Option<usize>,
    pub after: Option<String>,
}

/// The whole second that `time` is in, so many seconds on. Indexes have no finer times.
fn second(time: SystemTime, later: u64) -> SystemTime {
    let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds + later)
}

impl Run {
    pub fn new(task: Task) -> Run {
        Run { task, since: None, limit: None, after: None }
    }

    /// `tell` hears of each step once it is saved, and says whether to go on. If it says no, or the run meets an
    /// outage, it still hears of those that were under way. The result is then an error, which is `Unknown` if
    /// anything may have been saved.
    pub async fn save(
        self,
        client: &Client,
        options: Options,
        mut tell: impl FnMut(Step) -> bool,
    ) -> Result<Total, Error> {
        let mut last = None;
        let tell = |step: Step| {
            last = step.transactions.last().cloned().or(last.take());
            tell(step)
        };
        match (self.sweep(client, options, tell).await, last) {
            (Err(error @ Error::Ledger(Unknown { .. })), _) => Err(error),
            (Err(_), Some(header)) => Err(Unknown { header, submission: None, sent: None }.into()),
            (result, _) => result,
        }
    }

    async fn sweep(
        self,
        client: &Client,
        options: Options,
        mut tell: impl FnMut(Step) -> bool,
    ) -> Result<Total, Error> {
        let present = client.present_within(options.timeout).await?;
        if !is_insurer(client) {
            return Err(Error::Ledger(Violation::MayNotWrite.into()));
        }
        let (task, began, cutoff) = (self.task, present.time(), second(present.latest().date(), 1));
        let settler = Arc::new(Settler::new(client, options, task));
        let mut listing = Listing { after: self.after, ..claims_at(client, task.stage()) };
        let (mut total, mut stamps) = (Total::default(), BTreeSet::new());
        let (mut done, mut listed, limit) = (0, 0, self.limit.unwrap_or(usize::MAX));
        let mut period = second(self.since.unwrap_or(cutoff).min(began.date()), 0)..cutoff;
        // Rulings start on what is sealed already. Payments wait, since the oldest claim may be the last approved.
        let mut sealed_by = if task == Task::Pay { cutoff } else { SystemTime::UNIX_EPOCH };
        let mut owed_later = None;
        while listed < limit {
            let snapshot = snapshot_after(client, sealed_by).await?;
            let through = second(snapshot.as_of().date(), 0).min(cutoff);
            let sealed = Arc::new(Renewed::new(snapshot));
            let mut rest = Listing { through: Some(to_the_second(through)), ..listing.clone() };
            let wanted = SWEEP.min(limit - listed);
            let is_past = rest.after >= rest.through;
            let rows = if is_past { Vec::new() } else { sealed.take(&mut rest, wanted).await? };
            let ids = claims_in(client, &rows);
            (listing, listed) = (rest, listed + ids.len());
            let mut budget = match task {
                Task::Adjudicate => Budget::free(ids),
                Task::Pay => {
                    let rest = (rows.len() == wanted).then_some(&listing);
                    Budget::to_pay(client, &sealed, ids, rest, &mut owed_later).await?
                }
            };
            let (before, mut is_spent) = (total.saved.cents, false);
            while !is_spent {
                let ids = budget.take(total.saved.cents - before);
                is_spent = ids.is_empty();
                let over = if is_spent { budget.take_rest() } else { Vec::new() };
                let settle = |ids| settler.clone().begin(ids);
                let steps = stream::iter(groups(client, task, ids))
                    .then(settle)
                    .buffer_unordered(GROUPS_AHEAD);
                let mut steps = steps.chain(stream::once(settler.skip(over, OVER_LIMIT))).boxed();
                let mut failure = None;
                while let Some(settled) = steps.next().await {
                    settled.claims.iter().for_each(|claim| total.count(claim));
                    done += settled.claims.len();
                    stamps.extend(settled.saved.iter().map(|header| header.stamp()));
                    let transactions = settled.saved.into_iter().chain(settled.unknown).collect();
                    let goes_on = tell(Step { claims: settled.claims, transactions, done, listed });
                    let stop = (!goes_on).then(|| Error::Ledger(Outage::Stopped.into()));
                    failure = graver(failure, settled.failure.or(stop));
                    failure.iter().for_each(|_| settler.stop());
                }
                failure.map_or(Ok(()), Err)?;
            }
            for at in stamps.first().into_iter().chain(stamps.last()).map(|it| it.ts.date()) {
                period = period.start.min(second(at, 0))..period.end.max(second(at, 1));
            }
            sealed_by = period.end;
            if rows.len() < wanted && through == cutoff {
                break;
            }
        }
        total.next = listing.after.filter(|_| listed == limit);
        control::complete(client, task, period, &stamps, total).await
    }
}

/// The first, unless only the second leaves something in doubt.
fn graver(first: Option<Error>, second: Option<Error>) -> Option<Error> {
    match second {
        Some(Error::Ledger(Unknown { .. })) => second,
        _ => first.or(second),
    }
}

/// Groups that do not bear on each other, most of them within one shard. One patient's rulings share a deductible, so
/// they stay in one group, and in their order.
fn groups(client: &Client, task: Task, mut ids: Vec<ClaimId>) -> Vec<Vec<ClaimId>> {
    ids.sort_by_cached_key(|id| {
        let plan = id.coverage().deductible_key();
        (client.charter().locate(&plan).ok().map(|it| it.shard), plan)
    });
    let mut groups = Vec::<Vec<ClaimId>>::new();
    for linked in ids.chunk_by(|a, b| task.links(a, b)) {
        match groups.last_mut().filter(|group| group.len() + linked.len() <= TOGETHER) {
            Some(group) => group.extend_from_slice(linked),
            None => groups.push(linked.to_vec()),
        }
    }
    groups
}
