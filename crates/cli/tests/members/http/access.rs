//! A gateway that faces a network: TLS, an issuer's tokens, their scopes, and the access log.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use ledgerline_cluster::Plan;
use ledgerline_protocol::MemberId;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

use super::{Gateway, patiently, succeed};
use crate::common::callers::{access_log, put};
use crate::common::issuer::Issuer;
use crate::common::{BINARY, TestCluster, eventually, replica};

const INSURER: MemberId = MemberId(0);
const HOSPITAL: MemberId = MemberId(7);

fn start() -> (TestCluster, Issuer, Gateway) {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&Plan::new(1, 8)));
    let gateway = issuer.gateway(&cluster, INSURER);
    (cluster, issuer, gateway)
}

/// The status, and the `detail` if it is an error.
fn ask(gateway: &Gateway, token: &str) -> (u16, String) {
    let (status, body) = gateway.call("/v1/activity", &["--oauth2-bearer", token]);
    let body: Value = serde_json::from_str(&body).unwrap();
    (status, body["detail"].as_str().unwrap_or_default().into())
}

#[test]
fn expired_forged_and_misaddressed_tokens_are_refused() {
    let (_cluster, issuer, gateway) = start();
    let token = |more: &str| issuer.token(INSURER, "monitor", &[more]);
    for algorithm in ["alg=RS256", "alg=ES256", "alg=EdDSA"] {
        assert_eq!(ask(&gateway, &token(algorithm)).0, 200, "{algorithm}");
    }

    // The claims of a token that has every scope, under the signature of one that has not.
    let (modest, (grand, _)) = (token(""), gateway.token.rsplit_once('.').unwrap());
    let spliced = format!("{grand}.{}", modest.rsplit_once('.').unwrap().1);
    let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", grand.split_once('.').unwrap().1);
    for (token, why) in [
        (token("age=3700"), "has expired"),
        (spliced, "signature is wrong"),
        (unsigned, "not a token"),
        (Issuer::start().token(INSURER, "monitor", &[]), "not among the issuer's"),
        (issuer.token(HOSPITAL, "monitor", &[]), "another audience"),
        (issuer.token_from("other", INSURER, "monitor", &[]), "another issuer"),
    ] {
        let (status, detail) = ask(&gateway, &token);
        assert!(status == 401 && detail.contains(why), "{why}: {status} {detail}");
    }
    assert!(!gateway.file("gateway.token").exists(), "there is a way around the issuer");
}

#[test]
fn it_follows_a_change_of_keys_and_outlives_the_issuer() {
    let (_cluster, mut issuer, gateway) = start();
    issuer.replace_keys();
    let new = issuer.token(INSURER, "monitor", &[]);
    eventually("the new key is believed", || ask(&gateway, &new).0 == 200);
    assert_eq!(ask(&gateway, &gateway.token).0, 401);

    issuer.process.0.kill().unwrap();
    eventually("it has missed the issuer", || {
        assert_eq!(ask(&gateway, &gateway.token).0, 401);
        fs::read_to_string(gateway.file("log")).unwrap().contains("the issuer's last keys")
    });
    assert_eq!(ask(&gateway, &new).0, 200);
}

#[test]
fn a_feed_ends_with_its_token() {
    let (_cluster, issuer, gateway) = start();
    eventually("a feed has outlived its token", || {
        let brief = issuer.token(INSURER, "read", &["age=3605"]);
        let flags = ["--oauth2-bearer", &brief, "--max-time", "300"];
        let (status, events) = gateway.call("/v1/feed?prefix=rec/r0/", &flags);
        status == 200 && events.contains("event: problem") && events.contains("has expired")
    });
}

#[test]
fn it_does_not_start_with_settings_that_are_unsafe_or_cannot_work() {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&Plan::default()));
    let oidc = "--access-log access.log --oidc-audience a --oidc-issuer";
    let url = issuer.url();
    for (flags, complaint) in [
        ("--listen 0.0.0.0:0".into(), "in the clear"),
        ("--tls-certificate tls.crt --tls-key ca.key".into(), "that certificate with that key"),
        ("--tls-certificate tls.key --tls-key tls.key".into(), "cannot read a certificate"),
        ("--tls-certificate tls.crt --tls-key tls.crt".into(), "private key"),
        ("--access-log no/such/folder".into(), "cannot write the access log"),
        (format!("--oidc-issuer {url}"), "--oidc-audience"),
        (format!("{oidc} {url}"), "invalid peer certificate"),
        (format!("{oidc} {url}/ --oidc-ca ca.crt"), "the issuer calls itself"),
        (format!("{oidc} http://login.example"), "not an https URL"),
    ] {
        let mut command = Command::new("timeout");
        command.args(["300", BINARY, "gateway"]).args(str::split(&flags, ' '));
        command.arg("--charter").arg(cluster.charter_path());
        command.arg("--key").arg(cluster.member_key_path(INSURER));
        let output = command.current_dir(issuer.file("")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(complaint), "{flags}: {said}");
    }
}

