//! A member's claims, by the stage that they are at and since when, and its refunds and links.

use ledgerline_client::{Client, Listing};

use crate::{ContractId, INSURER, Stage};

/// Asks for the claims at `stage` to which the client's member is a party, in the order in which they
/// reached it. Those that are paid are its payments.
///
/// Each place begins with that time, as `2030-01-31T09:30:00Z`, so a date serves as a bound.
/// [`ClaimId::from_key`](crate::ClaimId::from_key) reads the keys.
pub fn claims_at(client: &Client, stage: Stage) -> Listing {
    let index = if is_insurer(client) { "status.by_payer" } else { "status.by_provider" };
    Listing::new(index, [client.name(), stage.word()])
}

/// Asks for the refunds that the client's member has made or had, by when each last grew.
pub fn refunds(client: &Client) -> Listing {
    let index = if is_insurer(client) { "refund.by_payer" } else { "refund.by_provider" };
    Listing::new(index, [client.name()])
}

/// Asks for the links that an insurer has made, and for those made to it, by their time. A hospital has neither.
pub fn links(client: &Client) -> Vec<Listing> {
    let indexes = ["link.by_payer", "link.by_secondary"].into_iter().filter(|_| is_insurer(client));
    indexes.map(|index| Listing::new(index, [client.name()])).collect()
}

/// Each contract that the client's member could be a party to.
pub(crate) fn contracts(client: &Client) -> Vec<ContractId> {
    let (charter, me) = (client.charter(), client.name());
    let with = |other: &str| {
        let (payer, provider) = if is_insurer(client) { (me, other) } else { (other, me) };
        ContractId { payer: payer.into(), provider: provider.into() }
    };
    charter.terms().members.iter().map(|member| with(&member.name)).collect()
}

pub(crate) fn is_insurer(client: &Client) -> bool {
    client.role() == Some(INSURER)
}
