//! Claims are priced by their days of service.

use std::time::{Duration, SystemTime};

use ledgerline_harbor::Day;
use serde_json::{Value, json};

use super::desk::{Desk, file, resource, scan};

fn claim(patient: &str, id: u8) -> String {
    format!("claim/r0/{patient}/m7/m0/{id}")
}

/// So many days from today.
fn day(days: i64) -> Day {
    let (now, apart) = (SystemTime::now(), Duration::from_secs(days.unsigned_abs() * 86_400));
    Day::of(if days < 0 { now - apart } else { now + apart })
}

fn scans(days: &[&str]) -> String {
    Vec::from_iter(days.iter().map(|day| format!("--line 73721=1200,1,{day}"))).join(" ")
}

/// For each line of a claim that is ruled on now, the dollars that the insurer owes, or else its denial.
fn ruled(desk: &Desk, claim: &str) -> Vec<String> {
    desk.said(&format!("claim adjudicate {claim}"));
    outcomes(desk, claim)
}

fn outcomes(desk: &Desk, claim: &str) -> Vec<String> {
    let outcome = |line: &Value| match line["denial"].as_str() {
        Some(reason) => reason.into(),
        None => (line["insurer_owes_cents"].as_u64().unwrap() / 100).to_string(),
    };
    desk.latest(claim)["lines"].as_array().unwrap().iter().map(outcome).collect()
}

fn billed(desk: &Desk, claim: &str, days: &[&str]) -> Vec<String> {
    desk.said(&format!("claim submit {claim} {} --as m7", scans(days)));
    ruled(desk, claim)
}

/// Checks the days of a plan or a contract. No claim can show those that are still to come.
#[track_caller]
fn check_calendar(desk: &Desk, key: &str, expected: &str) {
    let record = desk.said(&format!("get {key}"));
    assert!(record.contains(expected), "{record}");
}

/// A scan, as a hospital's own software might write it.
fn write_scan(desk: &Desk, claim: &str, fields: &str, day: Option<Day>, document: &str) {
    let bill = "procedures=73721 units=1000 charges=120000 replaces=none revision=0";
    let details = json!({ "reference": null, "lines": [[[], day]] });
    desk.write_claim(claim, &format!("{bill} {fields}\n{details}\n{document}")).unwrap();
}

fn undated(identifier: &str) -> Value {
    let mut claim = resource(identifier, 1200);
    claim["item"][0].as_object_mut().unwrap().remove("servicedDate");
    claim
}

fn agree(desk: &Desk, terms: &str) {
    desk.said(&format!("claim contract m7 {terms}"));
    desk.said("claim accept m0 --as m7");
}

#[test]
fn a_late_bill_has_the_deductible_of_its_day_and_a_reversal_restores_that_one() {
    let (desk, before) = (Desk::open(), &*day(-2).to_string());
    desk.said("claim enrol r0 ada --deductible 200");
    assert_eq!(billed(&desk, &claim("ada", 1), &[before]), ["1000"]);
    desk.said("claim enrol r0 ada --deductible 1000");
    assert_eq!(billed(&desk, &claim("ada", 2), &[before, &day(0).to_string()]), ["1200", "200"]);

    // Terms that are given later, for those same days, do not have what the earlier ones took.
    desk.said(&format!("claim enrol r0 ada --deductible 50 --from {before} --until {before}"));
    for id in [1, 2] {
        desk.said(&format!("claim void {} --as m7", claim("ada", id)));
        desk.said(&format!("claim reverse {}", claim("ada", id)));
    }
    let days = [day(-3), day(-2), day(0)].map(|day| day.to_string());
    assert_eq!(
        billed(&desk, &claim("ada", 3), &days.each_ref().map(|it| &**it)),
        ["1000", "1150", "200"]
    );
}

#[test]
fn a_plan_that_has_ended_still_pays_for_the_days_on_which_it_was_in_force() {
    let desk = Desk::open();
    let days = [day(-9), day(-5), day(0)].map(|day| day.to_string());
    let days = days.each_ref().map(|it| &**it);
    desk.said("claim enrol r0 W1001 --lapsed");
    assert_eq!(billed(&desk, &claim("W1001", 1), &days), ["1200"; 3]);
    desk.said(&format!("claim enrol r0 W1001 --lapsed --until {}", day(-5)));
    assert_eq!(billed(&desk, &claim("W1001", 2), &days), ["1200", "1200", "CO-27"]);
    desk.refuses(
        &format!("claim submit {} {} --as m7", claim("W1001", 6), scans(&days[2..])),
        "lapsed",
    );

    for (id, until, expected) in [(3, -9, ["1200", "CO-27", "CO-27"]), (4, 2, ["1200"; 3])] {
        desk.said(&format!("claim enrol r0 W1001 --lapsed --until {}", day(until)));
        assert_eq!(billed(&desk, &claim("W1001", id), &days), expected);
    }
    desk.said(&format!("claim submit {} --line 73721=1200 --as m7", claim("W1001", 5)));
    assert_eq!(ruled(&desk, &claim("W1001", 5)), ["1200"], "today is before its end");
}

