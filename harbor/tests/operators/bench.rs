//! `ledgerline bench` on small clusters. How fast they are is no concern of these tests.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use ledgerline_cluster::Cluster;
use ledgerline_history::{History, Outcome, Trace, Workload, generate};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::common::{BINARY, TestCluster, assert_fails_with, eventually, files_in};
use crate::exchange::harbor_plan;

/// Keys that outside tools depend on.
const KEYS: [&str; 15] = [
    "offered_per_s",
    "saved_per_s",
    "saved_share",
    "p50_ms",
    "p99_ms",
    "max_ms",
    "fast_path_share",
    "batched_share",
    "cpu_us_per_tx",
    "verifications_per_tx",
    "hostile_held_share",
    "replica_rss_mb_max",
    "faults_injected",
    "violations",
    "reference_verify_us",
];

/// Runs in `dir`, with its temporary folders in `dir/temporary`.
fn command(dir: &Path, flags: &str) -> Command {
    fs::create_dir_all(dir.join("temporary")).unwrap();
    let mut command = Command::new(BINARY);
    command.arg("bench").args(flags.split(' ')).arg("--json");
    command.current_dir(dir).env("TMPDIR", dir.join("temporary"));
    command
}

fn report(output: &Output) -> Value {
    let said = String::from_utf8_lossy(&output.stdout);
    let last = said.lines().last().and_then(|line| serde_json::from_str(line).ok());
    last.unwrap_or_else(|| panic!("{said}{}", String::from_utf8_lossy(&output.stderr)))
}

fn leftovers(dir: &Path) -> usize {
    fs::read_dir(dir.join("temporary")).unwrap().count()
}

/// The report of a run that saved something, found no violation, and cleaned up.
#[track_caller]
fn clean_run(dir: &TempDir, flags: &str) -> Value {
    let output = command(dir.path(), flags).output().unwrap();
    let report = report(&output);
    assert!(output.status.success() && report["violations"] == 0, "{report}");
    assert!(KEYS.iter().all(|key| report[key].is_number()), "{report}");
    assert!(number(&report, "saved") > 0.0 && number(&report, "audited_keys") > 0.0, "{report}");
    assert_eq!(leftovers(dir.path()), 0);
    report
}

fn number(report: &Value, key: &str) -> f64 {
    report[key].as_f64().unwrap()
}

fn replay(trace: &str, flags: &str) -> (Value, History) {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("trace"), trace).unwrap();
    let report = clean_run(&dir, &format!("--trace trace --history history {flags}"));
    let history = File::open(dir.path().join("history")).unwrap();
    (report, History::read(BufReader::new(history)).unwrap())
}

#[test]
fn harbor_runs_twice_on_a_cluster_that_is_kept() {
    let dir = tempdir().unwrap();
    for more in ["", " --idempotency-keys"] {
        let flags = "--shards 2 --members 10 --rate 40 --seconds 4 --generators 3 --cluster kept";
        let report = clean_run(&dir, &format!("{flags}{more}"));
        for key in
            ["cpu_us_per_tx", "verifications_per_tx", "replica_rss_mb_max", "cross_shard_share"]
        {
            assert!(number(&report, key) > 0.0, "{report}");
        }
        assert!(report["outcomes"]["denied"].is_null(), "{report}");
        assert!(!Cluster::open(dir.path().join("kept")).unwrap().is_running());
    }
}

#[test]
fn old_documents_are_read_in_a_later_run_and_the_audit_misses_those_never_loaded() {
    let dir = tempdir().unwrap();
    let flags = "--shards 1 --members 10 --rate 40 --seconds 2 --cluster kept --old-percent 60";
    let flags = format!("{flags} --light-percent 20 --old-documents");
    for more in ["100", "150 --old-loaded 100"] {
        let report = clean_run(&dir, &format!("{flags} {more}"));
        for bytes in ["1000", "10000"] {
            assert!(number(&report["old_reads"][bytes], "calls") > 0.0, "{report}");
        }
    }
    let output = command(dir.path(), &format!("{flags} 300 --old-loaded 300")).output().unwrap();
    let missed = report(&output)["first_violations"][0].to_string();
    assert!(!output.status.success() && missed.contains("/archive"), "{missed}");
}

