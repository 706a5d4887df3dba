//! How the whole cluster is doing, for people and monitors. No transaction relies on it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_protocol::quorum::{FAULTS, OVERLAP, VOUCH};
use ledgerline_protocol::{
    Charter, Contradiction, Epoch, Header, Health, Load, Phase, ReplicaId, ShardId, Stamp,
    Stranded, Tally, Timestamp, Verifier,
};

use super::client::Client;
use super::freeze::FrozenKey;
use crate::error::Outage;
use crate::time::now;

/// Every shard, in order.
#[derive(Clone, Debug)]
pub struct ClusterStatus {
    pub shards: Vec<ShardStatus>,
    pub frozen: Vec<FrozenKey>,
}

#[derive(Clone, Debug)]
pub struct ShardStatus {
    pub shard: ShardId,
    /// Whether the charter that adds it is in force. Until then its replicas wait, and nothing needs them.
    pub has_begun: bool,
    /// In the order of their seats.
    pub replicas: Vec<ReplicaStatus>,
    /// The newest epoch that 2 replicas say they have sealed, so that one liar cannot inflate it.
    pub sealed: Option<Epoch>,
    /// How long ago that epoch ended. With the default timing, 2 to 3 seconds is healthy.
    pub seal_lag: Option<Duration>,
    /// [`Outage::SealsStopped`] or [`Outage::ClosedAhead`], if its seals have stopped.
    pub stoppage: Option<Outage>,
    /// The oldest few transactions that hold up the seals, and whom each waits for, on the word of 2.
    pub stranded: Vec<Stranded>,
}

#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub replica: ReplicaId,
    /// Its own word, or `None` if it did not answer in time.
    pub health: Option<Health>,
    /// Proof that it has lied, whose signatures this client has verified.
    pub evidence: Option<Contradiction>,
}

impl ClusterStatus {
    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.shards.iter().flat_map(|shard| &shard.replicas)
    }
}

impl ShardStatus {
    /// How many replicas serve, and count again after whatever has happened to them.
    pub fn serving(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.is_serving()).count()
    }

    /// Whether enough replicas say that they vote for transactions to be decided.
    pub fn has_quorum(&self) -> bool {
        let healths = self.replicas.iter().filter_map(|replica| replica.health.as_ref());
        !self.has_begun || healths.filter(|it| it.phase == Phase::Serving).count() >= OVERLAP
    }

    /// How busy and how full it is, if enough replicas say so for one liar not to decide that.
    pub fn load(&self) -> Option<Load> {
        let stated = self.replicas.iter().filter_map(|replica| replica.health.as_ref()?.load());
        Load::of_shard(&Vec::from_iter(stated))
    }

    /// How many more replicas may fail or lie, as far as anyone can tell: a liar that has left no
    /// evidence looks honest. `None` if the shard already has more faults than it tolerates.
    pub fn spare_faults(&self) -> Option<usize> {
        let is_faulty =
            |it: &&ReplicaStatus| if self.has_begun { it.is_faulty() } else { it.health.is_none() };
        FAULTS.checked_sub(self.replicas.iter().filter(is_faulty).count())
    }
}

impl ReplicaStatus {
    pub fn is_serving(&self) -> bool {
        self.health.as_ref().is_some_and(|health| health.phase == Phase::Serving && health.ready)
    }

    pub fn is_faulty(&self) -> bool {
        !self.is_serving() || self.evidence.is_some()
    }
}

impl Client {
    /// Asks every replica at once, and counts as down any that takes longer than `patience`.
    ///
    /// It needs no quorum. Without one, it goes by as much of the chain of charters as it can get.
    pub async fn status(&self, patience: Duration) -> ClusterStatus {
        let known = self.charter().version();
        let (_, status) = tokio::join!(self.learn_charter(patience), self.ask_all(patience));
        // Seats may have changed hands.
        if self.charter().version() > known { self.ask_all(patience).await } else { status }
    }

