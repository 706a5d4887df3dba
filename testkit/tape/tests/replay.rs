//! Records a shard's replica under a short load, and plays the tape with the real program.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use ledgerline_client::{Client, Transaction};
use ledgerline_protocol::{Charter, Epoch, Levels, Phase, Timestamp};
use ledgerline_samples::{key, replica, terms};
use ledgerline_server::Config;
use ledgerline_storage::{DEFAULT_CACHE_BYTES, DataFolder, Owner};
use ledgerline_tape::{Folder, Taping};
use rustix::process::{Signal, getpid, kill_process};
use serde_json::Value;

const WRITES: usize = 60;

fn now() -> Timestamp {
    SystemTime::now().into()
}

/// Its replicas run on threads of this process, and the first is recorded.
fn start_shard(dir: &Path, tape: &Path) -> (Arc<Charter>, Vec<JoinHandle<()>>) {
    let mut terms = terms();
    terms.shards.truncate(1);
    (terms.founded, terms.level, terms.timing.epoch_ms) = (now(), Levels::BUILT.newest, 500);
    let ports = [(); 6].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    for (seat, port) in terms.shards[0].replicas.iter_mut().zip(ports) {
        seat.address = port.local_addr().unwrap().to_string();
    }
    let charter = Arc::new(Charter::new(terms).unwrap());
    let mut replicas = Vec::new();
    for me in charter.replicas() {
        let (key, data_dir) = (key(&me.to_string()), dir.join(me.to_string()));
        let owner = Owner { consortium: charter.consortium(), replica: me };
        DataFolder::found(&data_dir, owner, &key).unwrap();
        let config = Config {
            charter: charter.clone(),
            key,
            data_dir,
            listen: None,
            monitor: None,
            read_log: None,
            cache_bytes: DEFAULT_CACHE_BYTES,
            memory_bytes: None,
            levels: Levels::BUILT,
        };
        let taping = Taping { tape: Some(tape.into()), recorded: me == replica(0, 0), stretch: 1 };
        replicas.push(thread::spawn(move || taping.run(config, ()).unwrap()));
    }
    (charter, replicas)
}

async fn wait_for_seal(client: &Client, epoch: Epoch) {
    for replica in client.charter().replicas() {
        while !client
            .health(replica)
            .await
            .is_ok_and(|it| it.phase == Phase::Serving && it.applied >= epoch)
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

async fn record(dir: &Path, tape: &Path) {
    let (charter, replicas) = start_shard(dir, tape);
    let client = Client::connect(charter.clone(), &key("m0")).await.unwrap();
    wait_for_seal(&client, Epoch(0)).await;
    let began = now();
    for number in 0..WRITES {
        let note = &*format!("note/r0/m0/{}", number % 7);
        let append = |transaction: Transaction| async move {
            let before = transaction.get(note).await?.map_or(0, |it| it.len());
            transaction.put(note, vec![0; before + 1]);
            Ok::<_, ledgerline_client::Error>(())
        };
        client.transact(append).await.unwrap();
    }
    Folder(tape.to_owned()).keep_window(began..now()).unwrap();
    wait_for_seal(&client, charter.epoch_of(now()) + 1).await;
    // RocksDB aborts a process that exits while a store is in use.
    kill_process(getpid(), Signal::TERM).unwrap();
    replicas.into_iter().for_each(|it| it.join().unwrap());
}

/// Whether the program succeeded, and its report.
fn replay(tape: &Path, flags: &[&str]) -> (bool, Value) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline-replay"));
    let output = command.arg(tape).args(["--json", "--times=1"]).args(flags).output().unwrap();
    let report = serde_json::from_slice(&output.stdout);
    (output.status.success(), report.unwrap_or_else(|_| panic!("{output:?}")))
}

#[tokio::test]
async fn a_replay_has_the_recorded_seals_and_one_that_diverges_has_no_figures() {
    let dir = tempfile::tempdir().unwrap();
    let tape = &dir.path().join("tape");
    record(dir.path(), tape).await;

    for flags in [&[][..], &["--one-thread"]] {
        let (succeeded, report) = replay(tape, flags);
        let [seals, votes] = ["seals", "votes"].map(|kind| &report["fidelity"][0][kind]);
        assert!(succeeded && seals["same"].as_u64() > Some(0) && seals["other"] == 0, "{report}");
        assert!(votes["same"].as_u64() > Some(0), "{report}");
        assert!(report["median"]["stage_us"]["voter: voting"].as_f64() > Some(0.0), "{report}");
        assert_eq!(report["median"]["thread_us"]["log"].is_number(), flags.is_empty(), "{report}");
    }

    // Parts with other keys are not those that their headers name, so the replica cannot vote for them.
    let (mut bytes, name) = (fs::read(tape.join("tape")).unwrap(), b"note/r0/m0/3");
    while let Some(place) = bytes.windows(name.len()).position(|it| it == name) {
        bytes[place + name.len() - 1] = b'9';
    }
    // The recorder still has the old file open.
    fs::remove_file(tape.join("tape")).unwrap();
    fs::write(tape.join("tape"), bytes).unwrap();
    let (succeeded, report) = replay(tape, &[]);
    assert!(!succeeded && report["is_faithful"] == false && report["median"].is_null(), "{report}");
}