#[test]
fn harbor_stays_correct_beside_a_liar_and_hostile_members() {
    let load = "--members 20 --rate 40 --seconds 4 --liars mixed --hostile-percent 20";
    // One shard ends what is deserted by its own timers. Only verdicts of several need a finisher.
    for (shards, attacks, sign) in
        [(1, "", "abandoned"), (2, " --misbehave stall-early,stall-late", "finisher_started")]
    {
        let report = clean_run(&tempdir().unwrap(), &format!("--shards {shards} {load}{attacks}"));
        assert_eq!((&report["liars"], &report["hostile_members"]), (&shards.into(), &2.into()));
        assert!(number(&report["events"], sign) > 0.0, "{report}");
        assert!(number(&report, "hostile_held_share") > 0.0, "{report}");
    }
}

/// The simulator holds the defence to its deadlines. This shows that the raids bite on real
/// connections, and that the shard seals all that they leave.
#[test]
fn each_raid_gets_commit_votes_and_honest_work_goes_on() {
    for raid in ["flood", "flood-across", "freeze", "junk", "defect"] {
        let hostile = format!("--hostile-members 6 --hostile-percent 50 --misbehave {raid}");
        let flags = format!("--shards 2 --members 20 --rate 40 --seconds 4 --probes {hostile}");
        let report = clean_run(&tempdir().unwrap(), &flags);
        assert!(number(&report, "hostile_transactions") > 0.0, "{report}");
        assert!(raid == "junk" || number(&report, "hostile_held_share") > 0.0, "{report}");
        for probe in ["victim_write", "large_write"] {
            assert!(number(&report[probe], "saved") > 0.0, "{report}");
        }
    }
}

#[track_caller]
fn survives(fault: &str) -> Value {
    let flags = format!("--shards 1 --members 8 --rate 20 --seconds 6 --faults {fault}");
    let report = clean_run(&tempdir().unwrap(), &flags);
    assert!(report["faults_injected"] == 1 && report["faults"][0]["kind"] == fault, "{report}");
    report
}

#[test]
fn a_replica_that_is_killed_paused_or_cut_off_misses_votes_and_nothing_is_lost() {
    for fault in ["kill", "pause", "partition"] {
        let report = survives(fault);
        assert!(number(&report, "fast_path_share") > 0.75, "five need no later round: {report}");
        // One that was paused finds the parts in its sockets.
        let signs = ["part_fetched", "handed_over", "caught_up"];
        let has_made_up = signs.iter().any(|event| report["events"][event].is_number());
        let was_silent = report["faults"][0]["was_silent"] == true;
        assert!(if fault == "pause" { was_silent } else { has_made_up }, "{report}");
    }
}

/// The fault lasts for longer than what is left of the load.
#[test]
fn what_a_replica_makes_up_for_after_the_load_is_counted() {
    let flags = "--shards 1 --members 8 --rate 20 --seconds 3 --faults kill";
    let report = clean_run(&tempdir().unwrap(), flags);
    assert!(number(&report["faults"][0], "ended_s") > 3.0, "{report}");
    let signs = ["part_fetched", "handed_over", "caught_up"];
    assert!(signs.iter().any(|event| report["events"][event].is_number()), "{report}");
}

#[test]
fn a_replica_whose_disk_is_wiped_old_or_corrupt_rebuilds_itself() {
    for fault in ["wipe", "rollback", "corrupt"] {
        let report = survives(fault);
        assert!(report["faults"][0]["serving_after_ms"].is_number(), "{report}");
    }
}

#[test]
fn service_returns_after_the_quorum_was_lost() {
    for fault in ["restart-all", "quorum-loss"] {
        let report = survives(fault);
        assert!(report["faults"][0]["service_back_after_ms"].is_number(), "{report}");
        assert!(report["faults"][0]["sealing_after_ms"].is_number(), "{report}");
    }
}

#[test]
fn nothing_is_lost_in_a_rolling_restart_or_while_the_charter_changes() {
    survives("rolling-restart");
    survives("amend");
}

