//! The operator's guide, command by command, with each member's keys in a folder of its own.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Charter, Epoch, Kind, MemberId, Proposal, TableTerms, Terms};

use crate::common::guide::follow;
use crate::common::{BINARY, TestCluster, assert_fails_with, files_in, ledgerline, printed_by};

#[test]
fn a_consortium_grows() {
    let pages = ["docs/operate/founding.md", "docs/operate/regions.md"];
    follow(&pages, tempfile::tempdir().unwrap().path());
}

#[test]
fn a_shard_is_revived() {
    let pages = ["docs/operate/founding.md", "docs/operate/reviving.md"];
    follow(&pages, tempfile::tempdir().unwrap().path());
}

#[test]
fn a_shard_is_split() {
    let pages = [
        "docs/operate/founding.md",
        "docs/operate/splitting.md",
        "crates/cli/tests/operators/pages/after-a-split.md",
    ];
    follow(&pages, tempfile::tempdir().unwrap().path());
}

#[test]
fn the_guide_works_and_no_secret_leaves_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let pages = [
        "docs/operate/founding.md",
        "crates/cli/tests/operators/pages/unsafe-outlines.md",
        "docs/operate/backups.md",
        "docs/operate/amending.md",
        "docs/operate/runbooks.md",
    ];
    let printed = follow(&pages, folder.path());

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
fn a_key_that_is_given_in_place_of_another_file_is_not_printed() {
    let cluster = TestCluster::create(&Plan::default());
    let (key, charter) = (cluster.member_key_path(MemberId(0)), cluster.charter_path());
    let secret = fs::read_to_string(&key).unwrap();
    for words in [
        "status --charter KEY --key CHARTER",
        "replica --charter KEY --key CHARTER --data never --log-format json",
        "charter sign KEY --key CHARTER --fingerprint 0",
        "charter propose KEY --in 0s --out never",
        "dev --topology KEY --dir never",
    ] {
        let output = ledgerline(words.split(' ').map(|word| match word {
            "KEY" => key.as_path(),
            "CHARTER" => charter.as_path(),
            word => Path::new(word),
        }));
        assert_fails_with(&output, "not well-formed");
        assert!(!String::from_utf8_lossy(&output.stderr).contains(&secret[..16]), "{words}");
    }
}

