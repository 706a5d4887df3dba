//! An insurer's pass of the [upgrade](crate::upgrade), which notes the rulings that earlier releases did not.
//!
//! From then on a plan's record names every ruling that holds some of its deductibles.

use futures::try_join;
use ledgerline_client::{Level, Transaction};

use super::Plan;
use super::deductible::deductible_in;
use crate::store::notes::keys_noted_since;
use crate::store::origin;
use crate::store::pass::{Pass, Visit};
use crate::store::source::{find_dated, lineage, require};
use crate::{Error, INSURER, Response, Stage, Status};

pub(crate) const DEDUCTIBLES: Pass = Pass {
    name: "deductibles",
    role: INSURER,
    needless_from: Level::THIRD,
    anew_since: keys_noted_since,
    needs_secrets: false,
    is_whole: false,
    visit: |visit| Box::pin(note_ruling(visit)),
};

async fn note_ruling(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    let id = &visit.id;
    if !matches!(visit.stage, Stage::Approved | Stage::Paid | Stage::Voided) {
        return Ok(None);
    }
    let read = |it| async move { find_dated::<Response>(&it, id.response_key()).await };
    let shows = deductible_in(visit.sealed.read(read).await?.map(|it| it.record));
    if shows == 0 {
        return Ok(None);
    }
    let work = |transaction: Transaction| async move {
        let coverage = id.coverage();
        let (plan, status, mut lineage) = try_join!(
            Plan::read(&transaction, &coverage),
            require::<Status>(&transaction, id.status_key()),
            lineage(&transaction, id),
        )?;
        origin::restore_times(&transaction, id, &mut lineage).await?;
        let billed = lineage[lineage.len() - 1].at;
        if let Some(mut plan) = plan.filter(|_| status.stage != Stage::Reversed)
            && !plan.has_noted(id)
            && plan.may_be_held_unnoted(plan.usual(billed))
        {
            plan.note_as_shown(id, shows, billed);
            plan.save(&transaction);
        }
        Ok(None)
    };
    visit.transact(work).await
}

impl Plan {
    /// Refuses, if rulings that have yet to be noted may hold some of the deductible of any of these `periods`.
    pub async fn require_noted(
        &self,
        transaction: &Transaction,
        periods: &[usize],
    ) -> Result<(), Error> {
        match periods.iter().any(|period| self.may_be_held_unnoted(*period)) {
            true => DEDUCTIBLES.require(transaction).await,
            false => Ok(()),
        }
    }

    /// Sees that the deductible of `periods`, which are one enrolment, has a known whole.
    pub async fn count_met(
        &mut self,
        transaction: &Transaction,
        periods: &[usize],
    ) -> Result<(), Error> {
        self.require_noted(transaction, periods).await?;
        if periods.last().is_some_and(|last| !self.is_counted(*last)) {
            self.count(periods);
        }
        Ok(())
    }
}
