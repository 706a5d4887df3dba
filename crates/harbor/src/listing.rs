//! A member's claims, by the stage that they are at and since when.

use ledgerline_client::{Client, Listing};

use crate::{INSURER, Stage};

/// Asks for the claims at `stage` to which the client's member is a party, in the order in which they
/// reached it. Those that are paid are its payments.
///
/// Each place begins with that time, as `2030-01-31T09:30:00Z`, so a date serves as a bound.
/// [`ClaimId::from_key`](crate::ClaimId::from_key) reads the keys.
pub fn claims_at(client: &Client, stage: Stage) -> Listing {
    let is_insurer = client.charter().member(client.member()).role == INSURER;
    let index = if is_insurer { "status.by_payer" } else { "status.by_provider" };
    Listing::new(index, [client.name(), stage.word()])
}
