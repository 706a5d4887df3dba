//! A deductible is taken exactly once.

use ledgerline_client::{Options, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{
    Adjudicate, Cents, ClaimId, Coverage, Day, Days, Deductible, Enrol, Line, Operation, Ruling,
    Submit,
};

use super::desk::{CLAIM, Desk};
use crate::common::{PATIENCE, TestCluster, eventually};
use crate::exchange::{Exchange, PROCEDURE, harbor_plan, save, write};

fn claim(id: u8) -> String {
    format!("claim/r0/W1001/m7/m0/{id}")
}

/// Another for each `id`.
fn day(id: u64) -> String {
    format!("2025-{:02}-{:02}", 1 + id / 28, 1 + id % 28)
}

/// The dollars that the patient owes of a new claim for so many.
fn owes(desk: &Desk, id: u8, dollars: u32, day: &str) -> u64 {
    desk.said(&format!("claim submit {} --line 73721={dollars},1,{day} --as m7", claim(id)));
    desk.settle(&claim(id));
    desk.latest(&claim(id))["ruling"]["patient_owes_cents"].as_u64().unwrap() / 100
}

#[test]
fn an_enrolment_that_is_given_again_keeps_what_has_been_met() {
    let (desk, day) = (Desk::open(), "2025-06-01");
    let enrol = |year: u16, terms: &str| {
        desk.said(&format!(
            "claim enrol r0 W1001 --from {year}-01-01 --until {year}-12-31 --deductible {terms}"
        ))
    };
    enrol(2025, "500");
    assert_eq!(owes(&desk, 1, 300, day), 300);
    enrol(2025, "500");
    assert_eq!(owes(&desk, 2, 300, day), 200);
    enrol(2026, "500");
    enrol(2025, "500 --place 1");
    assert_eq!([owes(&desk, 3, 900, day), owes(&desk, 4, 900, "2026-06-01")], [0, 500]);
    enrol(2025, "700");
    assert_eq!(owes(&desk, 5, 900, day), 200);
    enrol(2025, "450");
    desk.said(&format!("claim void {CLAIM} --as m7"));
    desk.said(&format!("claim reverse {CLAIM}"));
    assert_eq!(owes(&desk, 6, 900, day), 50);
}

#[test]
fn an_enrolment_that_is_given_again_with_only_its_last_day_keeps_what_has_been_met() {
    let desk = Desk::open();
    let again = "claim enrol r0 W1001 --until 2999-12-31 --deductible 500";
    desk.said(&format!("{again} --from 2025-01-01"));
    assert_eq!(owes(&desk, 1, 300, "2025-06-01"), 300);
    for (id, dollars, owed) in [(2, 150, 150), (3, 900, 50)] {
        desk.said(again);
        let today = Day::of(std::time::SystemTime::now()).to_string();
        assert_eq!(owes(&desk, id, dollars, &today), owed);
    }
}

/// Leaves the plan's record as an earlier release would, with no note of any ruling, and perhaps not its `whole`.
/// Then runs the upgrade.
async fn forget_what_was_met(desk: &Desk, whole: bool) {
    let key = &ClaimId::from_key(&CLAIM.replace("W1001", "ada").into())
        .unwrap()
        .coverage()
        .deductible_key();
    let forget = |transaction: Transaction| async move {
        type Kept = (Deductible, u64, Vec<u8>, Vec<(Days, Option<u8>, Option<Day>)>);
        let record = transaction.get(key.clone()).await?.unwrap();
        let (kept, mut notes): (Kept, Vec<(String, u64, u32, Cents)>) =
            borsh::BorshDeserialize::deserialize(&mut &record[..]).unwrap();
        notes.retain(|it| whole && it.0.is_empty());
        transaction.put(key.clone(), borsh::to_vec(&(kept, notes)).unwrap());
        Ok::<_, ledgerline_client::Error>(())
    };
    let options = Options { timeout: PATIENCE, ..Options::default() };
    desk.cluster.client(0).await.transact_with(options, forget).await.unwrap();
    desk.said("claim upgrade --from-the-start");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_an_earlier_release_made() {
    let desk =
        Desk::open_under(&Plan { tables: crate::exchange::fewest_tables(), ..harbor_plan(1, 8) });
    let enrol = |dollars: u32| {
        desk.said(&format!("claim enrol r0 ada --from 2025-01-01 --deductible {dollars}"))
    };
    let owes = |id, dollars: u32| {
        let claim = claim(id).replace("W1001", "ada");
        desk.said(&format!("claim submit {claim} --line 73721={dollars},1,2025-06-01 --as m7"));
        desk.settle(&claim);
        desk.latest(&claim)["ruling"]["patient_owes_cents"].as_u64().unwrap() / 100
    };
    enrol(1_000);
    assert_eq!(owes(1, 500), 500);
    for (id, whole, owed) in [(2, 500, 0), (3, 700, 200), (4, 700, 0)] {
        forget_what_was_met(&desk, false).await;
        enrol(whole);
        assert_eq!(owes(id, 900), owed);
    }
    forget_what_was_met(&desk, true).await;
    enrol(50);
    enrol(700);
    assert_eq!(owes(5, 900), 0);
}

#[test]
fn what_a_voided_claim_took_goes_to_the_next_though_it_has_not_been_reversed() {
    let (desk, day) = (Desk::open(), "2026-06-01");
    desk.said("claim enrol r0 W1001 --deductible 500 --from 2026-01-01");
    assert_eq!(owes(&desk, 1, 1200, day), 500);
    desk.said(&format!("claim void {CLAIM} --as m7"));
    assert_eq!(owes(&desk, 2, 1200, day), 500);
    assert!(desk.said(&format!("claim reverse {CLAIM}")).contains("restored $0.00"));
    assert_eq!(owes(&desk, 3, 1200, day), 0);
}

/// The hospital voids with its own software, which tells Harbor nothing.
#[tokio::test(flavor = "multi_thread")]
async fn so_does_what_the_last_of_hundreds_took() {
    let cluster = TestCluster::start(&harbor_plan(1, 8));
    let exchange = Exchange::open(&cluster).await;
    let (claim, count) = (|id| exchange.claim("r0", "ada", id), 260);
    exchange.cover(&claim(0).coverage(), true, 100 * count as Cents).await;
    let bill = |id| Submit {
        reference: Some(format!("A{id}")),
        ..Submit::new(claim(id), vec![Line { date: Some(day(id)), ..Line::new(PROCEDURE, 100) }])
    };
    let owed = async |id| {
        save(&exchange.hospital, bill(id)).await.unwrap();
        save(&exchange.insurer, Adjudicate::new(claim(id))).await.unwrap().value
    };
    let all = Ruling::Approved { insurer_owes: 0, patient_owes: 100, adjustment: 0 };
    for id in 0..count {
        assert_eq!(owed(id).await, all);
    }
    let last = exchange.stored_claim("r0", "ada", count - 1);
    let void = |transaction: &Transaction| {
        transaction.create(last.void_key(), "returned=0 replaced_by=none");
        transaction.put(last.status_key(), "stage=voided");
    };
    write(&exchange.hospital, void).await.unwrap();
    cluster.wait_until_sealed();
    assert_eq!(owed(count).await, all);
    assert_eq!(
        owed(count + 1).await,
        Ruling::Approved { insurer_owes: 80, patient_owes: 20, adjustment: 0 }
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_is_not_backdated_by_a_ruling_in_its_transaction() {
    let desk = Desk::open();
    for id in [1, 2] {
        desk.said(&format!("claim submit {} --line 73721=1200 --as m7", claim(id)));
    }
    let id = ClaimId::from_key(&CLAIM.into()).unwrap();
    let renewal = &Enrol {
        plan: id.coverage(),
        coverage: Coverage { active: true, details: Vec::new() },
        deductible: Deductible { remaining: 200_000, coinsurance_percent: 0, details: Vec::new() },
        days: Default::default(),
        place: None,
    };
    let ruling = &Adjudicate::new(id);
    let both = |transaction: Transaction| async move {
        renewal.run(&transaction).await?;
        ruling.run(&transaction).await
    };
    let options = Options { timeout: PATIENCE, ..Options::default() };
    desk.cluster.client(0).await.transact_with(options, both).await.unwrap();
    [1, 2].into_iter().for_each(|id| desk.settle(&claim(id)));
    assert_eq!(desk.balance(), 240_000);
}

/// No vote checks that read, so two replicas that are behind must not be the only ones asked.
#[test]
fn a_ruling_asks_more_than_two_replicas_for_another_hospitals_void() {
    let mut cluster = TestCluster::create(&crate::exchange::harbor_plan(1, 8));
    let mut logs = Vec::new();
    for it in cluster.replicas() {
        let path = cluster.dir().join(format!("logs/{it}.reads")).display().to_string();
        cluster.set_subcommand(it, vec!["replica".into(), "--read-log".into(), path.clone()]);
        logs.push(path);
    }
    let (desk, other) = (Desk::open_on(cluster.serving()), "claim/r0/W1001/m6/m0/1");
    desk.said("claim contract m6 73721=1200");
    desk.said("claim accept m0 --as m6");
    desk.said("claim enrol r0 W1001 --deductible 500 --from 2026-01-01");
    desk.said(&format!("claim submit {other} --line 73721=1200 --as m6"));
    desk.settle(other);
    desk.said(&format!("claim void {other} --as m6"));
    assert_eq!(owes(&desk, 2, 1200, "2026-06-01"), 500);
    let was_asked = |path: &&String| {
        let log = std::fs::read_to_string(path).unwrap_or_default();
        log.lines().any(|it| it.contains("\"m0\"") && it.contains("void/") && it.contains("/m6/"))
    };
    eventually("three have been asked", || logs.iter().filter(was_asked).count() > 2);
}
