//! `charter outline` prints what, proposed as it is, changes nothing.

use std::fs;
use std::process::Output;
use std::sync::Arc;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Charter, Epoch, Level, MemberTerms, Proposal, ShardId, Terms};
use ledgerline_samples::{amendment_at, key, proposal, terms};

use crate::common::changes::{add_findings, now};
use crate::common::{TestCluster, assert_fails_with, ledgerline, printed_by};

/// Proposes the charter's own outline, after an `edit`.
fn propose(charter: &Charter, edit: impl Fn(String) -> String) -> (String, Output, Option<Terms>) {
    let dir = tempfile::tempdir().unwrap();
    let paths = ["charter", "outline", "proposal"].map(|name| dir.path().join(name));
    let [file, outline, out] = paths.each_ref().map(|it| it.to_str().unwrap());
    fs::write(file, charter.to_toml()).unwrap();
    let text = edit(printed_by(&ledgerline(["charter", "outline", "--charter", file])));
    fs::write(outline, &text).unwrap();
    let said =
        ledgerline(["charter", "propose", outline, "--charter", file, "--in", "2d", "--out", out]);
    let proposal = fs::read_to_string(out).ok().map(|it| Proposal::from_toml(&it).unwrap());
    (text, said, proposal.map(|it| it.terms))
}

#[track_caller]
fn round_trip(charter: &Charter) -> String {
    let (text, said, terms) = propose(charter, |text| text);
    printed_by(&said);
    let terms = terms.unwrap();
    assert_eq!(terms, charter.successor(terms.succeeds.unwrap().from));
    text
}

fn with_members(mut terms: Terms, count: usize) -> Terms {
    for name in (terms.members.len()..count).map(|number| format!("m{number}")) {
        terms.members.push(MemberTerms { key: key(&name).public(), name, role: "clerk".into() });
    }
    terms
}

#[test]
fn voters_leavers_splits_regions_and_timing_come_back_as_they_were() {
    let founded = now();
    let founding = Terms { founded, level: Level::THIRD, ..terms() };
    let first = Arc::new(Charter::new(founding).unwrap());
    round_trip(&first);

    let mut next = with_members(first.successor(Epoch(10_000)), 9);
    (next.voters, next.threshold) = (["m7", "m1", "m2"].map(String::from).into(), 2);
    (next.expelled, next.timing.retention_epochs) = (vec!["m8".into()], 777);
    let new_shard = |number: u16| {
        let mut shard = first.shard(ShardId(1)).clone();
        for (seat, replica) in shard.replicas.iter_mut().enumerate() {
            replica.rekey(&key(&format!("new {number} {seat}")));
            replica.address = format!("127.0.0.1:79{number}{seat}");
        }
        shard
    };
    next.add_child(ShardId(1), new_shard(0));
    let second = Arc::new(first.amended(amendment_at(proposal(next.clone()), founded)).unwrap());
    assert!(round_trip(&second).contains("parent = 1"));

    let (mut next, mut shard) = (first.successor(Epoch(10_000)), new_shard(1));
    shard.region = "south".into();
    next.add_shard(shard);
    round_trip(&first.amended(amendment_at(proposal(next), founded)).unwrap());
}

#[test]
fn harbors_tables_are_one_setting_unless_they_have_been_altered() {
    let roles =
        [&["insurer"; 6][..], &["hospital"; 2]].concat().into_iter().map(String::from).collect();
    let cluster = TestCluster::create(&Plan { tables: Vec::new(), roles, ..Plan::new(1, 8) });
    let bare = cluster.charter();
    round_trip(bare);
    round_trip(TestCluster::create(&Plan::default()).charter());
    let settings = |text| format!("harbor = true\nauditors = true\ncredit = {{ m3 = 5 }}\n{text}");
    let settings = |text| settings(text).replace("roles = [", "roles = [\"auditor\", ");
    let (_, said, terms) = propose(bare, settings);
    printed_by(&said);

    let mut terms = Terms { tables: terms.unwrap().tables, ..bare.terms().clone() };
    add_findings(&mut terms);
    let text = round_trip(&Charter::new(terms.clone()).unwrap());
    assert!(text.contains("harbor = true") && text.contains("m3 = 5"), "{text}");
    assert_eq!(text.matches("[[tables]]").count(), 1);

    terms.tables[0].look_up.push("m1".into());
    let text = round_trip(&Charter::new(terms.clone()).unwrap());
    assert!(!text.contains("harbor = true") && text.contains(&terms.tables[0].pattern), "{text}");
}

#[test]
fn a_threshold_that_a_tenth_can_block_is_refused_unless_the_charter_has_it_already() {
    let founding = Terms { founded: now(), threshold: 29, ..with_members(terms(), 30) };
    let charter = Charter::new(founding).unwrap();
    round_trip(&charter);
    let with = |threshold: &str| propose(&charter, |it| it.replace("threshold = 29", threshold)).1;
    assert_fails_with(&with("threshold = 28"), "block every change. Make it 16 to 27");
    printed_by(&with("threshold = 27"));
}
