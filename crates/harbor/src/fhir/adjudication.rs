//! What one list of a ClaimResponse's amounts says, in the terms of X12's adjustments.

use ledgerline_x12::Figures;
use serde::Deserialize;

use super::resource::{Concept, Money, cents};

/// X12's groups. Their system has several spellings, and no other has these codes.
const GROUPS: [&str; 5] = ["PR", "CO", "OA", "PI", "CR"];

/// The categories of cost sharing, each with X12's reason for it.
const COST_SHARING: [(&str, &str); 3] = [("deductible", "1"), ("coinsurance", "2"), ("copay", "3")];

/// The categories that are totals by nature, so that a second in one list is no part of a sum.
const TOTALS: [&str; 3] = ["benefit", "eligible", "memberliability"];

/// The other categories whose amounts are known to be no part of what is eligible and unpaid, or are counted.
const KNOWN: [&str; 9] = [
    "submitted",
    "tax",
    "noncovered",
    "discount",
    "adjustment",
    "paidbypatient",
    "paidtopatient",
    "paidtoprovider",
    "priorpayerpaid",
];

#[derive(Clone, Debug, Deserialize)]
pub(super) struct Adjudication {
    category: Concept,
    reason: Option<Concept>,
    pub amount: Option<Money>,
}

pub(super) fn signed_cents(money: &Money) -> Option<i64> {
    cents(money.value.abs()).map(|size| i64::from(size) * money.value.signum() as i64)
}

impl Adjudication {
    fn cents(&self) -> Option<i64> {
        signed_cents(self.amount.as_ref()?)
    }

    fn group(&self) -> Option<&'static str> {
        GROUPS.into_iter().find(|group| self.category.has(group))
    }

    /// A payer's own code says nothing.
    fn reason(&self) -> &str {
        let is_x12s = |system: Option<&str>| {
            system.is_none_or(|it| it.contains("x12.org") || it.contains("wpc-edi.com"))
        };
        self.reason
            .as_ref()
            .and_then(|it| it.code_where(is_x12s))
            .unwrap_or_default()
            .trim_start_matches('0')
    }

    fn is_adjustment(&self) -> bool {
        self.group().is_some_and(|group| group != "PR") || self.category.has("discount")
    }

    /// Whether it gives a reason for not paying, and does not say how much that is for.
    fn may_deny(&self) -> bool {
        let is_counted = self.group().is_some() && self.cents().is_some_and(|it| it != 0);
        let has_reason = self.reason.is_some() && !["1", "2", "3", "45"].contains(&self.reason());
        let is_denial =
            self.category.has("denialreason") || (self.is_adjustment() && self.amount.is_none());
        !is_counted && (has_reason || is_denial)
    }

    fn is_known(&self) -> bool {
        let codes =
            COST_SHARING.iter().map(|(code, _)| code).chain(&TOTALS).chain(&KNOWN).chain(&GROUPS);
        self.cents().unwrap_or(0) == 0 || codes.into_iter().any(|code| self.category.has(code))
    }
}

/// What a response says of an item, or of the whole Claim.
#[derive(Default)]
pub(super) struct Said {
    pub figures: Figures,
    pub benefit: Option<i64>,
    /// Whether it names the patient's share, and whether as one sum.
    pub is_named: bool,
    pub is_total: bool,
    pub is_contradictory: bool,
    /// Whether it may deny something, so that what is eligible and unpaid need not be the patient's.
    pub may_deny: bool,
    /// What it denies or does not cover, of what may be eligible.
    pub refused: i64,
    pub liability: Option<i64>,
}

/// The entries of the lists that rule on one thing.
struct Entries<'a>(Vec<&'a Adjudication>);

