//! Saying where a claim stands, as a ClaimResponse resource.

use std::fmt;

use serde_json::{Value, json};

use super::served::{claim_summary, parties, sent, status};
use crate::documents::fhir::elements::{as_code, concept, money};
use crate::documents::fhir::names::{KEYS, OUR_ADJUDICATION, resource_id};
use crate::{Cents, Line, LineRuling, Reason, Version};

const ADJUDICATION: &str = "http://terminology.hl7.org/CodeSystem/adjudication";
const PAYMENT_TYPE: &str = "http://terminology.hl7.org/CodeSystem/ex-paymenttype";
pub(crate) const GROUPS: &str = "https://x12.org/codes/claim-adjustment-group-codes";
pub(crate) const REASONS: &str = "https://x12.org/codes/claim-adjustment-reason-codes";

/// It is made from the ledger's records each time and never stored, so it cannot disagree with
/// them. It displays as one line of JSON.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimResponse(pub Value);

impl fmt::Display for ClaimResponse {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl ClaimResponse {
    pub fn new(version: &Version) -> ClaimResponse {
        let (claim, sent) = (claim_summary(version), sent(version));
        let currency = sent.as_ref().and_then(|sent| sent.currencies().next());
        let currency =
            currency.filter(|it| it.len() == 3 && it.bytes().all(|it| it.is_ascii_uppercase()));
        let (lines, reductions) = (Vec::from_iter(version.lines()), version.reductions());
        let item = |(place, (line, ruling)): (usize, &Ruled)| {
            let mut adjudication = amounts(&[(line, *ruling)], currency);
            adjudication.extend(reductions[place].iter().map(|it| explain(it.clone(), currency)));
            json!({ "itemSequence": claim["item"][place]["sequence"], "adjudication": adjudication })
        };
        // This is the insurer's word, and an identifier that the hospital gave could be anyone's.
        let parties = parties(&version.id);
        let party = |role: &str| {
            let mut party = claim[role].clone();
            party["identifier"] = parties[role].clone();
            party
        };
        let is_waiting = version.response.is_none() && version.void.is_none();
        let mut response = json!({
            "resourceType": "ClaimResponse",
            "id": claim["id"],
            "meta": { "lastUpdated": version.changed() },
            "identifier": [{ "system": KEYS, "value": version.id.response_key().as_str() }],
            "status": status(version),
            "type": claim["type"],
            "use": "claim",
            "patient": party("patient"),
            "created": version.changed(),
            "insurer": party("insurer"),
            "requestor": party("provider"),
            "request": {
                "reference": format!("Claim/{}", resource_id(&version.id)),
                "identifier": claim["identifier"][0],
            },
            "outcome": if is_waiting { "queued" } else { "complete" },
            "disposition": disposition(version, &lines),
            "item": lines.iter().enumerate().map(item).collect::<Value>(),
            "total": amounts(&lines, currency),
        });
        if let Some(payment) = payment(version, currency) {
            response["payment"] = payment;
        }
        let doubts = version.doubts();
        if !doubts.is_empty() {
            let note = |(text, number): (String, u32)| json!({ "number": number, "type": "display", "text": text });
            response["processNote"] = doubts.into_iter().zip(1..).map(note).collect();
        }
        ClaimResponse(response)
    }
}

type Ruled<'a> = (&'a Line, Option<&'a LineRuling>);

fn disposition(version: &Version, lines: &[Ruled]) -> String {
    if let Some(correction) = version.replaced_by() {
        return format!("Replaced by Claim/{}.", resource_id(&correction));
    }
    if version.void.is_some() {
        return "Voided.".into();
    }
    let rulings = || lines.iter().filter_map(|(_, ruling)| *ruling);
    let (ruled, denied) = (rulings().count(), rulings().filter(|it| it.denial.is_some()).count());
    format!(
        "Items approved: {}, denied: {denied}, waiting: {}.",
        ruled - denied,
        lines.len() - ruled
    )
}

/// What was billed, and once there is a ruling, what is allowed and the insurer's share of that.
fn amounts(lines: &[Ruled], currency: Option<&str>) -> Vec<Value> {
    let entry = |system, category, cents| json!({ "category": concept(system, category), "amount": money(cents, currency) });
    let ruled = |amount: fn(&LineRuling) -> Cents| {
        lines.iter().map(|(_, ruling)| ruling.map(amount)).sum::<Option<Cents>>()
    };
    let billed = lines.iter().map(|(line, _)| line.billed).sum();
    let mut amounts = vec![entry(ADJUDICATION, "submitted", billed)];
    amounts.extend(ruled(LineRuling::eligible).map(|it| entry(ADJUDICATION, "eligible", it)));
    amounts.extend(ruled(|line| line.benefit).map(|it| entry(ADJUDICATION, "benefit", it)));
    // FHIR's own categories have none for an amount that is taken off what the contract allows.
    let adjusted = ruled(|line| line.adjustment).filter(|cents| *cents > 0);
    amounts.extend(adjusted.map(|cents| entry(OUR_ADJUDICATION, "adjustment", cents)));
    amounts
}

fn explain((reason, cents): (Reason, Cents), currency: Option<&str>) -> Value {
    let (category, reason) =
        (concept(GROUPS, reason.group().code()), concept(REASONS, as_code(reason.code())));
    json!({ "category": category, "reason": reason, "amount": money(cents, currency) })
}

fn payment(version: &Version, currency: Option<&str>) -> Option<Value> {
    let paid = version.payment.as_ref()?;
    let mut payment = json!({
        "type": concept(PAYMENT_TYPE, "complete"),
        "date": paid.time()[..10],
        "amount": money(paid.record.amount, currency),
    });
    let refunded = version.refund.as_ref().map_or(0, |refund| refund.record.total);
    let returned = refunded + version.void.as_ref().map_or(0, |void| void.record.returned);
    if returned > 0 {
        payment["adjustment"] = money(returned, currency);
        payment["adjustmentReason"] = concept(OUR_ADJUDICATION, "refunded");
    }
    Some(payment)
}
