//! Rounds of calls for the ways to read that take no lock: a counter while it is paid into, sealed
//! records while they are overwritten, and a record that is updated in turns.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use ledgerline_client::Client;
use tokio::join;
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::calls::Made;
use crate::fleet::Home;
use crate::load::make_and_follow_up;
use crate::network::Site;
use crate::record::{Purpose, now};
use crate::workload::{Plan, Step, Workload};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(2);
/// Two writers, and a reader on each side of a split.
const CLIENTS: [(u16, Site); 4] =
    [(4, Site::Minor), (5, Site::Major), (6, Site::Major), (7, Site::Minor)];
/// Long enough to meet a pause.
const PAYING: Duration = Duration::from_millis(600);
/// For each payer. Every add is another power of two, so a total names the adds that it holds.
const MOST_ADDS: usize = 24;
const TIME_TO_SEAL: Duration = Duration::from_secs(5);

pub async fn play(home: Home, mut workload: Workload, stop: Receiver<bool>) -> Result<Vec<Made>> {
    let clients = try_join_all(CLIENTS.map(|(member, site)| home.client(member, site))).await?;
    let mut running = JoinSet::new();
    for round in (0..).take_while(|_| !*stop.borrow()) {
        let records = [workload.fresh("rec"), workload.fresh("rec")];
        running.spawn(tally(clients.clone(), round));
        running.spawn(recall(clients.clone(), records));
        running.spawn(take_turns(clients.clone(), workload.fresh("rec")));
        sleep(BETWEEN_ROUNDS).await;
    }
    Ok(running.join_all().await.into_iter().flatten().collect())
}

async fn call(client: &Client, purpose: Purpose, steps: Vec<Step>) -> Made {
    make_and_follow_up(client.clone(), Plan::new(client.member().0, purpose, steps)).await
}

/// Two members pay into one counter without a break. One reader reads it alone, and the other
/// with its payers' counters, which are often in other shards.
async fn tally(clients: Vec<Client>, round: u64) -> Vec<Made> {
    let counter = |member: u16| format!("acct/m{member}/tally{round}");
    let end = now() + PAYING;
    let pay = async |payer: usize| {
        let (client, mut made) = (&clients[payer], Vec::new());
        while now() < end && made.len() < MOST_ADDS {
            let amount = 1 << (payer * MOST_ADDS + made.len());
            let debit = Step::Add(counter(client.member().0), -amount);
            let steps = vec![debit, Step::Add(counter(0), amount)];
            made.push(call(client, Purpose::Contended, steps).await);
        }
        made
    };
    let read = async |reader: usize, members: &[u16]| {
        let steps: Vec<Step> = members.iter().map(|&it| Step::Counter(counter(it))).collect();
        let mut made = Vec::new();
        while now() < end {
            made.push(call(&clients[reader], Purpose::Tally, steps.clone()).await);
            sleep(PAYING / 10).await;
        }
        made
    };
    let all = [0, CLIENTS[0].0, CLIENTS[1].0];
    let made = join!(pay(0), pay(1), read(2, &all[..1]), read(3, &all));
    <[_; 4]>::from(made).into_iter().flatten().collect()
}

/// Two records are left until they are sealed. Both readers read them, and so may remember them.
/// One reads again while they are overwritten, and the other as soon as that has returned.
async fn recall(clients: Vec<Client>, records: [String; 2]) -> Vec<Made> {
    let write = || call(&clients[0], Purpose::Contended, records.clone().map(Step::Put).into());
    let read = |reader| call(reader, Purpose::Recall, records.clone().map(Step::Get).into());
    let mut made = vec![write().await];
    sleep(TIME_TO_SEAL).await;
    made.extend(join_all(clients[2..].iter().map(read)).await);
    let (after, during) = join!(async { [write().await, read(&clients[2]).await] }, async {
        [read(&clients[3]).await, read(&clients[3]).await]
    });
    made.into_iter().chain(after).chain(during).collect()
}

/// Every client updates one record twice in its turn, while one more update jumps the line.
async fn take_turns(clients: Vec<Client>, record: String) -> Vec<Made> {
    let update = |client, purpose, read: fn(String) -> Step| {
        call(client, purpose, vec![read(record.clone()), Step::Put(record.clone())])
    };
    let in_turn = clients.iter().chain(&clients);
    let in_turn = in_turn.map(|client| update(client, Purpose::Turn, Step::GetForUpdate));
    join_all(in_turn.chain([update(&clients[0], Purpose::Contended, Step::Get)])).await
}
