//! FHIR Claims and Bundles, and the records of claims and rulings: another member wrote them.

use std::time::SystemTime;

use ledgerline_harbor::fhir::{self, ClaimResponse};
use ledgerline_harbor::{
    Claim, ClaimId, Dated, Directory, Line, LineRuling, Record, Response, Stage, Status, Version,
};

const CLAIMS: &str = include_str!("../../../harbor/python/examples/claims.ndjson");

pub fn seeds() -> Vec<Vec<u8>> {
    let first = CLAIMS.lines().next().expect("there is an example");
    let related = r#"{"related":[{"relationship":{"coding":[{"code":"prior"}]},"claim":{"reference":"Claim/r0.a-2e.m1.m0.7"}}],"#;
    let correction = first.replacen('{', related, 1).replace("Patient/ada", "urn:uuid:1");
    let patient = r#"{"fullUrl":"urn:uuid:1","resource":{"resourceType":"Patient","id":"ada"}}"#;
    let bundle =
        format!(r#"{{"resourceType":"Bundle","entry":[{patient},{{"resource":{correction}}}]}}"#);
    let (lines, reference) =
        (vec![Line::new("99213", 13_557), Line::new("73721", 185_000)], Some("1".into()));
    let claim = Claim { lines, reference, document: first.into(), ..Claim::default() };
    vec![CLAIMS.into(), bundle.into(), claim.to_value().to_vec()]
}

pub fn run(input: &[u8]) -> bool {
    let directory =
        Directory::from_json(include_str!("../../../harbor/python/examples/directory.json"));
    let directory = directory.expect("the example is valid");
    let is_fhir = str::from_utf8(input).is_ok_and(|text| fhir::read_all(text, &directory).is_ok());
    let _ = Response::from_value(input);
    // The rules see to it that the charges have a sum.
    let has_sum = |claim: &Claim| {
        claim.lines.iter().try_fold(0_u32, |sum, it| sum.checked_add(it.billed)).is_some()
    };
    let Some(claim) = Claim::from_value(input).filter(has_sum) else { return is_fhir };
    assert_eq!(ClaimResponse::new(&denied(claim)).0["outcome"], "complete");
    true
}

fn denied(claim: Claim) -> Version {
    fn dated<R>(record: R) -> Dated<R> {
        Dated { at: SystemTime::UNIX_EPOCH, record }
    }
    let lines =
        vec![LineRuling::denied("CO-50".parse().expect("it is a reason")); claim.lines.len()];
    Version {
        unopened: Default::default(),
        id: ClaimId::from_key(&"claim/r0/ada/m1/m0/1".into()).expect("it is a key"),
        claim: dated(claim),
        status: dated(Status { stage: Stage::Denied, note: Vec::new() }),
        response: Some(dated(Response { lines, ..Response::default() })),
        payment: None,
        refund: None,
        void: None,
    }
}
