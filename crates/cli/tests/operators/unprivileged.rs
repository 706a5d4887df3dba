//! Backups, restores, starts and charter files, for a user whom the modes of files bind.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::process::{Command, Output};

use ledgerline_cluster::Plan;
use ledgerline_protocol::MemberId;
use ledgerline_transport::read_charter;

use crate::common::changes::{add_findings, amend};
use crate::common::gateway::Running;
use crate::common::{
    BINARY, TestCluster, assert_fails_with, eventually, files_in, printed_by, replica,
};

/// Root without its capabilities is such a user, and can still reach the program.
fn launcher() -> Vec<String> {
    let powerless = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"];
    let words = powerless.into_iter().filter(|_| rustix::process::geteuid().is_root());
    words.chain([BINARY]).map(String::from).collect()
}

/// Runs `ledgerline` in the cluster's folder.
fn run(cluster: &TestCluster, words: &str) -> Output {
    let mut command = Command::new("env");
    command.args(launcher()).args(words.split(' ')).current_dir(cluster.dir()).output().unwrap()
}

fn set_mode(path: impl AsRef<Path>, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn mode_of(path: impl AsRef<Path>) -> u32 {
    path.as_ref().metadata().unwrap().mode() & 0o777
}

#[test]
fn a_protected_backup_is_restored_and_served_under_a_folder_that_cannot_be_listed() {
    let (mut cluster, victim) = (TestCluster::create(&Plan::default()), replica(0, 0));
    for it in cluster.replicas() {
        cluster.set_subcommand(it, [launcher(), vec!["replica".into()]].concat());
    }
    let data = cluster.data_dir(victim);
    set_mode(data.parent().unwrap(), 0o311);
    cluster.start("env").unwrap();
    cluster.wait_until_sealed();
    printed_by(&run(&cluster, "backup take --data data/s0-0 --to data/series"));
    files_in(&data.with_file_name("series")).iter().for_each(|it| set_mode(it, 0o444));
    cluster.kill(victim).unwrap();
    fs::remove_dir_all(&data).unwrap();
    printed_by(&run(&cluster, "backup check data/series --charter charter.toml"));
    printed_by(&run(&cluster, "backup restore data/series --data data/s0-0"));

    set_mode(data.join("inventory"), 0);
    let start = "replica --charter charter.toml --key keys/s0-0.key --data data/s0-0";
    assert_fails_with(&run(&cluster, start), "inventory: Permission denied");
    set_mode(data.join("inventory"), 0o600);
    cluster.restart(victim).unwrap();
    cluster.wait_ready().unwrap();
    assert!(!cluster.log(victim).contains("is damaged"));
    set_mode(data.parent().unwrap(), 0o700);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_writes_its_files_in_a_drop_folder_and_extends_a_charter_file_of_anothers() {
    let cluster = TestCluster::start(&Plan::default());
    let (folder, charter) = (cluster.dir().join("drop"), cluster.dir().join("drop/charter.toml"));
    fs::create_dir(&folder).and_then(|()| fs::copy(cluster.charter_path(), &charter)).unwrap();
    set_mode(&charter, 0o664);
    set_mode(&folder, 0o333);
    // Only root can give a file away.
    let is_anothers = chown(&charter, Some(4_321), Some(4_322)).is_ok();
    let chain = amend(&cluster, add_findings).await;

    let key = cluster.member_key_path(MemberId(0));
    let flags = format!("--charter drop/charter.toml --key {} --timeout=2m", key.display());
    printed_by(&run(&cluster, &format!("put finding/1 x --keep drop/it {flags}")));
    printed_by(&run(&cluster, &format!("export finding --out drop/export {flags}")));
    printed_by(&run(&cluster, "keygen drop/new.key"));
    set_mode(&folder, 0o700);
    assert_eq!(read_charter(&charter).unwrap().terms(), chain.terms());
    assert_eq!(mode_of(charter), if is_anothers { 0o644 } else { 0o664 }, "no group gains a right");
    assert_eq!(["it.parts", "export"].map(|it| mode_of(folder.join(it))), [0o600; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_or_a_charter_file_is_not_replaced_if_that_would_lock_out_a_reader() {
    // Only root can give a file away.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let cluster = TestCluster::start(&Plan::default());
    let [charter, keyring] = ["own.toml", "own.keyring"].map(|it| cluster.dir().join(it));
    fs::copy(cluster.charter_path(), &charter).unwrap();
    let key = cluster.member_key_path(MemberId(0));
    let flags = format!("--charter own.toml --key {} --timeout=2m", key.display());
    let rotate = format!("keys rotate --keyring own.keyring {flags}");
    printed_by(&run(&cluster, &rotate));
    amend(&cluster, add_findings).await;
    let contents = || [&charter, &keyring].map(|it| fs::read(it).unwrap());
    let before = contents();
    for (owner, group) in [(4_321, 0), (0, 4_322)] {
        for file in [&charter, &keyring] {
            chown(file, Some(owner), Some(group)).unwrap();
            set_mode(file, 0o660);
        }
        printed_by(&run(&cluster, &format!("put finding/{owner} x {flags}")));
        assert_fails_with(&run(&cluster, &rotate), "own.keyring: this user cannot keep");
        assert!(contents() == before);
    }
}

#[test]
fn a_start_that_is_killed_while_it_syncs_a_protected_file_does_not_stop_the_next() {
    let (mut cluster, victim) = (TestCluster::create(&Plan::default()), replica(0, 0));
    let plain = [launcher(), vec!["replica".into()]].concat();
    let kept = cluster.data_dir(victim).join("founding-charter.toml");
    for it in cluster.replicas() {
        cluster.set_subcommand(it, plain.clone());
    }
    cluster.start("env").unwrap();
    cluster.wait_ready().unwrap();
    cluster.kill(victim).unwrap();
    fs::copy(cluster.charter_path(), &kept).unwrap();
    set_mode(&kept, 0o444);
    let killer = ["strace", "-D", "-f", "-qq", "-e", "inject=fsync:signal=KILL", "-P"];
    let killer = killer.into_iter().chain(kept.to_str()).map(String::from);
    cluster.set_subcommand(victim, killer.chain(plain.clone()).collect());
    cluster.restart(victim).unwrap();
    eventually("the start is killed", || cluster.dead() == [victim]);
    cluster.set_subcommand(victim, plain);
    cluster.restart(victim).unwrap();
    cluster.wait_ready().unwrap();
}

#[test]
fn a_gateway_starts_with_an_empty_log_that_it_may_only_write_in_a_folder_that_it_may_not_list() {
    let cluster = TestCluster::start(&Plan::default());
    let (folder, log) = (cluster.dir().join("audit"), cluster.dir().join("audit/access"));
    fs::create_dir(&folder).and_then(|()| fs::write(&log, "")).unwrap();
    set_mode(&log, 0o200);
    set_mode(&folder, 0o100);
    let mut command = Command::new("env");
    command.args(launcher()).current_dir(cluster.dir());
    command.args("gateway --charter charter.toml --access-log audit/access".split(' '));
    command.args(["--listen", "127.0.0.1:0", "--key"]).arg(cluster.member_key_path(MemberId(0)));
    Running::start(&mut command).wait_to_hear("The gateway of m0 is at");
    set_mode(&folder, 0o700);
}
