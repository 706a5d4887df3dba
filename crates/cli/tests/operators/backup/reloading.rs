//! Loading exports into a new consortium, and then that one's into a third.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use ledgerline_client::{Doubt, Error, Options, Transaction};
use ledgerline_cluster::{Plan, trace_tables};
use ledgerline_protocol::{
    Hasher, Kind, Level, MemberId, Revocation, SecretKey, TableTerms, Terms, encode,
};
use ledgerline_transport::courier::deliver;

use super::take;
use crate::common::changes::{add_findings, amend};
use crate::common::unchecked::write;
use crate::common::{
    BINARY, PATIENCE, TestCluster, assert_fails_with, patiently, printed_by, replica,
};

/// m0 is the loader. The tables are not Harbor's, though one has the name of one of those.
fn open_for_loading() -> Plan {
    let origin = TableTerms::new("origin/{a}/{b}/{c}/{id}", Kind::Record, &["a"]);
    let mut tables = [trace_tables(), vec![origin.read_by(&["anyone"])]].concat();
    for table in &mut tables {
        table.read.push("loader".into());
        table.write.push("loader".into());
    }
    Plan { tables, roles: vec!["loader".into(), "trader".into()], ..Plan::default() }
}

fn run_in(folder: &Path, cluster: &TestCluster, words: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).args(["--timeout=2m", "--charter"]).arg(cluster.charter_path());
    command.args(cluster.build_flag()).current_dir(folder).output().unwrap()
}

fn export(cluster: &TestCluster) -> String {
    // The environment may name any consortium's.
    let other = cluster.dir().join("other.toml");
    fs::write(&other, ledgerline_samples::charter().to_toml()).unwrap();
    export_under(cluster, &other)
}

fn export_under(cluster: &TestCluster, charter: &Path) -> String {
    cluster.wait_until_sealed();
    let mut command = Command::new(BINARY);
    command.args(["backup", "export"]).arg(take(cluster, replica(0, 0)).path);
    printed_by(&command.env("LEDGERLINE_CHARTER", charter).output().unwrap())
}

#[test]
fn a_reload_changes_no_answer_and_loads_nothing_twice() {
    let (plan, folder) = (open_for_loading(), tempfile::tempdir().unwrap());
    let file = |name: &str| folder.path().join(name);
    let run = |cluster: &TestCluster, words: &str| run_in(folder.path(), cluster, words);
    let pay = "txn add acct/m1/a -7 add acct/m3/a 7 --as m1 --keep it --idempotency-key invoice";
    let load = "import rows --against acct/m0/a --name";
    let mut cluster = TestCluster::start(&plan);
    let paid = printed_by(&run(&cluster, pay));
    printed_by(&run(&cluster, "txn put origin/a/b/c/end here put origin/a/b/c/d.1 there"));
    // More than one add can move.
    for _ in 0..3 {
        printed_by(&run(
            &cluster,
            "txn add acct/m1/b -900000000000000 add acct/m3/b 900000000000000 --as m1",
        ));
    }
    let kept = ["proof", "parts"].map(|it| fs::read(file(&format!("it.{it}"))).unwrap());

    for _ in 0..2 {
        let export = export(&cluster);
        let lines = |is_wanted: &dyn Fn(&str) -> bool| {
            String::from_iter(export.split_inclusive('\n').filter(|it| is_wanted(it)))
        };
        cluster.kill_all().unwrap();
        cluster = cluster.founded_again(&Plan { loading: true, ..open_for_loading() });
        fs::write(file("rows"), lines(&|it| !it.contains("request/"))).unwrap();
        fs::write(file("keys"), lines(&|it| it.contains("request/m1/"))).unwrap();
        for words in [&format!("{load} north"), "import keys --as m1"].repeat(2) {
            printed_by(&run(&cluster, words));
        }
        for table in ["acct/", "acct/m3/b", "origin/"] {
            fs::write(file("rows"), lines(&|it| it.contains(table))).unwrap();
            let said = String::from_utf8(run(&cluster, &format!("{load} south")).stderr).unwrap();
            assert!(said.contains("Two exports overlap"), "{table}: {said}");
        }
        assert_eq!(printed_by(&run(&cluster, pay)), "Already saved.\n");
        assert!(fs::read(file("it.proof")).unwrap() == kept[0]);
        for (key, value) in [
            ("acct/m3/a", "7"),
            ("acct/m1/b", "-2700000000000000"),
            ("acct/m0/a", "0"),
            ("origin/a/b/c/end", "here"),
            ("origin/a/b/c/d.1", "there"),
        ] {
            assert_eq!(printed_by(&run(&cluster, &format!("get {key}"))).trim(), value);
        }
    }

    printed_by(&run(&cluster, &format!("{pay}-2")));
    let id = paid.trim_end_matches(".\n").rsplit(' ').next().unwrap();
    assert!(["proof", "parts"].map(|it| fs::read(file(&format!("it.{id}.{it}"))).unwrap()) == kept);
}

