//! One record finds a service's other claims, whatever their forms, numbers and order.

use ledgerline_client::{Options, Transaction};
use ledgerline_harbor::{Line, Submit, x12};

use super::*;
use crate::billing::reloading::load;
use crate::common::PATIENCE;
use crate::common::changes::amend;
use crate::exchange::save;

const SCAN: &str = "--line 73721=1850,1,2027-01-04";

fn first(id: u8) -> String {
    format!("claim/r0/W1001/m7/m0/{id}")
}

fn second(id: u8) -> String {
    format!("claim/r0/Z9/m7/m1/{id}")
}

fn bill(claim: &str, account: &str, rest: &str) -> String {
    format!("claim submit {claim} --reference {account} {SCAN}{rest} --as m7")
}

#[track_caller]
fn pay(desk: &Desk, claim: &str) {
    assert_eq!(hold_on(desk, claim), None);
    desk.said(&format!("claim pay {claim} --as {}", claim.split('/').nth(4).unwrap()));
}

fn to_second_insurer(mut claim: Value) -> Value {
    claim["insurer"] = json!({ "reference": "Organization/3" });
    claim
}

/// Each insurer has its own id for `Patient/1`.
fn with_two_ids() -> Desk {
    let (desk, known_as) = (with_second_insurer(), |id| json!({ "region": "r0", "id": id }));
    let (own, other) = (known_as("W1001"), known_as("Z9"));
    desk.list(
        json!({ "patients": { "m0|Patient/1": own, "m1|Patient/1": other, "m1|W1001": other } }),
    );
    desk
}

#[test]
fn a_primary_that_a_secondary_has_passed_over_is_held_in_every_version_and_claim() {
    let desk = with_second_insurer();
    desk.said(&bill(&first(1), "A", ""));
    desk.said(&format!("claim deny {} CO-16", first(1)));
    desk.said(&bill(&second(1), "A", " --left 1850 --after outside"));
    pay(&desk, &second(1));
    for id in [2, 3] {
        desk.said(&format!("claim correct {} {id} {SCAN} --as m7", first(id - 1)));
        assert!(is_held(&desk, &first(id)));
    }
    desk.said(&format!("claim void {} --as m7", first(3)));
    desk.said(&bill(&first(4), "A", ""));
    assert!(is_held(&desk, &first(4)));
}

#[test]
fn a_correction_keeps_the_names_of_its_earlier_versions() {
    let desk = with_two_ids();
    let denied = desk.bill("fhir", dated("F", "2027-01-04"));
    desk.said(&format!("claim deny {denied} CO-22"));
    pay(&desk, &desk.bill("fhir", to_second_insurer(dated("G", "2027-01-04"))));
    desk.said(&format!("claim correct {denied} 2 {SCAN} --as m7"));
    assert!(is_held(&desk, &first(2)));

    let sent = |time, account, frequency, original: &str| {
        made(time, &scan(account, frequency, original, 1850).replace("20270104", "20270103"))
    };
    let denied = desk.bill("x12", sent("20270105*0900", "B", 1, ""));
    desk.said(&format!("claim deny {denied} CO-22"));
    pay(&desk, &desk.bill("x12", sent("20270105*1000", "B", 1, "").replace("60054", "70000")));
    holds(&desk, &sent("20270106*0900", "B2", 7, number(&denied)));
}

#[test]
fn a_days_claims_are_all_entered_however_many_came_before() {
    let desk = with_two_ids();
    for name in ["A", "B", "C", "D", "E"] {
        let claim = desk.bill("fhir", dated(name, "2027-01-04"));
        desk.said(&format!("claim deny {claim} CO-22"));
    }
    pay(&desk, &desk.bill("fhir", to_second_insurer(dated("F", "2027-01-04"))));
    assert!(is_held(&desk, &desk.bill("fhir", dated("G", "2027-01-04"))));
}

#[test]
fn a_claim_goes_by_each_name_of_its_patient_and_by_the_member_id() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    let known_as = |id| json!({ "region": "r0", "id": id });
    let (own, other) = (known_as("W1001"), known_as("Z9"));
    desk.list(json!({ "patients": { "Patient/1": own, "Patient/2": own, "m0|urn:mrn|7": own, "m1|urn:mrn|7": other } }));
    let of = |name, patient: Value| {
        let mut claim = dated(name, "2027-01-04");
        claim["patient"] = patient;
        claim
    };
    let identifier = json!({ "system": "urn:mrn", "value": "7" });
    desk.bill("fhir", of("A", json!({ "reference": "Patient/1", "identifier": identifier })));
    let by_record = to_second_insurer(of("B", json!({ "identifier": identifier })));
    assert!(is_held(&desk, &desk.bill("fhir", by_record)));
    desk.submit("fhir", to_second_insurer(of("C", json!({ "reference": "Patient/2" }))));
    desk.refuses("fhir submit in --directory directory --as m7", "m0 is billed");
}

