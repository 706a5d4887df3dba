//! History that has expired, seals that have stopped, and a member whose clock is off.

use std::process::Command;

use ledgerline_client::{Error, Outage, ShardId};
use ledgerline_cluster::Plan;
use ledgerline_protocol::Timing;
use serde_json::Value;

use super::{Desk, Running};
use crate::common::{eventually, printed_by, replica};

#[test]
fn history_that_has_expired_is_called_so() {
    let timing = Timing { epoch_ms: 100, retention_epochs: 16, ..Timing::default() };
    let desk = Desk::new(&Plan { timing, ..Plan::default() });
    desk.said("put once/r0/g/1 x --create --keep old");
    let in_its_time = desk.cluster.health(replica(0, 0)).unwrap().closed;
    // Replicas also remember the last few epochs that they were asked about.
    desk.cluster.wait_for(&desk.cluster.replicas(), |it| it.applied > in_its_time + 60).unwrap();

    desk.fails("watch once --from oldest --once", 3, "past the retention period");
    for words in
        ["outcome --proof old.proof", "receipt --proof old.proof", "receipt --record once/r0/g/1"]
    {
        let said = desk.fails(words, 3, "past the retention period");
        assert!(!said.contains("later"), "{said}");
    }
}

#[test]
fn history_that_has_expired_is_called_so_beside_a_silent_liar_and_an_outage() {
    let timing = Timing { epoch_ms: 100, retention_epochs: 16, ..Timing::default() };
    let mut desk = Desk::new(&Plan { timing, ..Plan::default() });
    desk.said("put once/r0/g/1 x --create");
    let in_its_time = desk.cluster.health(replica(0, 0)).unwrap().closed;
    desk.cluster.wait_for(&desk.cluster.replicas(), |it| it.applied > in_its_time + 80).unwrap();
    desk.cluster.pause(replica(0, 0)).unwrap();
    desk.cluster.kill(replica(0, 1)).unwrap();

    desk.fails("watch once --from oldest --once", 3, "past the retention period");
    desk.fails("receipt --record once/r0/g/1", 3, "past the retention period");
}

#[tokio::test]
async fn seals_that_have_stopped_are_reported_with_their_age() {
    let desk = Desk::new(&Plan::new(2, 8));
    // Shard 0 has all of its replicas, and cannot seal past a transaction that shard 1 holds up.
    ShardId(1).replicas().for_each(|replica| desk.cluster.pause(replica).unwrap());
    let strand = "txn put rec/r0/g/1 x put rec/r1/g/1 x --timeout 2s";
    eventually("it is stranded", || desk.run(strand).status.code() == Some(7));

    let stopped = "shard 0 has sealed nothing for ";
    let status = || String::from_utf8(desk.run("status --patience 500ms").stderr).unwrap();
    eventually("status says so", || status().contains(stopped));
    let status: Value = serde_json::from_slice(&desk.run("status --json").stdout).unwrap();
    assert_eq!(status["shards"][0]["seals_stopped"], true);
    desk.fails("get rec/r0/g/2 --snapshot --timeout 1s", 6, stopped);
    desk.fails("watch rec/r0 --once --timeout 1s", 6, stopped);
    let log = std::fs::File::create(desk.file("log")).unwrap();
    let _watching = Running(desk.command("watch rec/r0").stderr(log).spawn().unwrap());
    let warned = || std::fs::read_to_string(desk.file("log")).unwrap().contains(stopped);
    eventually("a running watch says so", warned);

    let client = desk.cluster.client(0).await;
    let mut feed = client.feed("rec/r0", ledgerline_client::Start::Now).await.unwrap();
    let errors =
        [client.snapshot().await.err(), feed.try_next().await.err(), feed.next().await.err()];
    for error in errors {
        let Some(Error::Unavailable(Outage::SealsStopped { shard, age })) = error else {
            panic!("{error:?}")
        };
        assert!(shard == ShardId(0) && age.as_secs() >= 10, "{shard:?} {age:?}");
    }

    ShardId(1).replicas().for_each(|replica| desk.cluster.resume(replica).unwrap());
    eventually("they have resumed", || desk.run("status").status.success());
}

