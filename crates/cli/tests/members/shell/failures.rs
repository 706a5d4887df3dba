//! Exit codes, and what `status` says of faults.

use std::fs;
use std::time::SystemTime;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Draft, MemberId, Proof, Proposal, Timing, Write, decode, encode};
use serde_json::Value;

use super::Desk;
use crate::common::changes::now;
use crate::common::direct::Direct;
use crate::common::lying::contradiction;
use crate::common::{eventually, replica};

/// A script repeats a payment that has failed, unless it is told that there is doubt.
#[test]
fn a_payment_that_is_saved_and_cannot_be_reported_does_not_pass_for_one_that_failed() {
    let desk = Desk::new(&Plan::new(1, 8));
    let pay = "txn add acct/m0/a -5 add acct/m7/a 5 --json";
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let unprinted = desk.command(pay).stdout(full).output().unwrap();
    let unkept = desk.run(&format!("{pay} --keep nowhere/x"));
    assert_eq!(desk.said("get acct/m7/a"), "10\n");
    for output in [unprinted, unkept] {
        let error: Value = serde_json::from_slice(&output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(7), "{error}");
        assert!(error["detail"].as_str().unwrap().starts_with("it is saved, but"), "{error}");
        desk.said(&format!("outcome {}", error["header"].as_str().unwrap()));
    }
    desk.fails("put rec/r0/g/1 x --keep nowhere/x", 7, "it is saved, but");
    desk.fails("outcome --record rec/r0/g/1 --keep nowhere/x", 7, "it is saved, but");
}

#[test]
fn nor_does_a_change_to_the_charter() {
    let desk = Desk::new(&Plan::default());
    let charter = desk.cluster.charter();
    let mut proposal = Proposal::new(charter.successor(charter.epoch_of(now()) + 10_000));
    (0..charter.terms().threshold)
        .for_each(|it| proposal.sign(desk.cluster.member_key(MemberId(it))));
    desk.write("proposal", proposal.to_toml());
    desk.write("charter", charter.to_toml());
    let flags = "--charter charter --key cluster/keys/m0.key";
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut submit = desk.command(&format!("charter submit proposal {flags}"));
    let output = submit.stdout(full).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(7) && said.contains("it is saved, but"), "{said}");
    std::os::unix::fs::symlink("charter", desk.file("link")).unwrap();
    let unkept = "charter submit proposal --charter link --key cluster/keys/m0.key";
    desk.fails(unkept, 7, "it is saved, but then something else failed: cannot write");
    assert!(desk.said(&format!("charter fetch {flags}")).starts_with("Version 2"));
}

#[test]
fn a_change_is_not_denied_as_too_late_while_an_earlier_attempt_may_yet_commit() {
    let desk = Desk::new(&Plan::new(2, 8));
    let charter = desk.cluster.charter().clone();
    let write_proposal = |desk: &Desk, name, from| {
        let mut proposal = Proposal::new(charter.successor(from));
        (0..charter.terms().threshold)
            .for_each(|it| proposal.sign(desk.cluster.member_key(MemberId(it))));
        desk.write(name, proposal.to_toml());
        proposal
    };
    desk.write("charter", charter.to_toml());
    let flags = "--charter charter --key cluster/keys/m0.key";
    for from in [2, 1_000_000] {
        write_proposal(&desk, "untimely", charter.epoch_of(now()) + from);
        desk.fails(&format!("charter submit untimely {flags}"), 5, "too near, or too far off");
    }

    let mut author = Direct::connect(&desk.cluster, 0);
    let lost = [0, 1, 2].map(|seat| replica(0, seat));
    let from = charter.epoch_of(now()) + charter.notice_epochs() + 2;
    let proposal = write_proposal(&desk, "proposal", from);
    author.prepare(&proposal.submission(MemberId(0), now()), &Vec::from_iter(charter.shards()));
    lost.iter().for_each(|replica| desk.cluster.pause(*replica).unwrap());
    std::thread::sleep(proposal.terms.begins().since(now()));
    let submit = format!("charter submit proposal {flags}");
    let in_doubt = desk.run(&format!("{submit} --timeout 3s"));
    lost.iter().for_each(|replica| desk.cluster.resume(*replica).unwrap());

    // On a busy machine its votes may have come too late.
    let settled = desk.run(&submit);
    let is_saved = desk.said(&format!("charter fetch {flags}")).starts_with("Version 2");
    assert_eq!(settled.status.code(), Some(if is_saved { 0 } else { 5 }), "{settled:?}");
    assert!(!is_saved || matches!(in_doubt.status.code(), Some(0 | 7)), "{in_doubt:?}");
}

