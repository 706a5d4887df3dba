//! What is printed, and the change feed.

use std::io::{BufRead, BufReader};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::Desk;

#[test]
fn nothing_that_a_member_wrote_can_take_over_a_terminal() {
    let desk = Desk::with_liars();
    let (key, text) = ("once/r0/g/\u{9b}2J\u{202e}", "\x1b]0;owned\x07\r\u{9b}2J\x7f");
    desk.write("text", text);
    desk.write("bytes", b"\x9b\xff\x00");
    desk.said(&format!("put {key} --file text --create --keep hostile"));
    desk.said("put once/r0/g/bytes --file bytes --create");
    desk.write("lines", "{\"\\u001b[2J\\u009b\": 1}");

    for words in [
        format!("get {key}"),
        format!("get {key} once/r0/g/bytes {key}2"),
        format!("txn get {key}"),
        format!("put {key} again --create"),
        "scan once/r0/g".into(),
        "export once/r0/g".into(),
        "watch once --from oldest --once".into(),
        "verify hostile.proof --parts hostile.parts".into(),
        "import lines".into(),
    ] {
        for output in [desk.run(&words), desk.run(&format!("{words} --json"))] {
            let said = [output.stdout, output.stderr].concat();
            let shown = said.escape_ascii().to_string();
            assert!(shown.contains("2J"), "{words}: {shown}");
            assert!(
                said.iter().all(|byte| matches!(byte, b' '..=b'~' | b'\n')),
                "{words}: {shown}"
            );
        }
    }
    assert_eq!(desk.json(&format!("get {key}"))["value"]["text"], text);
    assert_eq!(desk.run("get once/r0/g/bytes --raw").stdout, b"\x9b\xff\x00");
}

#[test]
fn a_watch_that_is_stopped_resumes_with_nothing_missed_or_repeated() {
    let desk = Desk::with_liars();
    desk.said("txn put rec/r0/g/1 a put rec/r1/g/2 b");
    let key_in = |line: &str| serde_json::from_str::<Value>(line).unwrap()["key"].to_string();

    let mut watch = desk.start("watch rec --from 10m --cursor place --json");
    let mut lines = BufReader::new(watch.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut keys = vec![key_in(&lines.next().unwrap())];
    desk.fails("watch rec --cursor place --once", 1, "another `watch` is using it");
    kill_process(Pid::from_child(&watch.0), Signal::INT).unwrap();
    keys.extend(lines.map(|line| key_in(&line)));
    assert!(watch.0.wait().unwrap().success());

    desk.said("txn delete rec/r1/g/3");
    keys.extend(desk.said("watch rec --cursor place --once --json").lines().map(key_in));
    keys.sort();
    assert_eq!(keys, [r#""rec/r0/g/1""#, r#""rec/r1/g/2""#, r#""rec/r1/g/3""#]);
    desk.fails("watch once --cursor place", 1, "one cursor for each member and prefix");
}

#[test]
fn a_scan_pages_within_its_bounds() {
    let desk = Desk::with_liars();
    desk.said("txn put rec/r0/g/1 a put rec/r0/g/2 b put rec/r0/g/3 c put rec/r0/g2/4 d");
    assert_eq!(desk.said("scan rec/r0/g --after rec/r0/g/1 --limit 1"), "rec/r0/g/2  b\n");
    assert_eq!(desk.said("scan rec/r0/g/ --snapshot").lines().count(), 3);
    assert_eq!(desk.said("scan rec/r0/none"), "");
}
