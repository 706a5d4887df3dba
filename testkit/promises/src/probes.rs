//! Members whose rights come and go with the charter, and who keep trying to use them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_client::{Charter, Client, SecretKey};
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::calls::{self, Made, PATIENCE};
use crate::record::{Answer, Purpose, now};
use crate::workload::{DEED, Plan, Step, Workload};

const PAUSE: Duration = Duration::from_millis(250);

/// One key's right to write one table.
#[derive(Clone)]
pub struct Right {
    pub key: SecretKey,
    /// The first version that names the key, which is all that its holder is given.
    pub charter: Arc<Charter>,
    pub table: &'static str,
    pub versions: RangeInclusive<u32>,
    /// Whether the key itself is good for no other versions, so that it may not even read.
    pub is_membership: bool,
}

impl Right {
    async fn client(&self) -> Result<Client> {
        Ok(Client::connect(self.charter.clone(), &self.key).await?)
    }

    fn write(&self, client: &Client, workload: &mut Workload) -> Plan {
        let steps = vec![Step::Put(workload.fresh(self.table))];
        let lawful_under = Some(self.versions.clone());
        Plan { lawful_under, ..Plan::new(client.member().0, Purpose::Probe, steps) }
    }

    /// Tries on schedule until told to stop, and once more. One client stays throughout. Others are
    /// new, and so have not heard of any later change.
    pub async fn probe(self, mut workload: Workload, stop: Receiver<bool>) -> Result<Vec<Made>> {
        let lasting = self.client().await?;
        let mut running = JoinSet::new();
        for round in 1.. {
            let is_last = *stop.borrow();
            let client = if round % 8 == 0 { self.client().await? } else { lasting.clone() };
            let write = self.write(&client, &mut workload);
            let steps = vec![Step::Get(DEED.into())];
            let read = Plan { purpose: Purpose::LoneRead, steps, ..write.clone() };
            for plan in self.is_membership.then_some(read).into_iter().chain([write]) {
                let client = client.clone();
                running.spawn(async move { calls::make(&client, &plan).await });
            }
            if is_last {
                break;
            }
            sleep(PAUSE).await;
        }
        Ok(running.join_all().await)
    }

    /// Uses the right while it holds, however slow the machine.
    pub async fn exercise(&self, workload: &mut Workload) -> Result<Vec<Made>> {
        let client = self.client().await?;
        Ok(until_saved(&client, || self.write(&client, workload)).await)
    }
}

pub async fn until_saved(client: &Client, mut plan: impl FnMut() -> Plan) -> Vec<Made> {
    let deadline = now() + 2 * PATIENCE;
    let mut all = vec![calls::make(client, &plan()).await];
    while all.iter().all(|made| made.call.answer != Answer::Saved) && now() < deadline {
        sleep(PAUSE).await;
        all.push(calls::make(client, &plan()).await);
    }
    all
}
