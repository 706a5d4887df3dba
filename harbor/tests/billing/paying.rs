//! Runs that cannot pay every claim.

use ledgerline_client::Error::Unknown;
use ledgerline_client::{Options, Transaction};
use ledgerline_harbor::Error;
use ledgerline_harbor::run::{Run, Task};

use super::desk::{CLAIM, Desk};
use crate::common::PATIENCE;
use crate::common::changes::amend;
use crate::exchange::write;

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_stops_after_a_payment_does_not_say_that_nothing_was_done() {
    let desk = Desk::open();
    desk.said(&format!("claim submit {CLAIM} --line 73721=100 --as m7"));
    desk.said(&format!("claim adjudicate {CLAIM}"));
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let ended = Run::new(Task::Pay).save(&desk.cluster.client(0).await, options, |_| false).await;
    assert_eq!(desk.balance(), 10_000);
    assert!(matches!(ended, Err(Error::Ledger(Unknown { .. }))), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn at_its_credit_limit_a_run_pays_the_claims_that_were_submitted_first() {
    let desk = Desk::open();
    let claims = Vec::from_iter((1..=6).rev().map(|id| format!("claim/r0/W1001/m7/m0/{id}")));
    // The oldest of all can never be paid, and must take none of the room.
    let frozen = "claim/r0/W1001/m6/m0/1";
    desk.said("claim contract m6 73721=300");
    desk.said("claim accept m0 --as m6");
    desk.said(&format!("claim submit {frozen} --line 73721=300 --as m6"));
    desk.said(&format!("claim adjudicate {frozen}"));
    amend(&desk.cluster, |terms| terms.expelled.push("m6".into())).await;
    for claim in &claims {
        desk.said(&format!("claim submit {claim} --line 73721=100 --as m7"));
    }
    for claim in claims.iter().rev() {
        desk.said(&format!("claim adjudicate {claim}"));
    }
    let spend = |transaction: &Transaction| {
        transaction.add("account/m0", 30_000 - 100_000_000_000);
        transaction.add("account/m1", 100_000_000_000 - 30_000);
    };
    write(&desk.cluster.client(0).await, spend).await.unwrap();
    desk.refuses("claim run pay", "4 claims skipped");
    let stages = Vec::from_iter(claims.iter().map(|it| desk.latest(it)["stage"].clone()));
    assert_eq!(stages, [["paid"; 3], ["approved"; 3]].concat());
}

/// A `limit` cuts a run's listing as its sweeps do.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_leaves_room_for_older_claims_that_it_has_not_reached() {
    let desk = Desk::open();
    let claims = Vec::from_iter((1..=5).map(|id| format!("claim/r0/W1001/m7/m0/{}", 10 - id)));
    for (day, (claim, dollars)) in claims.iter().zip([100, 400, 150, 100, 50]).enumerate() {
        desk.said(&format!("claim submit {claim} --line 73721={dollars},1,2025-01-1{day} --as m7"));
    }
    for claim in claims.iter().rev() {
        desk.said(&format!("claim adjudicate {claim}"));
    }
    let spend = |transaction: &Transaction| {
        transaction.add("account/m0", 30_000 - 100_000_000_000);
        transaction.add("account/m1", 100_000_000_000 - 30_000);
    };
    let insurer = desk.cluster.client(0).await;
    write(&insurer, spend).await.unwrap();
    let mut run = Run { limit: Some(2), ..Run::new(Task::Pay) };
    loop {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        run.after = run.clone().save(&insurer, options, |_| true).await.unwrap().next;
        if run.after.is_none() {
            break;
        }
    }
    let stages = Vec::from_iter(claims.iter().map(|it| desk.latest(it)["stage"].clone()));
    assert_eq!(stages, ["paid", "approved", "paid", "approved", "paid"]);
}
