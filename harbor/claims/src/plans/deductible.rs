//! What has been met of a plan's deductibles, and by which claims, so that each is taken exactly once.
//!
//! An enrolment that is given again shares the deductible that it had. Each such period holds the same remainder.

use std::collections::BTreeMap;
use std::time::SystemTime;

use ledgerline_client::Transaction;

use super::{Plan, Taken};
use crate::model::days::micros;
use crate::{Cents, ClaimId, CoverageId, Error, Response};

/// How many voids a ruling may have among its keys. It reads any more aside.
const VOIDS_IN_PART: usize = 256;

/// No provider has this name.
const AS_SAVED: &str = "/";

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
    pub fn grant(&self, restated: Option<usize>, whole: Cents) -> Grant {
        let (first, met) = restated.map_or((self.periods.len() as u64, 0), |period| {
            let before = self.whole(period).expect("it has been counted");
            let met = before.cents.saturating_sub(self.periods[period].deductible.remaining);
            (before.claim, met.max(self.held(period)))
        });
        Grant { first, whole, remaining: whole.saturating_sub(met), restated }
    }

    /// An earlier release kept only what was left of a deductible.
    pub(super) fn is_counted(&self, period: usize) -> bool {
        self.whole(period).is_some()
    }

    /// Notes a ruling that took just what its response `shows`.
    pub(super) fn note_as_shown(&mut self, id: &ClaimId, shows: Cents, billed: SystemTime) {
        let (provider, period) = (id.provider.clone(), self.usual(billed) as u32);
        self.taken.push(Taken { provider, claim: id.id, period, cents: shows });
    }

    /// Makes one deductible of those of `periods`, all of whose rulings are noted.
    pub(super) fn count(&mut self, periods: &[usize]) {
        let (Some(&first), Some(&last)) = (periods.first(), periods.last()) else { return };
        let noted = self.taken.iter().filter(|it| it.is_ruling_in(periods)).map(|it| it.cents);
        let left = self.periods[last].deductible.remaining;
        let whole = noted.fold(left, Cents::saturating_add);
        self.taken.retain(|it| !it.provider.is_empty() || !periods.contains(&(it.period as usize)));
        self.join(periods.to_vec(), first as u64, whole, left);
    }

    pub fn give(&mut self, period: usize, Grant { first, whole, remaining, restated }: Grant) {
        let mut sharing = restated.map_or(Vec::new(), |it| self.sharing(it));
        sharing.retain(|it| *it != period);
        sharing.push(period);
        self.join(sharing, first, whole, remaining);
    }

    fn join(&mut self, sharing: Vec<usize>, first: u64, whole: Cents, remaining: Cents) {
        let period = *sharing.last().expect("a period has it");
        self.taken.retain(|it| !it.provider.is_empty() || it.claim != first);
        self.taken.extend(sharing.into_iter().map(|period| Taken {
            provider: String::new(),
            claim: first,
            period: period as u32,
            cents: whole,
        }));
        self.leave(period, remaining);
    }

    /// A build of level 1 took from one period, and gave back to one. This does the same to all that share with it.
    pub(super) fn share_changes(&mut self) {
        for saved in Vec::from_iter(self.taken.extract_if(.., |it| it.provider == AS_SAVED)) {
            let (period, mut given, mut taken): (_, Cents, Cents) = (saved.period as usize, 0, 0);
            for other in self.sharing(period).into_iter().filter_map(|it| self.periods.get(it)) {
                given =
                    given.saturating_add(other.deductible.remaining.saturating_sub(saved.cents));
                taken =
                    taken.saturating_add(saved.cents.saturating_sub(other.deductible.remaining));
            }
            self.leave(period, saved.cents.saturating_add(given).saturating_sub(taken));
            self.give_back(period, 0);
        }
    }

    /// Splits what is `allowed` by a period's terms, and lowers its deductible.
    pub fn share(&mut self, period: usize, allowed: Cents) -> crate::LineRuling {
        let ruling = self.periods[period].deductible.share(allowed);
        self.leave(period, self.periods[period].deductible.remaining);
        ruling
    }

    /// The period that had last been made when a claim was first `billed`. Its deductible is the one that a
    /// response shows, unless something else is noted.
    pub(super) fn usual(&self, billed: SystemTime) -> usize {
        self.periods.iter().rposition(|period| period.since <= micros(billed)).unwrap_or(0)
    }

    /// Notes what a ruling has `taken` of each period's deductible.
    pub fn note(&mut self, id: &ClaimId, taken: BTreeMap<usize, Cents>) {
        let taken = taken.into_iter().filter(|(_, cents)| *cents > 0);
        self.taken.extend(taken.map(|(period, cents)| Taken {
            provider: id.provider.clone(),
            claim: id.id,
            period: period as u32,
            cents,
        }));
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
    pub(super) fn may_be_held_unnoted(&self, period: usize) -> bool {
        let known = self.periods[period].deductible.remaining.saturating_add(self.held(period));
        self.whole(period).is_none_or(|whole| whole.cents > known)
    }

    pub(super) fn has_noted(&self, id: &ClaimId) -> bool {
        self.taken.iter().any(|it| it.claim == id.id && it.provider == id.provider)
    }

    /// Gives back what voided claims hold of these `periods`' deductibles. Their reversals then find nothing to restore.
    /// Only the `hospital`'s own claims may be shown in the ruling's parts. Where another's cannot be withheld, it is
    /// read aside, and a void that is missed is found by the next ruling, or by its reversal.
    pub async fn release_voided(
        &mut self,
        transaction: &Transaction,
        hospital: &str,
        periods: &[usize],
    ) -> Result<(), Error> {
        let sharing = Vec::from_iter(periods.iter().flat_map(|it| self.sharing(*it)));
        let holds = |place: &usize| self.taken[*place].is_ruling_in(&sharing);
        let places = Vec::from_iter((0..self.taken.len()).filter(holds));
        let void = |(number, &place): (usize, &usize)| {
            let (CoverageId { region, patient, payer }, it) = (self.id.clone(), &self.taken[place]);
            let claim =
                ClaimId { region, patient, provider: it.provider.clone(), payer, id: it.claim };
            async move {
                let (key, provider) = (claim.void_key(), &claim.provider);
                match number < VOIDS_IN_PART
                    && (provider == hospital || transaction.mentions(&key, provider))
                {
                    // It has only just been ruled on, so the calls of a batch need no round trip each.
                    _ if transaction.has_written(&claim.response_key()) => Ok(None),
                    true if provider == hospital => transaction.get(key).await,
                    true => transaction.get_expecting_none(key).await,
                    false => transaction.get_aside(key).await,
                }
            }
        };
        let voids =
            futures::future::try_join_all(Vec::from_iter(places.iter().enumerate().map(void)))
                .await?;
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

pub(crate) fn deductible_in(response: Option<Response>) -> Cents {
    response.iter().flat_map(|response| &response.lines).map(|line| line.deductible).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deductible, Record};

    fn claim() -> ClaimId {
        ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap()
    }

    fn with_left(remaining: Cents) -> Plan {
        let left = Deductible { remaining, coinsurance_percent: 0, details: Vec::new() };
        Plan::decode(&claim().coverage(), &left.to_value()).unwrap()
    }

    #[test]
    fn what_an_earlier_release_has_left_of_a_deductible_never_passes_for_the_whole() {
        let mut plan = with_left(100);
        plan.note_as_shown(&claim(), 400, SystemTime::UNIX_EPOCH);
        plan.count(&[0]);
        for _ in 0..2 {
            assert_eq!(
                [50, 100, 500, 700].map(|whole| plan.grant(Some(0), whole).remaining),
                [0, 0, 100, 300]
            );
            plan.give(0, plan.grant(Some(0), 500));
        }
        plan.restore(&claim(), 400, SystemTime::UNIX_EPOCH);
        assert_eq!(plan.periods[0].deductible.remaining, 500);
    }

    #[test]
    fn what_an_earlier_release_does_to_one_period_counts_for_all_that_share_its_deductible() {
        for (changed, expected) in
            [([500, 200], 500), ([200, 50], 50), ([500, 0], 300), ([0, 0], 0), ([900, 200], 500)]
        {
            let mut plan = with_left(200);
            plan.join(vec![0], 0, 500, 200);
            plan.periods.append(&mut with_left(500).periods);
            plan.give(1, plan.grant(Some(0), 500));
            plan.taken.push(Taken { provider: AS_SAVED.into(), claim: 0, period: 0, cents: 200 });
            plan.periods
                .iter_mut()
                .zip(changed)
                .for_each(|(it, left)| it.deductible.remaining = left);
            let read = Plan::decode(&claim().coverage(), &plan.encode()).unwrap();
            assert_eq!([0, 1].map(|it| read.periods[it].deductible.remaining), [expected; 2]);
        }
    }
}