#[test]
fn what_one_line_has_left_is_drawn_once_and_each_of_two_lines_has_its_own() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --coinsurance 50 --from 2027-01-01");
    let line = |side| format!("--line 73721:{side}=1850,1,2027-01-04");
    desk.said(&format!(
        "claim submit {} --reference A {} {} --as m7",
        first(1),
        line("LT"),
        line("RT")
    ));
    pay(&desk, &first(1));
    let held = [(1, "A", "LT"), (2, "A", "RT"), (3, "B", "LT:59")].map(|(id, account, side)| {
        let (claim, after) = (second(id), first(1));
        desk.said(&format!(
            "claim submit {claim} --reference {account} {} --left 600 --after {after} --as m7",
            line(side)
        ));
        is_held(&desk, &claim)
    });
    assert_eq!(held, [false, false, true]);
}

#[test]
fn no_claim_rests_on_a_denial_while_a_copy_waits_on_any_account() {
    let desk = with_second_insurer();
    for (id, account) in [(1, "A"), (2, "A"), (3, "B")] {
        desk.said(&bill(&first(id), account, ""));
    }
    desk.said(&format!("claim deny {} PR-96", first(1)));
    let secondary = bill(&second(1), "A", &format!(" --left 1850 --after {}", first(1)));
    for copy in [2, 3] {
        desk.refuses(&secondary, "another claim still bills");
        desk.said(&format!("claim void {} --as m7", first(copy)));
    }
    desk.said(&secondary);
    pay(&desk, &second(1));
}

