//! Import and export, and their interruptions.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::Duration;

use ledgerline_client::{Client, Entry, Error, KeyRange, ShardId, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Hasher, Kind, TableTerms, encode};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{Desk, Running};
use crate::common::unchecked::write;
use crate::common::{eventually, patiently};

/// A line that is saved twice shows in the account, and one that is lost in both.
fn payment(number: usize) -> String {
    let writes = json!([
        {"op": "put", "key": format!("rec/r1/paid/{number:06}"), "value": {"text": "yes"}},
        {"op": "add", "key": "acct/m0/main", "amount": -1},
        {"op": "add", "key": "acct/m7/main", "amount": 1},
    ]);
    format!("{}\n", json!({ "writes": writes }))
}

fn record(key: &str, text: &str) -> String {
    format!("{}\n", json!({"key": key, "value": {"text": text}}))
}

async fn has(client: &Client, number: usize) -> Result<bool, Error> {
    Ok(patiently(|| client.get(format!("rec/r1/paid/{number:06}"))).await?.is_some())
}

#[tokio::test]
async fn an_import_that_is_killed_again_and_again_saves_each_line_once() {
    const LINES: usize = 12_000;
    let desk = Desk::with_liars();
    let client = desk.cluster.client(1).await;
    let lines: Vec<String> = (0..LINES).map(payment).collect();

    // It is fed through a pipe that never ends, so that however fast it is, it is cut short.
    for stop in [1_000, 3_000, 5_000, 7_000] {
        let mut command = desk.command("import /dev/stdin --name payments");
        let mut import = Running(command.stdin(Stdio::piped()).spawn().unwrap());
        let (mut pipe, text) = (import.0.stdin.take().unwrap(), lines[..stop + 2_000].concat());
        let feeding = std::thread::spawn(move || (pipe.write_all(text.as_bytes()), pipe));
        while !has(&client, stop).await.unwrap() {
            assert!(import.0.try_wait().unwrap().is_none(), "it stopped by itself");
        }
        drop(import);
        drop(feeding.join().unwrap());
    }

    desk.write("payments", lines.concat());
    let mut rivals = [(); 2].map(|()| desk.start("import payments"));
    assert!(rivals.iter_mut().all(|rival| rival.0.wait().unwrap().success()));
    assert_eq!(desk.json("import payments"), json!({"lines": LINES, "saved_earlier": LINES}));
    assert_eq!(desk.said("get acct/m7/main"), format!("{LINES}\n"));
    assert_eq!(desk.said("scan rec/r1/paid").lines().count(), LINES);
}

#[test]
fn an_import_stops_at_the_line_that_is_wrong_and_goes_on_once_it_is_mended() {
    let own =
        TableTerms::new("own/{region}/{member}", Kind::Record, &["member"]).in_region("region");
    let plan =
        Plan::new(2, 8).with_application(vec![own.read_by(&["anyone"]).written_by(&["{member}"])]);
    let desk = Desk::new(&plan.with_liars(|_| "forge".into()));
    desk.said("put once/r0/g/taken first --create");
    let mut lines: Vec<String> = (0..1_500).map(payment).collect();
    let wrong = [
        (1, "{\"key\": \n".into(), 1, "it is not JSON"),
        (300, "{\"key\": \"rec/r0/g/x\", \"valu\": 1}\n".into(), 1, "unknown field `valu`"),
        (501, record("own/r0/m1", "mine"), 5, "denied: this member may not write"),
        (777, record("once/r0/g/taken", "second"), 4, "not saved: a record that it creates"),
        (1_000, record("rec/r0/g/x", &"x".repeat(2 << 20)), 5, "denied: a key, a value or the"),
        (1_500, "x".repeat(9 << 20), 1, "it is longer than"),
    ];
    wrong.iter().for_each(|(line, text, ..)| lines[line - 1].clone_from(text));
    for (line, _, code, why) in wrong {
        desk.write("payments", lines.concat());
        desk.fails("import payments", code, &format!("error: line {line}: {why}"));
        assert_eq!(desk.said("get acct/m7/main"), format!("{}\n", line - 1));
        lines[line - 1] = payment(line - 1);
    }
    desk.write("payments", lines.concat());
    assert_eq!(desk.json("import payments"), json!({"lines": 1_500, "saved_earlier": 1_499}));

    // A line put in above would shift every later one into a place that is not its own.
    lines.insert(700, payment(9_999));
    desk.write("payments", lines.concat());
    desk.fails("import payments", 1, "an import named \"payments\" saved other lines");
    desk.fails("import /dev/stdin", 1, "--name");
    assert_eq!(desk.said("get acct/m7/main"), "1500\n");
}

