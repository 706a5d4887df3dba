//! What one list of a ClaimResponse's amounts says, as [`Figures`].
//!
//! An entry has one category. An amount that is given both by a category and by X12's group counts once. The patient's
//! share is only what the list names, since what is eligible and unpaid may as well have been denied.

use ledgerline_x12::Kind::*;
use ledgerline_x12::{Effect, Figures, Kind, Remark};
use serde::Deserialize;

use super::elements::{Concept, Money};
use super::names::OUR_ADJUDICATION;

/// An entry has the first of these that any of its codings has, in any system. Those after `noncovered` are inert.
const CATEGORIES: &str = "paidtopatient paidtoprovider benefit eligible eligpercent submitted \
    CO OA PI CR deductible unallocdeduct coinsurance copay memberliability PR discount priorpayerpaid \
    noncovered denialreason innetwork outofnetwork other drugcost tax \
    paidbypatient paidbypatientcash";

const NAMED: [(&str, Kind); 5] = [
    ("deductible", Deductible),
    ("unallocdeduct", Deductible),
    ("coinsurance", Coinsurance),
    ("copay", Copay),
    ("priorpayerpaid", Prior),
];

/// The categories that are totals by nature, so that a second in one list is no part of a sum.
const TOTALS: [&str; 3] = ["benefit", "eligible", "memberliability"];

/// How many cents a benefit may be from its percentage of what is eligible.
const ROUNDING: f64 = 2.0;

#[derive(Clone, Debug, Deserialize)]
pub(super) struct Adjudication {
    category: Concept,
    reason: Option<Concept>,
    pub amount: Option<Money>,
    value: Option<f64>,
}

impl Adjudication {
    fn category(&self) -> &'static str {
        CATEGORIES.split(' ').find(|code| self.category.has(code)).unwrap_or_default()
    }

    fn cents(&self) -> Option<i64> {
        self.amount.as_ref()?.signed_cents()
    }

    /// X12's code, which some write after its group. A payer's own code says nothing.
    fn reason(&self) -> &str {
        let is_x12s = |it: &str| ["x12", "X12", "wpc-edi.com"].iter().any(|name| it.contains(name));
        let code = self.reason.as_ref().and_then(|it| it.code_where(|it| it.is_none_or(is_x12s)));
        code.unwrap_or_default()
            .trim_start_matches(self.category())
            .trim_start_matches(['-', ' ', '0'])
    }

    /// Of an amount whose category is not known, or that is the patient's for a reason that is not.
    pub fn remark(&self) -> Option<Remark> {
        let name = match (self.category(), self.reason()) {
            // Our own responses give that amount by its group too.
            _ if self.category.code_where(|it| it == Some(OUR_ADJUDICATION)).is_some() => {
                return None;
            }
            ("", _) => format!("category `{}`", self.category.code_where(|_| true).unwrap_or("")),
            ("PR", "") => format!("reason `{}`", self.reason.as_ref()?.code_where(|_| true)?),
            _ => return None,
        };
        (self.cents()? != 0)
            .then(|| Remark::new(&format!("an earlier plan's {name}"), Effect::Doubt))
    }
}

