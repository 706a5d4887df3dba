//! From 837 files to 835s, all of them checked by pyx12.

use std::fmt::Write;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use super::Desk;
use crate::billing::desk::{file, scan};
use crate::common::replica;
use crate::common::tools::{repository, succeed, tool};

const SUBMIT: &str = "x12 submit in --directory directory --json --as m7";

fn sample(name: &str) -> String {
    fs::read_to_string(repository().join(format!("harbor/x12/samples/{name}.837"))).unwrap()
}

fn open() -> Desk {
    let desk = super::desk_with_liars();
    for words in [
        "claim contract m7 99213=150 73721=1200 0120=1500",
        "claim accept m0 --as m7",
        "claim enrol r0 W1001 --deductible 200 --coinsurance 20",
        "claim enrol r1 cleo",
    ] {
        desk.said(words);
    }
    let directory = json!({
        "members": { "1234567893": "m7", "60054": "m0", "1245319599": "m6" }, "region": "r0",
        "patients": { "W1002|2015-03-01|CLEO": { "region": "r1", "id": "cleo" } },
    });
    desk.write("directory", directory.to_string());
    desk
}

impl Desk {
    /// The result of each claim.
    fn submit(&self, file: &str) -> Vec<Value> {
        self.write("in", file);
        let output = self.run(SUBMIT);
        let lines = String::from_utf8(output.stdout).unwrap();
        let all = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let results = Vec::from_iter(all.filter(|line| line.get("result").is_some()));
        assert_eq!(
            output.status.success(),
            results.iter().all(|it| it["reason"].is_null()),
            "{lines}"
        );
        self.check_x12("in.999");
        results
    }

    /// What the file's remittances say was paid.
    fn check_x12(&self, name: &str) -> i64 {
        let mut python = tool("python");
        python.arg(repository().join("harbor/tests/check_x12.py")).arg(self.file(name));
        succeed(&mut python).trim().parse().unwrap()
    }

    fn settle(&self, result: &Value, denials: &str) {
        let claim = result["claim"].as_str().unwrap();
        self.said(format!("claim adjudicate {claim} {denials}").trim());
        self.said(&format!("claim pay {claim}"));
    }

    fn balance(&self) -> i64 {
        self.said("get account/m7 --as m7").trim().parse().unwrap()
    }

    fn segments(&self, name: &str, id: &str) -> Vec<String> {
        let text = fs::read_to_string(self.file(name)).unwrap();
        text.lines().filter(|line| line.starts_with(id)).map(String::from).collect()
    }
}

fn words(results: &[Value]) -> Vec<&str> {
    results.iter().map(|result| result["result"].as_str().unwrap()).collect()
}

#[test]
fn claims_are_billed_corrected_and_voided_once_and_their_remittances_match_the_account() {
    let desk = open();
    let (originals, corrections) =
        (sample("professional") + &sample("institutional"), sample("corrections"));
    desk.write("samples", format!("{originals}{corrections}"));
    desk.check_x12("samples");

    let billed = desk.submit(&originals);
    assert_eq!(words(&billed), ["submitted"; 3]);
    desk.settle(&billed[0], "");
    desk.settle(&billed[1], "");
    desk.settle(&billed[2], "--deny 2=PR-204");
    let since = desk.json("x12 remit first")["next_since"].as_str().unwrap().to_owned();
    assert_eq!((desk.check_x12("first"), desk.balance()), (345_846, 345_846));
    let stay = &desk.segments("first", "CLP")[2];
    assert!(stay.starts_with("CLP*H-2001*1*4650*2400*1650*12*"), "{stay}");
    desk.said(&format!("x12 remit hospitals --before {since} --as m7"));
    assert_eq!(fs::read(desk.file("hospitals")).unwrap(), fs::read(desk.file("first")).unwrap());

    // The replacement names its claim by the number that the 835 gave it.
    let number = desk.segments("first", "CLP")[0].split('*').nth(7).unwrap().to_owned();
    let corrections = corrections
        .replace("F8*A-1001", &format!("F8*{number}"))
        .replace("CLM*A-1001", "CLM*A-1001-B");
    let changed = desk.submit(&corrections);
    assert_eq!((words(&changed), desk.balance()), (vec!["corrected", "voided"], 240_000));
    desk.settle(&changed[0], "");
    desk.said(&format!("x12 remit second --since {since}"));
    assert_eq!((desk.check_x12("second"), desk.balance()), (80_000, 320_000));
    let decided = desk
        .segments("second", "CLP")
        .into_iter()
        .map(|it| it.split('*').nth(2).unwrap().to_owned());
    assert_eq!(Vec::from_iter(decided).concat(), "22221");

    // All of it again: with other delimiters, and as a new export with other control numbers.
    let again = format!("{originals}{corrections}").replace("*0001", "*0007");
    let again = desk.submit(&again.replace('*', "|").replace("~\n", "\r\n"));
    assert_eq!((words(&again), desk.balance()), (vec!["repeated"; 5], 320_000));
    assert_eq!(again[3]["claim"], changed[0]["claim"]);
}

