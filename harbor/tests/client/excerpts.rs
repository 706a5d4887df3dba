//! What the parts of a ruling show to its hospital.

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Commit, Disclosure, Level};
use ledgerline_cluster::Plan;
use ledgerline_harbor::upgrade::Upgrade;
use ledgerline_harbor::{
    self as harbor, Accept, Adjudicate, Cents, ClaimId, Denial, FeeSchedule, Offer, Operation,
    Ruling, Submit, Void,
};
use ledgerline_protocol::{decode, encode};

use super::*;
use crate::exchange::{Exchange, PROCEDURE, adjudicate, save, submit};

/// One patient's claims. The even ones are one hospital's, at a fee of 10,000, and the odd ones another's, at 100.
struct Patient {
    exchange: Exchange,
    _cluster: TestCluster,
}

impl Patient {
    async fn enrolled(level: Level, deductible: Cents) -> Patient {
        let cluster = TestCluster::start(&Plan { level: Some(level), ..harbor_plan(1, 8) });
        let ada = Patient { exchange: Exchange::open(&cluster).await, _cluster: cluster };
        let Exchange { insurer, hospital, other_hospital, .. } = &ada.exchange;
        if level < Level::THIRD {
            let upgrade = |member| Upgrade::default().save(member, patient(), drop);
            try_join_all([insurer, hospital, other_hospital].map(upgrade)).await.unwrap();
        }
        let (contract, schedule) =
            (ada.claim(1).contract(), FeeSchedule { fees: [(PROCEDURE.into(), 100)].into() });
        save(insurer, Offer { contract: contract.clone(), schedule, days: Default::default() })
            .await
            .unwrap();
        save(other_hospital, Accept { contract, offer: None }).await.unwrap();
        ada.exchange.cover(&ada.claim(0).coverage(), true, deductible).await;
        ada
    }

    fn hospital_of(&self, id: u64) -> &Client {
        if id.is_multiple_of(2) { &self.exchange.hospital } else { &self.exchange.other_hospital }
    }

    fn claim(&self, id: u64) -> ClaimId {
        let provider = self.hospital_of(id).name().into();
        ClaimId { provider, ..self.exchange.claim("r0", "ada", id) }
    }

    /// Submits claim `id`, for the service of claim `like`.
    async fn bill(&self, id: u64, like: u64) {
        let bill = Submit { lines: submit(&self.claim(like)).lines, ..submit(&self.claim(id)) };
        save(self.hospital_of(id), bill).await.unwrap();
    }

    async fn rule(&self, ruling: Adjudicate) -> Result<(Ruling, (ClaimId, Commit)), harbor::Error> {
        let (insurer, ruling) = (&self.exchange.insurer, &ruling);
        let options = Options { batch_on: ruling.batch_key(insurer), ..patient() };
        let work = |it: Transaction| async move { ruling.run(&it).await };
        let saved = insurer.transact_with(options, work).await?;
        Ok((saved.value, (ruling.claim.stored(insurer.vault()).await?, saved.commit.unwrap())))
    }
}

/// Rules on twelve claims of one patient from two hospitals, so many `at_once`. Each takes some of the deductible.
async fn rulings(level: Level, at_once: usize) -> Vec<(ClaimId, Commit)> {
    let ada = Patient::enrolled(level, 900_000).await;
    join_all((0..12).map(|id| ada.bill(id, id))).await;
    let rule = async |id: &u64| ada.rule(adjudicate(&ada.claim(*id))).await.unwrap().1;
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

#[tokio::test(flavor = "multi_thread")]
async fn amounts_are_right_when_a_mixed_batch_meets_a_void_a_duplicate_and_a_denial() {
    const VOIDED: u64 = 0;
    const DENIED: u64 = 4;
    const REPEAT: u64 = 8;
    let ada = Patient::enrolled(Level::THIRD, 25_000).await;
    join_all((0..14).map(|id| ada.bill(id, if id == REPEAT { 2 } else { id }))).await;
    let rule = |id| {
        let denial = Denial { line: None, reason: "CO-50".parse().unwrap() };
        let denials = Vec::from_iter((id == DENIED).then_some(denial));
        ada.rule(Adjudicate { denials, ..adjudicate(&ada.claim(id)) })
    };
    rule(VOIDED).await.unwrap();
    let mut results = vec![rule(1).await];
    let void = Void { claim: ada.claim(VOIDED), note: Vec::new() };
    save(ada.hospital_of(VOIDED), void).await.unwrap();
    results.extend(join_all((2..14).map(rule)).await);

    let (mut owed, mut denied, mut held, mut rulings) = ([0, 0], 0, 0, Vec::new());
    for result in results {
        match result {
            Ok((Ruling::Approved { insurer_owes, patient_owes, .. }, ruling)) => {
                owed = [owed[0] + insurer_owes, owed[1] + patient_owes];
                rulings.push(ruling);
            }
            Ok((Ruling::Denied, ruling)) => {
                denied += 1;
                rulings.push(ruling);
            }
            Err(harbor::Error::InDoubt { .. }) => held += 1,
            Err(error) => panic!("{error}"),
        }
    }
    // Four claims of 10,000 and seven of 100 stand. The patient owes 25,000, and a fifth of the other 15,700.
    assert_eq!((owed, denied, held), ([12_560, 28_140], 1, 1));
    assert!(mix_hospitals(&rulings) && !name_another_hospital(&rulings));
}
