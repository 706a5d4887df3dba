//! Giving one attempt its timestamp, and taking it to its outcome.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::{Done, Session};
use ledgerline_protocol::{
    Built, Disclosure, Draft, Header, Key, Level, Location, Proof, Reason, Refusal, ShardId,
    Submission, Timestamp, Verified, Version, Violation,
};

use super::call::Call;
use super::driver::{Cargo, Ended};
use super::shared::Link;
use crate::control::{Demand, Setback};
use crate::error::{Error, Outage};
use crate::time::in_time;

/// Long enough to dial a shard that is back. Much later, what led a transaction to it may be stale.
pub(crate) const QUORUM_AWAITED_FOR: Duration = Duration::from_secs(1);

/// A larger transaction is stamped only once its parts have arrived, which costs a round trip. Six copies of
/// this many bytes take a link of 20 Mbit/s most of the grace.
const SENT_AT_ONCE_BYTES: usize = 64 << 10;

/// The same after an attempt that came to nothing, as it does on a link that is narrower still.
const RESENT_AT_ONCE_BYTES: usize = 8 << 10;

/// A transaction that the replicas have voted on and committed.
#[derive(Clone, Debug)]
pub struct Commit {
    pub proof: Verified<Proof>,
    /// The header and the parts, which show beside the proof what was read and written. They are excerpts if the whole
    /// would tell of parties that this call does not [concern](crate::Transaction::concerns).
    pub submission: Disclosure,
    /// The whole of it, which is for its author's eyes only.
    pub sent: Submission,
    /// How many calls share it: 1, unless it is a [batch](Options::batch_on). A call that failed in
    /// the batch counts, for its reads are part of it.
    pub calls: usize,
    /// Whether every shard said yes in its first round: one request, and one answer.
    pub fast: bool,
}

/// One of the touched shards, drawn by the id.
fn any_shard_of(header: &Header) -> ShardId {
    let place = usize::from(header.id().0.0[0]) % header.shards().len();
    header.shards().nth(place).expect("a well-formed header touches a shard")
}

impl Call {
    /// Says whether `shard` came to seem to have its quorum in time.
    pub async fn await_quorum(&self, shard: ShardId, until: Timestamp) -> bool {
        let done = self.driver.ask(move |session| session.await_quorum(shard, until));
        in_time(until).is_ok() && matches!(done.await, Ok(Done::Quorum(true)))
    }
}

impl Link {
    pub fn build(&self, draft: &Draft, aim: Timestamp) -> Result<Submission, Error> {
        self.assemble(draft, aim, rand::random()).map(Built::into_submission)
    }

    /// The parts that `draft` will have with this `entropy`, if they are to go ahead of its header.
    pub fn cargo(
        &self,
        draft: &Draft,
        entropy: [u8; 32],
        demand: &Demand,
        met_outage: bool,
    ) -> Option<Cargo> {
        let most = if met_outage { RESENT_AT_ONCE_BYTES } else { SENT_AT_ONCE_BYTES };
        if demand.bytes <= most {
            return None;
        }
        let submission = self.assemble(draft, self.now(), entropy).ok()?.into_submission();
        submission.check_sendable().ok()?;
        Some(Cargo { parts: submission.parts, due_by: demand.send_by })
    }

    pub fn assemble(
        &self,
        draft: &Draft,
        aim: Timestamp,
        entropy: [u8; 32],
    ) -> Result<Built<'_>, Error> {
        // A writer's clock may be ahead of ours, and a transaction must come after what it read.
        let just_after = |version: &Version| match version {
            Version::Written(stamp) => Some(stamp.ts + Duration::from_micros(1)),
            Version::Absent | Version::Adds(_) => None,
        };
        let ts = draft.reads.values().filter_map(just_after).fold(aim, Timestamp::max);
        self.require_whole_listings(draft, ts)?;
        if draft.is_itemised && !self.has_excerpts(ts) {
            return Err(Error::Conflict);
        }
        if !draft.writes.is_empty() {
            self.chain.require_writable(ts)?;
        }
        Ok(draft.assemble(self.charter(), self.member, ts, entropy)?)
    }

    /// The error for a `draft` that breaks rule 1 at `ts`. Its reads were chosen a moment earlier, and a rule on `now` may
    /// consult other records since. It then runs again.
    pub fn denial_of(&self, draft: &Draft, ts: Timestamp, violation: Violation) -> Error {
        let charter = self.charter().at(ts);
        let could_be_read = |key: &Key| {
            let may =
                |it: Location| !it.is_derived() && it.may_look_up(charter.member(self.member));
            charter.locate(key).is_ok_and(may)
        };
        let is_outdated = violation == Violation::Unquoted
            && charter.uses_now()
            && draft.unread(charter, self.member, ts).iter().any(could_be_read);
        if is_outdated { Error::Conflict } else { violation.into() }
    }

    /// Whether a transaction at `ts` may have parts that can be shown in excerpts.
    pub fn has_excerpts(&self, ts: Timestamp) -> bool {
        self.charter().level_at(ts) >= Level::THIRD
    }

    /// Fails if a listing has missed a shard that exists at `ts`, or by any replica's clock.
    pub fn require_whole_listings(&self, draft: &Draft, ts: Timestamp) -> Result<(), Error> {
        let is_whole = |shards: &usize| {
            let times = [ts, self.now() + self.charter().timing().horizon()];
            times.map(|it| self.charter().placing_at(it).shards().len()) == [*shards; 2]
        };
        draft.listed_across.iter().all(is_whole).then_some(()).ok_or(Error::Conflict)
    }

    /// Has the driver `build` a transaction at the last moment, so that its timestamp is fresh.
    /// It does not once the time for sending is over, however long the way to it has taken.
    pub async fn send(
        self: &Arc<Self>,
        call: &Call,
        demand: Demand,
        cargo: Option<Cargo>,
        build: impl FnOnce(&Session, Timestamp) -> Result<Submission, Error> + Send + 'static,
    ) -> Result<Commit, Setback> {
        let Demand { send_by, decide_by, .. } = demand;
        in_time(send_by)?;
        let start = move |session: &mut Session, now| {
            in_time(send_by).map_err(|_| Outage::Overloaded)?;
            let submission = build(session, now)?;
            // A clock that is before the founding makes a header that no one could be asked about.
            submission.header.check_form(session.charter()).or(Err(Refusal::Invalid))?;
            let lost = submission.header.shards().find(|shard| !session.reachable(*shard, now));
            match lost {
                Some(shard) => Err(Outage::NoQuorum(shard).into()),
                None => Ok((session.commit(submission.clone(), decide_by), Some(submission))),
            }
        };
        let (done, submission) = match call.ship(Some(demand), cargo, Box::new(start)).await {
            Ended { done, sent: Some(submission), .. } => (done, submission),
            Ended { done, .. } => return Err(done.expect_err("it was not sent").into()),
        };
        if !matches!(
            done,
            Ok(Done::Committed { .. } | Done::Aborted { reason: Some(Reason::StaleRead), .. })
        ) {
            self.doubt_clock(any_shard_of(&submission.header));
        }
        match done {
            Ok(Done::Committed { proof: Some(proof), fast, .. }) => {
                let (submission, sent) = (Disclosure::least_of(&submission), submission);
                Ok(Commit { proof, submission, sent, calls: 1, fast })
            }
            Ok(Done::Aborted { reason, refusal, is_contested }) => {
                Err(Setback { is_contested, ..Setback::aborted(&submission, reason, refusal) })
            }
            _ => Err(Error::unknown(submission).into()),
        }
    }
}