impl Entries<'_> {
    fn sum(&self, is_wanted: impl Fn(&Adjudication) -> bool) -> Option<i64> {
        self.0
            .iter()
            .filter(|it| is_wanted(it))
            .filter_map(|it| it.cents())
            .reduce(|sum, next| sum + next)
    }

    fn of(&self, code: &str) -> Option<i64> {
        self.sum(|it| it.category.has(code))
    }

    /// What X12's groups and a `discount` say. One amount may be given as both.
    fn adjustments(&self) -> Figures {
        let grouped = self
            .0
            .iter()
            .filter_map(|it| Some(Figures::of_adjustment(it.group()?, it.reason(), it.cents()?)));
        let grouped: Figures = grouped.sum();
        let discount = self.of("discount").unwrap_or(0) - (grouped.adjusted + grouped.added);
        Figures { adjusted: grouped.adjusted + discount.max(0), ..grouped }
    }

    /// The parts of the patient's share: the group `PR`, and the cost sharing that it does not repeat.
    fn parts(&self, in_group: Option<i64>) -> Option<i64> {
        let unrepeated = |(code, reason): (&str, &str)| {
            let repeated = self.sum(|it| it.group() == Some("PR") && it.reason() == reason);
            Some((self.of(code)? - repeated.unwrap_or(0)).max(0))
        };
        let beside = COST_SHARING.into_iter().filter_map(unrepeated).reduce(|sum, next| sum + next);
        // An entry that gives no reason may be any of them.
        let unreasoned = self.sum(|it| it.group() == Some("PR") && it.reason().is_empty());
        let beside = beside.map(|it| (it - unreasoned.unwrap_or(0)).max(0));
        in_group.into_iter().chain(beside).reduce(|sum, next| sum + next)
    }
}

/// What the rest of a response adds to a list that is of the whole Claim.
#[derive(Clone, Copy, Default)]
pub(super) struct Whole {
    pub paid: Option<i64>,
    pub adjusted: i64,
    pub has_items: bool,
}

impl Entries<'_> {
    fn has(&self, code: &str) -> bool {
        self.0.iter().any(|it| it.category.has(code))
    }

    fn benefit(&self) -> Option<i64> {
        let paid_out =
            self.sum(|it| it.category.has("paidtopatient") || it.category.has("paidtoprovider"));
        self.of("benefit").max(paid_out)
    }

    /// All but the patient's share, of which this has only the group `PR`.
    fn figures(&self, charge: i64, paid: i64) -> Figures {
        let mut figures = Figures { paid, ..self.adjustments() };
        // What it has paid the patient may be in its benefit as well.
        let excess = paid + figures.adjusted + figures.share.unwrap_or(0) - charge;
        let twice = excess.min(figures.sent).min(paid).max(0);
        (figures.adjusted, figures.sent) = (figures.adjusted - twice, figures.sent - twice);
        // A denial may give its reason, and no amount.
        let declines =
            |it: &&Adjudication| Figures::of_adjustment("OA", it.reason(), 1).declined > 0;
        let amounts =
            self.sum(|it| !it.category.has("submitted") && !it.category.has("noncovered"));
        if amounts == Some(0) && figures.share.is_none() && self.0.iter().any(declines) {
            (figures.adjusted, figures.declined) = (charge, charge);
        }
        figures
    }

    /// The share that they name, if that is all of it. `rest` is what is neither paid nor adjusted.
    fn named(&self, in_group: Option<i64>, rest: i64) -> Option<i64> {
        let Some(share) = self.of("memberliability").or(in_group.and(self.parts(in_group))) else {
            // A rate stands for a coinsurance that is not named.
            let lacks_some =
                self.has("eligpercent") && self.has("eligible") && !self.has("coinsurance");
            return self.parts(None).filter(|_| !lacks_some);
        };
        // The hospital is to collect from the patient what the plan has sent them, but no other plan owes that.
        let sharing = self.parts(None).unwrap_or(0);
        let sent = self.of("paidtopatient").filter(|sent| share >= sent + sharing && share != rest);
        Some(share - sent.unwrap_or(0))
    }

    /// What is eligible and is not `paid`, less the part of what is `adjusted` that can be in that.
    fn inferred(&self, charge: i64, paid: i64, adjusted: i64) -> Option<i64> {
        // Where nothing is eligible, an adjustment says whose the charge is.
        let eligible = self.of("eligible").filter(|it| *it > 0 || adjusted == 0)?;
        (self.0.iter().all(|it| it.is_known()) && !self.may_deny(charge, paid)).then_some(())?;
        let denied = self.denied();
        let outside = Some(charge - eligible).filter(|it| (0..=adjusted - denied).contains(it));
        Some((eligible - paid - (adjusted - outside.unwrap_or(0)).max(0)).max(0))
    }

    /// What is adjusted for another reason than its price, or than an earlier plan's payment.
    fn denied(&self) -> i64 {
        self.sum(|it| it.is_adjustment() && !["", "23", "45"].contains(&it.reason()))
            .unwrap_or(0)
            .max(0)
    }

    /// What is denied or not covered, unless that is just the part of the `charge` that is not eligible.
    fn refused(&self, charge: i64) -> i64 {
        let sequestered = self.sum(|it| it.is_adjustment() && it.reason() == "253");
        let refused =
            (self.denied() - sequestered.unwrap_or(0)).max(self.of("noncovered").unwrap_or(0));
        if self.of("eligible") == Some(charge - refused) { 0 } else { refused }
    }

    /// Whether what is eligible and is not `paid` may have been denied, and so need not be the patient's.
    fn may_deny(&self, charge: i64, paid: i64) -> bool {
        let (noncovered, eligible) =
            (self.of("noncovered").unwrap_or(0), self.of("eligible").unwrap_or(charge));
        self.0.iter().any(|it| it.may_deny())
            || (noncovered > 0 && noncovered + eligible > charge)
            || (paid == 0 && noncovered + self.denied() > 0)
    }
}

