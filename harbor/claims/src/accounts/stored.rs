//! The pass of the [upgrade](crate::upgrade) over claims to later plans that were stored with no link.

use futures::future::try_join_all;
use ledgerline_client::{Level, Transaction};

use super::account::Account;
use super::ground::items;
use super::later::{link, resting_on};
use crate::documents::fhir;
use crate::store::pass::{Pass, Visit};
use crate::store::source::opened_claim;
use crate::{Claim, ClaimId, Error, HOSPITAL, INSURER, Record, Story, Version};

pub(crate) const LINKS: Pass = Pass {
    name: "links",
    role: HOSPITAL,
    needless_from: Level::THIRD,
    visit: |visit| Box::pin(link_or_list(visit)),
};

async fn link_or_list(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    let id = &visit.id;
    let claim = visit.sealed.read(|it| async move { opened_claim(&it, id).await }).await?.record;
    if visit.stage.is_void() || claim.is_reopened || claim.place_in_order() == 1 {
        return Ok(None);
    }
    visit.transact(|transaction| async move { link_to_each(&transaction, id).await }).await
}

/// Links it to one claim in each earlier place, or tells of the last that it no longer agrees with.
async fn link_to_each(transaction: &Transaction, id: &ClaimId) -> Result<Option<String>, Error> {
    let later = Version::read(transaction, id.clone()).await?;
    let (claim, mut finding) = (&later.claim.record, None);
    let all = candidates(transaction, &later).await?;
    for place in (1..claim.place_in_order()).filter(|_| later.void.is_none()) {
        let mut unlike = None;
        for story in all.iter().filter(|it| it.first().place_in_order() == place) {
            let earlier = &story.latest().id;
            if !story.claims().any(|it| share_care(claim, it)) {
                continue;
            }
            let stored = earlier.stored(transaction.vault()).await?;
            let linked = match resting_on(transaction, &stored).await?.contains(id) {
                true => Ok(()),
                false => link(transaction, id, claim, earlier).await.map(drop),
            };
            match linked {
                Err(Error::Unfounded { why, .. }) => unlike = Some((earlier.claim_key(), why)),
                linked => {
                    unlike = linked.map(|()| None)?;
                    break;
                }
            }
        }
        finding = unlike.or(finding);
    }
    Ok(finding.map(|(key, why)| format!("it may follow {key}, which {why}: correct or void it")))
}

fn share_care(one: &Claim, other: &Claim) -> bool {
    let own = items(one);
    items(other).iter().any(|it| own.iter().any(|own| own.bills(it)))
}

/// The claims that its ClaimResponses name, those of its account, and those with its id for the patient.
async fn candidates(transaction: &Transaction, later: &Version) -> Result<Vec<Story>, Error> {
    let (id, claim) = (&later.id, &later.claim.record);
    let mut ids = fhir::claims_followed(&claim.document);
    ids.retain(|it| it.provider == id.provider);
    let members = &transaction.client().charter().terms().members;
    let payers =
        Vec::from_iter(members.iter().filter(|it| it.role == INSURER).map(|it| it.name.clone()));
    let scan = async |payer: String| match (ClaimId { payer, ..id.clone() })
        .stored(transaction.vault())
        .await
    {
        Ok(like) => Ok(transaction.scan_aside(like.prefix(Claim::NAME)).await?),
        // That insurer has made this hospital no offer.
        Err(Error::Missing(_)) => Ok(Vec::new()),
        Err(error) => Err(error),
    };
    let has_a_code =
        |it: Claim| it.lines.iter().any(|a| claim.lines.iter().any(|b| a.procedure == b.procedure));
    for row in try_join_all(payers.into_iter().map(scan)).await?.concat() {
        let other = ClaimId::from_key(&row.key)
            .filter(|_| Claim::from_value(&row.value).is_some_and(has_a_code));
        let Some(other) = other else { continue };
        // Only those with its care become part of the transaction.
        let value = crate::opened(transaction.vault(), &row.key, row.value).await?.0;
        ids.extend(
            Claim::from_value(&value).is_some_and(|it| share_care(claim, &it)).then_some(other),
        );
    }
    let found = try_join_all(ids.into_iter().map(|id| Story::find(transaction, id))).await?;
    let plans = Account::read(transaction, id, claim, &[claim]).await?.plans;
    Ok(found.into_iter().flatten().chain(plans).collect())
}
