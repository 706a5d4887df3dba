//! How far each shard has sealed, and what that explains: a wait that will not end soon, or history
//! that is gone.

use std::time::{Duration, Instant, SystemTime};

use futures::future::{join_all, try_join_all};
use ledgerline_commit::Goal;
use ledgerline_protocol::{Charter, Epoch, Header, ShardId, Timestamp, Violation};

use super::client::Client;
use super::snapshot::Snapshot;
use crate::error::{Error, Expiry, Outage};
use crate::link::Present;
use crate::time::TIMEOUT;

/// Seals count as stopped once the next is this much later than it could have been. With the default
/// timing, the newest is then 10 s old.
const STOPPED_AFTER: Duration = Duration::from_secs(7);

const POLL: Duration = Duration::from_millis(100);

/// Waits the few seconds that it takes for all that was saved before `time` to be sealed. It fails if
/// sealing has stopped. For all that has been saved so far, use [`Client::snapshot_of_all`].
pub async fn snapshot_after(client: &Client, time: SystemTime) -> Result<Snapshot, Error> {
    loop {
        let snapshot = client.snapshot().await?;
        if snapshot.as_of().date() >= time {
            return Ok(snapshot);
        }
        tokio::time::sleep(POLL).await;
    }
}

impl Client {
    /// The whole database as it was a few seconds ago. It needs every shard to answer, and fails
    /// with [`Outage::SealsStopped`] if the newest that there is would be much older.
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.learn_charter(TIMEOUT).await?;
        let recent = |shard| async move {
            let (newest, present) = tokio::try_join!(self.newest_epoch(shard), self.present())?;
            let (newest, stoppage) = self.stoppage(shard, newest, present).await?;
            stoppage.map_or(Ok(newest), |outage| Err(Error::from(outage)))
        };
        let epochs = try_join_all(self.charter().shards().map(recent)).await?;
        Ok(self.snapshot_at(epochs.into_iter().min().unwrap_or_default()))
    }

    /// Waits the few seconds that it takes for every shard to seal all that was saved before the call.
    pub async fn snapshot_of_all(&self) -> Result<Snapshot, Error> {
        snapshot_after(self, self.present().await?.latest().date()).await
    }

    /// Waits until nothing more can be saved at a time before now, and returns the epoch that ends all of that.
    /// Its seals are then about to come.
    pub async fn await_close(&self) -> Result<Epoch, Error> {
        let (present, charter) = (self.present().await?, self.charter());
        let epoch = charter.epoch_of(present.latest());
        let closes_at = charter.end_of(epoch) + charter.timing().close_after();
        tokio::time::sleep(closes_at.since(present.time())).await;
        Ok(epoch)
    }

    /// Waits for a snapshot that has all that was saved before now, in the shards that are `needed` of those that a
    /// version of the charter has.
    pub async fn snapshot_of_now(
        &self,
        needed: impl Fn(&Charter) -> Result<Vec<ShardId>, Violation>,
    ) -> Result<Snapshot, Error> {
        let (wanted, closed) = (self.await_close().await?, Instant::now());
        loop {
            let shards = needed(self.charter().placing_in(wanted))?;
            match try_join_all(shards.into_iter().map(|it| self.expect_sealed(it, wanted))).await {
                Err(Error::Unavailable(Outage::SealsStopped { .. }))
                    if closed.elapsed() < STOPPED_AFTER =>
                {
                    tokio::time::sleep(POLL).await;
                }
                sealed => return sealed.map(|_| self.snapshot_at(wanted)),
            }
        }
    }

    /// The database as it was at the end of `epoch`. Replicas serve about the last minute's.
    pub fn snapshot_at(&self, epoch: Epoch) -> Snapshot {
        Snapshot::new(self.clone(), epoch)
    }

    /// The newest epoch at which `shard` can serve a snapshot. Until it has a seal, that is the one before its first.
    pub async fn newest_epoch(&self, shard: ShardId) -> Result<Epoch, Error> {
        let origin = self.charter().first_epoch(shard) - 1;
        let born_at = self.charter().born_at(shard);
        if self.link().past() < born_at && self.present().await?.time() < born_at {
            return Ok(origin);
        }
        let ((), report) = tokio::join!(self.check_clock(shard), self.link().newest_report(shard));
        Ok(report?.map_or(origin, |report| report.epoch))
    }

    /// Fails with [`Outage::SealsStopped`] unless `shard` has sealed `wanted`, which is to be overdue.
    /// Returns the newest that it has sealed.
    pub async fn expect_sealed(&self, shard: ShardId, wanted: Epoch) -> Result<Epoch, Error> {
        let newest = self.newest_epoch(shard).await?;
        if newest >= wanted { Ok(newest) } else { Err(self.unsealed_since(shard, newest).into()) }
    }

    /// Whether the seals of `shard` have stopped, given a `newest` that may have been found before the `present`.
    /// It also returns the newest that it has found.
    pub(crate) async fn stoppage(
        &self,
        shard: ShardId,
        mut newest: Epoch,
        present: Present,
    ) -> Result<(Epoch, Option<Outage>), Error> {
        if self.stoppage_at(shard, newest, present.time()).is_some() {
            newest = self.newest_epoch(shard).await?;
        }
        Ok((newest, self.stoppage_at(shard, newest, present.time())))
    }

    /// Whether the seals had stopped, in a shard whose `newest` was this at that `time`.
    pub(crate) fn stoppage_at(
        &self,
        shard: ShardId,
        newest: Epoch,
        time: Timestamp,
    ) -> Option<Outage> {
        let next_is_due = self.charter().end_of(newest + 1) + self.charter().timing().close_after();
        (time > next_is_due + STOPPED_AFTER).then(|| self.unsealed_since(shard, newest))
    }

    fn unsealed_since(&self, shard: ShardId, newest: Epoch) -> Outage {
        Outage::SealsStopped { shard, age: self.now().since(self.charter().end_of(newest)) }
    }

    /// Whether a shard whose newest seal is `newest` may have pruned `epoch`. Within the retention
    /// period, a liar and a replica that has just refilled could both deny having it.
    pub(crate) fn may_have_pruned(&self, epoch: Epoch, newest: Epoch) -> bool {
        epoch <= self.charter().expired_through(newest)
    }

    /// Whether it has, on the word of a quorum.
    pub(crate) async fn has_expired(&self, shard: ShardId, epoch: Epoch, newest: Epoch) -> bool {
        self.may_have_pruned(epoch, newest) && self.link().has_pruned(shard, epoch).await
    }

    /// Whether a transaction's `goal` may be out of reach for want of a seal, or because of its age.
    pub(crate) fn may_seals_explain(&self, header: &Header, goal: Goal) -> bool {
        let epoch_of = |time| self.charter().epoch_of(time);
        goal == Goal::Receipts || self.may_have_pruned(epoch_of(header.ts()), epoch_of(self.now()))
    }

    /// Why a transaction was not taken to its `goal`, if the seals of its shards show that.
    pub(crate) async fn explain_by_seals(&self, header: &Header, goal: Goal) -> Option<Error> {
        let epoch = self.charter().epoch_of(header.ts());
        let explain = |shard| async move {
            let newest = self.newest_epoch(shard).await.ok()?;
            if self.has_expired(shard, epoch, newest).await {
                return Some(Error::Expired(Expiry::Transaction));
            }
            let is_awaited = goal == Goal::Receipts
                && newest < epoch
                && epoch <= self.charter().epoch_of(self.present().await.ok()?.time());
            is_awaited.then(|| self.unsealed_since(shard, newest).into())
        };
        join_all(header.shards().map(explain)).await.into_iter().flatten().next()
    }
}
