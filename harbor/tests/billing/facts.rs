//! A document that gives a fact in two ways is not billed. One that an earlier release stored can still be settled.

use serde_json::{Value, json};

use super::desk::{Desk, file, resource, scan};
use crate::common::tools::succeed;

/// Why the only claim of an 837 is rejected, or else what became of it.
fn outcome(desk: &Desk, text: &str) -> String {
    let count = text.matches('~').count() - 4;
    let (start, end) = text.split_once("\nSE*").unwrap();
    let text = format!("{start}\nSE*{count}{}", &end[end.find('*').unwrap()..]);
    let result = desk.submit("x12", text).remove(0);
    result["reason"].as_str().or(result["result"].as_str()).unwrap().into()
}

#[test]
fn an_837_has_one_payee_one_patient_and_no_plan_twice_by_its_directory() {
    let desk = Desk::open();
    let her = json!({ "region": "r0", "id": "W1001" });
    desk.list(json!({
        "members": { "1234567893": "m7", "1000000004": "m7", "1245319599": "m6", "60054": "m0", "60055": "m0" },
        "patients": { "W1001|2027-01-01|BABY|LOVELL|": her, "m0|W1001-02": her },
    }));
    let plain = |account: &str| file(account, &[&scan(account, 1, "", 1000)]);
    for (id, expected) in [("", "submitted"), ("1000000004", "submitted"), ("1245319599", "NM1*87")]
    {
        let text =
            plain(&format!("A{id}")).replace("HL*2", &format!("NM1*87*2*BOX*****XX*{id}~HL*2"));
        assert!(outcome(&desk, &text).contains(expected), "{id}");
    }
    for (id, expected) in
        [("", "submitted"), ("W1001-02", "submitted"), ("W1001-03", "`m0|W1001-03`")]
    {
        let twin =
            format!("HL*3*2*23*0~PAT*19~NM1*QC*1*LOVELL*BABY****MI*{id}~DMG*D8*20270101~CLM");
        assert!(
            outcome(&desk, &plain(&format!("B{id}")).replace("CLM", &twin)).contains(expected),
            "{id}"
        );
    }
    let primary = desk.bill("x12", plain("P").replace("20270104", "20270102"));
    desk.said(&format!("claim deny {primary} PR-96"));
    let number = primary.rsplit('/').next().unwrap();
    for (group, expected) in [("G200", "submitted"), ("G100", "insurer, member id and group")] {
        let first = format!(
            "SBR*P*18*{group}~CAS*PR*96*1000~AMT*D*0~NM1*IL*1*LOVELL*ADA****MI*W1001~NM1*PR*2*P*****PI*60055~\
             REF*F8*{number}~LX"
        );
        let text = plain(group).replace("SBR*P", "SBR*S").replace("LX", &first);
        let text = text.replace("20270104", "20270102");
        assert!(outcome(&desk, &text).contains(expected), "{group}");
    }
}

#[test]
fn typed_rooms_with_one_date_last_for_their_sum() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --lapsed --until 2020-12-31");
    for (day, expected) in [(28, Value::Null), (29, json!("CO-239"))] {
        let claim = format!("claim/r0/W1001/m7/m0/{day}");
        let room = format!("--line 0120=3600.00,2,2020-12-{day}");
        desk.said(&format!("claim submit {claim} {room} {room} --as m7"));
        desk.said(&format!("claim adjudicate {claim}"));
        assert_eq!(desk.latest(&claim)["lines"][0]["denial"], expected);
    }
}

/// Each record is as an earlier release wrote it.
#[test]
fn a_stored_claim_that_would_now_be_refused_is_held_and_can_be_settled() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 0120=1500 --from 2020-01-01");
    desk.said("claim accept m0 --as m7");
    let amount = |code, value| json!({ "category": { "coding": [{ "code": code }] }, "amount": { "value": value } });
    let (mut secondary, mut void) = (resource("A", 1850), resource("B", 1850));
    secondary["insurance"] = json!([{ "claimResponse": { "reference": "#1" } }, { "focal": true }]);
    secondary["contained"] = json!([{
        "resourceType": "ClaimResponse", "id": "1", "patient": { "reference": "Patient/P-77" },
        "total": [amount("copay", 200), amount("benefit", 800), amount("eligible", 1000)],
    }]);
    void["subType"] = json!({ "coding": [{ "code": "0138" }] });
    let (scan, day) =
        ("procedures=73721 units=1000 charges=185000 offer=2", json!([[], "2020-12-28"]));
    let rooms = "procedures=0120,0120 units=2000,2000 charges=360000,360000 offer=2 \
        first_day=20201228 last_day=20201229 place=1";
    let cases = [
        (scan.to_owned(), secondary.to_string(), "another name for its patient", 20_000),
        (format!("{scan} place=1"), void.to_string(), "type of bill 0138", 120_000),
        (rooms.into(), String::new(), "beyond the days that it states", 600_000),
    ];
    let claim = |id| format!("claim/r0/W1001/m7/m0/{id}");
    for (id, (fields, document, ..)) in cases.iter().enumerate() {
        let details = json!({ "reference": null, "lines": [day, day], "mark": "" });
        desk.write_claim(
            &claim(id),
            &format!("{fields} replaces=none revision=0\n{details}\n{document}"),
        )
        .unwrap();
    }
    let run = desk.run("claim run adjudicate");
    let said = String::from_utf8([run.stdout, run.stderr].concat()).unwrap();
    for (id, (.., doubt, owed)) in cases.into_iter().enumerate() {
        assert!(
            said.contains(doubt) && desk.latest(&claim(id))["ruling"].is_null(),
            "{doubt}: {said}"
        );
        desk.said(&format!("claim adjudicate --accept-doubts {}", claim(id)));
        assert_eq!(desk.latest(&claim(id))["ruling"]["insurer_owes_cents"], owed);
    }
}

#[test]
fn a_decimal_keeps_its_precision_however_its_claim_is_sent() {
    let desk = Desk::open();
    let gateway = desk.gateway("m7");
    let parameters =
        r#"{"resourceType":"Parameters","parameter":[{"name":"resource","resource":CLAIM}]}"#;
    let bundle = r#"{"resourceType":"Bundle","entry":[{"resource":CLAIM}]}"#;
    for (name, body) in ["CLAIM", parameters, bundle].into_iter().enumerate() {
        let mut claim = resource(&name.to_string(), 100);
        claim["supportingInfo"] = json!([{ "valueQuantity": { "value": 0.01 } }]);
        let body = body.replace("CLAIM", &claim.to_string()).replace("0.01", "0.010");
        succeed(gateway.curl("/fhir/Claim/$submit").args(["-f", "--json", &body]));
        let id = desk.bill("fhir", claim).replace("claim/", "").replace('/', ".");
        let served = succeed(&mut gateway.curl(&format!("/fhir/Claim/{id}")));
        assert!(served.contains(":0.010}"), "{body}: {served}");
    }
}
