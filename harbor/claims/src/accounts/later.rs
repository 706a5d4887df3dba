//! Keeping a patient's claims to later plans in step with the rulings that they rest on.
//!
//! Only the hospital can give a later plan's money back, and it has no part in the earlier plan's next ruling. So:
//!
//! - A later claim names the version that it rests on, which must stand and have the figures that it gives.
//! - Whatever withdraws that version *reopens* the later claim: a copy takes its place, of which nothing is left to pay.
//! - While a later claim rests on a denial, no other claim may bill that service.
//!
//! The hospital keeps the links in the table `passed`, in the shard of the earlier claim.

use std::collections::BTreeSet;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use ledgerline_client::{Key, KeyRange, Transaction};

use super::account::months;
use super::ground::{Item, denials_passed_on, items, ruled};
use crate::store::notes::Name;
use crate::store::source::find;
use crate::{
    Claim, ClaimId, Error, Group, LineRuling, Record, Stage, Status, Story, Version, opened,
};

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

/// The keys of the later claims that have named the stored version `id`.
fn links_key(id: &ClaimId) -> Key {
    format!("{}{}", id.prefix("passed"), id.id).into()
}

/// The denials that have been passed on, of all the claims between the parties of the stored `id`. Each is a
/// [service](services), and the number of its version.
fn denials_key(id: &ClaimId) -> Key {
    format!("{}denied", id.prefix("passed")).into()
}

/// A digest of its procedure with each of its months.
fn services(item: &Item) -> impl Iterator<Item = u64> {
    months(item.days).into_iter().map(|month| Name::of_all(&(&item.line.procedure, month)).id())
}

fn are_kept(transaction: &Transaction) -> bool {
    let client = transaction.client();
    let mut patterns =
        client.charter().at(client.now()).terms().tables.iter().map(|it| &it.pattern);
    patterns
        .any(|it| it.replace('~', "") == "passed/{region}/{patient}/{provider}/{payer}/{version}")
}

/// It needs a keyring only if there is such a record. One whose key the hospital has given up says nothing.
async fn read<T: BorshDeserialize + Ord>(
    transaction: &Transaction,
    key: &Key,
) -> Result<BTreeSet<T>, Error> {
    let value = if are_kept(transaction) { transaction.get(key).await? } else { None };
    let Some(value) = value else { return Ok(BTreeSet::new()) };
    let bytes = match &transaction.vault().digest_keys().await?[..] {
        [] => Some(value.to_vec()),
        all => all.iter().find_map(|it| it.open(key.as_str(), &value)),
    };
    bytes.map_or(Ok(BTreeSet::new()), |it| borsh::from_slice(&it).or(Err(Error::Malformed("note"))))
}

async fn add<T: BorshDeserialize + BorshSerialize + Ord>(
    transaction: &Transaction,
    key: Key,
    new: Vec<T>,
) -> Result<(), Error> {
    let mut all = read(transaction, &key).await?;
    all.extend(new);
    let bytes = borsh::to_vec(&all).expect("encoding into memory cannot fail");
    match transaction.vault().private_key().map_err(Error::Locked)? {
        Some(private) => transaction.put(&key, private.encrypt(key.as_str(), bytes)),
        None => transaction.put(key, bytes),
    }
    Ok(())
}

/// The stored ids of the later claims that still rest on the stored version `id`.
pub(crate) async fn resting_on(
    transaction: &Transaction,
    id: &ClaimId,
) -> Result<Vec<ClaimId>, Error> {
    let keys = read::<String>(transaction, &links_key(id)).await?;
    let all = keys.into_iter().filter_map(|key| ClaimId::from_key(&key.into())).map(async |id| {
        let status = find::<Status>(transaction, id.status_key()).await?;
        Ok::<_, Error>(status.is_some_and(|it| !it.stage.is_void()).then_some(id))
    });
    Ok(try_join_all(all).await?.into_iter().flatten().collect())
}

