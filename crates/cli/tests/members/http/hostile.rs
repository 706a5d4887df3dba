//! Callers that misuse a gateway: they hang up, outstay their tokens, and leave answers untaken.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use ledgerline_cluster::Plan;
use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{MemberId, SecretKey, scan_version};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde_json::{Value, json};

use super::access::{access_log, put};
use super::{Gateway, patiently};
use crate::common::changes::amend;
use crate::common::issuer::{Issuer, audience};
use crate::common::tools::succeed;
use crate::common::{BINARY, PATIENCE, TestCluster, assert_fails_with, eventually};

const INSURER: MemberId = MemberId(0);
const HOSPITAL: MemberId = MemberId(7);

/// A token of this age expires in 15 s, with the gateway's leeway.
const AGED: &str = "age=3595";

fn start() -> (TestCluster, Issuer, Gateway) {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&Plan::new(1, 8)));
    let gateway = plain_gateway(&cluster, &issuer, INSURER);
    (cluster, issuer, gateway)
}

/// Without TLS, so that a test can speak to it byte by byte.
fn plain_gateway(cluster: &TestCluster, issuer: &Issuer, member: MemberId) -> Gateway {
    let flags = [
        ["--oidc-issuer", &issuer.url()],
        ["--oidc-audience", &audience(member)],
        ["--oidc-ca", &issuer.file("ca.crt")],
        ["--token-file", "gateway.token"],
    ];
    Gateway::of(cluster, member, flags.as_flattened())
}

