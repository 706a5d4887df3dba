//! The claims that are addressed to an insurer, as they arrive.

use ledgerline_client::{Change, Client, Cursor, Feed, Stamp, Start};

use crate::{Claim, ClaimId, Error, Record};

/// Each claim addressed to the client's member, once, a few seconds after it was submitted.
///
/// To survive a crash, keep the [`cursor`](Self::cursor) after dealing with a claim. One that was
/// dealt with just before the crash then comes again, and adjudicating it twice is refused.
pub struct Inbox {
    payer: String,
    feed: Feed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub id: ClaimId,
    /// Of the transaction that submitted it. [`Client::provenance`] turns it into a proof.
    pub stamp: Stamp,
    /// `None` if the hospital did not follow the format. That must not block the claims behind it.
    pub claim: Option<Claim>,
}

impl Inbox {
    pub async fn open(client: &Client, start: Start) -> Result<Inbox, Error> {
        Ok(Inbox { payer: client.name().to_owned(), feed: client.feed("claim", start).await? })
    }

    pub fn cursor(&self) -> Cursor {
        self.feed.cursor()
    }

    /// Waits for the next claim. Neither an error nor dropping the future loses any.
    pub async fn next(&mut self) -> Result<Arrival, Error> {
        loop {
            let change = self.feed.next().await?;
            if let Some(arrival) = self.arrival(change) {
                return Ok(arrival);
            }
        }
    }

    /// The next claim, or `None` if no more are sealed yet.
    pub async fn try_next(&mut self) -> Result<Option<Arrival>, Error> {
        while let Some(change) = self.feed.try_next().await? {
            if let Some(arrival) = self.arrival(change) {
                return Ok(Some(arrival));
            }
        }
        Ok(None)
    }

    /// A key that no [`ClaimId`] spells is no claim, and nothing could be done about it.
    fn arrival(&self, change: Change) -> Option<Arrival> {
        let id = ClaimId::from_key(&change.key).filter(|id| id.payer == self.payer)?;
        let (stamp, value) = change.record?;
        Some(Arrival { id, stamp, claim: Claim::from_value(&value) })
    }
}
