//! What the patient's earlier plans have left of a Claim, by the ClaimResponses that it contains.

use std::collections::BTreeSet;

use ledgerline_x12::{Left, LeftOfLine, Remainder};
use serde::Deserialize;
use serde_json::Value;

use super::Flaw;
use super::resource::{self, Concept, Money, Reference, Resource, cents};
use super::response::GROUPS;
use crate::Cents;

/// As many as X12 has places for. The insurer looks for the response of each, whenever it reads the claim.
pub(super) const PLANS: usize = 11;

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Insurance {
    sequence: Option<usize>,
    focal: Option<bool>,
    claim_response: Option<Reference>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Response {
    status: Option<String>,
    #[serde(rename = "use")]
    purpose: Option<String>,
    outcome: Option<String>,
    #[serde(default)]
    item: Vec<Item>,
    #[serde(default)]
    add_item: Vec<Added>,
    #[serde(default)]
    adjudication: Vec<Adjudication>,
    #[serde(default)]
    total: Vec<Adjudication>,
    payment: Option<Payment>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Item {
    item_sequence: u16,
    #[serde(default)]
    adjudication: Vec<Adjudication>,
}

/// A line that the plan has ruled on in place of those that were billed, or beside them.
#[derive(Deserialize)]
struct Added {
    #[serde(default)]
    adjudication: Vec<Adjudication>,
}

#[derive(Deserialize)]
struct Adjudication {
    category: Concept,
    amount: Option<Money>,
}

#[derive(Deserialize)]
struct Payment {
    amount: Money,
}

/// `None` if the Claim is to the patient's first plan.
pub(super) fn remainder(
    claim: &Resource,
    plans: &[Insurance],
    contained: &[Value],
) -> Result<Option<Remainder>, Flaw> {
    let billed = claim.item.iter().map(|item| item.billed().map(u64::from));
    let billed = billed.sum::<Result<u64, Flaw>>()?;
    let (mut unpaid, mut cents, mut shares) = (billed, None, Vec::new());
    for plan in earlier(plans)? {
        let response = response_of(plan, contained).filter(|it| it.is_certain(claim));
        let response = response.ok_or(Flaw::Secondary)?;
        let paid = response.paid().ok_or(Flaw::Secondary)?;
        if response.lacks_items(claim)
            && response.of_some_items(benefit).is_some_and(|it| it < paid)
        {
            return Err(Flaw::PaidOnItems);
        }
        unpaid = unpaid.saturating_sub(paid);
        let most = billed.saturating_sub(paid + response.written_off());
        let left = response.patients_share(claim).map_or(most, |share| share.min(most));
        // No later plan undoes its write-off, unless it has only turned the claim away.
        if paid > 0 || left > 0 {
            unpaid = unpaid.min(left);
            shares.push(response.by_item(claim, paid, left));
        }
        cents = Some(capped(left.min(unpaid)));
    }
    cents.map(|cents| Remainder::after(cents, &shares).ok_or(Flaw::PaidOnItems)).transpose()
}

fn capped(cents: u64) -> Cents {
    cents.try_into().unwrap_or(Cents::MAX)
}

/// The plans that come before the focal one, or have ruled nonetheless, in their order.
fn earlier(plans: &[Insurance]) -> Result<Vec<&Insurance>, Flaw> {
    let mut plans =
        Vec::from_iter(plans.iter().zip(1..).map(|(it, at)| (it.sequence.unwrap_or(at), it)));
    plans.sort_by_key(|(sequence, _)| *sequence);
    let (is_alone, is_few) = (plans.len() == 1, plans.len() <= PLANS);
    let (focal, others): (Vec<_>, Vec<_>) =
        plans.into_iter().partition(|(_, plan)| plan.focal.unwrap_or(is_alone));
    let own = match focal[..] {
        [(sequence, _)] if is_few => sequence,
        [] if others.is_empty() => 1,
        _ => return Err(Flaw::Focal),
    };
    let earlier = others.into_iter().filter(|(at, it)| *at <= own || it.claim_response.is_some());
    let earlier = Vec::from_iter(earlier.map(|(_, plan)| plan));
    let responses = earlier.iter().map(|plan| plan.claim_response.as_ref()?.reference.as_ref());
    let has_own = BTreeSet::from_iter(responses).len() == earlier.len();
    if has_own && earlier.len() + 1 >= own { Ok(earlier) } else { Err(Flaw::Secondary) }
}

fn response_of(plan: &Insurance, contained: &[Value]) -> Option<Response> {
    let id = plan.claim_response.as_ref()?.reference.as_ref()?.strip_prefix('#')?;
    let [found] = Vec::from_iter(contained.iter().filter(|it| it["id"] == id))[..] else {
        return None;
    };
    Response::deserialize(found).ok().filter(|_| found["resourceType"] == "ClaimResponse")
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
    sum(entries, |category| category.code_in(GROUPS).as_deref() == Some("PR"))
        .or_else(|| sum(entries, |category| category.has("memberliability")))
}

/// That, or else what is eligible and is not the plan's to pay.
fn liability(entries: &[Adjudication]) -> Option<u64> {
    stated(entries).or_else(|| Some(eligible(entries)?.saturating_sub(benefit(entries)?)))
}

fn cost_sharing(entries: &[Adjudication]) -> Option<u64> {
    sum(entries, |it| ["deductible", "copay", "coinsurance"].iter().any(|code| it.has(code)))
}

fn patients_share(entries: &[Adjudication]) -> Option<u64> {
    liability(entries).or_else(|| cost_sharing(entries))
}

/// One amount may be given both as a discount and in one of X12's groups.
fn written_off(entries: &[Adjudication]) -> Option<u64> {
    let grouped = sum(entries, |it| it.code_in(GROUPS).is_some_and(|group| group != "PR"));
    grouped.max(sum(entries, |category| category.has("discount")))
}

fn charge(item: &resource::Item) -> u64 {
    item.billed().map_or(0, u64::from)
}

impl Item {
    /// What it has neither paid nor written off of its charge.
    fn unexplained(&self, claim: &Resource) -> u64 {
        let billed = claim.item.iter().find(|it| it.sequence.get() == self.item_sequence);
        let explained = [benefit, written_off].map(|it| it(&self.adjudication).unwrap_or(0));
        billed.map_or(0, charge).saturating_sub(explained.iter().sum())
    }

    /// What is `eligible` may still have the write-off in it.
    fn share(&self, claim: &Resource) -> Option<u64> {
        let most = written_off(&self.adjudication).map_or(u64::MAX, |_| self.unexplained(claim));
        patients_share(&self.adjudication).map(|share| share.min(most))
    }
}

impl Response {
    /// Whether it is a final ruling on items of this Claim, in whole cents of the Claim's currency.
    fn is_certain(&self, claim: &Resource) -> bool {
        let is = |field: &Option<String>, code| field.as_deref().is_none_or(|it| it == code);
        let entries = self.items().flatten().chain(&self.total).chain(&self.adjudication);
        let amounts = entries.filter_map(|entry| entry.amount.as_ref());
        let currency = claim.currencies().next();
        let is_exact = |money: &Money| {
            cents(money.value).is_some() && currency.is_none_or(|code| is(&money.currency, code))
        };
        let is_billed =
            |item: &Item| claim.item.iter().any(|it| it.sequence.get() == item.item_sequence);
        is(&self.status, "active")
            && is(&self.purpose, "claim")
            && is(&self.outcome, "complete")
            && self.item.len() <= claim.item.len()
            && self.item.iter().all(is_billed)
            && amounts.chain(self.payment.as_ref().map(|it| &it.amount)).all(is_exact)
    }

    /// Whether some billed item has no ruling, and nothing in its place.
    fn lacks_items(&self, claim: &Resource) -> bool {
        self.add_item.is_empty() && claim.item.iter().any(|it| self.item_for(it).is_none())
    }

    fn items(&self) -> impl Iterator<Item = &[Adjudication]> {
        let added = self.add_item.iter().map(|it| &it.adjudication[..]);
        self.item.iter().map(|it| &it.adjudication[..]).chain(added)
    }

    fn of_whole(&self, amount: Amount) -> Option<u64> {
        amount(&self.total).or_else(|| amount(&self.adjudication))
    }

    /// Of the items that give it. An amount of 0 is often left out.
    fn of_some_items(&self, amount: Amount) -> Option<u64> {
        self.items().filter_map(amount).reduce(|sum, next| sum + next)
    }

    fn of_all_items(&self, amount: Amount) -> Option<u64> {
        self.of_some_items(amount).filter(|_| self.items().all(|it| amount(it).is_some()))
    }

    /// The most that it says that the plan pays.
    fn paid(&self) -> Option<u64> {
        let is_said = self.paid_in_all().or(self.of_all_items(benefit));
        let by_item = self.of_some_items(benefit).map(|it| it - self.taken_off());
        is_said.and(self.paid_in_all().max(by_item))
    }

    fn paid_in_all(&self) -> Option<u64> {
        let payment = self.payment.as_ref().and_then(|it| cents(it.amount.value)).map(u64::from);
        payment.max(self.of_whole(benefit))
    }

    /// What it leaves of the whole Claim, and has taken off the items' benefits.
    fn taken_off(&self) -> u64 {
        let both = self.of_some_items(benefit).zip(self.paid_in_all());
        let most = both.map_or(0, |(by_item, in_all)| by_item.saturating_sub(in_all));
        stated(&self.adjudication).unwrap_or(0).min(most)
    }

    /// What it says that neither the plan nor the patient owes.
    fn written_off(&self) -> u64 {
        self.of_whole(written_off).max(self.of_some_items(written_off)).unwrap_or(0)
    }

    fn patients_share(&self, claim: &Resource) -> Option<u64> {
        let added = self.add_item.iter().map(|it| patients_share(&it.adjudication));
        let shares = self.item.iter().map(|it| it.share(claim)).chain(added);
        let by_item = shares.flatten().reduce(|sum, next| sum + next);
        // It may be the sum of the items' shares. It is beside them if it has come off their benefits.
        if let Some(whole) = self.of_whole(stated) {
            let beside = match self.taken_off() {
                0 => self.of_some_items(stated).unwrap_or(0),
                taken_off => taken_off + by_item.unwrap_or(0),
            };
            return Some(whole.max(beside));
        }
        let has_all = !self.lacks_items(claim);
        if has_all && self.of_all_items(liability).is_some() {
            return by_item;
        }
        let eligible = self.of_whole(eligible).or(self.of_all_items(eligible).filter(|_| has_all));
        let unpaid =
            self.of_whole(liability).or_else(|| Some(eligible?.saturating_sub(self.paid()?)));
        let unpaid = unpaid.map(|it| it.min(self.most_of_items(claim)));
        unpaid.or_else(|| self.of_whole(cost_sharing)).or(by_item)
    }

    /// Which items it has `left` so much of, having `paid` so much in all.
    fn by_item(&self, claim: &Resource, paid: u64, left: u64) -> Left {
        let of_item = |billed| {
            let item = self.item_for(billed);
            LeftOfLine {
                paid: capped(item.and_then(|it| benefit(&it.adjudication)).unwrap_or(0)),
                unexplained: capped(item.map_or(charge(billed), |it| it.unexplained(claim))),
                share: item.and_then(|it| it.share(claim)).map(capped),
            }
        };
        let added = self.add_item.iter().filter_map(|it| patients_share(&it.adjudication));
        let [paid, cents, taken_off, recoded] =
            [paid, left, self.taken_off(), added.sum()].map(capped);
        Left { paid, cents, taken_off, recoded, lines: claim.item.iter().map(of_item).collect() }
    }

    /// The most that the Claim's items can leave, if the plan has ruled on no others.
    fn most_of_items(&self, claim: &Resource) -> u64 {
        let most = |item: &Item| {
            let share = liability(&item.adjudication).and_then(|_| item.share(claim));
            share.unwrap_or_else(|| item.unexplained(claim))
        };
        let all = claim.item.iter().map(|it| self.item_for(it).map_or(charge(it), most));
        if self.add_item.is_empty() { all.sum() } else { u64::MAX }
    }

    fn item_for(&self, billed: &resource::Item) -> Option<&Item> {
        self.item.iter().find(|item| item.item_sequence == billed.sequence.get())
    }
}
