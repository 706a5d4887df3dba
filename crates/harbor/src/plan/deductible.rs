//! What has been met of a plan's deductibles, and by which claims, so that each is taken exactly once.
//!
//! An enrolment that is given again shares the deductible that it had. Each such period holds the same remainder.

use std::collections::BTreeMap;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::Transaction;

use super::{Plan, micros};
use crate::{Cents, ClaimId, CoverageId, Error};

/// How many rulings are noted for one period if their responses tell the same. Each costs later rulings a read.
const NOTED: usize = 256;

/// The whole of a deductible of which an earlier release kept only what was left.
const UNKNOWN: Cents = Cents::MAX;

/// What a ruling has taken of one period's deductible.
///
/// One with no `provider` is that period's whole deductible, and its `claim` is the first period to have had that. The
/// record can have no other list, since earlier releases must read it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Taken {
    provider: String,
    claim: u64,
    period: u32,
    cents: Cents,
}

/// A deductible as an enrolment gives it.
pub(crate) struct Grant {
    first: u64,
    whole: Cents,
    remaining: Cents,
    restated: Option<usize>,
}

impl Plan {
    fn whole(&self, period: usize) -> Option<&Taken> {
        self.taken.iter().find(|it| it.provider.is_empty() && it.period as usize == period)
    }

    /// The periods that have this one's deductible.
    fn sharing(&self, period: usize) -> Vec<usize> {
        let Some(own) = self.whole(period) else { return vec![period] };
        let all = self.taken.iter().filter(|it| it.provider.is_empty() && it.claim == own.claim);
        all.map(|it| it.period as usize).collect()
    }

    /// What rulings are noted to hold of a period's deductible.
    fn held(&self, period: usize) -> Cents {
        let sharing = self.sharing(period);
        let rulings = self.taken.iter().filter(|it| it.is_ruling_in(&sharing));
        rulings.fold(0, |sum, it| sum.saturating_add(it.cents))
    }

    fn leave(&mut self, period: usize, remaining: Cents) {
        for period in self.sharing(period) {
            self.periods
                .get_mut(period)
                .into_iter()
                .for_each(|it| it.deductible.remaining = remaining);
        }
    }

    /// A `whole` deductible for a new period, less what has been met in the one that it has `restated`.
    pub fn grant(&self, restated: Option<usize>, whole: Cents) -> Result<Grant, Error> {
        let Some(period) = restated else {
            return Ok(Grant {
                first: self.periods.len() as u64,
                whole,
                remaining: whole,
                restated,
            });
        };
        let left = self.periods[period].deductible.remaining;
        match self.whole(period).map_or((period as u64, UNKNOWN), |it| (it.claim, it.cents)) {
            (_, UNKNOWN) if whole != left => Err(Error::Enrolled(left)),
            (first, UNKNOWN) => Ok(Grant { first, whole: UNKNOWN, remaining: left, restated }),
            (first, before) => {
                let met = before.saturating_sub(left).max(self.held(period));
                Ok(Grant { first, whole, remaining: whole.saturating_sub(met), restated })
            }
        }
    }

    pub fn give(&mut self, period: usize, Grant { first, whole, remaining, restated }: Grant) {
        let mut sharing = restated.map_or(Vec::new(), |it| self.sharing(it));
        sharing.retain(|it| *it != period);
        sharing.push(period);
        self.taken.retain(|it| !it.provider.is_empty() || it.claim != first);
        self.taken.extend(sharing.into_iter().map(|period| Taken {
            provider: String::new(),
            claim: first,
            period: period as u32,
            cents: whole,
        }));
        self.leave(period, remaining);
    }

    /// Splits what is `allowed` by a period's terms, and lowers its deductible.
    pub fn share(&mut self, period: usize, allowed: Cents) -> crate::LineRuling {
        let ruling = self.periods[period].deductible.share(allowed);
        self.leave(period, self.periods[period].deductible.remaining);
        ruling
    }

    /// The period that had last been made when a claim was first `billed`. Its deductible is the one that a
    /// response shows, unless something else is noted.
    fn usual(&self, billed: SystemTime) -> usize {
        self.periods.iter().rposition(|period| period.since <= micros(billed)).unwrap_or(0)
    }

    /// Notes what a ruling has `taken` of each period's deductible, of which its response `shows` so much.
    pub fn note(
        &mut self,
        id: &ClaimId,
        taken: BTreeMap<usize, Cents>,
        shows: Cents,
        billed: SystemTime,
    ) {
        let usual = self.usual(billed);
        let taken = Vec::from_iter(taken.into_iter().filter(|(_, cents)| *cents > 0));
        let count = self.taken.iter().filter(|it| it.is_ruling_in(&[usual])).count();
        if count < NOTED || taken != [(usual, shows)] {
            self.taken.extend(taken.into_iter().map(|(period, cents)| Taken {
                provider: id.provider.clone(),
                claim: id.id,
                period: period as u32,
                cents,
            }));
        }
    }