/// Each line touches keys of its own, so that what becomes of it does not depend on timing.
const RULES: &str = r#"{"trace": 1, "name": "rules", "members": 3, "regions": 2}
{"load": "rec/r0/a/large", "size": 1048576}
{"load": "once/r1/a/taken", "size": 8}
{"id": 1, "at_us": 0, "member": 0, "steps": [[["update", "rec/r0/a/large", 1048576], ["get", "rec/r1/a/none"]], [["get", "acct/m2/none"]]]}
{"id": 2, "at_us": 10, "member": 1, "steps": [[["add", "acct/m1/a", -120], ["add", "acct/m2/a", 120]]]}
{"id": 3, "at_us": 20, "member": 1, "steps": [[["add", "acct/m0/b", -5], ["add", "acct/m1/b", 5]]]}
{"id": 4, "at_us": 30, "member": 1, "steps": [[["add", "acct/m1/c", 5]]]}
{"id": 5, "at_us": 40, "member": 0, "steps": [[["put", "once/r1/a/taken", 20]]]}
{"id": 6, "at_us": 50, "member": 0, "steps": [[["put", "once/r1/a/free", 20]]]}
{"id": 7, "at_us": 60, "member": 0, "steps": [[["put", "rec/r1/a/huge", 1048577]]]}
{"id": 8, "at_us": 70, "member": 1, "steps": [[["put", "rec/r1/a/unsendable", 11000000]]]}
{"id": 9, "at_us": 2000000, "member": 2, "steps": [[["put", "once/r0/a/stalled", 9]]], "misbehave": "stall-late"}
"#;

#[test]
fn a_history_says_what_became_of_each_line_of_a_trace() {
    use Outcome::{Denied, Saved, Unknown};
    let (report, history) = replay(RULES, "--shards 2 --speed 2");
    let outcomes: Vec<_> = history.records.iter().map(|record| record.outcome).collect();
    assert_eq!(outcomes, [Saved, Saved, Denied, Denied, Denied, Saved, Denied, Denied, Unknown]);
    assert_eq!((&report["offered"], history.records[8].due_us), (&8.into(), 1_000_000));

    let reads: Vec<_> = history.records.iter().flat_map(|record| record.reads.values()).collect();
    assert_eq!(reads, [&Some(0), &Some(0), &None]);
    let last = |key| history.finals.iter().find(|last| last.key == key).unwrap().value;
    let keys = ["rec/r0/a/large", "acct/m1/a", "acct/m0/b", "once/r1/a/taken", "rec/r1/a/huge"];
    assert_eq!(keys.map(last), [Some(1), Some(-120), Some(0), Some(0), None]);
    assert_eq!(history.finals.len(), 11);
}

#[test]
fn a_contended_trace_with_misbehaviour_passes_the_checker() {
    let (transactions, per_second) = (200, 50);
    let workload =
        Workload { transactions, per_second, misbehaving_percent: 5, ..Workload::default() };
    let mut trace = Vec::new();
    generate(&workload, 1).write(&mut trace).unwrap();
    let (_, history) =
        replay(str::from_utf8(&trace).unwrap(), "--shards 2 --liars forge --generators 2");
    assert_eq!(history.records.len(), 200);
    assert_eq!(ledgerline_history::check(&Trace::read(&trace[..]).unwrap(), &history), []);
}

