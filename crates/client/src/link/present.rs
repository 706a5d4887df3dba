//! **Invariant: no answer rests on the client's clock, or on a charter that may have been succeeded.**
//!
//! A machine that is paused, or whose clocks leap, cannot tell that from the inside. So whatever depends on "now" takes a
//! [`Present`], which only replicas can supply, and only during the call.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_protocol::quorum::{OVERLAP, VOUCH};
use ledgerline_protocol::{ShardId, Timestamp};
use tokio::time::{sleep, timeout};

use super::shared::{Basis, Link};
use crate::error::{Error, Outage};
use crate::time::{TIMEOUT, now};

/// The shard that told the time last is asked alone for this long.
const OTHERS_ASKED_AFTER: Duration = Duration::from_millis(100);

/// The time, as a quorum of one shard told it after the call that asked had begun. None of them had a longer chain of
/// charters than the client then had. Neither the client's clock nor one liar can move it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Present {
    time: Timestamp,
    skew: Duration,
}

impl Present {
    /// It lies between the readings of two honest replicas' clocks.
    pub fn time(self) -> Timestamp {
        self.time
    }

    /// No honest replica's clock was past this when it was asked for. So nothing that had been saved is stamped later.
    pub fn latest(self) -> Timestamp {
        self.time + self.skew
    }

    /// No honest replica's clock is before this any more.
    pub fn earliest(self) -> Timestamp {
        self.time - self.skew
    }
}

impl Link {
    /// It takes one round trip, which calls that come at about the same time share.
    pub async fn present_by(self: &Arc<Self>, deadline: Timestamp) -> Result<Present, Error> {
        self.learn_charter_by(deadline).await?;
        loop {
            let link = self.clone();
            let round = self.rounds.next(async move { link.ask_any_shard().await });
            let Ok(told) = timeout(deadline.since(now()), round).await else {
                return self.driver().check_welcome().await.and(Err(Outage::TimedOut.into()));
            };
            self.check_level()?;
            match told.ok_or(Outage::Stopped)? {
                Some(time) => return Ok(Present { time, skew: self.charter().timing().skew() }),
                None => self.driver().check_welcome().await?,
            }
        }
    }

    pub async fn present(self: &Arc<Self>) -> Result<Present, Error> {
        self.present_by(now() + TIMEOUT).await
    }

    /// Whether what was judged on this `basis` has been judged by the charter in force.
    pub async fn confirms(
        self: &Arc<Self>,
        basis: Basis,
        deadline: Timestamp,
    ) -> Result<bool, Error> {
        let (present, chain) = (self.present_by(deadline).await?, self.charter());
        Ok(basis == Basis { newest: chain.version(), governing: chain.at(present.time).version() })
    }

    /// Does `work` again if it is denied by a charter that turns out to be out of date.
    pub async fn judged<T, Work: Future<Output = Result<T, Error>>>(
        self: &Arc<Self>,
        work: impl Fn() -> Work,
    ) -> Result<T, Error> {
        loop {
            let (basis, deadline) = (self.basis(), now() + TIMEOUT);
            match work().await {
                Err(denial) if denial.may_be_amended() => {
                    if Box::pin(self.confirms(basis, deadline)).await? {
                        return Err(denial);
                    }
                }
                result => return result,
            }
        }
    }

    /// `None` if none tells the time, or if those who did may have lost their seats.
    async fn ask_any_shard(&self) -> Option<Timestamp> {
        let (basis, placing) = (self.basis(), self.charter().placing_at(self.now()));
        let first = ShardId(self.teller.load(Ordering::Relaxed));
        let ask = |shard| async move {
            if shard != first {
                sleep(OTHERS_ASKED_AFTER).await;
            }
            Some((shard, self.ask_shard(shard, basis).await?))
        };
        let asked = FuturesUnordered::from_iter(placing.shards().map(ask));
        let mut told = asked.filter_map(std::future::ready);
        let (shard, time) = tokio::select! {
            Some(told) = told.next() => told,
            () = self.until_past(basis.newest) => return None,
            () = sleep(TIMEOUT) => return None,
        };
        self.teller.store(shard.0, Ordering::Relaxed);
        if self.basis() != basis {
            return None;
        }
        if self.currency.is_current() {
            self.currency.confirm();
        }
        Some(time)
    }

    /// Corrects the clock by the first answers that settle both the chain and the time. It waits for no others.
    async fn ask_shard(&self, shard: ShardId, basis: Basis) -> Option<Timestamp> {
        let asked = FuturesUnordered::from_iter(shard.replicas().map(|it| self.timed_health(it)));
        let mut answers = asked.filter_map(|answer| std::future::ready(answer.ok()));
        let (mut samples, mut longer) = (Vec::new(), 0);
        while let Some((health, sample)) = answers.next().await {
            samples.push(sample);
            longer += usize::from(health.charter > basis.newest);
            if longer >= VOUCH || self.charter().version() != basis.newest {
                break;
            }
            if samples.len() - longer >= OVERLAP
                && let Some(time) = self.correct_clock(&samples)
            {
                return Some(time);
            }
        }
        None
    }
}
