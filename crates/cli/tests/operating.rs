//! The operator's guide, command by command, with each member's keys in a folder of its own.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use common::examples::{check_text, read_document};
use common::{BINARY, TestCluster, assert_fails_with, files_in, ledgerline, printed_by};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{MemberId, Proposal, Terms};

/// A page founds a consortium of its own, so it needs only ports, which an idle cluster reserves.
/// Returns all that its commands printed.
fn follow(page: &str, folder: &Path) -> String {
    let idle = TestCluster::create(&Plan::new(2, 8));
    let lean = Path::new(BINARY).with_file_name("ledgerline-replica");
    assert!(
        lean.exists(),
        "the guide runs {lean:?}, which is in another package: run `make build`"
    );
    let mut guide = read_document(page);
    for (port, replica) in (7001..).zip(idle.replicas()) {
        let free = &idle.charter().replica(replica).address;
        guide = guide.replace(&format!("127.0.0.1:{port}"), free);
    }
    check_text(page, &guide, folder, &[])
}

#[test]
fn harbor_is_founded_anew_and_loaded_after_the_loss_of_one_shard_of_two() {
    follow("docs/lost-shard.md", tempfile::tempdir().unwrap().path());
}

#[test]
fn the_guide_works_and_no_secret_leaves_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let printed = follow("docs/operating.md", folder.path());

    let is_key = |file: &PathBuf| file.extension() == Some("key".as_ref());
    let (keys, others): (Vec<_>, Vec<_>) = files_in(folder.path()).into_iter().partition(is_key);
    let text = |file| String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned();
    let elsewhere: Vec<String> = others.into_iter().map(text).chain([printed]).collect();
    assert!(keys.len() >= 12);
    for key in keys {
        assert_eq!(fs::metadata(&key).unwrap().permissions().mode() & 0o777, 0o600);
        let secret = fs::read_to_string(&key).unwrap();
        for half in [&secret[..64], &secret[64..128]] {
            assert!(!elsewhere.iter().any(|text| text.contains(half)), "{key:?} has leaked");
        }
    }
}

#[test]
fn whoever_writes_a_proposal_cannot_hide_a_clause_or_alter_it_once_signed() {
    let cluster = TestCluster::create(&Plan::default());
    let file = cluster.dir().join("proposal.toml");
    let diff = |proposal: &Proposal| {
        fs::write(&file, proposal.to_toml()).unwrap();
        ledgerline(["charter", "diff", file.to_str().unwrap()])
    };
    let mut proposal = Proposal::new(cluster.charter().terms().clone());
    proposal.terms.shards[0].replicas[0].address += "\r\x1b[2K\n";
    assert!(printed_by(&diff(&proposal)).contains("\\r\\u{1b}[2K\\n, with key"));

    proposal.sign(cluster.member_key(MemberId(0)));
    assert!(printed_by(&diff(&proposal)).contains("Signed by m0: 1 of the 8"));
    proposal.terms.threshold = 1;
    assert_fails_with(&diff(&proposal), "is bad");
}

#[test]
fn a_member_does_not_sign_unsafe_terms_however_they_were_proposed() {
    let cluster = TestCluster::create(&Plan::default());
    let (file, key) = (cluster.dir().join("proposal.toml"), cluster.member_key_path(MemberId(0)));
    let sign = |threshold, addresses: [&str; 2]| {
        let mut terms = Terms { threshold, ..cluster.charter().terms().clone() };
        terms.shards[0]
            .replicas
            .iter_mut()
            .zip(addresses)
            .for_each(|(it, new)| it.address = new.into());
        fs::write(&file, Proposal::new(terms).to_toml()).unwrap();
        ledgerline(["charter", "sign", file.to_str().unwrap(), "--key", key.to_str().unwrap()])
    };
    assert_fails_with(&sign(1, ["a:1", "a:2"]), "rewrite every right");
    for wrong in
        ["a", "a:", ":1", "a:0", "a:65536", "0.0.0.0:1", "::1:1", "http://a:1", "10.0.0.256:1"]
    {
        assert_fails_with(&sign(5, [wrong, "a:2"]), "is not a host and a port");
    }
    for twins in [["Db.example:1", "db.example:01"], ["[::1]:1", "[0:0::1]:1"]] {
        assert_fails_with(&sign(5, twins), "the same address");
    }
    printed_by(&sign(5, ["db-1.example.org:7000", "[2001:db8::1]:7000"]));
}