impl Said {
    pub fn of_item(lists: &[&[Adjudication]], charge: i64) -> Said {
        Said::new(lists, charge, Whole::default())
    }

    pub fn is_inferred(&self) -> bool {
        !self.is_named && self.figures.share > Some(0)
    }

    pub fn is_silent(&self) -> bool {
        [self.figures.paid, self.figures.adjusted, self.figures.share.unwrap_or(0)] == [0; 3]
    }

    pub fn new(lists: &[&[Adjudication]], charge: i64, whole: Whole) -> Said {
        let entries = Entries(lists.iter().copied().flatten().collect());
        let (benefit, eligible) = (entries.benefit(), entries.of("eligible").filter(|it| *it > 0));
        let paid = benefit.or(whole.paid);
        let mut figures = entries.figures(charge, paid.unwrap_or(0));
        let prior = entries.of("priorpayerpaid").filter(|_| figures.prior == 0).unwrap_or(0);
        let (liability, parts) = (entries.of("memberliability"), entries.parts(figures.share));
        let is_total = liability.or(figures.share).is_some();
        let named = entries.named(figures.share, charge - figures.paid - figures.adjusted - prior);
        let adjusted = figures.adjusted.max(whole.adjusted);
        figures.share =
            named.or_else(|| entries.inferred(charge, paid? + prior, adjusted)).or(parts);

        // A `memberliability` may take in what no contract makes the hospital write off.
        let excess = liability
            .and(named)
            .map_or(0, |it| it + figures.paid + figures.adjusted + prior - charge);
        let taken = excess.min(figures.unbound).max(0);
        (figures.adjusted, figures.unbound) = (figures.adjusted - taken, figures.unbound - taken);

        // Its rate may be above the charge, though no adjustment says so.
        let share = figures.share.unwrap_or(0);
        let is_bare = !whole.has_items && entries.sum(|it| it.is_adjustment()).is_none();
        let is_rate = is_bare && (!is_total || figures.paid > charge);
        let rate = eligible.or(is_rate.then_some(figures.paid + share + prior));
        let raised = rate.filter(|_| figures.added == 0).map_or(0, |rate| (rate - charge).max(0));
        figures.adjusted += prior - raised;
        (figures.prior, figures.added) = (figures.prior + prior, figures.added + raised);
        let unpriced = |eligible: i64| {
            charge - figures.adjusted - eligible.max(figures.paid + share + prior) + prior
        };
        figures.unpriced = eligible.map_or(0, unpriced).max(0);
        figures.shares_cost |= COST_SHARING.iter().any(|(code, _)| entries.of(code) > Some(0));
        figures.is_included |= benefit == Some(0) && share == 0 && figures.adjusted == 0;

        let may_deny = entries.may_deny(charge, figures.paid);
        let is_twice = |list: &&[Adjudication]| {
            let count = |code| {
                list.iter().filter(|it| it.amount.is_some() && it.category.has(code)).count()
            };
            TOTALS.into_iter().any(|code| count(code) > 1)
        };
        let is_contradictory = lists.iter().any(is_twice)
            || (liability.is_some() && liability < parts)
            || (lists.len() == 1 && entries.of("submitted") > Some(charge));
        Said {
            figures,
            benefit,
            is_named: named.is_some(),
            is_total,
            is_contradictory,
            may_deny,
            refused: entries.refused(charge),
            liability: liability.and(named),
        }
    }
}
