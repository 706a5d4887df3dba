//! Which claims an account can pay, if the oldest go first.
//!
//! Claims are listed in the order of their approval, a sweep at a time. So the claims that a sweep has not reached may be
//! older than its own, and it leaves them their room.

use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_client::{Client, Entry, Listing};

use super::control;
use super::sweeps::next_page;
use crate::operations::submitting::require_member;
use crate::store::origin;
use crate::store::sealed::Renewed;
use crate::{Cents, ClaimId, Dated, Error, account_key};

pub(super) struct Budget {
    room: i128,
    /// The sweep's claims, until each is taken.
    ids: Vec<Option<ClaimId>>,
    /// The oldest are first, unless all of them fit.
    waiting: Vec<Waiting>,
}

struct Waiting {
    cents: Cents,
    /// Its place in the `ids`, unless it is a later sweep's.
    place: Option<u32>,
}

impl Budget {
    /// For claims that move no money, or that all fit.
    pub fn free(ids: Vec<ClaimId>) -> Budget {
        let waiting =
            (0..ids.len() as u32).map(|it| Waiting { cents: 0, place: Some(it) }).collect();
        Budget { room: 0, ids: ids.into_iter().map(Some).collect(), waiting }
    }

    /// For a sweep's `ids`, which the `rest` of their listing follows, if there is any. `owed_later` is what the sweep
    /// before found to be owed beyond itself, so a run that has room for all reads ahead only once.
    pub async fn to_pay(
        client: &Client,
        sealed: &Arc<Renewed>,
        ids: Vec<ClaimId>,
        rest: Option<&Listing>,
        owed_later: &mut Option<i128>,
    ) -> Result<Budget, Error> {
        let (charter, account) = (client.charter().at(client.now()), account_key(client.name()));
        let Some(line) = charter.locate(&account).ok().and_then(|it| it.credit_line(charter))
        else {
            return Ok(Budget::free(ids));
        };
        let room = (sealed.snapshot().counter(account).await? + line.limit).max(0);
        let amounts = owed(client, sealed, &ids).await?;
        let own = sum(&amounts);
        let later = match *owed_later {
            Some(all) => (all - own).max(0),
            None => {
                let (mut later, mut rest) = (0, rest.cloned());
                while let Some(ids) = next_page(client, sealed, &mut rest).await? {
                    later += sum(&owed(client, sealed, &ids).await?);
                }
                later
            }
        };
        *owed_later = Some(later);
        if own + later <= room {
            return Ok(Budget::free(ids));
        }
        let times = submitted(client, sealed, &ids).await?;
        let fits = |cents: &Cents| i128::from(*cents) <= room;
        // A claim that is newer than all of its own that could be paid takes nothing from them.
        let newest =
            times.iter().zip(&amounts).filter(|it| *it.1 > 0 && fits(it.1)).map(|it| *it.0).max();
        let waiting =
            amounts.into_iter().zip(0..).map(|(cents, it)| Waiting { cents, place: Some(it) });
        let mut all = Vec::from_iter(times.into_iter().zip(waiting));
        let mut rest = rest.filter(|_| newest.is_some()).cloned();
        while let Some(ids) = next_page(client, sealed, &mut rest).await? {
            let (times, amounts) =
                (submitted(client, sealed, &ids).await?, owed(client, sealed, &ids).await?);
            let older =
                times.into_iter().zip(amounts).filter(|it| Some(it.0) < newest && fits(&it.1));
            all.extend(older.map(|(time, cents)| (time, Waiting { cents, place: None })));
        }
        all.sort_by_key(|(time, _)| *time);
        let waiting = all.into_iter().map(|(_, it)| it).collect();
        Ok(Budget { room, ids: ids.into_iter().map(Some).collect(), waiting })
    }

    /// Takes those that fit once so many cents have been `paid`. So one that was taken and skipped keeps no room.
    pub fn take(&mut self, paid: u64) -> Vec<ClaimId> {
        let mut room = (self.room - i128::from(paid)).max(0);
        let is_taken = |it: &mut Waiting| {
            let cents = i128::from(it.cents);
            (cents <= room).then(|| room -= cents).is_some() && it.place.is_some()
        };
        let taken = self.waiting.extract_if(.., is_taken);
        taken.filter_map(|it| self.ids[it.place? as usize].take()).collect()
    }

    pub fn take_rest(&mut self) -> Vec<ClaimId> {
        self.waiting.drain(..).filter_map(|it| self.ids[it.place? as usize].take()).collect()
    }
}

fn sum(amounts: &[Cents]) -> i128 {
    amounts.iter().copied().map(i128::from).sum()
}

/// What a payment of each would take of the account. One to a hospital that has been expelled is refused, and takes nothing.
async fn owed(
    client: &Client,
    sealed: &Arc<Renewed>,
    ids: &[ClaimId],
) -> Result<Vec<Cents>, Error> {
    let ruled = |entry: Entry| control::ruled(entry).map_or(0, |(_, cents)| cents);
    let amounts = sealed.each(ids.iter().map(ClaimId::response_key).collect(), ruled).await?;
    let payable = |(id, cents): (&ClaimId, _)| {
        require_member(client, &id.provider, false).map_or(0, |()| cents)
    };
    Ok(ids.iter().zip(amounts).map(payable).collect())
}

/// When each was, even if that was to another consortium.
async fn submitted(
    client: &Client,
    sealed: &Arc<Renewed>,
    ids: &[ClaimId],
) -> Result<Vec<SystemTime>, Error> {
    let stored = |entry| Dated::of(entry).map_or(SystemTime::UNIX_EPOCH, |it| it.at);
    let times = sealed.each(ids.iter().map(ClaimId::claim_key).collect(), stored).await?;
    if times.iter().min() >= Some(&origin::loaded_before(client.charter())) {
        return Ok(times);
    }
    let origins = sealed.each(ids.iter().map(origin::of_claim).collect(), Dated::of).await?;
    Ok(times.into_iter().zip(origins).map(|(at, it)| origin::earliest(at, it)).collect())
}
