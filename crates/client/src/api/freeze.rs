//! Freezing a member's key, and seeing which keys are frozen.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::{join_all, ready, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_commit::{Done, Session};
use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Charter, Freezes, Level, MemberId, Party, PublicKey, ReplicaId, Revocation, ShardId, Tally,
    Timestamp, Violation,
};
use ledgerline_transport::Rejection;
use ledgerline_transport::bounds::HANDSHAKE_TIMEOUT;
use ledgerline_transport::courier::{Undelivered, deliver};

use super::client::Client;
use crate::error::Error;
use crate::time::{TIMEOUT, now};

const REPEATED_AFTER: Duration = Duration::from_millis(250);

/// Once it is frozen everywhere, the remaining replicas get this long to answer. Their peers tell them anyway.
const STRAGGLERS_AWAITED_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub struct FreezeOptions {
    /// How long to wait for shards that have not confirmed it.
    pub timeout: Duration,
}

impl Default for FreezeOptions {
    fn default() -> FreezeOptions {
        FreezeOptions { timeout: Duration::from_secs(10) }
    }
}

/// How far a freeze had come when [`freeze`] returned.
#[derive(Clone, Debug)]
#[must_use = "some shards may lack it"]
pub struct Freezing {
    /// Those of the charter that it was given, in order.
    pub shards: Vec<ShardFreezing>,
    /// The newest version of the charter that 2 replicas have. If that was not given, it may have further shards.
    pub charter_version: u32,
}

#[derive(Clone, Debug)]
pub struct ShardFreezing {
    pub shard: ShardId,
    /// How many replicas say that they have the revocation on disk.
    pub holders: usize,
    /// Whether those are a quorum, so that the key can commit nothing new there.
    pub is_frozen: bool,
}

impl Freezing {
    /// The shards that did not confirm it. They learn of it from any replica that has it, once they reach one.
    ///
    /// One that an amendment is about to add counts too. Only this machine's clock could say that it has not begun.
    pub fn lacking(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|it| !it.is_frozen).map(|it| it.shard)
    }
}

/// Why nothing was frozen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FreezeError {
    #[error("this key is not the key of any member in the charter")]
    Stranger,
    #[error("this is a replica's key, which only an amendment can retire")]
    ReplicaKey,
    #[error("the replicas take no revocation, since a key can be frozen only from level 3")]
    Level,
    #[error(
        "this key counts for nothing already: an amendment has replaced it, or expelled its member"
    )]
    Retired,
    #[error("the revocation was not signed by the key that it names")]
    Forged,
    #[error("cannot start a thread: {0}")]
    Setup(String),
}

type Answers = Tally<Result<Freezes, Undelivered>>;

/// Stops a member's key for good, in every shard. It needs no [`Client`] and no member's key, and may be repeated.
///
/// It blocks until every shard has confirmed, or for the `timeout`. From async code, call it in `spawn_blocking`.
pub fn freeze(
    charter: &Arc<Charter>,
    revocation: Revocation,
    FreezeOptions { timeout }: FreezeOptions,
) -> Result<Freezing, FreezeError> {
    // A key that this chain lacks may be in a longer one.
    let holder = charter.holder(&revocation.key);
    if let Some(Party::Replica(_)) = holder {
        return Err(FreezeError::ReplicaKey);
    }
    if !revocation.is_genuine() {
        return Err(FreezeError::Forged);
    }
    // It is dropped after `heard`, whose end is what stops the couriers.
    let mut couriers = Couriers::default();
    let (sender, heard) = mpsc::channel();
    let confirmed: Arc<[AtomicBool]> = charter.shards().map(|_| AtomicBool::default()).collect();
    for replica in charter.replicas() {
        let (charter, sender, confirmed) = (charter.clone(), sender.clone(), confirmed.clone());
        let is_confirmed = move || confirmed[usize::from(replica.shard.0)].load(Ordering::Relaxed);
        let ask = move || (replica, deliver(&charter, replica, revocation, HANDSHAKE_TIMEOUT));
        let courier = move || {
            while sender.send(ask()).is_ok() && !is_confirmed() {
                thread::sleep(REPEATED_AFTER);
            }
        };
        let spawned = thread::Builder::new().spawn(courier);
        couriers.0.push(spawned.map_err(|it| FreezeError::Setup(it.to_string()))?);
    }

    let mut answers = vec![Answers::default(); charter.shards().len()];
    let (began, mut patience) = (Instant::now(), timeout);
    let mut freezing = summarize(charter, &revocation, &answers);
    while let Some(left) = patience.checked_sub(began.elapsed())
        && let Ok((replica, answer)) = heard.recv_timeout(left)
    {
        let shard = usize::from(replica.shard.0);
        // A replica that has stopped since it answered still has the revocation on its disk.
        if answer.is_ok() || answers[shard].get(replica.seat).is_none_or(Result::is_err) {
            answers[shard].insert(replica.seat, answer);
        }
        if answers[shard].count(|it| it.as_ref().is_ok_and(|it| it.revocations.is_empty())) >= VOUCH
        {
            return Err(FreezeError::Retired);
        }
        freezing = summarize(charter, &revocation, &answers);
        let is_refusal = |it: &_| *it == Err(Undelivered::Rejected(Rejection::UnknownKey));
        let is_refused = answers[shard].count(is_refusal) >= OVERLAP;
        if is_refused && freezing.shards.iter().all(|it| it.holders < VOUCH) {
            return Err(holder.map_or(FreezeError::Stranger, |_| FreezeError::Level));
        }
        confirmed[shard].store(freezing.shards[shard].is_frozen, Ordering::Relaxed);
        if freezing.lacking().next().is_none() {
            let have_all_answered = answers.iter().all(|it| it.len() == REPLICAS);
            let linger = if have_all_answered { Duration::ZERO } else { STRAGGLERS_AWAITED_FOR };
            patience = patience.min(began.elapsed() + linger);
        }
    }
    Ok(freezing)
}

