//! What the patient's earlier plans have left of a Claim, by the ClaimResponses that it contains.
//!
//! A response may leave figures out, but a Claim is refused if they conflict, or if one that counts is not understood.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_x12::{Left, LeftOfLine, NOT_ITS_OWN, Remainder, bundles};
use serde::Deserialize;
use serde_json::Value;

use super::Flaw;
use super::bill::value_in;
use super::resource::{Concept, Money, Reference, Resource, cents};
use super::response::{GROUPS, REASONS};
use crate::Cents;

/// As many as X12 has places for. The insurer looks for the response of each, whenever it reads the claim.
pub(super) const PLANS: usize = 11;

/// The categories that are totals by nature, so that a second in one list is no part of a sum.
const TOTALS: [&str; 3] = ["benefit", "eligible", "memberliability"];

/// The categories that are understood wherever they are, beside the patient's share and write-offs.
const PLAIN: [&str; 5] = ["submitted", "eligible", "benefit", "tax", "paidbypatient"];

/// X12's reasons for what has been paid already, by an earlier plan or to the patient.
const PAID_ALREADY: [&str; 2] = ["23", "100"];

const TWO_SHARES: &str = "gives figures that disagree about the patient's share";

const NOT_ALL_ITS_OWN: &str = "says that an amount is not its plan's to cover: give that in the group `PR` \
    if the patient owes it, or else as a `discount`";

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Insurance {
    sequence: Option<usize>,
    focal: Option<bool>,
    claim_response: Option<Reference>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Response {
    status: Option<String>,
    #[serde(rename = "use")]
    purpose: Option<String>,
    outcome: Option<String>,
    #[serde(default)]
    item: Vec<Item<u16>>,
    /// The lines that the plan has ruled on in place of those that were billed, or beside them.
    #[serde(default)]
    add_item: Vec<Item<Vec<u16>>>,
    #[serde(default)]
    adjudication: Vec<Adjudication>,
    #[serde(default)]
    total: Vec<Adjudication>,
    payment: Option<Payment>,
    /// Whether its plan comes after the focal one.
    #[serde(skip)]
    is_later: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Item<Sequence> {
    #[serde(default)]
    item_sequence: Sequence,
    #[serde(default)]
    adjudication: Vec<Adjudication>,
    #[serde(default)]
    detail: Vec<Detail>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Detail {
    #[serde(default)]
    adjudication: Vec<Adjudication>,
    #[serde(default)]
    sub_detail: Vec<Detail>,
}

#[derive(Deserialize)]
struct Adjudication {
    category: Concept,
    reason: Option<Concept>,
    amount: Option<Money>,
}

#[derive(Deserialize)]
struct Payment {
    #[serde(rename = "type")]
    kind: Option<Concept>,
    amount: Money,
    adjustment: Option<Money>,
}

/// An item of the Claim, or those that an `addItem` has bundled.
struct Line<'a> {
    places: Vec<usize>,
    charge: u64,
    /// The entries of each `item` and `addItem` that rules on it.
    rulings: Vec<&'a [Adjudication]>,
}

/// A response, with its items laid against the Claim's.
struct Report<'a> {
    response: &'a Response,
    lines: Vec<Line<'a>>,
}

/// Those of the earlier plans, in their order.
pub(super) fn responses(
    claim: &Resource,
    plans: &[Insurance],
    contained: &[Value],
) -> Result<Vec<Response>, Flaw> {
    let response = |(plan, is_later)| {
        let response = response_of(plan, contained).filter(|it| it.is_certain(claim));
        Ok(Response { is_later, ..response.ok_or(Flaw::Secondary)? })
    };
    earlier(plans)?.into_iter().map(response).collect()
}

/// `None` if the Claim is to the patient's first plan.
pub(super) fn remainder(
    claim: &Resource,
    responses: &[Response],
) -> Result<Option<Remainder>, Flaw> {
    let charges = claim.item.iter().map(|item| item.billed().map(u64::from));
    let charges = charges.collect::<Result<Vec<u64>, Flaw>>()?;
    let (mut unpaid, mut cents, mut shares) = (charges.iter().sum::<u64>(), None, Vec::new());
    for response in responses {
        let report = Report { response, lines: response.lines(claim, &charges)? };
        report.check(responses.len() == 1)?;
        let left = report.left()?;
        if report.only_passes_it_on() {
            cents = cents.or(Some(capped(unpaid)));
            continue;
        }
        unpaid = unpaid.saturating_sub(report.paid());
        // No later plan undoes its write-off, unless it has only turned the claim away.
        if report.paid() > 0 || left > 0 {
            unpaid = unpaid.min(left);
            shares.push(report.by_item(left));
        }
        let is_passed_over = response.is_later && report.paid() == 0 && left == 0;
        doubt(!is_passed_over && report.leaves_a_part_open(left), NOT_ALL_ITS_OWN)?;
        let most = if is_passed_over { cents.map_or(unpaid, u64::from) } else { left };
        cents = Some(capped(most.min(unpaid)));
    }
    cents.map(|cents| Remainder::after(cents, &shares).ok_or(Flaw::PaidOnItems)).transpose()
}

fn capped(cents: u64) -> Cents {
    cents.try_into().unwrap_or(Cents::MAX)
}

/// The plans that come before the focal one, or have ruled nonetheless, in their order. Each has whether it
/// comes later.
fn earlier(plans: &[Insurance]) -> Result<Vec<(&Insurance, bool)>, Flaw> {
    let mut plans =
        Vec::from_iter(plans.iter().zip(1..).map(|(it, at)| (it.sequence.unwrap_or(at), it)));
    plans.sort_by_key(|(sequence, _)| *sequence);
    let (is_alone, is_few) = (plans.len() == 1, plans.len() <= PLANS);
    let (focal, others): (Vec<_>, Vec<_>) =
        plans.into_iter().partition(|(_, plan)| plan.focal.unwrap_or(is_alone));
    let own = match focal[..] {
        [(_, plan)] if plan.claim_response.is_some() => return Err(Flaw::Focal),
        [(sequence, _)] if is_few => sequence,
        [] if others.is_empty() => 1,
        _ => return Err(Flaw::Focal),
    };
    let earlier = others.into_iter().filter(|(at, it)| *at <= own || it.claim_response.is_some());
    let earlier = Vec::from_iter(earlier.map(|(at, plan)| (plan, at > own)));
    let responses =
        earlier.iter().map(|(plan, _)| plan.claim_response.as_ref()?.reference.as_ref());
    let has_own = BTreeSet::from_iter(responses).len() == earlier.len();
    let before = earlier.iter().filter(|(_, is_later)| !is_later).count();
    if has_own && before + 1 >= own { Ok(earlier) } else { Err(Flaw::Secondary) }
}

fn response_of(plan: &Insurance, contained: &[Value]) -> Option<Response> {
    let id = plan.claim_response.as_ref()?.reference.as_ref()?.strip_prefix('#')?;
    let [found] = Vec::from_iter(contained.iter().filter(|it| it["id"] == id))[..] else {
        return None;
    };
    let is_plain = found["resourceType"] == "ClaimResponse" && !is_modified(found);
    Response::deserialize(found).ok().filter(|_| is_plain)
}

fn is_modified(value: &Value) -> bool {
    match value {
        Value::Array(values) => values.iter().any(is_modified),
        Value::Object(fields) => {
            fields.contains_key("modifierExtension") || fields.values().any(is_modified)
        }
        _ => false,
    }
}

/// Of the entries that have an amount and a category that `is_wanted`, if there are any.
fn sum(entries: &[Adjudication], is_wanted: impl Fn(&Concept) -> bool) -> Option<u64> {
    let wanted = entries.iter().filter(|entry| is_wanted(&entry.category));
    let amounts = wanted.filter_map(|entry| cents(entry.amount.as_ref()?.value));
    amounts.map(u64::from).reduce(|sum, next| sum + next)
}

/// Works out one amount from the entries of an item, or of a whole response, if they give it.
type Amount = fn(&[Adjudication]) -> Option<u64>;

fn benefit(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |category| category.has("benefit"))
}

