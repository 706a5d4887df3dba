//! Bursts of calls that race: for one key in batches, and for the last of an account's credit.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::RngExt;
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::calls::Made;
use crate::fleet::Home;
use crate::load::make_and_follow_up;
use crate::network::Site;
use crate::record::Purpose;
use crate::workload::{CHEAT, Plan, Step, Workload};

const BETWEEN_BURSTS: Duration = Duration::from_millis(1_500);
const BURST: usize = 10;
const RIVALS: [u16; 2] = [2, 3];
/// The first rival has three clients, so that no one of them can put its debits in order.
const CLIENTS: [u16; 5] = [RIVALS[0], RIVALS[1], RIVALS[0], RIVALS[0], CHEAT];

pub async fn race(home: Home, mut workload: Workload, stop: Receiver<bool>) -> Result<Vec<Made>> {
    let clients = try_join_all(CLIENTS.map(|member| home.client(member, Site::Major))).await?;
    let mut running = JoinSet::new();
    for race in (0..).take_while(|_| !*stop.borrow()) {
        let mut start = |client: usize, plan| {
            running.spawn(make_and_follow_up(clients[client].clone(), plan));
        };
        let queue = workload.fresh("rec");
        for index in 0..BURST {
            start(index % 2, queued(&mut workload, CLIENTS[index % 2], &queue, race));
            let client = index % 4;
            start(client, debit(&mut workload, CLIENTS[client], race));
        }
        start(4, unbacked(race));
        sleep(BETWEEN_BURSTS).await;
    }
    Ok(running.join_all().await)
}

/// Updates the queue's key and pays. Some also create one and the same record, so that they fail.
fn queued(workload: &mut Workload, member: u16, queue: &str, race: u64) -> Plan {
    let amount = workload.random.random_range(1..1_000);
    let mut steps = vec![
        Step::Get(queue.into()),
        Step::Put(queue.into()),
        Step::Add(format!("acct/m{member}/queued"), -amount),
        Step::Add("acct/m0/queued".into(), amount),
    ];
    if workload.random.random_ratio(1, 4) {
        steps.push(Step::Create(format!("once/r0/queued/{race}")));
    }
    Plan { batch_on: Some(queue.into()), ..Plan::new(member, Purpose::Contended, steps) }
}

/// The rivals pay each other, and the first tries to spend about twice its credit.
fn debit(workload: &mut Workload, payer: u16, race: u64) -> Plan {
    let (payee, most) = if payer == RIVALS[0] { (RIVALS[1], 600) } else { (RIVALS[0], 100) };
    let amount = workload.random.random_range(1..most);
    let id: u64 = workload.random.random();
    let receipt = Step::Receipt(format!("receipt/m{payer}/m{payee}/{race}/{id}"), amount);
    let steps = [vec![receipt], transfer(payer, payee, race, amount)].concat();
    Plan::new(payer, Purpose::Debit, steps)
}

/// A receipt for 10, with no transfer, too small a one, one to another, or one that backs two.
fn unbacked(race: u64) -> Plan {
    let receipt = |id| Step::Receipt(format!("receipt/m{CHEAT}/m4/{race}/{id}"), 10);
    let mut steps = match race % 4 {
        0 => Vec::new(),
        1 => transfer(CHEAT, 4, race, 9),
        2 => transfer(CHEAT, 5, race, 10),
        _ => [transfer(CHEAT, 4, race, 10), vec![receipt(2)]].concat(),
    };
    steps.push(receipt(1));
    Plan::new(CHEAT, Purpose::Unbacked, steps)
}

fn transfer(payer: u16, payee: u16, race: u64, amount: i64) -> Vec<Step> {
    let add = |member, amount| Step::Add(format!("purse/m{member}/{race}"), amount);
    vec![add(payer, -amount), add(payee, amount)]
}
