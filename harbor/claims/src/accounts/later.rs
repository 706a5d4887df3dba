//! Keeping a patient's claims to later plans in step with the rulings that they rest on.
//!
//! Only the hospital can give a later plan's money back, and it has no part in the earlier plan's next ruling. So:
//!
//! - A later claim names the version that it rests on, which must stand and have the figures that it gives.
//! - Whatever withdraws that version *reopens* the later claim: a copy takes its place, of which nothing is left to pay.
//!
//! The hospital keeps each link in the table `passed`, beside both of its claims.

use std::collections::BTreeSet;
use std::str::FromStr;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::{Key, Transaction};

use super::ground::require_its_figures;
use crate::store::passed;
use crate::store::source::find;
use crate::{Claim, ClaimId, Error, Status, Version};

/// What a typed claim to a later plan follows: a claim's key, or `outside` if no earlier plan is a member's.
#[derive(Clone, Debug)]
pub struct After(pub Vec<ClaimId>);

impl FromStr for After {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<After, &'static str> {
        match ClaimId::from_key(&text.into()) {
            None if text != "outside" => {
                Err("it is neither claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER nor `outside`")
            }
            claim => Ok(After(claim.into_iter().collect())),
        }
    }
}

/// The record of the later claims that have named the stored version `id`.
fn later_key(id: &ClaimId) -> Key {
    passed::key(id, id.id)
}

/// The record of the versions that the stored version `id` has named.
fn earlier_key(id: &ClaimId) -> Key {
    passed::key(id, format!("a{}", id.id))
}

async fn read(transaction: &Transaction, key: &Key) -> Result<Vec<ClaimId>, Error> {
    let keys: BTreeSet<String> = passed::read(transaction, key).await?;
    Ok(keys.into_iter().filter_map(|key| ClaimId::from_key(&key.into())).collect())
}

async fn add(transaction: &Transaction, key: Key, id: &ClaimId) -> Result<(), Error> {
    let mut all: BTreeSet<String> = passed::read(transaction, &key).await?;
    if !all.insert(id.claim_key().to_string()) {
        return Ok(());
    }
    passed::write(transaction, key, borsh::to_vec(&all).expect("encoding into memory cannot fail"))
}

/// The stored ids of the versions that the stored version `id` has named.
pub(super) async fn followed_by(
    transaction: &Transaction,
    id: &ClaimId,
) -> Result<Vec<ClaimId>, Error> {
    read(transaction, &earlier_key(id)).await
}

/// The stored ids of the later claims that still rest on the stored version `id`.
pub(crate) async fn resting_on(
    transaction: &Transaction,
    id: &ClaimId,
) -> Result<Vec<ClaimId>, Error> {
    let all = read(transaction, &later_key(id)).await?.into_iter().map(async |id| {
        let status = find::<Status>(transaction, id.status_key()).await?;
        Ok::<_, Error>(status.is_some_and(|it| !it.stage.is_void()).then_some(id))
    });
    Ok(try_join_all(all).await?.into_iter().flatten().collect())
}

/// Links a `later` claim, whose stored id this is, to the version that it has `named`.
pub(crate) async fn link(
    transaction: &Transaction,
    id: &ClaimId,
    later: &Claim,
    named: &ClaimId,
) -> Result<(), Error> {
    if !passed::are_kept(transaction.client()) {
        return Err(Error::OldCharter("a claim that follows one to another member"));
    }
    require_ground(transaction, id, later, named).await?;
    join(transaction, &named.stored(transaction.vault()).await?, id).await
}

/// Writes the link between two stored ids.
pub(super) async fn join(
    transaction: &Transaction,
    earlier: &ClaimId,
    later: &ClaimId,
) -> Result<(), Error> {
    try_join!(
        add(transaction, later_key(earlier), later),
        add(transaction, earlier_key(later), earlier)
    )
    .map(drop)
}

/// Fails unless a `later` claim, whose stored id this is, can rest on the version that it has `named`.
pub(super) async fn require_ground(
    transaction: &Transaction,
    id: &ClaimId,
    later: &Claim,
    named: &ClaimId,
) -> Result<(), Error> {
    let unfounded = |why| Error::Unfounded { payer: named.payer.clone(), why };
    if named.provider != id.provider {
        return Err(unfounded("is another hospital's"));
    }
    let version = match Version::read(transaction, named.clone()).await {
        Err(Error::Missing(_)) => return Err(unfounded("is not there, under this patient's id")),
        version => version?,
    };
    version.require_remittable()?;
    match &version.response {
        _ if version.void.is_some() => Err(unfounded("has been corrected or voided")),
        _ if version.claim.record.is_reopened => Err(unfounded("has been reopened")),
        _ if !(1..later.place_in_order()).contains(&version.claim.record.place_in_order()) => {
            Err(unfounded("is not to an earlier plan"))
        }
        None => Err(unfounded("has not been ruled on")),
        Some(_) => require_its_figures(later, &version).map_err(unfounded),
    }
}
