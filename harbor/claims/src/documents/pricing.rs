//! Who owes what for a claim.

#[cfg(test)]
mod drawn;

use std::cell::LazyCell;

use super::shown::{Shown, shows_other_plan};
use crate::{
    Basis, Cents, Claim, Deductible, FeeSchedule, Group, Line, LineRuling, Reason, Response, Ruling,
};

/// What the primary insurer pays a secondary one for taking on a patient's balance.
pub const CROSSOVER_FEE: Cents = 150;

impl FeeSchedule {
    /// The lesser of the bill and the fee for its units, in whole cents. `None` if the contract has no such fee.
    pub fn allowed(&self, line: &Line) -> Option<Cents> {
        let fee = u64::from(*self.fees.get(&line.procedure)?);
        let for_units = fee * u64::from(line.units.thousandths()) / 1_000;
        Some(for_units.min(line.billed.into()) as Cents)
    }

    /// What is allowed of each line, without what the hospital itself has `shown` not to be covered.
    pub(crate) fn covered(&self, lines: &[Line], shown: &Shown) -> Vec<Cents> {
        let covered = |(place, line)| shown.covered(place, line, self.allowed(line).unwrap_or(0));
        lines.iter().enumerate().map(covered).collect()
    }
}

/// Holds what a plan would rule alone to what the plan before has `left`. Its own benefit comes first, and the
/// patient owes only the rest. Lines that share one amount, and so are pooled, share their benefits too.
pub(crate) fn hold_to(left: &[Cents], is_pooled: impl Fn(usize) -> bool, lines: &mut [LineRuling]) {
    let pooled = (0..lines.len()).filter(|place| is_pooled(*place));
    let mut spare: Cents =
        pooled.map(|place| lines[place].benefit.saturating_sub(left[place])).sum();
    for (place, line) in lines.iter_mut().enumerate() {
        let owed = line.eligible().min(left[place]);
        let mut benefit = line.benefit.min(owed);
        if is_pooled(place) {
            let more = spare.min(owed - benefit);
            (benefit, spare) = (benefit + more, spare - more);
        }
        line.adjustment += line.eligible() - owed;
        line.deductible = line.deductible.min(owed - benefit);
        (line.benefit, line.coinsurance) = (benefit, owed - benefit - line.deductible);
    }
}

/// A ruling as people are told it, which agrees with its 835.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owed {
    pub is_approved: bool,
    pub insurer: Cents,
    /// What the patient owes of each line, and so what is left of it to the next plan.
    pub patient_by_line: Vec<Cents>,
    /// As much of that as is for lines that are denied. The rest is deductible and coinsurance.
    pub patient_denied: Cents,
    /// What the insurer has taken off, and no one is to pay.
    pub adjustment: Cents,
    /// If not, a body that says what is owed of a denied line does not open, and the patient's figures must not be told.
    pub knows_patients_share: bool,
}

impl Owed {
    pub fn patient(&self) -> Cents {
        self.patient_by_line.iter().copied().fold(0, Cents::saturating_add)
    }
}

impl Claim {
    pub fn owed(&self, response: &Response) -> Owed {
        let ruling = response.ruling();
        let [insurer, shared, adjustment] = ruling.amounts();
        // Only a denial needs the document, which is slow to read.
        let reductions = LazyCell::new(|| self.reductions(response));
        let of_line = |(place, line): (usize, &LineRuling)| match &line.denial {
            Some(reason) if reason.group == Group::Patient => {
                let mut all = reductions.get(place).into_iter().flatten();
                all.find(|it| it.0 == *reason).map_or(0, |it| it.1)
            }
            _ => line.deductible + line.coinsurance,
        };
        let patient_by_line = response.lines.iter().enumerate().map(of_line).collect();
        let is_approved = ruling != Ruling::Denied;
        let owed = Owed {
            is_approved,
            insurer,
            patient_by_line,
            patient_denied: 0,
            adjustment,
            knows_patients_share: true,
        };
        Owed { patient_denied: owed.patient().saturating_sub(shared), ..owed }
    }

    /// Why each cent of each line is not in its benefit. A line's reductions and its benefit add up to its charge.
    pub fn reductions(&self, response: &Response) -> Vec<Vec<(Reason, Cents)>> {
        let cut = match self.is_of_first_release(response) {
            true => (Group::Other, "23"),
            false => (Group::PayerInitiated, "45"),
        };
        let all = self.lines.iter().zip(self.basis(response)).zip(&response.lines);
        all.map(|((line, basis), ruling)| reductions(line.billed, basis, cut, ruling)).collect()
    }