#[test]
fn a_denial_that_is_passed_on_holds_in_any_case_of_a_modifier_and_among_claims() {
    let desk = with_two_ids();
    let mut claim = dated("F", "2027-01-04");
    claim["item"][0]["modifier"] = json!([{ "coding": [{ "code": "LT" }] }]);
    let denied = desk.bill("fhir", &claim);
    desk.said(&format!("claim deny {denied} PR-204"));
    desk.said(
        &bill(&second(1), "S", &format!(" --left 1850 --after {denied}"))
            .replace("73721", "73721:LT"),
    );
    pay(&desk, &second(1));
    desk.refuses(
        &bill(&first(2), "B", "").replace("73721", "73721:lt"),
        "m1 has been billed for it",
    );
    claim["identifier"][0]["value"] = "G".into();
    assert!(desk.submit("fhir", to_second_insurer(claim)).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", "m1 has been billed for it");
}

#[test]
fn a_secondary_follows_the_physicians_denied_part_of_a_visit_beside_the_hospitals() {
    let desk = with_second_insurer();
    desk.said("claim contract m7 99213=150 --from 2026-01-01 --as m1");
    desk.said("claim accept m1 --as m7");
    paid(&desk, &stay(1, "A", "1", [2, 2], &[service("99213", 1850, 2)]));
    let visit = scan("B", 1, "", 1850).replace("73721", "99213").replace("20270104", "20260302");
    let denied = desk.bill("x12", file("B2", &[&visit]));
    desk.said(&format!("claim deny {denied} PR-96"));
    let secondary = bill(&second(1), "B", &format!(" --left 1850 --after {denied}"));
    desk.said(&secondary.replace("73721", "99213").replace("2027-01-04", "2026-03-02"));
    pay(&desk, &second(1));
}

#[test]
fn a_claim_that_was_lost_with_its_shard_is_entered_anew_and_holds_up_no_other() {
    let old = with_second_insurer();
    old.said(&bill(&first(1), "A", "").replace("01-04", "01-03"));
    old.said(&bill(&first(2), "A", "").replace("01-04", "01-02"));
    let records = exported(&old, &["billed"], "status/");
    let desk = load(add_second_insurer(old.founded_again()), "records", &records);
    desk.said(&bill(&first(1), "A", ""));
    desk.said(&bill(&second(1), "A", ""));
    assert!(is_held(&desk, &second(1)));
    desk.said("claim enrol r0 W1001 --as m1");
    desk.said(&bill("claim/r0/W1001/m7/m1/2", "A", "").replace("01-04", "01-02"));
    pay(&desk, "claim/r0/W1001/m7/m1/2");
}

#[test]
fn a_claim_does_not_bill_the_nights_of_its_accounts_837() {
    let desk = Desk::open();
    desk.said("claim contract m7 0120=1500 0200=3000 --from 2026-01-01");
    desk.said("claim accept m0 --as m7");
    paid(&desk, &stay(1, "A", "1", [1, 4], &[room(3)]));
    let intensive = |day: &str| {
        let mut claim = dated("A", day);
        let coding =
            json!({ "system": "https://www.nubc.org/CodeSystem/RevenueCodes", "code": "0200" });
        claim["item"][0]["productOrService"] = json!({ "coding": [coding] });
        claim
    };
    assert!(desk.submit("fhir", intensive("2026-03-02")).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", TWICE);
    desk.bill("fhir", intensive("2026-03-05"));
}

#[test]
fn a_line_is_of_the_kind_that_its_document_says_whatever_the_contract_calls_it() {
    let desk = Desk::open();
    desk.said("claim contract m7 MRI-KNEE=1200 XRAY=100 --from 2026-01-01");
    desk.said("claim accept m0 --as m7");
    desk.list(json!({ "procedures": { "73721": "MRI-KNEE", "71046": "XRAY" } }));
    let whole =
        paid(&desk, &file("B1", &[&scan("A", 1, "", 1850).replace("20270104", "20260302")]));
    let copy = desk.bill("x12", stay(1, "B", "1", [2, 2], &[service("73721", 1850, 2)]));
    assert_eq!(hold_on(&desk, &copy), repeats(1, &whole));

    let bill = paid(&desk, &stay(1, "C", "1", [2, 2], &[service("71046", 100, 2)]));
    let late = desk.bill("x12", stay(2, "C", "5", [2, 2], &[service("71046", 100, 2)]));
    assert_eq!(hold_on(&desk, &late), repeats(1, &bill));
}

#[test]
fn a_night_is_one_service_at_any_level_of_care() {
    let desk = with_second_insurer();
    for insurer in ["m0", "m1"] {
        desk.said(&format!(
            "claim contract m7 0120=1500 0200=3000 0170=500 --from 2026-01-01 --as {insurer}"
        ));
        desk.said(&format!("claim accept {insurer} --as m7"));
    }
    let nights = |claim: &str, line: &str, day: u8, rest: &str| {
        desk.said(&format!(
            "claim submit {claim} --reference A --line {line},3,2026-03-{day:02}{rest} --as m7"
        ));
        is_held(&desk, claim)
    };
    assert!(!nights(&first(1), "0200=12000", 1, ""));
    assert!(!nights(&second(1), "0170=1500", 1, ""), "a newborn has its own bed");
    assert!(!nights(&second(2), "0120=4500", 4, ""));
    assert!(!nights(&first(2), "0200=12000", 8, ""));
    assert!(nights(&second(3), "0120=4500", 8, ""));
    assert!(!nights(&first(3), "0200=12000", 12, ""));
    assert!(nights(&second(4), "0120=4500", 12, " --left 4500 --after outside"));

    desk.said(&format!(
        "claim submit {} --reference A --line 0200=12000,3,2026-03-20 --as m7",
        first(4)
    ));
    desk.said(&format!("claim deny {} PR-204", first(4)));
    assert!(!nights(&second(5), "0200=12000", 20, &format!(" --left 12000 --after {}", first(4))));
    assert!(nights(&first(5), "0120=4500", 20, ""));
}

#[test]
fn one_plan_does_not_pay_a_scan_under_each_of_its_contracts_codes() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 MRI-KNEE=1200 --from 2026-01-01");
    desk.said("claim accept m0 --as m7");
    desk.said(&bill(&first(1), "A", ""));
    pay(&desk, &first(1));
    desk.list(json!({ "procedures": { "73721": "MRI-KNEE" } }));
    holds(&desk, &file("B1", &[&scan("A", 1, "", 1850)]));
}

#[test]
fn a_secondary_draws_on_the_knee_that_its_modifier_names_whatever_its_code_or_charge() {
    let desk = with_second_insurer();
    desk.said("claim contract m7 73721=1200 MRI-KNEE=1200 --from 2026-01-01 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 W1001 --coinsurance 50 --from 2027-01-01");
    for (id, day, right, line) in [(1, 3, 1850, "MRI-KNEE:lt=1850"), (3, 4, 1900, "73721:LT=1900")]
    {
        let (primary, rest) = (first(id), format!(",1,2027-01-0{day}"));
        desk.said(&format!(
            "claim submit {primary} --reference A --line 73721:LT=1850{rest} --line 73721:RT={right}{rest} --as m7"
        ));
        pay(&desk, &primary);
        let held = [(id, "73721:LT=1850"), (id + 1, line)].map(|(id, line)| {
            let claim = second(id);
            desk.said(&format!(
                "claim submit {claim} --reference A --line {line}{rest} --left 600 --after {primary} --as m7"
            ));
            is_held(&desk, &claim)
        });
        assert_eq!(held, [false, true], "{line}");
    }
}

#[test]
fn a_secondary_that_names_the_other_knees_claim_is_held() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --coinsurance 50 --from 2027-01-01");
    let knee = |claim: &str, side: &str, rest: &str| {
        desk.said(&bill(claim, "A", rest).replace("73721", &format!("73721:{side}")));
        is_held(&desk, claim)
    };
    let after = format!(" --left 600 --after {}", first(1));
    assert!(!knee(&first(1), "LT", "") && !knee(&first(2), "RT", ""));
    assert!(knee(&second(1), "RT", &after));
    desk.said(&format!("claim void {} --as m7", second(1)));
    assert!(!knee(&second(2), "LT", &after));
}

