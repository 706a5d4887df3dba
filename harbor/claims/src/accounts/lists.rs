//! The hospital's lists of an account's claims, by which a claim to one plan finds those to the others.
//!
//! Each plan may have its own id for the patient, and a list is in no region, so it cannot have a claim's key.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use ledgerline_client::{Client, Listing, Transaction, limits};

use crate::model::days::{MIDNIGHT, micros};
use crate::store::notes::{Name, Note, Pointer, has_regional_notes};
use crate::store::sealed::Renewed;
use crate::{Claim, ClaimId, Dated, Error, Record, Stage, Story, claims_at, snapshot_after};

/// The most entries that are read at once.
const AT_ONCE: usize = 16;

/// What [`Note::Plan`] holds.
#[derive(BorshSerialize, BorshDeserialize)]
struct Listed {
    payer: String,
    claim: Pointer,
    region: String,
    place: u8,
    /// When the claim was stored, in microseconds since 1970.
    since: u64,
}

/// Each round trip reads four times as many as all those before it.
async fn entries(transaction: &Transaction, list: Name) -> Result<Vec<Listed>, Error> {
    let mut all = Vec::new();
    loop {
        let (from, count) = (all.len() as u32, (4 * all.len()).clamp(1, AT_ONCE) as u32);
        let next = (from..from + count).map(|it| Note::Plan(list, it).read(transaction));
        all.extend(try_join_all(next).await?.into_iter().map_while(|it| it));
        if all.len() < (from + count) as usize {
            return Ok(all);
        }
    }
}

/// So that another plan's id for the patient leads to it.
pub(super) async fn note_key(transaction: &Transaction, id: &ClaimId) -> Result<(), Error> {
    if has_regional_notes(transaction.client()) {
        let key = id.stored(transaction.vault()).await?.claim_key().to_string();
        Note::Key(&id.region, Pointer::to(id)).keep(transaction, key).await?;
    }
    Ok(())
}

pub(super) async fn expect_empty(transaction: &Transaction, list: Name) -> Result<(), Error> {
    Note::Plan(list, 0).expect_none(transaction).await
}

pub(super) async fn count(transaction: &Transaction, list: Name) -> Result<usize, Error> {
    Ok(entries(transaction, list).await?.len())
}

/// Puts a claim to the plan in this `place` on a `list`, unless it is there.
pub(super) async fn enter(
    transaction: &Transaction,
    list: Name,
    Dated { at, record: id }: &Dated<&ClaimId>,
    place: u8,
) -> Result<(), Error> {
    let all = entries(transaction, list).await?;
    if all.iter().any(|it| it.claim.is_to(id)) {
        return Ok(());
    }
    let (payer, region) = (id.payer.clone(), id.region.clone());
    let listed = Listed { payer, claim: Pointer::to(id), region, place, since: micros(*at) };
    Note::Plan(list, all.len() as u32).write(transaction, &listed)
}

/// The claims on a `list` that have the patient of a claim `like` them, or whose keys have been noted.
pub(super) async fn read(
    transaction: &Transaction,
    list: Name,
    like: &ClaimId,
) -> Result<Vec<Story>, Error> {
    let find = async |it: Listed| story(transaction, it.look_up(transaction, like).await?).await;
    let all = try_join_all(entries(transaction, list).await?.into_iter().map(find)).await?;
    Ok(all.into_iter().flatten().collect())
}

/// Those that are to another insurer, in this `place`.
pub(super) async fn rivals(
    transaction: &Transaction,
    list: Name,
    like: &ClaimId,
    place: u8,
) -> Result<Vec<Story>, Error> {
    stories(transaction, list, like, |it| it.place == place && it.payer != like.payer).await
}

/// Those that are in any of these `places`.
pub(super) async fn in_places(
    transaction: &Transaction,
    list: Name,
    like: &ClaimId,
    places: Range<u8>,
) -> Result<Vec<Story>, Error> {
    stories(transaction, list, like, |it| places.contains(&it.place)).await
}

/// Those in a later place than this, if the claim with this `id` is the list's first in its own.
pub(super) async fn ahead_of(
    transaction: &Transaction,
    list: Name,
    id: &ClaimId,
    place: u8,
) -> Result<Vec<Story>, Error> {
    let all = entries(transaction, list).await?;
    let is_first = all.iter().all(|it| it.place != place || it.claim.is_to(id));
    stories(transaction, list, id, |it| is_first && it.place > place).await
}

/// Those that are wanted must be rare, since one whose key has not been noted takes a search.
async fn stories(
    transaction: &Transaction,
    list: Name,
    like: &ClaimId,
    is_wanted: impl Fn(&Listed) -> bool,
) -> Result<Vec<Story>, Error> {
    let mut all = Vec::new();
    let wanted = Vec::from_iter(entries(transaction, list).await?.into_iter().filter(is_wanted));
    for listed in wanted {
        let id = match listed.look_up(transaction, like).await? {
            None => Box::pin(listed.search(transaction.client())).await?,
            id => id,
        };
        all.extend(Box::pin(story(transaction, id)).await?);
    }
    Ok(all)
}

/// Unlike [`Story::find`], this does not first ask whether it is there.
async fn story(transaction: &Transaction, id: Option<ClaimId>) -> Result<Option<Story>, Error> {
    let Some(id) = id else { return Ok(None) };
    match Story::read_known(transaction, id).await {
        Err(Error::Missing(Claim::NAME)) => Ok(None),
        story => story.map(Some),
    }
}

impl Listed {
    /// Its id, if that has the patient of a claim `like` it, or has been noted.
    async fn look_up(
        &self,
        transaction: &Transaction,
        like: &ClaimId,
    ) -> Result<Option<ClaimId>, Error> {
        let id = ClaimId { payer: self.payer.clone(), ..like.numbered(self.claim.id) };
        if self.claim.is_to(&id) {
            return Ok(Some(id));
        }
        if !has_regional_notes(transaction.client()) {
            return Ok(None);
        }
        let key = Note::Key(&self.region, self.claim).read::<String>(transaction).await?;
        Ok(key.and_then(|key| ClaimId::from_key(&key.into())))
    }

    /// Goes through the keys of the hospital's claims that have changed since it was stored. A claim only moves on to
    /// later stages, so it is not missed if a newer snapshot takes over.
    async fn search(&self, client: &Client) -> Result<Option<ClaimId>, Error> {
        let since = SystemTime::UNIX_EPOCH + Duration::from_micros(self.since);
        let saved_by = client.present().await?.latest().date().min(since + MIDNIGHT);
        let sealed = Renewed::new(snapshot_after(client, saved_by).await?);
        for stage in Stage::ALL {
            let after = Some(humantime::format_rfc3339_seconds(since - MIDNIGHT).to_string());
            let mut listing = Listing { after, ..claims_at(client, stage) };
            loop {
                let page = sealed.take(&mut listing, limits::SCAN_ROWS).await?;
                for id in page.iter().filter_map(|it| ClaimId::from_key(&it.key)) {
                    if id.payer == self.payer
                        && self.claim.is_to(&id.clone().revealed(client.vault()).await?)
                    {
                        return Ok(Some(id));
                    }
                }
                if page.len() < limits::SCAN_ROWS {
                    break;
                }
            }
        }
        Ok(None)
    }
}
