//! Transactions made of separate requests are still serializable, whichever gateway each goes to.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use super::{Gateway, Running, cluster_with_liars, patiently};
use crate::common::eventually;

fn put(key: &str, text: &str) -> Value {
    json!({"op": "put", "key": key, "value": {"text": text}})
}

/// Sends it until there is no doubt about it.
fn commit(gateway: &Gateway, idempotency_key: &str, body: &Value) -> Value {
    let (header, body) = (format!("Idempotency-Key: {idempotency_key}"), body.to_string());
    let mut answer = Value::Null;
    eventually("its outcome is known", || {
        answer = gateway.json("/v1/commit", &["-H", &header, "--json", &body]);
        answer["status"] != 503 && answer["status"] != 504
    });
    answer
}

#[test]
fn no_update_is_lost_when_reads_and_commits_go_through_different_gateways() {
    const KEY: &str = "rec/r0/g/count";
    let cluster = cluster_with_liars();
    let gateways = [Gateway::start(&cluster), Gateway::start(&cluster)];
    let increment = |worker: usize, name: String| {
        let item = gateways[worker % 2].get(&format!("/v1/get?key={KEY}"));
        let Some(version) = item["version"].as_str() else { return false };
        let count: u32 = item["value"]["text"].as_str().unwrap_or("0").parse().unwrap();
        let writes = [put(KEY, &(count + 1).to_string())];
        let body = json!({"reads": [{"key": KEY, "version": version}], "writes": writes});
        let answer = commit(&gateways[(worker + 1) % 2], &name, &body);
        assert!(answer["repeated"].is_boolean() || answer["status"] == 409, "{answer}");
        answer["repeated"].is_boolean()
    };
    std::thread::scope(|scope| {
        for worker in 0..4 {
            scope.spawn(move || {
                for round in 0..10 {
                    eventually("it is saved", || increment(worker, format!("{worker}-{round}")));
                }
            });
        }
    });
    let item = patiently(|| gateways[0].get(&format!("/v1/get?key={KEY}")));
    assert_eq!(item["value"]["text"], "40");
}

#[test]
fn a_repeat_is_not_a_conflict_though_its_first_run_changed_what_it_read() {
    let cluster = cluster_with_liars();
    let reads = json!([{"key": "rec/r1/g/x", "version": "absent"}]);
    let body = json!({"reads": reads, "writes": [put("rec/r1/g/x", "once")]});
    let first = commit(&Gateway::start(&cluster), "a", &body);
    let id = first["transaction"]["id"].as_str().unwrap();

    let other = Gateway::start(&cluster);
    let repeat = commit(&other, "\"a\"", &body);
    assert_eq!((&repeat["repeated"], &repeat["transaction"]["id"]), (&json!(true), &json!(id)));
    assert_eq!(commit(&other, "b", &body)["type"], "urn:ledgerline:conflict");
    assert_eq!(commit(&other, "\"\"", &body)["type"], "urn:ledgerline:denied");
    assert_eq!(patiently(|| other.get("/v1/get?key=rec/r1/g/x"))["version"], id);
}

#[test]
fn an_idempotency_key_is_refused_with_other_writes() {
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    let first = commit(&gateway, "a", &json!({"writes": [put("rec/r1/g/x", "one")]}));
    let other = commit(&gateway, "a", &json!({"writes": [put("rec/r1/g/x", "two")]}));
    assert_eq!(other["type"], "urn:ledgerline:key-reused");
    assert_eq!(other["header"], first["transaction"]["header"]);
    assert_eq!(patiently(|| gateway.get("/v1/get?key=rec/r1/g/x"))["value"]["text"], "one");
}

#[test]
fn a_page_guards_the_stretch_that_it_covered_and_no_more() {
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    let write = |id: &str, scans: &[&Value]| {
        let body = json!({"scans": scans, "writes": [put(&format!("rec/r0/g/{id}"), "")]});
        commit(&gateway, id, &body)["repeated"].is_boolean()
    };
    let page = |after: &Value| {
        let scan = json!({"prefix": "rec/r0/g/", "limit": 2, "after": after});
        patiently(|| gateway.post("/v1/scan", &scan))
    };
    assert!(["b", "d", "f"].iter().all(|id| write(id, &[])));
    let first = page(&Value::Null);
    let second = page(&first["scanned"]["through"]);
    assert_eq!((&first["more"], &second["more"]), (&json!(true), &json!(false)));
    assert_eq!(second["items"][0]["key"], "rec/r0/g/f");

    let (first, second) = (&first["scanned"], &second["scanned"]);
    assert!(write("e", &[first, second]));
    assert!(!write("z", &[second]));
    assert!(write("c", &[first]));
    assert!(!write("y", &[first]));

    // One page cannot hold these, so it names a snapshot for the next.
    let many = Vec::from_iter((0..999).map(|id| put(&format!("rec/r0/g/m{id}"), "")));
    commit(&gateway, "many", &json!({ "writes": many }));
    let first = patiently(|| gateway.post("/v1/scan", &json!({"prefix": "rec/r0/g/"})));
    assert!(write("x", &[]));
    let scan = json!({"prefix": "rec/r0/g/", "after": first["scanned"]["through"]});
    let second = patiently(|| gateway.post("/v1/scan", &scan));
    assert_eq!([&first, &second].map(|it| it["items"].as_array().unwrap().len()), [1_000, 4]);
}