fn eligible(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |category| category.has("eligible"))
}

/// What is in X12's group for the patient, or is called their liability.
fn stated(entries: &[Adjudication]) -> Option<u64> {
    in_patients_group(entries).or_else(|| member_liability(entries))
}

fn in_patients_group(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |category| category.code_in(GROUPS).as_deref() == Some("PR"))
}

fn in_other_groups(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |category| category.code_in(GROUPS).is_some_and(|group| group != "PR"))
}

fn member_liability(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |category| category.has("memberliability"))
}

/// That, or else what is eligible and is not the plan's to pay.
fn liability(entries: &[Adjudication]) -> Option<u64> {
    stated(entries).or_else(|| Some(eligible(entries)?.saturating_sub(benefit(entries)?)))
}

fn cost_sharing(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |it| ["deductible", "copay", "coinsurance"].iter().any(|code| it.has(code)))
}

/// The share that the entries name, so that none need be inferred. An `eligpercent` stands for a coinsurance.
fn named(entries: &[Adjudication]) -> Option<u64> {
    let has = |code| entries.iter().any(|it| it.category.has(code));
    stated(entries).or(cost_sharing(entries).filter(|_| has("coinsurance") || !has("eligpercent")))
}

fn patients_share(entries: &[Adjudication]) -> Option<u64> {
    liability(entries).or_else(|| cost_sharing(entries))
}

