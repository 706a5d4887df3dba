//! Commands that are given a charter file which a later change has left behind.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Arc;

use ledgerline_protocol::{Charter, MemberId, Terms};

use super::changes::{self};
use super::{BINARY, TestCluster};

/// Returns once it governs, with a file that holds it.
pub async fn amend(cluster: &TestCluster, edit: impl Fn(&mut Terms)) -> (Arc<Charter>, PathBuf) {
    let (chain, path) = (changes::amend(cluster, edit).await, cluster.dir().join("newest.toml"));
    fs::write(&path, chain.to_toml()).unwrap();
    (chain, path)
}

pub fn run(cluster: &TestCluster, charter: &Path, words: &str) -> Output {
    cluster.set_charter_file_back();
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).arg("--charter").arg(charter);
    command.arg("--key").arg(cluster.member_key_path(MemberId(0))).output().unwrap()
}

pub fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}
