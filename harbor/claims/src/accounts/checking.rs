//! Checking a version against the hospital's records, and entering it there.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::{Key, KeyRange, Transaction, Value};

use super::associated;
use super::care::{Entry, Party, Tag, names, services};
use super::chain::{Chain, ids_in};
use super::decision::{Fate, Fates, Verdict, decide, may_clash};
use super::records::{self, Sheet};
use crate::model::error::unnamed;
use crate::store::source::{find, first_id};
use crate::{Claim, ClaimId, Dated, Error, Record, Response, Status, opened};

/// The most versions whose fates a transaction reads, at three keys each. Any others that are not void raise a doubt.
const FATES: usize = 128;

/// Reads the sheets that the versions in a `lineage` name, so that [`admit`] waits for no round trip. If it `is_first`
/// of its account, a first attempt guesses that they are empty.
pub(crate) async fn fetch(
    transaction: &Transaction,
    id: &ClaimId,
    lineage: &[Dated<Claim>],
    is_first: bool,
) -> Result<(), Error> {
    records::require_kept(transaction.client())?;
    let id = &id.clone().revealed(transaction.vault()).await?;
    let all = lineage.iter().flat_map(|it| names(id, &it.record)).collect();
    let sheets = Sheet::all(&all, services(lineage).into_iter().map(|it| it.days));
    if is_first {
        try_join_all(sheets.iter().map(|it| it.expect_empty(transaction))).await?;
    }
    records::read(transaction, &sheets).await.map(drop)
}

/// Enters the newest version in the `lineage` of the stored `id`, whose links have been written, unless it is refused.
/// Gives whether its ruling is in doubt.
pub(crate) async fn admit(
    transaction: &Transaction,
    id: &ClaimId,
    lineage: &[Dated<Claim>],
) -> Result<bool, Error> {
    let mut chain = with_parts(transaction, id, lineage).await?;
    let unfounded = |payer, why| Err(Error::Unfounded { payer, why });
    if let Some(gone) = chain.withdrawn.first() {
        return unfounded(gone.payer.clone(), "has been corrected or voided");
    }
    if let Some(payer) = chain.forked_at {
        return unfounded(payer, "is one of two that it follows in that place");
    }
    // The others have just been voided, or were before.
    let replaced = ids_in(id, lineage).skip(1).map(|it| (Tag::of_key(&it), Fate::Void));
    let clashes = judge(transaction, &chain, Fates(replaced.collect())).await?;
    chain.entry.is_in_doubt = !clashes.is_empty();
    match clashes.into_iter().map(|(verdict, _)| verdict).max() {
        None | Some(Verdict::Clear | Verdict::InDoubt) => {}
        Some(Verdict::PlaceTaken(payer)) => return Err(Error::PlaceTaken(payer)),
        Some(Verdict::Omits(payer)) => return Err(Error::Refused(unnamed(&payer))),
        Some(Verdict::DenialOvertaken(payer)) => {
            return unfounded(
                payer,
                "has denied a service that another claim still bills: void that one, or give a true repeat the modifier 76 or 91",
            );
        }
        Some(Verdict::DenialPassedOn { claim, to }) => {
            return Err(Error::DenialPassedOn { claim, to });
        }
    }
    enter(transaction, &chain).await?;
    // A typed claim is spared this key.
    if lineage[0].record.mark.is_some() {
        records::note_key(transaction, id);
    }
    Ok(chain.entry.is_in_doubt)
}

/// Its chain, in which it also goes by the Claims that it is a part of.
pub(super) async fn with_parts(
    transaction: &Transaction,
    id: &ClaimId,
    lineage: &[Dated<Claim>],
) -> Result<Chain, Error> {
    let mut chain = Box::pin(Chain::read(transaction, id, lineage)).await?;
    let first = first_id(id, lineage).revealed(transaction.vault()).await?;
    let versions = Vec::from_iter(lineage.iter().rev().map(|it| &it.record));
    let more = Box::pin(associated::names_for(transaction, &first, &versions)).await?;
    chain.entry.chain.last_mut().expect("a chain has its own claim").names.extend(more);
    Ok(chain)
}

pub(super) async fn enter(transaction: &Transaction, chain: &Chain) -> Result<(), Error> {
    let Chain { entry, ids, .. } = chain;
    let sheets = Sheet::of(entry);
    Sheet::require_few(&sheets)?;
    try_join_all(sheets.iter().map(|it| it.enter(transaction, entry))).await?;
    for at in entry.denials() {
        records::enter_in_plan(transaction, &ids[at], entry).await?;
    }
    Ok(())
}