#[test]
fn an_old_correction_that_is_sent_again_does_not_undo_a_newer_one() {
    let desk = open();
    let left = sample("corrections").replace(":RT", ":LT").replace("B1031", "B1041");
    let back = sample("corrections").replace("B1031", "B1051");
    let first = desk.submit(&[sample("professional"), sample("corrections"), left].concat());
    assert_eq!(
        words(&first),
        ["submitted", "submitted", "corrected", "voided", "corrected", "repeated"]
    );
    assert_eq!(words(&desk.submit(&sample("corrections"))), ["repeated"; 2]);
    assert_eq!(words(&desk.submit(&back)), ["corrected", "repeated"]);
}

#[test]
fn a_replacement_that_renames_its_claim_takes_the_new_name() {
    let desk = open();
    // Only an 837P may go by a name.
    let visit =
        |account, frequency, replaces| file("B1", &[&scan(account, frequency, replaces, 1850)]);
    let steps = [
        (visit("A", 1, ""), "submitted"),
        (visit("OTHER", 1, ""), "submitted"),
        (visit("B", 7, "A"), "corrected"),
        (visit("B", 7, "A"), "repeated"),
        (visit("B", 1, ""), "rejected"),
        (visit("OTHER", 7, "A"), "rejected"),
        (visit("C", 7, "B"), "corrected"),
        (visit("A", 7, "C"), "corrected"),
        (visit("B", 8, ""), "voided"),
    ];
    let results = desk.submit(&String::from_iter(steps.iter().map(|it| &*it.0)));
    assert_eq!(words(&results), steps.map(|it| it.1));
    assert_eq!(results[8]["claim"], results[7]["claim"]);
}

#[test]
fn a_secondary_insurer_pays_no_more_than_the_other_plans_have_left() {
    let desk = open();
    let file = sample("professional").replace("SBR*S*", "SBR*U*").replace("SBR*P**", "SBR*S**");
    let file = file.replace("OI***Y***Y", "AMT*D*120~\nCAS*PR*2*40").replace("SBR*U*", "SBR*P*");
    let segments = file.lines().count() - 4;
    let file = file.replace(&format!("SE*{}*", segments - 1), &format!("SE*{segments}*"));
    let billed = desk.submit(&file.replace("OKAFOR*CLEO", "MUÑOZ*CLEO"));
    desk.settle(&billed[1], "");
    desk.said("x12 remit out");
    assert_eq!((desk.check_x12("out"), desk.balance()), (4_000, 4_000));
    assert_eq!(desk.segments("out", "CAS"), ["CAS*OA*23*120~"]);
    assert_eq!(desk.segments("out", "NM1*QC"), ["NM1*QC*1*MUNOZ*CLEO~"]);

    let unreadable = desk.submit(&file.replace("D*120", "D*1,20"));
    assert!(unreadable[1]["reason"].as_str().unwrap().contains("AMT02"), "{unreadable:?}");
}

