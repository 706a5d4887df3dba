//! No fee is taken in silence that would not price the lines which it seems to be for.

use ledgerline_client::Transaction;
use serde_json::json;

use super::desk::{CLAIM, Desk};
use crate::exchange::write;

#[test]
fn an_offer_is_refused_if_a_fee_could_not_apply() {
    let desk = Desk::open();
    desk.refuses("claim contract m7 73721=1200 73721-26=300", "73721-26 has a modifier");
    desk.refuses("claim contract m7 73721:26=300", "has no modifier");
    desk.refuses("claim contract m7 j1885=10", "would not apply to J1885");
    desk.refuses("claim contract m7 mri=10 MRI=20", "differ only by case");
    desk.list(json!({ "procedures": { "73721:26": "READING" } }));
    desk.refuses("x12 remit out --directory directory --as m7", "73721:26 has a modifier");
}

#[test]
fn a_list_of_fees_may_come_from_windows() {
    let desk = Desk::open();
    desk.said("claim contract m7 \u{feff}99213=150\r 73721=1200\r");
    assert!(desk.said("claim accept m0 --as m7").contains("73721 at $1200.00, 99213 at $150.00"));
}

#[test]
fn an_offer_that_is_too_long_is_told_how_many_fees_fit_and_so_many_can_be_accepted() {
    let desk = Desk::open();
    let offer = |count: usize| {
        let fees = String::from_iter((0..count).map(|it| format!(" {}=123.45", 10_000 + it)));
        format!("claim contract m7{fees}")
    };
    let refusal = String::from_utf8(desk.run(&offer(3_000)).stderr).unwrap();
    let most = refusal.split("about ").nth(1).and_then(|it| it.split(' ').next()?.parse().ok());
    let most: usize = most.expect(&refusal);
    desk.refuses(&offer(most + 2), "at most 16384 bytes");
    desk.said(&offer(most - 1));
    desk.said("claim accept m0 --as m7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ruling_is_in_doubt_if_a_stored_offer_has_such_a_fee() {
    let desk = Desk::open();
    let offer = |transaction: &Transaction| {
        transaction.create("offer/m0/m7/2", "fees=73721:120000,73721-26:30000,j1885:1000");
        let fees = "00142:6000,0120:150000,73721:120000,99213:15000";
        transaction.put("contract/m0/m7", format!("offered=2 agreed=1 fees={fees}"));
    };
    write(&desk.cluster.client(0).await, offer).await.unwrap();
    desk.said("claim accept m0 --as m7");
    desk.said(&format!("claim submit {CLAIM} --line 73721:26=1850 --line J1885=20 --as m7"));
    desk.refuses(&format!("claim adjudicate {CLAIM}"), "73721-26 seems to be for line 1");
    desk.refuses(
        &format!("claim adjudicate {CLAIM} --deny 1=CO-16"),
        "j1885 seems to be for line 2",
    );
}
