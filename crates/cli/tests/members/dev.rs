//! `ledgerline dev` starts everything, and leaves nothing behind.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use ledgerline_cluster::Cluster;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::examples::check_text;
use crate::common::{BINARY, assert_fails_with, eventually, ledgerline, replica};

struct Dev(Child);

impl Dev {
    /// Returns once it has said that it is ready.
    fn start(dir: &Path) -> Dev {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--shards", "1", "--members", "6", "--dir"]).arg(dir);
        let mut dev = Dev(command.stdout(Stdio::piped()).spawn().unwrap());
        dev.wait_to_hear("The cluster is ready");
        dev
    }

    fn wait_to_hear(&mut self, words: &str) {
        // One byte at a time, so that nothing after the line is lost to the next call.
        let mut lines = BufReader::with_capacity(1, self.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains(words)), "it never said: {words}");
    }

    fn end_with(&mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap()
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Goes by the ports, so as not to depend on the cluster's own account of its processes.
fn listening(cluster: &Cluster) -> usize {
    let charter = cluster.charter();
    let addresses = charter.replicas().map(|replica| &charter.replica(replica).address);
    addresses.filter(|address| TcpStream::connect(address).is_ok()).count()
}

#[test]
fn nothing_is_left_after_ctrl_c_and_the_same_cluster_starts_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut dev = Dev::start(dir.path());
    let cluster = Cluster::open(&dir).unwrap();
    assert_eq!(listening(&cluster), 6);
    assert!(dev.end_with(Signal::INT).success());
    assert_eq!(listening(&cluster), 0);

    let _dev = Dev::start(dir.path());
    cluster.wait_ready().unwrap();
}

