//! What one list of a ClaimResponse's amounts says, in the terms of X12's adjustments.
//!
//! The patient's share is only what the list names. What is eligible and unpaid may as well have been denied.

use ledgerline_x12::Figures;
use serde::Deserialize;

use super::resource::{Concept, Money, cents};

/// X12's groups. Their system has several spellings, and no other has these codes.
const GROUPS: [&str; 5] = ["PR", "CO", "OA", "PI", "CR"];

/// A kind of cost sharing: FHIR's categories for it, and X12's reasons.
type Kind = (&'static [&'static str], &'static [&'static str]);

const DEDUCTIBLE: Kind = (&["deductible", "unallocdeduct"], &["1", "66", "247"]);
const COINSURANCE: Kind = (&["coinsurance"], &["2", "248"]);
const COPAY: Kind = (&["copay"], &["3", "241"]);

const SPENDING_ACCOUNT: &str = "187";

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
}

/// What a response says of an item, or of the whole Claim.
#[derive(Default)]
pub(super) struct Said {
    pub figures: Figures,
    pub benefit: Option<i64>,
    /// Whether it names the patient's share as one sum, or takes something off that.
    pub is_total: bool,
    pub is_contradictory: bool,
    pub liability: Option<i64>,
    /// Its deductible, its coinsurance, its copay, and what is the patient's for another reason.
    pub kinds: [i64; 4],
    /// What the parts of its share come to, if the patient's spending account has paid some.
    pub after_account: Option<i64>,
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

    /// What X12's groups and a `discount` say. One write-off may be given as both.
    fn adjustments(&self) -> Figures {
        let grouped = self.0.iter().filter_map(|it| Some((it.group()?, it.reason(), it.cents()?)));
        let grouped = Figures::of_adjustments(grouped);
        let Figures { adjusted, added, prior, declined, doubtful, sent, .. } = grouped;
        let written_off = adjusted + added - prior - declined - doubtful - sent;
        let discount = self.of("discount").unwrap_or(0) - written_off;
        Figures { adjusted: grouped.adjusted + discount.max(0), ..grouped }
    }

    /// The amount of one kind of cost sharing, which its category and the group `PR` may both give.
    fn sharing(&self, (categories, reasons): Kind) -> Option<i64> {
        categories.iter().filter_map(|code| self.of(code)).max().max(self.owed_for(reasons))
    }

    /// FHIR's own categories give a coinsurance only as the `eligpercent` that the plan pays after the `others`, which
    /// counts if the benefit is just that.
    fn by_percent(&self, others: i64) -> Option<i64> {
        let percent = self.0.iter().find(|it| it.category.has("eligpercent"))?.value?;
        let (shared, benefit) = (self.of("eligible")? - others, self.of("benefit")?);
        // HL7's own examples write 80% both as 80 and as 0.8.
        let rate = if percent > 1.0 { percent / 100.0 } else { percent };
        let error = shared as f64 * rate - benefit as f64;
        (benefit > 0 && error.abs() <= ROUNDING).then_some((shared - benefit).max(0))
    }

    /// What the group `PR` has for these `reasons`. One that is not given is empty.
    fn owed_for(&self, reasons: &[&str]) -> Option<i64> {
        self.sum(|it| it.group() == Some("PR") && reasons.contains(&it.reason()))
    }

    fn unreasoned(&self) -> i64 {
        self.owed_for(&[""]).unwrap_or(0)
    }

    /// The deductible, the coinsurance and the copay.
    fn kinds(&self) -> [Option<i64>; 3] {
        let (deductible, copay) = (self.sharing(DEDUCTIBLE), self.sharing(COPAY));
        let others = deductible.unwrap_or(0) + copay.unwrap_or(0);
        [deductible, self.sharing(COINSURANCE).or_else(|| self.by_percent(others)), copay]
    }

    fn cost_sharing(&self) -> Option<i64> {
        self.kinds().into_iter().flatten().reduce(|sum, next| sum + next)
    }

    /// The parts of the patient's share: the group `PR`, and the cost sharing that it does not repeat.
    fn parts(&self, in_group: Option<i64>) -> Option<i64> {
        let repeated: i64 =
            [DEDUCTIBLE, COINSURANCE, COPAY].iter().filter_map(|it| self.owed_for(it.1)).sum();
        // An entry that gives no reason may be any of them.
        let beside = self.cost_sharing().map(|it| (it - repeated - self.unreasoned()).max(0));
        in_group.into_iter().chain(beside).reduce(|sum, next| sum + next)
    }

    fn benefit(&self) -> Option<i64> {
        // That nothing went to the patient does not say what went to the hospital.
        let is_sent = |it: &Adjudication| it.category.has("paidtopatient") && it.cents() != Some(0);
        self.of("benefit").max(self.sum(|it| is_sent(it) || it.category.has("paidtoprovider")))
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
            |it: &&Adjudication| Figures::of_adjustments([("OA", it.reason(), 1)]).declined > 0;
        let amounts =
            self.sum(|it| !it.category.has("submitted") && !it.category.has("noncovered"));
        if amounts == Some(0) && figures.share.is_none() && self.0.iter().any(declines) {
            (figures.adjusted, figures.declined) = (charge, charge);
        }
        figures
    }

