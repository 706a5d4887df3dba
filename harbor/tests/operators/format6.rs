//! Upgrading a consortium that the release of disk format 6 ran, by the steps of `docs/operate/upgrading.md`.
//!
//! `make-format6.sh` made the archive, and says what is in it. Every process here has its clock set to a
//! minute after that ended, or the shards would first have to seal all the epochs since.

use std::fs::{self, Permissions};
use std::net::UdpSocket;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{SystemTime, UNIX_EPOCH};

use ledgerline_cluster::Cluster;
use ledgerline_protocol::{MemberId, MemberTerms, Proposal, ReplicaId};
use tempfile::TempDir;

use crate::common::tools::succeed;
use crate::common::{
    BINARY, assert_fails_with, contents_of, eventually, files_in, printed_by, replica,
};

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../harbor/tests/operators/format6.tar.xz");

/// The charter's ports are fixed, so whoever starts its replicas first binds this one.
const TURNS: &str = "127.0.0.1:9599";

struct Consortium {
    cluster: Cluster,
    turn: Option<UdpSocket>,
    dir: TempDir,
}

/// The replica of each shard that was not drained when the others stopped.
fn stragglers() -> [ReplicaId; 2] {
    [replica(0, 5), replica(1, 5)]
}

impl Consortium {
    fn unpack() -> Consortium {
        let dir = tempfile::tempdir().unwrap();
        succeed(Command::new("tar").args(["--no-same-owner", "-xf", ARCHIVE]).current_dir(&dir));
        fs::write(
            dir.path().join("skew.c"),
            include_str!("../../../crates/cli/tests/common/skew.c"),
        )
        .unwrap();
        succeed(
            Command::new("cc")
                .args(["-shared", "-fPIC", "-o", "skew.so", "skew.c"])
                .current_dir(&dir),
        );
        fs::create_dir(dir.path().join("exports")).unwrap();
        for folder in ["logs", "run"] {
            fs::create_dir(dir.path().join(folder)).unwrap();
        }
        let cluster = Cluster::open(&dir).unwrap().with_binary(dir.path().join("ledgerline"));
        let consortium = Consortium { cluster, turn: None, dir };
        consortium.set_clocks();
        consortium
    }

    fn set_clocks(&self) {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as i64;
        let skew = self.read("stopped").trim().parse::<i64>().unwrap() + 60_000 - now;
        let library = self.path("skew.so");
        for name in ["ledgerline", "ledgerline-replica"] {
            let (library, binary) = (library.display(), Path::new(BINARY).with_file_name(name));
            let script =
                format!("#!/bin/sh\nSKEW_MS={skew} LD_PRELOAD={library} exec {binary:?} \"$@\"\n");
            fs::write(self.path(name), script).unwrap();
            fs::set_permissions(self.path(name), Permissions::from_mode(0o755)).unwrap();
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Runs a line of the shell in its folder.
    fn run(&self, line: &str) -> Output {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("./{line}")]).current_dir(&self.dir);
        command
            .env("LEDGERLINE_CHARTER", "charter.toml")
            .env("LEDGERLINE_TIMEOUT", "60s")
            .output()
            .unwrap()
    }

    #[track_caller]
    fn says(&self, words: &str) -> String {
        printed_by(&self.run(&format!("ledgerline {words}")))
    }

    /// As an operator who has only `ledgerline-replica`.
    fn upgrade(&self, replica: ReplicaId, words: &str) -> Output {
        let folder =
            format!("--charter charter.toml --key keys/{replica}.key --data data/{replica}");
        self.run(&format!("ledgerline-replica upgrade {folder} {words}"))
    }

    #[track_caller]
    fn is_refused(&self, replica: ReplicaId, words: &str, complaint: &str) -> String {
        let before = contents_of(&self.cluster.data_dir(replica));
        let output = self.upgrade(replica, words);
        assert_fails_with(&output, complaint);
        assert!(
            contents_of(&self.cluster.data_dir(replica)) == before,
            "{replica} has been changed"
        );
        String::from_utf8(output.stdout).unwrap()
    }

