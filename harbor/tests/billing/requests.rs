//! Each option of a FHIR request is honoured or refused.

use serde_json::{Value, json};

use super::desk::{Desk, Gateway, resource};
use crate::common::tools::succeed;

/// The status and the body of the answer. With a `body` it is a POST.
fn ask(gateway: &Gateway, path: &str, header: &str, body: Option<&Value>) -> (u16, Value) {
    let mut curl = gateway.curl(&format!("/fhir{path}"));
    curl.args(["-H", "Content-Type: application/fhir+json", "-H", header, "-w", "%{http_code}"]);
    let said = succeed(curl.args(body.iter().flat_map(|it| ["-d".into(), it.to_string()])));
    let (body, status) = said.split_at(said.len() - 3);
    (status.parse().unwrap(), body.parse().unwrap_or_default())
}

fn batch(name: &str, request: Value) -> Value {
    let entry = json!({ "resource": resource(name, 100), "request": request });
    json!({ "resourceType": "Bundle", "type": "batch", "entry": [entry] })
}

const PLAIN: &str = "X-Request-Id: 1";

#[test]
fn a_request_that_is_not_plainly_to_bill_bills_nothing() {
    let desk = Desk::open();
    let (gateway, claim) = (desk.gateway("m7"), resource("A", 100));
    let refuses = |path: &str, header, body| {
        let (status, answer) = ask(&gateway, path, header, body);
        assert_eq!(
            (status, &answer["resourceType"]),
            (400, &json!("OperationOutcome")),
            "{path} {header}"
        );
    };
    let bundles = [
        json!({ "method": "POST", "url": "Claim/$validate" }),
        json!({ "method": "POST", "url": "Claim", "ifNoneExist": "identifier=B" }),
    ]
    .map(|request| batch("A", request));
    for bundle in &bundles {
        ["", "/Claim/$submit"].into_iter().for_each(|path| refuses(path, PLAIN, Some(bundle)));
        assert!(desk.submit("fhir", bundle).is_empty());
    }
    for header in [
        "If-None-Exist: identifier=B",
        "If-Match: W/\"1\"",
        "If-None-Match: *",
        "Prefer: respond-async",
        "X-HTTP-Method-Override: DELETE",
        "X-Provenance: {}",
        "Accept: application/fhir+xml",
        "Accept: application/fhir+json; fhirVersion=3.0",
    ] {
        ["/Claim", "/Claim/$submit"].into_iter().for_each(|it| refuses(it, header, Some(&claim)));
    }
    for path in ["/Claim?dryRun=true", "/Claim?identifier=B", "/Claim/$submit?_format=xml"] {
        refuses(path, PLAIN, Some(&claim));
    }
    let parameter =
        json!([{ "name": "resource", "resource": claim }, { "name": "mode", "valueCode": "test" }]);
    let parameters = json!({ "resourceType": "Parameters", "parameter": parameter });
    refuses("/Claim/$submit", PLAIN, Some(&parameters));
    for path in [
        "/Claim?_count=0",
        "/Claim?status=",
        "/Claim?status:identifier=active",
        "/Claim?_format=xml",
        "/Claim/r0.W1001.m7.m0.1?_elements=id",
        "/metadata?mode=terminology",
    ] {
        refuses(path, PLAIN, None);
    }
    assert_eq!(
        gateway.get("/fhir/Claim?_total=accurate&_format=application/fhir+json")["total"],
        0
    );
}

#[test]
fn an_answer_holds_what_the_caller_prefers() {
    let desk = Desk::open();
    let gateway = desk.gateway("m7");
    for (wanted, kind) in [
        ("representation", json!("Claim")),
        ("OperationOutcome", json!("OperationOutcome")),
        ("minimal", Value::Null),
    ] {
        let header = &format!("Prefer: handling=strict, return={wanted}");
        let (status, answer) =
            ask(&gateway, "/Claim?_format=json", header, Some(&resource(wanted, 100)));
        assert_eq!((status, &answer["resourceType"]), (201, &kind));
        let again = batch(wanted, json!({ "method": "POST", "url": "Claim" }));
        let entry = &ask(&gateway, "", header, Some(&again)).1["entry"][0];
        let held = entry.get("resource").unwrap_or(&entry["response"]["outcome"]);
        assert_eq!(
            (&entry["response"]["status"], &held["resourceType"]),
            (&json!("200 OK"), &kind)
        );
    }
    assert_eq!(ask(&gateway, "/Claim?_total=accurate&_count=1", PLAIN, None).0, 400);
}