/// One amount may be given both as a discount and in one of X12's groups.
fn written_off(entries: &[Adjudication]) -> Option<u64> {
    in_other_groups(entries).max(sum(entries, |category| category.has("discount")))
}

/// As much of that as is for a reason that is [`NOT_ITS_OWN`], and so need not be a write-off.
fn declined(entries: &[Adjudication]) -> Option<u64> {
    of_some(entries.chunks(1).filter(|it| it[0].may_decline()), in_other_groups)
}

fn submitted(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |category| category.has("submitted"))
}

/// Of those that give it. An amount of 0 is often left out.
fn of_some<'a>(all: impl Iterator<Item = &'a [Adjudication]>, amount: Amount) -> Option<u64> {
    all.filter_map(amount).reduce(|sum, next| sum + next)
}

fn is_any(entries: &[Adjudication], amounts: &[Amount]) -> bool {
    amounts.iter().any(|amount| amount(entries) > Some(0))
}

/// Refuses a Claim if its earlier plan's response `is` so.
fn doubt(is: bool, what: &'static str) -> Result<(), Flaw> {
    if is { Err(Flaw::InDoubt(what)) } else { Ok(()) }
}

fn check_entries(entries: &[Adjudication]) -> Result<(), Flaw> {
    let count =
        |code| entries.iter().filter(|it| it.amount.is_some() && it.category.has(code)).count();
    doubt(TOTALS.into_iter().any(|code| count(code) > 1), "gives one amount twice")?;
    doubt(
        eligible(entries).is_some_and(|it| Some(it) < benefit(entries)),
        "pays more than is eligible",
    )?;
    let both = in_patients_group(entries).zip(member_liability(entries));
    let is_short = liability(entries).is_some_and(|it| Some(it) < cost_sharing(entries));
    doubt(is_short || both.is_some_and(|(one, other)| one != other), TWO_SHARES)?;
    doubt(entries.iter().any(Adjudication::is_paid_share), "gives a payment as the patient's share")
}

/// Whether none of the amounts can be a write-off or a payment that is not counted, if the plan has `paid` so much.
fn is_understood(entries: &[Adjudication], paid: u64) -> bool {
    let is_paid_out = |it: &Concept| it.has("paidtoprovider") || it.has("paidtopatient");
    let is_plain = |it: &Concept| {
        PLAIN.iter().any(|code| it.has(code))
            || is_paid_out(it)
            || (it.has("noncovered") && eligible(entries).is_some())
    };
    let is_known = |alone: &[Adjudication]| {
        sum(alone, |it| !is_plain(it)) <= Some(0) || is_any(alone, &[patients_share, written_off])
    };
    entries.chunks(1).all(is_known) && sum(entries, is_paid_out) <= benefit(entries).or(Some(paid))
}

impl Adjudication {
    /// Whether its reason has a code that is [`NOT_ITS_OWN`], in whatever system.
    fn may_decline(&self) -> bool {
        self.reason.as_ref().is_some_and(|it| NOT_ITS_OWN.iter().any(|code| it.has(code)))
    }