#[test]
fn nor_is_a_secret_of_another_form_or_a_key_in_place_of_its_files_name() {
    let cluster = TestCluster::create(&Plan::default());
    let key = fs::read_to_string(cluster.member_key_path(MemberId(0))).unwrap();
    let (key, charter) = (key.trim(), cluster.charter_path());
    let (charter, file) = (charter.to_str().unwrap(), cluster.dir().join("secret"));
    let as_bytes = format!("{:?}", &key.as_bytes()[..16]);
    let mut leaks = Vec::new();
    for (contents, words) in [
        (format!("\u{feff}{key}"), "status --charter FILE"),
        (format!("token-{key}"), "status --charter FILE"),
        (format!("LEDGERLINE_DATABASE=postgres://office:{key}@host"), "status --charter FILE"),
        (
            format!("-----BEGIN PRIVATE KEY----- {key} -----END PRIVATE KEY-----"),
            "gateway --charter CHARTER --tls-certificate FILE --tls-key FILE",
        ),
        (format!("{key} = 1"), "status --charter FILE"),
        (format!("threshold = '{key}'"), "replica --charter FILE --key FILE --data never"),
        (format!("terms = '{key}'"), "charter diff FILE --log-format json"),
        (format!("{key:?}"), "gateway --charter CHARTER --key KEY --directory FILE"),
        (String::new(), "status --charter CHARTER"),
        (String::new(), "gateway --charter CHARTER"),
        (String::new(), &format!("status --charter CHARTER --key \"{key}\"")),
        (String::new(), "status --help"),
        (String::new(), "gateway --help"),
    ] {
        fs::write(&file, &contents).unwrap();
        let words = words.replace("FILE", file.to_str().unwrap()).replace("CHARTER", charter);
        let words = words.replace("KEY", cluster.member_key_path(MemberId(0)).to_str().unwrap());
        let mut command = Command::new(BINARY);
        let output = command.args(words.split(' ')).env("LEDGERLINE_KEY", key).output().unwrap();
        assert_eq!(output.status.code(), Some((!words.ends_with("--help")).into()), "{words}");
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if said.contains(&key[..16]) || said.contains(as_bytes.trim_matches(['[', ']'])) {
            leaks.push(words);
        }
    }
    assert!(leaks.is_empty(), "{leaks:#?}");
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
        let fingerprint = terms.digest().to_string();
        fs::write(&file, Proposal::new(terms).to_toml()).unwrap();
        let (file, key) = (file.to_str().unwrap(), key.to_str().unwrap());
        ledgerline(["charter", "sign", file, "--key", key, "--fingerprint", &fingerprint])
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

#[test]
fn a_diff_shows_every_change_to_a_rule() {
    let cluster = TestCluster::create(&Plan::default());
    let [charter, proposal] = ["old.toml", "new.toml"].map(|name| cluster.dir().join(name));
    let with_rule = |mut terms: Terms, (name, text): (&str, &str)| {
        terms.tables = vec![TableTerms::new("bed/{ward}/{id}", Kind::Record, &["ward"])];
        terms.tables[0].write.push("anyone".into());
        terms.tables[0].rules.insert(name.into(), text.into());
        terms
    };
    let care = "if {ward} = 'intensive care' then author = 'm0'";
    let old =
        Charter::new(with_rule(cluster.charter().terms().clone(), ("only m0", care))).unwrap();
    for text in [care.replace("e c", "e\nc"), care.replace("e c", "e\u{a0}c")] {
        let new = ("only m0", text.as_str());
        let new = Proposal::new(with_rule(old.successor(Epoch(1_000)), new));
        fs::write(&charter, old.to_toml()).unwrap();
        fs::write(&proposal, new.to_toml()).unwrap();
        let [charter, proposal] = [&charter, &proposal].map(|path| path.to_str().unwrap());
        let said = printed_by(&ledgerline(["charter", "diff", proposal, "--charter", charter]));
        assert!(said.contains("\n- table bed") && said.contains("\n+ table bed"), "{said}");
    }
}

#[test]
fn a_shorter_retention_period_comes_with_a_warning_and_has_a_floor() {
    let cluster = TestCluster::create(&Plan::default());
    let (charter, file) = (cluster.charter_path(), cluster.dir().join("new.toml"));
    let diff = |epochs| {
        let mut terms = cluster.charter().successor(Epoch(1_000));
        terms.timing.retention_epochs = epochs;
        fs::write(&file, Proposal::new(terms).to_toml()).unwrap();
        let [charter, file] = [&charter, &file].map(|path| path.to_str().unwrap());
        ledgerline(["charter", "diff", file, "--charter", charter])
    };
    assert!(!printed_by(&diff(86_400)).contains("Warning"));
    assert!(printed_by(&diff(3_600)).contains("Warning: the retention period falls from 6h to 1h"));
    assert_fails_with(&diff(59), "less than 60 s");
}

#[test]
fn no_error_lets_a_proposal_write_on_the_terminal() {
    let cluster = TestCluster::create(&Plan::default());
    let file = cluster.dir().join("proposal.toml");
    let fake = "\x1b[2J\n+ member ginkgo\x1b]52;c;aGk=\x07\u{9b}8m\u{202e}";
    let edited = |edit: fn(&mut Terms) -> &mut String| {
        let mut terms = cluster.charter().terms().clone();
        *edit(&mut terms) = fake.into();
        Proposal::new(terms).to_toml()
    };
    for text in [
        edited(|terms| &mut terms.members[0].role),
        edited(|terms| &mut terms.tables[0].pattern),
        format!("{} = 1", serde_json::json!(fake)),
        fake.into(),
    ] {
        fs::write(&file, text).unwrap();
        for format in ["text", "json"] {
            let output =
                ledgerline(["charter", "diff", file.to_str().unwrap(), "--log-format", format]);
            assert_fails_with(&output, "");
            let said = output.stderr.trim_ascii_end();
            assert!(said.iter().all(|byte| matches!(byte, b' '..=b'~')), "{}", said.escape_ascii());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_one_is_asked_to_sign_a_change_that_can_never_be_submitted() {
    let cluster = TestCluster::start(&Plan::default());
    let run = |words: &str| {
        let mut command = std::process::Command::new(crate::common::BINARY);
        command.args(words.split(' ')).args(["--charter", "chain.toml"]);
        command.env("LEDGERLINE_TIMEOUT", "60s").current_dir(cluster.dir()).output().unwrap()
    };
    let write = |charter: &Charter, hours: u64| {
        let begins = std::time::SystemTime::now() + std::time::Duration::from_hours(hours);
        let mut proposal = Proposal::new(charter.successor(charter.epoch_of(begins.into())));
        (1..8).for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
        fs::write(cluster.dir().join("next.toml"), proposal.to_toml()).unwrap();
        format!(
            "charter sign next.toml --key keys/m0.key --fingerprint {}",
            proposal.terms.digest()
        )
    };
    let (chain, submit) =
        (cluster.dir().join("chain.toml"), "charter submit next.toml --key keys/m0.key");
    fs::copy(cluster.charter_path(), &chain).unwrap();
    assert_fails_with(&run(&write(cluster.charter(), 0)), "It must be submitted before then");
    write(cluster.charter(), 72);
    printed_by(&run(submit));

    let (charter, pending) =
        (ledgerline_client::read_charter(chain).unwrap(), "Version 2 takes effect at");
    assert!(printed_by(&run("status --key keys/m0.key")).contains(pending));
    assert!(printed_by(&run("status --key keys/m0.key --json")).contains("\"pending_change\":{"));
    assert_fails_with(&run(&write(&charter, 1)), pending);
    assert!(printed_by(&run("charter diff next.toml")).contains("can never take effect"));
    printed_by(&run(&write(&charter, 73)));
    let early = run(submit);
    assert!(
        early.status.code() == Some(5) && String::from_utf8_lossy(&early.stderr).contains(pending)
    );
}

#[test]
fn a_member_signs_only_the_terms_that_it_has_read() {
    let cluster = TestCluster::create(&Plan::default());
    let (file, key) = (cluster.dir().join("proposal.toml"), cluster.member_key_path(MemberId(0)));
    let (file, key) = (file.to_str().unwrap(), key.to_str().unwrap());
    let read = cluster.charter().terms().clone();
    fs::write(file, Proposal::new(read.clone()).to_toml()).unwrap();
    let shown = printed_by(&ledgerline(["charter", "diff", file]));
    let fingerprint = shown.split("fingerprint ").nth(1).unwrap().split('.').next().unwrap();
    let sign = || ledgerline(["charter", "sign", file, "--key", key, "--fingerprint", fingerprint]);
    printed_by(&sign());
    let copied = format!("{}.", fingerprint.to_uppercase());
    printed_by(&ledgerline(["charter", "sign", file, "--key", key, "--fingerprint", &copied]));

    let swapped = Proposal::new(Terms { threshold: read.threshold + 1, ..read }).to_toml();
    fs::write(file, &swapped).unwrap();
    assert_fails_with(&sign(), "not the terms with that fingerprint");
    assert_eq!(ledgerline(["charter", "sign", file, "--key", key]).status.code(), Some(2));
    assert_eq!(fs::read_to_string(file).unwrap(), swapped);
}
