//! The passes of the [upgrade](crate::upgrade) that build a hospital's records from its stored claims.
//!
//! A stored claim cannot be given a doubt, so whatever the records do not clear is a finding.

use std::collections::BTreeMap;

use ledgerline_client::{Level, Options, Transaction};

use super::care::{Entry, Tag, names, services};
use super::chain::Chain;
use super::checking::{enter, fate_of, judge, with_parts};
use super::decision::{Fates, Verdict};
use super::later::{join, require_ground, resting_on};
use super::records::{self, Sheet};
use crate::documents::fhir;
use crate::model::tables::{care_recorded_since, is_expelled};
use crate::store::pass::{Pass, Visit, raised_to};
use crate::store::source::{opened_claim, opened_lineage};
use crate::{Claim, ClaimId, Dated, Error, HOSPITAL};

/// An earlier release's program enters nothing, and only level 4 stops it.
pub(crate) const ENTRIES: Pass = Pass {
    name: "entries",
    role: HOSPITAL,
    needless_from: Level::THIRD,
    anew_since: |charter| care_recorded_since(charter).max(raised_to(charter, Level::FOURTH)),
    needs_secrets: true,
    is_whole: false,
    visit: |visit| Box::pin(enter_version(visit)),
};

/// What a claim follows may have changed, though the claim has not.
pub(crate) const LINKS: Pass = Pass {
    name: "chains",
    is_whole: true,
    visit: |visit| Box::pin(link_or_list(visit)),
    ..ENTRIES
};

/// It is the last, so a hospital bills once this has run.
pub(crate) const CHECKS: Pass =
    Pass { name: "checks", visit: |visit| Box::pin(check(visit)), ..LINKS };

async fn claim_of(visit: &Visit<'_>) -> Result<Dated<Claim>, Error> {
    let id = &visit.id;
    visit.sealed.read(|it| async move { opened_claim(&it, id).await }).await
}

/// Runs the `work` on the visited version's chain, and enters that as it then is.
///
/// Each stored version also goes by its member id, since an earlier release asked for no account number.
async fn with_chain<Work: Future<Output = Result<Option<String>, Error>> + Send>(
    visit: &Visit<'_>,
    claim: Dated<Claim>,
    work: impl Fn(Transaction, Chain) -> Work + Send + Sync,
) -> Result<Option<String>, Error> {
    let (client, id, work) = (visit.client, &visit.id, &work);
    let revealed = &id.clone().revealed(client.vault()).await?;
    // Many may have one account.
    let sheets =
        Sheet::all(&names(revealed, &claim.record), services(&[claim]).iter().map(|it| it.days));
    let batch_on = sheets.first().map(|it| it.queue_key(client));
    let work = |transaction: Transaction| async move {
        let chain = chain_of(&transaction, id).await?;
        let finding = work(transaction.clone(), chain).await?;
        enter(&transaction, &chain_of(&transaction, id).await?).await?;
        Ok(finding)
    };
    match client.transact_with(Options { batch_on, ..visit.options.clone() }, work).await {
        Err(Error::Refused(why)) => Ok(Some(format!("no claim is checked against it: {why}"))),
        saved => Ok(saved?.value),
    }
}

async fn chain_of(transaction: &Transaction, id: &ClaimId) -> Result<Chain, Error> {
    let mut chain = with_parts(transaction, id, &opened_lineage(transaction, id).await?).await?;
    for party in &mut chain.entry.chain {
        party.names.insert(party.member);
    }
    Ok(chain)
}

async fn enter_version(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    let (id, claim) = (&visit.id, claim_of(visit).await?);
    if claim.record.is_reopened {
        return Ok(None);
    }
    let work = |transaction: Transaction, _| async move {
        records::note_key(&transaction, id);
        // An earlier release kept a link only beside the earlier claim.
        for later in resting_on(&transaction, id).await? {
            join(&transaction, id, &later).await?;
        }
        Ok(None)
    };
    with_chain(visit, claim, work).await
}