#[tokio::test(flavor = "multi_thread")]
async fn void_claims_hold_up_no_other_however_many_they_are() {
    let (desk, day) = (with_second_insurer(), "2026-12-20");
    let hospital = &desk.cluster.client(7).await;
    let all = Vec::from_iter((0..130).map(|id| visit("m0", "W1001", id, "A", day)));
    for some in all.chunks(65) {
        claims_read(&desk, some).await;
        let voids = Vec::from_iter(
            some.iter().map(|it| Void { claim: it.claim.clone(), note: Vec::new() }),
        );
        let work = |transaction: Transaction| {
            let voids = &voids;
            async move {
                let each = voids.iter().map(|it| it.run(&transaction));
                futures::future::try_join_all(each).await.map(drop)
            }
        };
        let options = Options { timeout: PATIENCE, ..Options::default() };
        hospital.transact_with(options, work).await.unwrap();
    }
    save(hospital, visit("m1", "Z9", 1, "A", day)).await.unwrap();
    assert_eq!(hold_on(&desk, &second(1)), None);
}

#[test]
fn the_upgrade_finds_an_accounts_late_charges_after_a_reload() {
    let with_pharmacy = |desk: Desk| {
        desk.said("claim contract m7 0120=1500 0250=1000 --from 2026-01-01");
        desk.said("claim accept m0 --as m7");
        desk
    };
    let old = with_pharmacy(Desk::open());
    let sum = |dollars: u32| (format!("SV2*0250**{dollars}*UN*1"), dollars);
    let main = old.bill("x12", stay(1, "A", "1", [1, 3], &[room(2), sum(400)]));
    old.bill("x12", stay(2, "A", "5", [1, 3], &[sum(300)]));
    old.said("claim contract m5 99213=1");
    let claims = exported(&old, &["claim", "status"], "contract/m0/m5");
    let desk = load(with_pharmacy(old.founded_again()), "claims", &claims);
    desk.said("claim upgrade --as m7");
    rejects(&desk, &stay(3, "A", &format!("7 of {main}"), [1, 3], &[room(2), sum(700)]), TWICE);
}

