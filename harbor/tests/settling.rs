//! Claims are settled, and the replicas refuse every way of cheating at it.

use std::collections::BTreeSet;

use ledgerline_client::{Client, Error as LedgerError, Saved, Transaction};
use ledgerline_harbor::{
    Claim, ClaimId, Coordinate, Coverage, Days, Deductible, Enrol, Error, Line, Link, Operation,
    Record, Referral, Ruling, Stage, Status, account_key,
};
use ledgerline_protocol::{Key, KeyRange, Refusal, Target, Value, Version, Violation};

use crate::common::direct::Direct;
use crate::common::{TestCluster, patiently};
use crate::exchange::{Exchange, PROCEDURE, adjudicate, pay, save, submit, submit_for, write};
use crate::exchange::{harbor_plan, typed};

/// Two regions, and a covered patient's claim that has not been submitted yet.
async fn start() -> (TestCluster, Exchange, ClaimId) {
    let cluster = TestCluster::start(&harbor_plan(2, 8));
    let exchange = Exchange::open(&cluster).await;
    let claim = exchange.stored_claim("r0", "ada", 1);
    exchange.cover(&claim.coverage(), true, 5_000).await;
    (cluster, exchange, claim)
}

async fn start_adjudicated() -> (TestCluster, Exchange, ClaimId) {
    let (cluster, exchange, claim) = start().await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    save(&exchange.insurer, adjudicate(&claim)).await.unwrap();
    (cluster, exchange, claim)
}

async fn read<R: Record>(client: &Client, key: Key) -> Option<R> {
    let value = patiently(|| client.get(&key)).await.unwrap()?;
    let (value, _) = ledgerline_harbor::opened(client.vault(), &key, value).await.unwrap();
    Some(R::from_value(&value).unwrap())
}

async fn stage(exchange: &Exchange, claim: &ClaimId) -> Option<Stage> {
    read::<Status>(&exchange.hospital, claim.status_key()).await.map(|status| status.stage)
}

fn status(stage: Stage) -> Value {
    Status { stage, note: Vec::new() }.to_value()
}

/// Checks the tables of the records that it read, and of all that it wrote, in alphabetical order.
/// The rows of indexes and the like are left out.
#[track_caller]
fn assert_touches<T>(saved: &Saved<T>, reads: &str, writes: &str) {
    let items = || saved.expect_commit().submission.parts.iter().flat_map(|(_, part)| &part.items);
    let tables = |keys: Vec<&Key>| {
        let mut tables: Vec<_> = keys.iter().filter_map(|key| key.prefixes().next()).collect();
        tables.sort();
        tables.join(" ").replace('/', "")
    };
    let read = items().filter(|item| matches!(item.read, Some(Version::Written(_))));
    assert_eq!(tables(read.map(|item| &item.key).collect()), reads);
    let is_derived = |key: &Key| key.prefixes().next().is_some_and(|table| table.contains('.'));
    let written = items().filter(|item| item.write.is_some() && !is_derived(&item.key));
    assert_eq!(tables(written.map(|item| &item.key).collect()), writes);
}

async fn assert_denied(cheat: &Client, violation: Violation, writes: impl Fn(&Transaction)) {
    assert_eq!(write(cheat, writes).await, Err(LedgerError::Denied(violation)));
}

#[tokio::test]
async fn one_patients_adjudications_share_transactions_and_use_up_the_deductible_once() {
    let (_cluster, exchange, _) = start().await;
    let claims = Vec::from_iter((1..=30).map(|id| exchange.claim("r0", "ada", id)));
    for claim in &claims {
        save(&exchange.hospital, submit(claim)).await.unwrap();
    }
    let adjudications = Vec::from_iter(claims.iter().map(adjudicate));
    let saving = adjudications.iter().map(|operation| operation.save(&exchange.insurer));
    let saved = futures::future::try_join_all(saving).await.unwrap();
    assert!(saved.iter().any(|saved| saved.expect_commit().calls > 1));
    let count = |insurer_owes, patient_owes| {
        saved
            .iter()
            .filter(|it| it.value == Ruling::Approved { insurer_owes, patient_owes, adjustment: 0 })
            .count()
    };
    assert_eq!((count(4_000, 6_000), count(8_000, 2_000)), (1, 29));
}

