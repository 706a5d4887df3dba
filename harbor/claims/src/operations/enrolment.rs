//! How an insurer starts, renews and ends a patient's plan.

use std::time::SystemTime;

use borsh::BorshSerialize;
use ledgerline_client::{Transaction, Vault};
use ledgerline_x12::PLACES;

use super::redoing;
use crate::model::days::micros;
use crate::model::records::Cover;
use crate::plans::{Period, Plan, Terms};
use crate::store::pseudonyms::{is_stored, require_hidden};
use crate::{
    Calendar, Coverage, CoverageId, Day, Days, Deductible, Error, Operation, Record, Subject,
};

/// The insurer starts, renews or ends a patient's plan. Both records go to the same shard. Neither may have `details`.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Enrol {
    pub plan: CoverageId,
    pub coverage: Coverage,
    /// It is not used if the plan ends. An enrolment that is given again, with its days, keeps what has been met of it.
    pub deductible: Deductible,
    /// Unless they are stated, an enrolment has no end, and starts now if there has been another.
    /// An ending may have an `until`, which is the plan's last day. It is refused if there is no such plan.
    #[borsh(serialize_with = "super::operation::if_stated::<2, _>")]
    pub days: Days,
    /// Its place among the patient's plans, from 1. Unless it is stated, each claim says.
    #[borsh(serialize_with = "super::operation::if_stated::<3, _>")]
    pub place: Option<u8>,
}

impl Enrol {
    fn begin(&self, plan: &mut Plan, now: SystemTime) -> Result<(), Error> {
        let (today, earlier) = (Day::of(now), plan.periods.len());
        let (_, last) = self.days.or_from(if earlier == 0 { Day::FIRST } else { today })?;
        let terms = Terms { days: self.days, place: self.place, ends_after: None };
        let deductible = self.deductible.clone();
        let restated = self.restated(plan).pop();
        let grant = plan.grant(restated, deductible.remaining);
        let is_the_same = |it: &Period| {
            it.terms == terms && it.deductible.coinsurance_percent == deductible.coinsurance_percent
        };
        // So that a roster which is loaded every day adds nothing.
        match restated.filter(|it| it + 1 == earlier && is_the_same(&plan.periods[*it])) {
            Some(latest) => plan.periods[latest].deductible = deductible,
            None => {
                plan.periods.push(Period { since: micros(now), active: true, deductible, terms })
            }
        }
        let earlier = plan.periods.len() - 1;
        plan.give(earlier, grant);
        // One with no end lasts until another takes over, and does not come back.
        for number in (0..earlier).filter(|_| last >= today) {
            if plan.periods[number].active && plan.bounds(number).0 <= plan.bounds(earlier).0 {
                let Terms { days, ends_after, .. } = &mut plan.periods[number].terms;
                *ends_after = ends_after.or(self.days.until.filter(|_| days.until.is_none()));
            }
        }
        Ok(())
    }

    /// The periods that it gives again.
    fn restated(&self, plan: &Plan) -> Vec<usize> {
        let periods = plan.periods.iter().enumerate();
        let all = periods.filter(|(_, it)| it.active && self.restates(it.terms.days));
        // Enrolments with two first days may share a last. It is then the latest of those.
        let from = all.clone().next_back().map(|(_, it)| it.terms.days.from);
        all.filter(|(_, it)| Some(it.terms.days.from) == from).map(|it| it.0).collect()
    }

    /// Whether it is the enrolment that has these `days`: it states the same first day, or no first day and the same last.
    fn restates(&self, days: Days) -> bool {
        match self.days {
            Days { from: Some(_), .. } => self.days.from == days.from,
            Days { until, .. } => until.is_some() && until == days.until,
        }
    }