    async fn ask_all(&self, patience: Duration) -> ClusterStatus {
        let ask = |replica| async move {
            let health = tokio::time::timeout(patience, self.link().timed_health(replica)).await;
            Some((replica, health.ok()?.ok()?))
        };
        // Lag is measured from here, so that waiting for a dead replica does not add to it.
        let asked = now();
        let answers = join_all(self.charter().replicas().map(ask));
        let (answers, frozen) = tokio::join!(answers, self.frozen_keys(patience));
        let (mut healths, mut samples) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (replica, (health, sample)) in answers.into_iter().flatten() {
            healths.insert(replica, health);
            samples.entry(replica.shard).or_default().push(sample);
        }
        // The first shard that has answered well enough sets the clock.
        samples.values().any(|samples| self.link().correct_clock(samples).is_some());
        let then = self.link().clock.offset().to_theirs(asked);
        let mut verifier = Verifier::new(self.charter().clone(), rand::random());
        let mut evidence = convict(healths.values(), then, &mut verifier);

        let summarize = |shard: ShardId| {
            let of_replica = |replica| ReplicaStatus {
                replica,
                health: healths.remove(&replica),
                evidence: evidence.remove(&replica),
            };
            let replicas: Vec<_> = shard.replicas().map(of_replica).collect();
            let sealed =
                vouched_epoch(&replicas).map(|it| it.max(self.charter().first_epoch(shard) - 1));
            let seal_lag = sealed.map(|epoch| then.since(self.charter().end_of(epoch)));
            let stoppage = sealed.and_then(|epoch| self.stoppage_at(shard, epoch, then));
            let stoppage = closed_ahead(self.charter(), shard, &replicas).or(stoppage);
            let mut stranded = vouched_stranded(&replicas);
            stranded.retain(|it| it.header.check(self.charter()).is_ok());
            let has_begun = self.charter().placing_at(then).has_shard(shard);
            ShardStatus { shard, has_begun, replicas, sealed, seal_lag, stoppage, stranded }
        };
        ClusterStatus { shards: self.charter().shards().map(summarize).collect(), frozen }
    }
}

/// Whether half of a shard's replicas have closed a time that their own clocks have yet to reach.
fn closed_ahead(charter: &Charter, shard: ShardId, replicas: &[ReplicaStatus]) -> Option<Outage> {
    let healths = replicas.iter().filter_map(|replica| replica.health.as_ref());
    let healths = healths.filter(|health| health.closed >= charter.first_epoch(shard));
    let mut leads = Vec::from_iter(healths.map(|it| charter.end_of(it.closed).since(it.clock)));
    leads.sort_unstable();
    let by = *leads.iter().nth_back(VOUCH).filter(|by| **by > charter.timing().epoch())?;
    Some(Outage::ClosedAhead { shard, by })
}

/// An honest replica keeps only evidence that holds, so an accuser is heard until its first forgery.
fn convict<'a>(
    accusers: impl Iterator<Item = &'a Health>,
    now: Timestamp,
    verifier: &mut Verifier,
) -> BTreeMap<ReplicaId, Contradiction> {
    let mut convicted = BTreeMap::new();
    for accuser in accusers {
        for contradiction in &accuser.contradictions {
            if !convicted.contains_key(&contradiction.accused())
                && contradiction.stands(verifier.charter(), now)
            {
                let Ok(liar) = contradiction.verify(verifier) else { break };
                convicted.insert(liar, contradiction.clone());
            }
        }
    }
    convicted
}

fn vouched_epoch(replicas: &[ReplicaStatus]) -> Option<Epoch> {
    let mut epochs: Vec<Epoch> =
        replicas.iter().filter_map(|replica| Some(replica.health.as_ref()?.applied)).collect();
    epochs.sort_unstable();
    epochs.into_iter().nth_back(VOUCH - 1)
}

