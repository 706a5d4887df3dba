//! Runs of rulings and of payments.

use std::io::{BufRead, BufReader};

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Options, Transaction};
use ledgerline_harbor::run::{Run, Step, Task};
use ledgerline_harbor::{
    Accept, Cents, ClaimId, FeeSchedule, Offer, Operation, Refund, Submit, Void,
};
use serde_json::{Value, json};

use super::Desk;
use crate::common::PATIENCE;
use crate::exchange::{Exchange, PROCEDURE, adjudicate, save, submit_for};

async fn bill(exchange: &Exchange, claims: &[ClaimId], cents: Cents) {
    for some in claims.chunks(100) {
        let all = &Vec::from_iter(some.iter().map(|claim| submit_for(claim, cents)));
        let work = |transaction: Transaction| async move {
            try_join_all(all.iter().map(|it| it.run(&transaction))).await
        };
        let options = Options { timeout: PATIENCE, ..Options::default() };
        exchange.hospital.transact_with(options, work).await.unwrap();
    }
}

/// What it says of each claim, and its total.
fn run(desk: &Desk, words: &str, code: i32) -> (Vec<Value>, Value) {
    let output = desk.run(&format!("claim run {words} --json"));
    assert_eq!(output.status.code(), Some(code), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = output.stdout.lines().map(|it| serde_json::from_str(&it.unwrap()).unwrap());
    let mut claims: Vec<Value> = lines.collect();
    let total = claims.pop().unwrap()["total"].take();
    let cents: u64 = claims.iter().filter_map(|it| it["cents"].as_u64()).sum();
    assert_eq!((&total["agrees"], &total["saved"]["cents"]), (&json!(true), &json!(cents)));
    (claims, total)
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_that_are_killed_and_raced_beside_liars_rule_on_and_pay_each_claim_once() {
    const CLAIMS: u64 = 12_000;
    let desk = super::desk_with_liars();
    let exchange = Exchange::open(&desk.cluster).await;
    // The first patient has 1 claim, and the last about 200.
    let claim = |n: u64| exchange.claim("r0", &format!("p{}", n.isqrt()), n);
    let plans = Vec::from_iter((0..=CLAIMS.isqrt()).map(|it| claim(it * it).coverage()));
    join_all(plans.iter().map(|plan| exchange.cover(plan, true, 2_500))).await;
    bill(&exchange, &Vec::from_iter((0..CLAIMS).map(claim)), 15_000).await;
    let owed = (CLAIMS * 10_000 - plans.len() as u64 * 2_500) * 8 / 10;

    for task in ["adjudicate", "pay"] {
        for _ in 0..2 {
            let mut killed = desk.start(&format!("claim run {task} --json"));
            let mut lines = BufReader::new(killed.0.stdout.as_mut().unwrap()).lines();
            assert!(lines.any(|line| line.unwrap().contains("\"cents\"")));
        }
        let totals = std::thread::scope(|scope| {
            [(); 2].map(|()| scope.spawn(|| run(&desk, task, 0).1)).map(|it| it.join().unwrap())
        });
        let resumed: u64 = totals.iter().map(|it| it["saved"]["claims"].as_u64().unwrap()).sum();
        assert!((1..CLAIMS).contains(&resumed), "{totals:?}");
        let (claims, total) = run(&desk, &format!("{task} --since 2020-01-01"), 0);
        assert_eq!(
            (claims.len(), &total["ledger"]),
            (0, &json!({"claims": CLAIMS, "cents": owed}))
        );
    }
    assert_eq!(exchange.balances().await, [-i128::from(owed), 0, owed.into()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_says_what_it_has_skipped_and_the_next_takes_that_up() {
    const FEE: Cents = 4_000_000_000;
    let desk = super::desk_with_liars();
    let exchange = Exchange::open(&desk.cluster).await;
    let claim = |number| exchange.claim("r0", "ada", number);
    let (contract, fees) = (claim(0).contract(), [(PROCEDURE.into(), FEE)].into());
    let (schedule, days) = (FeeSchedule { fees }, Default::default());
    save(&exchange.insurer, Offer { contract: contract.clone(), schedule, days }).await.unwrap();
    save(&exchange.hospital, Accept { contract, offer: None }).await.unwrap();
    exchange.cover(&claim(0).coverage(), true, 0).await;
    // The credit limit covers 31 of the large ones, and then the small one.
    bill(&exchange, &Vec::from_iter((1..=33).map(claim)), FEE).await;
    bill(&exchange, &[claim(34), claim(35)], 100).await;
    save(&exchange.hospital, Void { claim: claim(35), note: Vec::new() }).await.unwrap();
    let unsound = Submit { document: b"CLM*1~LX*1~".into(), ..submit_for(&claim(36), 100) };
    save(&exchange.hospital, unsound).await.unwrap();
    save(&exchange.insurer, adjudicate(&claim(1))).await.unwrap();
    desk.said(&format!("claim pay {}", claim(1).claim_key()));

    let skipped =
        |all: Vec<Value>| Vec::from_iter(all.into_iter().filter(|it| it["result"] == "skipped"));
    let (claims, total) = run(&desk, "adjudicate", 1);
    let [unsound] = &skipped(claims)[..] else { panic!("{total}") };
    assert_eq!(unsound["claim"], claim(36).claim_key().as_str());
    assert!(unsound["reason"].as_str().unwrap().starts_with("not priced"), "{unsound}");
    assert_eq!(total["saved"]["claims"], 33);

    let (claims, total) = run(&desk, "pay", 1);
    assert_eq!(total["saved"], json!({"claims": 31, "cents": 30 * 3_200_000_000_u64 + 80}));
    let reasons = Vec::from_iter(skipped(claims).into_iter().map(|it| it["reason"].clone()));
    assert_eq!(reasons, ["it would take the account past its credit limit"; 2]);

    let refund = Refund { claim: claim(1), amount: 3_200_000_000, note: Vec::new() };
    save(&exchange.hospital, refund).await.unwrap();
    let (_, total) = run(&desk, "pay", 1);
    assert_eq!((&total["saved"]["claims"], &total["skipped"]), (&json!(1), &json!(1)));
    assert_eq!(exchange.balances().await[2], 31 * 3_200_000_000 + 80);

    desk.fails("claim run pay --as m2", 5, "may not write");
    desk.fails("claim run pay --keep proof", 2, "leave out");
}

#[tokio::test(flavor = "multi_thread")]
async fn large_documents_do_not_share_one_transactions_time_and_keep_their_order() {
    let desk = super::desk_with_liars();
    let exchange = Exchange::open(&desk.cluster).await;
    let claim = |number| exchange.claim("r0", "ada", number);
    exchange.cover(&claim(0).coverage(), true, 2_500).await;
    for number in 1..=3 {
        let large = Submit { document: vec![b'x'; 600_000], ..submit_for(&claim(number), 2_000) };
        save(&exchange.hospital, large).await.unwrap();
    }
    let (mut told, mut transactions) = (Vec::new(), 0);
    let tell = |step: Step| {
        told.extend(step.claims.iter().map(|it| json!(it)["cents"].take()));
        transactions += step.transactions.len();
        true
    };
    let options = Options { timeout: PATIENCE, ..Options::default() };
    Run::new(Task::Adjudicate).save(&exchange.insurer, options, tell).await.unwrap();
    assert_eq!((json!(told), transactions), (json!([0, 1_200, 1_600]), 3));
}
