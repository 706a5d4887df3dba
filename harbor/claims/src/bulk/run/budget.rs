//! Which claims an account can pay, if the oldest go first.

use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_client::{Client, Entry};

use super::control;
use crate::store::origin;
use crate::store::sealed::Renewed;
use crate::{ClaimId, Dated, Error, account_key};

pub(super) struct Budget {
    room: i128,
    /// With their cents. The oldest are first, unless all of them fit.
    waiting: Vec<(ClaimId, i128)>,
}

impl Budget {
    /// For claims that move no money.
    pub fn free(ids: Vec<ClaimId>) -> Budget {
        Budget { room: 0, waiting: ids.into_iter().map(|id| (id, 0)).collect() }
    }

    pub async fn to_pay(
        client: &Client,
        sealed: &Arc<Renewed>,
        ids: Vec<ClaimId>,
    ) -> Result<Budget, Error> {
        let (charter, account) = (client.charter().at(client.now()), account_key(client.name()));
        let Some(line) = charter.locate(&account).ok().and_then(|it| it.credit_line(charter))
        else {
            return Ok(Budget::free(ids));
        };
        let room = (sealed.snapshot().counter(account).await? + line.limit).max(0);
        let owed = |entry: Entry| control::ruled(entry).map_or(0, |(_, cents)| i128::from(cents));
        let amounts = sealed.each(ids.iter().map(ClaimId::response_key).collect(), owed).await?;
        let times = match amounts.iter().sum::<i128>() <= room {
            true => vec![SystemTime::UNIX_EPOCH; ids.len()],
            false => submitted(client, sealed, &ids).await?,
        };
        let mut claims = Vec::from_iter(times.into_iter().zip(ids.into_iter().zip(amounts)));
        claims.sort_by_key(|(time, _)| *time);
        Ok(Budget { room, waiting: claims.into_iter().map(|(_, claim)| claim).collect() })
    }

    /// Takes those that fit once so many cents have been `paid`. So one that was taken and skipped keeps no room.
    pub fn take(&mut self, paid: u64) -> Vec<ClaimId> {
        let mut room = self.room - i128::from(paid);
        let fits =
            |(_, cents): &mut (ClaimId, i128)| (*cents <= room).then(|| room -= *cents).is_some();
        self.waiting.extract_if(.., fits).map(|(id, _)| id).collect()
    }

    pub fn take_rest(&mut self) -> Vec<ClaimId> {
        self.waiting.drain(..).map(|(id, _)| id).collect()
    }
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
