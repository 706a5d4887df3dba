//! Each payment is in the 835s under one trace number, however they are asked for.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::process::Command;

use ledgerline_client::Level;
use ledgerline_cluster::Plan;
use serde_json::Value;

use super::desk::Desk;
use crate::common::assert_fails_with;
use crate::common::tools::succeed;
use crate::exchange::harbor_plan;

/// The dollars of each trace number in these files, as a billing system would post them.
fn posted(desk: &Desk, files: &[&str]) -> Vec<u32> {
    let (mut all, mut dollars) = (BTreeMap::new(), 0);
    for file in files {
        for segment in fs::read_to_string(desk.folder.path().join(file)).unwrap().lines() {
            match Vec::from_iter(segment.split('*'))[..] {
                ["BPR", _, paid, ..] => dollars = paid.parse().unwrap(),
                ["TRN", _, trace, ..] => {
                    assert_eq!(*all.entry(trace.to_owned()).or_insert(dollars), dollars)
                }
                _ => {}
            }
        }
    }
    let mut all = Vec::from_iter(all.into_values());
    all.sort_unstable();
    all
}

fn pay(desk: &Desk, hospital: &str, dollars: u8) {
    let claim = format!("claim/r0/W1001/{hospital}/m0/{dollars}");
    let line = format!("73721={dollars},1,2026-01-{dollars:02}");
    desk.said(&format!(
        "claim submit {claim} --line {line} --reference A{dollars} --as {hospital}"
    ));
    desk.settle(&claim);
}

/// Gives the period's end.
fn remit(desk: &Desk, words: &str) -> String {
    let said: Value = desk.said(&format!("x12 remit {words} --json")).parse().unwrap();
    said["next_since"].as_str().unwrap().into()
}

#[test]
fn an_835_begins_where_the_last_ended_with_each_member_and_an_exact_period_is_written_again() {
    let desk = Desk::open();
    desk.said("claim contract m6 73721=1200");
    desk.said("claim accept m0 --as m6");
    let pay_both =
        |dollars| [("m7", dollars), ("m6", dollars + 10)].map(|it| pay(&desk, it.0, it.1));
    pay_both(1);
    let first = remit(&desk, "first");
    pay_both(2);
    remit(&desk, "one --with m6");
    pay_both(3);
    let last = remit(&desk, "last");
    let all = ["first", "one", "last"].map(|it| posted(&desk, &[it]));
    assert_eq!(all, [vec![1, 11], vec![12], vec![5, 13]]);

    for (file, period) in [
        ("first", format!("--since 1970-01-01 --before {first}")),
        ("last", format!("--before {last}")),
    ] {
        remit(&desk, &format!("again {period}"));
        assert_eq!(read(&desk, "again"), read(&desk, file));
    }
    for period in
        ["--since 2020-01-01", "--before 2020-01-01", &format!("--since {first} --with m7")]
    {
        desk.refuses(&format!("x12 remit refused {period}"), "partly overlaps");
    }
    assert!(!desk.folder.path().join("refused").exists());
}

#[test]
fn no_payment_is_lost_with_a_file_or_numbered_twice_by_two_programs_at_once() {
    let desk = Desk::open();
    pay(&desk, "m7", 1);
    desk.refuses("x12 remit no/such/folder", "cannot write");
    pay(&desk, "m7", 2);
    remit(&desk, "first");
    assert_eq!(posted(&desk, &["first"]), [1, 2]);

    pay(&desk, "m7", 4);
    std::thread::scope(|scope| {
        for words in ["a", "b", "c --with m7"] {
            let desk = &desk;
            scope.spawn(move || remit(desk, words));
            std::thread::sleep(std::time::Duration::from_millis(600));
        }
    });
    assert_eq!(posted(&desk, &["a", "b", "c"]), [4]);
}

#[test]
fn the_next_835_does_not_take_the_place_of_the_last() {
    let desk = Desk::open();
    pay(&desk, "m7", 1);
    remit(&desk, "day");
    pay(&desk, "m7", 2);
    desk.refuses("x12 remit day", "another name");
    remit(&desk, "next");
    assert_eq!(posted(&desk, &["day", "next"]), [1, 2]);
}

