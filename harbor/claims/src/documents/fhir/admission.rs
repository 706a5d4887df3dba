//! When a Claim's patient was admitted and discharged.

use serde_json::{Value, json};

use super::bundle::Entries;
use super::elements::concept;
use super::inventory::{ends, entries, told};

const HOSPITALIZED: &str = "hospitalized";
const CATEGORIES: &str = "http://terminology.hl7.org/CodeSystem/claiminformationcategory";

/// The period of the admission in a `supportingInfo`, if it has only one.
pub(super) fn admission(info: &Value) -> Option<&Value> {
    let mut all = told(info, &["admissionperiod"]).filter_map(|it| it.get("timingPeriod"));
    all.next().filter(|_| all.next().is_none())
}

/// The periods of the stays in a hospital that are among its Encounters.
fn visits<'a>(claim: &'a Value, beside: Entries<'a>) -> impl Iterator<Item = &'a Value> {
    let is_stay =
        |it: &&Value| ["IMP", "ACUTE", "NONAC"].iter().any(|code| it["class"]["code"] == *code);
    beside.encounters(claim).map(|(it, ..)| it).filter(is_stay).filter_map(|it| it.get("period"))
}

/// The first admission and the last discharge that it gives anywhere. It may also tell of a stay before the billed one.
pub(super) fn stay<'a>(claim: &'a Value, beside: Entries<'a>) -> [Option<&'a str>; 2] {
    let [from, _] = ends(&claim["billablePeriod"]).map(|it| it?.get(..10));
    let told = |category| {
        told(&claim["supportingInfo"], category).map(|it| match it["timingDate"].as_str() {
            Some(day) => [Some(day), None],
            None => ends(&it["timingPeriod"]),
        })
    };
    let others = told(&[HOSPITALIZED]).chain(visits(claim, beside).map(ends));
    let others = others.filter(|[_, end]| end.is_none_or(|it| it.get(..10) > from));
    let all = told(&["admissionperiod"]).chain(others).filter(|it| *it != [None; 2]);
    all.reduce(|[first, last], [start, end]| [first.min(start), last.and(end).and(last.max(end))])
        .unwrap_or_default()
}

/// Has a `document` give the stay that only the Bundle gives for the Claim that was `sent`, if there is such a one.
pub(crate) fn add_stay(document: &mut Value, sent: &Value, beside: Entries) -> bool {
    let found = stay(sent, beside);
    if found == stay(sent, Entries::default()) {
        return false;
    }
    let mut all = Vec::from_iter(entries(&document["supportingInfo"]).cloned());
    let last = all.iter().filter_map(|it| it["sequence"].as_u64()).max().unwrap_or(0);
    let period = ["start", "end"].into_iter().zip(found).filter_map(|(name, it)| Some((name, it?)));
    all.push(json!({
        "sequence": last.saturating_add(1),
        "category": concept(CATEGORIES, HOSPITALIZED),
        "timingPeriod": Value::from_iter(period),
    }));
    document["supportingInfo"] = all.into();
    true
}