#[test]
fn a_member_that_has_no_part_in_the_loading_does_not_pay_twice() {
    let old = TestCluster::start(&open_for_loading());
    let pay = "txn add acct/m1/a -7 add acct/m3/a 7 --as m1 --idempotency-key invoice";
    printed_by(&run_in(old.dir(), &old, pay));
    fs::write(old.dir().join("rows"), export(&old)).unwrap();
    let new = old.founded_again(&Plan { loading: true, ..open_for_loading() });
    let run = |words| run_in(old.dir(), &new, words);
    printed_by(&run("import rows --against acct/m0/a"));
    assert_eq!(printed_by(&run("get acct/m3/a")), "7\n");
    assert_eq!(printed_by(&run(pay)), "Already saved.\n");
    assert!(printed_by(&run("get acct/m3/a")) == "7\n", "it has been paid twice");
}

/// m1's freeze is in the backup, and m3's only in the log, since the seals have stopped. m5 gets a new key.
#[test]
fn a_frozen_key_stays_frozen_in_the_consortium_that_is_loaded() {
    let mut old = TestCluster::start(&open_for_loading());
    let folder = old.dir().to_owned();
    for words in ["put rec/r0/g/1 secret", "freeze --key keys/m1.key", "freeze --key keys/m5.key"] {
        printed_by(&run_in(&folder, &old, words));
    }
    let exported = export(&old);
    assert_eq!(exported.lines().take_while(|it| it.contains("revocation")).count(), 2);
    old.kill_together(&[3, 4, 5].map(|seat| replica(0, seat))).unwrap();
    let (charter, revocation) =
        (old.charter().clone(), Revocation::of(old.member_key(MemberId(3))));
    assert!(deliver(&charter, replica(0, 0), revocation, PATIENCE).unwrap().has(&revocation.key));
    old.kill_all().unwrap();
    let mut salvage = Command::new(BINARY);
    salvage.args(
        "backup salvage data/s0-0 --charter charter.toml --reconcile list --lost 0 --as-of 0"
            .split(' '),
    );
    fs::write(folder.join("rows"), printed_by(&salvage.current_dir(&folder).output().unwrap()))
        .unwrap();

    let plan = Plan { loading: true, ..open_for_loading() };
    let mut keys = Vec::from_iter((0..plan.members).map(|it| old.member_key(MemberId(it)).clone()));
    keys[5] = SecretKey::generate(rand::fill);
    let new = TestCluster::founded_by(keys, &plan);
    let run = |words: &str| run_in(&folder, &new, words);
    printed_by(&run("import rows"));
    for thief in ["m1", "m3"] {
        let read = run(&format!("get rec/r0/g/1 --as {thief}"));
        assert!(String::from_utf8_lossy(&read.stderr).contains("key is frozen"), "{read:?}");
    }
    assert_eq!(printed_by(&run("get rec/r0/g/1 --as m5")), "secret\n");
}