#[test]
fn a_member_that_an_earlier_release_may_have_remitted_for_gives_its_first_start() {
    let desk = Desk::open_under(&Plan { level: Some(Level::SECOND), ..harbor_plan(1, 8) });
    desk.upgrade();
    pay(&desk, "m7", 1);
    desk.refuses("x12 remit first", "give its start");
    remit(&desk, "first --since 2020-01-01");
    pay(&desk, "m7", 2);
    remit(&desk, "next");
    assert_eq!(posted(&desk, &["first", "next"]), [1, 2]);
}

fn read(desk: &Desk, name: &str) -> Vec<u8> {
    fs::read(desk.folder.path().join(name)).unwrap()
}

#[test]
fn no_start_leaves_a_payment_out_of_all_835s() {
    let desk = Desk::open();
    pay(&desk, "m7", 1);
    let monday = remit(&desk, "monday");
    pay(&desk, "m7", 2);
    remit(&desk, &format!("first --since {monday} --as m7"));
    pay(&desk, "m7", 4);
    let tuesday = remit(&desk, "tuesday");
    desk.refuses(&format!("x12 remit late --since {tuesday} --with m0 --as m7"), "would leave out");
    desk.refuses("x12 remit own --with m7 --as m7", "another member");
    remit(&desk, "next --as m7");
    assert_eq!(posted(&desk, &["first", "next"]), [1, 2, 4]);
}

#[test]
fn an_interrupted_period_is_in_one_file_for_each_member_and_that_file_is_written_again_whole() {
    let desk = Desk::open();
    desk.said("claim contract m6 73721=1200");
    desk.said("claim accept m0 --as m6");
    pay(&desk, "m7", 1);
    pay(&desk, "m6", 11);
    desk.refuses("x12 remit no/such/folder", "cannot write");
    pay(&desk, "m7", 2);
    pay(&desk, "m6", 12);
    let one = remit(&desk, "one --with m7");
    desk.refuses(&format!("x12 remit copy --before {one}"), "add --with m7");
    remit(&desk, &format!("copy --before {one} --with m7"));
    assert_eq!(read(&desk, "copy"), read(&desk, "one"));
    remit(&desk, "none --with m7");
    let rest = remit(&desk, "rest");
    let all = ["one", "none", "rest"].map(|it| posted(&desk, &[it]));
    assert_eq!(all, [vec![1, 2], vec![], vec![11, 12]]);
    for (file, end) in [("one", one), ("rest", rest)] {
        remit(&desk, &format!("copy --before {end}"));
        assert_eq!(read(&desk, "copy"), read(&desk, file));
    }
}

/// The directory is a pipe, which holds the run up once it has looked at its file.
#[test]
fn a_run_does_not_replace_what_another_has_written_since_it_began() {
    let desk = Desk::open();
    let path = |name| desk.folder.path().join(name);
    pay(&desk, "m7", 1);
    succeed(Command::new("mkfifo").arg(path("pipe")));
    std::thread::scope(|scope| {
        scope.spawn(|| desk.refuses("x12 remit day --directory pipe", "another name"));
        let mut pipe = fs::File::options().write(true).open(path("pipe")).unwrap();
        remit(&desk, "day");
        pay(&desk, "m7", 2);
        pipe.write_all(&read(&desk, "directory")).unwrap();
    });
    let mut redirected = desk.command("x12 remit /dev/stdout");
    redirected.stdout(fs::File::create(path("printed")).unwrap());
    assert_fails_with(&redirected.output().unwrap(), "would overwrite the 835");
    let end = remit(&desk, "next");
    assert_eq!(posted(&desk, &["day", "next"]), [1, 2]);

    desk.refuses("x12 remit early --posted day next --before 2020-01-01", "before the last one");
    let settled = remit(&desk, "none --posted day next");
    desk.refuses(&format!("x12 remit none --before {settled}"), "give those again");
    remit(&desk, &format!("copy --before {end}"));
    assert_eq!(read(&desk, "copy"), read(&desk, "next"));
}
