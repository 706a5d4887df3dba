//! Finding what has been met of a deductible that an earlier release gave, or took from.

use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline_client::Transaction;

use super::Plan;
use crate::amending::deductible_in;
use crate::listing::contracts;
use crate::operations::require;
use crate::story::lineage;
use crate::{Cents, ClaimId, CoverageId, Error, Record, Response, Source, Stage, Status, origin};

const SCANS_AT_ONCE: usize = 128;

impl Plan {
    /// Sees that the deductible of `periods`, which are one enrolment, has a known whole, and a note of each ruling.
    pub async fn count_met(
        &mut self,
        transaction: &Transaction,
        periods: &[usize],
    ) -> Result<(), Error> {
        let Some(&last) = periods.last().filter(|last| self.may_be_held_unnoted(**last)) else {
            return Ok(());
        };
        let mut unnoted = Vec::new();
        if periods != [self.periods.len() - 1] || !self.is_as_enrolled(transaction).await? {
            let mut parties = Vec::new();
            for CoverageId { region, patient, payer } in self.id.aliases(transaction.vault()) {
                let any = ClaimId { region, patient, payer, provider: String::new(), id: 0 };
                let contracts = contracts(transaction.client()).into_iter();
                parties
                    .extend(contracts.map(|it| ClaimId { provider: it.provider, ..any.clone() }));
            }
            let found = Vec::from_iter(parties.iter().map(|it| self.unnoted(transaction, it)));
            unnoted = stream::iter(found).buffered(SCANS_AT_ONCE).try_concat().await?;
        }
        for (id, shows, billed) in unnoted {
            self.note_as_shown(&id, shows, billed);
        }
        if !self.is_counted(last) {
            self.count(periods);
        }
        Ok(())
    }

    /// Whether no ruling has written its record since the last enrolment.
    async fn is_as_enrolled(&self, transaction: &Transaction) -> Result<bool, Error> {
        let keys = (self.id.coverage_key(), self.id.deductible_key());
        let (coverage, terms) = try_join!(transaction.dated(keys.0), transaction.dated(keys.1))?;
        let loaded_before = origin::loaded_before(transaction.charter());
        Ok(self.id.aliases(transaction.vault()).len() == 1
            && !transaction.has_written(&self.id.deductible_key())
            && coverage
                .zip(terms)
                .is_some_and(|(one, other)| one.at == other.at && one.at >= loaded_before))
    }

    /// The rulings between these `parties` that hold some deductible and have no note, with how much, and when each was
    /// billed. They are read aside, since any new one writes the plan's record.
    async fn unnoted(
        &self,
        transaction: &Transaction,
        parties: &ClaimId,
    ) -> Result<Vec<(ClaimId, Cents, SystemTime)>, Error> {
        let mut found = Vec::new();
        for row in transaction.scan_aside(parties.prefix(Response::NAME)).await? {
            let shows = deductible_in(Response::from_value(&row.value));
            if let Some(id) =
                ClaimId::from_key(&row.key).filter(|id| shows > 0 && !self.has_noted(id))
                && require::<Status>(transaction, id.status_key()).await?.stage != Stage::Reversed
            {
                let mut lineage = lineage(transaction, &id).await?;
                origin::restore_times(transaction, &id, &mut lineage).await?;
                found.push((id, shows, lineage[lineage.len() - 1].at));
            }
        }
        Ok(found)
    }
}
