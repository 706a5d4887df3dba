//! Listing a run's claims in bounded memory.

use ledgerline_client::{Client, Listed, Listing};

use crate::store::pseudonyms::is_stored;
use crate::store::sealed::Renewed;
use crate::{ClaimId, Error};

/// How many claims are listed, and so held in memory, at a time.
pub(super) const SWEEP: usize = 100_000;

pub(super) fn claims_in(client: &Client, rows: &[Listed]) -> Vec<ClaimId> {
    let ids = rows.iter().filter_map(|row| ClaimId::from_key(&row.key));
    ids.filter(|id| is_stored(client.vault(), &id.patient)).collect()
}

/// The next claims of a `listing`, which becomes `None` at its end.
pub(super) async fn next_page(
    client: &Client,
    sealed: &Renewed,
    listing: &mut Option<Listing>,
) -> Result<Option<Vec<ClaimId>>, Error> {
    let Some(rest) = listing else { return Ok(None) };
    let rows = sealed.take(rest, SWEEP).await?;
    listing.take_if(|_| rows.len() < SWEEP);
    Ok(Some(claims_in(client, &rows)))
}
