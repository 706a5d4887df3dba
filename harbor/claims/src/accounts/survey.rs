//! A hospital's passes of the [upgrade](crate::upgrade). They write the notes that its stored claims lack, so that the
//! checks of a new claim find them.
//!
//! An earlier release wrote fewer kinds of note, and the loss of a shard can take any.

use ledgerline_client::{Level, Transaction};

use super::associated::note_id;
use super::numbers;
use crate::documents::x12;
use crate::store::notes::{Name, Note, keys_noted_since};
use crate::store::pass::{Pass, Visit};
use crate::store::source::{first_id, opened_claim, opened_lineage};
use crate::{ClaimId, Error, HOSPITAL};

pub(crate) const NOTES: Pass = Pass {
    name: "notes",
    role: HOSPITAL,
    needless_from: Level::THIRD,
    anew_since: keys_noted_since,
    needs_secrets: false,
    is_whole: false,
    visit: |visit| Box::pin(write_notes(visit)),
};

/// Only [`NOTES`] finds which numbers are shared, and by then it has passed the first claim that has each.
pub(crate) const SHARED_NUMBERS: Pass =
    Pass { name: "numbers", visit: |visit| Box::pin(shared_number(visit)), ..NOTES };

async fn write_notes(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    let id = &visit.id;
    let lineage = &visit.sealed.read(|it| async move { opened_lineage(&it, id).await }).await?;
    let versions = &Vec::from_iter(lineage.iter().rev().map(|it| &it.record));
    versions.iter().try_for_each(|it| it.require_not_lost())?;
    if versions.iter().all(|it| it.reference.is_none()) {
        return Ok(None);
    }
    let first = &first_id(id, lineage).revealed(visit.client.vault()).await?;
    let claim = &lineage[0].record;
    let work = |transaction: Transaction| async move {
        // It would be refused if it were empty.
        transaction.get(id.claim_key()).await?;
        if numbers::is_namesake(&transaction, claim, &lineage[1..], &id.payer).await?
            && let Some(number) = numbers::posted_number(claim)
        {
            sharing(id, &number).keep(&transaction, ()).await?;
        }
        if let Some(account) = claim.reference.as_deref().filter(|_| x12::is_a_part(claim)) {
            Note::Shared(x12::name(&id.payer, &[account])).keep(&transaction, true).await?;
        }
        if claim.replaces.is_none() && claim.mark.is_some() {
            note_id(&transaction, first, &claim.document).await?;
        }
        Ok(())
    };
    visit.transact(work).await.map(|()| None)
}

fn sharing(id: &ClaimId, number: &str) -> Note<'static> {
    Note::SharedNumber(Name::of_all(&(&id.payer, number)))
}

async fn shared_number(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    let id = &visit.id;
    let claim = visit.sealed.read(|it| async move { opened_claim(&it, id).await }).await?.record;
    let Some(number) = numbers::posted_number(&claim) else { return Ok(None) };
    let note = sharing(id, &number);
    let found = visit.transact(|it| async move { note.read::<()>(&it).await }).await?;
    Ok(found.map(|()| format!("shares its CLP01, {number}, with another claim to {}", id.payer)))
}
