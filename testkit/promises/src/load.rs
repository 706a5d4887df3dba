//! The load: calls that start on schedule whatever became of the last, and clients that die.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use ledgerline_client::Client;
use rand::RngExt;
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;
use tokio::time::{interval, timeout};

use crate::calls::{self, Made, TIMEOUT};
use crate::fleet::Home;
use crate::network::Site;
use crate::record::{Answer, Purpose, Ruling};
use crate::workload::{Plan, VANISHING, Workload};

/// How many transactions a dying client has under way.
const LAST_WORDS: usize = 4;

/// Starts `rate` plans a second until told to stop. `clients` has one for each member.
pub async fn steady(
    clients: Vec<Client>,
    mut workload: Workload,
    rate: u32,
    stop: Receiver<bool>,
) -> Vec<Made> {
    let mut schedule = interval(Duration::from_secs(1) / rate);
    let mut running = JoinSet::new();
    while !*stop.borrow() {
        schedule.tick().await;
        let plan = workload.next();
        let client = &clients[usize::from(plan.member)];
        if plan.idempotency_key.is_some() {
            running.spawn(make_and_follow_up(client.clone(), plan.clone()));
        }
        running.spawn(make_and_follow_up(client.clone(), plan));
    }
    running.join_all().await
}

/// Asks about an unknown outcome at once, as an application would. An outage may outlast the asking.
pub async fn make_and_follow_up(client: Client, plan: Plan) -> Made {
    let mut made = calls::make(&client, &plan).await;
    if let (Answer::Unknown, Some(header)) = (&made.call.answer, &made.header) {
        let ruling = calls::ruling(|| client.outcome(header)).await;
        made.call.rulings.extend(Some(ruling).filter(|&ruling| ruling != Ruling::Withheld));
    }
    made
}

/// Starts one client after another, and destroys each while it commits writes to the hot keys.
///
/// Each has a runtime of its own. Once that stops the client says no more, and once it is dropped
/// the sockets close. No one asks about these transactions until the load has ended.
pub fn dying(home: &Home, mut workload: Workload, stop: &Receiver<bool>) -> Result<Vec<Made>> {
    let mut all = Vec::new();
    for member in VANISHING.cycle().take_while(|_| !*stop.borrow()) {
        let plan = |_| Plan::new(member, Purpose::Abandoned, workload.update_and_pay(member));
        let plans: Vec<Plan> = (0..LAST_WORDS).map(plan).collect();
        let lifetime = Duration::from_millis(workload.random.random_range(0..8));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        all.extend(runtime.block_on(async {
            let client = home.client(member, Site::Major).await?;
            // One that is still dialling when it dies reaches only some replicas.
            if workload.random.random() {
                let _may_lack_a_quorum = timeout(TIMEOUT, client.warm_up()).await;
            }
            let calls = plans.iter().map(|plan| calls::abandon(&client, plan, lifetime));
            anyhow::Ok(join_all(calls).await)
        })?);
        thread::sleep(Duration::from_millis(workload.random.random_range(0..400)));
    }
    Ok(all)
}