fn vouched_stranded(replicas: &[ReplicaStatus]) -> Vec<Stranded> {
    let mut said = BTreeMap::<Stamp, (&Header, BTreeMap<ReplicaId, Tally<()>>)>::new();
    for ReplicaStatus { replica, health, .. } in replicas {
        for Stranded { header, awaited } in health.iter().flat_map(|health| &health.stranded) {
            let (_, sayers) = said.entry(header.stamp()).or_insert((header, BTreeMap::new()));
            awaited
                .iter()
                .for_each(|it| _ = sayers.entry(*it).or_default().insert(replica.seat, ()));
        }
    }
    let vouched = said.into_values().map(|(header, sayers)| {
        let awaited = sayers.into_iter().filter(|(_, sayers)| sayers.len() >= VOUCH);
        Stranded { header: header.clone(), awaited: awaited.map(|(it, _)| it).collect() }
    });
    vouched.filter(|it| !it.awaited.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Seat;
    use ledgerline_samples::{contradiction, replica, verifier};

    use super::*;

    fn health(applied: u64, contradictions: Vec<Contradiction>) -> Health {
        Health {
            charter: 1,
            levels: ledgerline_protocol::Levels::BUILT,
            phase: Phase::Serving,
            ready: true,
            clock: Timestamp::default(),
            closed: Epoch(applied),
            applied: Epoch(applied),
            fence: Timestamp::default(),
            transactions: 0,
            undecided: 0,
            stranded: Vec::new(),
            verifications: 0,
            peer_starts: [0; 6],
            events: Vec::new(),
            contradictions,
        }
    }

    #[test]
    fn a_replica_that_is_not_ready_helps_make_a_quorum_and_is_still_a_fault() {
        let status = |seat| {
            let health = (seat < 4).then(|| Health { ready: seat > 0, ..health(1, Vec::new()) });
            ReplicaStatus { replica: replica(0, seat), health, evidence: None }
        };
        let (sealed, seal_lag, stoppage, stranded) = Default::default();
        let replicas = (0..6).map(status).collect();
        let shard = ShardStatus {
            shard: ShardId(0),
            has_begun: true,
            replicas,
            sealed,
            seal_lag,
            stoppage,
            stranded,
        };
        assert!(shard.has_quorum() && shard.replicas[0].is_faulty());
        assert_eq!(shard.serving(), 3);
    }

    #[test]
    fn a_liar_can_neither_frame_a_replica_nor_hide_the_evidence_against_itself() {
        let genuine = contradiction();
        let mut framing = genuine.clone();
        let innocent = Seat::wrapping(genuine.accused().seat.index() as u64 + 1);
        (framing.first.signature.seat, framing.second.signature.seat) = (innocent, innocent);
        let mut spoiled = genuine.clone();
        spoiled.second = spoiled.first.clone();
        let nowhere = Contradiction { shard: ShardId(u16::MAX), ..genuine.clone() };

        let accusers = [framing, spoiled, nowhere, genuine.clone()].map(|it| health(0, vec![it]));
        let convicted = convict(accusers.iter(), now(), &mut verifier());
        assert_eq!(convicted, [(genuine.accused(), genuine)].into());
    }

    #[test]
    fn a_replica_that_repeats_itself_does_not_vouch_for_whom_a_transaction_awaits() {
        let header = ledgerline_samples::payment().header;
        let stranded = |awaited| Stranded { header: header.clone(), awaited };
        let saying = |seat, stranded| ReplicaStatus {
            replica: replica(0, seat),
            health: Some(Health { stranded, ..health(0, Vec::new()) }),
            evidence: None,
        };
        let (down, framed) = (replica(1, 0), replica(1, 1));
        let liar = saying(0, vec![stranded(vec![down, framed, framed]); Stranded::NAMED]);
        let honest = saying(1, vec![stranded(vec![down])]);
        assert_eq!(vouched_stranded(&[liar, honest]), [stranded(vec![down])]);
    }

    #[test]
    fn one_replica_cannot_make_the_seal_look_fresh() {
        let claiming = |epochs: &[u64]| {
            let status = |epoch: &u64| ReplicaStatus {
                replica: replica(0, 0),
                health: Some(health(*epoch, Vec::new())),
                evidence: None,
            };
            vouched_epoch(&epochs.iter().map(status).collect::<Vec<_>>())
        };
        assert_eq!(claiming(&[6, u64::MAX, 7, 0, 6]), Some(Epoch(7)));
        assert_eq!(claiming(&[u64::MAX]), None);
    }
}
