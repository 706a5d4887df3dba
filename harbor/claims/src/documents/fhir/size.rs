//! Limits on what it costs to read a Claim. They are checked before it is copied, or a stored one is parsed.

use ledgerline_input::weight;
use serde_json::Value;

use super::bundle::Entries;
use super::flaw::Flaw;

/// The most memory that one Claim's tree may take. A document has at most 1 MiB, and that much of the densest part of
/// FHIR, a response's list of amounts, takes less.
const CLAIM_BYTES: usize = 56 << 20;

/// No text takes more for each of its bytes.
const DENSEST: usize = 256;

pub(super) fn check(document: &[u8]) -> Result<(), Flaw> {
    let fits = document.len() <= CLAIM_BYTES / DENSEST || weight::of_text(document) <= CLAIM_BYTES;
    fits.then_some(()).ok_or(Flaw::TooLarge)
}

/// A stored document, if it is JSON that fits.
pub(crate) fn tree(document: &[u8]) -> Option<Value> {
    check(document).ok().and_then(|()| serde_json::from_slice(document).ok())
}

/// Checks the `claims` of a `resource`, each with what it is to be given of the other `entries`. Together they may take
/// little more than twice what has been sent.
pub(crate) fn check_all(
    resource: &Value,
    entries: Entries,
    claims: &[(usize, &Value)],
) -> Result<(), Flaw> {
    let mut room = CLAIM_BYTES + 2 * weight::of(resource);
    for (place, claim) in claims {
        let (mut taken, most) = (weight::of(claim), room.min(CLAIM_BYTES));
        let is_small = taken <= most;
        let mut fits = |part: &Value| {
            taken += weight::of(part);
            taken <= most
        };
        if !is_small || !entries.beside(*place).all_copies(claim, &mut fits) {
            return Err(Flaw::TooLarge);
        }
        room -= taken;
    }
    Ok(())
}
