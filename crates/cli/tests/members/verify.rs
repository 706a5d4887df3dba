//! `ledgerline verify`, with no cluster running.

use std::fs;
use std::process::{Command, Output};

use ledgerline_protocol::{
    Charter, Disclosure, Draft, MemberTerms, ShardId, Submission, Write, encode,
};
use ledgerline_samples::{
    INSURER, amendment, build, charter, contradiction, key, next_terms, payment, proofs, proposal,
    terms,
};

use crate::common::{BINARY, assert_fails_with};

/// Runs it on these files, with the sample charter unless they have their own.
fn verify(arguments: &str, files: &[(&str, Vec<u8>)]) -> Output {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("charter"), charter().to_toml()).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
    let arguments = ["verify", "--charter", "charter"].into_iter().chain(arguments.split(' '));
    let output = Command::new(BINARY).args(arguments).current_dir(&folder).output().unwrap();
    assert_eq!(output.stdout.is_empty(), !output.status.success());
    output
}

#[track_caller]
fn said(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn proof(kind: &str) -> (&'static str, Vec<u8>) {
    ("proof", encode(&proofs().into_iter().find(|(name, _)| *name == kind).unwrap().1))
}

fn note(value: &[u8]) -> Submission {
    let writes = [("note/r0/m0/\u{202e}1".into(), Write::Put(value.into()))].into();
    build(INSURER, &Draft { writes, ..Draft::default() })
}

#[test]
fn it_says_who_signed_and_what_was_written() {
    let output = verify("proof --parts parts", &[proof("mixed"), ("parts", encode(&payment()))]);
    let expected = format!(
        r#"The proof is valid: transaction {} is committed for good.
Its author is m0 (insurer), and its time 2027-01-15T08:00:02.500000Z.
  In shard 0 (region r0), the 4 replicas run by m0, m1, m2, m3 agreed to commit it.
  In shard 1 (region r1), the 4 replicas run by m0, m1, m2, m3 sealed epoch 3 with it inside.
It is final because a seal holds only committed transactions.
It is a proof of votes. 2 leaked keys of one shard could forge it, so for a dispute keep its receipt: `ledgerline receipt`.
The parts are the ones that were committed.
  In shard 0 (region r0), it
    took 100 from cash/r0/m0
    created deed/r0/m0/7 as "paid in full"
  In shard 1 (region r1), it
    added 100 to cash/r1/m2
    deleted note/r1/m0/7
"#,
        payment().header.id()
    );
    assert_eq!(said(output), expected);
}

#[test]
fn it_says_that_an_excerpt_is_not_all_that_was_written() {
    let (own, other) = ("note/r0/m0/own".into(), "note/r1/m0/other".into());
    let writes = [&own, &other].map(|key| (Clone::clone(key), Write::Delete)).into();
    let sent = build(INSURER, &Draft { writes, is_itemised: true, ..Draft::default() });
    let mut excerpt = Disclosure::least_of(&sent);
    excerpt.show(&sent, &[&own].into());
    let files =
        [("proof", encode(&ledgerline_samples::proof(&sent.header))), ("parts", encode(&excerpt))];
    let end =
        "and not what else it did.\n  In shard 0 (region r0), it\n    deleted note/r0/m0/own\n";
    assert!(said(verify("proof --parts parts", &files)).ends_with(end));
    let end = r#""writes":[{"op":"delete","key":"note/r0/m0/own"}],"excerpt":true}"#;
    assert!(said(verify("proof --parts parts --json", &files)).trim_end().ends_with(end));
}

#[test]
fn it_says_which_kind_it_checked_and_can_insist_on_a_receipt() {
    for (name, _) in proofs() {
        let (json, insisted) =
            (verify("proof --json", &[proof(name)]), verify("proof --receipt", &[proof(name)]));
        if name == "receipts" {
            assert!(said(json).contains(r#""kind":"receipt""#));
            assert!(said(insisted).contains("It is a receipt. To forge it takes 4 keys"));
        } else {
            assert!(said(json).contains(r#""kind":"votes""#), "{name}");
            assert_fails_with(&insisted, "not a receipt");
        }
    }
}

#[test]
fn it_says_why_each_kind_of_proof_is_final() {
    for (kind, why) in [
        ("verdicts", "every shard has said yes"),
        ("later-round", "every shard has said yes"),
        ("outcomes", "signs an outcome only once it is final"),
        ("receipts", "a seal holds only committed"),
    ] {
        assert!(said(verify("proof", &[proof(kind)])).contains(why), "{kind}");
    }
}

fn proof_of_format_6(kind: &str) -> (&'static str, Vec<u8>) {
    let (fixtures, name) =
        (include_str!("../../../protocol/tests/protocol/format6.txt"), format!("proof-{kind} "));
    ("proof", hex::decode(fixtures.lines().find_map(|it| it.strip_prefix(&name)).unwrap()).unwrap())
}

#[test]
fn and_each_kind_that_was_made_under_format_6() {
    for (kind, why) in [
        ("six-votes", "all six replicas of every shard"),
        ("fast", "all six replicas of every shard"),
        ("slow", "the 4 replicas run by m0, m1, m2, m3 confirmed the commit in view 2"),
        ("vouched", "the 2 replicas run by m0, m1 saw the commit made final"),
        ("sealed", "in shard 1 (region r1), the 4 replicas run by m0, m1, m2, m3 sealed it"),
        ("receipts", "a seal holds only committed"),
        ("mixed", "the 4 replicas run by m0, m1, m2, m3 voted to commit it"),
        ("confirmed", "confirmed its commit"),
        ("late", "voted to commit it"),
        ("outcomes", "saw its commit made final"),
    ] {
        assert!(said(verify("proof", &[proof_of_format_6(kind)])).contains(why), "{kind}");
    }
}

#[test]
fn a_changed_or_foreign_proof_fails() {
    let (name, good) = proof("verdicts");
    for place in (0..good.len()).step_by(61) {
        let mut bytes = good.clone();
        bytes[place] ^= 1;
        assert_fails_with(&verify("proof", &[(name, bytes)]), " is not ");
    }
    let mut other = terms();
    other.shards[0].replicas.swap(0, 5);
    let other = ("charter", Charter::new(other).unwrap().to_toml().into());
    assert_fails_with(&verify("proof", &[proof("verdicts"), other]), "a signature does not verify");
}

#[test]
fn parts_must_be_the_committed_ones() {
    let check = |parts: Submission, why| {
        let files = [proof("verdicts"), ("parts", encode(&parts))];
        assert_fails_with(&verify("proof --parts parts", &files), why);
    };
    check(note(b"other"), "another transaction");
    let mut altered = payment();
    altered.parts[0] = note(b"other").parts.remove(0);
    check(altered, "not the ones that were committed");
    let mut partial = payment();
    partial.parts.pop();
    check(partial, "not the ones that were committed");
}

#[test]
fn what_was_written_cannot_take_over_the_terminal() {
    let submission = note(&[b"\x1b[2J\n", &[b'x'; 95][..]].concat());
    let proof = ledgerline_samples::proof(&submission.header);
    let files = [("proof", encode(&proof)), ("parts", encode(&submission))];

    let short = said(verify("proof --parts parts", &files));
    assert!(short.contains(r#"set note/r0/m0/\u{202e}1 to "\x1b[2J\nxxx"#), "{short}");
    assert!(short.ends_with("x\"... (100 bytes in all)\n"), "{short}");
    assert!(said(verify("proof --parts parts --full", &files)).contains(&"x".repeat(95)));
}

#[test]
fn a_contradiction_names_the_liar_and_cannot_frame_another() {
    let text = said(verify("--contradiction lie", &[("lie", encode(&contradiction()))]));
    for words in ["replica s1-3, run by m3", "An ack of round 0", "A vote that gives up round 0"] {
        assert!(text.contains(words), "{text}");
    }
    for shard in [0, 9] {
        let mut framed = contradiction();
        framed.shard = ShardId(shard);
        let output = verify("--contradiction lie", &[("lie", encode(&framed))]);
        assert_fails_with(&output, "the contradiction is not valid");
    }
}

#[test]
fn a_seats_new_operator_is_named_for_nothing_that_the_old_one_signed() {
    let mut terms = next_terms();
    let (name, role) = ("successor".to_owned(), "hospital".to_owned());
    terms.members.push(MemberTerms { name: name.clone(), role, key: key(&name).public() });
    terms.shards[1].replicas[3].operator = name;
    terms.members[0].role = "retired".into();
    let chain = charter().amended(amendment(proposal(terms))).unwrap();
    let files = [proof("verdicts"), ("lie", encode(&contradiction()))];
    let amended = [&files[..], &[("charter", chain.to_toml().into())]].concat();

    for arguments in ["proof", "proof --json", "--contradiction lie", "--contradiction lie --json"]
    {
        assert_eq!(said(verify(arguments, &amended)), said(verify(arguments, &files)));
    }
}

#[test]
fn the_wrong_file_gets_a_clear_error() {
    assert_fails_with(&verify("missing", &[]), "cannot read missing");
    assert_fails_with(&verify("charter", &[]), "charter is not a proof");
    assert_fails_with(&verify("/dev/zero", &[]), "is not a proof");
    assert_fails_with(&verify("proof", &[proof("verdicts"), ("charter", "?".into())]), "charter");
}