    fn drained(&self) -> Vec<ReplicaId> {
        self.cluster.replicas().into_iter().filter(|it| !stragglers().contains(it)).collect()
    }

    fn check_all(&self) {
        for replica in self.cluster.replicas() {
            let output = self.upgrade(replica, &format!("--check --export exports/{replica}"));
            assert_eq!(output.status.success(), !stragglers().contains(&replica), "{output:?}");
        }
    }

    fn convert(&self, replica: ReplicaId, words: &str) {
        assert!(printed_by(&self.upgrade(replica, words)).contains("to disk format 7"));
    }

    fn start(&mut self, replicas: &[ReplicaId]) {
        if self.turn.is_none() {
            let turn = std::iter::repeat_with(|| {
                UdpSocket::bind(TURNS)
                    .inspect_err(|_| std::thread::sleep(crate::common::PATIENCE / 100))
            });
            self.turn = turn.flatten().next();
            self.set_clocks();
        }
        replicas.iter().for_each(|replica| self.cluster.restart(*replica).unwrap());
    }

    fn wait_until_serving(&self, counts: [usize; 2]) {
        eventually(&format!("{counts:?} replicas serve"), || {
            assert_eq!(self.cluster.dead(), []);
            let table = String::from_utf8(self.run("ledgerline status").stdout).unwrap();
            let shows = |(row, count): (&str, usize)| row.contains(&format!("{count} of 6"));
            table.lines().skip(1).zip(counts).filter(|it| shows(*it)).count() == counts.len()
        });
    }

    /// Nothing can be written before this.
    fn raise(&self) {
        let put = "ledgerline put note/r0/m4/eager yes --as m4 --idempotency-key eager";
        assert_fails_with(&self.run(put), "`ledgerline charter raise 2`");
        self.says("charter raise 2 --charter charter.toml --in 30s --out next.toml");
        // Each `charter sign` would wait for the replicas that are down.
        let mut proposal = Proposal::from_toml(&self.read("next.toml")).unwrap();
        (0..4).for_each(|it| proposal.sign(self.cluster.member_key(MemberId(it))));
        fs::write(self.path("next.toml"), proposal.to_toml()).unwrap();
        self.says("charter submit next.toml --force --charter charter.toml --key keys/m0.key");
        eventually("a write is saved", || self.run(put).status.success());
    }

    /// Adopts Harbor's present tables, without which a hospital cannot bill.
    fn upgrade_claims(&self) {
        let upgrade = "ledgerline claim upgrade --as m2";
        assert_fails_with(&self.run(upgrade), "must be amended");
        fs::write(self.path("outline.toml"), outline_of(self)).unwrap();
        self.says("charter propose outline.toml --charter charter.toml --in 15s --out next.toml");
        let fingerprint = Proposal::from_toml(&self.read("next.toml")).unwrap().terms.digest();
        let sign =
            format!("charter sign next.toml --charter charter.toml --fingerprint {fingerprint}");
        (0..4).for_each(|it| drop(self.says(&format!("{sign} --key keys/m{it}.key"))));
        self.says("charter submit next.toml --charter charter.toml --key keys/m0.key");
        eventually("the change is in force", || self.run(upgrade).status.success());
        self.says("claim upgrade --as m0");
    }

    /// Each is what the old build printed last.
    fn assert_nothing_is_lost(&self) {
        assert_eq!(self.says("export $(cat seen/prefixes)"), self.read("seen/export"));
        assert_eq!(self.says("get --json $(cat seen/keys)"), self.read("seen/get"));
        assert_eq!(self.says("get account/m2 --as m2"), self.read("seen/balance"));
        let sent = self.read("seen/sent");
        assert!(sent.lines().count() > 10);
        for id in sent.lines() {
            let region = id.parse::<u32>().unwrap() % 2;
            assert_eq!(self.says(&format!("get note/r{region}/m3/{id}")).trim(), id);
        }
        assert_eq!(self.run("ledgerline get note/r1/m5/late").status.code(), Some(3));
    }

    fn assert_all_agree(&self) {
        self.wait_until_serving([6, 6]);
        assert_eq!(self.says("audit").matches("6 of 6 replicas agree").count(), 2);
    }

