//! An entry as a FHIR Claim.

use serde_json::{Value, json};

use super::super::bills::{Entry, Form, Purpose};
use super::super::care::Service;
use super::{Draft, Flaw, STRANGER};

const CPT: &str = "http://www.ama-assn.org/go/cpt";
const REVENUE: &str = "https://www.nubc.org/CodeSystem/RevenueCodes";

pub fn reference(patient: &str) -> String {
    format!("Patient/{patient}")
}

fn coded(code: &str) -> Value {
    json!({ "coding": [{ "code": code }] })
}

fn money(dollars: i64) -> Value {
    json!({ "value": dollars, "currency": "USD" })
}

pub fn write(draft: &Draft) -> String {
    let Entry { bill, purpose, services, .. } = draft.entry;
    let system = format!("urn:claims:m{}", bill.insurer);
    let identifier = json!({ "system": system, "value": draft.name() });
    let items = services.iter().zip(1..).map(|(it, sequence)| item(draft, it, sequence));
    let mut claim = json!({
        "resourceType": "Claim", "use": "claim", "identifier": [identifier],
        "status": if *purpose == Purpose::Void { "cancelled" } else { "active" },
        "created": draft.made,
        "type": coded(if draft.account().is_stay() { "institutional" } else { "professional" }),
        "patient": { "reference": reference(&draft.patient.id) },
        "provider": { "reference": "Organization/1" },
        "insurer": { "reference": format!("Organization/{}", 2 + bill.insurer) },
        "billablePeriod": { "start": bill.period.0.to_string(), "end": bill.period.1.to_string() },
        "item": Value::from_iter(items), "total": money(draft.total()),
    });
    insure(draft, &mut claim);
    if let Some(start) = draft.admission() {
        let period = json!({ "start": start.to_string(), "end": draft.account().left.to_string() });
        claim["supportingInfo"] = json!([
            { "sequence": 1, "category": coded("admissionperiod"), "timingPeriod": period },
        ]);
    }
    if *purpose == Purpose::Correction {
        let by_key = json!({ "system": "urn:ledgerline:key", "value": draft.key });
        let prior = if bill.form == Form::Fhir { identifier } else { by_key };
        claim["related"] =
            json!([{ "claim": { "identifier": prior }, "relationship": coded("prior") }]);
    }
    if draft.has(Flaw::TwoPayees) {
        claim["payee"] =
            json!({ "type": coded("provider"), "party": { "reference": "Organization/9" } });
    }
    format!("{claim}\n")
}

fn item(draft: &Draft, service: &Service, sequence: usize) -> Value {
    let system = if service.is_room() { REVENUE } else { CPT };
    let mut item = json!({
        "sequence": sequence, "quantity": { "value": service.units }, "net": money(service.dollars),
        "productOrService": { "coding": [{ "system": system, "code": service.code }] },
    });
    if let Some(day) = draft.date_of(service) {
        item["servicedDate"] = day.to_string().into();
    }
    item
}

/// Adds the plan that is billed, and any that has paid before it.
fn insure(draft: &Draft, claim: &mut Value) {
    let beneficiary = if draft.has(Flaw::TwoPatients) { STRANGER } else { &draft.patient.id };
    let mut contained = vec![json!({
        "resourceType": "Coverage", "id": "own", "status": "active", "payor": [claim["insurer"]],
        "beneficiary": { "reference": reference(beneficiary) },
    })];
    let mut plans = Vec::new();
    if draft.patient.has_earlier_plan {
        let ruling = |(it, sequence): (&Service, usize)| {
            json!({ "itemSequence": sequence, "adjudication": [
                { "category": coded("benefit"), "amount": money(it.dollars - it.left()) },
                { "category": coded("coinsurance"), "amount": money(it.left()) },
            ] })
        };
        contained.push(json!({
            "resourceType": "ClaimResponse", "id": "first", "status": "active", "use": "claim",
            "outcome": "complete", "patient": claim["patient"],
            "item": Value::from_iter(draft.entry.services.iter().zip(1..).map(ruling)),
        }));
        plans.push(json!({
            "sequence": 1, "focal": false, "coverage": { "reference": "Coverage/first" },
            "claimResponse": { "reference": "#first" },
        }));
    }
    let sequence = plans.len() + 1;
    plans.push(json!({ "sequence": sequence, "focal": true, "coverage": { "reference": "#own" } }));
    (claim["contained"], claim["insurance"]) = (contained.into(), plans.into());
}
