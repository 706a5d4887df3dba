//! Saying where a claim stands, as a ClaimResponse resource.

use std::fmt;
use std::time::SystemTime;

use serde_json::{Value, json};

use super::resource::{Reference, Resource};
use crate::{Cents, ClaimId, Ruling};

const ADJUDICATION: &str = "http://terminology.hl7.org/CodeSystem/adjudication";
const OUR_ADJUDICATION: &str = "urn:ledgerline:adjudication";
const PAYMENT_TYPE: &str = "http://terminology.hl7.org/CodeSystem/ex-paymenttype";

/// The system of identifiers that are keys in the ledger.
const KEYS: &str = "urn:ledgerline:key";

/// What the ledger holds about one item.
pub(super) struct Line {
    pub billed: Cents,
    pub ruling: Option<Ruling>,
    pub paid: Option<Cents>,
    pub refunded: Cents,
}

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
    pub(super) fn new(id: &ClaimId, claim: &Resource, lines: &[Line], now: SystemTime) -> Self {
        let currency = claim.currencies().next();
        let ruled = lines.iter().filter(|line| line.ruling.is_some()).count();
        let denied = lines.iter().filter(|line| line.ruling == Some(Ruling::Denied)).count();
        let request = Reference {
            reference: claim.id.as_ref().map(|id| format!("Claim/{id}")),
            identifier: claim.identifier.first().cloned(),
            ..Reference::default()
        };
        let items = claim.item.iter().zip(lines).map(|(item, line)| {
            let adjudication = amounts(std::slice::from_ref(line), currency);
            json!({ "itemSequence": item.sequence, "adjudication": adjudication })
        });
        let mut response = json!({
            "resourceType": "ClaimResponse",
            "identifier": [{ "system": KEYS, "value": id.response_key().as_str() }],
            "status": "active",
            "type": claim.kind,
            "use": "claim",
            "patient": claim.patient,
            "created": humantime::format_rfc3339_seconds(now).to_string(),
            "insurer": claim.insurer,
            "requestor": claim.provider,
            "request": request,
            "outcome": match ruled {
                0 => "queued",
                _ if ruled < lines.len() => "partial",
                _ => "complete",
            },
            "disposition": format!(
                "Items approved: {}, denied: {denied}, waiting: {}.",
                ruled - denied,
                lines.len() - ruled,
            ),
            "item": items.collect::<Value>(),
            "total": amounts(lines, currency),
        });
        if lines.iter().any(|line| line.paid.is_some()) {
            response["payment"] = payment(lines, currency);
        }
        ClaimResponse(response)
    }
}

/// What was billed, and once there is a ruling, what is allowed and the insurer's share of that.
fn amounts(lines: &[Line], currency: Option<&str>) -> Value {
    let (mut eligible, mut benefit, mut adjusted) = (0, 0, 0);
    for line in lines {
        if let Some(Ruling::Approved { insurer_owes, patient_owes, adjustment }) = line.ruling {
            adjusted += u64::from(adjustment);
            eligible += u64::from(insurer_owes) + u64::from(patient_owes);
            benefit += u64::from(insurer_owes);
        }
    }
    let mut amounts = vec![("submitted", lines.iter().map(|line| u64::from(line.billed)).sum())];
    if lines.iter().any(|line| line.ruling.is_some()) {
        amounts.extend([("eligible", eligible), ("benefit", benefit)]);
    }
    let entry = |(category, cents)| json!({ "category": concept(ADJUDICATION, category), "amount": money(cents, currency) });
    // FHIR's own categories have none for an amount that is taken off what the contract allows.
    let adjustment = json!({ "category": concept(OUR_ADJUDICATION, "adjustment"), "amount": money(adjusted, currency) });
    amounts.into_iter().map(entry).chain((adjusted > 0).then_some(adjustment)).collect()
}

fn payment(lines: &[Line], currency: Option<&str>) -> Value {
    let is_settled = |line: &Line| match line.ruling {
        Some(Ruling::Approved { insurer_owes, .. }) => line.paid >= Some(insurer_owes),
        Some(Ruling::Denied) => true,
        None => false,
    };
    let kind = if lines.iter().all(is_settled) { "complete" } else { "partial" };
    let paid = lines.iter().filter_map(|line| line.paid).map(u64::from).sum();
    let mut payment =
        json!({ "type": concept(PAYMENT_TYPE, kind), "amount": money(paid, currency) });
    let refunded: u64 = lines.iter().map(|line| u64::from(line.refunded)).sum();
    if refunded > 0 {
        payment["adjustment"] = money(refunded, currency);
        payment["adjustmentReason"] = concept(OUR_ADJUDICATION, "refunded");
    }
    payment
}

fn concept(system: &str, code: &str) -> Value {
    json!({ "coding": [{ "system": system, "code": code }] })
}

/// A sum has at most 13 digits, so the double nearest to it prints as exactly that decimal.
fn money(cents: u64, currency: Option<&str>) -> Value {
    let value = cents as f64 / 100.0;
    currency.map_or(json!({ "value": value }), |code| json!({ "value": value, "currency": code }))
}
