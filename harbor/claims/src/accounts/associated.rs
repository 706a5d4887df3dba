//! The account of FHIR Claims, which have no `CLM01`: a *part* is in that of the Claim that it is `associated` with.
//!
//! It may name any version of that Claim, or another part. So each part notes the Claim to which its own leads in the
//! end, and goes by that one too.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ledgerline_client::Transaction;

use super::account::distinct;
use super::care::Tag;
use super::nearby::Nearby;
use crate::documents::fhir;
use crate::documents::fhir::Part;
use crate::store::notes::{Name, Note, Pointer, alias};
use crate::{Claim, ClaimId, Error, Story};

/// What the parts of the Claim with this `number` go by.
fn parts_of(like: &ClaimId, number: u64) -> Name {
    Name::of_all(&("parts", like.numbered(number)))
}

/// Lets a part name the original Claim that is this `document` by its `id`.
pub(crate) async fn note_id(
    transaction: &Transaction,
    id: &ClaimId,
    document: &[u8],
) -> Result<(), Error> {
    let Some(name) = fhir::id_of(document) else { return Ok(()) };
    let name = alias(Name::of(&format!("Claim/{name}")), id);
    Note::Alias(name).keep(transaction, Pointer::to(id)).await
}

/// The numbers of the Claims that these `versions` name, and of those to which they lead. The farthest is last.
async fn heads(
    transaction: &Transaction,
    id: &ClaimId,
    versions: &[&Claim],
) -> Result<Vec<u64>, Error> {
    let parts = versions.iter().filter_map(|it| Part::of(&it.document));
    let parts = Vec::from_iter(parts);
    let mut named = BTreeSet::from_iter(parts.iter().flat_map(|it| it.numbers(id)));
    for name in parts.iter().flat_map(Part::ids) {
        named.extend(
            Note::Alias(alias(name, id)).read::<Pointer>(transaction).await?.map(|it| it.id),
        );
    }
    let follow = async |number: &u64| {
        let story = Story::find(transaction, id.numbered(*number)).await?;
        let first = story.map(|it| it.versions[0].id.id);
        let head =
            Note::Head(parts_of(id, first.unwrap_or(*number))).read::<u64>(transaction).await?;
        Ok::<_, Error>((first, head))
    };
    let (firsts, farthest): (Vec<_>, Vec<_>) =
        try_join_all(named.iter().map(follow)).await?.into_iter().unzip();
    Ok(named.into_iter().chain(firsts.into_iter().chain(farthest).flatten()).collect())
}

/// The other Claims in the account of an `entry`, and of the `versions` that it may replace.
pub(super) async fn read(
    transaction: &Transaction,
    nearby: &Nearby,
    entry: &Claim,
    versions: &[&Claim],
) -> Result<Vec<Story>, Error> {
    let id = &nearby.id;
    let heads = BTreeSet::from_iter(heads(transaction, id, &[versions, &[entry]].concat()).await?);
    // A part may have been overtaken by those that name it.
    let named = versions.iter().copied().chain((!heads.is_empty()).then_some(entry));
    let resources = named.filter(|it| fhir::passes_for_claim(&it.document));
    let names = |it: &Claim| {
        [it.reference.clone(), fhir::id_of(&it.document).map(|id| format!("Claim/{id}"))]
    };
    let own = BTreeSet::from_iter(resources.flat_map(names).flatten().map(|it| Name::of(&it).id()));
    let wholes = (&own | &heads).into_iter().map(|it| Tag::of(&parts_of(id, it))).collect();
    let mut all = nearby.in_plan(transaction, &wholes).await?;
    let found =
        try_join_all(heads.iter().map(|it| Story::find(transaction, id.numbered(*it)))).await?;
    all.extend(found.into_iter().flatten());
    // Two whole bills may be associated, and have equal lines.
    let is_partial = |it: &Claim| fhir::is_partial(&it.document);
    if !all.is_empty() && !is_partial(entry) && !versions.iter().copied().any(is_partial) {
        // Nor is it the bill that another's late charge adds to.
        let is_anothers = |it: &Story| {
            Part::of(&it.first().document).is_some_and(|it| {
                it.is_late && !heads.is_empty() && it.numbers(id).iter().all(|it| !own.contains(it))
            })
        };
        all.retain(|it| it.claims().any(is_partial) && !is_anothers(it));
    }
    Ok(distinct(all))
}

/// The names that a claim with these `versions` has as a part. It notes where the `first` of them leads.
pub(super) async fn names_for(
    transaction: &Transaction,
    first: &ClaimId,
    versions: &[&Claim],
) -> Result<Vec<Tag>, Error> {
    let heads = heads(transaction, first, versions).await?;
    if let Some(farthest) = heads.last() {
        Note::Head(parts_of(first, first.id)).keep(transaction, farthest).await?;
    }
    Ok(heads.into_iter().map(|number| Tag::of(&parts_of(first, number))).collect())
}