    /// Whether it can be part of a response that only says that the Claim is not its plan's to cover.
    fn only_declines(&self) -> bool {
        let is_standard =
            |name: String| NOT_ITS_OWN.contains(&value_in(REASONS, &name).unwrap_or(&name));
        let alone = std::slice::from_ref(self);
        sum(alone, |it| !it.has("submitted") && !it.has("noncovered")) <= Some(0)
            || (in_other_groups(alone).is_some()
                && self.reason.as_ref().is_none_or(|it| it.names().any(is_standard)))
    }

    fn is_paid_share(&self) -> bool {
        self.reason.as_ref().is_some_and(|it| PAID_ALREADY.iter().any(|code| it.has(code)))
            && in_patients_group(std::slice::from_ref(self)) > Some(0)
    }
}

impl Detail {
    fn bears_on_share(&self) -> bool {
        is_any(&self.adjudication, &[patients_share, written_off])
            || self.sub_detail.iter().any(Detail::bears_on_share)
    }
}

impl<Sequence> Item<Sequence> {
    fn leaves_share_to_details(&self) -> bool {
        patients_share(&self.adjudication).is_none()
            && self.detail.iter().any(Detail::bears_on_share)
    }
}

impl Payment {
    /// Whether its amount need not be what the plan pays for this claim.
    fn is_adjusted(&self) -> bool {
        self.kind.as_ref().is_some_and(|kind| kind.has("partial"))
            || self.adjustment.as_ref().is_some_and(|it| it.value != 0.0)
    }
}

impl Line<'_> {
    fn sum(&self, amount: Amount) -> Option<u64> {
        of_some(self.rulings.iter().copied(), amount)
    }

    fn explained(&self) -> u64 {
        self.sum(benefit).unwrap_or(0) + self.sum(written_off).unwrap_or(0)
    }

    /// What it has neither paid nor written off of its charge.
    fn unexplained(&self) -> u64 {
        self.charge.saturating_sub(self.explained())
    }

    /// What is `eligible` may still have the write-off in it.
    fn share(&self) -> Option<u64> {
        let most = self.sum(written_off).map_or(u64::MAX, |_| self.unexplained());
        self.sum(patients_share).map(|share| share.min(most))
    }

    fn accounted_for(&self) -> u64 {
        self.explained() + self.share().unwrap_or(0)
    }

    /// The most that it can leave.
    fn most(&self) -> u64 {
        let is_said = self.rulings.iter().all(|it| liability(it).is_some());
        self.share().filter(|_| is_said).unwrap_or(self.unexplained())
    }
}

impl Response {
    /// Whether it is a final ruling, in whole cents of the Claim's currency.
    fn is_certain(&self, claim: &Resource) -> bool {
        let is = |field: &Option<String>, code| field.as_deref().is_none_or(|it| it == code);
        let currency = claim.currencies().next();
        let is_exact = |money: &Money| {
            cents(money.value).is_some() && currency.is_none_or(|code| is(&money.currency, code))
        };
        is(&self.status, "active")
            && is(&self.purpose, "claim")
            && is(&self.outcome, "complete")
            && self.amounts().all(is_exact)
    }

    fn amounts(&self) -> impl Iterator<Item = &Money> {
        let amounts = self.lists().flatten().filter_map(|entry| entry.amount.as_ref());
        amounts.chain(self.payment.as_ref().map(|it| &it.amount))
    }

    pub fn currencies(&self) -> impl Iterator<Item = String> {
        self.amounts().filter_map(|money| money.currency.clone())
    }

