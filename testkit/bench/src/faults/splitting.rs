//! Splitting a shard under load.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline_cluster::LiarSeat;
use ledgerline_protocol::ReplicaId;
use tokio::time::sleep;

use super::{Injected, Injector};
use crate::clock::wall_clock;

/// For how long votes are counted, and how long the calls that waited for the child get to drain first.
const COUNTED_FOR: Duration = Duration::from_secs(4);

impl Injector<'_> {
    /// Splits the shard of the honest `witness`.
    pub(super) async fn split(&self, witness: ReplicaId, injected: &mut Injected) -> Result<()> {
        let parent = witness.shard;
        injected.what = format!("shard {}", parent.0);
        let before = self.votes_per_s(witness).await?;
        let terms = self.rig.cluster.borrow_mut().next_shard(parent)?;
        let chain = self.commit(|it| it.add_child(parent, terms.clone())).await?;
        let child = chain.terms().newborn().next().context("another change came first")?;
        let liar = parent.replicas().find_map(|it| {
            Some(LiarSeat {
                replica: child.replica(it.seat),
                kind: self.rig.liars.get(&it)?.clone(),
            })
        });
        self.rig.cluster.borrow_mut().grow(chain.clone(), liar)?;
        sleep(chain.begins().since(wall_clock())).await;
        self.await_service(child).await?;
        injected.moved_keys_paused_ms =
            Some(wall_clock().since(chain.begins()).as_secs_f64() * 1e3);

        sleep(COUNTED_FOR).await;
        let halves = tokio::try_join!(
            self.votes_per_s(witness),
            self.votes_per_s(child.replica(witness.seat))
        )?;
        injected.shares_of_parts = Some([halves.0 / before, halves.1 / before]);
        Ok(())
    }

    async fn votes_per_s(&self, replica: ReplicaId) -> Result<f64> {
        let count = async || {
            let events = self.monitor.client().health(replica).await?.events;
            let votes = events.iter().find(|(name, _)| name == "voted_commit");
            anyhow::Ok((votes.map_or(0, |(_, count)| *count), Instant::now()))
        };
        let (first, began) = count().await?;
        sleep(COUNTED_FOR).await;
        let (last, ended) = count().await?;
        Ok(last.saturating_sub(first) as f64 / (ended - began).as_secs_f64())
    }
}