#[test]
fn nothing_is_done_that_cannot_be_logged_and_the_log_can_be_rotated() {
    let (_cluster, _issuer, gateway) = start();
    let log = gateway.file("access.log");
    fs::rename(&log, gateway.file("rotated")).unwrap();
    std::os::unix::fs::symlink("/dev/full", &log).unwrap();
    let refused = gateway.post("/v1/commit", &put("unlogged"));
    assert_eq!(refused["detail"], "the access log cannot be written");
    let (_, metrics) = gateway.call("/metrics", &["--oauth2-bearer", &gateway.token]);
    assert!(metrics.contains("access_log_lost_total 1\n"), "{metrics}");

    fs::remove_file(&log).unwrap();
    assert_eq!(patiently(|| gateway.get("/v1/get?key=rec/r0/g/unlogged"))["version"], "absent");
    assert_eq!(access_log(&gateway)[0]["route"], "/v1/get");
}

#[test]
fn a_line_that_a_full_disk_cuts_short_does_not_spoil_the_next() {
    let cluster = TestCluster::start(&Plan::default());
    let gateway = Gateway::start(&cluster);
    let leave_room = |bytes| {
        let limit = Rlimit { current: bytes, maximum: None };
        prlimit(Some(Pid::from_child(&gateway.process.0)), Resource::Fsize, limit).unwrap();
    };
    leave_room(Some(50));
    assert_eq!(gateway.post("/v1/commit", &put("a"))["detail"], "the access log cannot be written");
    leave_room(None);
    gateway.post("/v1/commit", &put("b"));
    let events = Vec::from_iter(access_log(&gateway).into_iter().map(|line| line["event"].clone()));
    assert_eq!(events, ["began", "ended"]);
}

#[test]
fn a_caller_who_hangs_up_is_logged_all_the_same() {
    let (mut cluster, _issuer, gateway) = start();
    (0..3).for_each(|seat| cluster.kill(replica(0, seat)).unwrap());
    eventually("the gateway has been left with a request", || {
        let mut curl = gateway.curl("/v1/commit");
        curl.args(["--oauth2-bearer", &gateway.token, "--max-time", "1", "--json"]);
        curl.arg(put("abandoned").to_string()).output().unwrap();
        access_log(&gateway).last().is_some_and(|line| line["event"] == "began")
    });
    let log = access_log(&gateway);
    assert_eq!(log.last().unwrap()["subject"], "anything");
}

#[test]
fn every_saved_transaction_is_in_the_log_while_strangers_knock_and_replicas_fail() {
    let (mut cluster, _issuer, gateway) = start();
    let write = |caller: usize| {
        let commit = |turn| gateway.post("/v1/commit", &put(&format!("{caller}-{turn}")));
        Vec::from_iter((0..40).map(commit))
    };
    let began = std::time::Instant::now();
    let answers = std::thread::scope(|scope| {
        let writers = [0, 1, 2, 3, 4, 5].map(|caller| scope.spawn(move || write(caller)));
        scope
            .spawn(|| succeed(gateway.curl("/v1/get?key=[1-2000]").args(["--oauth2-bearer", "x"])));
        eventually("some are saved", || {
            gateway.file("access.log").metadata().unwrap().len() > 9_000
        });
        cluster.kill(replica(0, 2)).unwrap();
        cluster.restart(replica(0, 2)).unwrap();
        writers.map(|writer| writer.join().unwrap()).concat()
    });

    let log = access_log(&gateway);
    let lines = |event: &'static str| log.iter().filter(move |line| line["event"] == event);
    let requests = |event| BTreeSet::from_iter(lines(event).map(|it| it["request"].to_string()));
    assert_eq!((requests("began").len(), requests("began")), (answers.len(), requests("ended")));
    let saved =
        answers.iter().map(|answer| &answer["transaction"]["id"]).filter(|it| !it.is_null());
    let logged = lines("ended").filter(|it| it["status"] == 200).map(|it| &it["transactions"][0]);
    let saved = BTreeSet::from_iter(saved.map(Value::to_string));
    assert!(!saved.is_empty());
    assert_eq!(saved, logged.map(Value::to_string).collect());
    assert!((1..=1 + began.elapsed().as_secs()).contains(&(lines("rejected").count() as u64)));
}