#[tokio::test]
async fn a_claim_is_submitted_adjudicated_paid_and_passed_to_another_region() {
    let (_cluster, exchange, claim) = start().await;
    let Exchange { insurer, other_insurer, hospital, .. } = &exchange;

    let submitted = save(hospital, submit(&claim)).await.unwrap();
    assert_touches(&submitted, "contract coverage", "billed claim status");
    assert_eq!(submitted.value, 10_000);
    assert_eq!(stage(&exchange, &claim).await, Some(Stage::Submitted));

    let adjudicated = save(insurer, adjudicate(&claim)).await.unwrap();
    assert_touches(
        &adjudicated,
        "claim coverage deductible offer status",
        "deductible response service status",
    );
    assert_eq!(
        adjudicated.value,
        Ruling::Approved { insurer_owes: 4_000, patient_owes: 6_000, adjustment: 0 }
    );
    assert_eq!(stage(&exchange, &claim).await, Some(Stage::Approved));

    let paid = save(insurer, pay(&claim)).await.unwrap();
    assert_touches(&paid, "response status", "account account payment status");
    assert_eq!(stage(&exchange, &claim).await, Some(Stage::Paid));
    assert_eq!(exchange.balances().await, [-4_000, 0, 4_000]);

    let secondary = exchange.other_plan("r1", "ada").await;
    exchange.cover(&secondary, true, 0).await;
    let referral = Some(Referral {
        plan: secondary.coverage_key().to_string(),
        first: claim.id,
        denied_cents: None,
    });
    let coordinate = Coordinate { claim: claim.clone(), secondary, note: Vec::new() };
    let coordinated = save(insurer, coordinate.clone()).await.unwrap();
    assert_touches(&coordinated, "claim coverage response", "account account link linked");
    assert_eq!(coordinated.expect_commit().proof.header.shards().len(), 2);
    let link = read(other_insurer, claim.link_key(other_insurer.name())).await;
    assert_eq!(link, Some(Link { balance: 6_000, fee: 150, referral, note: Vec::new() }));
    let again = save(insurer, coordinate).await;
    assert!(matches!(again, Err(Error::Ledger(LedgerError::AlreadyExists { .. }))), "{again:?}");
    assert_eq!(exchange.balances().await, [-4_150, 150, 4_000]);

    let next = ClaimId { id: 2, ..claim };
    submit(&next).save(hospital).await.unwrap();
    let ruling = adjudicate(&next).save(insurer).await.unwrap().value;
    assert_eq!(
        ruling,
        Ruling::Approved { insurer_owes: 8_000, patient_owes: 2_000, adjustment: 0 }
    );
}

#[tokio::test]
async fn claims_that_earn_nothing_move_no_money() {
    let (_cluster, exchange, claim) = start().await;
    let Exchange { insurer, hospital, .. } = &exchange;

    let unlisted = save(hospital, typed(claim.clone(), vec![Line::new("8", 1)])).await;
    assert!(matches!(unlisted, Err(Error::NoFee(_))), "{unlisted:?}");
    let lapsed = exchange.stored_claim("r1", "bob", 1);
    exchange.cover(&lapsed.coverage(), true, 0).await;
    let ending = Enrol {
        plan: lapsed.coverage(),
        coverage: Coverage { active: false, details: Vec::new() },
        deductible: Deductible { remaining: 0, coinsurance_percent: 0, details: Vec::new() },
        days: Days { from: None, until: "2020-12-31".parse().ok() },
        place: None,
    };
    save(insurer, ending).await.unwrap();
    assert!(matches!(save(hospital, submit(&lapsed)).await, Err(Error::NotCovered)));

    // The deductible takes all of it.
    save(hospital, submit_for(&claim, 3_000)).await.unwrap();
    assert!(matches!(save(insurer, pay(&claim)).await, Err(Error::Missing("response"))));
    save(insurer, adjudicate(&claim)).await.unwrap();
    assert_eq!(save(insurer, pay(&claim)).await.unwrap().value, 0);

    // A hospital that skips the eligibility check, for someone who was never enrolled.
    let invented = exchange.stored_claim("r1", "nobody", 1);
    let bill = Claim { lines: vec![Line::new(PROCEDURE, 9_000)], offer: 1, ..Claim::default() };
    let file = |transaction: &Transaction| {
        transaction.create(invented.claim_key(), bill.to_value());
        transaction.create(invented.status_key(), status(Stage::Submitted));
    };
    write(hospital, file).await.unwrap();
    assert_eq!(save(insurer, adjudicate(&invented)).await.unwrap().value, Ruling::Denied);
    assert!(matches!(save(insurer, pay(&invented)).await, Err(Error::ClaimDenied)));
    assert_eq!(exchange.balances().await, [0, 0, 0]);
}