    fn payments_mirrored(&self) -> String {
        let query = "SELECT count(*) FROM payments";
        succeed(Command::new("sqlite3").arg(self.path("mirror.db")).arg(query)).trim().into()
    }
}

impl Drop for Consortium {
    fn drop(&mut self) {
        for replica in self.cluster.replicas().into_iter().filter(|_| std::thread::panicking()) {
            eprintln!("{replica}: {}", self.cluster.last_words(replica));
        }
    }
}

#[test]
fn a_consortium_of_the_last_release_goes_on_with_all_that_it_had() {
    let mut consortium = Consortium::unpack();
    consortium.check_all();
    let (drained, [down, late]) = (consortium.drained(), stragglers());
    drained.iter().for_each(|replica| consortium.convert(*replica, "exports/*"));
    consortium.start(&drained);
    consortium.wait_until_serving([5, 5]);
    consortium.assert_nothing_is_lost();

    // The old key, and each kind of proof that it signed.
    for name in ["founding", "rotated", "five-replicas"] {
        consortium.says(&format!("verify proofs/{name}.proof --parts proofs/{name}.parts"));
        consortium.says(&format!("verify proofs/{name}-receipt.proof --receipt"));
        consortium.says(&format!("receipt --proof proofs/{name}.proof"));
    }
    consortium.says("verify proofs/outcomes.proof");

    consortium.raise();
    consortium.upgrade_claims();

    // The mirror and the feed had seen the first claim of each region, and not the second.
    let claim = "claim/r1/ada/m2/m0/3";
    consortium.says(&format!("claim submit {claim} --reference A-1 --line 99213:76=180 --as m2"));
    consortium.says(&format!("claim adjudicate {claim}"));
    consortium.says(&format!("claim pay {claim}"));
    assert_eq!(consortium.payments_mirrored(), "2");
    consortium.says("mirror mirror.db --once");
    assert_eq!(consortium.payments_mirrored(), "5");
    for claim in ["claim/r0/ada/m2/m0/1", claim] {
        let receipts =
            consortium.says(&format!("receipts {claim} --database mirror.db --keep kept"));
        assert_eq!(receipts.lines().count(), 4);
        for id in receipts.lines().filter_map(|line| line.rsplit(' ').next()) {
            consortium.says(&format!(
                "verify kept/{id}.proof --receipt --charter kept/mirror-charter.toml"
            ));
        }
    }
    let feed = consortium.says("watch payment --cursor cursor --once --json");
    let key = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["key"].clone();
    let paid =
        ["r0/ada/m2/m0/2", "r1/ada/m2/m0/2", "r1/ada/m2/m0/3"].map(|it| format!("payment/{it}"));
    // Each shard's changes come in order, and the two shards' in any.
    let mut keys = Vec::from_iter(feed.lines().map(key));
    keys.sort_by_key(|key| key.as_str().unwrap().contains("/r1/"));
    assert_eq!(keys, paid);

    // A seal of the old format drains one straggler, and only one of the new format drains the other.
    consortium.convert(down, "exports/*");
    consortium.is_refused(late, "exports/*", "no seal covers 1 of its transactions");
    eventually("a backup has a seal of the new format", || {
        consortium.says("backup take --data data/s1-0 --to later");
        let folder =
            "--charter charter.toml --key keys/s1-0.key --data $(ls -d later/0* | tail -n 1)";
        consortium.says(&format!("upgrade {folder} --check --export later.export"));
        consortium.upgrade(late, "--check later.export").status.success()
    });
    consortium.convert(late, "later.export");
    consortium.start(&stragglers());
    consortium.assert_all_agree();

    let restored = replica(1, 1);
    consortium.cluster.kill(restored).unwrap();
    fs::remove_dir_all(consortium.cluster.data_dir(restored)).unwrap();
    consortium.says("backup check backups --charter charter.toml");
    consortium.says("backup restore backups --data data/s1-1");
    consortium.start(&[restored]);
    consortium.assert_all_agree();
    let log = fs::read_to_string(consortium.cluster.log_path(restored)).unwrap();
    assert!(!log.contains("emptying it"), "{log}");
    consortium.says("backup take --data data/s1-1 --to backups");
}