    /// What the plan has sent the patient, of the share that they name. The hospital is to collect that, but no other plan
    /// owes it. A share that balances beside the payment has none of it.
    fn sent_of(&self, share: i64, rest: i64, figures: &Figures, beside: Beside) -> i64 {
        let (paid, eligible) = (self.benefit().unwrap_or(beside.sent), self.of("eligible"));
        let elsewhere = beside.sent.min(paid - self.of("paidtoprovider").unwrap_or(0));
        let sent = self.of("paidtopatient").unwrap_or(elsewhere).max(figures.sent).max(0);
        let balances = eligible != Some(share) && (share == rest || eligible == Some(share + paid));
        let itemised = self.parts(figures.share).unwrap_or(0) - self.unreasoned();
        if balances || share < sent + itemised { 0 } else { sent }
    }
}

/// What the rest of a response adds to one of its lists.
#[derive(Clone, Copy, Default)]
pub(super) struct Beside {
    /// What the plan has paid to the patient in all.
    pub sent: i64,
    /// For a list of the whole Claim: what was paid in all, and whether any item has a benefit.
    pub paid: i64,
    pub has_items: bool,
}

impl Said {
    pub fn is_silent(&self) -> bool {
        [self.figures.paid, self.figures.adjusted, self.figures.share.unwrap_or(0)] == [0; 3]
    }

    pub fn new(lists: &[&[Adjudication]], charge: i64, beside: Beside) -> Said {
        let entries = Entries(lists.iter().copied().flatten().collect());
        let (benefit, eligible) = (entries.benefit(), entries.of("eligible").filter(|it| *it > 0));
        let mut figures = entries.figures(charge, benefit.unwrap_or(beside.paid));
        let prior = entries.of("priorpayerpaid").filter(|_| figures.prior == 0).unwrap_or(0);
        let (liability, parts) = (entries.of("memberliability"), entries.parts(figures.share));
        let names_a_share = liability.or(figures.share).is_some();
        let rest = charge - figures.paid - figures.adjusted - prior;
        figures.share =
            liability.or(parts).map(|it| it - entries.sent_of(it, rest, &figures, beside));
        let share = figures.share.unwrap_or(0);

        let is_twice = |list: &&[Adjudication]| {
            let count = |code| {
                list.iter().filter(|it| it.amount.is_some() && it.category.has(code)).count()
            };
            TOTALS.into_iter().any(|code| count(code) > 1)
        };
        // The benefit and the cost sharing are parts of what is eligible.
        let priced = entries.cost_sharing().map(|it| it + entries.of("benefit").unwrap_or(0));
        let is_above = entries.of("eligible").is_some_and(|it| priced > Some(it + figures.added));
        let is_contradictory = lists.iter().any(is_twice)
            || (is_above && share != rest)
            || (liability.is_some() && liability < parts)
            || (lists.len() == 1 && entries.of("submitted") > Some(charge));

        // A `memberliability` may take in what no contract makes the hospital write off.
        let taken = liability.map_or(0, |_| (share - rest).min(figures.unbound).max(0));
        (figures.adjusted, figures.unbound) = (figures.adjusted - taken, figures.unbound - taken);

        // Its rate may be above the charge, though no adjustment says so.
        let is_bare = !beside.has_items && entries.sum(|it| it.is_adjustment()).is_none();
        let is_rate = is_bare && (!names_a_share || figures.paid > charge);
        let rate = eligible.or(is_rate.then_some(figures.paid + share + prior));
        let raised = rate.filter(|_| figures.added == 0).map_or(0, |rate| (rate - charge).max(0));
        figures.adjusted += prior - raised;
        (figures.prior, figures.added) = (figures.prior + prior, figures.added + raised);
        let unpriced = |eligible: i64| {
            charge - figures.adjusted - eligible.max(figures.paid + share + prior) + prior
        };
        figures.unpriced = eligible.map_or(0, unpriced).max(0);
        figures.shares_cost |= entries.cost_sharing() > Some(0);
        figures.is_included |= benefit == Some(0) && share == 0 && figures.adjusted == 0;
        let liability = liability.and(figures.share);
        let [deductible, coinsurance, copay] = entries.kinds().map(|cents| cents.unwrap_or(0));
        let other = share - deductible - coinsurance - copay;
        let is_total =
            liability.or(entries.owed_for(&[""])).is_some() || (names_a_share && other < 0);
        let kinds = [deductible, coinsurance, copay, if is_total { 0 } else { other.max(0) }];
        let is_prepaid = entries.sum(|it| it.reason() == SPENDING_ACCOUNT).is_some_and(|it| it < 0);
        let after_account = parts.filter(|_| is_prepaid);
        Said { figures, benefit, is_total, is_contradictory, liability, kinds, after_account }
    }
}

/// What the plan has paid to the patient, by these entries.
pub(super) fn paid_to_patient<'a>(entries: impl IntoIterator<Item = &'a Adjudication>) -> i64 {
    Entries(Vec::from_iter(entries)).of("paidtopatient").unwrap_or(0)
}
