//! A plan's place, and what the plan before has left, as the replicas and the insurer hold a claim to them.

use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, resource, scan};
use super::remittances::checked_total;

const SECOND: &str = "claim/r0/W1001/m7/m0/2";
const BILL: &str = "procedures=73721 units=1000 charges=185000 offer=1 replaces=none revision=0";

/// A scan of $1,850, of which the first plan has paid $800 and left $200.
fn secondary(batch: &str, account: &str, frequency: u8) -> String {
    let claim =
        scan(account, frequency, "", 1850).replace("~LX", "~SBR*P*18*******CI~AMT*D*800~LX");
    let claim = claim + "~SVD*99999*800*HC:73721**1~CAS*CO*45*850~CAS*PR*2*200";
    file(batch, &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G")
}

#[test]
fn the_replicas_let_no_ruling_share_out_more_than_is_left() {
    let desk = Desk::open();
    for fields in
        ["place=2", "left=100", "place=1 left=100", "place=2 left=185001", "place=2 left=1,1"]
    {
        let refused = desk.write_claim(CLAIM, &format!("{BILL} {fields}")).unwrap_err();
        assert!(refused.contains("says what is left of each line"), "{fields}: {refused}");
    }
    desk.said(&format!(
        "claim submit {CLAIM} --line 73721=1850 --after outside --left 200 --as m7"
    ));
    let rule = |benefit: u32, share: u32| {
        let ruling = format!(
            "ruling=approved insurer_owes={benefit} patient_owes={share} benefits={benefit} deductibles=0 \
             coinsurances={share} adjustments={} groups=ok reasons=-",
            120_000 - benefit - share
        );
        let [response, status] = ["response", "status"].map(|it| CLAIM.replacen("claim", it, 1));
        let writes = ["create", &response, &ruling, "put", &status, "stage=approved"];
        String::from_utf8(desk.command("txn").args(writes).output().unwrap().stderr).unwrap()
    };
    for (benefit, share) in [(20_001, 0), (0, 20_001), (20_000, 1)] {
        assert!(rule(benefit, share).contains("no more is owed than the plan before has left"));
    }
    assert_eq!(rule(15_000, 5_000), "");
}

#[test]
fn no_claim_or_correction_can_leave_out_a_plan_that_the_insurer_says_is_earlier() {
    let desk = Desk::open();
    desk.said(&format!("claim submit {CLAIM} --line 73721=1850,1,2026-06-01 --as m7"));
    desk.said("claim enrol r0 W1001 --place 2 --from 2026-01-01");
    desk.said(&format!("claim adjudicate {CLAIM}"));
    assert_eq!(desk.latest(CLAIM)["lines"][0]["denial"], "CO-22");

    let primary = desk.submit("x12", file("B1", &[&scan("A", 1, "", 1850)]));
    assert!(primary[0]["reason"].to_string().contains("has given the plan place 2"), "{primary:?}");
    desk.refuses(&format!("claim submit {SECOND} --line 73721=1850 --as m7"), "must say what");
    for fields in ["", " place=1", " place=3 left=1", " first_day=20251231 last_day=20260101"] {
        let refused = desk.write_claim(SECOND, &format!("{BILL}{fields}")).unwrap_err();
        assert!(refused.contains("the insurer says which place"), "{fields}: {refused}");
    }
    // It was the patient's only plan then.
    desk.said(&format!("claim submit {SECOND} --line 73721=1850,1,2025-12-31 --as m7"));
    desk.settle(SECOND);
    desk.settle(&desk.bill("x12", secondary("B2", "B", 1)));
    assert_eq!(desk.balance(), 140_000);
}

#[test]
fn a_correction_keeps_its_claims_place_whatever_the_hospital_runs() {
    let desk = Desk::open();
    let claim = desk.bill("x12", secondary("B1", "A", 1));
    let silent = desk
        .submit("x12", file("B2", &[&scan("A", 7, "", 1850)]).replace("SBR*P*18*G", "SBR*U*18*G"));
    assert_eq!(silent[0]["result"], "rejected");
    desk.refuses(&format!("claim correct {claim} 1 --line 73721=1850 --as m7"), "must say what");

    let stored = desk.said(&format!("claim disclose {claim}"));
    let number = stored.split(['/', ' ']).nth(5).unwrap();
    let bill = BILL.replace("replaces=none revision=0", &format!("replaces={number} revision=1"));
    let [void, voided, status] = [("void", &*claim), ("status", &claim), ("status", CLAIM)]
        .map(|(table, key)| key.replacen("claim", table, 1));
    let mut cheat = desk.command("txn --as m7");
    cheat.args(["create", CLAIM, &bill, "create", &status, "stage=submitted"]);
    cheat.args(["create", &void, "returned=0 replaced_by=1", "put", &voided, "stage=voided"]);
    let refused = String::from_utf8(cheat.output().unwrap().stderr).unwrap();
    assert!(refused.contains("a correction keeps its claim's place"), "{refused}");

    desk.said(&format!(
        "claim correct {claim} 1 --line 73721=1850 --after outside --left 150 --as m7"
    ));
    desk.settle(CLAIM);
    assert_eq!(desk.balance(), 15_000);
}

/// Corrects a claim that states no place to a secondary one, and gives any error.
fn move_to_second_place(desk: &Desk, document: &str) -> String {
    desk.write_claim(CLAIM, &format!("{BILL}{document}")).unwrap();
    let key = |table, id| format!("{table}/r0/W1001/m7/m0/{id}");
    let bill =
        BILL.replace("replaces=none revision=0", "replaces=1 revision=1") + " place=2 left=1";
    let mut cheat = desk.command("txn --as m7");
    cheat.args(["create", &key("claim", 2), &bill, "create", &key("status", 2), "stage=submitted"]);
    cheat.args([
        "create",
        &key("void", 1),
        "returned=0 replaced_by=2",
        "put",
        &key("status", 1),
        "stage=voided",
    ]);
    String::from_utf8(cheat.output().unwrap().stderr).unwrap()
}

#[test]
fn a_claim_that_states_no_place_keeps_the_first() {
    let refused = move_to_second_place(&Desk::open(), "");
    assert!(refused.contains("a correction keeps its claim's place"), "{refused}");
}

#[test]
fn without_pseudonyms_the_insurer_holds_a_claim_to_the_place_in_its_first_document() {
    let tables = crate::exchange::fewest_tables();
    let desk = Desk::open_under(&ledgerline_cluster::Plan { tables, ..Default::default() });
    let document = "\n\nNM1*85*2*H*****XX*1234567893~SBR*P~NM1*IL*1*LOVELL*ADA****MI*W1001~\
        NM1*PR*2*P*****PI*60054~CLM*A*1850***11:B:1~LX*1~SV1*HC:73721*1850*UN*1~";
    assert_eq!(move_to_second_place(&desk, document), "");
    desk.refuses("claim adjudicate claim/r0/W1001/m7/m0/2", "than the claim that it corrects");
}

#[test]
fn the_insurer_checks_what_a_claim_states_against_its_document() {
    let desk = Desk::open();
    let document = "NM1*85*2*H*****XX*1234567893~SBR*S~NM1*IL*1*LOVELL*ADA****MI*W1001~NM1*PR*2*P*****PI*60054~\
        CLM*A*1850***11:B:1~SBR*P~CAS*CO*45*850~CAS*PR*2*200~AMT*D*800~LX*1~SV1*HC:73721*1850*UN*1~";
    let paid = |(fields, id): (&str, u8)| {
        let (claim, before) = (format!("claim/r0/W1001/m7/m0/{id}"), desk.balance());
        desk.write_claim(&claim, &format!("{BILL}{fields}\n\n{document}")).unwrap();
        desk.settle(&claim);
        desk.balance() - before
    };
    let all = [" place=2 left=20001", " place=1", " place=3 left=1", " place=2 left=20000", ""];
    assert_eq!(Vec::from_iter(all.into_iter().zip(1..).map(paid)), [0, 0, 0, 20_000, 20_000]);
}

#[test]
fn a_secondary_plan_pays_what_it_would_alone_and_its_835_closes_the_account() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --deductible 1100 --coinsurance 20 --from 2020-01-01");
    let [first, second, third] = ["A", "B", "C"].map(|it| desk.bill("x12", secondary(it, it, 1)));
    desk.settle(&first);
    desk.settle(&second);
    desk.said(&format!("claim deny {third} PR-204"));
    let prior = "CAS*OA*23*1650~";
    assert_eq!(desk.remitted("CAS"), [prior, "CAS*PR*1*120~", prior, prior, "CAS*PR*204*200~"]);
    assert_eq!(checked_total(&desk), 8_000 + 20_000);

    desk.said(&format!("claim void {first} --as m7"));
    assert!(desk.said(&format!("claim reverse {first}")).contains("$1100.00"));
}