#[test]
fn a_bad_trace_is_refused_with_its_reason() {
    let dir = tempdir().unwrap();
    let header = r#"{"trace": 1, "name": "bad", "members": 6, "regions": 1}"#;
    let getting =
        |key| format!(r#"{{"id": 7, "at_us": 0, "member": 0, "steps": [[["get", "{key}"]]]}}"#);
    for (line, reason) in [
        ("{".into(), "line 2"),
        (getting("rec/r1/a/b"), "transaction 7 of the trace is wrong: `rec/r1/a/b` has no shard"),
        (getting("account/m0"), "is not in `rec/`, `once/` or `acct/`"),
        (r#"{"load": "rec/r0/a/b", "size": 1048577}"#.into(), "loads over 1 MiB"),
    ] {
        fs::write(dir.path().join("trace"), format!("{header}\n{line}\n")).unwrap();
        assert_fails_with(
            &command(dir.path(), "--shards 1 --trace trace").output().unwrap(),
            reason,
        );
        assert_eq!(leftovers(dir.path()), 0);
    }
}

/// An outsider changes a key after the benchmark has loaded it, and before it is read back.
#[tokio::test]
async fn a_write_that_the_audit_cannot_account_for_fails_the_run() {
    let (dir, cluster) = (tempdir().unwrap(), TestCluster::start(&harbor_plan(1, 8)));
    let trace = r#"{"trace": 1, "name": "tampered", "members": 6, "regions": 1}
{"load": "rec/r0/a/b", "size": 50}
{"id": 1, "at_us": 600000000, "member": 0, "steps": [[["update", "rec/r0/a/b", 50]]]}"#;
    fs::write(dir.path().join("trace"), trace).unwrap();
    let flags = format!("--trace trace --speed 60 --cluster {}", cluster.dir().display());
    let bench = command(dir.path(), &flags).stdout(Stdio::piped()).spawn().unwrap();

    let client = cluster.client(7).await;
    while crate::common::patiently(|| client.get("rec/r0/a/b")).await.unwrap().is_none() {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let tamper = |transaction: ledgerline_client::Transaction| async move {
        transaction.put("rec/r0/a/b", [0; 50]);
        Ok(())
    };
    crate::common::patiently(|| client.transact(tamper)).await.unwrap();

    let output = bench.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let violation = report(&output)["first_violations"][0].to_string();
    assert!(
        violation.contains("rec/r0/a/b was read with a value that no committed"),
        "{violation}"
    );
    assert!(cluster.is_running());
    assert_fails_with(&command(dir.path(), &flags).output().unwrap(), "needs its keys empty");
}

#[test]
fn ctrl_c_leaves_no_process_and_no_folder() {
    let dir = tempdir().unwrap();
    let mut command = command(dir.path(), "--shards 1 --members 8 --rate 20 --seconds 600");
    let bench = command.stderr(Stdio::piped()).spawn().unwrap();
    let folder = dir.path().to_str().unwrap();
    let processes = || {
        let lines = fs::read_dir("/proc").unwrap().flatten().map(|at| at.path().join("cmdline"));
        lines.flat_map(fs::read_to_string).filter(|line| line.contains(folder)).count()
    };
    eventually("six replicas and a generator run", || processes() == 7);

    kill_process(Pid::from_child(&bench), Signal::INT).unwrap();
    assert_fails_with(&bench.wait_with_output().unwrap(), "interrupted");
    eventually("they have all gone", || processes() == 0);
    assert_eq!(files_in(dir.path()), [] as [&Path; 0]);
}

#[test]
fn a_shape_of_traffic_reports_its_hot_record_apart() {
    let flags = "--shards 1 --members 6 --rate 50 --seconds 3 --surge 2 --traffic hot-read";
    let report = clean_run(&tempdir().unwrap(), flags);
    let updates = number(&report["hot_record"], "offered");
    assert!(0.0 < updates && updates < number(&report, "offered") / 5.0, "{report}");
}

#[test]
fn calls_at_a_distant_record_are_batched_unless_that_is_turned_off() {
    for traffic in ["--traffic one-record", "--patients 1"] {
        let flags =
            format!("--shards 1 --members 6 --rate 200 --seconds 3 --round-trip-ms 40 {traffic}");
        let report = clean_run(&tempdir().unwrap(), &flags);
        assert!(number(&report, "batched_share") > 0.0, "{report}");
        assert!(number(&report, "p50_ms") >= 40.0, "{report}");
        let report = clean_run(&tempdir().unwrap(), &format!("{flags} --no-batches"));
        assert_eq!(number(&report, "batched_share"), 0.0);
    }
}

/// An insurer's offers to some thirty hospitals are loaded in one transaction.
#[test]
fn harbor_loads_and_runs_at_a_distance() {
    let flags = "--shards 1 --members 40 --rate 100 --seconds 3 --round-trip-ms 70";
    let report = clean_run(&tempdir().unwrap(), flags);
    assert!(number(&report, "p50_ms") >= 70.0, "{report}");
}

#[test]
#[ignore = "it is timed"]
fn distant_clients_do_not_take_the_slow_path_for_an_overload() {
    let flags =
        "--shards 1 --members 10 --rate 1000 --seconds 16 --traffic even --round-trip-ms 70";
    for trouble in ["--liars slow", "--faults lose-each"] {
        let report = clean_run(&tempdir().unwrap(), &format!("{flags} {trouble}"));
        assert!(number(&report, "saved_share") >= 0.995, "{report}");
    }
}