#[test]
fn days_outside_an_enrolment_are_denied() {
    let desk = Desk::open();
    desk.said("claim enrol r0 ada --from 2025-01-01 --until 2025-12-31");
    let days = ["2015-06-01", "2024-12-31", "2025-01-01", "2025-12-31", "2026-01-01", "2026-06-01"];
    assert_eq!(
        billed(&desk, &claim("ada", 1), &days),
        ["CO-26", "CO-26", "1200", "1200", "CO-27", "CO-27"]
    );
    desk.refuses("claim enrol r0 ada --from 2026-01-02 --until 2026-01-01", "after its last day");

    // An earlier enrolment that had no end does not come back after one that has.
    desk.said("claim enrol r0 W1001 --until 2990-12-31");
    check_calendar(&desk, "coverage/r0/W1001/m0", ",29901231 places=");
    // Nor does one whose days that one had taken.
    for days in ["--from 2020-01-01 --until 2990-12-31", "--from 2021-01-01", "--until 2990-01-31"]
    {
        desk.said(&format!("claim enrol r0 bob {days}"));
    }
    check_calendar(&desk, "coverage/r0/bob/m0", ",29900131 places=");

    desk.said("claim enrol r0 W1001 --lapsed --until 2020-12-31");
    let stay = scan("A", 1, "", 1200).replace("D8*20270104", "RD8*20201230-20210102");
    assert_eq!(ruled(&desk, &desk.bill("x12", file("B1", &[&stay]))), ["CO-239"]);
    let range = ["DTM*150*20201230~", "DTM*151*20210102~"].map(String::from);
    assert!(desk.remitted("DTM").windows(2).any(|it| it == range));
    for (days, expected) in [(2, "1200"), (3, "CO-239")] {
        let stay = scan(&format!("D{days}"), 1, "", 1200).replace("UN*1", &format!("DA*{days}"));
        let x12 = desk.bill("x12", file("B2", &[&stay.replace("20270104", "20201230")]));
        let mut stay = resource(&format!("F{days}"), 1200);
        stay["item"][0]["servicedDate"] = "2020-12-30".into();
        stay["item"][0]["quantity"] = json!({ "value": days, "unit": "days" });
        assert_eq!([ruled(&desk, &x12), ruled(&desk, &desk.bill("fhir", stay))], [[expected]; 2]);
    }
    // A room's days may be dated at the discharge.
    let mut stay = resource("E", 1200);
    stay["billablePeriod"] = json!({ "start": "2020-12-28", "end": "2020-12-31" });
    stay["item"][0]["servicedDate"] = "2020-12-31".into();
    stay["item"][0]["modifier"] = json!([{ "coding": [{ "code": "76" }] }]);
    stay["item"][0]["quantity"] = json!({ "value": 3, "unit": "days" });
    assert_eq!(ruled(&desk, &desk.bill("fhir", stay)), ["1200"]);
}