/// The first plan gives only a deductible for the whole stay. This one has no fee for the first line, and takes
/// its own deductible off the second.
#[test]
fn what_is_left_of_a_whole_claim_is_paid_from_whichever_lines_have_a_benefit() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --deductible 150 --from 2020-01-01");
    let claim = "CLM*A*2500***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~CAS*CO*45*500~CAS*PR*1*1000~AMT*D*1000~\
        LX*1~SV1*HC:J1100*500*UN*1***1~LX*2~SV1*HC:99213*150*UN*1***1~LX*3~SV1*HC:73721*1850*UN*1***1";
    desk.settle(&desk.bill("x12", file("B1", &[claim]).replace("SBR*P*18*G", "SBR*S*18*G")));
    assert_eq!(desk.balance(), 100_000);
}

#[test]
fn what_is_left_of_a_whole_stay_goes_to_the_days_that_the_plan_covers() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W2 --from 2027-01-01");
    let claim = "CLM*A*3000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~CAS*PR*1*1000~AMT*D*2000~\
        LX*1~SV1*HC:0120*1500*UN*1***1~DTP*472*D8*20261231~LX*2~SV1*HC:73721*1500*UN*1***1~DTP*472*D8*20270101";
    let text = file("B1", &[claim]).replace("SBR*P*18*G", "SBR*S*18*G").replace("W1001", "W2");
    desk.settle(&desk.bill("x12", text));
    assert_eq!(desk.balance(), 100_000);
}