#[test]
fn a_secondary_does_not_follow_another_patients_claim_in_place_of_its_own() {
    let desk = with_second_insurer();
    let others = "claim/r0/bob/m7/m0/1";
    for enrolment in ["bob", "W1001 --as m1"] {
        desk.said(&format!("claim enrol r0 {enrolment}"));
    }
    desk.said(&bill(others, "B", ""));
    desk.said(&format!("claim adjudicate {others} --deny 1=PR-96"));
    desk.said(&bill(&first(1), "A", ""));
    let slip = format!(" --left 1850 --after {others}");
    desk.refuses(&bill("claim/r0/W1001/m7/m1/1", "A", &slip), "another claim still bills");
    desk.said(&bill(&second(1), "A", &slip));
    assert!(is_held(&desk, &second(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expelled_insurers_claim_stays_live_and_freezes_no_other() {
    let roles = ["insurer"; 7].into_iter().chain(["hospital"]).map(String::from).collect();
    let desk = Desk::open_under(&Plan { roles, ..harbor_plan(1, 8) });
    desk.said("claim contract m7 73721=1200 --as m6");
    desk.said("claim accept m6 --as m7");
    desk.said("claim enrol r0 Z9 --as m6");
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let frozen = "claim/r0/Z9/m7/m6/1";
    desk.said(&bill(&first(1), "A", ""));
    pay(&desk, &first(1));
    desk.said(&bill(frozen, "A", &format!(" --left 240 --after {}", first(1))));
    pay(&desk, frozen);
    amend(&desk.cluster, |terms| terms.expelled.push("m6".into())).await;

    let said = desk.said(&format!("claim correct {} 2 {SCAN} --as m7", first(1)));
    assert!(said.contains("has been expelled") && desk.balance() == 24_000, "{said}");
    assert!(is_held(&desk, &first(2)));
    desk.said(&format!("claim void {} --as m7", first(2)));
}

fn visit(payer: &str, patient: &str, id: u64, account: &str, day: &str) -> Submit {
    let claim = ClaimId::from_key(&format!("claim/r0/{patient}/m7/{payer}/{id}").into()).unwrap();
    let line = Line { date: Some(day.into()), ..Line::new("73721", 100) };
    Submit { reference: Some(account.into()), ..Submit::new(claim, vec![line]) }
}

/// Saves them with no scan, and gives how many stored claims' statuses that has read.
async fn claims_read(desk: &Desk, operations: &[impl Operation]) -> usize {
    let work = |transaction: Transaction| async move {
        for operation in operations {
            operation.run(&transaction).await?;
        }
        Ok::<_, ledgerline_harbor::Error>(transaction.reads())
    };
    let client = desk.cluster.client(7).await;
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let reads = client.transact_with(options, work).await.unwrap().value;
    assert_eq!(client.meter().take().scans, 0);
    let is_there = |it: &_| matches!(it, ledgerline_client::Entry::Record { .. });
    reads.iter().filter(|it| it.0.as_str().starts_with("status/") && is_there(&it.1)).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_to_a_new_insurer_reads_only_the_accounts_claims_that_it_collides_with() {
    let desk = with_second_insurer();
    let earlier = |id| visit("m0", "W1001", id, "A", &format!("2026-12-{:02}", 1 + id % 20));
    for some in Vec::from_iter((0..300).map(earlier)).chunks(100) {
        assert_eq!(claims_read(&desk, some).await, 0);
    }
    assert_eq!(claims_read(&desk, &[visit("m1", "Z9", 1, "A", "2026-12-25")]).await, 0);
    assert_eq!(hold_on(&desk, &second(1)), None);
    save(&desk.cluster.client(7).await, visit("m1", "Z9", 2, "A", "2026-12-20")).await.unwrap();
    assert!(is_held(&desk, &second(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interim_bill_reads_only_its_accounts_bills_that_are_near_its_days() {
    let desk = Desk::open();
    let history = Vec::from_iter((1..=9).map(|id| visit("m0", "W1001", id, "B", "2026-03-09")));
    claims_read(&desk, &history).await;
    for day in [1, 4, 7] {
        desk.bill("x12", stay(day, "A", "3", [day, day + 2], &[room(2)]));
    }
    let directory = std::fs::read(desk.folder.path().join("directory")).unwrap();
    let text = stay(9, "A", "3", [9, 11], &[room(2)]);
    let (directory, sent) = (
        serde_json::from_slice(&directory).unwrap(),
        ledgerline_x12::read(text.as_bytes()).unwrap(),
    );
    let bill = x12::File::new(&sent).bills(&directory).next().unwrap().1.unwrap();
    assert_eq!(claims_read(&desk, &[bill]).await, 1);
}

#[test]
fn a_files_claim_waits_for_its_earlier_cancellation_under_another_member_id() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    let (mut patients, mut wrong, mut mended) = (json!({}), String::new(), String::new());
    for at in 0..12 {
        for payer in ["m0", "m1"] {
            desk.said(&format!("claim enrol r0 {payer}-{at} --as {payer}"));
            patients[format!("{payer}|Patient/{at}")] =
                json!({ "region": "r0", "id": format!("{payer}-{at}") });
        }
        let [mut first, second] = ["F", "G"].map(|name| {
            let mut claim = dated(&format!("{name}{at}"), "2027-01-04");
            claim["patient"]["reference"] = format!("Patient/{at}").into();
            claim
        });
        wrong += &first.to_string();
        first["status"] = "cancelled".into();
        mended += &format!("{first}{}", to_second_insurer(second));
    }
    desk.list(json!({ "patients": patients }));
    assert_eq!(desk.submit("fhir", wrong).len(), 12);
    ["adjudicate", "pay"].iter().for_each(|step| drop(desk.said(&format!("claim run {step}"))));
    assert_eq!(desk.submit("fhir", mended).len(), 24);
    ["adjudicate", "pay"]
        .iter()
        .for_each(|step| drop(desk.said(&format!("claim run {step} --as m1"))));
    assert_eq!(desk.balance(), 12 * 120_000);
}
