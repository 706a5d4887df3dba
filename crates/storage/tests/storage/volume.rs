//! Small volumes, which only the test that makes them can see.

use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

const INSIDE: &str = "LEDGERLINE_TEST_HAS_OWN_MOUNTS";

/// Whether this test may mount. If not, it has just been run again in namespaces of its own, and has passed there.
pub fn has_own_mounts() -> bool {
    let is_inside = env::var_os(INSIDE).is_some();
    if !is_inside {
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--mount"]).arg(env::current_exe().unwrap());
        again.args([
            "--nocapture",
            "--include-ignored",
            "--exact",
            thread::current().name().unwrap(),
        ]);
        assert!(again.env(INSIDE, "").status().unwrap().success());
    }
    is_inside
}

pub fn mount(folder: &Path, mib: u64) {
    fs::create_dir_all(folder).unwrap();
    run_mount(folder, &format!("size={mib}m,mode=700"));
}

#[allow(dead_code, reason = "not every test enlarges its volumes")]
pub fn resize(folder: &Path, mib: u64) {
    run_mount(folder, &format!("remount,size={mib}m"));
}

fn run_mount(folder: &Path, options: &str) {
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", options, "volume"]).arg(folder);
    assert!(mount.status().unwrap().success());
}