#[test]
fn a_room_is_paid_if_the_plan_covers_all_but_the_day_of_discharge() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W2 --until 2026-12-31");
    let denials = [("A", "20270101", 2), ("B", "20270101", 3), ("C", "20270102", 3)].map(|it| {
        let (name, last, days) = it;
        let claim = format!(
            "CLM*{name}*1500***11:A:1**A*Y*Y~DTP*434*RD8*20261230-{last}~LX*1~SV2*0120**1500*DA*{days}"
        );
        let text = file(name, &[&claim]).replace("X222A1", "X223A2").replace("W1001", "W2");
        let claim = desk.bill("x12", text);
        desk.said(&format!("claim adjudicate {claim}"));
        desk.latest(&claim)["lines"][0]["denial"].clone()
    });
    assert_eq!(denials, [Value::Null, json!("CO-239"), json!("CO-239")]);
}

#[test]
fn a_stay_has_the_days_that_all_its_rooms_count_in_whatever_units() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W2 --until 2026-12-31");
    let (room, scan) = ("0120**100*UN*1", "0610*HC:73721*100*UN*1");
    let (two, on) = ("0120**100*DA*2", |line, day| format!("{line}~DTP*472*D8*{day}"));
    let (admitted, left) = (20261230, 20270101);
    for (name, end, [one, other], denials) in [
        ("A", left, [two, scan], [None, None]),
        ("B", left, [room, room], [None, None]),
        ("C", left, [two, &on(scan, left)], [None, Some("CO-27")]),
        ("D", left, [&on(room, admitted), two], [None, Some("CO-239")]),
        ("E", 20270102, [&on("0120**100*UN*3", admitted), scan], [Some("CO-239"); 2]),
        ("F", 20270103, [&on(two, admitted), &on(two, admitted)], [Some("CO-239"); 2]),
        ("G", left, [&on(two, left), scan], [None, None]),
    ] {
        let claim = format!(
            "CLM*{name}*200***11:A:1**A*Y*Y~DTP*434*RD8*{admitted}-{end}~LX*1~SV2*{one}~LX*2~SV2*{other}"
        );
        let text = file(name, &[&claim]).replace("X222A1", "X223A2").replace("W1001", "W2");
        let claim = desk.bill("x12", text);
        desk.said(&format!("claim adjudicate {claim}"));
        let lines = &desk.latest(&claim)["lines"];
        assert_eq!([0, 1].map(|at| lines[at]["denial"].as_str()), denials, "{name}");
    }
}

