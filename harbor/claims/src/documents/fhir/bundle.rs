//! Taking the Claims out of a Bundle, so that each means the same by itself.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::inventory::entries;

const PARTIES: [&str; 4] = ["Patient", "Organization", "Practitioner", "PractitionerRole"];

/// The id under which a Claim is given the insurer that its Coverage contains.
const PAYOR: &str = "payor-of-focal-coverage";

/// A name that more entries have, on their several servers or in their versions, refers to none of them.
const NAMESAKES: usize = 64;

/// The entries of a Bundle, and the places of those that have each `fullUrl`, or each type and id.
#[derive(Default)]
pub(crate) struct Bundle<'a> {
    all: &'a [Value],
    named: BTreeMap<String, Vec<usize>>,
}

impl<'a> Bundle<'a> {
    pub fn of(bundle: &'a Value) -> Bundle<'a> {
        let all = bundle["entry"].as_array().map_or(&[][..], Vec::as_slice);
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for (place, entry) in all.iter().enumerate() {
            let url = entry["fullUrl"].as_str().map(str::to_owned);
            for name in url.into_iter().chain(local_name(&entry["resource"])) {
                named.entry(name).or_default().push(place);
            }
        }
        named.retain(|_, places| places.len() <= NAMESAKES);
        Bundle { all, named }
    }

    pub fn entries(&self) -> Entries<'_> {
        Entries { all: self.all, named: Some(&self.named), ..Entries::default() }
    }
}

/// The resources that came with a Claim.
#[derive(Clone, Copy, Default)]
pub(crate) struct Entries<'a> {
    all: &'a [Value],
    named: Option<&'a BTreeMap<String, Vec<usize>>>,
    /// The server that the Claim's relative references are to, if its entry says.
    base: Option<&'a str>,
    /// Whether they are seen from a resource on another server than the Claim's.
    is_abroad: bool,
}

