//! Exit code 0 means done, even if the output is closed or a signal comes.

use std::io::{BufRead, BufReader};
use std::time::SystemTime;

use ledgerline_cluster::Plan;
use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{Draft, MemberId, Timing, Write, encode};
use rustix::process::{Pid, Signal, kill_process};

use super::Desk;
use crate::common::{eventually, replica};

#[test]
fn a_verdict_decides_the_exit_code_though_the_output_is_closed() {
    let mut desk = Desk::new(&Plan::default());
    let writes = [("rec/r0/g/1".into(), Write::Put("x".into()))].into();
    let (draft, now) = (Draft { writes, ..Draft::default() }, SystemTime::now().into());
    let unsent = draft.build(desk.cluster.charter(), MemberId(1), now, [7; 32]).unwrap().header;
    assert_eq!(desk.unread(&format!("outcome {} --json", Base64(encode(&unsent)))), 4);
    assert_eq!(desk.unread("get rec/r0/g/1 --json"), 3);

    desk.cluster.kill(replica(0, 0)).unwrap();
    assert_eq!(desk.unread("audit"), 1);
    desk.cluster.kill_all().unwrap();
    assert_eq!(desk.unread("status"), 6);
}

#[test]
fn a_command_that_only_prints_ends_with_its_reader_and_skips_no_change() {
    let desk = Desk::new(&Plan::default());
    desk.said("put rec/r0/g/1 x");
    let watch = "watch rec --from oldest --cursor place";
    for words in ["get rec/r0/g/1 --raw", "scan rec/r0/g", "export rec/r0/g", watch] {
        assert_eq!(desk.unread(words), 0, "{words}");
    }
    assert!(desk.said(&format!("{watch} --once")).contains("rec/r0/g/1"));
}

#[test]
fn a_watch_whose_reader_leaves_within_a_page_resumes_after_what_it_printed() {
    let desk = Desk::new(&Plan::default());
    // One page, which is larger than a pipe.
    let keys = Vec::from_iter((1_000..1_900).map(|it| format!("rec/r0/g/{it}")));
    desk.said(&format!("txn put {} x", keys.join(" x put ")));
    let words = "watch rec --from oldest --once --cursor place --json";
    let key_in = |line: &str| line.parse::<serde_json::Value>().unwrap()["key"].take();
    let mut watch = desk.start(words);
    let taken = BufReader::new(watch.0.stdout.take().unwrap()).lines().take(10).count();
    assert!(watch.0.wait().unwrap().success());
    let rest = Vec::from_iter(desk.said(words).lines().map(key_in));
    assert!((1..=keys.len() - taken).contains(&rest.len()), "{} are left", rest.len());
    assert_eq!(rest, keys[keys.len() - rest.len()..]);
}

#[test]
fn a_watch_that_is_stopped_before_it_has_caught_up_fails() {
    // It waits for the seal of an epoch that lasts an hour.
    let timing = Timing { epoch_ms: 3_600_000, ..Timing::default() };
    let desk = Desk::new(&Plan { timing, ..Plan::default() });
    let mut watch = desk.start("watch once --from oldest --once --cursor place --json");
    eventually("it listens for signals", || desk.file("place").exists());
    kill_process(Pid::from_child(&watch.0), Signal::TERM).unwrap();
    assert_eq!(watch.0.wait().unwrap().code(), Some(1));
}

/// A limit on the size of files stands for a full disk.
#[test]
fn a_watch_that_runs_out_of_room_leaves_no_half_line_and_resumes() {
    let desk = Desk::new(&Plan::default());
    let puts = Vec::from_iter((0..40).map(|it| format!("put rec/r0/g/{it} x")));
    desk.said(&format!("txn {}", puts.join(" ")));
    let watch = |blocks: &str| {
        let script = format!(
            "trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" watch rec --from oldest --once --json --cursor place \
             --timeout 120s >> shown"
        );
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, crate::common::BINARY]).current_dir(&desk.folder);
        shell.output().unwrap().status.code()
    };
    assert_eq!([watch("1"), watch("unlimited")], [Some(1), Some(0)]);
    let shown = std::fs::read_to_string(desk.file("shown")).unwrap();
    let keys =
        shown.lines().map(|line| line.parse::<serde_json::Value>().unwrap()["key"].to_string());
    assert_eq!([std::collections::BTreeSet::from_iter(keys).len(), shown.lines().count()], [40; 2]);
}