#[test]
fn two_policies_with_one_insurer_may_share_a_patient_control_number() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W2");
    let first = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1850)]));
    desk.said(&format!("claim deny {first} PR-96"));
    let second = |batch, frequency| {
        let first_plan = format!(
            "~SBR*P~CAS*PR*96*1850~AMT*D*0~NM1*IL*1*A*B****MI*W1001~NM1*PR*2*PLAN*****PI*60054~REF*F8*{}~LX",
            first.rsplit('/').next().unwrap()
        );
        let text = file(batch, &[&scan("A", frequency, "", 1850).replace("~LX", &first_plan)]);
        text.replace("SBR*P*18*G", "SBR*S*18*G").replacen("MI*W1001", "MI*W2", 1)
    };
    let results = [("B2", 1), ("B2", 1), ("B3", 7), ("B4", 8)].map(|(batch, frequency)| {
        desk.submit("x12", second(batch, frequency))[0]["result"].clone()
    });
    assert_eq!(results, ["submitted", "repeated", "corrected", "voided"]);
    assert_eq!(desk.latest(&first)["stage"], "denied");
}

/// Two scans, of which the first plan has left a deductible of $400 in all.
fn two_scans(batch: &str) -> String {
    let claim = format!(
        "CLM*{batch}*3700***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~CAS*CO*45*1700~CAS*PR*1*400~AMT*D*1600~\
         LX*1~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20270102~LX*2~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20261230"
    );
    file(batch, &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G")
}

#[test]
fn no_denial_loses_a_share_of_the_whole_claim() {
    let desk = Desk::open();
    let [first, second, third] = ["A", "B", "C"].map(|it| desk.bill("x12", two_scans(it)));
    let owed = |claim: &str, denial: &str| {
        desk.said(&format!("claim adjudicate {claim}{denial}"));
        desk.said(&format!("claim pay {claim}"));
        [0, 1].map(|line| desk.latest(claim)["lines"][line]["insurer_owes_cents"].clone())
    };
    assert_eq!(owed(&first, " --deny 1=CO-50"), [0, 40_000]);
    assert_eq!(owed(&second, " --deny 2=CO-50"), [40_000, 0]);
    desk.said("claim enrol r0 W1001 --lapsed --until 2026-12-31");
    assert_eq!(owed(&third, ""), [0, 40_000]);
    assert_eq!(desk.latest(&third)["left_in_all_cents"], 40_000);
    let (all, rest) = ("CAS*OA*23*1850~", "CAS*OA*23*1450~");
    assert_eq!(desk.remitted("CAS*OA"), [all, rest, rest, all, all, rest]);
    assert_eq!(checked_total(&desk), 120_000);
}

#[test]
fn what_lines_share_is_counted_once_by_the_replicas_and_by_the_insurer() {
    let desk = Desk::open();
    let bill = "procedures=73721,73721 units=1000,1000 charges=185000,185000 offer=1 replaces=none revision=0 \
        place=2 left=40000,40000";
    let document = "NM1*85*2*H*****XX*1234567893~SBR*S~NM1*IL*1*LOVELL*ADA****MI*W1001~NM1*PR*2*P*****PI*60054~\
        CLM*A*3700***11:B:1~SBR*P~AMT*D*1600~AMT*EAF*400~LX*1~SV1*HC:73721*1850*UN*1~LX*2~SV1*HC:73721*1850*UN*1~";
    for (claim, in_all) in [(SECOND, ""), (CLAIM, " left_in_all=40001")] {
        desk.write_claim(claim, &format!("{bill}{in_all}\n\n{document}")).unwrap();
        desk.refuses(&format!("claim adjudicate {claim}"), "it leaves less");
    }
    let rule = |share: u32| {
        let ruling = format!(
            "ruling=approved insurer_owes=40000 patient_owes={share} benefits=40000,0 deductibles=0,0 \
             coinsurances=0,{share} adjustments=80000,{} groups=ok,ok reasons=-,-",
            120_000 - share
        );
        let [response, status] = ["response", "status"].map(|it| CLAIM.replacen("claim", it, 1));
        let writes = ["create", &response, &ruling, "put", &status, "stage=approved"];
        String::from_utf8(desk.command("txn").args(writes).output().unwrap().stderr).unwrap()
    };
    assert!(rule(2).contains("no more is owed in all"));
    assert_eq!(rule(1), "");
}

/// A Claim for `Patient/1`, after a plan that has left $200 to this `patient`.
fn after_a_response_for(patient: Value) -> Value {
    let mut document = resource("A", 1850);
    let amount = |code, value| json!({ "category": { "coding": [{ "code": code }] }, "amount": { "value": value } });
    document["insurance"] =
        json!([{ "claimResponse": { "reference": "#first" } }, { "focal": true }]);
    document["contained"] = json!([{
        "resourceType": "ClaimResponse", "id": "first",
        "patient": patient, "total": [amount("copay", 200), amount("benefit", 800)],
    }]);
    document
}

#[test]
fn another_patients_response_is_not_paid_whichever_way_it_comes() {
    let desk = Desk::open();
    let own =
        |value| json!({ "identifier": { "system": "urn:ledgerline:patient", "value": value } });
    let mut whole = after_a_response_for(Value::Null);
    whole["patient"] = own("r0/bob");
    let others = [json!({ "reference": "Patient/2" }), own("r0/bob")].map(after_a_response_for);
    for (document, id) in others.into_iter().chain([whole]).zip(1..) {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        let submit =
            format!("claim submit {claim} --line 73721=1850 --document {document} --as m7");
        desk.refuses(&submit, "for another patient");
        for (fields, claim) in [("", format!("{claim}0")), (" place=2 left=20000", claim)] {
            desk.write_claim(&claim, &format!("{BILL}{fields}\n\n{document}")).unwrap();
            desk.refuses(&format!("claim adjudicate {claim}"), "for another patient");
            desk.said(&format!("claim deny {claim} CO-16"));
        }
    }
    // The first plan has its own name for her.
    let document = after_a_response_for(json!({ "reference": "Patient/2" }));
    assert!(desk.submit("fhir", &document).iter().all(|it| it["result"] == "rejected"));
    let her = json!({ "region": "r0", "id": "W1001" });
    desk.list(json!({ "patients": { "Patient/1": her, "Patient/2": her } }));
    let claim = desk.bill("fhir", &document);
    desk.review(&claim);
    assert_eq!(desk.holds(), 1, "the response leaves $850 unexplained");
    desk.settle(&claim);
    assert_eq!(desk.balance(), 20_000);
    assert_eq!(desk.submit("fhir", &document)[0]["result"], "repeated");
}
