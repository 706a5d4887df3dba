//! A member that pays cents into another's account must not keep that member from paying anyone.

use std::time::Duration;

use ledgerline_client::{Options, Violation};
use tokio::time::sleep;

use super::{patient, start};
use crate::common::cents::{hiding_payers, pay_cents, transfer};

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
