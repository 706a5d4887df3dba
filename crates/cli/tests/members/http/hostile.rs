//! Callers that misuse a gateway: they hang up, outstay their tokens, and leave answers untaken.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use ledgerline_cluster::Plan;
use ledgerline_protocol::{MemberId, scan_version};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde_json::{Value, json};

use super::{Gateway, patiently};
use crate::common::callers::{plain_gateway, put, request};
use crate::common::issuer::Issuer;
use crate::common::{TestCluster, eventually};

const INSURER: MemberId = MemberId(0);

/// A token of this age expires in 15 s, with the gateway's leeway.
const AGED: &str = "age=3595";

fn start() -> (TestCluster, Issuer, Gateway) {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&Plan::new(1, 8)));
    let gateway = plain_gateway(&cluster, &issuer, INSURER);
    (cluster, issuer, gateway)
}

/// It leaves the rest of the answer untaken.
fn status(caller: &mut TcpStream) -> u16 {
    let mut start = [0; "HTTP/1.1 200".len()];
    caller.read_exact(&mut start).unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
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