/// The outline that it was founded and amended from, which has a table of its own after Harbor's.
fn outline_of(consortium: &Consortium) -> String {
    let public = |name: String| {
        let key =
            ledgerline_client::read_key(consortium.path(&format!("keys/{name}.key"))).unwrap();
        let [signing, exchange] = [key.public().0, key.exchange_key().0].map(hex::encode);
        fs::write(consortium.path(&name), format!("ledgerline-public-key {signing} {exchange}"))
            .unwrap();
        name
    };
    let mut text = "threshold = 4\nregions = ['r0', 'r1']\nharbor = true\n".to_owned();
    for MemberTerms { name, role, .. } in &consortium.cluster.charter().terms().members {
        text += &format!(
            "[[members]]\nname = '{name}'\nrole = '{role}'\nkey = '{}'\n",
            public(name.clone())
        );
    }
    for shard in 0..2 {
        text += &format!("[[shards]]\nregion = 'r{shard}'\n");
        for seat in 0..6 {
            let (address, key) =
                (format!("127.0.0.1:96{shard}{seat}"), public(format!("s{shard}-{seat}")));
            text += &format!(
                "[[shards.replicas]]\noperator = 'm{seat}'\naddress = '{address}'\nkey = '{key}'\n"
            );
        }
    }
    text + "[[tables]]\npattern = 'note/{region}/{member}/{id}'\nkind = 'record'\nregion = 'region'\n\
            group = ['member']\nread = ['anyone']\nwrite = ['{member}']\n"
}

#[test]
fn its_own_outline_turns_encryption_on_and_claims_in_the_clear_are_still_settled() {
    let mut consortium = Consortium::unpack();
    consortium.check_all();
    let drained = consortium.drained();
    drained.iter().for_each(|replica| consortium.convert(*replica, "exports/*"));
    consortium.start(&drained);
    consortium.wait_until_serving([5, 5]);
    consortium.raise();
    assert_fails_with(&consortium.run("ledgerline keys rotate"), "must first be amended");
    consortium.upgrade_claims();
    let claim = |id: u32| format!("claim/r0/ada/m2/m0/{id}");
    let is_clear = |id| consortium.says(&format!("get {}", claim(id))).contains("knee");
    consortium.says(&format!(
        "claim submit {} --reference A-2 --line 99213:76=100 --document knee --as m2",
        claim(5)
    ));
    consortium
        .says(&format!("claim correct {} 3 --line 99213:76=100 --document knee --as m2", claim(5)));
    consortium.says("keys rotate");

    consortium
        .says(&format!("claim correct {} 4 --line 99213:77=100 --document knee --as m2", claim(2)));
    assert_eq!([3, 4, 5].map(is_clear), [false; 3]);
    for claim in [3, 4].map(claim) {
        consortium.says(&format!("claim adjudicate {claim}"));
        assert!(consortium.says(&format!("claim pay {claim}")).contains("Paid $80.00"));
        assert!(consortium.says(&format!("claim show {claim} --as m2")).contains("knee"));
    }
    assert!(consortium.says("scan claim/r0/ada/m2/m0").contains(&claim(4)));
    consortium.says("mirror mirror.db --once");
    assert_eq!(consortium.payments_mirrored(), "7");
    let erased = consortium.run("ledgerline keys forget --before 2999-01-01 --without-waiting");
    assert_fails_with(&erased, "records in the clear");

    fs::write(
        consortium.path("outline.toml"),
        format!("pseudonyms = true\n{}", outline_of(&consortium)),
    )
    .unwrap();
    let proposed = consortium.run(
        "ledgerline charter propose outline.toml --charter charter.toml --in 15s --out no.toml",
    );
    assert_fails_with(&proposed, "no amendment can change");
}

#[test]
fn a_shard_that_cannot_start_without_an_undrained_folder_starts_once_that_drops_what_is_open() {
    let mut consortium = Consortium::unpack();
    consortium.check_all();
    let mut working = consortium.cluster.replicas();
    working.retain(|replica| replica.seat.index() != 4);
    for replica in &working {
        let flag = if *replica == stragglers()[1] { "--drop-open" } else { "" };
        consortium.convert(*replica, &format!("{flag} exports/*"));
    }
    consortium.start(&working);
    consortium.wait_until_serving([5, 5]);
    consortium.assert_nothing_is_lost();
    consortium.raise();
    consortium.says("txn put note/r0/m4/after yes put note/r1/m4/after yes --as m4");
}

