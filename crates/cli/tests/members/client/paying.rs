//! A member that pays cents into another's account must not keep that member from paying anyone.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{Client, Error, Options, Transaction, Violation};
use ledgerline_harbor::{Operation, Void, account_key};
use ledgerline_protocol::{Charter, MemberId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{patient, start, write};
use crate::common::TestCluster;
use crate::exchange::{Exchange, adjudicate, pay, save, submit};

async fn transfer(from: &Client, to: &str, amount: i64, options: Options) -> Result<(), Error> {
    let adds = |transaction: &Transaction| {
        transaction.add(account_key(from.name()), -amount);
        transaction.add(account_key(to), amount);
    };
    write(from, options, adds).await.map(drop)
}

/// Clients of the hostile member. Each has a wrong address for one replica, so it commits on the slow path,
/// and tells that replica nothing.
async fn hiding_payers(cluster: &TestCluster) -> Vec<Client> {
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
fn pay_cents(payers: Vec<Client>, victim: &Client, apart: Duration) -> JoinSet<()> {
    let (mut attack, victim) = (JoinSet::new(), victim.name().to_owned());
    attack.spawn(async move {
        for payer in payers.iter().cycle() {
            _ = transfer(payer, &victim, 1, Options::default()).await;
            sleep(apart).await;
        }
    });
    attack
}

/// A hospital voids a claim, and so gives its payment back.
async fn void_while_paid_cents(hides: bool) {
    let cluster = start(1);
    let exchange = Exchange::open(&cluster).await;
    let (hospital, claim) = (&exchange.hospital, exchange.claim("r0", "ada", 1));
    exchange.cover(&claim.coverage(), true, 5_000).await;
    save(hospital, submit(&claim)).await.unwrap();
    save(&exchange.insurer, adjudicate(&claim)).await.unwrap();
    save(&exchange.insurer, pay(&claim)).await.unwrap();

    let payers = if hides { hiding_payers(&cluster).await } else { vec![cluster.client(1).await] };
    let _attack = pay_cents(payers, hospital, Duration::from_millis(200));
    sleep(Duration::from_secs(3)).await;
    let void = &Void { claim, note: Vec::new() };
    hospital.transact(|it: Transaction| async move { void.run(&it).await }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_can_pay_while_it_is_paid_cents() {
    void_while_paid_cents(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_can_pay_while_it_is_paid_cents_that_are_each_kept_from_one_replica() {
    void_while_paid_cents(true).await;
}

/// Each refund is over two fifths of the last headroom, and so begins a round.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paying_into_an_account_cannot_stop_its_owner_from_paying_out() {
    let cluster = start(1);
    let (insurer, hospital) = (cluster.client(0).await, cluster.client(2).await);
    let refund = async |amount| transfer(&hospital, "m0", amount, Options::default()).await;
    transfer(&insurer, "m2", 1_000_000, patient()).await.unwrap();
    assert_eq!(refund(500_000).await, Ok(()));

    let _attack = pay_cents(hiding_payers(&cluster).await, &hospital, Duration::from_millis(150));
    sleep(Duration::from_secs(2)).await;
    assert_eq!(refund(250_000).await, Ok(()));
}

/// The cents come without a break, so replicas never have the same ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn money_that_has_just_come_can_be_spent_amid_hidden_cents_and_no_more_than_that() {
    let cluster = start(1);
    let (insurer, hospital) = (cluster.client(0).await, cluster.client(2).await);
    let stream = |payer| pay_cents(vec![payer], &hospital, Duration::from_millis(5));
    let _attacks = Vec::from_iter(hiding_payers(&cluster).await.into_iter().map(stream));
    sleep(Duration::from_secs(1)).await;
    for _ in 0..3 {
        transfer(&insurer, "m2", 1_000_000, patient()).await.unwrap();
        assert_eq!(transfer(&hospital, "m0", 1_000_000, Options::default()).await, Ok(()));
    }
    let overdraft = transfer(&hospital, "m0", 1_000_000, patient()).await;
    assert_eq!(overdraft, Err(Violation::CreditLimit.into()));
}
