//! What a backup reads, and who finds rot in the files that it does not.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ledgerline_cluster::Plan;
use ledgerline_protocol::Epoch;
use ledgerline_replica::{Change, Store};
use ledgerline_storage::{Backup, BackupError, Rereading, RocksStore, Transfer};

use super::{check, restore, rot, rot_file, series, take, text};
use crate::common::{
    TestCluster, assert_fails_with, contents_of, eventually, files_in, ledgerline, printed_by,
    replica,
};

const DOCUMENT_BYTES: u64 = 4_000;

/// A stopped replica, whose store the test writes to.
struct Stopped {
    cluster: TestCluster,
    data: PathBuf,
    series: PathBuf,
}

impl Stopped {
    fn new() -> Stopped {
        let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
        cluster.wait_until_sealed();
        fs::remove_dir_all(take(&cluster, owner).path).unwrap();
        cluster.kill_all().unwrap();
        Stopped { data: cluster.data_dir(owner), series: series(&cluster, owner), cluster }
    }

    /// Adds one table and one blob file.
    fn add(&self, documents: Range<u32>) {
        let row_key = self.cluster.replica_key(replica(0, 0)).row_key();
        let mut store = RocksStore::open(self.data.join("store"), row_key).unwrap();
        let put = |number: u32| Change::Put {
            key: [&[0xf0][..], &number.to_be_bytes()].concat(),
            value: vec![number as u8; DOCUMENT_BYTES as usize],
        };
        store.write(documents.map(put).collect());
        store.pin(Epoch(1));
        store.flush();
        eventually("they are on disk", || store.durable().is_some());
    }

    /// As if the store were far larger than what is reread in any case.
    fn take(&self, least_bytes: u64) -> Result<Transfer, BackupError> {
        // Its seal stands still, so the last backup must give up its name.
        let earlier = self.series.join("0");
        if let Some(last) = Backup::open(&self.series).ok().filter(|it| it.path() != earlier) {
            let _ = fs::remove_dir_all(&earlier);
            fs::rename(last.path(), earlier).unwrap();
        }
        self.take_again(least_bytes)
    }

    /// The same, under the name of the last backup.
    fn take_again(&self, least_bytes: u64) -> Result<Transfer, BackupError> {
        let rereading = Rereading { least_bytes, ..Rereading::default() };
        Ok(Backup::take_with(&self.data, &self.series, rereading)?.1)
    }

    fn newest(&self) -> PathBuf {
        Backup::open(&self.series).unwrap().path().to_owned()
    }
}

/// The bytes that this thread has read, and the calls that it has made for them.
fn reads() -> [u64; 2] {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    ["rchar: ", "syscr: "]
        .map(|name| counts.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse().unwrap())
}

fn newest_blob_file(store: PathBuf) -> PathBuf {
    files_in(&store).into_iter().filter(|it| text(it).ends_with(".blob")).max().unwrap()
}

#[test]
fn a_backup_reads_what_has_changed_and_no_document_by_itself() {
    let stopped = Stopped::new();
    let cost_of = |documents| {
        stopped.add(documents);
        let before = reads();
        let transfer = stopped.take(0).unwrap();
        let [bytes, calls] = [0, 1].map(|kind| reads()[kind] - before[kind]);
        (transfer, bytes, calls)
    };
    cost_of(0..1_000);
    let (_, small_bytes, small_calls) = cost_of(1_000..1_500);
    let (_, _, calls_for_many) = cost_of(1_500..15_000);
    let (transfer, large_bytes, large_calls) = cost_of(15_000..15_500);

    assert!(calls_for_many < 13_500 / 10, "{calls_for_many}");
    assert!(transfer.shared_bytes > 15_000 * DOCUMENT_BYTES, "{transfer:?}");
    assert!(transfer.read_bytes >= transfer.copied_bytes, "{transfer:?}");
    assert!(large_bytes < 5 * 500 * DOCUMENT_BYTES, "{large_bytes}");
    assert!(large_bytes < small_bytes * 5 / 4, "{small_bytes}, then {large_bytes}");
    assert!(large_calls < small_calls * 2, "{small_calls}, then {large_calls}");
}