#[test]
fn a_folder_that_is_not_ready_is_refused_and_left_as_it_was() {
    let consortium = Consortium::unpack();
    let (sound, [down, late]) = (replica(0, 0), stragglers());
    let before = contents_of(&consortium.path("data"));
    let flags = "--charter charter.toml --key keys/s0-0.key --data data/s0-0";
    assert_fails_with(
        &consortium.run(&format!("ledgerline-replica {flags}")),
        "converted by `upgrade`",
    );
    assert_fails_with(
        &consortium.run("ledgerline backup take --data data/s0-0 --to new"),
        "`upgrade`",
    );
    let others = flags.replace("data/s0-0", "data/s0-1");
    assert_fails_with(
        &consortium.run(&format!("ledgerline upgrade {others}")),
        "belongs to replica s0-1",
    );
    consortium.check_all();
    assert!(contents_of(&consortium.path("data")) == before);

    assert!(consortium.is_refused(down, "", "is not drained").contains("by m3"));
    assert!(consortium.is_refused(late, "exports/*", "is not drained").contains("by m5"));
    consortium.is_refused(sound, "", "1 ready folders in shard 0");
    consortium.is_refused(sound, "exports/s0-* exports/s1-[1-5]", "4 ready folders in shard 1");
    consortium.is_refused(
        late,
        "--drop-open exports/s0-* exports/s1-[1-5]",
        "4 ready folders in shard 1",
    );
    consortium.is_refused(sound, "exports/* charter.toml", "charter.toml is not an export");
    let mut altered = fs::read(consortium.path("exports/s0-1")).unwrap();
    *altered.last_mut().unwrap() ^= 1;
    fs::write(consortium.path("altered"), altered).unwrap();
    consortium.is_refused(sound, "exports/* altered", "in the name of s0-1");
}

#[test]
fn a_converted_folder_is_still_its_users_although_root_converted_it() {
    let consortium = Consortium::unpack();
    consortium.check_all();
    let data = consortium.path("data/s0-0");
    if rustix::process::geteuid().is_root() {
        succeed(Command::new("chown").args(["-R", "65534:65534"]).arg(&data));
        succeed(
            Command::new("chmod").arg("755").args([consortium.path(""), consortium.path("data")]),
        );
    }
    consortium.convert(replica(0, 0), "exports/*");
    let user = |path: &Path| fs::metadata(path).map(|it| (it.uid(), it.gid())).unwrap();
    assert!(files_in(&data).iter().all(|file| user(file) == user(&data)));
}

#[test]
fn an_upgrade_that_was_interrupted_is_finished_by_running_it_again() {
    let consortium = Consortium::unpack();
    consortium.check_all();
    let (replica, data) = (replica(0, 0), consortium.path("data/s0-0"));
    // The log cannot be opened for writing while someone else has its lock.
    let lock = fs::File::open(data.join("log")).unwrap();
    lock.lock().unwrap();
    assert_fails_with(&consortium.upgrade(replica, "exports/*"), "Run this again");
    drop(lock);
    assert!(data.join("format-6").exists() && data.join("format-7").exists());
    consortium.is_refused(replica, "--check", "was interrupted");
    consortium.convert(replica, "");
    assert!(!data.join("format-6").exists() && !data.join("upgraded-log").exists());
    assert!(printed_by(&consortium.upgrade(replica, "")).contains("needs no upgrade"));
}

#[test]
fn step_3_can_be_repeated_once_some_folders_are_converted() {
    let consortium = Consortium::unpack();
    for replicas in consortium.drained().chunks(4) {
        for replica in consortium.drained() {
            printed_by(
                &consortium.upgrade(replica, &format!("--check --export exports/{replica}")),
            );
        }
        replicas.iter().for_each(|replica| consortium.convert(*replica, "exports/*"));
    }
}