#[test]
fn a_service_is_priced_by_the_offer_of_its_day() {
    let (desk, before) = (Desk::open(), &*day(-2).to_string());
    agree(&desk, "73721=900");
    assert_eq!(billed(&desk, &claim("W1001", 1), &[before]), ["1200"]);
    desk.said(&format!("claim submit {} --line 73721=1200 --as m7", claim("W1001", 2)));
    assert_eq!(ruled(&desk, &claim("W1001", 2)), ["900"]);

    // An offer counts only once it is accepted.
    desk.said("claim contract m7 73721=1100 --from 2015-01-01");
    assert_eq!(billed(&desk, &claim("W1001", 3), &[before]), ["1200"]);
    agree(&desk, "73721=700 --from 2020-02-01 --until 2020-02-29");
    let days = ["2020-01-31", "2020-02-29", "2020-03-01"];
    let paid =
        days.iter().zip(10..).flat_map(|(day, id)| billed(&desk, &claim("W1001", id), &[day]));
    assert_eq!(Vec::from_iter(paid), ["1200", "700", "1200"]);
    let submit = |days| format!("claim submit {} {} --as m7", claim("W1001", 20), scans(days));
    desk.refuses(&submit(&["2020-03-01", "2020-01-05"]), "in force from 2020-02-01");

    let mut stay = undated("A");
    stay["billablePeriod"] = json!({ "start": "2020-01-30", "end": "2020-02-02" });
    assert_eq!(desk.submit("fhir", stay), [Value::Null; 0]);
    let stay = scan("A", 1, "", 1200).replace("D8*20270104", "RD8*20200130-20200202");
    let results = desk.submit("x12", file("B1", &[&stay]));
    assert!(results[0]["reason"].to_string().contains("from 2020-02-01"), "{results:?}");

    agree(&desk, "73721=500 --from 2990-01-01 --until 2990-12-31");
    check_calendar(&desk, "contract/m0/m7", ",29891231,29901231 offers=1,4,1,2,5 ");
}

#[test]
fn no_day_before_the_first_offer_is_billed() {
    let desk = Desk::beside(crate::common::TestCluster::start(&crate::exchange::harbor_plan(1, 8)));
    agree(&desk, "73721=900 --from 2021-01-01");
    desk.said("claim enrol r0 W1001");
    let early = format!("claim submit {} {} --as m7", claim("W1001", 1), scans(&["2020-12-31"]));
    desk.refuses(&early, "no offer in force on 2020-12-31");
}

#[test]
fn an_offer_that_a_temporary_one_has_ended_does_not_come_back_before_a_future_one() {
    let desk = Desk::open();
    agree(&desk, "73721=900 --from 2991-01-01");
    agree(&desk, "73721=500 --from 2990-01-01 --until 2990-01-31");
    let calendar = "starts=0,29900101,29910101 ends=29891231,29900131,99991231 offers=1,3,2";
    check_calendar(&desk, "contract/m0/m7", calendar);
}

#[test]
fn a_typed_correction_keeps_the_dates_and_the_reference_that_it_does_not_restate() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --deductible 1000 --from 2021-01-01");
    let (first, lines) =
        (claim("W1001", 1), "--line 73721:LT=1850,1,2020-12-30 --line 99213=180,1,2020-12-29");
    desk.said(&format!("claim submit {first} {lines} --reference A-1 --as m7"));
    desk.said(&format!("claim correct {first} 2 --line 99213=180 --line 73721:RT=1850 --as m7"));
    assert_eq!(ruled(&desk, &claim("W1001", 2)), ["150", "1200"]);
    let latest = desk.latest(&first);
    assert_eq!([0, 1].map(|it| &latest["lines"][it]["date"]), ["2020-12-29", "2020-12-30"]);
    assert_eq!(latest["reference"], "A-1");
}

#[test]
fn a_correction_is_priced_by_the_offer_of_its_own_days() {
    let desk = Desk::open();
    agree(&desk, "73721=900 --from 2021-01-01");
    assert_eq!(billed(&desk, &claim("W1001", 1), &["2020-12-31"]), ["1200"]);
    let correct = |id: u8, day: &str| {
        desk.said(&format!(
            "claim correct {} {id} {} --as m7",
            claim("W1001", id - 1),
            scans(&[day])
        ));
        ruled(&desk, &claim("W1001", id))
    };
    assert_eq!([correct(2, "2021-01-01"), correct(3, "2020-12-30")], [["900"], ["1200"]]);
    agree(&desk, "73721=1000 --from 2020-12-01 --until 2020-12-31");
    assert_eq!(correct(4, "2020-12-30"), ["1000"]);
    // A late bill for an earlier day is no way to that day's fees for today.
    agree(&desk, "73721=700");
    assert_eq!([correct(5, "2021-01-01"), correct(6, &day(0).to_string())], [["900"], ["700"]]);
}

