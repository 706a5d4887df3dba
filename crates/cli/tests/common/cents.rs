//! A member that pays cents into another's account.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{Client, Error, Options, Transaction};
use ledgerline_protocol::{Charter, MemberId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::TestCluster;
use super::account_of;
use super::calls::write;

pub async fn transfer(from: &Client, to: &str, amount: i64, options: Options) -> Result<(), Error> {
    let adds = |transaction: &Transaction| {
        transaction.add(account_of(from.name()), -amount);
        transaction.add(account_of(to), amount);
    };
    write(from, options, adds).await.map(drop)
}

/// Clients of the hostile member. Each has a wrong address for one replica, so it commits on the slow path,
/// and tells that replica nothing.
pub async fn hiding_payers(cluster: &TestCluster) -> Vec<Client> {
    let mut payers = Vec::new();
    for seat in 0..6 {
        let mut terms = cluster.charter().terms().clone();
        terms.shards[0].replicas[seat].address = "127.0.0.1:1".into();
        let charter = Arc::new(Charter::new(terms).unwrap());
        payers.push(Client::connect(charter, cluster.member_key(MemberId(1))).await.unwrap());
    }
    payers
}

/// Has the payers take turns to pay a cent, until the result is dropped.
pub fn pay_cents(payers: Vec<Client>, victim: &Client, apart: Duration) -> JoinSet<()> {
    let (mut attack, victim) = (JoinSet::new(), victim.name().to_owned());
    attack.spawn(async move {
        for payer in payers.iter().cycle() {
            _ = transfer(payer, &victim, 1, Options::default()).await;
            sleep(apart).await;
        }
    });
    attack
}
