//! A member that pays cents into a hospital's account must not keep it from voiding a claim.

use std::time::Duration;

use ledgerline_client::Transaction;
use ledgerline_harbor::{Operation, Void};
use tokio::time::sleep;

use super::start;
use crate::common::cents::{hiding_payers, pay_cents};
use crate::exchange::{Exchange, adjudicate, pay, save, submit};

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