/// Its tables let the loader go on writing once the charter is no longer open for loading.
#[tokio::test(flavor = "multi_thread")]
async fn a_reload_that_the_last_release_began_is_resumed() {
    let mut cluster = TestCluster::at_level(&open_for_loading(), Level::FIRST);
    let line = r#"{"writes":[{"op":"add","key":"acct/m0/a","amount":-1},{"op":"add","key":"acct/m1/a","amount":1}]}"#;
    let lines = vec![Hasher::new("import line").with(line).finish()];
    let mark = encode(&(1_u64, Hasher::new("import batch").with(&lines).finish()));
    let key = format!("request/m0/import-{}-1", Hasher::new("import").with("begun").finish());
    write(&cluster.client(0).await, |it| it.create(key.as_str(), mark.clone())).await.unwrap();
    cluster.leave_first_level().await;
    fs::write(cluster.dir().join("rows"), format!("{line}\n{line}\n")).unwrap();
    let said = |words| printed_by(&run_in(cluster.dir(), &cluster, words));
    let load = || ["import rows --name begun", "import rows", "get acct/m1/a"].map(said);
    assert_eq!(load()[2], "3\n");
    amend(&cluster, add_findings).await;
    assert_eq!(load()[2], "3\n");
}

#[test]
fn text_from_before_a_table_had_fields_is_loaded() {
    let mut plan = open_for_loading();
    let old = TestCluster::start(&plan);
    printed_by(&run_in(old.dir(), &old, "put rec/r0/g/1 title=a/b"));
    fs::write(old.dir().join("rows"), export(&old)).unwrap();
    plan.tables[0].fields.insert("title".into(), "optional word".into());
    let new = old.founded_again(&Plan { loading: true, ..plan });
    printed_by(&run_in(old.dir(), &new, "import rows"));
    assert_eq!(printed_by(&run_in(old.dir(), &new, "get rec/r0/g/1")), "title=a/b\n");
}