#[test]
fn rot_in_a_shared_file_is_found_in_its_turn_and_mended() {
    let stopped = Stopped::new();
    stopped.add(0..100);
    stopped.take(0).unwrap();
    let (store, files) =
        (stopped.newest().join("store"), files_in(&stopped.newest().join("store")));
    rot(&store);
    rot_file(&newest_blob_file(store));
    // Each reads one more file, and owns up to the rest.
    let mut turns = files.iter().map(|_| stopped.take(1).unwrap());
    let mended = turns.find(|it| it.unread.is_none()).unwrap();
    assert!(mended.found_damage && mended.shared_bytes > 0, "{mended:?}");
    Backup::open(&stopped.series).unwrap().check_files().unwrap();
}

#[test]
fn a_backup_reads_every_file_once_there_is_reason_to_doubt_the_last() {
    let stopped = Stopped::new();
    stopped.add(0..100);
    stopped.take(0).unwrap();
    let reasons: [fn(&Stopped); 5] = [
        |it| assert_fails_with(&check(&it.cluster, &it.series, &[]), "the store is damaged"),
        |it| assert_fails_with(&restore(&it.series, &it.data.join("new")), "its files are not"),
        // Earlier releases kept none.
        |it| fs::remove_file(it.newest().join("last-read")).unwrap(),
        |it| rot_file(&it.newest().join("last-read")),
        |it| {
            let words = ["backup", "take", "--data", text(&it.data), "--to", text(&it.series)];
            let said = printed_by(&ledgerline(words.iter().chain(&["--reread-every", "0s"])));
            assert!(said.contains("Verified all"), "{said}");
        },
    ];
    for reason in reasons {
        assert!(stopped.take(0).unwrap().unread.is_some());
        rot(&stopped.newest().join("store"));
        reason(&stopped);
        let transfer = stopped.take(0).unwrap();
        assert!(transfer.shared_bytes > 100 * DOCUMENT_BYTES, "{transfer:?}");
        Backup::open(&stopped.series).unwrap().check_files().unwrap();
    }
}

#[test]
fn a_document_that_has_rotted_in_the_replicas_store_is_not_backed_up() {
    let stopped = Stopped::new();
    stopped.take(0).unwrap();
    stopped.add(0..100);
    rot_file(&newest_blob_file(stopped.data.join("store")));
    let refusal = stopped.take(0).unwrap_err().to_string();
    assert!(refusal.contains(".blob fails its checksums"), "{refusal}");
    assert_eq!(fs::read_dir(&stopped.series).unwrap().count(), 1);
}

fn cut_short(file: &Path) {
    let file = fs::File::options().write(true).open(file).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
}

fn write_over(file: &Path) {
    fs::write(file, vec![7; fs::metadata(file).unwrap().len() as usize]).unwrap();
}

fn lose(file: &Path) {
    fs::remove_file(file).unwrap();
}

#[test]
fn a_backup_can_be_restored_whichever_file_of_the_last_was_lost_cut_or_written_over() {
    let stopped = Stopped::new();
    stopped.add(0..100);
    stopped.take(0).unwrap();
    let (backup, restored) = (stopped.newest(), stopped.series.with_file_name("restored"));
    let names = || fs::read_dir(&backup).unwrap().map(|it| it.unwrap().path());
    let files =
        BTreeSet::from_iter(names().filter(|it| it.is_file() && !text(it).contains("/format-")));
    for file in files.iter().chain(&files_in(&backup.join("store"))) {
        for harm in [lose, cut_short, write_over] {
            for take in [Stopped::take, Stopped::take_again] {
                harm(file);
                take(&stopped, 0).unwrap();
                let owner = Backup::open(&stopped.series).unwrap().restore(&restored);
                assert_eq!(owner.map_err(|it| it.to_string()), Ok(replica(0, 0)), "{file:?}");
                assert!(file.exists(), "{file:?}");
                fs::remove_dir_all(&restored).unwrap();
            }
        }
    }
}

