//! Learning what became of a transaction.

use std::future::ready;
use std::time::Duration;

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::{Header, Key, Proof, Refusal, Stamp, Timestamp, Verified};
use tokio::time::timeout;

use super::client::Client;
use crate::error::{Error, Expiry};
use crate::time::{TIMEOUT, now};

/// What a search for an outcome keeps of its time, if it may have to ask the seals why it failed.
const EXPLAINING: Duration = Duration::from_secs(2);

/// What became of a transaction, for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed(Verified<Proof>),
    Aborted,
}

impl Client {
    /// Learns what became of anyone's transaction, and finishes it if it is still undecided.
    pub async fn outcome(&self, header: &Header) -> Result<Outcome, Error> {
        self.finish(header, Goal::Proof, now() + TIMEOUT).await
    }

    /// Like [`outcome`](Self::outcome), but the proof is made of every touched shard's receipt: its
    /// seal, and the transaction's place under it. For a new transaction that takes a few seconds.
    pub async fn receipt(&self, header: &Header) -> Result<Outcome, Error> {
        let timing = self.charter().timing();
        let deadline = now() + timing.epoch() + timing.close_after() + TIMEOUT + EXPLAINING;
        self.finish(header, Goal::Receipts, deadline).await
    }

    /// The proof of the transaction that wrote the version of `key` with this `stamp`, for its author or a
    /// member that may read `key`. If that version was replaced within its own epoch, only the author can count
    /// on finding it once the epoch is sealed.
    pub async fn provenance(&self, key: &Key, stamp: Stamp) -> Result<Verified<Proof>, Error> {
        let deadline = now() + TIMEOUT;
        self.link().learn_charter_by(deadline).await?;
        let shard = self.link().judged(|| ready(self.link().written_in(key, stamp))).await?;
        let header = self.link().find_header(key, stamp, deadline).await;
        let epoch = self.charter().epoch_of(stamp.ts);
        if header == Err(Refusal::NotKept.into())
            && self.has_expired(shard, epoch, self.newest_epoch(shard).await?).await
        {
            return Err(Error::Expired(Expiry::Transaction));
        }
        match self.finish(&header?, Goal::Proof, deadline).await? {
            Outcome::Committed(proof) => Ok(proof),
            Outcome::Aborted => Err(Error::Conflict),
        }
    }

    async fn finish(
        &self,
        header: &Header,
        goal: Goal,
        deadline: Timestamp,
    ) -> Result<Outcome, Error> {
        let unknown = || Error::Unknown { header: header.clone(), submission: None, sent: None };
        self.link()
            .learn_charter_by(deadline)
            .await
            .or_else(|_| self.check_level().and(Err(unknown())))?;
        // If this fails, the shards that the header names may still supply the link.
        _ = timeout(deadline.since(now()) / 2, self.charter_for(header)).await;
        let is_explicable = self.may_seals_explain(header, goal);
        let until = if is_explicable { deadline - EXPLAINING } else { deadline };
        let asked = header.clone();
        match self.link().driver().ask(move |session| session.finish(asked, goal, until)).await {
            Ok(Done::Committed { proof: Some(proof), .. }) => Ok(Outcome::Committed(proof)),
            Ok(Done::Aborted { .. }) => Ok(Outcome::Aborted),
            _ if is_explicable => {
                let why = timeout(deadline.since(now()), self.explain_by_seals(header, goal)).await;
                Err(why.ok().flatten().unwrap_or_else(unknown))
            }
            _ => Err(unknown()),
        }
    }
}