#[test]
fn a_hospital_can_name_no_offer_but_that_of_the_days_which_its_claim_has() {
    let desk = Desk::open();
    agree(&desk, "73721=900 --from 2021-01-01");
    desk.said("claim contract m7 73721=5000 --from 2015-01-01");
    let write = |id, fields: &str, day: &str| {
        let details =
            json!({ "reference": null, "lines": [[[], Some(day).filter(|it| !it.is_empty())]] });
        let bill =
            format!("procedures=73721 units=1000 charges=120000 replaces=none revision=0 {fields}");
        desk.write_claim(&claim("W1001", id), &format!("{bill}\n{details}\n"))
    };
    for fields in [
        "offer=1",
        "offer=1 first_day=20201231 last_day=20210101",
        "offer=1 first_day=20210101 last_day=20201231",
        "offer=1 first_day=20201231",
        "offer=2 first_day=20201231 last_day=20210101",
        "offer=3 first_day=20201231 last_day=20201231",
    ] {
        assert!(write(1, fields, "").is_err_and(|it| it.contains("denied by a rule")), "{fields}");
    }
    let old = "offer=1 first_day=20201231 last_day=20201231";
    for (id, fields, day) in [(1, old, "2021-01-01"), (2, old, ""), (3, "offer=2", "2020-12-31")] {
        write(id, fields, day).unwrap();
        desk.refuses(&format!("claim adjudicate {}", claim("W1001", id)), "names no offer");
        desk.said(&format!("claim deny {} CO-16", claim("W1001", id)));
    }
    write(4, old, "2020-12-31").unwrap();
    assert_eq!(ruled(&desk, &claim("W1001", 4)), ["1200"]);

    let mut command = desk.command("put contract/m0/m7 --as m7");
    let moved =
        "offered=3 agreed=2 fees=73721:90000 starts=0,20300101 ends=20291231,99991231 offers=1,2";
    let output = command.arg(moved).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("the calendar is the one"),
        "{output:?}"
    );
}

#[test]
fn a_correction_is_no_way_to_an_offer_that_its_claim_could_not_name() {
    let desk = Desk::open();
    let correct = |id: u8, fields: &str, line: Value| {
        let (old, new) = (claim("W1001", id - 1), claim("W1001", id));
        let key = |claim: &str, table| claim.replacen("claim", table, 1);
        let bill =
            format!("procedures=73721 charges=1200000 replaces={} revision=1 {fields}", id - 1);
        let mut cheat = desk.command("txn --as m7");
        let bill = format!("{bill}\n{}\n", json!({ "reference": null, "lines": [[[], line]] }));
        cheat.args(["create", &new, &bill, "create", &key(&new, "status"), "stage=submitted"]);
        cheat.args(["create", &key(&old, "void"), &format!("returned=0 replaced_by={id}")]);
        let output = cheat.args(["put", &key(&old, "status"), "stage=voided"]).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    let on = |day: Day| format!("first_day={0} last_day={0}", day.to_string().replace('-', ""));
    for id in [1, 3] {
        desk.said(&format!("claim submit {} --line 73721=1200 --as m7", claim("W1001", id)));
    }
    agree(&desk, "73721=900");
    agree(&desk, "73721=1200 --from 2019-01-01 --until 2019-12-31");
    let (today, later) = (on(day(0)), on(day(9)));
    for (fields, why) in [
        ("units=1000 offer=1".into(), "under the contract in force"),
        (format!("units=1000 offer=1 {today}"), "under the contract in force"),
        (format!("units=10000 offer=1 in_force=3 {today}"), "states no start"),
        (
            format!("units=1000 offer=1 in_force=3 {}", on("2019-06-01".parse().unwrap())),
            "states no start",
        ),
        (format!("units=10000 offer=1 in_force=2 {today}"), "since been cut"),
    ] {
        assert!(correct(2, &fields, Value::Null).contains(why), "{fields}");
    }
    // The replicas cannot see these: a line of today under other days, and a day after the claim was billed.
    assert_eq!(correct(2, &format!("units=1000 offer=1 {}", on(day(-9))), Value::Null), "");
    assert_eq!(correct(4, &format!("units=1000 offer=1 in_force=2 {later}"), json!(day(9))), "");
    for id in [2, 4] {
        desk.refuses(&format!("claim adjudicate {}", claim("W1001", id)), "names no offer");
    }
}

#[test]
fn a_hospital_accepts_no_calendar_but_the_one_that_follows_from_an_offers_days() {
    let desk = Desk::open();
    let fees = "fees=00142:6000,0120:150000,73721:120000,99213:15000";
    let offers = [
        "from=20280101 starts=20280101 ends=99991231 offers=2",
        "from=20280101",
        "starts=0 ends=99991231 offers=1",
    ];
    for (offer, number) in offers.into_iter().zip(2..) {
        let (key, offer) = (format!("offer/m0/m7/{number}"), format!("{offer} {fees}"));
        let contract = format!("offered={number} agreed=1 {fees}");
        let mut command = desk.command("txn");
        assert!(
            command
                .args(["create", &key, &offer, "put", "contract/m0/m7", &contract])
                .status()
                .unwrap()
                .success()
        );
        desk.refuses("claim accept m0 --as m7", "did not follow its format");
    }
}

#[test]
fn a_document_whose_date_is_no_day_is_not_priced_as_if_it_had_none() {
    let (desk, mut document) = (Desk::open(), resource("A", 1200));
    document["item"][0]["servicedDate"] = "2015-06".into();
    write_scan(&desk, &claim("W1001", 1), "offer=1 place=1", None, &document.to_string());
    desk.refuses(&format!("claim adjudicate {}", claim("W1001", 1)), "needs dates");
}

#[test]
fn a_charge_that_the_hospital_marks_as_not_covered_is_not_paid() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let stay = "CLM*A*2500***11:A:1**A*Y*Y~DTP*434*RD8*20270102-20270104~\
        LX*1~SV2*0120**1600*DA*1**600~LX*2~SV2*0120**900*DA*1**900";
    let claim = desk.bill("x12", file("B1", &[stay]).replace("005010X222A1", "005010X223A2"));
    assert_eq!(ruled(&desk, &claim), ["800", "CO-96"]);
    desk.said(&format!("claim pay {claim}"));
    assert_eq!(desk.remitted("CAS"), ["CAS*CO*96*600~", "CAS*PR*2*200~", "CAS*CO*96*900~"]);
}