    /// That release noted no `left`, and put its adjustment down to other plans. A reversal must say the same.
    fn is_of_first_release(&self, response: &Response) -> bool {
        (self.place, &response.left) == (None, &None)
            && response.basis.is_empty()
            && shows_other_plan(&self.document)
    }

    /// One that gives the same [`reductions`](Self::reductions) once the bodies have been erased.
    pub(crate) fn lasting_basis(&self, response: &Response) -> Vec<Basis> {
        let mut all = self.basis(response);
        if self.is_of_first_release(response) {
            for (basis, line) in
                all.iter_mut().zip(&response.lines).filter(|it| it.1.denial.is_none())
            {
                basis.left -= basis.covered.min(basis.left).saturating_sub(line.eligible());
                basis.covered = line.eligible();
            }
        }
        all
    }

    /// That of each line: as the `response` states it, or else by the bodies that open.
    pub(crate) fn basis(&self, response: &Response) -> Vec<Basis> {
        let shown = Shown::or_bare(self);
        // If the lines share an amount, it is the response that says which of them has it.
        let stated = self.left.as_ref().filter(|_| self.left_in_all.is_none());
        let eligible = Vec::from_iter(response.lines.iter().map(LineRuling::eligible));
        let unnoted = self
            .left_in_all
            .filter(|_| response.left.is_none() && eligible.len() == self.lines.len());
        let unnoted = unnoted.and_then(|_| Some(shown.shared(self)?.by_line(&eligible)));
        let of_line = |(place, (line, ruling)): (usize, (&Line, &LineRuling))| {
            let own = |all: Option<&Vec<Cents>>| all?.get(place).copied();
            let found = response.basis.get(place).copied().unwrap_or_else(|| Basis {
                left: own(response.left.as_ref().or(unnoted.as_ref())).unwrap_or(line.billed),
                covered: shown.covered(place, line, ruling.eligible() + ruling.adjustment),
                not_covered: shown.not_covered[place],
            });
            // No rule checks what a ruling says is left.
            let most = own(self.left.as_ref()).unwrap_or(line.billed);
            Basis { left: own(stated).unwrap_or(found.left.min(most)), ..found }
        };
        self.lines.iter().zip(&response.lines).enumerate().map(of_line).collect()
    }
}

/// All that is not `left` is the earlier plans': their payments and their write-offs, which the hospital has posted.
/// What the insurer has taken off below its contract has the reason `cut`.
fn reductions(
    billed: Cents,
    Basis { left, covered, not_covered }: Basis,
    cut: (Group, &str),
    ruling: &LineRuling,
) -> Vec<(Reason, Cents)> {
    let owed = ruling.eligible();
    let left = left.max(owed).min(billed);
    let prior = (Reason::new(Group::Other, "23"), billed - left);
    if let Some(reason) = &ruling.denial {
        return Vec::from_iter(
            Some(prior).filter(|it| it.1 > 0).into_iter().chain([(reason.clone(), left)]),
        );
    }
    let unowed = left.saturating_sub(owed);
    let taken_off = covered.min(left).saturating_sub(owed);
    let not_covered = not_covered.min(unowed - taken_off);
    let own = [
        (Group::Contractual, "96", not_covered),
        (Group::Contractual, "45", unowed - taken_off - not_covered),
        (cut.0, cut.1, taken_off),
        (Group::Patient, "1", ruling.deductible),
        (Group::Patient, "2", ruling.coinsurance),
    ];
    let own = own.map(|(group, code, cents)| (Reason::new(group, code), cents));
    [prior].into_iter().chain(own).filter(|(_, cents)| *cents > 0).collect()
}

