//! Histories of real clusters, put before our checker and two that this project did not write.

use std::fs::File;
use std::io::BufReader;
use std::process::Command;

use ledgerline_history::{History, Outcome, Record, Seen, Trace, Workload, check, generate};
use ledgerline_referees::{Verdict, adya, porcupine};

const SHARDS: u32 = 2;

/// Rounds are short, so that porcupine's search ends however slowly the cluster runs.
fn small() -> Workload {
    Workload { transactions: 600, per_second: 100, members: 6, records: 4, round: 12, ..large() }
}

fn large() -> Workload {
    Workload {
        transactions: 5_000,
        per_second: 400,
        members: 24,
        regions: SHARDS,
        records: 200,
        rule_breaking_percent: 5,
        ..Workload::default()
    }
}

fn replay(trace: &Trace, flags: &[&str]) -> History {
    let folder = tempfile::tempdir().unwrap();
    trace.write(File::create(folder.path().join("trace.jsonl")).unwrap()).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_ledgerline"))
        .current_dir(&folder)
        .args(["bench", "--shards", &SHARDS.to_string()])
        .args(["--trace", "trace.jsonl", "--history", "history.jsonl"])
        .args(flags)
        .output()
        .unwrap();
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
    History::read(BufReader::new(File::open(folder.path().join("history.jsonl")).unwrap())).unwrap()
}

/// Puts one record that was written back to what was loaded.
fn with_a_lost_write(trace: &Trace, history: &History) -> History {
    let mut planted = history.clone();
    let is_loaded = |key: &str| trace.loads.iter().any(|load| load.key == key);
    let mut written = planted.finals.iter_mut().filter(|line| line.value != Some(0));
    let was_saved = |writer: Seen| saved(history).any(|record| Some(record.id.into()) == writer);
    let lost = written.find(|line| is_loaded(&line.key) && was_saved(line.value));
    lost.expect("too little was saved to show anything").value = Some(0);
    planted
}

fn saved(history: &History) -> impl Iterator<Item = &Record> {
    history.records.iter().filter(|record| record.outcome == Outcome::Saved)
}

/// The real history passes, and the same history with one value changed does not.
fn judge(
    referee: fn(&Trace, &History) -> std::io::Result<Verdict>,
    workload: Workload,
    flags: &[&str],
) {
    let trace = generate(&workload, 1);
    let history = replay(&trace, flags);
    println!("{} of {} were saved", saved(&history).count(), history.records.len());
    assert_eq!(check(&trace, &history), []);
    assert_eq!(referee(&trace, &history).unwrap(), Verdict::Valid);

    let planted = with_a_lost_write(&trace, &history);
    assert_ne!(check(&trace, &planted), []);
    assert_ne!(referee(&trace, &planted).unwrap(), Verdict::Valid);
}

#[test]
fn porcupine_passes_a_small_history() {
    judge(porcupine, small(), &[]);
}

#[test]
fn porcupine_passes_a_small_history_under_attack() {
    judge(porcupine, Workload { misbehaving_percent: 4, ..small() }, &["--liars", "restless"]);
}

#[test]
fn adya_passes_a_large_history() {
    judge(adya, large(), &[]);
}

#[test]
fn adya_passes_a_large_history_under_attack() {
    judge(adya, Workload { misbehaving_percent: 6, ..large() }, &["--liars", "restless"]);
}
