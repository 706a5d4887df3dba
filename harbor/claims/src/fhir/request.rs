//! What a Bundle and its entries ask of a server. Whatever is not listed here is refused, since to pass over it could
//! bill a Claim that was only to be checked, or was to be billed on a condition.

use serde_json::Value;

use crate::documents::fhir::flaw::Flaw;
use crate::documents::fhir::inventory::entries;

/// A `message` names an operation, and a `history` has versions that no longer stand.
const TYPES: &str =
    "batch transaction collection searchset document batch-response transaction-response";

const BUNDLE: &str =
    "resourceType meta language identifier type timestamp total link entry signature issues";
const ENTRY: &str = "link fullUrl resource search request response";

fn is_in(names: &str, name: &str) -> bool {
    names.split(' ').any(|it| it == name)
}

/// The first field of an object that is not among `names`, and is no more than an id or an extension.
fn stray<'a>(object: &'a Value, names: &str) -> Option<&'a String> {
    let is_known =
        |name: &str| is_in(names, name) || is_in("id extension", name) || name.starts_with('_');
    let mut fields = object.as_object()?.iter();
    fields.find(|(name, value)| !is_known(name) && !value.is_null()).map(|(name, _)| name)
}

fn unsupported(path: &str, name: &str) -> Flaw {
    let name = name.chars().filter(char::is_ascii_alphanumeric).take(64);
    Flaw::Unsupported(format!("{path}.{}", String::from_iter(name)))
}

/// Checks that a Bundle asks for nothing but to have its Claims billed. Any other resource passes.
pub(super) fn check(bundle: &Value) -> Result<(), Flaw> {
    if bundle["resourceType"] != "Bundle" {
        return Ok(());
    }
    if let Some(name) = stray(bundle, BUNDLE) {
        return Err(unsupported("Bundle", name));
    }
    if !bundle["type"].is_null() && !bundle["type"].as_str().is_some_and(|it| is_in(TYPES, it)) {
        return Err(Flaw::Unsupported("a Bundle of this type".into()));
    }
    entries(&bundle["entry"]).zip(1..).try_for_each(|(entry, number)| {
        check_entry(entry).map_err(|flaw| Flaw::Entry(number, flaw.into()))
    })
}

fn check_entry(entry: &Value) -> Result<(), Flaw> {
    let (resource, request) = (&entry["resource"], &entry["request"]);
    // No other resource is kept, so it makes no difference whether a server has one already.
    let names =
        if resource["resourceType"] == "Claim" { "method url" } else { "method url ifNoneExist" };
    if let Some((path, name)) = (stray(entry, ENTRY).map(|it| ("entry", it)))
        .or(stray(request, names).map(|it| ("request", it)))
    {
        return Err(unsupported(path, name));
    }
    let is_write = request["method"] == "POST" || request["method"] == "PUT";
    let url = &request["url"];
    let is_plain = url.is_null() || url.as_str().is_some_and(|url| is_place_of(resource, url));
    if request.is_null() || (is_write && is_plain) { Ok(()) } else { Err(Flaw::Request) }
}

/// Whether a URL is that of the `resource` itself, or of its type, on any server.
fn is_place_of(resource: &Value, url: &str) -> bool {
    let Some(kind) = resource["resourceType"].as_str() else { return false };
    let path = url.split_once('?').filter(|_| kind != "Claim").map_or(url, |(path, _)| path);
    let is_base = |base: &str| {
        let is_server =
            base.starts_with("http") && base.ends_with('/') && !base.contains(['$', '%', '?', '#']);
        base.is_empty() || base == "/" || is_server
    };
    let is_own = |id: &str| match resource["id"].as_str() {
        _ if ["$submit", "%24submit"].contains(&id) => kind == "Claim",
        _ if id.starts_with(['$', '%', '_']) || id.contains('?') => false,
        own => id.is_empty() || own.is_none_or(|own| own == id),
    };
    let is_type = |path: &str| path.strip_suffix(kind).is_some_and(is_base);
    is_type(path) || path.rsplit_once('/').is_some_and(|(start, id)| is_type(start) && is_own(id))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn passes(kind: &str, request: Value) -> bool {
        let entry = json!({ "resource": { "resourceType": kind, "id": "1" }, "request": request });
        check(&json!({ "resourceType": "Bundle", "type": "batch", "entry": [entry] })).is_ok()
    }

    #[test]
    fn a_claim_is_only_posted_or_put_in_its_own_place() {
        let to =
            |url| ["POST", "PUT"].map(|it| passes("Claim", json!({ "method": it, "url": url })));
        for url in ["Claim", "/Claim", "Claim/1", "Claim/$submit", "https://a.example/fhir/Claim"] {
            assert_eq!(to(url), [true; 2], "{url}");
        }
        for url in [
            "Claim/$validate",
            "Claim/%24validate",
            "Claim/1/$validate",
            "$validate",
            "Claim/_search",
            "Claim/2",
            "Claim?identifier=1",
            "Claim/$submit?mode=test",
            "Patient",
            "$validate/Claim",
            "",
        ] {
            assert_eq!(to(url), [false; 2], "{url}");
        }
        for method in ["GET", "HEAD", "DELETE", "PATCH", ""] {
            assert!(!passes("Claim", json!({ "method": method, "url": "Claim/1" })), "{method}");
        }
        assert!(!passes("Claim", json!("Claim/$validate")));
    }

    #[test]
    fn no_condition_is_passed_over_unless_it_is_on_a_resource_that_is_not_kept() {
        for field in [
            "ifNoneExist",
            "ifMatch",
            "ifNoneMatch",
            "ifModifiedSince",
            "modifierExtension",
            "dryRun",
        ] {
            let with = |kind| passes(kind, json!({ "method": "POST", "url": kind, field: "x" }));
            assert_eq!(["Claim", "Patient"].map(with), [false, field == "ifNoneExist"], "{field}");
        }
        assert!(passes("Patient", json!({ "method": "PUT", "url": "Patient?identifier=a/b" })));
        assert!(!passes("Patient", json!({ "method": "POST", "url": "Patient/$merge" })));
    }

    #[test]
    fn a_bundle_has_no_type_or_field_that_is_not_understood() {
        for (field, value) in [
            ("type", json!("message")),
            ("type", json!("Transaction")),
            ("implicitRules", json!("urn:rules")),
            ("entry", json!([{ "modifierExtension": [{}] }])),
        ] {
            assert!(check(&json!({ "resourceType": "Bundle", field: value })).is_err(), "{field}");
        }
    }
}
