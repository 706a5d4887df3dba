//! What a Claim says of the patient's earlier plans, by the ClaimResponses that it contains.
//!
//! Only the plans that come before the focal one are read. A later one's response changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_x12::Kind::*;
use ledgerline_x12::{Effect, Figures, PLACES, Remark, Report, bundles};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::adjudication::{Adjudication, Lists, Said};
use super::elements::{Concept, Money, Reference};
use super::flaw::Flaw;
use super::inventory::{entries as list, is_modified};
use super::names::KEYS;
use crate::ClaimId;

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Insurance {
    sequence: Option<usize>,
    focal: Option<bool>,
    claim_response: Option<Reference>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Response {
    pub id: String,
    status: Option<String>,
    #[serde(rename = "use")]
    purpose: Option<String>,
    outcome: Option<String>,
    pub patient: Option<Reference>,
    /// These were not read at first, so a stored response may have anything in them.
    #[serde(default)]
    identifier: Value,
    #[serde(default)]
    pub insurer: Value,
    payee_type: Option<Concept>,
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
    #[serde(default)]
    error: Vec<IgnoredAny>,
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
    #[serde(rename = "type")]
    kind: Option<Concept>,
    amount: Money,
    adjustment: Option<Money>,
}

/// Those of the earlier plans, in their order.
pub(super) fn responses(
    currency: Option<&str>,
    plans: &[Insurance],
    contained: &[Value],
) -> Result<Vec<Response>, Flaw> {
    let response = |plan| {
        let response = response_of(plan, contained).filter(|it| it.is_certain(currency));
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

impl Response {
    pub fn named(&self) -> Option<ClaimId> {
        let mut keys = list(&self.identifier).filter(|it| it["system"] == KEYS);
        keys.find_map(|it| ClaimId::from_key(&it["value"].as_str()?.into()))
    }

    /// Whether it is a final ruling, in whole cents of the Claim's currency.
    fn is_certain(&self, currency: Option<&str>) -> bool {
        let is = |field: &Option<String>, code| field.as_deref().is_none_or(|it| it == code);
        let is_exact = |money: &Money| {
            money.signed_cents().is_some() && currency.is_none_or(|code| is(&money.currency, code))
        };
        is(&self.status, "active")
            && is(&self.purpose, "claim")
            && is(&self.outcome, "complete")
            && self.error.is_empty()
            && self.amounts().all(is_exact)
    }

    fn of_items(&self) -> Vec<&[Adjudication]> {
        let added = self.add_item.iter().map(|it| &it.adjudication[..]);
        self.item.iter().map(|it| &it.adjudication[..]).chain(added).collect()
    }

    fn entries(&self) -> impl Iterator<Item = &Adjudication> {
        self.of_items().into_iter().flatten().chain(&self.adjudication).chain(&self.total)
    }

    /// An amount of the whole Claim, by its `total`, by its own `adjudication`, and by its items.
    fn sums(&self, amount: fn(Lists) -> Option<i64>) -> [Option<i64>; 3] {
        [Lists(&[&self.total]), Lists(&[&self.adjudication]), Lists(&self.of_items())].map(amount)
    }

    fn payment(&self) -> Option<i64> {
        self.payment.as_ref()?.amount.signed_cents()
    }

    /// Whether its payment, if it has one, is just what the plan pays for this claim.
    fn is_plain(&self) -> bool {
        self.payment.iter().all(|it| {
            !it.kind.iter().any(|kind| kind.has("partial"))
                && it.adjustment.iter().all(|by| by.value == 0.0)
        })
    }

    /// What it has paid to the patient, wherever it says so.
    fn sent(&self) -> i64 {
        let is_patient = |it: &Concept| it.has("subscriber") || it.has("beneficiary");
        let payment = self.payment().filter(|_| self.payee_type.as_ref().is_some_and(is_patient));
        self.sums(|it| it.of("paidtopatient"))
            .into_iter()
            .flatten()
            .chain(payment)
            .fold(0, i64::max)
    }

    fn amounts(&self) -> impl Iterator<Item = &Money> {
        let payment = self.payment.as_ref().map(|it| &it.amount);
        self.entries().filter_map(|it| it.amount.as_ref()).chain(payment)
    }

    /// Of the `report` that it gives of a Claim for `billed`.
    pub fn remarks(&self, report: &Report, billed: i64) -> impl Iterator<Item = Remark> {
        let benefit = self.sums(|it| it.benefit()).into_iter().max().flatten();
        let is_above = self.is_plain() && benefit.is_some() && self.payment() > benefit;
        let is_alone = self.sums(|it| it.of("eligible").or(it.of("CO")).or(it.of("OA")))
            == [None; 3]
            && !report.lines.iter().chain([&report.own]).any(|it| it.states_share);
        let payments = [
            (is_above, "above its benefit"),
            (self.withheld(report.own[Paid]) > 0, "below its benefit"),
            (is_alone && report.own[Paid] > billed, "above the bill, with no share,"),
        ];
        let doubt =
            |(_, how)| Remark::new(&format!("an earlier plan's payment {how}"), Effect::Doubt);
        let payments = payments.into_iter().filter(|(is_so, _)| *is_so).map(doubt);
        self.entries().filter_map(Adjudication::remark).chain(payments)
    }

    /// How much less than `paid` its payment is, with no reason given.
    fn withheld(&self, paid: i64) -> i64 {
        let payment = self.payment().filter(|_| self.is_plain());
        payment.map_or(0, |it| (paid - self.sent() - it).max(0))
    }

    /// An `unallocdeduct` may be a part of the `deductible`. It is beside that if the Claim then balances.
    fn with_unallocated(&self, mut own: Figures, items: Figures, billed: i64) -> Figures {
        let most = |sums: [Option<i64>; 3]| sums.into_iter().flatten().fold(0, i64::max);
        let both = most(self.sums(|it| it.of("unallocdeduct")))
            + most(self.sums(|it| it.of("deductible")));
        let (mut all, withheld) =
            ([own, items].into_iter().sum::<Figures>(), self.withheld(own[Paid]));
        all[Paid] = own[Paid] - withheld;
        let missing = both - all[Deductible];
        if missing > 0
            && missing == all.rest_of(billed) - all[Unpriced] - all.share()
            && self.sums(|it| it.of("memberliability").or(it.of("PR"))) == [None; 3]
        {
            (own[Deductible], own[Paid]) = (own[Deductible] + missing, all[Paid]);
        }
        own
    }

    pub fn currencies(&self) -> impl Iterator<Item = &str> {
        self.amounts().filter_map(|money| money.currency.as_deref())
    }

    /// What it says of each item, and which it has priced as one. The first of those has what it says of them all.
    ///
    /// An `addItem` is added to the items that it names, or else stands for those of which nothing else is said.
    fn items(&self, sequences: &[u16], charges: &[i64]) -> Result<(Vec<Said>, Joined), Flaw> {
        let places = BTreeMap::from_iter(sequences.iter().copied().zip(0..));
        let place_of = |sequence: &u16| places.get(sequence).copied().ok_or(Flaw::Secondary);
        let sent = self.sent();
        let read = |lists: &[&[Adjudication]], charge| Lists(lists).read(charge, 0, sent);
        let (mut rulings, mut joined) = (vec![Vec::new(); charges.len()], Vec::new());
        for Item { item_sequence, adjudication } in &self.item {
            let place: usize = place_of(item_sequence)?;
            if !rulings[place].is_empty() {
                return Err(Flaw::InDoubt("rules twice on one item"));
            }
            rulings[place].push(&adjudication[..]);
        }
        let (named, unnamed): (Vec<_>, Vec<_>) =
            self.add_item.iter().partition(|it| !it.item_sequence.is_empty());
        for Item { item_sequence, adjudication } in named {
            let first = place_of(&item_sequence[0])?;
            for sequence in item_sequence {
                joined.push((first, place_of(sequence)?));
            }
            rulings[first].push(adjudication);
        }
        if !unnamed.is_empty() {
            let bundled = BTreeSet::from_iter(joined.iter().map(|(_, place)| *place));
            let is_idle = |at: &usize| {
                let said = read(&rulings[*at], charges[*at]).figures;
                !bundled.contains(at) && [said[Paid], said.adjusted(), said.share()] == [0; 3]
            };
            let idle = Vec::from_iter((0..charges.len()).filter(is_idle));
            let unnamed = Vec::from_iter(unnamed.iter().map(|it| &it.adjudication[..]));
            joined.extend(idle.iter().map(|place| (idle[0], *place)));
            match idle.first() {
                Some(first) => rulings[*first].extend(unnamed),
                None if read(&unnamed, 0).figures.share() <= 0 => {}
                None => return Err(Flaw::InDoubt("leaves a share of what was not billed")),
            }
        }
        joined.retain(|(one, other)| one != other);
        let mut items = vec![Said::default(); charges.len()];
        for places in bundles(charges.len(), joined.clone()) {
            let lists = Vec::from_iter(places.iter().flat_map(|place| &rulings[*place]).copied());
            let charge = places.iter().map(|place| charges[*place]).sum();
            let said = read(&lists, charge);
            places.iter().for_each(|place| items[*place].has_benefit = said.has_benefit);
            items[places[0]] = Said { figures: said.priced(charge), ..said };
        }
        Ok((items, joined))
    }

    /// Its figures, as an 837 would give them, of items with these `sequences` and `charges`.
    pub fn report(&self, sequences: &[u16], charges: &[i64]) -> Result<Report, Flaw> {
        let ((said, joined), billed) = (self.items(sequences, charges)?, charges.iter().sum());
        let lines = Vec::from_iter(said.iter().map(|it| it.figures));
        let mut items: Figures = lines.iter().copied().sum();
        items.asked = None;
        // A payment may have interest in it, or be less an offset.
        let ([total, header, _], payment) = (self.sums(|it| it.benefit()), self.payment());
        let by_item = said.iter().any(|it| it.has_benefit).then_some(items[Paid]);
        let beyond = payment.filter(|_| !said.iter().all(|it| it.has_benefit));
        let paid = total.or(header).or(by_item.max(beyond)).ok_or(Flaw::Secondary)?;
        let [header, total] = [&self.adjudication, &self.total]
            .map(|it| Lists(&[it]).read(billed, paid, self.sent()));

        let shortfall = by_item.map_or(0, |it| it - paid.min(payment.unwrap_or(paid))).max(0);
        // A payment can fall short for other reasons than a share.
        let is_sure = by_item == Some(paid + shortfall) || (self.sent() == 0 && self.is_plain());
        let totals = Totals { items, header, total, billed, paid, shortfall, is_sure };
        let (own, is_short) = totals.beside_items(by_item.is_some());
        let own = self.with_unallocated(own, items, billed);
        let is_contradictory =
            is_short || said.iter().chain([&header, &total]).any(|it| it.is_contradictory);
        Ok(Report { own, lines, joined, is_contradictory })
    }
}

type Joined = Vec<(usize, usize)>;

/// A response's two lists for the whole Claim, beside the sum of its `items`.
struct Totals {
    items: Figures,
    header: Said,
    total: Said,
    billed: i64,
    paid: i64,
    /// How much less than the items' benefits it pays, and whether that is sure to have come off this Claim.
    shortfall: i64,
    is_sure: bool,
}

impl Totals {
    /// What they say beyond the items, and whether they give a whole share that is less than the items'.
    ///
    /// Each list is a sum, with the items' amounts in it. They add up to more only if arithmetic shows it: just that has
    /// come off the items' benefits, or the Claim then balances.
    fn beside_items(self, has_items: bool) -> (Figures, bool) {
        let Totals { items, header, total, billed, paid, shortfall, is_sure } = self;
        let sums = items.merge(header.figures, i64::max).merge(total.figures, i64::max);
        let most =
            |amount: fn(&Figures) -> i64| amount(&header.figures).max(amount(&total.figures));
        let mut own = sums.merge(items, |sum, items| sum - items);
        // A group's sum may give no reason, and so hold adjustments of any kind.
        let taken = |it: &Figures| it.adjusted() + it[Added];
        own[WrittenOff] -= taken(&sums) - most(taken).max(taken(&items));
        let reading = |mut own: Figures, share: i64| {
            own[Unnamed] += (share.max(most(Figures::gross_share) - items.gross_share())).max(0)
                - own.gross_share();
            let off = (own.share() + own.adjusted()).clamp(0, shortfall);
            let mut figures: Figures = [items, own].into_iter().sum();
            figures[Paid] = if off > 0 { paid.min(items[Paid] - off) } else { paid };
            // A write-off that has not come off the benefits may be just what is outside the items' prices.
            figures[Unpriced] -= (taken(&own) - (off - own.share()).max(0)).max(0);
            let liability = total.liability.or(header.liability);
            let is_itemised = has_items || header.is_itemised || total.is_itemised;
            let price = total.price.or(header.price);
            // An item's payment shows only a part of the rate above its charge.
            figures[Added] = figures[Added].max(price.map_or(0, |[rate, _]| rate - billed));
            Said { figures, liability, is_itemised, price, ..total }.priced(billed)
        };
        let (least, by_kind) =
            (reading(own, 0), sums.gross_share() - sums[Unnamed] - items.gross_share());
        let apart = if header.figures.states_share { header } else { total }.figures.gross_share();
        // Only a stated benefit shows that a share which equals the items' is beside it.
        let is_stated = header.figures.states_share && items[Paid] == paid + shortfall;
        let apart = if apart == items.gross_share() && !is_stated { 0 } else { apart };
        let shares = if is_sure { [apart, by_kind, 0] } else { [0; 3] };
        let readings = [own, own.merge(header.figures, i64::max)]
            .map(|own| shares.map(|share| reading(own, share)));
        let come_off = readings.into_iter().flatten().find(|it| {
            let rest = shortfall + items.share() - it.share();
            shortfall > 0 && [0, it.adjusted() - items.adjusted()].contains(&rest)
        });
        // What is above the plan's price may be the patient's, but is no cost sharing.
        let (added_up, unpriced) = (reading(own, by_kind), least[Unpriced]);
        let rest = least.rest_of(billed) - added_up.share();
        let balances = rest == unpriced || (rest == 0 && unpriced <= sums[Owed]);
        let all = come_off.unwrap_or(if balances { added_up } else { least });

        let mut own = all.merge(items, |all, items| all - items);
        own[Paid] = all[Paid];
        own.states_share = header.figures.states_share || total.figures.states_share;
        let is_sum = (header.is_whole_share || total.is_whole_share)
            && (come_off.is_none() || own.share() == 0);
        (own, is_sum && most(Figures::gross_share) < items.share())
    }
}
