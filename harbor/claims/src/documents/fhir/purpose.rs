//! What a Claim asks for. Its `status` and its `related` decide, and all else that says so must agree.

use std::collections::BTreeSet;

use ledgerline_x12::{Effect, Remark};
use serde_json::Value;

use super::inventory::{entries, list_of};

/// The relationships by which one Claim takes the place of another.
pub(super) const REPLACING: [&str; 2] = ["prior", "replaces"];

/// The relationship of a Claim that stands beside another.
pub(super) const ASSOCIATED: &str = "associated";

/// The frequency codes of a bill that is paid beside any other. A type of bill may give none.
const NEW_BILLS: [&str; 9] = ["1", "2", "3", "4", "5", "9", "X", "x", ""];

/// A UB-04 type of bill, such as `0131`.
struct BillType<'a> {
    code: &'a str,
    facility: &'a str,
    frequency: &'a str,
    /// Whether it is the `code` of a `supportingInfo`.
    is_coded: bool,
}

impl BillType<'_> {
    fn new(code: &Value, is_coded: bool) -> Option<BillType<'_>> {
        let code = code.as_str()?;
        let (facility, frequency) = code.trim_start_matches('0').split_at_checked(2)?;
        let has_form = facility.bytes().all(|it| it.is_ascii_digit()) && frequency.len() <= 1;
        (is_coded || has_form).then_some(BillType { code, facility, frequency, is_coded })
    }
}

/// Wherever a Claim gives them.
fn bill_types(claim: &Value) -> Vec<BillType<'_>> {
    let is_listed = |info, coding| list_of(info, coding)("typeofbill", 1);
    let mut all = Vec::new();
    for info in entries(&claim["supportingInfo"]) {
        for (field, is_coded) in [("code", true), ("valueCodeableConcept", false)] {
            let codings = entries(&info[field]["coding"]).filter(|it| is_listed(info, it));
            all.extend(codings.filter_map(|it| BillType::new(&it["code"], is_coded)));
        }
        let text = BillType::new(&info["valueString"], false);
        all.extend(text.filter(|_| is_listed(info, &Value::Null)));
    }
    // FHIR has `subType` for this, so there a code in its full form, as `0131` is, counts in any system. So does
    // one that would replace or void, which must not be paid as a new bill.
    let types = entries(&claim["type"]["coding"]).filter(|it| is_listed(&Value::Null, it));
    let counts_anywhere = |it: &Value| {
        it["code"].as_str().is_some_and(|it| {
            it.len() == 4 && it.starts_with('0') || it.len() == 3 && it.ends_with(['7', '8'])
        })
    };
    let subtypes = entries(&claim["subType"]["coding"]);
    let subtypes = subtypes
        .filter(|it| it["system"].is_null() || counts_anywhere(it) || is_listed(&Value::Null, it));
    let codings = types.chain(subtypes);
    all.extend(codings.filter_map(|it| BillType::new(&it["code"], false)));
    all
}

/// The kind of facility and the frequency code, if it has a type of bill.
pub(super) fn facility(claim: &Value) -> Option<(String, String)> {
    let fullest = bill_types(claim).into_iter().max_by_key(|it| it.frequency.parse::<u8>().ok())?;
    Some((fullest.facility.into(), fullest.frequency.into()))
}

/// Where a Claim says that it is something else than the new bill, or the correction, that it is taken for.
pub(super) fn remarks(claim: &Value, is_correction: bool) -> Vec<Remark> {
    let (mut remarks, types) = (Vec::new(), bill_types(claim));
    for BillType { code, frequency, is_coded, .. } in &types {
        if !(NEW_BILLS.contains(frequency) || (*frequency == "7" && is_correction)) {
            let why = "is not that of a new bill, or of a correction that names its `prior` claim";
            let effect = if *is_coded { Effect::Refused(why) } else { Effect::Objection(why) };
            remarks.push(Remark::new(&format!("type of bill {code}"), effect));
        } else if is_correction && ["3", "4", "5"].contains(frequency) {
            let why = "adds to a bill, and a `prior` replaces one: give `associated`, or a type that ends in 7";
            remarks.push(Remark::new(&format!("type of bill {code}"), Effect::Objection(why)));
        }
    }
    let frequencies = types.iter().filter_map(|it| it.frequency.parse::<u8>().ok());
    let is_unclear = |related: &Value| {
        let has =
            |code: &str| entries(&related["relationship"]["coding"]).any(|it| it["code"] == code);
        REPLACING.into_iter().any(has) == has(ASSOCIATED)
    };
    let mut labels = ["security", "tag"].into_iter().flat_map(|it| entries(&claim["meta"][it]));
    let all = [
        (BTreeSet::from_iter(frequencies).len() > 1, "the Claim", "has two types of bill"),
        (
            entries(&claim["related"]).any(is_unclear),
            "Claim.related.relationship",
            "must be one of `prior`, `replaces` and `associated`",
        ),
        (labels.any(|it| it["code"] == "HTEST"), "Claim.meta", "marks it as test data"),
    ];
    let found = all.into_iter().filter(|(is_so, ..)| *is_so);
    remarks.extend(found.map(|(_, name, why)| Remark::new(name, Effect::Objection(why))));
    remarks
}

pub(crate) fn replaces_another(claim: &Value) -> bool {
    let mut codings =
        entries(&claim["related"]).flat_map(|it| entries(&it["relationship"]["coding"]));
    codings.any(|coding| REPLACING.iter().any(|code| coding["code"] == *code))
}