#[tokio::test]
async fn a_hospital_cannot_adjudicate_or_pay_itself() {
    let (_cluster, exchange, approved) = start_adjudicated().await;
    let hospital = &exchange.hospital;
    let denied = async |writes: &dyn Fn(&Transaction)| {
        assert_denied(hospital, Violation::MayNotWrite, writes).await;
    };

    let paid = save(hospital, pay(&approved)).await;
    assert!(matches!(paid, Err(Error::Ledger(LedgerError::Denied(Violation::MayNotWrite)))));
    let broken = |rule: &str| LedgerError::BrokenRule { table: "status".into(), rule: rule.into() };
    let (unlisted, key) = (broken("stage changes only as listed"), approved.status_key());
    let set = async |stage| write(hospital, |cheat| cheat.put(&key, status(stage))).await;
    assert_eq!(set(Stage::Submitted).await, Err(unlisted.clone()));
    assert_eq!(set(Stage::Paid).await, Err(broken("paid means paid")));
    let deleted = write(hospital, |cheat| cheat.delete(&key)).await;
    assert_eq!(deleted, Err(broken("it is never deleted")));

    let unfiled = ClaimId { id: 2, ..approved.clone() };
    let as_its_own_payer = ClaimId { payer: hospital.name().into(), ..unfiled.clone() };
    for claim in [&unfiled, &as_its_own_payer] {
        let begun_approved =
            |cheat: &Transaction| cheat.create(claim.status_key(), status(Stage::Approved));
        assert_eq!(write(hospital, begun_approved).await, Err(unlisted.clone()));
        denied(&|cheat| cheat.create(claim.response_key(), "approved")).await;
        denied(&|cheat| cheat.create(claim.payment_key(), "paid")).await;
        denied(&|cheat| cheat.create(claim.link_key("m1"), "passed on")).await;
        denied(&|cheat| cheat.create(claim.contract().offer_key(2), "fees=7:99999")).await;
        denied(&|cheat| cheat.put(claim.coverage().coverage_key(), "covered")).await;
        denied(&|cheat| cheat.put(claim.coverage().deductible_key(), "met")).await;
        assert_eq!(stage(&exchange, claim).await, None);
    }
    assert_eq!(stage(&exchange, &approved).await, Some(Stage::Approved));
    assert_eq!(exchange.balances().await, [0, 0, 0]);
}

#[tokio::test]
async fn no_one_can_alter_a_claim_or_a_response() {
    let (_cluster, exchange, claim) = start_adjudicated().await;
    let Exchange { insurer, other_insurer, hospital, other_hospital } = &exchange;
    let before: Option<Claim> = read(hospital, claim.claim_key()).await;

    for cheat in [insurer, hospital] {
        for key in [claim.claim_key(), claim.response_key()] {
            assert_denied(cheat, Violation::WriteOnce, |cheat| cheat.put(&key, "other")).await;
            assert_denied(cheat, Violation::WriteOnce, |cheat| cheat.delete(&key)).await;
        }
    }
    let unfiled = ClaimId { id: 2, ..claim.clone() };
    let as_its_own_provider = ClaimId { provider: insurer.name().into(), ..claim.clone() };
    for (cheat, key) in [
        (insurer, claim.claim_key()),
        (insurer, unfiled.claim_key()),
        (insurer, as_its_own_provider.claim_key()),
        (other_hospital, unfiled.claim_key()),
        (other_insurer, unfiled.response_key()),
        (other_insurer, claim.payment_key()),
    ] {
        assert_denied(cheat, Violation::MayNotWrite, |cheat| cheat.create(&key, "forged")).await;
    }
    assert_eq!(read(hospital, claim.claim_key()).await, before);
}

#[tokio::test]
async fn every_replica_keeps_a_claim_from_all_but_its_two_parties() {
    let (cluster, exchange, claim) = start_adjudicated().await;
    save(&exchange.insurer, pay(&claim)).await.unwrap();
    let keys = [claim.claim_key(), claim.status_key(), claim.response_key(), claim.payment_key()];
    let shard = cluster.charter().locate(&keys[0]).unwrap().shard;
    let refused = Err(Refusal::Denied(Violation::MayNotRead));

    let mut party = Direct::connect(&cluster, exchange.insurer.member().0);
    for snoop in [&exchange.other_insurer, &exchange.other_hospital] {
        let mut snoop = Direct::connect(&cluster, snoop.member().0);
        for replica in shard.replicas() {
            for key in keys.iter().chain([&claim.coverage().deductible_key()]) {
                assert!(party.read(replica, Target::Key(key.clone())).is_ok());
                assert_eq!(snoop.read(replica, Target::Key(key.clone())), refused, "{key}");
            }
            let range = KeyRange::prefix(format!("claim/r0/{}/", claim.patient));
            assert_eq!(
                snoop.read(replica, Target::Range { range: range.into(), limit: 10 }),
                refused
            );
        }
    }
}

