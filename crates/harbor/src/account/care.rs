//! Finding a patient's claims to other plans for the same care, where no `CLM01` links them.
//!
//! A claim to a later plan is listed under its first day, and under each id that its patient is known to have.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ledgerline_client::Transaction;

use super::ground::share_a_service;
use super::{Account, lists, numbers_of, overlap};
use crate::document::Shown;
use crate::notes::{Name, Note, Pointer};
use crate::{
    Claim, ClaimId, CoverageId, Dated, Error, INSURER, Obstacles, Record, Status, Story, opened,
    x12,
};

/// For how many of a claim's first days the lists are read.
const DAYS: usize = 32;

/// The most claims among which a new one looks for its earlier plan's.
const SEARCHED: usize = 100;

/// Those for each of a claim's days in turn. One that has no day has a list only for its reference.
fn lists_of(plan: &CoverageId, claim: &Claim) -> Vec<Name> {
    let CoverageId { region, patient, .. } = plan;
    let days = BTreeSet::from_iter(Shown::or_bare(claim).days.into_iter().flatten().map(|it| it.0));
    match &claim.reference {
        // A list may be in any shard, and a typed claim must not wait for another region's.
        _ if claim.mark.is_none() => Vec::new(),
        Some(reference) if days.is_empty() => {
            vec![Name::of_all(&("undated", region, patient, reference))]
        }
        _ => {
            days.iter().take(DAYS).map(|it| Name::of_all(&("care", region, patient, it))).collect()
        }
    }
}

/// What cannot be read for want of a key or a contract must not stop another plan's claim.
fn unless_out_of_reach<T: Default>(found: Result<T, Error>) -> Result<T, Error> {
    match found {
        Err(error) if Obstacles::is_outage(&error) => Err(error),
        Err(error @ Error::Ledger(ledgerline_client::Error::Conflict)) => Err(error),
        found => Ok(found.unwrap_or_default()),
    }
}

/// Lists a claim by its `first` id if its `latest` version is to a later plan, which comes after these `plans`.
pub(crate) async fn join(
    transaction: &Transaction,
    first: Dated<&ClaimId>,
    latest: &Claim,
    plans: &[CoverageId],
) -> Result<(), Error> {
    let (place, own) = (latest.place_in_order(), first.record.coverage());
    let plans = plans.iter().chain([&own]).filter(|_| place > 1);
    let all = BTreeSet::from_iter(plans.filter_map(|it| lists_of(it, latest).first().copied()));
    if all.is_empty() {
        return Ok(());
    }
    unless_out_of_reach(lists::add(transaction, all, first, place).await)
}

/// The listed claims that share a service with one of a claim's `versions`, between the parties of `id`.
pub(super) async fn later_claims(
    transaction: &Transaction,
    id: &ClaimId,
    versions: &[&Claim],
) -> Result<Vec<Story>, Error> {
    let all = BTreeSet::from_iter(versions.iter().flat_map(|it| lists_of(&id.coverage(), it)));
    let first = versions.first().and_then(|it| lists_of(&id.coverage(), it).first().copied());
    // A Bundle has no room for a key for each day. The first is enough to meet a whole claim that is sent meanwhile.
    let read = async |list| match Some(list) == first || is_begun(transaction, list).await? {
        true => unless_out_of_reach(lists::read(transaction, list, id, 0).await),
        false => Ok(Vec::new()),
    };
    let mut stories = try_join_all(all.into_iter().map(read)).await?.concat();
    stories.retain(|its| versions.iter().any(|it| share_a_service(it, &its.latest().claim.record)));
    Ok(stories)
}

/// Whether any may be listed for an `original`. Few are, so this keeps its key out of the transaction.
pub(super) async fn may_have_later_claims(
    transaction: &Transaction,
    id: &ClaimId,
    original: &Claim,
) -> Result<bool, Error> {
    match lists_of(&id.coverage(), original).first() {
        Some(list) => is_begun(transaction, *list).await,
        None => Ok(false),
    }
}

async fn is_begun(transaction: &Transaction, list: Name) -> Result<bool, Error> {
    unless_out_of_reach(Note::Plan(list, 0).is_there_aside(transaction).await)
}

/// Whether the patient has too many claims between the parties of `id` for each of a file's claims to search.
pub(super) async fn has_many_claims(
    transaction: &Transaction,
    id: &ClaimId,
) -> Result<bool, Error> {
    let count = async {
        let prefix = id.stored(transaction.vault()).await?.prefix(Status::NAME);
        Ok(transaction.scan_aside(prefix).await?.len())
    };
    Ok(unless_out_of_reach(count.await)? > SEARCHED)
}

/// The stored ids of the versions that share a service with an `entry`, of the patient's claims between the parties of
/// `id`. The search is outside the transaction.
pub(super) async fn versions_for(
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
pub(super) async fn stories_of(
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

impl Account {
    /// Lists and adds its claims to other insurers, for a claim with these `versions` that no [survey](crate::survey)
    /// has reached. An older build's notes of names lead to those that have the same id for the patient.
    pub(super) async fn add_unlisted(
        &mut self,
        transaction: &Transaction,
        versions: &[&Claim],
    ) -> Result<(), Error> {
        let (members, own) = (&transaction.client().charter().terms().members, &self.id);
        let others = members.iter().filter(|it| it.role == INSURER && it.name != own.payer);
        let numbers = numbers_of(versions);
        let names =
            others.flat_map(|it| numbers.iter().map(|number| (it.name.clone(), number.clone())));
        let find = async |(payer, number): (String, String)| {
            let noted =
                Note::Claim(x12::name(&payer, &[&number])).read::<Pointer>(transaction).await?;
            let like = ClaimId { payer, ..own.clone() };
            Ok::<_, Error>(
                noted.filter(|it| it.is_to(&like.numbered(it.id))).map(|it| like.numbered(it.id)),
            )
        };
        let found = try_join_all(Vec::from_iter(names).into_iter().map(find)).await?;
        for story in stories_of(transaction, found.into_iter().flatten().collect()).await? {
            let first = story.versions[0].claim.with(&story.versions[0].id);
            Account::join(transaction, first, &Vec::from_iter(story.claims())).await?;
            self.plans.push(story);
        }
        Ok(())
    }
}
