//! The claims that are addressed to an insurer, as they arrive.

use ledgerline_client::{Change, Client, Cursor, Feed, Stamp, Start};

use crate::{Claim, ClaimId, Error, Record, opened};

/// Each claim addressed to the client's member, once, a few seconds after it was submitted.
///
/// To survive a crash, keep the [`cursor`](Self::cursor) after dealing with a claim. One that was
/// dealt with just before the crash then comes again, and adjudicating it twice is refused.
pub struct Inbox {
    client: Client,
    feed: Feed,
    /// What the feed has given and is still to be opened, with the cursor from before it.
    pending: Option<(Change, Cursor)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub id: ClaimId,
    /// Of the transaction that submitted it. [`Client::provenance`] turns it into a proof.
    pub stamp: Stamp,
    /// `None` if the hospital did not follow the format, or its body does not open. That must not block the claims behind it.
    pub claim: Option<Claim>,
}

impl Inbox {
    pub async fn open(client: &Client, start: Start) -> Result<Inbox, Error> {
        Ok(Inbox {
            client: client.clone(),
            feed: client.feed("claim", start).await?,
            pending: None,
        })
    }

    pub fn cursor(&self) -> Cursor {
        self.pending.as_ref().map_or_else(|| self.feed.cursor(), |(_, before)| before.clone())
    }

    /// Waits for the next claim. Neither an error nor dropping the future loses any.
    pub async fn next(&mut self) -> Result<Arrival, Error> {
        loop {
            if let Some(arrival) = self.take_pending().await? {
                return Ok(arrival);
            }
            let before = self.feed.cursor();
            self.pending = Some((self.feed.next().await?, before));
        }
    }

    /// The next claim, or `None` if no more are sealed yet.
    pub async fn try_next(&mut self) -> Result<Option<Arrival>, Error> {
        loop {
            if let Some(arrival) = self.take_pending().await? {
                return Ok(Some(arrival));
            }
            let before = self.feed.cursor();
            let Some(change) = self.feed.try_next().await? else { return Ok(None) };
            self.pending = Some((change, before));
        }
    }

    async fn take_pending(&mut self) -> Result<Option<Arrival>, Error> {
        let Some((change, _)) = &self.pending else { return Ok(None) };
        let arrival = arrival(&self.client, change.clone()).await?;
        self.pending = None;
        Ok(arrival)
    }
}

/// A key that no [`ClaimId`] spells is no claim, and nothing could be done about it.
async fn arrival(
    client: &Client,
    Change { key, record, .. }: Change,
) -> Result<Option<Arrival>, Error> {
    let id =
        ClaimId::from_stored(client.vault(), &key).await?.filter(|id| id.payer == client.name());
    let Some((id, (stamp, value))) = id.zip(record) else { return Ok(None) };
    let (value, why) = opened(client.vault(), &key, value).await?;
    let mut claim = Claim::from_value(&value).filter(|claim| why.or(claim.unopened).is_none());
    if let Some(earlier) = claim.as_mut().and_then(|claim| claim.replaces.as_mut()) {
        let stored = id.stored(client.vault()).await?.numbered(*earlier);
        *earlier = stored.revealed(client.vault()).await?.id;
    }
    Ok(Some(Arrival { id, stamp, claim }))
}