/// Each entry beside which it is not clear, with the verdict. Some `fates` are known already.
pub(super) async fn judge(
    transaction: &Transaction,
    chain: &Chain,
    mut fates: Fates,
) -> Result<Vec<(Verdict, Entry)>, Error> {
    let Chain { entry: own, ids, .. } = chain;
    let sheets = Sheet::of(own);
    let (named, relied) = try_join!(
        records::read(transaction, &sheets),
        try_join_all(ids.iter().map(|id| records::read_plan(transaction, id))),
    )?;
    let mut known = BTreeMap::new();
    let mut others = [named, relied.concat()].concat();
    for at in own.denials() {
        for Chain { entry, ids, .. } in Box::pin(beside(transaction, &ids[at], own)).await? {
            known.extend(ids.into_iter().map(|id| (Tag::of_key(&id), id)));
            others.push(entry);
        }
    }
    let mut others = records::distinct(others.into_iter());
    others.retain(|it| !fates.is_void(it.own()) && may_clash(own, it));
    if others.is_empty() {
        return Ok(Vec::new());
    }

    let like = &ids[ids.len() - 1].clone().revealed(transaction.vault()).await?;
    let mut seen = BTreeSet::from_iter(own.chain.iter().map(|it| it.key));
    let unread = others.iter().flat_map(|it| &it.chain).filter(|it| seen.insert(it.key));
    let read = async |party: &Party| {
        let id = match known.get(&party.key) {
            None => records::find(transaction, party, like).await?,
            id => id.cloned(),
        };
        let Some(id) = id else { return Ok(None) };
        Ok::<_, Error>(Some((party.key, fate_of(transaction, &id).await?)))
    };
    let mut unread = Vec::from_iter(unread);
    if unread.len() > FATES {
        for some in unread.chunks(FATES) {
            let each = some.iter().map(|it| is_void_aside(transaction, it, like));
            let all = some.iter().zip(Box::pin(try_join_all(each)).await?);
            fates
                .0
                .extend(all.filter(|it| it.1).map(|it| (it.0.key, Fate::Void)).collect::<Vec<_>>());
        }
        unread.retain(|it| !fates.is_void(it));
    }
    let unknown = BTreeSet::from_iter(unread.iter().skip(FATES).map(|it| it.key));
    unread.truncate(FATES);
    fates.0.extend(try_join_all(unread.into_iter().map(read)).await?.into_iter().flatten());
    let verdicts = others.into_iter().map(|it| match decide(own, &it, &fates) {
        verdict if unknown.contains(&it.own().key) => (verdict.min(Verdict::InDoubt), it),
        verdict => (verdict, it),
    });
    Ok(verdicts.filter(|it| it.0 != Verdict::Clear).collect())
}

/// A void is final, so reading it need not be a part of the transaction.
async fn is_void_aside(
    transaction: &Transaction,
    party: &Party,
    like: &ClaimId,
) -> Result<bool, Error> {
    let get = |key: Key| async move { Ok::<_, Error>(transaction.client().get(key).await?) };
    let Some(id) = records::find_by(transaction, party, like, get).await? else { return Ok(false) };
    let status = get(id.status_key()).await?;
    Ok(status.and_then(|it| Status::from_value(&it)).is_some_and(|it| it.stage.is_void()))
}

/// An entry may have outlived its claim, if a shard has been lost.
pub(super) async fn fate_of(transaction: &Transaction, id: &ClaimId) -> Result<Fate, Error> {
    let (status, response) = try_join!(
        find::<Status>(transaction, id.status_key()),
        find::<Response>(transaction, id.response_key()),
    )?;
    let lines = response.into_iter().flat_map(|it| it.lines);
    Ok(match status.is_none_or(|it| it.stage.is_void()) {
        true => Fate::Void,
        false => Fate::Ruled(lines.map(|it| Some(it.denial?.group())).collect()),
    })
}

/// The claims that stand in the plan of the stored `denial`, and that have a code and a day of our `own`.
///
/// Their names may be any, and the insurer takes none for a duplicate of a denied line. Only their statuses become part of
/// the transaction, which are small. A claim never changes, so it is read aside.
async fn beside(
    transaction: &Transaction,
    denial: &ClaimId,
    own: &Entry,
) -> Result<Vec<Chain>, Error> {
    let (statuses, stored) = try_join!(
        transaction.scan(KeyRange::prefix(denial.prefix(Status::NAME)), usize::MAX),
        transaction.scan_aside(denial.prefix(Claim::NAME)),
    )?;
    let mut stored: BTreeMap<Key, Value> =
        stored.into_iter().map(|it| (it.key, it.value)).collect();
    let mut all = Vec::new();
    for (key, status) in statuses {
        let stands = Status::from_value(&status).is_some_and(|it| !it.stage.is_void());
        let id = ClaimId::from_key(&key).filter(|it| stands && !own.has(Tag::of_key(it)));
        let Some(id) = id else { continue };
        let value = match stored.remove(&id.claim_key()) {
            None => transaction.get(id.claim_key()).await?,
            value => value,
        };
        let Some(value) = value else { continue };
        let value = opened(transaction.vault(), &id.claim_key(), value).await?.0;
        let Some(claim) = Claim::from_value(&value).filter(|it| !it.is_reopened) else { continue };
        if own.may_have_care_of(claim) {
            all.push(Chain::of(transaction, &id).await?);
        }
    }
    Ok(all)
}