/// The lists that rule on one thing.
#[derive(Clone, Copy)]
pub(super) struct Lists<'a>(pub &'a [&'a [Adjudication]]);

/// What a response says of an item, or of the whole Claim.
#[derive(Clone, Copy, Default)]
pub(super) struct Said {
    pub figures: Figures,
    pub has_benefit: bool,
    /// The patient's share as one sum, by a `memberliability` or by a `PR` with no reason.
    pub is_whole_share: bool,
    pub liability: Option<i64>,
    /// What is eligible, and as much of that as no earlier plan has paid.
    pub price: Option<[i64; 2]>,
    /// Whether it has any adjustment but the patient's. If not, a payment above the charge shows a higher rate.
    pub is_itemised: bool,
    pub is_contradictory: bool,
}

impl Lists<'_> {
    fn entries(&self) -> impl Iterator<Item = &Adjudication> {
        self.0.iter().copied().flatten()
    }

    pub fn of(&self, category: &str) -> Option<i64> {
        let found = self.entries().filter(|it| it.category() == category);
        found.filter_map(Adjudication::cents).reduce(|sum, next| sum + next)
    }

    pub fn benefit(&self) -> Option<i64> {
        // That nothing went to the patient does not say what went to the hospital.
        let parts = [self.of("paidtopatient").filter(|it| *it != 0), self.of("paidtoprovider")];
        self.of("benefit").max(parts.into_iter().flatten().reduce(|sum, next| sum + next))
    }

    /// FHIR's own categories give a coinsurance only as the `eligpercent` that the plan pays after the `others`, which
    /// counts if the benefit is just that.
    fn by_percent(&self, others: i64) -> Option<i64> {
        let percent = self.entries().find(|it| it.category() == "eligpercent")?.value?;
        let (shared, benefit) = (self.of("eligible")? - others, self.benefit()?);
        // HL7's own examples write 80% both as 80 and as 0.8.
        let rate = if percent > 1.0 { percent / 100.0 } else { percent };
        let error = shared as f64 * rate - benefit as f64;
        (benefit > 0 && error.abs() <= ROUNDING).then_some((shared - benefit).max(0))
    }

    /// What X12's groups say, and what they and the categories say together.
    fn figures(&self) -> [Figures; 2] {
        let all = self.entries().filter_map(|it| Some((it.category(), it.reason(), it.cents()?)));
        let grouped = Figures::of_adjustments(all.filter(|(category, ..)| category.len() == 2));
        let mut figures = grouped;
        for (cents, kind) in NAMED.into_iter().filter_map(|(it, kind)| Some((self.of(it)?, kind))) {
            figures[kind] = figures[kind].max(cents);
            figures.states_share |= kind != Prior;
        }
        let is_named = figures[Coinsurance] != 0 || self.of("coinsurance").is_some();
        if let Some(cents) = self.by_percent(figures.cost_sharing()).filter(|_| !is_named) {
            (figures[Coinsurance], figures.states_share) = (cents, true);
        }
        // A `PR` with no reason may be any kind of share, and a discount either kind of write-off.
        figures[Unnamed] -= (figures.share() - grouped.share()).min(grouped[Unnamed].max(0));
        let discount = self.of("discount").unwrap_or(0) - figures[Unbound];
        figures[WrittenOff] = figures[WrittenOff].max(discount);
        [grouped, figures]
    }

    /// Of a `charge`, where the plan has `sent` so much to the patient in all. A list with no benefit has what was `paid`.
    pub fn read(&self, charge: i64, paid: i64, sent: i64) -> Said {
        let ([grouped, mut figures], benefit) = (self.figures(), self.benefit());
        let (liability, eligible) = (self.of("memberliability"), self.of("eligible"));
        let is_below_parts = liability.is_some_and(|it| it < figures.share());
        figures[Paid] = benefit.unwrap_or(paid);
        figures[Unnamed] += liability.map_or(0, |it| (it - figures.gross_share()).max(0));
        figures.states_share |= liability.is_some();

        // A denial may give its reason, and no amount.
        let declines = self.entries().any(|it| Kind::of("OA", it.reason(), 0) == Declined);
        if declines
            && benefit == Some(0)
            && figures.adjusted() == 0
            && !figures.states_share
            && eligible <= Some(0)
        {
            figures[Declined] = charge;
        }
        // The hospital is to collect what the patient has been sent, but no other plan owes that.
        let (share, gone) = (figures.share(), benefit.unwrap_or(sent));
        let elsewhere = sent.min(gone - self.of("paidtoprovider").unwrap_or(0));
        let sent = self.of("paidtopatient").unwrap_or(elsewhere).max(figures[Sent]);
        let balances = share == figures.rest_of(charge);
        let is_apart = eligible != Some(share) && (balances || eligible == Some(share + gone));
        figures[Unnamed] -= if is_apart || figures[Unnamed] < sent { 0 } else { sent };
        figures.is_included |= benefit == Some(0) && [share, figures.adjusted()] == [0; 2];

        // What is not covered adds nothing to a share, but says what a part of it is for.
        let uncovered =
            (self.of("noncovered").unwrap_or(0) - figures[Owed]).min(figures[Unnamed]).max(0);
        (figures[Owed], figures[Unnamed]) =
            (figures[Owed] + uncovered, figures[Unnamed] - uncovered);

        let is_twice = |list: &&[Adjudication]| {
            let given = || list.iter().filter(|it| it.amount.is_some());
            TOTALS.into_iter().any(|code| given().filter(|it| it.category() == code).count() > 1)
        };
        let priced =
            figures.cost_sharing() + benefit.unwrap_or(0) - figures[Added] - figures[Prepaid];
        let is_above = figures.cost_sharing() > 0 && eligible.is_some_and(|it| priced > it);
        Said {
            figures,
            has_benefit: benefit.is_some(),
            is_whole_share: liability.is_some()
                || self.entries().any(|it| (it.category(), it.reason()) == ("PR", "")),
            is_itemised: ["CO", "OA", "PI", "CR", "discount"]
                .iter()
                .any(|it| self.of(it).is_some()),
            liability: liability.map(|_| figures.share()),
            price: eligible
                .filter(|it| *it > 0)
                .map(|it| [it, it - figures[Prior] + grouped[Prior]]),
            is_contradictory: is_below_parts
                || (is_above && !balances)
                || self.0.iter().any(is_twice)
                || (self.0.len() == 1 && self.of("submitted") > Some(charge)),
        }
    }
}

impl Said {
    /// Its figures, with what an 837 would give as adjustments between the `charge` and the plan's price.
    pub fn priced(&self, charge: i64) -> Figures {
        let mut figures = self.figures;
        // A `memberliability` may take in what is unbound, as an `AMT*EAF` does.
        let excess = figures.share() - figures.rest_of(charge);
        if self.liability == Some(figures.share()) && (1..=figures[Unbound]).contains(&excess) {
            figures.asked = Some(figures.share());
            figures[Unnamed] -= excess;
        }
        let due = figures[Paid] + figures.share();
        let unstated =
            (figures[Paid] > charge && !self.is_itemised).then_some(due + figures[Prior]);
        if let Some(rate) = self.price.map(|it| it[0]).or(unstated).filter(|_| figures[Added] == 0)
        {
            figures[Added] = (rate - charge).max(0);
        }
        let unpriced =
            self.price.map_or(0, |[_, price]| charge - figures.adjusted() - price.max(due));
        figures[Unpriced] = figures[Unpriced].max(unpriced).max(0);
        figures
    }
}