fn request(route: &str, token: &str, body: &str) -> String {
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    format!("{route} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
}

impl Gateway {
    fn send(&self, text: &str) -> TcpStream {
        let mut caller = TcpStream::connect(self.url.strip_prefix("http://").unwrap()).unwrap();
        caller.set_read_timeout(Some(PATIENCE)).unwrap();
        caller.write_all(text.as_bytes()).unwrap();
        caller
    }

    fn logged(&self, event: &str) -> Vec<Value> {
        access_log(self).into_iter().filter(|line| line["event"] == event).collect()
    }

    /// JSON makes each of its bytes six.
    fn create_controls(&self, key: &str, bytes: usize) {
        let write = json!({"op": "create", "key": key, "value": {"text": "\x01".repeat(bytes)}});
        let body = self.file("body");
        std::fs::write(&body, json!({"writes": [write]}).to_string()).unwrap();
        let body = format!("@{}", body.display());
        patiently(|| self.json("/v1/commit", &["--json", &body]));
    }
}

/// It leaves the rest of the answer untaken.
fn status(caller: &mut TcpStream) -> u16 {
    let mut start = [0; "HTTP/1.1 200".len()];
    caller.read_exact(&mut start).unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// How many answers come before the gateway hangs up.
fn answers(mut caller: TcpStream) -> usize {
    let mut heard = Vec::new();
    let _ = caller.read_to_end(&mut heard);
    String::from_utf8_lossy(&heard).matches("HTTP/1.1 ").count()
}

#[test]
fn a_transaction_is_in_the_log_though_its_caller_hangs_up() {
    let (cluster, _issuer, gateway) = start();
    patiently(|| gateway.post("/v1/commit", &put("warm")));
    let earlier = gateway.logged("began").len();
    cluster.replicas().iter().for_each(|replica| cluster.pause(*replica).unwrap());
    let commit = |turn| request("POST /v1/commit", &gateway.token, &put(turn).to_string());
    let keys = ["a", "b", "c", "d"];
    let callers = keys.map(|key| gateway.send(&commit(key)));
    eventually("all have begun", || gateway.logged("began").len() == earlier + keys.len());
    std::thread::sleep(Duration::from_millis(100));
    drop(callers);
    std::thread::sleep(Duration::from_millis(100));
    cluster.replicas().iter().for_each(|replica| cluster.resume(*replica).unwrap());

    eventually("all have ended", || gateway.logged("ended").len() == earlier + keys.len());
    let log = Value::from(gateway.logged("ended")).to_string();
    for key in keys {
        let item = patiently(|| gateway.get(&format!("/v1/get?key=rec/r0/g/{key}")));
        let writer = item["version"].as_str().unwrap_or("absent");
        assert!(writer == "absent" || log.contains(writer), "{item} is not in {log}");
    }
}

#[test]
fn a_transaction_is_in_the_log_though_the_gateway_is_told_to_stop() {
    let (cluster, _issuer, mut gateway) = start();
    patiently(|| gateway.post("/v1/commit", &put("warm")));
    let earlier = gateway.logged("began").len();
    let commit = request("POST /v1/commit", &gateway.token, &put("late").to_string());
    let (most, last_byte) = commit.split_at(commit.len() - 1);
    let mut caller = gateway.send(most);
    eventually("it has begun", || gateway.logged("began").len() > earlier);

    // It is sent so late in the farewell that it is still undecided when that ends.
    kill_process(Pid::from_child(&gateway.process.0), Signal::TERM).unwrap();
    std::thread::sleep(Duration::from_secs(4));
    cluster.replicas().iter().for_each(|replica| cluster.pause(*replica).unwrap());
    let _ = caller.write_all(last_byte.as_bytes());
    assert!(gateway.process.0.wait().unwrap().success());

    let ended = &gateway.logged("ended")[earlier..];
    assert_eq!(ended.len(), 1);
    assert_eq!(ended[0]["result"] == "unknown", ended[0]["transactions"][0].is_string());
}

#[test]
fn a_repeat_is_logged_with_the_transaction_that_it_repeats() {
    let (_cluster, _issuer, gateway) = start();
    let enrol = json!({"region": "r0", "patient": "ada"});
    for (route, body) in [("/v1/commit", put("once")), ("/harbor/enrol", enrol)] {
        let flags = ["--header", &format!("Idempotency-Key: {route}"), "--json", &body.to_string()];
        let mut answer = Value::Null;
        eventually("it is a repeat, with its proof", || {
            answer = gateway.json(route, &flags);
            answer["repeated"] == true && answer["transaction"].is_object()
        });
        let logged = gateway.logged("ended").pop().unwrap();
        assert_eq!(logged["transactions"], json!([answer["transaction"]["id"]]));
    }
}

#[test]
fn the_note_that_a_claim_has_arrived_is_logged_though_the_claim_is_refused() {
    let (cluster, issuer, _insurer) = start();
    let gateway = plain_gateway(&cluster, &issuer, HOSPITAL);
    let claim = json!({
        "resourceType": "Claim", "id": "1", "status": "active", "use": "claim", "type": {},
        "patient": {"reference": "unheard-of"},
        "provider": {"reference": "h"}, "insurer": {"reference": "i"},
    })
    .to_string();
    let flags = ["--oauth2-bearer", &gateway.token, "--json", &claim];
    eventually("it is refused", || gateway.call("/fhir/Claim", &flags).0 == 400);
    assert!(gateway.logged("ended").iter().any(|line| line["transactions"][0].is_string()));
}

#[test]
fn only_a_request_that_is_let_in_keeps_its_connection() {
    let (_cluster, issuer, gateway) = start();
    let (modest, last) = (issuer.token(INSURER, "bill", &[]), request("GET /healthz", "", ""));
    for (route, token, expected) in [
        ("HEAD /harbor/openapi.json", "", 1),
        ("GET /v1/activity", "forged", 1),
        ("GET /fhir/Claim", "forged", 1),
        ("GET /v1/activity", &modest, 1),
        ("GET /v1/activity", &gateway.token, 4),
    ] {
        let caller = gateway.send(&(request(route, token, "").repeat(3) + &last.repeat(3)));
        assert_eq!(answers(caller), expected, "{route}");
    }
}

#[test]
fn a_request_is_not_held_open_beyond_its_token() {
    let (_cluster, issuer, gateway) = start();
    let token = issuer.token(INSURER, "write", &[AGED]);
    let commit = request("POST /v1/commit", &token, &put("never").to_string());
    assert_eq!(status(&mut gateway.send(&commit[..commit.len() - 1])), 401);
}

#[test]
fn feeds_that_are_not_read_end_with_their_token() {
    let (cluster, issuer, gateway) = start();
    // More than the kernel holds for a connection.
    (0..8).for_each(|it| gateway.create_controls(&format!("once/r0/g/{it}"), 200_000));
    cluster.wait_until_sealed();
    let token = issuer.token(INSURER, "read", &[AGED]);
    let feed = request("GET /v1/feed?prefix=once&start=oldest", &token, "");
    let open = |_| {
        let mut caller = gateway.send(&feed);
        status(&mut caller);
        std::thread::sleep(Duration::from_millis(100));
        caller
    };
    let _unread = Vec::from_iter((0..64).map(open));

    let honest = request("GET /v1/feed?prefix=rec", &gateway.token, "");
    eventually("there is room for every feed again", || {
        std::thread::sleep(Duration::from_secs(1));
        let mut feeds = Vec::from_iter((0..64).map(|_| gateway.send(&honest)));
        feeds.iter_mut().all(|feed| status(feed) == 200)
    });
}

#[test]
fn one_subject_cannot_take_all_the_requests_feeds_or_connections() {
    serve_beside_a_greedy_subject();
}

#[test]
#[ignore = "it is timed"]
fn nor_must_others_wait_for_its_connections_to_time_out() {
    let took = serve_beside_a_greedy_subject();
    assert!(took < Duration::from_secs(30), "it got in only when the rest timed out");
}

/// Returns the time from when the subject began to hoard connections until another's commit was served.
fn serve_beside_a_greedy_subject() -> Duration {
    let (_cluster, issuer, gateway) = start();
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let token = issuer.token(INSURER, "read write", &[]);
    let (feed, commit) = ("GET /v1/feed?prefix=rec", request("POST /v1/commit", &token, "{}"));
    let is_served = |route, body: &str| {
        eventually(route, || {
            status(&mut gateway.send(&request(route, &gateway.token, body))) == 200
        });
    };

    let mut feeds = Vec::from_iter((0..80).map(|_| gateway.send(&request(feed, &token, ""))));
    assert!(feeds.iter_mut().map(status).any(|status| status == 503));
    is_served(feed, "");
    drop(feeds);

    // Their bodies never come, so its other requests are refused, on connections that it then keeps.
    let stall = |_| gateway.send(&commit[..commit.len() - 1]);
    let mut stalled = Vec::from_iter((0..1_100).map(stall));
    let snapshot = request("GET /v1/snapshot", &token, "");
    eventually("it has all that it may", || {
        let is_refused = status(&mut gateway.send(&snapshot)) == 503;
        if !is_refused {
            // This request may have held the last place while the rest were turned away.
            stalled.extend((0..10).map(stall));
            assert!(stalled.len() < 2_000, "only its limit on connections would refuse it");
        }
        is_refused
    });
    let keep = |_| {
        let mut caller = gateway.send(&snapshot);
        status(&mut caller);
        caller
    };
    let (began, kept) = (Instant::now(), Vec::from_iter((0..4_200).map(keep)));
    is_served("POST /v1/commit", &put("honest").to_string());
    let took = began.elapsed();
    drop((stalled, kept));
    took
}

#[test]
fn the_bodies_that_one_subject_has_under_way_have_a_limit() {
    let (_cluster, issuer, gateway) = start();
    let padded = format!("{}{{\"keys\": []}}", " ".repeat(15 << 20));
    let ask = |token: &str| request("POST /v1/get-many", token, &padded);
    let unfinished = ask(&issuer.token(INSURER, "read", &[]));
    let send = |_| {
        let mut caller = gateway.send("");
        let _ = caller.write_all(&unfinished.as_bytes()[..unfinished.len() - 1]);
        caller
    };
    let _callers = Vec::from_iter((0..24).map(send));
    eventually("some are refused", || gateway.logged("ended").iter().any(|it| it["status"] == 503));
    eventually("another is served", || status(&mut gateway.send(&ask(&gateway.token))) == 200);
}

#[test]
fn a_token_that_lacks_the_scope_cannot_fill_the_log() {
    let (_cluster, issuer, gateway) = start();
    let knock = request("GET /v1/snapshot", &issuer.token(INSURER, "monitor", &[]), "");
    let began = Instant::now();
    (0..1_000).for_each(|_| assert_eq!(status(&mut gateway.send(&knock)), 403));
    let lines = gateway.logged("forbidden").len() as u64;
    assert!((1..=1 + began.elapsed().as_secs()).contains(&lines), "{lines}");
}

#[test]
fn an_answer_has_a_limit_and_so_have_all_that_are_left_untaken() {
    let (_cluster, _issuer, gateway) = start();
    let key = "once/r0/g/large";
    gateway.create_controls(key, 64 << 10);
    let ask = |times: usize| {
        let body = json!({"keys": vec![key; times]}).to_string();
        let mut caller = gateway.send(&request("POST /v1/get-many", &gateway.token, &body));
        (status(&mut caller), caller)
    };
    eventually("it is refused", || ask(129).0 == 413);

    // Each is 48 MiB.
    eventually("it is answered", || ask(128).0 == 200);
    let untaken = Vec::from_iter((0..8).map(|_| ask(128)));
    assert!(untaken.iter().any(|(status, _)| *status == 503));
    assert_eq!(patiently(|| gateway.get("/v1/get?key=rec/r0/g/small"))["version"], "absent");
    drop(untaken);
    eventually("there is room again", || ask(128).0 == 200);
}

#[test]
fn a_token_that_may_not_read_is_shown_no_record_that_it_did_not_name() {
    let (cluster, issuer, insurer) = start();
    let offer = json!({"hospital": "m7", "fees_cents": {"73721": 120_000, "27447": 3_141_500}});
    patiently(|| insurer.post("/harbor/offer", &offer));
    patiently(|| insurer.post("/harbor/enrol", &json!({"region": "r0", "patient": "ada"})));
    let mut hospital = plain_gateway(&cluster, &issuer, HOSPITAL);
    patiently(|| hospital.post("/harbor/accept", &json!({"insurer": "m0"})));

    hospital.token = issuer.token(HOSPITAL, "bill", &[]);
    assert_eq!(hospital.get("/v1/get?key=contract/m0/m7")["status"], 403);
    let line = json!({"procedure": "73721", "billed_cents": 100});
    let bill = json!({"claim": "claim/r0/ada/m7/m0/1", "reference": "1", "lines": [line]});
    let answer = patiently(|| hospital.post("/harbor/submit", &bill));
    let parts: Base64 = answer["parts"].as_str().unwrap().parse().unwrap();
    let shows_other_fees = String::from_utf8_lossy(&parts.0).contains("27447:3141500");
    assert!(!shows_other_fees, "the parts quote the whole contract");

    // The member has lost nothing, with a gateway or without.
    let exhibit = json!({"proof": answer["transaction"]["proof"], "parts": answer["parts"]});
    assert_eq!(hospital.post("/v1/verify", &exhibit)["status"], 403);
    assert_eq!(insurer.post("/v1/verify", &exhibit)["valid"], false);
    hospital.token = issuer.token(HOSPITAL, "read", &[]);
    let verdict = hospital.post("/v1/verify", &exhibit);
    let decrypted = json!({"proof": exhibit["proof"], "parts": verdict["parts"]});
    assert!(
        verdict["parts"].is_string() && insurer.post("/v1/verify", &decrypted)["valid"] == true
    );

    let [proof, parts] = ["proof", "parts"].map(|name| {
        let (file, bytes) = (cluster.dir().join(name), exhibit[name].as_str().unwrap());
        std::fs::write(&file, bytes.parse::<Base64>().unwrap().0).unwrap();
        file
    });
    let mut verify = Command::new(BINARY);
    verify.args(["verify", "--json", "--charter"]).arg(cluster.charter_path()).arg(proof);
    verify.arg("--parts").arg(parts).arg("--decrypt-with").arg(cluster.member_key_path(HOSPITAL));
    assert_eq!(serde_json::from_str::<Value>(&succeed(&mut verify)).unwrap(), verdict);

    // Nor once its key has been replaced, and the old file destroyed.
    let (key, path) = (SecretKey::generate(rand::fill), cluster.member_key_path(HOSPITAL));
    let replace = amend(&cluster, |terms| terms.members[7].key = key.public());
    let chain = tokio::runtime::Runtime::new().unwrap().block_on(replace);
    std::fs::write(cluster.charter_path(), chain.to_toml()).unwrap();
    let old = path.with_extension("old");
    std::fs::rename(&path, &old).unwrap();
    ledgerline_transport::write_key(&path, &key).unwrap();
    assert_fails_with(&verify.output().unwrap(), "did not encrypt these parts");
    let mut rotate = Command::new(BINARY);
    rotate.args(["keys", "rotate", "--as=m7", "--timeout=2m", "--old-key"]).arg(&old);
    succeed(rotate.arg("--charter").arg(cluster.charter_path()));
    std::fs::remove_file(old).unwrap();
    assert_eq!(serde_json::from_str::<Value>(&succeed(&mut verify)).unwrap(), verdict);
    assert_eq!(plain_gateway(&cluster, &issuer, HOSPITAL).post("/v1/verify", &exhibit), verdict);
}

/// If a commit told an empty range from another, halving the range would spell out each key in it.
#[test]
fn a_token_that_may_not_read_cannot_search_for_keys_with_the_scans_of_a_commit() {
    let (_cluster, issuer, mut gateway) = start();
    patiently(|| gateway.post("/v1/commit", &put("lovelace")));
    gateway.token = issuer.token(INSURER, "write", &[]);
    let is_empty_through = |name: &str| {
        let (through, version) = (format!("rec/r0/g/{name}"), scan_version(&[]).to_string());
        let scan = json!({"prefix": "rec/r0/g/", "through": through, "version": version});
        patiently(|| gateway.post("/v1/commit", &json!({"scans": [scan]})))
    };
    let [before, after] = ["l", "m"].map(is_empty_through);
    assert_eq!(before, after);
    assert_eq!(after["type"], "urn:ledgerline:out-of-scope");
}