    /// No more comes back than the deductible has, if it has been lowered since.
    fn give_back(&mut self, period: usize, cents: Cents) {
        let Some(deductible) = self.periods.get(period).map(|it| &it.deductible) else { return };
        let most =
            self.whole(period).map_or(Cents::MAX, |it| it.cents.saturating_sub(self.held(period)));
        self.leave(period, deductible.remaining.saturating_add(cents).min(most));
    }

    /// Gives back what a ruling still holds, and says how much that is.
    pub fn restore(&mut self, id: &ClaimId, shows: Cents, billed: SystemTime) -> Cents {
        let noted = self.taken.extract_if(.., |it| it.claim == id.id && it.provider == id.provider);
        let mut taken = Vec::from_iter(noted.map(|it| (it.period as usize, it.cents)));
        if taken.is_empty() {
            taken.push((self.usual(billed), shows));
        }
        taken.iter().for_each(|(period, cents)| self.give_back(*period, *cents));
        taken.iter().fold(0, |sum, (_, cents)| sum.saturating_add(*cents))
    }

    /// Whether rulings that have no note may hold some of a period's deductible.
    pub fn may_be_held_unnoted(&self, period: usize) -> bool {
        let known = self.periods[period].deductible.remaining.saturating_add(self.held(period));
        self.whole(period).is_none_or(|whole| whole.cents > known)
    }

    pub fn has_noted(&self, id: &ClaimId) -> bool {
        self.taken.iter().any(|it| it.claim == id.id && it.provider == id.provider)
    }

    /// Like [`restore`](Self::restore), ahead of the claim's reversal, which then finds nothing.
    pub fn release(&mut self, id: &ClaimId, shows: Cents, billed: SystemTime) {
        self.restore(id, shows, billed);
        let (provider, period) = (id.provider.clone(), self.usual(billed) as u32);
        self.taken.push(Taken { provider, claim: id.id, period, cents: 0 });
    }

    /// Gives back what voided claims hold of these `periods`' deductibles. Their reversals then find nothing to restore.
    /// Only the `hospital`'s own claims may be named in the ruling's parts. A void of another's that is missed is
    /// found by the next ruling, or by its reversal.
    pub async fn release_voided(
        &mut self,
        transaction: &Transaction,
        hospital: &str,
        periods: &[usize],
    ) -> Result<(), Error> {
        let sharing = Vec::from_iter(periods.iter().flat_map(|it| self.sharing(*it)));
        let holds = |place: &usize| self.taken[*place].is_ruling_in(&sharing);
        let places = Vec::from_iter((0..self.taken.len()).filter(holds));
        let void = |place: usize| {
            let (CoverageId { region, patient, payer }, it) = (self.id.clone(), &self.taken[place]);
            let claim =
                ClaimId { region, patient, provider: it.provider.clone(), payer, id: it.claim };
            async move {
                match claim.provider == hospital {
                    // It has only just been ruled on, so the calls of a batch need no round trip each.
                    _ if transaction.has_written(&claim.response_key()) => Ok(None),
                    true => transaction.get(claim.void_key()).await,
                    false => transaction.get_aside(claim.void_key()).await,
                }
            }
        };
        let voids =
            futures::future::try_join_all(Vec::from_iter(places.iter().copied().map(void))).await?;
        for (place, _) in places.into_iter().zip(voids).filter(|(_, void)| void.is_some()) {
            let cents = std::mem::take(&mut self.taken[place].cents);
            self.give_back(self.taken[place].period as usize, cents);
        }
        Ok(())
    }
}

impl Taken {
    /// Whether it is a ruling's, and still holds some of the deductible of one of these `periods`.
    fn is_ruling_in(&self, periods: &[usize]) -> bool {
        !self.provider.is_empty() && self.cents > 0 && periods.contains(&(self.period as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deductible, Record};

    #[test]
    fn what_an_earlier_release_has_left_of_a_deductible_never_passes_for_the_whole() {
        let id = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
        let left = Deductible { remaining: 100, coinsurance_percent: 0, details: Vec::new() };
        let mut plan = Plan::decode(&id.coverage(), &left.to_value()).unwrap();
        for _ in 0..2 {
            assert!([50, 500].iter().all(|whole| plan.grant(Some(0), *whole).is_err()));
            plan.give(0, plan.grant(Some(0), 100).unwrap());
        }
        plan.restore(&id, 400, SystemTime::UNIX_EPOCH);
        assert_eq!(plan.periods[0].deductible.remaining, 500);
    }
}