#[test]
fn nor_does_a_seats_change_that_is_held_back_for_its_quorum_pass_for_one_that_failed() {
    let desk = Desk::new(&Plan::new(2, 8));
    let charter = desk.cluster.charter().clone();
    let mut author = Direct::connect(&desk.cluster, 0);
    let mut terms = charter.successor(charter.epoch_of(now()) + charter.notice_epochs() + 2);
    terms.shards[1].replicas[5].address = "127.0.0.1:9".into();
    let mut proposal = Proposal::new(terms);
    (0..charter.terms().threshold)
        .for_each(|it| proposal.sign(desk.cluster.member_key(MemberId(it))));
    author.prepare(&proposal.submission(MemberId(0), now()), &Vec::from_iter(charter.shards()));
    (0..3).for_each(|seat| desk.cluster.pause(replica(1, seat)).unwrap());
    desk.write("proposal", proposal.to_toml());
    desk.write("charter", charter.to_toml());
    let output = desk.run("charter submit proposal --charter charter --key cluster/keys/m0.key");
    (0..3).for_each(|seat| desk.cluster.resume(replica(1, seat)).unwrap());
    assert_eq!(output.status.code(), Some(7), "{output:?}");
}

/// With short epochs, the lead of its timestamp alone can make it too late.
#[test]
fn that_denial_waits_however_short_the_epochs_and_not_past_the_timeout() {
    for (epoch_ms, spare_epochs, timeout, code) in [(3_600_000, -1, "10s", 7), (100, 5, "120s", 5)]
    {
        let timing = Timing { epoch_ms, skew_ms: 2_000, ..Timing::default() };
        let desk = Desk::new(&Plan { timing, ..Plan::default() });
        let charter = desk.cluster.charter();
        desk.write("charter", charter.to_toml());
        let notice = charter.notice_epochs().saturating_add_signed(spare_epochs);
        let mut proposal = Proposal::new(charter.successor(charter.epoch_of(now()) + notice));
        (0..charter.terms().threshold)
            .for_each(|it| proposal.sign(desk.cluster.member_key(MemberId(it))));
        desk.write("proposal", proposal.to_toml());
        let flags = format!("--charter charter --key cluster/keys/m0.key --timeout {timeout}");
        let output = desk.run(&format!("charter submit proposal {flags}"));
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        assert!(code == 7 || now() > proposal.terms.begins(), "it did not wait: {output:?}");
    }
}

