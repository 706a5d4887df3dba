//! Who owes what for a claim.

#[cfg(test)]
mod drawn;

use ledgerline_x12::Remainder;

use crate::{Cents, Claim, Deductible, FeeSchedule, Line, LineRuling};

/// What the primary insurer pays a secondary one for taking on a patient's balance.
pub const CROSSOVER_FEE: Cents = 150;

impl FeeSchedule {
    /// The lesser of the bill and the fee for its units, in whole cents. `None` if the contract has no such fee.
    pub fn allowed(&self, line: &Line) -> Option<Cents> {
        let fee = u64::from(*self.fees.get(&line.procedure)?);
        let for_units = fee * u64::from(line.units.thousandths()) / 1_000;
        Some(for_units.min(line.billed.into()) as Cents)
    }
}

/// What the patient's other plans have left of a bill. The insurer and the patient never owe more.
pub(crate) fn unpaid(claim: &Claim, remainder: Option<Remainder>) -> Remainder {
    let cents = claim.lines.iter().map(|line| line.billed).fold(0, Cents::saturating_add);
    remainder.unwrap_or(Remainder::of(cents))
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

    pub(crate) fn restore(&mut self, taken: Cents) {
        self.remaining = self.remaining.saturating_add(taken);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn extreme_terms_neither_overflow_nor_charge_more_than_was_allowed() {
        check(Cents::MAX, (1, 0), u8::MAX, Cents::MAX);
        check(Cents::MAX, (Cents::MAX, 0), 100, Cents::MAX);
        check(0, (Cents::MAX, Cents::MAX), 50, 0);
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