impl<'a> Entries<'a> {
    /// As the one at `place` sees them.
    pub fn beside(self, place: usize) -> Entries<'a> {
        Entries { base: self.all.get(place).and_then(base_of), ..self }
    }

    /// Each with its place among the entries.
    pub fn claims(self) -> impl Iterator<Item = (usize, &'a Value)> {
        let resources = self.all.iter().map(|entry| &entry["resource"]);
        resources.enumerate().filter(|(_, resource)| resource["resourceType"] == "Claim")
    }

    /// The place of an entry whose Claim would be passed over.
    pub fn misplaced(self) -> Option<usize> {
        self.all.iter().map(|entry| &entry["resource"]).position(|resource| {
            match resource["resourceType"].as_str() {
                Some(kind) => kind != "Claim" && holds_claim(resource),
                None => !resource.is_null(),
            }
        })
    }

    /// The Claim with its insurer and its other plans' responses, wherever it has left those.
    pub fn completed(self, claim: &Value) -> Value {
        let mut whole = claim.clone();
        if claim.get("insurer").is_none() {
            self.add_insurer(claim, &mut whole);
        }
        self.contain_responses(&mut whole);
        whole
    }

    /// Whether `fits` holds for each part of an entry that completing and detaching a `value` may copy into it.
    pub fn all_copies(self, value: &Value, fits: &mut impl FnMut(&Value) -> bool) -> bool {
        match value {
            _ if self.all.is_empty() => true,
            Value::Array(values) => values.iter().all(|it| self.all_copies(it, fits)),
            Value::Object(fields) => {
                let named = is_urn(value).then(|| self.target(value)).flatten();
                let names = named
                    .iter()
                    .flat_map(|it| [&it["identifier"][0], &it["id"], &it["resourceType"]]);
                let coverage = self.target(&value["coverage"]);
                let payors = coverage.iter().flat_map(|it| [&it["payor"], &it["contained"]]);
                names.chain(payors).chain(self.target(&value["claimResponse"])).all(&mut *fits)
                    && fields.values().all(|it| self.all_copies(it, fits))
            }
            _ => true,
        }
    }

    /// What a Reference refers to, if that is exactly one of them.
    pub fn target(self, reference: &Value) -> Option<&'a Value> {
        self.entry_for(reference).map(|entry| &entry["resource"])
    }

    /// One that it refers to, or that the `holder` contains. With it come the holder and the entries for its own references.
    pub fn find(
        self,
        reference: &Value,
        holder: &'a Value,
    ) -> Option<(&'a Value, &'a Value, Entries<'a>)> {
        let Some(entry) = self.entries_for(reference)?.pop() else {
            return Some((contained_in(holder, reference)?, holder, self));
        };
        let is_abroad = self.base.zip(base_of(entry)).is_some_and(|(own, its)| own != its);
        let beside = Entries { base: base_of(entry).or(self.base), is_abroad, ..self };
        Some((&entry["resource"], &entry["resource"], beside))
    }

    /// [Finds](Self::find) each Encounter that a Claim or its items refer to.
    pub fn encounters(
        self,
        claim: &'a Value,
    ) -> impl Iterator<Item = (&'a Value, &'a Value, Entries<'a>)> {
        let mut seen = BTreeSet::new();
        let all = entries(&claim["item"]).chain([claim]).flat_map(|it| entries(&it["encounter"]));
        all.filter(move |it| seen.insert(it["reference"].as_str()))
            .filter_map(move |it| self.find(it, claim))
    }

    /// A literal reference as the Claim would give it. One to a contained resource names no one.
    pub fn name_for(self, reference: String) -> Option<String> {
        match self.base.filter(|_| self.is_abroad && !reference.contains(':')) {
            _ if reference.starts_with('#') => None,
            Some(base) => Some(format!("{base}{reference}")),
            None => Some(reference),
        }
    }

    fn entry_for(self, reference: &Value) -> Option<&'a Value> {
        self.entries_for(reference).filter(|all| all.len() == 1)?.pop()
    }

    /// Whether a Reference fits several resources that differ, among them or in what the `holder` contains.
    pub fn is_ambiguous(self, reference: &Value, holder: &Value) -> bool {
        let id = reference["reference"].as_str().and_then(|it| it.strip_prefix('#'));
        let own = entries(&holder["contained"]).filter(|it| id.is_some_and(|id| it["id"] == id));
        let all = self.entries_for(reference).unwrap_or_default();
        own.count() > 1 || all.windows(2).any(|it| it[0]["resource"] != it[1]["resource"])
    }

    /// Every server has an `Organization/1`, so a relative reference is never to an entry of another's.
    fn entries_for(self, reference: &Value) -> Option<Vec<&'a Value>> {
        let mut pieces = reference["reference"].as_str()?.split("/_history/");
        let (wanted, version) = (pieces.next()?, pieces.next());
        let local = wanted.split_once('/');
        let is_near = |entry| self.base.zip(base_of(entry)).is_none_or(|(own, its)| own == its);
        let names = [wanted.to_owned(), format!("{}{wanted}", self.base.unwrap_or_default())];
        let places =
            BTreeSet::from_iter(names.iter().filter_map(|it| self.named?.get(it)).flatten());
        let found = places.into_iter().map(|place| &self.all[*place]).filter(|entry| {
            let (url, resource) = (entry["fullUrl"].as_str(), &entry["resource"]);
            let is_named = url == Some(wanted)
                || self.base.and_then(|base| url?.strip_prefix(base)) == Some(wanted)
                || (local.is_some_and(|(kind, id)| {
                    resource["id"] == id && resource["resourceType"] == kind
                }) && is_near(entry));
            let its = || resource["meta"]["versionId"].as_str();
            is_named && version.is_none_or(|version| its().is_none_or(|it| it == version))
        });
        Some(found.collect())
    }

    /// A Claim may leave its insurer to be found in its focal Coverage. If that is an entry of its own, its
    /// references are to what it contains, or to its own server.
    fn add_insurer(self, claim: &Value, whole: &mut Value) -> Option<()> {
        let focal = claim["insurance"].as_array()?.iter().find(|it| it["focal"] == true)?;
        let Some(entry) = self.entry_for(&focal["coverage"]) else {
            whole["insurer"] = payor_of(contained_in(claim, &focal["coverage"])?)?.clone();
            return Some(());
        };
        let mut payor = payor_of(&entry["resource"])?.clone();
        match (payor["reference"].as_str(), base_of(entry).zip(self.base)) {
            (Some(text), _) if text.starts_with('#') => {
                contain(whole, PAYOR, contained_in(&entry["resource"], &payor)?.clone());
                payor["reference"] = format!("#{PAYOR}").into();
            }
            (Some(text), Some((its, own))) if its != own && !text.contains(':') => {
                payor["reference"] = format!("{its}{text}").into();
            }
            _ => {}
        }
        whole["insurer"] = payor;
        Some(())
    }

    /// Copies the ClaimResponses of the patient's other plans into a Claim, for its insurer to see. What
    /// changes from one export to the next is left out.
    fn contain_responses(self, claim: &mut Value) {
        let mut found = Vec::<(&Value, String)>::new();
        let plans = claim.get_mut("insurance").and_then(Value::as_array_mut);
        for (place, plan) in plans.into_iter().flatten().enumerate() {
            let target = self.target(&plan["claimResponse"]).filter(|_| plan["focal"] != true);
            let Some(response) = target.filter(|it| it.is_object()) else { continue };
            // Two plans that refer to one response must not seem to have one each.
            let shared = found.iter().find(|(other, _)| std::ptr::eq(*other, response));
            let id = shared.map_or(format!("response-of-plan-{}", place + 1), |it| it.1.clone());
            plan["claimResponse"] = json!({ "reference": format!("#{id}") });
            if shared.is_none() {
                found.push((response, id));
            }
        }
        for (response, id) in found {
            let mut fields = response.as_object().cloned().unwrap_or_default();
            fields.retain(|field, _| !["meta", "text", "contained"].contains(&field.as_str()));
            // Its own `#patient` is not the Claim's.
            if let Some(patient) = contained_in(response, &response["patient"]) {
                let id = format!("patient-of-{id}");
                fields["patient"] = json!({ "reference": format!("#{id}") });
                contain(claim, &id, patient.clone());
            }
            contain(claim, &id, fields.into());
        }
    }

    /// Replaces each `urn:` reference, which means nothing outside the Bundle and changes with every
    /// export, by the identifier or the id of its target, or else by its type. The directory may list a
    /// party that has neither by its `urn:`, so that stays.
    pub fn detach(self, value: &mut Value) {
        if let Some(target) = is_urn(value).then(|| self.target(value)).flatten() {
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

fn is_urn(reference: &Value) -> bool {
    reference["reference"].as_str().is_some_and(|it| it.starts_with("urn:"))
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

/// Of an entry whose `fullUrl` is a server's, up to the type of its resource.
fn base_of(entry: &Value) -> Option<&str> {
    let (start, _) = entry["fullUrl"].as_str()?.rsplit_once('/')?;
    start.strip_suffix(entry["resource"]["resourceType"].as_str()?).filter(|it| it.ends_with('/'))
}

fn payor_of(coverage: &Value) -> Option<&Value> {
    coverage["payor"].get(0).filter(|_| coverage["payor"].get(1).is_none())
}

fn contained_in<'a>(resource: &'a Value, reference: &Value) -> Option<&'a Value> {
    let id = reference["reference"].as_str()?.strip_prefix('#')?;
    let mut found = resource["contained"].as_array()?.iter().filter(|it| it["id"] == id);
    found.next().filter(|_| found.next().is_none())
}

/// Both must be objects.
fn contain(claim: &mut Value, id: &str, mut resource: Value) {
    resource["id"] = id.into();
    match claim["contained"].as_array_mut() {
        Some(contained) => contained.push(resource),
        None => claim["contained"] = json!([resource]),
    }
}