    /// An `addItem` that names no item is in place of those of which nothing else is said.
    fn lines(&self, claim: &Resource, charges: &[u64]) -> Result<Vec<Line<'_>>, Flaw> {
        let places = BTreeMap::from_iter(claim.item.iter().map(|it| it.sequence.get()).zip(0..));
        let place_of = |sequence: &u16| places.get(sequence).copied().ok_or(Flaw::Secondary);
        let (mut rulings, mut joined) = (vec![Vec::new(); charges.len()], Vec::new());
        for Item { item_sequence, adjudication, .. } in &self.item {
            let place: usize = place_of(item_sequence)?;
            doubt(!rulings[place].is_empty(), "rules twice on one item")?;
            doubt(submitted(adjudication) > Some(charges[place]), "is for a larger charge")?;
            rulings[place].push(&adjudication[..]);
        }
        let (named, unnamed): (Vec<_>, Vec<_>) =
            self.add_item.iter().partition(|added| !added.item_sequence.is_empty());
        for added in named {
            let first = place_of(&added.item_sequence[0])?;
            for sequence in &added.item_sequence {
                joined.push((first, place_of(sequence)?));
            }
            rulings[first].push(&added.adjudication[..]);
        }
        let is_said = |entries: &&[_]| is_any(entries, &[benefit, patients_share, written_off]);
        let bundled = BTreeSet::from_iter(joined.iter().map(|(_, place)| *place));
        let is_idle =
            |place: &usize| !bundled.contains(place) && !rulings[*place].iter().any(is_said);
        let idle = Vec::from_iter((0..charges.len()).filter(is_idle));
        let mut unnamed = unnamed.iter().map(|added| &added.adjudication[..]).peekable();
        if let (Some(first), Some(_)) = (idle.first(), unnamed.peek()) {
            joined.extend(idle.iter().map(|place| (*first, *place)));
            rulings[*first].extend(&mut unnamed);
        }
        doubt(of_some(unnamed, patients_share) > Some(0), "leaves a share of what was not billed")?;
        let line = |places: Vec<usize>| Line {
            charge: places.iter().map(|place| charges[*place]).sum(),
            rulings: places.iter().flat_map(|place| &rulings[*place]).copied().collect(),
            places,
        };
        Ok(bundles(charges.len(), joined).into_iter().map(line).collect())
    }

    fn items(&self) -> impl Iterator<Item = &[Adjudication]> {
        let added = self.add_item.iter().map(|it| &it.adjudication[..]);
        self.item.iter().map(|it| &it.adjudication[..]).chain(added)
    }

    fn lists(&self) -> impl Iterator<Item = &[Adjudication]> {
        self.items().chain([&self.total[..], &self.adjudication[..]])
    }

    fn of_whole(&self, amount: Amount) -> Option<u64> {
        amount(&self.total).or_else(|| amount(&self.adjudication))
    }

    fn of_some_items(&self, amount: Amount) -> Option<u64> {
        of_some(self.items(), amount)
    }

    fn of_all_items(&self, amount: Amount) -> Option<u64> {
        self.of_some_items(amount).filter(|_| self.items().all(|it| amount(it).is_some()))
    }

    fn paid_in_all(&self) -> Option<u64> {
        let payment = self.payment.as_ref().and_then(|it| cents(it.amount.value)).map(u64::from);
        payment.map(|it| it - self.interest(it)).max(self.of_whole(benefit))
    }

    /// What its `payment` has above the benefit, as far as the `adjustment` of that accounts for it.
    fn interest(&self, payment: u64) -> u64 {
        let benefit = self.of_whole(benefit).max(self.of_all_items(benefit));
        let adjustment =
            self.payment.as_ref().and_then(|it| cents(it.adjustment.as_ref()?.value.abs()));
        let both = benefit.zip(adjustment);
        both.map_or(0, |(benefit, most)| payment.saturating_sub(benefit).min(most.into()))
    }

    /// How much more its items are said to be paid than it has paid.
    fn shortfall(&self) -> u64 {
        let both = self.of_some_items(benefit).zip(self.paid_in_all());
        both.map_or(0, |(by_item, in_all)| by_item.saturating_sub(in_all))
    }

    /// It may be the sum of the items' shares, or be beside them.
    fn own_share(&self) -> u64 {
        stated(&self.adjudication).or(cost_sharing(&self.adjudication)).unwrap_or(0)
    }

    /// What it says that neither the plan nor the patient owes.
    fn written_off(&self) -> u64 {
        self.of_whole(written_off).max(self.of_some_items(written_off)).unwrap_or(0)
    }

    fn declined(&self) -> u64 {
        let of_whole = declined(&self.total).max(declined(&self.adjudication));
        of_whole.max(self.of_some_items(declined)).unwrap_or(0)
    }
}

