//! Finding a patient's claims that are on none of an account's lists.

use futures::future::try_join_all;
use ledgerline_client::Transaction;

use super::ground::share_a_service;
use super::overlap;
use crate::{Claim, ClaimId, Error, Obstacles, Record, Story, opened, x12};

/// What cannot be read for want of a key or a contract must not stop another plan's claim.
fn unless_out_of_reach<T: Default>(found: Result<T, Error>) -> Result<T, Error> {
    match found {
        Err(error) if Obstacles::is_outage(&error) => Err(error),
        Err(error @ Error::Ledger(ledgerline_client::Error::Conflict)) => Err(error),
        found => Ok(found.unwrap_or_default()),
    }
}

/// The stored ids of the versions that share a service with an `entry`, of the patient's claims between the parties of
/// `id`. The search is outside the transaction.
async fn versions_for(
    transaction: &Transaction,
    id: &ClaimId,
    entry: &Claim,
) -> Result<Vec<ClaimId>, Error> {
    let vault = transaction.vault();
    let search = async {
        let mut all = Vec::new();
        for row in transaction.scan_aside(id.stored(vault).await?.prefix(Claim::NAME)).await? {
            // Procedures are among its fields, so most bodies need not be opened.
            let has_a_procedure = |its: Claim| {
                its.lines.iter().any(|a| entry.lines.iter().any(|b| a.procedure == b.procedure))
            };
            if Claim::from_value(&row.value).is_some_and(has_a_procedure)
                && Claim::from_value(&opened(vault, &row.key, row.value).await?.0)
                    .is_some_and(|its| share_a_service(entry, &its))
            {
                all.extend(ClaimId::from_key(&row.key));
            }
        }
        Ok(all)
    };
    unless_out_of_reach(search.await)
}

/// The claims of which these are versions, each once.
async fn stories_of(
    transaction: &Transaction,
    versions: Vec<ClaimId>,
) -> Result<Vec<Story>, Error> {
    let read = async |id| unless_out_of_reach(Story::find(transaction, id).await);
    let all = try_join_all(versions.into_iter().map(read)).await?;
    Ok(distinct(all.into_iter().flatten()))
}

/// Refuses an `entry` whose care has been billed to its plan under the same number, in another form or system.
pub(crate) async fn require_unbilled(
    transaction: &Transaction,
    id: &ClaimId,
    entry: &Claim,
) -> Result<(), Error> {
    let all = stories_of(transaction, versions_for(transaction, id, entry).await?).await?;
    let is_it = |story: &&Story| {
        story
            .claims()
            .any(|it| x12::is_of_one_account(it, entry) && it.reference != entry.reference)
            && story.first().place_in_order() == entry.place_in_order()
            && overlap::is_billed_by(entry, story)
    };
    all.iter().find(is_it).map_or(Ok(()), |it| Err(Error::BilledTwice(it.latest().id.id)))
}

pub(super) fn distinct<S: std::borrow::Borrow<Story>>(all: impl IntoIterator<Item = S>) -> Vec<S> {
    let (mut all, key) = (Vec::from_iter(all), |it: &S| it.borrow().latest().id.claim_key());
    all.sort_by_cached_key(key);
    all.dedup_by_key(|it| key(it));
    all
}