#[test]
fn small_pages_are_of_one_moment_or_end_in_a_conflict() {
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    let key = |id: &str| format!("rec/r0/g/{id}");
    let move_token = |from: &str, to: &str| {
        let writes = [json!({"op": "delete", "key": key(from)}), put(&key(to), "token")];
        commit(&gateway, to, &json!({ "writes": writes }));
    };
    let page = |after: &Value| {
        let scan = json!({"prefix": key(""), "limit": 2, "after": after});
        let mut page = Value::Null;
        eventually("the scan is answered", || {
            page = gateway.post("/v1/scan", &scan);
            page["status"] != 503
        });
        page
    };
    let next = |before: &Value| page(&before["scanned"]["through"]);
    let rows = ["0", "a", "b", "c", "d", "e"].map(|id| put(&key(id), ""));
    commit(&gateway, "rows", &json!({ "writes": rows }));

    let first = page(&Value::Null);
    move_token("a", "y");
    assert_eq!(next(&first)["type"], "urn:ledgerline:conflict");

    let first = page(&json!(key("0")));
    let second = next(&first);
    move_token("d", "z");
    let third = next(&second);
    let items =
        [&first, &second, &third].into_iter().flat_map(|it| it["items"].as_array().unwrap());
    let keys = Vec::from_iter(items.map(|it| it["key"].as_str().unwrap()));
    assert_eq!(keys, ["b", "c", "d", "e", "y"].map(key));
    assert_eq!(third["more"], false);
    assert_eq!(page(&json!(key("b //x")))["type"], "urn:ledgerline:malformed");
}

#[test]
fn a_feed_that_is_cut_off_in_the_middle_of_an_epoch_resumes_at_another_gateway() {
    let cluster = cluster_with_liars();
    let gateways = [Gateway::start(&cluster), Gateway::start(&cluster)];
    let keys: Vec<String> = (0..6).map(|id| format!("once/r{}/g/{id}", id % 2)).collect();
    let create = |key| json!({"op": "create", "key": key, "value": {"text": key}});
    commit(&gateways[0], "all", &json!({"writes": keys.iter().map(create).collect::<Vec<_>>()}));

    // Each connection is dropped at its first change.
    let (mut seen, mut last_id) = (Vec::new(), String::new());
    eventually("every change has come", || {
        let gateway = &gateways[seen.len() % 2];
        let mut curl = gateway.curl("/v1/feed?prefix=once&start=oldest");
        curl.args(["--no-buffer", "--max-time", "30", "--oauth2-bearer", &gateway.token]);
        let mut curl = Running::start(curl.arg("-H").arg(format!("Last-Event-ID: {last_id}")));
        for line in BufReader::new(curl.0.stdout.take().unwrap()).lines().map(Result::unwrap) {
            if let Some(id) = line.strip_prefix("id: ") {
                last_id = id.into();
            } else if let Some(data) = line.strip_prefix("data: ") {
                let data: Value = serde_json::from_str(data).unwrap();
                let Some(key) = data["key"].as_str() else { continue };
                assert_eq!(data["value"]["text"], key);
                seen.push(key.to_owned());
                break;
            }
        }
        seen.len() == keys.len()
    });
    seen.sort_by_key(|key| key.chars().last());
    assert_eq!(seen, keys);

    let garbled = gateways[0].json("/v1/feed?prefix=once", &["-H", "Last-Event-ID: 17"]);
    assert_eq!(garbled["type"], "urn:ledgerline:not-found");
}

#[test]
fn a_key_that_is_not_utf_8_is_refused() {
    let cluster = crate::common::TestCluster::start(&Default::default());
    let gateway = Gateway::start(&cluster);
    std::fs::write(gateway.file("header"), b"Idempotency-Key: M\xfcller-17").unwrap();
    let header = format!("@{}", gateway.file("header").display());
    let body = json!({ "writes": [put("rec/r0/g/1", "x")] }).to_string();
    let answer = gateway.json("/v1/commit", &["-H", &header, "--json", &body]);
    assert_eq!(answer["detail"], "the Idempotency-Key is not UTF-8");
    assert_eq!(gateway.get("/v1/get?key=rec/r0/g/M%FCller")["detail"], "the query is not UTF-8");
}

#[test]
fn a_feed_that_ends_when_it_has_caught_up_has_what_was_saved_just_before() {
    let cluster = crate::common::TestCluster::start(&Default::default());
    let gateway = Gateway::start(&cluster);
    commit(&gateway, "just before", &json!({ "writes": [put("rec/r0/g/1", "x")] }));
    let mut events = String::new();
    eventually("it has caught up", || {
        let mut curl = gateway.curl("/v1/feed?prefix=rec&start=oldest&once=true");
        let output = curl.args(["--oauth2-bearer", &gateway.token]).output().unwrap();
        events = String::from_utf8(output.stdout).unwrap();
        events.contains(r#""caught_up":true"#)
    });
    assert!(events.contains("rec/r0/g/1"), "{events}");
}