#[test]
fn a_date_that_is_no_day_does_not_pass_for_today() {
    let (desk, claim) = (Desk::open(), "claim/r0/W1001/m7/m0/1");
    let record = "procedures=73721 units=1000 charges=10000 offer=1 replaces=none revision=0 place=1\n\
        {\"reference\":null,\"lines\":[[[],\"12/31/2026\"]]}\n";
    desk.write_claim(claim, record).unwrap();
    desk.refuses(&format!("claim adjudicate {claim}"), "line 1 needs a date");
}

#[test]
fn care_in_the_future_is_refused_in_every_form_and_denied_if_it_is_written_anyway() {
    let (desk, first) = (Desk::open(), claim("W1001", 1));
    let (soon, future) = (day(2).to_string(), "which is in the future");
    desk.refuses(&format!("claim submit {first} {} --as m7", scans(&[&soon])), future);
    desk.refuses(&format!("claim submit {first} --line 0120=4500,3 --as m7"), future);
    let until = format!("RD8*20270104-{}", soon.replace('-', ""));
    let results =
        desk.submit("x12", file("B1", &[&scan("A", 1, "", 1200).replace("D8*20270104", &until)]));
    assert!(results[0]["reason"].to_string().contains(future), "{results:?}");
    let mut document = resource("B", 1200);
    document["item"][0]["servicedDate"] = soon.as_str().into();
    assert!(desk.gateway("m7").post("/fhir/Claim", &document).to_string().contains(future));

    // It is today somewhere.
    let east = Day::of(SystemTime::now() + Duration::from_secs(13 * 3_600)).to_string();
    assert_eq!(billed(&desk, &first, &[&east]), ["1200"]);
    desk.refuses(&format!("claim correct {first} 2 {} --as m7", scans(&[&soon])), future);

    write_scan(&desk, &claim("W1001", 3), "offer=1", Some(day(2)), "");
    write_scan(&desk, &claim("W1001", 4), "offer=1", Some(day(-1)), &document.to_string());
    assert_eq!([3, 4].map(|id| ruled(&desk, &claim("W1001", id))), [["CO-110"]; 2]);
}

#[tokio::test]
async fn an_earlier_releases_approval_of_future_care_is_not_paid_and_gets_its_key() {
    let mut plan = crate::exchange::harbor_plan(1, 8);
    let tables = plan.tables.clone();
    plan.tables.truncate(tables.iter().position(|it| it.name() == "service").unwrap());
    let desk = Desk::open_under(&plan);
    let [future, past] = [(1, 9), (2, -9)].map(|(id, days)| {
        let claim = claim("W1001", id);
        write_scan(&desk, &claim, "offer=1", Some(day(days)), "");
        let [response, status] = ["response", "status"].map(|it| claim.replacen("claim", it, 1));
        let ruling = "ruling=approved insurer_owes=120000 patient_owes=0 benefits=120000 deductibles=0 \
                      coinsurances=0 adjustments=0 groups=ok reasons=-";
        let writes = ["create", &response, ruling, "put", &status, "stage=approved"];
        crate::common::tools::succeed(desk.command("txn").args(writes));
        claim
    });
    crate::common::changes::amend(&desk.cluster, |terms| terms.tables = tables.clone()).await;
    desk.refuses(&format!("claim pay {future}"), "which is in the future");
    desk.said(&format!("claim pay {past}"));

    // A copy of either is then found by its key.
    let keys = || desk.said("scan service/r0/W1001/m0/ --json").lines().count();
    assert_eq!(keys(), 0);
    desk.said("claim upgrade");
    assert_eq!(keys(), 2);
}