/// It has had no keyring and no contract, so only the old charter knows of its first key.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_whose_key_was_replaced_does_not_pay_twice() {
    let mut plan = open_for_loading();
    plan.tables.extend(ledgerline_client::secrecy_tables(true));
    let old = TestCluster::start(&plan);
    let pay = "txn add acct/m1/a -7 add acct/m3/a 7 --as m1 --idempotency-key invoice";
    printed_by(&run_in(old.dir(), &old, pay));
    let mut keys = Vec::from_iter((0..plan.members).map(|it| old.member_key(MemberId(it)).clone()));
    keys[1] = SecretKey::generate(rand::fill);
    let charter = amend(&old, |terms| terms.members[1].key = keys[1].public()).await;
    fs::write(old.charter_path(), charter.to_toml()).unwrap();
    // The last release loaded an idempotency key with no mark. Its repeat must not get the import's proof either.
    let rows = export_under(&old, &old.charter_path())
        .replace(r#"{"key":"request/"#, r#"{"op":"create","key":"request/"#);
    fs::write(old.dir().join("rows"), rows).unwrap();

    plan.tables.iter_mut().rev().take(2).for_each(|table| table.write.push("loader".into()));
    let new = TestCluster::founded_by(keys, &Plan { loading: true, ..plan });
    let run = |words| run_in(old.dir(), &new, words);
    printed_by(&run("import rows --against acct/m0/a"));
    assert!(String::from_utf8_lossy(&run(pay).stderr).contains("has been replaced"));
    assert!(!run("keys rotate --old-key keys/m2.key --as m1").status.success());
    printed_by(&run("keys rotate --old-key keys/m1.key --as m1"));
    assert_eq!(printed_by(&run(pay)), "Already saved.\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_only_read_the_lost_shard_is_not_listed_as_torn() {
    let cluster = TestCluster::start(&Plan::new(2, 8));
    let work = |it: ledgerline_client::Transaction| async move {
        it.put("rec/r1/g/1", "whole");
        it.get("rec/r0/g/1").await
    };
    let client = cluster.client(0).await;
    patiently(|| client.transact(work)).await.unwrap();
    cluster.wait_until_sealed();
    let (mut command, list) = (Command::new(BINARY), cluster.dir().join("list"));
    command.args(["backup", "export", "--lost=0", "--as-of=0", "--reconcile"]).arg(&list);
    command.arg(take(&cluster, replica(1, 0)).path).arg("--charter").arg(cluster.charter_path());
    assert!(printed_by(&command.output().unwrap()).contains("whole"));
    let list = fs::read_to_string(list).unwrap();
    assert!(
        list.lines().filter(|it| it.contains("saved")).all(|it| it.contains(r#""torn":"unknown""#))
    );
    assert!(list.contains("saved"), "only the lost part could show that it wrote nothing");
}

/// Takes one `step` before the backup of one of two shards and more after it, loses that shard, and loads the rest.
fn reload_after(level: Level, step: fn(u8) -> String) -> (TestCluster, TestCluster) {
    let plan = Plan { shards: 2, ..open_for_loading() };
    let old = TestCluster::at_level(&plan, level);
    for number in (0..=STEPS).chain([99]) {
        let line = format!(r#"{{"key":"acct/m3/{number}","total":"7"}}"#);
        fs::write(old.dir().join(format!("totals-{number}")), line).unwrap();
    }
    let take_step = |number| drop(printed_by(&run_in(old.dir(), &old, &step(number))));
    take_step(0);
    old.wait_until_sealed();
    let lost = take(&old, replica(0, 0));
    (1..=STEPS).for_each(take_step);
    old.wait_until_sealed();
    let rows = [&lost, &take(&old, replica(1, 0))].map(|backup| {
        let mut command = Command::new(BINARY);
        command.args(["backup", "export", "--lost=0", "--reconcile=list"]).arg(&backup.path);
        command.arg(format!("--as-of={}", lost.epoch)).arg("--charter").arg(old.charter_path());
        printed_by(&command.current_dir(old.dir()).output().unwrap())
    });
    // As from a third shard, which knows of the same imports.
    let again = String::from_iter(rows[1].split_inclusive('\n').filter(|it| it.contains("torn")));
    fs::write(old.dir().join("rows"), rows.concat() + &again).unwrap();
    let new = old.founded_again(&Plan { loading: true, ..plan });
    for _ in 0..2 {
        printed_by(&run_in(old.dir(), &new, "import rows --against acct/m0/a"));
    }
    (old, new)
}

/// Enough that their marks and their lines fall in every way.
const STEPS: u8 = 24;

fn import_of(number: u8) -> String {
    format!("import totals-{number} --against acct/m1/{number} --as m1")
}

#[test]
fn an_import_whose_mark_was_in_the_lost_shard_saves_no_line_twice() {
    let (old, new) = reload_after(Level::SECOND, import_of);
    let run = |words: &str| run_in(old.dir(), &new, words);
    let mut ways = BTreeSet::new();
    for number in 1..=STEPS {
        let total = || printed_by(&run(&format!("get acct/m3/{number}")));
        let (before, repeat) = (total(), run(&import_of(number)));
        if repeat.status.success() {
            assert!(total() == "7\n", "bug 326: it has been added twice, or skipped");
        } else {
            assert_fails_with(&repeat, "may have lost any of its lines");
            assert_eq!(total(), before);
        }
        ways.insert((before, repeat.status.success()));
    }
    assert_eq!(ways.len(), 3, "{ways:?}");
    assert!(printed_by(&run(&import_of(0))).starts_with("Imported 0 lines."));
    assert_eq!(printed_by(&run(&import_of(99))), "Imported 1 line.\n");
}

fn payment(number: u8) -> String {
    format!("txn add acct/m1/{number} -7 add acct/m3/{number} 7 --as m1 --idempotency-key {number}")
}

/// If a request was refused as a possible repeat, the command that ends its member's doubt.
fn release_asked_by(output: &Output) -> Option<String> {
    let said = String::from_utf8_lossy(&output.stderr);
    let command = said.split_once("run `ledgerline ")?.1.split_once('`')?.0;
    assert_eq!(output.status.code(), Some(5));
    Some(format!("{command} --as m1"))
}

/// Gives the two consortia, and how many repeats were refused.
fn repeat_payments_after_a_reload(level: Level) -> (TestCluster, TestCluster, usize) {
    let (old, new) = reload_after(level, payment);
    let said = |words: String| printed_by(&run_in(old.dir(), &new, &words));
    let charter = ledgerline_client::read_charter(old.charter_path()).unwrap();
    let mut refused = 0;
    for number in 0..=STEPS {
        let repeat = run_in(old.dir(), &new, &payment(number));
        let is_refused = number > 0 && release_asked_by(&repeat).is_some();
        let is_made_now = !is_refused && !printed_by(&repeat).contains("Already saved");
        refused += usize::from(is_refused);
        let totals = ["m1", "m3"].map(|it| said(format!("get acct/{it}/{number}")));
        assert!(!totals.concat().contains("14"), "bug 357: it has been paid twice");
        for (total, (member, due)) in totals.iter().zip([("m1", "-7\n"), ("m3", "7\n")]) {
            let account = ledgerline_protocol::Key::from(format!("acct/{member}/{number}"));
            let was_lost = number > 0 && charter.locate(&account).unwrap().shard.0 == 0;
            if is_made_now || !was_lost {
                assert_eq!(total, due, "{account} lacks its payment");
            }
        }
    }
    (old, new, refused)
}

#[test]
fn a_payment_whose_idempotency_key_was_in_the_lost_shard_is_not_made_again() {
    assert_eq!(repeat_payments_after_a_reload(Level::SECOND).2, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_is_one_from_the_first_level() {
    let (old, new, _) = repeat_payments_after_a_reload(Level::FIRST);
    let run = |words: &str| run_in(old.dir(), &new, words);
    // Only that member's keyed requests are held up, and only until it has spoken. A running client then hears of that.
    printed_by(&run("txn put rec/r0/g/1 x --as m3 --idempotency-key new"));
    printed_by(&run("txn put rec/r0/g/2 x --as m1"));
    let running = new.client(1).await;
    let doubt = || patiently(|| running.rule_out_doubt(false));
    assert!(matches!(doubt().await, Err(Error::MayBeRepeat { .. })));
    printed_by(&run(&release_asked_by(&run(&payment(99))).unwrap()));
    assert!(printed_by(&run(&payment(99))).starts_with("Saved"));
    assert_eq!(doubt().await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_that_may_be_a_repeat_destroys_no_later_record() {
    let delete = |it| format!("txn delete rec/r1/g/{it} --as m1 --idempotency-key {it}");
    let (old, new) = reload_after(Level::SECOND, delete);
    let run = |words: &str| run_in(old.dir(), &new, words);
    for number in 0..=STEPS {
        printed_by(&run(&format!("put rec/r1/g/{number} later")));
        let repeat = run(&delete(number));
        assert!(repeat.status.success() || release_asked_by(&repeat).is_some());
        assert_eq!(printed_by(&run(&format!("get rec/r1/g/{number}"))), "later\n");
    }
    fs::write(old.dir().join("deletes"), r#"{"op":"delete","key":"rec/r1/g/1"}"#).unwrap();
    assert_fails_with(&run("import deletes --as m1"), "add --new");
    printed_by(&run("import deletes --as m1 --new"));
    printed_by(&run(&payment(99)));

    // A function that has deleted what it found does something else when it is repeated.
    let pay = |it: Transaction| async move {
        if it.get("rec/r1/g/voucher").await?.is_none() {
            it.put("rec/r1/g/cash", "paid");
        }
        Ok::<_, Error>(())
    };
    let (client, options) = (new.client(1).await, Options::idempotent("other").with_request("pay"));
    let repeat = patiently(|| client.transact_with(options.clone(), pay)).await;
    assert!(matches!(repeat, Err(Error::MayBeRepeat { .. })), "{repeat:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bug 399:")]
async fn in_a_loaded_consortium_some_keyed_calls_do_without_a_shard_that_is_down() {
    let mut cluster = TestCluster::start(&Plan { shards: 2, loading: true, ..open_for_loading() });
    let client = cluster.client(1).await;
    let down = cluster.charter().locate(&Doubt::All.flag("m1")).unwrap().shard;
    let key = ["rec/r1/g/1", "rec/r0/g/1"][usize::from(down.0)];
    write(&client, |it| it.put(key, "first")).await.unwrap();
    cluster.kill_together(&Vec::from_iter(down.replicas())).unwrap();
    write(&client, |it| it.put(key, "plain")).await.unwrap();
    let put = |number: u8| {
        let work = move |it: Transaction| async move {
            it.put(format!("{key}-{number}"), "keyed");
            Ok::<_, Error>(())
        };
        client.transact_with(Options::idempotent([number]), work)
    };
    let results = futures::future::join_all((0..16).map(put)).await;
    assert!(results.iter().any(Result::is_ok), "bug 399: each needs that shard");
}

/// The last release's imports leave no twins.
#[test]
fn after_a_loss_that_may_have_left_no_trace_of_an_import_only_new_ones_run() {
    let (old, new) = reload_after(Level::FIRST, import_of);
    let run = |words: String| run_in(old.dir(), &new, &words);
    assert_fails_with(&run(import_of(99)), "add --new");
    assert_eq!(printed_by(&run(import_of(99) + " --new")), "Imported 1 line.\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_fits_a_later_field_is_still_a_body_once_it_is_loaded() {
    let add_field = |tables: &mut Vec<TableTerms>| {
        tables[0].fields.insert("approved".into(), "optional yes | no".into());
    };
    let add_rule = |terms: &mut Terms| {
        let table = &mut terms.tables[1];
        table.consults.insert("job".into(), "rec/{region}/{group}/{id}".into());
        table.rules.insert("approval".into(), "job.approved = 'yes'".into());
        terms.loading = false;
    };
    let old = TestCluster::start(&open_for_loading());
    let run = |cluster: &TestCluster, words: &str| run_in(old.dir(), cluster, words);
    let draws = |cluster: &TestCluster| {
        [1, 2].map(|job| run(cluster, &format!("txn create once/r0/g/{job} x")).status.success())
    };
    printed_by(&run(&old, "put rec/r0/g/1 approved=yes"));
    let charter = amend(&old, |terms| {
        add_field(&mut terms.tables);
        add_rule(terms);
    });
    fs::write(old.charter_path(), charter.await.to_toml()).unwrap();
    printed_by(&run(&old, "put rec/r0/g/2 approved=yes"));
    let rows = export_under(&old, &old.charter_path());
    assert_eq!(draws(&old), [false, true]);
    let bodies = String::from_iter(rows.split_inclusive('\n').filter(|it| it.contains("all_body")));
    fs::write(old.dir().join("bodies"), bodies).unwrap();
    fs::write(old.dir().join("rows"), rows).unwrap();

    let mut plan = Plan { loading: true, ..open_for_loading() };
    let new = old.founded_again(&plan);
    printed_by(&run(&new, "import bodies"));
    amend(&new, |terms| add_field(&mut terms.tables)).await;
    printed_by(&run(&new, "import rows"));
    amend(&new, add_rule).await;
    assert!(draws(&new) == [false, true], "bug 312: it has become a field");

    add_field(&mut plan.tables);
    let refusal = run(&old.founded_again(&plan), "import rows");
    assert!(!refusal.status.success());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("would pass for them"));
}

/// A twin is new data, which a full shard would refuse.
#[test]
fn a_line_that_moves_a_record_leaves_no_twin_where_it_deletes() {
    let cluster = TestCluster::start(&Plan::new(2, 8));
    let line = r#"{"writes":[{"op":"delete","key":"rec/r0/g/1"},{"op":"put","key":"rec/r1/g/1","value":{"text":"x"}}]}"#;
    fs::write(cluster.dir().join("move"), line).unwrap();
    for name in 0..12 {
        printed_by(&run_in(cluster.dir(), &cluster, &format!("import move --name {name}")));
    }
    let rows = export(&cluster);
    let mut marks = rows.lines().filter(|it| it.contains("/import-")).peekable();
    assert!(marks.peek().is_some() && marks.all(|it| !it.contains("-1.")), "{rows}");
}

#[test]
fn only_a_loader_passes_over_a_request_that_is_there() {
    let cluster = TestCluster::start(&Plan::default());
    let saved = ["one", "other"].map(|text| {
        let line = format!(r#"{{"key":"request/m0/it","value":{{"text":"{text}"}}}}"#);
        fs::write(cluster.dir().join(text), line).unwrap();
        run_in(cluster.dir(), &cluster, &format!("import {text}")).status.success()
    });
    assert_eq!(saved, [true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_that_is_only_called_loader_imports_as_any_other() {
    let old = TestCluster::start(&open_for_loading());
    let line = r#"{"writes":[{"op":"add","key":"acct/m0/a","amount":-1},{"op":"add","key":"acct/m1/a","amount":1}]}"#;
    let price = |text| format!(r#"{{"key":"rec/r0/g/1","value":{{"text":"{text}"}}}}"#);
    for (name, text) in [("monday", price(5)), ("tuesday", price(6)), ("payment", line.into())] {
        fs::write(old.dir().join(name), text).unwrap();
        printed_by(&run_in(old.dir(), &old, &format!("import {name}")));
    }
    // The last release named its marks as an export's.
    let lines = vec![Hasher::new("import line").with(line).finish()];
    let mark = encode(&(1_u64, Hasher::new("import batch").with(&lines).finish()));
    let name = Hasher::new("import").with("done").with(&old.charter().consortium()).finish();
    let key = format!("request/m0/import-{name}-1");
    write(&old.client(0).await, |it| it.create(key.as_str(), mark.clone())).await.unwrap();
    printed_by(&run_in(old.dir(), &old, "import payment --name done"));

    fs::write(old.dir().join("rows"), export(&old)).unwrap();
    let new = old.founded_again(&Plan { loading: true, ..open_for_loading() });
    let said = |words| printed_by(&run_in(old.dir(), &new, words));
    said("import rows --against acct/m0/b");
    amend(&new, |terms| terms.loading = false).await;
    said("import rows --against acct/m0/b");
    said("import payment");
    assert_eq!(["get acct/m1/a", "get rec/r0/g/1"].map(said), ["1\n", "6\n"]);
}

/// The new consortium's outline is from before the member was given another key.
#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_key_that_was_replaced_is_frozen_if_it_is_listed_again() {
    let old = TestCluster::start(&open_for_loading());
    printed_by(&run_in(old.dir(), &old, "freeze --key keys/m7.key"));
    let key = SecretKey::generate(rand::fill).public();
    let charter = amend(&old, |terms| terms.members[7].key = key).await;
    fs::write(old.charter_path(), charter.to_toml()).unwrap();
    fs::write(old.dir().join("rows"), export_under(&old, &old.charter_path())).unwrap();
    let new = old.founded_again(&Plan { loading: true, ..open_for_loading() });
    printed_by(&run_in(old.dir(), &new, "import rows"));
    let read = run_in(old.dir(), &new, "get rec/r0/g/1 --as m7");
    assert!(String::from_utf8_lossy(&read.stderr).contains("key is frozen"), "{read:?}");
}

#[test]
#[should_panic(expected = "bug 475:")]
fn a_freeze_outlasts_the_loss_of_every_disk_that_knew_of_it() {
    let old = TestCluster::start(&open_for_loading());
    printed_by(&run_in(old.dir(), &old, "put rec/r0/g/1 secret"));
    fs::write(old.dir().join("rows"), export(&old)).unwrap();
    printed_by(&run_in(old.dir(), &old, "freeze --key keys/m7.key"));
    let new = old.founded_again(&Plan { loading: true, ..open_for_loading() });
    printed_by(&run_in(old.dir(), &new, "import rows"));
    let read = run_in(old.dir(), &new, "get rec/r0/g/1 --as m7");
    assert!(!read.status.success(), "bug 475: the key works again");
}