    /// Says whether that changes anything.
    fn end(&self, plan: &mut Plan, now: SystemTime) -> bool {
        let terms = Terms { ends_after: self.days.until, ..Terms::default() };
        match plan.periods.last_mut() {
            None => true,
            Some(last) if last.active => {
                let deductible = last.deductible.clone();
                plan.periods.push(Period { since: micros(now), active: false, deductible, terms });
                true
            }
            // To end it now does not bring back the days since an earlier end.
            Some(last)
                if terms.ends_after.is_none() && last.terms.ends_after < Some(Day::of(now)) =>
            {
                false
            }
            Some(last) => {
                last.since = micros(now);
                std::mem::replace(&mut last.terms, terms) != terms
            }
        }
    }
}

impl Subject for Enrol {
    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        let plan = if is_stored(vault, &self.plan.patient) {
            self.plan.clone().revealed(vault).await?
        } else {
            self.plan.stored(vault).await?
        };
        Ok(Some(Enrol { plan, ..self.clone() }))
    }
}

impl Operation for Enrol {
    const NAME: &str = "enrol";

    type Output = ();

    async fn perform(&self, transaction: &Transaction) -> Result<(), Error> {
        let (vault, now) = (transaction.vault(), transaction.client().now().date());
        if self.place.is_some_and(|place| !(1..=PLACES).contains(&place)) {
            return Err(Error::BadPlace);
        }
        if self.deductible.coinsurance_percent > 100 {
            return Err(Error::Coinsurance);
        }
        if !self.coverage.details.is_empty() || !self.deductible.details.is_empty() {
            return Err(Error::Details);
        }
        if !self.coverage.active && (self.days.from.is_some() || self.place.is_some()) {
            return Err(Error::Ending);
        }
        let require_hidden = || require_hidden(vault, &self.plan.payer, &self.plan.patient);
        if self.coverage.active {
            require_hidden().await?;
        }
        let id = &self.plan.stored(vault).await?;
        let mut plan = match Plan::read(transaction, id).await {
            Ok(Some(plan)) => plan,
            // Enrolling anew is how an insurer mends a record that its own software has spoilt.
            Ok(None) | Err(Error::Malformed(_)) => {
                require_hidden().await.map(|()| Plan::new(id))?
            }
            Err(Error::TwoPlans) if self.coverage.active => Plan::new(id),
            Err(error) => return Err(error),
        };
        let is_changed = match self.coverage.active {
            true => {
                let restated = self.restated(&plan);
                plan.count_met(transaction, &restated).await?;
                let earlier = plan.periods.len();
                self.begin(&mut plan, now)?;
                if self.days.from.is_none() && (1..plan.periods.len()).contains(&earlier) {
                    redoing::require_not_redone(transaction, "enrolment", None).await?;
                }
                true
            }
            false => self.end(&mut plan, now),
        };
        let calendar = if plan.has_terms() { plan.calendar() } else { Calendar::default() };
        let before = transaction.get(id.coverage_key()).await?;
        // To end a misnamed plan would leave the true one paying. And only a period can keep a last day.
        if plan.periods.is_empty() && (before.is_none() || self.days.until.is_some()) {
            return Err(Error::Missing(Coverage::NAME));
        }
        let value = Cover { coverage: self.coverage.clone(), calendar }.to_value();
        let aliases = Vec::from_iter(
            id.aliases(vault).iter().filter(|it| *it != id).map(CoverageId::coverage_key),
        );
        let mut is_stale = before.as_ref() != Some(&value);
        for alias in &aliases {
            is_stale |= transaction.get(alias).await?.as_ref() != Some(&value);
        }
        // Otherwise its coverage keeps the timestamp of the first ending.
        if is_changed || is_stale {
            if !is_changed && let [.., last] = &plan.periods[..] {
                let (deductible, terms) = (last.deductible.clone(), last.terms);
                plan.periods.push(Period { since: micros(now), active: false, deductible, terms });
            }
            transaction.put(id.coverage_key(), value.clone());
            aliases.iter().for_each(|alias| transaction.put(alias, value.clone()));
        }
        if let Some((_, earlier)) = plan.periods.split_last_mut() {
            earlier.iter_mut().for_each(|period| period.deductible.details.clear());
            plan.save(transaction);
        }
        Ok(())
    }
}
