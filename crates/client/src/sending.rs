//! Giving one attempt its timestamp, and taking it to its outcome.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_commit::{Done, Session};
use ledgerline_protocol::{
    Draft, Header, Reason, Refusal, ShardId, Submission, Timestamp, Version, Write,
};

use crate::concurrency::{Scope, Slots, Trip};
use crate::driver::in_time;
use crate::setback::Setback;
use crate::{Client, Commit, Error, Outage};

/// Long enough to dial a shard that is back. Much later, what led a transaction to it may be stale.
pub(crate) const QUORUM_AWAITED_FOR: Duration = Duration::from_secs(1);

pub(crate) fn bytes_of(submission: &Submission) -> usize {
    submission.parts.iter().map(|(_, part)| part.bytes()).sum()
}

/// About what its parts will come to, once they are built.
pub(crate) fn bytes_to_send(draft: &Draft) -> usize {
    let keys = draft.reads.keys().chain(draft.writes.keys()).map(|key| key.as_str().len());
    let value = |write: &Write| if let Write::Put(value) = write { value.len() } else { 0 };
    keys.chain(draft.writes.values().map(value)).sum()
}

/// One of the touched shards, drawn by the id.
fn any_shard_of(header: &Header) -> ShardId {
    let place = usize::from(header.id().0.0[0]) % header.shards().len();
    header.shards().nth(place).expect("a well-formed header touches a shard")
}

impl Client {
    /// Says whether `shard` came to seem to have its quorum in time.
    pub(crate) async fn await_quorum(&self, shard: ShardId, until: Timestamp) -> bool {
        let done = self.driver().ask(move |session| session.await_quorum(shard, until));
        in_time(until).is_ok() && matches!(done.await, Ok(Done::Quorum(true)))
    }

    pub(crate) fn build(&self, draft: &Draft, aim: Timestamp) -> Result<Submission, Error> {
        // A writer's clock may be ahead of ours, and a transaction must come after what it read.
        let just_after = |version: &Version| match version {
            Version::Written(stamp) => Some(stamp.ts + Duration::from_micros(1)),
            Version::Absent | Version::Adds(_) => None,
        };
        let ts = draft.reads.values().filter_map(just_after).fold(aim, Timestamp::max);
        Ok(draft.build(self.charter(), self.member(), ts, rand::random())?)
    }

    /// Has the driver `build` a transaction at the last moment, so that its timestamp is fresh.
    /// It does not after `send_by`, however long the way to it has taken.
    /// The driver keeps the `slots` until the end, even if this future is dropped.
    pub(crate) async fn send(
        &self,
        slots: Arc<Slots>,
        send_by: Timestamp,
        deadline: Timestamp,
        build: impl FnOnce(&Session, Timestamp) -> Result<Submission, Error> + Send + 'static,
    ) -> Result<Commit, Setback> {
        in_time(send_by)?;
        let held = Arc::downgrade(&slots);
        let start = move |session: &mut Session, now| {
            in_time(send_by).map_err(|_| Outage::Overloaded)?;
            let submission = build(session, now)?;
            // A clock that is before the founding makes a header that no one could be asked about.
            submission.header.check_form(session.charter()).or(Err(Refusal::Invalid))?;
            let lost = submission.header.shards().find(|shard| !session.reachable(*shard, now));
            match lost {
                Some(shard) => Err(Outage::NoQuorum(shard).into()),
                None => Ok((session.commit(submission.clone(), deadline), (submission, slots))),
            }
        };
        let sent_at = Instant::now();
        let (done, (submission, _slots)) = self.driver().run(held, start).await?;
        self.adjust_limits(&submission, &done, sent_at.elapsed());
        if !matches!(
            done,
            Ok(Done::Committed { .. } | Done::Aborted { reason: Some(Reason::StaleRead), .. })
        ) {
            self.doubt_clock(any_shard_of(&submission.header));
        }
        match done {
            Ok(Done::Committed { proof: Some(proof), fast, .. }) => {
                Ok(Commit { proof, submission, calls: 1, fast })
            }
            Ok(Done::Aborted { reason, refusal }) => {
                Err(Setback::aborted(&submission, reason, refusal))
            }
            _ => Err(Error::unknown(submission).into()),
        }
    }

    /// A conflict says nothing of the load. An abort for lateness says that some shard is behind.
    pub(crate) fn adjust_limits(
        &self,
        submission: &Submission,
        done: &Result<Done, Error>,
        took: Duration,
    ) {
        use Reason::{Abandoned, Closed, Throttled};
        let (limit, bytes) = (self.concurrency(), bytes_of(submission));
        if !matches!(done, Ok(Done::Committed { held_up: false, .. })) {
            limit.observe_outcome(took);
        }
        match done {
            Ok(Done::Committed { waits, held_up: false, .. }) => {
                for (shard, took) in waits {
                    limit.observe(Scope::Shard(*shard), Trip::Votes, *took);
                }
                // Only this is timed by the caller, whose thread may be further behind than the
                // driver's. A verdict takes three hops, of which a round trip is two.
                limit.observe(Scope::Whole, Trip::Votes, took * 2 / 3);
                submission.header.shards().for_each(|it| limit.observe_bulk(it, bytes, took));
            }
            Ok(Done::Aborted { reason: Some(Throttled | Closed | Abandoned), .. }) => {
                for shard in submission.header.shards() {
                    limit.observe(Scope::Shard(shard), Trip::Votes, Duration::MAX);
                    limit.observe_bulk(shard, bytes, Duration::MAX);
                }
            }
            _ => {}
        }
    }
}