/// A process can abort if it exits while another thread is in a handshake, so dropping this waits for the couriers.
#[derive(Default)]
struct Couriers(Vec<thread::JoinHandle<()>>);

impl Drop for Couriers {
    fn drop(&mut self) {
        // One that takes longer is waiting for a silent replica, which must not hold up the answer.
        let until = Instant::now() + REPEATED_AFTER + Duration::from_secs(1);
        while !self.0.is_empty() && Instant::now() < until {
            self.0.extract_if(.., |it| it.is_finished()).for_each(|it| _ = it.join());
            thread::sleep(Duration::from_millis(2));
        }
    }
}

fn summarize(charter: &Charter, revocation: &Revocation, answers: &[Answers]) -> Freezing {
    let answers = Vec::from_iter(answers.iter().map(|it| it.by(|answer| answer.clone().ok())));
    let of_shard = |(shard, answers): (ShardId, &Tally<Freezes>)| ShardFreezing {
        shard,
        holders: answers.count(|it| it.has(&revocation.key)),
        is_frozen: revocation.is_held_by(answers),
    };
    let version = |it: &Tally<Freezes>| it.by(|it| Some(it.viewpoint.chain)).reached_by(VOUCH);
    Freezing {
        shards: charter.shards().zip(&answers).map(of_shard).collect(),
        charter_version: answers.iter().filter_map(version).fold(charter.version(), u32::max),
    }
}

/// A key that is in force, or is about to be, and whose revocation this client has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrozenKey {
    pub member: MemberId,
    pub key: PublicKey,
    /// Those in which a quorum says that it holds the revocation.
    pub shards: Vec<ShardId>,
}

impl Client {
    /// Fails with [`Violation::Frozen`] if a replica shows the revocation of this client's key. It waits for a quorum of
    /// each shard at most, so it passes in an outage.
    pub async fn require_unfrozen(&self) -> Result<(), Error> {
        if self.charter().level_at(self.now()) < Level::THIRD {
            return Ok(());
        }
        let shows_it = |freezes: Freezes| {
            let own = freezes.revocations.into_iter().find(|it| it.key == self.link().key);
            ready(own.is_some_and(|it| it.is_genuine()))
        };
        let ask = |shard: ShardId| async move {
            let asked = shard.replicas().map(|replica| self.freezes_of(replica, TIMEOUT));
            let answers = FuturesUnordered::from_iter(asked).filter_map(ready).take(OVERLAP);
            if answers.any(shows_it).await { Err(Violation::Frozen) } else { Ok(()) }
        };
        try_join_all(self.link().placing().shards().map(ask)).await?;
        Ok(())
    }

    async fn freezes_of(&self, replica: ReplicaId, patience: Duration) -> Option<Freezes> {
        let start = move |session: &mut Session| session.freezes(replica, now() + patience);
        match self.link().driver().ask(start).await {
            Ok(Done::Freezes(Ok(freezes))) => Some(*freezes),
            _ => None,
        }
    }

    pub(super) async fn frozen_keys(&self, patience: Duration) -> Vec<FrozenKey> {
        if self.charter().level_at(self.now()) < Level::THIRD {
            return Vec::new();
        }
        let ask =
            |replica| async move { Some((replica, self.freezes_of(replica, patience).await?)) };
        let answers = join_all(self.charter().replicas().map(ask)).await;
        frozen_by(self.charter(), self.now(), answers.into_iter().flatten())
    }
}

/// An honest replica lists only genuine revocations, so each is heard until its first forgery.
fn frozen_by(
    charter: &Charter,
    now: Timestamp,
    answers: impl Iterator<Item = (ReplicaId, Freezes)>,
) -> Vec<FrozenKey> {
    let (mut genuine, mut by_shard) = (BTreeMap::new(), BTreeMap::<_, Tally<_>>::new());
    for (replica, freezes) in answers {
        for revocation in &freezes.revocations {
            let Some(member) = charter.member_from(now, &revocation.key) else { continue };
            if !genuine.contains_key(&(member, revocation.key.0)) && !revocation.is_genuine() {
                break;
            }
            genuine.entry((member, revocation.key.0)).or_insert(*revocation);
        }
        by_shard.entry(replica.shard).or_default().insert(replica.seat, freezes);
    }
    let frozen = genuine.into_iter().map(|((member, _), revocation)| {
        let holding = by_shard.iter().filter(|(_, answers)| revocation.is_held_by(answers));
        FrozenKey { member, key: revocation.key, shards: holding.map(|(it, _)| *it).collect() }
    });
    frozen.collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::{TS, charter, key, replica, viewpoint};

    use super::*;

    #[test]
    fn a_liar_can_neither_show_a_sound_key_as_frozen_nor_hide_a_frozen_one() {
        let frozen = Revocation::of(&key("m1"));
        let framed = Revocation { key: key("m2").public(), ..frozen };
        let said = |seat, revocation| {
            (replica(0, seat), Freezes { revocations: vec![revocation], viewpoint: viewpoint() })
        };
        for (holders, shards) in [(3, vec![]), (4, vec![ShardId(0)])] {
            let answers = (1..=holders).map(|seat| said(seat, frozen));
            let found = frozen_by(charter(), TS, [said(0, framed)].into_iter().chain(answers));
            assert_eq!(found, [FrozenKey { member: MemberId(1), key: frozen.key, shards }]);
        }
    }
}