#[test]
fn blank_lines_are_not_counted_as_imported_and_keep_their_numbers() {
    let desk = Desk::new(&Plan::default());
    let lines = format!("\n{} \r\n{}\n", record("rec/r0/g/1", "x"), record("rec/r0/g/2", "x"));
    desk.write("beds", &lines);
    assert_eq!(desk.said("import beds"), "Imported 2 lines.\n");
    assert_eq!(desk.json("import beds"), json!({"lines": 2, "saved_earlier": 2}));
    desk.write("beds", lines + "{");
    desk.fails("import beds", 1, "line 6: it is not JSON");
}

#[tokio::test]
async fn an_export_resumes_after_its_last_whole_line_and_imports_back() {
    let desk = Desk::with_liars();
    let key = |number: usize| format!("rec/r{}/ward/{number:05}", number / 2_500);
    let mut all: String = (0..5_000).map(|number| record(&key(number), "free")).collect();
    all += "{\"key\":\"rec/r1/ward/scan\",\"value\":{\"base64\":\"/wA=\"}}\n";
    desk.write("beds", &all);
    desk.said("import beds");
    let client = desk.cluster.client(0).await;
    let imported = client.await_close().await.unwrap();
    while patiently(|| client.snapshot()).await.unwrap().epoch() < imported {}

    let words = "export rec/r1/ward rec/r0/ward/ rec/r1/ward --out copy";
    // It cannot finish while a shard is frozen, so it is sure to be cut short.
    ShardId(0).replicas().for_each(|replica| desk.cluster.pause(replica).unwrap());
    let export = desk.start(words);
    let partial = || {
        let mut names = fs::read_dir(desk.file("")).unwrap().map(|entry| entry.unwrap().path());
        names.find(|path| path.extension() == Some("partial".as_ref()))
    };
    eventually("the export has begun", || partial().is_some());
    drop(export);
    ShardId(0).replicas().for_each(|replica| desk.cluster.resume(replica).unwrap());
    assert!(!desk.file("copy").exists());

    // What a kill in the middle of a line leaves. Its first record shows that it is not made again.
    let begun = patiently(|| client.snapshot()).await.unwrap().epoch().0;
    let all = all.replacen("free", "kept", 1);
    fs::write(partial().unwrap(), &all[..all.len() * 3 / 10]).unwrap();
    fs::write(partial().unwrap().with_extension("begun"), format!("{begun}\n")).unwrap();
    // Records on both sides of the cut change before it resumes.
    let (gone, changed, later) = (key(5), key(7), key(2_400));
    desk.said(&format!("txn delete {gone} put {changed} new put {changed}a new put {later} new"));
    let all = all
        .replace(&record(&gone, "free"), "")
        .replace(
            &record(&changed, "free"),
            &(record(&changed, "new") + &record(&format!("{changed}a"), "new")),
        )
        .replace(&record(&later, "free"), &record(&later, "new"));
    assert_eq!(desk.json(words), json!({"records": 5_001, "one_snapshot": true}));
    assert!(fs::read_to_string(desk.file("copy")).unwrap() == all);
    assert_eq!(partial(), None);

    desk.said("import copy");
    assert!(desk.said("export rec/r0/ward rec/r1/ward") == all);

    // A reader that has seen enough is no error.
    let mut scan = desk.start("scan rec/r0/ward --json");
    BufReader::new(scan.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(scan.0.wait().unwrap().success());
}

/// A scan that has printed its first line, and cannot finish its first page until more is read.
fn stalled_scan(desk: &Desk, group: &str) -> (Running, impl Iterator<Item = String> + use<>) {
    let filler = (0..1_500).map(|it| record(&format!("{group}/m{it:04}"), &"x".repeat(200)));
    desk.write("rows", record(&format!("{group}/a"), "token") + &String::from_iter(filler));
    desk.said(&format!("import rows --name {group}"));
    let mut scan = desk.start(&format!("scan {group} --json"));
    let mut lines = BufReader::new(scan.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("token"));
    (scan, lines)
}

#[test]
fn a_scan_of_several_pages_is_of_one_moment() {
    let desk = Desk::new(&Plan::default());
    let (mut scan, lines) = stalled_scan(&desk, "rec/r0/g");
    desk.said("txn delete rec/r0/g/a put rec/r0/g/z token");
    assert_eq!(lines.map(|it| assert!(!it.contains("token"))).count(), 1_500);
    assert!(scan.0.wait().unwrap().success());
}

#[test]
#[ignore = "it waits out a snapshot's minute"]
fn a_scan_that_outlasts_its_snapshot_fails_only_if_what_it_has_passed_has_changed() {
    let desk = Desk::new(&Plan::default());
    let scans = ["rec/r0/g", "rec/r0/h"].map(|group| stalled_scan(&desk, group));
    desk.said("txn delete rec/r0/g/a put rec/r0/g/z token put rec/r0/h/z later");
    std::thread::sleep(Duration::from_secs(70));
    let ends = scans.map(|(mut scan, lines)| (lines.count(), scan.0.wait().unwrap().code()));
    assert_eq!(ends, [(999, Some(4)), (1_501, Some(0))]);
}

#[test]
#[ignore = "it waits out a snapshot's minute"]
fn an_export_that_outlasts_its_snapshot_is_still_of_one_moment() {
    let mut desk = Desk::new(&Plan::default());
    let reads = desk.file("reads");
    for replica in desk.cluster.replicas() {
        let words = ["replica", "--read-log", reads.to_str().unwrap()];
        desk.cluster.set_subcommand(replica, words.map(String::from).into());
        desk.cluster.restart(replica).unwrap();
    }
    desk.cluster.wait_until_sealed();
    let empty = String::from_iter((0..20_000).map(|it| format!(" rec/r0/g{it}")));
    let mut export = desk.start(&format!("export rec/r0/a rec/r0/z{empty} --out copy --json"));
    eventually("it has begun", || fs::read_to_string(&reads).unwrap().contains("rec/r0/a/"));
    kill_process(Pid::from_child(&export.0), Signal::STOP).unwrap();
    desk.said("txn put rec/r0/a/1 both put rec/r0/z/1 both");
    std::thread::sleep(Duration::from_secs(70));
    kill_process(Pid::from_child(&export.0), Signal::CONT).unwrap();

    let said: Value = serde_json::from_reader(export.0.stdout.take().unwrap()).unwrap();
    assert_eq!(said, json!({"records": 2, "one_snapshot": true}));
}

#[test]
fn a_line_that_is_wrong_by_itself_is_not_saved_beside_one_that_makes_up_for_it() {
    let desk = Desk::new(&Plan::new(1, 8));
    let add = |who: &str, amount: i64| json!({"op": "add", "key": format!("acct/{who}/main"), "amount": amount});
    let moving = |from: &str, taken: i64, to: &str, given: i64| {
        format!("{}\n", json!({"writes": [add(from, -taken), add(to, given)]}))
    };
    let create = "{\"op\": \"create\", \"key\": \"once/r0/g/a\", \"value\": {\"text\": \"\"}}\n";
    let disguised = format!("{}\n", json!({"writes": [add("m7", -9), add("m7", 1), add("m0", 8)]}));
    for (number, (lines, code, why)) in [
        ([disguised, moving("m0", 9, "m7", 9)], 5, "line 1: denied: this member may not"),
        ([moving("m0", 5, "m7", 4), moving("m0", 5, "m7", 6)], 5, "line 1: denied: the amounts"),
        (
            [moving("m7", 5, "m0", 5), moving("m0", 9, "m7", 9)],
            5,
            "line 1: denied: this member may not",
        ),
        (
            [record("rec/r0/g/x", &"x".repeat(1 << 20 | 1)), record("rec/r0/g/x", "")],
            5,
            "line 1: denied",
        ),
        ([create.into(), create.into()], 4, "line 2: not saved"),
        ([record("once/r0/g/b", "1"), record("once/r0/g/b", "2")], 4, "line 2: not saved"),
        ([create.replace("once", "rec"), create.replace("once", "rec")], 4, "line 2: not saved"),
        ([create.replace("once", "rec"), record("rec/r0/g/a", "")], 4, "line 1: not saved"),
        (["{\"key\": \"a\", \"key\": \"b\"}".into(), String::new()], 1, "\"key\" is given twice"),
    ]
    .into_iter()
    .enumerate()
    {
        desk.write("slips", lines.concat());
        desk.fails(&format!("import slips --name {number}"), code, why);
    }
    desk.write(
        "slips",
        format!("\u{feff}{}{}", moving("m0", 5, "m7", 5), moving("m0", 1, "m7", 1)),
    );
    desk.said("import slips");
    assert_eq!(desk.said("get acct/m7/main"), "6\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_put_one_record_share_a_transaction_unless_its_table_judges_each() {
    let mut plan = Plan::default();
    let typed = TableTerms::new("typed/{id}", Kind::Record, &["id"]);
    let fields = [("count".into(), "number".into())].into();
    plan.tables.push(TableTerms { fields, ..typed.read_by(&["anyone"]).written_by(&["anyone"]) });
    let desk = Desk::new(&plan);

    let puts = (0..300).map(|it| record(&format!("rec/r0/g/{}", it % 2), &it.to_string()));
    desk.write("puts", record("rec/r0/g/first", "") + &String::from_iter(puts));
    assert_eq!(desk.json("import puts")["lines"], 301);
    let client = desk.cluster.client(0).await;
    let mut written = Vec::new();
    for key in ["first", "0", "1"].map(|it| format!("rec/r0/g/{it}")) {
        let entry = patiently(|| client.entry(key.as_str())).await.unwrap();
        let Entry::Record { stamp, value } = entry else { panic!("{key} is missing") };
        written.push((stamp, value));
    }
    assert_eq!(written, ["", "298", "299"].map(|it| (written[0].0, it.into())));

    desk.write("typed", record("typed/a", "count=many") + &record("typed/a", "count=1"));
    desk.fails("import typed", 5, "line 1: denied");
}

#[test]
fn an_export_of_many_groups_of_any_size_is_whole_and_in_order() {
    let desk = Desk::with_liars();
    let groups = Vec::from_iter((100..200).map(|it| format!("rec/r{}/g{it}", it / 150)));
    let size = |place: usize| if place % 31 == 1 { 1_001 } else { place % 3 };
    let all = groups.iter().enumerate().flat_map(|(place, group)| {
        (0..size(place)).map(move |it| record(&format!("{group}/{it:04}"), "x"))
    });
    let all = String::from_iter(all);
    desk.write("all", &all);
    desk.said("import all");
    assert!(desk.said(&format!("export {}", groups.join(" "))) == all);
}

/// As an export of several prefixes gives it.
#[tokio::test]
async fn a_bound_of_another_region_is_not_sent() {
    let desk = Desk::new(&Plan::new(2, 8));
    desk.said("txn put rec/r0/g/1 x put rec/r1/g/1 x");
    let client = desk.cluster.client(0).await;
    for (prefix, after, rows) in [("rec/r1/g/", "rec/r0/g/1", 1), ("rec/r0/g/", "rec/r1/g/1", 0)] {
        let range = KeyRange { after: Some(after.into()), ..KeyRange::prefix(prefix) };
        let read = async |it: Transaction| it.read_range(range.clone(), 9).await;
        let read = patiently(|| client.transact(read)).await.unwrap().value;
        assert_eq!(read.rows.len(), rows);
        assert_ne!(read.range.after, range.after);
    }
}

/// A mark may be in any region, whose operators can import their guesses too.
#[tokio::test(flavor = "multi_thread")]
async fn an_imports_mark_confirms_no_guess_and_one_from_level_1_still_counts() {
    let desk = Desk::new(&Plan::default());
    let line = Hasher::new("import line").with(record("rec/r0/g/a", "x").trim_end()).finish();
    let mark = encode(&(1_u64, Hasher::new("import batch").with(&vec![line]).finish()));
    let key = format!("request/m0/import-{}-1", Hasher::new("import").with("old").finish());
    write(&desk.cluster.client(0).await, |it| it.create(key.as_str(), mark.clone())).await.unwrap();
    desk.write("old", record("rec/r0/g/a", "x") + &record("rec/r0/g/b", "x"));
    for earlier in [1, 2] {
        assert_eq!(desk.json("import old"), json!({"lines": 2, "saved_earlier": earlier}));
    }

    desk.write("result", record("rec/r0/g/1", "positive"));
    let [ours, guessed] = ["m2", "m3"].map(|member| {
        desk.said(&format!("import result --as {member}"));
        desk.json(&format!("watch request/{member} --from oldest --once --as {member}"))
    });
    let name = |mark: &Value| mark["key"].as_str().unwrap().rsplit('/').next().map(String::from);
    assert_ne!(ours["value"], guessed["value"]);
    assert_eq!(name(&ours), name(&guessed), "a mark must be found whatever keys are lost");
}
