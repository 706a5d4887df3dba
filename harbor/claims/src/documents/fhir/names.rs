//! What Harbor calls its claims, patients and members in FHIR.

use sha2::{Digest, Sha256};

use crate::ClaimId;
use crate::store::notes::Name;

/// The systems of identifiers that need no directory: a name in the charter, and `REGION/PATIENT`.
pub(crate) const MEMBERS: &str = "urn:ledgerline:member";

pub(crate) const PATIENTS: &str = "urn:ledgerline:patient";

/// The system of identifiers that are keys in the ledger.
pub(crate) const KEYS: &str = "urn:ledgerline:key";

pub(crate) const OUR_ADJUDICATION: &str = "urn:ledgerline:adjudication";

/// FHIR's limit.
const ID_BYTES: usize = 64;

const DIGEST_BYTES: usize = 20;

/// FHIR's ids have only letters, digits, dots and dashes.
fn escaped(segment: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() {
        true => char::from(byte).to_string(),
        false => format!("-{byte:02x}"),
    };
    segment.bytes().map(escape).collect()
}

fn unescaped(text: &str) -> Option<String> {
    let mut pieces = text.split('-');
    let mut bytes = pieces.next()?.as_bytes().to_vec();
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(2)?;
        bytes.extend(hex::decode(digits).ok()?.into_iter().chain(rest.bytes()));
    }
    String::from_utf8(bytes).ok()
}

/// The id of a claim's Claim and ClaimResponse: `r0.ada.m40.m0.7`. If that would be too long, it is
/// a digest and then the number, and the claim has to be searched for.
pub fn resource_id(id: &ClaimId) -> String {
    let segments = [&id.region, &id.patient, &id.provider, &id.payer].map(|it| escaped(it));
    match format!("{}.{}", segments.join("."), id.id) {
        text if text.len() <= ID_BYTES => text,
        text => format!("{}.{}", hex::encode(&Sha256::digest(text)[..DIGEST_BYTES]), id.id),
    }
}

/// The claim that a [`resource_id`] spells out, if it does.
pub fn claim_named(text: &str) -> Option<ClaimId> {
    let segments: Vec<String> = text.split('.').map(unescaped).collect::<Option<_>>()?;
    let id = ClaimId::from_key(&format!("claim/{}", segments.join("/")).into())?;
    (resource_id(&id) == text).then_some(id)
}

/// The claim's number, if this has either form of a [`resource_id`].
pub fn number_in(text: &str) -> Option<u64> {
    let (start, number) = text.rsplit_once('.')?;
    let is_digest = hex::decode(start).is_ok_and(|digest| digest.len() == DIGEST_BYTES);
    number.parse().ok().filter(|_| is_digest || claim_named(text).is_some())
}

/// The id that a Claim of this name was given, and the one that we serve under this name, if that
/// is between the same parties as `claim`.
pub(crate) fn ids_for(name: &str, claim: &ClaimId) -> impl Iterator<Item = u64> + use<> {
    let served = served_as(name, claim).filter(|served| served.numbered(claim.id) == *claim);
    [Name::of(name).id()].into_iter().chain(served.map(|served| served.id))
}

/// The claim that we serve under this identifier or reference. A digest is tried against `like`.
pub(crate) fn served_as(name: &str, like: &ClaimId) -> Option<ClaimId> {
    if let Some(key) = value_in(KEYS, name) {
        return ClaimId::from_key(&key.into());
    }
    let (_, id) = name.rsplit_once("Claim/")?;
    claim_named(id).or(Some(like.numbered(number_in(id)?)).filter(|it| resource_id(it) == id))
}

/// As `Claim/ID`, if it is the ledger's key for a claim, or a reference with any server or version.
pub(crate) fn plain_reference(name: &str) -> Option<String> {
    let id = match value_in(KEYS, name) {
        Some(key) => resource_id(&ClaimId::from_key(&key.into())?),
        None => name.rsplit_once("Claim/")?.1.split('/').next()?.to_owned(),
    };
    Some(format!("Claim/{id}"))
}

pub(crate) fn value_in<'a>(system: &str, token: &'a str) -> Option<&'a str> {
    token.strip_prefix(system)?.strip_prefix('|')
}