/// Makes `skew.so`, which moves the clock of a command that preloads it.
fn compile_skew(desk: &Desk) {
    desk.write("skew.c", include_str!("../../common/skew.c"));
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "skew.so", "skew.c"]).current_dir(&desk.folder);
    printed_by(&compile.output().unwrap());
}

#[test]
fn a_member_whose_clock_is_ahead_is_served_by_four_replicas() {
    let mut desk = Desk::new(&Plan::default());
    compile_skew(&desk);
    let put = |desk: &Desk, skew_ms: &str| {
        let mut command = desk.command(&format!("put rec/r0/g/1 x{skew_ms}"));
        command.env("LD_PRELOAD", desk.file("skew.so")).env("SKEW_MS", skew_ms);
        command.output().unwrap().status.code()
    };
    assert_eq!(put(&desk, "60000"), Some(0));
    desk.cluster.kill_together(&[replica(0, 0), replica(0, 1)]).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    let codes = ["0", "60000", "-4000", "-3600000"].map(|skew_ms| put(&desk, skew_ms));
    assert_eq!(codes, [Some(0); 4], "7 is an unknown outcome");
}

#[test]
fn a_member_whose_clock_is_off_is_served_and_told() {
    let desk = Desk::with_liars();
    compile_skew(&desk);
    for skew_ms in [800, -5_000, 3_600_000, -3_600_000_i64] {
        let run = |words: &str| {
            let mut command = desk.command(words);
            command.env("LD_PRELOAD", desk.file("skew.so")).env("SKEW_MS", skew_ms.to_string());
            command.output().unwrap()
        };
        let saved = run(&format!("txn put rec/r0/g/1 {skew_ms} put rec/r1/g/1 x"));
        printed_by(&saved);
        let (warning, way) = (
            String::from_utf8_lossy(&saved.stderr),
            if skew_ms > 0 { "ahead of" } else { "behind" },
        );
        assert!(warning.contains(&format!(" s {way} the replicas'")), "{warning}");
        for read in ["get rec/r0/g/1", "get rec/r0/g/1 acct/m0/a", "get rec/r0/g/1 --snapshot"] {
            assert!(printed_by(&run(read)).contains(&format!("{skew_ms}\n")), "{read}");
        }

        let status: Value = serde_json::from_str(&printed_by(&run("status --json"))).unwrap();
        let found = status["clock_ahead_ms"].as_i64().unwrap();
        assert!(found.abs_diff(skew_ms) < 700, "{found} for {skew_ms}");
    }
    assert_eq!(desk.json("status")["clock_ahead_ms"], 0);
}

#[test]
fn a_watch_from_some_time_ago_misses_nothing_on_a_machine_whose_clock_is_ahead() {
    let desk = Desk::new(&Plan::default());
    compile_skew(&desk);
    desk.said("put rec/r0/g/1 x");
    let mut watch = desk.command("watch rec/r0 --from 10m --once");
    watch.env("LD_PRELOAD", desk.file("skew.so")).env("SKEW_MS", "3600000");
    assert!(printed_by(&watch.output().unwrap()).contains("rec/r0/g/1"));
}

/// The replicas stand still for longer than a check of the clock waits.
#[test]
fn a_watch_that_begins_in_an_outage_misses_nothing_on_a_machine_whose_clock_is_off() {
    let desk = Desk::new(&Plan::default());
    compile_skew(&desk);
    let replicas = desk.cluster.replicas();
    for (from, skew_ms) in [("10m", "3600000"), ("oldest", "-3600000")] {
        desk.said(&format!("put rec/r0/g/{from} x"));
        replicas.iter().for_each(|replica| desk.cluster.pause(*replica).unwrap());
        let mut watch = desk.command(&format!("watch rec/r0 --from {from} --once"));
        watch.env("LD_PRELOAD", desk.file("skew.so")).env("SKEW_MS", skew_ms);
        let watching = std::thread::spawn(move || watch.output().unwrap());
        std::thread::sleep(std::time::Duration::from_millis(1_300));
        replicas.iter().for_each(|replica| desk.cluster.resume(*replica).unwrap());
        let printed = printed_by(&watching.join().unwrap());
        assert!(printed.contains(&format!("rec/r0/g/{from}")), "from {from}: {printed}");
    }
}