#[test]
fn a_typed_line_with_no_day_is_dated_today_and_any_other_is_refused() {
    let (desk, first, before) = (Desk::open(), claim("W1001", 1), day(0));
    let lines = "--line 73721=1200 --line 99213=150,1,2020-12-30";
    assert!(desk.said(&format!("claim submit {first} {lines} --as m7")).contains("dated today"));
    let given = &desk.latest(&first)["lines"][0]["date"];
    assert!([json!(before), json!(day(0))].contains(given), "{given}");

    // No one day is there for its correction to keep.
    let needs = "line 1 needs its day of service";
    desk.refuses(&format!("claim correct {first} 2 --line 00142=60 --as m7"), needs);
    let bare = file("B1", &[&scan("A", 1, "", 1200)]).replace("DTP*472", "DTP*471");
    assert!(desk.submit("x12", bare)[0]["reason"].to_string().contains(needs));
    assert!(desk.gateway("m7").post("/fhir/Claim", &undated("B")).to_string().contains(needs));
    let typed = format!("--line 73721=1200 --document {}", undated("C"));
    desk.refuses(&format!("claim submit {} {typed} --as m7", claim("W1001", 3)), needs);
}

#[test]
fn a_stored_line_with_no_day_is_of_its_submission_and_is_held_only_if_its_day_matters() {
    let (desk, key) = (Desk::open(), |id| claim("W1001", id));
    write_scan(&desk, &key(1), "offer=1", None, &undated("A").to_string());
    assert_eq!(ruled(&desk, &key(1)), ["1200"]);

    desk.said("claim enrol r0 W1001 --coinsurance 50 --from 2021-01-01");
    desk.said(&format!("claim correct {} 2 --line 73721:LT=1200 --as m7", key(1)));
    desk.refuses(&format!("claim adjudicate {}", key(2)), "may be of another day");
    desk.said(&format!("claim adjudicate {} --accept-doubts", key(2)));
    assert_eq!(outcomes(&desk, &key(2)), ["600"]);
    desk.said(&format!("claim correct {} 3 {} --as m7", key(2), scans(&["2020-12-31"])));
    assert_eq!(ruled(&desk, &key(3)), ["1200"]);

    // One that was typed has always meant that day.
    write_scan(&desk, &key(4), "offer=1", None, "");
    assert_eq!(ruled(&desk, &key(4)), ["600"]);
    desk.said(&format!("claim correct {} 5 --line 73721=1000 --as m7", key(4)));
    assert_eq!(ruled(&desk, &key(5)), ["500"]);
}

#[test]
fn a_rooms_units_are_days_however_it_is_billed() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --lapsed --until 2020-12-31");
    for (days, expected) in [(2, "3000"), (3, "CO-239")] {
        let typed = claim("W1001", days);
        desk.said(&format!("claim submit {typed} --line 0120=6000.00,{days},2020-12-30 --as m7"));
        let mut stay = resource(&format!("R{days}"), 6000);
        stay["item"][0]["productOrService"] = json!({ "coding": [{ "system": "https://www.nubc.org/CodeSystem/RevenueCodes", "code": "0120" }] });
        stay["item"][0]["servicedDate"] = "2020-12-30".into();
        stay["item"][0]["quantity"] = json!({ "value": days });
        let stay = desk.bill("fhir", stay);
        assert_eq!([ruled(&desk, &typed), ruled(&desk, &stay)], [[expected]; 2]);
        // The next Claim has the same nights.
        desk.said(&format!("claim void {stay} --as m7"));
    }
    let anaesthesia = claim("W1001", 9);
    desk.said(&format!("claim submit {anaesthesia} --line 00142=600.00,5,2020-12-30 --as m7"));
    assert_eq!(ruled(&desk, &anaesthesia), ["300"]);
}
