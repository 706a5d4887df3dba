//! Which procedure an item bills. The order of its codings means nothing, so they must agree.

use std::collections::BTreeSet;

use crate::documents::fhir::elements::{Concept, is_code};
use crate::documents::fhir::flaw::Flaw;
use crate::documents::fhir::resource::Item;
use crate::{Directory, Procedure};

/// A code of one of these is a procedure as it stands.
const PROCEDURES: [&str; 4] = [
    "http://www.ama-assn.org/go/cpt",
    "https://www.cms.gov/Medicare/Coding/HCPCSReleaseCodeSets",
    "http://www.cms.gov/Medicare/Coding/HCPCSReleaseCodeSets",
    "http://www.ada.org/cdt",
];

/// So is one of these, in an item that has no other.
const REVENUE_CODES: [&str; 3] = [
    "https://www.nubc.org/CodeSystem/RevenueCodes",
    "http://www.nubc.org/CodeSystem/RevenueCodes",
    "urn:oid:2.16.840.1.113883.6.301.3",
];

/// As in an 837, an item is priced by its revenue code only if it has no other. A code that the directory lists counts
/// before a standard one.
///
/// With an objection it is not to be billed. It is still mapped, since it may repeat or cancel a stored claim.
pub(super) fn procedure(
    directory: &Directory,
    item: &Item,
) -> Result<(Procedure, Option<Flaw>), Flaw> {
    let (service, number) = (&item.product_or_service, item.sequence.get());
    let has_service = service.code_where(is_code).is_some()
        || service.names().any(|name| directory.procedures.contains_key(&name));
    let concept: &Concept = if has_service { service } else { &item.revenue };
    let [mut listed, mut standard, mut revenue] = [const { BTreeSet::new() }; 3];
    for ((system, code), name) in concept.codings().zip(concept.names()) {
        let entry = directory.procedures.get(&name).map(String::as_str);
        listed.extend(entry);
        if system.map_or(!has_service, |it| REVENUE_CODES.contains(&it)) {
            revenue.insert(entry.unwrap_or(code));
        } else if system.is_some_and(|it| PROCEDURES.contains(&it)) {
            standard.insert(entry.unwrap_or(code));
        }
    }
    let standard = if standard.is_empty() { revenue } else { standard };
    let is_ambiguous = listed.len() > 1 || standard.len() > 1;
    match (listed.first().or(standard.first()), concept.code_where(is_code)) {
        (Some(code), _) => Ok(((*code).into(), is_ambiguous.then_some(Flaw::TwoCodes(number)))),
        (None, Some(code)) if !has_service => {
            Ok((code.into(), Some(Flaw::UnlistedRevenue(number))))
        }
        _ => Err(Flaw::UnlistedCode(number)),
    }
}