impl Deductible {
    /// Splits an allowed amount: the patient pays what is left of the deductible, which this
    /// lowers, and then the coinsurance. Part of a cent falls to the insurer.
    pub(crate) fn share(&mut self, allowed: Cents) -> LineRuling {
        let deducted = allowed.min(self.remaining);
        self.remaining -= deducted;
        let percent = u64::from(self.coinsurance_percent.min(100));
        let coinsurance = (u64::from(allowed - deducted) * percent / 100) as Cents;
        let benefit = allowed - deducted - coinsurance;
        LineRuling { benefit, deductible: deducted, coinsurance, ..LineRuling::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_releases_adjustment_is_still_the_other_plans_once_its_document_is_erased() {
        let fields = "procedures=73721 units=1000 charges=1850 offer=1 replaces=none revision=0";
        let erased = <Claim as crate::Record>::from_value(fields.as_bytes()).unwrap();
        let claim = Claim { document: b"SBR*S*18~".into(), ..erased.clone() };
        let lines = vec![LineRuling { benefit: 200, adjustment: 1000, ..LineRuling::default() }];
        let ruling = Response { lines, ..Response::default() };
        let [contract, others] = [(Group::Contractual, "45", 650), (Group::Other, "23", 1000)]
            .map(|(group, code, cents)| (Reason::new(group, code), cents));
        assert_eq!(claim.reductions(&ruling), [[contract.clone(), others.clone()]]);
        let ruling = Response { basis: claim.lasting_basis(&ruling), ..ruling };
        assert_eq!(erased.reductions(&ruling), [[others, contract]]);
    }

    #[track_caller]
    fn check(allowed: Cents, (before, after): (Cents, Cents), percent: u8, patient_owes: Cents) {
        let mut deductible =
            Deductible { remaining: before, coinsurance_percent: percent, details: Vec::new() };
        let ruling = deductible.share(allowed);
        assert_eq!((ruling.benefit, ruling.eligible()), (allowed - patient_owes, allowed));
        assert_eq!(ruling.deductible, before - after);
        assert_eq!(deductible.remaining, after);
    }

    #[test]
    fn the_deductible_comes_first_and_then_the_coinsurance() {
        check(10_000, (0, 0), 0, 0);
        check(10_000, (0, 0), 20, 2_000);
        check(10_000, (5_000, 0), 20, 6_000);
        check(10_000, (25_000, 15_000), 20, 10_000);
        check(99, (0, 0), 1, 0);
    }

    #[test]
    fn a_ruling_cannot_leave_the_patient_more_of_a_line_than_the_claim_does() {
        let (lines, left) = (vec![Line::new("1", 900)], Some(vec![100]));
        let claim =
            Claim { lines, left, left_in_all: Some(100), place: Some(2), ..Claim::default() };
        let lines = vec![LineRuling::denied(Reason::new(Group::Patient, "96"))];
        let response = Response { lines, left: Some(vec![900]), ..Response::default() };
        assert_eq!(claim.owed(&response).patient(), 100);
    }

    #[test]
    fn extreme_terms_neither_overflow_nor_charge_more_than_was_allowed() {
        check(Cents::MAX, (1, 0), u8::MAX, Cents::MAX);
        check(Cents::MAX, (Cents::MAX, 0), 100, Cents::MAX);
        check(0, (Cents::MAX, Cents::MAX), 50, 0);
    }

    #[test]
    fn no_fee_is_allowed_for_a_day_that_is_not_covered() {
        let document = "NM1*85*2*H*****XX*1~SBR*P~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~\
            CLM*A*120***11:A:1~HI*BE:80:::2*BE:81:::1~LX*1~SV2*0120**120*DA*3**40~";
        let units = crate::Units::from_thousandths(3_000).unwrap();
        let lines = vec![Line { units, ..Line::new("0120", 12_000) }];
        let [region, patient, provider, payer] = ["r0", "p", "m1", "m0"].map(String::from);
        let submit =
            crate::Submit::new(crate::ClaimId { region, patient, provider, payer, id: 1 }, lines);
        let claim = crate::Submit { document: document.into(), ..submit }.draft();
        let schedule = FeeSchedule { fees: [("0120".into(), 1_500)].into() };
        assert_eq!(schedule.covered(&claim.lines, &Shown::read(&claim).unwrap()), [3_000]);
    }

    #[test]
    fn a_contract_caps_the_bill_and_never_raises_it() {
        let schedule = FeeSchedule { fees: [("1".into(), 500)].into() };
        assert_eq!(schedule.allowed(&Line::new("1", 900)), Some(500));
        assert_eq!(schedule.allowed(&Line::new("1", 300)), Some(300));
        assert_eq!(schedule.allowed(&Line::new("01", 300)), None);
        let units = crate::Units::from_thousandths(2_501).unwrap();
        assert_eq!(schedule.allowed(&Line { units, ..Line::new("1", 9_000) }), Some(1_250));
    }
}
