//! Putting a version's [`Entry`] together, from its earlier versions and from the claims that it follows.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::Transaction;

use super::care::{Entry, Party, Service, Tag, names, services};
use super::ground::lines_followed;
use super::later::followed_by;
use crate::store::source::opened_lineage;
use crate::{Claim, ClaimId, Dated, Error, Version};

pub(crate) struct Chain {
    pub entry: Entry,
    /// The stored id of each member of the entry's chain.
    pub ids: Vec<ClaimId>,
    /// Those that it follows and that are void. They are not in the chain.
    pub withdrawn: Vec<ClaimId>,
    /// The insurer of a claim that it follows, if it follows another in that place too. Only one is in the chain.
    pub forked_at: Option<String>,
}

/// A version that another follows.
struct Followed {
    id: ClaimId,
    version: Version,
    /// Which of its lines each line of the chain's last claim is.
    lines: Vec<usize>,
}

impl Chain {
    /// That of the stored `id`, whose `lineage` is newest first. It need not have been written yet, but its links must.
    pub async fn read(
        transaction: &Transaction,
        id: &ClaimId,
        lineage: &[Dated<Claim>],
    ) -> Result<Chain, Error> {
        let (own, mut withdrawn, mut forked_at) = (&lineage[0].record, Vec::new(), None);
        let (mut found, mut seen) = (BTreeMap::<u8, Followed>::new(), BTreeSet::new());
        let first = (id.clone(), own.clone(), Vec::from_iter(0..own.lines.len()));
        let mut open = Vec::from_iter((own.place_in_order() > 1).then_some(first));
        while let Some((later_id, later, its_lines)) = open.pop() {
            for id in followed_by(transaction, &later_id).await? {
                if !seen.insert(id.claim_key()) {
                    continue;
                }
                let version = match Box::pin(Version::read(transaction, id.clone())).await {
                    Ok(version) if version.void.is_none() => version,
                    // A lost shard may have taken it.
                    Ok(_) | Err(Error::Missing(_)) => {
                        withdrawn.push(id);
                        continue;
                    }
                    Err(error) => return Err(error),
                };
                let (claim, place) = (&version.claim.record, version.claim.record.place_in_order());
                claim.require_not_lost()?;
                let Some(followed) = lines_followed(&later, &version) else { continue };
                if found.contains_key(&place) {
                    forked_at = Some(id.payer);
                    continue;
                }
                let lines = Vec::from_iter(its_lines.iter().map(|at| followed[*at]));
                open.extend((place > 1).then(|| (id.clone(), claim.clone(), lines.clone())));
                found.insert(place, Followed { id, version, lines });
            }
        }

        let mut entry = Entry { is_in_doubt: own.has_rival, ..Entry::new(own.lines.len()) };
        let mut ids = Vec::new();
        for Followed { id, version, lines } in found.into_values() {
            let lineage = opened_lineage(transaction, &id).await?;
            let all = services(&lineage);
            let is_denied =
                |at: usize| version.ruled().get(at).is_some_and(|it| it.denial.is_some());
            let ruled =
                lines.iter().map(|at| Service { is_denied: is_denied(*at), ..all[*at].clone() });
            entry.push(party(transaction, &id, &lineage).await?, ruled.collect());
            ids.push(id);
        }
        entry.push(party(transaction, id, lineage).await?, services(lineage));
        ids.push(id.clone());
        Ok(Chain { entry, ids, withdrawn, forked_at })
    }

    /// That of a claim that is stored.
    pub async fn of(transaction: &Transaction, id: &ClaimId) -> Result<Chain, Error> {
        Chain::read(transaction, id, &opened_lineage(transaction, id).await?).await
    }
}

impl Entry {
    /// Adds the next member of its chain, with what each of its own lines is there.
    pub(super) fn push(&mut self, party: Party, services: Vec<Service>) {
        self.chain.push(party);
        for (path, mut service) in self.lines.iter_mut().zip(services) {
            path.last().inspect(|earlier| service.inherit(earlier));
            path.push(service);
        }
    }
}

async fn party(
    transaction: &Transaction,
    id: &ClaimId,
    lineage: &[Dated<Claim>],
) -> Result<Party, Error> {
    let revealed = id.clone().revealed(transaction.vault()).await?;
    let (mut all, mut seen, mut open) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    add_names(transaction, id, lineage, &mut all, &mut open).await?;
    while let Some(id) = open.pop() {
        if seen.insert(id.claim_key()) {
            match opened_lineage(transaction, &id).await {
                Err(Error::Missing(_)) => {}
                lineage => add_names(transaction, &id, &lineage?, &mut all, &mut open).await?,
            }
        }
    }
    Ok(Party {
        key: Tag::of_key(id),
        number: revealed.id,
        member: Tag::of_member(&revealed),
        region: revealed.region,
        payer: revealed.payer,
        place: lineage[0].record.place_in_order(),
        names: all,
    })
}

/// Adds those of each version in the `lineage` of the stored `id`, and the claims that any of them has `followed`.
async fn add_names(
    transaction: &Transaction,
    id: &ClaimId,
    lineage: &[Dated<Claim>],
    all: &mut BTreeSet<Tag>,
    followed: &mut Vec<ClaimId>,
) -> Result<(), Error> {
    let revealed = id.clone().revealed(transaction.vault()).await?;
    for (id, Dated { record: claim, .. }) in ids_in(id, lineage).zip(lineage) {
        claim.require_not_lost()?;
        all.extend(names(&revealed, claim));
        if claim.place_in_order() > 1 {
            followed.extend(followed_by(transaction, &id).await?);
        }
    }
    Ok(())
}

/// The stored id of each version in the `lineage` of the stored `id`.
pub(super) fn ids_in(id: &ClaimId, lineage: &[Dated<Claim>]) -> impl Iterator<Item = ClaimId> {
    let earlier = lineage.iter().filter_map(|it| it.record.replaces);
    [id.id].into_iter().chain(earlier).map(|number| id.numbered(number))
}