#[test]
fn a_shared_file_that_is_lost_or_altered_is_reported_and_casts_doubt_on_the_others() {
    let stopped = Stopped::new();
    stopped.add(0..100);
    stopped.take(0).unwrap();
    for take in [Stopped::take, Stopped::take_again] {
        for harm in [lose, cut_short, write_over] {
            harm(&newest_blob_file(stopped.newest().join("store")));
            let transfer = take(&stopped, 0).unwrap();
            assert!(transfer.found_damage && transfer.unread.is_none(), "{transfer:?}");
        }
        let touched = fs::File::open(newest_blob_file(stopped.newest().join("store"))).unwrap();
        touched.set_modified(SystemTime::now()).unwrap();
        assert!(!take(&stopped, 0).unwrap().found_damage);
    }
}

#[test]
fn a_restore_that_cannot_read_a_file_has_the_next_backup_read_them_all() {
    let stopped = Stopped::new();
    stopped.add(0..100);
    stopped.take(0).unwrap();
    // As with a bad sector, the reading fails, and the file looks the same afterwards.
    let (file, aside) = (newest_blob_file(stopped.newest().join("store")), stopped.data.join("it"));
    fs::rename(&file, &aside).unwrap();
    fs::create_dir(&file).unwrap();
    assert_fails_with(&restore(&stopped.series, &stopped.data.join("new")), "cannot restore");
    fs::remove_dir(&file).and_then(|()| fs::rename(&aside, &file)).unwrap();
    assert!(stopped.take(0).unwrap().unread.is_none());
}

#[test]
fn a_store_that_has_lost_a_file_or_its_end_is_not_backed_up() {
    let stopped = Stopped::new();
    stopped.take(0).unwrap();
    stopped.add(0..100);
    let store = stopped.data.join("store");
    let table = files_in(&store).into_iter().filter(|it| text(it).ends_with(".sst")).max().unwrap();
    for file in [table, newest_blob_file(store)] {
        let bytes = fs::read(&file).unwrap();
        for harm in [cut_short, write_over, lose] {
            harm(&file);
            assert!(stopped.take(0).is_err(), "{file:?}");
            assert_eq!(fs::read_dir(&stopped.series).unwrap().count(), 1);
        }
        fs::write(&file, bytes).unwrap();
    }
    stopped.take(0).unwrap();
}

/// Any way of reading less than all leaves some file unread, and rot may choose that one.
#[test]
#[should_panic(expected = "bug 640:")]
fn a_backup_that_is_confirmed_can_be_restored_whatever_has_rotted_since_the_last() {
    let stopped = Stopped::new();
    stopped.add(0..100);
    stopped.take(0).unwrap();
    rot_file(&newest_blob_file(stopped.newest().join("store")));
    stopped.take(0).unwrap();
    let checked = Backup::open(&stopped.series).unwrap().check_files();
    assert!(checked.is_ok(), "bug 640: {checked:?}");
}

#[test]
fn a_backup_is_restored_beside_the_vote_log_of_a_replica_that_has_emptied_its_store() {
    let stopped = Stopped::new();
    stopped.take(0).unwrap();
    let (store, log) = (stopped.data.join("store"), contents_of(&stopped.data.join("log")));
    fs::remove_dir_all(&store).unwrap();
    drop(RocksStore::open(&store, stopped.cluster.replica_key(replica(0, 0)).row_key()).unwrap());
    printed_by(&restore(&stopped.series, &stopped.data));
    assert_eq!(contents_of(&stopped.data.join("log")), log);
    assert_fails_with(&restore(&stopped.series, &stopped.data), "is not empty");
}
