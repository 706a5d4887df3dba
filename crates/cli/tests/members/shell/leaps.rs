//! Replicas whose clocks are wrong together, as from a shared source of time.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, SystemTime};

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Health, ReplicaId, Timestamp};

use super::Desk;
use crate::common::{BINARY, eventually, printed_by, replica};

const HOUR_S: u64 = 3_600;

/// Restarts the cluster with clocks that [`set_ahead`] moves.
fn with_movable_clocks() -> Desk {
    let mut desk = Desk::new(&Plan::default());
    desk.write("leap.c", include_str!("leap.c"));
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "leap.so", "leap.c"]).current_dir(&desk.folder);
    printed_by(&compile.output().unwrap());
    let folder = desk.folder.path().display();
    let leap = format!("{folder}/$(echo \"$*\" | grep -o 's0-[0-5]' | tail -n 1)");
    let script =
        format!("#!/bin/sh\nLEAP={leap} LD_PRELOAD={folder}/leap.so exec {BINARY} \"$@\"\n");
    desk.write("movable", script);
    let movable = desk.file("movable");
    fs::set_permissions(&movable, Permissions::from_mode(0o755)).unwrap();
    desk.cluster.kill_all().unwrap();
    desk.cluster.start(movable).unwrap();
    desk.cluster.wait_ready().unwrap();
    desk
}

fn set_ahead(desk: &Desk, replicas: &[ReplicaId], seconds: u64) {
    for replica in replicas {
        let file = File::options().append(true).create(true).open(desk.file(&replica.to_string()));
        file.unwrap().set_len(seconds).unwrap();
    }
}

fn is_ahead(desk: &Desk, replica: ReplicaId) -> bool {
    let soon = Timestamp::from(SystemTime::now()) + Duration::from_secs(HOUR_S / 2);
    desk.cluster.health(replica).is_ok_and(|health| health.clock > soon)
}

#[test]
fn clocks_that_were_briefly_ahead_stop_no_write() {
    let desk = with_movable_clocks();
    let all = desk.cluster.replicas();
    set_ahead(&desk, &all, HOUR_S);
    let closed = desk.cluster.health(all[0]).unwrap().closed;
    desk.cluster.wait_for(&all, |health| health.closed > closed + 4).unwrap();
    set_ahead(&desk, &all, 0);
    desk.said("put rec/r0/g/1 after --timeout 30s");
    eventually("all is well", || desk.run("status").status.success());
}

#[test]
fn a_leap_that_was_right_is_followed_once_half_have_restarted() {
    let mut desk = with_movable_clocks();
    let all = desk.cluster.replicas();
    set_ahead(&desk, &all, HOUR_S);
    for restarted in &all[..3] {
        assert!(!is_ahead(&desk, replica(0, 5)));
        desk.cluster.kill(*restarted).unwrap();
        desk.cluster.restart(*restarted).unwrap();
    }
    eventually("all follow", || all.iter().all(|replica| is_ahead(&desk, *replica)));
}

#[test]
fn a_shard_that_boots_with_four_early_clocks_says_why_it_waits_and_serves_once_they_are_set() {
    let mut desk = with_movable_clocks();
    let all = desk.cluster.replicas();
    desk.cluster.kill_all().unwrap();
    set_ahead(&desk, &all[..4], HOUR_S);
    all.iter().for_each(|replica| desk.cluster.restart(*replica).unwrap());
    let has_met_its_peers = |health: &Health| health.peer_starts.iter().sum::<u64>() >= 5;
    desk.cluster.wait_for(&all, has_met_its_peers).unwrap();
    eventually("status says so", || {
        String::from_utf8_lossy(&desk.run("status").stderr).contains("clocks are far apart")
    });
    set_ahead(&desk, &all, 0);
    desk.cluster.wait_ready().unwrap();
    desk.said("put rec/r0/g/1 after --timeout 30s");
}

#[test]
fn status_names_a_shard_that_was_started_with_its_clocks_ahead() {
    let mut desk = with_movable_clocks();
    let all = desk.cluster.replicas();
    let closed = desk.cluster.health(all[0]).unwrap().closed;
    desk.cluster.kill_all().unwrap();
    set_ahead(&desk, &all, HOUR_S);
    all.iter().for_each(|replica| desk.cluster.restart(*replica).unwrap());
    desk.cluster.wait_for(&all, |health| health.closed > closed + HOUR_S / 2).unwrap();
    set_ahead(&desk, &all, 0);
    eventually("status says so", || {
        let status = desk.run("status");
        let is_said = String::from_utf8_lossy(&status.stderr).contains("its clocks were ahead");
        is_said && status.status.code() == Some(6)
    });
}