#[test]
fn replicas_that_are_still_starting_cause_no_warning() {
    let dir = tempfile::tempdir().unwrap();
    let example = "```console
$ ledgerline dev --shards 2 --members 8 > log 2>&1 &
$ until grep -Eqs 'is ready|^error' log; do sleep 0.2; done; head -n 2 log; kill $!; wait
Starting 12 replicas ...
The cluster is ready, ...
```";
    check_text("a start", example, dir.path(), &[]);
}

#[test]
fn nothing_is_left_after_kill_9_not_even_a_paused_replica() {
    let dir = tempfile::tempdir().unwrap();
    let mut dev = Dev::start(dir.path());
    let cluster = Cluster::open(&dir).unwrap();
    cluster.pause(replica(0, 2)).unwrap();
    assert_eq!(listening(&cluster), 6);
    dev.end_with(Signal::KILL);
    eventually("every replica has gone", || !cluster.is_running());
    assert_eq!(listening(&cluster), 0);
}

#[test]
fn another_process_can_open_the_cluster_and_restart_a_replica() {
    let dir = tempfile::tempdir().unwrap();
    let mut dev = Dev::start(dir.path());
    drop(Cluster::open(&dir).unwrap());
    let cluster = Cluster::open(&dir).unwrap();
    assert_eq!(listening(&cluster), 6);
    assert!(cluster.usage(replica(0, 0)).unwrap().peak_rss_bytes > 0);

    let victim = Pid::from_raw(cluster.pid(replica(0, 1)).unwrap() as i32).unwrap();
    kill_process(victim, Signal::KILL).unwrap();
    dev.wait_to_hear("Replica s0-1 has stopped");
    let mut cluster = cluster.with_binary(BINARY);
    cluster.restart(replica(0, 1)).unwrap();
    cluster.wait_ready().unwrap();
    assert_eq!(listening(&cluster), 6);
}

#[test]
fn a_folder_that_is_in_use_or_of_another_size_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let dev = |flag, value| ledgerline(["dev", "--dir", dir.path().to_str().unwrap(), flag, value]);
    assert_fails_with(&dev("--members", "5"), "at least 1 shard, 1 region and 6 members");
    let _running = Dev::start(dir.path());
    assert_fails_with(&dev("--shards", "1"), "is already running");
    assert_fails_with(&dev("--shards", "2"), "was made with --shards 1");
    assert_eq!(listening(&Cluster::open(&dir).unwrap()), 6);
}

#[test]
fn a_change_of_tables_is_rehearsed_under_named_voters_and_kept_across_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let example = r#"```console
$ cat > t.toml <<'END'
[[tables]]
pattern = "auth/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
fields = { state = "open | shut" }
END
$ start() { ledgerline dev --tables t.toml --shards 1 --members 6 > $1 2>&1 & until grep -Eqs 'is ready|^error' $1; do sleep 0.2; done; }
$ start one.log; ledgerline put auth/1 state=open --timeout 60s
Saved as ...
$ C="--charter cluster/charter.toml"
$ ledgerline charter outline $C | sed 's/^threshold.*/threshold = 2\nvoters = ["m3", "m4", "m5"]/' > outline.toml
$ ledgerline charter propose outline.toml $C --in 20s --out v2.toml | tee said
Version 2, ...
Warning: any 2 of the 3 voters will be able to rewrite every right, and no other member will have a say.
$ sign() { ledgerline charter sign $1 $C --key cluster/keys/$2.key --fingerprint $(sed -n '1s/.* //p' said); }
$ for m in m0 m1 m2 m3; do sign v2.toml $m; done | tail -n 1
Signed by m0, m1, m2, m3: 4 of the 4 that it takes.
$ ledgerline charter submit v2.toml $C --key cluster/keys/m0.key --timeout 60s
Version 2, ...
$ ledgerline status | grep takes
Version 2 takes effect at ...
$ while ledgerline status | grep -q takes; do sleep 0.5; done
$ ledgerline charter propose outline.toml $C --in 1h --out v3.toml > said; sign v3.toml m0
error: m0 is not one of the charter's voters, so its signature cannot be on a change
$ sed 's/open | shut/shut | open/' t.toml > wrong.toml; ledgerline dev --tables wrong.toml
error: wrong.toml:7: table auth/{id}: in fields, "state": it is `open | shut`, and an amendment can only append ...
$ sed -i 's/shut/shut | void/' t.toml; ledgerline dev --tables t.toml
- table auth/{id}: field "state": open | shut
+ table auth/{id}: field "state": open | shut | void
Version 3, ...
$ ledgerline put auth/1 state=void --timeout 60s
Saved as ...
$ kill $!; wait; sed -i 's/void/void | lost/' t.toml; start two.log; grep ^Version two.log
Version 4, ...
$ ledgerline put auth/2 state=lost --timeout 60s; ledgerline get auth/1 --timeout 60s; kill $!; wait
Saved as ...
state=void
```"#;
    check_text("a rehearsal", example, dir.path(), &[]);
}

#[test]
fn a_misspelt_role_is_refused_in_a_new_cluster_and_in_a_change() {
    let dir = tempfile::tempdir().unwrap();
    let example = r#"```console
$ cat > t.toml <<'END'
[[tables]]
pattern = "fund/{owner}"
kind = "zero-sum"
group = ["owner"]
read = ["shipper", "carrier", "{owner}"]
write = ["{owner}"]
credit = { shipper = 100, m5 = 200 }
END
$ dev() { ledgerline dev --shards 1 --members 6 --tables "$@"; }
$ dev t.toml
error: t.toml: "shipper", in table fund/{owner}, is not one of the roles: insurer, hospital
$ dev t.toml --roles shipper,carier
error: t.toml: "carrier", in table fund/{owner}, is not one of the roles: shipper, carier
$ sed s/m5/m6/ t.toml > slip.toml; dev slip.toml --roles shipper,carrier
error: slip.toml: "m6", in table fund/{owner}, is not one of the roles: shipper, carrier
$ test -e cluster || echo nothing was made
nothing was made
$ ledgerline dev --shards 1 --members 6 --tables t.toml --roles shipper,carrier > log 2>&1 &
$ until grep -Eqs 'is ready|^error' log; do sleep 0.2; done; kill $!; wait; grep -c 'is ready' log
1
$ sed s/carrier/carier/ t.toml > slip.toml; dev slip.toml
error: slip.toml: "carier", in table fund/{owner}, is not one of the roles: carrier, shipper
```"#;
    check_text("a slip in a role", example, dir.path(), &[]);
}
