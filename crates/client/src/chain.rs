//! The client's chain of charters: sharing it as it grows, asking for more of it, and adding to it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{FutureExt, select_ok, try_join_all};
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use ledgerline_protocol::quorum::{OVERLAP, RESPONSIVE, VOUCH};
use ledgerline_protocol::{Amendment, Charter, Header, Proposal, ReplicaId, ShardId, Violation};

use crate::client::TIMEOUT;
use crate::driver::now;
use crate::{Client, Error, Outage};

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// How long after a rival's abort, or a passing outage, a proposal is submitted again.
const RESUBMIT_AFTER: Duration = Duration::from_millis(100);

/// How long four answers wait for a fifth.
const FIFTH_AWAITED_FOR: Duration = Duration::from_secs(1);

/// Five of a shard's answers, or four if two replicas are out.
async fn from_a_quorum<T>(answers: impl Stream<Item = T>) -> Option<Vec<T>> {
    let mut answers = std::pin::pin!(answers.fuse());
    let mut heard: Vec<T> = answers.as_mut().take(OVERLAP).collect().await;
    let rest = answers.take(RESPONSIVE - OVERLAP).collect::<Vec<T>>();
    heard.extend(tokio::time::timeout(FIFTH_AWAITED_FOR, rest).await.unwrap_or_default());
    (heard.len() >= OVERLAP).then_some(heard)
}

/// The longest chain that a client or any of its drivers has. The shorter ones stay, so that reading
/// it takes no lock.
pub(crate) struct SharedChain {
    charter: Arc<Charter>,
    longer: OnceLock<Box<SharedChain>>,
}

impl SharedChain {
    pub fn new(charter: Arc<Charter>) -> SharedChain {
        SharedChain { charter, longer: OnceLock::new() }
    }

    fn last(&self) -> &SharedChain {
        let chains = std::iter::successors(Some(self), |chain| chain.longer.get().map(Box::as_ref));
        chains.last().expect("there is a first")
    }

    pub fn newest(&self) -> &Arc<Charter> {
        &self.last().charter
    }

    pub fn grow(&self, charter: &Arc<Charter>) {
        let mut last = self.last();
        while last.charter.version() < charter.version() {
            last = last.longer.get_or_init(|| Box::new(SharedChain::new(charter.clone())));
        }
    }
}

impl Client {
    /// The chain of charters, once it is as long as the replicas of some shard say that theirs is.
    /// It holds every change that [`amend`](Self::amend) had returned to anyone before this call,
    /// unless that shard had two replicas out.
    pub async fn newest_charter(&self) -> Result<Arc<Charter>, Error> {
        let shards = self.charter().shards();
        let (version, _) =
            select_ok(shards.map(|shard| self.vouched_version(shard).boxed())).await?;
        let deadline = now() + TIMEOUT;
        while self.charter().version() < version {
            if now() >= deadline {
                return Err(Outage::TimedOut.into());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(self.charter().clone())
    }

    /// The chain of charters by which to judge `header`, brought up to date if need be.
    ///
    /// The shard that answers first may lack a link under which another has committed. So a version
    /// that cannot be had yet makes the outcome [unknown](Error::Unknown), and not the header bad.
    pub async fn charter_for(&self, header: &Header) -> Result<Arc<Charter>, Error> {
        let charter = match self.charter() {
            charter if header.is_ahead_of(charter) => self.newest_charter().await.ok(),
            charter => Some(charter.clone()),
        };
        let unknown = || Error::Unknown { header: header.clone(), submission: None };
        charter.filter(|charter| !header.is_ahead_of(charter)).ok_or_else(unknown)
    }

    async fn vouched_version(&self, shard: ShardId) -> Result<u32, Error> {
        let healths: FuturesUnordered<_> = shard.replicas().map(|it| self.health(it)).collect();
        let versions =
            healths.filter_map(|health| std::future::ready(health.ok().map(|it| it.charter)));
        let mut versions = from_a_quorum(versions).await.ok_or(Outage::NoQuorum(shard))?;
        versions.sort_unstable();
        Ok(versions[versions.len() - VOUCH])
    }

    /// Commits a signed proposal on every shard, and returns the chain with it as its newest link.
    /// It takes effect at the epoch that it names. Any member may submit it, and more than once.
    ///
    /// After any error but a denial it may have committed all the same: call this again.
    pub async fn amend(&self, proposal: &Proposal) -> Result<Arc<Charter>, Error> {
        let chain = self.commit_change(proposal).await?;
        try_join_all(chain.shards().map(|shard| self.until_known(shard, chain.version()))).await?;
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
        let enough = tokio::time::timeout(TIMEOUT, from_a_quorum(holders)).await;
        enough.map(drop).or(Err(Outage::NoQuorum(shard).into()))
    }

    async fn commit_change(&self, proposal: &Proposal) -> Result<Arc<Charter>, Error> {
        let deadline = now() + TIMEOUT;
        self.check_clock(ShardId(0)).await;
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
            if proposal.terms.shards.len() != charter.shards().len() {
                return Err(Violation::BadCharter.into());
            }
            let ts = self.driver().inspect(|session, now| session.aim(now, 0)).await?;
            let submission = proposal.submission(self.member(), ts);
            submission.check(&charter)?;
            match self.submit(submission).await {
                Ok(saved) => {
                    let link =
                        Amendment { proposal: proposal.clone(), proof: saved.proof.into_inner() };
                    let longer = Arc::new(charter.amended(link).or(Err(Violation::BadCharter))?);
                    self.chain().grow(&longer);
                    return Ok(longer);
                }
                Err(Error::Conflict | Error::Unavailable(_)) if now() < deadline => {
                    tokio::time::sleep(RESUBMIT_AFTER.mul_f64(1.0 + rand::random::<f64>())).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}
