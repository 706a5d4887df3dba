//! Auditing a shard: its chain of seals, and whether its replicas hold the same history and data.

use std::fmt;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_commit::Done;
use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{
    AuditAnswer, AuditQuery, Comparison, Epoch, ReplicaId, Report, ShardId, Tallies, Walk,
};

use crate::client::TIMEOUT;
use crate::driver::now;
use crate::{Client, Error};

/// The rest after each page of about a megabyte. It leaves the member most of its budget for
/// reading, and the replicas most of their time.
const REST: Duration = Duration::from_millis(20);

/// How long one snapshot is used, of the minute that replicas keep it.
const SNAPSHOT_USE: Duration = Duration::from_secs(20);

/// History this near to being pruned is left out, as a share of the retention period.
const EXPIRING_SHARE: u64 = 8;

#[derive(Clone, Debug)]
pub struct ShardAudit {
    pub shard: ShardId,
    /// The seals that were followed. There are none if `newest` is 0.
    pub oldest: Epoch,
    pub newest: Epoch,
    pub history_pages: u64,
    pub data_pages: u64,
    /// In the order of their seats.
    pub replicas: Vec<(ReplicaId, Verdict)>,
}

/// The first thing that was found wrong with a replica, if anything was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its seals form the chain, and a quorum agreed with it on every page.
    Sound,
    /// Its report of this epoch is not the one that the chain of seals leads back to.
    BrokenChain(Epoch),
    HistoryDiffers {
        page: u64,
    },
    DataDiffers {
        page: u64,
    },
    /// It stopped answering, or too few of its peers agreed with each other to judge it by.
    Unchecked,
}

impl Verdict {
    /// Whether it is certain that the replica's store was altered, or that it lied about it.
    pub fn is_damning(self) -> bool {
        !matches!(self, Verdict::Sound | Verdict::Unchecked)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match self {
            Verdict::Sound => "it is sound".into(),
            Verdict::BrokenChain(epoch) => format!("its seal of epoch {epoch} is not the chain's"),
            Verdict::HistoryDiffers { page } => format!("its history differs on page {page}"),
            Verdict::DataDiffers { page } => format!("its data differs on page {page}"),
            Verdict::Unchecked => "it did not answer, or too few others agreed".into(),
        })
    }
}

impl Client {
    /// Reads, through the replicas, all that a shard holds, and is shown none of it. A member can
    /// run one audit of a shard at a time.
    pub async fn audit(&self, shard: ShardId) -> Result<ShardAudit, Error> {
        let mut audit = ShardAudit {
            shard,
            oldest: Epoch(1),
            newest: Epoch(0),
            history_pages: 0,
            data_pages: 0,
            replicas: shard.replicas().map(|replica| (replica, Verdict::Unchecked)).collect(),
        };
        let Some(newest) = self.newest_report(shard).await? else { return Ok(audit) };
        let retention = u64::from(self.charter().timing().retention_epochs);
        let oldest = newest.epoch - (retention - retention / EXPIRING_SHARE) + 1;
        (audit.oldest, audit.newest) = (oldest, newest.epoch);

        let follow = |replica| async move { (replica, self.follow(replica, newest, oldest).await) };
        audit.replicas = join_all(shard.replicas().map(follow)).await;
        let history = |page| Verdict::HistoryDiffers { page };
        audit.history_pages = self.walk(&mut audit, Some(oldest), history).await?;
        audit.data_pages =
            self.walk(&mut audit, None, |page| Verdict::DataDiffers { page }).await?;
        Ok(audit)
    }

    /// Each report names the one before by its hash, so the newest seal's signatures cover them all.
    async fn follow(&self, replica: ReplicaId, newest: Report, oldest: Epoch) -> Verdict {
        let (mut through, mut expected) = (newest.epoch, newest.digest());
        while through >= oldest {
            let reports = match self.ask_audit(replica, AuditQuery::Reports { through }).await {
                Some(AuditAnswer::Reports(reports)) if !reports.is_empty() => reports,
                _ => return Verdict::Unchecked,
            };
            for report in reports {
                if report.digest() != expected {
                    return Verdict::BrokenChain(through);
                }
                (through, expected) = (through - 1, report.previous);
            }
        }
        Verdict::Sound
    }

    /// Compares page after page among the replicas that are still sound, and counts the pages.
    async fn walk(
        &self,
        audit: &mut ShardAudit,
        history_from: Option<Epoch>,
        differs: impl Fn(u64) -> Verdict,
    ) -> Result<u64, Error> {
        let walk = Walk { nonce: rand::random(), history_from };
        let (mut at, mut chosen) = (self.newest_epoch(audit.shard).await?, Instant::now());
        let mut number = 0;
        loop {
            if chosen.elapsed() > SNAPSHOT_USE {
                (at, chosen) = (self.newest_epoch(audit.shard).await?, Instant::now());
            }
            let answers = self.tallies(audit, AuditQuery::Page { walk, number, at }).await;
            for ((_, verdict), comparison) in
                audit.replicas.iter_mut().zip(Comparison::of(&answers))
            {
                *verdict = match (*verdict, comparison) {
                    (Verdict::Sound, Comparison::Differs) => differs(number),
                    (Verdict::Sound, Comparison::Unsettled) => Verdict::Unchecked,
                    (verdict, _) => verdict,
                };
            }
            number += 1;
            let goes_on = audit.replicas.iter().zip(answers).filter(|((_, verdict), answer)| {
                *verdict == Verdict::Sound && answer.is_some_and(|tallies| tallies.more)
            });
            if goes_on.count() < VOUCH {
                return Ok(number);
            }
            tokio::time::sleep(REST).await;
        }
    }

    async fn tallies(&self, audit: &ShardAudit, query: AuditQuery) -> [Option<Tallies>; REPLICAS] {
        let ask = |&(replica, verdict): &(ReplicaId, Verdict)| async move {
            if verdict != Verdict::Sound {
                return None;
            }
            match self.ask_audit(replica, query).await? {
                AuditAnswer::Page(tallies) => Some(tallies),
                AuditAnswer::Reports(_) => None,
            }
        };
        let answers = join_all(audit.replicas.iter().map(ask)).await;
        std::array::from_fn(|seat| answers[seat])
    }

    async fn ask_audit(&self, replica: ReplicaId, query: AuditQuery) -> Option<AuditAnswer> {
        let asked =
            self.driver().ask(move |session| session.audit(replica, query, now() + TIMEOUT));
        match asked.await.ok()? {
            Done::Audit(answer) => answer.ok().map(|answer| *answer),
            _ => unreachable!("an auditor's question ends with its answer"),
        }
    }
}