async fn link_or_list(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    if visit.stage.is_void() {
        return Ok(None);
    }
    let (id, claim) = (&visit.id, claim_of(visit).await?);
    if claim.record.is_reopened || claim.record.place_in_order() == 1 {
        return Ok(None);
    }
    let (later, is_frozen) = (&claim.record.clone(), is_expelled(visit.client, &id.payer));
    let work = |transaction: Transaction, chain: Chain| async move {
        let finding = match chain.withdrawn.first() {
            Some(gone) => Some((gone.clone(), "has been corrected or voided")),
            None => link_to_each(&transaction, id, later, &chain.entry).await?,
        };
        let Some((other, why)) = finding.filter(|_| !is_frozen) else { return Ok(None) };
        let key = other.shown(transaction.vault()).await?.claim_key();
        Ok(Some(format!("it may follow {key}, which {why}: correct or void it")))
    };
    with_chain(visit, claim, work).await
}

/// In each earlier place where a `later` claim follows nothing, links it to the one claim that has its care and figures.
/// Gives a claim that it may follow and has not been linked to, with the reason.
async fn link_to_each(
    transaction: &Transaction,
    id: &ClaimId,
    later: &Claim,
    own: &Entry,
) -> Result<Option<(ClaimId, &'static str)>, Error> {
    let (vault, named) = (transaction.vault(), fhir::claims_followed(&later.document));
    let like = &id.clone().revealed(vault).await?;
    let mut places = BTreeMap::<u8, Vec<ClaimId>>::new();
    for other in records::read(transaction, &Sheet::of(own)).await? {
        if own.services().any(|it| other.services().any(|other| it.collides_with(other))) {
            let found = records::find(transaction, other.own(), like).await?;
            places.entry(other.own().place).or_default().extend(found);
        }
    }
    // The claims that its ClaimResponses name are the only ones in their places.
    for other in named.iter().filter(|it| it.provider == id.provider) {
        let found = async { opened_claim(transaction, &other.stored(vault).await?).await };
        match found.await {
            Err(Error::Missing(_)) => {}
            found => {
                places.insert(found?.record.place_in_order(), vec![other.stored(vault).await?]);
            }
        }
    }
    places.retain(|place, _| {
        *place < own.own().place && own.chain.iter().all(|it| it.place != *place)
    });

    let mut finding = None;
    for others in places.into_values() {
        let (mut fit, mut unfit) = (Vec::new(), None);
        for other in others {
            match require_ground(transaction, id, later, &other).await {
                Err(Error::Unfounded { why, .. }) => unfit = unfit.or(Some((other, why))),
                sound => fit.push(sound.map(|()| other)?),
            }
        }
        match &fit[..] {
            [] => finding = unfit.or(finding),
            [one] => join(transaction, one, id).await?,
            [one, ..] => finding = Some((one.clone(), "is one of several that have its figures")),
        }
    }
    Ok(finding)
}

async fn check(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    if visit.stage.is_void() {
        return Ok(None);
    }
    let (id, claim) = (&visit.id, claim_of(visit).await?);
    if claim.record.is_reopened {
        return Ok(None);
    }
    let work = |transaction: Transaction, chain: Chain| async move {
        // A doubt on either has told its insurer, or the last pass has listed it.
        if chain.entry.is_in_doubt || !chain.withdrawn.is_empty() {
            return Ok(None);
        }
        let fates = Fates([(Tag::of_key(id), fate_of(&transaction, id).await?)].into());
        let clashes = judge(&transaction, &chain, fates).await?.into_iter();
        let gravest = clashes.filter(|it| !it.1.is_in_doubt).max_by(|a, b| a.0.cmp(&b.0));
        let Some((verdict, other)) = gravest else { return Ok(None) };
        let how = if verdict == Verdict::InDoubt { "may bill" } else { "bills" };
        let (number, payer) = (other.own().number, &other.own().payer);
        Ok(Some(format!(
            "it {how} the same care as claim {number} to {payer}: correct or void one"
        )))
    };
    with_chain(visit, claim, work).await
}
