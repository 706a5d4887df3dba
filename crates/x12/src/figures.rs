//! What an earlier plan says of a claim, in whatever format that was reported.

use std::collections::BTreeMap;
use std::iter::Sum;

/// As many plans as X12 has places for.
pub const PLACES: u8 = 11;

/// The reasons by which a plan says that another is liable, or that it does not cover the patient.
const NOT_ITS_OWN: [&str; 10] = ["19", "20", "21", "22", "26", "27", "31", "32", "33", "109"];

/// The reasons for which an amount is written off in any group: it is paid elsewhere, or withheld by law.
const PRICING: [&str; 4] = ["59", "94", "97", "253"];

/// The reasons for an amount that is included in the payment for another service.
const INCLUDED: [&str; 2] = ["59", "97"];

/// The deductible, the coinsurance and the copay.
const COST_SHARING: [&str; 3] = ["1", "2", "3"];

const ABOVE_FEE: &str = "45";
const PRIOR: &str = "23";
const PAID_TO_PATIENT: &str = "100";
const SPENDING_ACCOUNT: &str = "187";

/// What a plan says of a line, or of a claim apart from its lines. Each is a net amount, in cents.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub paid: i64,
    /// What the plan says that the patient owes.
    pub share: Option<i64>,
    /// What the hospital says that the patient owes: `AMT*EAF`.
    pub asked: Option<i64>,
    /// Every adjustment that is not the patient's.
    pub adjusted: i64,
    /// As much of that as it puts down to earlier plans, says is for another to cover, or gives to no one.
    pub prior: i64,
    pub declined: i64,
    pub doubtful: i64,
    /// As much of it as the plan has paid to the patient.
    pub sent: i64,
    /// As much of it as no contract makes the hospital write off.
    pub unbound: i64,
    /// What its negative adjustments add to the charge: a higher rate, interest, or a bundled line.
    pub added: i64,
    /// What is known to be outside the plan's price, though no adjustment names it.
    pub unpriced: i64,
    pub is_included: bool,
    /// Whether some of the share is cost sharing, which a plan asks only for what it covers.
    pub shares_cost: bool,
}

impl Figures {
    /// Of adjustments, each with X12's group and reason code. One that is reversed counts for nothing, and cancels no other.
    pub fn of_adjustments<'a>(all: impl IntoIterator<Item = (&'a str, &'a str, i64)>) -> Figures {
        let mut net = BTreeMap::new();
        for (group, reason, cents) in all {
            *net.entry((group, reason.trim_start_matches('0'))).or_default() += cents;
        }
        net.into_iter().map(|((group, reason), cents)| Figures::of_net(group, reason, cents)).sum()
    }

    fn of_net(group: &str, reason: &str, cents: i64) -> Figures {
        // What the patient's spending account has added to the payment is no longer owed, in whatever group.
        let is_prepaid = reason == SPENDING_ACCOUNT && cents < 0;
        if is_prepaid || (group == "PR" && ![PRIOR, PAID_TO_PATIENT].contains(&reason)) {
            let shares_cost = cents > 0 && COST_SHARING.contains(&reason);
            return Figures { share: Some(cents), shares_cost, ..Figures::default() };
        }
        let (added, is_included) = ((-cents).max(0), INCLUDED.contains(&reason));
        let figures = Figures { adjusted: cents, added, is_included, ..Figures::default() };
        match (group, reason) {
            (_, PAID_TO_PATIENT) => Figures { sent: cents, ..figures },
            ("CO" | "PI" | "OA", PRIOR) => Figures { prior: cents, ..figures },
            _ if NOT_ITS_OWN.contains(&reason) => Figures { declined: cents, ..figures },
            ("CO", _) => figures,
            ("PI" | "OA", _) if PRICING.contains(&reason) => figures,
            ("PI", _) | ("OA", ABOVE_FEE) => Figures { unbound: cents.max(0), ..figures },
            _ => Figures { doubtful: cents.max(0), ..figures },
        }
    }

    /// Whether a line is unpaid, and said to be included in the payment for another.
    pub(crate) fn is_paid_elsewhere(&self) -> bool {
        self.is_included && self.paid == 0
    }

    /// What it has neither paid nor adjusted of a `charge`.
    pub(crate) fn rest_of(&self, charge: i64) -> i64 {
        charge - self.paid - self.adjusted
    }

    /// What the hospital asks for a line, if the line has room for that. It can add only what is declined or unbound.
    pub(crate) fn asked_of(&self, charge: i64) -> Option<i64> {
        let most = self.share.unwrap_or(i64::MAX).min(self.rest_of(charge));
        self.asked.filter(|asked| *asked <= most + self.declined + self.unbound)
    }

    /// What the patient owes of a line, if anyone says.
    pub(crate) fn share_of(&self, charge: i64) -> Option<i64> {
        let stated = self.share.map(|share| share.min(self.rest_of(charge)));
        self.asked_of(charge).or(stated).map(|share| share.max(0))
    }
}

impl Sum for Figures {
    fn sum<I: Iterator<Item = Figures>>(all: I) -> Figures {
        let plus = |one: Option<i64>, other| one.into_iter().chain(other).reduce(|a, b| a + b);
        all.fold(Figures::default(), |sum, next| Figures {
            paid: sum.paid + next.paid,
            share: plus(sum.share, next.share),
            asked: plus(sum.asked, next.asked),
            adjusted: sum.adjusted + next.adjusted,
            prior: sum.prior + next.prior,
            declined: sum.declined + next.declined,
            doubtful: sum.doubtful + next.doubtful,
            sent: sum.sent + next.sent,
            unbound: sum.unbound + next.unbound,
            added: sum.added + next.added,
            unpriced: sum.unpriced + next.unpriced,
            is_included: sum.is_included || next.is_included,
            shares_cost: sum.shares_cost || next.shares_cost,
        })
    }
}

/// One earlier plan's ruling.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Its `paid` and `asked` are of the whole claim. Its other amounts are beside those of the lines.
    pub own: Figures,
    /// One for each line of the claim. That of a line on which it has not ruled is empty.
    pub lines: Vec<Figures>,
    /// The places of lines that it has priced as one.
    pub joined: Vec<(usize, usize)>,
    /// Whether it contradicts itself in a way that only its format shows.
    pub is_contradictory: bool,
}

/// The places of a claim's `lines`, each with those that it is `joined` to.
pub fn bundles(lines: usize, joined: impl IntoIterator<Item = (usize, usize)>) -> Vec<Vec<usize>> {
    let mut all = Vec::from_iter((0..lines).map(|place| vec![place]));
    let mut bundle_at = Vec::from_iter(0..lines);
    for (one, other) in joined {
        let mut pair = [bundle_at[one], bundle_at[other]];
        pair.sort_by_key(|bundle| all[*bundle].len());
        if pair[0] != pair[1] {
            let moved = std::mem::take(&mut all[pair[0]]);
            moved.iter().for_each(|place| bundle_at[*place] = pair[1]);
            all[pair[1]].extend(moved);
        }
    }
    all.retain(|places| !places.is_empty());
    all.iter_mut().for_each(|places| places.sort_unstable());
    all
}
