//! What a Claim says of the patient's earlier plans, by the ClaimResponses that it contains.
//!
//! Only the plans that come before the focal one are read. A later one's response changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_x12::{Figures, PLACES, Report};
use serde::Deserialize;
use serde_json::Value;

use super::Flaw;
use super::adjudication::{Adjudication, Said, signed_cents};
use super::resource::{Money, Reference, Resource};

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Insurance {
    sequence: Option<usize>,
    focal: Option<bool>,
    claim_response: Option<Reference>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Response {
    status: Option<String>,
    #[serde(rename = "use")]
    purpose: Option<String>,
    outcome: Option<String>,
    pub patient: Option<Reference>,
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
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Item<Sequence> {
    #[serde(default)]
    item_sequence: Sequence,
    #[serde(default)]
    adjudication: Vec<Adjudication>,
}

#[derive(Clone, Debug, Deserialize)]
struct Payment {
    amount: Money,
}

/// Those of the earlier plans, in their order.
pub(super) fn responses(
    claim: &Resource,
    plans: &[Insurance],
    contained: &[Value],
) -> Result<Vec<Response>, Flaw> {
    let response = |plan| {
        let response = response_of(plan, contained).filter(|it| it.is_certain(claim));
        let mut response = response.ok_or(Flaw::Secondary)?;
        response.patient.take_if(|patient| patient.resolve("patient", contained).is_err());
        Ok(response)
    };
    earlier(plans)?.into_iter().map(response).collect()
}

/// The plans that come before the focal one, in their order.
fn earlier(plans: &[Insurance]) -> Result<Vec<&Insurance>, Flaw> {
    let mut plans =
        Vec::from_iter(plans.iter().zip(1..).map(|(it, at)| (it.sequence.unwrap_or(at), it)));
    plans.sort_by_key(|(sequence, _)| *sequence);
    let (is_alone, is_few) = (plans.len() == 1, plans.len() <= PLACES.into());
    let (focal, others): (Vec<_>, Vec<_>) =
        plans.into_iter().partition(|(_, plan)| plan.focal.unwrap_or(is_alone));
    let own = match focal[..] {
        [(_, plan)] if plan.claim_response.is_some() => return Err(Flaw::Focal),
        [(sequence, _)] if is_few => sequence,
        [] if others.is_empty() => 1,
        _ => return Err(Flaw::Focal),
    };
    let earlier = Vec::from_iter(others.into_iter().filter(|(at, _)| *at <= own).map(|it| it.1));
    let responses = earlier.iter().map(|plan| plan.claim_response.as_ref()?.reference.as_ref());
    let has_own = BTreeSet::from_iter(responses).len() == earlier.len();
    if has_own && earlier.len() + 1 >= own { Ok(earlier) } else { Err(Flaw::Secondary) }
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

impl Response {
    /// Whether it is a final ruling, in whole cents of the Claim's currency.
    fn is_certain(&self, claim: &Resource) -> bool {
        let is = |field: &Option<String>, code| field.as_deref().is_none_or(|it| it == code);
        let currency = claim.currencies().next();
        let is_exact = |money: &Money| {
            signed_cents(money).is_some() && currency.is_none_or(|code| is(&money.currency, code))
        };
        is(&self.status, "active")
            && is(&self.purpose, "claim")
            && is(&self.outcome, "complete")
            && self.amounts().all(is_exact)
    }

    fn amounts(&self) -> impl Iterator<Item = &Money> {
        let items = self.item.iter().flat_map(|it| &it.adjudication);
        let added = self.add_item.iter().flat_map(|it| &it.adjudication);
        let entries = items.chain(added).chain(&self.adjudication).chain(&self.total);
        entries
            .filter_map(|it| it.amount.as_ref())
            .chain(self.payment.as_ref().map(|it| &it.amount))
    }

    pub fn currencies(&self) -> impl Iterator<Item = &str> {
        self.amounts().filter_map(|money| money.currency.as_deref())
    }

    /// What it says of each item, and last of the `addItem`s that are in place of several items or of none.
    fn items(&self, claim: &Resource, charges: &[i64]) -> Result<Vec<Said>, Flaw> {
        let places = BTreeMap::from_iter(claim.item.iter().map(|it| it.sequence.get()).zip(0..));
        let place_of = |sequence: &u16| places.get(sequence).copied().ok_or(Flaw::Secondary);
        let mut rulings = vec![Vec::new(); charges.len() + 1];
        for Item { item_sequence, adjudication } in &self.item {
            let place: usize = place_of(item_sequence)?;
            if !rulings[place].is_empty() {
                return Err(Flaw::InDoubt("rules twice on one item"));
            }
            rulings[place].push(&adjudication[..]);
        }
        for Item { item_sequence, adjudication } in &self.add_item {
            let named = item_sequence.iter().map(place_of).collect::<Result<Vec<_>, _>>()?;
            rulings[if let [place] = named[..] { place } else { charges.len() }].push(adjudication);
        }
        let charges = charges.iter().copied().chain([charges.iter().sum()]);
        Ok(rulings.iter().zip(charges).map(|(lists, charge)| Said::new(lists, charge)).collect())
    }

    /// Its figures, as an 837 would give them.
    pub fn report(&self, claim: &Resource, charges: &[i64]) -> Result<Report, Flaw> {
        let (items, billed) = (self.items(claim, charges)?, charges.iter().sum());
        let of_items: Figures = items.iter().map(|it| it.figures).sum();
        let [mut header, mut total] =
            [&self.adjudication, &self.total].map(|it| Said::new(&[it], billed));
        let payment = self.payment.as_ref().and_then(|it| signed_cents(&it.amount));
        let benefit = total.benefit.or(header.benefit);
        let by_item = items.iter().any(|it| it.benefit.is_some()).then_some(of_items.paid);
        let has_all = items[..charges.len()].iter().all(|it| it.benefit.is_some());
        // A payment may have interest in it, or be less an offset.
        let paid = benefit.or(if has_all { by_item } else { by_item.max(payment) });
        let paid = paid.ok_or(Flaw::Secondary)?;
        if total.benefit.is_none() {
            total = Said::paying(&[&self.total], billed, Some(paid));
        }
        // What the whole leaves of what is eligible is only a guess beside a share that is named.
        if items.iter().chain([&header, &total]).any(|it| it.is_named) {
            for it in [&mut header, &mut total] {
                it.figures.share.take_if(|_| !it.is_named);
            }
        }

        // The amounts of the whole are sums, with the items' in them, unless they have come off the items' benefits.
        let shortfall = by_item.map_or(0, |it| it - payment.map_or(paid, |it| it.min(paid)));
        let has_come_off = |it: &Said| {
            shortfall > 0 && it.figures.share.unwrap_or(0) + it.figures.adjusted == shortfall
        };
        let beside = [&header, &total].into_iter().find(|it| has_come_off(it));
        let beside = beside.map_or(Figures::default(), |it| it.figures);
        let own = |amount: fn(&Figures) -> i64| {
            let whole = amount(&header.figures).max(amount(&total.figures));
            (whole - amount(&of_items)).max(amount(&beside)).max(0)
        };
        let (added, whole) = (own(|it| it.added), header.figures.share.max(total.figures.share));
        let (mut lines, is_short) = (
            Vec::from_iter(items.iter().map(|it| it.figures)),
            whole.is_some() && whole < of_items.share,
        );
        let unplaced = lines.pop().expect("the last is of no one item");
        let own = Figures {
            share: whole.map(|_| own(|it| it.share.unwrap_or(0))),
            adjusted: own(|it| it.adjusted + it.added) - added,
            prior: own(|it| it.prior),
            declined: own(|it| it.declined),
            doubtful: own(|it| it.doubtful),
            added,
            unpriced: own(|it| it.unpriced),
            ..Figures::default()
        };
        let come_off = (own.share.unwrap_or(0) + own.adjusted).clamp(0, shortfall.max(0));
        let paid = by_item.filter(|_| come_off > 0).map_or(paid, |it| paid.min(it - come_off));
        // Only a list of the kinds of cost sharing may leave some out.
        let is_whole = header.is_total || total.is_total || items.iter().any(|it| it.is_inferred());
        let disagrees = is_short && is_whole && beside.share.is_none();
        let own = Figures {
            paid,
            asked: whole.filter(|_| disagrees),
            ..[own, unplaced].into_iter().sum()
        };
        let is_contradictory =
            disagrees || items.iter().chain([&header, &total]).any(|it| it.is_contradictory);
        Ok(Report { own, lines, is_contradictory })
    }
}