/// Links a `later` claim, whose stored id this is, to the version that it has `named`, and gives that one's place.
pub(crate) async fn link(
    transaction: &Transaction,
    id: &ClaimId,
    later: &Claim,
    named: &ClaimId,
) -> Result<u8, Error> {
    if !are_kept(transaction) {
        return Err(Error::OldCharter("a claim that follows one to another member"));
    }
    let unfounded = |why| Error::Unfounded { payer: named.payer.clone(), why };
    if named.provider != id.provider {
        return Err(unfounded("is another hospital's"));
    }
    let version = match Version::read(transaction, named.clone()).await {
        Err(Error::Missing(_)) => return Err(unfounded("is not there, under this patient's id")),
        version => version?,
    };
    version.require_remittable()?;
    let ruled_at = match &version.response {
        _ if version.void.is_some() => return Err(unfounded("has been corrected or voided")),
        _ if version.claim.record.is_reopened => return Err(unfounded("has been reopened")),
        _ if !(1..later.place_in_order()).contains(&version.claim.record.place_in_order()) => {
            return Err(unfounded("is not to an earlier plan"));
        }
        None => return Err(unfounded("has not been ruled on")),
        Some(response) => response.at,
    };
    let denied = denials_passed_on(later, &version).map_err(unfounded)?;
    let named = &named.stored(transaction.vault()).await?;
    if !denied.is_empty() {
        for story in rivals(transaction, named, &denied).await? {
            let then = story.versions.iter().rfind(|it| it.claim.at <= ruled_at);
            let (before, now) = (then.map_or(Vec::new(), ruled), ruled(story.latest()));
            if story.latest().void.is_none() && denied.iter().any(|it| it.is_gained(&before, &now))
            {
                return Err(unfounded("has denied a service that another claim has billed since"));
            }
        }
        let services = denied.iter().flat_map(services).map(|it| (it, named.id));
        add(transaction, denials_key(named), services.collect()).await?;
    }
    add(transaction, links_key(named), vec![id.claim_key().to_string()]).await?;
    Ok(version.claim.record.place_in_order())
}

/// The patient's other claims to the plan of the stored `id`, that have had one of its `denied` services.
async fn rivals(
    transaction: &Transaction,
    id: &ClaimId,
    denied: &[Item<'_>],
) -> Result<Vec<Story>, Error> {
    let has_a_code = |it: Claim| {
        it.lines.iter().any(|line| denied.iter().any(|it| it.line.procedure == line.procedure))
    };
    let has_one = |it: Claim| items(&it).iter().any(|own| denied.iter().any(|it| own.bills(it)));
    let mut all = Vec::new();
    for (key, value) in
        transaction.scan(KeyRange::prefix(id.prefix(Claim::NAME)), usize::MAX).await?
    {
        // Procedures are among its fields, so most bodies need not be opened.
        if key != id.claim_key() && Claim::from_value(&value).is_some_and(has_a_code) {
            let (value, why) = opened(transaction.vault(), &key, value).await?;
            let is_rival = why.is_none() && Claim::from_value(&value).is_some_and(has_one);
            all.extend(ClaimId::from_key(&key).filter(|_| is_rival));
        }
    }
    try_join_all(all.into_iter().map(|id| Story::read(transaction, id))).await
}

/// Refuses a `claim`, whose stored id this is, if it adds a service on whose denial a later
/// claim rests. Few patients have one, and for the others this asks no replica.
pub(crate) async fn require_no_denial_passed_on(
    transaction: &Transaction,
    id: &ClaimId,
    claim: &Claim,
) -> Result<(), Error> {
    if !are_kept(transaction) || transaction.get_expecting_none(denials_key(id)).await?.is_none() {
        return Ok(());
    }
    let denials = read::<(u64, u64)>(transaction, &denials_key(id)).await?;
    let now = items(claim);
    let undated = now.iter().map(|it| Item { days: None, ..*it });
    let own = BTreeSet::from_iter(
        now.iter().copied().chain(undated).flat_map(|it| Vec::from_iter(services(&it))),
    );
    let numbers = denials.iter().filter(|(service, _)| own.contains(service)).map(|it| it.1);
    for number in BTreeSet::from_iter(numbers) {
        let before = match claim.replaces {
            Some(number) => Some(Version::read(transaction, id.numbered(number)).await?),
            None => None,
        };
        let denying = Version::read(transaction, id.numbered(number)).await?;
        require_ungained(transaction, &denying, &before.as_ref().map_or(Vec::new(), ruled), &now)
            .await?;
    }
    Ok(())
}

/// Fails if a claim has gained a service that a version has denied, and a later claim rests on that version.
pub(super) async fn require_ungained(
    transaction: &Transaction,
    denying: &Version,
    before: &[Item<'_>],
    now: &[Item<'_>],
) -> Result<(), Error> {
    if denying.void.is_some()
        || !ruled(denying).iter().any(|it| it.is_denied && it.is_gained(before, now))
    {
        return Ok(());
    }
    match resting_on(transaction, &denying.id.stored(transaction.vault()).await?).await?.pop() {
        Some(later) => Err(Error::DenialPassedOn { claim: denying.id.id, to: later.payer }),
        None => Ok(()),
    }
}

/// Whether a `version` stands, and has some of a `claim`'s care at the same charge. One that its plan has turned away
/// as not its own to pay has none.
pub(super) fn has_the_care_of(version: &Version, claim: &Claim) -> bool {
    let is_turned_away =
        |it: &LineRuling| it.denial.as_ref().is_some_and(|it| it.group() != Group::Patient);
    let is_stray = version.stage() == Stage::Denied
        && version.ruling().is_some_and(|it| it.lines.iter().all(is_turned_away));
    let own = items(claim);
    let is_billed =
        |it: &Item| own.iter().any(|own| own.line.billed == it.line.billed && own.bills(it));
    version.void.is_none() && !is_stray && ruled(version).iter().any(is_billed)
}
