//! The short texts that name things in Harbor. Each has one meaning, and reads back as it was written.

use ledgerline_harbor::fhir::{claim_named, number_in, patient_named, resource_id};
use ledgerline_harbor::{ClaimId, Directory, Reason};

pub fn seeds() -> Vec<Vec<u8>> {
    let directory = include_str!("../../../harbor/x12/samples/directory.json");
    let names = ["CO-B13", "claim/r0/W1002-03/m40/m0/7", "r0.a-2e.m1.m0.7", directory];
    names.map(Vec::from).into()
}

pub fn run(input: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(input) else { return false };
    // A group may be in either case, since records hold it in lower case.
    let reason = text.parse::<Reason>();
    assert!(reason.iter().all(|reason| reason.to_string() == text.to_ascii_uppercase()));
    let directory = Directory::from_json(text);
    patient_named(text, "m0", directory.as_ref().unwrap_or(&Directory::default()));
    number_in(text);

    let claim = claim_named(text).or_else(|| ClaimId::from_key(&text.into()));
    if let Some(claim) = &claim {
        let id = resource_id(claim);
        let keys = [
            claim.claim_key(),
            claim.status_key(),
            claim.response_key(),
            claim.payment_key(),
            claim.refund_key(),
            claim.void_key(),
        ];
        assert!(id == text || keys.contains(&text.into()), "that is no name of {id}");
        assert_eq!(number_in(&id), Some(claim.id));
        assert!(claim_named(&id).is_none_or(|named| named == *claim));
    }
    reason.is_ok() || directory.is_ok() || claim.is_some()
}
