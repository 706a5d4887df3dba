//! An insurer's inbox, on real replicas of which one in each shard lies.

use std::time::{Duration, Instant};

use ledgerline_client::{Error, Start, Transaction, Violation};
use ledgerline_harbor::{Accept, Arrival, ClaimId, FeeSchedule, Inbox, Offer};

use crate::common::feeds::{drain, resume, wait_until_sealed};
use crate::common::{PATIENCE, TestCluster};
use crate::exchange::{Exchange, harbor_plan, save, submit, write};

/// Keeps giving up on the wait, which must lose nothing.
async fn arrival(inbox: &mut Inbox) -> Arrival {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match tokio::time::timeout(Duration::from_millis(1), inbox.next()).await {
            Ok(Ok(arrival)) => return arrival,
            other => assert!(Instant::now() < deadline, "no claim came: {other:?}"),
        }
    }
}

#[tokio::test]
async fn an_insurer_learns_of_each_of_its_claims_once_and_of_no_one_elses() {
    // Harbor's own rules let no malformed claim in, but a consortium may change them.
    let kinds = ["forge", "stale"];
    let mut plan = harbor_plan(2, 8).with_liars(|shard| kinds[usize::from(shard.0)].into());
    let claims = plan.tables.iter_mut().find(|table| table.name() == "claim").unwrap();
    (claims.rules, claims.consults) = Default::default();
    let cluster = TestCluster::start(&plan);
    let exchange = Exchange::open(&cluster).await;
    let mut inbox = Inbox::open(&exchange.insurer, Start::Now).await.unwrap();
    let mut expected = Vec::new();
    for (id, region) in (0..6).zip(["r0", "r1"].repeat(3)) {
        let claim = exchange.claim(region, "ada", id);
        exchange.cover(&claim.coverage(), true, 0).await;
        let saved = save(&exchange.hospital, submit(&claim)).await.unwrap();
        expected.push((claim, saved.expect_commit().proof.header.stamp()));
    }
    let malformed = exchange.claim("r1", "bo", 6);
    let stored = exchange.stored_claim("r1", "bo", 6);
    let rivals = ClaimId { payer: exchange.other_insurer.name().into(), ..stored.clone() };
    let keys = [
        stored.claim_key(),
        rivals.claim_key(),
        format!("claim/r0/{}/m2/m0/07", stored.patient).into(),
    ];
    let (contract, schedule) = (rivals.contract(), FeeSchedule::default());
    save(
        &exchange.other_insurer,
        Offer { contract: contract.clone(), schedule, days: Default::default() },
    )
    .await
    .unwrap();
    save(&exchange.hospital, Accept { contract, offer: None }).await.unwrap();
    let file = |transaction: &Transaction| {
        for key in &keys {
            transaction
                .create(key, "procedures=? units=0 charges=1 offer=1 replaces=none revision=0");
            transaction.create(key.as_str().replacen("claim", "status", 1), "stage=submitted");
        }
    };
    write(&exchange.hospital, file).await.unwrap();

    let mut arrivals = Vec::new();
    for _ in 0..7 {
        arrivals.push(arrival(&mut inbox).await);
    }
    arrivals.sort_by_key(|arrival| arrival.id.id);
    let last = arrivals.pop().unwrap();
    assert_eq!((last.id, last.claim), (malformed, None));
    assert!(arrivals.iter().all(|it| it.claim.as_ref().unwrap().document == b"the bill"));
    assert_eq!(arrivals.into_iter().map(|it| (it.id, it.stamp)).collect::<Vec<_>>(), expected);

    wait_until_sealed(&cluster);
    let Exchange { insurer, other_insurer, other_hospital, .. } = &exchange;
    let rest = drain(&mut resume(insurer, "claim/", &inbox.cursor()).await.unwrap()).await;
    assert!(rest.iter().all(|change| change.key == keys[2]), "{rest:?}");
    for (client, expected) in [(other_insurer, vec![rivals.claim_key()]), (other_hospital, vec![])]
    {
        let seen = drain(&mut client.feed("claim", Start::Oldest).await.unwrap()).await;
        assert_eq!(seen.into_iter().map(|change| change.key).collect::<Vec<_>>(), expected);
    }
    for (client, prefix) in [(other_insurer, "claim"), (insurer, "status"), (insurer, "claim/r0")] {
        assert_eq!(resume(client, prefix, &inbox.cursor()).await.err(), Some(Error::BadCursor));
    }
    let unknown = insurer.feed("clam", Start::Now).await.err();
    assert_eq!(unknown, Some(Error::Denied(Violation::UnknownTable)));
}
