//! Histories of real clusters, put before our checker and two that this project did not write.

use std::fs::File;
use std::io::BufReader;
use std::process::Command;
use std::sync::Mutex;

use ledgerline_history::{History, Operation, Outcome, Record, Trace, Workload, check, generate};
use ledgerline_referees::{Verdict, adya, porcupine};

const SHARDS: u32 = 2;

fn small() -> Workload {
    Workload {
        transactions: 200,
        per_second: 50,
        regions: SHARDS,
        rule_breaking_percent: 5,
        ..Workload::default()
    }
}

fn large() -> Workload {
    Workload { transactions: 5_000, per_second: 400, members: 24, records: 200, ..small() }
}

fn replay(trace: &Trace, flags: &[&str]) -> History {
    // One cluster at a time, since a starved one makes transactions overlap and the search explode.
    static MACHINE: Mutex<()> = Mutex::new(());
    let _alone = MACHINE.lock();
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

fn saved(history: &History) -> impl Iterator<Item = &Record> {
    history.records.iter().filter(|record| record.outcome == Outcome::Saved)
}

/// Makes the earliest reader that began after an update of a loaded key was saved miss that update.
fn with_a_stale_read(trace: &Trace, history: &History) -> History {
    let does = |record: &Record, key: &str, writes: bool| {
        let operations = trace.transactions[record.id as usize - 1].operations();
        let mut uses =
            operations.filter(|operation| operation.reads() && operation.writes() == writes);
        uses.any(|operation| Operation::key(operation) == key)
    };
    let choices = trace.loads.iter().filter_map(|load| {
        let updates = saved(history).filter(|record| does(record, &load.key, true));
        let updated_us = updates.map(|record| record.end_us).min()?;
        let reads = saved(history).filter(|record| does(record, &load.key, false));
        let later = reads.filter(|record| record.start_us > updated_us);
        later.map(|record| (record.start_us, record.id, &load.key)).min()
    });
    let (_, id, key) = choices.min().expect("too little was saved to show anything");
    let mut planted = history.clone();
    let reader = planted.records.iter_mut().find(|record| record.id == id).unwrap();
    reader.reads.insert(key.clone(), Some(0));
    planted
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

    let planted = with_a_stale_read(&trace, &history);
    assert_ne!(check(&trace, &planted), []);
    assert_ne!(referee(&trace, &planted).unwrap(), Verdict::Valid);
}

#[test]
fn porcupine_passes_a_small_history() {
    judge(porcupine, small(), &[]);
}

#[test]
fn porcupine_passes_a_small_history_under_attack() {
    judge(porcupine, Workload { misbehaving_percent: 4, ..small() }, &["--liars", "mixed"]);
}

#[test]
fn adya_passes_a_large_history() {
    judge(adya, large(), &[]);
}

#[test]
fn adya_passes_a_large_history_under_attack() {
    judge(adya, Workload { misbehaving_percent: 6, ..large() }, &["--liars", "mixed"]);
}
