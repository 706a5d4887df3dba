//! Taking the Claims out of a Bundle, so that each means the same by itself.

use serde_json::{Value, json};

const PARTIES: [&str; 4] = ["Patient", "Organization", "Practitioner", "PractitionerRole"];

/// The resources that came with a Claim.
#[derive(Clone, Copy, Default)]
pub(super) struct Entries<'a>(&'a [Value]);

impl<'a> Entries<'a> {
    pub fn of(bundle: &'a Value) -> Entries<'a> {
        Entries(bundle["entry"].as_array().map_or(&[], Vec::as_slice))
    }

    /// Each with its place among the entries.
    pub fn claims(self) -> impl Iterator<Item = (usize, &'a Value)> {
        let resources = self.0.iter().map(|entry| &entry["resource"]);
        resources.enumerate().filter(|(_, resource)| resource["resourceType"] == "Claim")
    }

    /// The place of an entry whose Claim would be passed over, or be billed though it asks for
    /// something else.
    pub fn misplaced(self) -> Option<usize> {
        self.0.iter().position(|entry| {
            let (resource, request) = (&entry["resource"], &entry["request"]);
            let is_for_claims = request["url"]
                .as_str()
                .is_some_and(|url| url.split(['/', '?']).any(|segment| segment == "Claim"));
            match resource["resourceType"].as_str() {
                Some("Claim") => {
                    request["method"].as_str().is_some_and(|it| !["POST", "PUT"].contains(&it))
                }
                Some(_) => is_for_claims || holds_claim(resource),
                None => is_for_claims || !resource.is_null(),
            }
        })
    }

    /// The Claim with its insurer and its other plans' responses, wherever it has left those.
    pub fn completed(self, claim: &Value) -> Value {
        let mut whole = claim.clone();
        if let (None, Some(payor)) = (claim.get("insurer"), self.payor(claim)) {
            whole["insurer"] = payor.clone();
        }
        self.contain_responses(&mut whole);
        whole
    }

    /// What a Reference refers to, if that is exactly one of them.
    pub fn target(self, reference: &Value) -> Option<&'a Value> {
        let wanted = reference["reference"].as_str()?;
        let mut found = self.0.iter().filter(|entry| {
            entry["fullUrl"] == wanted
                || local_name(&entry["resource"]).is_some_and(|it| it == wanted)
        });
        found.next().filter(|_| found.next().is_none()).map(|entry| &entry["resource"])
    }

    /// A Claim may leave its insurer to be found in its focal Coverage.
    fn payor(self, claim: &'a Value) -> Option<&'a Value> {
        let focal = claim["insurance"].as_array()?.iter().find(|it| it["focal"] == true)?;
        let contained = || {
            let id = focal["coverage"]["reference"].as_str()?.strip_prefix('#')?;
            claim["contained"].as_array()?.iter().find(|resource| resource["id"] == id)
        };
        match &self.target(&focal["coverage"]).or_else(contained)?["payor"].as_array()?[..] {
            [payor] => Some(payor),
            _ => None,
        }
    }

    /// Copies the ClaimResponses of the patient's other plans into a Claim, for its insurer to see. What
    /// changes from one export to the next is left out.
    fn contain_responses(self, claim: &mut Value) {
        let mut contained = Vec::new();
        let plans = claim.get_mut("insurance").and_then(Value::as_array_mut);
        for (place, plan) in plans.into_iter().flatten().enumerate() {
            let target = self.target(&plan["claimResponse"]).filter(|_| plan["focal"] != true);
            let Some(mut response) = target.and_then(Value::as_object).cloned() else { continue };
            response.retain(|field, _| !["meta", "text", "contained"].contains(&field.as_str()));
            let id = format!("response-of-plan-{}", place + 1);
            plan["claimResponse"] = json!({ "reference": format!("#{id}") });
            response.insert("id".into(), id.into());
            contained.push(Value::Object(response));
        }
        if !contained.is_empty() {
            let own = claim["contained"].as_array().cloned().unwrap_or_default();
            claim["contained"] = [own, contained].concat().into();
        }
    }

    /// Replaces each `urn:` reference, which means nothing outside the Bundle and changes with every
    /// export, by the identifier or the id of its target, or else by its type. The directory may list a
    /// party that has neither by its `urn:`, so that stays.
    pub fn detach(self, value: &mut Value) {
        let is_urn = value["reference"].as_str().is_some_and(|it| it.starts_with("urn:"));
        if let Some(target) = is_urn.then(|| self.target(value)).flatten() {
            match (target["identifier"].get(0), local_name(target)) {
                (Some(identifier), _) => *value = json!({ "identifier": identifier }),
                (None, Some(name)) => *value = json!({ "reference": name }),
                (None, None) if PARTIES.iter().any(|it| target["resourceType"] == *it) => {}
                (None, None) => *value = json!({ "type": target["resourceType"] }),
            }
            return;
        }
        match value {
            Value::Array(values) => values.iter_mut().for_each(|it| self.detach(it)),
            Value::Object(fields) => fields.values_mut().for_each(|it| self.detach(it)),
            _ => {}
        }
    }
}

/// One that is `contained` is only referred to.
fn holds_claim(value: &Value) -> bool {
    match value {
        Value::Array(values) => values.iter().any(holds_claim),
        Value::Object(fields) => {
            value["resourceType"] == "Claim"
                || fields.iter().any(|(name, it)| name != "contained" && holds_claim(it))
        }
        _ => false,
    }
}

fn local_name(resource: &Value) -> Option<String> {
    Some(format!("{}/{}", resource["resourceType"].as_str()?, resource["id"].as_str()?))
}