impl Report<'_> {
    fn billed(&self) -> u64 {
        self.lines.iter().map(|line| line.charge).sum()
    }

    fn lacks_items(&self) -> bool {
        self.lines.iter().any(|line| line.rulings.is_empty())
    }

    /// Of the items that give one.
    fn shares(&self) -> Option<u64> {
        self.lines.iter().filter_map(Line::share).reduce(|sum, next| sum + next)
    }

    /// What it leaves of the whole Claim, and has taken off the items' benefits.
    fn taken_off(&self) -> u64 {
        match (self.response.own_share(), self.response.shortfall()) {
            (own, shortfall) if own <= shortfall => own,
            // If it has not all come off, it is a sum, with the items' shares in it.
            (own, shortfall) => shortfall.min(own.saturating_sub(self.shares().unwrap_or(0))),
        }
    }

    /// The most that it says that the plan pays.
    fn paid(&self) -> u64 {
        let by_item = self.response.of_some_items(benefit).map(|it| it - self.taken_off());
        self.response.paid_in_all().max(by_item).unwrap_or(0)
    }

    /// Whether all that it says is that none of the Claim is its own.
    fn only_passes_it_on(&self) -> bool {
        let response = self.response;
        self.paid() == 0
            && response.declined() == self.billed()
            && response.lists().all(|it| stated(it).or(cost_sharing(it)).is_none())
            && response.lists().flatten().all(Adjudication::only_declines)
    }

    /// Whether something is not its own, and may be owed beside what it has `left`.
    fn leaves_a_part_open(&self, left: u64) -> bool {
        let is_open = |entries: &[Adjudication]| {
            named(entries).is_none()
                && entries.iter().any(|it| it.may_decline() && !it.category.has("discount"))
        };
        self.response.declined() > 0 || (left < self.billed() && self.response.lists().any(is_open))
    }

    fn check(&self, is_only_plan: bool) -> Result<(), Flaw> {
        let response = self.response;
        response.paid_in_all().or(response.of_all_items(benefit)).ok_or(Flaw::Secondary)?;
        response.lists().try_for_each(check_entries)?;
        if self.lacks_items() && response.of_some_items(benefit).is_some_and(|it| it < self.paid())
        {
            return Err(Flaw::PaidOnItems);
        }
        let is_in_details = response.item.iter().any(Item::leaves_share_to_details)
            || response.add_item.iter().any(Item::leaves_share_to_details);
        doubt(is_in_details, "gives an item's share or write-off only in its `detail`")?;
        let whole = response.of_whole(submitted).filter(|_| response.add_item.is_empty());
        doubt(whole > Some(self.billed()), "is for a larger charge")?;
        self.check_charges()?;
        self.check_payment(is_only_plan)
    }

    /// An item may be allowed more than its charge, but then has no write-off, and other items must make up for it.
    fn check_charges(&self) -> Result<(), Flaw> {
        let (billed, of_whole) = (self.billed(), self.response.written_off());
        let accounted_for: u64 = self.lines.iter().map(Line::accounted_for).sum();
        let is_over = |line: &Line| {
            line.accounted_for() > line.charge
                && (line.sum(written_off) > Some(0)
                    || (self.lines.len() > 1 && accounted_for > billed))
        };
        let shares: u64 = self.lines.iter().filter_map(|it| it.sum(named).min(it.share())).sum();
        let is_over = self.lines.iter().any(is_over)
            || (of_whole > 0 && self.paid() + of_whole + shares > billed);
        doubt(is_over, "accounts for more than was billed")?;
        let is_bundle = |line: &Line| self.lines.len() > 1 && line.share() > Some(line.charge);
        doubt(self.lines.iter().any(is_bundle), "leaves more of an item than its charge")
    }

    fn check_payment(&self, is_only_plan: bool) -> Result<(), Flaw> {
        let response = self.response;
        let is_adjusted = response.of_whole(benefit).is_none()
            && response.payment.as_ref().is_some_and(Payment::is_adjusted);
        let is_said = response.lists().any(|it| benefit(it).or(stated(it)).is_some());
        doubt(is_adjusted && !is_said, "gives only a payment that is partial or adjusted")?;
        // A `payment` by itself may be less a fee or an offset.
        let is_short = response.shortfall() > self.taken_off();
        let is_in_doubt = match self.taken_off() {
            0 if is_short && self.total_may_hold_the_shortfall() => true,
            0 if is_only_plan && self.leaves_only_its_items_shares() => false,
            0 => {
                is_short && response.of_whole(benefit).or(response.of_whole(written_off)).is_some()
            }
            _ => is_short || is_adjusted,
        };
        doubt(is_in_doubt, "does not give its items' benefits as they were paid")
    }

    /// Whether what was not paid of its items' benefits may be a share that only its `total` gives.
    fn total_may_hold_the_shortfall(&self) -> bool {
        let response = self.response;
        written_off(&response.adjudication) != Some(response.shortfall())
            && (cost_sharing(&response.total) > Some(0)
                || stated(&response.total) > Some(self.most()))
    }

    /// Whether they are what is left, however much of a write-off of the whole Claim is in its items' benefits too.
    fn leaves_only_its_items_shares(&self) -> bool {
        let response = self.response;
        let is_explained = response.of_whole(benefit).is_none()
            || written_off(&response.adjudication) == Some(response.shortfall());
        is_explained
            && self
                .shares()
                .is_some_and(|it| Some(it) == self.patients_share() && it <= self.most())
    }

    /// What it has neither paid nor written off.
    fn most(&self) -> u64 {
        self.billed().saturating_sub(self.paid() + self.response.written_off())
    }

    /// If it gives no share, it leaves the most that it can.
    fn left(&self) -> Result<u64, Flaw> {
        let most = self.most();
        let beside =
            Some(self.taken_off()).filter(|it| *it > 0).map(|it| it + self.shares().unwrap_or(0));
        let share = self.patients_share().max(beside);
        let left = share.map_or(most, |share| share.min(most));
        let unpaid = self.response.of_whole(eligible).map(|it| it.saturating_sub(self.paid()));
        doubt(beside.is_some() && unpaid.is_some_and(|it| left < it.min(most)), TWO_SHARES)?;
        self.check_inferred(left).map(|()| left)
    }

    /// What is `left` beyond the shares that it names is inferred. Nothing may contradict that, or be unknown.
    fn check_inferred(&self, left: u64) -> Result<(), Flaw> {
        let (response, taken_off) = (self.response, self.taken_off());
        let is_over = |line: &Line| line.sum(named).is_some_and(|it| line.share() > Some(it));
        doubt(self.lines.iter().any(is_over), TWO_SHARES)?;
        let of_items = response.of_some_items(named).unwrap_or(0) + taken_off;
        if left <= response.of_whole(named).unwrap_or(0).max(of_items) {
            return Ok(());
        }
        let open = self.lines.iter().filter(|line| line.sum(named).is_none());
        let is_contradicted = named(&response.total).is_some()
            || (named(&response.adjudication).is_some() && taken_off == 0)
            || left > of_items + open.map(Line::unexplained).sum::<u64>();
        doubt(is_contradicted, TWO_SHARES)?;
        let paid = self.paid();
        doubt(
            !response.lists().all(|entries| is_understood(entries, paid)),
            "does not name the patient's share, and gives an amount that is not understood",
        )
    }

    fn patients_share(&self) -> Option<u64> {
        let response = self.response;
        if let Some(whole) = response.of_whole(stated) {
            let of_items = self.lines.iter().filter_map(|it| it.sum(stated).min(it.share()));
            return Some(whole.max(of_items.sum()));
        }
        let has_all = !self.lacks_items();
        if has_all && response.of_all_items(liability).is_some() {
            return self.shares();
        }
        let eligible =
            response.of_whole(eligible).or(response.of_all_items(eligible).filter(|_| has_all));
        let unpaid =
            response.of_whole(liability).or_else(|| Some(eligible?.saturating_sub(self.paid())));
        let unpaid = unpaid.map(|it| it.min(self.lines.iter().map(Line::most).sum()));
        unpaid.or_else(|| response.of_whole(cost_sharing)).or(self.shares())
    }

    /// Which items it has `left` so much of.
    fn by_item(&self, left: u64) -> Left {
        let of_line = |line: &Line| LeftOfLine {
            places: line.places.clone(),
            paid: capped(line.sum(benefit).unwrap_or(0)),
            unexplained: capped(line.unexplained()),
            share: line.share().map(capped),
        };
        let [paid, cents, taken_off] = [self.paid(), left, self.taken_off()].map(capped);
        Left { paid, cents, taken_off, lines: self.lines.iter().map(of_line).collect() }
    }
}
