//! Every field that a Claim and an earlier plan's ClaimResponse may have, with what it means for the amounts.
//!
//! The tables have all of R4, and what is inert of R5. A field that is not listed refuses the Claim, since it may be a
//! misspelt date or amount. FHIR lets no `extension` change what a resource means, so that is inert anywhere.

use ledgerline_x12::{CONDITION_CODES, Effect, Remark, VALUE_CODES, of_span};
use serde_json::Value;

use super::elements::cents;

/// The fields of an object, with spaces between their names.
pub(super) struct Fields {
    used: &'static str,
    inert: &'static str,
    /// Those that are used, and have fields of their own that bear on an amount.
    nested: &'static [(&'static str, &'static Fields)],
}

const MONEY: Fields = Fields { used: "value currency", inert: "", nested: &[] };
const PERIOD: Fields = Fields { used: "start end", inert: "", nested: &[] };
const QUANTITY: Fields =
    Fields { used: "value comparator unit system code", inert: "", nested: &[] };

pub(super) const CLAIM: Fields = Fields {
    used: "resourceType identifier contained status use patient provider insurer created meta \
        supportingInfo type subType",
    inert: "language text enterer priority fundsReserve prescription referral facility \
        originalPrescription careTeam diagnosis procedure accident \
        traceNumber encounter event diagnosisRelatedGroup patientPaid",
    nested: &[
        ("item", &ITEM),
        ("insurance", &INSURANCE),
        ("related", &Fields { used: "claim relationship reference", inert: "", nested: &[] }),
        ("payee", &Fields { used: "type party", inert: "", nested: &[] }),
        ("billablePeriod", &PERIOD),
        ("total", &MONEY),
    ],
};

/// Its `net` is the sum of its `detail`s, with their `tax`.
const ITEM: Fields = Fields {
    used: "sequence revenue productOrService modifier servicedDate factor",
    inert: "careTeamSequence diagnosisSequence procedureSequence informationSequence category udi \
        programCode locationCodeableConcept locationAddress locationReference bodySite subSite \
        encounter detail traceNumber request patientPaid tax",
    nested: &[("servicedPeriod", &PERIOD), ("quantity", &QUANTITY), ("unitPrice net", &MONEY)],
};

const INSURANCE: Fields = Fields {
    used: "sequence focal coverage claimResponse",
    inert: "identifier businessArrangement preAuthRef",
    nested: &[],
};

pub(super) const RESPONSE: Fields = Fields {
    used: "resourceType status use outcome patient payeeType error",
    inert: "meta language text contained identifier type subType created insurer requestor request \
        disposition preAuthRef preAuthPeriod fundsReserve formCode form processNote insurance \
        communicationRequest traceNumber decision event encounter diagnosisRelatedGroup",
    nested: &[("item addItem", &RULING), ("adjudication total", &ENTRY), ("payment", &PAYMENT)],
};

/// An `addItem` also describes a service, as a Claim's item does.
const RULING: Fields = Fields {
    used: "itemSequence",
    inert: "noteNumber detail detailSequence subdetailSequence provider productOrService modifier \
        programCode servicedDate servicedPeriod locationCodeableConcept locationAddress \
        locationReference quantity unitPrice factor net bodySite subSite \
        traceNumber reviewOutcome revenue request tax",
    nested: &[("adjudication", &ENTRY)],
};

const ENTRY: Fields =
    Fields { used: "category reason value", inert: "quantity", nested: &[("amount", &MONEY)] };

const PAYMENT: Fields = Fields {
    used: "type",
    inert: "adjustmentReason date identifier",
    nested: &[("amount adjustment", &MONEY)],
};

impl Fields {
    /// The path of the first field that is not listed, or that holds a modifier.
    fn stray(&self, value: &Value) -> Option<String> {
        if let Value::Array(values) = value {
            return values.iter().find_map(|it| self.stray(it));
        }
        value.as_object()?.iter().find_map(|(name, value)| {
            let is_in = |names: &str| names.split(' ').any(|it| it == name);
            if let Some((_, fields)) = self.nested.iter().find(|(names, _)| is_in(names)) {
                return Some(format!("{name}.{}", fields.stray(value)?));
            }
            // `_status` holds the extensions of `status`.
            let is_known = name.starts_with('_')
                || [self.used, self.inert, "id extension"].into_iter().any(is_in);
            match is_known || value.is_null() || value.as_array().is_some_and(Vec::is_empty) {
                true if name == "contained" || !is_modified(value) => None,
                true => Some(format!("{name}.modifierExtension")),
                false => Some(name.clone()),
            }
        })
    }

    pub fn remark(&self, resource: &Value) -> Option<Remark> {
        let path = format!("{}.{}", resource["resourceType"].as_str()?, self.stray(resource)?);
        Some(Remark::new(&path, Effect::Refused("is not understood, and may change an amount")))
    }
}

pub(super) fn is_modified(value: &Value) -> bool {
    match value {
        Value::Array(values) => values.iter().any(is_modified),
        Value::Object(fields) => {
            !value["modifierExtension"][0].is_null() || fields.values().any(is_modified)
        }
        _ => false,
    }
}

pub(crate) fn entries(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// The entries of a `supportingInfo` that have one of these `categories`.
pub(super) fn told<'a>(
    info: &'a Value,
    categories: &'static [&str],
) -> impl Iterator<Item = &'a Value> {
    let is_wanted = |coding: &Value| categories.iter().any(|it| coding["code"] == *it);
    entries(info).filter(move |it| entries(&it["category"]["coding"]).any(is_wanted))
}

pub(super) fn ends(period: &Value) -> [Option<&str>; 2] {
    ["start", "end"].map(|it| period[it].as_str())
}

/// Tells whether a `coding` in an entry of `supportingInfo` is of the UB-04's list with a name and a number.
/// That list may be named by its system, by that system's OID, or by the entry's category.
pub(super) fn list_of(info: &Value, coding: &Value) -> impl Fn(&str, u8) -> bool + use<> {
    let categories = entries(&info["category"]["coding"]).map(|it| &it["code"]);
    let names = categories.chain([&coding["system"]]).filter_map(Value::as_str);
    let names = String::from_iter(names.map(|it| it.to_lowercase().replace(['-', '_'], "") + " "));
    move |name, oid| {
        names.contains(name)
            || names.contains(&format!("113883.6.301.{oid} "))
            || (name == "conditioncode" && names.contains("nubc") && names.contains("condition"))
    }
}

/// Of the UB-04's codes in a Claim's `supportingInfo`, which mean what they do in an 837.
pub(super) fn of_codes(claim: &Value) -> Vec<Remark> {
    let of_coding = |info: &Value, coding: &Value| {
        let (is, code) = (list_of(info, coding), coding["code"].as_str()?);
        if is("conditioncode", 2) {
            Some(CONDITION_CODES.remark(code, 0))
        } else if is("valuecode", 6) {
            VALUE_CODES
                .remark(code, 0)
                .with_amount(info["valueQuantity"]["value"].as_f64().and_then(cents))
        } else {
            is("occurrencespan", 8).then(|| of_span(code, ends(&info["timingPeriod"])))
        }
    };
    entries(&claim["supportingInfo"])
        .flat_map(|info| {
            entries(&info["code"]["coding"]).filter_map(|coding| of_coding(info, coding))
        })
        .collect()
}