#[test]
fn an_unknown_outcome_is_learnt_later_and_an_outage_changes_nothing() {
    // The other shard tells each command of the charter.
    let mut desk = Desk::new(&Plan::new(2, 8));
    let lost = [replica(0, 0), replica(0, 1), replica(0, 2)];

    // Frozen replicas still accept connections, so the client cannot tell that it is in vain.
    lost.iter().for_each(|replica| desk.cluster.pause(*replica).unwrap());
    let mut error = Value::Null;
    eventually("a transaction is sent without a quorum", || {
        let output = desk.run("put rec/r0/g/1 maybe --timeout 1s --json");
        assert!(matches!(output.status.code(), Some(6 | 7)), "{output:?}");
        error = serde_json::from_slice(&output.stderr).unwrap();
        output.status.code() == Some(7)
    });
    let ask = format!("outcome {}", error["header"].as_str().unwrap());
    assert!(error["advice"].as_str().unwrap().ends_with(&ask));

    lost.iter().for_each(|replica| desk.cluster.resume(*replica).unwrap());
    let (outcome, read) = (desk.run(&ask).status.code(), desk.run("get rec/r0/g/1").status.code());
    assert!(
        matches!((outcome, read), (Some(0), Some(0)) | (Some(4), Some(3))),
        "{outcome:?} {read:?}"
    );

    desk.cluster.kill_all().unwrap();
    desk.fails("get rec/r0/g/1 --timeout 1s", 6, "safe to try again");
    desk.fails("status", 6, "No replica answered");
    desk.write("beds", r#"{"op": "delete", "key": "rec/r0/g/1"}"#);
    desk.fails("import beds --timeout 1s", 6, "Run the same command again");
}

#[test]
fn an_import_that_was_sent_is_in_doubt_although_its_next_attempt_finds_no_quorum() {
    let desk = Desk::new(&Plan::new(2, 8));
    // The first shard holds the member's published keys, which an import reads before it sends anything.
    let (mut names, lost) = (0.., [0, 1, 2].map(|seat| replica(1, seat)));
    desk.write("beds", r#"{"op": "delete", "key": "rec/r1/g/1"}"#);
    eventually("a batch is sent without a quorum", || {
        desk.cluster.wait_until_sealed();
        lost.iter().for_each(|replica| desk.cluster.pause(*replica).unwrap());
        let output =
            desk.run(&format!("import beds --name {} --timeout 6s", names.next().unwrap()));
        lost.iter().for_each(|replica| desk.cluster.resume(*replica).unwrap());
        assert!(matches!(output.status.code(), Some(6 | 7)), "{output:?}");
        output.status.code() == Some(7)
    });
}

#[test]
fn a_transaction_that_was_never_sent_is_aborted() {
    let desk = Desk::with_liars();
    let writes = [("rec/r0/g/1".into(), Write::Put("x".into()))].into();
    let (draft, now) = (Draft { writes, ..Draft::default() }, SystemTime::now().into());
    let header = draft.build(desk.cluster.charter(), MemberId(1), now, [7; 32]).unwrap().header;
    let header = ledgerline_gateway::json::Base64(encode(&header));
    desk.fails(&format!("outcome {header}"), 4, "it was aborted");
}

#[test]
fn status_counts_faults_and_keeps_evidence_that_verifies() {
    let mut desk = Desk::new(&Plan::new(2, 8));
    let shows = |desk: &Desk, shard: usize, words: &[&str]| {
        eventually(&format!("status shows {words:?}"), || {
            let table = String::from_utf8(desk.run("status --evidence lies").stdout).unwrap();
            let row = table.lines().nth(1 + shard).unwrap();
            words.iter().all(|words| row.contains(words))
        });
    };
    shows(&desk, 0, &["6 of 6", " s ", "1 more fault", "0/s, ", "% busy", "B"]);

    let liar = replica(1, 3);
    let key = desk.cluster.replica_key(liar);
    let lie = contradiction(desk.cluster.charter(), (liar, key), Default::default());
    Direct::connect(&desk.cluster, 1).accuse(replica(1, 0), &lie);
    shows(&desk, 1, &["6 of 6", "no more faults", "s1-3 has lied"]);
    assert_eq!(desk.json("verify --contradiction lies/s1-3.contradiction")["replica"], "s1-3");

    desk.cluster.kill(replica(1, 4)).unwrap();
    shows(&desk, 1, &["5 of 6", "over its limit", "s1-4 is down"]);
    desk.cluster.kill_together(&[replica(1, 5), replica(1, 0)]).unwrap();
    desk.fails("status", 6, "has no quorum");
}

#[test]
fn a_repeat_has_its_proof_while_a_shard_that_it_does_not_touch_is_down() {
    let mut desk =
        Desk::new(&Plan { tables: ledgerline_cluster::trace_tables(), ..Plan::new(2, 8) });
    let put = |number| format!("put rec/r0/g/1 x --idempotency-key {number}");
    let mut saved = Vec::new();
    for number in 0..24 {
        let first = desk.json(&format!("{} --keep it", put(number)));
        let proof: Proof = decode(&std::fs::read(desk.file("it.proof")).unwrap()).unwrap();
        saved.extend((proof.header.shards().len() == 1).then_some((number, first)));
    }
    assert!(!saved.is_empty());
    (0..6).for_each(|seat| desk.cluster.kill(replica(1, seat)).unwrap());
    for (number, first) in saved {
        assert_eq!(
            desk.json(&put(number))["transaction"]["id"].as_str().unwrap(),
            first["transaction"]["id"]
        );
    }
}
