//! Which members Harbor lets run a replica.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use ledgerline_protocol::{Charter, Proposal};

use crate::common::{BINARY, assert_fails_with, printed_by};

const MEMBERS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "h", "i"];

fn run(dir: &Path, words: &str) -> Output {
    Command::new(BINARY).args(words.split(' ')).current_dir(dir).output().unwrap()
}

/// Proposes `shards`, each of which is its settings and its operators. Only `h` and `i` are hospitals.
fn propose(dir: &Path, settings: &str, shards: &[(&str, &str)], flags: &str) -> Output {
    let key = |name: &str| {
        if !dir.join(format!("{name}.pub")).exists() {
            printed_by(&run(dir, &format!("keygen {name}.key")));
        }
        format!("key = '{name}.pub'")
    };
    let mut text = format!(
        "threshold = 5\nregions = ['r']\nroles = ['insurer', 'hospital', 'loader']\n{settings}\n"
    );
    for name in MEMBERS {
        let role = if name >= "h" {
            "hospital"
        } else if name == "f" {
            "loader"
        } else {
            "insurer"
        };
        text += &format!("[[members]]\nname = '{name}'\nrole = '{role}'\n{}\n", key(name));
    }
    for (shard, (settings, operators)) in shards.iter().enumerate() {
        text += &format!("[[shards]]\nregion = 'r'\n{settings}\nreplicas = [\n");
        for (seat, name) in operators.split(' ').enumerate() {
            let (operator, key) = (&name[..1], key(&format!("{name}-{shard}")));
            text += &format!(
                "{{ operator = '{operator}', address = '127.0.0.1:7{shard}0{seat}', {key} }},\n"
            );
        }
        text += "]\n";
    }
    fs::write(dir.join("outline"), text).unwrap();
    run(dir, &format!("charter propose outline --out proposal {flags}"))
}

#[test]
fn a_hospital_gets_no_new_seat_and_keeps_the_one_that_it_has() {
    let (dir, harbor) = (tempfile::tempdir().unwrap(), "harbor = true");
    let (dir, seated) = (dir.path(), ("", "a b c d e h"));
    let found = |settings, shard| propose(dir, settings, &[shard], "--in 0s");
    let adopt = || {
        let proposal = Proposal::from_toml(&fs::read_to_string(dir.join("proposal")).unwrap());
        fs::write(dir.join("charter"), Charter::new(proposal.unwrap().terms).unwrap().to_toml())
            .unwrap();
    };
    let amend = |shards: &[_]| propose(dir, harbor, shards, "--in 1h --charter charter");
    assert_fails_with(&found(harbor, seated), "h is or was a hospital, and with the disk of s0-5");
    printed_by(&found(harbor, ("", "a b c d e f")));
    adopt();
    // To be called something else takes no key from it.
    assert_fails_with(&amend(&[seated]), "h is or was a hospital");
    let outline = fs::read_to_string(dir.join("outline")).unwrap();
    let renamed = outline.replace("'h'\nrole = 'hospital'", "'h'\nrole = 'insurer'");
    assert_ne!(renamed, outline);
    fs::write(dir.join("outline"), renamed).unwrap();
    let refused = run(dir, "charter propose outline --out proposal --in 1h --charter charter");
    assert_fails_with(&refused, "h is or was a hospital");

    printed_by(&found("", seated));
    adopt();
    assert_fails_with(&amend(&[seated]), "h is or was a hospital");

    printed_by(&found("harbor = true\nloading = true\npseudonyms = true", seated));
    adopt();
    printed_by(&amend(&[seated]));
    printed_by(&amend(&[("", "a b c d e h2")]));
    assert_fails_with(&amend(&[("", "a b c d e i")]), "i is or was a hospital");
    let status = run(dir, "status --charter charter --key a.key --patience 10ms");
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(said.contains("Hospitals run s0-5 (h)"), "{status:?}");
}
