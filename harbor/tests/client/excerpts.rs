//! What the parts of a ruling show to its hospital.

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Commit, Disclosure, Level};
use ledgerline_cluster::Plan;
use ledgerline_harbor::upgrade::Upgrade;
use ledgerline_harbor::{Accept, ClaimId, FeeSchedule, Offer, Operation};
use ledgerline_protocol::{decode, encode};

use super::*;
use crate::exchange::{Exchange, PROCEDURE, adjudicate, save, submit};

/// Rules on twelve claims of one patient from two hospitals, so many `at_once`. Each takes some of the deductible.
async fn rulings(level: Level, at_once: usize) -> Vec<(ClaimId, Commit)> {
    let cluster = TestCluster::start(&Plan { level: Some(level), ..harbor_plan(1, 8) });
    let exchange = Exchange::open(&cluster).await;
    let Exchange { insurer, hospital, other_hospital, .. } = &exchange;
    if level < Level::THIRD {
        let upgrade = |member| Upgrade::default().save(member, patient(), drop);
        try_join_all([insurer, hospital, other_hospital].map(upgrade)).await.unwrap();
    }
    let hospital_of = |id: u64| if id.is_multiple_of(2) { hospital } else { other_hospital };
    let claim =
        |id| ClaimId { provider: hospital_of(id).name().into(), ..exchange.claim("r0", "ada", id) };
    let (contract, schedule) =
        (claim(1).contract(), FeeSchedule { fees: [(PROCEDURE.into(), 100)].into() });
    save(insurer, Offer { contract: contract.clone(), schedule, days: Default::default() })
        .await
        .unwrap();
    save(other_hospital, Accept { contract, offer: None }).await.unwrap();
    exchange.cover(&claim(0).coverage(), true, 900_000).await;
    try_join_all((0..12).map(|id| save(hospital_of(id), submit(&claim(id))))).await.unwrap();

    let rule = async |id: &u64| {
        let ruling = &adjudicate(&claim(*id));
        let options = Options { batch_on: ruling.batch_key(insurer), ..patient() };
        let work = |it: Transaction| async move { ruling.run(&it).await };
        let saved = insurer.transact_with(options, work).await.unwrap();
        (claim(*id).stored(insurer.vault()).await.unwrap(), saved.commit.unwrap())
    };
    let mut rulings = Vec::new();
    for ids in Vec::from_iter(0..12).chunks(at_once) {
        rulings.extend(join_all(ids.iter().map(rule)).await);
    }
    rulings
}

/// The file must prove the ruling, and have no key of another hospital's claim.
fn parts_of((claim, commit): &(ClaimId, Commit)) -> Vec<u8> {
    let file = encode(&commit.submission);
    let parts: Disclosure = decode(&file).unwrap();
    assert!(parts.is_of(&commit.proof.header));
    for key in [claim.response_key(), claim.status_key()] {
        assert!(parts.writes().any(|(written, _)| *written == key), "{key:?} is not shown");
    }
    let items = parts.parts.iter().flat_map(|(_, part)| &part.items);
    let mut shown = items.filter_map(|item| ClaimId::from_key(&item.key));
    assert!(shown.all(|it| it.provider == claim.provider));
    file
}

/// Whether the parts of any name another's hospital: in a key, or as the deductible's record does.
fn name_another_hospital(rulings: &[(ClaimId, Commit)]) -> bool {
    rulings.iter().any(|ruling| {
        let other = &rulings.iter().find(|it| it.0.provider != ruling.0.provider).unwrap().0;
        let (file, name) = (parts_of(ruling), &other.provider);
        let in_key = format!("/{}/{name}/", other.patient).into_bytes();
        let in_offer = format!("/{}/{name}/", other.payer).into_bytes();
        [in_key, in_offer, encode(name)].iter().any(|it| file.windows(it.len()).any(|at| at == it))
    })
}

fn mix_hospitals(rulings: &[(ClaimId, Commit)]) -> bool {
    let mut pairs = rulings.iter().flat_map(|one| rulings.iter().map(move |other| (one, other)));
    pairs.any(|(one, other)| one.0.provider != other.0.provider && one.1.proof == other.1.proof)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rulings_parts_show_no_other_hospitals_claim() {
    let rulings = rulings(Level::THIRD, 12).await;
    assert!(mix_hospitals(&rulings) && !name_another_hospital(&rulings));
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_do_they_show_which_other_claims_have_met_the_deductible() {
    let rulings = rulings(Level::THIRD, 1).await;
    assert!(!name_another_hospital(&rulings));
    assert!(!rulings[0].1.sent.parts[0].1.is_itemised, "the first has nothing to withhold");
}

#[tokio::test(flavor = "multi_thread")]
async fn at_level_2_a_batch_is_for_one_hospital() {
    let rulings = rulings(Level::SECOND, 12).await;
    rulings.iter().map(parts_of).for_each(drop);
    assert!(!mix_hospitals(&rulings) && rulings.iter().any(|(_, commit)| commit.calls > 1));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bug 585:")]
async fn at_level_2_the_deductibles_record_names_no_other_hospital() {
    let rulings = rulings(Level::SECOND, 1).await;
    assert!(!name_another_hospital(&rulings), "bug 585: a whole part has the deductible's notes");
}
