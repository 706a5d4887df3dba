//! Changing the charter.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use ledgerline_protocol::{Amendment, Charter, Proposal, ReplicaId, ShardId, Violation};
use tokio::time::timeout;

use super::client::Client;
use crate::error::{Error, Outage};
use crate::link::{LOOK_EVERY, from_a_quorum};
use crate::time::{TIMEOUT, now};

/// How long after a rival's abort, or a passing outage, a proposal is submitted again.
const RESUBMIT_AFTER: Duration = Duration::from_millis(100);

/// How long four replicas that have a new link wait for a fifth.
const FIFTH_HOLDER_AWAITED_FOR: Duration = Duration::from_secs(1);

impl Client {
    /// Commits a signed proposal on every shard, and returns the chain with it as its newest link.
    /// It takes effect at the epoch that it names. Any member may submit it, and more than once.
    /// It is sent only while every shard has a quorum.
    ///
    /// After any error but a denial it may have committed all the same: call this again.
    pub async fn amend(&self, proposal: &Proposal) -> Result<Arc<Charter>, Error> {
        let chain = self.commit_change(proposal).await?;
        let voters = chain.earlier().expect("it has a link").shards();
        try_join_all(voters.map(|shard| self.until_known(shard, chain.version()))).await?;
        Ok(chain)
    }

    /// Replicas get a link a moment after its commit. Of five that have it, the next to ask hears
    /// four, and two of those still say so beside a liar and a lost disk.
    async fn until_known(&self, shard: ShardId, version: u32) -> Result<(), Error> {
        let has_it = |replica: ReplicaId| async move {
            while !self.health(replica).await.is_ok_and(|health| health.charter >= version) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        let holders: FuturesUnordered<_> = shard.replicas().map(has_it).collect();
        let enough = timeout(TIMEOUT, from_a_quorum(holders, FIFTH_HOLDER_AWAITED_FOR)).await;
        enough.map(drop).or(Err(Outage::NoQuorum(shard).into()))
    }

    async fn commit_change(&self, proposal: &Proposal) -> Result<Arc<Charter>, Error> {
        let deadline = now() + TIMEOUT;
        self.check_clock(ShardId(0)).await;
        let mut obstacle = None;
        loop {
            let charter = self.newest_charter().await?;
            if charter.chain().any(|version| *version.terms() == proposal.terms) {
                return Ok(charter);
            }
            // A charter that has committed but does not govern yet cannot be succeeded either.
            let is_next = charter.version().checked_add(1) == Some(proposal.terms.version);
            if !is_next || self.now() < charter.begins() {
                return Err(Violation::Superseded.into());
            }
            if proposal.terms.shards.len()
                != charter.shards().len() + proposal.terms.newborn().count()
            {
                return Err(Violation::BadCharter.into());
            }
            let sent = async {
                // The other shards would hold a change that one cannot decide, and stop once it is due.
                self.check_ready().await?;
                // As far ahead as any retry. It leaves late, and copies of a rival could overtake it.
                let ts =
                    self.link().driver().inspect(|session, now| session.aim(now, u32::MAX)).await?;
                let submission = proposal.submission(self.member(), ts);
                submission.check(&charter)?;
                self.submit(submission).await
            };
            match sent.await {
                Ok(saved) => {
                    let link =
                        Amendment { proposal: proposal.clone(), proof: saved.proof.into_inner() };
                    let longer = Arc::new(charter.amended(link).or(Err(Violation::BadCharter))?);
                    self.link().chain.grow(&longer);
                    return Ok(longer);
                }
                // The notice ran out while something else was in the way.
                Err(late @ Error::Denied(Violation::Notice)) => {
                    return Err(obstacle.unwrap_or(late));
                }
                Err(error @ (Error::Conflict | Error::Unavailable(_))) if now() < deadline => {
                    if let Error::Unavailable(Outage::Succession | Outage::Level) = error {
                        obstacle = Some(error);
                    }
                    tokio::time::sleep(RESUBMIT_AFTER.mul_f64(1.0 + rand::random::<f64>())).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}
