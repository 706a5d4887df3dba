//! Unusual requests, of the kinds that once got a wrong answer.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use ledgerline_client::Start;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::calls::{self, Made};
use crate::fleet::Home;
use crate::followers::Follower;
use crate::load::make_and_follow_up;
use crate::network::Site;
use crate::record::{Answer, Door, Purpose};
use crate::workload::{Plan, Step, VANISHING, Workload, visitor};

const MEMBER: u16 = 6;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(2);
const ADMISSIONS: u32 = 3;
const BETWEEN_FEEDS: Duration = Duration::from_secs(12);
const MOST_FEEDS: u32 = 16;
/// Often into the next epoch, and yet well before its own closes.
const HELD_BACK: Duration = Duration::from_millis(1_200);

pub async fn probe(home: Home, mut workload: Workload, stop: Receiver<bool>) -> Result<Vec<Made>> {
    let client = home.client(MEMBER, Site::Major).await?;
    let mut running = JoinSet::new();
    for round in (0..).take_while(|_| !*stop.borrow()) {
        let make = |plan| make_and_follow_up(client.clone(), plan);
        running.spawn(join_all((0..ADMISSIONS).map(|bed| make(admission(round, bed)))));
        running.spawn(join_all([make(workload.faltering(MEMBER))]));
        let [payment, repeat] = payment_and_repeat(round).map(make);
        running.spawn(async {
            let payment = payment.await;
            // A repeat that fails says nothing of a payment that may yet be saved.
            let repeat =
                if payment.call.answer == Answer::Saved { Some(repeat.await) } else { None };
            [payment].into_iter().chain(repeat).collect()
        });
        sleep(BETWEEN_ROUNDS).await;
    }
    Ok(running.join_all().await.into_iter().flatten().collect())
}

/// Lists a ward by an index, and takes a bed in it.
fn admission(round: u64, bed: u32) -> Plan {
    let ward = format!("bed/w{round}/");
    let steps = vec![Step::List(ward.clone()), Step::Occupy(format!("{ward}{bed}"))];
    Plan { batch_on: Some(format!("{ward}0")), ..Plan::new(MEMBER, Purpose::Contended, steps) }
}

/// The repeat's function fails between its two writes.
fn payment_and_repeat(round: u64) -> [Plan; 2] {
    let add = |member, amount| Step::Add(format!("acct/m{member}/repeated"), amount);
    [
        (Purpose::Contended, vec![add(MEMBER, -1), add(0, 1)]),
        (Purpose::Faltering, vec![add(MEMBER, -1), Step::Fail, add(0, 1)]),
    ]
    .map(|(purpose, steps)| Plan {
        idempotency_key: Some(round),
        ..Plan::new(MEMBER, purpose, steps)
    })
}

/// New clients, which have only the founding charter, open feeds from now. A write that was
/// stamped earlier is then sent under each. The audit takes the feeds up from their cursors.
pub async fn open_feeds(
    home: Home,
    mut workload: Workload,
    mut stop: Receiver<bool>,
) -> Result<(Vec<Made>, Vec<Follower>)> {
    let writer = home.client(VANISHING.start, Site::Major).await?;
    let (mut made, mut followers) = (Vec::new(), Vec::new());
    for round in 0..MOST_FEEDS {
        let prefix = format!("once/r0/news{round}/");
        let reader = home.client(visitor(Door::Rust), Site::Major).await?;
        let open = async {
            sleep(HELD_BACK).await;
            let cursor = reader.feed(&prefix, Start::Now).await?.cursor().to_string();
            let random = StdRng::from_rng(&mut workload.random);
            let follower = Follower::new(&home, &workload.charter, (Door::Rust, &prefix), random);
            followers.push(follower.after(cursor));
            Ok(())
        };
        let steps = vec![Step::Create(format!("{prefix}0"))];
        let plan = Plan::new(VANISHING.start, Purpose::Abandoned, steps);
        made.push(calls::send_after(&writer, &plan, open, calls::PATIENCE).await);
        if timeout(BETWEEN_FEEDS, stop.wait_for(|&stop| stop)).await.is_ok() {
            break;
        }
    }
    Ok((made, followers))
}