#[tokio::test]
async fn no_claim_is_paid_twice() {
    let (cluster, exchange, claim) = start_adjudicated().await;
    let (insurer, twin) = (&exchange.insurer, &cluster.client(0).await);

    let (first, second) = tokio::join!(save(insurer, pay(&claim)), save(twin, pay(&claim)));
    let loser = if first.is_ok() { second } else { first };
    assert!(matches!(loser, Err(Error::WrongStage { found: Stage::Paid, .. })), "{loser:?}");

    let again = |cheat: &Transaction| {
        cheat.create(claim.payment_key(), "amount=4000");
        cheat.add(account_key(insurer.name()), -4_000);
        cheat.add(account_key(exchange.hospital.name()), 4_000);
    };
    let again = write(insurer, again).await;
    assert!(matches!(again, Err(LedgerError::AlreadyExists { .. })), "{again:?}");
    let key = claim.payment_key();
    assert_denied(insurer, Violation::WriteOnce, |cheat| cheat.put(&key, "again")).await;
    assert_denied(insurer, Violation::WriteOnce, |cheat| cheat.delete(&key)).await;
    assert_eq!(exchange.balances().await, [-4_000, 0, 4_000]);
}

#[tokio::test]
async fn money_is_neither_made_nor_taken() {
    let (_cluster, exchange, _) = start().await;
    let Exchange { insurer, other_insurer, hospital, .. } = &exchange;
    for (cheat, violation, debit, credit) in [
        (hospital, Violation::MayNotWrite, 100, 100),
        (other_insurer, Violation::MayNotWrite, 100, 100),
        (insurer, Violation::Unbalanced, 1, 100),
        (insurer, Violation::Unbalanced, 100, 1),
    ] {
        let transfer = |cheat: &Transaction| {
            cheat.add(account_key(insurer.name()), -debit);
            cheat.add(account_key(hospital.name()), credit);
        };
        assert_denied(cheat, violation, transfer).await;
    }
    let own = account_key(hospital.name());
    assert_denied(hospital, Violation::Unbalanced, |cheat| cheat.add(&own, 100)).await;
    assert_denied(hospital, Violation::WrongKind, |cheat| cheat.put(&own, "rich")).await;
    assert_eq!(exchange.balances().await, [0, 0, 0]);
}

#[test]
fn patients_stay_in_their_region_and_contracts_and_accounts_are_everywhere() {
    let cluster = TestCluster::create(&harbor_plan(16, 340));
    let charter = cluster.charter();
    let shard = |key: Key| charter.locate(&key).unwrap().shard;
    let (mut patients, mut contracts, mut accounts) =
        <(BTreeSet<_>, BTreeSet<_>, BTreeSet<_>)>::default();
    let mut crossing = 0;
    for number in 0..1_000 {
        let (region, patient) = (format!("r{}", number % 4), format!("~{number:022}"));
        let (provider, payer) = (format!("m{}", 40 + number % 300), format!("m{}", number % 37));
        let claim = ClaimId { region, patient, provider, payer, id: number };
        let home = shard(claim.claim_key());
        assert_eq!(charter.shard(home).region, claim.region);
        let (coverage, link) = (claim.coverage(), claim.link_key("m39"));
        let plan = [coverage.coverage_key(), coverage.deductible_key(), link];
        let progress = [claim.status_key(), claim.response_key(), claim.payment_key()];
        assert!(plan.into_iter().chain(progress).all(|key| shard(key) == home));

        patients.insert(home);
        contracts.insert(shard(claim.contract().key()));
        accounts.insert(shard(account_key(&claim.provider)));
        crossing += usize::from(shard(claim.contract().key()) != home);
    }
    assert_eq!([patients.len(), contracts.len(), accounts.len()], [16; 3]);
    // Submitting and adjudicating touch the fewest shards: the patient's and the contract's.
    assert!(crossing >= 700, "{crossing}");
}
