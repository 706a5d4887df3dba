//! A caller can find out why, and learns nothing that its token may not read.

use ledgerline_client::TableTerms;
use ledgerline_cluster::Plan;
use ledgerline_protocol::MemberId;
use serde_json::{Value, json};

use super::patiently;
use crate::common::TestCluster;
use crate::common::callers::access_log;
use crate::common::issuer::Issuer;

const METERS: &str = r#"
[[tables]]
pattern = "meter/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
fields = { count = "number" }
rules = { "it stays small" = "count < 10" }
"#;

#[test]
fn a_denial_names_its_key_and_every_answer_has_the_id_that_the_access_log_has() {
    let mut plan = Plan::new(1, 8);
    plan.tables.extend(TableTerms::from_toml(METERS).unwrap());
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&plan));
    let gateway = issuer.gateway(&cluster, MemberId(0));
    let writer = issuer.token(MemberId(0), "write", &[]);
    let blamed = |text: &str| {
        let put =
            |id, text| json!({"op": "put", "key": format!("meter/{id}"), "value": {"text": text}});
        let body = json!({"writes": [put("a", "count=1"), put("b", text)]}).to_string();
        let problem: Value = patiently(|| {
            let (_, answer) =
                gateway.call("/v1/commit", &["--oauth2-bearer", &writer, "--json", &body]);
            serde_json::from_str(&answer).unwrap()
        });
        json!([problem["status"], problem["key"], problem["field"], problem["rule"]])
    };
    assert_eq!(blamed("count=many"), json!([403, "meter/b", "count", null]));
    assert_eq!(blamed("count=10"), json!([403, "meter/b", null, "it stays small"]));
    assert_eq!(patiently(|| gateway.get("/v1/get?key=request/m1/x"))["key"], "request/m1/x");

    let id_of = |path, token: &str| {
        let arguments = ["--include", "--oauth2-bearer", token, "--header", "X-Request-Id: mine"];
        let (_, answer) = gateway.call(path, &arguments);
        answer.lines().find_map(|it| it.strip_prefix("x-request-id: ")).unwrap().trim().to_owned()
    };
    let events_of = |id: String| {
        let lines = access_log(&gateway).into_iter().filter(|line| line["request"] == id);
        Value::from_iter(lines.map(|line| line["event"].clone()))
    };
    let read = "/v1/get?key=meter/a";
    assert_eq!(events_of(id_of(read, &gateway.token)), json!(["began", "ended"]));
    assert_eq!(events_of(id_of(read, &writer)), json!(["forbidden"]));
    assert_eq!(id_of("/nowhere", "").len(), 16);
}
