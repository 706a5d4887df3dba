//! The first request to a gateway whose clock is an hour off, or has stood still.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::desk::{Desk, Gateway, replacing, resource};
use crate::common::tools::{repository, succeed};

const HOUR_MS: i64 = 3_600_000;

/// A gateway with the library of that `source` preloaded, and the `variable` that steers it.
fn gateway_under(desk: &Desk, source: &str, variable: (&str, &str)) -> Gateway {
    let library = desk.folder.path().join("clock.so");
    let source = repository().join(source);
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
    desk.gateway_with("m7", &[("LD_PRELOAD", library.to_str().unwrap()), variable])
}

fn gateway_ahead_by(desk: &Desk, skew_ms: i64) -> Gateway {
    gateway_under(desk, "crates/cli/tests/common/skew.c", ("SKEW_MS", &skew_ms.to_string()))
}

#[test]
fn a_correction_through_a_gateway_whose_clock_is_off_keeps_its_place_among_the_others() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let desk = Desk::open();
        let claim = desk.bill("fhir", resource("A", 1000));
        let correction = |dollars| replacing("A", resource("A", dollars));
        desk.bill("fhir", correction(900));
        let answer = gateway_ahead_by(&desk, skew_ms).post("/fhir/Claim", &correction(800));
        assert_eq!(desk.latest(&claim)["billed_cents"], 80_000, "{answer}");
        let results = desk.submit("fhir", correction(700));
        assert_eq!(desk.latest(&claim)["billed_cents"], 70_000, "{results:?}");
    }
}

#[test]
fn a_search_through_a_gateway_whose_clock_is_behind_finds_what_was_just_saved() {
    let desk = Desk::open();
    let gateway = gateway_ahead_by(&desk, -HOUR_MS);
    desk.bill("fhir", resource("A", 1000));
    assert_eq!(gateway.get("/fhir/Claim")["total"], 1);
}

#[test]
fn a_gateway_whose_clock_is_behind_does_not_say_that_a_snapshot_is_in_the_future() {
    let desk = Desk::open();
    desk.cluster.wait_until_sealed();
    let epoch = desk.gateway("m7").get("/v1/snapshot")["epoch"].clone();
    let path = format!("/v1/get?key=account/m7&epoch={epoch}");
    let item = gateway_ahead_by(&desk, -HOUR_MS).get(&path);
    assert_eq!(item["total"], "0", "{item}");
}

/// It wakes while the replicas stand still for longer than a check of the clock waits.
#[test]
fn a_gateway_that_was_suspended_does_not_go_by_the_time_at_which_it_stopped() {
    let (desk, seconds) = (Desk::open(), 6);
    let gateway =
        gateway_under(&desk, "harbor/tests/billing/suspended.c", ("SUSPENDED", "suspended"));
    let claim = desk.bill("fhir", resource("A", 1000));
    let correction = |dollars| replacing("A", resource("A", dollars));
    gateway.post("/fhir/Claim", &correction(900));

    let (pid, replicas) = (Pid::from_child(&gateway.process), desk.cluster.replicas());
    kill_process(pid, Signal::STOP).unwrap();
    sleep(Duration::from_secs(seconds));
    std::fs::write(desk.folder.path().join("suspended"), vec![0; seconds as usize]).unwrap();
    desk.bill("fhir", correction(800));
    replicas.iter().for_each(|replica| desk.cluster.pause(*replica).unwrap());
    kill_process(pid, Signal::CONT).unwrap();
    let answer = std::thread::scope(|scope| {
        let posting = scope.spawn(|| gateway.post("/fhir/Claim", &correction(700)));
        sleep(Duration::from_millis(1_500));
        replicas.iter().for_each(|replica| desk.cluster.resume(*replica).unwrap());
        posting.join().unwrap()
    });
    assert_eq!(desk.latest(&claim)["billed_cents"], 70_000, "{answer}");
}
