//! Harbor's operations as pieces of a transaction.

use futures::future::try_join_all;
use ledgerline_harbor::{self as harbor, ClaimId, Correct, Line, Operation, Refund, Submit};

use super::*;
use crate::exchange::typed;
use crate::exchange::{Exchange, PROCEDURE, adjudicate, pay, save, submit};

#[tokio::test(flavor = "multi_thread")]
async fn operations_run_alone_and_whole_and_are_known_by_either_name_of_their_patient() {
    let cluster = start(1);
    let exchange = Exchange::open(&cluster).await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let claims = [1, 2, 3].map(|id| exchange.claim("r0", "ada", id));
    exchange.cover(&claims[0].coverage(), true, 5_000).await;
    try_join_all(claims.iter().map(|it| save(hospital, submit(it)))).await.unwrap();

    let rulings = &claims.each_ref().map(adjudicate);
    let together =
        |it: Transaction| async move { try_join_all(rulings.iter().map(|one| one.run(&it))).await };
    let ruled = insurer.transact_with(patient(), together).await.unwrap().value;
    assert_eq!(ruled.iter().map(|it| it.amounts()[0]).sum::<u32>(), (30_000 - 5_000) / 5 * 4);

    let with = Submit::new(claims[0].numbered(4), vec![Line::new("unpriced", 100)]);
    let refused = &Correct { replaces: 1, with };
    let noted = |it: Transaction| async move {
        match refused.run(&it).await.expect_err("it has no fee") {
            harbor::Error::Ledger(error) => return Err(error),
            refusal => it.put("rec/r0/g/refusal", refusal.to_string()),
        }
        Ok(it.writes().len())
    };
    assert_eq!(run(hospital, noted).await.unwrap().value, 1);

    save(insurer, pay(&claims[0])).await.unwrap();
    let refund = async |key: &str, claim: &ClaimId, amount| {
        let refund = &Refund { claim: claim.clone(), amount, note: Vec::new() };
        let options = Options { timeout: PATIENCE, ..Options::idempotent(key) };
        let work = |it: Transaction| async move { refund.run(&it).await };
        hospital.transact_with(options.with_request(refund.request()), work).await
    };
    let (named, stored) = (&claims[0], &exchange.stored_claim("r0", "ada", 1));
    for (key, first, second) in [("a", named, stored), ("b", stored, named)] {
        refund(key, first, 50).await.unwrap();
        let (repeat, other) = (refund(key, second, 50).await, refund(key, second, 51).await);
        assert!(matches!(repeat, Err(harbor::Error::Ledger(Error::AlreadySaved { .. }))));
        assert!(matches!(other, Err(harbor::Error::Ledger(Error::KeyReused { .. }))));
    }

    let one = &Refund { claim: claims[0].clone(), amount: 1, note: Vec::new() };
    let twice = |it: Transaction| async move { one.run(&it).await.and(one.run(&it).await) };
    assert_eq!(hospital.transact_with(patient(), twice).await.unwrap().value, 102);

    let chosen = 202_701_090_002;
    let with = submit(&exchange.stored_claim("r0", "ada", 2).numbered(chosen));
    save(hospital, harbor::WithChosenNumber(Correct { replaces: 2, with })).await.unwrap();
    save(insurer, adjudicate(&claims[1].numbered(chosen))).await.unwrap();
}

#[test]
fn the_order_of_a_rulings_denials_makes_no_other_request() {
    let request = |lines: [u16; 2]| {
        let denial = |line| harbor::Denial { line: Some(line), reason: "CO-50".parse().unwrap() };
        let claim = ClaimId::from_key(&"claim/r0/ada/m2/m0/1".into()).unwrap();
        harbor::Adjudicate { denials: lines.map(denial).into(), ..adjudicate(&claim) }.request()
    };
    assert_eq!(request([2, 3]), request([3, 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_an_earlier_release_saved_as_it_was_typed_is_still_known() {
    let cluster = start(1);
    let exchange = Exchange::open(&cluster).await;
    let claim = exchange.claim("r0", "ada", 1);
    exchange.cover(&claim.coverage(), true, 0).await;
    let lines = vec![Line::new(PROCEDURE, 100), Line::new(PROCEDURE, 200)];
    save(&exchange.hospital, typed(claim.clone(), lines)).await.unwrap();
    let denial = |line| harbor::Denial { line: Some(line), reason: "CO-97".parse().unwrap() };
    let ruling = &harbor::Adjudicate { denials: [2, 1].map(denial).into(), ..adjudicate(&claim) };
    let rule = async |request| {
        let options =
            Options { request: Some(request), timeout: PATIENCE, ..Options::idempotent("k") };
        let work = |it: Transaction| async move { ruling.run(&it).await };
        exchange.insurer.transact_with(options, work).await
    };
    rule(borsh::to_vec(&(harbor::Adjudicate::NAME, ruling)).unwrap()).await.unwrap();
    let repeat = rule(ruling.request()).await;
    assert!(matches!(repeat, Err(harbor::Error::Ledger(Error::AlreadySaved { .. }))));
}
