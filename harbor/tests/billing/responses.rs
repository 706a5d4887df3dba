//! What the insurer makes of a Claim resource, whatever the hospital has put in it.

use std::time::{Duration, Instant};

use ledgerline_harbor::{ClaimId, Line, Submit};
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, resource};
use crate::common::{self, tools::succeed};
use crate::exchange::typed;
use crate::exchange::{harbor_plan, save};

#[test]
fn fhir_adjudicate_refuses_a_resource_that_shows_another_amount_even_if_it_has_a_second_flaw() {
    let desk = Desk::open();
    let mut shown = resource("A", 100);
    for (id, total) in [(1, 100), (2, 99)] {
        shown["total"] = json!({ "value": total });
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        desk.said(&format!("claim submit {claim} --line 73721=1200 --document {shown} --as m7"));
        let ruled = desk.run(&format!("fhir adjudicate {claim}"));
        assert!(!ruled.status.success(), "claim {id} shows $100, and $1,200 is approved");
    }
}

#[test]
fn no_way_of_ruling_prices_a_document_that_the_hospitals_own_software_refuses() {
    let desk = Desk::open();
    let changed = |field: &str, value: Value| {
        let mut claim = resource("A", 1200);
        claim[field] = value;
        claim.to_string()
    };
    let x12 = "NM1*85*2*H*****XX*1234567893~SBR*P~NM1*IL*1*LOVELL*ADA****MI*W1001~\
        NM1*PR*2*P*****PI*60054~CLM*A*1200***11:B:1*Y*A*Y~LX*1~SV1*HC:73721*1200*UN*1~";
    let documents = [
        resource("A", 100).to_string(),
        resource("A", 100).to_string() + "}",
        changed("use", json!("preauthorization")),
        changed("status", json!("cancelled")),
        changed("payee", json!({ "type": { "coding": [{ "code": "subscriber" }] } })),
        x12.replace("1200", "100"),
        x12.replace("A*Y~", "A*N~"),
        x12.replace("B:1", "B:8"),
        x12.replace("UN*1", "MJ*1"),
        resource("A", 1200)
            .to_string()
            .replace(r#""net""#, r#""quantity":{"value":1,"unit":"min"},"net""#),
    ];
    for (id, document) in documents.iter().enumerate() {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        desk.said(&format!("claim submit {claim} --line 73721=1200 --document {document} --as m7"));
        assert!(!desk.run(&format!("claim adjudicate {claim}")).status.success(), "{document}");
    }
}

#[test]
fn a_claim_that_asks_for_someone_else_to_be_paid_is_not_billed() {
    let desk = Desk::open();
    let is_billed = |identifier, payee: Value| {
        let mut claim = resource(identifier, 100);
        claim["payee"] = payee;
        desk.submit("fhir", claim).iter().any(|it| it["result"] == "submitted")
    };
    let kind = |code| json!({ "coding": [{ "code": code }] });
    let party = |reference| json!({ "reference": reference });
    assert!(is_billed("A", json!({ "type": kind("provider") })));
    assert!(is_billed("B", json!({ "type": kind("provider"), "party": party("Organization/1") })));
    assert!(!is_billed("C", json!({ "type": kind("other"), "party": party("RelatedPerson/1") })));
    assert!(!is_billed("D", json!({ "type": kind("provider"), "party": party("Organization/9") })));
}

/// `fhirclient` is one of the two stock clients that the gateway is tested with.
#[test]
fn fhir_one_hospitals_claim_does_not_break_the_insurers_search() {
    const SEARCH: &str = "import sys
from fhirclient import client
from fhirclient.models.claimresponse import ClaimResponse
server = client.FHIRClient(settings={'app_id': 'a', 'api_base': sys.argv[1] + '/fhir'}).server
server.session.headers['Authorization'] = 'Bearer ' + sys.argv[2]
print(len(list(ClaimResponse.where({}).perform_resources_iter(server))))";
    let desk = Desk::open();
    let gateway = desk.gateway("m0");
    let search = || {
        let mut python = common::tools::tool("python");
        succeed(python.args(["-c", SEARCH, &gateway.url, &gateway.token]).env("NO_PROXY", "*"))
    };
    desk.bill("fhir", resource("A", 100));
    assert_eq!(search(), "1\n");

    let mut spoilt = resource("B", 100);
    spoilt["type"]["text"] = 5.into();
    let document = spoilt.to_string();
    desk.said(&format!("claim submit {CLAIM} --line 73721=100 --document {document} --as m7"));
    assert_eq!(search(), "2\n");
}

#[test]
fn both_searches_are_valid_fhir_whatever_a_hospital_writes() {
    const SEARCH: &str = "import sys, requests
from fhir.resources.R4B.bundle import Bundle as Strict
from fhirclient.models.bundle import Bundle
for kind in ['Claim', 'ClaimResponse']:
    page = requests.get(f'{sys.argv[1]}/fhir/{kind}', headers={'Authorization': 'Bearer ' + sys.argv[2]}).json()
    Strict.model_validate(page)
    print(len(Bundle(page).entry))";
    let desk = Desk::open();
    let spoilt = [
        ("/type", json!({ "coding": [{ "code": "", "system": "a b", "display": 1 }] })),
        ("/type", json!({})),
        ("/identifier", json!([{ "value": "", "use": 7 }, { "system": "", "value": "1" }, {}])),
        ("/patient", json!({ "reference": "", "display": [] })),
        ("/insurer", json!({ "identifier": {} })),
        ("/provider", json!(["Organization/1", null])),
        ("/item/0/net/currency", json!(" ")),
        ("/item/0/productOrService/coding/0", json!({ "code": "73721", "userSelected": "no" })),
    ];
    let documents = spoilt.map(|(pointer, value)| {
        let mut claim = resource("A", 100);
        *claim.pointer_mut(pointer).unwrap() = value;
        format!("\n{claim}")
    });
    let details = json!({ "reference": "", "lines": [[["", " ", "a  b"], "2027-02-30"]] });
    let bodies = Vec::from_iter(documents.into_iter().chain([format!("{details}\n")]));
    for (id, body) in bodies.iter().enumerate() {
        let key = format!("r0/W1001/m7/m0/{id}");
        let head = "procedures=73721 units=1000 charges=10000 offer=1 replaces=none revision=0";
        let mut cheat = desk.command(&format!("txn --as m7 create status/{key} stage=submitted"));
        succeed(cheat.args(["create", &format!("claim/{key}"), &format!("{head}\n{body}")]));
    }
    let (gateway, mut python) = (desk.gateway("m0"), common::tools::tool("python"));
    python.args(["-c", SEARCH, &gateway.url, &gateway.token]).env("NO_PROXY", "*");
    assert_eq!(succeed(&mut python), format!("{0}\n{0}\n", bodies.len()));
}

#[test]
fn fhir_a_search_by_last_updated_finds_a_refund() {
    let desk = Desk::open();
    let (claim, gateway) = (desk.bill("fhir", resource("A", 1000)), desk.gateway("m0"));
    desk.settle(&claim);
    let paid = gateway.get("/fhir/ClaimResponse")["entry"][0]["resource"]["meta"].clone();
    std::thread::sleep(std::time::Duration::from_secs(1));
    desk.said(&format!("claim refund {claim} 400 --as m7"));
    let since = paid["lastUpdated"].as_str().unwrap();
    assert_eq!(gateway.get(&format!("/fhir/ClaimResponse?_lastUpdated=gt{since}"))["total"], 1);
}

#[test]
fn a_search_by_last_updated_gives_a_refunded_claim_once_and_at_its_last_change() {
    let desk = Desk::open();
    let [kept, voided] = ["A", "B"].map(|name| desk.bill("fhir", resource(name, 1000)));
    desk.settle(&kept);
    desk.settle(&voided);
    let paid_at = desk.latest(&voided)["payment"]["at"].as_str().unwrap().to_owned();
    std::thread::sleep(std::time::Duration::from_secs(1));
    for claim in [&kept, &voided] {
        desk.said(&format!("claim refund {claim} 400 --as m7"));
    }
    desk.said(&format!("claim void {voided} --as m7"));

    let gateway = desk.gateway("m0");
    let found =
        |bound: &str| gateway.get(&format!("/fhir/Claim?_lastUpdated={bound}"))["total"].clone();
    let bounds = ["gt2020".into(), format!("gt{paid_at}"), format!("le{paid_at}")];
    assert_eq!(bounds.map(|bound| found(&bound)), [2, 2, 0]);
}

/// Each has two long lists, and each entry of one refers to the other.
fn costly_documents() -> [String; 3] {
    let mut plans = resource("A", 100);
    let entry =
        json!({ "category": { "coding": [{ "code": "benefit" }] }, "amount": { "value": 0 } });
    plans["contained"] =
        json!([{ "resourceType": "ClaimResponse", "id": "a", "total": vec![entry; 7_000] }]);
    let earlier = vec![json!({ "claimResponse": { "reference": "#a" } }); 13_000];
    plans["insurance"] = earlier.into_iter().chain([json!({ "focal": true })]).collect();

    let mut payee = resource("B", 100);
    let party = |id: &str| json!({ "id": id, "identifier": vec![json!({ "value": id }); 34_000] });
    payee["contained"] = json!([party("a"), party("b")]);
    payee["provider"] = json!({ "reference": "#a" });
    payee["payee"] =
        json!({ "type": { "coding": [{ "code": "provider" }] }, "party": { "reference": "#b" } });

    let x12 = format!(
        "NM1*85*2*H*****XX*1234567893~SBR*P~NM1*IL*1*L*A****MI*W1001~NM1*PR*2*P*****PI*60054~\
         CLM*C*100***11:B:1~SBR*S~{}SBR*T~NM1*PR*2*P*****PI*9~LX*1~SV1*HC:73721*100*UN*1~\
         DTP*472*D8*20270104~{}",
        "X~".repeat(250_000),
        "SVD*9*0~".repeat(60_000)
    );
    [plans.to_string(), payee.to_string(), x12]
}

/// A claim stays for good, and is read for each search and each 835 that has it.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed"]
async fn no_document_takes_its_insurer_long_to_read() {
    let (desk, mut times) = (Desk::open(), Vec::new());
    let hospital = desk.cluster.client(7).await;
    for (document, id) in costly_documents().into_iter().zip(1..) {
        let claim = ClaimId::from_key(&CLAIM.into()).unwrap().numbered(id);
        let submit = typed(claim.clone(), vec![Line::new("73721", 10_000)]);
        save(&hospital, Submit { document: document.into(), ..submit }).await.unwrap();
        let (mut show, began) = (std::process::Command::new("timeout"), Instant::now());
        show.args(["60", common::BINARY, "fhir", "show", claim.claim_key().as_str()]);
        show.current_dir(&desk.folder).output().unwrap();
        times.push(began.elapsed());
    }
    assert!(times.iter().all(|it| *it < Duration::from_secs(3)), "{times:?}");
}

/// A gateway whose clock is behind sees just this: a claim that bears a later time than its search does.
#[test]
fn a_search_finds_a_claim_whose_time_is_ahead_of_the_gateways_by_less_than_the_skew() {
    let mut plan = harbor_plan(1, 8);
    plan.timing.skew_ms = 5_000;
    let desk = Desk::open_under(&plan);
    let (gateway, began) = (desk.gateway("m0"), Instant::now());
    std::thread::scope(|scope| {
        let search = scope.spawn(|| gateway.get("/fhir/Claim"));
        std::thread::sleep(Duration::from_millis(2 * u64::from(plan.timing.epoch_ms)));
        desk.bill("fhir", resource("A", 100));
        let (ahead, found) = (began.elapsed(), search.join().unwrap());
        assert!(found["total"] == 1 || ahead > plan.timing.skew(), "{ahead:?}: {found}");
    });
}