#[test]
fn a_bad_claim_is_rejected_with_its_position_and_its_reason_and_the_rest_go_in() {
    let desk = open();
    let stay = sample("institutional");
    desk.submit(&stay);
    let spoilt = [
        (stay.replace("4650", "4651"), "CLM02: the total is not that of the lines, 4650"),
        (stay.replace("DA*2", "DA*1"), "a different claim with this identifier"),
        (
            stay.replace("H-2001", "H2").replace("W1001", "W404"),
            "no such coverage: m0 has not enrolled `W404` in r0",
        ),
        (stay.replace("H-2001", "H3").replace("W1001", "W/1"), "list `W/1` in the directory"),
        (stay.replace("60054", "99999"), "the directory's members do not list `99999`"),
        (stay.replace("1234567893", "1245319599"), "its billing provider is m6"),
        (stay.replace("A:1", "A:7"), "needs its claim's number in REF*F8"),
        (stay.replace("A:1", "A:7").replace("CL1*1*1*01", "REF*F8*4"), "none to correct or void"),
        (stay.replace("H-2001", "H5").replace("0120", "0999").replace("73721", "1"), "no fee"),
        (stay.replace("LX*2", "NTE*2"), "needs an LX of its own"),
        (stay.replace("NM1*PR", "NM1*XX"), "under no payer"),
        (stay.replace("SE*", "XE*"), "it has no SE"),
    ];
    let good = sample("professional").replace("UN*2.5", "UN*");
    let results = desk.submit(&(String::from_iter(spoilt.iter().map(|it| &*it.0)) + &good));
    for ((_, why), result) in spoilt.iter().zip(&results) {
        assert!(result["reason"].as_str().is_some_and(|it| it.contains(why)), "{why}: {result}");
    }
    assert_eq!(results[0]["segment"], 22);
    assert_eq!(words(&results[spoilt.len()..]), ["rejected", "submitted"]);
    assert_eq!(words(&desk.submit(&sample("professional"))), ["submitted", "repeated"]);

    desk.write("in", stay.replace("*P*:", "*T*:"));
    desk.fails("x12 submit in --directory directory --as m7", 1, "--bill-test-data");
    desk.write("in", "claim,amount\n");
    desk.fails("x12 submit in --directory directory --as m7", 1, "it is not an X12 file");

    desk.write("in", &stay);
    desk.fails("x12 submit in --directory directory --ack ./in --as m7", 1, "would overwrite");
    assert_eq!(fs::read_to_string(desk.file("in")).unwrap(), stay);
}

#[test]
fn a_remittance_is_valid_whatever_the_other_party_wrote_and_however_the_claim_came() {
    let desk = open();
    desk.said(
        "claim submit claim/r0/W1001/m7/m0/1 --line 99213:LONG=100,1.5 --reference ~SE*é --as m7",
    );
    desk.said("claim deny claim/r0/W1001/m7/m0/1 OA-18");
    desk.said("claim void claim/r0/W1001/m7/m0/1 --as m7");
    desk.said("x12 remit out");
    assert_eq!(desk.check_x12("out"), 0);
    assert_eq!(
        desk.segments("out", "CLP"),
        ["CLP*SE e*1*100*0**ZZ*1~", "CLP*SE e*22*-100*0**ZZ*1~"]
    );
}

#[test]
fn an_outage_stops_a_file_and_rejects_none_of_its_claims() {
    let desk = open();
    let lost = [0, 1, 2, 3].map(|seat| replica(1, seat));
    lost.iter().for_each(|replica| desk.cluster.pause(*replica).unwrap());
    desk.write("in", sample("professional"));
    let stopped = desk.run("x12 submit in --directory directory --timeout 2s --as m7");
    let said = String::from_utf8_lossy(&[stopped.stdout, stopped.stderr].concat()).into_owned();
    assert!(!stopped.status.success() && said.contains("Run the same command again"), "{said}");
    assert!(!said.contains("rejected"), "{said}");

    lost.iter().for_each(|replica| desk.cluster.resume(*replica).unwrap());
    let results = desk.submit(&sample("professional"));
    assert!(results.iter().all(|result| result["claim"].is_string()), "{results:?}");
    desk.cluster.wait_until_sealed();
    assert_eq!(desk.said("claim list submitted").lines().count(), 2);
}

#[test]
fn a_long_file_that_is_killed_and_sent_again_bills_each_claim_once() {
    const CLAIMS: usize = 400;
    let desk = open();
    let stay = sample("institutional");
    let (start, rest) = stay.split_at(stay.find("CLM").unwrap());
    let (claim, end) = rest.split_at(rest.find("SE*").unwrap());
    let mut file = start.to_owned();
    (0..CLAIMS).for_each(|it| file += &claim.replace("H-2001", &format!("H{it}")));
    write!(file, "SE*{}*{}", file.lines().count() - 1, end.splitn(3, '*').last().unwrap()).unwrap();
    desk.write("in", &file);

    for heard in [1, 130] {
        let mut running = desk.command(SUBMIT).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(running.stdout.take().unwrap()).lines();
        assert!(lines.nth(heard).is_some());
        running.kill().and_then(|()| running.wait()).unwrap();
    }
    let results = desk.submit(&file);
    let count = |word| words(&results).iter().filter(|it| **it == word).count();
    assert!(count("repeated") > 130, "{results:?}");
    assert_eq!(count("repeated") + count("submitted"), CLAIMS);
    desk.cluster.wait_until_sealed();
    assert_eq!(desk.said("claim list submitted").lines().count(), CLAIMS);
}
