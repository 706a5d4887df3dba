//! Asking a cluster's replicas how they are, and waiting for them.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Address, Health, MemberId, Message, ReplicaId, Reply, Request};
use ledgerline_transport::{Endpoint, Event};

use crate::Cluster;
use crate::error::{ClusterError, Result};

/// Enough for a small, busy machine. A replica that has died is reported without waiting.
const PATIENCE: Duration = Duration::from_secs(120);

const ASK_EVERY: Duration = Duration::from_millis(50);

impl Cluster {
    /// Waits until every honest replica is ready, except those killed or paused on purpose.
    pub fn wait_ready(&self) -> Result<()> {
        let is_awake = |replica: &ReplicaId| {
            self.folder.process(*replica).is_some_and(|process| !process.is_paused())
        };
        let mut replicas = self.replicas();
        replicas.retain(|replica| self.liar(*replica).is_none() && is_awake(replica));
        if replicas.is_empty() {
            return Err(ClusterError::Stopped(self.dir().to_owned()));
        }
        self.wait_for(&replicas, |health| health.ready).map(drop)
    }

    pub fn health(&self, replica: ReplicaId) -> Result<Health> {
        Ok(self.wait_for(&[replica], |_| true)?.remove(0))
    }

    /// Waits until each of `replicas` has reported a health that is `good`, and returns those.
    pub fn wait_for(
        &self,
        replicas: &[ReplicaId],
        good: impl Fn(&Health) -> bool,
    ) -> Result<Vec<Health>> {
        let mut endpoint = Endpoint::new(self.charter().clone(), self.member_key(MemberId(0)))?;
        let mut latest = BTreeMap::new();
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut awaited = replicas.to_vec();
            awaited.retain(|replica| !latest.get(replica).is_some_and(&good));
            if awaited.is_empty() {
                return Ok(replicas.iter().map(|replica| latest[replica].clone()).collect());
            }
            // A liar that never started would otherwise pass for a silent one.
            let watched = |replica: &_| replicas.contains(replica) || self.liar(*replica).is_some();
            if let Some(replica) = self.dead().into_iter().find(watched) {
                return Err(ClusterError::Died { replica, last_line: self.last_words(replica) });
            }
            if Instant::now() > deadline {
                let describe = |replica| match latest.get(replica) {
                    Some(Health { phase, .. }) => format!("{replica} ({phase:?})"),
                    None => format!("{replica} (no answer)"),
                };
                let described: Vec<String> = awaited.iter().map(describe).collect();
                return Err(ClusterError::Impatient(described.join(", ")));
            }
            latest.extend(ask(&mut endpoint, &awaited)?);
        }
    }

    /// The replicas that have ended without being killed through a `Cluster`.
    pub fn dead(&self) -> Vec<ReplicaId> {
        let is_dead = |replica: &ReplicaId| {
            self.folder.process(*replica).is_some_and(|process| !process.is_alive())
        };
        self.charter().replicas().filter(is_dead).collect()
    }

    /// The last line of the replica's log that says something about it.
    pub fn last_words(&self, replica: ReplicaId) -> String {
        let log = fs::read(self.log_path(replica)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        // A panic ends with a note on backtraces.
        let line = log.lines().rfind(|line| !line.trim().is_empty() && !line.starts_with("note:"));
        line.unwrap_or("(nothing)").to_owned()
    }
}

/// Asks once, and listens until it is time to ask again.
fn ask(endpoint: &mut Endpoint, replicas: &[ReplicaId]) -> Result<Vec<(ReplicaId, Health)>> {
    for replica in replicas {
        endpoint.send(Address::Replica(*replica), &Message::Request(Request::Health { tag: 0 }));
    }
    endpoint.flush();
    let (mut events, until) = (Vec::new(), Instant::now() + ASK_EVERY);
    while let Some(remaining) = until.checked_duration_since(Instant::now()) {
        endpoint.poll(Some(remaining), &mut events)?;
    }
    let answer = |event| match event {
        Event::Message(Address::Replica(replica), Message::Reply(Reply::Health { health, .. })) => {
            Some((replica, *health))
        }
        _ => None,
    };
    Ok(events.into_iter().filter_map(answer).collect())
}
