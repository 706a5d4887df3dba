//! Auditing a shard: its chain of seals, and whether its replicas hold the same history and data.

use std::fmt;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_commit::Done;
use ledgerline_protocol::quorum::{BLOCKING, OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    AuditAnswer, AuditQuery, Comparison, Epoch, ReplicaId, Report, ShardId, Tallies, Walk,
};

use super::client::Client;
use crate::error::Error;
use crate::time::{TIMEOUT, now};

/// The rest after each page of about a megabyte. It leaves the member most of its budget for
/// reading, and the replicas most of their time.
const REST: Duration = Duration::from_millis(20);

/// How long one snapshot is used, of the minute that replicas keep it.
const SNAPSHOT_USE: Duration = Duration::from_secs(20);

/// History this near to being pruned is left out, as a share of the retention period.
const EXPIRING_SHARE: u64 = 8;

/// In all, a replica may keep the others waiting for this long, and for so many times as long as
/// the audit has taken without such waits. So one that is only far away is checked, and one that
/// stalls cannot make an audit take more than a few times as long.
const GRACE: Duration = Duration::from_secs(10);
const LATENESS: u32 = 3;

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
    /// It stopped answering or was too slow, or too few of its peers agreed with each other to judge it by.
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
            Verdict::Unchecked => "it did not answer in time, or too few others agreed".into(),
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
        let Some(newest) = self.link().newest_report(shard).await? else { return Ok(audit) };
        let oldest = self.charter().kept_from(newest.epoch, EXPIRING_SHARE);
        let oldest = oldest.max(self.charter().first_epoch(shard));
        (audit.oldest, audit.newest) = (oldest, newest.epoch);

        let pace = &mut Pace::new(GRACE);
        let follow = |replica| (replica, self.follow(replica, newest, oldest));
        let verdicts = pace.gather(shard.replicas().map(follow)).await;
        let verdicts = verdicts.map(|verdict| verdict.unwrap_or(Verdict::Unchecked));
        audit.replicas = shard.replicas().zip(verdicts).collect();
        // Each replica is asked alone, and one refusal is not believed.
        if audit.replicas.iter().filter(|(_, it)| *it == Verdict::Unchecked).count() >= BLOCKING {
            self.require_unfrozen().await?;
        }
        let history = |page| Verdict::HistoryDiffers { page };
        audit.history_pages = self.walk(&mut audit, pace, Some(oldest), history).await?;
        audit.data_pages =
            self.walk(&mut audit, pace, None, |page| Verdict::DataDiffers { page }).await?;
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
        pace: &mut Pace,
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
            let answers = self.tallies(audit, pace, AuditQuery::Page { walk, number, at }).await;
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

    async fn tallies(
        &self,
        audit: &ShardAudit,
        pace: &mut Pace,
        query: AuditQuery,
    ) -> [Option<Tallies>; REPLICAS] {
        let ask = |replica| async move {
            match self.ask_audit(replica, query).await? {
                AuditAnswer::Page(tallies) => Some(tallies),
                AuditAnswer::Reports(_) => None,
            }
        };
        let sound = audit.replicas.iter().filter(|(_, verdict)| *verdict == Verdict::Sound);
        pace.gather(sound.map(|&(replica, _)| (replica, ask(replica)))).await.map(Option::flatten)
    }

    async fn ask_audit(&self, replica: ReplicaId, query: AuditQuery) -> Option<AuditAnswer> {
        let asked =
            self.link().driver().ask(move |session| session.audit(replica, query, now() + TIMEOUT));
        match asked.await.ok()? {
            Done::Audit(answer) => answer.ok().map(|answer| *answer),
            _ => unreachable!("an auditor's question ends with its answer"),
        }
    }
}

/// How long each replica has kept an audit waiting, when all the others had answered.
struct Pace {
    began: Instant,
    grace: Duration,
    waited: [Duration; REPLICAS],
}

impl Pace {
    fn new(grace: Duration) -> Pace {
        Pace { began: Instant::now(), grace, waited: Default::default() }
    }

    /// The answers by seat. The last is given up on if its replica is out of time, unless a quorum
    /// needs it.
    async fn gather<T>(
        &mut self,
        questions: impl Iterator<Item = (ReplicaId, impl Future<Output = T>)>,
    ) -> [Option<T>; REPLICAS] {
        let (mut open, mut awaited) = (FuturesUnordered::new(), Vec::new());
        for (replica, question) in questions {
            let seat = replica.seat.index();
            awaited.push(seat);
            open.push(async move { (seat, question.await) });
        }
        let (spare, mut answers) = (usize::from(open.len() > OVERLAP), [const { None }; REPLICAS]);
        while open.len() > spare
            && let Some((seat, answer)) = open.next().await
        {
            answers[seat] = Some(answer);
        }
        if let Some(last) = awaited.into_iter().find(|seat| answers[*seat].is_none()) {
            let since = Instant::now();
            let answer = tokio::time::timeout(self.time_left(last), open.next()).await;
            answers[last] = answer.ok().flatten().map(|(_, answer)| answer);
            self.waited[last] += since.elapsed();
        }
        answers
    }

    fn time_left(&self, seat: usize) -> Duration {
        let unhindered = self.began.elapsed().saturating_sub(self.waited.iter().sum());
        (self.grace + LATENESS * unhindered).saturating_sub(self.waited[seat])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: usize = 2;

    /// Whether the slow replica's answer is there. All the others' must be.
    async fn step(pace: &mut Pace, asked: usize) -> bool {
        let ask = |replica: ReplicaId| async move {
            if replica.seat.index() == SLOW {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let answers = pace.gather(ShardId(0).replicas().take(asked).map(|it| (it, ask(it)))).await;
        assert!((0..asked).all(|seat| seat == SLOW || answers[seat].is_some()));
        answers[SLOW].is_some()
    }

    #[tokio::test]
    async fn a_replica_that_is_a_little_late_with_every_page_runs_out_of_time() {
        let mut pace = Pace::new(Duration::from_millis(200));
        let mut pages = 0;
        while step(&mut pace, REPLICAS).await {
            pages += 1;
            assert!(pages < 200);
        }
        assert!(step(&mut pace, OVERLAP).await, "a quorum cannot do without it");
    }

    #[test]
    fn a_replica_has_more_time_as_the_audit_goes_on_and_none_is_charged_for_another() {
        let seconds = Duration::from_secs;
        let mut pace = Pace { began: Instant::now() - seconds(4), ..Pace::new(Duration::ZERO) };
        pace.waited[SLOW] = seconds(2);
        assert!(pace.time_left(SLOW) >= seconds(4) && pace.time_left(0) >= seconds(6));
    }
}
